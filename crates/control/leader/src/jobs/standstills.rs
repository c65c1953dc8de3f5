//! Carries the time for which a job has stood still from one leader to the next, so that a stuck job
//! fails although no leader lasts for its stall timeout.

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_catalog::{Catalog, QuorumCommand};
use lazyjoin_model::JobId;

use super::runner::Runner;
use crate::cluster::views::Proposer;

/// A standstill is logged again once it has grown by a second, and by this part of itself.
const GROWTH_DIVISOR: u64 = 256;

/// The jobs that have had a stage in this term. Any later stage is one that they have moved on to.
#[derive(Default)]
pub(super) struct Standstills(BTreeSet<JobId>);

impl Standstills {
    pub fn hand_to(&mut self, job: JobId, runner: &mut Runner, catalog: &Catalog) {
        self.0.retain(|&it| catalog.jobs().running(it).is_some());
        // The stage that follows a recheck is the one that the job was at.
        let is_stage = !matches!(runner, Runner::Rechecking(_));
        if let Some((timer, running)) = runner.stage_timer().zip(catalog.jobs().running(job))
            && !self.0.contains(&job)
        {
            self.0.extend(is_stage.then_some(job));
            timer.inherit(Duration::from_secs(running.standstill_seconds));
        }
    }
}

pub(super) fn log_standstill(job: JobId, runner: &mut Runner, cluster: &mut Proposer) {
    let Some(running) = cluster.catalog().jobs().running(job) else { return };
    let (logged, is_parent) = (running.standstill_seconds, matches!(runner, Runner::Staging));
    let risen_at = runner.as_join().and_then(|join| join.stalls.risen_at);
    let seconds = match runner.stage_timer() {
        Some(timer) => timer.standstill(risen_at, cluster.fleet.now()).as_secs(),
        None if is_parent => 0,
        None => return,
    };
    if is_worth_logging(seconds, logged) {
        cluster.log.must_apply(QuorumCommand::StandStill { job, seconds });
    }
}

pub(super) fn is_worth_logging(seconds: u64, logged: u64) -> bool {
    seconds < logged || seconds - logged > logged / GROWTH_DIVISOR
}
