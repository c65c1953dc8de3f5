//! What a task does with its joined rows before it writes them: the steps of `Steps::after`.
//!
//! ```text
//! Emitter --Rows--> Operator --Rows--> ... --Rows--> the Parquet writer
//! ```
//!
//! [`Rows`] are row numbers into columns that someone else holds. So a column that only passes through
//! is never copied or converted, and only the operands of expressions become Arrow arrays.

mod aggregate;
mod bridge;
mod choice;
mod filter;
mod firsts;
mod lookup;
mod pipeline;
mod project;
mod repeats;
mod rows;
mod sets;
mod unnest;
mod window;

use std::fmt::Debug;

use lazyjoin_model::Step;

use crate::schema::Field;
pub(crate) use crate::schema::{append_array, computed_field};
use crate::{AnalysisError, ExecContext, JoinError};
use aggregate::Aggregate;
pub use aggregate::{aggregate_types, is_aggregate};
pub(crate) use bridge::{RowCondition, RowExpression, RowScope};
pub use bridge::{
    column_types, element_type, in_milliseconds, list_type, project_schema,
    types_that_hide_nanoseconds,
};
use filter::Filter;
use firsts::FirstsStep;
pub(crate) use firsts::resolve_firsts;
pub use lookup::{LookupRows, ResolvedLookup};
pub(crate) use pipeline::{Pipeline, memory_bytes};
use project::Project;
pub(crate) use repeats::Repeats;
pub(crate) use rows::Rows;
use sets::Sets;
use unnest::Unnest;
use window::Window;

/// Where an [`Operator`] sends the rows that it yields.
pub(crate) type Next<'n> = dyn FnMut(&Rows<'_>) -> Result<(), JoinError> + 'n;

/// A step whose names and types have been checked.
pub(crate) trait ResolvedStep: Debug + Send + Sync {
    /// The columns that it yields.
    fn fields(&self) -> &[Field];

    /// Whether it keeps rows from one batch to the next, and so needs much of the task's memory.
    fn holds_rows(&self) -> bool {
        false
    }

    /// The sum of [`lazyjoin_predicate::Expression::weight`] over its expressions.
    fn weight(&self) -> usize {
        0
    }

    /// Where a leaf of its input comes out unchanged, if it does.
    fn passes_on(&self, _leaf: usize) -> Option<usize> {
        None
    }

    /// Whether its result is right only if one task has all rows of each group.
    fn needs_whole_groups(&self) -> bool {
        self.holds_rows()
    }

    /// Whether it works on groups of rows that are equal in this leaf of its input.
    fn groups_by(&self, _leaf: usize) -> bool {
        false
    }

    /// Whether each row of its input gives at least one row, whatever the other rows are.
    fn keeps_every_row(&self) -> bool {
        false
    }

    /// Any so many rows of its input will do, if it is a `LIMIT` with no order.
    fn rows_wanted(&self) -> Option<u64> {
        None
    }

    fn as_lookup(&self) -> Option<&ResolvedLookup> {
        None
    }

    fn start<'a>(&'a self, context: StepContext<'a>) -> Result<Box<dyn Operator + 'a>, JoinError>;
}

/// A step at work in one task.
pub(crate) trait Operator {
    fn push(&mut self, rows: &Rows<'_>, next: &mut Next<'_>) -> Result<(), JoinError>;

    /// Whether it would drop all further rows.
    fn has_enough(&self) -> bool {
        false
    }

    /// Says that no later row has the join key of an earlier one, unless that key is hot or null.
    fn end_partition(&mut self, _next: &mut Next<'_>) -> Result<(), JoinError> {
        Ok(())
    }

    fn finish(&mut self, _next: &mut Next<'_>) -> Result<(), JoinError> {
        Ok(())
    }
}

#[derive(Clone, Copy)]
pub(crate) struct StepContext<'a> {
    /// Its `memory_bytes` are this step's share.
    pub exec: ExecContext<'a>,
    pub new_scratch: crate::NewScratch<'a>,
    /// Whether the step's groups are complete at the end of each partition. It can then yield them, and
    /// its hash table stays in the processor's cache.
    pub has_groups_within_partitions: bool,
}

pub(crate) fn resolve(
    step: &Step,
    input: &[Field],
) -> Result<Box<dyn ResolvedStep>, AnalysisError> {
    Ok(match step {
        Step::Lookup(lookup) => Box::new(ResolvedLookup::resolve(lookup, input)?),
        Step::Filter(text) => Box::new(Filter::resolve(text, input)?),
        Step::Project(columns) => Box::new(Project::resolve(columns, input)?),
        Step::Aggregate(aggregate) => Box::new(Aggregate::resolve(aggregate, input)?),
        Step::Firsts(firsts) => Box::new(FirstsStep::resolve(firsts, input)?),
        Step::Window(window) => Box::new(Window::resolve(window, input)?),
        Step::Sets(sets) => Box::new(Sets::resolve(sets, input)?),
        Step::Unnest(named) => Box::new(Unnest::resolve(named, input)?),
    })
}
