//! The hash join of one partition, whatever its size.
//!
//! One side is the *build* side, whose keys go into a hash table, and the other is the *probe*
//! side. Most partitions fit in memory, and so come out wholly grouped by key. For one that does
//! not, this is a block nested loop: the build side is loaded a portion at a time, and the whole
//! probe side is decoded again for each portion. Nothing is spilled, because the blocks are already
//! stored.
//!
//! Outer, semi and anti joins also emit *stand-alone* rows, according to whether a row has any
//! match. For a build row that is known once the probe side has been read. For a probe row it is
//! known only if all the build side's keys were in memory together. If they were not, the partition
//! is joined a second time with the sides exchanged, and only those stand-alone rows are emitted.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;

use lazyjoin_model::{JoinType, RowChecksum, Side, Sides};

use super::blocks::{Blocks, Partition};
use super::build_keys::{BuildKeys, NO_MATCH};
use super::emit::Emitter;
use super::groups::Groups;
use super::pruning::Pruning;
use super::reduced::Reduced;
use super::reproducible::{self, Slices};
use super::writer::ResultWriter;
use super::{JoinError, Joined};
use crate::column::{Batch, SLOT_BYTES, reserve};
use crate::grouping::FirstRows;
use crate::simd::gather;
use crate::{Content, NewScratch, ResolvedJoin};

/// The memory for grouping one row: its group, and its entry in [`Groups`].
const GROUPING_BYTES: usize = 12;
/// About what [`BuildKeys`] takes for a short key.
const KEY_BYTES_GUESS: usize = 96;
/// The build side may have far fewer keys than rows. So its hash table begins with room for no more than
/// one key in so many bytes of its share, and within the processor's cache.
const TABLE_DIVISOR: usize = 512;
const TABLE_KEYS_MAX: usize = 32 << 10;
/// A side's first rows stay in memory if they take at most this part of the budget. The join copies them.
const HELD_DIVISOR: usize = 4;

/// Joins each partition of `blocks` in turn into `writer`.
pub struct Joiner<'a, 'w> {
    pub(super) resolved: &'a ResolvedJoin,
    pub(super) blocks: Blocks<'a>,
    pub(super) writer: ResultWriter<'w>,
    pub(super) new_scratch: NewScratch<'w>,
    /// The budget for decoded rows. The build side may take two thirds of it.
    rows_bytes: usize,
    /// The seed of the hash table. It is random, so that no input can make keys collide on purpose.
    seed: u64,
    /// The pairs found so far. The join fails once they exceed `pairs_max`.
    pub(super) pairs: u64,
    pub(super) pairs_max: u64,
    /// See [`Joined::classes`].
    pub(super) classes: RowChecksum,
    /// See [`reproducible`].
    is_reproducible: bool,
}

/// Which side [`Joiner::join_partition`] builds on, and what it emits.
#[derive(Clone, Copy)]
struct EmitPlan {
    build: Side,
    /// Whether to emit matching pairs.
    pairs: bool,
    /// Whether to emit each side's stand-alone rows.
    alone: Sides<bool>,
}

/// As many rows of one side as fit in memory, grouped by the build side's keys.
struct Portion {
    side: Side,
    batch: Batch,
    groups: Groups,
}

/// What [`Joiner::join_partition`] did.
struct Pass {
    /// Whether it emitted the probe side's stand-alone rows.
    is_probe_done: bool,
    /// How many rows of each side have a match, where it could tell.
    matched_rows: Sides<Option<u64>>,
}

/// What [`Joiner::probe`] found for one portion of the build side.
enum Probed {
    Done {
        /// Whether each of the build side's groups has a match.
        matched: Vec<bool>,
        matched_probe_rows: u64,
    },
    /// The pairs became too many, and these blocks were left unread.
    Stopped(Range<usize>),
}

impl<'a, 'w> Joiner<'a, 'w> {
    pub fn new(
        blocks: Blocks<'a>,
        writer: ResultWriter<'w>,
        new_scratch: NewScratch<'w>,
        rows_bytes: usize,
        pairs_max: u64,
        is_reproducible: bool,
    ) -> Joiner<'a, 'w> {
        let seed = RandomState::new().hash_one(());
        Joiner {
            resolved: blocks.resolved,
            blocks,
            writer,
            new_scratch,
            rows_bytes,
            seed,
            pairs: 0,
            pairs_max,
            classes: RowChecksum::default(),
            is_reproducible,
        }
    }

