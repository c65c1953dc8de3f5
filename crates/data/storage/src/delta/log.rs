//! Reads one version of a Delta table with `delta_kernel`, which replays its commits and
//! checkpoints, and refuses any reader feature that it does not know.
//!
//! Only the log is touched here, and never a data file. Every call blocks.

use std::num::NonZero;
use std::sync::Arc;

use delta_kernel::actions::deletion_vector::DeletionVectorDescriptor;
use delta_kernel::actions::{ADD_NAME, REMOVE_NAME, get_commit_schema};
use delta_kernel::arrow::array::{Array, AsArray, RecordBatch, StructArray};
use delta_kernel::arrow::compute::filter_record_batch;
use delta_kernel::arrow::datatypes::{Int32Type, Int64Type};
use delta_kernel::engine::arrow_data::ArrowEngineData;
use delta_kernel::scan::state::ScanFile;
use delta_kernel::scan::{ScanMetadata, StatsOptions};
use delta_kernel::{Engine, FilteredEngineData, KernelError, SnapshotRef};
use delta_kernel_default_engine::DefaultEngineBuilder;
use delta_kernel_default_engine::executor::TaskExecutor;
use lazyjoin_model::{StoreKind, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_rows::list_bytes_max;
use object_store::ObjectStore;
use object_store::prefix::PrefixStore;

use super::bounded::{self, BoundedEngine, Slice};
use super::executor::Executor;
use super::guards::Guarded;
use super::outline::Outlines;
use super::properties::respelt;
use super::verified::VerifiedStore;
use crate::fault::{fault, fault_in_text};
use crate::{Bucket, Result};

/// Each file of the log that the kernel reads ahead holds a connection and its buffers.
const OPEN_FILES_MAX: NonZero<usize> = NonZero::new(16).unwrap();
/// The statistics of a wide table make one action tens of kilobytes long.
pub(super) const BATCH_ACTIONS: NonZero<usize> = NonZero::new(128).unwrap();
/// A batch of actions is in memory so many times while it is read.
const BATCH_COPIES: usize = 6;
/// The kernel keeps at most so many times the length of an action.
const NAME_EXPANSION_MAX: u64 = 8;

/// A Delta table as of one version.
pub(super) struct Log {
    pub engine: Arc<BoundedEngine>,
    pub snapshot: SnapshotRef,
    /// The same with its properties as they were spelt, which a commit must keep.
    pub stated: SnapshotRef,
    pub outlines: Arc<Outlines>,
}

/// A live file, as its `add` action describes it.
pub(super) struct Add<'a> {
    pub file: ScanFile,
    pub deletion_vector: Option<DeletionVectorDescriptor>,
    /// As JSON, however the log stores them.
    pub stats: Option<&'a str>,
}

/// The store and the URL at which the kernel is told that a table is.
///
/// The kernel decodes the paths that it has listed once too often, and would look for the log
/// of `a%41` in `aA`, and of `a\b` in `a/b`. So such a folder is shown to it as the top of a store.
fn root(store: impl ObjectStore, table: &Url) -> Result<(Arc<dyn ObjectStore>, url::Url)> {
    let mut url = url::Url::parse(&format!("{}/", table.root())).map_err(unreadable)?;
    let names = table.key().split('/').filter(|name| !name.is_empty());
    url.path_segments_mut().expect("it has a host").clear().extend(names).push("");
    if !["%25", "%5C"].iter().any(|it| url.path().contains(it)) {
        return Ok((Arc::new(store), url));
    }
    let prefix = object_store::path::Path::from_url_path(url.path()).map_err(unreadable)?;
    url.set_path("/");
    Ok((Arc::new(PrefixStore::new(store, prefix)), url))
}

impl Log {
    pub fn in_bucket(
        bucket: &Bucket,
        table: &Url,
        version: u64,
        outlines: Arc<Outlines>,
    ) -> Result<Log> {
        let executor = Executor::start(table.store() != StoreKind::SharedFolder)
            .map_err(|error| Fault::StorageUnavailable(error.to_string()))?;
        Log::open(bucket, table, version, outlines, executor)
    }

