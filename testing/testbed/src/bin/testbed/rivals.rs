//! The joins that already run when the timed one arrives.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lazyjoin_scenarios::Rivals;
use lazyjoin_testbed::{Checker, Client, Cluster, SeaweedFs};

use crate::test_data::TestData;

const POLL_GAP: Duration = Duration::from_millis(100);

pub struct RunningRivals<'a> {
    joins: Vec<(String, Client)>,
    test_data: &'a TestData,
}

impl<'a> RunningRivals<'a> {
    /// Returns once the first of them has got as far as the scenario says.
    pub fn start(
        rivals: Rivals,
        test_data: &'a TestData,
        how: &str,
        cluster: &Cluster,
        s3: Option<&SeaweedFs>,
    ) -> Result<Self> {
        let (s3, mut data) = (s3.context("rivals need `in_s3`")?, test_data.data.clone());
        for table in [&mut data.left, &mut data.right] {
            table.name.insert_str(0, "rival_");
            s3.upload(&table.dir, &table.name)?;
            cluster.run(&["attach", &table.name, &SeaweedFs::url(&table.name)])?.succeeded()?;
        }
        let mut joins = Vec::new();
        for name in (0..rivals.count).map(|it| format!("rival-{it}")) {
            let mut args = vec!["--how", how, "--job-id", &name];
            args.extend(rivals.low_priority.then_some("--priority=low"));
            let join = cluster.spawn_join(&data, &SeaweedFs::url(&name), &args)?;
            joins.push((name, join));
        }
        loop {
            let job = cluster.run(&["job", "rival-0", "--json"])?.json().unwrap_or_default();
            ensure!(!joins[0].1.has_ended(), "a rival ended before the timed join began");
            if job["fraction"].as_f64() >= Some(rivals.done) {
                return Ok(RunningRivals { joins, test_data });
            }
            thread::sleep(POLL_GAP);
        }
    }

    /// Fails unless each commits the right result.
    pub fn finish(self, checker: &Checker, cluster: &Cluster, s3: &SeaweedFs) -> Result<()> {
        for (name, join) in self.joins {
            let summary = join.wait()?.succeeded()?.json().unwrap_or_default();
            println!("  {name} took {} s", summary["seconds"]);
            if let Some(expected) = &self.test_data.expected {
                let result = cluster.dir().join(&name);
                s3.download(&name, &result)?;
                checker.check(&result, expected)?;
                std::fs::remove_dir_all(result)?;
            }
        }
        Ok(())
    }
}
