//! Finds keys in a join's `OR`, which would otherwise be tested on every pair of rows.
//!
//! If each branch has a key, the join is a union with a part for each. A pair belongs to the first branch that
//! is true of it, so none comes twice. The rows with no partner are those that every branch leaves.

use arrow_schema::DataType;
use lazyjoin_model::{JoinType, Side, Sides};

use super::joins::{FEW_ROWS_BYTES, is_flat_key, swapped};
use super::lower::Planner;
use super::{Flow, Key, On, Operation, Scalar};
use crate::template::{Equality, Kind, Template};

/// Each is a stage, and up to three in a full join.
const BRANCHES_MAX: usize = 8;
/// If the join's other keys leave a row no more partners than this, testing those is quicker than further joins.
const TESTED_PARTNERS_MAX: f64 = 100.0;

/// One branch as a join.
pub(super) struct Alternative {
    test: Scalar,
    on: On,
}

impl Planner<'_> {
    /// The joins to make in place of this one, if any.
    pub(super) fn alternatives(&self, flows: &Sides<Flow>, on: &On) -> Option<Vec<Alternative>> {
        let pair = flows.map(|it| it);
        let is_large = Side::BOTH.iter().all(|&it| flows[it].size.bytes > FEW_ROWS_BYTES);
        // A key is computed for every row, and so could fail where the `OR` does not. The other plan then follows.
        let needs_guards = self.is_cautious && self.can_fail(on);
        if !is_large || on.nearest.is_some() || self.is_checked || needs_guards {
            return None;
        }
        let is_new = |it: &Key| on.keys.iter().all(|key| key.sides != it.sides);
        let at = on.conditions.iter().position(|it| all_branches_have(it, pair, is_new))?;
        let are_many = || {
            let partners = self.partners(pair, &on.keys, Side::Right, TESTED_PARTNERS_MAX);
            partners.is_some_and(|it| it > TESTED_PARTNERS_MAX)
        };
        (on.keys.is_empty() || are_many()).then_some(())?;
        let mut others = on.conditions.clone();
        let any = others.remove(at);
        let alternative = |test: &Scalar| {
            let mut own = self.on(on.how, [conjuncts(test), &others].concat(), flows);
            own.keys.extend(on.keys.iter().cloned());
            Alternative { test: test.clone(), on: own }
        };
        let all = Vec::from_iter(operands(&any, Kind::Any)?.iter().map(alternative));
        // No earlier branch would guard a condition, and its failure would end the job.
        let can_fail =
            |it: &Alternative| it.on.conditions.iter().any(|it| it.can_fail(self.resolved));
        (!all.iter().any(can_fail)).then_some(all)
    }

    pub(super) fn join_by_any(
        &mut self,
        Sides { left, right }: Sides<Flow>,
        how: JoinType,
        alternatives: &[Alternative],
    ) -> Flow {
        let flows = Sides { left: left.into_shared(), right: right.into_shared() };
        let ons = || alternatives.iter().map(|it| it.on.clone());
        if !how.emits_pairs() {
            return self.keep_by_any(flows, how, ons().collect());
        }
        let mut parts = Vec::new();
        for (at, mut on) in ons().enumerate() {
            let is_not = |it: &Alternative| {
                Scalar::call(Template::test("$0 IS NOT TRUE"), [it.test.clone()])
            };
            on.conditions.extend(alternatives[..at].iter().map(is_not));
            parts.push(self.join_by_keys(flows.clone(), On { how: JoinType::Inner, ..on }));
        }
        if how.keeps_unmatched(Side::Left) {
            parts.push(self.pad_unmatched(flows.clone(), ons().collect()));
        }
        if how.keeps_unmatched(Side::Right) {
            parts.push(self.pad_unmatched(swapped(flows), ons().map(On::swapped).collect()));
        }
        Flow::of_parts(parts)
    }

    /// A semi or an anti join.
    fn keep_by_any(&mut self, flows: Sides<Flow>, how: JoinType, ons: Vec<On>) -> Flow {
        let (Sides { left: mut unmatched, right }, mut matched) = (flows, Vec::new());
        for on in ons {
            if how == JoinType::Semi {
                unmatched = unmatched.into_shared();
                let flows = Sides { left: unmatched.clone(), right: right.clone() };
                matched.push(self.join_by_keys(flows, On { how, ..on.clone() }));
            }
            // The next join must take the right columns from its own right side.
            let columns = unmatched.columns.clone();
            let flows = Sides { left: unmatched, right: right.clone() };
            unmatched =
                Flow { columns, ..self.join_by_keys(flows, On { how: JoinType::Anti, ..on }) };
        }
        if how == JoinType::Semi { Flow::union(matched) } else { unmatched }
    }

    /// The left rows that have no partner, with nulls for the right columns.
    fn pad_unmatched(&mut self, flows: Sides<Flow>, mut ons: Vec<On>) -> Flow {
        let (last, mut right) = (ons.pop().expect("an `OR` has branches"), flows.right.clone());
        let left = self.keep_by_any(flows, JoinType::Anti, ons);
        let has_partner = self.new_column("", &DataType::Boolean);
        right.compute(has_partner.clone(), Scalar::truth(true));
        let mut flow = self.join_by_keys(Sides { left, right }, On { how: JoinType::Left, ..last });
        let is_alone = Scalar::call(Template::test("$0 IS NULL"), [(&has_partner).into()]);
        flow.after.push(Operation::Filter(is_alone));
        flow
    }
}

