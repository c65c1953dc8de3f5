//! Orders joins, and makes each a lookup or an exchange.

use arrow_schema::DataType;
use lazyjoin_model::{JoinType, Side, Sides};

use super::lower::Planner;
use super::{Exchange, Flow, Input, Key, On, Operation, Scalar, Start};
use crate::template::Template;

impl Planner<'_> {
    /// An inner join of all the flows. It starts from the largest, and adds the largest that has a key to it.
    pub(super) fn join_all(&self, flows: Vec<Flow>, mut conjuncts: Vec<Scalar>) -> Flow {
        let mut rest = Vec::from_iter(flows.into_iter().enumerate());
        rest.sort_by_key(|(_, flow)| std::cmp::Reverse(flow.size.bytes));
        let (first, mut all) = rest.remove(0);
        while !rest.is_empty() {
            let has_key = |(_, right): &(_, Flow)| {
                conjuncts.iter().any(|it| Key::of(it, Sides { left: &all, right }).is_some())
            };
            let (position, next) = rest.remove(rest.iter().position(has_key).unwrap_or(0));
            let columns = &all.columns | &next.columns;
            let ready = conjuncts.extract_if(.., |it| it.columns().is_subset(&columns)).collect();
            // Checks such as --validate go by the user's left and right.
            let flows = match position < first {
                true => Sides { left: next, right: all },
                false => Sides { left: all, right: next },
            };
            let on = On::new(JoinType::Inner, ready, &flows);
            all = self.join(flows, on);
        }
        assert!(conjuncts.is_empty(), "each conjunct reads only the joined flows");
        all
    }

    pub(super) fn join(&self, flows: Sides<Flow>, mut on: On) -> Flow {
        let can_look_up = |side: Side| {
            on.nearest.is_none()
                && !on.how.emits_alone(side)
                && (side == Side::Right || on.how.emits_pairs())
        };
        let smaller = [Side::Right, Side::Left].into_iter().filter(|&side| can_look_up(side));
        if let Some(side) = smaller.min_by_key(|&side| flows[side].size.bytes) {
            // A join of two scans needs no lookup, since the cluster broadcasts a small side by itself.
            let large = &flows[side.other()];
            let room = self.lookup_bytes_max.saturating_sub(large.lookup_bytes());
            if on.keys.is_empty() || (flows[side].size.is_below(room) && !large.is_scan()) {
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
        let (Sides { left, right }, on) = match self.rotate(flows, on) {
            std::ops::ControlFlow::Break(flow) => return flow,
            std::ops::ControlFlow::Continue(unchanged) => unchanged,
        };
        let columns = &left.columns | &right.columns;
        let ((left, mut after), (right, others)) =
            (left.into_input(Side::Left, &on), right.into_input(Side::Right, &on));
        after.extend(others);
        let keeps_keys_whole = left.firsts.is_some() || right.firsts.is_some();
        Flow {
            after,
            columns,
            ..Exchange { left, right: Some(right), on, keeps_keys_whole }.into_flow()
        }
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

    /// The flow as a side of a join, and what is left of it to do afterwards. Its first rows are chosen in
    /// the join's own exchange if the keys follow from their groups.
    fn into_input(self, side: Side, on: &On) -> (Input, Vec<Operation>) {
        match self.start {
            Start::Exchange(exchange)
                if let (Input { scan, firsts: Some(firsts) }, None) =
                    (&exchange.left, &exchange.right)
                    && on
                        .keys
                        .iter()
                        .flat_map(|it| it.sides[side].columns())
                        .all(|it| firsts.within.contains(&it))
                    && !firsts.within.is_empty()
                    && (self.after.is_empty()
                        || (self.after.iter().all(Operation::fits_a_scan)
                            && !on.how.keeps_unmatched(side.other())
                            && (side == Side::Left || on.how.emits_pairs())
                            && on.nearest.is_none()
                            && on.columns().is_disjoint(&(&self.columns - &scan.columns)))) =>
            {
                (exchange.left, self.after)
            }
            _ => (Input { scan: self.into_scan(), firsts: None }, Vec::new()),
        }
    }
}

impl On {
    pub(super) fn new(how: JoinType, conjuncts: Vec<Scalar>, flows: &Sides<Flow>) -> On {
        let mut on = On { how, keys: Vec::new(), conditions: Vec::new(), nearest: None };
        for conjunct in conjuncts.into_iter().filter(|it| *it != Scalar::truth(true)) {
            let (key, is_exact) = Key::of(&conjunct, flows.map(|it| it)).unzip();
            on.keys.extend(key);
            on.conditions.extend(Some(conjunct).filter(|_| is_exact != Some(true)));
        }
        on
    }

    /// What it reads of the rows, once their keys have matched.
    pub(super) fn columns(&self) -> std::collections::BTreeSet<super::Column> {
        let near =
            self.nearest.iter().flat_map(|it| Side::BOTH.map(|side| it.columns[side].clone()));
        self.conditions.iter().flat_map(Scalar::columns).chain(near).collect()
    }
}

impl Key {
    /// The key that a conjunct implies, and whether that implies the conjunct too.
    fn of(conjunct: &Scalar, flows: Sides<&Flow>) -> Option<(Key, bool)> {
        let Scalar::Call(template, operands) = conjunct else { return None };
        let equality = template.equality()?;
        let side = |side: Side| {
            let operand = operands.iter().find(|it| flows[side].has(it))?.clone();
            // Two stored columns meet only if their types are of one family, and expressions as in `=`.
            let as_expression = |it: Scalar| {
                Scalar::call(Template::new("coalesce($0)", it.data_type().clone()), [it])
            };
            key_of(
                if equality.is_alike { operand } else { as_expression(operand) },
                &equality.compared_as,
            )
        };
        let sides = Sides { left: side(Side::Left)?, right: side(Side::Right)? };
        let is_exact = !equality.compared_as.is_floating();
        let (is_null_safe, is_alike) = (equality.is_null_safe, equality.is_alike && is_exact);
        Some((Key { sides, is_null_safe, is_alike }, is_exact))
    }
}

/// A key that is the same for equal values, if there is one. Floats cannot be keys, so they are rounded.
pub(super) fn key_of(value: Scalar, compared_as: &DataType) -> Option<Scalar> {
    match compared_as {
        DataType::Null | DataType::Struct(_) | DataType::Interval(_) | DataType::Duration(_) => {
            None
        }
        DataType::Float32 | DataType::Float64 => {
            let rounded = Template::new(
                "CASE WHEN $0 IS NOT NULL THEN coalesce(TRY_CAST($0 AS DECIMAL(38, 12)), 0) END",
                DataType::Decimal128(38, 12),
            );
            Some(Scalar::call(rounded, [Scalar::call(Template::cast(compared_as)?, [value])]))
        }
        _ => Some(value),
    }
}

/// The same join, with that side on the right. It must not be the left of a semi or anti join.
pub(super) fn with_on_right(side: Side, flows: Sides<Flow>, on: On) -> (Sides<Flow>, On) {
    if side == Side::Right { (flows, on) } else { (swapped(flows), on.swapped()) }
}

impl On {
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

fn swapped<T>(Sides { left, right }: Sides<T>) -> Sides<T> {
    Sides { left: right, right: left }
}