    pub fn run(mut self, owns: Sides<bool>) -> Result<Joined, JoinError> {
        let how = self.resolved.how();
        let alone = Sides::from_fn(|side| owns[side] && how.emits_alone(side));
        // Rows that are not among the first are neither matched nor unmatched.
        let mut matched_rows = Sides::from_fn(|it| self.resolved.firsts(it).is_none().then_some(0));
        let (mut start, mut has_enough) = (0, false);
        while let Some(mut partition) = self.blocks.partition_at(start) {
            let matched = match (!has_enough).then(|| self.join_any(&mut partition, alone)) {
                None | Some(Err(JoinError::HasEnough)) => {
                    has_enough = true;
                    Sides::default()
                }
                Some(outcome) => outcome?,
            };
            matched_rows = Sides::from_fn(|side| Some(matched_rows[side]? + matched[side]?));
            self.blocks.checksum_unread(start..partition.keys.right.end)?;
            self.writer.end_partition()?;
            start = partition.keys.right.end;
        }
        self.classes = self.writer.classes().unwrap_or(self.classes);
        let (stats, sums, pieces, packable) = self.writer.finish()?;
        Ok(Joined {
            stats,
            sums,
            pieces,
            packable,
            input_checksums: self.blocks.input_checksums,
            matched_rows,
            classes: self.classes,
        })
    }

    /// Joins a partition in the way that suits it. Returns how many rows of each side have a match, where it can tell.
    fn join_any(
        &mut self,
        partition: &mut Partition,
        alone: Sides<bool>,
    ) -> Result<Sides<Option<u64>>, JoinError> {
        for side in Side::BOTH {
            if let Some(kept) = self.resolved.firsts(side) {
                self.reduce(partition, side, kept)?;
            }
        }
        let size = |side| {
            let columns = self.resolved.kinds(side, Content::Rows).len() as u64;
            self.blocks.rows(partition.rows[side].clone()) * columns
        };
        let pairs = self.resolved.emits_pairs();
        // Build on the smaller side. Semi and anti joins need only the right side's keys, so
        // they always build on that, as does ASOF.
        let is_nearest = self.resolved.matching().is_some_and(|it| it.is_nearest);
        let builds_left = pairs && !is_nearest && size(Side::Left) < size(Side::Right);
        let build = if builds_left { Side::Left } else { Side::Right };
        match self.resolved.matching() {
            Some(matching) => self.join_matching(matching, partition, (build, alone)),
            None => self.join_on_keys(partition, EmitPlan { build, pairs, alone }),
        }
    }

    /// The budget for decoded rows, less what [`Joiner::reduce`] holds.
    pub(super) fn rows_bytes(&self) -> usize {
        self.rows_bytes - self.blocks.held_bytes()
    }

    /// Replaces a side's blocks by ones that have only the rows that are `kept`, in that order.
    pub(super) fn reduce(
        &mut self,
        partition: &mut Partition,
        side: Side,
        kept: &FirstRows,
    ) -> Result<(), JoinError> {
        let (unread, memory) =
            (partition.rows[side].clone(), (self.rows_bytes(), self.rows_bytes / HELD_DIVISOR));
        let reduced = Reduced::of((&mut self.blocks, unread), kept, memory, self.new_scratch)?;
        partition.rows[side] = self.blocks.add(side, reduced);
        Ok(())
    }

    /// Returns how many rows of each side have a match, where it can tell.
    fn join_on_keys(
        &mut self,
        partition: &Partition,
        plan: EmitPlan,
    ) -> Result<Sides<Option<u64>>, JoinError> {
        let Pass { is_probe_done, matched_rows } = self.join_partition(partition, plan)?;
        if is_probe_done || !plan.alone[plan.build.other()] {
            return Ok(matched_rows);
        }
        let alone = Sides::from_fn(|side| side != plan.build);
        let exchanged = EmitPlan { build: plan.build.other(), pairs: false, alone };
        let second = self.join_partition(partition, exchanged)?.matched_rows;
        Ok(Sides::from_fn(|side| matched_rows[side].or(second[side])))
    }

    /// An empty table for the keys of `blocks`. One that is less full has fewer collisions, each of which
    /// is a mispredicted branch.
    pub(super) fn build_keys(
        &self,
        side: Side,
        blocks: Range<usize>,
        bytes_max: usize,
    ) -> BuildKeys {
        let capacity = (self.blocks.rows(blocks) as usize * 3 / 2)
            .min(bytes_max / TABLE_DIVISOR)
            .min(TABLE_KEYS_MAX);
        BuildKeys::new(self.resolved, side, self.seed, capacity)
    }

