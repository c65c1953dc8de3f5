//! Finds the partners of a task's rows in a lookup's table. A pair is two row numbers, so only keys are copied.

use lazyjoin_model::{JoinType, Side};

use super::ResolvedLookup;
use super::table::LookupTable;
use crate::column::Batch;
use crate::join::NO_MATCH;
use crate::output::Selection;
use crate::steps::repeats::Repeats;
use crate::steps::{Next, Operator, Rows};
use crate::{ExecContext, JoinError};

/// For each row or pair: its group, its two numbers, and a new number in each list of [`Rows::taken`].
const ROW_BYTES: usize = 48;
/// So many keys are looked up at a time, so that they stay in the processor's cache.
const KEYS_AT_ONCE: usize = 4096;

pub struct Probing<'a> {
    lookup: &'a ResolvedLookup,
    table: &'a LookupTable,
    /// Half of the step's memory, for keys and the condition. The other half holds row numbers.
    context: ExecContext<'a>,
    /// The pairs that have yet to be passed on: positions among the input's rows, and rows of the table.
    positions: Vec<u32>,
    partners: Vec<u32>,
}

impl Operator for Probing<'_> {
    fn push(&mut self, rows: &Rows<'_>, next: &mut Next<'_>) -> Result<(), JoinError> {
        for rows in rows.chunks(self.pairs_max()) {
            let groups = self.groups_of(&rows)?;
            let (how, null_row) = (self.lookup.how, self.null_row());
            if self.lookup.condition.is_none() && how.emits_pairs() {
                let padding = if how == JoinType::Left { &[null_row][..] } else { &[] };
                self.pair_up(&groups, padding, |this| this.emit(&rows, next))?;
                continue;
            }
            let mut matched = Vec::from_iter(groups.iter().map(|&group| group != NO_MATCH));
            if self.lookup.condition.is_some() {
                matched.fill(false);
                self.pair_up(&groups, &[], |this| this.test(&rows, &mut matched, next))?;
            }
            if how.emits_alone(Side::Left) {
                let is_alone = |&at: &u32| matched[at as usize] == (how == JoinType::Semi);
                self.positions.extend((0..rows.count as u32).filter(is_alone));
                self.partners.resize(self.positions.len(), null_row);
                self.emit(&rows, next)?;
            }
        }
        Ok(())
    }
}

impl<'a> Probing<'a> {
    pub(super) fn new(
        lookup: &'a ResolvedLookup,
        table: &'a LookupTable,
        context: ExecContext<'a>,
    ) -> Probing<'a> {
        let context = ExecContext { memory_bytes: context.memory_bytes / 2, ..context };
        let (positions, partners) = Default::default();
        Probing { lookup, table, context, positions, partners }
    }

    /// Collects each row with every row of its group, or with `padding` if it has none. `drain` must leave no pair.
    fn pair_up(
        &mut self,
        groups: &[u32],
        padding: &[u32],
        mut drain: impl FnMut(&mut Self) -> Result<(), JoinError>,
    ) -> Result<(), JoinError> {
        let (table, pairs_max) = (self.table, self.pairs_max());
        for (position, &group) in (0..).zip(groups) {
            for &partner in if group == NO_MATCH { padding } else { table.groups.rows(group) } {
                if self.positions.len() == pairs_max {
                    drain(self)?;
                }
                self.positions.push(position);
                self.partners.push(partner);
            }
        }
        drain(self)
    }

    /// Notes the rows of the pairs that pass the condition, and emits those pairs if the join has any.
    fn test(
        &mut self,
        rows: &Rows<'_>,
        matched: &mut [bool],
        next: &mut Next<'_>,
    ) -> Result<(), JoinError> {
        let condition = self.lookup.condition.as_ref().expect("there is one");
        let passing = self.with_pairs(rows, true, |pairs| condition.holds(pairs, self.context))?;
        let mut kept = 0;
        for at in passing.set_indices() {
            matched[self.positions[at] as usize] = true;
            (self.positions[kept], self.partners[kept]) = (self.positions[at], self.partners[at]);
            kept += usize::from(self.lookup.how.emits_pairs());
        }
        self.positions.truncate(kept);
        self.partners.truncate(kept);
        self.emit(rows, next)
    }

    fn emit(&mut self, rows: &Rows<'_>, next: &mut Next<'_>) -> Result<(), JoinError> {
        if self.context.is_cancelled() {
            return Err(JoinError::Cancelled);
        }
        self.with_pairs(rows, self.lookup.how.emits_pairs(), |pairs| next(pairs))?;
        self.positions.clear();
        self.partners.clear();
        Ok(())
    }

    fn with_pairs<T>(
        &self,
        rows: &Rows<'_>,
        appends: bool,
        then: impl FnOnce(&Rows<'_>) -> T,
    ) -> T {
        let is_each_once = self.positions.iter().copied().eq(0..rows.count as u32);
        let taken = (!is_each_once).then(|| rows.taken(&self.positions));
        let mut pairs = taken.as_ref().map_or_else(|| rows.clone(), |it| it.rows());
        if appends {
            let (table, is_padded) = (self.table, self.partners.contains(&self.null_row()));
            let added = self.lookup.columns.iter().map(|&at| {
                let has_nulls = is_padded || table.has_nulls[at];
                Some(Selection { column: &table.rows.columns[at], has_nulls, rows: &self.partners })
            });
            pairs.leaves.splice(self.lookup.input_leaves..self.lookup.input_leaves, added);
        }
        then(&pairs)
    }

    /// A key that the join has repeated is looked up only once.
    fn groups_of(&self, rows: &Rows<'_>) -> Result<Vec<u32>, JoinError> {
        let leaves = self.lookup.keys.iter().flat_map(|key| key.operands(rows).leaves);
        let operands = Rows { count: rows.count, leaves: leaves.collect() };
        let key_bytes: usize = self.lookup.keys.iter().map(|key| key.bytes_max(rows)).sum();
        let mut groups = Vec::with_capacity(rows.count);
        let repeats = Repeats::find(&operands);
        let distinct = repeats.as_ref().map(|it| rows.taken(&it.firsts));
        let distinct = distinct.as_ref().map_or_else(|| rows.clone(), |it| it.rows());
        for part in distinct.chunks((self.context.memory_bytes / (key_bytes + 1)).min(KEYS_AT_ONCE))
        {
            groups.extend(self.table.keys.find(&self.keys_of(&part)?, 0..part.count));
        }
        Ok(match repeats {
            Some(repeats) => repeats.numbers.into_iter().map(|it| groups[it as usize]).collect(),
            None => groups,
        })
    }

    fn keys_of(&self, rows: &Rows<'_>) -> Result<Batch, JoinError> {
        let keys = self.lookup.keys.iter().zip(self.lookup.join.shipped(Side::Left));
        let columns = keys.map(|(key, shipped)| key.column(shipped, rows, self.context));
        Ok(Batch { columns: columns.collect::<Result<_, _>>()? })
    }

    fn pairs_max(&self) -> usize {
        (self.context.memory_bytes / ROW_BYTES).max(1)
    }

    fn null_row(&self) -> u32 {
        self.table.rows.rows() as u32 - 1
    }
}
