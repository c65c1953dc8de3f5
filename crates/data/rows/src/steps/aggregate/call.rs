//! One aggregate function of a step. It either *folds* its arguments into a new value, or *picks* one
//! of them, which then keeps its stored type.
//!
//! The states of a call `NAME` are the columns `NAME#0`, `NAME#1` and so on. Those of a pick are its
//! arguments in the best row so far, and whether there is such a row.

use std::ops::Range;

use arrow_array::ArrayRef;
use arrow_buffer::BooleanBuffer;
use arrow_schema::DataType;
use lazyjoin_model::AggregateCall;
use lazyjoin_predicate::{Fold, Folding, PredicateError};

use crate::column::{Column, Kind};
use crate::grouping::{Best, Order, Term, View};
use crate::resolved::unusable;
use crate::schema::{Field, Operand};
use crate::steps::bridge::RowOperand;
use crate::steps::firsts::ordering;
use crate::steps::{RowScope, Rows, append_array, computed_field};
use crate::{AnalysisError, JoinError};

#[derive(Debug)]
pub struct Call {
    function: Function,
    states: Vec<Field>,
    value: Field,
    pub to_state: bool,
}

#[derive(Debug)]
enum Function {
    Fold(Fold),
    /// The order of rows that have the leaves of its arguments, which are of these kinds.
    Pick(Order, Vec<Kind>),
}

/// How a function picks. Its value is its first argument, and it orders by its last.
struct Pick {
    /// For each argument, whether a row is skipped if that is null.
    skips_null: &'static [bool],
    is_descending: Option<bool>,
    nulls_first: bool,
}

/// Where a call finds its arguments, or its states.
#[derive(Debug, Default)]
pub struct Input {
    are_states: bool,
    /// A fold reads these, and a pick the leaves.
    operands: Vec<RowOperand>,
    leaves: Vec<usize>,
    /// A row counts only if none of these leaves is null, and the filter's is true.
    required: Vec<usize>,
    filter: Option<usize>,
}

