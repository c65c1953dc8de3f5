//! The aggregate functions that compute a new value, such as `sum`, with DuckDB's meanings and types.
//! DataFusion's accumulators do the work, but for those in `spread`.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{Decimal128Type, Decimal256Type, Float64Type, Int64Type};
use arrow_array::{Array, ArrayRef, BooleanArray, Float64Array, new_null_array};
use arrow_buffer::{BooleanBuffer, i256};
use arrow_cast::cast;
use arrow_schema::DataType::{self, *};
use arrow_schema::{Field, Schema};
use datafusion_common::DataFusionError;
use datafusion_expr::{AggregateUDF, EmitTo, GroupsAccumulator};
use datafusion_functions_aggregate::{
    bit_and_or_xor, bool_and_or, count, covariance, stddev, sum, variance,
};
use datafusion_physical_expr::GroupsAccumulatorAdapter;
use datafusion_physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion_physical_expr::expressions::col;

use crate::functions::{one_nan, power_of_ten};
use crate::spread::Spread;
use crate::types::{self, PRECISION, decimal};
use crate::{PredicateError, Result, excerpt};

/// An aggregate function, for given types of arguments.
#[derive(Clone, Debug)]
pub struct Fold {
    /// An average is a sum and a count, and any other function is one part.
    parts: Vec<Arc<AggregateFunctionExpr>>,
    /// The type in which the parts take arguments.
    argument: DataType,
    /// The types of each part's states, as DataFusion has them.
    states: Vec<Vec<DataType>>,
    /// What computes it in the place of its one part, which then gives only the types.
    spread: Option<Spread>,
}

/// The states of one [`Fold`] for many groups, which are numbered from zero.
pub struct Folding<'a> {
    fold: &'a Fold,
    parts: Vec<Box<dyn GroupsAccumulator>>,
}

impl Fold {
    /// `count` takes no arguments here, and counts the rows that are wanted.
    pub fn new(function: &str, arguments: &[DataType]) -> Result<Fold> {
        let count = argument_count(function);
        let fold = Fold::on(function, arguments.first().unwrap_or(&Null))?;
        if arguments.len() != count {
            return Err(PredicateError::Types(format!("`{function}` takes {count} argument(s)")));
        }
        arguments.iter().try_fold(fold, |_, argument| Fold::on(function, argument))
    }

    /// The same fold, given only the type of its arguments or else that of its first state.
    pub fn on(function: &str, data_type: &DataType) -> Result<Fold> {
        let given = types::widened(data_type);
        let only = |wanted: DataType| (given == wanted || given == Null).then_some(wanted);
        let double = (given.is_numeric() || given == Null).then_some(Float64);
        // DataFusion's sums wrap around, so each is made in a type that no number of rows can fill.
        let summand = match given {
            Null | Boolean | Int64 => Some(decimal(0)),
            Decimal128(..) if matches!(data_type, Decimal128(..=19, _)) => Some(given.clone()),
            Decimal128(_, scale) => Some(Decimal256(2 * PRECISION, scale)),
            _ => double.clone(),
        };
        let (functions, argument) = match function {
            "count" => (vec![count::count_udaf()], Some(Boolean)),
            "sum" | "count_if" | "countif" => (vec![sum::sum_udaf()], summand),
            "avg" | "mean" => (vec![sum::sum_udaf(), count::count_udaf()], summand),
            "bool_and" => (vec![bool_and_or::bool_and_udaf()], only(Boolean)),
            "bool_or" => (vec![bool_and_or::bool_or_udaf()], only(Boolean)),
            "bit_and" => (vec![bit_and_or_xor::bit_and_udaf()], only(Int64)),
            "bit_or" => (vec![bit_and_or_xor::bit_or_udaf()], only(Int64)),
            "bit_xor" => (vec![bit_and_or_xor::bit_xor_udaf()], only(Int64)),
            "var_samp" | "variance" => (vec![variance::var_samp_udaf()], double),
            "var_pop" => (vec![variance::var_pop_udaf()], double),
            "stddev_samp" | "stddev" => (vec![stddev::stddev_udaf()], double),
            "stddev_pop" => (vec![stddev::stddev_pop_udaf()], double),
            "covar_samp" => (vec![covariance::covar_samp_udaf()], double),
            "covar_pop" => (vec![covariance::covar_pop_udaf()], double),
            _ => return Err(PredicateError::Unsupported(excerpt(function))),
        };
        let argument = argument.ok_or_else(|| {
            PredicateError::Types(format!("`{function}` cannot take {}", types::name(&given)))
        })?;
        let fold = Fold::of_parts(functions, argument, argument_count(function).max(1));
        Ok(Fold { spread: Spread::named(function), ..fold.map_err(failed)? })
    }