    fn join_partition(&mut self, partition: &Partition, plan: EmitPlan) -> Result<Pass, JoinError> {
        let (side, probe) = (plan.build, plan.build.other());
        let needs_rows = plan.pairs || plan.alone[side];
        let build_bytes_max = self.rows_bytes() * 2 / 3;
        let mut unbuilt = partition.rows[side].clone();
        let (earlier_pairs, mut matched_build_rows) = (self.pairs, 0);
        loop {
            let is_first = unbuilt.start == partition.rows[side].start;
            let mut keys = self.build_keys(side, unbuilt.clone(), build_bytes_max);
            let expected = if needs_rows { unbuilt.clone() } else { 0..0 };
            let (mut batch, mut groups) = self.allocate(side, expected, build_bytes_max / 2);
            // The number of rows in each group, if the rows themselves are not kept.
            let mut group_sizes: Vec<u64> = Vec::new();
            let mut build_bytes = 0;
            while build_bytes <= build_bytes_max
                && let Some(block) = unbuilt.next()
            {
                if needs_rows {
                    let insert =
                        &mut |batch: &mut Batch, rows| groups.extend(keys.insert(batch, rows));
                    self.blocks.append_visiting(block, &mut batch, insert)?;
                } else {
                    let inserted = self.insert_keys(block, &mut keys)?;
                    let new_groups = keys.groups() - group_sizes.len();
                    reserve(&mut group_sizes, new_groups);
                    group_sizes.resize(keys.groups(), 0);
                    inserted.iter().for_each(|&group| group_sizes[group as usize] += 1);
                }
                build_bytes = keys.memory_bytes()
                    + batch.memory_bytes()
                    + GROUPING_BYTES * groups.len()
                    + size_of::<u64>() * group_sizes.capacity();
            }

            // To tell which probe rows match, the table also needs the keys that were shipped
            // without their rows.
            let mut emits_probe_alone = plan.alone[probe] && is_first && unbuilt.is_empty();
            for block in partition.keys[side].clone() {
                emits_probe_alone &= build_bytes <= build_bytes_max;
                if emits_probe_alone {
                    let before = keys.memory_bytes();
                    self.insert_keys(block, &mut keys)?;
                    build_bytes += keys.memory_bytes() - before;
                }
            }
            if !needs_rows && !emits_probe_alone {
                return Ok(Pass { is_probe_done: false, matched_rows: Sides::default() });
            }

            let numbers = keys.sort();
            let (groups, order) =
                (gather(&numbers, &{ groups }), Vec::from_iter(1..keys.groups() as u32));
            let mut unkept_rows = vec![0; if needs_rows { 0 } else { keys.groups() }];
            for (size, number) in group_sizes.into_iter().zip(numbers) {
                unkept_rows[number as usize] = size;
            }
            let loaded_bytes = batch.memory_bytes();
            let build = self.portion(side, (batch, groups), &order, build_bytes_max);
            build_bytes += build.batch.memory_bytes().saturating_sub(loaded_bytes);
            let alone =
                Sides::from_fn(|it| if it == side { plan.alone[it] } else { emits_probe_alone });
            let probe_bytes = self.rows_bytes() - build_bytes.min(build_bytes_max);
            let portion_plan = EmitPlan { alone, ..plan };
            let probed =
                self.probe(partition, portion_plan, (&keys, &order), &build, probe_bytes)?;
            let (matched, matched_probe_rows) = match probed {
                Probed::Done { matched, matched_probe_rows } => (matched, matched_probe_rows),
                Probed::Stopped(unread) => {
                    let (build, unseen) = ((side, &build.batch), [unbuilt, unread]);
                    return Err(self.too_large(partition, build, unseen, earlier_pairs));
                }
            };
            for group in (NO_MATCH + 1..keys.groups() as u32).filter(|&it| matched[it as usize]) {
                let not_kept = unkept_rows.get(group as usize).copied().unwrap_or(0);
                matched_build_rows += build.groups.rows(group).len() as u64 + not_kept;
            }
            if unbuilt.is_empty() {
                // A probe row that met several portions may have matched in more than one.
                let had_every_key =
                    emits_probe_alone || (is_first && partition.keys[side].is_empty());
                let mut matched_rows = Sides::default();
                matched_rows[side] = Some(matched_build_rows);
                matched_rows[probe] = had_every_key.then_some(matched_probe_rows);
                return Ok(Pass { is_probe_done: emits_probe_alone, matched_rows });
            }
        }
    }

