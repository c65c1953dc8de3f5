//! Reads a data file's partition columns, when its manifest leaves it open which partition its rows have.

use std::io::{self, Cursor};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, Float64Type};
use arrow_array::{Array, ArrayRef};
use bytes::Bytes;
use iceberg::spec::{
    DataFile, Literal, NameMapping, PartitionSpec, PrimitiveLiteral, Struct, Transform,
};
use lazyjoin_protocol::Fault;
use lazyjoin_rows::{bounded_batches, list_bytes_max, parse_footer};
use object_store::path::Path;
use object_store::{Error, ObjectStoreExt};
use parquet::arrow::ProjectionMask;
use parquet::file::metadata::ParquetMetaData;
use parquet::file::reader::{ChunkReader, Length};
use parquet::schema::types::ColumnDescriptor;
use tokio::runtime::Handle;

use crate::bucket::path;
use crate::fault::fault;
use crate::iceberg::ranges::is_stored;
use crate::iceberg::{parse, url};
use crate::steps::StepCounter;
use crate::{Bucket, Buckets, Result};

/// The partition of all the file's rows. It is `None` if they have several, or if the file does not show it,
/// as when it has no field ids. A manifest can only hide nulls, values under a null, NaN and a double's last digits,
/// so no transform is computed.
pub(super) async fn true_partition(
    buckets: &Buckets,
    file: &DataFile,
    spec: &PartitionSpec,
) -> Result<Option<Struct>> {
    let (listed, spec) = (file.clone(), spec.clone());
    examine(buckets, file, move |source| source.partition(&listed, &spec)).await
}

/// Whether an imported file is seen to have a null in a column of its partition for which its manifest counts
/// none. That count was copied from the footer, whose writer may count too few.
pub(super) async fn hides_nulls(
    buckets: &Buckets,
    file: &DataFile,
    spec: &PartitionSpec,
    mapping: Option<NameMapping>,
) -> Result<bool> {
    let sources = spec.fields().iter().filter(|it| it.transform != Transform::Void);
    let is_counted =
        |id: &i32| is_stored(file, *id) && file.null_value_counts().get(id) == Some(&0);
    let ids = Vec::from_iter(sources.map(|it| it.source_id).filter(is_counted));
    if ids.is_empty() {
        return Ok(false);
    }
    let has_null = move |source: &Source| source.has_null(&ids, mapping.as_ref());
    Ok(examine(buckets, file, has_null).await? == Some(true))
}

/// `None` if the file is gone, or does not show the answer.
async fn examine<T: Send + 'static>(
    buckets: &Buckets,
    file: &DataFile,
    ask: impl FnOnce(&Source) -> Option<T> + Send + 'static,
) -> Result<Option<T>> {
    let url = url(file.file_path())?;
    let (bucket, path, failure) = (buckets.of(&url)?, path(&url)?, Arc::default());
    let bytes = match bucket.store.head(&path).await {
        Err(Error::NotFound { .. }) => return Ok(None),
        found => found.map_err(fault)?.size,
    };
    let (runtime, steps) = (Handle::current(), StepCounter::current());
    let source = Source { bucket, path, bytes, runtime, steps, failure };
    parse(move || {
        let answer = ask(&source);
        source.failure.get().cloned().map_or(Ok(answer), Err)
    })
    .await
}

#[derive(Clone)]
struct Source {
    bucket: Bucket,
    path: Path,
    bytes: u64,
    runtime: Handle,
    steps: StepCounter,
    /// The store's fault, which a reader would take for one of the file.
    failure: Arc<OnceLock<Fault>>,
}

/// What a row says of its partition.
#[derive(Clone, Copy, PartialEq)]
enum Cell {
    Null,
    Nan,
    Float(f64),
    Other,
}

impl Source {
    fn partition(&self, file: &DataFile, spec: &PartitionSpec) -> Option<Struct> {
        let footer = Arc::new(parse_footer(self).ok()?);
        let leaves = footer.file_metadata().schema_descr().columns();
        let values = spec.fields().iter().zip(file.partition().iter()).map(|(field, stated)| {
            let leaf = leaves.iter().position(|it| {
                let info = it.self_type().get_basic_info();
                info.has_id() && info.id() == field.source_id && it.max_rep_level() == 0
            });
            if field.transform == Transform::Void
                || leaf.is_none() && !is_stored(file, field.source_id)
            {
                return Some(stated.cloned());
            }
            let float = match stated.and_then(Literal::as_primitive_literal) {
                Some(PrimitiveLiteral::Float(it)) => Some(f64::from(it.0)),
                Some(PrimitiveLiteral::Double(it)) => Some(it.0),
                _ => None,
            };
            match (self.only_cell(&footer, leaf?)?, float) {
                (Cell::Null, _) => Some(None),
                (Cell::Other, None) => stated.cloned().map(Some),
                (Cell::Nan, Some(float)) if float.is_nan() => Some(stated.cloned()),
                (Cell::Float(value), Some(float)) if value == float => Some(stated.cloned()),
                (Cell::Float(value), Some(float)) if f64::from(value as f32) == float => {
                    Some(Some(Literal::double(value)))
                }
                _ => None,
            }
        });
        values.collect()
    }