pub(super) fn has_alternative_keys(conjunct: &Scalar, flows: Sides<&Flow>) -> bool {
    all_branches_have(conjunct, flows, |_| true)
}

fn all_branches_have(any: &Scalar, flows: Sides<&Flow>, is_useful: impl Fn(&Key) -> bool) -> bool {
    let has_key = |branch| {
        conjuncts(branch).iter().filter_map(|it| Key::of(it, flows)).any(|it| is_useful(&it))
    };
    operands(any, Kind::Any).is_some_and(|it| it.len() <= BRANCHES_MAX && it.iter().all(has_key))
}

/// Writes `a = b OR (a IS NULL AND b IS NULL)` as `a IS NOT DISTINCT FROM b`, also within `AND` and `OR`. Where one
/// is null the other is false, so the result can stand for the `test` only as a filter.
pub(super) fn null_safe(test: Scalar) -> Scalar {
    match test {
        Scalar::Call(template, operands) if matches!(template.kind, Kind::All | Kind::Any) => {
            let operands = Vec::from_iter(operands.into_iter().map(null_safe));
            let merged = match (&template.kind, &operands[..]) {
                (Kind::Any, [a, b]) => merged(a, b).or_else(|| merged(b, a)),
                _ => None,
            };
            merged.unwrap_or(Scalar::Call(template, operands))
        }
        other => other,
    }
}

fn merged(equal: &Scalar, both_null: &Scalar) -> Option<Scalar> {
    let Scalar::Call(template, sides) = equal else { return None };
    let equality = template.equality().filter(|it| is_flat_key(&it.compared_as))?;
    let [a, b] = operands(both_null, Kind::All)? else { return None };
    let nulls = [operands(a, Kind::IsNull)?, operands(b, Kind::IsNull)?].concat();
    let kind = Kind::Equal(Equality { is_null_safe: true, ..equality.clone() });
    (nulls == *sides || nulls.iter().rev().eq(sides)).then(|| {
        Scalar::call(Template::test("$0 IS NOT DISTINCT FROM $1").of_kind(kind), sides.clone())
    })
}

fn conjuncts(test: &Scalar) -> &[Scalar] {
    operands(test, Kind::All).unwrap_or(std::slice::from_ref(test))
}

fn operands(scalar: &Scalar, kind: Kind) -> Option<&[Scalar]> {
    match scalar {
        Scalar::Call(template, operands) if template.kind == kind => Some(operands),
        _ => None,
    }
}
