//! Reads one committed version of a table as Arrow batches.
//!
//! ```text
//!  workers --chunks--> source::Source --> chunks::ChunkedFile --> decode::rows --> batches
//!                      (async; fails over)  (cache)                 (blocking thread)
//! ```
//!
//! Each file is decoded once, from start to end, out of 1 MiB chunks that have passed their
//! checksums. Failing over to another copy happens below the decoder, so the loss of a worker can
//! neither repeat a row nor skip one. If columns are chosen, only their parts of a chunk are sent.
//! A filter's columns are read first, and the others only from the row groups in which some row has passed.

mod batches;
mod chunks;
mod decode;
mod filter;
mod holders;
mod leased;
mod numbered;
mod source;
mod vectors;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use arrow_array::RecordBatch;
use arrow_schema::SchemaRef;
use futures::{TryStreamExt, stream};
use lazyjoin_model::{Address, JobId, Schema, Table, TableFile};
use lazyjoin_protocol::client::{LeaseRequest, WorkerStatus};
use lazyjoin_rows::{
    ArrowTable, ArrowTableError, Checksummer, RowFilter, SparkTypes, partition_value_arrays,
};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use crate::{Client, Error};
use chunks::ChunkedFile;
use holders::Holders;
pub use holders::Preference;
pub use leased::{FileBytes, LeasedFiles};
pub use numbered::in_numbered_order;
pub(crate) use source::IdleLinks;
use source::Source;
use vectors::Vectors;

/// Enough to keep a link busy while some files are being decoded.
const FILES_AT_ONCE: usize = 4;

/// The columns and rows of a table to read.
#[derive(Clone, Debug, Default)]
pub struct Excerpt {
    /// The columns to read, in this order. Empty means all.
    pub columns: Vec<String>,
    /// Read only the rows for which this SQL expression is true.
    pub filter: Option<String>,
    /// Read at most this many rows, from the start of the table and in its order.
    pub rows_max: Option<u64>,
    /// The version that the table must still have, as `lazyjoin tables --json` writes it, or as
    /// [`TableReader::exact_version`] does.
    pub version: Option<String>,
    /// Keeps the version readable if it is replaced, during the read and for so long after it.
    pub lease: Option<Duration>,
    /// The files to read, by their positions in the table. They are read one after another, so that
    /// a task which is run again yields the same batches. Empty means all, several at a time.
    pub segments: Vec<RangeInclusive<usize>>,
    pub preferred_holder: Option<Preference>,
}

/// Names a version together with its list of files, for readers that share them out by position. A
/// recovery can give a version the files of its job's other commit, which divides the rows differently.
pub fn exact_version(table: &Table) -> String {
    let mut digest = Checksummer::new();
    table.files.iter().for_each(|file| digest.update(&file.stats.checksum.0.to_le_bytes()));
    format!("{}-{:016x}", table.job, digest.finish().checksum().0)
}

/// An open version of a table, from [`Client::open`].
pub struct TableReader<'a> {
    holders: Holders<'a>,
    table: ArrowTable,
    stored_schema: Schema,
    /// Those that may have wanted rows, with their positions in the table.
    files: Vec<(usize, TableFile)>,
    exact_version: String,
    filter: Option<Arc<RowFilter>>,
    rows_max: u64,
    rows_read: AtomicU64,
    vector_files: Vec<TableFile>,
    files_at_once: usize,
    is_selective: bool,
    table_rows: u64,
}

impl Client {
    /// Finds a table's committed version. Reading it fails once some part of it has been out of
    /// reach for `stall_timeout`.
    pub async fn open<'a>(
        &'a self,
        name: &'a str,
        excerpt: &Excerpt,
        stall_timeout: Duration,
    ) -> Result<TableReader<'a>, Error> {
        let wanted = excerpt.version.as_deref().map(|it| it.split_once('@').unwrap_or((it, "")));
        let lease = excerpt.lease.map(|length| LeaseRequest {
            table: name.to_owned(),
            sequence: wanted.and_then(|(_, sequence)| sequence.parse().ok()),
            length,
            wants_files: true,
        });
        let (table, roster, lease) = self.version_to_read(name, lease, stall_timeout).await?;
        let exact = exact_version(&table);
        if wanted.is_some_and(|(it, _)| it != table.job.to_string() && it != exact) {
            return Err(Error::Withdrawn(name.to_owned()));
        }
        let columns = decode::table(name, &table.schema, &excerpt.columns)?;
        let count = table.files.len();
        if let Some(range) = excerpt.segments.iter().find(|range| *range.end() >= count) {
            return Err(Error::NoSuchSegment {
                table: name.to_owned(),
                index: *range.end(),
                count,
            });
        }
        let is_chosen = |index| {
            excerpt.segments.is_empty() || excerpt.segments.iter().any(|it| it.contains(&index))
        };
        let chosen = table.files.iter().enumerate().filter(|&(index, _)| is_chosen(index));
        let is_in_order = excerpt.rows_max.is_some() || !excerpt.segments.is_empty();
        let filter = excerpt.filter.as_ref().map(|text| RowFilter::bind(&table.schema, text));
        let filter = filter.transpose().map_err(Error::BadFilter)?;
        let may_have_rows = |(_, file): &(usize, &TableFile)| {
            file.stats.rows > 0
                && filter.as_ref().is_none_or(|it| it.may_match(&file.partition_values))
        };
        Ok(TableReader {
            table: columns,
            stored_schema: table.schema.clone(),
            files: chosen.filter(may_have_rows).map(|(at, file)| (at, file.clone())).collect(),
            exact_version: match lease.as_ref().and_then(|it| it.sequence) {
                Some(sequence) => format!("{exact}@{sequence}"),
                None => exact,
            },
            is_selective: !excerpt.columns.is_empty() || filter.is_some(),
            filter: filter.map(Arc::new),
            rows_max: excerpt.rows_max.unwrap_or(u64::MAX),
            rows_read: AtomicU64::new(0),
            vector_files: table.vector_files().cloned().collect(),
            files_at_once: if is_in_order { 1 } else { FILES_AT_ONCE },
            table_rows: table.rows(),
            holders: Holders::new(
                self,
                name,
                stall_timeout,
                table,
                roster,
                excerpt.preferred_holder.clone(),
                lease,
            ),
        })
    }
}

