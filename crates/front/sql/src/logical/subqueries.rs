//! Makes joins of the subqueries in expressions.
//!
//! `EXISTS` or `IN` that is a conjunct of a filter becomes a semi or anti join. Any other subquery is reduced
//! to one row for each value of its correlated columns, and joined with a left join. DataFusion's own rules
//! for this must see the operators, and evaluate them.

use arrow_schema::DataType;
use datafusion_common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion_common::{Column, Result};
use datafusion_expr::expr_rewriter::{NamePreserver, strip_outer_reference};
use datafusion_expr::utils::{conjunction, split_conjunction, split_conjunction_owned};
use datafusion_expr::{Expr, JoinType, LogicalPlan, LogicalPlanBuilder, col};
use lazyjoin_predicate::AS_STORED;

use super::guards::{self, has_subquery};
use super::opaque::{as_call, call, grouping_sets};
use super::shared::{Identity, Shared};
use crate::SqlError;
use crate::resolve::Resolved;
use crate::template::{Kind, Template, Use};

pub fn into_joins(
    plan: LogicalPlan,
    resolved: &Resolved,
    is_checked: bool,
) -> Result<(LogicalPlan, Shared)> {
    let mut rewriter = Rewriter { resolved, is_checked, shared: Shared::default(), names: 0 };
    Ok((rewriter.plan(plan)?, rewriter.shared))
}

struct Rewriter<'a> {
    resolved: &'a Resolved,
    /// Whether a check counts the rows that pass their table's filters. It needs those tested on rows with no
    /// partner too, so the join guards none of them.
    is_checked: bool,
    shared: Shared,
    names: usize,
}

struct Subquery<'a> {
    kind: &'a Use,
    is_negated: bool,
    number: usize,
    data_type: &'a DataType,
    subjects: &'a [Expr],
    plan: &'a LogicalPlan,
}

/// A subquery whose references to the outer row have been pulled out of its plan.
#[derive(Clone)]
struct Pulled {
    plan: LogicalPlan,
    /// Its columns, from those of the plan and of the outer row.
    values: Vec<Expr>,
    conditions: Vec<Expr>,
    /// Whether it is an aggregate with no groups. At most one row then meets the conditions, and the values are
    /// right even for the nulls of a left join that finds none.
    is_total: bool,
}

