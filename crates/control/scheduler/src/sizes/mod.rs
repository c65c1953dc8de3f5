//! How much work each part of a join is, and how to cut a task of a given size from it.
//!
//! Sizes are in the Parquet bytes of the columns that are shipped, unless the scans' runs prove far larger. Partitions are taken to be equal,
//! apart from those that scans report as heavy and those whose result proved too large. Such a *hot*
//! partition is cut along its splits: one side's if that side is large, and both, into a grid, if
//! both are.

mod excess;
mod groups;

use std::collections::BTreeMap;

use lazyjoin_model::{Cover, Extent, Plan, Side, Sides, Span};
use lazyjoin_protocol::session::Scanned;

use self::excess::Excess;
pub(crate) use self::groups::{GroupSize, GroupSizes};
use crate::cells::cut_side;
use crate::costs::cheapest;

/// A hot partition is not cut so finely that all its pieces cost more than this many times the whole.
const GRID_REPEATS_MAX: f64 = 4.0;
/// A task may yield this many times the rows of an ordinary one before it must be cut.
const RESULT_ROWS_SLACK: f64 = 4.0 * REPEAT_DISCOUNT;
/// A result that is many times its input repeats that input, and so packs this much tighter.
const REPEAT_DISCOUNT: f64 = 4.0;
/// A smaller result is quicker to write than to cut.
const RESULT_ROWS_MIN: f64 = 200_000.0;
/// Runs that are larger than planned by more than this show that the plan is wrong.
const RUN_BYTES_PER_BYTE_MAX: f64 = 4.0;
/// A guess at the part of a table that its keys are.
const KEY_PART: f64 = 0.25;

#[derive(Clone, Debug)]
pub(crate) struct Sizes {
    extent: Extent,
    /// No partition is cut along these sides, however hot.
    uncut: Sides<bool>,
    /// The shuffled partitions and the local hot partitions, which differ in size.
    kinds: [Span; 2],
    sides: Sides<Axis>,
    groups: Option<GroupSizes>,
    hot: BTreeMap<u32, Hot>,
    /// The covers of the tasks that have failed for their size, by their first partition.
    failed: BTreeMap<u32, Vec<Cover>>,
    /// Whether it is a tally. Each file of an index is heavy in some partitions, but all together in none.
    is_even: bool,
    bytes_per_row: f64,
    /// The cost of the tasks written so far, and the bytes of their segments.
    written_cost: f64,
    written_bytes: f64,
}

/// What is known of the splits of one side.
#[derive(Clone, Debug, Default)]
struct Axis {
    /// The bytes of all splits before each position, up to and past the unmatched slot.
    bytes_before: Vec<f64>,
    /// Which splits have been scanned, and their bytes.
    noted: Vec<bool>,
    noted_bytes: f64,
    /// The part of `noted_bytes` that was shipped.
    shipped_bytes: f64,
    /// The part of that which is spread evenly over each kind of partition.
    even_bytes: [f64; 2],
    /// The part of the rows that the plan expects to pass the predicate.
    passing_part: f64,
    row_bytes: f64,
}

#[derive(Clone, Debug, Default)]
struct Hot {
    excess: Sides<Excess>,
    /// The size of its result for each product of left and right bytes, once a task has found it
    /// too large. It is zero if that task had other partitions too, and this one is then assigned alone to find out.
    yield_per_pair: Option<f64>,
}

impl Sizes {
    pub fn new(plan: &Plan, split_bytes: Sides<Vec<u64>>) -> Sizes {
        let sides = Sides::from_fn(|side| {
            let mut bytes_before = vec![0.0];
            for &bytes in split_bytes[side].iter().chain([&0]) {
                bytes_before.push(bytes_before[bytes_before.len() - 1] + bytes as f64);
            }
            let noted = vec![false; split_bytes[side].len()];
            let passing_part = plan.estimates[side].row_part();
            let rows = plan.estimates[side].stored_rows.max(1) as f64;
            let row_bytes = (bytes_before[noted.len()] / rows).max(0.01);
            Axis { bytes_before, noted, passing_part, row_bytes, ..Axis::default() }
        });
        let bytes = sides.left.total() + sides.right.total();
        let rows = plan.estimates.left.stored_rows + plan.estimates.right.stored_rows;
        let bytes_per_row = (bytes / rows.max(1) as f64).max(1.0);
        let kinds = [plan.partitioning.shuffled(), plan.partitioning.local_hot()];
        let (extent, (hot, written_cost, written_bytes)) = (plan.extent(), Default::default());
        let groups = GroupSizes::new(plan, &split_bytes[cut_side(plan)]);
        let is_even = plan.stage.as_ref().is_some_and(|stage| stage.kind.has_homes());
        Sizes {
            extent,
            uncut: plan.uncut,
            kinds,
            sides,
            groups,
            hot,
            failed: BTreeMap::new(),
            is_even,
            bytes_per_row,
            written_cost,
            written_bytes,
        }
    }

