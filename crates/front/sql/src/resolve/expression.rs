//! Turns an expression into calls of templates.

use arrow_schema::DataType;
use lazyjoin_predicate::{PredicateError, char_length, excerpt, is_comparison};
use sqlparser::ast::{
    BinaryOperator, CastKind, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident,
    InTarget, Query, UnaryOperator, Value,
};
use xxhash_rust::xxh3::xxh3_128;

use super::failing::can_fail;
use super::scope::Scope;
use super::spelling::Mention;
use super::term::{Term, equal, equality, explain};
use super::{Context, Resolver, SQL_BYTES_MAX, invalid};
use crate::template::{
    Ceiling, HOLE, Kind, Template, Use, hole, hole_in_place, identifier, literal,
};
use crate::{Result, SqlError, joined, quote, unsupported};

const DEPTH_MAX: usize = 64;

impl Resolver<'_> {
    pub(super) fn value(&mut self, tree: &Expr, scope: &Scope) -> Result<Term> {
        self.term(tree, scope, 0)?.checked(tree)
    }

    /// The text of a condition, in which DataFusion sees each `AND`.
    pub(super) fn condition(&mut self, clause: &str, tree: &Expr, scope: &Scope) -> Result<String> {
        let mut all = Vec::new();
        let mut conjuncts = chain(tree, &BinaryOperator::And);
        let has_and = |it: &Term| it.data_type() == DataType::Boolean && it.text.contains(" AND ");
        if scope.has_sets && scope.groups.into_iter().flatten().any(has_and) {
            // The whole may be a group. Only then, since its subqueries are no longer conjuncts.
            conjuncts = vec![tree];
        }
        // A subquery can be grouped by a key only if nothing else refers to the outer row.
        let factored: Vec<_>;
        if scope.context.outer.is_some() {
            factored = conjuncts.into_iter().flat_map(factors).collect();
            conjuncts = factored.iter().collect();
        }
        for conjunct in
            conjuncts.iter().copied().chain(conjuncts.iter().flat_map(|it| shared_keys(it)))
        {
            let term = self.truth(conjunct, scope)?;
            all.push(match clause {
                "QUALIFY" => term.sql,
                _ => term.allowed_in(clause, clause == "HAVING")?.sql,
            });
        }
        Ok(format!(" {clause} {}", all.join(" AND ")))
    }

    pub(super) fn truth(&mut self, tree: &Expr, scope: &Scope) -> Result<Term> {
        let term = self.value(tree, scope)?;
        let truth = self.cast(&term, &DataType::Boolean);
        truth.map_or_else(|| invalid(format!("{} is not a condition", quote(tree))), Ok)
    }

    pub(super) fn term(&mut self, tree: &Expr, scope: &Scope, depth: usize) -> Result<Term> {
        if depth > DEPTH_MAX {
            return Err(SqlError::TooLarge);
        }
        let tree = bare(tree);
        if let Some(path) = path(tree) {
            return self.reference(path, scope);
        }
        if let Some(term) = self.subquery(tree, false, scope)? {
            return Ok(term);
        }
        let (text, trees) = match tree {
            Expr::Value(it) if it.value == Value::Null => {
                return Ok(self.call(Template::null(), &[]));
            }
            Expr::Function(call) if let Some(term) = self.special_call(call, scope)? => {
                return Ok(term);
            }
            _ => split(tree).ok_or_else(|| unsupported(tree))?,
        };
        let terms = trees.iter().map(|it| self.term(it, scope, depth + 1));
        let mut terms = terms.collect::<Result<Vec<_>>>()?;
        self.compare(
            terms.iter_mut().enumerate().filter(|it| is_compared(tree, it.0)).map(|it| it.1),
        );

        // Constants stay in the text, where the evaluator can tell that they are literals.
        let (mut operands, mut fillings) = (Vec::new(), Vec::new());
        for (tree, term) in trees.iter().zip(&terms) {
            let is_in_place = path(tree).is_none() && !matches!(tree, Expr::Nested(_));
            fillings.push(match (term.is_constant(), is_in_place && !term.is_column()) {
                (true, true) => term.text.clone(),
                (true, false) => format!("({})", term.text),
                (false, true) => hole_in_place(operands.len()),
                (false, false) => hole(operands.len()),
            });
            operands.extend(Some(term).filter(|it| !it.is_constant()));
        }
        let operator = match tree {
            Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, .. } => "::".into(),
            Expr::Cast { .. } => "try_cast".into(),
            _ if terms.is_empty() => text.clone(),
            _ => text.to_lowercase(),
        };
        let root = Template { text, ..Template::test("") };
        let text = root.fill(&fillings);
        let mut term = self.typed_call(text.clone(), kind(tree, &terms), &operands);
        if !operands.is_empty() && can_fail(tree, &terms, &term.data_type()) {
            self.resolved.fallible.insert(text.clone());
        }
        if let Ok(data_type) = &term.typed {
            let all = joined(terms.iter().map(|it| &it.sql), ", ");
            let meaning = xxh3_128(format!("{data_type} ({all}) {operator}").as_bytes());
            let first = self.spellings.entry(meaning).or_insert_with(|| text.clone());
            if *first != text {
                let text = first.clone();
                term = self.typed_call(text, kind(tree, &terms), &operands);
            }
            if scope.is_under_sets() && !term.is_constant() {
                self.mentions.push(Mention::new(&term, tree, &root.text));
            }
            if scope.context.outer.is_some_and(Scope::is_under_sets) {
                self.within_subtotals.insert(xxh3_128(term.sql.as_bytes()));
            }
        }
        if let Err(error) = &mut term.typed {
            // The evaluator would quote the resolved names.
            let inner = terms.into_iter().find_map(|it| it.typed.err());
            let is_quoted =
                |part: &str| term.operands.keys().any(|id| part.contains(&id.to_string()));
            match (error, inner) {
                (PredicateError::TooLarge, _) => {
                    return Err(explain(PredicateError::TooLarge, tree));
                }
                (error, Some(inner)) => *error = inner,
                (PredicateError::Unsupported(part), _) if is_quoted(part) => {
                    *part = excerpt(&tree.to_string());
                }
                _ => {}
            }
        }
        Ok(term)
    }

    fn reference(&mut self, path: &[Ident], scope: &Scope) -> Result<Term> {
        if let [word] = path
            && !scope.hides_clock(&word.value)
            && let Some(clock) = self.clock(&word.value.to_lowercase(), false)
        {
            return Ok(clock);
        }
        let Some(found) = scope.find(path)? else { return scope.missing(path) };
        // Each use of an alias copies its expression.
        self.copied_bytes += found.term.sql.len();
        if self.copied_bytes > SQL_BYTES_MAX {
            return Err(SqlError::TooLarge);
        }
        if found.fields.is_empty() {
            return Ok(found.term.clone());
        }
        let fields = joined(found.fields.iter().map(|it| identifier(&it.value)), ".");
        let mut term =
            self.typed_call(format!("{}.{fields}", hole(0)), Kind::Strict, &[found.term]);
        if let Err(PredicateError::MissingField { within, .. }) = &mut term.typed {
            *within = within.replacen(&found.term.text, found.name, 1);
        }
        Ok(term)
    }

    /// Returns `None` unless the tree is a subquery, a test of one, or the negation of such a test.
    fn subquery(&mut self, tree: &Expr, is_negated: bool, scope: &Scope) -> Result<Option<Term>> {
        let (query, subjects, is_negated): (&Query, _, _) = match tree {
            Expr::UnaryOp { op: UnaryOperator::Not, expr }
                if !matches!(bare(expr), Expr::Subquery(_)) =>
            {
                return self.subquery(bare(expr), !is_negated, scope);
            }
            Expr::Subquery(query) => (query, &[][..], false),
            Expr::Exists { subquery, negated } => (subquery, &[][..], is_negated != *negated),
            Expr::In { expr, .. } if is_comparison(expr) => return Err(unsupported(tree)),
            Expr::In { expr, target: InTarget::Subquery(query), negated, .. } => {
                (query, members(expr), is_negated != *negated)
            }
            Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. }
            | Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right }
                if let Expr::Subquery(query) = bare(right) =>
            {
                // In DuckDB, `= ANY` binds more tightly than these.
                if is_comparison(left)
                    || matches!(
                        **left,
                        Expr::Between { .. } | Expr::AnyOp { .. } | Expr::AllOp { .. }
                    )
                {
                    return Err(unsupported(tree));
                }
                (query, members(left), is_negated != matches!(tree, Expr::AllOp { .. }))
            }
            _ => return Ok(None),
        };
        let subjects = subjects.iter().map(|it| self.value(it, scope));
        let mut subjects = subjects.collect::<Result<Vec<_>>>()?;
        let mut inner =
            self.query(query, &Context { outer: Some(scope), ..scope.context.clone() })?;
        subjects
            .iter_mut()
            .zip(&mut inner.columns)
            .for_each(|(it, (_, column))| self.compare([it, column]));
        if !inner.columns.iter().all(|it| it.1.is_column()) {
            inner = self.project(&inner.columns, &format!("FROM ({})", inner.sql))?;
        }
        let (kind, data_type) = match tree {
            Expr::Exists { .. } => (Use::Exists, DataType::Boolean),
            _ if inner.columns.len() != subjects.len().max(1) => {
                let count = subjects.len().max(1);
                return invalid(format!("{} must have {count} column(s)", quote(query)));
            }
            Expr::Subquery(_) => (Use::Scalar, inner.columns[0].1.data_type()),
            _ => {
                let pairs = subjects.iter().zip(&inner.columns);
                let equalities =
                    pairs.map(|(subject, (_, column))| equal(subject, column, false, tree));
                (Use::In(equalities.collect::<Result<_>>()?), DataType::Boolean)
            }
        };
        let kind = Kind::Subquery { kind, is_negated, number: self.count_relation()? };
        let query = Term { sql: format!("EXISTS ({})", inner.sql), ..inner.columns[0].1.clone() };
        let operands = Vec::from_iter(subjects.iter().chain([&query]));
        let term = self.call(Template::new("", data_type).of_kind(kind), &operands).into_operand();
        // As in Spark, a scalar subquery of a `CHAR` is plain text.
        Ok(match char_length(&term.data_type()) {
            Some(_) => self.cast(&term, &DataType::Utf8),
            None => Some(term),
        })
    }
}

