//! Where a plan's groups and local hot sets lie among the cells.

use lazyjoin_model::{Cover, Plan, Side, Span, WorkerId};

/// The side along whose splits the groups and the local hot sets lie.
pub(crate) fn cut_side(plan: &Plan) -> Side {
    let of_sets = plan.local_hot_sets.as_ref().map_or(Side::Left, |sets| sets.side);
    plan.groups.as_ref().map_or(of_sets, |groups| groups.side)
}

/// Each set with its owner, in the order of their splits. The last one also has the unmatched slot.
pub(crate) fn local_hot_covers(plan: &Plan) -> impl Iterator<Item = (WorkerId, Cover)> {
    let (partitions, extent, side) = (plan.partitioning.local_hot(), plan.extent(), cut_side(plan));
    plan.local_hot_sets.iter().flat_map(|sets| &sets.owners).map(move |&(owner, splits)| {
        let mut cover = Cover { partitions, ..extent.whole() };
        let unmatched_slot = u32::from(splits.end == extent.splits[side]);
        cover.splits[side] = Span::new(splits.start, splits.end + unmatched_slot);
        (owner, cover)
    })
}
