//! A column that has the value of one of some others in each row, such as the key of a full join. Unlike a
//! computed column, it keeps what those agree on beyond their SQL type: a zone, a unit or an extension type.
//! It may also be a struct, a list or a map.

use lazyjoin_model::Named;
use lazyjoin_predicate::{ChoiceSyntax, Expression, PredicateError, Syntax};

use super::{RowScope, Rows};
use crate::AnalysisError;
use crate::column::{Column, Kind};
use crate::resolved::unusable;
use crate::schema::{Field, Leaf, Recoding};

/// One leaf of such a column.
#[derive(Debug)]
pub struct Choice {
    leaves: Vec<usize>,
    /// For each of the `leaves`, what its entries need to become this one's.
    recodings: Vec<Option<Recoding>>,
    kind: Kind,
}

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
        let Some(ChoiceSyntax { columns, position, is_cut }) = syntax.as_choice() else {
            return Ok(None);
        };
        let columns: Vec<_> = columns.iter().map(|it| row.column(it)).collect::<Result<_, _>>()?;
        let Some(((first, _), others)) = columns.split_first() else { return Ok(None) };
        let sources = Vec::from_iter(columns.iter().map(|it| it.0.leaves()));
        // In Spark, what is chosen from `CHAR`s is plain text.
        let is_as_stored = |leaf: &Leaf| {
            leaf.char_length.is_none() && sources.iter().all(|it| it[0].is_encoded_like(leaf))
        };
        let field = match others.iter().try_fold(Field::clone(first), |all, it| all.unify(it.0)) {
            Some(field) if field.is_nested() || is_as_stored(&field.leaves()[0]) => field,
            None if first.is_nested() => {
                let why = "the nested keys of a full join need the same types";
                return Err(unusable(&column.name)(PredicateError::Types(why.into())));
            }
            _ => return Ok(None),
        };
        let choice = |(at, leaf): (usize, &Leaf)| Choice {
            leaves: columns.iter().map(|it| it.1.start + at).collect(),
            recodings: sources.iter().map(|it| Recoding::of(&it[at], leaf, is_cut)).collect(),
            kind: leaf.kind(),
        };
        Ok(Some(ChosenColumn {
            leaves: field.leaves().iter().enumerate().map(choice).collect(),
            field: field.with(&column.name, true).with_renamed_references(|_| None).rewritten(),
            position: Expression::of(&position, row.scope.types()).map_err(unusable(text))?,
        }))
    }
}

impl Choice {
    pub fn value_bytes_max(&self, rows: &Rows<'_>) -> usize {
        let leaves = self.leaves.iter().map(|&at| rows.leaves[at]).collect();
        Rows { count: rows.count, leaves }.row_bytes_max()
    }

    /// For each row, `positions` says which of the columns it takes.
    pub fn gather(&self, rows: &Rows<'_>, positions: &Column) -> Column {
        let mut chosen = Column::new(self.kind);
        for (row, &position) in positions.values.words.iter().enumerate() {
            let Some(source) = rows.leaves[self.leaves[position as usize]] else {
                chosen.push_null();
                continue;
            };
            let (column, row) = (source.column, source.rows[row] as usize);
            match &self.recodings[position as usize] {
                Some(recoding) if !column.nulls[row] => {
                    let entries = column.values.bytes(column.values.words[row]);
                    chosen.values.push_bytes(&recoding.apply(entries));
                    chosen.nulls.push(false);
                }
                _ => chosen.push_from(column, row),
            }
        }
        chosen
    }
}
