//! Fails a job that has made no lasting progress for the stall timeout that its user gave.

use std::time::Duration;

use lazyjoin_model::{Failure, JobId};

use crate::cluster::views::Proposer;
use crate::progress::recent::RecentProgress;

const PERIODS_PER_STALL_TIMEOUT: u32 = 5;
const STALLING_AFTER: Duration = Duration::from_secs(5);
/// How long a job waits for a store that is down or refuses. That is long, because an operator
/// who restores access gets the result, and one who will not can abandon the job sooner.
const TRYING_MAX: Duration = Duration::from_secs(24 * 3600);
/// A request may give any time at all. With a century, no sum or multiple overflows.
const STALL_TIMEOUT_MAX: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// A shorter standstill may be only the arrival of the workers, or the gap between two heartbeats.
pub(crate) const STANDSTILL_MIN: Duration = Duration::from_secs(3);

/// The time since a job last made progress. The job's runner decides what counts as progress.
#[derive(Clone, Copy)]
pub(crate) struct StallTimer {
    job: JobId,
    stall_timeout: Duration,
    pub started_at: Duration,
    advanced_at: Duration,
    /// For how long the job stood still at the ends of earlier terms.
    inherited: Duration,
    /// Whether it has got further in this stage and term than under any earlier leader.
    pub has_gained: bool,
}

impl StallTimer {
    pub fn new(job: JobId, stall_timeout: Duration, now: Duration) -> StallTimer {
        let stall_timeout = stall_timeout.min(STALL_TIMEOUT_MAX);
        StallTimer {
            job,
            stall_timeout,
            started_at: now,
            advanced_at: now,
            inherited: Duration::ZERO,
            has_gained: false,
        }
    }

    /// A timer for the same job that has counted nothing yet.
    pub fn afresh(&self, now: Duration) -> StallTimer {
        StallTimer::new(self.job, self.stall_timeout, now)
    }

    pub fn inherit(&mut self, standstill: Duration) {
        self.inherited = standstill.min(STALL_TIMEOUT_MAX);
    }

    /// The job has gained something that is not merely done again under each leader.
    pub fn forget_earlier_terms(&mut self) {
        (self.inherited, self.has_gained) = (Duration::ZERO, true);
    }

    /// What the next leader is to inherit. Work that has `risen_at` some time may yet turn out to be progress.
    pub fn standstill(&self, risen_at: Option<Duration>, now: Duration) -> Duration {
        self.inherited + self.own_standstill(risen_at, now)
    }

    /// This term's part of that.
    pub fn own_standstill(&self, risen_at: Option<Duration>, now: Duration) -> Duration {
        let own = now - self.advanced_at.max(risen_at.unwrap_or_default());
        if own > STANDSTILL_MIN { own } else { Duration::ZERO }
    }

    /// Restarts the timer.
    pub fn advance(&mut self, now: Duration) {
        self.advance_to(now);
    }

    /// Restarts the timer, and those of the joins that wait for this job at some worker.
    pub fn note_progress(&mut self, progress: &mut RecentProgress, now: Duration) {
        self.advance(now);
        progress.note(self.job, now);
    }

    pub fn advance_to(&mut self, at: Duration) {
        self.advanced_at = self.advanced_at.max(at);
        if at > self.started_at + self.stall_timeout {
            self.forget_earlier_terms();
        }
    }

    /// How long work that the ledger does not show must last before it counts as progress.
    pub fn period(&self) -> Duration {
        self.stall_timeout / PERIODS_PER_STALL_TIMEOUT
    }

    pub fn has_expired(&self, now: Duration) -> bool {
        self.spent(now) > self.stall_timeout
    }

    /// The old leader may itself have been the obstacle, so the first stall timeout of what is inherited is free.
    fn spent(&self, now: Duration) -> Duration {
        match now - self.advanced_at {
            own if own <= STANDSTILL_MIN => own,
            own => own + self.inherited.saturating_sub(self.stall_timeout),
        }
    }

    pub fn is_half_spent(&self, now: Duration) -> bool {
        self.spent(now) > self.stall_timeout / 2
    }

    /// The same, or that long has passed since it was started, with progress or without.
    pub fn has_run_for_half(&self, now: Duration) -> bool {
        self.is_half_spent(now) || now - self.started_at > self.stall_timeout / 2
    }

    /// Whether a job that cannot fail has waited so long that it is to end with its outcome unknown.
    pub fn is_hopeless(&self, now: Duration) -> bool {
        self.spent(now) > self.stall_timeout.max(TRYING_MAX)
    }

    /// Whether the job has stood still long enough to try a remedy, while there is still time for
    /// that to work.
    pub fn is_stalling(&self, now: Duration) -> bool {
        now - self.advanced_at > (self.stall_timeout / 3).min(STALLING_AFTER)
    }

    /// Whether the job still stands still after it has had the time to try other workers.
    pub fn is_stalled(&self, now: Duration) -> bool {
        now - self.advanced_at > (self.stall_timeout * 2 / 3).min(STALLING_AFTER)
    }

    /// How long to wait for a worker before another is tried. There is no limit until the job has
    /// stood still for a quarter of its stall timeout, with no work that has `risen_at` since.
    pub fn wait_max(&self, risen_at: Option<Duration>, now: Duration) -> Duration {
        let (quarter, moved_at) = (self.stall_timeout / 4, risen_at.unwrap_or_default());
        let stands_still = now - self.advanced_at.max(moved_at) > quarter;
        if stands_still { quarter } else { Duration::MAX }
    }

    /// Whether a job that is ready to commit must wait, for [lack of workers](Proposer::lack_of_workers). It
    /// then fails once its time is up, and so has an outcome that its client can be told.
    pub fn awaits_witnesses(&self, cluster: &mut Proposer) -> bool {
        let is_waiting = cluster.lack_of_workers().is_some();
        if is_waiting && self.has_expired(cluster.fleet.now()) {
            self.give_up(Vec::new(), cluster);
        }
        is_waiting
    }

    /// Fails the job. The `obstacles` tell the user what it was waiting for.
    pub fn give_up(&self, mut obstacles: Vec<String>, cluster: &mut Proposer) {
        obstacles.extend(cluster.log.absent_witnesses(cluster.fleet));
        let stall_timeout_seconds = self.stall_timeout.as_secs();
        cluster.log.fail(self.job, Failure::Stuck { stall_timeout_seconds, obstacles });
    }
}
