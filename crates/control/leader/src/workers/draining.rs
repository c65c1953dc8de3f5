//! Dismisses a worker that has been told to stop, once no job needs it.
//!
//! A running join knows which work it has on the worker. But a job also reads files that are in no
//! schedule: those of its lookups, its later stages and its last refresh, and all of them while it is queued.

use std::collections::BTreeSet;

use lazyjoin_catalog::{Job, WorkerCommand};
use lazyjoin_model::WorkerState::{self, Resting, Silent, Up};
use lazyjoin_model::{Redundancy, Table, WorkerId};
use lazyjoin_protocol::session::Order;

use crate::cluster::log::Log;
use crate::cluster::views::{Asker, Observer};
use crate::jobs::{Jobs, Runner};

/// A drain cannot be called off, and may end without another word, so its beginning is what is logged.
pub(crate) fn note_drain(worker: WorkerId, log: &mut Log) {
    let roster = log.catalog().roster();
    if !(roster.has_stopped(worker) || roster[worker].site.is_ephemeral()) {
        log.must_apply(WorkerCommand::Stopped(worker));
    }
}

/// Call it after the joins have been reviewed, which is when they take note of who is leaving.
pub(crate) fn dismiss_unneeded(jobs: &Jobs, cluster: &mut Asker) {
    let mut draining = cluster.outbox.sessions();
    draining.retain(|&it| cluster.fleet.is_draining(it));
    if draining.is_empty() {
        return;
    }
    let last_holders = last_holders(cluster.observer());
    for worker in draining.into_iter().filter(|it| !last_holders.contains(it)) {
        let is_needed = |runner: &Runner| {
            is_needed_by(runner, worker, cluster.observer())
                || may_be_needed_by(runner, worker, cluster.observer())
        };
        if !jobs.iter().any(is_needed) {
            cluster.outbox.order(worker, Order::DrainComplete);
        }
    }
}

/// The holders of the files that some job may yet read or link, and that no worker which stays can serve. A job
/// that has too few workers left to store its result has no use for its inputs.
fn last_holders(cluster: Observer) -> BTreeSet<WorkerId> {
    let (catalog, fleet) = (cluster.catalog(), cluster.fleet);
    let jobs = catalog.jobs().all_running().iter().filter(|job| {
        let mut rules = job.join.iter().map(|join| join.ledger.redundancy());
        rules.any(|rule| do_enough_stay(rule, &[Up, Resting, Silent], cluster))
    });
    let kept = |job: &Job| catalog.kept_by(&job.request).map(|it| it.table.job);
    let pinned = BTreeSet::from_iter(jobs.flat_map(|job| job.pins().chain(kept(job))));
    let tables = pinned.into_iter().filter_map(|it| catalog.tables().table(it));
    let will_serve =
        |&it: &WorkerId| fleet.delivers(it) && !fleet.is_disk_stalled(it) && !fleet.is_draining(it);
    let holders = tables.flat_map(Table::all_files).map(|file| &file.holders);
    holders.filter(|it| !it.iter().any(will_serve)).flatten().copied().collect()
}

/// Whether the runner is a join that has work on this worker, which is leaving.
pub(super) fn is_needed_by(runner: &Runner, worker: WorkerId, cluster: Observer) -> bool {
    let Runner::Join(join) = runner else { return false };
    cluster.view(join.job).is_some_and(|view| join.schedule.needs(worker, view))
}

/// A join needs nothing of a silent worker, nor of one that has too few others to hand over to. But a
/// dismissal is final, so it waits until those who are silent have been heard, or are down.
fn may_be_needed_by(runner: &Runner, worker: WorkerId, cluster: Observer) -> bool {
    let Runner::Join(join) = runner else { return false };
    let Some(view) = cluster.view(join.job) else { return false };
    let are_enough = |states| do_enough_stay(view.ledger.redundancy(), states, cluster);
    !view.fleet.is_live(worker) || are_enough(&[Up, Resting]) != are_enough(&[Up, Resting, Silent])
}

fn do_enough_stay(rule: Redundancy, states: &[WorkerState], cluster: Observer) -> bool {
    let (roster, fleet) = (cluster.catalog().roster(), cluster.fleet);
    let staying = roster.staying().map(|(it, _)| it).filter(|&it| !fleet.is_leaving(it));
    roster.spreads(rule, staying.filter(|&it| states.contains(&fleet.state(it))))
}
