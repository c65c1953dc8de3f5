//! `Step::Unnest`: repeats each row for each element of a list, or for each number below a count.

use arrow_schema::DataType;
use lazyjoin_model::Named;
use lazyjoin_predicate::PredicateError;

use super::{Next, Operator, ResolvedStep, RowScope, Rows, StepContext, computed_field};
use crate::column::Batch;
use crate::grouping::{HasValues, View};
use crate::resolved::unusable;
use crate::schema::{Elements, Field, ListLeaf, Operand};
use crate::{AnalysisError, ExecContext, JoinError};

const YIELDED_ROWS_MAX: usize = 16 << 10;

#[derive(Debug)]
pub struct Unnest {
    fields: Vec<Field>,
    /// The first leaf of the list, or that of the count.
    source: usize,
    /// It is empty for a count.
    list: Vec<ListLeaf>,
}

struct Unnesting<'a> {
    step: &'a Unnest,
    context: ExecContext<'a>,
    /// What has not been yielded yet, and the position of the row that each belongs to.
    elements: Batch,
    owners: Vec<u32>,
    bytes: usize,
}

impl Unnest {
    pub fn resolve(wanted: &Named, input: &[Field]) -> Result<Unnest, AnalysisError> {
        let (source, leaves) = RowScope::new(input).column(&wanted.expression)?;
        let element = match source.element() {
            Some(element) => element.with(&wanted.name, true),
            None if Operand::type_of(source) == DataType::Int64 => {
                computed_field(&wanted.name, &DataType::Int64)?
            }
            None => {
                let why = "only a list can be unnested".into();
                return Err(unusable(source.name())(PredicateError::Types(why)));
            }
        };
        let fields = input.iter().cloned().chain([element]).collect();
        Ok(Unnest {
            fields,
            source: leaves.start,
            list: ListLeaf::all_of(source).unwrap_or_default(),
        })
    }
}

impl ResolvedStep for Unnest {
    fn fields(&self) -> &[Field] {
        &self.fields
    }

    fn passes_on(&self, leaf: usize) -> Option<usize> {
        Some(leaf)
    }

    fn start<'a>(&'a self, context: StepContext<'a>) -> Result<Box<dyn Operator + 'a>, JoinError> {
        let leaves = self.fields.last().map(Field::leaves).unwrap_or_default();
        let elements = Batch::new(&Vec::from_iter(leaves.iter().map(|it| it.kind())));
        Ok(Box::new(Unnesting {
            step: self,
            context: context.exec,
            elements,
            owners: Vec::new(),
            bytes: 0,
        }))
    }
}

impl Operator for Unnesting<'_> {
    fn push(&mut self, rows: &Rows<'_>, next: &mut Next<'_>) -> Result<(), JoinError> {
        let Unnest { source, list, .. } = self.step;
        for rows in rows.chunks(YIELDED_ROWS_MAX / list.len().max(1)) {
            let leaves = &rows.leaves[*source..][..list.len().max(1)];
            let views = Vec::from_iter(leaves.iter().map(|&it| View::gather(it, rows.count)));
            for row in (0..rows.count).filter(|&row| !views[0].nulls[row]) {
                if list.is_empty() {
                    for number in 0..views[0].words[row] as i64 {
                        let column = &mut self.elements.columns[0];
                        column.values.words.push(number as u64);
                        column.nulls.push(false);
                        self.note(&rows, row, next)?;
                    }
                    continue;
                }
                let leaves =
                    list.iter().zip(&views).map(|(leaf, it)| leaf.read(it.value(row).bytes()));
                let mut leaves = Vec::from_iter(leaves);
                while !leaves.iter().all(Elements::is_done) {
                    leaves
                        .iter_mut()
                        .zip(&mut self.elements.columns)
                        .for_each(|(it, to)| it.push_to(to));
                    self.note(&rows, row, next)?;
                }
            }
            self.yield_to(&rows, next)?;
        }
        Ok(())
    }
}

impl Unnesting<'_> {
    /// Call it after each element, with the row that has it.
    fn note(&mut self, rows: &Rows<'_>, row: usize, next: &mut Next<'_>) -> Result<(), JoinError> {
        self.bytes +=
            self.elements.row_bytes(self.owners.len()) + size_of::<u32>() * rows.leaves.len();
        self.owners.push(row as u32);
        let is_full =
            self.bytes > self.context.memory_bytes / 2 || self.owners.len() == YIELDED_ROWS_MAX;
        if is_full { self.yield_to(rows, next) } else { Ok(()) }
    }

    fn yield_to(&mut self, rows: &Rows<'_>, next: &mut Next<'_>) -> Result<(), JoinError> {
        self.context.check()?;
        let (repeated, numbers) =
            (rows.taken(&self.owners), Vec::from_iter(0..self.owners.len() as u32));
        let mut all = repeated.rows();
        all.leaves.extend(Rows::of(&self.elements.columns, &numbers).leaves);
        next(&all)?;
        self.elements.advance(numbers.len(), self.context.memory_bytes / 2);
        self.owners.clear();
        self.bytes = 0;
        Ok(())
    }
}