/// The tree without the brackets around it.
pub fn bare(mut tree: &Expr) -> &Expr {
    while let Expr::Nested(inner) = tree {
        tree = inner;
    }
    tree
}

/// The items of `(a, b)`, or else the tree alone.
pub fn members(tree: &Expr) -> &[Expr] {
    if let Expr::Tuple(items) = bare(tree) { items } else { std::slice::from_ref(tree) }
}

pub fn path(tree: &Expr) -> Option<&[Ident]> {
    match tree {
        Expr::Identifier(name) => Some(std::slice::from_ref(name)),
        Expr::CompoundIdentifier(names) => Some(names),
        _ => None,
    }
}

/// The operands of `a AND (b AND c)`.
pub fn chain<'a>(tree: &'a Expr, link: &BinaryOperator) -> Vec<&'a Expr> {
    let (mut operands, mut rest) = (Vec::new(), vec![tree]);
    while let Some(tree) = rest.pop() {
        match bare(tree) {
            Expr::BinaryOp { left, op, right } if op == link => rest.extend([&**right, &**left]),
            _ => operands.push(tree),
        }
    }
    operands
}

/// The equalities of two columns that every branch of an `OR` has, and that can therefore be keys.
fn shared_keys(tree: &Expr) -> Vec<&Expr> {
    let branches = chain(tree, &BinaryOperator::Or).into_iter();
    let branches = Vec::from_iter(branches.map(|it| chain(it, &BinaryOperator::And)));
    let is_key = |tree: &&Expr| {
        matches!(tree, Expr::BinaryOp { left, op: BinaryOperator::Eq, right } if path(left).and(path(right)).is_some())
            && branches.len() > 1
            && branches.iter().all(|it| it.contains(tree))
    };
    branches[0].iter().copied().filter(is_key).collect()
}