impl Rewriter<'_> {
    fn plan(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        plan.transform_up(|node| self.node(node).map(Transformed::yes)).data()
    }

    fn copy_of_with(&mut self, number: usize, copy: LogicalPlan) -> Result<LogicalPlan> {
        // A correlated one cannot be read twice, since `pull` refuses that.
        match self.resolved.repeats.has_with(number) && !is_correlated(&copy)? {
            true => self.shared.reader(Identity::With(number), copy),
            false => Ok(copy),
        }
    }

    fn node(&mut self, node: LogicalPlan) -> Result<LogicalPlan> {
        let has_subquery = node.expressions().iter().any(has_subquery);
        let Some(mut input) = node.inputs().first().copied().cloned() else { return Ok(node) };
        match node {
            LogicalPlan::Filter(filter) => match as_call(&filter.predicate).map(|it| &it.0.kind) {
                Some(&Kind::With(number)) => self.copy_of_with(number, input),
                _ => self.filter(input, filter.predicate),
            },
            LogicalPlan::Join(mut join) if !has_subquery && !self.is_checked => {
                join.filter = guards::guarded_condition(&join, self.resolved);
                LogicalPlan::Join(join).recompute_schema()
            }
            node if !has_subquery => node.recompute_schema(),
            LogicalPlan::Join(mut join) if join.join_type == JoinType::Inner => {
                let condition = join.filter.take().expect("it has a subquery");
                self.filter(LogicalPlan::Join(join), condition)
            }
            LogicalPlan::Join(outer) => {
                let mut sides = [input, LogicalPlan::clone(&outer.right)];
                let condition =
                    self.values_on_sides(outer.filter.expect("it has a subquery"), &mut sides)?;
                let [mut left, right] = sides;
                join(&mut left, right, outer.join_type, vec![condition])?;
                self.node(left)
            }
            LogicalPlan::AsOfJoin(_) => refuse("a subquery in the ON of an ASOF join"),
            node => {
                let names = NamePreserver::new(&node);
                let exprs = node
                    .expressions()
                    .into_iter()
                    .map(|expr| Ok(names.save(&expr).restore(self.values_in(expr, &mut input)?)));
                node.with_new_exprs(exprs.collect::<Result<_>>()?, vec![input])
            }
        }
    }

    fn filter(&mut self, mut input: LogicalPlan, predicate: Expr) -> Result<LogicalPlan> {
        let (conjuncts, mut rest) = (split_conjunction_owned(predicate), Vec::new());
        // What joins two tables cannot wait for its guards, so those go down to their own tables.
        let is_key = |it: &Expr| guards::can_fail(it, self.resolved) && guards::joins(it, &input);
        let guard_count = conjuncts.iter().rposition(is_key).unwrap_or(0);
        for (at, conjunct) in conjuncts.into_iter().enumerate() {
            let can_sink = at < guard_count
                && has_subquery(&conjunct)
                && !guards::joins(&conjunct, &input)
                && !guards::overtakes(&conjunct, &rest, &input, self.resolved);
            match can_sink {
                true => input = self.apply_below(input, conjunct)?,
                false => rest.push(conjunct),
            }
        }
        self.apply(input, rest)
    }

    /// Applies the conjunct to the one table of an inner join that it reads.
    fn apply_below(&mut self, plan: LogicalPlan, conjunct: Expr) -> Result<LogicalPlan> {
        match (guards::side_of(&conjunct, &plan), plan) {
            (Some(at), LogicalPlan::Join(mut join)) => {
                let side = if at == 0 { &mut join.left } else { &mut join.right };
                *side = self.apply_below(LogicalPlan::clone(side), conjunct)?.into();
                LogicalPlan::Join(join).recompute_schema()
            }
            (_, table) => self.apply(table, vec![conjunct]),
        }
    }

    fn apply(&mut self, mut input: LogicalPlan, conjuncts: Vec<Expr>) -> Result<LogicalPlan> {
        let (mut rest, mut held) = (Vec::new(), Vec::new());
        for conjunct in conjuncts {
            let conjunct = conjunct
                .map_children(|it| self.values_in(it, &mut input).map(Transformed::yes))
                .data()?;
            let test = match Subquery::of(&conjunct).filter(|it| *it.kind != Use::Scalar) {
                Some(test) => self.sift(&test, &mut input)?,
                None => Some(self.values_in(conjunct, &mut input)?),
            };
            match test {
                Some(test)
                    if !self.is_checked
                        && guards::overtakes(&test, &rest, &input, self.resolved) =>
                {
                    rest.push(guards::lenient(test.clone()));
                    held.push(test);
                }
                test => rest.extend(test),
            }
        }
        if held.is_empty() {
            return filtered(input, rest);
        }
        // References to the outer query are pulled up later, which would take the anchor away.
        let (outer, own) = rest.into_iter().partition(Expr::contains_outer);
        filtered(guards::pin_above(filtered(input, own)?, held, &self.new_name())?, outer)
    }

    /// Applies a test as a semi or anti join. Returns what must be true of a row besides.
    fn sift(&mut self, test: &Subquery, input: &mut LogicalPlan) -> Result<Option<Expr>> {
        // Any other subquery is grouped, or is read by others too.
        let is_paired = !self.is_checked
            && (!test.is_negated || test.subjects.is_empty())
            && !self.resolved.repeats.has_subquery(test.number);
        let pulled = self.pull_up(test, test.is_negated, is_paired, input)?;
        let (mut equalities, mut rest) = (test.equalities(&pulled), None);
        // `NOT IN` also drops a row that is compared with a null. Counting the nulls spares a test of each pair.
        let can_count = correlated_keys(&mut pulled.conditions.clone()).is_ok()
            && !pulled.values[0].contains_outer();
        match (test.is_negated, test.subjects) {
            (false, _) | (_, []) => {}
            (true, [subject]) if can_count => {
                rest = Some(self.is_decided(subject, &pulled, input)?);
            }
            (true, [_]) => equalities = vec![call(Template::test("$0 IS NOT FALSE"), equalities)],
            (true, _) => return refuse("`NOT IN` with several columns, unlike `NOT EXISTS`,"),
        }
        let how = if test.is_negated { JoinType::LeftAnti } else { JoinType::LeftSemi };
        match [pulled.conditions.clone(), equalities].concat() {
            none if none.is_empty() => return self.truth(test, pulled, input).map(Some),
            conditions => join(input, pulled.plan, how, conditions)?,
        }
        Ok(rest)
    }

    fn values_in(&mut self, expr: Expr, input: &mut LogicalPlan) -> Result<Expr> {
        let replace = |expr| match Subquery::of(&expr) {
            Some(subquery) => self.value(&subquery, input).map(Transformed::yes),
            None => Ok(Transformed::no(expr)),
        };
        expr.transform_up(replace).data()
    }

    /// As [`Rewriter::values_in`] for a join's condition. Each subquery goes to the side that it reads.
    fn values_on_sides(&mut self, condition: Expr, sides: &mut [LogicalPlan; 2]) -> Result<Expr> {
        let replace = |expr| {
            let Some(subquery) = Subquery::of(&expr) else { return Ok(Transformed::no(expr)) };
            let outer = subquery.plan.all_out_ref_exprs().into_iter().map(strip_outer_reference);
            let read = Vec::from_iter(outer.chain(subquery.subjects.iter().cloned()));
            let has_all = |side: &&mut LogicalPlan| {
                read.iter().flat_map(Expr::column_refs).all(|it| side.schema().has_column(it))
            };
            match sides.iter_mut().rfind(has_all) {
                Some(side) => self.value(&subquery, side).map(Transformed::yes),
                None => refuse(
                    "a subquery that reads both sides, in the ON of any join but an inner one,",
                ),
            }
        };
        inner_only(vec![condition])?.remove(0).transform_up(replace).data()
    }

    /// Joins to `input` what it takes to compute the subquery's value, and returns that.
    fn value(&mut self, subquery: &Subquery, input: &mut LogicalPlan) -> Result<Expr> {
        let pulled = self.pull_up(subquery, true, false, input)?;
        match subquery.kind {
            Use::Scalar => self.scalar(pulled, subquery.data_type, input),
            _ => self.truth(subquery, pulled, input),
        }
    }

    fn truth(
        &mut self,
        subquery: &Subquery,
        pulled: Pulled,
        input: &mut LogicalPlan,
    ) -> Result<Expr> {
        let conditions = [pulled.conditions.clone(), subquery.equalities(&pulled)].concat();
        let matches = self.has_match(Pulled { conditions, ..pulled.clone() }, input)?;
        let truth = match subquery.subjects {
            [] => matches,
            [subject] => {
                let is_decided = self.is_decided(subject, &pulled, input)?;
                let text = "CASE WHEN $0 THEN true WHEN $1 THEN false END";
                call(Template::test(text), [matches, is_decided])
            }
            _ => return refuse("`IN` with several columns, other than as a conjunct of a filter,"),
        };
        Ok(if subquery.is_negated { call(Template::test("NOT $0"), [truth]) } else { truth })
    }

    /// Whether any row meets the conditions. One of them may be an inequality: if any value meets that, so does
    /// the least or the greatest.
    fn has_match(&mut self, mut pulled: Pulled, input: &mut LogicalPlan) -> Result<Expr> {
        let inequality = pulled.conditions.iter().enumerate().find_map(|(at, condition)| {
            let (template, operands) = as_call(condition)?;
            let Kind::Unequal(types) = &template.kind else { return None };
            let is_own =
                |&it: &usize| !operands[it].contains_outer() && !operands[1 - it].any_column_refs();
            let own = (0..2).find(is_own)?;
            Some((at, Template::clone(template), operands.to_vec(), own, [types[own].clone()]))
        });
        let Some((at, template, mut operands, own, types)) = inequality else {
            return Ok(call(
                Template::test("$0 > 0"),
                self.summarize(&pulled, [count(None)], input)?,
            ));
        };
        pulled.conditions.remove(at);
        let extreme = |it| call(Template::plain_aggregate(it, &types), [operands[own].clone()]);
        let tests = self.summarize(&pulled, ["min", "max"].map(extreme), input)?.map(|extreme| {
            operands[own] = extreme;
            strip_outer_reference(call(template.clone(), operands.clone()))
        });
        Ok(call(Template::test("coalesce($0 OR $1, false)"), tests))
    }

    fn scalar(
        &mut self,
        pulled: Pulled,
        data_type: &DataType,
        input: &mut LogicalPlan,
    ) -> Result<Expr> {
        let value = pulled.values[0].clone();
        if pulled.is_total {
            // One alias may be used twice, and a join's columns must have distinct names.
            let columns = pulled.plan.schema().columns();
            let (named, renamed) = self.named(columns.iter().cloned().map(Expr::Column));
            let conditions = pulled.conditions.iter().map(|it| substitute(it, &columns, &renamed));
            let right = LogicalPlanBuilder::from(pulled.plan).project(named)?.build()?;
            join(input, right, JoinType::Left, conditions.collect())?;
            return Ok(strip_outer_reference(substitute(&value, &columns, &renamed)));
        }
        if let DataType::Struct(_) = data_type {
            return refuse(
                "a scalar subquery that yields a struct, a list or a map, other than by `any_value`,",
            );
        }
        let first =
            call(Template::plain_aggregate("first", std::slice::from_ref(data_type)), [value]);
        let text = &format!(
            "{AS_STORED}(CASE WHEN $0 > 1 THEN error('a scalar subquery has more than one row') ELSE $1 END)"
        );
        let [rows, first] = self.summarize(&pulled, [count(None), first], input)?;
        let first = if data_type.is_null() { call(Template::null(), []) } else { first };
        Ok(call(Template::new(text, data_type.clone()), [rows, first]))
    }

    /// Whether `subject IN (subquery)` is false, and not null, if it has no match.
    fn is_decided(
        &mut self,
        subject: &Expr,
        pulled: &Pulled,
        input: &mut LogicalPlan,
    ) -> Result<Expr> {
        let [rows, values] =
            self.summarize(pulled, [count(None), count(Some(&pulled.values[0]))], input)?;
        let text = "$0 = 0 OR ($0 = $1 AND $2 IS NOT NULL)";
        Ok(call(Template::test(text), [rows, values, subject.clone()]))
    }

    /// Appends to each row of `input` these aggregates of the subquery.
    fn summarize<const N: usize>(
        &mut self,
        pulled: &Pulled,
        calls: [Expr; N],
        input: &mut LogicalPlan,
    ) -> Result<[Expr; N]> {
        let summary = self.aggregate(pulled.clone(), Vec::new(), calls.into())?;
        join(input, summary.plan, JoinType::Left, summary.conditions)?;
        Ok(summary.values.try_into().expect("each call has a value"))
    }

    /// An `IN` reads its subquery a second time if it `minds_nulls`.
    fn pull_up(
        &mut self,
        subquery: &Subquery,
        minds_nulls: bool,
        is_paired: bool,
        input: &LogicalPlan,
    ) -> Result<Pulled> {
        let plan = self.plan(subquery.plan.clone())?;
        let mut pulled = self.pull(&plan, is_paired)?;
        let is_distant = |it: &Expr| {
            Ok(matches!(it, Expr::OuterReferenceColumn(_, it) if !input.schema().has_column(it)))
        };
        for expr in pulled.values.iter().chain(&pulled.conditions) {
            if expr.exists(is_distant)? {
                return refuse(
                    "a subquery that refers to a column two queries out, or to one that is not grouped by,",
                );
            }
        }
        if pulled.is_total && !pulled.conditions.is_empty() && *subquery.kind != Use::Scalar {
            return refuse("`EXISTS` or `IN` of a correlated aggregate with no GROUP BY");
        }
        if (minds_nulls && !subquery.subjects.is_empty())
            || self.resolved.repeats.has_subquery(subquery.number)
        {
            pulled.plan = self.shared.reader(Identity::Subquery(subquery.number), pulled.plan)?;
        }
        Ok(pulled)
    }

    /// If it `is_paired`, a join tests each of its rows beside the outer ones, which can then guard its filters.
    fn pull(&mut self, plan: &LogicalPlan, is_paired: bool) -> Result<Pulled> {
        if !is_correlated(plan)? {
            let values = plan.schema().columns().into_iter().map(Expr::Column).collect();
            return Ok(Pulled {
                plan: plan.clone(),
                values,
                conditions: Vec::new(),
                is_total: is_total(plan, &self.shared),
            });
        }
        let [input] = plan.inputs()[..] else {
            return refuse("a reference to the outer query from within a subquery's join or UNION");
        };
        let is_paired =
            is_paired && matches!(plan, LogicalPlan::Projection(_) | LogicalPlan::Filter(_));
        let (mut below, columns) = (self.pull(input, is_paired)?, input.schema().columns());
        let values = below.values.clone();
        let lowered = |exprs: &[Expr]| {
            Vec::from_iter(exprs.iter().map(|it| substitute(it, &columns, &values)))
        };
        match plan {
            LogicalPlan::Projection(it) => Ok(Pulled { values: lowered(&it.expr), ..below }),
            _ if below.is_total && !below.conditions.is_empty() => {
                refuse("`HAVING` or `LIMIT` on a correlated aggregate with no GROUP BY")
            }
            LogicalPlan::Filter(it) => {
                let conjuncts = split_conjunction(&it.predicate).into_iter();
                let (mut conditions, mut own) = (below.conditions, Vec::new());
                for conjunct in conjuncts.map(|it| substitute(it, &columns, &values)) {
                    match conditions.first() {
                        _ if conjunct.contains_outer() => conditions.push(conjunct),
                        Some(guard) if is_paired && guards::can_fail(&conjunct, self.resolved) => {
                            own.push(guards::lenient(conjunct.clone()));
                            conditions.push(guards::pinned(conjunct, [guard.clone()]));
                        }
                        _ => own.push(conjunct),
                    }
                }
                Ok(Pulled { plan: filtered(below.plan, own)?, values, conditions, is_total: false })
            }
            LogicalPlan::Aggregate(it) if !grouping_sets(it).is_empty() => {
                refuse("a correlated subquery with grouping sets")
            }
            LogicalPlan::Aggregate(it) => {
                self.aggregate(below, lowered(&it.group_expr), lowered(&it.aggr_expr))
            }
            LogicalPlan::Window(it) => {
                let keys = Vec::from_iter(
                    correlated_keys(&mut below.conditions)?.into_iter().map(|it| it.clone()),
                );
                let mut windows = inner_only(lowered(&it.window_expr))?;
                for window in &mut windows {
                    let Expr::WindowFunction(window) = window else {
                        unreachable!("it has no alias")
                    };
                    window.params.partition_by.extend(keys.clone());
                }
                let (windows, numbers) = self.named(windows);
                let plan = LogicalPlanBuilder::from(below.plan).window(windows)?.build()?;
                Ok(Pulled { plan, values: [values, numbers].concat(), is_total: false, ..below })
            }
            _ => unreachable!("the resolver writes nothing else"),
        }
    }

    /// Aggregates for all outer rows at once, by grouping also by what they are compared with.
    fn aggregate(&mut self, pulled: Pulled, groups: Vec<Expr>, calls: Vec<Expr>) -> Result<Pulled> {
        let (Pulled { plan, mut conditions, .. }, is_total) = (pulled, groups.is_empty());
        let (mut groups, mut values) = self.named(inner_only(groups)?);
        for key in correlated_keys(&mut conditions)? {
            let (named, mut columns) = self.named([key.clone()]);
            groups.extend(named);
            *key = columns.remove(0);
        }
        let (calls, results) = self.named(inner_only(calls)?);
        values.extend(calls.iter().zip(results).map(|(named, result)| {
            match as_call(named).map(|it| &it.0.kind) {
                Some(Kind::Aggregate(it)) if it.function == "count" => {
                    call(Template::new("coalesce($0, 0)", DataType::Int64), [result])
                }
                _ => result,
            }
        }));
        let plan = LogicalPlanBuilder::from(plan).aggregate(groups, calls)?.build()?;
        Ok(Pulled { plan, values, conditions, is_total })
    }

    fn new_name(&mut self) -> String {
        self.names += 1;
        format!("s{}", self.names)
    }

    /// Each expression under a new name, and the columns of those names.
    fn named(&mut self, exprs: impl IntoIterator<Item = Expr>) -> (Vec<Expr>, Vec<Expr>) {
        let name = |expr: Expr| {
            let name = self.new_name();
            (expr.alias(&name), col(name))
        };
        exprs.into_iter().map(name).unzip()
    }
}

