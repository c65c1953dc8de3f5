//! Reads Parquet files into batches with one column for each leaf, in bounded memory.
//!
//! Footers are parsed by `crate::footer`. Pages are decoded here, because the readers of the
//! `parquet` crate hold a whole page of every column, and common writers make pages of 100 MB and
//! more. Files are untrusted: no size that a file declares is allocated before `limits` has
//! accepted it.
//!
//! Each layer reads from the one below it. Its helper modules are on the right.
//!
//! ```text
//! reader     a batch of every leaf, row group by row group   deleted, hits, row_group
//! unshred    a variant's value, from the leaves of its parts  variant_encoding
//! leaf       one leaf's column, from its levels and values     convert, calendar
//! page       the pages of one column chunk                     header, plain_pages
//! values     the decoder for one page's encoding               dictionary, hybrid, delta
//! source     one page's decompressed bytes, a part at a time   page_spill
//! codec      decompression                                     lz
//! verified   the file's bytes, checked against its checksums   range_reader, read_ahead, remote
//! ```

mod calendar;
mod cancellation;
mod categories;
mod codec;
mod convert;
mod deleted;
mod delta;
mod describe;
mod dictionary;
mod disk_file;
mod header;
mod hits;
mod hybrid;
mod in_place;
mod leaf;
mod limits;
mod lz;
mod page;
mod page_spill;
mod parked;
mod parts;
mod plain_pages;
mod range_reader;
mod read_ahead;
mod reader;
mod remote;
mod row_group;
mod source;
mod statistics;
mod unshred;
mod values;
mod variant_encoding;
mod verified;

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::rc::Rc;

use lazyjoin_model::FileStats;
use lazyjoin_predicate::PredicateError;
use parquet::file::metadata::ParquetMetaData;

use crate::ChunkSums;
use crate::resolved::Shipped;
use crate::schema::{self, Field, Leaf, LeafMapping, ValueSource, Widening};
pub(crate) use calendar::{Calendar, Rebase};
pub use cancellation::cancellable;
pub use convert::float_key;
pub(crate) use convert::{Conversion, Unfit, converted, int96_nanos, read as read_number};
pub(crate) use deleted::{DeletedRows, deleted_positions};
pub use describe::{
    Description, checksum_range, describe, describe_remote, describe_summed, describe_with,
    stats_estimator,
};
pub use disk_file::DiskFile;
pub use header::next_page_size;
pub use in_place::Misreadings;
use leaf::{Absent, LeafPlan};
pub(crate) use limits::check_row;
pub(crate) use limits::check_size;
pub(crate) use limits::too_large;
pub use page_spill::{PageSpiller, SpillPages, page_spiller_in_memory};
pub(crate) use parts::GroupRows;
pub use plain_pages::{PageStreams, bounded_batches};
use range_reader::RangeReader;
pub(crate) use reader::{BATCH_ROWS_MAX, Reader};
use remote::RemoteFile;
pub use remote::{PREFETCH_BYTES, Prefetched, RangeSink, Remote};
pub(crate) use row_group::{Chunk, RowGroup};
pub(crate) use statistics::Statistics;
use unshred::ShreddedPlan;
pub use unshred::unshred;
use verified::{LocalFile, VerifiedFile};

/// A footer is read 256 pieces (2 MiB) at a time, each of which is one request if the file is
/// remote.
const FOOTER_STEP_PIECES: u64 = 256;

/// Why an input file cannot be used. The caller names the file.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("{0}")]
    Io(#[from] io::Error),
    /// The file itself is bad, so another replica would not help.
    #[error("it is truncated, corrupt or not usable Parquet: {0}")]
    Corrupt(String),
    /// The bytes do not match the recorded checksums or ETag. Another replica may be intact.
    #[error("it has changed since it was attached, or its disk is failing")]
    Changed,
    /// Evaluating the predicate fails on one of the file's rows, as it would in every replica.
    #[error("{0}")]
    Predicate(PredicateError),
    /// The file is sound, but this join cannot carry one of its values without changing it.
    #[error("{0}")]
    Unfit(String),
    /// The file may be valid, but it is beyond a limit that keeps it from harming the process.
    #[error("{0}")]
    TooLarge(String),
    #[error("the read was cancelled")]
    Cancelled,
}

