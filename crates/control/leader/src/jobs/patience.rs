//! Decides whether a job waits for a file that it cannot read, or makes the file again.
//!
//! This is a guess that can only cost time. No job succeeds on it: that takes
//! [confirmations](crate::tables::confirmers).

use std::time::Duration;

use lazyjoin_catalog::Job;
use lazyjoin_model::{Location, Redundancy, TableFile, WorkerId, WorkerState};
use lazyjoin_scheduler::Fleet;

use crate::cluster::views::Observer;

/// Dead workers stay on the roster until they are retired, so what looks like an outage may never end.
const OUTAGE_MAX: Duration = Duration::from_secs(60);

/// Which absent holders one job waits for, as the cluster is now.
#[derive(Clone, Copy)]
pub(super) struct Patience<'a> {
    fleet: &'a Fleet,
    /// Whether the live workers could store a file that was made again.
    can_store: bool,
    /// For how long a silence a holder that is down is still waited for.
    silence_max: Duration,
}

impl<'a> Patience<'a> {
    pub fn of(job: &Job, cluster: Observer<'a>) -> Patience<'a> {
        Patience::new(job.redundancy, job.request.stall_timeout, cluster)
    }

    /// When most workers are away they are likely to return together, which is quicker than joining
    /// everything again. The job keeps half of its stall timeout for doing without them.
    pub fn new(rule: Redundancy, stall_timeout: Duration, cluster: Observer<'a>) -> Patience<'a> {
        let (fleet, roster) = (cluster.fleet, cluster.catalog().roster());
        let live = roster.stable().filter(|&it| fleet.is_live(it)).count();
        let can_store = roster.spreads(rule, fleet.live());
        let silence_max = match 2 * live < roster.stable().count() {
            false => Duration::ZERO,
            true if can_store => OUTAGE_MAX.min(stall_timeout / 2),
            true => Duration::MAX,
        };
        Patience { fleet, can_store, silence_max }
    }

    pub fn waits_for(self, holder: WorkerId) -> bool {
        self.fleet.state(holder) != WorkerState::Down
            || self.fleet.silence(holder) <= self.silence_max
    }

    pub fn is_worth_waiting_for(self, file: &TableFile) -> bool {
        is_object(file)
            || file.holders.iter().any(|&it| self.fleet.is_live(it) || self.waits_for(it))
    }

    /// Whether a job that has waited in vain for its whole stall timeout should make the file again.
    /// A holder that serves no other worker is then as good as none.
    pub fn is_worth_remaking(self, file: &TableFile) -> bool {
        let is_served = is_object(file) || file.holders.iter().any(|&it| self.fleet.delivers(it));
        !self.is_worth_waiting_for(file) || (self.can_store && !is_served)
    }
}

fn is_object(file: &TableFile) -> bool {
    matches!(file.location, Location::Object(_))
}
