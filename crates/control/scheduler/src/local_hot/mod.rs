//! Leaves the rows of popular keys where they are.
//!
//! Popular keys hash into *local hot partitions* of their own. A worker's *local hot set* is those
//! partitions of its own splits of the big table. When it joins that itself, only the small table's
//! rows cross the network. This is only a preference: others take the set of a worker that is slow,
//! gone or behind, as they would any cells. In a join that is cut by groups, a worker has a set in each
//! group of which it scans enough.

#[cfg(test)]
pub(crate) mod tests;

use lazyjoin_model::{Cover, Plan, Side, WorkerId};

use crate::by_worker::ByWorker;
use crate::cells::{cut_side, local_hot_covers};
use crate::forecast::{Backlog, Forecast};
use crate::interface::View;
use crate::resources::MARGIN;
use crate::senders::Senders;
use crate::sizes::Sizes;
use crate::tasks::Tasks;

/// With fewer of its splits still assigned to it, a worker would mostly be pulling them back.
const OWN_SPLITS_PART_MIN: f64 = 0.7;

#[derive(Clone, Debug)]
pub(crate) struct LocalHotSets {
    side: Side,
    /// In the order of their splits.
    sets: Vec<Set>,
    /// Positions in `sets`.
    by_owner: ByWorker<Vec<usize>>,
    /// The positions of those from which anyone may take.
    open: Vec<usize>,
}

#[derive(Clone, Copy, Debug)]
struct Set {
    owner: WorkerId,
    cover: Cover,
    unassigned_bytes: f64,
    /// What others have taken of it, and have yet to pull.
    pulled_bytes: f64,
    /// The part of its splits that its owner still serves.
    own_part: f64,
    /// Whether its owner is to join it.
    is_kept: bool,
}

impl LocalHotSets {
    pub fn new(plan: &Plan) -> LocalHotSets {
        let (mut sets, mut by_owner) = (Vec::new(), ByWorker::<Vec<_>>::default());
        for (owner, cover) in local_hot_covers(plan) {
            by_owner[owner].push(sets.len());
            let (unassigned_bytes, pulled_bytes) = (0.0, 0.0);
            sets.push(Set {
                owner,
                cover,
                unassigned_bytes,
                pulled_bytes,
                own_part: 1.0,
                is_kept: true,
            });
        }
        LocalHotSets { side: cut_side(plan), sets, by_owner, open: Vec::new() }
    }

    /// Works out afresh what is left of each set, and whether its owner is still the one to join it.
    pub fn measured(
        &self,
        tasks: &Tasks,
        sizes: &Sizes,
        senders: &Senders,
        is_able: impl Fn(WorkerId) -> bool,
        view: View,
    ) -> LocalHotSets {
        let mut new = LocalHotSets { open: Vec::new(), ..self.clone() };
        for (at, set) in new.sets.iter_mut().enumerate() {
            let free_cells: u128 = tasks.unassigned().within(set.cover).map(Cover::cells).sum();
            // The floor tells a set with no rows from one that has been assigned.
            let bytes = if free_cells > 0 { sizes.cost(set.cover).max(1.0) } else { 0.0 };
            set.unassigned_bytes = free_cells as f64 * (bytes / set.cover.cells() as f64);
            set.pulled_bytes = 0.0;
            let splits = view.ledger.extent().splits_read(set.cover, self.side);
            set.own_part = senders.part_assigned(set.owner, self.side, splits);
            set.is_kept = is_able(set.owner) && set.own_part >= OWN_SPLITS_PART_MIN;
            new.open.extend((!set.is_kept && set.unassigned_bytes > 0.0).then_some(at));
        }
        for open in tasks.counted() {
            if let Some(set) = new.first_overlapping(open.task.cover) {
                set.pulled_bytes += open.unfetched_bytes();
            }
        }
        new
    }

    /// The position of each kept set that would end well after the rest of the join. To move a set costs
    /// the shuffle that it was meant to save, so a small delay is borne.
    pub fn behind(&self, forecast: &Forecast, backlog: impl Fn(WorkerId) -> Backlog) -> Vec<usize> {
        let deadline =
            forecast.seconds_left / MARGIN + 2.0 * forecast.seconds_to_redo(forecast.task_bytes);
        let is_behind = |set: &Set| {
            set.is_kept
                && set.unassigned_bytes > 0.0
                && forecast.seconds_for(set.owner, backlog(set.owner)) > deadline
        };
        (0..self.sets.len()).filter(|&at| is_behind(&self.sets[at])).collect()
    }

    /// Lets anyone take from the set at this position, until the sets are next measured.
    pub fn open_to_all(&mut self, position: usize) {
        self.open.push(position);
    }

    /// The sets from which anyone may take, the largest first.
    pub fn open_covers(&self) -> Vec<Cover> {
        let mut open = Vec::from_iter(self.open.iter().map(|&at| &self.sets[at]));
        open.sort_by(|a, b| b.unassigned_bytes.total_cmp(&a.unassigned_bytes));
        open.into_iter().map(|set| set.cover).collect()
    }

    /// The sets that the worker is to join itself, and of which something may be left.
    pub fn left_for(&self, worker: WorkerId) -> impl Iterator<Item = Cover> {
        self.kept_by(worker).filter(|it| it.unassigned_bytes > 0.0).map(|it| it.cover)
    }

    /// Keeps the estimates true until the sets are next measured.
    pub fn note_assigned(&mut self, cover: Cover, cost: f64) {
        if let Some(set) = self.first_overlapping(cover) {
            set.unassigned_bytes = (set.unassigned_bytes - cost).max(f64::MIN_POSITIVE);
        }
    }

    /// The side of the big table.
    pub fn side(&self) -> Side {
        self.side
    }

    /// Whether the worker would take most of these cells from its own runs.
    pub fn is_local(&self, worker: WorkerId, cover: Cover) -> bool {
        self.kept_by(worker).any(|set| set.cover.encloses(cover))
    }

    pub fn unassigned_bytes(&self) -> f64 {
        self.sets.iter().map(|set| set.unassigned_bytes).sum()
    }

    /// The unassigned bytes that are expected to stay with this worker.
    pub fn kept_bytes(&self, worker: WorkerId) -> f64 {
        self.kept_by(worker).map(|set| set.unassigned_bytes).sum()
    }

    pub fn kept_bytes_total(&self) -> f64 {
        self.sets.iter().filter(|set| set.is_kept).map(|set| set.unassigned_bytes).sum()
    }

    /// What others must yet pull from this worker of its set.
    pub fn owed_bytes(&self, worker: WorkerId) -> f64 {
        self.by_owner[worker].iter().map(|&at| self.sets[at].owed_bytes()).sum()
    }

    pub fn owed_bytes_total(&self) -> f64 {
        self.sets.iter().map(Set::owed_bytes).sum()
    }

    fn kept_by(&self, worker: WorkerId) -> impl Iterator<Item = &Set> {
        self.by_owner[worker].iter().map(|&at| &self.sets[at]).filter(|set| set.is_kept)
    }

    fn first_overlapping(&mut self, cover: Cover) -> Option<&mut Set> {
        let (side, splits) = (self.side, cover.splits[self.side]);
        let first = self.sets.partition_point(|set| set.cover.splits[side].end <= splits.start);
        self.sets.get_mut(first).filter(|set| set.cover.overlaps(cover))
    }
}

impl Set {
    fn owed_bytes(&self) -> f64 {
        (self.pulled_bytes + if self.is_kept { 0.0 } else { self.unassigned_bytes }) * self.own_part
    }
}
