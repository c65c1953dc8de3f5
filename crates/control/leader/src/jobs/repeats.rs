//! Fails a job whose stage begins again under leader after leader. The work of a listing, and all that
//! follows the last stage of an edit or a refresh, is not logged and is progress again under the next leader, so
//! its stall timer would never expire.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_catalog::QuorumCommand;
use lazyjoin_model::JobId;

use super::runner::Runner;
use super::standstills::is_worth_logging;
use crate::cluster::views::Proposer;

/// No repeat counts for more than a quarter of the stall timeout, so a job fails only once it has lost
/// this many, and two stall timeouts. A rolling restart of five coordinators takes fewer.
const REPEATS_MIN: u64 = 8;
const REPEATS_PER_STALL_TIMEOUT: u64 = 4;

/// The jobs that are still at the stage at which an earlier leader left them.
#[derive(Default)]
pub(super) struct Repeats(BTreeMap<JobId, Repeat>);

struct Repeat {
    /// What the repeats of earlier terms count for.
    lost_seconds: u64,
    began_at: Option<Duration>,
}

impl Repeats {
    pub fn take_over(&mut self, job: JobId, lost_seconds: u64) {
        self.0.insert(job, Repeat { lost_seconds, began_at: None });
    }

    pub fn is_taken_over(&self, job: JobId) -> bool {
        self.0.contains_key(&job)
    }

    pub fn end_stage(&mut self, job: JobId) {
        self.0.remove(&job);
    }

    /// Only earlier terms can fail the job, so a leader that begins a repeat gives it all the time it needs.
    pub fn review(&mut self, job: JobId, runner: &mut Runner, cluster: &mut Proposer) {
        let Some(running) = cluster.catalog().jobs().running(job) else { return };
        let (logged, now) = (running.repeated_seconds, cluster.fleet.now());
        let each_max =
            running.request.stall_timeout.as_secs().div_ceil(REPEATS_PER_STALL_TIMEOUT).max(1);
        let seconds = match (self.0.get_mut(&job), runner.repeated_timer()) {
            (None, _) => 0,
            (Some(_), None) => return,
            (Some(repeat), Some(timer)) if repeat.lost_seconds / REPEATS_MIN >= each_max => {
                let obstacle = "leader after leader was lost before its files had been listed or \
                                secured; keep a majority of the coordinators up for that long";
                let timer = *timer;
                return match runner {
                    // It cannot fail until its table has answered.
                    Runner::Rechecking(it) => it.has_outlasted_leaders = true,
                    _ => timer.give_up(vec![obstacle.into()], cluster),
                };
            }
            (Some(repeat), Some(_)) => {
                let own = now - *repeat.began_at.get_or_insert(now);
                repeat.lost_seconds.saturating_add((own.as_secs() + 1).min(each_max))
            }
        };
        if is_worth_logging(seconds, logged) {
            cluster.log.must_apply(QuorumCommand::Repeat { job, seconds });
        }
    }
}
