//! `Step::Filter`: a `WHERE` or a `HAVING` that no scan can apply.

use super::{Next, Operator, ResolvedStep, RowCondition, RowScope, Rows, StepContext};
use crate::schema::Field;
use crate::{AnalysisError, ExecContext, JoinError};

#[derive(Debug)]
pub struct Filter {
    condition: RowCondition,
    fields: Vec<Field>,
}

struct Filtering<'a>(&'a RowCondition, ExecContext<'a>);

impl Filter {
    pub fn resolve(text: &str, input: &[Field]) -> Result<Filter, AnalysisError> {
        Ok(Filter { condition: RowScope::new(input).condition(text)?, fields: input.to_vec() })
    }
}

impl ResolvedStep for Filter {
    fn fields(&self) -> &[Field] {
        &self.fields
    }

    fn weight(&self) -> usize {
        self.condition.weight()
    }

    fn passes_on(&self, leaf: usize) -> Option<usize> {
        Some(leaf)
    }

    fn start<'a>(&'a self, context: StepContext<'a>) -> Result<Box<dyn Operator + 'a>, JoinError> {
        Ok(Box::new(Filtering(&self.condition, context.exec)))
    }
}

impl Operator for Filtering<'_> {
    fn push(&mut self, rows: &Rows<'_>, next: &mut Next<'_>) -> Result<(), JoinError> {
        let Filtering(condition, context) = *self;
        for rows in rows.chunks(context.memory_bytes / size_of::<u32>() / (rows.leaves.len() + 1)) {
            let passing = condition.holds(&rows, context)?;
            match passing.count_set_bits() {
                0 => {}
                all if all == rows.count => next(&rows)?,
                _ => next(&rows.taken(&Vec::from_iter(passing.set_indices_u32())).rows())?,
            }
        }
        Ok(())
    }
}