    pub fn note_result(&mut self, cost: f64, result_bytes: u64) {
        self.written_cost += cost;
        self.written_bytes += result_bytes as f64;
    }

    /// The size of a segment over its task's cost. It starts as if one `ordinary` task had shown it to be 1.
    pub fn result_ratio(&self, ordinary: f64) -> f64 {
        (self.written_bytes + ordinary.max(1.0)) / (self.written_cost + ordinary.max(1.0))
    }

    pub fn note(&mut self, scanned: &Scanned) {
        let (side, index) = (scanned.split.side, scanned.split.index);
        let axis = &mut self.sides[side];
        if std::mem::replace(&mut axis.noted[index as usize], true) {
            return;
        }
        let bytes = axis.bytes(Span::single(index));
        let rows = scanned.totals.shipped.rows as f64;
        let shipped = bytes * rows / (rows + scanned.totals.dropped_rows as f64).max(1.0);
        let shipped = shipped.max(scanned.run_bytes as f64 / RUN_BYTES_PER_BYTE_MAX);
        let local_hot =
            shipped * scanned.local_hot_run_bytes as f64 / scanned.run_bytes.max(1) as f64;
        let by_kind = [shipped - local_hot, local_hot];
        axis.noted_bytes += bytes;
        axis.shipped_bytes += shipped;
        if let Some(groups) = self.groups.as_mut().filter(|groups| groups.edges.side == side) {
            groups.note_scanned(index, shipped);
        }
        axis.even_bytes = [0, 1].map(|kind| axis.even_bytes[kind] + by_kind[kind]);
        for &(partition, run_bytes) in scanned.heavy.iter().filter(|_| !self.is_even) {
            let kind = usize::from(self.kinds[1].contains(partition));
            let even_share = by_kind[kind] / f64::from(self.kinds[kind].len());
            let share = run_bytes as f64 / scanned.run_bytes.max(1) as f64;
            let excess = (shipped * share - even_share).max(0.0);
            let hot = self.hot.entry(partition).or_default();
            hot.excess[side].add(index, excess);
            axis.even_bytes[kind] -= excess;
        }
    }

    /// A task over `cover` has failed for its size. Whatever the estimates say, later ones are [`Sizes::smaller`].
    pub fn note_failed(&mut self, cover: Cover) {
        let failed = self.failed.entry(cover.partitions.start).or_default();
        failed.retain(|it| !it.encloses(cover));
        failed.push(cover);
    }

    /// Cuts a cover until it lacks some cells of each task that has failed, or can be cut no further.
    pub fn smaller(&self, cover: Cover) -> Cover {
        self.cut_while(cover, |cover| {
            let mut failed = self.failed.range(cover.partitions.iter()).flat_map(|it| it.1);
            failed.any(|&it| cover.encloses(it))
        })
    }

    /// A task over `cover` would have yielded `rows`.
    pub fn note_too_large(&mut self, cover: Cover, rows: u64) {
        self.note_failed(cover);
        let pairs = self.side_bytes(cover, Side::Left) * self.side_bytes(cover, Side::Right);
        let is_alone = cover.partitions.len() == 1;
        // To try each partition alone would take as many tasks in every group.
        if !is_alone && self.groups.as_mut().is_some_and(|groups| groups.note_too_large(cover)) {
            return;
        }
        let found = if is_alone {
            rows as f64 * self.bytes_per_row / REPEAT_DISCOUNT / pairs.max(1.0)
        } else {
            0.0
        };
        for partition in cover.partitions.iter() {
            let known = self.hot.entry(partition).or_default().yield_per_pair.get_or_insert(0.0);
            *known = known.max(found);
        }
    }

    pub fn groups(&self) -> Option<&GroupSizes> {
        self.groups.as_ref()
    }

    pub fn group(&self, cover: Cover) -> Option<&GroupSize> {
        self.groups()?.of(cover)
    }

    pub fn row_bytes(&self, side: Side) -> f64 {
        self.sides[side].row_bytes
    }

    /// What a task over `cover` must receive. In a group, that is only its share of the small table.
    pub fn task_bytes(&self, cover: Cover) -> f64 {
        let Some((groups, size)) = self.groups().zip(self.group(cover)) else {
            return self.bytes(cover);
        };
        let big_bytes = self.side_bytes(cover, groups.edges.side);
        let (even, excess) = self.even_and_excess(cover, groups.edges.side.other());
        big_bytes + (even * size.bytes / groups.total_bytes.max(1.0)).min(big_bytes) + excess
    }

    /// The size of all the rows in `cover`.
    pub fn bytes(&self, cover: Cover) -> f64 {
        self.side_bytes(cover, Side::Left) + self.side_bytes(cover, Side::Right)
    }

