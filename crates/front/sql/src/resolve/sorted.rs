//! Resolves the aggregates that need the rows of each group in order: quantiles, `string_agg` and `list`.
//!
//! Each becomes the `any_value` of what a window over the group has picked or made. So they have no states that
//! grow, and they spill as windows do.

use arrow_schema::DataType;
use lazyjoin_predicate::{INTERPOLATED, without_marks};
use sqlparser::ast::{Expr, Function, OrderByExpr, OrderBySort, Value};

use super::expression::bare;
use super::functions::Arguments;
use super::order::Keys;
use super::scope::Scope;
use super::term::Term;
use super::{Resolver, invalid};
use crate::template::{Kind, Sorted, Sorting, Template, stored_type};
use crate::{Result, SqlError, quote, unsupported};

/// So that its product with a count is exact.
const FRACTION_BYTES_MAX: usize = 18;
/// A window allows for so much in each row, besides the row itself.
const SEPARATOR_BYTES_MAX: usize = 256;

impl Resolver<'_> {
    /// Returns `None` for any other function.
    pub(super) fn sorted_aggregate(
        &mut self,
        call: &Function,
        given: &Arguments,
        scope: &Scope,
    ) -> Result<Option<Term>> {
        let (scope, trees) = (
            &Scope { groups: None, has_sets: false, ..scope.clone() },
            given.trees().unwrap_or_default(),
        );
        let (value, fraction, is_descending) =
            match (given.name, &trees[..], &call.within_group[..]) {
                ("string_agg" | "group_concat" | "listagg", &[value, ref separator @ ..], []) => {
                    let separator = match separator {
                        [] => ",",
                        [Expr::Value(it)] if let Value::SingleQuotedString(text) = &it.value => {
                            text
                        }
                        _ => return Err(unsupported(call)),
                    };
                    if separator.len() > SEPARATOR_BYTES_MAX {
                        let part = format!("a separator of more than {SEPARATOR_BYTES_MAX} bytes");
                        return Err(SqlError::Unsupported(part));
                    }
                    return self.collected(call, given, value, Some(separator), scope).map(Some);
                }
                ("list" | "array_agg", &[value], []) => {
                    return self.collected(call, given, value, None, scope).map(Some);
                }
                ("median", &[value], []) => (value, None, false),
                ("quantile" | "quantile_cont" | "quantile_disc", &[value, fraction], []) => {
                    (value, Some(fraction), false)
                }
                ("percentile_cont" | "percentile_disc", &[fraction], [key]) => {
                    (&key.expr, Some(fraction), direction(key)?.0)
                }
                _ => return Ok(None),
            };
        if given.is_distinct || !given.order.is_empty() {
            return Err(unsupported(call));
        }
        let fraction = fraction.map_or(Ok("0.5"), |it| {
            as_fraction(it).ok_or_else(|| {
                SqlError::Unsupported(format!("{} in place of a number from 0 to 1", quote(it)))
            })
        })?;
        let value = self.value(value, scope)?;
        let data_type = value.data_type();
        let is_ranked = matches!(data_type, DataType::Utf8 | DataType::Boolean);
        let is_discrete =
            if given.name == "median" { is_ranked } else { !given.name.ends_with("cont") };
        if !is_discrete && !data_type.is_numeric() {
            return Err(SqlError::Unsupported(format!("{}, of other than numbers,", quote(call))));
        }
        let filter = call.filter.as_ref().map(|it| self.truth(it, scope)).transpose()?;
        let mut pick = |test: String| {
            let sorting = Sorting {
                order: vec![(is_descending, false)],
                value: Sorted::Picked(Template::test(&test).into()),
            };
            self.sorted(
                call,
                sorting,
                (data_type.clone(), false),
                vec![&value, &value],
                filter.as_ref(),
            )
        };
        if is_discrete {
            let picked =
                pick(format!("$0 >= $1 * {fraction} AND ($0 = 1 OR $0 - 1 < $1 * {fraction})"))?;
            return Ok(Some(Term { longest_char: value.longest_char, ..picked }));
        }
        let place = |count| format!("({count} - 1) * CAST({fraction} AS DOUBLE)");
        let [low, high] =
            ["floor", "ceil"].map(|round| pick(format!("$0 - 1 = {round}({})", place("$1"))));
        let count = Template::aggregate("count", &[data_type], false, filter.is_some());
        let count = self.call(
            count.expect("it takes any type"),
            &Vec::from_iter([&value].into_iter().chain(&filter)),
        );
        let exact = format!("($2 - 1) * {fraction} - CAST(floor({}) AS BIGINT)", place("$2"));
        let call_text = format!("{INTERPOLATED}($0, $1, {0} - floor({0}), {exact})", place("$2"));
        let text = Template::test(&call_text).text;
        self.typed_call(text, Kind::Other, &[&low?, &high?, &count.into_operand()])
            .checked(call)
            .map(Some)
    }

    /// `first`, `last` or `any_value`, in the order of these keys.
    pub(super) fn first_by(
        &mut self,
        call: &Function,
        name: &str,
        value: &Expr,
        keys: Keys,
        scope: &Scope,
    ) -> Result<Term> {
        let scope = &Scope { groups: None, has_sets: false, ..scope.clone() };
        let value = self.value(value, scope)?;
        let (mut keys, mut order): (Vec<_>, Vec<_>) = keys.into_iter().map(parsed).unzip();
        if name == "any_value" {
            keys.insert(0, self.call(Template::test("$0 IS NULL"), &[&value]));
            order.insert(0, (false, false));
        }
        let first = Sorted::Picked(Template::test("$0 = 1").into());
        let sorting = Sorting { order, value: if name == "last" { Sorted::Last } else { first } };
        let filter = call.filter.as_ref().map(|it| self.truth(it, scope)).transpose()?;
        let operands = [&value].into_iter().chain(&keys).collect();
        let picked =
            self.sorted(call, sorting, (value.data_type(), false), operands, filter.as_ref())?;
        Ok(Term { longest_char: value.longest_char, ..picked })
    }

    /// A text if there is a separator, and otherwise a list.
    fn collected(
        &mut self,
        call: &Function,
        given: &Arguments,
        value: &Expr,
        separator: Option<&str>,
        scope: &Scope,
    ) -> Result<Term> {
        let value = self.value(value, scope)?;
        let own = given.order.iter().map(|it| Ok((self.value(&it.expr, scope)?, direction(it)?)));
        let (keys, order): (Vec<_>, Vec<_>) = match given.order {
            // `DISTINCT` hashes the values, which ends their order.
            [] if !given.is_distinct => {
                scope.order.keys_for(given.name)?.into_iter().map(parsed).unzip()
            }
            _ => own.collect::<Result<_>>()?,
        };
        if given.is_distinct && keys.iter().any(|it| it.sql != value.sql) {
            return invalid(format!(
                "with DISTINCT, {} can be ordered only by its argument",
                quote(call)
            ));
        }
        let (value, data_type) = match (separator, value.data_type()) {
            (None, DataType::Null) | (Some(_), DataType::Binary) => (None, DataType::Null),
            (None, own) => {
                (Some(value), lazyjoin_rows::list_type(&without_marks(&stored_type(&own))))
            }
            (Some(_), _) => (self.cast(&value, &DataType::Utf8), DataType::Utf8),
        };
        let value = value
            .ok_or_else(|| SqlError::Unsupported(format!("{}, of this type,", quote(call))))?;
        let sorting = Sorting { order, value: Sorted::Collected(separator.map(str::to_owned)) };
        let filter = call.filter.as_ref().map(|it| self.truth(it, scope)).transpose()?;
        let operands = [&value].into_iter().chain(&keys).collect();
        self.sorted(call, sorting, (data_type, given.is_distinct), operands, filter.as_ref())
    }

    /// `operands` are the argument, and then the keys of the order.
    fn sorted<'t>(
        &mut self,
        call: &Function,
        sorting: Sorting,
        (data_type, is_distinct): (DataType, bool),
        mut operands: Vec<&'t Term>,
        filter: Option<&'t Term>,
    ) -> Result<Term> {
        let any = Template::aggregate("any_value", &[data_type], is_distinct, filter.is_some());
        let mut template = any.expect("it takes any type");
        if let Kind::Aggregate(it) = &mut template.kind {
            it.sorting = Some(sorting);
        }
        operands.extend(filter);
        let term = self.call(template, &operands).allowed_in(&quote(call), false)?;
        Ok(Term { has_aggregate: true, ..term.into_operand() })
    }
}

/// Whether it descends, and whether nulls come first.
fn direction(key: &OrderByExpr) -> Result<(bool, bool)> {
    super::functions::direction(&key.options)?;
    Ok((key.options.sort == Some(OrderBySort::Desc), key.options.nulls_first == Some(true)))
}

/// The same of an inherited key.
fn parsed((key, direction): (Term, String)) -> (Term, (bool, bool)) {
    (key, (direction.starts_with("DESC"), direction.ends_with("FIRST")))
}

fn as_fraction(tree: &Expr) -> Option<&str> {
    let Expr::Value(it) = bare(tree) else { return None };
    let Value::Number(digits, _) = &it.value else { return None };
    let is_plain = digits.len() <= FRACTION_BYTES_MAX && !digits.contains(['e', 'E', '_']);
    Some(&**digits).filter(|_| is_plain && digits.parse().is_ok_and(|it: f64| it <= 1.0))
}
