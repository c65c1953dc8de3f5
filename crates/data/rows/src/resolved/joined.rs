//! The *joined row*, which is the result unless steps follow: its columns, and what each side ships
//! for them.

use std::collections::HashMap;
use std::ops::Range;

use lazyjoin_model::{JoinType, Named, Side, Sides};

use super::keys::Key;
use super::layout::{self, Output, Role};
use super::{AnalysisError, ResultLeaf, Scope, Selected, Shipped};
use crate::input::Conversion;
use crate::schema::{self, Field, Widening};

pub struct JoinedRow {
    pub shipped: Sides<Vec<Shipped>>,
    shipped_leaves: Sides<usize>,
    pub fields: Vec<Field>,
    /// Where each of their leaves comes from, and which of them hold a key.
    pub leaves: Vec<ResultLeaf>,
    pub keys: Vec<usize>,
    /// Each side's `Steps::columns`, with the columns of its batches that hold each.
    pub sides: Sides<Vec<(Field, Range<usize>)>>,
}

impl JoinedRow {
    /// The row of `JOIN ... USING`, in which a pair of key columns is one column.
    pub fn merged(outputs: &[Output<'_>], keys: &[Key], how: JoinType) -> JoinedRow {
        let mut row = JoinedRow::shipping(keys);
        for output in outputs {
            match output.role {
                Role::Key(at, field) => {
                    let kept = field.with(&output.name, field.is_nullable());
                    row.fields.push(kept.with_renamed_references(|_| None).rewritten());
                    row.keys.extend((!field.is_nested()).then_some(row.leaves.len()));
                    let mut ship = |side, it: &Sides<Shipped>| row.ship(side, it[side].clone());
                    let leaves = match (&keys[at].shown, schema::key_source(how)) {
                        (None, _) => vec![ResultLeaf::Key(at)],
                        (Some(it), Some(side)) => {
                            ship(side, it).map(|at| ResultLeaf::Payload(side, at)).collect()
                        }
                        (Some(it), None) => {
                            let pairs = ship(Side::Left, it).zip(ship(Side::Right, it));
                            pairs
                                .map(|(left, right)| ResultLeaf::Coalesced(Sides { left, right }))
                                .collect()
                        }
                    };
                    row.leaves.extend(leaves);
                }
                Role::Payload(side, field) => {
                    let kept = field.with(&output.name, field.is_nullable());
                    let kept =
                        kept.with_renamed_references(|name| layout::renamed(outputs, side, name));
                    let leaves = row.ship(side, Shipped::whole(field));
                    row.push(side, kept, leaves, how);
                }
            }
        }
        row
    }

    /// The row of `JOIN ... ON`, which has the `columns` of the left side and then those of the right.
    pub fn of_columns(
        columns: &Sides<Vec<Named>>,
        tables: &Sides<Scope<'_>>,
        keys: &[Key],
        how: JoinType,
    ) -> Result<JoinedRow, AnalysisError> {
        let mut row = JoinedRow::shipping(keys);
        for side in Side::BOTH {
            let table = &tables[side];
            let own_keys = keys.iter().map(|key| &key.shipped[side]).enumerate();
            let mut known: HashMap<_, _> = own_keys
                .filter(|(_, key)| key.is_unchanged())
                .map(|(at, key)| (key.source.name(), at..at + 1))
                .collect();
            let (fields, selected) = table.select(&columns[side])?;
            for ((field, selected), named) in fields.into_iter().zip(selected).zip(&columns[side]) {
                let leaves = match selected {
                    Selected::Column(at) => known
                        .entry(table.fields[at].name())
                        .or_insert_with(|| row.ship(side, Shipped::whole(&table.fields[at])))
                        .clone(),
                    Selected::Computed(it) => {
                        row.ship(side, table.computed(("column", &named.expression), *it, &field))
                    }
                };
                row.sides[side].push((field.clone(), leaves.clone()));
                if side == Side::Right && !how.emits_pairs() {
                    continue;
                }
                // Where it is never padded, it is the key of whichever side the writer has less work with.
                if leaves.start < keys.len() && !how.keeps_unmatched(side.other()) {
                    row.keys.push(row.leaves.len());
                    row.leaves.push(ResultLeaf::Key(leaves.start));
                    row.fields.push(field);
                } else {
                    row.push(side, field, leaves, how);
                }
            }
        }
        super::steps::check_distinct(&row.fields).map(|()| row)
    }

    fn shipping(keys: &[Key]) -> JoinedRow {
        let shipped =
            Sides::from_fn(|side| keys.iter().map(|it| it.shipped[side].clone()).collect());
        let shipped_leaves = Sides::from_fn(|_| keys.len());
        let (fields, leaves, keys, sides) = Default::default();
        JoinedRow { shipped, shipped_leaves, fields, leaves, keys, sides }
    }

    fn ship(&mut self, side: Side, column: Shipped) -> Range<usize> {
        let first = self.shipped_leaves[side];
        self.shipped_leaves[side] += column.leaves.len();
        self.shipped[side].push(column);
        first..self.shipped_leaves[side]
    }

    fn push(&mut self, side: Side, field: Field, leaves: Range<usize>, how: JoinType) {
        let is_padded = how.keeps_unmatched(side.other());
        self.fields.push(if is_padded { field.null_padded() } else { field }.rewritten());
        self.leaves.extend(leaves.map(|at| ResultLeaf::Payload(side, at)));
    }
}

impl Shipped {
    /// Whether a key travels as the very values of its column.
    pub(super) fn is_unchanged(&self) -> bool {
        let (own, shipped) = (&self.source.leaves()[0], &self.leaves[0]);
        self.computed.is_none()
            && !own.is_nested()
            && own.kind() == shipped.kind()
            && Conversion::between(own, own, shipped, None, Widening::None, self.cast).is_none()
    }
}
