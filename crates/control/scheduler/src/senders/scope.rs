//! Which splits are to be scanned, and for what. It is the rows of all, unless scratch is short.

use lazyjoin_model::{Cover, Extent, JoinType, Sides, Span, SplitId, WorkerId};
use lazyjoin_protocol::session::{JobOrder, Order};

use super::Senders;
use crate::interface::Step;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Scope {
    rows: Sides<Span>,
    /// These enclose `rows`.
    keys: Sides<Span>,
}

impl Scope {
    pub fn all(extent: Extent) -> Scope {
        Scope::of(extent.whole(), extent, JoinType::Inner)
    }

    /// All that tasks inside `cover` pull.
    pub fn of(cover: Cover, extent: Extent, how: JoinType) -> Scope {
        let keys = Sides::from_fn(|side| extent.splits_keyed(cover, side, how));
        Scope { rows: Sides::from_fn(|side| extent.splits_read(cover, side)), keys }
    }

    pub fn splits(self) -> usize {
        (self.keys.left.len() + self.keys.right.len()) as usize
    }

    pub fn has(self, split: SplitId) -> bool {
        self.keys[split.side].contains(split.index)
    }

    pub fn has_keys_only(self, split: SplitId) -> bool {
        self.has(split) && !self.rows[split.side].contains(split.index)
    }

    pub fn suits(self, split: SplitId, keys_only: bool) -> bool {
        self.has(split) && self.has_keys_only(split) == keys_only
    }
}

impl Senders {
    /// Has the runs and scans that do not suit `scope` dropped, and orders no more of them.
    pub fn confine(&mut self, scope: Scope, out: &mut Vec<Step>) {
        self.stop_scanning_everywhere(out);
        let earlier = std::mem::replace(&mut self.scope, scope);
        for at in 0..self.splits.len() {
            let state = &self.splits[at];
            if !scope.suits(state.id, earlier.has_keys_only(state.id)) {
                let scanning = state.scans.iter().map(|scan| scan.0);
                for worker in Vec::from_iter(scanning.chain(state.scanned_by.clone())) {
                    self.discard(worker, at, out);
                }
            }
        }
    }

    pub(super) fn discard(&mut self, worker: WorkerId, at: usize, out: &mut Vec<Step>) {
        self.unscan(worker, at);
        out.push(Step::Order(worker, Order::Job(self.job, JobOrder::Forget(self.splits[at].id))));
    }
}
