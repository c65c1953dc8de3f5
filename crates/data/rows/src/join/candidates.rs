//! Finds the rows of a key that satisfy a condition's inequalities, without trying each.
//!
//! Of two build values, the *stronger* is the one that satisfies an inequality with more probe values.
//! Each key's build rows are sorted from weak to strong in the first inequality, so a binary search finds
//! those that satisfy it, nearest first. For the second, a tree has the strongest value of each stretch
//! of them, so stretches without a match are skipped.

use std::cmp::Ordering;
use std::ops::Range;

use lazyjoin_model::{Side, Sides};

use super::JoinError;
use super::build_keys::NO_MATCH;
use super::groups::Groups;
use crate::ExecContext;
use crate::column::{Batch, Column, Values};
use crate::grouping::Value;
use crate::output::Selection;
use crate::resolved::{Limit, Matching};
use crate::steps::{RowCondition, Rows, append_array};

/// Each value in the tree stands for two to this power of those below it.
const FAN_OUT_BITS: usize = 3;

/// The rows of one side's batch that nothing in themselves keeps from matching. They are named by their
/// position in `rows`, which is sorted by group.
pub struct Candidates<'a> {
    limits: &'a [Limit],
    side: Side,
    pub rows: Vec<u32>,
    groups: Groups,
    /// For each limit, the value at each position.
    values: Vec<Values>,
    /// The levels of the tree, from the lowest.
    strongest: Vec<Vec<u64>>,
    /// The group and the number of each row on which a part of the condition fails, sorted. It matches nothing.
    failing: Vec<(u32, u32)>,
}

impl<'a> Candidates<'a> {
    /// `groups` has the group of each row, of `group_count`. Only a build side can be searched.
    pub fn of(
        matching: &'a Matching,
        (side, is_build): (Side, bool),
        batch: &Batch,
        (groups, group_count): (&[u32], usize),
        context: ExecContext<'_>,
    ) -> Result<Candidates<'a>, JoinError> {
        let reader = PairReader::new(matching, Sides::from_fn(|it| (it == side).then_some(batch)));
        let mut rows = Vec::from_iter(
            (0..groups.len() as u32).filter(|&row| groups[row as usize] != NO_MATCH),
        );
        let (screen, mut failing) =
            (|rows: &[u32]| reader.screen(matching, side, rows, context), Vec::new());
        let (kept, columns) = match screen(&rows) {
            Err(JoinError::Unfit(_)) if matching.whole.is_some() => {
                find_failing(&rows, &|rows| screen(rows).map(drop), &mut failing)?;
                rows.retain(|row| failing.binary_search(row).is_err());
                screen(&rows)?
            }
            outcome => outcome?,
        };
        drop(rows);
        let mut failing =
            Vec::from_iter(failing.into_iter().map(|row| (groups[row as usize], row)));
        failing.sort_unstable();

        let mut groups = Vec::from_iter(kept.iter().map(|&row| groups[row as usize]));
        let mut values = Vec::new();
        for column in columns {
            groups.iter_mut().zip(&column.nulls).filter(|it| *it.1).for_each(|it| *it.0 = NO_MATCH);
            values.push(column.values);
        }

