//! Parses SQL text with `sqlparser`, and reduces its syntax tree to [`Term`]s. This is an
//! allow-list: any syntax that is not named here is refused.

use std::sync::Arc;

use arrow_array::{
    Array, BinaryArray, BooleanArray, Decimal128Array, Float64Array, Int64Array, NullArray,
    StringArray,
};
use arrow_schema::{DataType, IntervalUnit};
use sqlparser::ast::{
    self, BinaryOperator, CastKind, CeilFloorKind, DateTimeField, Expr, FunctionArg,
    FunctionArgExpr, FunctionArguments, InTarget, UnaryOperator, Value,
};
use sqlparser::dialect::DuckDbDialect;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, Tokenizer};

use crate::dialect::{BoundedDialect, hide_queries};
use crate::functions::{Function, date_part, is_volatile};
use crate::like::{PATTERN_CHARS_MAX, Pattern};
use crate::syntax::{Arithmetic, Comparison, Op, Term};
use crate::{PredicateError, Result, excerpt, types};

/// The text is limited because it goes into the Raft log, and to every worker.
const TEXT_BYTES_MAX: usize = 128 << 10;
/// These two keep every recursion over a tree, the parser's own too, well within a thread's stack.
const OPERATORS_MAX: usize = 4096;
const DEPTH_MAX: usize = 64;

pub fn parse(text: &str) -> Result<Term> {
    let invalid = |error| match error {
        ParserError::RecursionLimitExceeded => PredicateError::TooLarge,
        ParserError::ParserError(why) | ParserError::TokenizerError(why) => {
            PredicateError::Syntax(excerpt(&why))
        }
    };
    if text.len() > TEXT_BYTES_MAX {
        return Err(PredicateError::TooLarge);
    }
    let tokens = Tokenizer::new(&DuckDbDialect, text).tokenize_with_location();
    let mut tokens = tokens.map_err(|error| invalid(error.into()))?;
    // These tokens cannot deepen the tree, so they are not counted, and a long `IN` list is
    // allowed.
    let is_inert = |token: &Token| {
        use Token::{Comma, Number, SingleQuotedString, Whitespace};
        matches!(token, Whitespace(_) | Comma | Number(..) | SingleQuotedString(_))
    };
    if tokens.iter().filter(|it| !is_inert(&it.token)).count() > OPERATORS_MAX {
        return Err(PredicateError::TooLarge);
    }
    if !hide_queries(&mut tokens) {
        return Err(unsupported(&text));
    }
    let dialect = BoundedDialect::new(tokens.len());
    let mut parser = Parser::new(&dialect).with_tokens_with_locations(tokens);
    let tree = parser.parse_expr();
    if dialect.is_exhausted() {
        return Err(PredicateError::TooLarge);
    }
    let tree = tree.map_err(invalid)?;
    parser.expect_token(&Token::EOF).map_err(invalid)?;
    reduce(&tree, 0)
}

