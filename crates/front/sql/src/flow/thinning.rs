//! Drops rows before a many-to-many join, if what follows needs few of its pairs.
//!
//! Rows of one side that are alike in all columns that are read later have the same partners, and end in the
//! same groups. So one can stand for them all, with the states of any aggregates that would count them.

use std::collections::BTreeSet;

use arrow_schema::DataType;
use lazyjoin_model::{Side, Sides};

use super::joins::is_flat_key;
use super::lower::Planner;
use super::{Column, Exchange, Firsts, Flow, Operation, Scalar, Start, Value};

/// A join is many-to-many if the rows of both sides have more partners than this.
const PARTNERS_MAX: f64 = 8.0;
/// A side is thinned only if that leaves at most one in so many of its rows.
const GAIN_MIN: f64 = 4.0;
/// The aggregates to which a repeated row makes no difference.
const IGNORING_REPEATS: &str = "min max any_value arg_min arg_max bool_and bool_or bit_and bit_or";
/// Those that cannot fail on rows that the join would have dropped.
const EARLY: &str = "count count_if sum avg min max bool_and bool_or";
/// A sum of wider decimals can overflow.
const EARLY_DIGITS_MAX: u8 = 19;

/// How one side could be grouped before the join.
struct Thinning {
    side: Side,
    within: Vec<Column>,
    /// The positions of the values that are aggregated there, and what they need computed first.
    early: Vec<usize>,
    computed: Vec<(Column, Scalar)>,
}