        let (limits, mut groups) = (&matching.limits[..], Groups::of(groups, group_count));
        if let (Some(limit), Some(values), true) = (limits.first(), values.first(), is_build) {
            let value = |at: &u32| value_of(values, values.words[*at as usize]);
            let ties = matching.sorted[side].as_ref().filter(|_| matching.is_nearest);
            let row = |at: &u32| (&batch.columns[..], kept[*at as usize] as usize);
            for group in NO_MATCH + 1..group_count as u32 {
                let rows = groups.rows_mut(group);
                rows.sort_unstable_by(|ours, theirs| {
                    limit.strength(side, value(ours), value(theirs)).then_with(|| {
                        ties.map_or(Ordering::Equal, |it| it.order.compare(row(ours), row(theirs)))
                    })
                });
            }
        }
        for Values { words, .. } in &mut values {
            *words = groups.all_rows().iter().map(|&at| words[at as usize]).collect();
        }
        let rows = groups.all_rows().iter().map(|&at| kept[at as usize]).collect();
        let mut candidates =
            Candidates { limits, side, rows, groups, values, strongest: Vec::new(), failing };
        if is_build && limits.len() > 1 {
            candidates.grow_tree();
        }
        Ok(candidates)
    }

    /// One made-up row, which has the group's strongest value for each limit. An empty group has none.
    pub fn strongest_of(&self, group: u32) -> Option<Candidates<'a>> {
        let positions = Some(self.positions(group)).filter(|it| !it.is_empty())?;
        let values = self.values.iter().enumerate().map(|(limit, all)| {
            let mut one = Values::new(all.kind);
            one.push_from(all, self.strongest_word(limit, &all.words[positions.clone()]));
            one
        });
        let (groups, strongest) = (Groups::of(Vec::new(), 0), Vec::new());
        Some(Candidates {
            rows: vec![0],
            groups,
            values: values.collect(),
            strongest,
            failing: Vec::new(),
            ..*self
        })
    }

    pub fn has_failing(&self) -> bool {
        !self.failing.is_empty()
    }

    /// Each of its rows on which a part of the condition fails, with each row of the `other` side that has its key.
    pub fn failing_pairs(&self, other: &Candidates<'_>) -> impl Iterator<Item = Sides<u32>> {
        self.failing.iter().flat_map(move |&(group, ours)| {
            let failing = &other.failing[other.failing.partition_point(|it| it.0 < group)..];
            let failing = failing.iter().take_while(move |it| it.0 == group).map(|it| &it.1);
            let partners = other.rows[other.positions(group)].iter().chain(failing);
            partners.map(move |&theirs| {
                Sides::from_fn(|it| if it == self.side { ours } else { theirs })
            })
        })
    }

    pub fn string_bytes(&self) -> usize {
        self.values.iter().map(Values::string_bytes).sum()
    }

    pub fn positions(&self, group: u32) -> Range<usize> {
        self.groups.range(group)
    }

    /// The first of `among`, which are of one group, from which on all satisfy the first limit with the
    /// probe side's row at `theirs`.
    #[inline]
    pub fn start(&self, among: Range<usize>, probe: &Candidates<'_>, theirs: usize) -> usize {
        let Some(ours) = self.values.first() else { return among.start };
        among.start + ours.words[among].partition_point(|&it| !self.holds(0, it, probe, theirs))
    }

    /// The first of `among` that satisfies the second limit.
    #[inline]
    pub fn find(
        &self,
        among: Range<usize>,
        probe: &Candidates<'_>,
        theirs: usize,
    ) -> Option<usize> {
        let Some(ours) = self.values.get(1) else { return { among }.next() };
        let (holds, mut at) = (|word| self.holds(1, word, probe, theirs), among.start);
        while at < among.end {
            if holds(ours.words[at]) {
                return Some(at);
            }
            let levels = self.strongest.iter().zip(1..).take_while(|&(level, height)| {
                let bits = FAN_OUT_BITS * height;
                at.trailing_zeros() as usize >= bits && !holds(level[at >> bits])
            });
            at += 1 << (FAN_OUT_BITS * levels.count());
        }
        None
    }

    #[inline(always)]
    fn holds(&self, limit: usize, word: u64, probe: &Candidates<'_>, theirs: usize) -> bool {
        let (ours, their_values) = (value_of(&self.values[limit], word), &probe.values[limit]);
        let (limit, theirs) =
            (&self.limits[limit], value_of(their_values, their_values.words[theirs]));
        let order = limit.strength(self.side, ours, theirs);
        order.is_gt() || (order.is_eq() && limit.may_equal)
    }

    /// A null counts as zero here, which at worst keeps a stretch from being skipped.
    fn grow_tree(&mut self) {
        while let below @ [_, _, ..] = &self.strongest.last().unwrap_or(&self.values[1].words)[..] {
            let level =
                below.chunks(1 << FAN_OUT_BITS).map(|it| self.strongest_word(1, it)).collect();
            self.strongest.push(level);
        }
    }

    fn strongest_word(&self, limit: usize, words: &[u64]) -> u64 {
        let values = words.iter().map(|&word| value_of(&self.values[limit], word));
        let strongest =
            values.max_by(|&ours, &theirs| self.limits[limit].strength(self.side, ours, theirs));
        strongest.expect("there is a word").word
    }
}