fn reduce(tree: &Expr, depth: usize) -> Result<Term> {
    if depth > DEPTH_MAX {
        return Err(PredicateError::TooLarge);
    }
    let term = |tree: &Expr| reduce(tree, depth + 1);
    let is = |tree, truth| {
        Ok(Op::NullSafeEqual.of([term(tree)?, literal(BooleanArray::from(vec![truth]))]))
    };
    let plain = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);
    Ok(match tree {
        Expr::Identifier(name) if name.quote_style.is_none() && is_clock(&name.value) => {
            return Err(PredicateError::NotDeterministic(name.value.clone()));
        }
        Expr::Identifier(name) => Term::Column([name.value.clone()].into()),
        Expr::CompoundIdentifier(names) => {
            Term::Column(names.iter().map(|name| name.value.clone()).collect())
        }
        Expr::Value(value) => constant(&value.value).ok_or_else(|| unsupported(tree))?,
        Expr::Nested(inner) | Expr::UnaryOp { op: UnaryOperator::Plus, expr: inner } => {
            term(inner)?
        }
        Expr::UnaryOp { op: UnaryOperator::Not, expr } => Op::Not.of([term(expr)?]),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
            let minus_one = literal(Int64Array::from(vec![-1]));
            Op::Arithmetic(Arithmetic::Multiply).of([term(expr)?, minus_one])
        }
        Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => {
            let terms = chain(tree, op).into_iter().map(term).collect::<Result<_>>()?;
            Term::Call(if *op == BinaryOperator::And { Op::And } else { Op::Or }, terms)
        }
        Expr::BinaryOp { left, op, right } => {
            binary(op, term(left)?, term(right)?).ok_or_else(|| unsupported(op))?
        }
        Expr::IsNull(it) | Expr::IsUnknown(it) => Op::IsNull.of([term(it)?]),
        Expr::IsNotNull(it) | Expr::IsNotUnknown(it) => Op::Not.of([Op::IsNull.of([term(it)?])]),
        Expr::IsTrue(it) => return is(it, true),
        Expr::IsFalse(it) => return is(it, false),
        Expr::IsNotTrue(it) => Op::Not.of([is(it, true)?]),
        Expr::IsNotFalse(it) => Op::Not.of([is(it, false)?]),
        Expr::IsNotDistinctFrom(a, b) => Op::NullSafeEqual.of([term(a)?, term(b)?]),
        Expr::IsDistinctFrom(a, b) => Op::Not.of([Op::NullSafeEqual.of([term(a)?, term(b)?])]),
        // DuckDB reads `a = b IN (c)` as `a = (b IN (c))`, and the parser does not.
        Expr::In { expr, .. } | Expr::Between { expr, .. } if is_comparison(expr) => {
            return Err(unsupported(tree));
        }
        Expr::In { expr, target: InTarget::List(list), negated, global: false } => {
            let terms = [&**expr].into_iter().chain(list).map(term).collect::<Result<_>>()?;
            Term::Call(Op::In, terms).negated_if(*negated)
        }
        Expr::Between { expr, negated, low, high } => {
            Op::Between.of([term(expr)?, term(low)?, term(high)?]).negated_if(*negated)
        }
        Expr::Like { negated, any: false, expr, pattern, escape_char }
        | Expr::ILike { negated, any: false, expr, pattern, escape_char } => {
            let pattern = quoted(pattern).ok_or_else(|| unsupported(tree))?;
            if pattern.chars().count() > PATTERN_CHARS_MAX {
                return Err(PredicateError::LongPattern);
            }
            let (subject, fold): (_, fn(char) -> char) = match tree {
                Expr::ILike { .. } => (Function::Lower.of([term(expr)?]), crate::text::lower),
                _ => (term(expr)?, |letter| letter),
            };
            let pattern = like_pattern(pattern, escape_char.as_deref(), fold);
            let pattern = pattern.ok_or_else(|| unsupported(tree))?;
            Op::Like(Arc::new(pattern)).of([subject]).negated_if(*negated)
        }
        Expr::Cast { kind, expr, data_type, format: None } => {
            let is_lenient = matches!(kind, CastKind::TryCast | CastKind::SafeCast);
            Op::Cast { to: types::named(data_type)?, is_lenient }.of([term(expr)?])
        }
        Expr::TypedString(typed) => {
            let value = constant(&typed.value.value).ok_or_else(|| unsupported(tree))?;
            Op::Cast { to: types::named(&typed.data_type)?, is_lenient: false }.of([value])
        }
        Expr::Interval(interval) => {
            let to = DataType::Interval(IntervalUnit::MonthDayNano);
            let words = interval_words(interval).ok_or_else(|| unsupported(tree))?;
            Op::Cast { to, is_lenient: false }.of([text(words)])
        }
        Expr::Case { operand, conditions, else_result, .. } => {
            let (subject, mut terms) = (operand.as_deref().map(term).transpose()?, Vec::new());
            for branch in conditions {
                let condition = term(&branch.condition)?;
                terms.push(match subject.clone() {
                    Some(subject) => Op::Compare(Comparison::Equal).of([subject, condition]),
                    None => condition,
                });
                terms.push(term(&branch.result)?);
            }
            terms.push(else_result.as_deref().map_or_else(|| Ok(null()), term)?);
            Op::Case.of(terms)
        }
        Expr::Extract { field, expr, .. } => {
            let part = date_part(&field.to_string()).ok_or_else(|| unsupported(tree))?;
            Op::Extract(part).of([term(expr)?])
        }
        Expr::Floor { expr, field } if *field == plain => Function::Floor.of([term(expr)?]),
        Expr::Ceil { expr, field } if *field == plain => Function::Ceil.of([term(expr)?]),
        Expr::Trim { expr, trim_where: None, trim_what: None, trim_characters: None } => {
            Function::Trim.of([term(expr)?])
        }
        Expr::Substring { expr, substring_from: Some(start), substring_for: length, .. } => {
            let trees = [expr, start].into_iter().chain(length);
            Function::Substring.of(trees.map(|it| term(it)).collect::<Result<Vec<_>>>()?)
        }
        Expr::Function(function) => {
            let name = function.name.to_string().to_lowercase();
            if is_volatile(&name) {
                return Err(PredicateError::NotDeterministic(excerpt(&tree.to_string())));
            }
            let trees = arguments(function).ok_or_else(|| unsupported(tree))?;
            let terms = trees.into_iter().map(term).collect::<Result<_>>()?;
            call(&name, terms).ok_or_else(|| unsupported(tree))?
        }
        _ => return Err(unsupported(tree)),
    })
}

