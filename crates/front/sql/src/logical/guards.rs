//! Keeps a conjunct that can fail above the join which an earlier conjunct has become, so that `AND` guards
//! from left to right in `kind IN (SELECT ...) AND text::INTEGER > 5` too.

use datafusion_common::Result;
use datafusion_common::tree_node::TreeNode;
use datafusion_expr::{Expr, LogicalPlan, LogicalPlanBuilder};

use super::opaque::as_call;
use crate::resolve::Resolved;

/// No filter is pushed below it. It is a limit, which planning otherwise ignores.
pub fn barrier(plan: LogicalPlan) -> Result<LogicalPlan> {
    LogicalPlanBuilder::from(plan).limit(0, Some(1))?.build()
}

/// Removes the conjuncts that can fail, and that follow one with a subquery. References to the outer query go
/// with them, since those cannot be pulled up through a barrier.
pub fn take_guarded(
    conjuncts: &mut Vec<Expr>,
    input: &LogicalPlan,
    resolved: &Resolved,
) -> Vec<Expr> {
    let can_fail =
        |it: &Expr| Ok(as_call(it).is_some_and(|it| resolved.fallible.contains(&it.0.text)));
    let start = conjuncts.iter().position(has_subquery).map_or(conjuncts.len(), |at| at + 1);
    let is_guarded =
        |it: &mut Expr| it.exists(can_fail).expect("the test cannot fail") && !joins(it, input);
    let guarded = Vec::from_iter(conjuncts.extract_if(start.., is_guarded));
    let follows = |it: &mut Expr| !guarded.is_empty() && it.contains_outer() && !has_subquery(it);
    [conjuncts.extract_if(.., follows).collect(), guarded].concat()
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
