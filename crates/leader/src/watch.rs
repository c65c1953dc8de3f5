//! Tells a job that is slow from one that is stuck.

use std::time::Duration;

use lazyjoin_model::{Failure, JobId};

use crate::Cluster;

const SPELLS_PER_PATIENCE: u32 = 5;
const STALLING_AFTER: Duration = Duration::from_secs(5);

/// Fails a job that has gone too long without lasting progress.
#[derive(Clone, Copy)]
pub(crate) struct Watch {
    job: JobId,
    patience: Duration,
    pub started_at: Duration,
    advanced_at: Duration,
}

impl Watch {
    pub fn new(job: JobId, patience: Duration, now: Duration) -> Watch {
        Watch { job, patience, started_at: now, advanced_at: now }
    }

    pub fn advance(&mut self, cluster: &Cluster) {
        self.advanced_at = cluster.fleet.now();
    }

    pub fn advance_to(&mut self, at: Duration) {
        self.advanced_at = self.advanced_at.max(at);
    }

    /// How long something must go on before it is believed.
    pub fn spell(&self) -> Duration {
        self.patience / SPELLS_PER_PATIENCE
    }

    /// How many times over the patience the job has now run.
    pub fn patiences_spent(&self, cluster: &Cluster) -> f64 {
        (cluster.fleet.now() - self.started_at).div_duration_f64(self.patience)
    }

    pub fn has_expired(&self, cluster: &Cluster) -> bool {
        cluster.fleet.now() - self.advanced_at > self.patience
    }

    /// Whether the job has stopped long enough to try something else, with patience left for that.
    pub fn is_stalling(&self, cluster: &Cluster) -> bool {
        cluster.fleet.now() - self.advanced_at > (self.patience / 3).min(STALLING_AFTER)
    }

    pub fn give_up(&self, obstacles: Vec<String>, cluster: &mut Cluster) {
        let patience_seconds = self.patience.as_secs();
        cluster.fail(self.job, Failure::Stuck { patience_seconds, obstacles });
    }
}
