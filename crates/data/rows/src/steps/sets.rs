//! `Step::Sets`: repeats the rows for each grouping set, with nulls in the columns that the set lacks.

use arrow_schema::DataType;
use lazyjoin_model::GroupingSets;

use super::{Next, Operator, ResolvedStep, RowScope, Rows, StepContext, computed_field};
use crate::column::{Column, Kind};
use crate::schema::Field;
use crate::{AnalysisError, JoinError};

#[derive(Debug)]
pub struct Sets {
    fields: Vec<Field>,
    input_leaves: usize,
    /// Each leaf that is appended, as a leaf of the input, with the bit of the sets in which it is null.
    copies: Vec<(usize, u64)>,
    /// A row for each set.
    sets: Column,
    /// The rows of `sets` that have no column.
    totals: Vec<u32>,
}

struct Repeating<'a>(&'a Sets, StepContext<'a>);

impl Sets {
    pub fn resolve(wanted: &GroupingSets, input: &[Field]) -> Result<Sets, AnalysisError> {
        if wanted.columns.len() > GroupingSets::COLUMNS_MAX {
            return Err(AnalysisError::Unsupported("so many columns in grouping sets"));
        }
        let (scope, mut copies) = (RowScope::new(input), Vec::new());
        let mut fields = Vec::from_iter(input.iter().cloned().map(Field::null_padded));
        for (at, column) in wanted.columns.iter().enumerate() {
            let (field, leaves) = scope.column(&column.expression)?;
            fields.push(field.clone().null_padded().with(&column.name, true));
            copies.extend(leaves.map(|leaf| (leaf, 1 << at)));
        }
        fields.push(computed_field(&wanted.name, &DataType::Int64)?);
        let mut sets = Column::new(Kind::Integer);
        (sets.values.words, sets.nulls) = (wanted.sets.clone(), vec![false; wanted.sets.len()]);
        let is_total = |&at: &u32| copies.iter().all(|it| wanted.sets[at as usize] & it.1 != 0);
        let totals = (0..wanted.sets.len() as u32).filter(is_total).collect();
        Ok(Sets { fields, input_leaves: scope.leaves_of(0..input.len()).end, copies, sets, totals })
    }

    /// Yields the rows in the set at this position.
    fn repeat(&self, rows: &Rows<'_>, at: u32, next: &mut Next<'_>) -> Result<(), JoinError> {
        let (set, numbers) = (self.sets.values.words[at as usize], vec![at; rows.count]);
        let mut all = rows.clone();
        let copy = |&(leaf, bit): &(usize, u64)| rows.leaves[leaf].filter(|_| set & bit == 0);
        all.leaves.extend(self.copies.iter().map(copy));
        all.leaves.extend(Rows::of(std::slice::from_ref(&self.sets), &numbers).leaves);
        next(&all)
    }
}

impl ResolvedStep for Sets {
    fn fields(&self) -> &[Field] {
        &self.fields
    }

    /// A blank row comes after the last partition, and may belong to a group of any.
    fn passes_on(&self, leaf: usize) -> Option<usize> {
        self.totals.is_empty().then_some(leaf)
    }

    fn start<'a>(&'a self, context: StepContext<'a>) -> Result<Box<dyn Operator + 'a>, JoinError> {
        Ok(Box::new(Repeating(self, context)))
    }
}

impl Operator for Repeating<'_> {
    fn push(&mut self, rows: &Rows<'_>, next: &mut Next<'_>) -> Result<(), JoinError> {
        let Repeating(step, StepContext { exec, .. }) = *self;
        for rows in rows.chunks(exec.memory_bytes / size_of::<u32>()) {
            for at in 0..step.sets.len() as u32 {
                exec.check()?;
                step.repeat(&rows, at, next)?;
            }
        }
        Ok(())
    }

    fn finish(&mut self, next: &mut Next<'_>) -> Result<(), JoinError> {
        let blank = Rows { count: 1, leaves: vec![None; self.0.input_leaves] };
        self.0.totals.iter().try_for_each(|&at| self.0.repeat(&blank, at, next))
    }
}