/// The [`shared_keys`] of an `OR`, and then the `OR` without them.
fn factors(tree: &Expr) -> Vec<Expr> {
    let keys = shared_keys(tree);
    if keys.is_empty() {
        return vec![tree.clone()];
    }
    let link = |op: BinaryOperator| {
        move |left: Expr, right: Expr| Expr::BinaryOp {
            left: left.into(),
            op: op.clone(),
            right: right.into(),
        }
    };
    let branches = chain(tree, &BinaryOperator::Or).into_iter().map(|branch| {
        let rest = chain(branch, &BinaryOperator::And).into_iter().filter(|it| !keys.contains(it));
        let rest = rest.cloned().reduce(link(BinaryOperator::And));
        Expr::Nested(rest.unwrap_or(Expr::value(Value::Boolean(true))).into())
    });
    let rest = branches.reduce(link(BinaryOperator::Or));
    keys.into_iter().cloned().chain(rest).collect()
}

/// The text of the tree's root, with a hole for each operand, and those operands.
pub fn split(tree: &Expr) -> Option<(String, Vec<Expr>)> {
    let text = match tree {
        Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => {
            let operands = Vec::from_iter(chain(tree, op).into_iter().cloned());
            return Some((joined((0..operands.len()).map(hole), &format!(" {op} ")), operands));
        }
        // Without the space, `- -1` would become a comment.
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } if !matches!(**expr, Expr::Value(_)) => {
            return Some((format!("- {}", hole(0)), vec![Expr::clone(expr)]));
        }
        Expr::Value(it) => constant(&it.value)?,
        Expr::TypedString(it) => format!("{} {}", it.data_type, constant(&it.value.value)?),
        _ => {
            let mut root = tree.clone();
            let take = |(at, it)| std::mem::replace(it, Expr::Identifier(Ident::new(hole(at))));
            let operands = operands(&mut root)?.into_iter().enumerate().map(take).collect();
            return Some((root.to_string(), operands));
        }
    };
    (!text.contains(HOLE)).then_some((text, Vec::new()))
}

