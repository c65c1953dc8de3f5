//! The cast of a statement's value to a column of the table that it changes. It is DuckDB's, where that has the
//! column's type. The table's writer converts what is left if no value changes, and otherwise refuses.

use arrow_schema::DataType;
use lazyjoin_model::Schema;
use lazyjoin_predicate::{char_length, is_zoned_time, widened};
use sqlparser::ast::{Expr, Query, SetExpr, Value, Values};
use sqlparser::dialect::DuckDbDialect;
use sqlparser::parser::Parser;

use super::Resolver;
use super::term::Term;
use crate::template::{Kind, Template, assigned, hole};
use crate::{Result, SqlError, quote};

/// Rounds half away from the epoch, as DuckDB's cast to `TIMESTAMP_MS` does.
const TO_MILLISECONDS: &str = "date_trunc('millisecond', CASE WHEN year($0) < 1970 \
    THEN $0 + INTERVAL 499 MICROSECOND ELSE $0 + INTERVAL 500 MICROSECOND END)";

/// A column of the table.
pub(super) struct Destination {
    pub name: String,
    data_type: DataType,
    is_in_milliseconds: bool,
}

impl Destination {
    pub fn all_of(schema: &Schema) -> Result<Vec<Destination>> {
        let invalid = |error: lazyjoin_rows::SchemaError| SqlError::Invalid(error.to_string());
        let types = lazyjoin_rows::column_types(schema).map_err(invalid)?;
        let units = lazyjoin_rows::in_milliseconds(schema).map_err(invalid)?;
        let column = |((name, data_type), is_in_milliseconds)| Destination {
            name,
            data_type,
            is_in_milliseconds,
        };
        Ok(types.into_iter().zip(units).map(column).collect())
    }

    /// The writer pads the text of a `CHAR`, and refuses it if it is too long.
    fn cast_type(&self) -> DataType {
        let own = &self.data_type;
        if char_length(own).is_some() || is_zoned_time(own) { widened(own) } else { own.clone() }
    }
}

impl Resolver<'_> {
    /// A null keeps its lack of a type, in which it fits any column.
    pub(super) fn fitted(&mut self, value: &Term, to: &Destination) -> Result<Term> {
        let cast = match (value.data_type(), &to.data_type) {
            (DataType::Null, _) => return Ok(value.clone()),
            (own, wanted) if own == *wanted => Some(value.clone()),
            _ if Template::cast(&to.cast_type()).is_none() => Some(value.clone()),
            _ => self.cast(value, &to.cast_type()),
        };
        let unfit =
            || SqlError::Unsupported(format!("a value of another type for {}", quote(&to.name)));
        let cast = cast.ok_or_else(unfit)?;
        match to.is_in_milliseconds {
            true => self
                .typed_call(Template::test(TO_MILLISECONDS).text, Kind::Other, &[&cast])
                .checked(&to.name),
            false => Ok(cast),
        }
    }

    /// The one of the `columns` that `position` computes from its `operands`, stored as the first of them is.
    pub(super) fn chosen(
        &mut self,
        position: &str,
        operands: &[&Term],
        columns: &[&Term],
        data_type: DataType,
    ) -> Term {
        let holes = Vec::from_iter((operands.len()..).take(columns.len()).map(hole));
        let arguments = Vec::from_iter([position].into_iter().chain(holes.iter().map(|it| &**it)));
        let template = Template { text: assigned(&arguments), data_type, kind: Kind::Fence };
        self.call(template, &[operands, columns].concat())
    }
}

/// The query's `VALUES`, if it is nothing else, in any number of brackets.
pub(super) fn bare_values(query: &Query) -> Option<&Values> {
    let Query { with: None, order_by: None, limit_clause: None, fetch: None, body, .. } = query
    else {
        return None;
    };
    match &**body {
        SetExpr::Values(values) => Some(values),
        SetExpr::Query(inner) => bare_values(inner),
        _ => None,
    }
}

/// In an `INSERT`, DuckDB casts each value by itself, and seeks no common type for a column.
pub(super) fn with_casts<'a>(
    values: &Values,
    columns: impl Iterator<Item = &'a Destination>,
) -> Values {
    let mut values = values.clone();
    let is_null = |it: &Expr| matches!(it, Expr::Value(it) if it.value == Value::Null);
    for (at, column) in columns.enumerate() {
        let Some(text) = Template::cast(&column.cast_type()).map(|it| it.fill(&["NULL"])) else {
            continue;
        };
        let cast =
            Parser::new(&DuckDbDialect).try_with_sql(&text).and_then(|mut it| it.parse_expr());
        for value in
            values.rows.iter_mut().filter_map(|row| row.get_mut(at)).filter(|it| !is_null(it))
        {
            let mut cast = cast.clone().expect("a template is valid");
            if let Expr::Cast { expr, .. } = &mut cast {
                std::mem::swap(&mut **expr, value);
                *value = cast;
            }
        }
    }
    values
}
