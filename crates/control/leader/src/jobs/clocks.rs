//! Keeps each job's time without progress, whatever runner or leader it has.
//!
//! A job's stage has a high-water [`Mark`], which is logged with the time that has been spent since it last rose.
//! Time is spent by standing still, and by doing again under a new leader what an earlier one had reached. So a
//! job that gets further outlasts any number of leaders, and one that does not fails although no leader lasts for
//! its stall timeout. A join has a mark only for its commit, since its ledger shows all other gains.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_catalog::{Job, Mark, QuorumCommand};
use lazyjoin_model::JobId;

use super::runner::Runner;
use crate::cluster::views::Proposer;

/// A term costs at most this part of the stall timeout for its repeated work, which may be all that one leader
/// needs. So a rolling restart of five coordinators fails no job.
const REPEATS_PER_STALL_TIMEOUT: u64 = 4;
const STALL_TIMEOUTS_MAX: u64 = 2;
/// Spent time is logged again once it has grown by a second, and by this part of itself.
const GROWTH_DIVISOR: u64 = 256;
/// The mark of a stage that ends sooner is not worth an entry.
const UNLOGGED_FOR: Duration = Duration::from_secs(1);
/// Steps rise with every heartbeat, so only so many of their leading bits count.
const STEP_BITS: u32 = 5;
const OBSTACLE: &str = "leader after leader was lost, and none got further with listing or securing its \
    files; keep a majority of the coordinators up for longer";

#[derive(Default)]
pub(super) struct Clocks(BTreeMap<JobId, Clock>);

#[derive(Default)]
struct Clock {
    mark: Mark,
    /// What earlier terms have spent. It is absent once the job has got further in this one.
    inherited_seconds: Option<u64>,
    /// Whether an earlier leader may have begun the present stage.
    is_taken_over: bool,
    /// For how long this term has done work that has a mark, and when it last did.
    worked: Duration,
    worked_at: Option<Duration>,
}

impl Clocks {
    pub fn take_over(&mut self, job: &Job) {
        let (mark, inherited_seconds) = (job.mark, Some(job.standstill_seconds));
        let clock = Clock { mark, inherited_seconds, is_taken_over: true, ..Clock::default() };
        self.0.insert(job.id, clock);
    }

    pub fn is_taken_over(&self, job: JobId) -> bool {
        self.0.get(&job).is_some_and(|it| it.is_taken_over)
    }

    /// The catalog has the job at another stage, or no more.
    pub fn end_stage(&mut self, job: JobId) {
        self.0.remove(&job);
    }

    pub fn hand_to(&self, job: JobId, runner: &mut Runner) {
        let seconds = self.0.get(&job).and_then(|it| it.inherited_seconds);
        if let Some((timer, seconds)) = runner.stage_timer().zip(seconds) {
            timer.inherit(Duration::from_secs(seconds));
        }
    }

    /// `steps` are those that workers have taken towards the job's answers. Only earlier terms can use up the time
    /// for repeats, so a leader that begins one gives it all the time it needs.
    pub fn review(&mut self, job: JobId, steps: u64, runner: &mut Runner, cluster: &mut Proposer) {
        let Some(running) = cluster.catalog().jobs().running(job) else { return };
        if matches!(runner, Runner::Staging) {
            self.end_stage(job);
        }
        let (clock, now) = (self.0.entry(job).or_default(), cluster.fleet.now());
        let risen_at = runner.as_join().and_then(|join| join.stalls.risen_at);
        let reached = runner
            .mark(steps, cluster.observer())
            .map(|it| Mark { steps: rounded(it.steps), ..it });
        let since = std::mem::replace(&mut clock.worked_at, reached.map(|_| now));
        clock.worked += since.filter(|_| reached.is_some()).map_or(Duration::ZERO, |at| now - at);
        let repeat_max =
            running.request.stall_timeout.as_secs().div_ceil(REPEATS_PER_STALL_TIMEOUT).max(1);
        let is_used_up =
            |seconds: u64| seconds / (STALL_TIMEOUTS_MAX * REPEATS_PER_STALL_TIMEOUT) >= repeat_max;
        let is_parent = matches!(runner, Runner::Staging);

        let seconds = match (runner.stage_timer(), reached) {
            (None, _) if is_parent => 0,
            (None, _) => return,
            (Some(timer), None) => {
                clock.inherited_seconds.take_if(|_| timer.has_gained);
                timer.standstill(risen_at, now).as_secs()
            }
            (Some(timer), Some(reached)) => {
                if reached > clock.mark {
                    (clock.mark, clock.inherited_seconds) = (reached, None);
                    timer.forget_earlier_terms();
                }
                let (timer, still) = (*timer, timer.own_standstill(None, now).as_secs());
                match (clock.inherited_seconds, runner) {
                    (None, _) => still,
                    // It cannot fail until its table has answered.
                    (Some(seconds), Runner::Rechecking(it))
                        if is_used_up(seconds.saturating_add(still))
                            && seconds > running.request.stall_timeout.as_secs() =>
                    {
                        it.has_outlasted_leaders = true;
                        seconds.saturating_add(still)
                    }
                    (Some(seconds), _) if is_used_up(seconds) => {
                        return timer.give_up(vec![OBSTACLE.into()], cluster);
                    }
                    (Some(seconds), _) => {
                        let repeated = (clock.worked.as_secs() + 1).min(repeat_max);
                        seconds.saturating_add(still.max(repeated))
                    }
                }
            }
        };
        let (logged, mark) = (running.standstill_seconds, clock.mark);
        let has_lasted = clock.worked >= UNLOGGED_FOR || running.mark != Mark::default();
        if seconds < logged
            || seconds - logged > logged / GROWTH_DIVISOR
            || (mark != running.mark && has_lasted)
        {
            cluster.log.must_apply(QuorumCommand::StandStill { job, seconds, mark });
        }
    }
}

fn rounded(steps: u64) -> u64 {
    let dropped_bits = (u64::BITS - steps.leading_zeros()).saturating_sub(STEP_BITS);
    steps >> dropped_bits << dropped_bits
}
