//! Keeps the types of an export's partition columns, where its folders' names would suggest others.
//!
//! They are stated in the footer of a file with no rows. Other readers take that for one more part, whereas
//! some refuse a side file, or a column that is both stored and a folder.

use std::collections::HashMap;
use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use lazyjoin_model::{PartitionValues, Scalar, Schema};
use parquet::errors::ParquetError;
use parquet::file::metadata::{FileMetaData, KeyValue};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use percent_encoding::percent_decode_str;

use super::{Field, Operand, ScalarType, decode, encode, scalar_text};
use crate::partition_values::value;
use crate::{add_partition_columns, without_partition_columns};

/// Its value is a [`Schema`] in Base64.
pub(super) const KEY: &str = "lazyjoin.folder_types";

/// The file to add to the `paths` of a table's files, if it needs one. `values` and `footer` are those of any one.
pub fn folder_types_file(
    table: &Schema,
    paths: &[&str],
    (values, footer): (&PartitionValues, &FileMetaData),
) -> Result<Option<Vec<u8>>, ParquetError> {
    let guess = || {
        let stored = without_partition_columns(table, values).ok()?;
        decode(&add_partition_columns(stored, paths).ok()?.0).ok()
    };
    let meaning = |it: &Field| (Operand::of(it).data_type, it.node.get_physical_type());
    let guessed = guess().unwrap_or_default();
    let mut misread = decode(table).map_err(|it| ParquetError::General(it.to_string()))?;
    misread.retain(|column| {
        column.partition_value(values).is_some()
            && super::find(&guessed, column.name()).is_some_and(|it| meaning(it) != meaning(column))
    });
    if misread.is_empty() {
        return Ok(None);
    }
    let Schema(stated) = encode(&Vec::from_iter(misread.into_iter().map(Field::rewritten)))?;
    let mut pairs = footer.key_value_metadata().cloned().unwrap_or_default();
    pairs.retain(|it| it.key != KEY);
    pairs.push(KeyValue::new(KEY.to_owned(), BASE64_STANDARD.encode(stated)));
    let properties = WriterProperties::builder().set_key_value_metadata(Some(pairs)).build();
    let root = footer.schema_descr().root_schema_ptr();
    SerializedFileWriter::new(Vec::new(), root, Arc::new(properties))?.into_inner().map(Some)
}

/// Removes what a table's files state, and returns by name the columns on whose types they agree.
pub(crate) fn take_folder_types(fields: &mut [Field]) -> HashMap<String, Field> {
    let stated = fields.iter_mut().flat_map(|it| std::mem::take(&mut it.metadata.folder_types));
    let columns = |text: String| decode(&Schema(BASE64_STANDARD.decode(text).ok()?)).ok();
    let mut agreed = HashMap::<_, Option<Field>>::new();
    for column in stated.filter_map(columns).flatten() {
        let first = agreed.entry(column.name().to_owned()).or_insert_with(|| Some(column.clone()));
        first.take_if(|it| it.node != column.node);
    }
    agreed.into_iter().filter_map(|(name, it)| Some((name, it?.rewritten()))).collect()
}

/// Whether the column's value for this folder would be written the same again. As an integer, `0150` would not.
pub(crate) fn keeps_text(field: &Field, text: &str) -> bool {
    let written = || {
        let values = value(field, text).filter(|it| !it.nulls[0])?.values;
        let scalar = ScalarType::of(&field.node)?.scalar(&values, values.words[0])?;
        Some(
            matches!(scalar, Scalar::Binary(_) | Scalar::Text(_))
                || scalar_text(&scalar)? == percent_decode_str(text).decode_utf8().ok()?,
        )
    };
    text == PartitionValues::NULL || written() == Some(true)
}
