//! Lets `AND` guard from left to right, though its conjuncts are pushed down to different places.
//!
//! A conjunct that can fail, and that would get below one of its guards, is tested twice. A [`lenient`] copy,
//! which is true wherever it fails, goes down as the conjunct would have, and so skips the same files and guards
//! the same later ones. The conjunct itself is [`pinned`] above its guards.

use std::collections::BTreeSet;

use datafusion_common::tree_node::TreeNode;
use datafusion_common::{Column, Result};
use datafusion_expr::expr_rewriter::strip_outer_reference;
use datafusion_expr::utils::{conjunction, split_conjunction};
use datafusion_expr::{Expr, Join, JoinType, LogicalPlan, LogicalPlanBuilder, col};
use lazyjoin_predicate::TRUE_ON_ERROR;

use super::opaque::{as_call, call};
use super::sinking::lowered;
use super::subqueries::filtered;
use crate::resolve::Resolved;
use crate::template::{Kind, Template};

type Columns = BTreeSet<Column>;

pub fn lenient(conjunct: Expr) -> Expr {
    call(Template::test(&format!("{TRUE_ON_ERROR}($0)")).of_kind(Kind::Strict), [conjunct])
}

/// The same test, which goes no further down than the `anchors` can.
pub fn pinned(conjunct: Expr, anchors: impl IntoIterator<Item = Expr>) -> Expr {
    call(Template::test("$0"), [conjunct].into_iter().chain(anchors))
}

/// Tests the conjuncts right above the plan. Other filters may pass them. `anchor` is a name for a new column.
pub fn pin_above(plan: LogicalPlan, conjuncts: Vec<Expr>, anchor: &str) -> Result<LogicalPlan> {
    let fence = call(Template::test("true").of_kind(Kind::Fence), []).alias(anchor);
    let columns = plan.schema().columns().into_iter().map(Expr::Column).chain([fence]);
    let plan = LogicalPlanBuilder::from(plan).project(columns)?.build()?;
    filtered(plan, conjuncts.into_iter().map(|it| pinned(it, [col(anchor)])).collect())
}

/// The join's condition, in which each conjunct that would overtake an earlier one stays in the join.
pub fn guarded_condition(join: &Join, resolved: &Resolved) -> Option<Expr> {
    let mut all = Vec::new();
    for conjunct in split_conjunction(join.filter.as_ref()?) {
        let columns = columns_of(conjunct);
        let has_all = |side: &&LogicalPlan| columns.iter().all(|it| side.schema().has_column(it));
        let side = [&*join.left, &join.right].into_iter().find(has_all);
        let read = Columns::from_iter(all.iter().flat_map(columns_of));
        let anchor = side.and_then(|side| {
            let mut anchors = read.iter().cloned().chain(columns_of(join.filter.as_ref()?));
            anchors
                .find(|it| !side.schema().has_column(it))
                .filter(|_| overtakes(conjunct, &all, side, resolved))
        });
        match anchor {
            Some(it) => all
                .extend([lenient(conjunct.clone()), pinned(conjunct.clone(), [Expr::Column(it)])]),
            None => all.push(conjunct.clone()),
        }
    }
    conjunction(all)
}

/// Whether the conjunct could fail on a row that the `earlier` ones, or the filters within the plan, drop.
pub fn overtakes(
    conjunct: &Expr,
    earlier: &[Expr],
    plan: &LogicalPlan,
    resolved: &Resolved,
) -> bool {
    let descent = Descent {
        resolved,
        may_be_key: as_call(conjunct).is_some_and(|(it, _)| match it.kind {
            Kind::Equal(_) | Kind::Unequal(_) => true,
            _ => it.kind == Kind::Other && it.text.contains(" BETWEEN "),
        }),
    };
    let guards = earlier.iter().map(|it| Some(columns_of(it))).collect();
    !conjunct.contains_outer()
        && conjunct.any_column_refs()
        && descent.overtakes(plan, &columns_of(conjunct), can_fail(conjunct, resolved), guards)
}

