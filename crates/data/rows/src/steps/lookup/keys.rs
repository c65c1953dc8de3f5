//! Makes the keys of rows that are in memory, exactly as a scan would make them from a file.

use crate::column::{Column, Kind, short};
use crate::input::{Conversion, Unfit};
use crate::layout::NestedKey;
use crate::output::Selection;
use crate::resolved::Shipped;
use crate::schema::Widening;
use crate::steps::{RowExpression, RowScope, Rows};
use crate::{AnalysisError, ExecContext, JoinError};

#[derive(Debug)]
pub enum RowKey {
    Leaf(usize),
    Computed(Box<RowExpression>),
}

impl RowKey {
    pub fn new(key: &Shipped, row: &RowScope<'_>) -> Result<RowKey, AnalysisError> {
        Ok(match &key.computed {
            None => RowKey::Leaf(row.column(key.source.name())?.1.start + key.first_leaf),
            Some(it) => RowKey::Computed(row.expression(&it.text, it.expression.clone()).into()),
        })
    }

    /// The same rows, with only the leaves that it reads.
    pub fn operands<'a>(&self, rows: &Rows<'a>) -> Rows<'a> {
        match self {
            &RowKey::Leaf(at) => Rows { count: rows.count, leaves: vec![rows.leaves[at]] },
            RowKey::Computed(expression) => expression.operands(rows),
        }
    }

    /// An upper bound on the memory for making one row's key.
    pub fn bytes_max(&self, rows: &Rows<'_>) -> usize {
        match self {
            RowKey::Leaf(_) => 2 * self.operands(rows).row_bytes_max(),
            RowKey::Computed(expression) => expression.value_bytes_max(&self.operands(rows)),
        }
    }

    /// `key` is the one that it was made for.
    pub fn column(
        &self,
        key: &Shipped,
        rows: &Rows<'_>,
        context: ExecContext<'_>,
    ) -> Result<Column, JoinError> {
        let (leaf, operands) = (&key.leaves[0], self.operands(rows));
        let mut out = Column::new(leaf.kind());
        match (self, &operands.leaves[..]) {
            (RowKey::Computed(expression), _) => {
                let computed = key.computed.as_ref().expect("it was made for this key");
                let of_key = |error| match error {
                    JoinError::Unfit(why) if why.starts_with('`') => {
                        JoinError::Unfit(format!("the key {why}"))
                    }
                    error => error,
                };
                let store = |it| computed.store(&it, &mut out);
                expression.evaluate(&operands, context, store).map_err(of_key)?
            }
            (_, &[Some(stored)]) => {
                let unfit = |why| JoinError::Unfit(format!("column `{}` {why}", key.source.name()));
                out = as_shipped(stored, key).map_err(unfit)?
            }
            _ => (0..rows.count).for_each(|_| out.push_null()),
        }
        Ok(out)
    }
}

/// A value that the common type cannot hold may become null, and so match nothing.
fn as_shipped(stored: Selection<'_>, key: &Shipped) -> Result<Column, Unfit> {
    let (own, leaf) = (key.source.leaves().swap_remove(key.first_leaf), &key.leaves[0]);
    let conversion = Conversion::between(&own, &own, leaf, None, Widening::None, key.cast);
    if own.is_nested() {
        return NestedKey::new(own, leaf, conversion).apply(stored, leaf).ok_or(Unfit::Range);
    }
    let (mut own, mut out) = (gather(stored), Column::new(leaf.kind()));
    let Some(conversion) = conversion else { return Ok(own) };
    own.values.words = own.present_among(own.len());
    let dropped = conversion.apply(&own.values, &mut out.values)?;
    let present = Vec::from_iter((0..own.len()).filter(|&row| !own.nulls[row]));
    out.nulls = own.nulls;
    out.spread(0);
    dropped.into_iter().for_each(|at| out.nulls[present[at]] = true);
    Ok(out)
}

fn gather(Selection { column, rows, .. }: Selection<'_>) -> Column {
    let mut out = Column::new(column.values.kind);
    out.nulls.extend(rows.iter().map(|&row| column.nulls[row as usize]));
    out.values.words.extend(rows.iter().map(|&row| column.values.words[row as usize]));
    if column.values.kind == Kind::Bytes {
        short::append_all(&column.values.data, &mut out.values.words, &mut out.values.data);
    }
    out
}
