//! The block, which is the shuffle's format on the network: some rows of one partition of one side,
//! stored column by column.
//!
//! A block has one of two levels, which its first byte tells apart. A [`light`] one holds pieces as
//! runs do, and costs little more than a copy. A [`dense`] one is entropy-coded for slow links, and
//! takes about a quarter fewer bytes, or half as many if it has much text. Both end with the xxh3 of
//! their other bytes, seeded by the block's side, content and partition.
//!
//! The decoder trusts nothing. It returns `None` for bad bytes, and allocates no more than a few
//! times the level's limit, or for a dense block of one row what its bytes can decompress to.

mod codes;
mod dense;
pub(crate) mod floats;
pub(crate) mod light;
mod numbers;
mod pattern;
mod strings;
#[cfg(test)]
mod tests;

use lazyjoin_model::Side;
use serde::{Deserialize, Serialize};

use crate::column::{Batch, VisitRows};
use crate::piece::Unpacker;
use crate::xxh3::xxh3_64_with_seed;
pub(crate) use dense::Encoder;

/// The most that the rows of a dense block take in memory, unless it has only one.
pub(crate) const BLOCK_BYTES_MAX: usize = 512 << 10;
/// The most that a receiver may allow for the rows of a light block.
pub(crate) const LIGHT_BYTES_MAX: usize = 2 << 20;

/// Which columns a block holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Content {
    /// Every column that the side ships.
    Rows,
    /// Only the key columns. An outer, semi or anti join uses them to learn which rows of the other
    /// side have a match. They make no result rows, and are in no row checksum.
    Keys,
}

/// Some rows of one partition of one side, compressed and checksummed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub partition: u32,
    pub rows: u32,
    pub bytes: Vec<u8>,
}

/// Which rows a block holds. This is not stored in the block, but it seeds the checksum, so a block
/// that is mistaken for another fails to decode.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Subject {
    pub side: Side,
    pub content: Content,
    pub partition: u32,
}

impl Subject {
    fn checksum(self, bytes: &[u8]) -> [u8; 8] {
        let seed = u64::from(self.partition) << 2 | (self.side as u64) << 1 | self.content as u64;
        xxh3_64_with_seed(bytes, seed).to_le_bytes()
    }
}

/// Decodes blocks of both levels. It is reused because it holds buffers and a zstd context.
#[derive(Default)]
pub(crate) struct Decoder {
    zstd: zstd::bulk::Decompressor<'static>,
    unpacker: Unpacker,
}

impl Decoder {
    /// Appends a block's rows to `out`, and returns how many there were. After a failure, `out` is
    /// unusable.
    pub fn decode(&mut self, subject: Subject, bytes: &[u8], out: &mut Batch) -> Option<usize> {
        self.decode_visiting(subject, bytes, out, &mut |_, _| ())
    }

    /// The same, but `visit` sees all the rows, and so perhaps some of a block that then fails.
    pub fn decode_visiting(
        &mut self,
        subject: Subject,
        bytes: &[u8],
        out: &mut Batch,
        visit: VisitRows<'_>,
    ) -> Option<usize> {
        let ((body, stated), start) = (bytes.split_last_chunk()?, out.rows());
        match Some(body).filter(|body| subject.checksum(body) == *stated)? {
            [light::MARK, ..] => light::read(body, &mut self.unpacker, out, visit),
            _ => dense::read(body, &mut self.zstd, out).inspect(|it| visit(out, start..start + it)),
        }
    }
}