    /// The kernel runs requests on the `executor`, which ends with the log. So it gets its own connections too.
    pub fn open(
        bucket: &Bucket,
        table: &Url,
        version: u64,
        outlines: Arc<Outlines>,
        executor: impl TaskExecutor,
    ) -> Result<Log> {
        let fitting = NonZero::new(list_bytes_max() / BATCH_COPIES / outlines.action_bytes.max(1));
        let executor = Guarded::new(executor);
        let engine = |store| {
            let engine = DefaultEngineBuilder::new(store)
                .with_buffer_size(OPEN_FILES_MAX)
                .with_batch_size(fitting.unwrap_or(NonZero::<usize>::MIN).min(BATCH_ACTIONS))
                .with_task_executor(executor.clone());
            Arc::new(engine.build())
        };
        let store = VerifiedStore::new(bucket.connect_again()?);
        let (outlined, _) = root(store.showing(outlines.clone()), table)?;
        let (whole, url) = root(store, table)?;
        lazyjoin_rows::make_room_for_metadata();
        let engine = Arc::new(BoundedEngine::new(engine(whole), engine(outlined).json_handler()));
        let builder = delta_kernel::Snapshot::builder_for(url).at_version(version);
        let stated = guarded(|| builder.build(&*engine))?;
        // The kernel would take the oldest commit that is left for the table's first.
        let files = &stated.log_segment().listed;
        let first = files.ascending_commit_files.first().map_or(0, |it| it.version);
        if files.checkpoint_parts.is_empty() && first > 0 {
            return Err(unreadable(format!(
                "version {version} needs the commits before {first}, which have been removed"
            )));
        }
        Ok(Log { snapshot: respelt(&stated)?, stated, engine, outlines })
    }

    pub fn id(&self) -> &str {
        self.snapshot.table_configuration().metadata().id()
    }

    /// The size of the commits since the checkpoint.
    pub fn commits_bytes(&self) -> u64 {
        let commits = &self.snapshot.log_segment().listed.ascending_commit_files;
        commits.iter().map(|it| it.location.size).sum()
    }

    /// What the kernel would keep of those commits, or zero if that is surely little.
    fn names_bytes(&self) -> Result<usize> {
        let commits = self.snapshot.log_segment().listed.ascending_commit_files.iter();
        let most = commits.map(|it| match self.outlines.of(&it.filename, it.location.size) {
            Some(outline) => outline.names_bytes as u64,
            None => NAME_EXPANSION_MAX * it.location.size,
        });
        if most.sum::<u64>() <= list_bytes_max() as u64 {
            return Ok(0);
        }
        let mut total = 0;
        self.visit_names(false, |(_, bytes)| total += bytes).map(|()| total)
    }

    /// Visits the path of every file that is live, or that the log remembers to have removed.
    pub fn visit_paths(&self, mut visit: impl FnMut(&str)) -> Result<()> {
        self.visit_names(true, |(path, _)| visit(path))
    }

    /// Visits the [`bounded::name`] of each action on a file.
    fn visit_names(
        &self,
        with_checkpoint: bool,
        mut visit: impl FnMut((&str, usize)),
    ) -> Result<()> {
        let schema = guarded(|| get_commit_schema().project(&[ADD_NAME, REMOVE_NAME]))?;
        let segment = self.snapshot.log_segment();
        let mut batches = guarded(|| segment.read_actions(&*self.engine, schema))?;
        while let Some(batch) = guarded(|| batches.next().transpose())?
            && (batch.is_log_batch || with_checkpoint)
        {
            let actions = guarded(|| ArrowEngineData::try_from_engine_data(batch.actions))?;
            let (actions, rows) = (actions.record_batch(), actions.record_batch().num_rows());
            (0..rows).filter_map(|row| bounded::name(actions, row)).for_each(&mut visit);
        }
        Ok(())
    }

    /// Visits the kernel's scan rows for the live files, a batch at a time.
    pub fn visit_live(
        &self,
        with_stats: bool,
        mut visit: impl FnMut(ScanMetadata) -> Result<()>,
    ) -> Result<()> {
        for slice in Slice::all(self.names_bytes()?) {
            lazyjoin_rows::make_room_for_metadata();
            let engine = self.engine.showing(slice.clone());
            let stats = if with_stats { StatsOptions::default() } else { StatsOptions::none() };
            let scan =
                self.snapshot.clone().scan_builder().without_row_transforms().with_stats(stats);
            let scan = guarded(|| scan.build())?;
            let mut batches = guarded(|| scan.scan_metadata(&engine))?;
            while let Some(batch) = guarded(|| batches.next().transpose())? {
                visit(guarded(|| {
                    let rows = batch.scan_files.apply_selection_vector()?;
                    let rows = RecordBatch::from(*ArrowEngineData::try_from_engine_data(rows)?);
                    let rows =
                        ArrowEngineData::new(filter_record_batch(&rows, &slice.selects(&rows)?)?);
                    let scan_files = FilteredEngineData::with_all_rows_selected(Box::new(rows));
                    Ok(ScanMetadata { scan_files, scan_file_transforms: Vec::new() })
                })?)?;
            }
        }
        Ok(())
    }

