//! Decompresses a page, whole or as a stream, in each of Parquet's codecs.

use std::io::{self, BufRead, ErrorKind, Read};
use std::ops::Range;
use std::rc::Rc;

use parquet::basic::CompressionCodec as Codec;

use super::lz::{Format, LzStream};
use super::page_spill::PageSpill;
use super::range_reader::{RangeReader, unwrap_error};
use super::verified::{PIECE_BYTES, VerifiedFile};
use super::{Result, check_size, corrupt};

/// A stream reads this many of the file's pieces at a time. One that holds a window of megabytes
/// anyway reads more, since its page may be read several times over.
const STREAM_PIECES: u64 = 4;
const WIDE_STREAM_PIECES: u64 = 16;

/// The window of zstd's default level. A window is the recent output that a decompressor must keep.
const WINDOW_BYTES_USUAL: usize = 2 << 20;
/// The largest window of zstd's levels up to 19. Only a page's first frame is inspected, so this
/// much is allowed for later frames.
const WINDOW_BYTES_UNDECLARED_MAX: usize = 8 << 20;
/// The first byte of a stream in an extension of Brotli, whose window can be 1 GiB.
const LARGE_BROTLI_WINDOW: u8 = 0x11;
/// What an open zstd stream takes besides its window.
const STREAM_TABLES_BYTES: usize = 552 << 10;

/// A compressed page: where its bytes are, and how to decompress them.
#[derive(Clone)]
pub struct StoredPage {
    pub file: Rc<VerifiedFile>,
    pub range: Range<u64>,
    pub codec: Codec,
    pub uncompressed_bytes: usize,
    pub page_spill: PageSpill,
    /// The window that a zstd or Brotli stream of this page needs. See [`StoredPage::with_window`].
    pub window_bytes: usize,
}

/// Decompresses whole pages, for all columns of a file.
#[derive(Default)]
pub struct Decompressor {
    /// Made on first use. That asks the processor for its features, which is slow in a virtual machine.
    zstd: Option<zstd::bulk::Decompressor<'static>>,
}

impl StoredPage {
    /// Sets `window_bytes`, from the frame header if the page is large. The writer chose the
    /// window, and it can be gigabytes.
    pub fn with_window(mut self) -> Result<StoredPage> {
        self.window_bytes = WINDOW_BYTES_USUAL;
        let is_wide = matches!(self.codec, Codec::ZSTD | Codec::BROTLI);
        if is_wide && self.uncompressed_bytes > WINDOW_BYTES_USUAL {
            let head =
                self.file.read(self.range.start..self.range.end.min(self.range.start + 6))?;
            let declared = match (self.codec, &head[..]) {
                // A zstd frame header is 4 magic bytes, flags and a window descriptor. With the
                // single-segment flag (0x20), the window is the whole content instead.
                (Codec::ZSTD, &[_, _, _, _, flags, window]) if flags & 0x20 == 0 => {
                    (8 + usize::from(window & 7)) << (7 + (window >> 3))
                }
                // Common Brotli writers use a window of at most 4 MiB, which is small enough to
                // treat as the usual one.
                (Codec::BROTLI, &[first, ..])
                    if first & 1 == 0 || (3..=0xb).contains(&(first & 0xf)) =>
                {
                    0
                }
                (Codec::BROTLI, &[first, ..]) if first != LARGE_BROTLI_WINDOW => 16 << 20,
                _ => self.uncompressed_bytes,
            };
            self.window_bytes = declared.clamp(WINDOW_BYTES_USUAL, self.uncompressed_bytes);
            check_size("the compression window of a page", self.window_bytes)?;
        }
        Ok(self)
    }

    /// The CRC-32 of the compressed bytes, to compare with the one in the page header.
    pub fn crc(&self) -> Result<u32> {
        let (mut input, mut hasher) = (self.range_reader(), crc32fast::Hasher::new());
        while let bytes @ [_, ..] = input.fill_buf().map_err(unwrap_error)? {
            hasher.update(bytes);
            let count = bytes.len();
            input.consume(count);
        }
        Ok(hasher.finalize())
    }

    fn range_reader(&self) -> RangeReader {
        let is_wide = matches!(self.codec, Codec::ZSTD | Codec::BROTLI);
        let pieces = if is_wide { WIDE_STREAM_PIECES } else { STREAM_PIECES };
        RangeReader::new(&self.file, self.range.clone(), pieces)
    }

    fn stream(&self) -> io::Result<Box<dyn Read>> {
        let input = self.range_reader();
        Ok(match self.codec {
            Codec::UNCOMPRESSED => Box::new(input),
            Codec::SNAPPY => Box::new(LzStream::new(Format::Snappy, input)?),
            Codec::LZ4_RAW => Box::new(LzStream::new(Format::Lz4, input)?),
            Codec::GZIP => Box::new(flate2::bufread::MultiGzDecoder::new(input)),
            Codec::BROTLI => Box::new(brotli::Decompressor::new(input, 4096)),
            Codec::ZSTD => {
                let mut decoder = zstd::Decoder::with_buffer(input)?;
                // Only the part of a window that the page fills takes any memory.
                let window_bytes = self.window_bytes.max(WINDOW_BYTES_UNDECLARED_MAX);
                let is_bounded_by_page = self.uncompressed_bytes <= window_bytes;
                let log =
                    if is_bounded_by_page { 31 } else { window_bytes.next_power_of_two().ilog2() };
                decoder.window_log_max(log)?;
                Box::new(decoder)
            }
            Codec::LZ4 | Codec::LZO => return Err(ErrorKind::Unsupported.into()),
        })
    }

