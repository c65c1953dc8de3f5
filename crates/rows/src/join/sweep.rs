//! The join of one partition, whatever its size.
//!
//! A *sweep* holds one side in memory, a portion at a time, and streams the other past each portion.
//! Most partitions are one portion of each side, and so come out wholly grouped by key.
//!
//! Once the stream has passed, the fate of every held row is known. That of a streamed row is known
//! only if all keys of the held side were in memory together. If they were not, a second sweep with
//! the sides exchanged, and without pairs, settles it.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;

use lazyjoin_model::{How, Side, Sides};

use super::blocks::{Blocks, Partition};
use super::emit::Emitter;
use super::groups::Groups;
use super::held::{HeldKeys, STRAY};
use super::{JoinError, Joined};
use crate::column::{Batch, SLOT_BYTES};
use crate::output::SegmentWriter;
use crate::{Content, Shape};

/// For each row, its group and its place among the groups.
const GROUPING_BYTES: usize = 12;

pub struct Joiner<'a> {
    shape: &'a Shape,
    blocks: Blocks<'a>,
    writer: SegmentWriter<'a>,
    rows_bytes: usize,
    seed: u64,
    pairs: u64,
    pairs_max: u64,
}

/// What a sweep is to emit.
#[derive(Clone, Copy)]
struct Task {
    held: Side,
    pairs: bool,
    alone: Sides<bool>,
}

/// Some rows of one side, grouped by the held keys.
struct Portion {
    side: Side,
    batch: Batch,
    groups: Groups,
}

