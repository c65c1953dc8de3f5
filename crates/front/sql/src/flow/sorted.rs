//! Plans the windows that a quantile, a `string_agg` or a `list` takes its value from.

use arrow_schema::DataType;
use lazyjoin_model::{Frame, WindowFunction};

use super::lower::Planner;
use super::windows::{Window, WindowCall};
use super::{Column, Flow, Scalar, SortKey, Value};
use crate::template::{Sorted, Sorting, Template};

impl Planner<'_> {
    /// Makes each of these values a plain `any_value` of the flow that it returns.
    pub(super) fn sort_for(
        &mut self,
        mut flow: Flow,
        groups: &[Column],
        values: Vec<(&mut Value, &Sorting)>,
    ) -> Flow {
        let (mut windows, mut picks) = (Vec::<Window>::new(), Vec::new());
        for (value, sorting) in values {
            flow = self.whole(flow, groups);
            let keys = value.arguments.split_off(1).into_iter().zip(&sorting.order);
            let order = Vec::from_iter(keys.map(|(key, &(is_descending, nulls_first))| SortKey {
                column: self.comparable(&mut flow, &key),
                is_descending,
                nulls_first,
            }));
            if std::mem::take(&mut value.is_distinct) {
                let argument = self.comparable(&mut flow, &value.arguments[0]);
                let within =
                    groups.iter().chain([&argument]).chain(&value.filter).cloned().collect();
                let number;
                (flow, number) = self.numbered(flow, within, Vec::new());
                value.filter = Some(self.is_first(&mut flow, &number, value.filter.as_ref()));
            }
            // The rows that do not pass the filter are in other windows.
            let within = Vec::from_iter(groups.iter().chain(&value.filter).cloned());
            let at = windows.iter().position(|it| it.within == within && it.order == order);
            let at = at.unwrap_or_else(|| {
                windows.push(Window { within, order, calls: Vec::new() });
                windows.len() - 1
            });
            let mut call = |function, arguments: &[Column], data_type: &DataType| {
                let calls = &mut windows[at].calls;
                let same =
                    calls.iter().find(|it| it.function == function && it.arguments == arguments);
                same.map(|it| it.column.clone()).unwrap_or_else(|| {
                    let column = self.new_column("", data_type);
                    calls.push(WindowCall {
                        column: column.clone(),
                        function,
                        arguments: arguments.into(),
                        filter: value.filter.clone(),
                        is_distinct: false,
                        frame: Frame::WHOLE,
                        bounds: Vec::new(),
                    });
                    column
                })
            };
            match &sorting.value {
                Sorted::Collected(separator) => {
                    let function = WindowFunction::Collect { separator: separator.clone() };
                    let collected = call(function, &value.arguments, &value.column.data_type);
                    value.arguments = vec![collected];
                }
                picked => {
                    let (test, counted) = match picked {
                        Sorted::Picked(test) => (Template::clone(test), &value.arguments[..]),
                        _ => (Template::test("$0 = $1"), &[][..]),
                    };
                    let number = call(WindowFunction::RowNumber, &[], &DataType::Int64);
                    let count =
                        call(WindowFunction::Aggregate("count".into()), counted, &DataType::Int64);
                    picks.push((value, Scalar::call(test, [(&number).into(), (&count).into()])));
                }
            }
        }
        let mut flow = windows.into_iter().fold(flow, |flow, it| self.window(flow, it, u64::MAX));
        for (value, test) in picks {
            let filter = value.filter.as_ref().map_or(Scalar::truth(true), Scalar::from);
            let both = Scalar::call(Template::test("$0 AND $1"), [filter, test]);
            value.filter = Some(self.computed(&mut flow, both, ""));
        }
        flow
    }
}
