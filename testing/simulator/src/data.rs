//! The model of data. There are no rows: a file is its size and a checksum, and row checksums are
//! computed from those. Each result file records which input went into it, so that the oracle can
//! check that a result has every cell exactly once.

use std::rc::Rc;
use std::sync::{Arc, LazyLock};

use lazyjoin_model::{
    Checksum, FileStats, JobId, Part, RowChecksum, Schema, Sides, Span, SplitId, SplitTotals,
};
use lazyjoin_protocol::session::{JobDescriptor, Scanned};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

pub const KEY: &str = "key";
pub const BYTES_PER_ROW: u64 = 40;
const DECODED_PER_BYTE: u64 = 4;
pub const RUN_BYTES_PER_BYTE: f64 = 1.3;
/// One row in this many has a null key, and is dropped by the scan.
const DROPPED_PART: u64 = 100;

/// Stands for the bytes of a file. Its checksum is unique, and so identifies it.
#[derive(Debug)]
pub struct Content {
    pub stats: FileStats,
    pub skew: Skew,
    /// Present if a join wrote the file.
    pub origin: Option<Origin>,
}

impl Content {
    /// Whether these are its statistics, but for the rows that a refresh has struck.
    pub fn has(&self, stats: FileStats) -> bool {
        stats.rows <= self.stats.rows && self.stats == FileStats { rows: self.stats.rows, ..stats }
    }
}

/// How much of the hot key a file has. There is one hot key, which all tables share.
#[derive(Clone, Copy, Debug, Default)]
pub struct Skew {
    /// The fraction of its bytes that have that key.
    pub share: f64,
    /// Two files yield the product of their weights in result rows.
    pub weight: f64,
}

/// What a result file was made from.
#[derive(Debug)]
pub struct Origin {
    pub job: JobId,
    pub partitions: Span,
    pub partitions_total: u32,
    pub read: Sides<Vec<FilePart>>,
    /// Whether the file has that side's unmatched rows, as an outer or anti join emits them.
    pub owns: Sides<bool>,
    pub is_corrupt: bool,
}

/// Identifies the rows of a result file. It is equal for two files that were joined from the same
/// input, so that repeated work is not taken for progress.
#[derive(PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RowSetId {
    job: JobId,
    partitions: Span,
    /// A hash of the parts of files that were read on each side.
    read: Sides<u64>,
}

impl Origin {
    pub fn row_set_id(&self) -> RowSetId {
        let name = |file_part: &FilePart| {
            mix(file_part.file.stats.checksum.0 ^ u64::from(file_part.part.index))
        };
        let read =
            self.read.map(|file_parts| file_parts.iter().map(name).fold(0, u64::wrapping_add));
        RowSetId { job: self.job, partitions: self.partitions, read }
    }
}

/// The part of an input file that one scan read, which is the data of one split.
#[derive(Clone, Debug)]
pub struct FilePart {
    pub file: Rc<Content>,
    pub part: Part,
    /// The share of its bytes that the scan kept, if a stage of a refresh wanted only some. None has the hot key.
    pub kept: Option<f64>,
}

/// The statistics of a file with this many bytes of rows. The checksum's lowest bits give the
/// number of parts that the file can be split into.
pub fn stats(bytes: u64, checksum: u64) -> FileStats {
    FileStats {
        bytes: bytes + 100,
        rows: bytes / BYTES_PER_ROW,
        decoded_bytes: bytes * DECODED_PER_BYTE,
        parts_max: 1 + (checksum % 8) as u32,
        checksum: Checksum(checksum),
    }
}

/// Every table has the key and nothing else, so that any two can be joined.
pub fn schema() -> Schema {
    static SCHEMA: LazyLock<Schema> = LazyLock::new(|| {
        let columns = parse_message_type(&format!("message table {{ optional int64 {KEY}; }}"));
        let writer = columns.and_then(|columns| {
            SerializedFileWriter::new(Vec::new(), Arc::new(columns), Arc::default())
        });
        Schema(writer.and_then(SerializedFileWriter::into_inner).expect("the schema is sound"))
    });
    SCHEMA.clone()
}

