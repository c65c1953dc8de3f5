//! Binds names and expressions to the columns of a step's input, and evaluates them on [`Rows`].

use std::ops::Range;

use arrow_array::ArrayRef;
use arrow_array::cast::AsArray;
use arrow_buffer::{BooleanBuffer, BooleanBufferBuilder};
use arrow_schema::DataType;
use lazyjoin_model::{Named, Schema};
use lazyjoin_predicate::{
    Expression, Predicate, PredicateError, Syntax, TextNeed, excerpt, rows_where, without_marks,
};

use super::{Project, ResolvedStep, Rows};
use crate::oversized::{self, held_bytes_max, row_bytes_max};
use crate::resolved::{Scope, unusable};
use crate::schema::{self, Field, Operand};
use crate::{AnalysisError, ExecContext, JoinError, SchemaError};

/// So many rows are evaluated at a time, so that their arrays stay in the processor's cache.
const EVALUATED_ROWS_MAX: usize = 4096;
/// The widest value that is not text is a decimal.
const VALUE_BYTES: usize = 16;
const ELEMENT: &str = "\0";

pub(crate) struct RowScope<'a> {
    pub(super) scope: Scope<'a>,
    /// The first leaf of each column, and then the number of leaves.
    starts: Vec<usize>,
}

/// A column, or a field of a struct, that is read as an Arrow array.
#[derive(Clone, Debug)]
pub(crate) struct RowOperand {
    operand: Operand,
    leaf: usize,
}

#[derive(Debug)]
pub(crate) struct RowExpression {
    text: String,
    expression: Expression,
    operands: Vec<RowOperand>,
}

#[derive(Debug)]
pub(crate) struct RowCondition(RowExpression);

/// The name of each column, and the type that it has in expressions.
pub fn column_types(schema: &Schema) -> Result<Vec<(String, DataType)>, SchemaError> {
    let typed = |field: &Field| (field.name().to_owned(), type_of(field));
    Ok(schema::decode(schema)?.iter().map(typed).collect())
}

/// For each column, whether it is a timestamp that is stored in milliseconds. Expressions see microseconds.
pub fn in_milliseconds(schema: &Schema) -> Result<Vec<bool>, SchemaError> {
    let is_it = |it: &Field| !it.is_nested() && it.timestamp_units() == [Some(1_000_000)];
    Ok(schema::decode(schema)?.iter().map(is_it).collect())
}

/// As [`column_types`] gives it: a struct, whose one field no statement can name.
pub fn list_type(element: &DataType) -> DataType {
    DataType::Struct(vec![arrow_schema::Field::new(ELEMENT, element.clone(), true)].into())
}

/// The inverse of [`list_type`].
pub fn element_type(list: &DataType) -> Option<DataType> {
    let DataType::Struct(fields) = list else { return None };
    fields.find(ELEMENT).map(|(_, it)| it.data_type().clone())
}

fn type_of(field: &Field) -> DataType {
    match field.element() {
        Some(element) => list_type(&without_marks(&type_of(&element))),
        None if field.is_untyped() => DataType::Null,
        None => Operand::type_of(field),
    }
}

/// The types of the columns in which an INT96 may have digits below the microseconds that an expression sees.
pub fn types_that_hide_nanoseconds(schema: &Schema) -> Vec<DataType> {
    let fields = schema::decode(schema).unwrap_or_default();
    fields.iter().filter(|it| it.hides_nanoseconds()).map(Operand::type_of).collect()
}

/// The schema that a `Step::Project` yields.
pub fn project_schema(input: &Schema, columns: &[Named]) -> Result<Schema, AnalysisError> {
    let project = Project::resolve(columns, &schema::decode(input)?)?;
    Ok(schema::encode(project.fields()).map_err(|_| SchemaError::Malformed)?)
}

impl<'a> RowScope<'a> {
    pub fn new(fields: &'a [Field]) -> RowScope<'a> {
        let mut starts = vec![0];
        for (at, field) in fields.iter().enumerate() {
            starts.push(starts[at] + field.leaves().len());
        }
        RowScope { scope: Scope::new(fields), starts }
    }

    /// The column of this name, and its leaves.
    pub fn column(&self, name: &str) -> Result<(&'a Field, Range<usize>), AnalysisError> {
        let at = self.scope.position(name)?;
        Ok((&self.scope.fields[at], self.leaves_of(at..at + 1)))
    }

    pub fn operand(&self, name: &str) -> Result<RowOperand, AnalysisError> {
        let (field, leaves) = self.column(name)?;
        Ok(RowOperand { operand: Operand::of(field), leaf: leaves.start })
    }

    pub fn condition(&self, text: &str) -> Result<RowCondition, AnalysisError> {
        Ok(self.bound_condition(text, self.predicate(text)?))
    }

    pub fn predicate(&self, text: &str) -> Result<Predicate, AnalysisError> {
        let bound = Syntax::parse(text).and_then(|it| Predicate::bind(&it, self.scope.types()));
        bound.map_err(unusable(text))
    }

    pub fn bound_condition(&self, text: &str, predicate: Predicate) -> RowCondition {
        RowCondition(self.expression(text, predicate.into()))
    }

    pub fn value(&self, text: &str) -> Result<RowExpression, AnalysisError> {
        let bound = Expression::bind(text, self.scope.types());
        Ok(self.expression(text, bound.map_err(unusable(text))?))
    }

    pub(super) fn leaves_of(&self, columns: Range<usize>) -> Range<usize> {
        self.starts[columns.start]..self.starts[columns.end]
    }

    pub fn expression(&self, text: &str, expression: Expression) -> RowExpression {
        let placed = |(operand, (column, _)): (Operand, (usize, _))| RowOperand {
            leaf: self.starts[column] + operand.leaf,
            operand,
        };
        let operands = self.scope.operands(expression.operand_paths()).into_iter();
        let operands = operands.zip(expression.operand_paths()).map(placed).collect();
        RowExpression { text: excerpt(text), expression, operands }
    }
}

impl RowOperand {
    pub fn data_type(&self) -> &DataType {
        &self.operand.data_type
    }

