//! The join of one partition when equal keys are not enough for a match. `journal/conditions.md` has
//! the reasons.
//!
//! It is the same block nested loop as `joiner`, but here each row has its own flag for whether it has
//! matched. If the build side comes in several portions, the probe side's flags wait in scratch from one
//! to the next.
//!
//! Semi, anti and `ASOF` joins want only a left row's first match, so they build on the right side. For
//! `ASOF` that match must be the nearest, so a right side that does not fit in one portion is sorted first.

use std::ops::Range;

use lazyjoin_model::{JoinType, Side, Sides};

use super::JoinError;
use super::blocks::Partition;
use super::build_keys::BuildKeys;
use super::candidates::{Candidates, PairReader};
use super::emit::Emitter;
use super::joiner::Joiner;
use crate::column::{Batch, SLOT_BYTES, length_of};
use crate::layout::damaged;
use crate::resolved::Matching;
use crate::{ExecContext, Scratch};

/// The memory for a row besides its values: its group, its flag, its positions and its cursor.
const WORKING_BYTES: usize = 40;
/// So many pairs are tested at a time.
const TESTED_PAIRS: usize = 4096;
/// Expressions are evaluated in this part of the memory for rows.
const EVALUATION_DIVISOR: usize = 8;
/// How a flag is stored if it is clear, and if it is set. Any other byte shows damage.
const STORED_FLAGS: [u8; 2] = [0x5a, 0xa5];

/// As many rows of one side as fit in memory.
struct Loaded<'a> {
    side: Side,
    batch: Batch,
    candidates: Candidates<'a>,
    matched: Vec<bool>,
}

