//! Writes a zstd frame (RFC 8878) from matches that the caller has found.
//!
//! ```text
//! frame   header  block ...
//! block   header  its content as it is, or:  literals  sequences
//! ```
//!
//! The library can do this too, but takes three times as long for each match, and then most of a
//! page's time. journal/receiver-cpu.md has the measurements.

mod fse;
mod literals;
mod sequences;
mod stream;

use zstd::zstd_safe::MAGICNUMBER;

use sequences::Sequences;
use stream::BlockBuffer;

/// The most content of a block. It is under the format's limit, so that every length fits in 17 bits.
pub const BLOCK_BYTES_MAX: usize = 120 << 10;
pub const MATCH_BYTES_MIN: usize = 3;
/// No match may reach further back.
pub const WINDOW_BYTES_MAX: usize = 1 << 20;

const RAW: usize = 0;
const COMPRESSED: usize = 2;
const BLOCK_HEADER_BYTES: usize = 3;

/// Says that once so many of its block's literals have been copied, some earlier bytes come again.
#[derive(Clone, Copy, Debug)]
pub struct Match(u64);

impl Match {
    /// Stands before the first match of a block.
    pub const NONE: Match = Match(0);

    #[inline(always)]
    pub fn new(offset: u32, length: u32) -> Match {
        Match(u64::from(offset) << 40 | u64::from(length) << 20)
    }

    #[inline(always)]
    pub fn after(self, literals: usize) -> Match {
        Match(self.0 + literals as u64)
    }

    #[inline(always)]
    pub fn literals_end(self) -> u32 {
        self.0 as u32 & 0xf_ffff
    }

    #[inline(always)]
    pub fn length(self) -> u32 {
        (self.0 >> 20) as u32 & 0xf_ffff
    }

    #[inline(always)]
    fn offset(self) -> u32 {
        (self.0 >> 40) as u32
    }
}

/// The memory in which blocks are encoded, which serves one frame after another.
#[derive(Default)]
pub struct EntropyCoder {
    block: BlockBuffer,
    sequences: Sequences,
}

pub struct FrameWriter {
    bytes: Vec<u8>,
    /// The content that no block has yet.
    lacking_bytes: usize,
}

impl FrameWriter {
    /// For so much content, whose matches reach back less than `window_bytes`. That is a power of two, and
    /// at least a block. Returns `None` for no content, or for 4 GiB.
    pub fn new(content_bytes: usize, window_bytes: usize) -> Option<FrameWriter> {
        const HAS_SIZE: u8 = 2 << 6;
        const IS_ONE_SEGMENT: u8 = 1 << 5;
        assert!((BLOCK_BYTES_MAX..=WINDOW_BYTES_MAX).contains(&window_bytes));
        let size = u32::try_from(content_bytes).ok().filter(|&size| size > 0)?;
        let mut bytes = Vec::with_capacity(content_bytes + content_bytes / 1024 + 64);
        bytes.extend(MAGICNUMBER.to_le_bytes());
        match content_bytes <= window_bytes {
            true => bytes.push(HAS_SIZE | IS_ONE_SEGMENT),
            false => bytes.extend([HAS_SIZE, (window_bytes.ilog2() as u8 - 10) << 3]),
        }
        bytes.extend(size.to_le_bytes());
        Some(FrameWriter { bytes, lacking_bytes: content_bytes })
    }

    pub fn push_raw(&mut self, content: &[u8]) {
        content.chunks(BLOCK_BYTES_MAX).for_each(|it| self.push_block(RAW, it, it.len()));
    }

    /// Adds blocks that have no matches.
    pub fn push_literals(&mut self, content: &[u8], coder: &mut EntropyCoder) {
        for content in content.chunks(BLOCK_BYTES_MAX) {
            if self.push_matches(content, &[Match::NONE], coder).is_none() {
                self.push_raw(content);
            }
        }
    }

    /// Adds one block, unless it would not shrink. `matches` begins with [`Match::NONE`].
    pub fn push_matches(
        &mut self,
        literals: &[u8],
        matches: &[Match],
        EntropyCoder { block, sequences }: &mut EntropyCoder,
    ) -> Option<()> {
        let matched = matches.iter().fold(0, |bytes, it| bytes + it.length());
        let content_bytes = literals.len() + matched as usize;
        assert!(content_bytes <= BLOCK_BYTES_MAX, "a block is too long");
        block.len = 0;
        literals::write(literals, &mut sequences.tables[0], block);
        sequences.write(matches, block)?;
        self.push_block(COMPRESSED, block.shorter_than(content_bytes)?, content_bytes);
        Some(())
    }

    fn push_block(&mut self, kind: usize, body: &[u8], content_bytes: usize) {
        self.lacking_bytes -= content_bytes;
        let header = body.len() << 3 | kind << 1 | usize::from(self.lacking_bytes == 0);
        self.bytes.extend_from_slice(&header.to_le_bytes()[..BLOCK_HEADER_BYTES]);
        self.bytes.extend_from_slice(body);
    }

    pub fn finish(self) -> Vec<u8> {
        assert_eq!(self.lacking_bytes, 0, "the blocks of a frame do not add up");
        self.bytes
    }
}
