//! Carries a filter on one side's key over to the other side, so that both skip the same partitions.
//!
//! Only a comparison with constants is carried, since anything else could fail on a key that has no match.
//! None is carried to a side that a check counts, since the rows that it drops are those that have no partner.

use std::sync::Arc;

use datafusion_common::tree_node::Transformed;
use datafusion_common::{Column, Result};
use datafusion_expr::utils::split_conjunction;
use datafusion_expr::{Expr, Filter, JoinType, LogicalPlan};
use lazyjoin_model::Sides;

use super::Shared;
use super::opaque::{as_call, call};
use crate::template::{Kind, Template};

pub fn add_filters(
    plan: LogicalPlan,
    shared: &Shared,
    checked: Sides<bool>,
) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Join(mut join) = plan else { return Ok(Transformed::no(plan)) };
    let mut is_changed = false;
    for (template, operands) in join.filter.iter().flat_map(split_conjunction).filter_map(as_call) {
        let [Expr::Column(a), Expr::Column(b)] = operands else { continue };
        if !template.equality().is_some_and(|it| it.is_alike) {
            continue;
        }
        for (from, to) in [(a, b), (b, a)] {
            use JoinType::{Inner, Left, LeftAnti, LeftSemi, Right};
            let (source, target) = match (join.left.schema().has_column(to), join.join_type) {
                (true, Inner | Right | LeftSemi) if !checked.left => (&join.right, &mut join.left),
                (false, Inner | Left | LeftSemi | LeftAnti) if !checked.right => {
                    (&join.left, &mut join.right)
                }
                _ => continue,
            };
            for bound in bounds(source, from, shared) {
                if !bounds(target, to, shared).contains(&bound) {
                    let test = call(Template::clone(&bound), [Expr::Column(to.clone())]);
                    *target = LogicalPlan::Filter(Filter::try_new(test, target.clone())?).into();
                    is_changed = true;
                }
            }
        }
    }
    Ok(Transformed::new_transformed(LogicalPlan::Join(join), is_changed))
}

/// Comparisons that are true of the column in every row.
fn bounds(plan: &LogicalPlan, column: &Column, shared: &Shared) -> Vec<Arc<Template>> {
    let bounds = |plan: &LogicalPlan, column: &Column| bounds(plan, column, shared);
    let Some(at) = plan.schema().maybe_index_of_column(column) else { return Vec::new() };
    let below =
        |input: &LogicalPlan, source: Option<&Expr>| match source.cloned().map(Expr::unalias) {
            Some(Expr::Column(source)) => bounds(input, &source),
            _ => Vec::new(),
        };
    let among = |conjuncts: Vec<&Expr>| {
        let own = conjuncts.into_iter().filter_map(as_call).filter(|(template, operands)| {
            matches!(template.kind, Kind::Bound(_)) && operands[0].try_as_col() == Some(column)
        });
        Vec::from_iter(own.map(|it| it.0.clone()))
    };
    match plan {
        LogicalPlan::TableScan(it) => {
            let inner = shared
                .named(&it.table_name)
                .map(|(_, plan)| bounds(plan, &plan.schema().qualified_field(at).into()));
            [among(it.filters.iter().collect()), inner.unwrap_or_default()].concat()
        }
        LogicalPlan::Filter(it) => {
            [among(split_conjunction(&it.predicate)), bounds(&it.input, column)].concat()
        }
        LogicalPlan::Projection(it) => below(&it.input, it.expr.get(at)),
        LogicalPlan::Aggregate(it) => below(&it.input, it.group_expr.get(at)),
        LogicalPlan::Window(it) => bounds(&it.input, column),
        LogicalPlan::AsOfJoin(it) => bounds(&it.left, column),
        LogicalPlan::Join(it) => match it.join_type {
            JoinType::Inner => [bounds(&it.left, column), bounds(&it.right, column)].concat(),
            JoinType::Right => bounds(&it.right, column),
            JoinType::Full => Vec::new(),
            _ => bounds(&it.left, column),
        },
        _ => Vec::new(),
    }
}