impl<'a> Joiner<'a> {
    pub fn new(
        shape: &'a Shape,
        blocks: Blocks<'a>,
        writer: SegmentWriter<'a>,
        rows_bytes: usize,
        pairs_max: u64,
    ) -> Joiner<'a> {
        let seed = RandomState::new().hash_one(());
        Joiner { shape, blocks, writer, rows_bytes, seed, pairs: 0, pairs_max }
    }

    pub fn run(mut self, owns: Sides<bool>) -> Result<Joined, JoinError> {
        let how = self.shape.how();
        let alone = Sides::from_fn(|side| owns[side] && how.emits_alone(side));
        let mut start = 0;
        while let Some(partition) = self.blocks.partition_at(start) {
            let size = |side| {
                let columns = self.shape.kinds(side, Content::Rows).len() as u64;
                self.blocks.rows(partition.rows[side].clone()) * columns
            };
            let pairs = how.emits_pairs();
            let held = if pairs && size(Side::Left) < size(Side::Right) {
                Side::Left
            } else {
                Side::Right
            };
            let settled = self.sweep(&partition, Task { held, pairs, alone })?;
            if alone[held.other()] && !settled {
                let alone = Sides::from_fn(|side| side != held);
                self.sweep(&partition, Task { held: held.other(), pairs: false, alone })?;
            }
            self.blocks.tally(start..partition.keys.right.end)?;
            start = partition.keys.right.end;
        }
        let (facts, sums) = self.writer.finish()?;
        Ok(Joined { facts, sums, intake: self.blocks.intake })
    }

    /// Says whether it emitted the streamed side's stand-alone rows.
    fn sweep(&mut self, partition: &Partition, task: Task) -> Result<bool, JoinError> {
        let (side, streamed) = (task.held, task.held.other());
        let needs_rows = task.pairs || task.alone[side];
        let held_bytes_max = self.rows_bytes * 2 / 3;
        let mut unheld = partition.rows[side].clone();
        let earlier_pairs = self.pairs;
        loop {
            let is_first = unheld.start == partition.rows[side].start;
            let mut keys = HeldKeys::new(self.shape.kinds(side, Content::Keys), self.seed);
            let expected = if needs_rows { unheld.clone() } else { 0..0 };
            let (mut batch, mut groups) = self.room_for(side, expected, held_bytes_max / 2);
            let mut held_bytes = 0;
            while held_bytes <= held_bytes_max
                && let Some(block) = unheld.next()
            {
                if needs_rows {
                    let rows = self.blocks.append(block, &mut batch)?;
                    groups.extend(keys.insert(&batch, rows));
                } else {
                    self.insert_keys(block, &mut keys)?;
                }
                held_bytes =
                    keys.memory_bytes() + batch.memory_bytes() + GROUPING_BYTES * groups.len();
            }

            let mut settles = task.alone[streamed] && is_first && unheld.is_empty();
            for block in partition.keys[side].clone() {
                settles &= held_bytes <= held_bytes_max;
                if settles {
                    let before = keys.memory_bytes();
                    self.insert_keys(block, &mut keys)?;
                    held_bytes += keys.memory_bytes() - before;
                }
            }
            if !needs_rows && !settles {
                return Ok(false);
            }

            let held =
                Portion { side, batch, groups: Groups::of(groups.iter().copied(), keys.groups()) };
            drop(groups);
            let alone = Sides::from_fn(|it| if it == side { task.alone[it] } else { settles });
            let streamed_bytes = self.rows_bytes - held_bytes.min(held_bytes_max);
            let task = Task { alone, ..task };
            if let Some(unread) = self.stream(partition, task, &keys, &held, streamed_bytes)? {
                let unseen =
                    Sides::from_fn(|it| if it == side { unheld.clone() } else { unread.clone() });
                let rows_estimate = self.estimate(partition, &held, unseen, earlier_pairs);
                return Err(JoinError::TooLarge { rows_estimate });
            }
            if unheld.is_empty() {
                return Ok(settles);
            }
        }
    }

    /// If the pairs become too many, stops and returns the blocks that it has not read.
    fn stream(
        &mut self,
        partition: &Partition,
        task: Task,
        keys: &HeldKeys,
        held: &Portion,
        bytes_max: usize,
    ) -> Result<Option<Range<usize>>, JoinError> {
        let side = task.held.other();
        let order = keys.order();
        let mut matched = vec![false; keys.groups()];
        let mut unread = partition.rows[side].clone();
        while !unread.is_empty() {
            let (mut batch, mut groups) = self.room_for(side, unread.clone(), bytes_max);
            while batch.memory_bytes() + GROUPING_BYTES * groups.len() <= bytes_max
                && let Some(block) = unread.next()
            {
                let rows = self.blocks.append(block, &mut batch)?;
                groups.extend(keys.find(&batch, rows));
            }
            groups.iter().for_each(|&group| matched[group as usize] = true);
            let portion =
                Portion { side, batch, groups: Groups::of(groups.iter().copied(), keys.groups()) };
            drop(groups);
            if task.pairs {
                let count = |&group: &u32| {
                    held.groups.rows(group).len() as u64 * portion.groups.rows(group).len() as u64
                };
                self.pairs += order.iter().map(count).sum::<u64>();
                if self.pairs > self.pairs_max {
                    return Ok(Some(unread));
                }
                self.emit_pairs(&order, held, &portion)?;
            }
            if task.alone[side] {
                self.emit_alone(&order, &portion, |_| true)?;
            }
        }
        if task.alone[task.held] {
            for block in partition.keys[side].clone() {
                let batch = self.blocks.decode(block)?;
                keys.find(&batch, 0..batch.rows()).for_each(|group| matched[group as usize] = true);
            }
            self.emit_alone(&order, held, |group| matched[group as usize])?;
        }
        Ok(None)
    }

    /// Supposes that the rest of this partition pairs as its beginning did, and that each row of
    /// a later partition finds as many partners as those of earlier ones, or one.
    fn estimate(
        &self,
        partition: &Partition,
        held: &Portion,
        unseen: Sides<Range<usize>>,
        earlier_pairs: u64,
    ) -> u64 {
        let side = held.side;
        let all = partition.rows.map(|blocks| self.blocks.rows(blocks.clone()) as f64);
        let seen = Sides::from_fn(|it| all[it] - self.blocks.rows(unseen[it].clone()) as f64);
        let unread = all[side.other()] - seen[side.other()];
        let met = seen[side] * all[side.other()] - held.batch.rows() as f64 * unread;
        let here = (self.pairs - earlier_pairs) as f64 * all.left * all.right / met;

        let rows_from = |block| self.blocks.rows_from(block) as f64;
        let earlier_rows = rows_from(0) - rows_from(partition.rows.left.start);
        let partners = (earlier_pairs as f64 / earlier_rows.max(1.0)).max(1.0);
        let later = rows_from(partition.keys.right.end) * partners;
        self.pairs.max(earlier_pairs.saturating_add((here + later).round() as u64))
    }

    fn emit_pairs(
        &mut self,
        order: &[u32],
        held: &Portion,
        streamed: &Portion,
    ) -> Result<(), JoinError> {
        let (outer, inner) = ((held.side, &held.batch), Some(&streamed.batch));
        let mut emitter =
            Emitter::new(self.shape, self.blocks.allowance, &mut self.writer, outer, inner);
        for &group in order {
            emitter.product(held.groups.rows(group), streamed.groups.rows(group))?;
        }
        emitter.finish()
    }

    fn emit_alone(
        &mut self,
        order: &[u32],
        portion: &Portion,
        matched: impl Fn(u32) -> bool,
    ) -> Result<(), JoinError> {
        let wants_matched = self.shape.how() == How::Semi;
        let outer = (portion.side, &portion.batch);
        let mut emitter =
            Emitter::new(self.shape, self.blocks.allowance, &mut self.writer, outer, None);
        for &group in order.iter().chain(&[STRAY]) {
            if (group != STRAY && matched(group)) == wants_matched {
                emitter.alone(portion.groups.rows(group))?;
            }
        }
        emitter.finish()
    }

    fn insert_keys(&mut self, block: usize, keys: &mut HeldKeys) -> Result<(), JoinError> {
        let batch = self.blocks.decode(block)?;
        keys.insert(&batch, 0..batch.rows());
        Ok(())
    }

    /// An empty batch and its groups, with room for `blocks` if they seem to fit in `bytes_max`.
    fn room_for(&self, side: Side, blocks: Range<usize>, bytes_max: usize) -> (Batch, Vec<u32>) {
        let mut batch = Batch::new(self.shape.kinds(side, Content::Rows));
        let row_bytes = SLOT_BYTES * batch.columns.len() + GROUPING_BYTES;
        let rows = self.blocks.rows(blocks) as usize;
        let rows = if rows * row_bytes <= bytes_max / 8 * 7 { rows } else { 0 };
        batch.reserve(rows);
        (batch, Vec::with_capacity(rows))
    }
}