impl From<PredicateError> for FileError {
    fn from(error: PredicateError) -> FileError {
        match error {
            PredicateError::Cancelled => FileError::Cancelled,
            error => FileError::Predicate(error),
        }
    }
}

pub(crate) type Result<T, E = FileError> = std::result::Result<T, E>;

pub(crate) fn corrupt(why: impl ToString) -> FileError {
    FileError::Corrupt(why.to_string())
}

fn lacks_marker() -> FileError {
    corrupt("it does not begin and end with the Parquet marker")
}

/// The error for bytes that were spilled to the local disk and came back different.
fn corrupt_scratch() -> FileError {
    FileError::Io(io::Error::new(io::ErrorKind::InvalidData, "scratch is corrupt"))
}

/// Where an input file's bytes come from: a local file with the checksums that were taken when
/// it was attached, or object storage.
#[derive(Clone, Copy)]
pub enum Origin<'a> {
    Disk {
        file: &'a dyn DiskFile,
        sums: &'a ChunkSums,
    },
    /// A file that lies inside another, from `start` on.
    Within {
        path: &'a Path,
        start: u64,
        sums: &'a ChunkSums,
    },
    Remote(&'a Rc<dyn Remote>),
    /// Object storage, with what [`crate::prefetch`] has fetched of it.
    Prefetched(&'a Rc<dyn Remote>, &'a Prefetched),
}

/// An open file whose footer has been read.
pub(crate) struct Input {
    file: Rc<VerifiedFile>,
    /// It lists no row groups, which are in `row_groups`.
    footer: ParquetMetaData,
    row_groups: Vec<RowGroup>,
    /// The memory for those two.
    footer_bytes: usize,
    /// Where the footer is, so that it can be read again with statistics.
    footer_range: Range<u64>,
    fields: Vec<Field>,
    /// The positions of `fields` in the order of their names, since a file can have thousands.
    by_name: Vec<usize>,
    calendar: Calendar,
}

/// The compressed size of some row groups: of all their columns, and of the selected ones.
pub(crate) struct StoredBytes {
    pub all: u64,
    pub selected: u64,
}

impl Input {
    pub fn open(origin: Origin<'_>) -> Result<Input> {
        let file = Rc::new(match origin {
            Origin::Disk { file, sums } => {
                VerifiedFile::Local(LocalFile::whole(file.share()?, sums)?)
            }
            Origin::Within { path, start, sums } => {
                VerifiedFile::Local(LocalFile::within(Box::new(File::open(path)?), start, sums))
            }
            Origin::Remote(remote) => VerifiedFile::Remote(RemoteFile::open(remote.clone())?),
            Origin::Prefetched(remote, prefetched) => {
                VerifiedFile::Remote(RemoteFile::resume(remote.clone(), prefetched))
            }
        });
        let trailer_start = file.len().checked_sub(8).ok_or_else(|| corrupt("it is too short"))?;
        let trailer = file.read(trailer_start..file.len())?;
        if trailer.ends_with(b"PARE") {
            return Err(corrupt("it is encrypted"));
        }
        if !trailer.ends_with(b"PAR1") {
            return Err(lacks_marker());
        }
        let footer_start = trailer_start.checked_sub(crate::bits::load(&trailer[..4], 0));
        let footer_start = footer_start.ok_or_else(|| corrupt("its footer is cut short"))?;
        let footer_range = footer_start..trailer_start;
        let input = RangeReader::new(&file, footer_range.clone(), FOOTER_STEP_PIECES);
        let (footer, row_groups) = crate::footer::parse_for_scan(input)?;
        let footer_bytes =
            footer.memory_size() + row_groups.iter().map(RowGroup::memory_bytes).sum::<usize>();
        let fields = crate::guarded(|| schema::fields_of(footer.file_metadata()));
        let fields = fields.ok_or_else(|| corrupt("a bad footer"))?.map_err(corrupt)?;

        let rows = row_groups
            .iter()
            .try_fold(0i64, |rows, group| rows.checked_add(group.rows).filter(|_| group.rows >= 0));
        // Some writers leave the count at zero, and readers go by the row groups.
        if rows.is_none_or(|rows| ![0, rows].contains(&footer.file_metadata().num_rows())) {
            return Err(corrupt("its row groups do not add up to its row count"));
        }
        check_expansion(&row_groups, file.len())?;
        let calendar = Calendar::of(footer.file_metadata().key_value_metadata());
        let mut by_name = Vec::from_iter(0..fields.len());
        by_name.sort_by_key(|&at| fields[at].name());
        Ok(Input {
            file,
            footer,
            row_groups,
            footer_bytes,
            calendar,
            footer_range,
            fields,
            by_name,
        })
    }