    /// What it must receive or, if that is known to be more, yield.
    pub fn cost(&self, cover: Cover) -> f64 {
        let pairs = || self.side_bytes(cover, Side::Left) * self.side_bytes(cover, Side::Right);
        let hot = self.hot.get(&cover.partitions.start).filter(|_| cover.partitions.len() == 1);
        let yielded = hot.and_then(|hot| hot.yield_per_pair).map_or(0.0, |each| pairs() * each);
        self.task_bytes(cover).max(yielded)
    }

    pub fn side_bytes(&self, mut cover: Cover, side: Side) -> f64 {
        let is_cut = self.groups().is_some_and(|groups| groups.edges.side == side);
        // The task of the lone rows pulls only this side's keys.
        let has_only_keys = is_cut && cover.splits[side] == Span::single(self.extent.splits[side]);
        if has_only_keys {
            cover.splits[side].start = 0;
        }
        let (even, excess) = self.even_and_excess(cover, side);
        (even + excess) * if has_only_keys { KEY_PART } else { 1.0 }
    }

    /// The side's bytes that are spread evenly over the partitions, and those that hot ones have besides.
    fn even_and_excess(&self, cover: Cover, side: Side) -> (f64, f64) {
        let (axis, splits) = (&self.sides[side], self.extent.splits_read(cover, side));
        let width = |kind: Span| {
            f64::from(cover.partitions.intersect(kind).len()) / f64::from(kind.len().max(1))
        };
        let group = self.groups().filter(|it| it.edges.side == side).and_then(|it| it.of(cover));
        let part = group.map_or(axis.passing_part, |it| it.bytes / it.stored_bytes.max(1.0));
        let evidence_bytes =
            if group.is_some() { axis.shipped_bytes } else { axis.evidence_bytes() };
        if evidence_bytes == 0.0 || splits.is_empty() {
            return (axis.bytes(splits) * part * width(self.extent.whole().partitions), 0.0);
        }
        let excess = |hot: &Hot| match splits.len() == self.extent.splits[side] {
            true => hot.excess[side].total_bytes(),
            false => hot.excess[side].bytes_in(splits),
        };
        let excess: f64 = self.hot.range(cover.partitions.iter()).map(|(_, hot)| excess(hot)).sum();
        // What has not been scanned is taken to be like what has.
        let even = |kind: usize| width(self.kinds[kind]) * axis.even_bytes[kind].max(0.0);
        let even = axis.bytes(splits) * (even(0) + even(1));
        match group {
            Some(_) => (even * part / evidence_bytes, excess),
            None => (even / evidence_bytes, excess * axis.total() / evidence_bytes),
        }
    }

    /// The most rows that a task over `cover` may yield, where `ordinary` is an ordinary task's
    /// size. A cover that cannot be cut has no limit.
    pub fn result_rows_max(&self, cover: Cover, ordinary: f64) -> u64 {
        if cover.partitions.len() == 1 && self.halve(cover).is_none() {
            return u64::MAX;
        }
        let rows = ordinary.max(self.cost(cover)) / self.bytes_per_row;
        (rows * RESULT_ROWS_SLACK).max(RESULT_ROWS_MIN) as u64
    }

    /// The cells that are in nobody's local hot set.
    pub fn shuffled(&self) -> Cover {
        Cover { partitions: self.kinds[0], ..self.extent.whole() }
    }

    pub fn local_hot(&self) -> Span {
        self.kinds[1]
    }

    /// The partitions in `pass` that are larger than `bytes`, the largest last.
    pub fn hotter_than(&self, bytes: f64, pass: Span) -> Vec<u32> {
        let costs = self.hot.range(pass.iter()).map(|(&at, _)| (at, self.partition_cost(at)));
        let mut costs: Vec<_> = costs.filter(|&(_, cost)| cost > bytes).collect();
        costs.sort_by(|a, b| a.1.total_cmp(&b.1));
        costs.into_iter().map(|(partition, _)| partition).collect()
    }

    fn partition_cost(&self, partition: u32) -> f64 {
        self.cost(Cover { partitions: Span::single(partition), ..self.extent.whole() })
    }