impl<'a> Joiner<'a, '_> {
    /// Returns how many rows of each side have a match, where it can tell.
    pub(super) fn join_matching(
        &mut self,
        matching: &'a Matching,
        partition: &mut Partition,
        (side, alone): (Side, Sides<bool>),
    ) -> Result<Sides<Option<u64>>, JoinError> {
        let is_keyed = |it: Side| alone[it.other()] && !partition.keys[it].is_empty();
        assert!(!Side::BOTH.into_iter().any(is_keyed), "a condition needs rows, and got only keys");
        let build_bytes_max = self.rows_bytes() / 2;
        let (earlier_pairs, mut matched_rows) = (self.pairs, Sides::<u64>::default());
        let (mut unbuilt, mut unsorted) =
            (partition.rows[side].clone(), matching.nearest_first.as_ref());
        let mut earlier_flags: Option<Box<dyn Scratch>> = None;
        loop {
            let mut keys = self.build_keys(side, unbuilt.clone(), build_bytes_max);
            let mut build =
                self.load(matching, (side, true), &mut unbuilt, &mut keys, build_bytes_max)?;
            if let Some(order) = unsorted.take().filter(|_| !unbuilt.is_empty()) {
                drop((build, keys));
                self.reduce(partition, side, order)?;
                unbuilt = partition.rows[side].clone();
                continue;
            }
            let (order, mut unread) = (keys.order(), partition.rows[side.other()].clone());
            let (mut flags, mut position) = ((self.new_scratch)(), 0);
            while !unread.is_empty() {
                let (role, bytes_max) = ((side.other(), false), self.rows_bytes() / 3);
                let mut probe = self.load(matching, role, &mut unread, &mut keys, bytes_max)?;
                let stored = position..position + probe.matched.len() as u64;
                position = stored.end;
                if let Some(earlier) = earlier_flags.as_ref().filter(|_| !stored.is_empty()) {
                    probe.matched = read_flags(&**earlier, stored)?;
                }
                match self.pair_up(matching, &order, &mut build, &mut probe) {
                    Err(JoinError::TooLarge { rows_estimate }) => {
                        self.pairs = rows_estimate;
                        let (build, unseen) = ((side, &build.batch), [unbuilt, unread]);
                        return Err(self.too_large(partition, build, unseen, earlier_pairs));
                    }
                    outcome => outcome?,
                }
                match unbuilt.is_empty() {
                    true => matched_rows[probe.side] += self.conclude(&probe, alone)?,
                    false => write_flags(&probe.matched, &mut *flags)?,
                }
            }
            matched_rows[side] += self.conclude(&build, alone)?;
            if unbuilt.is_empty() {
                let is_known = |it| it != side || !self.wants_one_match(matching);
                return Ok(Sides::from_fn(|it| is_known(it).then_some(matched_rows[it])));
            }
            earlier_flags = Some(flags);
        }
    }

    fn wants_one_match(&self, matching: &Matching) -> bool {
        matching.nearest_first.is_some() || !self.resolved.how().emits_pairs()
    }

    fn evaluation(&self) -> ExecContext<'a> {
        ExecContext { memory_bytes: self.rows_bytes() / EVALUATION_DIVISOR, ..self.blocks.context }
    }

    /// Takes blocks from `unread` until `bytes_max` are used. A build side's keys are added to `keys`.
    fn load(
        &mut self,
        matching: &'a Matching,
        (side, is_build): (Side, bool),
        unread: &mut Range<usize>,
        keys: &mut BuildKeys,
        bytes_max: usize,
    ) -> Result<Loaded<'a>, JoinError> {
        let (mut batch, mut groups) = self.allocate(side, unread.clone(), bytes_max / 3);
        let (mut working_bytes, mut keys_bytes) = (0, 0);
        while batch.memory_bytes() + working_bytes + keys_bytes <= bytes_max
            && let Some(block) = unread.next()
        {
            let rows = self.blocks.append(block, &mut batch)?;
            working_bytes += candidates_bytes(matching, side, &batch, rows.clone());
            if is_build {
                groups.extend(keys.insert(&batch, rows));
                keys_bytes = keys.memory_bytes();
            } else {
                groups.extend(keys.find(&batch, rows));
            }
        }
        let (groups, context) = ((&groups[..], keys.groups()), self.evaluation());
        let candidates = Candidates::of(matching, (side, is_build), &batch, groups, context)?;
        Ok(Loaded { side, matched: vec![false; batch.rows()], batch, candidates })
    }

    /// Flags the rows that match, and emits their pairs. If those become too many, the error's estimate
    /// goes as far as the end of these rows.
    ///
    /// If one match is enough, a probe row tries ever more candidates in each round, until it has one.
    fn pair_up(
        &mut self,
        matching: &Matching,
        order: &[u32],
        build: &mut Loaded<'_>,
        probe: &mut Loaded<'_>,
    ) -> Result<(), JoinError> {
        let (wants_one, context) = (self.wants_one_match(matching), self.evaluation());
        let (side, ours, theirs) = (build.side, &build.candidates, &probe.candidates);
        let batches =
            Sides::from_fn(|it| Some(if it == side { &build.batch } else { &probe.batch }));
        let reader = PairReader::new(matching, batches);
        let mut emitter = Emitter::new(
            self.resolved,
            context,
            &mut self.writer,
            side,
            &build.batch,
            batches[side.other()],
        );
        let earlier_pairs = self.pairs;
        let mut test = |pairs: &mut Sides<Vec<u32>>, probe_flags: &mut [bool], part_done: f64| {
            context.check()?;
            reader.retain(&matching.rest, pairs, context)?;
            for (&built, &probed) in pairs[side].iter().zip(&pairs[side.other()]) {
                let had_match = std::mem::replace(&mut probe_flags[probed as usize], true);
                build.matched[built as usize] = true;
                if self.resolved.emits_pairs() && !(wants_one && had_match) {
                    self.pairs += 1;
                    emitter.pair(built, probed)?;
                }
            }
            Side::BOTH.into_iter().for_each(|it| pairs[it].clear());
            let expected = ((self.pairs - earlier_pairs) as f64 / part_done) as u64;
            match self.pairs > self.pairs_max && !wants_one {
                true => Err(JoinError::TooLarge { rows_estimate: earlier_pairs + expected }),
                false => Ok(()),
            }
        };

        // Each probe position, with the build positions that it has yet to try.
        let mut untried = Vec::with_capacity(theirs.rows.len());
        for &group in order {
            let among = ours.positions(group);
            untried.extend(theirs.positions(group).map(|at| {
                (at as u32, ours.start(among.clone(), theirs, at) as u32..among.end as u32)
            }));
        }
        let mut pairs = Sides::<Vec<u32>>::default();
        let mut tries = if wants_one { 1 } else { usize::MAX };
        while !untried.is_empty() {
            let count = untried.len() as f64;
            for ((at, among), done) in untried.iter_mut().zip(1u32..) {
                let row = theirs.rows[*at as usize];
                for _ in 0..tries {
                    let found = (!(wants_one && probe.matched[row as usize])).then(|| {
                        ours.find(among.start as usize..among.end as usize, theirs, *at as usize)
                    });
                    let Some(found) = found.flatten() else {
                        among.start = among.end;
                        break;
                    };
                    among.start = found as u32 + 1;
                    pairs[side].push(ours.rows[found]);
                    pairs[side.other()].push(row);
                    if pairs.left.len() == TESTED_PAIRS {
                        test(&mut pairs, &mut probe.matched, f64::from(done) / count)?;
                    }
                }
            }
            test(&mut pairs, &mut probe.matched, 1.0)?;
            untried.retain(|(_, among)| !among.is_empty());
            tries = tries.saturating_mul(4);
        }
        emitter.finish().map(|classes| self.classes += classes)
    }

    /// Once their flags are final, emits the rows that stand alone, and counts those that have a match.
    fn conclude(&mut self, loaded: &Loaded<'_>, alone: Sides<bool>) -> Result<u64, JoinError> {
        let Loaded { side, batch, matched, .. } = loaded;
        if alone[*side] {
            let wants_matched = self.resolved.how() == JoinType::Semi;
            let wanted = (0..).zip(matched).filter(|it| *it.1 == wants_matched).map(|it| it.0);
            let (rows, context) = (Vec::from_iter(wanted), self.blocks.context);
            let mut emitter =
                Emitter::new(self.resolved, context, &mut self.writer, *side, batch, None);
            emitter.expect(rows.len() as u64);
            emitter.alone(&rows)?;
            self.classes += emitter.finish()?;
        }
        Ok(matched.iter().filter(|&&it| it).count() as u64)
    }
}

