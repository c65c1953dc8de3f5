//! `GROUP BY`, as a hash table of states.
//!
//! When the table is full, a partial aggregate yields it and starts another. Any other writes it to
//! scratch as a sorted run, and in the end merges the runs' states into one small table after another.

mod call;

use std::ops::Range;

use lazyjoin_model::AggregateMode;

use super::firsts::{pass_on, resolve_within};
use super::{Next, Operator, ResolvedStep, RowScope, Rows, StepContext};
use crate::column::Batch;
use crate::grouping::{FirstRows, GroupTable, SortedRuns, View};
use crate::schema::{Field, Leaf};
use crate::{AnalysisError, ExecContext, JoinError};
pub(super) use call::{Accumulator, Call, Input};
pub use call::{aggregate_types, is_aggregate};

/// So many rows are grouped at a time, so that what is made for them stays in the processor's cache.
const GROUPED_ROWS_MAX: usize = 4096;
/// The table may take this part of the step's memory. Its vectors grow by doubling, and its states are
/// copied when it is emptied.
const TABLE_DIVISOR: usize = 3;
/// The most that a new group takes in the hash table, or in one call's accumulator, apart from strings.
const GROUP_BYTES_MAX: usize = 128;

#[derive(Debug)]
pub struct Aggregate {
    is_partial: bool,
    /// The leaves of the input that hold the groups.
    group_leaves: Vec<usize>,
    calls: Vec<Call>,
    /// What each call reads, in the step's input and in a spilled row.
    inputs: Vec<Input>,
    spilled_inputs: Vec<Input>,
    /// A spilled row has the groups, and then every state.
    spilled: FirstRows,
    fields: Vec<Field>,
}

struct Aggregating<'a> {
    table: Table<'a>,
    runs: SortedRuns<'a>,
    context: StepContext<'a>,
}

struct Table<'a> {
    step: &'a Aggregate,
    groups: GroupTable,
    accumulators: Vec<Accumulator<'a>>,
}

impl Aggregate {
    pub fn resolve(
        aggregate: &lazyjoin_model::Aggregate,
        input: &[Field],
    ) -> Result<Aggregate, AnalysisError> {
        let (scope, mode) = (RowScope::new(input), aggregate.mode);
        let within = resolve_within(&aggregate.groups, &scope)?;
        let group = |name: &String| scope.column(name).map(|(field, _)| field.clone());
        let mut fields = aggregate.groups.iter().map(group).collect::<Result<Vec<_>, _>>()?;
        let (mut calls, mut inputs, mut spilled) = (Vec::new(), Vec::new(), fields.clone());
        for wanted in &aggregate.values {
            let from_state = wanted.from_state || mode == AggregateMode::Final;
            let to_state = wanted.to_state || mode == AggregateMode::Partial;
            let (call, input) = Call::resolve(wanted, &scope, from_state, to_state)?;
            fields.extend_from_slice(call.fields(to_state));
            spilled.extend_from_slice(call.fields(true));
            calls.push(call);
            inputs.push(input);
        }
        let scope = RowScope::new(&spilled);
        let spilled_inputs =
            calls.iter().map(|it| it.states_in(&scope)).collect::<Result<_, _>>()?;
        let spilled = FirstRows {
            kinds: spilled.iter().flat_map(Field::leaves).map(|it| Leaf::kind(&it)).collect(),
            within: within.packed(),
            order: [].into_iter().collect(),
            rows: u64::MAX,
            number: None,
        };
        let group_leaves = within.terms.iter().map(|it| it.leaf).collect();
        let is_partial = mode == AggregateMode::Partial;
        Ok(Aggregate { is_partial, group_leaves, calls, inputs, spilled_inputs, spilled, fields })
    }

    fn spilled_groups(&self) -> Range<usize> {
        0..self.group_leaves.len()
    }
}

impl ResolvedStep for Aggregate {
    fn fields(&self) -> &[Field] {
        &self.fields
    }

    fn holds_rows(&self) -> bool {
        true
    }

    fn passes_on(&self, leaf: usize) -> Option<usize> {
        self.group_leaves.iter().position(|&it| it == leaf)
    }

    fn needs_whole_groups(&self) -> bool {
        !self.is_partial
    }

    fn groups_by(&self, leaf: usize) -> bool {
        self.group_leaves.contains(&leaf)
    }

    fn start<'a>(&'a self, context: StepContext<'a>) -> Result<Box<dyn Operator + 'a>, JoinError> {
        let runs = SortedRuns::new(&self.spilled, context.exec, context.new_scratch);
        Ok(Box::new(Aggregating { table: Table::new(self, 0)?, runs, context }))
    }
}

