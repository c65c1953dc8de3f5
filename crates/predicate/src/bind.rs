//! Gives every term a type, makes every conversion explicit, and computes what is constant.

use arrow_array::{Array, ArrayRef, new_null_array};
use arrow_schema::DataType::{self, *};
use arrow_select::concat::concat;

use crate::evaluate::{Rows, apply, comparable};
use crate::functions::Function;
use crate::syntax::{Arithmetic, Comparison, Op, Term};
use crate::types::{self, name};
use crate::{PredicateError, Result};

/// Nested `BETWEEN`s double a tree at each level, so a short text can make a huge one.
const NODES_MAX: usize = 100_000;

#[derive(Clone, Debug)]
pub struct Expr {
    pub node: Node,
    pub data_type: DataType,
}

#[derive(Clone, Debug)]
pub enum Node {
    /// A position among the predicate's operands.
    Column(usize),
    Literal(ArrayRef),
    Call(Op, Vec<Expr>),
    /// Whether a value is one of these, which are sorted and not null.
    Among(Box<Expr>, ArrayRef),
}

struct Binder<'a> {
    columns: &'a [(&'a str, DataType)],
    operands: Vec<usize>,
    nodes: usize,
}

pub fn bind(term: &Term, columns: &[(&str, DataType)]) -> Result<(Expr, Vec<usize>)> {
    let mut binder = Binder { columns, operands: Vec::new(), nodes: 0 };
    let root = expect(binder.bind(term)?, &Boolean)?;
    Ok((root, binder.operands))
}

impl Binder<'_> {
    fn bind(&mut self, term: &Term) -> Result<Expr> {
        self.nodes += 1;
        if self.nodes > NODES_MAX {
            return Err(PredicateError::TooLarge);
        }
        match term {
            Term::Column(name) => self.column(name),
            Term::Literal(value) => Ok(literal(value.clone())),
            Term::Call(op, terms) => {
                let operands = terms.iter().map(|term| self.bind(term)).collect::<Result<_>>()?;
                match op {
                    Op::In => self.membership(terms, operands),
                    op => typed(op.clone(), operands),
                }
            }
        }
    }

    /// Case matters only between columns that differ in nothing else.
    fn column(&mut self, wanted: &str) -> Result<Expr> {
        let names = || self.columns.iter().map(|&(name, _)| name);
        let alike = names().zip(0..).filter(|(name, _)| name.eq_ignore_ascii_case(wanted));
        let position = match Vec::from_iter(alike)[..] {
            [(_, only)] => Some(only),
            _ => names().position(|name| name == wanted),
        };
        let position = position.ok_or_else(|| PredicateError::MissingColumn {
            column: wanted.to_owned(),
            existing: names().map(str::to_owned).collect(),
        })?;
        let operand = self.operands.iter().position(|&it| it == position).unwrap_or_else(|| {
            self.operands.push(position);
            self.operands.len() - 1
        });
        Ok(Expr { node: Node::Column(operand), data_type: self.columns[position].1.clone() })
    }

    /// Constants are looked up in one sorted list. Anything else in the list is compared by itself.
    fn membership(&mut self, terms: &[Term], operands: Vec<Expr>) -> Result<Expr> {
        let mut operands = unify(operands)?.into_iter();
        let value = operands.next().expect("IN has a subject");
        let (mut constants, mut tests) = (Vec::new(), Vec::new());
        for member in operands {
            match &member.node {
                Node::Literal(constant) if constant.is_valid(0) => constants.push(constant.clone()),
                _ => tests.push(typed(
                    Op::Compare(Comparison::Equal),
                    vec![self.bind(&terms[0])?, member],
                )?),
            }
        }
        if !constants.is_empty() {
            let all = concat(&Vec::from_iter(constants.iter().map(AsRef::as_ref)))?;
            let sorted = arrow_ord::sort::sort(&comparable(all), None)?;
            tests.insert(0, Expr { node: Node::Among(value.into(), sorted), data_type: Boolean });
        }
        typed(Op::Or, tests)
    }
}

