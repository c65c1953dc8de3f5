//! Lets one job at a time inspect a table in object storage. Two jobs that inspected it at once would
//! intend to write the same version, and one of them would lose.

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_catalog::{Catalog, Job, Past};
use lazyjoin_model::{JobId, Url};

#[derive(Default)]
pub(crate) struct PublishTurns {
    /// The job that is next to publish into each table.
    holders: BTreeMap<Url, JobId>,
    /// The bound jobs that nobody waits for.
    refused: BTreeSet<JobId>,
}

impl PublishTurns {
    pub fn holder(&self, table: &Url) -> Option<JobId> {
        self.holders.get(table).copied()
    }

    /// Lets others pass a bound job whose write is refused, as it may be for good. The job keeps trying, and
    /// races like a writer from another cluster.
    pub fn step_aside(&mut self, job: JobId) {
        self.holders.retain(|_, holder| *holder != job);
        self.refused.insert(job);
    }

    pub fn has_stepped_aside(&self, job: JobId) -> bool {
        self.refused.contains(&job)
    }

    /// Returns whether this job may inspect the table now.
    pub fn take(&mut self, job: JobId, table: &Url, catalog: &Catalog) -> bool {
        let jobs = catalog.jobs();
        self.holders.retain(|_, holder| jobs.running(*holder).is_some());
        self.refused.retain(|&it| jobs.intent(it).is_some());
        // Its client may never come. If it does, the job races like a writer from another cluster.
        let is_unclaimed = |it: &Job| it.may_only_look() && it.past != Past::Unchecked;
        let mut bound = jobs
            .all_running()
            .iter()
            .filter(|it| jobs.intent(it.id).is_some() && !is_unclaimed(it))
            .filter(|it| !self.has_stepped_aside(it.id));
        !bound.any(|other| other.request.destination().as_ref() == Some(table))
            && *self.holders.entry(table.clone()).or_insert(job) == job
    }
}