    /// Reads the whole probe side against one portion of the build side.
    fn probe(
        &mut self,
        partition: &Partition,
        plan: EmitPlan,
        (keys, order): (&BuildKeys, &[u32]),
        build: &Portion,
        bytes_max: usize,
    ) -> Result<Probed, JoinError> {
        let side = plan.build.other();
        let (mut matched, mut matched_probe_rows) = (vec![false; keys.groups()], 0);
        let slices = self.slices(partition.rows[side].clone(), (keys, order), build)?;
        // What is dropped depends on the order of arrival.
        let pruning = match self.is_reproducible {
            true => Pruning::default(),
            false => Pruning::of(self.resolved, side, plan.alone[side]),
        };
        let (mut slice, mut unread) = (0, partition.rows[side].clone());
        while !unread.is_empty() {
            let expected = if slices.is_some() { 0..0 } else { unread.clone() };
            let (mut batch, mut groups) = self.allocate(side, expected, bytes_max);
            while batch.memory_bytes() + GROUPING_BYTES * groups.len() <= bytes_max
                && let Some(block) = unread.next()
            {
                if let Some(slices) = &slices {
                    let decoded = self.blocks.decode(block)?;
                    slices.append(slice, &decoded, keys, (&mut batch, &mut groups));
                } else {
                    let start = batch.rows();
                    let find = &mut |batch: &mut Batch, rows: Range<usize>| {
                        keys.find_all(batch, rows.clone(), &mut groups);
                        pruning.drop_rows(batch, &mut groups, rows.start);
                    };
                    self.blocks.append_visiting(block, &mut batch, find)?;
                    pruning.drop_keys(&mut batch, start);
                    let is_whole = batch.rows() as u64 == self.blocks.rows(block..block + 1);
                    if start == 0 && is_whole && !self.is_reproducible {
                        let overhead_bytes = GROUPING_BYTES * groups.capacity();
                        batch.reserve_strings((bytes_max / 8 * 7).saturating_sub(overhead_bytes));
                    }
                }
            }
            let portion = self.portion(side, (batch, groups), order, bytes_max);
            for (matched, &[start, end]) in
                matched[1..].iter_mut().zip(portion.groups.ends().array_windows())
            {
                *matched |= start < end;
            }
            matched_probe_rows +=
                (portion.batch.rows() - portion.groups.rows(NO_MATCH).len()) as u64;
            if plan.pairs {
                let count = |&group: &u32| {
                    build.groups.rows(group).len() as u64 * portion.groups.rows(group).len() as u64
                };
                let pairs = order.iter().map(count).sum();
                self.pairs += pairs;
                if self.pairs > self.pairs_max {
                    return Ok(Probed::Stopped(unread));
                }
                self.emit_pairs(order, build, &portion, pairs)?;
            }
            if plan.alone[side] {
                self.emit_alone(order, &portion, |_| true)?;
            }
            if unread.is_empty() && slices.as_ref().is_some_and(|it| slice + 1 < it.count) {
                (slice, unread) = (slice + 1, partition.rows[side].clone());
            }
        }
        if plan.alone[plan.build] {
            for block in partition.keys[side].clone() {
                let batch = self.blocks.decode(block)?;
                keys.find(&batch, 0..batch.rows()).for_each(|group| matched[group as usize] = true);
            }
            self.emit_alone(order, build, |group| matched[group as usize])?;
        }
        Ok(Probed::Done { matched, matched_probe_rows })
    }

    /// `groups` has the group of each row of `batch`, and `order` lists every group with a key.
    fn portion(
        &self,
        side: Side,
        (mut batch, groups): (Batch, Vec<u32>),
        order: &[u32],
        bytes_max: usize,
    ) -> Portion {
        let mut groups = Groups::of(groups, order.len() + 1);
        if self.is_reproducible && reproducible::sorting_bytes(&batch) <= bytes_max {
            reproducible::sort(&mut batch, &mut groups, order, self.resolved.keys());
        }
        Portion { side, batch, groups }
    }

    /// How a reproducible join cuts the probe side. The room for it goes by the build side's values,
    /// since the capacities of its buffers depend on how its rows arrived.
    fn slices(
        &mut self,
        probe: Range<usize>,
        (keys, order): (&BuildKeys, &[u32]),
        build: &Portion,
    ) -> Result<Option<Slices>, JoinError> {
        if !self.is_reproducible {
            return Ok(None);
        }
        let build_bytes = build.batch.bytes() * 3 / 2 + KEY_BYTES_GUESS * keys.groups();
        let room_bytes = self.rows_bytes() - build_bytes.min(self.rows_bytes() * 2 / 3);
        Slices::measure(&mut self.blocks, probe, (keys, order), room_bytes)
    }

