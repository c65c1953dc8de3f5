//! Lowers `GROUP BY`, with its grouping sets and its aggregates.

use std::collections::BTreeSet;

use arrow_schema::DataType;
use datafusion_expr::{self as logical, Expr};
use lazyjoin_model::AggregateMode;

use super::lower::{Planner, Row};
use super::scalar::ColumnInfo;
use super::{Column, Flow, Operation, Scalar, Sets, Value};
use crate::logical::{as_call, grouping_sets};
use crate::template::{GROUPING, Kind, Template};
use crate::{Result, SqlError, joined};

impl Planner<'_> {
    pub(super) fn group(&mut self, aggregate: &logical::Aggregate) -> Result<(Flow, Row)> {
        let (mut flow, below) = self.lower(&aggregate.input)?;
        let (mut row, mut groups, mut values) = (Row::new(), Vec::new(), Vec::new());
        let (sets, mut grouped) = (grouping_sets(aggregate), Vec::new());
        let (mut names, mut copies) =
            (aggregate.schema.fields().iter().map(|it| it.name()), Vec::new());
        for (expr, name) in aggregate.group_expr.iter().zip(&mut names) {
            if as_call(expr).is_some_and(|it| matches!(it.0.kind, Kind::NoGroup(_))) {
                // It may be passed on, but nothing reads it.
                let (stored_name, data_type) = (name.clone(), DataType::Null);
                let unread = ColumnInfo { number: 0, stored_name, name: name.clone(), data_type };
                row.insert(name.clone(), unread.into());
                continue;
            }
            let own = self.column(&mut flow, expr, &below, name)?;
            let mut group = self.comparable(&mut flow, &own);
            let shown = if !sets.is_empty() {
                let copy = self.new_column(name, &group.data_type);
                copies.push((copy.clone(), std::mem::replace(&mut group, copy)));
                group.clone()
            } else if own.is_nested() || group == own {
                // Nested values have no least.
                group.clone()
            } else {
                let any = Template::plain_aggregate("min", std::slice::from_ref(&own.data_type));
                values.push(self.value(&any, vec![own], name));
                values[values.len() - 1].column.clone()
            };
            row.insert(name.clone(), shown);
            groups.push(group);
            grouped.push(expr.clone().unalias());
        }
        let (mut groupings, mut sortings) = (Vec::new(), vec![None; values.len()]);
        for (expr, name) in aggregate.aggr_expr.iter().zip(names) {
            let (template, operands) = as_call(expr).expect("it is an aggregate");
            let Kind::Aggregate(call) = &template.kind else { unreachable!("it is an aggregate") };
            if call.function == GROUPING {
                groupings.push((name, grouping(operands, &grouped)?));
                continue;
            }
            let operands = operands.iter().map(|it| self.column(&mut flow, it, &below, ""));
            let operands = operands.collect::<Result<_>>()?;
            let mut value = self.value(template, operands, name);
            if value.is_distinct && value.function == "count" {
                value.arguments.iter_mut().for_each(|it| *it = self.comparable(&mut flow, it));
            }
            row.insert(name.clone(), value.column.clone());
            values.push(value);
            sortings.push(call.sorting.as_ref());
        }
        let mut set = Scalar::call(Template::new("CAST(0 AS BIGINT)", DataType::Int64), []);
        if !sets.is_empty() {
            if sortings.iter().all(Option::is_none) {
                reduce_before_sets(&mut flow, &copies, &mut values);
            }
            let column = self.repeat_for_sets(&mut flow, sets, copies, &mut values);
            set = (&column).into();
            groups.push(column);
        }
        if sets.is_empty() && sortings.iter().all(Option::is_none) {
            self.thin_for_groups(&mut flow, &groups, &mut values);
        }
        let sorted = values.iter_mut().zip(sortings).filter_map(|(value, it)| Some((value, it?)));
        let flow = self.sort_for(flow, &groups, sorted.collect());
        let mut flow = self.aggregate(flow, &groups, values);
        for (name, template) in groupings {
            let column = self.computed(&mut flow, Scalar::call(template, [set.clone()]), name);
            row.insert(name.clone(), column);
        }
        Ok((flow, row))
    }

    /// Returns the column that has each row's set.
    fn repeat_for_sets(
        &mut self,
        flow: &mut Flow,
        sets: &[u64],
        copies: Vec<(Column, Column)>,
        values: &mut [Value],
    ) -> Column {
        // Any filter is null in a blank row, and so is any state.
        for value in values.iter_mut().filter(|it| !it.from_state && it.filter.is_none()) {
            value.filter = Some(self.computed(flow, Scalar::truth(true), ""));
        }
        let column = self.new_column("", &DataType::Int64);
        flow.columns.extend(copies.iter().map(|it| &it.0).chain([&column]).cloned());
        flow.after.push(Operation::Sets(Sets {
            copies,
            sets: sets.into(),
            column: column.clone(),
        }));
        column
    }
}

/// Has each task aggregate by all columns first, so that only its groups are repeated for the sets.
fn reduce_before_sets(flow: &mut Flow, copies: &[(Column, Column)], values: &mut [Value]) {
    if copies.is_empty() || values.iter().any(|it| it.is_distinct) {
        return;
    }
    let all = BTreeSet::from_iter(copies.iter().map(|it| it.1.clone())).into_iter().collect();
    let states = values.iter().map(|it| Value { to_state: true, ..it.clone() }).collect();
    flow.columns.extend(values.iter().flat_map(|it| &it.states).cloned());
    flow.after.push(Operation::Aggregate(AggregateMode::Partial, all, states));
    values.iter_mut().for_each(|it| it.from_state = true);
}

/// Computes `grouping(operands)` from the set.
fn grouping(operands: &[Expr], groups: &[Expr]) -> Result<Template> {
    let bit = |(place, operand): (usize, &Expr)| {
        let at = groups.iter().position(|it| *it == operand.clone().unalias());
        let why = || SqlError::Invalid("each argument of `grouping` must be in GROUP BY".into());
        // Without sets there may be more groups than bits, which are all zero.
        Ok(format!("$0 // {} % 2 * {}", 1_u64 << at.ok_or_else(why)?.min(62), 1_u64 << place))
    };
    let bits = operands.iter().rev().enumerate().map(bit).collect::<Result<Vec<_>>>()?;
    Ok(Template::new(&joined(bits, " + "), DataType::Int64))
}
