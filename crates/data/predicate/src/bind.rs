//! Resolves a parsed expression against a table, as Spark's analyzer does: it looks up columns,
//! gives every term a type, inserts the implicit casts, and folds constants.

use std::collections::HashMap;
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, new_null_array};
use arrow_schema::DataType::{self, *};
use arrow_schema::TimeUnit;
use arrow_select::concat::concat;

use crate::cost::Cost;
use crate::evaluate::{Rows, apply, comparable};
use crate::functions::Function;
use crate::syntax::{Arithmetic, Comparison, Op, Term};
use crate::types::{self, name};
use crate::{Columns, Names, PredicateError, Result, Unresolved, excerpt};

/// `BETWEEN`, `nullif`, `IN` and `CASE x` repeat an operand, so each level of them can double a
/// tree. These two limits apply to the tree with all its repetitions, while it is being built.
const CALLS_MAX: usize = 8192;
/// The limit on the bytes of all literals and intermediate values, apart from the text of columns.
/// It bounds both the work of constant folding and the work that literals cause for each row.
const VALUE_BYTES_MAX: usize = 2 << 20;
/// Processing this many bytes takes about as long as one call. It converts bytes into
/// `Predicate::weight`.
const BYTES_PER_CALL: usize = 256;

/// A whole expression, with the columns that it reads.
#[derive(Clone, Debug)]
pub struct Bound {
    pub root: Expr,
    /// For each operand, the index of its column in the table, and its path of struct fields.
    pub operands: Vec<usize>,
    pub field_paths: Vec<Vec<usize>>,
    pub weight: usize,
}

/// A typed expression, with an upper bound on the memory for evaluating it.
#[derive(Clone, Debug)]
pub struct Expr {
    pub node: Node,
    pub data_type: DataType,
    pub cost: Cost,
    /// Whether DuckDB may take it for a decimal that has no digits before the point.
    is_fraction: bool,
    /// Whether DuckDB takes this text for JSON.
    is_json: bool,
    /// The length of a top-level `CHAR` column.
    char_length: Option<usize>,
    /// What this integer counts, if it comes from a duration or the like and has not been cast.
    unit: Option<Arc<str>>,
}

#[derive(Clone, Debug)]
pub enum Node {
    /// An index into the predicate's operands.
    Column(usize),
    Literal(ArrayRef),
    Call(Op, Vec<Expr>),
    /// `IN` with a list of constants, which are sorted and not null, for a binary search.
    InList(Box<Expr>, ArrayRef),
}

/// Binds one expression, and collects the columns that it reads and the totals that are limited.
struct Binder<'a> {
    columns: &'a Columns,
    operands: Vec<usize>,
    field_paths: Vec<Vec<usize>>,
    /// The names that have been looked up, by the address of their term. A look-up takes as long as
    /// the name is, and an operand may be repeated thousands of times.
    resolved: HashMap<*const Term, Expr>,
    calls: usize,
    value_bytes: usize,
}

pub fn bind(term: &Term, columns: &Columns) -> Result<Bound> {
    let (operands, field_paths, resolved) = Default::default();
    let mut binder = Binder { columns, operands, field_paths, resolved, calls: 0, value_bytes: 0 };
    let root = binder.bind(term)?;
    let weight = 1 + binder.calls + binder.value_bytes / BYTES_PER_CALL;
    Ok(Bound { root, operands: binder.operands, field_paths: binder.field_paths, weight })
}

impl Bound {
    pub fn operand_paths(&self) -> impl Iterator<Item = (usize, &[usize])> {
        self.operands.iter().copied().zip(self.field_paths.iter().map(Vec::as_slice))
    }

    /// Evaluates as many rows at a time as fit in `memory_bytes`, but at least one, and passes each
    /// array of results to `sink`.
    pub fn evaluate(
        &self,
        operands: &[ArrayRef],
        rows: usize,
        memory_bytes: usize,
        cancelled: &AtomicBool,
        mut sink: impl FnMut(ArrayRef),
    ) -> Result<()> {
        let mut start = 0;
        while start < rows {
            let count = self.root.cost.peak.rows_within(memory_bytes, operands, start..rows)?;
            let slice = Vec::from_iter(operands.iter().map(|it| it.slice(start, count)));
            sink(Rows::new(&slice, count).cancelled_by(cancelled).array(&self.root)?);
            start += count;
        }
        Ok(())
    }
}

