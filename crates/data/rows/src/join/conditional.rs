//! The join of one partition when equal keys are not enough for a match. `journal/conditions.md` has
//! the reasons.
//!
//! It is the same block nested loop as `joiner`, but here each row has its own flag for whether it has
//! matched. If the build side comes in several portions, the probe side's flags wait in scratch from one
//! to the next.
//!
//! Semi, anti and `ASOF` joins want only a left row's first match, so they build on the right side. For
//! `ASOF` that match must be the nearest, so a right side that does not fit in one portion is sorted first.
//!
//! If there are many portions and the condition has an inequality, both sides are sorted. A portion then
//! skips most stretches of the probe side, so one giant key does not take quadratic time.

use std::ops::Range;

use lazyjoin_model::{JoinType, Side, Sides};

use super::JoinError;
use super::blocks::Partition;
use super::build_keys::{BuildKeys, NO_MATCH};
use super::candidates::{Candidates, PairReader};
use super::emit::Emitter;
use super::flags::FlagFile;
use super::joiner::Joiner;
use super::reproducible::compare;
use crate::column::{Batch, SLOT_BYTES, length_of};
use crate::resolved::Matching;
use crate::{Content, ExecContext};

/// The memory for a row besides its values: its group, its flag, its positions and its cursor.
const WORKING_BYTES: usize = 40;
/// So many pairs are tested at a time.
const TESTED_PAIRS: usize = 4096;
/// Expressions are evaluated in this part of the memory for rows.
const EVALUATION_DIVISOR: usize = 8;
/// With more portions than this, sorting both sides costs less than probing each with every row.
const UNSORTED_PORTIONS_MAX: u64 = 4;
/// A stretch whose key and values are longer than this is not summarized.
const SUMMARY_BYTES_MAX: usize = 1 << 10;

/// As many rows of one side as fit in memory.
struct Loaded<'a> {
    side: Side,
    batch: Batch,
    candidates: Candidates<'a>,
    matched: Vec<bool>,
}

/// What is remembered of probe blocks that have been loaded together.
struct Stretch<'a> {
    blocks: Range<usize>,
    /// Where its flags are, once any is set.
    flags: Option<Range<u64>>,
    prospect: Prospect<'a>,
}

