//! The columns that a file has from its hive-style folders, such as `day=2027-01-01/`.

use std::borrow::Cow;
use std::fmt;

use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};

/// No folder of a table has such a name, since it would be hidden.
const FIELD_PREFIX: &str = ".field-";

/// A column's name that has one of these is kept with its escapes.
const RESERVED: [char; 3] = ['%', '/', '='];

/// Sets an escaped name apart from a column that is spelt the same. It is an escaped NUL.
const PADDING: &str = "%00";

/// A file's value for each partition column, kept as `name=value/` folders. Values are spelled as
/// in the path, and the table's schema says what type they have.
///
/// A name stands for the table's column of exactly that name. Only if there is none does it have escapes.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartitionValues(String);

impl PartitionValues {
    pub const NONE: &PartitionValues = &PartitionValues(String::new());
    /// How Hive spells a null value.
    pub const NULL: &str = "__HIVE_DEFAULT_PARTITION__";

    /// Takes the `name=value` folders from a file's relative path, and ignores any others.
    pub fn of_path(path: &str) -> PartitionValues {
        let folders = path.rsplit_once('/').map_or("", |(folders, _)| folders);
        pairs(folders).collect()
    }

    /// For values that a table's log states, where `None` is null. Returns the name of a column
    /// that no folder could have as an error.
    pub fn of_values<'a>(
        values: impl IntoIterator<Item = (&'a str, Option<&'a str>)>,
        is_column: impl Fn(&str) -> bool,
    ) -> Result<PartitionValues, &'a str> {
        let folder = |(name, value): (&'a str, Option<&str>)| {
            let escaped = value.map_or(PartitionValues::NULL.into(), |value| {
                let value = escaped(value);
                if value == PartitionValues::NULL { value.replace('_', "%5F") } else { value }
            });
            let folder = format!("{}={escaped}/", PartitionValues::kept_name(name, &is_column));
            (!name.is_empty()).then_some(folder).ok_or(name)
        };
        values.into_iter().map(folder).collect::<Result<_, _>>().map(PartitionValues)
    }

    /// How a column's name is kept here, so that it stands for no other column of its table. Digests cover
    /// it, so it has escapes only if it must.
    pub fn kept_name(column: &str, is_column: impl Fn(&str) -> bool) -> String {
        if !column.contains(['/', '=']) {
            return column.to_owned();
        }
        let mut name = escaped(column);
        while is_column(&name) {
            name.push_str(PADDING);
        }
        name
    }

    /// How a folder spells a column's name. A `%` that no reader would take for an escape is left alone.
    pub fn folder_name(column: &str) -> Cow<'_, str> {
        let is_plain =
            !column.contains(['/', '=']) && percent_decode_str(column).eq(column.bytes());
        if is_plain { column.into() } else { escaped(column).into() }
    }

    /// The column that a name from [`PartitionValues::iter`] stands for, if it has escapes.
    pub fn column_name(name: &str) -> Cow<'_, str> {
        let decode = |text| percent_decode_str(text).decode_utf8().ok();
        let unpadded = decode(name.trim_end_matches(PADDING)).filter(|it| it.contains(['/', '=']));
        let decoded = unpadded.or_else(|| decode(name));
        decoded.filter(|it| it.contains(RESERVED)).unwrap_or(name.into())
    }

    /// Adds the value of the field with this id, in Parquet's plain encoding, where `None` is null. Unlike a
    /// folder's, it counts only if the file lacks the field, which may be of any type and inside structs.
    pub fn with_field(self, id: i32, plain: Option<&[u8]>) -> PartitionValues {
        let hex = |plain: &[u8]| String::from_iter(plain.iter().map(|it| format!("{it:02x}")));
        let value = plain.map_or(PartitionValues::NULL.into(), hex);
        PartitionValues(format!("{}{FIELD_PREFIX}{id}={value}/", self.0))
    }

    /// Adds a column that has `first` in the file's first row, and one more in each that follows.
    pub fn counting(self, column: &str, first: u64) -> PartitionValues {
        PartitionValues(format!("{}{column}={first}+/", self.0))
    }

    /// The `first` in the value of such a column.
    pub fn first_of_count(value: &str) -> Option<u64> {
        value.strip_suffix('+')?.parse().ok()
    }

    /// What [`PartitionValues::with_field`] has added.
    pub fn fields(&self) -> impl Iterator<Item = (i32, Option<Vec<u8>>)> {
        self.iter().filter_map(|(name, hex)| {
            let byte = |at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok();
            let plain = (0..hex.len()).step_by(2).map(byte).collect();
            Some((name.strip_prefix(FIELD_PREFIX)?.parse().ok()?, plain))
        })
    }

    /// The outermost folder first.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        pairs(&self.0)
    }

    /// If a column occurs twice, the innermost folder wins. `is_column` knows the table's columns.
    pub fn get(&self, column: &str, is_column: impl Fn(&str) -> bool) -> Option<&str> {
        let spellings = self.of_columns(|it| it == column);
        spellings.filter(|&(name, _)| name == column || !is_column(name)).last().map(|it| it.1)
    }

    /// The folders that may be those of the `wanted` columns, whichever others the table has.
    pub fn of_columns(&self, wanted: impl Fn(&str) -> bool) -> impl Iterator<Item = (&str, &str)> {
        self.iter().filter(move |(name, _)| wanted(name) || wanted(&Self::column_name(name)))
    }

    /// The same values under the names that other programs expect of folders. A name that `is_literal` has
    /// yet to be escaped.
    pub fn as_folders(&self, is_literal: impl Fn(&str) -> bool) -> PartitionValues {
        self.renamed(|name| match Self::column_name(name) {
            _ if is_literal(name) => Self::folder_name(name).into_owned(),
            column if column != name && name.ends_with(PADDING) => escaped(&column),
            _ => name.to_owned(),
        })
    }

    pub fn renamed(&self, rename: impl Fn(&str) -> String) -> PartitionValues {
        PartitionValues(self.iter().map(|(name, it)| format!("{}={it}/", rename(name))).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

fn escaped(text: &str) -> String {
    text.replace('%', "%25").replace('/', "%2F").replace('=', "%3D")
}

fn pairs(folders: &str) -> impl Iterator<Item = (&str, &str)> {
    let pairs = folders.split('/').filter_map(|folder| folder.split_once('='));
    pairs.filter(|(name, value)| !name.is_empty() && !value.contains('='))
}

impl<'a> FromIterator<(&'a str, &'a str)> for PartitionValues {
    fn from_iter<I: IntoIterator<Item = (&'a str, &'a str)>>(pairs: I) -> PartitionValues {
        let folders = pairs.into_iter().map(|(name, value)| format!("{name}={value}/"));
        PartitionValues(folders.collect())
    }
}

/// A relative path of folders. Every name has a `=`, so none can be `..`.
impl fmt::Display for PartitionValues {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.iter().try_for_each(|(name, value)| write!(f, "{name}={value}/"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Receipts that release 48ea14f5 left in tables have digests of this text.
    #[test]
    fn a_logs_column_keeps_its_percent_sign_in_the_text_that_digests_cover() {
        let is_column = |name: &str| name == "top10%dec";
        let values = PartitionValues::of_values([("top10%dec", Some("5"))], is_column).unwrap();
        assert_eq!(values.to_string(), "top10%dec=5/");
        assert_eq!(values.as_folders(is_column).to_string(), "top10%25dec=5/");
    }
}
