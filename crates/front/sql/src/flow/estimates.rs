//! Estimates how many partners a row has in a join, from the counts of its tables' keys.
//!
//! The planner cannot read a table. It notes a *probe* for each count that it lacks, and plans as if those keys
//! were unique. No result depends on an estimate.

use std::cell::{Cell, RefCell};

use lazyjoin_model::{JoinRequest, JoinType, KeyCounts, Side, Sides};

use super::lower::Planner;
use super::{Column, Exchange, Firsts, Flow, Input, Key, On, Operation, Scalar, Start};
use crate::template::Kind;

/// Flows with no more pairs than this are not worth a probe, however they are joined.
const FEW_PAIRS: u64 = 1 << 20;
/// What a row adds to a table's size, at least.
const ROW_BYTES_MIN: u64 = 80;
/// Each must be compiled, and sampled if it is new.
const PROBES_MAX: usize = 512;

pub(super) struct Probes<'a> {
    answered: &'a [(JoinRequest, Option<KeyCounts>)],
    wanted: RefCell<Vec<JoinRequest>>,
    compiled: Cell<usize>,
}

/// One side of a key, and whether it is null-safe.
type OwnKey = (Scalar, bool);

impl<'a> Probes<'a> {
    pub fn new(answered: &'a [(JoinRequest, Option<KeyCounts>)]) -> Probes<'a> {
        Probes { answered, wanted: RefCell::default(), compiled: Cell::new(0) }
    }

    pub fn into_wanted(self) -> Vec<JoinRequest> {
        self.wanted.into_inner()
    }

    fn answer(&self, scan: Flow) -> Option<KeyCounts> {
        (self.compiled.replace(self.compiled.get() + 1) < PROBES_MAX).then_some(())?;
        let probe = super::emit::request(&scan, &[]).ok()?;
        if let Some((_, answer)) = self.answered.iter().find(|it| it.0 == probe) {
            return *answer;
        }
        let mut wanted = self.wanted.borrow_mut();
        if !wanted.contains(&probe) {
            wanted.push(probe);
        }
        None
    }
}

impl Planner<'_> {
    /// How many rows of the `side` match a row of the other flow, if that is known. Where the side's own keys
    /// show that they are at most `harmless`, the other flow is not probed, and the result is only a bound.
    pub(super) fn partners(
        &self,
        flows: Sides<&Flow>,
        keys: &[Key],
        side: Side,
        harmless: f64,
    ) -> Option<f64> {
        let rows_max = flows.map(|it| it.size.bytes / ROW_BYTES_MIN);
        (rows_max.left.saturating_mul(rows_max.right) > FEW_PAIRS).then_some(())?;
        let counts = |side: Side| {
            let own = keys.iter().map(|it| (it.sides[side].clone(), it.is_null_safe));
            self.key_counts(flows[side], own.collect())
        };
        let own = counts(side)?;
        // The keys of the side with fewer are taken to be among those of the other.
        let other = (own.rows_per_key() > harmless).then(|| counts(side.other())).flatten();
        Some(
            own.rows as f64
                * other.map_or(own.equal_chance, |it| it.equal_chance.min(own.equal_chance)),
        )
    }

    /// How many of the flow's rows are alike in these columns, if that is known.
    pub(super) fn rows_alike(&self, flow: &Flow, columns: &[Column]) -> Option<f64> {
        let keys = columns.iter().map(|it| (it.into(), true)).collect();
        self.key_counts(flow, keys).map(KeyCounts::rows_per_key)
    }

    /// Keys from different tables are taken to be independent.
    fn key_counts(&self, flow: &Flow, keys: Vec<OwnKey>) -> Option<KeyCounts> {
        let mut tables = Vec::new();
        trace(flow, keys, &mut tables)?;
        let answers =
            tables.into_iter().map(|(flow, keys)| self.probes.answer(self.probe(flow, keys)));
        Vec::from_iter(answers).into_iter().reduce(|a, b| {
            let (a, b) = a.zip(b)?;
            Some(KeyCounts {
                rows: a.rows.max(b.rows),
                equal_chance: a.equal_chance * b.equal_chance,
            })
        })?
    }

