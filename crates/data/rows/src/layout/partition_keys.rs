//! Tells whether two spellings of a partition value are one value, by reading both as a scan would.

use arrow_schema::DataType;
use lazyjoin_model::{Layout, PartitionField};

use crate::partition_values;
use crate::schema::{self, Field, LayoutError, Physical};

/// The columns of a layout that is partitioned by whole columns.
pub struct PartitionKeys(Vec<Field>);

impl PartitionKeys {
    pub fn new(layout: &Layout) -> Result<PartitionKeys, LayoutError> {
        let fields = schema::decode(&layout.schema)?;
        let find = |PartitionField { source, .. }: &PartitionField| {
            let field = fields.iter().find(|it| *source == [it.name()]).cloned();
            field.ok_or_else(|| LayoutError::NoPartitionColumn(source.join(".")))
        };
        layout.partition_by.iter().map(find).collect::<Result<_, _>>().map(PartitionKeys)
    }

    /// Bytes that are equal for equal values of the column at this position, such as `1.5` and `1.50`, or a
    /// `CHAR` with and without its padding. It is `None` if `text` is not of the column's type.
    pub fn key(&self, position: usize, text: &str) -> Option<Vec<u8>> {
        let field = &self.0[position];
        let leaf = field.leaves().pop()?;
        if *field.value_type() == DataType::Utf8 {
            let is_padded = leaf.char_length.is_some();
            return Some(if is_padded { text.trim_end_matches(' ') } else { text }.into());
        }
        let column = partition_values::value(field, text).filter(|it| !it.has_nulls())?;
        let word = column.values.words[0];
        Some(match leaf.physical {
            Physical::Bytes | Physical::Fixed(_) => column.values.bytes(word).into(),
            _ => word.to_le_bytes().into(),
        })
    }
}
