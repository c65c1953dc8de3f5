//! Joins stored blocks into one Parquet file, a partition at a time, in bounded memory.

mod blocks;
mod emit;
mod groups;
mod held;
mod sweep;

use std::io::{self, Write};

use bytes::Bytes;
use lazyjoin_model::{FileFacts, Side, Sides, Tally};

use crate::block::Subject;
use crate::output::SegmentWriter;
use crate::overdraft::{Account, SCANS_AND_JOINS};
use crate::{Allowance, ChunkSums, Content, Shape};
use blocks::Blocks;
use sweep::Joiner;

/// For zstd's contexts, and for the block by which each side may overshoot its share.
const RESERVED_BYTES: usize = 3200 << 10;

/// Row groups beyond this gain nothing.
const WRITER_BYTES_MAX: usize = 192 << 20;

/// Keeps the places of strings within 32 bits.
const ROWS_BYTES_MAX: usize = 2 << 30;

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

impl<H> StoredBlock<H> {
    pub(crate) fn subject(&self) -> Subject {
        Subject { side: self.side, content: self.content, partition: self.partition }
    }

    /// The rows of those that have only keys.
    pub fn key_rows(blocks: &[StoredBlock<H>]) -> u64 {
        let keys = blocks.iter().filter(|block| block.content == Content::Keys);
        keys.map(|block| u64::from(block.rows)).sum()
    }
}

/// Finds the bytes of a stored block.
pub trait BlockHandle {
    fn bytes(&self) -> u64;
    fn read(&self) -> io::Result<Bytes>;
}

impl BlockHandle for Bytes {
    fn bytes(&self) -> u64 {
        self.len() as u64
    }

    fn read(&self) -> io::Result<Bytes> {
        Ok(self.clone())
    }
}

/// The input of one join.
#[derive(Clone, Debug)]
pub struct Intake<H> {
    /// In any order.
    pub blocks: Vec<StoredBlock<H>>,
    /// The sides whose stand-alone rows belong in this segment; see `Extent::owns`.
    pub owns: Sides<bool>,
    /// The most pairs that the segment may have. Stand-alone rows do not count.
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
pub fn join<H: BlockHandle>(
    shape: &Shape,
    intake: Intake<H>,
    allowance: Allowance<'_>,
    mut out: impl Write + Send,
) -> Result<Joined, JoinError> {
    let Intake { blocks: mut stored, owns, result_rows_max } = intake;
    let _account = Account::open(&SCANS_AND_JOINS, allowance.memory_bytes);
    stored.sort_by_key(|block| (block.partition, block.side, block.content));
    let listed = stored.iter().map(|it| (it.subject(), it.rows));
    let mut read = |index: usize| {
        crate::overdraft::load(stored[index].handle.bytes() as usize);
        stored[index].handle.read()
    };
    let blocks = Blocks::new(shape, listed, &mut read, allowance);

    let (writer_bytes, rows_bytes) = shares(allowance.memory_bytes);
    let writer = SegmentWriter::new(shape.result(), shape.habits(), writer_bytes, &mut out)?;
    Joiner::new(shape, blocks, writer, rows_bytes, result_rows_max).run(owns)
}

/// The decoded size up to which a partition is joined in one piece. A larger one comes out in several
/// pieces, each of which repeats the smaller side's values, so its result is larger.
pub fn partition_bytes_max(memory_bytes: usize) -> usize {
    shares(memory_bytes).1 / 8 * 7
}

/// The memory for the writer, and for rows.
fn shares(memory_bytes: usize) -> (usize, usize) {
    let usable_bytes = memory_bytes.saturating_sub(RESERVED_BYTES).max(memory_bytes / 4);
    let writer_bytes = (usable_bytes / 2).min(WRITER_BYTES_MAX);
    (writer_bytes, (usable_bytes - writer_bytes).min(ROWS_BYTES_MAX))
}