    /// The error for too many pairs, with an estimate of how many the whole segment would have.
    ///
    /// It assumes that the rest of this partition matches at the same rate as the part that was
    /// joined, and that each row of a later partition has as many matches as rows of earlier ones
    /// had, but at least one.
    pub(super) fn too_large(
        &self,
        partition: &Partition,
        (side, build): (Side, &Batch),
        [unbuilt, unread]: [Range<usize>; 2],
        earlier_pairs: u64,
    ) -> JoinError {
        let unseen = Sides::from_fn(|it| if it == side { &unbuilt } else { &unread });
        let all = partition.rows.map(|blocks| self.blocks.rows(blocks.clone()) as f64);
        let seen = Sides::from_fn(|it| all[it] - self.blocks.rows(unseen[it].clone()) as f64);
        let unread = all[side.other()] - seen[side.other()];
        let met = seen[side] * all[side.other()] - build.rows() as f64 * unread;
        let here = (self.pairs - earlier_pairs) as f64 * all.left * all.right / met;

        let rows_from = |block| self.blocks.rows_from(block) as f64;
        let earlier_rows = rows_from(0) - rows_from(partition.rows.left.start);
        let matches = (earlier_pairs as f64 / earlier_rows.max(1.0)).max(1.0);
        let later = rows_from(partition.keys.right.end) * matches;
        let rows_estimate = earlier_pairs.saturating_add((here + later).round() as u64);
        JoinError::TooLarge { rows_estimate: rows_estimate.max(self.pairs) }
    }

    fn emit_pairs(
        &mut self,
        order: &[u32],
        build: &Portion,
        probe: &Portion,
        pairs: u64,
    ) -> Result<(), JoinError> {
        let (context, inner) = (self.blocks.context, Some(&probe.batch));
        let mut emitter =
            Emitter::new(self.resolved, context, &mut self.writer, build.side, &build.batch, inner);
        emitter.expect(pairs);
        if build.groups.ends().array_windows().all(|&[start, end]| end == start + 1) {
            let outer = &build.groups.all_rows()[build.groups.range(NO_MATCH).end..];
            emitter.one_to_many(outer, probe.groups.all_rows(), probe.groups.ends())?;
        } else {
            for &group in order {
                emitter.product(build.groups.rows(group), probe.groups.rows(group))?;
            }
        }
        emitter.finish().map(|classes| self.classes += classes)
    }

    /// Emits the rows of `portion` that have a match in a semi join, and those that have none in
    /// any other join.
    fn emit_alone(
        &mut self,
        order: &[u32],
        portion: &Portion,
        matched: impl Fn(u32) -> bool,
    ) -> Result<(), JoinError> {
        let wants_matched = self.resolved.how() == JoinType::Semi;
        let Portion { side, batch, .. } = portion;
        let mut emitter =
            Emitter::new(self.resolved, self.blocks.context, &mut self.writer, *side, batch, None);
        let is_wanted = |&&group: &&u32| (group != NO_MATCH && matched(group)) == wants_matched;
        let wanted = order.iter().chain(&[NO_MATCH]).filter(is_wanted);
        let mut groups = wanted.map(|&group| portion.groups.rows(group));
        emitter.expect(groups.clone().map(|rows| rows.len() as u64).sum());
        groups.try_for_each(|rows| emitter.alone(rows))?;
        emitter.finish().map(|classes| self.classes += classes)
    }

    /// Adds a block's keys to the hash table, without keeping its rows, and returns their groups.
    fn insert_keys(&mut self, block: usize, keys: &mut BuildKeys) -> Result<Vec<u32>, JoinError> {
        let batch = self.blocks.decode(block)?;
        Ok(keys.insert(&batch, 0..batch.rows()))
    }

    /// An empty batch and an empty list of groups, with capacity for the rows of `blocks` if those
    /// seem to fit in `bytes_max`.
    pub(super) fn allocate(
        &self,
        side: Side,
        blocks: Range<usize>,
        bytes_max: usize,
    ) -> (Batch, Vec<u32>) {
        let mut batch = Batch::new(self.resolved.kinds(side, Content::Rows));
        let row_bytes = SLOT_BYTES * batch.columns.len() + GROUPING_BYTES;
        let rows = self.blocks.rows(blocks) as usize;
        let rows = if rows * row_bytes <= bytes_max / 8 * 7 { rows } else { 0 };
        batch.reserve(rows);
        (batch, Vec::with_capacity(rows))
    }
}