    /// Fills `out` with the decompressed bytes from `offset` on, and returns the stream for the
    /// next call. A given `stream` must be at that offset already. Without one, decompression
    /// starts again from the beginning of the page.
    pub fn fetch(
        &self,
        stream: Option<Box<dyn Read>>,
        out: &mut [u8],
        offset: usize,
    ) -> io::Result<Box<dyn Read>> {
        let mut stream = match stream {
            Some(stream) => stream,
            None => {
                let mut stream = self.stream()?;
                io::copy(&mut stream.by_ref().take(offset as u64), &mut io::sink())?;
                stream
            }
        };
        stream.read_exact(out)?;
        // Reading on to the end makes the codec check its own checksum.
        if offset + out.len() == self.uncompressed_bytes && stream.read(&mut [0])? > 0 {
            return Err(ErrorKind::InvalidData.into());
        }
        Ok(stream)
    }

    /// The memory that it takes while it is decompressed whole.
    pub fn loading_bytes(&self) -> usize {
        self.uncompressed_bytes + (self.range.end - self.range.start) as usize
    }

    /// The memory that an open stream of this page takes.
    pub fn stream_bytes(&self) -> usize {
        match self.codec {
            Codec::ZSTD | Codec::BROTLI => {
                let input_bytes = ((WIDE_STREAM_PIECES - STREAM_PIECES) * PIECE_BYTES) as usize;
                input_bytes
                    + (self.window_bytes + STREAM_TABLES_BYTES)
                        .min(self.uncompressed_bytes + (320 << 10))
            }
            _ => LzStream::MEMORY_BYTES + (48 << 10),
        }
    }
}

impl Decompressor {
    pub const MEMORY_BYTES: usize = 256 << 10;

    /// Decompresses a whole page into memory.
    pub fn whole(&mut self, stored: &StoredPage) -> Result<Vec<u8>> {
        let size = stored.uncompressed_bytes;
        let stored_bytes =
            stored.range.end.min(stored.file.len()).saturating_sub(stored.range.start);
        let is_copied = stored.codec != Codec::UNCOMPRESSED;
        check_size("a page", size * usize::from(is_copied) + stored_bytes as usize)?;
        let input = || stored.file.read(stored.range.clone());
        let bytes = match stored.codec {
            _ if size == 0 => Vec::new(),
            Codec::UNCOMPRESSED => input()?,
            Codec::ZSTD => {
                let mut bytes = Vec::with_capacity(size);
                self.zstd
                    .get_or_insert_default()
                    .decompress_to_buffer(&input()?, &mut bytes)
                    .map_err(unwrap_error)?;
                bytes
            }
            Codec::SNAPPY => {
                let mut bytes = vec![0; size];
                let done = snap::raw::Decoder::new().decompress(&input()?, &mut bytes);
                bytes.truncate(done.map_err(corrupt)?);
                bytes
            }
            Codec::LZ4_RAW => lz4_flex::block::decompress(&input()?, size).map_err(corrupt)?,
            Codec::LZ4 => legacy_lz4(&input()?, size).ok_or_else(|| corrupt("a bad LZ4 page"))?,
            Codec::LZO => return Err(corrupt("it uses LZO; write it with another codec")),
            Codec::GZIP | Codec::BROTLI => {
                let mut bytes = Vec::with_capacity(size);
                let stream = stored.stream().map_err(unwrap_error)?;
                stream.take(size as u64 + 1).read_to_end(&mut bytes).map_err(unwrap_error)?;
                bytes
            }
        };
        if bytes.len() == size { Ok(bytes) } else { Err(corrupt("a page has the wrong size")) }
    }
}

/// Parquet's deprecated `LZ4` codec. Writers have used it for Hadoop's framing, for LZ4's own frame
/// format and for raw blocks, so all three are tried.
fn legacy_lz4(input: &[u8], size: usize) -> Option<Vec<u8>> {
    let hadoop = || {
        let (mut rest, mut bytes) = (input, Vec::new());
        while !rest.is_empty() {
            let mut length =
                || Some(u32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?) as usize);
            let (raw, stored) = (length()?, length()?);
            let frame = rest.split_off(..stored).filter(|_| raw <= size - bytes.len())?;
            bytes.extend(lz4_flex::block::decompress(frame, raw).ok()?);
        }
        (bytes.len() == size).then_some(bytes)
    };
    let framed = || {
        let (decoder, mut bytes) = (lz4_flex::frame::FrameDecoder::new(input), Vec::new());
        decoder.take(size as u64 + 1).read_to_end(&mut bytes).ok().map(|_| bytes)
    };
    hadoop().or_else(framed).or_else(|| lz4_flex::block::decompress(input, size).ok())
}
