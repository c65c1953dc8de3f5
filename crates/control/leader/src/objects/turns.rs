//! Lets one job at a time inspect a table in object storage. Two jobs that inspected it at once would
//! intend to write the same version, and one of them would lose.

use std::collections::BTreeMap;

use lazyjoin_catalog::{Catalog, Job, Past};
use lazyjoin_model::{JobId, Url};

/// The job that is next to publish into each table.
#[derive(Default)]
pub(crate) struct PublishTurns(BTreeMap<Url, JobId>);

impl PublishTurns {
    pub fn holder(&self, table: &Url) -> Option<JobId> {
        self.0.get(table).copied()
    }

    /// Returns whether this job may inspect the table now.
    pub fn take(&mut self, job: JobId, table: &Url, catalog: &Catalog) -> bool {
        let jobs = catalog.jobs();
        self.0.retain(|_, holder| jobs.running(*holder).is_some());
        // Its client may never come. If it does, the job races like a writer from another cluster.
        let is_unclaimed = |it: &Job| it.may_only_look() && it.past != Past::Unchecked;
        let mut bound = jobs
            .all_running()
            .iter()
            .filter(|it| jobs.intent(it.id).is_some() && !is_unclaimed(it));
        !bound.any(|other| other.request.destination().as_ref() == Some(table))
            && *self.0.entry(table.clone()).or_insert(job) == job
    }
}