impl<'a> Subquery<'a> {
    fn of(expr: &'a Expr) -> Option<Subquery<'a>> {
        let (template, operands) = as_call(expr)?;
        let (Kind::Subquery { kind, is_negated, number }, [subjects @ .., Expr::Exists(last)]) =
            (&template.kind, operands)
        else {
            return None;
        };
        let (data_type, plan) = (&template.data_type, &last.subquery.subquery);
        Some(Subquery { kind, is_negated: *is_negated, number: *number, data_type, subjects, plan })
    }

    /// Those of `IN`, written as conditions within the subquery.
    fn equalities(&self, pulled: &Pulled) -> Vec<Expr> {
        let Use::In(templates) = self.kind else { return Vec::new() };
        let outer = |subject| {
            replace_columns(subject, |it| datafusion_expr::out_ref_col(DataType::Boolean, it))
        };
        let pairs = self.subjects.iter().map(outer).zip(pulled.values.clone());
        templates
            .iter()
            .zip(pairs)
            .map(|(it, pair)| call(it.clone(), <[_; 2]>::from(pair)))
            .collect()
    }
}

/// The subquery's side of each condition. Those that have such a side must be equalities.
fn correlated_keys(conditions: &mut [Expr]) -> Result<Vec<&mut Expr>> {
    let mut keys = Vec::new();
    for condition in conditions.iter_mut().filter(|it| it.any_column_refs()) {
        // Two groups could equal one outer value if they were rounded to floats.
        let equality = as_call(condition).and_then(|it| it.0.equality());
        let is_exact = equality.is_some_and(|it| it.is_alike || !it.compared_as.is_floating());
        let operands = match condition {
            Expr::ScalarFunction(it) if is_exact => &mut it.args[..],
            _ => &mut [],
        };
        let has_outer_side = operands.iter().any(|it| !it.any_column_refs());
        let is_key =
            |it: &&mut Expr| has_outer_side && it.any_column_refs() && !it.contains_outer();
        let Some(key) = operands.iter_mut().find(is_key) else {
            return refuse(
                "a subquery that is correlated by other than `=`, and is grouped or used as a value,",
            );
        };
        keys.push(key);
    }
    Ok(keys)
}

fn inner_only(exprs: Vec<Expr>) -> Result<Vec<Expr>> {
    match exprs.iter().any(Expr::contains_outer) {
        true => refuse("a reference to the outer query outside a subquery's WHERE"),
        false => Ok(exprs),
    }
}

fn is_correlated(plan: &LogicalPlan) -> Result<bool> {
    plan.exists(|node| Ok(node.contains_outer_reference()))
}

fn is_total(plan: &LogicalPlan, shared: &Shared) -> bool {
    match plan {
        LogicalPlan::Projection(it) => is_total(&it.input, shared),
        LogicalPlan::TableScan(it) => {
            shared.named(&it.table_name).is_some_and(|(_, plan)| is_total(plan, shared))
        }
        LogicalPlan::Aggregate(it) => it.group_expr.is_empty(),
        _ => false,
    }
}

fn count(operand: Option<&Expr>) -> Expr {
    call(Template::plain_aggregate("count", &[]), operand.cloned())
}

fn join(
    input: &mut LogicalPlan,
    right: LogicalPlan,
    how: JoinType,
    conditions: Vec<Expr>,
) -> Result<()> {
    let condition = conjunction(conditions).map(strip_outer_reference);
    let condition = condition.unwrap_or_else(|| call(Template::test("true"), []));
    *input = LogicalPlanBuilder::from(std::mem::take(input))
        .join_on(right, how, [condition])?
        .build()?;
    Ok(())
}

pub fn filtered(plan: LogicalPlan, conjuncts: Vec<Expr>) -> Result<LogicalPlan> {
    match conjunction(conjuncts) {
        Some(predicate) => LogicalPlanBuilder::from(plan).filter(predicate)?.build(),
        None => Ok(plan),
    }
}

pub fn substitute(expr: &Expr, columns: &[Column], values: &[Expr]) -> Expr {
    replace_columns(expr, |column| {
        values[columns.iter().position(|it| it.name == column.name).expect("the input has it")]
            .clone()
    })
}

fn replace_columns(expr: &Expr, replace: impl Fn(Column) -> Expr) -> Expr {
    let each = |expr| match expr {
        Expr::Column(column) => Ok(Transformed::yes(replace(column))),
        other => Ok(Transformed::no(other)),
    };
    expr.clone().unalias().transform_up(each).data().expect("the replacing cannot fail")
}

fn refuse<T>(part: &str) -> Result<T> {
    Err(SqlError::Unsupported(part.into()).into())
}
