//! Makes a join of two flows a lookup or an exchange.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use arrow_schema::DataType;
use lazyjoin_model::{JoinType, Side, Sides};
use lazyjoin_predicate::{char_length, without_marks};

use super::lower::Planner;
use super::{Column, Exchange, Flow, Input, Key, On, Operation, Scalar, Size, Start};
use crate::template::{Equality, Template};

/// About a hundred rows. A lookup with no key tries all its rows, whereas an exchange searches and can spill.
pub(super) const FEW_ROWS_BYTES: u64 = 16 << 10;

impl Planner<'_> {
    pub(super) fn join(&mut self, flows: Sides<Flow>, on: On) -> Flow {
        match self.alternatives(&flows, &on) {
            Some(alternatives) => self.join_by_any(flows, on.how, &alternatives),
            None => self.join_by_keys(flows, on),
        }
    }

    pub(super) fn join_by_keys(&mut self, mut flows: Sides<Flow>, mut on: On) -> Flow {
        for side in Side::BOTH {
            for key in on.keys.iter_mut().map(|it| &mut it.sides[side]) {
                *key = match key.as_column() {
                    // A nested key must be a stored column.
                    Some(it) if it.is_nested() => (&self.comparable(&mut flows[side], it)).into(),
                    column => column.and_then(|it| self.sql_value(it)).unwrap_or(key.clone()),
                };
            }
        }
        if on.nearest.is_none() {
            self.guard_keys(&mut on, &flows);
        }
        let can_look_up = |side: Side| {
            !self.is_cautious
                && on.nearest.is_none()
                && !on.keys.iter().any(Key::is_nested)
                && !on.how.emits_alone(side)
                && (side == Side::Right || on.how.emits_pairs())
        };
        let smaller = [Side::Right, Side::Left].into_iter().filter(|&side| can_look_up(side));
        if let Some(side) = smaller.min_by_key(|&side| flows[side].size.bytes) {
            // A join of two scans needs no lookup, since the cluster broadcasts a small side by itself.
            let large = &flows[side.other()];
            let room = self.lookup_bytes_max.saturating_sub(large.lookup_bytes());
            let (Size { bytes, .. }, fits) = (flows[side].size, flows[side].size.is_below(room));
            let is_lookup = match on.keys.is_empty() {
                true => bytes <= FEW_ROWS_BYTES || (fits && on.conditions.is_empty()),
                false => fits && !large.is_scan(),
            };
            if is_lookup {
                let (Sides { left, right }, on) = with_on_right(side, flows, on);
                return left.look_up(right.into_scan(), on);
            }
        }
        if on.keys.is_empty() {
            on.keys.push(Key {
                sides: Sides::from_fn(|_| Scalar::truth(true)),
                is_null_safe: false,
                is_alike: true,
            });
        }
        if self.can_look_up_later(&flows, &on) {
            return self.look_up_later(flows, on);
        }
        let (Sides { left, right }, on) = match self.rotate(flows, on) {
            ControlFlow::Break(flow) => return flow,
            ControlFlow::Continue(unchanged) => unchanged,
        };
        let columns = &left.columns | &right.columns;
        // A check must read the very rows that are joined, so a stage of its own chooses those.
        let input = |flow: Flow, side| {
            // A filter that waited until after the join would guard nothing in it.
            let may_guard = flow.after.iter().any(|it| matches!(it, Operation::Filter(_)));
            let is_apart = self.is_checked || (may_guard && self.can_fail(&on));
            if is_apart { flow.into_scan() } else { flow }.into_input(side, &on)
        };
        let ((left, mut after), (right, others)) =
            (input(left, Side::Left), input(right, Side::Right));
        after.extend(others);
        let keeps_keys_whole = left.firsts.is_some() || right.firsts.is_some();
        Flow {
            after,
            columns,
            ..Exchange { left, right: Some(right), on, keeps_keys_whole }.into_flow()
        }
    }

    /// Whether the left flow is a left join with a table that fits a lookup, and of which `on` reads nothing.
    fn can_look_up_later(&self, flows: &Sides<Flow>, on: &On) -> bool {
        let Start::Exchange(exchange) = &flows.left.start else { return false };
        let Exchange { left, right: Some(table), on: first, keeps_keys_whole: false } = &**exchange
        else {
            return false;
        };
        let room = self.lookup_bytes_max.saturating_sub(flows.left.lookup_bytes());
        let is_plain = |on: &On| on.nearest.is_none() && !on.has_one_key() && !self.can_fail(on);
        !(self.is_cautious || self.is_checked)
            && (first.how == JoinType::Left && !on.how.keeps_unmatched(Side::Right))
            && (is_plain(first) && is_plain(on) && !first.keys.iter().any(Key::is_nested))
            && table.scan.size.is_below(room)
            // A filter may leave far fewer rows to shuffle.
            && flows.left.after.iter().all(|it| matches!(it, Operation::Compute(..)))
            && on.keys.iter().all(|it| left.scan.has(&it.sides.left))
            && on.columns().is_subset(&(&left.scan.columns | &flows.right.columns))
    }

    /// Turns `(a ⟕ table) ⋈ b` into `(a ⋈ b) ⟕ table`, which is one stage, and which a refresh can follow.
    fn look_up_later(&mut self, Sides { left: chain, right }: Sides<Flow>, on: On) -> Flow {
        let Start::Exchange(first) = chain.start else { unreachable!("it is a join") };
        let table = first.right.expect("it has two tables").scan;
        let mut flow =
            self.join_by_keys(Sides { left: first.left.scan, right }, on).look_up(table, first.on);
        flow.columns.extend(chain.columns);
        flow.after.extend(chain.after);
        flow
    }

    pub(super) fn can_fail(&self, on: &On) -> bool {
        let keys = on.keys.iter().flat_map(|it| [&it.sides.left, &it.sides.right]);
        keys.chain(&on.conditions).any(|it| it.can_fail(self.resolved))
    }

    /// Whether, as a key, it must see only the rows that the other keys leave.
    pub(super) fn needs_guards(&self, key: &Scalar) -> bool {
        self.is_cautious && key.can_fail(self.resolved)
    }

    /// Makes conditions of the keys that need guards, as long as one key stays. A condition fails only on a
    /// row that has a partner.
    fn guard_keys(&self, on: &mut On, flows: &Sides<Flow>) {
        let needs_guards =
            |key: &Key| Side::BOTH.iter().any(|&it| self.needs_guards(&key.sides[it]));
        let kept = usize::from(on.keys.iter().all(needs_guards)).min(on.keys.len());
        let tests = on.keys.extract_if(kept.., |it| needs_guards(it)).map(|key| {
            let text = if key.is_null_safe {
                "$0 IS NOT DISTINCT FROM $1"
            } else {
                "$0 >= $1 AND $0 <= $1"
            };
            Scalar::call(Template::test(text), [key.sides.left, key.sides.right])
        });
        // Only the first two inequalities are answered by a search, and a key has guarded every condition.
        let may_precede = |it: &&Scalar| {
            (flows.left.has(it) || flows.right.has(it)) && !it.can_fail(self.resolved)
        };
        let at = on.conditions.iter().take_while(may_precede).count();
        on.conditions.splice(at..at, tests);
    }

    /// Divides the conjuncts into keys and conditions.
    pub(super) fn on(&self, how: JoinType, conjuncts: Vec<Scalar>, flows: &Sides<Flow>) -> On {
        let mut on = On { how, keys: Vec::new(), conditions: Vec::new(), nearest: None };
        for conjunct in conjuncts.into_iter().filter(|it| *it != Scalar::truth(true)) {
            let Some(mut key) = Key::of(&conjunct, flows.map(|it| it)) else {
                on.conditions.push(conjunct);
                continue;
            };
            // A key is computed before any condition is tested, so it repeats its own side's guards.
            for side in Side::BOTH {
                for guard in on.conditions.iter().rev().filter(|it| flows[side].has(it)) {
                    let value = &mut key.sides[side];
                    if value.can_fail(self.resolved) {
                        let case =
                            Template::new("CASE WHEN $0 THEN $1 END", value.data_type().clone());
                        *value = Scalar::call(case, [guard.clone(), value.clone()]);
                    }
                }
            }
            on.keys.push(key);
        }
        on
    }
}

