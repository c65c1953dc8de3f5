//! To a worker's data port, from another worker or a client.
//!
//! A connection carries one [`DataRequest`] at a time, and may then be reused. Most answers are a
//! stream of [`Piece`]s, which [`Piece::End`] closes. A reader or a client is served only an
//! [`Access`](crate::session::Access) that the leader allows.

use std::ops::Range;

use bytes::Bytes;
use lazyjoin_model::{
    Address, BlockLevel, FileStats, JobId, Location, RowChecksum, SegmentId, Side, Sides, Span,
};
use serde::{Deserialize, Serialize};

use crate::Fault;
use crate::recovery::Inspection;

/// The most bytes in one [`Piece::Bytes`].
pub const PIECE_BYTES_MAX: usize = 64 << 10;
/// The most ranges in one [`DataRequest::Chunk`].
pub const CHUNK_RANGES_MAX: usize = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DataRequest {
    /// Answered by any number of blocks, each a [`Piece::Block`] and then its bytes, and an end.
    Pull(Pull),
    /// Answered by the file's bytes and an end. The reader checks them against `stats` itself. No
    /// more is sent than `credit_bytes` and the [`CreditGrant`]s that follow. A grant may still be
    /// in flight when the answer ends with a fault, so the connection must then be discarded.
    Read { location: Location, stats: FileStats, credit_bytes: u64 },
    /// Followed by the file's bytes and an end from the client. Answered by an end once the file
    /// has the checksum in `stats` and is synced.
    Write { segment: SegmentId, stats: FileStats },
    /// Answered by the hash of each chunk of the file, as bytes, and an end. A worker that must
    /// first read the whole file sends empty pieces meanwhile, to show that it is alive.
    ChunkChecksums { location: Location, stats: FileStats },
    /// Answered by the bytes of one chunk and an end. The reader checks them against the chunk's
    /// hash.
    ///
    /// With `ranges`, which are ascending positions in the file, only those parts of the chunk are
    /// sent. Two little-endian hashes of 8 bytes follow them: that of the whole chunk as the worker
    /// read it, and that of the bytes that it sent.
    Chunk { location: Location, stats: FileStats, index: u64, ranges: Vec<Range<u64>> },
    /// Answered by these bytes of the file, unchecked, and an end.
    ReadRange { location: Location, stats: FileStats, start: u64, bytes: u32 },
    /// Only for the nodes' keys. Answered by one [`Inspected`](crate::recovery::Inspected), and no
    /// end.
    Inspect(Inspection),
    /// Only for the nodes' keys. Answered by a split's keys for its job's sieve, as bytes, and an end.
    /// Empty pieces come meanwhile. A worker that is not asked as a holder asks the holders.
    SieveKeys { job: JobId, split: u32, is_holder: bool },
    /// Only for the nodes' keys. Answered by one optional [`S3Endpoint`], and no end.
    S3Endpoint,
    /// Only for the nodes' keys. Answered by the bytes that the worker offers under this number, if any, and an end.
    Posted(u64),
    /// Only for the nodes' keys. As `Read`, but the answer may have [`Piece::Packed`].
    ReadPacked { segment: SegmentId, stats: FileStats, credit_bytes: u64 },
}

/// Where a worker serves the tables over S3.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct S3Endpoint {
    pub address: Address,
    /// Tells apart the authorities from which credentials and certificates are derived.
    pub authority: u64,
}

/// Flow control for a read: lets the sender send this many more bytes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CreditGrant(pub u64);

/// Asks for the blocks of some cells. The answer counts only when it is whole, and then it also
/// states that any cell without a block is empty.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pull {
    pub job: JobId,
    pub partitions: Span,
    /// The splits whose whole rows are wanted.
    pub rows: Sides<Vec<u32>>,
    /// The splits whose keys alone are wanted.
    pub keys: Sides<Vec<u32>>,
    /// A Bloom filter. Rows of this side are not wanted if it rules out their keys.
    pub filter: Option<(Side, Bytes)>,
    pub level: BlockLevel,
}

impl Pull {
    pub fn wants_keys(&self) -> bool {
        !self.keys.left.is_empty() || !self.keys.right.is_empty()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Piece {
    /// Announces a block, whose `bytes` follow in [`Piece::Bytes`].
    Block {
        side: Side,
        keys_only: bool,
        partition: u32,
        rows: u32,
        bytes: u32,
    },
    Bytes(Bytes),
    End(Result<(), Fault>),
    /// The rows that a pull's filter ruled out. The receiver adds them to its input checksums, so
    /// that these still match the scans'. They count only if the filter that the sender applied has
    /// the digest of the one that was sent.
    Dropped {
        rows: RowChecksum,
        filter_digest: u64,
    },
    /// The number of rows in all of the answer's keys-only blocks, which no row checksum covers. It
    /// follows those blocks, and is sent only if the pull wants keys.
    KeyRows(u64),
    /// The next `bytes` of blocks were all ready so long after the sender got the pull. The receiver
    /// times them to measure the link.
    Train {
        bytes: u64,
        ready_after_micros: u32,
    },
    /// The next `bytes` are a packed page, which stands for so many more bytes of the file. Those that are
    /// saved use up credit too.
    Packed {
        bytes: u32,
        saved_bytes: u32,
    },
}

/// Nearly all of a join's traffic is [`Piece::Bytes`], whose contents serde would copy at both ends.
impl Piece {
    const BYTES_VARIANT: u32 = 1;

    /// What precedes the contents in the frame of a [`Piece::Bytes`] of this length.
    pub fn bytes_header(length: usize) -> Vec<u8> {
        postcard::to_extend(&(Self::BYTES_VARIANT, length), Vec::new()).expect("they are numbers")
    }

    pub fn decode(frame: &Bytes) -> postcard::Result<Piece> {
        if let Ok(((Self::BYTES_VARIANT, bytes), [])) = postcard::take_from_bytes(frame) {
            return Ok(Piece::Bytes(frame.slice_ref(bytes)));
        }
        match postcard::take_from_bytes(frame)? {
            (piece, []) => Ok(piece),
            _ => Err(postcard::Error::DeserializeBadEncoding),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_that_are_not_copied_have_the_same_frames() {
        for length in [0, 1, 127, 128, PIECE_BYTES_MAX] {
            let piece = Piece::Bytes(vec![7; length].into());
            let frame = [Piece::bytes_header(length), vec![7; length]].concat();
            assert_eq!(frame, postcard::to_extend(&piece, Vec::new()).unwrap());
            assert!(Piece::decode(&[&frame[..], &[0]].concat().into()).is_err());
            assert_eq!(Piece::decode(&frame.into()), Ok(piece));
        }
    }
}
