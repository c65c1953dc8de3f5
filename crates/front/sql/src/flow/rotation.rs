//! Turns `(big ⋈ a) ⋈ b` into `big ⋈ (a ⋈ b)` where the rows are the same, so that the biggest table of a
//! chain is shuffled once, and never written between stages.

use std::ops::ControlFlow;

use lazyjoin_model::{JoinType, Side, Sides};

use super::joins::with_on_right;
use super::lower::Planner;
use super::{Exchange, Flow, Input, Key, On, Operation, Scalar, Start};
use crate::template::Template;

/// The joins of `a` with `b`, and of `big` with their result.
struct Rotation {
    /// The side that `a` is on now.
    a: Side,
    lower: On,
    upper: On,
}

impl Planner<'_> {
    /// Breaks with the join of the flows, or gives them back.
    pub(super) fn rotate(
        &mut self,
        flows: Sides<Flow>,
        on: On,
    ) -> ControlFlow<Flow, (Sides<Flow>, On)> {
        let is_left_smaller = flows.left.size.bytes < flows.right.size.bytes;
        let b = if is_left_smaller && on.how.emits_pairs() { Side::Left } else { Side::Right };
        let turned = if b == Side::Right { on.clone() } else { on.clone().swapped() };
        // The second join would see rows that the first drops.
        let rotation =
            rotation(&flows[b.other()], &flows[b], turned).filter(|_| !self.can_fail(&on));
        let Some(Rotation { a, lower, upper }) = rotation else {
            return ControlFlow::Continue((flows, on));
        };
        let (Sides { left: Flow { start, after, mut columns, .. }, right: b }, _) =
            with_on_right(b, flows, on);
        let Start::Exchange(first) = start else { unreachable!("only a join is rotated") };
        let (left, right) = (first.left, first.right.expect("it has two tables"));
        let (big, a) = if a == Side::Right { (left, right) } else { (right, left) };
        columns.extend(b.columns.iter().cloned());
        let scan = self.join(Sides { left: a.scan, right: b }, lower).into_scan();
        let right = Some(Input { scan, firsts: None });
        let exchange =
            Exchange { left: big, right, on: upper, keeps_keys_whole: first.keeps_keys_whole };
        ControlFlow::Break(Flow { after, columns, ..exchange.into_flow() })
    }
}

fn rotation(chain: &Flow, b: &Flow, second: On) -> Option<Rotation> {
    use JoinType::{Anti, Full, Inner, Left, Right, Semi};
    let Start::Exchange(exchange) = &chain.start else { return None };
    let inputs = Sides { left: &exchange.left, right: exchange.right.as_ref()? };
    let is_left_smaller = inputs.left.scan.size.bytes < inputs.right.scan.size.bytes;
    let (side, first) = match is_left_smaller && exchange.on.how.emits_pairs() {
        true => (Side::Left, exchange.on.clone().swapped()),
        false => (Side::Right, exchange.on.clone()),
    };
    let (big, a) = (&inputs[side.other()].scan, &inputs[side].scan);
    let is_possible = a.size.bytes.max(b.size.bytes) < big.size.bytes
        && inputs[side].firsts.is_none()
        && first.nearest.is_none()
        && second.nearest.is_none()
        && chain.after.iter().all(Operation::is_row_wise)
        && second.columns().is_subset(&(&a.columns | &b.columns));

    // Each key of the second join must be a column of `a`, or one of `big` that equals such a column.
    let is_link = |key: &Key| {
        key.is_alike
            && !key.is_null_safe
            && Side::BOTH.iter().all(|&it| key.sides[it].as_column().is_some())
    };
    let link =
        |key: &Key| first.keys.iter().find(|it| is_link(it) && it.sides.left == key.sides.left);
    let moved = |key: &Key| {
        let own = Some(&key.sides.left).filter(|it| a.has(it));
        let left = own.or(link(key).map(|it| &it.sides.right)).filter(|_| is_link(key))?.clone();
        Some(Key { sides: Sides { left, right: key.sides.right.clone() }, ..*key })
    };
    let keys: Vec<_> =
        second.keys.iter().map(moved).collect::<Option<_>>().filter(|_| is_possible)?;
    let is_on_a = second.keys.iter().all(|it| a.has(&it.sides.left));
    let is_on_same_keys = first.conditions.is_empty()
        && second.conditions.is_empty()
        && second.keys.iter().all(|it| link(it).is_some())
        && first
            .keys
            .iter()
            .all(|it| second.keys.iter().filter_map(link).any(|used| std::ptr::eq(used, it)));

    let through = |how, right: fn(Sides<Scalar>) -> Scalar| {
        let key = |(key, lower): (&Key, &Key)| Key {
            sides: Sides { left: key.sides.left.clone(), right: right(lower.sides.clone()) },
            ..*key
        };
        On { how, keys: second.keys.iter().zip(&keys).map(key).collect(), ..first.clone() }
    };
    let either = |Sides { left, right }: Sides<Scalar>| {
        Scalar::call(Template::new("coalesce($0, $1)", left.data_type().clone()), [left, right])
    };
    let is_one_to_one = is_on_same_keys && first.keys.len() == second.keys.len();
    let (how, upper) = match (first.how, second.how) {
        (Inner, Inner | Left | Semi | Anti) | (Semi, Semi | Anti) => (second.how, first.clone()),
        (Left, Left) if is_on_a => (Left, first.clone()),
        // A key that `a` lacks may still be in `b`.
        (Left, Left) if is_one_to_one => (Full, through(Left, either)),
        (Left, Inner) if is_one_to_one => (Right, through(Inner, |it| it.right)),
        _ => return None,
    };
    Some(Rotation { a: side, lower: On { how, keys, ..second }, upper })
}
