//! Keeps a worker's tasks within its room for blocks, and smaller than any that has failed for its size.

use lazyjoin_model::{Cover, WorkerId};

use crate::interface::View;
use crate::ranges::Offer;
use crate::state::JoinState;

/// Sizes are estimates, so part of a worker's room for blocks is left free.
const BLOCK_ROOM_USED: f64 = 0.6;

/// Cuts the cover down to the worker's room for blocks, unless its other tasks have taken that.
pub(crate) fn fit(worker: WorkerId, cover: Cover, join: &JoinState, view: View) -> Option<Cover> {
    fit_offer(worker, (cover, None), join, view).map(|(cover, _)| cover)
}

/// A task that must be cut loses its slice.
pub(crate) fn fit_offer(
    worker: WorkerId,
    offer: Offer,
    join: &JoinState,
    view: View,
) -> Option<Offer> {
    let room = view.fleet.capacity(worker)?.block_bytes_max as f64 * BLOCK_ROOM_USED;
    let unwritten = join.tasks.of(worker).filter(|open| !open.is_written());
    let taken: f64 = unwritten.map(|open| open.cost.min(2.0 * open.task.bytes as f64)).sum();
    let bytes = |(cover, slice): Offer| match slice {
        Some(_) => join.sizes.task_bytes(cover),
        None => join.sizes.bytes(cover),
    };
    let smaller = join.sizes.smaller(offer.0);
    let is_whole = smaller == offer.0 && bytes(offer) <= room;
    let offer = if is_whole { offer } else { (join.sizes.fit(smaller, room), None) };
    (taken == 0.0 || taken + bytes(offer) <= room).then_some(offer)
}
