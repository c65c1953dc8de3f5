//! Resolves what makes rows: `unnest`, `generate_series`, `range` and `VALUES`. The last three unnest a count.
//!
//! DataFusion sees `unnest` as a window function, since it leaves those in their place, and moves below them only
//! the filters on what they are partitioned by.

use std::collections::BTreeSet;

use arrow_schema::{DataType, TimeUnit};
use lazyjoin_predicate::{HUGEINT, instant, without_marks};
use sqlparser::ast::{
    CaseWhen, Expr, FunctionArg, FunctionArgExpr, Ident, TableAlias, TableFactor, Value, Values,
    helpers::attached_token::AttachedToken,
};

use super::from::{Tables, named};
use super::scope::{Column, Scope};
use super::term::{Id, Term};
use super::{Context, Order, Relation, Resolver, invalid};
use crate::template::{Kind, Template};
use crate::{Result, SqlError, joined, quote, unsupported};

/// Of a start, a stop and a step: at least as many values as the series has.
const NUMBERS: &str = "CAST(greatest((CAST($1 AS HUGEINT) - $0) // $2 + 1, 0) AS BIGINT)";
/// The same, with the months of the step. DuckDB adds those one step at a time, so it stays on the 28th once it has
/// passed a February.
const TIMES: &str = "CASE \
    WHEN isinf($0)::INTEGER + isinf($1)::INTEGER > 0 THEN error('a series cannot start or end at infinity') \
    WHEN $3 = 0 THEN (epoch_us($1) - epoch_us($0)) // epoch_us($2) + 1 \
    WHEN day($0) <= 28 AND day($2) = 0 AND $2 = to_months($3) THEN date_diff('month', $0, $1) // $3 + 1 \
    WHEN $0 IS NOT NULL THEN error('a series of months must start by the 28th, and have no days in its step') END";

/// A call in `FROM` of one of these functions.
pub struct Generator<'a> {
    name: String,
    arguments: Vec<&'a Expr>,
    alias: Option<&'a TableAlias>,
    written: &'a TableFactor,
}

impl<'a> Generator<'a> {
    pub fn of(written: &'a TableFactor, names: &[&str]) -> Option<Generator<'a>> {
        let TableFactor::Table {
            name,
            alias,
            args: Some(call),
            with_ordinality: false,
            sample: None,
            ..
        } = written
        else {
            return None;
        };
        let arguments = call.args.iter().map(|it| match it {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(tree)) => Some(tree),
            _ => None,
        });
        let name = Some(name.to_string().to_lowercase()).filter(|it| names.contains(&&**it))?;
        Some(Generator {
            name,
            arguments: arguments.collect::<Option<_>>()?,
            alias: alias.as_ref(),
            written,
        })
    }

    /// The name of its column, unless the alias lists another.
    fn column(&self) -> String {
        self.alias.map_or(&self.name, |it| &it.name.value).clone()
    }
}

