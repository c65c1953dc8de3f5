//! The value that Spark gives a column in the plain files that were written before it was added,
//! with `ADD COLUMN ... DEFAULT`. The footers of later files have it, as the text of a literal.

use arrow_schema::{DataType, TimeUnit};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use super::{Field, Operand};
use crate::column::Column;
use crate::partition_values;

/// A default that is not a plain literal, or whose value depends on the time zone of its reader.
#[derive(Debug, thiserror::Error)]
#[error(
    "column `{column}` has Spark's default {sql} in the files that lack it, which lazyjoin cannot \
     compute; rewrite those files with Spark, or leave the column out"
)]
pub struct UnknownDefault {
    column: String,
    sql: String,
}

impl Field {
    /// A column of one row, unless the value is null. A table format has its own rules for defaults.
    pub fn spark_default(&self) -> Result<Option<Column>, UnknownDefault> {
        let spark = self.metadata.spark.as_ref().filter(|_| self.metadata.stored_as.is_none());
        let is_null = |sql: &&str| *sql == "NULL" || sql.starts_with("CAST(NULL AS ");
        let Some(sql) = spark.and_then(|it| it.exists_default()).filter(|it| !is_null(it)) else {
            return Ok(None);
        };
        let text = literal(sql, &Operand::of(self).data_type);
        let value = text.and_then(|text| partition_values::value(self, &text));
        let unknown = || UnknownDefault { column: self.name().to_owned(), sql: sql.to_owned() };
        value.map(Some).ok_or_else(unknown)
    }
}

/// The value as the name of a partition's folder would have it.
fn literal(sql: &str, data_type: &DataType) -> Option<String> {
    // Spark leaves a cast to the column's type around some literals.
    let cast = sql.strip_prefix("CAST(").and_then(|it| it.rsplit_once(" AS "));
    let sql = cast.map_or(sql, |(literal, _)| literal);
    let number = || sql.trim_end_matches(['Y', 'S', 'L', 'B', 'D']);
    let quoted = |prefix: &str| sql.strip_prefix(prefix)?.strip_prefix('\'')?.strip_suffix('\'');
    Some(match data_type {
        DataType::Utf8 if sql.parse::<i64>().is_ok() => sql.to_owned(),
        DataType::Utf8 => {
            let (mut text, mut letters) = (String::new(), quoted("")?.chars());
            while let Some(letter) = letters.next() {
                text.push(match letter {
                    '\\' => letters.next().filter(|it| ['\\', '\''].contains(it))?,
                    '\'' => return None,
                    _ => letter,
                });
            }
            utf8_percent_encode(&text, NON_ALPHANUMERIC).to_string()
        }
        DataType::Date32 => quoted("DATE ")?.to_owned(),
        DataType::Timestamp(TimeUnit::Microsecond, None) => quoted("TIMESTAMP_NTZ ")?.to_owned(),
        DataType::Boolean => sql.to_owned(),
        DataType::Float32 | DataType::Float64 => quoted("").unwrap_or_else(number).to_owned(),
        DataType::Int64 => number().to_owned(),
        &DataType::Decimal128(_, scale) => {
            // Java writes an exponent from seven places on, even for zero.
            let (digits, shift) = number().split_once("E-").unwrap_or((number(), "0"));
            let places = digits.split_once('.').map_or(0, |(_, places)| places.len());
            let places = places + usize::from(shift.parse::<u8>().ok()?);
            (places <= scale as usize && !digits.contains('E')).then(number)?.to_owned()
        }
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_taken_only_if_its_column_holds_it_as_it_is_written() {
        use DataType::{Decimal128, Utf8};
        for (sql, data_type, expected) in [
            ("CAST(1E-10BD AS DECIMAL(20,10))", Decimal128(20, 10), Some("1E-10")),
            ("0E-8BD", Decimal128(18, 8), Some("0E-8")),
            ("CAST(1.25E-7BD AS DECIMAL(18,8))", Decimal128(18, 8), None),
            ("CAST(1.255BD AS DECIMAL(9,2))", Decimal128(9, 2), None),
            ("CAST(-5 AS STRING)", Utf8, Some("-5")),
            ("CAST(1.0E10D AS STRING)", Utf8, None),
        ] {
            assert_eq!(literal(sql, &data_type).as_deref(), expected, "{sql}");
        }
    }
}