impl TableReader<'_> {
    /// The schema of every batch, whichever file it came from.
    pub fn schema(&self) -> SchemaRef {
        self.table.schema()
    }

    /// How many rows [`TableReader::read`] has yielded, of the files that it has finished.
    pub fn rows(&self) -> u64 {
        self.rows_read.load(Ordering::Relaxed)
    }

    pub fn version(&self) -> JobId {
        self.holders.version
    }

    /// Its [`exact_version`]. Under a lease, it also has the number by which that is renewed.
    pub fn exact_version(&self) -> &str {
        &self.exact_version
    }

    /// The files that may have wanted rows: the position of each, and the workers that hold it.
    pub fn segments(&self) -> impl Iterator<Item = (usize, &TableFile, Vec<WorkerStatus>)> {
        self.files.iter().map(|(index, file)| (*index, file, self.holders.of(file)))
    }

    pub fn spark_types(&self) -> Result<SparkTypes, ArrowTableError> {
        SparkTypes::of(&self.table)
    }

    pub fn table_rows(&self) -> u64 {
        self.table_rows
    }

    /// How many bytes of the table's files have crossed the network so far.
    pub fn transferred_bytes(&self) -> u64 {
        self.holders.received_bytes.load(Ordering::Relaxed)
    }

    /// The workers that have been asked for some of the table's files so far.
    pub fn holders_asked(&self) -> Vec<Address> {
        self.holders.asked()
    }

    /// Sends every row once, waiting whenever the channel is full. It returns `Ok` before the last
    /// row only if the receiver was dropped.
    pub async fn read(&self, batches: mpsc::Sender<RecordBatch>) -> Result<(), Error> {
        let wants_more = |_: &_| !batches.is_closed() && self.rows() < self.rows_max;
        let files = stream::iter(self.files.iter().take_while(wants_more).map(Ok));
        let vectors = Vectors::new(&self.holders, &self.vector_files);
        let reading = files.try_for_each_concurrent(self.files_at_once, |(_, file)| {
            self.read_file(file, &vectors, batches.clone())
        });
        tokio::select! {
            outcome = reading => outcome,
            never = self.holders.keep_lease() => match never {},
        }
    }

    /// The decoder ends by itself if this future is dropped, since its next chunk never comes.
    async fn read_file(
        &self,
        file: &TableFile,
        vectors: &Vectors<'_>,
        batches: mpsc::Sender<RecordBatch>,
    ) -> Result<(), Error> {
        let undecodable =
            |reason: String| Error::Undecodable { what: format!("`{}`", file.location), reason };
        let partition_values = partition_value_arrays(&self.stored_schema, &file.partition_values);
        let partition_values = partition_values
            .ok_or_else(|| undecodable("its partition values do not fit its table".into()))?;
        let deleted = vectors.deleted_from(file).await?;
        let (chunked, mut wanted) = ChunkedFile::new(file.stats.bytes, self.is_selective);
        // Under a limit, files are read one after another.
        let rows_max = self.rows_max - self.rows();
        let (filter, table) = (self.filter.clone(), self.table.clone());
        let excerpt = decode::Wanted {
            file: file.clone(),
            deleted,
            filter,
            rows_max,
            table,
            partition_values,
        };
        let decoding = spawn_blocking(move || decode::rows(chunked, excerpt, &batches));
        let mut source = Source::new(&self.holders, file);
        while let Some((parts, reply)) = wanted.recv().await {
            let chunk = match self.holders.compares_paces() {
                true => source.lone_chunk(&parts).await?,
                false => source.chunk(&parts).await?,
            };
            reply.send(chunk).ok();
        }
        let rows = decoding.await.expect("the decoder catches its panics")?;
        self.rows_read.fetch_add(rows, Ordering::Relaxed);
        Ok(())
    }
}
