//! The scalar functions. Each has a *binding*, which checks its operands by DuckDB's rules and picks
//! a kernel. That is DataFusion's, through `library`, wherever it gives DuckDB's values.

mod dates;
pub mod intervals;
mod json;
mod library;
mod numbers;
mod patterns;
mod quantiles;
mod strings;
mod zones;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arrow_array::cast::AsArray;
use arrow_array::types::{Float64Type, Int64Type};
use arrow_array::{Array, ArrayRef, Float64Array, Int64Array, NullArray, StringArray};
use arrow_buffer::NullBuffer;
use arrow_schema::DataType;
use datafusion_expr::ScalarUDF;
use datafusion_functions::core;
pub use dates::Part;
pub use numbers::{one_nan, power_of_ten, with_one_nan};
pub use quantiles::INTERPOLATED;
pub use zones::Zone;

use crate::coerce::{expect_all, unify};
use crate::cost::Growth;
use crate::expr::{Expr, Node, call, only};
use crate::syntax::Op;
use crate::{PredicateError, Result, excerpt};

/// Functions whose result depends on when or where they run. So does every name that begins with
/// `current_`.
const VOLATILE: [&str; 13] = [
    "now",
    "today",
    "localtime",
    "localtimestamp",
    "get_current_time",
    "get_current_timestamp",
    "transaction_timestamp",
    "random",
    "rand",
    "uuid",
    "uuidv4",
    "gen_random_uuid",
    "nextval",
];

pub type Binding = fn(Vec<Expr>) -> Result<Expr>;
type Kernel = dyn Fn(&Arguments) -> Result<ArrayRef> + Send + Sync;

/// A kernel, with all that was constant in its call already prepared.
#[derive(Clone)]
pub struct Function {
    pub kernel: Arc<Kernel>,
    pub growth: Growth,
    /// Whether a literal is passed as an array of one value, and not repeated for each row.
    pub takes_scalars: bool,
    /// Whether it is null if any argument is.
    pub is_strict: bool,
    /// What it counts for among the literals of an expression, whose total is limited.
    pub constant_bytes: usize,
}

pub struct Arguments<'a> {
    pub arrays: Vec<ArrayRef>,
    pub rows: usize,
    pub cancelled: Option<&'a AtomicBool>,
}

/// Finds the function that has this name, in lower case, and so many arguments.
pub fn binding(name: &str, count: usize) -> Option<Binding> {
    let families = [
        general,
        numbers::binding,
        strings::binding,
        patterns::binding,
        dates::binding,
        zones::binding,
        json::binding,
        quantiles::binding,
    ];
    families.iter().find_map(|family| family(name, count)).or(intervals::binding(name, count))
}

/// Whether a call of this name depends on when or where it is made.
pub fn is_volatile(name: &str) -> bool {
    name.starts_with("current_") || VOLATILE.contains(&name)
}

impl Function {
    /// Unless it is told otherwise, any text that it returns is no longer than its first argument.
    pub fn new(
        kernel: impl Fn(&Arguments) -> Result<ArrayRef> + Send + Sync + 'static,
    ) -> Function {
        let (kernel, growth) = (Arc::new(kernel), Growth::Times(1));
        Function { kernel, growth, takes_scalars: false, is_strict: true, constant_bytes: 0 }
    }

    pub fn growing(self, growth: Growth) -> Function {
        Function { growth, ..self }
    }

    pub fn call(self, operands: impl Into<Vec<Expr>>, returns: DataType) -> Result<Expr> {
        call(Op::Function(self), operands.into(), returns)
    }
}

impl fmt::Debug for Function {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("Function")
    }
}

impl Arguments<'_> {
    pub fn texts(&self, at: usize) -> &StringArray {
        self.arrays[at].as_string()
    }

    pub fn integers(&self, at: usize) -> &Int64Array {
        self.arrays[at].as_primitive::<Int64Type>()
    }

    pub fn doubles(&self, at: usize) -> &Float64Array {
        self.arrays[at].as_primitive::<Float64Type>()
    }

    /// The rows in which any argument is null.
    pub fn nulls(&self) -> Option<NullBuffer> {
        self.arrays.iter().fold(None, |all, it| NullBuffer::union(all.as_ref(), it.nulls()))
    }
}

fn general(name: &str, count: usize) -> Option<Binding> {
    Some(match (name, count) {
        ("greatest", 1..) => |operands| extreme(core::greatest(), operands),
        ("least", 1..) => |operands| extreme(core::least(), operands),
        ("error", 1) => error,
        _ => return None,
    })
}

fn extreme(function: Arc<ScalarUDF>, operands: Vec<Expr>) -> Result<Expr> {
    let operands = unify(operands)?;
    let returns = operands[0].declared.clone();
    let ordered = |operand| match returns {
        DataType::Interval(_) => Err(PredicateError::Types("compare intervals with CASE".into())),
        // DataFusion would put a NaN whose sign is set below all numbers.
        DataType::Float32 | DataType::Float64 => with_one_nan(operand),
        _ => Ok(operand),
    };
    let operands = operands.into_iter().map(ordered).collect::<Result<Vec<_>>>()?;
    match returns {
        DataType::Null => Ok(only(operands)),
        _ => library::growing(function, operands, returns, Growth::Sum),
    }
}

/// It is never folded, so that it fails only if some row reaches it.
fn error(operands: Vec<Expr>) -> Result<Expr> {
    let fail = Function::new(|it| match it.texts(0).iter().flatten().next() {
        Some(why) => Err(PredicateError::Value(excerpt(why))),
        None => Ok(Arc::new(NullArray::new(it.rows))),
    });
    let operands = expect_all(operands, &[DataType::Utf8])?;
    Ok(Expr::new(Node::Call(Op::Function(fail), operands), DataType::Null))
}