impl Flow {
    fn lookup_bytes(&self) -> u64 {
        let bytes = |it: &Operation| {
            if let Operation::Lookup(table, _) = it { table.size.bytes } else { 0 }
        };
        self.after.iter().map(bytes).fold(0, u64::saturating_add)
    }

    fn look_up(mut self, table: Flow, on: On) -> Flow {
        self.columns.extend(table.columns.iter().cloned());
        self.size = self.size.joined(table.size, on.how);
        self.after.push(Operation::Lookup(table, on));
        self
    }

    /// The flow as a side of a join, and what is left of it to do afterwards.
    fn into_input(self, side: Side, on: &On) -> (Input, Vec<Operation>) {
        let shares_exchange = self.can_share_exchange(side, on);
        match self.start {
            Start::Exchange(exchange) if shares_exchange => (exchange.left, self.after),
            _ => (Input { scan: self.into_scan(), firsts: None }, Vec::new()),
        }
    }

    /// Whether it only chooses the first rows of groups from which the join's keys follow.
    fn can_share_exchange(&self, side: Side, on: &On) -> bool {
        let Start::Exchange(exchange) = &self.start else { return false };
        let Exchange { left: Input { scan, firsts: Some(firsts) }, right: None, .. } = &**exchange
        else {
            return false;
        };
        // Its filters and computed columns would come after the join, which must neither read nor pad them.
        let can_wait = self.after.iter().all(Operation::fits_a_scan)
            && !on.how.keeps_unmatched(side.other())
            && (side == Side::Left || on.how.emits_pairs())
            && on.nearest.is_none()
            && on.columns().is_disjoint(&(&self.columns - &scan.columns));
        let mut read_by_keys = on.keys.iter().flat_map(|it| it.sides[side].columns());
        !on.has_one_key()
            && read_by_keys.all(|it| firsts.within.contains(&it))
            && (self.after.is_empty() || can_wait)
    }
}

