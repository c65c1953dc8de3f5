//! The functions that the evaluator does not compute from one row: aggregates, windows and the clock.

use arrow_schema::DataType;
use lazyjoin_predicate::HUGEINT;
use sqlparser::ast::{
    DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
    FunctionArguments, NamedWindowExpr, OrderByExpr, OrderByOptions, OrderBySort, WindowSpec,
    WindowType,
};

use super::scope::Scope;
use super::term::{Term, explain};
use super::{Resolver, invalid};
use crate::template::{Kind, Template};
use crate::{Result, joined, quote, unsupported};

/// The two halves of an integer of 128 bits, each as a `BIGINT`, and the integers that are made of such.
const LOW_WORD: &str = "CAST(xor(CAST($0 AS HUGEINT) & 18446744073709551615, 9223372036854775808) \
    - 9223372036854775808 AS BIGINT)";
const HIGH_WORD: &str = "CAST(($0 & -18446744073709551616) // 18446744073709551616 AS BIGINT)";
const OF_ONE_WORD: &str = "CAST(CAST($0 AS HUGEINT) & 18446744073709551615 AS UBIGINT)";
const OF_TWO_WORDS: &str =
    "(CAST($0 AS HUGEINT) & 18446744073709551615 | $1 * 18446744073709551616)";

impl Resolver<'_> {
    /// Returns `None` for an ordinary function.
    pub(super) fn special_call(&mut self, call: &Function, scope: &Scope) -> Result<Option<Term>> {
        let name = call.name.to_string().to_lowercase();
        let name = if name == "count_star" { "count" } else { &name };
        let mut order = None;
        let (arguments, is_distinct) = match &call.args {
            FunctionArguments::None => (&[][..], false),
            FunctionArguments::List(list) => {
                order = match &list.clauses[..] {
                    [] => None,
                    [FunctionArgumentClause::OrderBy(keys)]
                        if keys.len() == 1 && takes_order(name) =>
                    {
                        keys.first()
                    }
                    _ => return Err(unsupported(call)),
                };
                (&list.args[..], list.duplicate_treatment == Some(DuplicateTreatment::Distinct))
            }
            _ => return Err(unsupported(call)),
        };
        if call.parameters != FunctionArguments::None
            || !call.within_group.is_empty()
            || call.null_treatment.is_some()
        {
            return Err(unsupported(call));
        }
        let is_plain = !is_distinct && call.filter.is_none();
        match &call.over {
            Some(window) if name == "row_number" && arguments.is_empty() && is_plain => {
                self.window(window, scope).map(Some)
            }
            None if lazyjoin_rows::is_aggregate(name) => {
                self.aggregate(call, name, arguments, is_distinct, order, scope).map(Some)
            }
            None if is_plain => Ok(self.clock(name, true).filter(|_| arguments.is_empty())),
            _ => Err(unsupported(call)),
        }
    }

    /// The time is fixed here, so that a row which is computed again gets the same value.
    pub(super) fn clock(&mut self, name: &str, is_called: bool) -> Option<Term> {
        let time = self.setting.now.trim_end_matches('Z').replace('T', " ");
        let text = match (name, is_called) {
            ("current_date", _) | ("today", true) => format!("DATE '{}'", time.split(' ').next()?),
            ("current_timestamp", _) | ("now" | "get_current_timestamp", true) => {
                format!("TIMESTAMPTZ '{time}+00'")
            }
            ("localtimestamp", _) => format!("TIMESTAMP '{time}'"),
            _ => return None,
        };
        Some(self.typed_call(text, Kind::Other, &[]))
    }

    fn aggregate(
        &mut self,
        call: &Function,
        name: &str,
        arguments: &[FunctionArg],
        is_distinct: bool,
        order: Option<&OrderByExpr>,
        scope: &Scope,
    ) -> Result<Term> {
        if scope.is_ordered && order.is_none() && takes_order(name) {
            return Err(super::inherited_order(name));
        }
        let (scope, mut terms) = (&Scope { groups: None, ..scope.clone() }, Vec::new());
        let mut tuple = &[][..];
        for argument in arguments {
            match argument {
                // A tuple is never null, so this counts a constant once for each value of the members.
                FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Tuple(it)))
                    if name == "count" && is_distinct =>
                {
                    terms.push(self.call(Template::test("true"), &[]));
                    tuple = it;
                }
                FunctionArg::Unnamed(FunctionArgExpr::Expr(it)) => {
                    terms.push(self.value(it, scope)?)
                }
                FunctionArg::Unnamed(FunctionArgExpr::Wildcard) if !is_distinct => {}
                _ => return Err(unsupported(call)),
            }
        }
        let mut function = name.to_owned();
        if let Some(key) = order {
            function = format!("{name} by {}", direction(&key.options)?);
            terms.push(self.value(&key.expr, scope)?);
        }
        let types = Vec::from_iter(terms.iter().map(Term::data_type));
        // A column with no type can be picked from, but not computed with.
        if Template::aggregate(&function, &types, false, false)
            .is_ok_and(|it| !it.data_type.is_null())
        {
            let to = if name.starts_with("bool_") { DataType::Boolean } else { DataType::Int64 };
            for term in terms.iter_mut().filter(|it| it.data_type().is_null()) {
                *term = self.call(Template::cast(&to).expect("SQL can name it"), &[term]);
            }
        }
        let types = Vec::from_iter(terms.iter().map(Term::data_type));
        for member in tuple {
            terms.push(self.value(member, scope)?);
        }
        terms.extend(call.filter.as_ref().map(|it| self.truth(it, scope)).transpose()?);
        let fold = |resolver: &mut Self, types: &[DataType], terms: &[Term]| {
            let template =
                Template::aggregate(&function, types, is_distinct, call.filter.is_some());
            let template = template.map_err(|error| explain(error, call))?;
            let term = resolver.call(template, &Vec::from_iter(terms));
            let term = term.allowed_in(&quote(call), false)?.into_operand();
            // An aggregate that yields text picks one value of its first argument.
            let picked = terms.first().filter(|_| term.data_type() == DataType::Utf8);
            let longest_char = picked.and_then(|it| it.longest_char);
            Ok(Term { has_aggregate: true, longest_char, ..term })
        };
        let ([own_type], true) = (&types[..], name.starts_with("bit_")) else {
            return fold(self, &types, &terms);
        };
        // Bits are folded in a `BIGINT`, so a wider integer is taken apart.
        let (words, whole) = match own_type {
            DataType::UInt64 => (&[LOW_WORD][..], OF_ONE_WORD),
            &HUGEINT if is_distinct && name == "bit_xor" => return Err(unsupported(call)),
            &HUGEINT => (&[LOW_WORD, HIGH_WORD][..], OF_TWO_WORDS),
            _ => {
                let bits = fold(self, &types, &terms)?;
                return Ok(self.cast(&bits, own_type).unwrap_or(bits));
            }
        };
        let (value, mut folded) = (terms[0].clone(), Vec::new());
        for word in words {
            terms[0] = self.call(Template::new(word, DataType::Int64), &[&value]);
            folded.push(fold(self, &[DataType::Int64], &terms)?);
        }
        Ok(self.call(Template::new(whole, own_type.clone()), &Vec::from_iter(&folded)))
    }

    fn window(&mut self, window: &WindowType, scope: &Scope) -> Result<Term> {
        let spec = match window {
            WindowType::WindowSpec(spec) => spec,
            WindowType::NamedWindow(name) => {
                let found =
                    scope.windows.iter().find(|it| it.0.value.eq_ignore_ascii_case(&name.value));
                match found.map(|it| &it.1) {
                    Some(NamedWindowExpr::WindowSpec(spec)) => spec,
                    Some(other) => return Err(unsupported(format!("WINDOW {name} AS {other}"))),
                    None => return invalid(format!("there is no window {}", quote(name))),
                }
            }
        };
        // No frame changes a row's number.
        let WindowSpec { window_name: None, partition_by, order_by, window_frame: _ } = spec else {
            return Err(unsupported(format!("OVER ({spec})")));
        };
        if scope.is_ordered && order_by.is_empty() {
            return Err(super::inherited_order("row_number()"));
        }
        let mut operand = |tree| self.value(tree, scope)?.allowed_in("OVER", true);
        let within = partition_by.iter().map(&mut operand).collect::<Result<Vec<_>>>()?;
        let order = order_by.iter().map(|it| Ok((operand(&it.expr)?, direction(&it.options)?)));
        let order = order.collect::<Result<Vec<_>>>()?;
        Ok(row_number(&within, &order))
    }
}