fn typed(op: Op, operands: Vec<Expr>) -> Result<Expr> {
    let all = |operands: Vec<Expr>, wanted: DataType| -> Result<Vec<Expr>> {
        operands.into_iter().map(|operand| expect(operand, &wanted)).collect()
    };
    let operands = match &op {
        Op::And | Op::Or | Op::Not => all(operands, Boolean)?,
        Op::Like { .. } => all(operands, Utf8)?,
        Op::IsNull => operands,
        Op::Compare(_) | Op::Same | Op::In | Op::Coalesce => unify(operands)?,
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
    match function.parameter(position) {
        None if operand.data_type.is_numeric() => Ok(operand),
        wanted => expect(operand, &wanted.unwrap_or(Int64)),
    }
}

fn arithmetic(kind: Arithmetic, left: Expr, right: Expr) -> Result<Expr> {
    use Arithmetic::{Add, Divide, Quotient, Subtract};
    let apply = |left, right| call(Op::Arithmetic(kind), vec![left, right]);
    let within = |to: &DataType, left, right| apply(convert(left, to)?, convert(right, to)?);
    let (a, b) = (left.data_type.clone(), right.data_type.clone());
    match (kind, &a, &b, types::common(&a, &b)) {
        (Add, Int64, Date32, _) | (Add, Interval(_), Date32 | Timestamp(..), _) => {
            arithmetic(kind, right, left)
        }
        (Add | Subtract, Date32, Int64, _) => convert(within(&Int64, left, right)?, &Date32),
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

/// Brings all to one type. Quoted text takes the type of the others, as in `day = '2027-01-01'`.
fn unify(operands: Vec<Expr>) -> Result<Vec<Expr>> {
    let mut common = Null;
    for Expr { data_type, .. } in operands.iter().filter(|it| !it.is_quoted()) {
        common = types::common(&common, data_type).ok_or_else(|| {
            PredicateError::Types(match common {
                Null => format!("{} cannot be compared", name(data_type)),
                _ => format!("{} cannot meet {}; cast one of them", name(&common), name(data_type)),
            })
        })?;
    }
    if common == Null && operands.iter().any(Expr::is_quoted) {
        common = Utf8;
    }
    operands.into_iter().map(|operand| convert(operand, &common)).collect()
}

fn expect(operand: Expr, wanted: &DataType) -> Result<Expr> {
    if operand.is_quoted() || [wanted, &Null].contains(&&operand.data_type) {
        return convert(operand, wanted);
    }
    let (found, wanted) = (name(&operand.data_type), name(wanted));
    Err(PredicateError::Types(format!("it has {found} where {wanted} is needed")))
}

fn convert(operand: Expr, to: &DataType) -> Result<Expr> {
    match operand.data_type == *to {
        true => Ok(operand),
        false => call(Op::Cast { to: to.clone(), is_lenient: false }, vec![operand]),
    }
}

/// The type of a call is that of its result for a row of nulls, so it cannot be stated wrongly.
fn call(op: Op, operands: Vec<Expr>) -> Result<Expr> {
    let is_constant = |it: &Expr| matches!(it.node, Node::Literal(_));
    let stand_in = |it: &Expr| match is_constant(it) {
        true => it.clone(),
        false => literal(new_null_array(&it.data_type, 1)),
    };
    let result = apply(&op, &Vec::from_iter(operands.iter().map(stand_in)), &Rows::new(&[], 1))?;
    Ok(match operands.iter().all(is_constant) {
        true => literal(result),
        false => Expr { data_type: result.data_type().clone(), node: Node::Call(op, operands) },
    })
}

fn literal(value: ArrayRef) -> Expr {
    Expr { data_type: value.data_type().clone(), node: Node::Literal(value) }
}

impl Expr {
    fn is_quoted(&self) -> bool {
        self.data_type == Utf8 && matches!(self.node, Node::Literal(_))
    }
}