impl Planner<'_> {
    /// Call it before the flow is aggregated so. It changes the values whose states the flow then has.
    pub(super) fn thin_for_groups(&self, flow: &mut Flow, groups: &[Column], values: &mut [Value]) {
        let Some(exchange) = self.plain_exchange(flow) else { return };
        let mut options = Vec::from_iter(
            Side::BOTH
                .into_iter()
                .filter_map(|side| self.thinning(flow, exchange, side, groups, values)),
        );
        if options.is_empty() || !self.is_many_to_many(exchange) {
            return;
        }
        let gain = |it: &Thinning| {
            self.rows_alike(&exchange.input(it.side).scan, &it.within).unwrap_or(1.0)
        };
        let gains = options.iter().map(gain).enumerate().filter(|it| it.1 >= GAIN_MIN);
        let Some((best, _)) = gains.max_by(|a, b| a.1.total_cmp(&b.1)) else { return };
        let Thinning { side, within, early, computed } = options.swap_remove(best);
        let Start::Exchange(exchange) = &mut flow.start else { unreachable!("it was just found") };
        if early.is_empty() {
            return exchange.keep_firsts(side, within, 1);
        }
        let input = exchange.input_mut(side);
        let mut scan = input.scan.clone();
        computed.into_iter().for_each(|(column, scalar)| scan.compute(column, scalar));
        let states = early.iter().map(|&at| Value { to_state: true, ..values[at].clone() });
        input.scan = self.aggregate_all(scan, within, states.collect()).into_scan();
        flow.columns.extend(input.scan.columns.iter().cloned());
        early.into_iter().for_each(|at| values[at].from_state = true);
    }

    /// Call it if any so many of the flow's rows will do. Each side then needs no more than those of any key.
    pub(super) fn thin_for_limit(&self, flow: &mut Flow, rows: u64) {
        let keeps_all = flow.after.iter().all(|it| matches!(it, Operation::Compute(..)));
        let exchange =
            self.plain_exchange(flow).filter(|it| keeps_all && it.on.conditions.is_empty());
        let Some(exchange) = exchange.filter(|it| rows < u64::MAX && self.is_many_to_many(it))
        else {
            return;
        };
        let within = Sides::from_fn(|side| {
            let columns = Vec::from_iter(exchange.key_columns(side));
            let alike = self.rows_alike(&exchange.input(side).scan, &columns);
            (are_exact(&columns) && alike >= Some(GAIN_MIN * rows as f64)).then_some(columns)
        });
        let Start::Exchange(exchange) = &mut flow.start else { unreachable!("it was just found") };
        for side in Side::BOTH {
            within[side].iter().for_each(|it| exchange.keep_firsts(side, it.clone(), rows));
        }
    }

    /// The flow's join, if it takes all rows of two scans, and its pairs are then treated one by one.
    fn plain_exchange<'f>(&self, flow: &'f Flow) -> Option<&'f Exchange> {
        let Start::Exchange(exchange) = &flow.start else { return None };
        let Exchange { on, right, keeps_keys_whole, .. } = &**exchange;
        let is_plain = right.is_some()
            && on.how.emits_pairs()
            && on.nearest.is_none()
            && !on.has_one_key()
            && !keeps_keys_whole
            && !self.is_checked
            && flow.after.iter().all(Operation::is_row_wise);
        is_plain.then_some(exchange)
    }

    /// The smaller side is probed first, since most joins end there.
    fn is_many_to_many(&self, exchange: &Exchange) -> bool {
        let (flows, mut sides) = (Sides::from_fn(|side| &exchange.input(side).scan), Side::BOTH);
        sides.sort_by_key(|&side| flows[side].size.bytes);
        sides.into_iter().all(|side| {
            self.partners(flows, &exchange.on.keys, side, PARTNERS_MAX) > Some(PARTNERS_MAX)
        })
    }

    fn thinning(
        &self,
        flow: &Flow,
        exchange: &Exchange,
        side: Side,
        groups: &[Column],
        values: &[Value],
    ) -> Option<Thinning> {
        let scan = &exchange.input(side).scan;
        let definition = |column: &Column| {
            flow.after.iter().find_map(|operation| match operation {
                Operation::Compute(own, it) if own == column => Some((own.clone(), it.clone())),
                _ => None,
            })
        };
        let is_own = |column: &Column| {
            scan.columns.contains(column)
                || definition(column)
                    .is_some_and(|(_, it)| scan.has(&it) && !it.can_fail(self.resolved))
        };
        let (mut read, mut early) = (BTreeSet::from_iter(groups.iter().cloned()), Vec::new());
        let mut computed = Vec::new();
        for (at, value) in values.iter().enumerate() {
            let is_among = |list: &str| list.split(' ').any(|it| it == value.function);
            let operands = || value.arguments.iter().chain(&value.filter);
            // A row of padding has no states.
            let is_early = is_among(EARLY)
                && !value.is_distinct
                && !exchange.on.how.keeps_unmatched(side.other())
                && operands().all(|it| is_own(it) && is_safely_summed(&it.data_type));
            if is_early {
                early.push(at);
                computed.extend(operands().filter_map(definition));
            } else if value.is_distinct || is_among(IGNORING_REPEATS) {
                read.extend(operands().cloned());
            } else {
                return None;
            }
        }
        for operation in flow.after.iter().rev() {
            match operation {
                Operation::Compute(column, _) if !read.contains(column) => {}
                Operation::Compute(_, it) | Operation::Filter(it) => read.extend(it.columns()),
                Operation::Lookup(_, on) => {
                    read.extend(on.columns());
                    read.extend(on.keys.iter().flat_map(|it| it.sides.left.columns()));
                }
                _ => unreachable!("it treats each row by itself"),
            }
        }
        read.extend(exchange.on.columns().into_iter().chain(exchange.key_columns(side)));
        let within = Vec::from_iter(&read & &scan.columns);
        are_exact(&within).then_some(Thinning { side, within, early, computed })
    }
}

impl Exchange {
    fn key_columns(&self, side: Side) -> BTreeSet<Column> {
        self.on.keys.iter().flat_map(|it| it.sides[side].columns()).collect()
    }

    /// The side's keys must follow from `within`.
    fn keep_firsts(&mut self, side: Side, within: Vec<Column>, rows: u64) {
        self.input_mut(side).firsts =
            Some(Firsts { within, order: Vec::new(), rows, number: None });
        self.keeps_keys_whole = true;
    }
}

/// Whether rows that fall into one group of these columns have the very same values. Zero has two signs.
fn are_exact(columns: &[Column]) -> bool {
    !columns.is_empty()
        && columns.iter().all(|it| is_flat_key(&it.data_type) && !it.data_type.is_floating())
}

fn is_safely_summed(data_type: &DataType) -> bool {
    match data_type {
        DataType::Decimal128(digits, _) => *digits <= EARLY_DIGITS_MAX,
        other => is_flat_key(other) && *other != lazyjoin_predicate::HUGEINT,
    }
}
