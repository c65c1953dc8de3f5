//! Everything that touches rows: scanning, partitioning, block encoding, the join, writing Parquet.
//!
//! ```text
//!  Parquet --scan--> runs --Merge--> blocks ==network==> blocks --join--> one Parquet segment
//! ```
//!
//! A (split, partition) cell may hold only a handful of rows, far too few to compress. So [`scan`]
//! leaves rows in *runs*, which are sorted by partition and have no cost for each cell, and a
//! [`Merge`] gathers a partition from many runs into compressed *blocks* when it is asked for.
//!
//! All calls are synchronous, and this crate knows nothing of the cluster.
#![allow(unused_variables)]

use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use lazyjoin_model::{
    Checksum, FileFacts, JoinSpec, Part, Partitioning, Schema, Side, Sides, Span, SplitId,
    SplitTotals, Tally,
};
use serde::{Deserialize, Serialize};

/// The least `memory_bytes` within which [`scan`] and [`join`] promise to stay.
pub const MEMORY_BYTES_MIN: usize = 6 << 20;

/// The hash of each MiB of a file, so that a reader can verify just the parts that it reads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkSums {}

impl ChunkSums {
    pub fn checksum(&self) -> Checksum {
        todo!()
    }

    pub fn bytes(&self) -> u64 {
        todo!()
    }
}

/// Computes a file's [`ChunkSums`] from its bytes, given in pieces of any size.
#[derive(Clone, Default)]
pub struct Checksummer {}

impl Checksummer {
    pub fn new() -> Checksummer {
        todo!()
    }

    pub fn update(&mut self, bytes: &[u8]) {
        todo!()
    }

    pub fn finish(self) -> ChunkSums {
        todo!()
    }
}

/// What [`describe`] learns of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Description {
    pub facts: FileFacts,
    pub schema: Schema,
    pub sums: ChunkSums,
}

/// Why an input file cannot be used. The caller names the file.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("cannot be read: {0}")]
    Io(#[from] io::Error),
    #[error("is truncated, corrupt or not Parquet: {0}")]
    Corrupt(String),
    #[error("has changed since it was attached, or its disk is failing")]
    Changed,
}

/// Reads a whole Parquet file, in about 2 MiB of memory.
pub fn describe(path: &Path) -> Result<Description, FileError> {
    todo!()
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SchemaError {
    #[error("the schema cannot be decoded")]
    Malformed,
}

/// The schema of a table that has files of both schemas.
pub fn unify(ours: &Schema, theirs: &Schema) -> Result<Schema, SchemaError> {
    todo!()
}

/// The name and type of each column, for people to read.
pub fn columns(schema: &Schema) -> Result<Vec<(String, String)>, SchemaError> {
    todo!()
}

/// A join checked against its tables' schemas. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Shape {}

/// Why two tables cannot be joined as asked. Each message says what to do.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ShapeError {
    #[error(transparent)]
    Schema(#[from] SchemaError),
}

impl Shape {
    pub fn new(schemas: &Sides<Schema>, spec: &JoinSpec) -> Result<Shape, ShapeError> {
        todo!()
    }

    pub fn result_schema(&self) -> Schema {
        todo!()
    }
}

/// What one call may use.
#[derive(Clone, Copy, Debug)]
pub struct Allowance<'a> {
    /// Covers all that the call allocates, unless single rows or Parquet pages come near it.
    pub memory_bytes: usize,
    /// Once set, the call soon returns its `Cancelled` error.
    pub cancelled: &'a AtomicBool,
}

/// A split, and where this machine keeps its file.
#[derive(Clone, Copy, Debug)]
pub struct Split<'a> {
    pub id: SplitId,
    pub path: &'a Path,
    pub part: Part,
    pub sums: &'a ChunkSums,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scanned {
    /// Over all partitions, kept or not.
    pub totals: SplitTotals,
    /// What the runs take, or would take if all partitions were kept.
    pub run_bytes: u64,
    /// At most 64 partitions, kept or not, that are well above the mean, with their run bytes.
    pub heavy: Vec<(u32, u64)>,
}

#[derive(Debug, thiserror::Error)]
pub enum ScanError {
    #[error(transparent)]
    File(#[from] FileError),
    /// The sink's own error, unchanged.
    #[error("cannot store a run: {0}")]
    Sink(io::Error),
    #[error("the scan was cancelled")]
    Cancelled,
}

/// Reads a split, and hands the rows of the partitions in `keep` to `sink` as runs.
///
/// A run's bytes are at most half of the allowance, and count towards it until `sink` returns.
pub fn scan(
    shape: &Shape,
    partitioning: Partitioning,
    split: Split<'_>,
    keep: Span,
    allowance: Allowance<'_>,
    sink: impl FnMut(Run, Vec<u8>) -> io::Result<()>,
) -> Result<Scanned, ScanError> {
    todo!()
}

/// The part of a run that stays in memory, wherever its bytes are.
#[derive(Debug)]
pub struct Run {}

impl Run {
    pub fn rows(&self) -> u64 {
        todo!()
    }

