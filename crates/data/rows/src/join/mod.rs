//! The receiver's side of the shuffle: joins stored blocks into one Parquet file, one partition at
//! a time, in bounded memory.
//!
//! ```text
//! blocks --Blocks--> batches --Joiner--> row numbers --Emitter--> SegmentWriter --> file
//!       decodes and          builds a hash table       batches the
//!       checksums            and probes it             result's rows
//! ```

mod blocks;
mod build_keys;
mod candidates;
mod conditional;
mod emit;
mod flags;
mod groups;
mod joiner;
mod pruning;
mod reduced;
mod reproducible;
mod unique;
mod writer;

use std::io::{self, Write};

use bytes::Bytes;
use lazyjoin_model::{BlockLevel, FileStats, RowChecksum, Side, Sides, StageKind};

use crate::block::{BLOCK_BYTES_MAX, LIGHT_BYTES_MAX, Subject};
use crate::layout::LayoutWriter;
use crate::output::{EncodingCache, SegmentWriter};
use crate::oversized::{OversizedScope, SCANS_AND_JOINS};
use crate::refresh::{write_lists, write_tally, write_vectors};
use crate::steps::{self, Pipeline};
use crate::{
    ChunkSums, Content, ExecContext, NewScratch, PackablePage, Piece, ResolvedJoin, ResolvedLayout,
};
pub(crate) use blocks::Blocks;
pub(crate) use build_keys::{BuildKeys, NO_MATCH};
pub(crate) use groups::Groups;
use joiner::Joiner;
pub(crate) use unique::UniqueCheck;
pub(crate) use writer::{Finished, ResultWriter};

/// The part of the budget that is set aside for zstd's contexts, and for the one block by which
/// each side may exceed its share.
const RESERVED_BYTES: usize = 3200 << 10;

/// The most that the Parquet writer is given. Larger row groups would not compress better.
const WRITER_BYTES_MAX: usize = 192 << 20;

/// Keeps the offsets of strings within 32 bits.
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

    /// How many rows there are in the [`Content::Keys`] blocks among `blocks`.
    pub fn key_rows(blocks: &[StoredBlock<H>]) -> u64 {
        let keys = blocks.iter().filter(|block| block.content == Content::Keys);
        keys.map(|block| u64::from(block.rows)).sum()
    }
}

/// Gives access to the bytes of a stored block, whether they are in memory or on disk.
pub trait BlockHandle {
    /// The block's encoded size.
    fn bytes(&self) -> u64;
    fn read(&self) -> io::Result<Bytes>;

    /// Whether [`crate::index`] has made the block. A join then takes only the rows that may match, so it
    /// must not be one that emits that side's rows alone.
    fn is_indexed(&self) -> bool {
        false
    }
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
pub struct JoinInput<H> {
    /// In any order.
    pub blocks: Vec<StoredBlock<H>>,
    /// The sides whose stand-alone rows belong in this segment. Those are the result rows that are
    /// not pairs: the unmatched rows of an outer or anti join, and the matched rows of a semi join.
    /// See `Extent::owns`.
    pub owns: Sides<bool>,
    /// The most pairs that the segment may have. Stand-alone rows do not count.
    pub result_rows_max: u64,
    /// Whether the file should be the same, byte for byte, as that of any other join of these rows
    /// in as much memory. That takes more time, and can fail for a partition that far exceeds it.
    pub is_reproducible: bool,
    /// Whether the result may be a few percent larger, to save time. A reproducible join ignores it.
    pub is_link_fast: bool,
}

/// The description of a segment that has been written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Joined {
    pub stats: FileStats,
    pub sums: ChunkSums,
    /// What [`join_in_layout`] has written. Each piece has its own checksum, in place of `sums`.
    pub pieces: Vec<Piece>,
    /// Of the one file, in their order there.
    pub packable: Vec<PackablePage>,
    /// The checksum of every row of the [`Content::Rows`] blocks, whether or not its side is owned.
    /// The leader compares it with what the scans shipped.
    pub input_checksums: Sides<RowChecksum>,
    /// How many of those rows match a key in the other side's blocks. It is `None` for a side that
    /// could be counted only by an extra pass, because some partition did not fit in memory.
    pub matched_rows: Sides<Option<u64>>,
    /// In a refresh's join, the segment's rows and the sum of their classes.
    pub classes: RowChecksum,
}