/// Whether the word is one of SQL's clock functions that are written without brackets.
fn is_clock(word: &str) -> bool {
    let clocks =
        ["current_date", "current_time", "current_timestamp", "localtime", "localtimestamp"];
    clocks.iter().any(|clock| word.eq_ignore_ascii_case(clock))
}

fn is_comparison(tree: &Expr) -> bool {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq, Spaceship};
    matches!(tree, Expr::BinaryOp { op: Eq | NotEq | Lt | LtEq | Gt | GtEq | Spaceship, .. })
}

/// Flattens `a AND b AND c` into its operands with a loop, because a long chain is too deep for
/// recursion.
fn chain<'a>(mut tree: &'a Expr, link: &BinaryOperator) -> Vec<&'a Expr> {
    let mut operands = Vec::new();
    while let Expr::BinaryOp { left, op, right } = tree
        && op == link
    {
        operands.push(&**right);
        tree = left;
    }
    operands.push(tree);
    operands.reverse();
    operands
}

/// Only `=`, `<` and `<=` remain as comparisons. The others are rewritten in terms of those.
fn binary(operator: &BinaryOperator, left: Term, right: Term) -> Option<Term> {
    use BinaryOperator as Sql;
    let op = match operator {
        Sql::Gt => return binary(&Sql::Lt, right, left),
        Sql::GtEq => return binary(&Sql::LtEq, right, left),
        Sql::NotEq => return Some(Op::Not.of([binary(&Sql::Eq, left, right)?])),
        Sql::Eq => Op::Compare(Comparison::Equal),
        Sql::Spaceship => Op::NullSafeEqual,
        Sql::Lt => Op::Compare(Comparison::Less),
        Sql::LtEq => Op::Compare(Comparison::LessOrEqual),
        Sql::Plus => Op::Arithmetic(Arithmetic::Add),
        Sql::Minus => Op::Arithmetic(Arithmetic::Subtract),
        Sql::Multiply => Op::Arithmetic(Arithmetic::Multiply),
        Sql::Divide => Op::Arithmetic(Arithmetic::Divide),
        Sql::DuckIntegerDivide => Op::Arithmetic(Arithmetic::Quotient),
        Sql::Modulo => Op::Arithmetic(Arithmetic::Remainder),
        Sql::StringConcat => Op::Function(Function::Concatenate),
        _ => return None,
    };
    Some(op.of([left, right]))
}

/// The arguments of a plain function call. Returns `None` if it has any of the clauses that
/// aggregates and window functions take.
fn arguments(function: &ast::Function) -> Option<Vec<&Expr>> {
    let FunctionArguments::List(list) = &function.args else { return None };
    let trees = list.args.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(tree)) => Some(tree),
        _ => None,
    });
    let is_plain = list.duplicate_treatment.is_none()
        && list.clauses.is_empty()
        && function.parameters == FunctionArguments::None
        && function.within_group.is_empty()
        && (&function.filter, function.null_treatment, &function.over) == (&None, None, &None);
    trees.collect::<Option<_>>().filter(|_| is_plain)
}

fn call(name: &str, terms: Vec<Term>) -> Option<Term> {
    Some(match (name, &terms[..]) {
        ("coalesce", [_, ..]) | ("ifnull", [_, _]) => Op::Coalesce.of(terms),
        ("nullif", [value, _]) => {
            let value = value.clone();
            // Spark does not pad the other operand to the length of a `CHAR` here, as it does for `=`.
            let plain = terms.into_iter().map(|it| match it {
                Term::Column(_) => Op::Coalesce.of([it]),
                _ => it,
            });
            Op::Case.of([Op::Compare(Comparison::Equal).of(plain), null(), value])
        }
        (_, [_]) if let Some(part) = date_part(name) => Op::Extract(part).of(terms),
        _ => Function::named(name, terms.len())?.of(terms),
    })
}