impl On {
    /// What it reads of the rows, once their keys have matched.
    pub(super) fn columns(&self) -> BTreeSet<Column> {
        let near =
            self.nearest.iter().flat_map(|it| Side::BOTH.map(|side| it.columns[side].clone()));
        self.conditions.iter().flat_map(Scalar::columns).chain(near).collect()
    }

    /// Whether all rows have the same key, so that one task would get them all if keys were kept whole.
    pub(super) fn has_one_key(&self) -> bool {
        self.keys.iter().all(|it| it.sides.left.columns().is_empty())
    }

    pub(super) fn swapped(self) -> On {
        let how = match self.how {
            JoinType::Left => JoinType::Right,
            JoinType::Right => JoinType::Left,
            other => other,
        };
        let keys = self.keys.into_iter().map(|it| Key { sides: swapped(it.sides), ..it }).collect();
        On { how, keys, ..self }
    }
}

impl Key {
    pub(super) fn is_nested(&self) -> bool {
        matches!(self.sides.left.data_type(), DataType::Struct(_))
    }

    /// The conjunct as a key, if it equates the two flows.
    pub(super) fn of(conjunct: &Scalar, flows: Sides<&Flow>) -> Option<Key> {
        let Scalar::Call(template, operands) = conjunct else { return None };
        let &Equality { is_null_safe, is_alike, ref compared_as } = template.equality()?;
        let is_nested = matches!(compared_as, DataType::Struct(_));
        // `=` ignores the padding of two `CHAR`s, but not that of a function's value.
        let are_padded = operands.iter().all(|it| char_length(it.data_type()).is_some());
        let text = if are_padded { "rtrim($0, ' ')" } else { "coalesce($0)" };
        let side = |side: Side| {
            let operand = operands.iter().find(|it| flows[side].has(it))?.clone();
            // Two stored columns meet only if their types are of one family, and expressions as in `=`.
            let expression = Template::new(text, without_marks(operand.data_type()));
            Some(if is_alike || is_nested { operand } else { Scalar::call(expression, [operand]) })
        };
        let sides = Sides { left: side(Side::Left)?, right: side(Side::Right)? };
        (is_nested || is_flat_key(compared_as)).then_some(Key { sides, is_null_safe, is_alike })
    }
}

pub(super) fn is_flat_key(data_type: &DataType) -> bool {
    !matches!(data_type, DataType::Null | DataType::Struct(_) | DataType::Interval(_))
}

/// The same join, with that side on the right. It must not be the left of a semi or anti join.
pub(super) fn with_on_right(side: Side, flows: Sides<Flow>, on: On) -> (Sides<Flow>, On) {
    if side == Side::Right { (flows, on) } else { (swapped(flows), on.swapped()) }
}

pub(super) fn swapped<T>(Sides { left, right }: Sides<T>) -> Sides<T> {
    Sides { left: right, right: left }
}