impl Limit {
    /// Compares two values as if both were of `side`.
    #[inline(always)]
    fn strength(&self, side: Side, ours: Value<'_>, theirs: Value<'_>) -> Ordering {
        let order = self.collation.compare(ours, theirs);
        if side == self.lesser { order.reverse() } else { order }
    }
}

/// Halves the rows until each on which `evaluate` fails is found.
fn find_failing(
    rows: &[u32],
    evaluate: &impl Fn(&[u32]) -> Result<(), JoinError>,
    found: &mut Vec<u32>,
) -> Result<(), JoinError> {
    match evaluate(rows) {
        Err(JoinError::Unfit(_)) if rows.len() <= 1 => found.extend(rows),
        Err(JoinError::Unfit(_)) => rows
            .chunks(rows.len().div_ceil(2))
            .try_for_each(|half| find_failing(half, evaluate, found))?,
        outcome => outcome?,
    }
    Ok(())
}

fn value_of(values: &Values, word: u64) -> Value<'_> {
    Value { word, is_null: false, data: &values.data }
}

/// Presents pairs of rows of two batches, or rows of only one, to a condition's expressions.
pub struct PairReader<'a>(Vec<Option<(Side, &'a Column, bool)>>);

impl<'a> PairReader<'a> {
    pub fn new(matching: &Matching, batches: Sides<Option<&'a Batch>>) -> PairReader<'a> {
        let leaves = matching.leaves.iter().map(|&(side, at)| {
            let column = &batches[side]?.columns[at];
            Some((side, column, column.has_nulls()))
        });
        PairReader(leaves.collect())
    }

    /// Those of one side's `rows` that pass its own conditions, and their values for each limit.
    fn screen(
        &self,
        matching: &Matching,
        side: Side,
        rows: &[u32],
        context: ExecContext<'_>,
    ) -> Result<(Vec<u32>, Vec<Column>), JoinError> {
        let mut both = Sides::<Vec<u32>>::default();
        both[side].extend(rows);
        self.retain(&matching.own[side], &mut both, context)?;
        let mut columns = Vec::new();
        for limit in &matching.limits {
            let (expression, mut column) = (&limit.values[side], Column::new(limit.leaf.kind()));
            let operands = expression.operands(&self.rows(&both));
            expression
                .evaluate(&operands, context, |it| append_array(&it, &limit.leaf, &mut column))?;
            columns.push(column);
        }
        Ok((std::mem::take(&mut both[side]), columns))
    }

    /// Keeps the pairs for which all `conditions` hold. Each sees only what those before it have left.
    pub fn retain(
        &self,
        conditions: &[RowCondition],
        pairs: &mut Sides<Vec<u32>>,
        context: ExecContext<'_>,
    ) -> Result<(), JoinError> {
        for condition in conditions {
            let holds = condition.holds(&self.rows(pairs), context)?;
            *pairs = pairs
                .map(|rows| holds.set_indices().map_while(|at| rows.get(at)).copied().collect());
        }
        Ok(())
    }

    fn rows<'r>(&'r self, pairs: &'r Sides<Vec<u32>>) -> Rows<'r> {
        let select =
            |(side, column, has_nulls)| Selection { column, has_nulls, rows: &pairs[side] };
        let leaves = self.0.iter().map(|leaf| leaf.map(select)).collect();
        Rows { count: pairs.left.len().max(pairs.right.len()), leaves }
    }
}