fn constant(value: &Value) -> Option<Term> {
    Some(match value {
        Value::Null => null(),
        Value::Boolean(truth) => literal(BooleanArray::from(vec![*truth])),
        Value::SingleQuotedString(string) => text(string.clone()),
        Value::Number(digits, false) => number(&digits.replace('_', ""))?,
        Value::HexStringLiteral(digits) => {
            let byte = |at| u8::from_str_radix(digits.get(at..at + 2)?, 16).ok();
            let bytes: Vec<u8> = (0..digits.len()).step_by(2).map(byte).collect::<Option<_>>()?;
            literal(BinaryArray::from_iter_values([bytes]))
        }
        _ => return None,
    })
}

/// A numeric literal is an integer or a decimal. It is a float only if it has an exponent, or more
/// digits than a decimal holds. DuckDB keeps an integer of that length exact, so that is refused.
fn number(digits: &str) -> Option<Term> {
    if let Ok(integer) = digits.parse::<i64>() {
        return Some(literal(Int64Array::from(vec![integer])));
    }
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    match format!("{whole}{fraction}").parse::<i128>() {
        Ok(units) if whole.len() + fraction.len() <= types::PRECISION.into() => {
            let data_type = types::decimal(fraction.len() as i8);
            let value = literal(Decimal128Array::from(vec![units]).with_data_type(data_type));
            // `.5` is a `DECIMAL(1, 1)`, and `0.5` is not.
            let to = DataType::Decimal128(fraction.len() as u8, fraction.len() as i8);
            Some(if whole.is_empty() {
                Op::Cast { to, is_lenient: false }.of([value])
            } else {
                value
            })
        }
        _ if !digits.contains(['.', 'e', 'E']) => None,
        _ => Some(literal(Float64Array::from(vec![digits.parse::<f64>().ok()?]))),
    }
}

/// SQL has no escape character unless one is named.
fn like_pattern(pattern: &str, escape: Option<&Expr>, fold: fn(char) -> char) -> Option<Pattern> {
    let escape = match escape {
        Some(escape) => Some(quoted(escape)?.parse::<char>().ok()?),
        None => None,
    };
    // DuckDB folds the case of the pattern, and so would find the escape in either case.
    let is_cased =
        |it: char| fold(it) != it || fold(crate::text::upper(it)) != crate::text::upper(it);
    Pattern::parse(pattern, escape, fold).filter(|_| !escape.is_some_and(is_cased))
}

/// The text of an `INTERVAL` literal in the form that Arrow's cast parses, such as `3 DAY`.
fn interval_words(interval: &ast::Interval) -> Option<String> {
    let amount = match (&*interval.value, &interval.last_field) {
        (Expr::Value(value), None) if let Value::Number(digits, _) = &value.value => digits,
        (amount, None) => quoted(amount)?,
        _ => return None,
    };
    match &interval.leading_field {
        // DuckDB drops the fraction of `1.5 DAY`, and keeps that of `'1.5 days'`.
        Some(unit) => amount.parse::<i64>().ok().map(|count| format!("{count} {unit}")),
        // Arrow would take a bare number for months.
        None => (amount.ends_with(char::is_alphabetic) && has_plain_fractions(amount))
            .then(|| amount.to_owned()),
    }
}

/// Whether each fraction in the text of an interval comes to whole microseconds. Arrow and DuckDB
/// round the others differently, and a fraction of a month or a year too.
fn has_plain_fractions(words: &str) -> bool {
    words.split('.').skip(1).all(|after| {
        let unit = after.trim_start_matches(|it: char| it.is_ascii_digit());
        let digits = after.len() - unit.len();
        let unit = unit.trim_start().split(|it: char| !it.is_alphabetic()).next().unwrap_or("");
        match unit.to_lowercase().trim_end_matches('s') {
            "week" | "day" | "hour" | "minute" | "second" => digits <= 6,
            "millisecond" => digits <= 3,
            _ => false,
        }
    })
}

/// The text of a string literal, if `tree` is one.
fn quoted(tree: &Expr) -> Option<&str> {
    let Expr::Value(value) = tree else { return None };
    if let Value::SingleQuotedString(string) = &value.value { Some(string) } else { None }
}

fn literal(value: impl Array + 'static) -> Term {
    Term::Literal(Arc::new(value))
}

fn text(string: String) -> Term {
    literal(StringArray::from(vec![string]))
}

fn null() -> Term {
    literal(NullArray::new(1))
}

fn unsupported(sql: &impl ToString) -> PredicateError {
    PredicateError::Unsupported(excerpt(&sql.to_string()))
}