    pub fn array(&self, rows: &Rows<'_>) -> Result<ArrayRef, JoinError> {
        self.array_at(rows, self.leaf)
    }

    fn array_at(&self, rows: &Rows<'_>, leaf: usize) -> Result<ArrayRef, JoinError> {
        let array = match rows.leaves[leaf] {
            Some(selection) => self.operand.gather(selection),
            None => Some(arrow_array::new_null_array(self.data_type(), rows.count)),
        };
        let name = self.operand.field.name();
        array.ok_or_else(|| JoinError::Unfit(format!("column `{name}` is not UTF-8")))
    }
}

impl RowExpression {
    /// The leaves that it reads.
    pub fn leaves(&self) -> impl Iterator<Item = usize> {
        self.operands.iter().map(|it| it.leaf)
    }

    /// As [`Expression::bytes_and_copies`].
    pub fn bytes_and_copies(&self) -> (usize, usize) {
        self.expression.bytes_and_copies()
    }

    /// The same rows, with one leaf for each operand. The other methods take these.
    pub fn operands<'a>(&self, rows: &Rows<'a>) -> Rows<'a> {
        let leaves = self.operands.iter().map(|it| rows.leaves[it.leaf]).collect();
        Rows { count: rows.count, leaves }
    }

    pub fn weight(&self) -> usize {
        self.expression.weight()
    }

    /// An upper bound on the memory for the value of one row.
    pub fn value_bytes_max(&self, operands: &Rows<'_>) -> usize {
        match self.expression.bytes_and_copies() {
            (bytes, 0) => bytes,
            (bytes, copies) => bytes + copies * operands.string_bytes_max(),
        }
    }

    /// Passes the values of all rows to `sink`, in order, a few at a time.
    pub fn evaluate(
        &self,
        operands: &Rows<'_>,
        context: ExecContext<'_>,
        mut sink: impl FnMut(ArrayRef),
    ) -> Result<(), JoinError> {
        let failed = |error| match error {
            PredicateError::Cancelled => JoinError::Cancelled,
            error => JoinError::Unfit(format!(
                "`{}` fails on a row: {error}; guard it with CASE or TRY_CAST",
                self.text
            )),
        };
        let half_bytes = context.memory_bytes / 2;
        let parts = operands.chunks(EVALUATED_ROWS_MAX).flat_map(|part| {
            let row_bytes = VALUE_BYTES * part.leaves.len() + part.string_bytes_max();
            Vec::from_iter(part.chunks(half_bytes / row_bytes.max(1)))
        });
        for part in parts {
            if context.is_cancelled() {
                return Err(JoinError::Cancelled);
            }
            let arrays = self.operands.iter().enumerate().map(|(at, it)| it.array_at(&part, at));
            let arrays = arrays.collect::<Result<Vec<_>, _>>()?;
            let all = BooleanBuffer::new_set(part.count);
            let need = self.expression.text_need(&arrays, &all, half_bytes).map_err(failed)?;
            admit(need)?;
            self.expression
                .evaluate(&arrays, part.count, half_bytes, context.cancelled, &mut sink)
                .map_err(failed)?;
        }
        Ok(())
    }
}

/// Call this before building so much text from one row. It waits for its turn if that is oversized.
pub(super) fn admit(TextNeed { value_bytes, peak_bytes }: TextNeed) -> Result<(), JoinError> {
    if value_bytes > row_bytes_max() || peak_bytes > held_bytes_max() {
        return Err(JoinError::Unfit(format!(
            "the expressions build {peak_bytes} bytes of text from one row, which needs more --memory"
        )));
    }
    oversized::hold(peak_bytes);
    Ok(())
}

impl RowCondition {
    /// The values that it reads in the first of these rows, for an error message.
    pub fn describe(&self, rows: &Rows<'_>) -> String {
        let options = arrow_cast::display::FormatOptions::new().with_null("NULL");
        let described = self.0.operands.iter().filter_map(|it| {
            let array = it.array(rows).ok()?;
            let shown = arrow_cast::display::ArrayFormatter::try_new(&array, &options).ok()?;
            Some(format!("{} = {}", it.operand.field.name(), excerpt(&shown.value(0).to_string())))
        });
        Vec::from_iter(described.take(8)).join(", ")
    }

    pub fn weight(&self) -> usize {
        self.0.weight()
    }

    /// A bit for each row, which is set if the condition is true.
    pub fn holds(
        &self,
        rows: &Rows<'_>,
        context: ExecContext<'_>,
    ) -> Result<BooleanBuffer, JoinError> {
        let mut passing = BooleanBufferBuilder::new(rows.count);
        let note = |it: ArrayRef| passing.append_buffer(&rows_where(it.as_boolean(), true));
        self.0.evaluate(&self.0.operands(rows), context, note)?;
        Ok(passing.finish())
    }
}
