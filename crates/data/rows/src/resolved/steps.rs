//! Resolves what a query adds to a join: lists of named expressions, and the steps after it.

use std::collections::HashSet;

use lazyjoin_model::{Named, Schema, Side, Step};
use lazyjoin_predicate::{Expression, PredicateError, Syntax, Unresolved, excerpt};

use super::{AnalysisError, ResolvedJoin, Scope};
use crate::schema::{self, Field};
use crate::steps::{self, ResolvedLookup, ResolvedStep, computed_field};

/// The limit on the weights of one list of columns, and on those of all steps after a join. A short text can
/// stand for a long literal or a large pattern, so the limits on each expression are not enough.
const WEIGHT_MAX: usize = 1 << 16;

/// What the expression of a [`Named`] turns out to be.
pub(crate) enum Selected {
    /// Only the name of the column at this position.
    Column(usize),
    Computed(Box<Expression>),
}

/// Resolves each step against what the one before it yields.
pub fn resolve_after<'s>(
    after: impl Iterator<Item = &'s Step>,
    joined: &[Field],
) -> Result<Vec<Box<dyn ResolvedStep>>, AnalysisError> {
    let mut resolved: Vec<Box<dyn ResolvedStep>> = Vec::new();
    for step in after {
        let step = steps::resolve(step, resolved.last().map_or(joined, |it| it.fields()))?;
        check_distinct(step.fields())?;
        resolved.push(step);
        check_weight(resolved.iter().map(|it| it.weight()).sum())?;
    }
    Ok(resolved)
}

pub fn check_weight(total: usize) -> Result<(), AnalysisError> {
    if total <= WEIGHT_MAX { Ok(()) } else { Err(AnalysisError::TooManyOperations) }
}

pub fn check_distinct(fields: &[Field]) -> Result<(), AnalysisError> {
    let mut seen = HashSet::new();
    match fields.iter().find(|it| !seen.insert(it.name())) {
        Some(field) => Err(AnalysisError::NamedTwice { column: field.name().to_owned() }),
        None => Ok(()),
    }
}

pub(crate) fn unusable(text: &str) -> impl Fn(PredicateError) -> AnalysisError {
    move |error| AnalysisError::Expression { text: excerpt(text), error }
}

impl ResolvedJoin {
    /// The schema of the joined row, and then that of what each step after it yields.
    pub fn step_schemas(&self) -> Vec<Schema> {
        let all = [&self.0.joined[..]].into_iter().chain(self.steps().iter().map(|it| it.fields()));
        all.map(|fields| schema::encode(fields).expect("resolved columns are valid")).collect()
    }

    /// Each must be loaded before a task runs.
    pub fn lookups(&self) -> impl Iterator<Item = &ResolvedLookup> {
        self.steps().iter().filter_map(|step| step.as_lookup())
    }

    /// Any so many rows of each split of this side will do, if each leads to a row for a `LIMIT` with no order.
    pub(crate) fn rows_wanted(&self, side: Side) -> Option<u64> {
        let is_plain = self.is_keyless() && self.firsts(side).is_none() && self.stage().is_none();
        self.steps().iter().find(|it| !it.keeps_every_row()).filter(|_| is_plain)?.rows_wanted()
    }

    pub(crate) fn steps(&self) -> &[Box<dyn ResolvedStep>] {
        &self.0.steps
    }
}

impl Scope<'_> {
    pub fn position(&self, name: &str) -> Result<usize, AnalysisError> {
        let error = |why| match why {
            Unresolved::Missing => PredicateError::MissingColumn {
                column: excerpt(name),
                existing: self.names.all().to_vec(),
            },
            Unresolved::Ambiguous(candidates) => {
                PredicateError::AmbiguousName { name: excerpt(name), candidates }
            }
        };
        self.names.resolve(name).map_err(error).map_err(unusable(name))
    }

    /// The field of each of `columns`, and where its values come from.
    pub fn select(&self, columns: &[Named]) -> Result<(Vec<Field>, Vec<Selected>), AnalysisError> {
        let select = |Named { expression: text, .. }: &Named| {
            let syntax = Syntax::parse(text).map_err(unusable(text))?;
            match syntax.as_column() {
                Some(name) => self.position(name).map(Selected::Column),
                None => Expression::of(&syntax, self.types())
                    .map(|it| Selected::Computed(it.coded().into()))
                    .map_err(unusable(text)),
            }
        };
        let (mut selected, mut weight) = (Vec::new(), 0);
        for column in columns {
            selected.push(select(column)?);
            if let Some(Selected::Computed(expression)) = selected.last() {
                weight += expression.weight();
                check_weight(weight)?;
            }
        }
        let renamed = |name: &str| {
            let is_it =
                |it: &_| matches!(*it, Selected::Column(at) if self.fields[at].name() == name);
            selected.iter().position(is_it).map(|at| columns[at].name.clone())
        };
        let field = |(selected, Named { name, .. }): (&Selected, &Named)| match selected {
            &Selected::Column(at) => {
                let kept = self.fields[at].with(name, self.fields[at].is_nullable());
                Ok(kept.with_renamed_references(renamed).rewritten())
            }
            Selected::Computed(expression) => computed_field(name, expression.data_type())
                .map(|it| it.remembering([expression.unit()])),
        };
        Ok((selected.iter().zip(columns).map(field).collect::<Result<_, _>>()?, selected))
    }
}
