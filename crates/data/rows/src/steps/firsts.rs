//! `row_number() OVER (...) <= rows`, as a step. `join::reduced` does the same before a join.

use arrow_schema::DataType;
use lazyjoin_model::{Firsts, SortKey};
use lazyjoin_predicate::PredicateError;

use super::{Next, Operator, ResolvedStep, RowScope, Rows, StepContext, computed_field};
use crate::column::Batch;
use crate::grouping::{Collation, FirstRows, FirstsBuffer, Order, Term, View};
use crate::resolved::unusable;
use crate::schema::Field;
use crate::{AnalysisError, ExecContext, JoinError};

/// A step that holds rows takes so large a part of its memory at a time, and yields so many rows.
const INTAKE_DIVISOR: usize = 16;
const YIELDED_ROWS_MAX: usize = 64 << 10;

#[derive(Debug)]
pub struct FirstsStep {
    kept: FirstRows,
    fields: Vec<Field>,
}

struct Choosing<'a> {
    buffer: FirstsBuffer<'a>,
    has_columns: bool,
    /// How many more rows it takes, if any rows will do.
    lacking_rows: Option<u64>,
    context: StepContext<'a>,
}

impl FirstsStep {
    pub fn resolve(firsts: &Firsts, input: &[Field]) -> Result<FirstsStep, AnalysisError> {
        let number = firsts.number.as_ref().map(|name| computed_field(name, &DataType::Int64));
        let fields = Vec::from_iter(input.iter().cloned().chain(number.transpose()?));
        Ok(FirstsStep { kept: resolve_firsts(firsts, &fields)?, fields })
    }
}

/// If there is a `number`, it is the last of the `fields`.
pub fn resolve_firsts(firsts: &Firsts, fields: &[Field]) -> Result<FirstRows, AnalysisError> {
    if firsts.rows == 0 {
        return Err(AnalysisError::Unsupported("keeping no row of a group"));
    }
    let scope = RowScope::new(fields);
    let term = |&SortKey { ref column, is_descending, nulls_first }| {
        let (field, leaves) = scope.column(column)?;
        Ok(Term { leaf: leaves.start, collation: ordering(field)?, is_descending, nulls_first })
    };
    let mut kinds = Vec::from_iter(fields.iter().flat_map(Field::leaves).map(|it| it.kind()));
    if kinds.is_empty() {
        // A batch counts its rows by its columns.
        kinds.push(crate::column::Kind::Integer);
    }
    Ok(FirstRows {
        within: resolve_within(&firsts.within, &scope)?,
        order: firsts.order.iter().map(term).collect::<Result<_, AnalysisError>>()?,
        rows: firsts.rows,
        number: firsts.number.as_ref().map(|_| kinds.len() - 1),
        kinds,
    })
}

/// A term for each leaf of these columns.
pub fn resolve_within(names: &[String], scope: &RowScope<'_>) -> Result<Order, AnalysisError> {
    let columns = names.iter().map(|name| scope.column(name)).collect::<Result<Vec<_>, _>>()?;
    let leaves = columns.into_iter().flat_map(|(field, leaves)| leaves.zip(Collation::of(field)));
    Ok(leaves.map(|(leaf, collation)| Term::ascending(leaf, collation)).collect())
}

pub fn ordering(field: &Field) -> Result<Collation, AnalysisError> {
    Collation::ordering(field).ok_or_else(|| {
        let why = format!("values of {} cannot be put in order", field.type_text());
        unusable(field.name())(PredicateError::Types(why))
    })
}

/// Copies the rows into the buffer. A column that they lack is null.
pub fn take_in(
    rows: &Rows<'_>,
    buffer: &mut FirstsBuffer<'_>,
    context: ExecContext<'_>,
) -> Result<(), JoinError> {
    for part in rows.chunks(context.memory_bytes / INTAKE_DIVISOR / (rows.row_bytes_max() + 64)) {
        context.check()?;
        for (at, column) in buffer.batch.columns.iter_mut().enumerate() {
            View::gather(part.leaves.get(at).copied().flatten(), part.count).append_to(column);
        }
        buffer.settle()?;
    }
    Ok(())
}

/// Yields the `count` rows of a batch, which may have no columns.
pub fn pass_on(
    (batch, count): (&Batch, usize),
    context: ExecContext<'_>,
    next: &mut Next<'_>,
) -> Result<(), JoinError> {
    let all = Vec::from_iter(0..count as u32);
    let rows = Rows::of(&batch.columns, &all);
    rows.chunks(YIELDED_ROWS_MAX).try_for_each(|part| context.check().and_then(|()| next(&part)))
}

impl ResolvedStep for FirstsStep {
    fn fields(&self) -> &[Field] {
        &self.fields
    }

    fn holds_rows(&self) -> bool {
        true
    }

    fn passes_on(&self, leaf: usize) -> Option<usize> {
        Some(leaf)
    }

    fn groups_by(&self, leaf: usize) -> bool {
        self.kept.within.has(leaf)
    }

    fn rows_wanted(&self) -> Option<u64> {
        let FirstRows { within, order, rows, .. } = &self.kept;
        (within.terms.is_empty() && order.terms.is_empty()).then_some(*rows)
    }

    fn start<'a>(&'a self, context: StepContext<'a>) -> Result<Box<dyn Operator + 'a>, JoinError> {
        let buffer = FirstsBuffer::new(&self.kept, context.exec, context.new_scratch);
        let (has_columns, lacking_rows) = (!self.fields.is_empty(), self.rows_wanted());
        Ok(Box::new(Choosing { buffer, has_columns, lacking_rows, context }))
    }
}

impl Operator for Choosing<'_> {
    fn push(&mut self, rows: &Rows<'_>, _: &mut Next<'_>) -> Result<(), JoinError> {
        self.lacking_rows = self.lacking_rows.map(|it| it.saturating_sub(rows.count as u64));
        take_in(rows, &mut self.buffer, self.context.exec)
    }

    fn has_enough(&self) -> bool {
        self.lacking_rows == Some(0)
    }

    fn end_partition(&mut self, next: &mut Next<'_>) -> Result<(), JoinError> {
        if self.context.has_groups_within_partitions { self.finish(next) } else { Ok(()) }
    }

    fn finish(&mut self, next: &mut Next<'_>) -> Result<(), JoinError> {
        let none = Batch::new(&[]);
        let mut sink = |batch: &Batch| {
            let shown = if self.has_columns { batch } else { &none };
            pass_on((shown, batch.rows()), self.context.exec, next)
        };
        self.buffer.finish(&mut sink)?.map_or(Ok(()), |batch| sink(&batch))
    }
}
