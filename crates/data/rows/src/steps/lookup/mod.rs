//! `Step::Lookup`: a join with a small table, of which the worker holds all rows for all its tasks.
//!
//! It is resolved as an inner join of the step's input with that table. So its keys mean exactly what a
//! join's do, and it makes no difference to a query which of the two it gets.

mod keys;
mod probe;
mod table;

use std::sync::OnceLock;

use lazyjoin_model::{JoinSpec, JoinType, Lookup, Named, PartitionValues, Side, Sides};

use super::{Operator, ResolvedStep, RowCondition, RowScope, StepContext};
use crate::resolved::ResultLeaf;
use crate::schema::{self, Field};
use crate::{AnalysisError, JoinError, ResolvedJoin};
use keys::RowKey;
use probe::Probing;
pub use table::LookupRows;
use table::LookupTable;

#[derive(Debug)]
pub struct ResolvedLookup {
    /// See [`Lookup::table`].
    pub position: u32,
    join: ResolvedJoin,
    how: JoinType,
    keys: Vec<RowKey>,
    condition: Option<RowCondition>,
    /// For each leaf of [`Lookup::columns`], the column of the table's rows that has it.
    columns: Vec<usize>,
    input_leaves: usize,
    fields: Vec<Field>,
    table: OnceLock<LookupTable>,
}

impl ResolvedLookup {
    pub(crate) fn resolve(lookup: &Lookup, input: &[Field]) -> Result<Self, AnalysisError> {
        if lookup.how.keeps_unmatched(Side::Right) {
            return Err(AnalysisError::Unsupported("a right or full join as a lookup"));
        }
        let mut spec = JoinSpec::new(lookup.on.clone(), JoinType::Inner);
        let mut right = lookup.columns.clone();
        // A join must have some column.
        right.extend(right.is_empty().then(|| Named { name: "0".into(), expression: "0".into() }));
        spec.steps.columns = Some(Sides { left: Vec::new(), right });
        spec.predicates.right = lookup.predicate.clone();
        let table = schema::decode(&lookup.schema)?;
        let join = ResolvedJoin::of_fields(Sides { left: input, right: &table }, &spec)?;

        let added = join.result()[..lookup.columns.len()].iter().cloned();
        let pad = |it: Field| if lookup.how == JoinType::Left { it.null_padded() } else { it };
        let mut fields = Vec::from_iter(input.iter().cloned().chain(added.map(pad)));
        let pair = RowScope::new(&fields);
        let condition = lookup.condition.as_ref().map(|it| pair.condition(it)).transpose()?;
        let added_leaves = pair.leaves_of(input.len()..fields.len());
        let columns = join.result_leaves()[..added_leaves.len()].iter().map(|leaf| match *leaf {
            ResultLeaf::Key(at) | ResultLeaf::Payload(_, at) => at,
            _ => unreachable!("an inner join takes its columns as they are shipped"),
        });

        let row = RowScope::new(input);
        let keys = join.shipped(Side::Left).iter().map(|key| RowKey::new(key, &row));
        if !lookup.how.emits_pairs() {
            fields.truncate(input.len());
        }
        Ok(ResolvedLookup {
            position: lookup.table,
            how: lookup.how,
            keys: keys.collect::<Result<_, AnalysisError>>()?,
            condition,
            columns: columns.collect(),
            input_leaves: added_leaves.start,
            fields,
            table: OnceLock::new(),
            join,
        })
    }

    /// Its table is on the right.
    pub(crate) fn join(&self) -> &ResolvedJoin {
        &self.join
    }

    pub(crate) fn into_join(self) -> ResolvedJoin {
        self.join
    }

    /// The position of each key that is a leaf of its input, and that leaf.
    pub(crate) fn leaf_keys(&self) -> impl Iterator<Item = (usize, usize)> {
        let leaf = |(at, key): (usize, &RowKey)| match *key {
            RowKey::Leaf(leaf) => Some((at, leaf)),
            RowKey::Computed(_) => None,
        };
        self.keys.iter().enumerate().filter_map(leaf)
    }

    pub fn is_loaded(&self) -> bool {
        self.table.get().is_some()
    }

    /// What its table takes, once that is loaded.
    pub fn memory_bytes(&self) -> usize {
        self.table.get().map_or(0, |table| table.memory_bytes)
    }

    /// See [`ResolvedJoin::rules_out`].
    pub fn rules_out(&self) -> impl FnMut(&PartitionValues) -> bool {
        self.join.rules_out(Side::Right)
    }
}

impl ResolvedStep for ResolvedLookup {
    fn fields(&self) -> &[Field] {
        &self.fields
    }

    fn weight(&self) -> usize {
        let shipped = Side::BOTH.into_iter().flat_map(|side| self.join.shipped(side));
        let computed = shipped.flat_map(|it| &it.computed).map(|it| it.expression.weight());
        let filter = self.join.condition(Side::Right).map(|it| it.predicate.weight());
        computed.chain(filter).chain(self.condition.as_ref().map(RowCondition::weight)).sum()
    }

    fn passes_on(&self, leaf: usize) -> Option<usize> {
        Some(leaf)
    }

    fn keeps_every_row(&self) -> bool {
        self.how == JoinType::Left
    }

    fn as_lookup(&self) -> Option<&ResolvedLookup> {
        Some(self)
    }

    fn start<'a>(&'a self, context: StepContext<'a>) -> Result<Box<dyn Operator + 'a>, JoinError> {
        let table = self.table.get().expect("a lookup is loaded before any task runs");
        Ok(Box::new(Probing::new(self, table, context.exec)))
    }
}