impl Binder<'_> {
    fn bind(&mut self, term: &Term) -> Result<Expr> {
        let expr = match term {
            Term::Column(path) => match self.resolved.get(&ptr::from_ref(term)) {
                Some(column) => Ok(column.clone()),
                None => self.column(path).inspect(|it| _ = self.resolved.insert(term, it.clone())),
            },
            Term::Literal(value) => Ok(literal(value.clone())),
            Term::Call(op, terms) => {
                let operands =
                    terms.iter().map(|term| self.bind(term)).collect::<Result<Vec<_>>>()?;
                let unit = common_unit(&operands)?.filter(|_| keeps_unit(op));
                let operands = match op {
                    Op::In | Op::Compare(_) | Op::NullSafeEqual => self.padded(op, operands)?,
                    _ => operands,
                };
                let call = match op {
                    Op::In => self.membership(terms, operands),
                    Op::Between => self.between(terms, operands),
                    op => typed(op.clone(), operands),
                };
                call.map(|call| Expr { unit, ..call })
            }
        }?;
        self.count(matches!(term, Term::Call(..)), &expr)?;
        Ok(expr)
    }

    /// Adds one node to the totals, and fails if they are over a limit.
    fn count(&mut self, is_call: bool, expr: &Expr) -> Result<()> {
        self.calls += usize::from(is_call);
        self.value_bytes += expr.cost.value.fixed_bytes;
        match self.calls > CALLS_MAX || self.value_bytes > VALUE_BYTES_MAX {
            true => Err(PredicateError::TooLarge),
            false => Ok(()),
        }
    }

    /// Resolves the name of a column, and then those of the struct fields within it.
    fn column(&mut self, path: &[String]) -> Result<Expr> {
        let missing =
            |existing| PredicateError::MissingColumn { column: excerpt(&path[0]), existing };
        let column = find(&self.columns.names, &path[0], missing)?;
        let (mut within, mut position, mut field_path) = (self.columns, column, Vec::new());
        for (depth, name) in path.iter().enumerate().skip(1) {
            within = within.fields(position);
            let missing = |existing| PredicateError::MissingField {
                within: excerpt(&path[..depth].join(".")),
                field: excerpt(name),
                existing,
            };
            position = find(&within.names, name, missing)?;
            field_path.push(position);
        }
        let data_type = within.data_type(position);
        let data_type = if let Struct(_) = data_type { types::opaque() } else { data_type.clone() };

        let mut known = self.operands.iter().zip(&self.field_paths);
        let operand = known.position(|it| it == (&column, &field_path)).unwrap_or_else(|| {
            self.operands.push(column);
            self.field_paths.push(field_path);
            self.operands.len() - 1
        });
        let column = Expr::new(Node::Column(operand), types::widened(&data_type));
        if let Some(length) = types::char_length(&data_type) {
            let char_length = Some(length).filter(|_| path.len() == 1);
            return Ok(Expr { char_length, ..pad(column, length)? });
        }
        let (is_fraction, is_json) = (types::is_fraction(&data_type), data_type == types::JSON);
        Ok(Expr { is_fraction, is_json, unit: types::unit(&data_type), ..column })
    }

    /// Pads the operands of a comparison to one length, if Spark does.
    fn padded(&mut self, op: &Op, operands: Vec<Expr>) -> Result<Vec<Expr>> {
        let length = common_char_length(&operands);
        let Some(length) = length.filter(|_| *op != Op::In || operands[0].char_length.is_some())
        else {
            return Ok(operands);
        };
        let padded = |operand| {
            let padded = pad(operand, length)?;
            self.count(false, &padded).map(|()| padded)
        };
        operands.into_iter().map(padded).collect()
    }

    /// Binds `x BETWEEN low AND high` as two comparisons.
    fn between(&mut self, terms: &[Term], operands: Vec<Expr>) -> Result<Expr> {
        let [value, low, high] = unify(operands)?.try_into().expect("it has two bounds");
        let again = convert(self.bind(&terms[0])?, &value.data_type)?;
        let at_most = |pair: [Expr; 2]| call(Op::Compare(Comparison::LessOrEqual), pair.into());
        call(Op::And, vec![at_most([low, value])?, at_most([again, high])?])
    }

    /// Binds `x IN (...)`. The constants in the list become one sorted array. Every other member
    /// becomes `x = member`, and all are joined by `OR`.
    fn membership(&mut self, terms: &[Term], operands: Vec<Expr>) -> Result<Expr> {
        let mut operands = unify(operands)?.into_iter();
        let value = operands.next().expect("IN has a subject");
        let (mut constants, mut tests) = (Vec::new(), Vec::new());
        for member in operands {
            match &member.node {
                Node::Literal(constant) if constant.is_valid(0) => constants.push(constant.clone()),
                _ => {
                    let again = match value.padded_length() {
                        Some(length) => pad(self.bind(&terms[0])?, length)?,
                        None => self.bind(&terms[0])?,
                    };
                    let pair = vec![again, member];
                    let test = typed(Op::Compare(Comparison::Equal), pair)?;
                    self.count(true, &test)?;
                    tests.push(test);
                }
            }
        }
        if !constants.is_empty() {
            let all = concat(&Vec::from_iter(constants.iter().map(AsRef::as_ref)))?;
            let sorted = arrow_ord::sort::sort(&comparable(all), None)?;
            tests.insert(0, Expr::new(Node::InList(value.into(), sorted), Boolean));
        }
        typed(Op::Or, tests)
    }
}

