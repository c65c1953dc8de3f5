//! Walks DataFusion's plan from the tables up, and builds its flows.

use std::collections::HashMap;
use std::rc::Rc;

use arrow_schema::DataType;
use datafusion_common::tree_node::TreeNode;
use datafusion_expr::utils::split_conjunction;
use datafusion_expr::{self as logical, Expr, LogicalPlan};
use lazyjoin_model::{JoinType, Side, Sides};
use lazyjoin_predicate::{AS_STORED, HUGEINT, IN_MICROSECONDS};

use super::alternatives::null_safe;
use super::estimates::Probes;
use super::scalar::ColumnInfo;
use super::{Column, Flow, Nearest, On, Operation, Scalar, Size, Start, Value};
use crate::logical::{Shared, as_call, scan_named, ungrouped};
use crate::resolve::{Resolved, Scan, Unique};
use crate::template::{Ceiling, Kind, Template, without_element};
use crate::{Compiled, Result, Setting};

pub(super) struct Planner<'a> {
    pub resolved: &'a Resolved,
    shared: &'a Shared,
    /// The flow and the row of each shared relation that has been read so far, by its position.
    results: HashMap<usize, (Rc<Flow>, Row)>,
    pub lookup_bytes_max: u64,
    pub probes: Probes<'a>,
    /// Whether this is the [other plan](lazyjoin_model::JoinRequest::other_plan). It has no lookups, not even in a few rows.
    pub is_cautious: bool,
    /// Whether a check repeats the join, with its scans but without its later steps.
    pub is_checked: bool,
    /// Whether the statement aggregates. If not, a refresh may follow it, whose plan must not change with a sample.
    pub has_groups: bool,
    /// The types in which a stored `TIMESTAMP` may have more digits than SQL sees, as an INT96 can.
    cut_types: Vec<DataType>,
    names: Unique,
    count: usize,
    /// What the user calls the values that DataFusion names after their expressions.
    hints: HashMap<String, &'a str>,
}

/// A node's columns, by DataFusion's names for them.
pub(super) type Row = HashMap<String, Column>;

pub fn compile(
    plan: &LogicalPlan,
    shared: &Shared,
    resolved: &Resolved,
    setting: &Setting,
    is_cautious: bool,
) -> Result<Compiled> {
    let (results, names, hints) = Default::default();
    let (lookup_bytes_max, is_checked) = (setting.lookup_bytes_max, setting.checks.need_stages());
    let schemas = resolved.scans.iter().map(|it| &it.table.schema);
    let cut_types = schemas.flat_map(lazyjoin_rows::types_that_hide_nanoseconds).collect();
    let mut planner = Planner {
        resolved,
        shared,
        results,
        lookup_bytes_max,
        probes: Probes::new(&setting.key_counts),
        is_cautious,
        is_checked,
        has_groups: plan
            .exists(|it| Ok(matches!(it, LogicalPlan::Aggregate(_))))
            .is_ok_and(|it| it),
        cut_types,
        names,
        count: 0,
        hints,
    };
    let (flow, row) = planner.lower(plan)?;
    let result = Vec::from_iter(
        resolved.names.iter().cloned().zip(names_of(plan).map(|it| row[it].clone())),
    );
    Ok(Compiled {
        request: super::emit::request(&flow, &result)?,
        probes: planner.probes.into_wanted(),
    })
}