    fn of_parts(
        functions: Vec<Arc<AggregateUDF>>,
        argument: DataType,
        count: usize,
    ) -> Result<Fold, DataFusionError> {
        let schema = Arc::new(Schema::new(vec![Field::new("x", argument.clone(), true)]));
        let (mut parts, mut states) = (Vec::new(), Vec::new());
        for function in functions {
            let builder = AggregateExprBuilder::new(function, vec![col("x", &schema)?; count]);
            let part = builder.schema(schema.clone()).alias("value").build()?;
            states.push(part.state_fields()?.iter().map(|it| it.data_type().clone()).collect());
            parts.push(Arc::new(part));
        }
        Ok(Fold { parts, argument, states, spread: None })
    }

    pub fn value_type(&self) -> DataType {
        if let [part] = &self.parts[..] { stored_type(part.field().data_type()) } else { Float64 }
    }

    pub fn state_types(&self) -> Vec<DataType> {
        self.states.iter().flatten().map(stored_type).collect()
    }

    pub fn start(&self) -> Result<Folding<'_>> {
        let start = |part: Arc<AggregateFunctionExpr>| match part.groups_accumulator_supported() {
            _ if let Some(spread) = self.spread => Ok(Box::new(spread.start()) as _),
            true => part.create_groups_accumulator().map_err(failed),
            false => {
                Ok(Box::new(GroupsAccumulatorAdapter::new(move || part.create_accumulator())) as _)
            }
        };
        Ok(Folding {
            fold: self,
            parts: self.parts.iter().cloned().map(start).collect::<Result<_>>()?,
        })
    }
}

impl Folding<'_> {
    /// Adds each wanted row to its entry of `groups`. There are now `group_count` in all.
    pub fn update(
        &mut self,
        arguments: &[ArrayRef],
        wanted: Option<BooleanBuffer>,
        groups: &[usize],
        group_count: usize,
    ) -> Result<()> {
        let convert = |argument| computed(argument, &self.fold.argument);
        let mut arguments = arguments.iter().map(convert).collect::<Result<Vec<_>>>()?;
        if arguments.is_empty() {
            arguments.push(Arc::new(BooleanArray::from(BooleanBuffer::new_set(groups.len()))));
        }
        let wanted = wanted.map(BooleanArray::from);
        self.parts.iter_mut().try_for_each(|part| {
            part.update_batch(&arguments, groups, wanted.as_ref(), group_count).map_err(failed)
        })
    }

    /// As [`Folding::update`], for what [`Folding::into_states`] has made. States that are all null stand for no rows.
    pub fn merge(
        &mut self,
        states: &[ArrayRef],
        groups: &[usize],
        group_count: usize,
    ) -> Result<()> {
        // DataFusion's counts and moments cannot be null.
        if states.iter().all(|it| it.null_count() == it.len()) {
            let nulls = new_null_array(&self.fold.argument, groups.len());
            let (nulls, none) = (
                vec![nulls; self.fold.parts[0].expressions().len()],
                BooleanBuffer::new_unset(groups.len()),
            );
            return self.update(&nulls, Some(none), groups, group_count);
        }
        let mut states = states.iter();
        for (part, types) in self.parts.iter_mut().zip(&self.fold.states) {
            let own = types.iter().zip(&mut states).map(|(to, state)| computed(state, to));
            part.merge_batch(&own.collect::<Result<Vec<_>>>()?, groups, group_count)
                .map_err(failed)?;
        }
        Ok(())
    }

    pub fn into_states(self) -> Result<Vec<ArrayRef>> {
        let mut states = Vec::new();
        for mut part in self.parts {
            states.extend(part.state(EmitTo::All).map_err(failed)?);
        }
        states.into_iter().map(stored).collect()
    }

    pub fn into_values(mut self) -> Result<ArrayRef> {
        let first = self.parts[0].evaluate(EmitTo::All).map_err(failed)?;
        match self.parts.get_mut(1) {
            None => stored(first),
            Some(counts) => averages(&first, &counts.evaluate(EmitTo::All).map_err(failed)?),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.parts.iter().map(|part| part.size()).sum()
    }
}

