//! Finds the big table's columns in a refreshed result, so that its rows can be joined again from there.
//!
//! Every column that the big side ships must be stored exactly as it was shipped. What is not known to be is
//! refused, since a wrong value would be written back, and would last.

use lazyjoin_model::{Layout, Schema, Side};
use lazyjoin_predicate::Names;

use super::stage::is_partition;
use super::{Parts, ResolvedJoin, ResultLeaf, Shipped};
use crate::schema::{self, Field, Leaf, Number, Physical};

impl ResolvedJoin {
    /// Whether the files of a result, whose table has this schema, give back all that `big` ships.
    /// `layout` is `None` for one of the cluster's own tables, which stores every column as it comes.
    pub fn is_given_back(&self, big: Side, table: &Schema, layout: Option<&Layout>) -> bool {
        let Some(columns) = self.0.given_back(big, table) else { return false };
        let Some(layout) = layout else { return true };
        self.keys_survive(layout) && columns.iter().all(|it| survives(it, layout))
    }

    /// The same, for only the flat column that is at this position in `big`'s batches.
    pub(super) fn is_column_given_back(
        &self,
        big: Side,
        column: usize,
        table: &Schema,
        layout: Option<&Layout>,
    ) -> bool {
        let found = self.0.column_given_back(big, column, table);
        found.is_some_and(|it| layout.is_none_or(|layout| survives(&it, layout)))
    }
}

fn survives(
    (written, Shipped { source: stored, .. }): &(&Field, Shipped),
    layout: &Layout,
) -> bool {
    let is_partition = is_partition(layout, stored);
    let is_whole = matches!(stored.leaves()[0].physical, Physical::Int32 | Physical::Int64);
    let is_same_type = written.is_annotated_like(stored) && stored.varchar_lengths()[0].is_none();
    !stored.is_nested()
        && (is_same_type || schema::is_stored_unaltered(written, stored))
        && (!is_partition || (is_whole && schema::is_stored_unaltered(written, stored)))
}

impl Parts {
    /// For each column that `big` ships, the result's column that has it, and how to read that in `table`.
    pub(super) fn given_back(&self, big: Side, table: &Schema) -> Option<Vec<(&Field, Shipped)>> {
        if self.matching.is_some() || self.firsts[big].is_some() {
            return None;
        }
        self.each_given_back(big, table, self.null_safe.len())?.into_iter().collect()
    }

    /// The same, for only the flat column that is at this position in `big`'s batches.
    pub(super) fn column_given_back(
        &self,
        big: Side,
        column: usize,
        table: &Schema,
    ) -> Option<(&Field, Shipped)> {
        let mut owners = self.shipped[big].iter().enumerate().flat_map(|(at, it)| {
            it.leaves.iter().map(move |leaf| Some(at).filter(|_| !leaf.is_nested()))
        });
        self.each_given_back(big, table, 0)?.swap_remove(owners.nth(column)??)
    }

    /// A column before `first_padded` counts only where the result has it as a key, which no lone row lacks.
    fn each_given_back(
        &self,
        big: Side,
        table: &Schema,
        first_padded: usize,
    ) -> Option<Vec<Option<(&Field, Shipped)>>> {
        let fields = schema::decode(table).ok()?;
        let names = Names::from_iter(fields.iter().map(Field::name));
        let owners =
            self.result.iter().flat_map(|it| (0..it.leaves().len()).map(move |at| (it, at)));
        let (owners, mut first_leaf) = (Vec::from_iter(owners), 0);
        let places = |leaf| {
            let is_it = move |joined: &ResultLeaf| match *joined {
                ResultLeaf::Key(key) => key == leaf,
                ResultLeaf::Payload(side, at) => (side, at) == (big, leaf) && leaf >= first_padded,
                ResultLeaf::Coalesced(_) | ResultLeaf::Class => false,
            };
            self.leaves_in_result(is_it).filter_map(|it| owners.get(it).copied())
        };
        let find = |shipped: &Shipped| {
            let leaves = first_leaf..first_leaf + shipped.leaves.len();
            first_leaf = leaves.end;
            // Both sides' columns may hold a key, each in its own type.
            places(leaves.clone().next()?).find_map(|(written, _)| {
                let stored = Shipped::whole(&fields[names.resolve(written.name()).ok()?]);
                let is_whole = leaves.clone().zip(0..).all(|(leaf, nth)| {
                    places(leaf).any(|(field, at)| std::ptr::eq(field, written) && at == nth)
                });
                let is_alike = |(one, other): (&Leaf, &Leaf)| {
                    one.is_encoded_like(other) && one.number != Some(Number::Int96)
                };
                let are_alike = |others: &[Leaf]| {
                    others.len() == stored.leaves.len()
                        && stored.leaves.iter().zip(others).all(is_alike)
                };
                (is_whole && are_alike(&shipped.leaves) && are_alike(&written.leaves()))
                    .then(|| (written, stored.clone()))
            })
        };
        Some(self.shipped[big].iter().map(find).collect())
    }
}
