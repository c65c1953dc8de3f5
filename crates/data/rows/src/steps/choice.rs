//! A column that has the value of one of some others in each row, such as the key of a full join. Unlike a
//! computed column, it keeps what those agree on beyond their SQL type: a zone, a unit or an extension type.
//! It may also be a struct, a list or a map.
//!
//! A choice that *assigns* has the type of its first column, and converts the others to that as a table's writer would.

use std::ops::Range;
use std::sync::Arc;

use lazyjoin_model::Named;
use lazyjoin_predicate::{ChoiceKind, ChoiceSyntax, Expression, PredicateError, Syntax};

use super::{RowScope, Rows};
use crate::column::{Column, Kind};
use crate::layout::Conformer;
use crate::output::Selection;
use crate::resolved::unusable;
use crate::schema::{Assignment, Field, LayoutError, Leaf, Recoding};
use crate::{AnalysisError, JoinError};

/// One leaf of such a column.
#[derive(Debug)]
pub struct Choice {
    /// One for each of the columns.
    sources: Vec<Source>,
    kind: Kind,
}

enum Source {
    /// A leaf, with what its entries need to become this one's.
    Stored(usize, Option<Recoding>),
    /// The leaves of a column, and this one's place among those that they are converted to.
    Converted(Range<usize>, Arc<Conformer>, usize),
}

impl std::fmt::Debug for Source {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.leaves().fmt(f)
    }
}

type Columns<'a> = [(&'a Field, Range<usize>)];

pub struct ChosenColumn {
    pub field: Field,
    pub leaves: Vec<Choice>,
    /// It computes the `positions` of [`Choice::gather`].
    pub position: Expression,
}

impl ChosenColumn {
    /// Returns `None` if the expression is no choice, or one among flat columns that must be computed.
    pub fn resolve(column: &Named, row: &RowScope<'_>) -> Result<Option<Self>, AnalysisError> {
        let text = &column.expression;
        let syntax = Syntax::parse(text).map_err(unusable(text))?;
        let Some(ChoiceSyntax { columns, position, kind }) = syntax.as_choice() else {
            return Ok(None);
        };
        let columns: Vec<_> = columns.iter().map(|it| row.column(it)).collect::<Result<_, _>>()?;
        let chosen = match kind {
            ChoiceKind::Assigned => {
                let why = |error: LayoutError| PredicateError::Types(error.to_string());
                Some(assigned(&column.name, &columns).map_err(why))
            }
            _ => alike(&columns, kind == ChoiceKind::InMicroseconds),
        };
        let Some((field, leaves)) = chosen.transpose().map_err(unusable(&column.name))? else {
            return Ok(None);
        };
        Ok(Some(ChosenColumn {
            leaves,
            field: field.with(&column.name, true).rewritten(),
            position: Expression::of(&position, row.scope.types()).map_err(unusable(text))?,
        }))
    }
}

fn alike(columns: &Columns, is_cut: bool) -> Option<Result<(Field, Vec<Choice>), PredicateError>> {
    let ((first, _), others) = columns.split_first()?;
    let sources = Vec::from_iter(columns.iter().map(|it| it.0.leaves()));
    // In Spark, what is chosen from `CHAR`s is plain text.
    let is_as_stored = |leaf: &Leaf| {
        leaf.char_length.is_none() && sources.iter().all(|it| it[0].is_encoded_like(leaf))
    };
    let field = match others.iter().try_fold(Field::clone(first), |all, it| all.unify(it.0)) {
        Some(field) if field.is_nested() || is_as_stored(&field.leaves()[0]) => field,
        None if first.is_nested() => {
            let why = "the nested keys of a full join need the same types";
            return Some(Err(PredicateError::Types(why.into())));
        }
        _ => return None,
    };
    let choice = |(at, leaf): (usize, &Leaf)| {
        let source = |((_, leaves), own): (&(_, Range<usize>), &Vec<Leaf>)| {
            Source::Stored(leaves.start + at, Recoding::of(&own[at], leaf, is_cut))
        };
        Choice { sources: columns.iter().zip(&sources).map(source).collect(), kind: leaf.kind() }
    };
    let leaves = field.leaves().iter().enumerate().map(choice).collect();
    Some(Ok((field.with_renamed_references(|_| None), leaves)))
}