/// The unit of those operands that have one. Their numbers mean nothing together if the units differ.
pub fn common_unit(operands: &[Expr]) -> Result<Option<Arc<str>>> {
    let mut units = operands.iter().filter_map(|it| it.unit.clone());
    let Some(first) = units.next() else { return Ok(None) };
    match units.find(|other| *other != first) {
        None => Ok(Some(first)),
        Some(other) => Err(PredicateError::Types(format!(
            "a count of {} cannot meet a count of {}; cast both to BIGINT, and scale one",
            excerpt(&first),
            excerpt(&other)
        ))),
    }
}

/// Multiplying and dividing are how a unit is changed, so they give a bare number.
fn keeps_unit(op: &Op) -> bool {
    use Arithmetic::{Add, Subtract};
    matches!(
        op,
        Op::Case | Op::Coalesce | Op::Arithmetic(Add | Subtract) | Op::Function(Function::Abs)
    )
}

/// The length at which Spark compares these operands, if they are all top-level `CHAR` columns, or one
/// such column and constant text. Anywhere else the spaces of a `CHAR` count like any characters.
pub fn common_char_length(operands: &[Expr]) -> Option<usize> {
    let columns = Vec::from_iter(operands.iter().filter_map(|it| it.char_length));
    let constants = Vec::from_iter(operands.iter().filter_map(|it| match &it.node {
        Node::Literal(value) => {
            let text = value.as_string_opt::<i32>()?.iter().next()?;
            Some(text.map_or(0, |it| it.chars().count()))
        }
        _ => None,
    }));
    let is_padded = columns.len() + constants.len() == operands.len()
        && (columns.len() == 1 || constants.is_empty());
    columns.into_iter().chain(constants).max().filter(|_| is_padded)
}

/// Pads text with spaces to at least `length` characters.
pub fn pad(text: Expr, length: usize) -> Result<Expr> {
    match text.padded_length() {
        Some(own) if own >= length => Ok(text),
        _ => call(Op::Function(Function::Pad(length)), vec![text]),
    }
}

/// The position of `wanted` among `names`. If it is not there, `missing` is given all the names.
fn find(
    names: &Names,
    wanted: &str,
    missing: impl FnOnce(Vec<String>) -> PredicateError,
) -> Result<usize> {
    names.resolve(wanted).map_err(|why| match why {
        Unresolved::Missing => missing(names.all().to_vec()),
        Unresolved::Ambiguous(candidates) => {
            PredicateError::AmbiguousName { name: excerpt(wanted), candidates }
        }
    })
}

