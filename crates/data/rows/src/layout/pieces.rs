//! The pieces that a task writes for a layout, and the form of those that are made of blocks.
//!
//! ```text
//! piece of blocks   ( length of the block: 4 bytes, little-endian   block )*
//! ```

use std::io::{self, Write};
use std::ops::Range;

use lazyjoin_model::{Checksum, ColumnStats, MIB, PartitionTuple, Side};

use crate::JoinError;
use crate::block::{BLOCK_BYTES_MAX, Content, Decoder, Encoder, Subject};
use crate::column::{Batch, Kind};

/// A file below this size is worth merging with others.
pub const SMALL_FILE_BYTES: u64 = 32 * MIB;
pub(super) const LENGTH_BYTES: usize = 4;

/// Blocks of result rows belong to no side or partition of the shuffle.
const SUBJECT: Subject = Subject { side: Side::Left, content: Content::Rows, partition: 0 };

/// The rows that one task has for one partition value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    pub partition: PartitionTuple,
    pub rows: u64,
    /// Where it lies in the task's output, and the checksum of those bytes.
    pub range: Range<u64>,
    pub checksum: Checksum,
    pub format: PieceFormat,
    /// Present if the piece is a file that may be published as it is. That is so if it is not small,
    /// or has most of its task's rows.
    pub columns: Option<Vec<ColumnStats>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum PieceFormat {
    Parquet,
    Blocks,
}

/// A temporary file, which is appended to and can be read at any offset.
pub trait Scratch: Write {
    fn read_range(&self, range: Range<u64>) -> io::Result<Vec<u8>>;
}

/// Gives an empty [`Scratch`]. Most are never written to, so the file should be made only then.
pub type NewScratch<'a> = &'a dyn Fn() -> Box<dyn Scratch>;

/// For callers that have no bound on their memory.
pub fn scratch_in_memory() -> Box<dyn Scratch> {
    Box::new(Vec::new())
}

impl Scratch for Vec<u8> {
    fn read_range(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        Ok(self[range.start as usize..range.end as usize].to_vec())
    }
}

/// Collects rows into blocks that are as large as a block may be.
pub(super) struct BlockBuilder {
    encoder: Encoder,
    batch: Batch,
    bytes: usize,
}

impl BlockBuilder {
    pub fn new(kinds: &[Kind]) -> BlockBuilder {
        BlockBuilder { encoder: Encoder::default(), batch: Batch::new(kinds), bytes: 0 }
    }

    /// Adds rows, and passes on each block that they fill.
    pub fn push(
        &mut self,
        source: &Batch,
        rows: &[u32],
        emit: &mut dyn FnMut(&[u8]) -> Result<(), JoinError>,
    ) -> Result<(), JoinError> {
        for row in rows.iter().map(|&row| row as usize) {
            let row_bytes = source.row_bytes(row);
            if self.bytes + row_bytes > BLOCK_BYTES_MAX {
                self.flush(emit)?;
            }
            let columns = self.batch.columns.iter_mut().zip(&source.columns);
            columns.for_each(|(ours, theirs)| ours.push_from(theirs, row));
            self.bytes += row_bytes;
        }
        Ok(())
    }

    pub fn flush(
        &mut self,
        emit: &mut dyn FnMut(&[u8]) -> Result<(), JoinError>,
    ) -> Result<(), JoinError> {
        let rows @ 1.. = self.batch.rows() else { return Ok(()) };
        let block = self.encoder.encode(SUBJECT, &self.batch, rows);
        self.batch.advance(rows, BLOCK_BYTES_MAX / self.batch.columns.len());
        self.bytes = 0;
        emit(&block.bytes)
    }
}

pub(super) fn decode_block(
    decoder: &mut Decoder,
    bytes: &[u8],
    kinds: &[Kind],
) -> Result<Batch, JoinError> {
    let mut batch = Batch::new(kinds);
    decoder.decode(SUBJECT, bytes, &mut batch).map(|_| batch).ok_or_else(damaged)
}

pub(crate) fn damaged() -> JoinError {
    JoinError::Read(io::Error::new(io::ErrorKind::InvalidData, "scratch is corrupt"))
}
