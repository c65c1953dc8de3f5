//! The dtype that pandas gives a column, and whether the column is part of the index.
//!
//! Without a masked dtype such as `Int64`, pandas reads integers that have a null among them as
//! floats, which rounds those above 2^53. So every integer column that an outer join pads gets one.

use std::collections::HashMap;

use arrow_schema::{DataType, TimeUnit};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::schema::Field;

pub const KEY: &str = "pandas";

/// Arrow's type, NumPy's dtype for it, and the dtype of pandas that can also hold a null.
const MASKED: [(DataType, &str, &str); 9] = [
    (DataType::Boolean, "bool", "boolean"),
    (DataType::Int8, "int8", "Int8"),
    (DataType::Int16, "int16", "Int16"),
    (DataType::Int32, "int32", "Int32"),
    (DataType::Int64, "int64", "Int64"),
    (DataType::UInt8, "uint8", "UInt8"),
    (DataType::UInt16, "uint16", "UInt16"),
    (DataType::UInt32, "uint32", "UInt32"),
    (DataType::UInt64, "uint64", "UInt64"),
];

/// One entry of `columns` in pandas' metadata, without its name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pandas_type: String,
    numpy_type: String,
    metadata: Value,
    index: Option<IndexLevel>,
}

/// A column's level in a DataFrame's index.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct IndexLevel {
    level: usize,
    is_named: bool,
}

/// The JSON under the footer's key `pandas`, by column name.
pub struct Document {
    columns: HashMap<String, Value>,
    /// The level of each index column. A `RangeIndex` is not among them, because it is not a
    /// column, and numbers the rows of only one file.
    levels: HashMap<String, usize>,
    /// The name of the `RangeIndex`, if there is one and it has a name.
    pub range_index: Option<String>,
}

impl Document {
    pub fn new(json: Value) -> Document {
        let list = |key: &str| json[key].as_array().into_iter().flatten();
        let named = |it: &Value| {
            Some((it["field_name"].as_str().or(it["name"].as_str())?.to_owned(), it.clone()))
        };
        let levels = list("index_columns").filter_map(Value::as_str).map(str::to_owned).zip(0..);
        let range_index = list("index_columns").find_map(|it| match &it["name"] {
            Value::Null => None,
            name => Some(name.as_str().map_or_else(|| name.to_string(), str::to_owned)),
        });
        let columns = list("columns").filter_map(named).collect();
        Document { columns, levels: levels.collect(), range_index }
    }

    pub fn column(&self, name: &str) -> Option<Column> {
        let column = self.columns.get(name)?;
        let is_named = column["name"].as_str().is_some_and(|it| !it.starts_with("__index_level_"));
        Some(Column {
            pandas_type: column["pandas_type"].as_str()?.to_owned(),
            numpy_type: column["numpy_type"].as_str()?.to_owned(),
            metadata: column["metadata"].clone(),
            index: self.levels.get(name).map(|&level| IndexLevel { level, is_named }),
        })
    }
}

impl Column {
    /// The field's dtype, changed if necessary to a masked one, which keeps its values exact beside
    /// nulls.
    pub fn masked(field: &Field) -> Option<Column> {
        let own = field.metadata.pandas.clone();
        let found = MASKED.into_iter().find(|(arrow, ..)| arrow == field.value_type());
        let Some((_, numpy, masked)) = found.filter(|_| field.hint.extension_type_name().is_none())
        else {
            return own;
        };
        match own {
            Some(own) if own.numpy_type != numpy && own.pandas_type != "categorical" => Some(own),
            own => {
                Some(Column { index: own.and_then(|it| it.index), ..Column::new(numpy, masked) })
            }
        }
    }

    pub fn is_masked(&self) -> bool {
        self.numpy_type.ends_with("[pyarrow]") || MASKED.iter().any(|it| it.2 == self.numpy_type)
    }

    /// Merges the dtypes of two files. It keeps `self`, unless only `other` can hold nulls.
    pub fn unify(self, other: Column) -> Column {
        let index = self.index.filter(|_| self.index == other.index);
        Column { index, ..if other.is_masked() && !self.is_masked() { other } else { self } }
    }

    fn new(pandas_type: &str, numpy_type: &str) -> Column {
        let (pandas_type, numpy_type) = (pandas_type.to_owned(), numpy_type.to_owned());
        Column { pandas_type, numpy_type, metadata: Value::Null, index: None }
    }

    /// The entry to write for a field, if any. Readers infer a dtype for a column that is not
    /// listed.
    fn of(field: &Field) -> Option<Column> {
        let Some(mut column) = field.metadata.pandas.clone() else {
            // fastparquet fails on a timestamp column that the document leaves out.
            let DataType::Timestamp(unit, _) = field.hint.data_type() else { return None };
            let unit = match unit {
                TimeUnit::Second | TimeUnit::Millisecond => "ms",
                TimeUnit::Microsecond => "us",
                TimeUnit::Nanosecond => "ns",
            };
            return Some(Column::new("datetime", &format!("datetime64[{unit}]")));
        };
        if column.pandas_type == "categorical" {
            let (DataType::Dictionary(codes, _), Some(categories)) =
                (field.hint.data_type(), field.categories(0))
            else {
                return Some(Column { index: column.index, ..Column::new("object", "object") });
            };
            column.numpy_type = codes.to_string().to_lowercase();
            column.metadata = json!({ "num_categories": categories.len(), "ordered": field.hint.dict_is_ordered() });
        }
        Some(column)
    }
}

/// The `pandas` document for a result with these columns, if any of them came from pandas.
pub fn document(fields: &[Field]) -> Option<String> {
    fields.iter().find(|field| field.metadata.pandas.is_some())?;
    let columns = Vec::from_iter(fields.iter().filter_map(|it| Some((it.name(), Column::of(it)?))));
    let mut index =
        Vec::from_iter(columns.iter().filter_map(|(name, it)| Some((it.index?.level, *name))));
    index.sort_by_key(|&(level, _)| level);
    let entry = |(name, column): &(&str, Column)| {
        json!({
            "name": column.index.is_none_or(|index| index.is_named).then_some(name),
            "field_name": name,
            "pandas_type": column.pandas_type,
            "numpy_type": column.numpy_type,
            "metadata": column.metadata,
        })
    };
    let document = json!({
        "index_columns": index.iter().map(|&(_, name)| name).collect::<Value>(),
        "column_indexes": [],
        "columns": columns.iter().map(entry).collect::<Value>(),
        "creator": { "library": "lazyjoin", "version": env!("CARGO_PKG_VERSION") },
    });
    Some(document.to_string())
}
