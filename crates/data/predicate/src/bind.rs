//! Resolves a parsed expression against a table, as Spark's analyzer does: it looks up columns,
//! gives every term a type, inserts the implicit casts, and folds constants.

use std::collections::HashMap;
use std::ptr;

use arrow_array::Array;
use arrow_array::cast::AsArray;
use arrow_schema::DataType::*;
use arrow_select::concat::concat;

use crate::coerce::{self, convert, expect, expect_all, unify};
use crate::evaluate::comparable;
use crate::expr::{Expr, Node, VALUE_BYTES_MAX, call, only};
use crate::syntax::{Comparison, Op, Term};
use crate::units::{self, Unit};
use crate::{Columns, Names, PredicateError, Result, Unresolved, arithmetic, excerpt, types};

/// `BETWEEN`, `nullif`, `IN` and `CASE x` repeat an operand, so each level of them can double a
/// tree. This limit and [`VALUE_BYTES_MAX`] apply to the tree with all its repetitions, while it is being built.
const CALLS_MAX: usize = 8192;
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
    /// As the text has them.
    pub names: Vec<String>,
    pub weight: usize,
    /// Whether its values may come as dictionary arrays.
    pub may_be_coded: bool,
    /// Whether it only matters where it is true. It then gives false for null.
    pub is_filter: bool,
}

/// Binds one expression, and collects the columns that it reads and the totals that are limited.
struct Binder<'a> {
    columns: &'a Columns,
    operands: Vec<usize>,
    field_paths: Vec<Vec<usize>>,
    names: Vec<String>,
    /// The names that have been looked up, by the address of their term. A look-up takes as long as
    /// the name is, and an operand may be repeated thousands of times.
    resolved: HashMap<*const Term, Expr>,
    calls: usize,
    value_bytes: usize,
}

pub fn bind(term: &Term, columns: &Columns) -> Result<Bound> {
    let (operands, field_paths, names, resolved) = Default::default();
    let mut binder =
        Binder { columns, operands, field_paths, names, resolved, calls: 0, value_bytes: 0 };
    let root = binder.bind(term)?;
    let weight = 1 + binder.calls + binder.value_bytes / BYTES_PER_CALL;
    let Binder { operands, field_paths, names, .. } = binder;
    Ok(Bound { root, operands, field_paths, names, weight, may_be_coded: false, is_filter: false })
}

impl Bound {
    pub fn operand_paths(&self) -> impl Iterator<Item = (usize, &[usize])> {
        self.operands.iter().copied().zip(self.field_paths.iter().map(Vec::as_slice))
    }
}

impl Binder<'_> {
    fn bind(&mut self, term: &Term) -> Result<Expr> {
        let expr = match term {
            Term::Column(path) => match self.resolved.get(&ptr::from_ref(term)) {
                Some(column) => Ok(column.clone()),
                None => self.column(path).inspect(|it| _ = self.resolved.insert(term, it.clone())),
            },
            Term::Literal(value) => Expr::written(value),
            Term::Call(op, terms) => {
                let operands =
                    terms.iter().map(|term| self.bind(term)).collect::<Result<Vec<_>>>()?;
                let unit = units::of_call(op, &operands)?;
                let operands = match op {
                    Op::In | Op::Compare(_) | Op::NullSafeEqual => self.padded(op, operands)?,
                    _ => operands,
                };
                let call = match op {
                    Op::In => self.membership(terms, operands),
                    Op::Between => self.between(terms, operands),
                    op => typed(op.clone(), operands),
                };
                call.map(|call| Expr { unit: unit.filter(|_| call.data_type == Int64), ..call })
            }
        }?;
        self.count(matches!(term, Term::Call(..)), &expr)?;
        Ok(expr)
    }

    /// Adds one node to the totals, and fails if they are over a limit.
    fn count(&mut self, is_call: bool, expr: &Expr) -> Result<()> {
        self.calls += usize::from(is_call);
        self.value_bytes += expr.cost.value.fixed_bytes + expr.constant_bytes;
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
            self.names.push(excerpt(&path.join(".")));
            self.operands.len() - 1
        });
        let declared = match data_type {
            types::GEOMETRY => types::GEOMETRY,
            _ => types::without_marks(&data_type),
        };
        let column = Expr::new(Node::Column(operand), declared);
        if let Some(length) = types::char_length(&data_type) {
            let char_length = Some(length).filter(|_| path.len() == 1);
            return Ok(Expr { char_length, ..pad(column, length)? });
        }
        Ok(Expr { unit: Unit::of(&data_type), ..column })
    }

    /// Pads the operands of a comparison to one length, if Spark does.
    fn padded(&mut self, op: &Op, operands: Vec<Expr>) -> Result<Vec<Expr>> {
        let length = common_char_length(&operands);
        let Some(length) =
            length.filter(|_| !matches!(op, Op::In) || operands[0].char_length.is_some())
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
        let at_most =
            |pair: [Expr; 2]| call(Op::Compare(Comparison::LessOrEqual), pair.into(), Boolean);
        call(Op::And, vec![at_most([low, value])?, at_most([again, high])?], Boolean)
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

/// Binds [`AS_CHAR`](crate::AS_CHAR).
pub fn as_char(operands: Vec<Expr>) -> Result<Expr> {
    let length = operands[1].constant_integer("the length")?;
    let length = length.clamp(0, VALUE_BYTES_MAX as i64) as usize;
    Ok(Expr { char_length: Some(length), ..pad(expect(only(operands), &Utf8)?, length)? })
}

/// Pads text with spaces to at least `length` characters.
pub fn pad(text: Expr, length: usize) -> Result<Expr> {
    match text.padded_length() {
        Some(own) if own >= length => Ok(text),
        _ => call(Op::Pad(length), vec![text], Utf8),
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
    let operands = match &op {
        Op::And | Op::Or | Op::Not | Op::TrueOnError => expect_all(operands, &[Boolean])?,
        Op::Like(_) => expect_all(operands, &[Utf8])?,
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
            // DuckDB begins with the `ELSE`, and the order decides whether a literal widens the type.
            results.rotate_right(1);
            results = unify(results)?;
            results.rotate_left(1);
            results.into_iter().flat_map(branch).collect()
        }
        Op::Cast { to, is_lenient } => return coerce::cast(only(operands), to, *is_lenient),
        Op::Arithmetic(kind) => return arithmetic::bind(*kind, operands),
        Op::Named(name, binding) => {
            return binding(operands).map_err(|error| match error {
                PredicateError::Types(why) => PredicateError::Types(format!("in `{name}`, {why}")),
                error => error,
            });
        }
        Op::Function(_) | Op::Pad(_) => unreachable!("only binding makes these"),
    };
    let declared = match op {
        Op::Case | Op::Coalesce => operands[operands.len() - 1].declared.clone(),
        _ => Boolean,
    };
    call(op, operands, declared)
}