    /// The footer again, with every leaf's statistics and the places of its page index and Bloom filter.
    pub fn footer_with_indexes(&self) -> Result<ParquetMetaData> {
        let (input, bytes_max) = self.footer_input();
        crate::footer::parse_with_indexes(input, bytes_max)
    }

    fn footer_with_statistics_of(&self, leaves: &[usize]) -> Result<ParquetMetaData> {
        let (input, bytes_max) = self.footer_input();
        crate::footer::parse(input, leaves, bytes_max)
    }

    /// The footer's bytes, and the memory that another copy may take.
    fn footer_input(&self) -> (impl io::BufRead, usize) {
        let input = RangeReader::new(&self.file, self.footer_range.clone(), FOOTER_STEP_PIECES);
        (input, crate::indivisible_bytes_max().saturating_sub(self.footer_bytes))
    }

    pub fn read(&self, range: Range<u64>) -> Result<Vec<u8>> {
        self.file.read(range)
    }

    pub fn group_rows(&self, group: usize) -> u64 {
        self.row_groups[group].rows as u64
    }

    pub fn stored_bytes(&self, groups: &[GroupRows], columns: &[Shipped]) -> Result<StoredBytes> {
        let mut wanted = vec![false; self.footer.file_metadata().schema_descr().num_columns()];
        for column in columns {
            self.plan(column)?.iter().for_each(|plan| wanted[plan.chunks()].fill(true));
        }
        let (mut all, mut selected) = (0, 0);
        for &GroupRows { group, ref rows } in groups {
            let share = rows.len() as f64 / self.group_rows(group) as f64;
            for (chunk, &is_wanted) in self.row_groups[group].chunks.iter().zip(&wanted) {
                let bytes = u64::try_from(chunk.compressed_bytes).map_err(corrupt)?;
                let bytes = (bytes.min(self.file.len()) as f64 * share) as u64;
                all += bytes;
                selected += bytes * u64::from(is_wanted);
            }
        }
        Ok(StoredBytes { all, selected })
    }

    /// Whether the file has a table's column. If not, the column is null in all of its rows.
    pub fn has(&self, column: &Field) -> bool {
        !matches!(column.map_to(&self.fields[self.candidates(column)]), Ok(None))
    }

    /// The position of the first column of this name.
    fn position(&self, name: &str) -> Option<usize> {
        let rank = self.by_name.partition_point(|&at| self.fields[at].name() < name);
        self.by_name.get(rank).copied().filter(|&at| self.fields[at].name() == name)
    }

    /// The positions at which a table's column may be.
    fn candidates(&self, column: &Field) -> Range<usize> {
        match column.is_stored_by_its_name() {
            true => self.position(column.name()).map_or(0..0, |at| at..at + 1),
            false => 0..self.fields.len(),
        }
    }

    /// Fails if the file gives a table's column a meaning that the table's schema has not kept.
    pub fn check_meaning(&self, column: &Field) -> Result<()> {
        match self.misread_by(column) {
            Some(_) => Err(FileError::Unfit(format!(
                "column `{}` has a CHAR, a collation or an interval of Spark's, which release 0.1 did \
                 not record for its table; attach the table again, or export it and load that, or \
                 leave the column out",
                column.name()
            ))),
            None => Ok(()),
        }
    }

    /// Gives such columns the meanings that they have in this file.
    pub fn restore_meanings(&self, columns: &mut [Field]) {
        for column in columns {
            if let Some(stored) = self.misread_by(column) {
                *column = stored.with(column.name(), column.is_nullable());
            }
        }
    }

    fn misread_by(&self, column: &Field) -> Option<&Field> {
        self.position(column.name())
            .map(|at| &self.fields[at])
            .filter(|it| column.lacks_spark_type_of(it))
    }