/// Checks the operands' types for `op`, casts them as needed, and builds the call.
fn typed(op: Op, operands: Vec<Expr>) -> Result<Expr> {
    let all = |operands: Vec<Expr>, wanted: DataType| -> Result<Vec<Expr>> {
        operands.into_iter().map(|operand| expect(operand, &wanted)).collect()
    };
    let operands = match &op {
        Op::And | Op::Or | Op::Not => all(operands, Boolean)?,
        Op::Like(_) => all(operands, Utf8)?,
        Op::IsNull => operands,
        Op::Compare(_) | Op::NullSafeEqual | Op::In | Op::Between | Op::Coalesce => {
            unify(operands)?
        }
        Op::Case => {
            let (mut conditions, mut results, mut rest) = (vec![], vec![], operands.into_iter());
            while let Some(next) = rest.next() {
                match rest.next() {
                    Some(result) => {
                        conditions.push(expect(next, &Boolean)?);
                        results.push(result);
                    }
                    None => results.push(next),
                }
            }
            let mut conditions = conditions.into_iter();
            let branch = |result| conditions.next().into_iter().chain([result]);
            unify(results)?.into_iter().flat_map(branch).collect()
        }
        Op::Cast { to: Utf8, .. } if operands[0].is_fraction => {
            let advice = "cast it to a decimal with a digit before the point first";
            return Err(PredicateError::Types(format!(
                "a DECIMAL(p, p) cannot be cast to text; {advice}"
            )));
        }
        // DuckDB casts the value that the JSON stands for, so that `"5"` gives 5.
        Op::Cast { to, .. } if operands[0].is_json && *to != Utf8 => {
            return Err(PredicateError::Types("JSON can be cast only to VARCHAR".into()));
        }
        Op::Cast { to, .. } if types::is_castable(&operands[0].data_type, to) => operands,
        Op::Cast { to, .. } => {
            let (from, to) = (name(&operands[0].data_type), name(to));
            return Err(PredicateError::Types(format!("{from} cannot be cast to {to}")));
        }
        Op::Arithmetic(kind) => {
            let [left, right] = operands.try_into().expect("it is binary");
            return arithmetic(*kind, left, right);
        }
        Op::Extract(_) => match operands[0].data_type {
            Date32 | Timestamp(..) | Time64(_) => operands,
            _ => all(operands, types::TIMESTAMP)?,
        },
        Op::Function(function) => {
            let argument = |(at, operand)| argument(*function, at, operand);
            operands.into_iter().enumerate().map(argument).collect::<Result<_>>()?
        }
    };
    call(op, operands)
}

fn argument(function: Function, position: usize, operand: Expr) -> Result<Expr> {
    let is_floor_or_ceil = matches!(function, Function::Floor | Function::Ceil);
    match function.parameter(position) {
        // DuckDB has these two only for numbers with a point, and makes a double of any other.
        None if is_floor_or_ceil && operand.data_type == Int64 => convert(operand, &Float64),
        None if is_floor_or_ceil && operand.data_type == types::decimal(0) => Err(
            PredicateError::Types("this number is whole, so leave `floor` or `ceil` out".into()),
        ),
        None if operand.data_type.is_numeric() => Ok(operand),
        wanted => expect(operand, &wanted.unwrap_or(Int64)),
    }
}

/// Picks the operand types for an arithmetic operator, including those on dates, timestamps and
/// intervals.
fn arithmetic(kind: Arithmetic, left: Expr, right: Expr) -> Result<Expr> {
    use Arithmetic::{Add, Divide, Quotient, Subtract};
    let apply = |left, right| call(Op::Arithmetic(kind), vec![left, right]);
    let within = |to: &DataType, left, right| apply(convert(left, to)?, convert(right, to)?);
    let (a, b) = (left.data_type.clone(), right.data_type.clone());
    match (kind, &a, &b, types::common(&a, &b)) {
        (Add, Int64, Date32, _) | (Add, Interval(_), Date32 | Timestamp(..), _) => {
            arithmetic(kind, right, left)
        }
        (Add | Subtract, Date32, Int64, _) => apply(left, right),
        (Subtract, Date32, Date32, _) => within(&Int64, left, right),
        (Add | Subtract, Date32, Interval(_), _) => apply(convert(left, &types::TIMESTAMP)?, right),
        (Add | Subtract, Timestamp(..), Interval(_), _) => apply(left, right),
        (Subtract, _, _, Some(Timestamp(..))) => within(&types::TIMESTAMP, left, right),
        (_, _, _, Some(Null)) => Ok(left),
        (Divide, _, _, Some(Int64 | Decimal128(..))) => within(&Float64, left, right),
        (_, _, _, Some(Int64)) => within(&Int64, left, right),
        (_, _, _, Some(float @ (Float32 | Float64))) if kind != Quotient => {
            within(&float, left, right)
        }
        (_, _, _, Some(Decimal128(..))) if kind != Quotient => {
            // Each keeps its own scale, since a product's is the sum of the two.
            let exact = |it: Expr| match it.data_type {
                Decimal128(..) => Ok(it),
                _ => convert(it, &types::decimal(0)),
            };
            apply(exact(left)?, exact(right)?)
        }
        _ => Err(PredicateError::Types(format!(
            "this arithmetic cannot be done on {} and {}; cast one of them",
            name(&a),
            name(&b)
        ))),
    }
}

