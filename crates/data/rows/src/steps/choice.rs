//! A column that has the value of one of some others in each row, such as the key of a full join. Unlike a
//! computed column, it keeps what those agree on beyond their SQL type: a zone, a unit or an extension type.

use lazyjoin_model::Named;
use lazyjoin_predicate::{Expression, Syntax};

use super::{RowScope, Rows};
use crate::column::{Column, Kind};
use crate::schema::Field;

#[derive(Debug)]
pub struct Choice {
    leaves: Vec<usize>,
    kind: Kind,
}

impl Choice {
    /// Also returns the column's field, and the expression for the `positions` of [`Choice::gather`].
    /// It is `None` unless the expression is a choice among flat columns that are stored alike.
    pub fn resolve(column: &Named, row: &RowScope<'_>) -> Option<(Choice, Field, Expression)> {
        let syntax = Syntax::parse(&column.expression).ok()?;
        let (names, position) = syntax.as_choice()?;
        let columns: Vec<_> = names.iter().map(|it| row.column(it).ok()).collect::<Option<_>>()?;
        let (first, others) = columns.split_first()?;
        let field = others.iter().try_fold(first.0.clone(), |all, it| all.unify(it.0))?;
        let [leaf] = &field.leaves()[..] else { return None };
        // In Spark, what is chosen from `CHAR`s is plain text.
        if leaf.is_nested()
            || leaf.char_length.is_some()
            || !columns.iter().all(|it| it.0.leaves()[0].is_encoded_like(leaf))
        {
            return None;
        }
        let choice =
            Choice { leaves: columns.iter().map(|it| it.1.start).collect(), kind: leaf.kind() };
        let field = field.with(&column.name, true).with_renamed_references(|_| None).rewritten();
        Some((choice, field, Expression::of(&position, row.scope.types()).ok()?))
    }

    pub fn value_bytes_max(&self, rows: &Rows<'_>) -> usize {
        let leaves = self.leaves.iter().map(|&at| rows.leaves[at]).collect();
        Rows { count: rows.count, leaves }.row_bytes_max()
    }

    /// For each row, `positions` says which of the columns it takes.
    pub fn gather(&self, rows: &Rows<'_>, positions: &Column) -> Column {
        let mut chosen = Column::new(self.kind);
        for (row, &position) in positions.values.words.iter().enumerate() {
            match rows.leaves[self.leaves[position as usize]] {
                Some(source) => chosen.push_from(source.column, source.rows[row] as usize),
                None => chosen.push_null(),
            }
        }
        chosen
    }
}