/// The most that [`Candidates`] and their search take for these rows.
fn candidates_bytes(matching: &Matching, side: Side, batch: &Batch, rows: Range<usize>) -> usize {
    let string_bytes = |leaf: usize| {
        let values = &batch.columns[matching.leaves[leaf].1].values;
        let places = if values.data.is_empty() { &[] } else { &values.words[rows.clone()] };
        places.iter().map(|&place| length_of(place)).sum::<usize>()
    };
    let of_limits = matching.limits.iter().map(|limit| {
        let (bytes, copies) = limit.values[side].bytes_and_copies();
        let text_bytes: usize = limit.values[side].leaves().map(string_bytes).sum();
        (SLOT_BYTES + bytes) * rows.len() + copies * text_bytes
    });
    WORKING_BYTES * rows.len() + of_limits.sum::<usize>()
}

fn write_flags(flags: &[bool], scratch: &mut dyn Scratch) -> Result<(), JoinError> {
    let bytes = Vec::from_iter(flags.iter().map(|&flag| STORED_FLAGS[usize::from(flag)]));
    scratch.write_all(&bytes).and_then(|()| scratch.flush()).map_err(JoinError::Write)
}

fn read_flags(scratch: &dyn Scratch, range: Range<u64>) -> Result<Vec<bool>, JoinError> {
    let flag = |byte| STORED_FLAGS.contains(&byte).then_some(byte == STORED_FLAGS[1]);
    let bytes = scratch.read_range(range).map_err(JoinError::Read)?;
    bytes.into_iter().map(flag).collect::<Option<_>>().ok_or_else(damaged)
}