fn argument_count(function: &str) -> usize {
    match function {
        "count" => 0,
        "covar_samp" | "covar_pop" => 2,
        _ => 1,
    }
}

/// Converts an argument or a stored state for an accumulator.
fn computed(array: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    Ok(match (array.data_type(), to) {
        // Arrow's casts would check each value.
        (Boolean | Int64, Decimal128(..)) => {
            let narrow = cast(array, &Int64)?;
            let wide = narrow.as_primitive::<Int64Type>().unary::<_, Decimal128Type>(i128::from);
            Arc::new(wide.with_data_type(to.clone()))
        }
        (Decimal128(..), Decimal256(..)) => {
            let narrow = array.as_primitive::<Decimal128Type>();
            Arc::new(narrow.unary::<_, Decimal256Type>(i256::from_i128).with_data_type(to.clone()))
        }
        _ => cast(array, to)?,
    })
}

fn stored_type(computed: &DataType) -> DataType {
    match *computed {
        Decimal256(_, scale) => decimal(scale),
        UInt64 => Int64,
        _ => computed.clone(),
    }
}

fn stored(array: ArrayRef) -> Result<ArrayRef> {
    let to = stored_type(array.data_type());
    let Some(sums) = array.as_primitive_opt::<Decimal256Type>() else {
        return Ok(if to.is_floating() { one_nan(&array) } else { cast(&array, &to)? });
    };
    let narrow = |sum: i256| {
        let sum = sum.to_i128().filter(|sum| sum.unsigned_abs() < 10u128.pow(PRECISION.into()));
        sum.ok_or_else(|| {
            PredicateError::Value("a sum has more than 38 digits; cast its values to DOUBLE".into())
        })
    };
    Ok(Arc::new(sums.try_unary::<_, Decimal128Type, _>(narrow)?.with_data_type(to)))
}

/// A decimal's scale goes into the divisor, so that the quotient is rounded only once.
fn averages(sums: &ArrayRef, counts: &ArrayRef) -> Result<ArrayRef> {
    let (unscaled, unit): (ArrayRef, f64) = match *sums.data_type() {
        Decimal256(precision, scale) => {
            let sums = sums.as_primitive::<Decimal256Type>().clone();
            (Arc::new(sums.with_data_type(Decimal256(precision, 0))), power_of_ten(scale.into()))
        }
        Decimal128(precision, scale) => {
            let sums = sums.as_primitive::<Decimal128Type>().clone();
            (Arc::new(sums.with_data_type(Decimal128(precision, 0))), power_of_ten(scale.into()))
        }
        _ => (sums.clone(), 1.0),
    };
    let sums = cast(&unscaled, &Float64)?;
    let (sums, counts) = (sums.as_primitive::<Float64Type>(), counts.as_primitive::<Int64Type>());
    let average = |(sum, &count): (Option<f64>, &i64)| Some(sum? / (count as f64 * unit));
    stored(Arc::new(Float64Array::from_iter(sums.iter().zip(counts.values()).map(average))))
}

fn failed(error: DataFusionError) -> PredicateError {
    PredicateError::Value(error.strip_backtrace())
}