/// Whether it can fail once it has been pushed into the plan, whose computed columns it then takes over.
pub fn may_fail_in(conjunct: &Expr, plan: &LogicalPlan, resolved: &Resolved) -> bool {
    let descent = Descent { resolved, may_be_key: false };
    descent.overtakes(plan, &columns_of(conjunct), can_fail(conjunct, resolved), vec![None])
}

/// Follows one conjunct down a plan.
struct Descent<'a> {
    resolved: &'a Resolved,
    /// Whether a join whose two sides it reads could match or search by it. It must then stay as it is.
    may_be_key: bool,
}

impl Descent<'_> {
    /// `guards` has the columns of `plan` that each guard reads, or `None` for one that has stayed behind.
    fn overtakes(
        &self,
        plan: &LogicalPlan,
        columns: &Columns,
        mut is_fallible: bool,
        mut guards: Vec<Option<Columns>>,
    ) -> bool {
        match plan {
            LogicalPlan::Filter(it) => guards.push(Some(columns_of(&it.predicate))),
            LogicalPlan::Join(Join {
                join_type: JoinType::LeftSemi | JoinType::LeftAnti, ..
            }) => guards.push(None),
            LogicalPlan::Projection(it) => {
                let mut read =
                    columns.iter().filter_map(|it| plan.schema().maybe_index_of_column(it));
                is_fallible |= read.any(|at| can_fail(&it.expr[at], self.resolved));
            }
            _ => {}
        }
        let inputs =
            plan.inputs().into_iter().filter_map(|it| Some((it, lowered(plan, it, columns)?)));
        let inputs = Vec::from_iter(inputs);
        if inputs.is_empty() {
            let is_here = |guard: &Columns| guard.iter().all(|it| plan.schema().has_column(it));
            return is_fallible
                && !(self.may_be_key && matches!(plan, LogicalPlan::Join(_)))
                && !guards.iter().all(|it| it.as_ref().is_some_and(is_here));
        }
        inputs.into_iter().any(|(input, columns)| {
            let guards = guards.iter().map(|it| lowered(plan, input, it.as_ref()?));
            self.overtakes(input, &columns, is_fallible, guards.collect())
        })
    }
}

pub fn can_fail(expr: &Expr, resolved: &Resolved) -> bool {
    expr.exists(|it| Ok(as_call(it).is_some_and(|it| resolved.fallible.contains(&it.0.text))))
        .expect("the test cannot fail")
}

pub fn has_subquery(expr: &Expr) -> bool {
    expr.exists(|it| Ok(matches!(it, Expr::Exists(_)))).expect("the test cannot fail")
}

/// The side of an inner join that has all that the conjunct reads.
pub fn side_of(conjunct: &Expr, plan: &LogicalPlan) -> Option<usize> {
    let LogicalPlan::Join(Join { join_type: JoinType::Inner, .. }) = plan else { return None };
    let columns = columns_of(conjunct);
    plan.inputs().iter().position(|side| columns.iter().all(|it| side.schema().has_column(it)))
}

/// Whether it reads both sides of one of the inner joins at the top of the plan.
pub fn joins(conjunct: &Expr, plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Join(_))
        && side_of(conjunct, plan).is_none_or(|side| joins(conjunct, plan.inputs()[side]))
}

/// With those that its subqueries read of the outer row.
fn columns_of(expr: &Expr) -> Columns {
    let mut columns = Columns::from_iter(expr.column_refs().into_iter().cloned());
    let note = |it: &Expr| {
        if let Expr::Exists(it) = it {
            let outer = it.subquery.subquery.all_out_ref_exprs().into_iter();
            columns.extend(outer.flat_map(|it| columns_of(&strip_outer_reference(it))));
        }
        Ok(false)
    };
    expr.exists(note).expect("the test cannot fail");
    columns
}