pub enum Accumulator<'a> {
    Fold(Folding<'a>),
    Pick(Best<'a>),
}

/// Whether an `AggregateCall` may name this function.
pub fn is_aggregate(function: &str) -> bool {
    Pick::named(function).is_some() || Fold::on(function, &DataType::Null).is_ok()
}

/// The type of a call's value, and the number of its states. Types are as `column_types` gives them.
pub fn aggregate_types(
    function: &str,
    arguments: &[DataType],
) -> Result<(DataType, usize), PredicateError> {
    if let Some(pick) = Pick::named(function) {
        return pick
            .check(function, arguments.len())
            .map(|()| (arguments[0].clone(), arguments.len() + 1));
    }
    let fold = Fold::new(
        function,
        if let ("count", [_]) = (function, arguments) { &[] } else { arguments },
    )?;
    Ok((fold.value_type(), fold.state_types().len()))
}

impl Call {
    pub fn resolve(
        wanted: &AggregateCall,
        scope: &RowScope<'_>,
        from_state: bool,
        to_state: bool,
    ) -> Result<(Call, Input), AnalysisError> {
        let (name, function) = (&wanted.name, &*wanted.function);
        let state = |at: usize| format!("{name}#{at}");
        let (pick, mut input) = (Pick::named(function), Input::default());
        let arguments = match from_state {
            true => (0..pick.as_ref().map_or(1, |it| it.skips_null.len())).map(state).collect(),
            false => wanted.arguments.clone(),
        };
        let columns = arguments.iter().map(|it| scope.column(it)).collect::<Result<Vec<_>, _>>()?;
        let call = if let Some(pick) = pick {
            let function = pick.resolve(function, &columns, &mut input)?;
            let renamed = |field: &Field, name: &str| field.clone().null_padded().with(name, true);
            let held = columns.iter().enumerate().map(|(at, it)| renamed(it.0, &state(at)));
            let has_row = computed_field(&state(columns.len()), &DataType::Boolean)?;
            let (states, value) = (held.chain([has_row]).collect(), renamed(columns[0].0, name));
            Call { function, states, value, to_state }
        } else {
            if let ("count", [(_, leaves)], false) = (function, &columns[..], from_state) {
                input.required.push(leaves.start);
            } else {
                input.operands = operands(arguments.iter().map(String::as_str), scope)?;
            }
            let types = Vec::from_iter(
                columns[..input.operands.len()].iter().map(|it| Operand::type_of(it.0)),
            );
            let fold = if from_state {
                Fold::on(function, &types[0])
            } else {
                Fold::new(function, &types)
            };
            let fold = fold.map_err(unusable(function))?;
            let states = fold.state_types().into_iter().enumerate();
            let states = states.map(|(at, it)| computed_field(&state(at), &it));
            let value = computed_field(name, &fold.value_type())?;
            let states = states.collect::<Result<_, _>>()?;
            Call { function: Function::Fold(fold), states, value, to_state }
        };
        if from_state {
            input = call.states_in(scope)?;
        } else if let Some(filter) = &wanted.filter {
            input.filter = Some(truth(filter, scope)?);
        }
        Ok((call, input))
    }

    pub fn states_in(&self, scope: &RowScope<'_>) -> Result<Input, AnalysisError> {
        let mut names = self.states.iter().map(Field::name);
        let mut input = Input { are_states: true, ..Input::default() };
        if let Function::Fold(_) = self.function {
            return Ok(Input { operands: operands(names, scope)?, ..input });
        }
        input.filter = names.next_back().map(|has_row| truth(has_row, scope)).transpose()?;
        for name in names {
            input.leaves.extend(scope.column(name)?.1);
        }
        Ok(input)
    }

    pub fn fields(&self, as_states: bool) -> &[Field] {
        if as_states { &self.states } else { std::slice::from_ref(&self.value) }
    }

    pub fn start(&self) -> Result<Accumulator<'_>, JoinError> {
        Ok(match &self.function {
            Function::Fold(fold) => Accumulator::Fold(fold.start().map_err(failed)?),
            Function::Pick(order, kinds) => Accumulator::Pick(Best::new(order, kinds)),
        })
    }

    /// The leaves of [`Call::fields`].
    pub fn columns(
        &self,
        accumulator: Accumulator<'_>,
        as_states: bool,
    ) -> Result<Vec<Column>, JoinError> {
        let leaves = self.fields(as_states).iter().flat_map(Field::leaves);
        let arrays = match accumulator {
            Accumulator::Fold(folding) if as_states => folding.into_states(),
            Accumulator::Fold(folding) => folding.into_values().map(|values| vec![values]),
            Accumulator::Pick(best) => {
                let mut has_row = Column::new(Kind::Integer);
                has_row.values.words.extend(best.has_rows().map(u64::from));
                has_row.nulls.resize(has_row.values.len(), false);
                let held = best.batch.columns.into_iter().chain([has_row]);
                return Ok(held.take(leaves.count()).collect());
            }
        };
        let columns = arrays.map_err(failed)?.into_iter().zip(leaves).map(|(array, leaf)| {
            let mut column = Column::new(leaf.kind());
            append_array(&array, &leaf, &mut column);
            column
        });
        Ok(columns.collect())
    }
}

impl Pick {
    fn named(function: &str) -> Option<Pick> {
        // `last(x ORDER BY y)` is `last by ASC NULLS LAST`, of `x` and `y`.
        if let Some((function, order)) = function.split_once(" by ") {
            let is_reversed = function == "last";
            return Some(Pick {
                skips_null: if function == "any_value" { &[true, false] } else { &[false, false] },
                is_descending: Some(order.starts_with("DESC") != is_reversed),
                nulls_first: order.ends_with("FIRST") != is_reversed,
            });
        }
        let (skips_null, is_descending): (&[bool], _) = match function {
            "min" => (&[true], Some(false)),
            "max" => (&[true], Some(true)),
            "arg_min" | "argmin" | "min_by" => (&[true, true], Some(false)),
            "arg_max" | "argmax" | "max_by" => (&[true, true], Some(true)),
            "arg_min_null" => (&[false, true], Some(false)),
            "arg_max_null" => (&[false, true], Some(true)),
            "any_value" => (&[true], None),
            // A table's rows have no order, so any may be the first or the last.
            "first" | "arbitrary" | "last" => (&[false], None),
            _ => return None,
        };
        Some(Pick { skips_null, is_descending, nulls_first: false })
    }

