//! Plans window functions. Those with one `PARTITION BY` and `ORDER BY` share a sort, and so agree on ties.

use datafusion_expr::{self as logical, Expr};
use lazyjoin_model::{Frame, FrameEdge, WindowFunction};

use super::lower::{Planner, Row};
use super::{Column, Firsts, Flow, Operation, Size, SortKey};
use crate::Result;
use crate::logical::as_call;
use crate::template::Kind;

/// A guess at the length of a list or a series.
const ELEMENTS: u64 = 32;

#[derive(Clone)]
pub(super) struct Window {
    pub within: Vec<Column>,
    pub order: Vec<SortKey>,
    pub calls: Vec<WindowCall>,
}

/// As the model's.
#[derive(Clone)]
pub(super) struct WindowCall {
    pub column: Column,
    pub function: WindowFunction,
    pub arguments: Vec<Column>,
    pub filter: Option<Column>,
    pub is_distinct: bool,
    pub frame: Frame,
    pub bounds: Vec<Column>,
}

impl Planner<'_> {
    /// `rows_of` says how many rows of each group a later filter on the row number of this name keeps.
    pub(super) fn windows(
        &mut self,
        node: &logical::Window,
        rows_of: impl FnOnce(&str) -> u64,
    ) -> Result<(Flow, Row)> {
        let ((mut flow, mut row), mut windows) = (self.lower(&node.input)?, Vec::<Window>::new());
        for expr in &node.window_expr {
            let name = expr.schema_name().to_string();
            if let Some((template, [source])) = as_call(expr).filter(|it| it.0.kind == Kind::Unnest)
            {
                let (source, element) = (
                    self.column(&mut flow, source, &row, "")?,
                    self.new_column(&name, &template.data_type),
                );
                flow.columns.insert(element.clone());
                flow.after.push(Operation::Unnest(element.clone(), source));
                flow.size =
                    Size { bytes: flow.size.bytes.saturating_mul(ELEMENTS), is_bound: false };
                row.insert(name, element);
                // The resolver leaves it alone in its node.
                return Ok((flow, row));
            }
            let Window { within, order, calls } = self.window_of(expr, &name, &mut flow, &row)?;
            row.insert(name, calls[0].column.clone());
            match windows.iter_mut().find(|it| it.within == within && it.order == order) {
                Some(window) => window.calls.extend(calls),
                None => windows.push(Window { within, order, calls }),
            }
        }
        // Only the last can drop rows, since each function must see them all.
        windows.sort_by_key(|it| it.number().is_some());
        let last = windows.pop().expect("it has a call");
        let name = row.iter().find(|it| Some(it.1) == last.number()).map(|it| it.0);
        let rows = name.map_or(u64::MAX, |it| rows_of(it));
        let flow = windows.into_iter().fold(flow, |flow, it| self.window(flow, it, u64::MAX));
        Ok((self.window(flow, last, rows), row))
    }

    /// A window with one call.
    fn window_of(&mut self, expr: &Expr, name: &str, flow: &mut Flow, row: &Row) -> Result<Window> {
        let (template, operands) = as_call(expr).expect("it is a call");
        let (Kind::Window(windowing), Expr::WindowFunction(call)) =
            (&template.kind, expr.clone().unalias())
        else {
            unreachable!("it is a window")
        };
        let mut key = |expr| self.column(flow, expr, row, "").map(|it| self.comparable(flow, &it));
        let within = call.params.partition_by.iter().map(&mut key).collect::<Result<_>>()?;
        let order = call.params.order_by.iter().map(|it| {
            Ok(SortKey {
                column: key(&it.expr)?,
                is_descending: !it.asc,
                nulls_first: it.nulls_first,
            })
        });
        let order = order.collect::<Result<_>>()?;
        let operands = operands.iter().map(|it| self.column(flow, it, row, ""));
        let mut arguments = operands.collect::<Result<Vec<_>>>()?;
        let (frame, is_distinct) = (windowing.frame, windowing.is_distinct);
        let ranges = [frame.start, frame.end].into_iter().filter(|&it| it == FrameEdge::Range);
        let bounds = arguments.split_off(arguments.len() - 2 * ranges.count());
        let filter = arguments.pop_if(|_| windowing.has_filter);
        if is_distinct {
            arguments.iter_mut().for_each(|it| *it = self.comparable(flow, it));
        }
        let (column, function) =
            (self.new_column(name, &template.data_type), windowing.function.clone());
        let call = WindowCall { column, function, arguments, filter, is_distinct, frame, bounds };
        Ok(Window { within, order, calls: vec![call] })
    }

    /// If it only numbers rows, it keeps so many `rows` of each group.
    pub(super) fn window(&mut self, flow: Flow, mut window: Window, rows: u64) -> Flow {
        if let number @ Some(_) = window.number().cloned() {
            return self
                .firsts(flow, Firsts { within: window.within, order: window.order, rows, number });
        }
        let mut flow = self.whole(flow, &window.within);
        for call in window.calls.iter_mut().filter(|it| it.is_distinct) {
            let within = window.within.iter().chain(&call.arguments).chain(&call.filter);
            let number;
            (flow, number) = self.numbered(flow, within.cloned().collect(), window.order.clone());
            call.filter = Some(self.is_first(&mut flow, &number, call.filter.as_ref()));
        }
        flow.columns.extend(window.calls.iter().map(|it| it.column.clone()));
        flow.after.push(Operation::Window(window));
        flow
    }
}

impl Window {
    /// Its column, if it has only a `row_number()`.
    fn number(&self) -> Option<&Column> {
        match &self.calls[..] {
            [WindowCall { column, function: WindowFunction::RowNumber, .. }] => Some(column),
            _ => None,
        }
    }
}
