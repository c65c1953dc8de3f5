//! The decompressed bytes of a page, of which only a share need be in memory at once.
//!
//! A page that fits its share is decompressed whole. A larger one is streamed. An open zstd or
//! Brotli stream holds a window of megabytes, so unless the page dwarfs that, the stream is closed
//! after each share and started again for the next: CPU is spent where memory is short.
//! If none of that fits, the page is shelved.

use std::io::{self, BufRead, ErrorKind, Read};
use std::ops::Range;
use std::rc::Rc;

use parquet::basic::CompressionCodec as Codec;

use super::lz::{Format, LzStream};
use super::shelf::{Loan, Shelf, Shelved};
use super::verified::{Stretch, VerifiedFile, unwrap_error};
use super::{Result, corrupt};
use crate::column::reserve;

/// Below this, a page takes less than any stream.
const WHOLE_BYTES_MIN: usize = 64 << 10;
const STEP_BYTES: usize = 64 << 10;
const SHELF_STEP_BYTES_MIN: usize = 1 << 10;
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
    pub shelf: Shelf,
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
    loan: Option<Loan>,
}

struct Rest {
    origin: Origin,
    unfetched: Range<usize>,
    step_bytes: usize,
}

enum Origin {
    File { stored: Stored, stream: Option<Box<dyn Read>>, keep_open: bool },
    Shelf(Rc<Shelved>),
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

    /// Fills `out` from `offset`, where `stream` stands if there is one, and returns the stream.
    fn fetch(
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
        if offset + out.len() == self.raw_bytes && stream.read(&mut [0])? > 0 {
            return Err(ErrorKind::InvalidData.into());
        }
        Ok(stream)
    }

    pub fn stream_bytes(&self) -> usize {
        match self.codec {
            Codec::ZSTD | Codec::BROTLI => WIDE_STREAM_BYTES.min(self.raw_bytes + (320 << 10)),
            _ => LzStream::MEMORY_BYTES + (48 << 10),
        }
    }
}

impl Decompressor {
    pub const MEMORY_BYTES: usize = 256 << 10;

    pub fn whole(&mut self, stored: &Stored) -> Result<Vec<u8>> {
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
        let borrow = |bytes: usize| stored.shelf.borrow(bytes.saturating_sub(share_bytes));
        if stored.raw_bytes <= share_bytes.max(whole_bytes) {
            let bytes = whole.whole(&stored)?;
            return match borrow(bytes.len().saturating_sub(SHELF_STEP_BYTES_MIN)) {
                Some(loan) => Ok(Source { loan: Some(loan), ..Source::from(bytes) }),
                None => Source::from(bytes).shelve(&stored.shelf, share_bytes),
            };
        }
        let keep_open = !wide
            || share_bytes >= stored.stream_bytes() + STEP_BYTES
            || stored.raw_bytes > (PASSES_MAX * share_bytes).max(stored.stream_bytes());
        let passes = stored.raw_bytes.div_ceil(share_bytes.max(WHOLE_BYTES_MIN));
        let step_bytes = if keep_open { STEP_BYTES } else { stored.raw_bytes.div_ceil(passes) };
        match borrow(step_bytes + if keep_open { stored.stream_bytes() } else { 0 }) {
            Some(loan) => Ok(Source::of_file(stored, step_bytes, keep_open, loan)),
            None => {
                let shelf = stored.shelf.clone();
                Source::streaming(stored, Loan::default()).shelve(&shelf, share_bytes)
            }
        }
    }

    /// Keeps one stream open from the page's start to its end.
    pub fn streaming(stored: Stored, loan: Loan) -> Source {
        Source::of_file(stored, STEP_BYTES, true, loan)
    }

    fn of_file(stored: Stored, step_bytes: usize, keep_open: bool, loan: Loan) -> Source {
        let unfetched = 0..stored.raw_bytes;
        let origin = Origin::File { stored, stream: None, keep_open };
        let rest = Some(Box::new(Rest { origin, unfetched, step_bytes }));
        Source { rest, loan: Some(loan), ..Source::default() }
    }

    fn of_shelf(shelved: Rc<Shelved>, unfetched: Range<usize>, step_bytes: usize) -> Source {
        let step_bytes = step_bytes.clamp(SHELF_STEP_BYTES_MIN, STEP_BYTES);
        let rest = Rest { origin: Origin::Shelf(shelved), unfetched, step_bytes };
        Source { rest: Some(Box::new(rest)), ..Source::default() }
    }

