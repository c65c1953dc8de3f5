//! Foresees how far down a plan a filter will be pushed.

use std::collections::BTreeSet;

use datafusion_common::Column;
use datafusion_expr::{Expr, LogicalPlan};

/// For each node, from the scans up, the conjuncts that can go down to it. Each comes with the columns of
/// `plan` that it reads.
pub fn sinking<'a>(
    plan: &LogicalPlan,
    conjuncts: Vec<(&'a Expr, BTreeSet<Column>)>,
) -> Vec<Vec<&'a Expr>> {
    let below = plan.inputs().into_iter().flat_map(|input| {
        let lowered = conjuncts
            .iter()
            .filter_map(|(conjunct, columns)| Some((*conjunct, lowered(plan, input, columns)?)));
        sinking(input, lowered.collect())
    });
    below.chain([conjuncts.iter().map(|it| it.0).collect()]).collect()
}

/// The columns of `input` that those of `plan` are made from, if a filter on them can go below `plan`.
pub fn lowered(
    plan: &LogicalPlan,
    input: &LogicalPlan,
    columns: &BTreeSet<Column>,
) -> Option<BTreeSet<Column>> {
    let each = columns.iter().map(|it| sources(plan, input, it));
    Some(each.collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
}

fn sources(plan: &LogicalPlan, input: &LogicalPlan, column: &Column) -> Option<Vec<Column>> {
    let at = plan.schema().maybe_index_of_column(column)?;
    let read_by = |expr: &Expr| expr.column_refs().into_iter().cloned().collect();
    let is_divided = |window: &Expr| {
        matches!(window.clone().unalias(), Expr::WindowFunction(it)
            if it.params.partition_by.iter().any(|it| it.try_as_col() == Some(column)))
    };
    match plan {
        LogicalPlan::Projection(it) => it.expr.get(at).filter(|it| !it.is_volatile()).map(read_by),
        LogicalPlan::Aggregate(it) => it.group_expr.get(at).map(read_by),
        LogicalPlan::Union(_) => Some(vec![input.schema().qualified_field(at).into()]),
        LogicalPlan::Window(it) if !it.window_expr.iter().all(is_divided) => None,
        _ => input.schema().has_column(column).then(|| vec![column.clone()]),
    }
}
