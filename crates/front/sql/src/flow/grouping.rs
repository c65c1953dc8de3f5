//! Plans aggregates and row numbers, which need all rows of a group in one task.
//!
//! They happen in the flow's own tasks if its keys follow from the groups. Otherwise each task reduces
//! its rows as far as it can, and a further stage finishes.

use std::collections::BTreeSet;

use arrow_schema::DataType;
use lazyjoin_model::{AggregateMode, GroupingSets, JoinType, Side, Sides};

use super::joins::is_flat_key;
use super::lower::Planner;
use super::{
    Column, Exchange, Firsts, Flow, Input, Key, On, Operation, Scalar, Sets, Size, SortKey, Start,
    Value,
};
use crate::template::Template;

/// More keys spread the rows no better, and cost more to hash.
const KEYS_MAX: usize = 32;
/// A cautious guess.
const ROW_BYTES: u64 = 1 << 10;

impl Planner<'_> {
    pub(super) fn aggregate(
        &mut self,
        mut flow: Flow,
        groups: &[Column],
        mut values: Vec<Value>,
    ) -> Flow {
        let with = |value: &Value| distinct(groups.iter().chain(value.operands()));
        let Some(finer) = values.iter().find(|it| it.is_distinct).map(with) else {
            return self.aggregate_all(flow, distinct(groups), values);
        };
        let is_other = |it: &Value| it.is_distinct && with(it) != finer;
        let operands =
            distinct(values.iter().filter(|it| it.is_distinct).flat_map(Value::operands));
        // States take no filter, so they would count once for each repeat of their row.
        let may_repeat =
            operands.len() <= GroupingSets::COLUMNS_MAX && !values.iter().any(|it| it.from_state);
        if may_repeat && values.iter().any(is_other) {
            return self.aggregate_repeats(flow, groups, values, &operands);
        }
        // One set of distinct arguments is grouped by first. For any other, only one row of each value counts.
        while let Some(within) = values.iter().find(|it| is_other(it)).map(with) {
            let number;
            (flow, number) = self.numbered(flow, within.clone(), Vec::new());
            for value in values.iter_mut().filter(|it| it.is_distinct && with(it) == within) {
                (value.filter, value.is_distinct) =
                    (Some(self.is_first(&mut flow, &number, value.filter.as_ref())), false);
            }
        }
        let flow = self.aggregate_all(flow, finer, states(&values));
        self.aggregate_all(flow, distinct(groups), from_states(values))
    }

    /// Finds the distinct values of several sets of `operands` in one shuffle. Each row is repeated for each set,
    /// with nulls in the other operands, and the aggregates that are not distinct count only its first repeat.
    fn aggregate_repeats(
        &mut self,
        mut flow: Flow,
        groups: &[Column],
        mut values: Vec<Value>,
        operands: &[Column],
    ) -> Flow {
        let set_of = |value: &Value| {
            let lacking =
                operands.iter().enumerate().filter(|it| !value.operands().any(|own| own == it.1));
            lacking.map(|(at, _)| 1_u64 << at).sum()
        };
        let sets = Vec::from_iter(BTreeSet::from_iter(
            values.iter().filter(|it| it.is_distinct).map(set_of),
        ));
        let copies =
            Vec::from_iter(operands.iter().map(|it| self.new_column(&it.name, &it.data_type)));
        let (column, first) = (self.new_column("", &DataType::Int64), sets[0]);
        let finer = distinct(groups.iter().chain(&copies).chain([&column]));
        flow.columns.extend(finer.iter().cloned());
        let pairs = copies.iter().cloned().zip(operands.iter().cloned()).collect();
        flow.after.push(Operation::Sets(Sets { copies: pairs, sets, column: column.clone() }));

        let is_in = |set: u64, value: &Value| {
            let filter = value.filter.as_ref().map_or(Scalar::truth(true), Scalar::from);
            Scalar::call(Template::test(&format!("$0 = {set} AND $1")), [(&column).into(), filter])
        };
        for value in values.iter_mut().filter(|it| !it.is_distinct) {
            value.filter = Some(self.computed(&mut flow, is_in(first, value), ""));
        }
        flow = self.aggregate_all(flow, finer, states(&values));
        for value in values.iter_mut().filter(|it| it.is_distinct) {
            let set = set_of(value);
            for operand in value.arguments.iter_mut().chain(&mut value.filter) {
                *operand = copies[operands.binary_search(operand).expect("it has a copy")].clone();
            }
            value.filter = Some(self.computed(&mut flow, is_in(set, value), ""));
        }
        self.aggregate_all(flow, distinct(groups), from_states(values))
    }

    /// Also returns the column with each row's number.
    pub(super) fn numbered(
        &mut self,
        flow: Flow,
        within: Vec<Column>,
        order: Vec<SortKey>,
    ) -> (Flow, Column) {
        let number = self.new_column("", &DataType::Int64);
        (
            self.firsts(
                flow,
                Firsts { within, order, rows: u64::MAX, number: Some(number.clone()) },
            ),
            number,
        )
    }

    /// A column that is true if the row has the number 1, and passes the filter.
    pub(super) fn is_first(
        &mut self,
        flow: &mut Flow,
        number: &Column,
        filter: Option<&Column>,
    ) -> Column {
        let filter = filter.map_or(Scalar::truth(true), Scalar::from);
        self.computed(
            flow,
            Scalar::call(Template::test("$0 = 1 AND $1"), [number.into(), filter]),
            "",
        )
    }

    /// An aggregate in which every row counts.
    pub(super) fn aggregate_all(
        &self,
        mut flow: Flow,
        groups: Vec<Column>,
        values: Vec<Value>,
    ) -> Flow {
        if values.is_empty() && flow.is_scan() {
            // A scan drops duplicates by itself then, and a join on these columns can share the exchange.
            return self
                .firsts(flow, Firsts { within: groups, order: Vec::new(), rows: 1, number: None });
        }
        flow.columns
            .extend(values.iter().flat_map(|it| it.states.iter().chain([&it.column])).cloned());
        let (mode, values) = if self.keeps_whole(&mut flow, &groups) {
            (AggregateMode::Whole, values)
        } else {
            let partial = values.iter().map(|it| Value { to_state: true, ..it.clone() });
            let partial =
                Operation::Aggregate(AggregateMode::Partial, groups.clone(), partial.collect());
            flow = gather(Input { scan: flow.staged_after(partial), firsts: None }, &groups);
            (
                AggregateMode::Final,
                values.into_iter().map(|it| Value { from_state: true, ..it }).collect(),
            )
        };
        if groups.is_empty() {
            flow.size = Size { bytes: ROW_BYTES, is_bound: true };
        }
        flow.after.push(Operation::Aggregate(mode, groups, values));
        flow
    }

    pub(super) fn firsts(&self, mut flow: Flow, firsts: Firsts) -> Flow {
        let firsts = Firsts { within: distinct(&firsts.within), ..firsts };
        if firsts.within.is_empty() && firsts.order.is_empty() {
            self.thin_for_limit(&mut flow, firsts.rows);
        }
        let (within, bytes) = (firsts.within.clone(), firsts.rows.saturating_mul(ROW_BYTES));
        if self.keeps_whole(&mut flow, &within) {
            flow.columns.extend(firsts.number.clone());
            flow.after.push(Operation::Firsts(firsts));
        } else {
            // A scan's rows go straight to the exchange, unless one task would then get them all.
            let has_key = within.iter().any(|it| is_flat_key(&it.data_type));
            if (flow.has_open_parts() || !(flow.is_scan() && has_key)) && firsts.rows < u64::MAX {
                flow =
                    flow.staged_after(Operation::Firsts(Firsts { number: None, ..firsts.clone() }));
            }
            flow = gather(Input { scan: flow.into_scan(), firsts: Some(firsts) }, &within);
        }
        if within.is_empty() && bytes < flow.size.bytes {
            flow.size = Size { bytes, is_bound: true };
        }
        flow
    }

    /// The same rows, with all those of a group in one task.
    pub(super) fn whole(&self, mut flow: Flow, groups: &[Column]) -> Flow {
        if self.keeps_whole(&mut flow, groups) {
            return flow;
        }
        gather(Input { scan: flow.into_scan(), firsts: None }, &distinct(groups))
    }

    /// Whether each group is in one of the flow's tasks. If its keys allow that, it sees to it.
    fn keeps_whole(&self, flow: &mut Flow, groups: &[Column]) -> bool {
        let Start::Exchange(exchange) = &mut flow.start else { return false };
        let On { how, keys, .. } = &exchange.on;
        let follows = |key: &Key, side: Side| {
            !how.keeps_unmatched(side.other())
                && key.sides[side].columns().iter().all(|it| groups.contains(it))
        };
        // A small table goes to every worker, which is better than sending the large one to so few keys.
        let is_small = |side| exchange.input(side).scan.size.is_below(self.lookup_bytes_max);
        let spreads = !Side::BOTH.into_iter().any(is_small) && !exchange.on.has_one_key();
        let is_wanted = (exchange.keeps_keys_whole || spreads)
            && keys.iter().all(|key| Side::BOTH.into_iter().any(|side| follows(key, side)));
        exchange.keeps_keys_whole |= is_wanted;
        is_wanted
    }
}

