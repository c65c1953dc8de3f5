//! Parses SQL text with `sqlparser`, and reduces its syntax tree to [`Term`]s. This is an
//! allow-list: any syntax that is not named here is refused.

use std::sync::Arc;

use arrow_array::BooleanArray;
use arrow_array::cast::AsArray;
use arrow_schema::DataType;
use sqlparser::ast::{
    self, AccessExpr, BinaryOperator, CastKind, CeilFloorKind, DateTimeField, Expr, FunctionArg,
    FunctionArgExpr, FunctionArguments, InTarget, Subscript, UnaryOperator,
};
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use crate::dialect::{BoundedDialect, hide_queries};
use crate::expr::only;
use crate::functions::{Part, binding, is_volatile};
use crate::like::{PATTERN_CHARS_MAX, Pattern};
use crate::literals::{constant, interval_words, literal, null, quoted, signed_number, text};
use crate::syntax::{
    AS_CHAR, AS_STORED, ASSIGNED, Arithmetic, Comparison, IN_MICROSECONDS, Op, TRUE_ON_ERROR, Term,
};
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
    let mut tokens = BoundedDialect::tokenize(text).map_err(invalid)?;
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
    let function = |name: &str, terms| call(name, terms).ok_or_else(|| unsupported(tree));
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
            signed_number(tree).map_or_else(|| function("-", vec![term(expr)?]), Ok)?
        }
        Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => {
            let terms = chain(tree, op).into_iter().map(term).collect::<Result<_>>()?;
            Term::Call(if *op == BinaryOperator::And { Op::And } else { Op::Or }, terms)
        }
        Expr::BinaryOp { left, op: BinaryOperator::LongArrow, right } => {
            // In DuckDB, `->` binds loosely anywhere but in such a chain.
            let mut keys = chain(left, &BinaryOperator::Arrow).into_iter();
            let mut document = term(keys.next().expect("a chain has an operand"))?;
            for (at, key) in keys.enumerate() {
                document = function("json_extract", vec![document, reduce(key, depth + 1 + at)?])?;
            }
            function("json_extract_string", vec![document, term(right)?])?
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
                Expr::ILike { .. } => (function("lower", vec![term(expr)?])?, crate::text::lower),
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
            cast(value, types::named(&typed.data_type)?)
        }
        Expr::Interval(interval) => match (&*interval.value, &interval.leading_field) {
            (Expr::Nested(amount), Some(unit)) if interval.last_field.is_none() => {
                let unit = unit.to_string().to_lowercase();
                let (unit, mut amount) =
                    (unit.trim_end_matches('s'), cast(term(amount)?, DataType::Float64));
                if !matches!(unit, "second" | "millisecond") {
                    amount = cast(function("trunc", vec![amount])?, DataType::Int64);
                }
                function(&format!("to_{unit}s"), vec![amount])?
            }
            _ => cast(
                text(interval_words(interval).ok_or_else(|| unsupported(tree))?),
                types::INTERVAL,
            ),
        },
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
            function("date_part", vec![text(field.to_string().replace('\'', "")), term(expr)?])?
        }
        Expr::AtTimeZone { timestamp, time_zone } => {
            function("timezone", vec![term(time_zone)?, term(timestamp)?])?
        }
        Expr::Floor { expr, field } if *field == plain => function("floor", vec![term(expr)?])?,
        Expr::Ceil { expr, field } if *field == plain => function("ceil", vec![term(expr)?])?,
        Expr::Position { expr, r#in } => function("strpos", vec![term(r#in)?, term(expr)?])?,
        Expr::Trim { expr, trim_where, trim_what, trim_characters } => {
            let name = match trim_where {
                Some(ast::TrimWhereField::Leading) => "ltrim",
                Some(ast::TrimWhereField::Trailing) => "rtrim",
                _ => "trim",
            };
            let letters = trim_what.as_deref().into_iter().chain(trim_characters.iter().flatten());
            function(name, [&**expr].into_iter().chain(letters).map(term).collect::<Result<_>>()?)?
        }
        Expr::Substring { expr, substring_from: Some(start), substring_for: length, .. } => {
            let trees = [expr, start].into_iter().chain(length);
            function("substring", trees.map(|it| term(it)).collect::<Result<_>>()?)?
        }
        Expr::CompoundFieldAccess { root, access_chain } => {
            access_chain.iter().try_fold(term(root)?, |within, access| {
                let field = match access {
                    AccessExpr::Dot(Expr::Identifier(name)) => text(name.value.clone()),
                    AccessExpr::Subscript(Subscript::Index { index }) => term(index)?,
                    _ => return Err(unsupported(tree)),
                };
                function("struct_extract", vec![within, field])
            })?
        }
        Expr::Function(called) => {
            let name = called.name.to_string().to_lowercase();
            if is_volatile(&name) {
                return Err(PredicateError::NotDeterministic(excerpt(&tree.to_string())));
            }
            let trees = arguments(called).ok_or_else(|| unsupported(tree))?;
            function(&name, trees.into_iter().map(term).collect::<Result<_>>()?)?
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

/// DuckDB reads `a = b IN (c)` as `a = (b IN (c))`, and the parser does not. So such a subject is refused.
pub fn is_comparison(tree: &Expr) -> bool {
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
        Sql::StringConcat | Sql::BitwiseAnd | Sql::BitwiseOr | Sql::BitwiseXor => {
            return call(&operator.to_string(), vec![left, right]);
        }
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
        (AS_STORED | IN_MICROSECONDS, [_]) => Op::Named(name.into(), |it| Ok(only(it))).of(terms),
        (ASSIGNED, [_, ..]) => {
            let refuse = |_| {
                Err(crate::PredicateError::Types("only a statement that writes can assign".into()))
            };
            Op::Named(name.into(), refuse).of(terms)
        }
        (AS_CHAR, [_, _]) => Op::Named(name.into(), crate::bind::as_char).of(terms),
        (TRUE_ON_ERROR, [_]) => Op::TrueOnError.of(terms),
        ("if", [_, _, _]) => Op::Case.of(terms),
        ("mod", [_, _]) => Op::Arithmetic(Arithmetic::Remainder).of(terms),
        ("date_add", [_, _]) => Op::Arithmetic(Arithmetic::Add).of(terms),
        ("date", [value]) => cast(value.clone(), DataType::Date32),
        ("struct_extract", [Term::Column(path), Term::Literal(field)])
            if path.len() < DEPTH_MAX =>
        {
            let field = field.as_string_opt::<i32>()?.value(0).to_owned();
            Term::Column(path.iter().cloned().chain([field]).collect())
        }
        (_, [value]) if Part::is_function(name) => {
            call("date_part", vec![text(name.into()), value.clone()])?
        }
        _ => Op::Named(name.into(), binding(name, terms.len())?).of(terms),
    })
}

fn cast(value: Term, to: DataType) -> Term {
    Op::Cast { to, is_lenient: false }.of([value])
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

fn unsupported(sql: &impl ToString) -> PredicateError {
    PredicateError::Unsupported(excerpt(&sql.to_string()))
}
