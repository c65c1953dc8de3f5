//! Keeps `delta_kernel` within a worker's memory, by standing between it and its engine.
//!
//! - The kernel keeps the name of every file that the commits since the checkpoint add or remove.
//!   Whether a file is live depends only on the actions that have its path. So a long log is
//!   replayed several times, and each time the kernel sees one [`Slice`] of the paths.
//! - The engine fetches a whole row group of a checkpoint, which is often the whole file, and trusts
//!   its pages. Checkpoints are read by [`bounded_batches`] instead.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::{Buf, Bytes};
use delta_kernel::arrow::array::{
    Array, AsArray, BooleanArray, RecordBatch, StructArray, UInt64Array,
};
use delta_kernel::arrow::compute::{filter_record_batch, take};
use delta_kernel::engine::arrow_data::ArrowEngineData;
use delta_kernel::engine::arrow_utils::{fixup_parquet_read, parquet_read_plan};
use delta_kernel::engine::reader_options;
use delta_kernel::schema::SchemaRef;
use delta_kernel::{
    Engine, EngineData, EvaluationHandler, FileDataReadResultIterator as Batches, FileMeta,
    FileSize, FilteredEngineData, JsonHandler, KernelError, KernelResult, KernelResultIterator,
    ParquetFooter, ParquetHandler, PredicateRef, StorageHandler,
};
use lazyjoin_rows::{FileError, bounded_batches, list_bytes_max, metadata_bytes_max};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::errors::ParquetError;
use parquet::file::FOOTER_SIZE;
use parquet::file::reader::{ChunkReader, Length};
use url::Url;

use super::guards::{JsonGauge, check_schema};
use crate::steps::hold;

/// What the kernel keeps for a file besides its name, in a hash table that has just doubled.
pub(super) const NAME_OVERHEAD_BYTES: usize = 160;
/// No shorter string of a checkpoint can take much memory once it is parsed.
const UNCHECKED_BYTES_MAX: usize = 4 << 10;

#[derive(Clone)]
pub(super) struct BoundedEngine {
    engine: Arc<dyn Engine>,
    /// Reads the outlines of large commits in their place.
    outlined: Arc<dyn JsonHandler>,
    slice: Option<Arc<Slice>>,
}

/// The paths whose hash leaves one remainder.
pub(super) struct Slice {
    hasher: RandomState,
    index: u64,
    count: u64,
    /// What the kernel keeps for the actions that it has been shown.
    shown_bytes: AtomicUsize,
}

impl Slice {
    /// Slices that have every path between them, for a log whose names take so much memory.
    pub fn all(names_bytes: usize) -> impl Iterator<Item = Arc<Slice>> {
        let count = names_bytes.div_ceil(list_bytes_max()).max(1) as u64;
        let hasher = RandomState::new();
        (0..count).map(move |index| {
            Arc::new(Slice { hasher: hasher.clone(), index, count, shown_bytes: 0.into() })
        })
    }

    fn has(&self, path: &str) -> bool {
        self.hasher.hash_one(path) % self.count == self.index
    }

    /// Whether each of the kernel's scan rows is in this slice. Those of a checkpoint may not be.
    pub fn selects(&self, scan_rows: &RecordBatch) -> KernelResult<BooleanArray> {
        let paths = scan_rows.column_by_name("path").and_then(|it| it.as_string_opt::<i32>());
        let paths = paths.ok_or_else(|| KernelError::generic("an `add` action is malformed"))?;
        Ok(paths.iter().map(|path| Some(self.has(path.unwrap_or_default()))).collect())
    }

    /// Leaves out the actions on the files of other slices.
    fn filter(&self, actions: Box<dyn EngineData>) -> KernelResult<Box<dyn EngineData>> {
        let actions = RecordBatch::from(*ArrowEngineData::try_from_engine_data(actions)?);
        let is_shown = |row| match name(&actions, row) {
            Some((path, _)) if !self.has(path) => false,
            Some((_, bytes)) if actions.column_by_name("remove").is_some() => {
                self.shown_bytes.fetch_add(bytes, Relaxed);
                true
            }
            _ => true,
        };
        let shown = BooleanArray::from(Vec::from_iter((0..actions.num_rows()).map(is_shown)));
        if self.shown_bytes.load(Relaxed) > 3 * list_bytes_max() {
            return Err(KernelError::generic(
                "its actions on one file need more memory than --memory allows; write a checkpoint",
            ));
        }
        Ok(Box::new(ArrowEngineData::new(filter_record_batch(&actions, &shown)?)))
    }
}

