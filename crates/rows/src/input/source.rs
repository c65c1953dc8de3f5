//! The decompressed bytes of a page, of which only a share need be in memory at once.
//!
//! A page that fits its share is decompressed whole. A larger one is streamed. An open zstd or
//! Brotli stream holds a window of megabytes, so unless the page dwarfs that, the stream is closed
//! after each share and started again for the next: CPU is spent where memory is short.

use std::io::{self, BufRead, ErrorKind, Read};
use std::ops::Range;
use std::rc::Rc;

use parquet::basic::CompressionCodec as Codec;

use super::lz::{Format, LzStream};
use super::verified::{Stretch, VerifiedFile, unwrap_error};
use super::{Result, corrupt};
use crate::column::reserve;

/// Below this, a page takes less than any stream.
const WHOLE_BYTES_MIN: usize = 64 << 10;
const STEP_BYTES: usize = 64 << 10;
const STREAM_PIECES: u64 = 4;
const PASSES_MAX: usize = 12;

/// An open zstd stream, at the window of the default level.
const WIDE_STREAM_BYTES: usize = 2600 << 10;

/// Where a page's compressed bytes are.
#[derive(Clone)]
pub struct Stored {
    pub file: Rc<VerifiedFile>,
    pub range: Range<u64>,
    pub codec: Codec,
    pub raw_bytes: usize,
}

/// Decompresses whole pages, for all columns of a file.
#[derive(Default)]
pub struct Decompressor {
    zstd: zstd::bulk::Decompressor<'static>,
}

#[derive(Default)]
pub struct Source {
    buffer: Vec<u8>,
    at: usize,
    /// The rest of a page that is not all in `buffer`.
    rest: Option<Box<Rest>>,
}

struct Rest {
    stored: Stored,
    fetched_bytes: usize,
    step_bytes: usize,
    stream: Option<Box<dyn Read>>,
    keep_open: bool,
}

impl Stored {
    pub fn crc(&self) -> Result<u32> {
        let (mut input, mut hasher) = (self.stretch(), crc32fast::Hasher::new());
        while let bytes @ [_, ..] = input.fill_buf().map_err(unwrap_error)? {
            hasher.update(bytes);
            let count = bytes.len();
            input.consume(count);
        }
        Ok(hasher.finalize())
    }

    fn stretch(&self) -> Stretch {
        Stretch::new(&self.file, self.range.clone(), STREAM_PIECES)
    }

    fn stream(&self) -> io::Result<Box<dyn Read>> {
        let input = self.stretch();
        Ok(match self.codec {
            Codec::UNCOMPRESSED => Box::new(input),
            Codec::SNAPPY => Box::new(LzStream::new(Format::Snappy, input)?),
            Codec::LZ4_RAW => Box::new(LzStream::new(Format::Lz4, input)?),
            Codec::GZIP => Box::new(flate2::bufread::MultiGzDecoder::new(input)),
            Codec::BROTLI => Box::new(brotli::Decompressor::new(input, 4096)),
            Codec::ZSTD => {
                let mut decoder = zstd::Decoder::with_buffer(input)?;
                decoder.window_log_max(31)?;
                Box::new(decoder)
            }
            Codec::LZ4 | Codec::LZO => return Err(ErrorKind::Unsupported.into()),
        })
    }

    fn stream_bytes(&self) -> usize {
        match self.codec {
            Codec::ZSTD | Codec::BROTLI => WIDE_STREAM_BYTES.min(self.raw_bytes + (320 << 10)),
            _ => LzStream::MEMORY_BYTES + (48 << 10),
        }
    }
}

impl Decompressor {
    pub const MEMORY_BYTES: usize = 256 << 10;