    fn check(&self, function: &str, arguments: usize) -> Result<(), PredicateError> {
        match self.skips_null.len() {
            count if count == arguments => Ok(()),
            count => Err(PredicateError::Types(format!("`{function}` takes {count} argument(s)"))),
        }
    }

    fn resolve(
        &self,
        function: &str,
        arguments: &[(&Field, Range<usize>)],
        input: &mut Input,
    ) -> Result<Function, AnalysisError> {
        let count = arguments.len();
        self.check(function, count).map_err(unusable(function))?;
        for ((_, leaves), &skips_null) in arguments.iter().zip(self.skips_null) {
            input.leaves.extend(leaves.clone());
            input.required.extend(skips_null.then_some(leaves.start));
        }
        let term = self.is_descending.map(|is_descending| {
            let (leaf, nulls_first) = (input.leaves.len() - 1, self.nulls_first);
            let term = |collation| Term { leaf, collation, is_descending, nulls_first };
            ordering(arguments[count - 1].0).map(term)
        });
        let kinds = arguments.iter().flat_map(|it| it.0.leaves()).map(|it| it.kind());
        Ok(Function::Pick(term.transpose()?.into_iter().collect(), kinds.collect()))
    }
}

impl Accumulator<'_> {
    /// Adds each row to its entry of `groups`. There are now `group_count` in all.
    pub fn add(
        &mut self,
        input: &Input,
        rows: &Rows<'_>,
        groups: &[usize],
        group_count: usize,
    ) -> Result<(), JoinError> {
        let wanted = input.wanted(rows);
        match self {
            Accumulator::Fold(folding) => {
                let arrays = input.operands.iter().map(|it| it.array(rows));
                let arrays: Vec<ArrayRef> = arrays.collect::<Result<_, _>>()?;
                match input.are_states {
                    true => folding.merge(&arrays, groups, group_count).map_err(failed),
                    false => folding.update(&arrays, wanted, groups, group_count).map_err(failed),
                }
            }
            Accumulator::Pick(best) => {
                let view = |&leaf: &usize| View::gather(rows.leaves[leaf], rows.count);
                let columns = Vec::from_iter(input.leaves.iter().map(view));
                let is_wanted = |it: &(usize, _)| wanted.as_ref().is_none_or(|all| all.value(it.0));
                let offers = groups.iter().copied().enumerate().filter(is_wanted);
                best.offer(&columns, offers, group_count);
                Ok(())
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            Accumulator::Fold(folding) => folding.memory_bytes(),
            Accumulator::Pick(best) => best.memory_bytes(),
        }
    }
}

impl Input {
    /// Returns `None` if every row counts.
    fn wanted(&self, rows: &Rows<'_>) -> Option<BooleanBuffer> {
        let view = |leaf: usize| View::gather(rows.leaves[leaf], rows.count);
        let nullable =
            self.required.iter().filter(|&&it| rows.leaves[it].is_none_or(|it| it.has_nulls));
        let present = nullable
            .map(|&leaf| view(leaf))
            .map(|view| BooleanBuffer::collect_bool(rows.count, |row| !view.nulls[row]));
        let passing = self
            .filter
            .map(view)
            .map(|view| BooleanBuffer::collect_bool(rows.count, |row| view.words[row] != 0));
        present.chain(passing).reduce(|ours, theirs| &ours & &theirs)
    }
}

fn operands<'n>(
    names: impl Iterator<Item = &'n str>,
    scope: &RowScope<'_>,
) -> Result<Vec<RowOperand>, AnalysisError> {
    names.map(|name| scope.operand(name)).collect()
}

/// The leaf of a boolean column.
fn truth(name: &str, scope: &RowScope<'_>) -> Result<usize, AnalysisError> {
    match scope.operand(name)?.data_type() {
        DataType::Boolean => Ok(scope.column(name)?.1.start),
        _ => Err(unusable(name)(PredicateError::Types("FILTER needs a boolean".into()))),
    }
}

fn failed(error: PredicateError) -> JoinError {
    JoinError::Unfit(format!("an aggregate fails: {error}"))
}