/// Casts all operands to their common type. A string literal takes the type of the others, as in
/// `day = '2027-01-01'`.
fn unify(operands: Vec<Expr>) -> Result<Vec<Expr>> {
    let mut common = Null;
    for Expr { data_type, .. } in operands.iter().filter(|it| !it.is_string_literal()) {
        common = types::common(&common, data_type).ok_or_else(|| {
            PredicateError::Types(match common {
                Null => format!("{} cannot be compared", name(data_type)),
                _ => format!("{} cannot meet {}; cast one of them", name(&common), name(data_type)),
            })
        })?;
    }
    if operands.iter().any(Expr::is_string_literal) {
        let has = |wanted: fn(&DataType) -> bool| operands.iter().any(|it| wanted(&it.data_type));
        // DuckDB reads the text as either, depending on their order.
        if has(|it| matches!(it, Timestamp(TimeUnit::Nanosecond, None)))
            && has(|it| matches!(it, Timestamp(_, Some(_))))
        {
            let why = "text beside both a TIMESTAMP_NS and a TIMESTAMPTZ could be either; cast it";
            return Err(PredicateError::Types(why.into()));
        }
        // DuckDB heeds the offset if the column is adjusted to UTC, and ignores it if not.
        if matches!(common, Time64(_)) && operands.iter().any(Expr::is_text_with_offset) {
            let why = "a time of day cannot be compared with text that has an offset";
            return Err(PredicateError::Types(why.into()));
        }
        if common == Null {
            common = Utf8;
        }
    }
    operands.into_iter().map(|operand| convert(operand, &common)).collect()
}

/// Requires an operand of the type `wanted`. Only a string literal or a null is cast to it.
pub fn expect(operand: Expr, wanted: &DataType) -> Result<Expr> {
    if operand.is_string_literal() || [wanted, &Null].contains(&&operand.data_type) {
        return convert(operand, wanted);
    }
    let (found, wanted) = (name(&operand.data_type), name(wanted));
    Err(PredicateError::Types(format!("it has {found} where {wanted} is needed")))
}

pub fn convert(operand: Expr, to: &DataType) -> Result<Expr> {
    match operand.data_type == *to {
        true => Ok(operand),
        false => call(Op::Cast { to: to.clone(), is_lenient: false }, vec![operand]),
    }
}

/// Builds a call, and folds it to a literal if all its operands are literals. Its type is found by
/// evaluating it on a row of nulls, so that the type can never disagree with Arrow's kernels.
fn call(op: Op, operands: Vec<Expr>) -> Result<Expr> {
    let is_constant = |it: &Expr| matches!(it.node, Node::Literal(_));
    let placeholder = |it: &Expr| match is_constant(it) {
        true => it.clone(),
        false => literal(new_null_array(&it.data_type, 1)),
    };
    let result = apply(&op, &Vec::from_iter(operands.iter().map(placeholder)), &Rows::new(&[], 1))?;
    let is_fraction = match &op {
        Op::Cast { to: to @ Decimal128(..types::PRECISION, _), .. } => types::is_fraction(to),
        _ => {
            let is_decimal = matches!(result.data_type(), Decimal128(..));
            types::is_fraction(result.data_type())
                || (is_decimal && operands.iter().any(|it| it.is_fraction))
        }
    };
    let is_json = matches!(op, Op::Case | Op::Coalesce) && operands.iter().any(|it| it.is_json);
    let expr = match operands.iter().all(is_constant) {
        true => literal(result),
        false => Expr::new(Node::Call(op, operands), result.data_type().clone()),
    };
    Ok(Expr { is_fraction, is_json, ..expr })
}

fn literal(value: ArrayRef) -> Expr {
    let data_type = value.data_type().clone();
    Expr::new(Node::Literal(value), data_type)
}

impl Expr {
    fn new(node: Node, data_type: DataType) -> Expr {
        let cost = Cost::of(&node, &data_type);
        Expr {
            cost,
            node,
            data_type,
            is_fraction: false,
            is_json: false,
            char_length: None,
            unit: None,
        }
    }

    fn padded_length(&self) -> Option<usize> {
        let Node::Call(Op::Function(Function::Pad(length)), _) = self.node else { return None };
        Some(length)
    }

    fn is_text_with_offset(&self) -> bool {
        let Node::Literal(value) = &self.node else { return false };
        let text = value.as_string_opt::<i32>().and_then(|it| it.iter().next()?);
        text.and_then(|it| it.split_once(':')).is_some_and(|(_, rest)| rest.contains(['+', '-']))
    }

    fn is_string_literal(&self) -> bool {
        self.data_type == Utf8 && matches!(self.node, Node::Literal(_))
    }
}