/// The parser prints some strings with their quotes unescaped.
fn constant(value: &Value) -> Option<String> {
    match value {
        Value::SingleQuotedString(text) | Value::EscapedStringLiteral(text) => Some(literal(text)),
        Value::DollarQuotedString(it) => Some(literal(&it.value)),
        Value::Number(..) | Value::Boolean(_) | Value::Null => Some(value.to_string()),
        _ => None,
    }
}

/// Returns `None` for syntax whose operands are not known here. The evaluator refuses more.
pub fn operands(tree: &mut Expr) -> Option<Vec<&mut Expr>> {
    use Expr::*;
    Some(match tree {
        IsNull(it) | IsNotNull(it) | IsUnknown(it) | IsNotUnknown(it) => vec![it],
        IsTrue(it) | IsNotTrue(it) | IsFalse(it) | IsNotFalse(it) => vec![it],
        UnaryOp { expr, .. } | Cast { expr, .. } | Extract { expr, .. } => vec![expr],
        Ceil { expr, .. } | Floor { expr, .. } => vec![expr],
        // The brackets of `INTERVAL (n) DAY` are part of its syntax.
        Interval(it) => match &mut *it.value {
            Nested(amount) => vec![amount],
            literal => vec![literal],
        },
        BinaryOp { left, right, .. }
        | IsDistinctFrom(left, right)
        | IsNotDistinctFrom(left, right) => {
            vec![left, right]
        }
        Position { expr: left, r#in: right } | AtTimeZone { timestamp: left, time_zone: right } => {
            vec![left, right]
        }
        Between { expr, low, high, .. } => vec![expr, low, high],
        In { expr, target: InTarget::List(list), .. } => {
            [&mut **expr].into_iter().chain(list).collect()
        }
        Like { expr, pattern, escape_char, .. }
        | ILike { expr, pattern, escape_char, .. }
        | SimilarTo { expr, pattern, escape_char, .. } => {
            [expr, pattern].into_iter().chain(escape_char).map(AsMut::as_mut).collect()
        }
        Substring { expr, substring_from, substring_for, .. } => [expr]
            .into_iter()
            .chain(substring_from)
            .chain(substring_for)
            .map(AsMut::as_mut)
            .collect(),
        Trim { expr, trim_what, trim_characters, .. } => {
            let boxed = [expr].into_iter().chain(trim_what).map(AsMut::as_mut);
            boxed.chain(trim_characters.iter_mut().flatten()).collect()
        }
        Case { operand, conditions, else_result, .. } => {
            let branches = conditions.iter_mut().flat_map(|it| [&mut it.condition, &mut it.result]);
            branches.chain(operand.as_deref_mut()).chain(else_result.as_deref_mut()).collect()
        }
        Function(call) => {
            let FunctionArguments::List(list) = &mut call.args else { return None };
            let arguments = list.args.iter_mut().map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(tree)) => Some(tree),
                _ => None,
            });
            return arguments.collect();
        }
        _ => return None,
    })
}