    fn whole(&mut self, stored: &Stored) -> Result<Vec<u8>> {
        let size = stored.raw_bytes;
        let input = || stored.file.read(stored.range.clone());
        let bytes = match stored.codec {
            _ if size == 0 => Vec::new(),
            Codec::UNCOMPRESSED => input()?,
            Codec::ZSTD => {
                let mut bytes = Vec::with_capacity(size);
                self.zstd.decompress_to_buffer(&input()?, &mut bytes).map_err(unwrap_error)?;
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

/// Writers have used this codec's name for Hadoop's framing, for LZ4's own, and for none.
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

impl Source {
    pub fn open(stored: Stored, share_bytes: usize, whole: &mut Decompressor) -> Result<Source> {
        let wide = matches!(stored.codec, Codec::ZSTD | Codec::BROTLI);
        let whole_bytes = if wide { WHOLE_BYTES_MIN } else { stored.stream_bytes() };
        if stored.raw_bytes <= share_bytes.max(whole_bytes) {
            return whole.whole(&stored).map(Source::from);
        }
        let keep_open = !wide
            || share_bytes >= stored.stream_bytes() + STEP_BYTES
            || stored.raw_bytes > (PASSES_MAX * share_bytes).max(stored.stream_bytes());
        let passes = stored.raw_bytes.div_ceil(share_bytes.max(WHOLE_BYTES_MIN));
        let step_bytes = if keep_open { STEP_BYTES } else { stored.raw_bytes.div_ceil(passes) };
        let rest = Rest { stored, fetched_bytes: 0, step_bytes, stream: None, keep_open };
        Ok(Source { buffer: Vec::new(), at: 0, rest: Some(Box::new(rest)) })
    }

    pub fn remaining(&self) -> usize {
        let unfetched = self.rest.as_ref().map_or(0, |it| it.stored.raw_bytes - it.fetched_bytes);
        self.buffer.len() - self.at + unfetched
    }

    #[inline]
    pub fn take(&mut self, count: usize) -> Result<&[u8]> {
        if self.buffer.len() - self.at < count {
            self.refill(count)?;
        }
        self.at += count;
        Ok(&self.buffer[self.at - count..self.at])
    }

    /// Like [`Source::take`], but a long value is never held twice.
    #[inline]
    pub fn append_to(&mut self, mut count: usize, out: &mut Vec<u8>) -> Result<()> {
        reserve(out, count.min(self.remaining()));
        while count > STEP_BYTES {
            out.extend_from_slice(self.take(STEP_BYTES)?);
            count -= STEP_BYTES;
        }
        out.extend_from_slice(self.take(count)?);
        Ok(())
    }

    pub fn split_off(&mut self, count: usize) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.append_to(count, &mut bytes).map(|()| bytes)
    }

    #[inline]
    pub fn length(&mut self) -> Result<usize> {
        let bytes = self.take(4)?;
        Ok(u32::from_le_bytes([bytes[0], bytes[1], bytes[2], bytes[3]]) as usize)
    }

    pub fn varint(&mut self) -> Result<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.take(1)?[0];
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(corrupt("a page holds an endless number"))
    }

    pub fn memory_bytes(&self) -> usize {
        let open = self.rest.as_ref().filter(|rest| rest.keep_open);
        self.buffer.capacity() + open.map_or(0, |rest| rest.stored.stream_bytes())
    }

    /// What fetching more of the page takes for a moment.
    pub fn passing_bytes(&self) -> usize {
        let closed = self.rest.as_ref().filter(|rest| !rest.keep_open);
        closed.map_or(0, |rest| rest.stored.stream_bytes())
    }

    #[cold]
    fn refill(&mut self, count: usize) -> Result<()> {
        let remaining = self.remaining();
        let Some(rest) = self.rest.as_mut().filter(|_| count <= remaining) else {
            return Err(corrupt("a page ends too soon"));
        };
        self.buffer.drain(..std::mem::take(&mut self.at));
        let held = self.buffer.len();
        let target = count.max(held + rest.step_bytes).min(remaining);
        self.buffer.reserve_exact(target - held);
        self.buffer.resize(target, 0);
        match rest.fetch(&mut self.buffer[held..]) {
            Err(error) if error.kind() == ErrorKind::Unsupported => {
                let page = Decompressor::default().whole(&rest.stored)?;
                self.buffer.truncate(held);
                self.buffer.extend_from_slice(&page[rest.fetched_bytes..]);
                self.rest = None;
                Ok(())
            }
            outcome => outcome.map_err(unwrap_error),
        }
    }
}

impl From<Vec<u8>> for Source {
    fn from(buffer: Vec<u8>) -> Source {
        Source { buffer, at: 0, rest: None }
    }
}

impl Rest {
    fn fetch(&mut self, out: &mut [u8]) -> io::Result<()> {
        let mut stream = match self.stream.take() {
            Some(stream) => stream,
            None => {
                let mut stream = self.stored.stream()?;
                io::copy(&mut stream.by_ref().take(self.fetched_bytes as u64), &mut io::sink())?;
                stream
            }
        };
        stream.read_exact(out)?;
        // Reading on to the end makes the codec check its own checksum.
        if self.fetched_bytes + out.len() == self.stored.raw_bytes && stream.read(&mut [0])? > 0 {
            return Err(ErrorKind::InvalidData.into());
        }
        self.fetched_bytes += out.len();
        self.stream = self.keep_open.then_some(stream);
        Ok(())
    }
}