    /// The length of the run's bytes.
    pub fn bytes(&self) -> u64 {
        todo!()
    }

    /// What this index itself takes in memory.
    pub fn memory_bytes(&self) -> usize {
        todo!()
    }

    /// Roughly how many of the run's bytes belong to `partitions`.
    pub fn bytes_in(&self, partitions: Span) -> u64 {
        todo!()
    }
}

/// Wherever a run's bytes are kept. Offsets count from the run's first byte.
pub trait ReadAt: Send + Sync {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
}

impl ReadAt for Vec<u8> {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        todo!()
    }
}

/// A run with its bytes.
#[derive(Clone)]
pub struct StoredRun {
    pub run: Arc<Run>,
    pub bytes: Arc<dyn ReadAt>,
}

/// Which columns a block holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Content {
    Rows,
    /// Keys alone, which count for matching but never for pairs or intake.
    Keys,
}

/// Some rows of one partition of one side, compressed and checksummed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub partition: u32,
    pub rows: u32,
    pub bytes: Vec<u8>,
}

#[derive(Debug, thiserror::Error)]
pub enum MergeError {
    /// `run` is a position in the list given to [`Merge::new`].
    #[error("cannot read run {run}: {source}")]
    Read { run: usize, source: io::Error },
    #[error("run {run} is corrupt")]
    Corrupt { run: usize },
}

/// A cursor that turns some partitions of many runs into blocks. It is `Send`, and holds a few
/// bytes for each run between calls.
pub struct Merge {}

impl Merge {
    /// All runs must come from scans of `side`. Given in the order of their scans, they compress best.
    pub fn new(
        shape: &Shape,
        side: Side,
        runs: Vec<StoredRun>,
        partitions: Span,
        content: Content,
    ) -> Merge {
        todo!()
    }

    /// The most memory that a call to [`Merge::next`] takes, unless single rows are larger.
    pub fn memory_bytes(run_bytes_target: usize) -> usize {
        todo!()
    }

    /// Turns about `run_bytes_target` more bytes of the runs into blocks, in partition order.
    /// Returns no blocks only at the end. A good target is 256 KiB to 1 MiB.
    pub fn next(&mut self, run_bytes_target: usize) -> Result<Vec<Block>, MergeError> {
        todo!()
    }
}

/// A block that a receiver has stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredBlock<H> {
    pub side: Side,
    pub content: Content,
    pub partition: u32,
    pub rows: u32,
    /// Whatever the receiver needs to find the block's bytes.
    pub handle: H,
}

/// The input of one join.
#[derive(Clone, Debug)]
pub struct Intake<H> {
    /// In any order.
    pub blocks: Vec<StoredBlock<H>>,
    /// The sides whose stand-alone rows belong in this segment; see `Extent::owns`.
    pub owns: Sides<bool>,
    pub result_rows_max: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Joined {
    pub facts: FileFacts,
    pub sums: ChunkSums,
    /// Every row of the [`Content::Rows`] blocks, once, whether or not its side is owned.
    pub intake: Sides<Tally>,
}

#[derive(Debug, thiserror::Error)]
pub enum JoinError {
    #[error("cannot read a stored block: {0}")]
    Read(io::Error),
    #[error("a {side} block of partition {partition} is corrupt")]
    Corrupt { side: Side, partition: u32 },
    /// The output's own error, unchanged.
    #[error("cannot write the segment: {0}")]
    Write(io::Error),
    #[error("the result cannot be written as Parquet: {0}")]
    Unwritable(String),
    #[error("the segment would have about {rows_estimate} rows, which is too many")]
    TooLarge { rows_estimate: u64 },
    #[error("the join was cancelled")]
    Cancelled,
}

/// Joins stored blocks, partition by partition, and writes one Parquet file to `out`.
///
/// A block is read more than once if its partition does not fit in the allowance.
pub fn join<H>(
    shape: &Shape,
    intake: Intake<H>,
    read: impl FnMut(&H) -> io::Result<Bytes>,
    allowance: Allowance<'_>,
    out: impl Write + Send,
) -> Result<Joined, JoinError> {
    todo!()
}
