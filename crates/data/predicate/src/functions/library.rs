//! Calls DataFusion's scalar functions.

use std::sync::{Arc, LazyLock};

use arrow_array::ArrayRef;
use arrow_schema::{DataType, Field};
use datafusion_common::config::ConfigOptions;
use datafusion_common::{DataFusionError, ScalarValue};
use datafusion_expr::{ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF};

use super::Function;
use crate::coerce::expect_all;
use crate::cost::Growth;
use crate::expr::Expr;
use crate::{PredicateError, Result, excerpt, types};

/// These skip a null argument.
const NOT_STRICT: [&str; 4] = ["concat", "concat_ws", "greatest", "least"];
static OPTIONS: LazyLock<Arc<ConfigOptions>> = LazyLock::new(Arc::default);

/// For a function whose text, if it returns any, is no longer than its first argument.
pub fn plain(
    function: Arc<ScalarUDF>,
    operands: Vec<Expr>,
    parameters: &[DataType],
    returns: DataType,
) -> Result<Expr> {
    growing(function, expect_all(operands, parameters)?, returns, Growth::Times(1))
}

/// DataFusion's coercions are not DuckDB's, so the operands must already have types that it takes.
pub fn growing(
    function: Arc<ScalarUDF>,
    operands: Vec<Expr>,
    returns: DataType,
    growth: Growth,
) -> Result<Expr> {
    let field = |it: &Expr| Arc::new(Field::new("", it.data_type.clone(), true));
    let (fields, wide) = (Vec::from_iter(operands.iter().map(field)), types::widened(&returns));
    let scalar_arguments = &vec![None; fields.len()];
    let return_field = function
        .return_field_from_args(ReturnFieldArgs { arg_fields: &fields, scalar_arguments })?;
    let are_scalars = Vec::from_iter(operands.iter().map(|it| it.constant().is_some()));
    let is_strict = !NOT_STRICT.contains(&function.name());
    let kernel = Function::new(move |it| {
        let value = |(array, &is_scalar): (&ArrayRef, &bool)| match is_scalar {
            false => Ok(ColumnarValue::Array(array.clone())),
            true => ScalarValue::try_from_array(array, 0).map(ColumnarValue::Scalar),
        };
        let result = function.invoke_with_args(ScalarFunctionArgs {
            args: it.arrays.iter().zip(&are_scalars).map(value).collect::<Result<_, _>>()?,
            arg_fields: fields.clone(),
            number_rows: it.rows,
            return_field: return_field.clone(),
            config_options: OPTIONS.clone(),
        })?;
        Ok(arrow_cast::cast(&result.into_array(it.rows)?, &wide)?)
    });
    Function { takes_scalars: true, is_strict, growth, ..kernel }.call(operands, returns)
}

impl From<DataFusionError> for PredicateError {
    fn from(error: DataFusionError) -> PredicateError {
        PredicateError::Value(excerpt(&error.message()))
    }
}