impl Resolver<'_> {
    /// As an item of the `SELECT` list.
    pub(super) fn unnest(&mut self, list: &Expr, scope: &Scope) -> Result<Term> {
        let term = self.elements(list, &[], scope)?;
        self.window_calls.push((term.sql.clone(), true));
        Ok(term)
    }

    /// `FROM left, unnest(list)`.
    pub(super) fn unnested(
        &mut self,
        left: Tables,
        call: &Generator,
        context: &Context,
    ) -> Result<Tables> {
        let [list] = call.arguments[..] else { return Err(unsupported(call.written)) };
        self.count_relation()?;
        let kept = Vec::from_iter(BTreeSet::from_iter(
            left.columns.iter().flat_map(|it| it.term.operands.keys()),
        ));
        let element = self.elements(list, &kept, &Scope::new(&left.columns, context))?;
        if element.has_aggregate {
            return invalid("FROM cannot contain an aggregate");
        }
        let column = self.column(&call.column(), element.data_type(), 0)?;
        let sql = format!(
            "(SELECT {} AS {}, {} FROM {})",
            element.sql,
            column.sql,
            joined(kept, ", "),
            left.sql
        );
        let relation = Relation {
            sql,
            columns: vec![(call.column(), column)],
            order: left.order.without_keys(),
        };
        let own = named(relation, Some(call.name.clone()), call.alias)?;
        Ok(Tables { columns: [left.columns, own.columns].concat(), ..own })
    }

    pub(super) fn series(&mut self, call: &Generator, context: &Context) -> Result<Tables> {
        let scope = Scope::new(&[], context);
        let terms =
            call.arguments.iter().map(|it| self.value(it, &scope)?.allowed_in("FROM", false));
        let terms = terms.collect::<Result<Vec<_>>>()?;
        let [zero, one] = ["0", "1"].map(|it| self.typed_call(it.into(), Kind::Other, &[]));
        let (ends, step) = match &terms[..] {
            [stop] => ([&zero, stop], &one),
            [start, stop] => ([start, stop], &one),
            [start, stop, step] if step.is_constant() => ([start, stop], step),
            _ => return Err(unsupported(call.written)),
        };
        let is_timed = matches!(step.data_type(), DataType::Interval(_));
        let has_zone =
            ends.iter().any(|it| matches!(it.data_type(), DataType::Timestamp(_, Some(_))));
        let data_type = match (is_timed, has_zone) {
            (false, _) => DataType::Int64,
            (_, false) => DataType::Timestamp(TimeUnit::Microsecond, None),
            (_, true) => instant(TimeUnit::Microsecond),
        };
        let fits = |it: &Term| match it.data_type() {
            DataType::Null => true,
            DataType::Date32 | DataType::Timestamp(TimeUnit::Microsecond, _) => is_timed,
            DataType::Utf8 => it.is_constant(),
            other => !is_timed && (other.is_integer() || other == HUGEINT),
        };
        let ends =
            ends.map(|it| Some((call.column(), self.cast(it, &data_type).filter(|_| fits(it))?)));
        let ([Some(start), Some(stop)], true) = (ends, is_timed || step.data_type().is_integer())
        else {
            return invalid(format!(
                "{} needs integers, or two times and an interval",
                quote(call.written)
            ));
        };
        let Relation { sql, columns, .. } = self.project(&[start, stop], "")?;
        let mut compute = |text: &str, operands: &[&Term]| {
            self.typed_call(Template::test(text).text, Kind::Other, operands).checked(call.written)
        };
        let (start, stop) = (&columns[0].1, &columns[1].1);
        let count = match is_timed {
            true => {
                let months = compute("CAST(year($0) * 12 + month($0) AS INTEGER)", &[step])?;
                compute(TIMES, &[start, stop, step, &months])?
            }
            false => compute(NUMBERS, &[start, stop, step])?,
        };
        let number = self.unnest_call(&count, DataType::Int64, &[]);
        let items = [start.clone(), stop.clone(), number].map(|it| (call.column(), it));
        let Relation { sql, columns, .. } = self.project(&items, &format!("FROM ({sql})"))?;

        let (start, stop, number) = (&columns[0].1, &columns[1].1, &columns[2].1);
        let mut compute = |text: &str, operands: &[&Term]| {
            self.typed_call(Template::test(text).text, Kind::Other, operands).checked(call.written)
        };
        let text =
            if is_timed { "$0 + $1 * $2" } else { "CAST($0 + $1 * CAST($2 AS HUGEINT) AS BIGINT)" };
        let value = compute(text, &[start, step, number])?;
        let or_equal = if call.name == "range" { "" } else { "=" };
        let test = format!("if($2 > $2 * 0, $0 <{or_equal} $1, $0 >{or_equal} $1)");
        let clauses = format!("FROM ({sql}) WHERE {}", compute(&test, &[&value, stop, step])?.sql);
        let relation = self.project(&[(call.column(), value)], &clauses)?;
        let relation =
            Relation { sql: format!("({})", relation.sql), order: Order::Generated, ..relation };
        named(relation, Some(call.name.clone()), call.alias)
    }

    /// Each column is a `CASE` of the row's number.
    pub(super) fn values(&mut self, values: &Values, context: &Context) -> Result<Relation> {
        let width = values.rows[0].len();
        if width == 0 || values.rows.iter().any(|it| it.len() != width) {
            return invalid("the rows of VALUES differ in their numbers of columns");
        }
        let count =
            Template::new(&format!("CAST({} AS BIGINT)", values.rows.len()), DataType::Int64);
        let count = self.call(count, &[]);
        let number = self.unnest_call(&count, DataType::Int64, &[]);
        let Relation { sql, mut columns, .. } =
            self.project(&[("row of VALUES".into(), number)], "")?;
        let (name, term) = columns.remove(0);
        let subject = Expr::Identifier(Ident::new(&name));
        let number = [Column { table: None, name, term, is_merged: false, members: Vec::new() }];
        let items = (0..width).map(|at| {
            let branch = |(number, row): (usize, &[Expr])| CaseWhen {
                condition: Expr::value(Value::Number(number.to_string(), false)),
                result: row[at].clone(),
            };
            let case = Expr::Case {
                case_token: AttachedToken::empty(),
                end_token: AttachedToken::empty(),
                operand: Some(subject.clone().into()),
                conditions: values.rows.iter().map(|it| &it[..]).enumerate().map(branch).collect(),
                else_result: None,
            };
            let term = self.term(&case, &Scope::new(&number, context), 0)?;
            let term = term.checked(format!("column {} of VALUES", at + 1))?;
            Ok((format!("col{at}"), term.allowed_in("VALUES", false)?))
        });
        let items = items.collect::<Result<Vec<_>>>()?;
        Ok(Relation { order: Order::Generated, ..self.project(&items, &format!("FROM ({sql})"))? })
    }

    fn elements(&mut self, list: &Expr, kept: &[&Id], scope: &Scope) -> Result<Term> {
        let term = self.value(list, scope)?.allowed_in("`unnest`", true)?;
        let Some(element) = lazyjoin_rows::element_type(&term.data_type()) else {
            return Err(SqlError::Unsupported(format!(
                "`unnest` of {}, which is no column of lists,",
                quote(list)
            )));
        };
        Ok(self.unnest_call(&term, without_marks(&element), kept))
    }

    /// Filters on the columns that are `kept` can be tested before it.
    fn unnest_call(&mut self, source: &Term, data_type: DataType, kept: &[&Id]) -> Term {
        let mut term = self.call(Template::new("", data_type).of_kind(Kind::Unnest), &[source]);
        let clause = if kept.is_empty() { "" } else { "PARTITION BY " };
        term.sql += &format!(" OVER ({clause}{})", joined(kept, ", "));
        Term { has_window: true, ..term.into_operand() }
    }
}
