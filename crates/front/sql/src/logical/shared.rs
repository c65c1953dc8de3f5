//! Relations that a statement reads more than once: a `WITH`, a subquery whose alias is used again, and the
//! subquery of an `IN` whose nulls must also be counted.
//!
//! All readers must see the same rows. Two runs of one plan may not give those, since ties and the order of
//! a sum depend on timing. Such a relation gets a plan of its own, and each reader scans its result.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use datafusion_common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion_common::{Column, Result, TableReference};
use datafusion_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Projection};

use super::guards::{lenient, may_fail_in};
use super::opaque::{as_call, call, table_of};
use super::sinking::sinking;
use super::subqueries::{filtered, substitute};
use crate::joined;
use crate::resolve::Resolved;
use crate::template::{Kind, Template, hole};

const PREFIX: &str = "shared";
/// The readers' filters are joined into one expression, which must stay well within the evaluator's limits.
const FILTER_TEXT_BYTES_MAX: usize = 2 << 10;

#[derive(Default)]
pub struct Shared {
    /// Each reads only tables, and the results of plans before it.
    plans: Vec<LogicalPlan>,
    /// What gives the columns of each relation's first copy, from the result of its plan.
    readers: HashMap<Identity, LogicalPlan>,
}

/// What all copies of a relation have in common.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Identity {
    With(usize),
    Subquery(usize),
}

impl Shared {
    /// The position and the plan of the relation that a scan reads, unless it reads one of the user's tables.
    pub fn named(&self, name: &TableReference) -> Option<(usize, &LogicalPlan)> {
        let at: usize = name.table().strip_prefix(PREFIX)?.parse().ok()?;
        Some((at, &self.plans[at]))
    }

    /// A plan with the columns of `copy`, which gives the same rows wherever it is used.
    ///
    /// Of a later copy it takes only the names of the result's columns, so nothing within two copies is paired.
    pub(super) fn reader(&mut self, identity: Identity, copy: LogicalPlan) -> Result<LogicalPlan> {
        if let Some(first) = self.readers.get(&identity) {
            return renamed(first.clone(), copy.schema().columns());
        } else if !copy.exists(|node| Ok(may_vary(node)))? {
            return Ok(copy);
        }
        let reader = self.add(copy)?;
        self.readers.insert(identity, reader.clone());
        Ok(reader)
    }

    fn add(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        // Each reader computes its own columns, and only for the rows that it wants.
        if let LogicalPlan::Projection(Projection { expr, input, .. }) = plan {
            let input = self.add(Arc::unwrap_or_clone(input))?;
            return Projection::try_new(expr, input.into()).map(LogicalPlan::Projection);
        }
        let (name, columns) = (format!("{PREFIX}{}", self.plans.len()), plan.schema().columns());
        let table = table_of(columns.iter().map(|it| &it.name));
        self.plans.push(plan);
        renamed(LogicalPlanBuilder::scan(name, table, None)?.build()?, columns)
    }

    pub(super) fn map(self, map: impl Fn(LogicalPlan) -> Result<LogicalPlan>) -> Result<Shared> {
        Ok(Shared { plans: self.plans.into_iter().map(map).collect::<Result<_>>()?, ..self })
    }

    /// Optimizes each plan after all that read it, so that it can leave out the rows which none of them wants.
    pub(super) fn optimize(
        &mut self,
        last: &LogicalPlan,
        resolved: &Resolved,
        optimize: impl Fn(LogicalPlan, &Shared) -> Result<LogicalPlan>,
    ) -> Result<()> {
        for at in (0..self.plans.len()).rev() {
            let (plan, mut filters) = (self.plans[at].clone(), Vec::new());
            let columns = plan.schema().columns();
            let values = Vec::from_iter(columns.iter().cloned().map(Expr::Column));
            for reader in self.plans[at + 1..].iter().chain([last]) {
                reader.apply(|node| {
                    if let LogicalPlan::TableScan(scan) = node
                        && self.named(&scan.table_name).is_some_and(|it| it.0 == at)
                    {
                        let own = scan.filters.iter().map(|it| substitute(it, &columns, &values));
                        filters.push(Vec::from_iter(own));
                    }
                    Ok(TreeNodeRecursion::Continue)
                })?;
            }
            // A test may lack the guards of its conjuncts. The readers repeat those conjuncts, and fail if they must.
            let mut tests = true_of_any(&filters, &plan);
            tests
                .iter_mut()
                .filter(|it| may_fail_in(it, &plan, resolved))
                .for_each(|it| *it = lenient(it.clone()));
            self.plans[at] = optimize(filtered(plan, tests)?, self)?;
        }
        Ok(())
    }
}

fn renamed(plan: LogicalPlan, names: Vec<Column>) -> Result<LogicalPlan> {
    let columns = plan.schema().columns();
    assert_eq!(columns.len(), names.len(), "the copies of a relation have the same columns");
    let pairs = columns.into_iter().zip(names);
    let exprs = pairs.map(|(it, own)| Expr::Column(it).alias_qualified(own.relation, own.name));
    Projection::try_new(exprs.collect(), plan.into()).map(LogicalPlan::Projection)
}

/// It names what is known to give the same rows each time, so that a new kind of node is safe by default.
fn may_vary(node: &LogicalPlan) -> bool {
    use LogicalPlan::{EmptyRelation, Filter, Join, Projection, TableScan, Union};
    !matches!(
        node,
        EmptyRelation(_) | Filter(_) | Join(_) | Projection(_) | TableScan(_) | Union(_)
    )
}

/// Tests that are true of any row which passes all conjuncts of one reader. There is one for each column that
/// could skip partitions, and one for each node of the plan, of the conjuncts that can go down to it.
fn true_of_any(readers: &[Vec<Expr>], plan: &LogicalPlan) -> Vec<Expr> {
    let any = |counts: &dyn Fn(&Expr) -> bool| {
        let each = readers
            .iter()
            .map(|it| linked(it.iter().filter(|it| counts(it)).cloned().collect(), " AND "));
        linked(each.collect::<Option<_>>()?, " OR ")
    };
    let columns = BTreeSet::from_iter(readers.iter().flatten().filter_map(bounded_column));
    let bounds = columns.into_iter().map(|column| any(&|it| bounded_column(it) == Some(column)));
    let conjuncts =
        readers.iter().flatten().map(|it| (it, it.column_refs().into_iter().cloned().collect()));
    let sets = sinking(plan, conjuncts.collect());
    let (mut seen, mut room) = (HashSet::new(), FILTER_TEXT_BYTES_MAX);
    let fits = |test: &Expr| room.checked_sub(text_bytes(test)).map(|rest| room = rest).is_some();
    let tests = bounds.chain(sets.iter().map(|set| any(&|it| set.contains(&it)))).flatten();
    tests.filter(|it| seen.insert(it.to_string())).filter(fits).collect()
}

fn bounded_column(conjunct: &Expr) -> Option<&Column> {
    let (template, operands) = as_call(conjunct)?;
    operands.first()?.try_as_col().filter(|_| matches!(template.kind, Kind::Bound(_)))
}

fn linked(mut tests: Vec<Expr>, link: &str) -> Option<Expr> {
    tests.dedup();
    match tests.len() {
        0 | 1 => tests.pop(),
        count => Some(call(Template::test(&joined((0..count).map(hole), link)), tests)),
    }
}

fn text_bytes(expr: &Expr) -> usize {
    as_call(expr)
        .map_or(0, |(it, operands)| it.text.len() + operands.iter().map(text_bytes).sum::<usize>())
}
