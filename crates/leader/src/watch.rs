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

/// Progress that the ledger does not show yet.
///
/// Work that fails and is tried again makes the count of steps rise and fall, and now and then sets
/// a record by chance. So a record counts only once it has stood for a whole spell of time.
#[derive(Default)]
pub(crate) struct Headway {
    spell: Option<Spell>,
    /// The highest count in the last spell, and in all those before it.
    last_high: f64,
    record: f64,
}

struct Spell {
    began_at: Duration,
    low: f64,
    high: f64,
}

impl Headway {
    /// Whether this count may yet turn out to be progress.
    pub fn is_record(&self, steps: f64) -> bool {
        steps > self.record
    }

    /// Returns when a record was set, once that has stood for `lasting`.
    pub fn note(&mut self, steps: f64, now: Duration, lasting: Duration) -> Option<Duration> {
        let spell = self.spell.get_or_insert(Spell { began_at: now, low: steps, high: steps });
        (spell.low, spell.high) = (spell.low.min(steps), spell.high.max(steps));
        let Spell { began_at, low, high } =
            self.spell.take_if(|it| now - it.began_at >= lasting)?;
        let has_stood = low > self.record;
        self.record = self.record.max(std::mem::replace(&mut self.last_high, high));
        has_stood.then_some(began_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a job with 100 s of patience last advanced, after 1,000 s of these steps.
    fn advanced_at_seconds(steps_at: impl Fn(u64) -> u64) -> u64 {
        let mut watch = Watch::new(JobId(0), Duration::from_secs(100), Duration::ZERO);
        let mut headway = Headway::default();
        for second in 0..1000 {
            let (steps, now) = (steps_at(second) as f64, Duration::from_secs(second));
            watch.advance_to(headway.note(steps, now, watch.spell()).unwrap_or_default());
        }
        watch.advanced_at.as_secs()
    }

    #[test]
    fn work_that_creeps_or_comes_in_bursts_is_progress() {
        assert!(advanced_at_seconds(|second| second) > 950);
        assert!(advanced_at_seconds(|second| second / 70) > 900);
    }

    #[test]
    fn work_that_is_thrown_away_is_not_progress_even_if_each_try_gets_further() {
        assert!(advanced_at_seconds(|second| 5 + second % 7 * second) < 50);
    }
}