    pub fn visit_adds(
        &self,
        with_stats: bool,
        mut visit: impl FnMut(Add) -> Result<()>,
    ) -> Result<()> {
        self.visit_live(with_stats, |batch| {
            let files = guarded(|| batch.visit_scan_files(Vec::new(), Vec::push))?;
            // A `ScanFile` shows neither its statistics nor where its deletion vector is, but the rows behind it do.
            let rows = guarded(|| {
                ArrowEngineData::try_from_engine_data(batch.scan_files.apply_selection_vector()?)
            })?;
            let vectors = rows.record_batch().column_by_name("deletionVector");
            let vectors =
                vectors.and_then(|it| it.as_struct_opt()).filter(|it| it.len() == files.len());
            let vectors = vectors.ok_or_else(|| unreadable("an `add` action is malformed"))?;
            let stats = rows.record_batch().column_by_name("stats");
            let stats = stats.and_then(|it| it.as_string_opt::<i32>());
            for (row, file) in files.into_iter().enumerate() {
                let malformed = || unreadable("a deletion vector is malformed");
                let vector = file
                    .dv_info
                    .has_vector()
                    .then(|| descriptor(vectors, row).ok_or_else(malformed));
                let stats = stats.filter(|it| it.is_valid(row)).map(|it| it.value(row));
                visit(Add { file, deletion_vector: vector.transpose()?, stats })?;
            }
            Ok(())
        })
    }

    /// The bitmap of a deletion vector that lies in the log itself.
    pub fn inline_bitmap(&self, vector: &DeletionVectorDescriptor) -> Result<Vec<u8>> {
        let (storage, mut bytes) = (self.engine.storage_handler(), Vec::new());
        let bitmap = guarded(|| vector.read(storage, self.snapshot.table_root()))?;
        bitmap.serialize_into(&mut bytes).expect("writing to memory does not fail");
        Ok(bytes)
    }

    /// The path from the table's root to the file of a deletion vector that is named by its UUID.
    pub fn vector_path(vector: &DeletionVectorDescriptor) -> Result<String> {
        let root = url::Url::parse("file:///").expect("it is a URL");
        let url = guarded(|| vector.absolute_path(&root))?;
        Ok(url.map(|it| it.path()[1..].to_owned()).unwrap_or_default())
    }
}

fn descriptor(vectors: &StructArray, row: usize) -> Option<DeletionVectorDescriptor> {
    let present = |name| vectors.column_by_name(name).filter(|it| it.is_valid(row));
    let text = |name| Some(present(name)?.as_string_opt::<i32>()?.value(row));
    let integer = |name| Some(present(name)?.as_primitive_opt::<Int32Type>()?.value(row));
    Some(DeletionVectorDescriptor {
        storage_type: text("storageType")?.parse().ok()?,
        path_or_inline_dv: text("pathOrInlineDv")?.to_owned(),
        offset: integer("offset"),
        size_in_bytes: integer("sizeInBytes")?,
        cardinality: present("cardinality")?.as_primitive_opt::<Int64Type>()?.value(row),
    })
}

/// Calls the kernel. A log is untrusted input, so a panic over it must not end the process.
pub(super) fn guarded<T>(call: impl FnOnce() -> std::result::Result<T, KernelError>) -> Result<T> {
    lazyjoin_rows::guarded(call).ok_or_else(|| unreadable("it is malformed"))?.map_err(kernel_fault)
}

fn kernel_fault(error: KernelError) -> Fault {
    match error {
        KernelError::Backtraced { source, .. } => kernel_fault(*source),
        // The system has refused the thread that decodes a checkpoint.
        KernelError::IOError(error) if error.kind() == std::io::ErrorKind::WouldBlock => {
            Fault::StorageUnavailable(error.to_string())
        }
        error if lazyjoin_protocol::is_lack_of_descriptors(&error.to_string()) => {
            Fault::StorageUnavailable(error.to_string())
        }
        KernelError::ObjectStore(error) if fault_in_text(&error.to_string()).is_some() => {
            fault(error)
        }
        error => fault_in_text(&error.to_string()).unwrap_or_else(|| unreadable(error)),
    }
}

pub(super) fn unreadable(why: impl std::fmt::Display) -> Fault {
    Fault::Unreadable(format!("its Delta log cannot be read: {why}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_that_lacks_descriptors_does_not_make_a_log_unreadable() {
        let source = "Unable to walk dir: Too many open files (os error 24)".into();
        let error = object_store::Error::Generic { store: "LocalFileSystem", source };
        let fault = kernel_fault(KernelError::ObjectStore(error));
        assert!(matches!(fault, Fault::StorageUnavailable(_)), "{fault}");
    }
}