/// Whether the tree compares this one of its [`operands`] in a way that ignores the padding of a `CHAR`.
fn is_compared(tree: &Expr, at: usize) -> bool {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq, Spaceship};
    match tree {
        Expr::BinaryOp { op, .. } => matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq | Spaceship),
        Expr::In { .. } | Expr::IsDistinctFrom(..) | Expr::IsNotDistinctFrom(..) => true,
        Expr::Case { operand: Some(_), conditions, .. } => {
            at.is_multiple_of(2) && at <= 2 * conditions.len()
        }
        _ => false,
    }
}

fn kind(tree: &Expr, terms: &[Term]) -> Kind {
    use BinaryOperator::*;
    let constants = terms.iter().filter(|it| it.is_constant()).count();
    let tests_one = constants + 1 == terms.len() && !terms[0].is_constant();
    match tree {
        Expr::BinaryOp { op: Eq, .. } if constants == 0 => equality(&terms[0], &terms[1], false),
        Expr::IsNotDistinctFrom(..) if constants == 0 => equality(&terms[0], &terms[1], true),
        Expr::BinaryOp { op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), .. } if constants == 1 => {
            let number = terms[usize::from(tests_one)].text.parse::<u64>().ok();
            let ceiling = number.and_then(|rows| match (op, tests_one) {
                (Eq, _) => Some(Ceiling { rows, is_exact: rows == 1 }),
                (LtEq, true) | (GtEq, false) => Some(Ceiling { rows, is_exact: true }),
                (Lt, true) | (Gt, false) => {
                    Some(Ceiling { rows: rows.checked_sub(1)?, is_exact: true })
                }
                _ => None,
            });
            Kind::Bound(ceiling.filter(|it| it.rows > 0))
        }
        Expr::BinaryOp { op: NotEq | Lt | LtEq | Gt | GtEq, .. } if constants == 0 => {
            Kind::Unequal([0, 1].map(|at| terms[at].data_type()))
        }
        Expr::BinaryOp { op: And, .. } if constants == 0 => Kind::All,
        Expr::BinaryOp { op: Or, .. } if constants == 0 => Kind::Any,
        Expr::IsNull(_) if constants == 0 => Kind::IsNull,
        Expr::In { .. } | Expr::Between { .. } if tests_one => Kind::Bound(None),
        Expr::BinaryOp { op: Plus | Minus | Multiply | Divide, .. }
        | Expr::Like { .. }
        | Expr::ILike { .. }
        | Expr::UnaryOp { .. }
        | Expr::Cast { .. } => Kind::Strict,
        _ => Kind::Other,
    }
}
