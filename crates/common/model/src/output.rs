//! "Files out": how a join's result is laid out as files, and what is known of each file.
//!
//! The engine knows no table format. An adapter looks at the destination and states a [`Layout`].
//! Workers write files in that layout and describe each as a [`DataFile`], and the adapter commits
//! those.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Checksum, Schema};

/// The columns and partitions of the files that a job writes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Layout {
    /// The target's columns, in order, with their types, physical names and field ids. The result's
    /// columns are matched to them by name. A required column may hold no null.
    pub schema: Schema,
    /// All the rows of a file have the same value for each of these.
    pub partition_by: Vec<PartitionField>,
    /// Whether files also hold the columns by which they are partitioned, as Iceberg's do.
    pub stores_partition_columns: bool,
    /// Whether the table wants its files spread over the prefixes of an object store.
    #[serde(default)]
    pub spreads_files: bool,
    #[serde(default)]
    pub rules: Box<crate::Rules>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PartitionField {
    /// The name in a file's `name=value` folder.
    pub name: String,
    /// A column of the layout, followed by the members of structs that lead to the value.
    pub source: Vec<String>,
    pub transform: Transform,
}

/// How a partition value follows from a column's value. These are Iceberg's transforms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Transform {
    Identity,
    Bucket(u32),
    Truncate(u32),
    Year,
    Month,
    Day,
    Hour,
    /// Always null.
    Void,
}

/// One value of a primitive type. Its order is that of the values, except for floats.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Scalar {
    Boolean(bool),
    Integer(i64),
    /// The bits of an `f32`.
    Float(u32),
    /// The bits of an `f64`.
    Double(u64),
    Decimal {
        unscaled: i128,
        scale: u8,
    },
    /// Days since 1970.
    Date(i32),
    Timestamp {
        micros: i64,
        is_utc: bool,
    },
    Text(String),
    Binary(Vec<u8>),
}

/// A value for each of a layout's partition fields, where `None` is null.
pub type PartitionTuple = Vec<Option<Scalar>>;

/// A Parquet file that a job has written for a table format to commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataFile {
    /// Relative to the output's folder, and not URL-encoded.
    pub path: String,
    pub rows: u64,
    pub bytes: u64,
    pub checksum: Checksum,
    /// That of the stored version which is known to have the checksum, if one is.
    pub etag: Option<String>,
    pub partition: PartitionTuple,
    /// One for each leaf that the file stores.
    pub columns: Vec<ColumnStats>,
}

/// What readers can use to skip a file or a row group without reading one of its leaves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnStats {
    /// The compressed size.
    pub bytes: u64,
    /// Counts nulls and NaNs too.
    pub values: u64,
    pub nulls: u64,
    pub nans: u64,
    /// No value other than NaN is below the first or above the second. Long strings are shortened,
    /// so a bound need not be one of the values. It is `None` if no bounds are known.
    pub bounds: Option<(Scalar, Scalar)>,
}

impl ColumnStats {
    /// Each row gives a leaf a value. So the default, which counts none, stands for statistics that are not known.
    pub fn covers(&self, rows: u64) -> bool {
        self.values > 0 || rows == 0
    }
}

impl PartitionField {
    /// The field of a table that is partitioned by a column's own values.
    pub fn identity(column: &str) -> PartitionField {
        let transform = Transform::Identity;
        PartitionField { name: column.into(), source: vec![column.into()], transform }
    }
}

/// Parses `day`, `day(scanned_at)` or `bucket(16, id)`, as Spark's `PARTITIONED BY` has them. The
/// field gets the name that Iceberg would give it.
impl FromStr for PartitionField {
    type Err = String;

    fn from_str(text: &str) -> Result<PartitionField, String> {
        // In double quotes, commas and parentheses are part of the name.
        if let Some(name) = text.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
            return Ok(PartitionField::identity(&name.replace("\"\"", "\"")));
        }
        let Some((function, arguments)) =
            text.trim().strip_suffix(')').and_then(|it| it.split_once('('))
        else {
            return match text.trim().is_empty() {
                true => Err("name a column".into()),
                false => Ok(PartitionField::identity(text)),
            };
        };
        let function = function.trim().to_lowercase();
        let function = function.trim_end_matches('s');
        let (transform, column) = match arguments.split_once(',') {
            Some((number, column)) => (format!("{function}[{}]", number.trim()), column.trim()),
            None => (function.to_owned(), arguments.trim()),
        };
        let transform = transform.parse()?;
        let name = match transform {
            Transform::Identity => column.to_owned(),
            Transform::Truncate(_) => format!("{column}_trunc"),
            Transform::Void => format!("{column}_null"),
            _ => format!("{column}_{function}"),
        };
        Ok(PartitionField { name, source: vec![column.into()], transform })
    }
}

/// As Iceberg's metadata spells it, such as `day` or `bucket[16]`.
impl fmt::Display for Transform {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Transform::Bucket(count) => write!(f, "bucket[{count}]"),
            Transform::Truncate(width) => write!(f, "truncate[{width}]"),
            plain => f.write_str(&format!("{plain:?}").to_lowercase()),
        }
    }
}

impl FromStr for Transform {
    type Err = String;

    fn from_str(text: &str) -> Result<Transform, String> {
        use Transform::*;
        let number = text.split(['[', ']']).nth(1).and_then(|it| it.parse::<i32>().ok());
        let number = number.unwrap_or(1).max(1) as u32;
        let all = [Identity, Bucket(number), Truncate(number), Year, Month, Day, Hour, Void];
        all.into_iter().find(|it| it.to_string() == text).ok_or_else(|| {
            "write COLUMN, year(COLUMN), month(COLUMN), day(COLUMN), hour(COLUMN), \
             bucket(N, COLUMN) or truncate(N, COLUMN)"
                .into()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partition_fields_are_parsed_as_spark_spells_them() {
        let parse = |text: &str| text.parse().map(|it: PartitionField| (it.name, it.transform));
        assert_eq!(parse("day"), Ok(("day".into(), Transform::Identity)));
        assert_eq!(parse("DAYS(at)"), Ok(("at_day".into(), Transform::Day)));
        assert_eq!(parse("bucket(16, id)"), Ok(("id_bucket".into(), Transform::Bucket(16))));
        for text in ["", "bucket(0, id)", "bucket(id)", "week(at)", "day(2, at)"] {
            assert!(parse(text).is_err(), "{text}");
        }
    }
}