impl FilePart {
    pub fn bytes(&self) -> f64 {
        self.file.stats.bytes as f64 / f64::from(self.part.count) * self.kept.unwrap_or(1.0)
    }

    pub fn bytes_in(&self, partitions: Span, descriptor: &JobDescriptor) -> f64 {
        let before = |end| self.share_before(end, descriptor);
        self.bytes() * (before(partitions.end) - before(partitions.start))
    }

    pub fn run_bytes_in(&self, partitions: Span, descriptor: &JobDescriptor) -> u64 {
        (self.bytes_in(partitions, descriptor) * RUN_BYTES_PER_BYTE) as u64
    }

    pub fn hot_weight_in(&self, partitions: Span, descriptor: &JobDescriptor) -> f64 {
        let weight = self.skew().weight / f64::from(self.part.count);
        if partitions.contains(hot_partition(descriptor)) { weight } else { 0.0 }
    }

    /// The row checksum of these partitions. It is a difference of running totals, so checksums of
    /// adjacent spans add up, and any span costs the same to compute.
    pub fn row_checksum_in(&self, partitions: Span, descriptor: &JobDescriptor) -> RowChecksum {
        let rows = self.rows() - self.rows() / DROPPED_PART;
        let name = self.file.stats.checksum.0
            ^ descriptor.partitioning.seed
            ^ u64::from(self.part.index) << 32;
        let before = |end: u32| RowChecksum {
            rows: (rows as f64 * self.share_before(end, descriptor)) as u64,
            hash_sum: mix(name ^ u64::from(end)),
        };
        before(partitions.end) + -before(partitions.start)
    }

    /// What a worker reports to the leader once it has scanned this part.
    pub fn scanned(&self, split: SplitId, pass: Span, descriptor: &JobDescriptor) -> Scanned {
        let (all, hot) = (Span::new(0, descriptor.extent.partitions), hot_partition(descriptor));
        let (run_bytes, hot_bytes) =
            (self.run_bytes_in(all, descriptor), self.run_bytes_in(Span::single(hot), descriptor));
        let is_heavy = hot_bytes * u64::from(all.len()) > 3 * run_bytes;
        let (shipped, dropped_rows) =
            (self.row_checksum_in(all, descriptor), self.rows() / DROPPED_PART);
        Scanned {
            split,
            pass,
            keys_only: false,
            totals: SplitTotals {
                shipped,
                dropped_rows,
                dropped_null_keys: 0,
                stage: None,
                sieve: None,
            },
            run_bytes,
            local_hot_run_bytes: self.run_bytes_in(descriptor.partitioning.local_hot(), descriptor),
            heavy: Vec::from_iter(is_heavy.then_some((hot, hot_bytes))),
        }
    }

    fn skew(&self) -> Skew {
        if self.kept.is_some() { Skew::default() } else { self.file.skew }
    }

    fn rows(&self) -> u64 {
        self.file.stats.rows / u64::from(self.part.count)
    }

    /// The fraction of the part's bytes that lie in the partitions before `end`.
    fn share_before(&self, end: u32, descriptor: &JobDescriptor) -> f64 {
        let hot = self.skew().share;
        let even = (1.0 - hot) * f64::from(end) / f64::from(descriptor.extent.partitions);
        if hot > 0.0 && hot_partition(descriptor) < end { even + hot } else { even }
    }
}

fn hot_partition(descriptor: &JobDescriptor) -> u32 {
    (descriptor.partitioning.seed % u64::from(descriptor.extent.partitions)) as u32
}

fn mix(value: u64) -> u64 {
    let value = (value ^ value >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (value ^ value >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

/// What an adapter answers for a table that has the result's own columns.
pub fn output(
    write: &lazyjoin_protocol::objects::TableWrite,
) -> std::sync::Arc<lazyjoin_model::Output> {
    let (schema, partition_by) = (write.result.clone(), Vec::new());
    let layout = lazyjoin_model::Layout {
        schema,
        partition_by,
        stores_partition_columns: false,
        spreads_files: false,
        rules: Box::default(),
    };
    let (folder, base, warnings) = (write.table.clone(), Vec::new(), Vec::new());
    lazyjoin_model::Output::new(folder, layout, base, warnings).into()
}