impl Operator for Aggregating<'_> {
    fn push(&mut self, rows: &Rows<'_>, next: &mut Next<'_>) -> Result<(), JoinError> {
        let (step, exec) = (self.table.step, self.context.exec);
        let row_bytes = (1 + step.calls.len()) * (GROUP_BYTES_MAX + rows.string_bytes_max());
        let fitting = exec.memory_bytes / TABLE_DIVISOR / 2 / row_bytes;
        for part in rows.chunks(fitting.min(GROUPED_ROWS_MAX)) {
            exec.check()?;
            self.table.add(&part, step.group_leaves.iter().copied(), &step.inputs)?;
            match self.table.is_full(exec) {
                true if step.is_partial => self.table.yield_to(next, exec)?,
                true => self.spill()?,
                false => {}
            }
        }
        Ok(())
    }

    fn end_partition(&mut self, next: &mut Next<'_>) -> Result<(), JoinError> {
        if self.context.has_groups_within_partitions { self.yield_all(next) } else { Ok(()) }
    }

    fn finish(&mut self, next: &mut Next<'_>) -> Result<(), JoinError> {
        let step = self.table.step;
        if step.group_leaves.is_empty() && !step.is_partial {
            self.table.add_sole_group()?;
        }
        self.yield_all(next)
    }
}

impl Aggregating<'_> {
    fn spill(&mut self) -> Result<(), JoinError> {
        self.runs.add(&self.table.take(true)?)
    }

    fn yield_all(&mut self, next: &mut Next<'_>) -> Result<(), JoinError> {
        let (step, exec) = (self.table.step, self.context.exec);
        if !self.runs.is_empty() {
            self.spill()?;
            let half = ExecContext { memory_bytes: exec.memory_bytes / 2, ..exec };
            self.runs.merge(&mut |batch, numbers| {
                if numbers[0] == 1 && self.table.is_full(half) {
                    self.table.yield_to(next, exec)?;
                }
                pass_on((batch, numbers.len()), exec, &mut |rows| {
                    self.table.add(rows, step.spilled_groups(), &step.spilled_inputs)
                })
            })?;
        }
        self.table.yield_to(next, exec)
    }
}

impl<'a> Table<'a> {
    fn new(step: &'a Aggregate, capacity: usize) -> Result<Table<'a>, JoinError> {
        let FirstRows { within, kinds, .. } = &step.spilled;
        let accumulators = step.calls.iter().map(Call::start).collect::<Result<_, _>>()?;
        Ok(Table {
            step,
            groups: GroupTable::new(within.clone(), &kinds[step.spilled_groups()], capacity),
            accumulators,
        })
    }

    fn add(
        &mut self,
        rows: &Rows<'_>,
        group_leaves: impl Iterator<Item = usize>,
        inputs: &[Input],
    ) -> Result<(), JoinError> {
        let keys = Vec::from_iter(group_leaves.map(|it| View::gather(rows.leaves[it], rows.count)));
        let groups = self.groups.number_all(&keys, rows.count);
        let mut calls = self.accumulators.iter_mut().zip(inputs);
        calls.try_for_each(|(it, input)| it.add(input, rows, &groups, self.groups.len()))
    }

    /// Without `GROUP BY` there is one group, even if it has no rows.
    fn add_sole_group(&mut self) -> Result<(), JoinError> {
        self.groups.number_all(&[], 1);
        let none = Rows { count: 0, leaves: vec![None; self.step.spilled.kinds.len()] };
        self.add(&none, 0..0, &self.step.spilled_inputs)
    }

    /// One group is no reason to spill, however long its strings.
    fn is_full(&self, exec: ExecContext<'_>) -> bool {
        let states_bytes: usize = self.accumulators.iter().map(Accumulator::memory_bytes).sum();
        self.groups.memory_bytes() + states_bytes > exec.memory_bytes / TABLE_DIVISOR
            && self.groups.len() > 1
    }

    /// Empties it into one row for each group.
    fn take(&mut self, all_as_states: bool) -> Result<Batch, JoinError> {
        let next = Table::new(self.step, self.groups.len())?;
        let Table { step, groups, accumulators } = std::mem::replace(self, next);
        let mut batch = groups.keys;
        for (call, accumulator) in step.calls.iter().zip(accumulators) {
            batch.columns.extend(call.columns(accumulator, all_as_states || call.to_state)?);
        }
        Ok(batch)
    }

    fn yield_to(&mut self, next: &mut Next<'_>, exec: ExecContext<'_>) -> Result<(), JoinError> {
        match self.groups.len() {
            0 => Ok(()),
            count => pass_on((&self.take(false)?, count), exec, next),
        }
    }
}