fn takes_order(aggregate: &str) -> bool {
    matches!(aggregate, "first" | "last" | "any_value" | "arbitrary")
}

pub fn row_number(within: &[Term], order: &[(Term, String)]) -> Term {
    let mut sql = "row_number() OVER (".to_owned();
    if !within.is_empty() {
        sql += &format!("PARTITION BY {}", joined(within.iter().map(|it| &it.sql), ", "));
    }
    if !order.is_empty() {
        let keys = order.iter().map(|(term, direction)| format!("{} {direction}", term.sql));
        sql += &format!(" ORDER BY {}", joined(keys, ", "));
    }
    let has_aggregate =
        within.iter().chain(order.iter().map(|it| &it.0)).any(|it| it.has_aggregate);
    let term = Term::column(sql + ")", DataType::Int64, 0);
    Term { has_aggregate, has_window: true, ..term.into_operand() }
}

/// DuckDB puts nulls last in both directions.
pub fn direction(options: &OrderByOptions) -> Result<String> {
    let sort = match &options.sort {
        None | Some(OrderBySort::Asc) => "ASC",
        Some(OrderBySort::Desc) => "DESC",
        Some(OrderBySort::Using(_)) => return Err(unsupported("ORDER BY ... USING")),
    };
    Ok(format!("{sort} NULLS {}", if options.nulls_first == Some(true) { "FIRST" } else { "LAST" }))
}