impl Planner<'_> {
    pub fn lower(&mut self, plan: &LogicalPlan) -> Result<(Flow, Row)> {
        match plan {
            LogicalPlan::TableScan(it) => {
                let (mut flow, row) = match self.shared.named(&it.table_name) {
                    Some((at, plan)) => self.scan_shared(at, plan)?,
                    None => self.scan(scan_named(self.resolved, &it.table_name)),
                };
                flow.after
                    .extend(self.scalars(&it.filters, &row)?.into_iter().map(Operation::Filter));
                Ok((flow, row))
            }
            LogicalPlan::EmptyRelation(_) => Ok((self.one_row(), Row::new())),
            LogicalPlan::Limit(it) => self.lower(&it.input),
            LogicalPlan::Filter(it) => self.filter(it),
            LogicalPlan::Window(it) => self.windows(it, |_| u64::MAX),
            LogicalPlan::Projection(it) => {
                for (name, expr) in names_of(plan).zip(&it.expr) {
                    if let (Expr::Column(source), Some(hint)) =
                        (expr.clone().unalias(), self.resolved.user_names.get(name))
                    {
                        self.hints.insert(source.name, hint);
                    }
                }
                let (mut flow, row) = self.lower(&it.input)?;
                // All operands come before the first choice. In turns, each column would take a step of its own.
                let scalars = self.scalars(&it.expr, &row)?.into_iter();
                let scalars = Vec::from_iter(scalars.map(|it| self.among_columns(&mut flow, it)));
                let column = |(name, scalar): (&String, _)| {
                    (name.clone(), self.computed(&mut flow, scalar, name))
                };
                let row = names_of(plan).zip(scalars).map(column).collect();
                Ok((flow, row))
            }
            LogicalPlan::Aggregate(it) => self.group(it),
            LogicalPlan::Union(_) => self.union(plan),
            LogicalPlan::AsOfJoin(it) => self.as_of(it),
            LogicalPlan::Join(it) => {
                let how = match it.join_type {
                    logical::JoinType::Inner => return self.inner_joins(plan),
                    logical::JoinType::Left => JoinType::Left,
                    logical::JoinType::Right => JoinType::Right,
                    logical::JoinType::Full => JoinType::Full,
                    logical::JoinType::LeftSemi => JoinType::Semi,
                    logical::JoinType::LeftAnti => JoinType::Anti,
                    other => unreachable!("nothing writes a {other} join"),
                };
                let ((left, mut row), (right, others)) =
                    (self.lower(&it.left)?, self.lower(&it.right)?);
                row.extend(others);
                let conjuncts = self.scalars(it.filter.iter().flat_map(split_conjunction), &row)?;
                let flows = Sides { left, right };
                let on = self.on(how, conjuncts.into_iter().map(null_safe).collect(), &flows);
                Ok((self.join(flows, on), row))
            }
            other => unreachable!("nothing writes {}", other.display()),
        }
    }

    fn scan(&mut self, Scan { table, columns }: &Scan) -> (Flow, Row) {
        let column = |(id, data_type): &(String, DataType)| {
            let stored_name = self.resolved.user_names[id].clone();
            Rc::new(ColumnInfo { stored_name, ..self.describe(id, data_type) })
        };
        let all = Vec::from_iter(columns.iter().map(column));
        let row = columns.iter().map(|it| it.0.clone()).zip(all.clone()).collect();
        let (columns, size) =
            (all.iter().cloned().collect(), Size { bytes: table.bytes, is_bound: true });
        (Flow { start: Start::Table(table.clone(), all), after: Vec::new(), columns, size }, row)
    }

    /// Each reader gets columns of its own, as for a table, so that two of them can be joined.
    fn scan_shared(&mut self, at: usize, plan: &LogicalPlan) -> Result<(Flow, Row)> {
        let (source, stored) = self
            .results
            .get(&at)
            .cloned()
            .map_or_else(|| self.lower(plan).map(|(flow, row)| (Rc::new(flow), row)), Ok)?;
        let column = |name: &String| (name.clone(), self.new_column(name, &stored[name].data_type));
        let row = Row::from_iter(names_of(plan).map(column));
        let (columns, size) = (row.values().cloned().collect(), source.size);
        let originals =
            stored.iter().filter_map(|(name, it)| Some((row.get(name)?.clone(), it.clone())));
        let start = Start::Shared(source.clone(), originals.collect());
        self.results.insert(at, (source, stored));
        Ok((Flow { start, after: Vec::new(), columns, size }, row))
    }

    /// What a `SELECT` with no `FROM` reads. Every stage reads a table, so it is a count of no rows of one.
    fn one_row(&mut self) -> Flow {
        let (mut flow, _) = self.scan(&self.resolved.scans[0]);
        flow.after.push(Operation::Filter(Scalar::truth(false)));
        let count = self.value(&Template::plain_aggregate("count", &[]), Vec::new(), "");
        self.aggregate(flow, &[], vec![count])
    }

    fn filter(&mut self, filter: &logical::Filter) -> Result<(Flow, Row)> {
        let mut conjuncts = split_conjunction(&filter.predicate);
        let (mut flow, row) = match &*filter.input {
            LogicalPlan::Window(window) => self.windows(window, |number| {
                let rows = conjuncts.iter().filter_map(|it| Some(ceiling(it, number)?.rows)).min();
                conjuncts.retain(|it| ceiling(it, number).is_none_or(|it| !it.is_exact));
                rows.unwrap_or(u64::MAX)
            })?,
            input => self.lower(input)?,
        };
        flow.after.extend(self.scalars(conjuncts, &row)?.into_iter().map(Operation::Filter));
        Ok((flow, row))
    }

    pub fn value(&mut self, template: &Template, mut arguments: Vec<Column>, name: &str) -> Value {
        let Kind::Aggregate(call) = &template.kind else { unreachable!("it is an aggregate") };
        let column = self.new_column(name, &template.data_type);
        let state = |at| {
            let name = format!("{}#{at}", column.name);
            Rc::new(ColumnInfo {
                number: column.number,
                stored_name: name.clone(),
                name,
                data_type: DataType::Null,
            })
        };
        let (states, filter) =
            ((0..call.state_columns).map(state).collect(), arguments.pop_if(|_| call.has_filter));
        let (function, is_distinct) = (call.function.clone(), call.is_distinct);
        Value {
            column,
            states,
            function,
            arguments,
            filter,
            is_distinct,
            from_state: false,
            to_state: false,
        }
    }

    fn union(&mut self, plan: &LogicalPlan) -> Result<(Flow, Row)> {
        let (mut stages, mut columns) = (Vec::new(), Vec::new());
        for branch in branches(plan) {
            let (mut flow, row) = self.lower(branch)?;
            if columns.is_empty() {
                columns.extend(
                    names_of(branch).map(|name| self.new_column(name, &row[name].data_type)),
                );
            }
            for (column, name) in columns.iter().zip(names_of(branch)) {
                flow.compute(column.clone(), (&row[name]).into());
            }
            stages.push(flow);
        }
        Ok((Flow::union(stages), names_of(plan).cloned().zip(columns).collect()))
    }

    fn inner_joins(&mut self, plan: &LogicalPlan) -> Result<(Flow, Row)> {
        let (mut flows, mut row, mut conjuncts, mut rest) =
            (Vec::new(), Row::new(), Vec::new(), vec![plan]);
        while let Some(plan) = rest.pop() {
            match plan {
                LogicalPlan::Join(it) if it.join_type == logical::JoinType::Inner => {
                    conjuncts.splice(..0, it.filter.iter().flat_map(split_conjunction));
                    rest.extend([&*it.right, &it.left]);
                }
                _ => {
                    let (flow, own) = self.lower(plan)?;
                    flows.push(flow);
                    row.extend(own);
                }
            }
        }
        let conjuncts = self.scalars(conjuncts, &row)?.into_iter().map(null_safe).collect();
        Ok((self.join_all(flows, conjuncts), row))
    }

    fn as_of(&mut self, join: &logical::AsOfJoin) -> Result<(Flow, Row)> {
        let ((left, mut row), (right, others)) =
            (self.lower(&join.left)?, self.lower(&join.right)?);
        row.extend(others);
        let mut flows = Sides { left, right };
        let calls = Sides { left: &join.match_condition.left, right: &join.match_condition.right };
        let calls = calls.map(|it| as_call(it).expect("the resolver wrote a call"));
        let Kind::AsOf(as_of) = &calls.left.0.kind else {
            unreachable!("the resolver wrote it so")
        };
        let columns =
            Sides::try_from_fn(|side| self.column(&mut flows[side], &calls[side].1[0], &row, ""))?;
        let equalities = as_of.equalities.iter().zip(1..).map(|(template, at)| {
            Ok(Scalar::call(
                template.clone(),
                self.scalars(Side::BOTH.map(|side| &calls[side].1[at]), &row)?,
            ))
        });
        let nearest =
            Some(Nearest { columns, is_below: as_of.is_below, may_equal: as_of.may_equal });
        let on = On { nearest, ..self.on(as_of.how, equalities.collect::<Result<_>>()?, &flows) };
        Ok((self.join(flows, on), row))
    }

    /// A column that has the expression's value.
    pub fn column(
        &mut self,
        flow: &mut Flow,
        expr: &Expr,
        row: &Row,
        name: &str,
    ) -> Result<Column> {
        let scalar = self.scalar(expr, row)?;
        Ok(self.computed(flow, scalar, name))
    }

    /// Keys, groups and orders go by stored values. Returns the column's value in SQL, if that may be another.
    pub fn sql_value(&self, column: &Column) -> Option<Scalar> {
        let text = match column.is_nested() {
            true => &format!("{AS_STORED}({IN_MICROSECONDS}($0))"),
            false => "coalesce($0)",
        };
        let is_cut = self.cut_types.contains(&without_element(&column.data_type));
        is_cut.then(|| Scalar::call(Template::new(text, column.data_type.clone()), [column.into()]))
    }

    /// A column that stores its [`Planner::sql_value`].
    pub fn comparable(&mut self, flow: &mut Flow, column: &Column) -> Column {
        self.sql_value(column).map_or(column.clone(), |it| self.computed(flow, it, ""))
    }

    /// A choice that assigns is among whole columns, so this computes its operands.
    fn among_columns(&mut self, flow: &mut Flow, scalar: Scalar) -> Scalar {
        match scalar {
            Scalar::Call(choice, operands) if choice.is_assigned() => {
                let stored = |it: &Scalar| Scalar::from(&self.computed(flow, it.clone(), ""));
                Scalar::Call(choice, operands.iter().map(stored).collect())
            }
            other => other,
        }
    }

    pub fn computed(&mut self, flow: &mut Flow, scalar: Scalar, name: &str) -> Column {
        let scalar = self.among_columns(flow, scalar);
        let mut latest = flow.after.iter().rev().take_while(|it| it.is_row_wise());
        let same = latest.find_map(|operation| match operation {
            Operation::Compute(column, it) if *it == scalar => Some(column),
            _ => None,
        });
        scalar.as_column().or(same).cloned().unwrap_or_else(|| {
            let column = self.new_column(name, scalar.data_type());
            flow.compute(column.clone(), scalar);
            column
        })
    }

    pub fn new_column(&mut self, name: &str, data_type: &DataType) -> Column {
        Rc::new(self.describe(name, data_type))
    }

    /// A column's name appears in dry runs and errors, so it resembles the user's.
    fn describe(&mut self, name: &str, data_type: &DataType) -> ColumnInfo {
        let hint = self
            .resolved
            .user_names
            .get(name)
            .map(String::as_str)
            .or(self.hints.get(name).copied());
        // Only the states of aggregates have a `#`.
        let name = self.names.name(&hint.unwrap_or("value").replace('#', "_"));
        self.count += 1;
        ColumnInfo {
            number: self.count,
            stored_name: name.clone(),
            name,
            data_type: data_type.clone(),
        }
    }

    fn scalars<'e>(
        &self,
        exprs: impl IntoIterator<Item = &'e Expr>,
        row: &Row,
    ) -> Result<Vec<Scalar>> {
        exprs.into_iter().map(|it| self.scalar(it, row)).collect()
    }

    fn scalar(&self, expr: &Expr, row: &Row) -> Result<Scalar> {
        match expr {
            Expr::Alias(it) => self.scalar(&it.expr, row),
            Expr::Column(it) => {
                let missing =
                    || ungrouped(self.resolved.user_names.get(&it.name).unwrap_or(&it.name));
                row.get(&it.name).map(Scalar::from).ok_or_else(missing)
            }
            _ => {
                let (template, operands) = as_call(expr).expect("the resolver writes nothing else");
                // These two are stored as other types, whose arithmetic differs.
                let typed = |it: Scalar| match it.as_column().map(|it| &it.data_type) {
                    Some(&HUGEINT) => {
                        Scalar::call(Template::new("CAST($0 AS HUGEINT)", HUGEINT), [it])
                    }
                    Some(DataType::Null) => Scalar::call(Template::null(), []),
                    _ => it,
                };
                Ok(Scalar::Call(
                    template.clone(),
                    self.scalars(operands, row)?.into_iter().map(typed).collect(),
                ))
            }
        }
    }
}

fn names_of(plan: &LogicalPlan) -> impl Iterator<Item = &String> {
    plan.schema().fields().iter().map(|it| it.name())
}

fn branches(plan: &LogicalPlan) -> Vec<&LogicalPlan> {
    match plan {
        LogicalPlan::Union(it) => it.inputs.iter().flat_map(|it| branches(it)).collect(),
        _ => vec![plan],
    }
}

fn ceiling(conjunct: &Expr, number: &str) -> Option<Ceiling> {
    match as_call(conjunct).map(|(template, operands)| (&template.kind, operands))? {
        (Kind::Bound(ceiling), [Expr::Column(it)]) if it.name == number => *ceiling,
        _ => None,
    }
}