#[derive(Debug, thiserror::Error)]
pub enum JoinError {
    #[error("cannot read a stored block: {0}")]
    Read(io::Error),
    #[error("a {side} block of partition {partition} is corrupt")]
    Corrupt { side: Side, partition: u32 },
    #[error("the task's Bloom filter rules out one of the task's own keys")]
    WrongFilter,
    /// The output's own error, unchanged.
    #[error("cannot write the segment: {0}")]
    Write(io::Error),
    #[error("the result cannot be written as Parquet: {0}")]
    Unwritable(String),
    /// A row does not fit the table that the result is written into.
    #[error("{0}")]
    Unfit(String),
    #[error("the segment would have about {rows_estimate} rows, which is too many")]
    TooLarge { rows_estimate: u64 },
    #[error("the {side} table has the key ({key}) more than once, which --validate forbids")]
    RepeatedKey { side: Side, key: String },
    /// No fault: it unwinds the work on a partition, and does not leave the join.
    #[error("a LIMIT has its rows")]
    HasEnough,
    #[error("the join was cancelled")]
    Cancelled,
}

/// Joins stored blocks, partition by partition, and writes one Parquet file to `out`.
///
/// A block is read more than once if its partition does not fit in the memory budget.
pub fn join<H: BlockHandle>(
    resolved: &ResolvedJoin,
    input: JoinInput<H>,
    context: ExecContext<'_>,
    mut out: impl Write + Send,
    new_scratch: NewScratch<'_>,
) -> Result<Joined, JoinError> {
    let _oversized = open_scope(resolved, context);
    let (kind, owns) = (resolved.stage().map(|stage| stage.kind), input.owns);
    if kind == Some(StageKind::Strike) {
        return sum_up(resolved, input, context, |blocks| write_vectors(blocks, owns, &mut out));
    }
    if kind == Some(StageKind::Lists) {
        let bytes = shares(context.memory_bytes).1;
        return sum_up(resolved, input, context, |it| write_lists(it, owns, bytes, &mut out));
    }
    let (task, context) = (context, without_steps(resolved, context));
    let (mut format, own_cache) = (resolved.file_format(), EncodingCache::default());
    // The shared cache holds whatever this worker happens to have written before.
    if input.is_reproducible {
        format.encoding_cache = &own_cache;
    }
    let mut writer =
        SegmentWriter::new(format, shares(context.memory_bytes).0, &mut out, new_scratch)?;
    if let Some(kind) = kind.filter(|it| !matches!(it, StageKind::Join(_))) {
        let (bytes, mut classes) = (shares(context.memory_bytes).1, RowChecksum::default());
        let write = |it: &mut Blocks| write_tally(kind, it, owns, bytes, writer, &mut classes);
        return sum_up(resolved, input, context, write).map(|it| Joined { classes, ..it });
    }
    if let Some(check) = resolved.unique() {
        return sum_up(resolved, input, context, |blocks| {
            check.run(blocks, shares(context.memory_bytes).1)?;
            writer.finish_file().map(|(file, _)| (file.stats, file.sums))
        });
    }
    writer.set_keys(resolved.result_keys());
    let writer = ResultWriter::Segment(writer.into());
    let writer = Pipeline::before(writer, resolved, task, new_scratch)?;
    join_into(resolved, input, context, writer, new_scratch)
}

/// As [`join`], but writes one piece for each partition of `layout` to `out`, one after another.
/// The number beside the layout is the task's block of [`lazyjoin_model::Identity`] values.
pub fn join_in_layout<H: BlockHandle>(
    resolved: &ResolvedJoin,
    layout: (&ResolvedLayout, u32),
    input: JoinInput<H>,
    context: ExecContext<'_>,
    out: &mut dyn Write,
    new_scratch: NewScratch<'_>,
) -> Result<Joined, JoinError> {
    let _oversized = open_scope(resolved, context);
    let (task, context) = (context, without_steps(resolved, context));
    let writer_bytes = shares(context.memory_bytes).0;
    let result = (resolved.result(), resolved.result_keys());
    let writer = LayoutWriter::new(layout, result, writer_bytes, context, out, new_scratch)?;
    let writer = ResultWriter::Layout(writer.into());
    let writer = Pipeline::before(writer, resolved, task, new_scratch)?;
    join_into(resolved, input, context, writer, new_scratch)
}

