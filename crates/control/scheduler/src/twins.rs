//! Makes a segment's second copy by joining its rows again in another rack.
//!
//! Two *twin* tasks have the same cover, and are given at the same moment to two workers that are
//! partners. The later one is an ordinary speculative task. Both join reproducibly, so their files
//! should be identical.
//!
//! ```text
//!   one is written --> waits for its twin --both have the same checksum--> the twin's worker is told to
//!                        |                                                 copy it, and links its own file
//!                        +--they differ, or the twin is lost, slow or stuck--> copied as any segment is
//! ```
//!
//! So a second copy still counts only once its holder has reported a synced file with the segment's
//! checksum, and a twin that goes wrong costs only time.

use lazyjoin_model::{Bottleneck, Cover, SegmentId, WorkerId};
use lazyjoin_protocol::session::{Computation, Written};

use crate::costs::cheapest;
use crate::interface::{Step, View};
use crate::resources::CRAWLING;
use crate::room::fit;
use crate::state::JoinState;
use crate::tasks::{OpenTask, TaskPhase};

/// Whether there are processors and disks to spare for joining things twice. While uplinks are full
/// there must be, however busy those are.
pub(crate) fn can_join_twice(join: &JoinState, view: View) -> bool {
    let resources = view.fleet.resources();
    join.racks.are_uplinks_scarce
        && view.ledger.redundancy().is_across_racks()
        && (resources.are_uplinks_full()
            || !matches!(resources.bottleneck(), Bottleneck::Processors | Bottleneck::Disks))
        && join.racks.may_have_twins
        && join.racks.results.are_twins_alike()
}

/// The worker that should join `cover` as well as `first`, if that sends less across the uplinks
/// than a copy would. It is the least loaded partner, in a rack that holds the rows if there is one.
pub(crate) fn choose_worker(
    first: WorkerId,
    cover: Cover,
    join: &mut JoinState,
    view: View,
) -> Option<WorkerId> {
    if !can_join_twice(join, view) {
        return None;
    }
    let partners = join.copies.partners(view.ledger.redundancy(), view.roster).of(first);
    let (partners, join) = (Vec::from_iter(partners), &*join);
    let (groups, growth) = (&join.racks.groups, join.racks.results.growth());
    let crossing_part = groups.crossing_part(cover, &join.sizes, join.senders.scans_everywhere());
    // The size of a join's memory decides where its row groups end.
    let memory = |worker| view.fleet.capacity(worker).map(|it| it.join_memory_bytes);
    let is_suitable = |&worker: &WorkerId| {
        is_dependable(worker, join, view)
            && join.takes_work(worker, view)
            && memory(worker) == memory(first)
            && crossing_part(worker) < growth
            && fit(worker, cover, join, view) == Some(cover)
    };
    let (near, far): (Vec<_>, Vec<_>) =
        partners.into_iter().filter(is_suitable).partition(|&it| groups.is_held_near(cover, it));
    let load = |&worker: &WorkerId| {
        let unwritten = join.tasks.of(worker).filter(|open| !open.is_written());
        (1.0 + unwritten.map(|open| open.cost).sum::<f64>())
            / join.shares.task_speed(view.fleet, worker)
    };
    cheapest(if near.is_empty() { far } else { near }, load)
}

pub(crate) fn note_written(join: &mut JoinState, written: &Written) {
    join.racks.results.block_bytes += written.block_bytes as f64;
    join.racks.results.segment_bytes += written.stats.bytes as f64;
}

pub(crate) fn review(join: &mut JoinState, view: View, out: &mut Vec<Step>) {
    let is_waiting = |open: &&OpenTask| {
        open.task.twin.is_some() && open.is_written() && !join.copies.is_wanted(open.task.id)
    };
    for id in Vec::from_iter(join.tasks.all().filter(is_waiting).map(|open| open.task.id)) {
        settle(id, join, view, out);
    }
}

/// Decides how a task that has a twin, and has been written, gets its second copy. It may leave
/// the task waiting, or revoke either of the two.
pub(crate) fn settle(id: SegmentId, join: &mut JoinState, view: View, out: &mut Vec<Step>) {
    let Some(&open @ OpenTask { phase: TaskPhase::Copying(written), .. }) = join.tasks.get(id)
    else {
        return;
    };
    let want_copy = |join: &mut JoinState, open: OpenTask, written: Written| {
        join.copies.want(open.task.id, written.stats, view.ledger.redundancy(), vec![open.worker]);
    };
    let twin = join.tasks.twin_of(&open).copied();
    match twin.filter(|twin| is_dependable(twin.worker, join, view)) {
        Some(twin @ OpenTask { phase: TaskPhase::Copying(twin_written), .. })
            if is_dependable(open.worker, join, view) =>
        {
            // The task that is not speculative is kept, so that its cells stay assigned.
            let mut both = [(open, written), (twin, twin_written)];
            both.sort_by_key(|(it, _)| join.tasks.is_speculative(it.task.id));
            let [(kept, kept_written), (other, _)] = both;
            want_copy(join, kept, kept_written);
            if written.stats == twin_written.stats {
                join.racks.results.alike += 1;
                join.copies.restart_at(kept.task.id, kept.worker, other.worker, view.fleet, out);
            } else {
                join.racks.results.unlike += 1;
                tracing::debug!(cover = ?open.task.cover, "twins differ");
            }
            join.revoke(other.task.id, "its twin is the segment", out);
        }
        Some(twin) if !twin.is_written() && is_worth_waiting_for(&twin, &open, join, view) => {}
        _ => want_copy(join, open, written),
    }
}

fn is_dependable(worker: WorkerId, join: &JoinState, view: View) -> bool {
    view.fleet.delivers(worker)
        && !view.fleet.is_disk_stalled(worker)
        && !join.receivers[worker].is_cut_off
        && join.shares.task_speed(view.fleet, worker) >= CRAWLING
}

/// Waiting costs nothing while the twin's worker is getting on, until the join is about to end.
fn is_worth_waiting_for(twin: &OpenTask, waiting: &OpenTask, join: &JoinState, view: View) -> bool {
    let (fleet, forecast) = (view.fleet, &join.forecast);
    let heard_at = fleet.received_at(twin.worker).max(twin.phase_since).max(waiting.phase_since);
    let is_getting_on = fleet.now() - heard_at < fleet.time_to_judge() * 2
        || (twin.phase == TaskPhase::Joining && fleet.is_computing(twin.worker));
    let is_hung = fleet.hung_work(twin.worker).any(|it| it == Computation::Join(twin.task.id));
    let waited_seconds = (fleet.now() - waiting.phase_since).as_secs_f64();
    is_getting_on
        && !is_hung
        && waited_seconds < forecast.seconds_left + 8.0 * forecast.seconds_to_redo(twin.cost)
}