/// Which matches the rows of a stretch may still find.
enum Prospect<'a> {
    Nothing,
    /// All have the key in this batch, and none matches more than this made-up row would.
    OneKey(Box<(Batch, Candidates<'a>)>),
    Unknown,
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
        let (mut unbuilt, mut may_sort) = (partition.rows[side].clone(), true);
        let (mut flags, mut stretches) = (FlagFile::new(self.new_scratch), Vec::<Stretch>::new());
        loop {
            let mut keys = self.build_keys(side, unbuilt.clone(), build_bytes_max);
            let mut build =
                self.load(matching, (side, true), &mut unbuilt, &mut keys, build_bytes_max)?;
            if std::mem::take(&mut may_sort) && !unbuilt.is_empty() {
                let portions =
                    1 + self.blocks.rows(unbuilt.clone()) / build.matched.len().max(1) as u64;
                let is_wanted = |&it: &Side| {
                    portions > UNSORTED_PORTIONS_MAX || (it == side && matching.is_nearest)
                };
                let wanted = Side::BOTH.into_iter().filter(is_wanted);
                let sorts = Vec::from_iter(
                    wanted.filter_map(|it| Some((it, matching.sorted[it].as_ref()?))),
                );
                if !sorts.is_empty() {
                    drop((build, keys));
                    sorts
                        .into_iter()
                        .try_for_each(|(it, order)| self.reduce(partition, it, order))?;
                    unbuilt = partition.rows[side].clone();
                    continue;
                }
            }
            let (order, mut unread) = (keys.order(), partition.rows[side.other()].clone());
            let (is_last, mut known) =
                (unbuilt.is_empty(), std::mem::take(&mut stretches).into_iter());
            while !unread.is_empty() {
                let (mut blocks, bytes_max, mut stored) = match known.next() {
                    None => (unread.clone(), self.rows_bytes() / 3, None),
                    Some(it) if is_last || it.prospect.may_match(&keys, &build.candidates) => {
                        (it.blocks, usize::MAX, it.flags)
                    }
                    Some(skipped) => {
                        unread.start = skipped.blocks.end;
                        stretches.push(skipped);
                        continue;
                    }
                };
                let mut probe =
                    self.load(matching, (side.other(), false), &mut blocks, &mut keys, bytes_max)?;
                let blocks = std::mem::replace(&mut unread.start, blocks.start)..blocks.start;
                if let Some(stored) = &stored {
                    probe.matched = flags.read(stored.clone())?;
                }
                let earlier_matches = probe.matched_rows();
                match self.pair_up(matching, &order, &mut build, &mut probe) {
                    Err(JoinError::TooLarge { rows_estimate }) => {
                        self.pairs = rows_estimate;
                        let (build, unseen) = ((side, &build.batch), [unbuilt, unread]);
                        return Err(self.too_large(partition, build, unseen, earlier_pairs));
                    }
                    outcome => outcome?,
                }
                if is_last {
                    matched_rows[probe.side] += self.conclude(&probe, alone)?;
                    continue;
                }
                if probe.matched_rows() > earlier_matches {
                    stored = Some(flags.write(&probe.matched)?);
                }
                stretches.push(Stretch {
                    blocks,
                    flags: stored,
                    prospect: self.prospect(matching, &probe)?,
                });
            }
            matched_rows[side] += self.conclude(&build, alone)?;
            if is_last {
                let is_known = |it| it != side || !self.wants_one_match(matching);
                return Ok(Sides::from_fn(|it| is_known(it).then_some(matched_rows[it])));
            }
        }
    }

    fn prospect(
        &self,
        matching: &'a Matching,
        probe: &Loaded<'_>,
    ) -> Result<Prospect<'a>, JoinError> {
        let (Loaded { side, batch, matched, .. }, wants_one) =
            (probe, self.wants_one_match(matching));
        let keys = &batch.columns[..self.resolved.keys()];
        if matched.is_empty() || (1..batch.rows()).any(|row| compare(keys, 0, row).is_ne()) {
            return Ok(Prospect::Unknown);
        }
        let groups =
            Vec::from_iter(matched.iter().map(|&it| if it && wants_one { NO_MATCH } else { 1 }));
        let open =
            Candidates::of(matching, (*side, false), batch, (&groups, 2), self.evaluation())?;
        if open.has_failing() {
            return Ok(Prospect::Unknown);
        }
        let Some(strongest) = open.strongest_of(1) else { return Ok(Prospect::Nothing) };
        let mut key = Batch::new(self.resolved.kinds(*side, Content::Keys));
        key.columns.iter_mut().zip(keys).for_each(|(to, from)| to.push_from(from, 0));
        let is_short = key.bytes() + strongest.string_bytes() <= SUMMARY_BYTES_MAX;
        Ok(if is_short { Prospect::OneKey((key, strongest).into()) } else { Prospect::Unknown })
    }

    fn wants_one_match(&self, matching: &Matching) -> bool {
        matching.is_nearest || !self.resolved.how().emits_pairs()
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
        // A row fails the join only if it has a partner with which the parts before the failing one hold.
        let mut doubtful = ours.failing_pairs(theirs).chain(theirs.failing_pairs(ours)).peekable();
        while doubtful.peek().is_some() {
            let (left, right) =
                doubtful.by_ref().take(TESTED_PAIRS).map(|it| (it.left, it.right)).unzip();
            reader.retain(matching.whole.as_slice(), &mut Sides { left, right }, context)?;
        }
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
        Ok(loaded.matched_rows())
    }
}

impl Loaded<'_> {
    fn matched_rows(&self) -> u64 {
        self.matched.iter().filter(|&&it| it).count() as u64
    }
}

impl Prospect<'_> {
    fn may_match(&self, keys: &BuildKeys, build: &Candidates<'_>) -> bool {
        let Prospect::OneKey(summary) = self else { return matches!(self, Prospect::Unknown) };
        let (key, row) = &**summary;
        keys.find(key, 0..1).filter(|&group| group != NO_MATCH).any(|group| {
            let among = build.positions(group);
            build.has_failing()
                || build.find(build.start(among.clone(), row, 0)..among.end, row, 0).is_some()
        })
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