/// The path of the file that an action adds or removes, and what the kernel keeps for it.
pub(super) fn name(actions: &RecordBatch, row: usize) -> Option<(&str, usize)> {
    fn text<'a>(within: &'a StructArray, name: &str, row: usize) -> Option<&'a str> {
        let texts = within.column_by_name(name)?.as_string_opt::<i32>()?;
        (within.is_valid(row) && texts.is_valid(row)).then(|| texts.value(row))
    }
    ["add", "remove"].into_iter().find_map(|kind| {
        let action = actions.column_by_name(kind)?.as_struct_opt()?;
        let vector = action.column_by_name("deletionVector").and_then(|it| it.as_struct_opt());
        let vector = vector.and_then(|it| text(it, "pathOrInlineDv", row)).unwrap_or_default();
        text(action, "path", row).map(|it| (it, it.len() + vector.len() + NAME_OVERHEAD_BYTES))
    })
}

/// A schema and a file's statistics are JSON inside a string, and are parsed later. So strings of more
/// than `bytes_min` get the limits of a commit's action.
fn check_texts(array: &dyn Array, bytes_min: usize) -> KernelResult<()> {
    if let Some(members) = array.as_struct_opt() {
        return members.columns().iter().try_for_each(|it| check_texts(it, bytes_min));
    }
    let texts = array.as_string_opt::<i32>().into_iter().flatten().flatten();
    let check = |text: &str| JsonGauge::default().add(text.as_bytes(), metadata_bytes_max());
    texts.filter(|it| it.len() > bytes_min).try_for_each(check).map_err(KernelError::generic)
}

/// Sizes up the table's metadata and protocol, if these actions have them, before the kernel parses them.
fn check_definitions(actions: &RecordBatch) -> KernelResult<()> {
    for kind in ["metaData", "protocol"] {
        let Some(all) = actions.column_by_name(kind).and_then(|it| it.as_struct_opt()) else {
            continue;
        };
        for row in (0..all.len()).filter(|&row| all.is_valid(row)) {
            let schema =
                all.column_by_name("schemaString").and_then(|it| it.as_string_opt::<i32>());
            let schema = schema.filter(|it| it.is_valid(row)).map_or("", |it| it.value(row));
            // A mere slice would still count the lists of the other rows.
            let alone = take(all, &UInt64Array::from_value(row as u64, 1), None)?;
            let other_bytes = alone.to_data().get_slice_memory_size()?.saturating_sub(schema.len());
            check_schema(schema, other_bytes).map_err(KernelError::generic)?;
        }
    }
    Ok(())
}

impl BoundedEngine {
    pub fn new(engine: Arc<dyn Engine>, outlined: Arc<dyn JsonHandler>) -> BoundedEngine {
        BoundedEngine { engine, outlined, slice: None }
    }

    pub fn showing(&self, slice: Arc<Slice>) -> BoundedEngine {
        BoundedEngine { slice: Some(slice), ..self.clone() }
    }

    fn read_by_pages(&self, file: FileMeta, schema: SchemaRef) -> KernelResult<Batches> {
        let location = file.location.to_string();
        let file = RemoteFile { storage: self.storage_handler(), file };
        let metadata = ArrowReaderMetadata::load(&file, reader_options())?;
        for group in metadata.metadata().row_groups() {
            hold(group.total_byte_size() as usize).map_err(KernelError::generic)?;
        }
        let (order, mask) = parquet_read_plan(&schema, &metadata)?;
        let (bytes, mask) = (file.len(), mask.unwrap_or_else(ProjectionMask::all));
        let fetch = move |it: Range<u64>| {
            file.get_bytes(it.start, (it.end - it.start) as usize).map_err(io::Error::other)
        };
        let batches = bounded_batches(bytes, fetch, metadata.metadata().clone(), mask)?;
        Ok(Box::new(batches.map(move |batch| {
            let batch = batch.map_err(|error| match error {
                FileError::TooLarge(why) => KernelError::generic(format!(
                    "a checkpoint needs more memory than --memory allows: {why}"
                )),
                error => KernelError::generic(format!("in a checkpoint: {error}")),
            });
            let batch = fixup_parquet_read(batch?, &order, None, Some(&location), Some(&schema))?;
            hold(batch.record_batch().get_array_memory_size()).map_err(KernelError::generic)?;
            check_texts(&StructArray::from(batch.record_batch().clone()), UNCHECKED_BYTES_MAX)?;
            check_definitions(batch.record_batch())?;
            Ok(Box::new(batch) as _)
        })))
    }
}