    fn shelve(mut self, shelf: &Shelf, step_bytes: usize) -> Result<Source> {
        let (mut shelved, bytes) = (shelf.begin(), self.remaining());
        self.pass(bytes, |bytes| shelved.append(bytes))?;
        shelved.seal();
        Ok(Source::of_shelf(Rc::new(shelved), 0..bytes, step_bytes))
    }

    /// A reader of its own for what lies `skipped` bytes ahead, as one of `forks`. There is none
    /// for a page that is in memory. Any other is shelved first.
    pub fn fork(&mut self, skipped: usize, forks: usize) -> Result<Option<Source>> {
        let Some(Rest { origin, unfetched, step_bytes }) = self.rest.as_deref() else {
            return Ok(None);
        };
        match origin {
            Origin::File { stored, .. } => {
                let (shelf, step_bytes) = (stored.shelf.clone(), *step_bytes);
                *self = std::mem::take(self).shelve(&shelf, step_bytes)?;
                self.fork(skipped, forks)
            }
            Origin::Shelf(shelved) => {
                let ahead = unfetched.end - self.remaining() + skipped..unfetched.end;
                Ok(Some(Source::of_shelf(shelved.clone(), ahead, step_bytes / forks)))
            }
        }
    }

    pub fn is_paid_for(&self) -> bool {
        self.loan.as_ref().is_some_and(|loan| !loan.is_empty())
    }

    pub fn remaining(&self) -> usize {
        self.buffer.len() - self.at + self.rest.as_ref().map_or(0, |rest| rest.unfetched.len())
    }

    #[inline]
    pub fn take(&mut self, count: usize) -> Result<&[u8]> {
        if self.buffer.len() - self.at < count {
            self.refill(count)?;
        }
        self.at += count;
        Ok(&self.buffer[self.at - count..self.at])
    }

    /// The next bytes, as far as they are in memory, and no further than a place can reach.
    pub fn buffered(&self) -> &[u8] {
        let buffered = &self.buffer[self.at..];
        &buffered[..buffered.len().min(u32::MAX as usize)]
    }

    pub fn skip_buffered(&mut self, count: usize) {
        self.at += count;
    }

    /// Like [`Source::take`], but a long value is never held twice.
    #[inline]
    pub fn append_to(&mut self, count: usize, out: &mut Vec<u8>) -> Result<()> {
        if count > STEP_BYTES {
            crate::overdraft::load(count);
        }
        reserve(out, count.min(self.remaining()));
        self.pass(count, |bytes| out.extend_from_slice(bytes))
    }

    /// Shows `count` bytes to `visit`, a step at a time.
    #[inline]
    pub fn pass(&mut self, mut count: usize, mut visit: impl FnMut(&[u8])) -> Result<()> {
        while count > STEP_BYTES {
            visit(self.take(STEP_BYTES)?);
            count -= STEP_BYTES;
        }
        visit(self.take(count)?);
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
        self.buffer.capacity() + self.stream_bytes(true)
    }

    /// What fetching more of the page takes for a moment.
    pub fn passing_bytes(&self) -> usize {
        self.stream_bytes(false)
    }

    fn stream_bytes(&self, kept_open: bool) -> usize {
        match self.rest.as_ref().map(|rest| &rest.origin) {
            Some(Origin::File { stored, keep_open, .. }) if *keep_open == kept_open => {
                stored.stream_bytes()
            }
            _ => 0,
        }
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
        let (out, offset) = (&mut self.buffer[held..], rest.unfetched.start);
        rest.unfetched.start += out.len();
        let (stored, stream, keep_open) = match &mut rest.origin {
            Origin::Shelf(shelved) => return shelved.read(out, offset),
            Origin::File { stored, stream, keep_open } => (stored, stream, *keep_open),
        };
        match stored.fetch(stream.take(), out, offset) {
            Ok(open) => *stream = keep_open.then_some(open),
            Err(error) if error.kind() == ErrorKind::Unsupported => {
                let page = Decompressor::default().whole(stored)?;
                self.buffer.truncate(held);
                self.buffer.extend_from_slice(&page[offset..]);
                self.rest = None;
            }
            Err(error) => return Err(unwrap_error(error)),
        }
        Ok(())
    }
}

impl From<Vec<u8>> for Source {
    fn from(buffer: Vec<u8>) -> Source {
        Source { buffer, ..Source::default() }
    }
}
