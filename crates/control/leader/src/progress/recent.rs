//! Lets a join that waits behind another job count that job's progress as its own.

use std::time::Duration;

use lazyjoin_model::JobId;

/// The two jobs that most recently made progress of their own, the later first, and when. Two are
/// enough for any join to find the latest other one.
#[derive(Default)]
pub(crate) struct RecentProgress([Option<(JobId, Duration)>; 2]);

impl RecentProgress {
    pub fn note(&mut self, job: JobId, now: Duration) {
        let other = self.0.into_iter().flatten().find(|&(other, _)| other != job);
        self.0 = [Some((job, now)), other];
    }

    pub fn of_others(&self, job: JobId) -> Duration {
        let other = self.0.into_iter().flatten().find(|&(other, _)| other != job);
        other.map_or(Duration::ZERO, |(_, at)| at)
    }
}