impl Engine for BoundedEngine {
    fn evaluation_handler(&self) -> Arc<dyn EvaluationHandler> {
        self.engine.evaluation_handler()
    }

    fn storage_handler(&self) -> Arc<dyn StorageHandler> {
        self.engine.storage_handler()
    }

    fn json_handler(&self) -> Arc<dyn JsonHandler> {
        Arc::new(self.clone())
    }

    fn parquet_handler(&self) -> Arc<dyn ParquetHandler> {
        Arc::new(self.clone())
    }
}

impl JsonHandler for BoundedEngine {
    fn parse_json(
        &self,
        texts: Box<dyn EngineData>,
        schema: SchemaRef,
    ) -> KernelResult<Box<dyn EngineData>> {
        let texts = ArrowEngineData::try_from_engine_data(texts)?;
        check_texts(&StructArray::from(texts.record_batch().clone()), 0)?;
        self.engine.json_handler().parse_json(texts, schema)
    }

    fn read_json_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        predicate: Option<PredicateRef>,
    ) -> KernelResult<Batches> {
        let is_about_files = schema.contains("add") || schema.contains("remove");
        let reader = if is_about_files { &self.engine.json_handler() } else { &self.outlined };
        let batches = reader.read_json_files(files, schema, predicate)?;
        let slice = self.slice.clone();
        Ok(Box::new(batches.map(move |batch| {
            let batch = ArrowEngineData::try_from_engine_data(batch?)?;
            check_definitions(batch.record_batch())?;
            match &slice {
                Some(slice) => slice.filter(batch),
                None => Ok(batch as _),
            }
        })))
    }

    fn write_json_file(
        &self,
        path: &Url,
        data: KernelResultIterator<'_, FilteredEngineData>,
        overwrite: bool,
    ) -> KernelResult<FileSize> {
        self.engine.json_handler().write_json_file(path, data, overwrite)
    }
}

impl ParquetHandler for BoundedEngine {
    /// The predicate is only a hint.
    fn read_parquet_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        _: Option<PredicateRef>,
    ) -> KernelResult<Batches> {
        let (engine, files) = (self.clone(), files.to_vec());
        Ok(Box::new(files.into_iter().flat_map(move |file| {
            let batches = engine.read_by_pages(file, schema.clone());
            batches.unwrap_or_else(|error| Box::new([Err(error)].into_iter()))
        })))
    }

    fn write_parquet_file(&self, location: Url, data: Batches) -> KernelResult<FileSize> {
        self.engine.parquet_handler().write_parquet_file(location, data)
    }

    fn read_parquet_footer(&self, file: &FileMeta) -> KernelResult<ParquetFooter> {
        self.engine.parquet_handler().read_parquet_footer(file)
    }
}

#[derive(Clone)]
struct RemoteFile {
    storage: Arc<dyn StorageHandler>,
    file: FileMeta,
}

impl Length for RemoteFile {
    fn len(&self) -> u64 {
        self.file.size
    }
}

impl ChunkReader for RemoteFile {
    type T = bytes::buf::Reader<Bytes>;

    /// This is called only for the length of the footer.
    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        self.get_bytes(start, FOOTER_SIZE).map(Buf::reader)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        if length == 0 {
            return Ok(Bytes::new());
        }
        let range = (self.file.location.clone(), Some(start..start + length as u64));
        let read = self.storage.read_files(vec![range]).and_then(|mut it| it.next().transpose());
        let bytes = read.map_err(|error| ParquetError::External(error.into()))?;
        let cut_short = || ParquetError::EOF("a checkpoint is cut short".into());
        bytes.filter(|it| it.len() == length).ok_or_else(cut_short)
    }
}