impl Value {
    fn operands(&self) -> impl Iterator<Item = &Column> {
        self.arguments.iter().chain(&self.filter)
    }
}

/// What the values that are not distinct become in the finer groups, whose keys have the distinct arguments.
fn states(values: &[Value]) -> Vec<Value> {
    let carried = values.iter().filter(|it| !it.is_distinct);
    carried.map(|it| Value { to_state: true, ..it.clone() }).collect()
}

/// The same values, over the rows of those finer groups.
fn from_states(values: Vec<Value>) -> Vec<Value> {
    let outer = |it: Value| Value { from_state: !it.is_distinct, is_distinct: false, ..it };
    values.into_iter().map(outer).collect()
}

/// Sends all rows of a group to one task.
fn gather(input: Input, groups: &[Column]) -> Flow {
    let keys = groups.iter().filter(|it| is_flat_key(&it.data_type)).take(KEYS_MAX);
    let keys = keys.map(|it| Key {
        sides: Sides::from_fn(|_| it.into()),
        is_null_safe: true,
        is_alike: true,
    });
    let on =
        On { how: JoinType::Left, keys: keys.collect(), conditions: Vec::new(), nearest: None };
    Exchange { left: input, right: None, on, keeps_keys_whole: true }.into_flow()
}

fn distinct<'a>(columns: impl IntoIterator<Item = &'a Column>) -> Vec<Column> {
    BTreeSet::from_iter(columns).into_iter().cloned().collect()
}