    /// Finds the leaves of a table's column in this file, and the conversion that each needs. There
    /// are none if the file lacks the column.
    fn plan(&self, column: &Shipped) -> Result<Vec<LeafPlan>> {
        let name = column.source.name();
        let candidates = self.candidates(&column.source);
        let mapped = column.source.map_to(&self.fields[candidates.clone()]);
        let mapped = mapped.map_err(|why| corrupt(format!("column `{name}` {why}")))?;
        let Some((position, mappings)) = mapped else { return Ok(Vec::new()) };
        let descriptor = self.footer.file_metadata().schema_descr();
        let (position, chunks) = (candidates.start + position, descriptor.num_columns());
        // Nearly always each column before this one has a leaf, and often no more.
        let is_own = |&chunk: &usize| descriptor.get_column_root_idx(chunk) == position;
        let is_earlier = |&chunk: &usize| descriptor.get_column_root_idx(chunk) < position;
        let first_chunk =
            ((0..position.min(chunks)).rfind(is_earlier).unwrap_or(0)..chunks).find(is_own);
        let first_chunk =
            first_chunk.ok_or_else(|| corrupt(format!("column `{name}` is empty")))?;
        let normalised = self.fields[position].leaves();
        let leaf_plan = |leaf: usize, table: &Leaf, shipped: &Leaf, widening| {
            let (chunk, path) = (first_chunk + leaf, normalised[leaf].path.clone());
            let stored = Leaf { path, ..Leaf::of(descriptor.column(chunk).self_type()) };
            let conversion = Option::and_then(widening, |widening| {
                let rebase = match column.source.is_read_as_by_spark() {
                    true => self.calendar.rebase_as(&stored, table, widening),
                    false => self.calendar.rebase(&stored),
                };
                Conversion::between(&stored, table, shipped, rebase, widening, column.cast)
            });
            let (name, shipped) = (name.to_owned(), shipped.clone());
            LeafPlan { name, chunk, stored, shipped, conversion, absent: None, shredded: None }
        };
        let plan = |((LeafMapping { leaf, source }, table), shipped): ((_, Leaf), &Leaf)| {
            let plan = |widening| leaf_plan(leaf, &table, shipped, widening);
            Ok(match source {
                ValueSource::Stored(widening) => plan(Some(widening)),
                ValueSource::Absent { shared_depth, default } => {
                    let levels = default.as_ref().map_or(0, |it| it.levels);
                    let default = default
                        .and_then(|it| Some(column.default_value(&table, shipped, &it.plain?)))
                        .transpose()?;
                    LeafPlan {
                        absent: Some(Absent { shared_depth, levels, default }),
                        ..plan(None)
                    }
                }
                ValueSource::Shredded { shredding, leaves, metadata } => {
                    let part = |leaf: usize| {
                        let (mut part, depth) = (normalised[leaf].clone(), shipped.path.len() - 1);
                        part.path[..depth].copy_from_slice(&shipped.path[..depth]);
                        Rc::new(leaf_plan(leaf, &part, &part, Some(Widening::None)))
                    };
                    let parts = (leaf..leaf + leaves).map(part).collect();
                    LeafPlan {
                        shredded: Some(ShreddedPlan { shredding, parts, metadata }),
                        ..plan(None)
                    }
                }
            })
        };
        let mappings = mappings.into_iter().zip(column.source.leaves());
        mappings.skip(column.first_leaf).zip(&column.leaves).map(plan).collect()
    }
}

/// Run-length encoding lets a few bytes stand for billions of values. No column is read past the
/// counts in the footer, so this check bounds the work of a scan by the size of its file.
fn check_expansion(groups: &[RowGroup], file_bytes: u64) -> Result<()> {
    let values_of = |group: &RowGroup| {
        let values = group.chunks.iter().map(|chunk| chunk.values.max(0) as u64);
        values.fold(0, u64::saturating_add).max(group.rows as u64)
    };
    let values = groups.iter().map(values_of).fold(0, u64::saturating_add);
    if values <= FileStats::values_max(file_bytes) {
        return Ok(());
    }
    Err(FileError::TooLarge(format!(
        "it claims to have {values} values in only {file_bytes} bytes, so it is taken for a decompression \
         bomb; if it is real, write it with smaller pages"
    )))
}
