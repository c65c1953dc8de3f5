//! Finds the columns by which the rows of one key may be divided, though the steps want keys whole.

use lazyjoin_model::Side;

use super::{ResolvedJoin, ResultLeaf};
use crate::grouping::{Collation, Order, Term};

impl ResolvedJoin {
    /// Whether a plan may have `SpreadKeys` for this side.
    pub fn can_spread(&self, side: Side) -> bool {
        self.spread_by(side).is_some()
    }

    /// The side's columns, apart from its keys, that are among the groups of its `firsts` and of every
    /// step that needs whole groups.
    pub(crate) fn spread_by(&self, side: Side) -> Option<Order> {
        // Each copy of the other side's row would see only some of its partners.
        let is_searched = side == Side::Right && self.matching().is_some_and(|it| it.is_nearest);
        if !self.keeps_keys_whole() || self.how().emits_alone(side.other()) || is_searched {
            return None;
        }
        let is_grouped_after = |mut leaf: Option<usize>| {
            self.steps().iter().all(|step| {
                let is_kept =
                    !step.needs_whole_groups() || leaf.is_some_and(|it| step.groups_by(it));
                leaf = leaf.and_then(|it| step.passes_on(it));
                is_kept
            })
        };
        let is_grouped_before = |at| self.firsts(side).is_none_or(|it| it.within.has(at));
        let leaves = self.result_leaves().iter().zip(self.0.joined.iter().flat_map(Collation::of));
        let terms = leaves.enumerate().filter_map(|(leaf, (source, collation))| match *source {
            ResultLeaf::Payload(of, at) if of == side && at >= self.keys() => {
                (is_grouped_before(at) && is_grouped_after(Some(leaf)))
                    .then(|| Term::ascending(at, collation))
            }
            _ => None,
        });
        Some(Order::from_iter(terms)).filter(|it| !it.terms.is_empty())
    }
}