    fn has_null(&self, ids: &[i32], mapping: Option<&NameMapping>) -> Option<bool> {
        let footer = Arc::new(parse_footer(self).ok()?);
        let leaves = footer.file_metadata().schema_descr().columns().iter().enumerate();
        let mut leaves = leaves.filter(|(_, it)| {
            it.max_def_level() > 0 && field_id(it, mapping).is_some_and(|id| ids.contains(&id))
        });
        Some(
            leaves.any(|(leaf, _)| {
                self.all_cells(&footer, leaf, |it| it != Cell::Null) == Some(false)
            }),
        )
    }

    /// What every row has in this column, if they all agree.
    fn only_cell(&self, footer: &Arc<ParquetMetaData>, leaf: usize) -> Option<Cell> {
        let mut first = None;
        let agree = self.all_cells(footer, leaf, |it| *first.get_or_insert(it) == it)?;
        first.filter(|_| agree)
    }

    /// Whether every row of this column passes. `None` if it cannot be read.
    fn all_cells(
        &self,
        footer: &Arc<ParquetMetaData>,
        leaf: usize,
        mut passes: impl FnMut(Cell) -> bool,
    ) -> Option<bool> {
        let mask = ProjectionMask::leaves(footer.file_metadata().schema_descr(), [leaf]);
        let source = self.clone();
        let fetch = move |range| source.fetch(range);
        for batch in bounded_batches(self.bytes, fetch, footer.clone(), mask).ok()? {
            let batch = batch.ok()?;
            if !(0..batch.num_rows()).all(|row| passes(cell(batch.column(0), row))) {
                return Some(false);
            }
            self.steps.step();
        }
        Some(true)
    }

    fn fetch(&self, range: Range<u64>) -> io::Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let reading = self.bucket.store.get_range(&self.path, range.clone());
        let failure = match self.runtime.block_on(self.steps.while_wanted(reading)) {
            Ok(bytes) if bytes.len() as u64 == range.end - range.start => {
                self.steps.step();
                return Ok(bytes);
            }
            Ok(_) => Fault::StorageUnavailable("a read of a data file broke off".into()),
            Err(error) => fault(error),
        };
        Err(io::Error::other(self.failure.get_or_init(|| failure).to_string()))
    }
}

/// The leaf's own id, or else that of its name.
fn field_id(leaf: &ColumnDescriptor, mapping: Option<&NameMapping>) -> Option<i32> {
    let info = leaf.self_type().get_basic_info();
    if info.has_id() {
        return Some(info.id());
    }
    let (first, inner) = leaf.path().parts().split_first()?;
    let mut field = mapping?.fields().iter().find(|it| it.names().contains(first))?;
    for name in inner {
        field = field.fields().iter().find(|it| it.names().contains(name))?;
    }
    field.field_id()
}

/// `column` is a leaf, or structs that have only one.
fn cell(column: &ArrayRef, row: usize) -> Cell {
    let float = |it: f64| if it.is_nan() { Cell::Nan } else { Cell::Float(it) };
    if column.is_null(row) || column.data_type().is_null() {
        Cell::Null
    } else if let Some(members) = column.as_struct_opt() {
        cell(members.column(0), row)
    } else if let Some(floats) = column.as_primitive_opt::<Float32Type>() {
        float(floats.value(row).into())
    } else {
        column.as_primitive_opt::<Float64Type>().map_or(Cell::Other, |it| float(it.value(row)))
    }
}

impl Length for Source {
    fn len(&self) -> u64 {
        self.bytes
    }
}

impl ChunkReader for Source {
    type T = Cursor<Bytes>;

    /// This is called only for the footer.
    fn get_read(&self, start: u64) -> parquet::errors::Result<Self::T> {
        let end = self.bytes.min(start + list_bytes_max() as u64);
        Ok(Cursor::new(self.fetch(start..end)?))
    }

    fn get_bytes(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        Ok(self.fetch(start..start + length as u64)?)
    }
}
