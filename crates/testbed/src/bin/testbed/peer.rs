//! A trial of Spark in lazyjoin's place, with the same data, links, victims and checker.

use std::fs::File;

use anyhow::{Result, ensure};
use lazyjoin_testbed::{Spark, SparkSettings, SparkSpec};

use crate::night::Harm;
use crate::plan::Plan;
use crate::stage::Stage;
use crate::trial::{Observed, Trial};

impl Trial<'_> {
    pub fn run_spark(&self, settings: SparkSettings) -> Result<Observed> {
        ensure!(
            self.night.events.iter().all(|event| matches!(event.harm, Harm::Slow { .. })),
            "a peer can be run only on nights that slow its links"
        );
        let mut spark = Spark::start(SparkSpec {
            settings,
            workers: self.size.workers,
            links: self.links(),
            data: &self.stock.data,
            how: &self.options.how,
            work_dir: &self.options.work,
            log_dir: self.log_dir(),
        })?;
        let plan = Plan::draw(self.night, self.size.workers, &[], self.calm_seconds, self.seed);
        let coordinators = spark.coordinator_hosts().to_vec();
        let stage = Stage::set(spark.network(), coordinators, None, &plan, self.options)?;
        rustix::fs::syncfs(File::open(spark.dir())?)?;

        let join = || Ok(spark.join(self.timeout()).map(|()| settings.name())?);
        let mut observed = self.observe(&stage, spark.dir(), || spark.usage(), join)?;
        spark.stop();
        observed.result_bytes = self.check(&spark.result_dir())?;
        Ok(observed)
    }
}
