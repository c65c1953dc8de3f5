//! The functions that the evaluator does not compute from one row: aggregates, windows and the clock.

use arrow_schema::DataType;
use lazyjoin_model::{GroupingSets, WindowFunction};
use lazyjoin_predicate::HUGEINT;
use sqlparser::ast::{
    DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
    FunctionArguments, NullTreatment, OrderByExpr, OrderByOptions, OrderBySort,
};

use super::Resolver;
use super::scope::Scope;
use super::term::{Term, explain};
use super::windows::Over;
use crate::template::{Aggregation, GROUPING, Kind, Template, Windowing};
use crate::{Result, quote, unsupported};

/// The two halves of an integer of 128 bits, each as a `BIGINT`, and the integers that are made of such.
const LOW_WORD: &str = "CAST(xor(CAST($0 AS HUGEINT) & 18446744073709551615, 9223372036854775808) \
    - 9223372036854775808 AS BIGINT)";
const HIGH_WORD: &str = "CAST(($0 & -18446744073709551616) // 18446744073709551616 AS BIGINT)";
const OF_ONE_WORD: &str = "CAST(CAST($0 AS HUGEINT) & 18446744073709551615 AS UBIGINT)";
const OF_TWO_WORDS: &str =
    "(CAST($0 AS HUGEINT) & 18446744073709551615 | $1 * 18446744073709551616)";

/// A function's name in lower case, and what stands in its brackets.
#[derive(Default)]
pub struct Arguments<'a> {
    pub name: &'a str,
    pub list: &'a [FunctionArg],
    pub is_distinct: bool,
    pub order: &'a [OrderByExpr],
    /// `IGNORE NULLS` or `RESPECT NULLS`.
    pub skips_nulls: Option<bool>,
}

impl<'a> Arguments<'a> {
    fn of(call: &'a Function, name: &'a str) -> Option<Arguments<'a>> {
        let mut given = Arguments { name, ..Arguments::default() };
        match &call.args {
            FunctionArguments::None => {}
            FunctionArguments::Subquery(_) => return None,
            FunctionArguments::List(list) => {
                given.list = &list.args;
                given.is_distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
                for clause in &list.clauses {
                    match clause {
                        FunctionArgumentClause::OrderBy(keys) => given.order = keys,
                        FunctionArgumentClause::IgnoreOrRespectNulls(it) if call.over.is_some() => {
                            given.skips_nulls = Some(*it == NullTreatment::IgnoreNulls)
                        }
                        _ => return None,
                    }
                }
            }
        }
        let is_usual = call.parameters == FunctionArguments::None
            && (call.within_group.is_empty() || name.starts_with("percentile_"))
            && call.null_treatment.is_none();
        is_usual.then_some(given)
    }

    /// Returns `None` if one is named, or is `*`.
    pub fn trees(&self) -> Option<Vec<&'a Expr>> {
        let tree = |it: &'a FunctionArg| match it {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(tree)) => Some(tree),
            _ => None,
        };
        self.list.iter().map(tree).collect()
    }
}

impl Resolver<'_> {
    /// Returns `None` for an ordinary function.
    pub(super) fn special_call(&mut self, call: &Function, scope: &Scope) -> Result<Option<Term>> {
        let name = call.name.to_string().to_lowercase();
        let name = if name == "count_star" { "count" } else { &name };
        let given = Arguments::of(call, name).ok_or_else(|| unsupported(call))?;
        match &call.over {
            Some(window) => self.window(call, window, &given, scope).map(Some),
            None if lazyjoin_rows::is_aggregate(name) => {
                self.aggregate(call, &given, None, scope).map(Some)
            }
            None if let Some(term) = self.sorted_aggregate(call, &given, scope)? => Ok(Some(term)),
            None if given.is_distinct || call.filter.is_some() || !given.order.is_empty() => {
                Err(unsupported(call))
            }
            None if name == GROUPING || name == "grouping_id" => {
                self.grouping(call, &given, scope).map(Some)
            }
            None if name == "unnest"
                && let Some([list]) = given.trees().as_deref() =>
            {
                self.unnest(list, scope).map(Some)
            }
            None => Ok(self.clock(name, true).filter(|_| given.list.is_empty())),
        }
    }

    fn grouping(&mut self, call: &Function, given: &Arguments, scope: &Scope) -> Result<Term> {
        let trees = given.trees().filter(|it| (1..=GroupingSets::COLUMNS_MAX).contains(&it.len()));
        let terms =
            trees.ok_or_else(|| unsupported(call))?.into_iter().map(|it| self.value(it, scope));
        let terms = terms.collect::<Result<Vec<_>>>()?;
        let kind =
            Kind::Aggregate(Aggregation { function: GROUPING.into(), ..Aggregation::default() });
        let term =
            self.call(Template::new("", DataType::Int64).of_kind(kind), &Vec::from_iter(&terms));
        Ok(Term { has_aggregate: true, ..term.allowed_in(&quote(call), false)?.into_operand() })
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

    pub(super) fn aggregate(
        &mut self,
        call: &Function,
        given @ &Arguments { name, list: arguments, is_distinct, order, .. }: &Arguments,
        over: Option<&Over>,
        scope: &Scope,
    ) -> Result<Term> {
        let order = match order {
            [] => None,
            [key] if takes_order(name) => Some(key),
            _ => return Err(unsupported(call)),
        };
        if order.is_none() && takes_order(name) {
            let keys = scope.order.keys_for(name)?;
            if let (Some([value]), false) = (given.trees().as_deref(), keys.is_empty()) {
                return self.first_by(call, name, value, keys, scope);
            }
        }
        let has_sets = over.is_some() && scope.has_sets;
        let (scope, mut terms) = (&Scope { groups: None, has_sets, ..scope.clone() }, Vec::new());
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
            for term in terms {
                term.clone().allowed_in(&quote(call), over.is_some())?;
            }
            let term = match over {
                None => {
                    let term = resolver.call(template, &Vec::from_iter(terms)).into_operand();
                    Term { has_aggregate: true, ..term }
                }
                Some(over) => {
                    let plain = Windowing::of(WindowFunction::Aggregate(function.clone()));
                    let windowing =
                        Windowing { is_distinct, has_filter: call.filter.is_some(), ..plain };
                    resolver.windowed(windowing, template.data_type, terms, over)
                }
            };
            // An aggregate that yields text picks one value of its first argument.
            let picked = terms.first().filter(|_| term.data_type() == DataType::Utf8);
            let longest_char = picked.and_then(|it| it.longest_char);
            Ok(Term { longest_char, ..term })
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
}

fn takes_order(aggregate: &str) -> bool {
    matches!(aggregate, "first" | "last" | "any_value" | "arbitrary")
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
