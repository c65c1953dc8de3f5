//! `Step::Project`: selects, renames and computes columns.

use std::ops::Range;

use lazyjoin_model::Named;
use lazyjoin_predicate::TextNeed;

use super::bridge::{RowExpression, admit};
use super::choice::{Choice, ChosenColumn};
use super::repeats::Repeats;
use super::{
    Next, Operator, ResolvedStep, RowScope, Rows, StepContext, append_array, computed_field,
};
use crate::column::Column;
use crate::output::Selection;
use crate::oversized::COPIES;
use crate::resolved::{Selected, check_weight};
use crate::schema::{Field, Leaf};
use crate::{AnalysisError, ExecContext, JoinError};

#[derive(Debug)]
pub struct Project {
    fields: Vec<Field>,
    sources: Vec<Source>,
    input_leaves: usize,
}

#[derive(Debug)]
enum Source {
    Leaves(Range<usize>),
    /// With a choice, the expression only says which column each row takes.
    Computed(Box<RowExpression>, Leaf, Option<Choice>),
}

struct Projecting<'a> {
    project: &'a Project,
    /// Half of the step's memory, for evaluating. The other half holds the values.
    context: ExecContext<'a>,
    /// The numbers from zero.
    in_order: Vec<u32>,
}

impl Project {
    pub fn resolve(columns: &[Named], input: &[Field]) -> Result<Project, AnalysisError> {
        let row = RowScope::new(input);
        // A choice need not be an expression that can be computed, so a constant keeps its place.
        let (mut others, mut choices, mut weight) = (columns.to_vec(), Vec::new(), 0);
        for column in &mut others {
            let chosen = ChosenColumn::resolve(column, &row)?;
            if let Some(chosen) = &chosen {
                column.expression = "0".into();
                weight += chosen.position.weight() * chosen.leaves.len();
                check_weight(weight)?;
            }
            choices.push(chosen);
        }
        let ((mut fields, selected), mut sources) = (row.scope.select(&others)?, Vec::new());
        for (at, (selected, chosen)) in selected.into_iter().zip(choices).enumerate() {
            let computed = |expression, field: &Field, choice| {
                let expression = row.expression(&columns[at].expression, expression);
                Source::Computed(expression.into(), field.leaves().remove(0), choice)
            };
            match (chosen, selected) {
                (Some(ChosenColumn { field, leaves, position }), _) => {
                    let numbers = computed_field(field.name(), position.data_type())?;
                    let source = |it| computed(position.clone(), &numbers, Some(it));
                    sources.extend(leaves.into_iter().map(source));
                    fields[at] = field;
                }
                (_, Selected::Column(it)) => {
                    sources.push(Source::Leaves(row.leaves_of(it..it + 1)))
                }
                (_, Selected::Computed(it)) => sources.push(computed(*it, &fields[at], None)),
            }
        }
        Ok(Project { fields, sources, input_leaves: row.leaves_of(0..input.len()).end })
    }

    fn computed(&self) -> impl Iterator<Item = (&RowExpression, &Leaf, Option<&Choice>)> {
        self.sources.iter().filter_map(|source| match source {
            Source::Leaves(_) => None,
            Source::Computed(expression, leaf, choice) => {
                Some((&**expression, leaf, choice.as_ref()))
            }
        })
    }
}

impl ResolvedStep for Project {
    fn fields(&self) -> &[Field] {
        &self.fields
    }

    fn weight(&self) -> usize {
        self.computed().map(|(expression, ..)| expression.weight()).sum()
    }

    fn keeps_every_row(&self) -> bool {
        true
    }

    fn passes_on(&self, leaf: usize) -> Option<usize> {
        let leaves = |source: &Source| match source {
            Source::Leaves(leaves) => leaves.clone(),
            Source::Computed(..) => usize::MAX - 1..usize::MAX,
        };
        self.sources.iter().flat_map(leaves).position(|it| it == leaf)
    }

    fn start<'a>(&'a self, context: StepContext<'a>) -> Result<Box<dyn Operator + 'a>, JoinError> {
        let context = ExecContext { memory_bytes: context.exec.memory_bytes / 2, ..context.exec };
        Ok(Box::new(Projecting { project: self, context, in_order: Vec::new() }))
    }
}

impl Operator for Projecting<'_> {
    fn push(&mut self, rows: &Rows<'_>, next: &mut Next<'_>) -> Result<(), JoinError> {
        let bytes = |(it, _, choice): (&RowExpression, _, Option<&Choice>)| {
            it.value_bytes_max(&it.operands(rows)) + choice.map_or(0, |it| it.value_bytes_max(rows))
        };
        let row_bytes: usize = self.project.computed().map(bytes).sum();
        rows.chunks(self.context.memory_bytes / (row_bytes + size_of::<u32>()))
            .try_for_each(|rows| self.project(&rows, next))
    }
}

impl Projecting<'_> {
    fn project(&mut self, rows: &Rows<'_>, next: &mut Next<'_>) -> Result<(), JoinError> {
        self.in_order.extend(self.in_order.len() as u32..rows.count as u32);
        let (mut computed, mut value_bytes) = (Vec::new(), 0);
        for (expression, leaf, choice) in self.project.computed() {
            let (operands, mut column) = (expression.operands(rows), Column::new(leaf.kind()));
            let repeats = if choice.is_none() { Repeats::find(&operands) } else { None };
            let distinct = repeats.as_ref().map(|it| operands.taken(&it.firsts));
            let operands = distinct.as_ref().map_or(operands, |it| it.rows());
            column.values.words.reserve_exact(operands.count);
            column.nulls.reserve_exact(operands.count);
            let append = |values| append_array(&values, leaf, &mut column);
            expression.evaluate(&operands, self.context, append)?;
            if let Some(choice) = choice {
                column = choice.gather(rows, &column)?;
            }
            // Only a row that comes alone can exceed the budget, and then in all its columns together.
            if rows.count == 1 {
                value_bytes += column.values.string_bytes();
                admit(TextNeed { value_bytes, peak_bytes: COPIES * value_bytes })?;
            }
            computed.push((column, repeats.map(|it| it.numbers)));
        }

        let (mut leaves, mut computed) = (Vec::new(), computed.iter());
        for source in &self.project.sources {
            match source {
                Source::Leaves(own) => leaves.extend(&rows.leaves[own.clone()]),
                Source::Computed(..) => leaves.push(computed.next().map(|(column, numbers)| {
                    let rows = numbers.as_deref().unwrap_or(&self.in_order[..rows.count]);
                    Selection { column, has_nulls: column.has_nulls(), rows }
                })),
            }
        }
        leaves.extend(&rows.leaves[self.project.input_leaves..]);
        next(&Rows { count: rows.count, leaves })
    }
}
