//! Decides from a join's predicate, and from the partition values and statistics in a Delta log,
//! which files need not be opened.
//!
//! The bounds of floats and decimals are not read: some writers round them on their way through JSON.
//! Such files are still skipped by their footers.

use arrow_array::{Array, ArrayRef, Int64Array, StringArray};
use arrow_cast::cast;
use arrow_schema::{DataType, TimeUnit};
use delta_kernel::schema::{self as delta, StructField, StructType};
use delta_kernel::table_features::ColumnMappingMode;
use lazyjoin_predicate::{Bounds, Predicate, Statistics};
use lazyjoin_rows::{FileFilter, FilterColumn};
use serde_json::Value;

use super::log::Add;

pub(super) struct Pruning {
    predicate: Predicate,
    /// One for each of the predicate's operands.
    columns: Vec<Option<Column>>,
}

struct Column {
    /// The physical names of a column and of any struct members within it.
    path: Vec<String>,
    data_type: DataType,
    is_partition: bool,
}

impl Pruning {
    pub fn new(
        FileFilter { predicate, columns }: FileFilter,
        schema: &StructType,
        partition_columns: &[&StructField],
        mode: ColumnMappingMode,
    ) -> Pruning {
        let find = |FilterColumn { path: names, data_type }| {
            let mut field = schema.field(&names[0])?;
            let is_partition = partition_columns.contains(&field);
            let mut path = vec![field.physical_name(mode).to_owned()];
            for name in &names[1..] {
                let delta::DataType::Struct(members) = field.data_type() else { return None };
                field = members.field(name)?;
                path.push(field.physical_name(mode).to_owned());
            }
            let is_primitive = matches!(field.data_type(), delta::DataType::Primitive(_));
            is_primitive.then_some(Column { path, data_type, is_partition })
        };
        Pruning { predicate, columns: columns.into_iter().map(find).collect() }
    }

    pub fn keeps(&self, add: &Add) -> bool {
        let needs_stats = self.columns.iter().flatten().any(|column| !column.is_partition);
        let stats = add.stats.filter(|_| needs_stats).and_then(|it| serde_json::from_str(it).ok());
        let bounds = self.columns.iter().map(|column| match (column, &stats) {
            (Some(column @ Column { is_partition: true, .. }), _) => {
                column.in_partition(add.file.partition_values.get(&column.path[0]))
            }
            (Some(column), Some(stats)) => column.in_stats(stats),
            _ => Bounds::UNKNOWN,
        });
        self.predicate.may_hold(&Vec::from_iter(bounds))
    }
}

impl Column {
    /// Other types are left to the join's planner, which reads them exactly as a scan does.
    fn in_partition(&self, value: Option<&String>) -> Bounds {
        match (value.filter(|it| !it.is_empty()), &self.data_type) {
            (None, _) => Bounds { may_be_present: false, ..Bounds::UNKNOWN },
            (Some(text), DataType::Int64 | DataType::Date32 | DataType::Utf8) => {
                self.parse(text).map_or(Bounds::UNKNOWN, Bounds::exactly)
            }
            _ => Bounds::UNKNOWN,
        }
    }

    /// `tightBounds` does not matter. Deleted rows only make bounds wider, and a count of nulls is used only
    /// if it is all of the stored rows.
    fn in_stats(&self, stats: &Value) -> Bounds {
        let stated = |kind: &str| self.path.iter().fold(&stats[kind], |within, name| &within[name]);
        let statistics = Statistics {
            min: self.bound(stated("minValues")),
            max: self.bound(stated("maxValues")),
            is_exact: false,
            rows: stats["numRecords"].as_u64(),
            // Writers disagree on whether a member of a null struct counts as a null.
            // A zero may have been copied from a footer whose writer counts too few, as a conversion does.
            nulls: stated("nullCount").as_u64().filter(|&it| it > 0 && self.path.len() == 1),
            nans: None,
        };
        statistics.bounds()
    }

    fn bound(&self, stated: &Value) -> Option<ArrayRef> {
        match self.data_type {
            DataType::Int64 => self.convert(&Int64Array::from(vec![stated.as_i64()?])),
            DataType::Utf8 | DataType::Date32 | DataType::Timestamp(TimeUnit::Microsecond, _) => {
                self.parse(stated.as_str()?)
            }
            _ => None,
        }
    }

    fn parse(&self, text: &str) -> Option<ArrayRef> {
        self.convert(&StringArray::from(vec![text]))
    }

    fn convert(&self, value: &dyn Array) -> Option<ArrayRef> {
        cast(value, &self.data_type).ok().filter(|it| it.is_valid(0))
    }
}