/// With no columns, it has only nulls of no type.
fn assigned(name: &str, columns: &Columns) -> Result<(Field, Vec<Choice>), LayoutError> {
    let mut field = columns.first().map_or_else(Field::untyped, |it| it.0.clone()).with(name, true);
    for (source, _) in columns.iter().skip(1) {
        field = Assignment::new(&field, Some(source))?.written;
    }
    let leaves = field.leaves();
    let mut choices =
        Vec::from_iter(leaves.iter().map(|it| Choice { sources: Vec::new(), kind: it.kind() }));
    for (number, (source, own)) in columns.iter().enumerate() {
        let is_stored = number == 0 || source.is_stored_as(&field);
        let conformer =
            Arc::new(Conformer::new(std::slice::from_ref(&field), &[source.with(name, true)])?);
        let stored = source.leaves();
        for (at, choice) in choices.iter_mut().enumerate() {
            choice.sources.push(match is_stored {
                true => {
                    Source::Stored(own.start + at, Recoding::of(&stored[at], &leaves[at], false))
                }
                false => Source::Converted(own.clone(), conformer.clone(), at),
            });
        }
    }
    Ok((field, choices))
}

impl Choice {
    pub fn value_bytes_max(&self, rows: &Rows<'_>) -> usize {
        let leaves =
            self.sources.iter().flat_map(Source::leaves).map(|at| rows.leaves[at]).collect();
        Rows { count: rows.count, leaves }.row_bytes_max()
    }

    /// For each row, `positions` says which of the columns it takes. It is null if there is no such column.
    pub fn gather(&self, rows: &Rows<'_>, positions: &Column) -> Result<Column, JoinError> {
        let positions = &positions.values.words;
        let converted = self
            .sources
            .iter()
            .zip(0..)
            .map(|(it, at)| Ok((self.convert(it, rows, positions, at)?, 0)));
        let mut converted = converted.collect::<Result<Vec<_>, JoinError>>()?;
        let mut chosen = Column::new(self.kind);
        for (row, &position) in positions.iter().enumerate() {
            match self.sources.get(position as usize) {
                Some(Source::Converted(..)) => {
                    let (column, next) = &mut converted[position as usize];
                    chosen.push_from(column, *next);
                    *next += 1;
                }
                Some(Source::Stored(leaf, recoding)) if let Some(source) = rows.leaves[*leaf] => {
                    let (column, row) = (source.column, source.rows[row] as usize);
                    match recoding {
                        Some(recoding) if !column.nulls[row] => {
                            let entries = column.values.bytes(column.values.words[row]);
                            chosen.values.push_bytes(&recoding.apply(entries));
                            chosen.nulls.push(false);
                        }
                        _ => chosen.push_from(column, row),
                    }
                }
                _ => chosen.push_null(),
            }
        }
        Ok(chosen)
    }

    /// Only the rows that take the source at `own`, since another's value need not fit.
    fn convert(
        &self,
        source: &Source,
        rows: &Rows<'_>,
        positions: &[u64],
        own: u64,
    ) -> Result<Column, JoinError> {
        let mut out = Column::new(self.kind);
        let Source::Converted(leaves, conformer, leaf) = source else { return Ok(out) };
        let taken = Vec::from_iter((0..rows.count).filter(|&row| positions[row] == own));
        let leaves = &rows.leaves[leaves.clone()];
        let numbers = |it: &Option<Selection>| {
            it.map(|it| Vec::from_iter(taken.iter().map(|&row| it.rows[row])))
        };
        let numbers = Vec::from_iter(leaves.iter().map(numbers));
        let selections = leaves
            .iter()
            .zip(&numbers)
            .map(|(it, rows)| Some(Selection { rows: rows.as_ref()?, ..(*it)? }));
        let conformed = conformer.apply_to(*leaf, &Vec::from_iter(selections), taken.len())?;
        match conformed.leaf(0) {
            Some(it) => it.rows.iter().for_each(|&row| out.push_from(it.column, row as usize)),
            None => taken.iter().for_each(|_| out.push_null()),
        }
        Ok(out)
    }
}

impl Source {
    fn leaves(&self) -> Range<usize> {
        match self {
            Source::Stored(leaf, _) => *leaf..leaf + 1,
            Source::Converted(leaves, ..) => leaves.clone(),
        }
    }
}
