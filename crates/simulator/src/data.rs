//! Rows, reduced to what can be checked: a tally for each cell, and a record in each result file of
//! the input that truly went into it.

use std::rc::Rc;
use std::sync::{Arc, LazyLock};

use lazyjoin_model::{
    Checksum, FileFacts, JobId, Part, Schema, Sides, Span, SplitId, SplitTotals, Tally,
};
use lazyjoin_protocol::session::{Brief, Scanned};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

pub const KEY: &str = "key";
pub const BYTES_PER_ROW: u64 = 40;
const DECODED_PER_BYTE: u64 = 4;
pub const RUN_BYTES_PER_BYTE: f64 = 1.3;
/// Of each split's rows, which have a null key.
const DROPPED_PART: u64 = 100;

/// The bytes of a file. Its checksum is drawn at random, and so names it.
#[derive(Debug)]
pub struct Content {
    pub facts: FileFacts,
    pub skew: Skew,
    pub origin: Option<Origin>,
}

/// A file's part in the one hot key, which all tables share.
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
    pub read: Sides<Vec<Piece>>,
    /// Whether it has the rows of that side which stand alone.
    pub owns: Sides<bool>,
    pub is_corrupt: bool,
}

/// The same for any two files that were made from the same rows.
pub type Gist = (JobId, Span, Sides<u64>);

impl Origin {
    pub fn gist(&self) -> Gist {
        let name = |piece: &Piece| mix(piece.file.facts.checksum.0 ^ u64::from(piece.part.index));
        let read = self.read.map(|pieces| pieces.iter().map(name).fold(0, u64::wrapping_add));
        (self.job, self.partitions, read)
    }
}

/// The rows that a scan read.
#[derive(Clone, Debug)]
pub struct Piece {
    pub file: Rc<Content>,
    pub part: Part,
}

pub fn facts(bytes: u64, checksum: u64) -> FileFacts {
    FileFacts {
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

impl Piece {
    pub fn bytes(&self) -> f64 {
        self.file.facts.bytes as f64 / f64::from(self.part.count)
    }

    pub fn bytes_in(&self, partitions: Span, brief: &Brief) -> f64 {
        let before = |end| self.share_before(end, brief);
        self.bytes() * (before(partitions.end) - before(partitions.start))
    }

    pub fn run_bytes_in(&self, partitions: Span, brief: &Brief) -> u64 {
        (self.bytes_in(partitions, brief) * RUN_BYTES_PER_BYTE) as u64
    }

    pub fn hot_weight_in(&self, partitions: Span, brief: &Brief) -> f64 {
        let weight = self.file.skew.weight / f64::from(self.part.count);
        if partitions.contains(hot_partition(brief)) { weight } else { 0.0 }
    }

    /// A difference of running totals, so that any span costs the same to work out.
    pub fn tally_in(&self, partitions: Span, brief: &Brief) -> Tally {
        let rows = self.rows() - self.rows() / DROPPED_PART;
        let name =
            self.file.facts.checksum.0 ^ brief.partitioning.seed ^ u64::from(self.part.index) << 32;
        let before = |end: u32| Tally {
            rows: (rows as f64 * self.share_before(end, brief)) as u64,
            hash_sum: mix(name ^ u64::from(end)),
        };
        before(partitions.end) + -before(partitions.start)
    }

    pub fn scanned(&self, split: SplitId, window: Span, brief: &Brief) -> Scanned {
        let (all, hot) = (Span::new(0, brief.extent.partitions), hot_partition(brief));
        let (run_bytes, hot_bytes) =
            (self.run_bytes_in(all, brief), self.run_bytes_in(Span::single(hot), brief));
        let is_heavy = hot_bytes * u64::from(all.len()) > 3 * run_bytes;
        let (shipped, dropped_rows) = (self.tally_in(all, brief), self.rows() / DROPPED_PART);
        Scanned {
            split,
            window,
            keys_only: false,
            totals: SplitTotals { shipped, dropped_rows },
            run_bytes,
            home_run_bytes: self.run_bytes_in(brief.partitioning.home(), brief),
            heavy: Vec::from_iter(is_heavy.then_some((hot, hot_bytes))),
        }
    }

    fn rows(&self) -> u64 {
        self.file.facts.rows / u64::from(self.part.count)
    }

    fn share_before(&self, end: u32, brief: &Brief) -> f64 {
        let hot = self.file.skew.share;
        let even = (1.0 - hot) * f64::from(end) / f64::from(brief.extent.partitions);
        if hot > 0.0 && hot_partition(brief) < end { even + hot } else { even }
    }
}

fn hot_partition(brief: &Brief) -> u32 {
    (brief.partitioning.seed % u64::from(brief.extent.partitions)) as u32
}

fn mix(value: u64) -> u64 {
    let value = (value ^ value >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (value ^ value >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}