    /// The first cells of the `free` covers, about `bytes` of them. It passes over
    /// partitions larger than `pass_over`.
    pub fn carve(
        &self,
        mut free: impl Iterator<Item = Cover>,
        mut bytes: f64,
        pass_over: f64,
    ) -> Option<Cover> {
        let is_wanted =
            |at: &u32| !self.hot.contains_key(at) || self.partition_cost(*at) <= pass_over;
        let (mut free, start) =
            free.find_map(|free| Some((free, free.partitions.iter().find(is_wanted)?)))?;
        if let Some(group) = self.group(free) {
            free.partitions = group.narrowed(Span::new(start, free.partitions.end));
            // Here a few tasks take it all, so they are made equal, or the last would give a tiny file.
            let tasks = (self.cost(free) / bytes).round();
            let mut hot = self.hot.range(free.partitions.iter());
            if tasks <= 1.0 && hot.all(|(_, hot)| hot.yield_per_pair.is_none()) {
                return Some(free);
            } else if tasks > 1.0 {
                bytes = self.cost(free) / tasks;
            }
        }
        let single = |at| Cover { partitions: Span::single(at), ..free };
        let is_suspect = |at| self.hot.get(&at).is_some_and(|hot| hot.yield_per_pair.is_some());

        let mut cover = single(start);
        let mut cost = self.cost(cover);
        if self.hot.contains_key(&start) && cost > bytes {
            return Some(self.shrink(cover, bytes));
        }
        for next in start + 1..free.partitions.end {
            let more = self.cost(single(next));
            if is_suspect(start) || is_suspect(next) || cost + more / 2.0 > bytes {
                break;
            }
            cost += more;
            cover.partitions.end = next + 1;
        }
        Some(cover)
    }

    /// Cuts a cover whose blocks would be more than `room_bytes`.
    pub fn fit(&self, cover: Cover, room_bytes: f64) -> Cover {
        self.cut_while(cover, |it| self.bytes(it) > room_bytes)
    }

    /// Only a single partition, hot or not, is cut along its splits, since that repeats the other side.
    fn cut_while(&self, mut cover: Cover, is_too_large: impl Fn(Cover) -> bool) -> Cover {
        while is_too_large(cover) && cover.partitions.len() > 1 {
            cover.partitions.end -= cover.partitions.len() / 2;
        }
        while is_too_large(cover)
            && let Some(half) = self.halve(cover)
        {
            cover = half;
        }
        cover
    }

    fn shrink(&self, mut cover: Cover, bytes: f64) -> Cover {
        // Cutting repeats the other side, which is only worth it well above an even partition.
        let even = self.bytes(self.shuffled()) / f64::from(self.kinds[0].len().max(1));
        let whole = Cover { partitions: cover.partitions, ..self.extent.whole() };
        let per_pair = |it: Cover| {
            let splits = Side::BOTH.map(|side| self.extent.splits_read(it, side).len().max(1));
            self.cost(it) / (f64::from(splits[0]) * f64::from(splits[1]))
        };
        let is_suspect = self.hot[&cover.partitions.start].yield_per_pair.is_some();
        while self.cost(cover) > 1.5 * bytes.max(2.0 * even)
            && let Some(half) = self.halve(cover)
        {
            // If what is left is a side that cannot be cut, more cuts would only repeat it.
            if self.cost(half) > 0.9 * self.cost(cover) && self.is_mostly_uncuttable(half) {
                break;
            }
            // With both sides hot, a fine grid sends each row to dozens of tasks.
            if !is_suspect && per_pair(half) > GRID_REPEATS_MAX * per_pair(whole) {
                break;
            }
            cover = half;
        }
        cover
    }

    fn is_mostly_uncuttable(&self, cover: Cover) -> bool {
        Side::BOTH.into_iter().any(|side| {
            (self.extent.splits_read(cover, side).len() == 1 || self.uncut[side])
                && self.side_bytes(cover, side) > 0.8 * self.cost(cover)
        })
    }

    /// Keeps the later half of the heavier side that can be cut. The later half has the unmatched slot, whose
    /// task needs every key and so should start first.
    fn halve(&self, mut cover: Cover) -> Option<Cover> {
        let cuttable = |&side: &Side| self.extent.splits_read(cover, side).len() > 1;
        let sides = Side::BOTH.into_iter().filter(cuttable).filter(|&side| !self.uncut[side]);
        let side = cheapest(sides, |&side| -self.side_bytes(cover, side))?;
        cover.splits[side].start += self.extent.splits_read(cover, side).len() / 2;
        Some(cover)
    }
}

impl Axis {
    /// How much of the side the scans so far stand for. Under a predicate, splits with nothing in
    /// them are scanned soonest, so the rest is sized by the plan, and only shaped like them.
    fn evidence_bytes(&self) -> f64 {
        let unseen_bytes = (self.total() - self.noted_bytes) * self.passing_part;
        if self.passing_part == 1.0 || unseen_bytes <= 0.0 {
            return self.noted_bytes;
        }
        self.total() * self.shipped_bytes / (self.shipped_bytes + unseen_bytes)
    }

    fn total(&self) -> f64 {
        self.bytes_before[self.bytes_before.len() - 1]
    }

    fn bytes(&self, splits: Span) -> f64 {
        self.bytes_before[splits.end as usize] - self.bytes_before[splits.start as usize]
    }
}

#[cfg(test)]
mod tests;