/// What is left of a task's memory for the join itself.
fn without_steps<'a>(resolved: &ResolvedJoin, task: ExecContext<'a>) -> ExecContext<'a> {
    let memory_bytes = task.memory_bytes - steps::memory_bytes(resolved, task.memory_bytes);
    ExecContext { memory_bytes, ..task }
}

fn open_scope(resolved: &ResolvedJoin, context: ExecContext<'_>) -> OversizedScope {
    let scope = OversizedScope::open(&SCANS_AND_JOINS, context.memory_bytes).excluding_merges();
    crate::oversized::hold_columns(resolved.result_leaves().len() * crate::oversized::COLUMN_BYTES);
    scope
}

fn join_into<'w, H: BlockHandle>(
    resolved: &ResolvedJoin,
    input: JoinInput<H>,
    context: ExecContext<'_>,
    mut writer: ResultWriter<'w>,
    new_scratch: NewScratch<'w>,
) -> Result<Joined, JoinError> {
    let JoinInput { blocks, owns, result_rows_max, is_reproducible, is_link_fast } = input;
    if is_link_fast && !is_reproducible {
        writer.expect_fast_link();
    }
    let (_, rows_bytes) = shares(context.memory_bytes);
    with_blocks(resolved, blocks, context, |blocks| {
        Joiner::new(blocks, writer, new_scratch, rows_bytes, result_rows_max, is_reproducible)
            .run(owns)
    })
}

/// For a stage whose tasks `write` something else than a join.
fn sum_up<H: BlockHandle>(
    resolved: &ResolvedJoin,
    input: JoinInput<H>,
    context: ExecContext<'_>,
    write: impl FnOnce(&mut Blocks<'_>) -> Result<(FileStats, ChunkSums), JoinError>,
) -> Result<Joined, JoinError> {
    with_blocks(resolved, input.blocks, context, |mut blocks| {
        let ((stats, sums), (pieces, packable, matched_rows, classes)) =
            (write(&mut blocks)?, Default::default());
        let input_checksums = blocks.input_checksums;
        Ok(Joined { stats, sums, pieces, packable, input_checksums, matched_rows, classes })
    })
}

fn with_blocks<H: BlockHandle, T>(
    resolved: &ResolvedJoin,
    mut stored: Vec<StoredBlock<H>>,
    context: ExecContext<'_>,
    work: impl FnOnce(Blocks<'_>) -> T,
) -> T {
    stored.sort_by_key(|block| (block.partition, block.side, block.content));
    let listed = stored.iter().map(|it| (it.subject(), it.rows, it.handle.is_indexed()));
    let mut read = |index: usize| {
        crate::oversized::admit_merges();
        crate::oversized::load(stored[index].handle.bytes() as usize);
        stored[index].handle.read()
    };
    work(Blocks::new(resolved, listed, &mut read, context))
}

/// The decoded size up to which a partition is joined in one piece. A larger one comes out in several
/// pieces, each of which repeats the smaller side's values, so its result is larger.
pub fn partition_bytes_max(memory_bytes: usize) -> usize {
    shares(memory_bytes).1 / 8 * 7
}

/// The light blocks that a join has room for in so much memory. Larger ones repeat their
/// dictionaries less often.
pub fn light_level(memory_bytes: usize) -> BlockLevel {
    BlockLevel::Light { decoded_bytes_max: block_bytes_max(memory_bytes) as u32 }
}

fn block_bytes_max(memory_bytes: usize) -> usize {
    (memory_bytes / 32).clamp(BLOCK_BYTES_MAX, LIGHT_BYTES_MAX)
}

/// Divides a budget into the Parquet writer's share and the share for decoded rows.
fn shares(memory_bytes: usize) -> (usize, usize) {
    let reserved_bytes = RESERVED_BYTES + 2 * (block_bytes_max(memory_bytes) - BLOCK_BYTES_MAX);
    let usable_bytes = memory_bytes.saturating_sub(reserved_bytes).max(memory_bytes / 4);
    let writer_bytes = (usable_bytes / 2).min(WRITER_BYTES_MAX);
    (writer_bytes, (usable_bytes - writer_bytes).min(ROWS_BYTES_MAX))
}