    /// The scan of the table with which the flow starts, by keys over that table's own columns.
    fn probe(&self, flow: &Flow, keys: Vec<OwnKey>) -> Flow {
        let scanned = flow.after.iter().take_while(|it| it.fits_a_scan());
        let after =
            scanned.filter(|it| !matches!(it, Operation::Filter(it) if it.can_fail(self.resolved)));
        let (start, after) = (flow.start.clone(), after.cloned().collect());
        let scan = Flow { start, after, columns: flow.columns.clone(), size: flow.size };
        let keys = keys.into_iter().map(|(key, is_null_safe)| Key {
            sides: Sides::from_fn(|_| key.clone()),
            is_null_safe,
            is_alike: true,
        });
        let on =
            On { how: JoinType::Left, keys: keys.collect(), conditions: Vec::new(), nearest: None };
        let left = Input { scan, firsts: None };
        Exchange { left, right: None, on, keeps_keys_whole: false }.into_flow()
    }
}

/// Follows the keys back to the tables that they are computed from. Fails if they are unique by construction, or
/// if one has no such table.
fn trace<'f>(
    flow: &'f Flow,
    mut keys: Vec<OwnKey>,
    tables: &mut Vec<(&'f Flow, Vec<OwnKey>)>,
) -> Option<()> {
    let are_all_keys = |columns: &[Column], keys: &[OwnKey]| {
        columns.iter().all(|column| keys.iter().any(|it| it.0.as_column() == Some(column)))
    };
    let is_unique =
        |firsts: &Firsts, keys: &[OwnKey]| firsts.rows == 1 && are_all_keys(&firsts.within, keys);
    let take = |flow: &Flow, keys: &mut Vec<OwnKey>| {
        Vec::from_iter(keys.extract_if(.., |it| flow.has(&it.0)))
    };
    for operation in flow.after.iter().rev() {
        match operation {
            _ if keys.is_empty() => break,
            // Copying it into the keys could take exponential memory.
            Operation::Compute(_, Scalar::Call(it, _)) if it.kind == Kind::Fence => {}
            Operation::Compute(column, value) => {
                for (key, _) in &mut keys {
                    *key = key.replacing(&|it| (it == column).then(|| value.clone()));
                }
                keys.retain(|it| !it.0.columns().is_empty());
            }
            Operation::Lookup(table, _) => trace(table, take(table, &mut keys), tables)?,
            Operation::Aggregate(_, groups, _) if are_all_keys(groups, &keys) => return None,
            Operation::Firsts(it) if is_unique(it, &keys) => return None,
            _ => {}
        }
    }
    match &flow.start {
        _ if keys.is_empty() => Some(()),
        Start::Table(_, own) => {
            let is_stored = |key: &OwnKey| key.0.columns().iter().all(|it| own.contains(it));
            keys.iter().all(is_stored).then(|| tables.push((flow, keys)))
        }
        Start::Stages(flows) | Start::Parts(flows) => {
            trace(flows.iter().max_by_key(|it| it.size.bytes)?, keys, tables)
        }
        Start::Shared(source, originals) => {
            let keys = keys
                .into_iter()
                .map(|(key, is_null_safe)| (key.with_columns(originals), is_null_safe));
            trace(source, keys.collect(), tables)
        }
        Start::Exchange(exchange) => {
            for Input { scan, firsts } in [&exchange.left].into_iter().chain(&exchange.right) {
                if exchange.right.is_none()
                    && firsts.as_ref().is_some_and(|it| is_unique(it, &keys))
                {
                    return None;
                }
                trace(scan, take(scan, &mut keys), tables)?;
            }
            keys.is_empty().then_some(())
        }
    }
}
