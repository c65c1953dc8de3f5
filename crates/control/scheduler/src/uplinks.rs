//! Spends idle processors to send less across rack uplinks, once those have been found scarce.
//!
//! A join begins as on a flat network. If most uplinks then stay full, it takes up three measures,
//! each where its arithmetic says that it pays:
//!
//! 1. **Every holder scans its files**, so a task can pull a split from a holder in its own rack.
//! 2. **Twin tasks.** A cover is joined twice, in two racks, if pulling its rows there sends less
//!    across than copying its segment would. See [`twins`].
//! 3. **Tasks follow the holders.** A task takes only splits that are held in the same two racks,
//!    and its twins run in those. Then only the small table's rows cross. See `racks::groups`.
//!
//! All of this is placement. The ledger sees ordinary segments with two ordinary copies.

use lazyjoin_model::{Cover, WorkerId};

use crate::interface::{Step, View};
use crate::resources::MARGIN;
use crate::state::JoinState;
use crate::tasks::OpenTask;
use crate::twins::{self, can_join_twice};

/// Decides whether the uplinks are scarce, and looks again at the segments that wait for a twin.
pub(crate) fn review(join: &mut JoinState, view: View, out: &mut Vec<Step>) {
    let (now, racks) = (view.fleet.now(), &mut join.racks);
    let since = racks.full_since.or(Some(now));
    racks.full_since = since.filter(|_| view.fleet.resources().are_uplinks_full());
    let is_lasting = racks.full_since.is_some_and(|since| now - since >= view.fleet.round() * 2);
    if is_lasting && !racks.are_uplinks_scarce && !join.shares.are_fixed() {
        tracing::info!(job = %join.job, "rack uplinks are scarce, so the join will spare them");
        racks.are_uplinks_scarce = true;
        if join.passes.cover() == view.ledger.extent().whole() {
            join.senders.begin_scanning_everywhere(view);
        }
        // Much of a share is opened during the scan. What has hardly begun is better issued again.
        if can_join_twice(join, view) || join.senders.scans_everywhere() {
            let has_hardly_begun =
                |_: &_, open: &OpenTask| open.unfetched_bytes() > open.cost * MARGIN;
            join.revoke_all(has_hardly_begun, "it would not spare the uplinks", out);
        }
    }
    twins::review(join, view, out);
}

/// The part of `cover` from which the worker's next task should be cut: that of one group of
/// splits, if twins in that group's racks would send much less across than twins over all of it.
pub(crate) fn narrow(worker: WorkerId, cover: Cover, join: &JoinState, view: View) -> Cover {
    let is_possible = join.racks.can_cut_big_side
        && join.senders.scans_everywhere()
        && can_join_twice(join, view);
    is_possible
        .then(|| join.racks.groups.narrow(worker, cover, &join.sizes, &join.tasks, &join.forecast))
        .flatten()
        .unwrap_or(cover)
}

/// Whether the worker's local hot set should wait, while the shuffle keeps the uplinks busy. Its
/// twins can do without them only once the second holders have scanned it, and those are about as
/// far with their scans as this worker is with its own.
pub(crate) fn awaits_second_scans(worker: WorkerId, join: &JoinState, view: View) -> bool {
    join.senders.scans_everywhere()
        && can_join_twice(join, view)
        && !join.senders.has_scanned_all(worker)
        && join.tasks.unassigned().shuffled_within(join.sizes.shuffled()).next().is_some()
}
