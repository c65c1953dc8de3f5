//! Has DataFusion plan the resolved statement, and moves each filter as far down as it may go.
//!
//! The plan then has only scans, projections, filters, joins, aggregates, windows and unions.

mod guards;
mod implied;
mod opaque;
mod shared;
mod sinking;
mod subqueries;

use std::sync::Arc;

use datafusion_common::DataFusionError;
use datafusion_common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion_expr::{JoinType, LogicalPlan, LogicalPlanBuilder};
use datafusion_optimizer::eliminate_outer_join::EliminateOuterJoin;
use datafusion_optimizer::push_down_filter::PushDownFilter;
use datafusion_optimizer::{Optimizer, OptimizerContext};
use datafusion_sql::planner::SqlToRel;
use datafusion_sql::sqlparser::dialect::GenericDialect;
use datafusion_sql::sqlparser::parser::{Parser, ParserError};
use lazyjoin_model::{Checks, Sides};

use crate::resolve::Resolved;
use crate::template::Kind;
use crate::{Result, SqlError, quote};
pub use opaque::{as_call, grouping_sets, scan_named};
pub use shared::Shared;

const PARSER_DEPTH_MAX: usize = 2000;
/// How many joins a filter can cross, from key to key.
const IMPLICATIONS_MAX: usize = 8;

/// A check counts the rows of the `checked` sides of the join.
pub fn plan(resolved: &Resolved, checked: Sides<bool>) -> Result<(LogicalPlan, Shared)> {
    let parser = Parser::new(&GenericDialect).with_recursion_limit(PARSER_DEPTH_MAX);
    let statement = match parser.try_with_sql(&resolved.sql).and_then(|mut it| it.parse_statement())
    {
        Err(ParserError::RecursionLimitExceeded) => return Err(SqlError::TooLarge),
        parsed => parsed.expect("the resolver writes valid SQL"),
    };
    let provider = opaque::Provider(resolved, Default::default());
    let plan = SqlToRel::new(&provider).sql_statement_to_plan(statement);
    let plan = plan.map_err(|error| explain(&error, resolved))?;
    if (checked.left || checked.right) && has_join_that_passes_for_a_filter(&plan) {
        return Err(SqlError::Invalid(Checks::NO_JOIN.into()));
    }
    optimize(plan, resolved, checked).map_err(|error| explain(&error, resolved))
}

/// Checks pass over the semi and anti joins of subqueries, and would pass over such a `JOIN` in favour of another.
fn has_join_that_passes_for_a_filter(plan: &LogicalPlan) -> bool {
    let (mut has_filter, mut joins) = (false, 0);
    let visit = plan.apply_with_subqueries(|node| {
        joins += usize::from(matches!(node, LogicalPlan::Join(_) | LogicalPlan::Subquery(_)));
        if let LogicalPlan::Join(join) = node {
            has_filter |= !join.join_type.is_outer() && join.join_type != JoinType::Inner;
        }
        Ok(TreeNodeRecursion::Continue)
    });
    visit.is_ok() && has_filter && joins > 1
}

fn optimize(
    plan: LogicalPlan,
    resolved: &Resolved,
    checked: Sides<bool>,
) -> Result<(LogicalPlan, Shared), DataFusionError> {
    let mut rules = Optimizer::with_rules(vec![Arc::new(PushDownFilter::new())]);
    // This rule copies expressions past any fence, which can take exponential memory.
    if !resolved.templates.values().any(|it| it.kind == Kind::Fence) {
        rules.rules.insert(0, Arc::new(EliminateOuterJoin));
    }
    let push_down =
        |plan| rules.optimize(plan, &OptimizerContext::new().with_max_passes(8), |_, _| {});
    let move_filters = |plan: LogicalPlan, shared: &Shared| {
        let mut plan = push_down(plan)?;
        for _ in 0..IMPLICATIONS_MAX {
            let implied = plan.transform_up(|it| implied::add_filters(it, shared, checked))?;
            if !implied.transformed {
                return Ok(implied.data);
            }
            plan = push_down(implied.data)?;
        }
        Ok(plan)
    };
    let (plan, shared) = subqueries::into_joins(plan, resolved, checked.left || checked.right)?;
    // A rule may look into any shared plan, so all have their fences before the first runs.
    let fenced = |plan: LogicalPlan| plan.transform_up(guard_total).map(|it| it.data);
    let mut shared = shared.map(fenced)?;
    let plan = move_filters(fenced(plan)?, &shared)?;
    shared.optimize(&plan, resolved, move_filters)?;
    Ok((plan, shared))
}

/// DataFusion would push a filter that reads no column below an aggregate with no groups, which yields its
/// row all the same. Nor does it know that grouping sets put nulls in the groups.
fn guard_total(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>, DataFusionError> {
    match &plan {
        LogicalPlan::Aggregate(it) if it.group_expr.is_empty() || !grouping_sets(it).is_empty() => {
            // No filter is pushed below a limit, which planning otherwise ignores.
            LogicalPlanBuilder::from(plan).limit(0, Some(1))?.build().map(Transformed::yes)
        }
        _ => Ok(Transformed::no(plan)),
    }
}

/// The error, with the user's names for columns.
fn explain(error: &DataFusionError, resolved: &Resolved) -> SqlError {
    if let DataFusionError::External(inner) = error.find_root()
        && let Some(own) = inner.downcast_ref::<SqlError>()
    {
        return own.clone();
    }
    let message = error.find_root().message();
    let mut words = message.split(|it: char| !it.is_ascii_alphanumeric());
    match words.find_map(|word| resolved.user_names.get(word)) {
        Some(column) if message.contains("GROUP BY") => ungrouped(column),
        _ if message.starts_with("HAVING") => {
            SqlError::Unsupported("`HAVING` with no aggregate".into())
        }
        _ => SqlError::Invalid(lazyjoin_predicate::excerpt(&message)),
    }
}

pub fn ungrouped(column: &str) -> SqlError {
    SqlError::Invalid(format!(
        "{} must be in GROUP BY, or in an aggregate such as any_value",
        quote(column)
    ))
}

impl From<SqlError> for DataFusionError {
    fn from(error: SqlError) -> DataFusionError {
        DataFusionError::External(error.into())
    }
}
