//! Keeps a conjunct that can fail above the join which an earlier conjunct has become, so that `AND` guards
//! from left to right in `kind IN (SELECT ...) AND text::INTEGER > 5` too.
//!
//! Such a conjunct may be a guard itself. So it is held back only if all that it could guard is too.

use datafusion_common::Result;
use datafusion_common::tree_node::TreeNode;
use datafusion_expr::{Expr, LogicalPlan, LogicalPlanBuilder};

use super::Shared;
use super::opaque::as_call;
use crate::resolve::Resolved;
use crate::template::{Equality, Kind};

/// No filter is pushed below it. It is a limit, which planning otherwise ignores.
pub fn barrier(plan: LogicalPlan) -> Result<LogicalPlan> {
    LogicalPlanBuilder::from(plan).limit(0, Some(1))?.build()
}

/// Removes the first conjunct that can fail and follows one with a subquery, and all later ones but plain
/// comparisons. References to the outer query go with them, since those cannot be pulled up through a barrier.
pub fn take_guarded(
    conjuncts: &mut Vec<Expr>,
    input: &LogicalPlan,
    resolved: &Resolved,
    shared: &Shared,
) -> Vec<Expr> {
    let Some(guard) = conjuncts.iter().position(has_subquery) else { return Vec::new() };
    if has_fallible(input, resolved, shared)
        || conjuncts.iter().any(|it| it.contains_outer() && has_subquery(it))
    {
        return Vec::new();
    }
    let last_to_stay = conjuncts.iter().rposition(|it| !is_plain(it) && joins(it, input));
    let start = (guard.max(last_to_stay.unwrap_or(0)) + 1..conjuncts.len())
        .find(|&at| can_fail(&conjuncts[at], resolved));
    let Some(start) = start else { return Vec::new() };
    let guarded = Vec::from_iter(conjuncts.extract_if(start.., |it| !is_plain(it)));
    [conjuncts.extract_if(.., |it| it.contains_outer()).collect(), guarded].concat()
}

fn can_fail(expr: &Expr, resolved: &Resolved) -> bool {
    expr.exists(|it| Ok(as_call(it).is_some_and(|it| resolved.fallible.contains(&it.0.text))))
        .expect("the test cannot fail")
}

/// Whether the plan computes something that can fail, from which a filter that is pushed into it may keep rows.
fn has_fallible(plan: &LogicalPlan, resolved: &Resolved, shared: &Shared) -> bool {
    let inputs = match plan {
        LogicalPlan::TableScan(it) => Vec::from_iter(shared.named(&it.table_name).map(|it| it.1)),
        _ => plan.inputs(),
    };
    plan.expressions().iter().any(|it| can_fail(it, resolved))
        || inputs.into_iter().any(|it| has_fallible(it, resolved, shared))
}

/// Whether it only compares columns, with constants or with each other, and so needs no guard.
fn is_plain(conjunct: &Expr) -> bool {
    as_call(conjunct).is_some_and(|(template, operands)| {
        matches!(template.kind, Kind::Bound(_) | Kind::Equal(Equality { is_alike: true, .. }))
            && operands.iter().all(|it| it.try_as_col().is_some())
    })
}

pub fn has_subquery(expr: &Expr) -> bool {
    expr.exists(|it| Ok(matches!(it, Expr::Exists(_)))).expect("the test cannot fail")
}

/// Whether it reads both sides of a join, which could be a cross product without it.
fn joins(conjunct: &Expr, plan: &LogicalPlan) -> bool {
    let has_all =
        |side: &&LogicalPlan| conjunct.column_refs().iter().all(|it| side.schema().has_column(it));
    matches!(plan, LogicalPlan::Join(_))
        && plan.inputs().into_iter().find(has_all).is_none_or(|side| joins(conjunct, side))
}
