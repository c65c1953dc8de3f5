//! The decompressed bytes of a page, of which only a share need be in memory at once.
//!
//! A page that fits its share is decompressed whole. A larger one is streamed. An open zstd or
//! Brotli stream holds a window of megabytes, so unless the page dwarfs that, the stream is closed
//! after each share and started again for the next: CPU is spent where memory is short.
//! If none of that fits, the page is shelved.

use std::io::{ErrorKind, Read};
use std::ops::Range;
use std::rc::Rc;

use parquet::basic::CompressionCodec as Codec;

use super::codec::{Decompressor, Stored};
use super::shelf::{Lease, Shelf, Shelved};
use super::stretch::unwrap_error;
use super::{Result, corrupt};
use crate::bits::read_varint;
use crate::column::reserve;

/// Below this, a page takes less than any stream.
const WHOLE_BYTES_MIN: usize = 64 << 10;
const STEP_BYTES: usize = 64 << 10;
const SHELF_STEP_BYTES_MIN: usize = 1 << 10;
const PASSES_MAX: usize = 12;

#[derive(Default)]
pub struct Source {
    buffer: Vec<u8>,
    at: usize,
    /// The rest of a page that is not all in `buffer`.
    rest: Option<Box<Rest>>,
    lease: Option<Lease>,
}

struct Rest {
    backing: Backing,
    unfetched: Range<usize>,
    step_bytes: usize,
}

enum Backing {
    File { stored: Stored, stream: Option<Box<dyn Read>>, keep_open: bool },
    Shelf(Rc<Shelved>),
}

impl Source {
    pub fn open(stored: Stored, share_bytes: usize, whole: &mut Decompressor) -> Result<Source> {
        let wide = matches!(stored.codec, Codec::ZSTD | Codec::BROTLI);
        let whole_bytes = if wide { WHOLE_BYTES_MIN } else { stored.stream_bytes() };
        let borrow = |bytes: usize| stored.shelf.borrow(bytes.saturating_sub(share_bytes));
        if stored.raw_bytes <= share_bytes.max(whole_bytes) {
            let bytes = whole.whole(&stored)?;
            return match borrow(bytes.len().saturating_sub(SHELF_STEP_BYTES_MIN)) {
                Some(lease) => Ok(Source { lease: Some(lease), ..Source::from(bytes) }),
                None => Source::from(bytes).shelve(&stored.shelf, share_bytes),
            };
        }
        let keep_open = !wide
            || share_bytes >= stored.stream_bytes() + STEP_BYTES
            || stored.raw_bytes > (PASSES_MAX * share_bytes).max(stored.stream_bytes());
        let passes = stored.raw_bytes.div_ceil(share_bytes.max(WHOLE_BYTES_MIN));
        let step_bytes = if keep_open { STEP_BYTES } else { stored.raw_bytes.div_ceil(passes) };
        match borrow(step_bytes + if keep_open { stored.stream_bytes() } else { 0 }) {
            Some(lease) => Ok(Source::of_file(stored, step_bytes, keep_open, lease)),
            None => {
                let shelf = stored.shelf.clone();
                Source::streaming(stored, Lease::default()).shelve(&shelf, share_bytes)
            }
        }
    }

    /// Keeps one stream open from the page's start to its end.
    pub fn streaming(stored: Stored, lease: Lease) -> Source {
        Source::of_file(stored, STEP_BYTES, true, lease)
    }

    fn of_file(stored: Stored, step_bytes: usize, keep_open: bool, lease: Lease) -> Source {
        let unfetched = 0..stored.raw_bytes;
        let backing = Backing::File { stored, stream: None, keep_open };
        let rest = Some(Box::new(Rest { backing, unfetched, step_bytes }));
        Source { rest, lease: Some(lease), ..Source::default() }
    }

    fn of_shelf(shelved: Rc<Shelved>, unfetched: Range<usize>, step_bytes: usize) -> Source {
        let step_bytes = step_bytes.clamp(SHELF_STEP_BYTES_MIN, STEP_BYTES);
        let rest = Rest { backing: Backing::Shelf(shelved), unfetched, step_bytes };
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
        let Some(Rest { backing, unfetched, step_bytes }) = self.rest.as_deref() else {
            return Ok(None);
        };
        match backing {
            Backing::File { stored, .. } => {
                let (shelf, step_bytes) = (stored.shelf.clone(), *step_bytes);
                *self = std::mem::take(self).shelve(&shelf, step_bytes)?;
                self.fork(skipped, forks)
            }
            Backing::Shelf(shelved) => {
                let ahead = unfetched.end - self.remaining() + skipped..unfetched.end;
                Ok(Some(Source::of_shelf(shelved.clone(), ahead, step_bytes / forks)))
            }
        }
    }

    pub fn is_paid_for(&self) -> bool {
        self.lease.as_ref().is_some_and(|lease| !lease.is_empty())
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
        let value = read_varint(|| self.take(1).map(|byte| byte[0]))?;
        value.ok_or_else(|| corrupt("a page holds an endless number"))
    }

    pub fn memory_bytes(&self) -> usize {
        self.buffer.capacity() + self.stream_bytes(true)
    }

    /// What fetching more of the page takes for a moment.
    pub fn passing_bytes(&self) -> usize {
        self.stream_bytes(false)
    }

    fn stream_bytes(&self, kept_open: bool) -> usize {
        match self.rest.as_ref().map(|rest| &rest.backing) {
            Some(Backing::File { stored, keep_open, .. }) if *keep_open == kept_open => {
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
        let (stored, stream, keep_open) = match &mut rest.backing {
            Backing::Shelf(shelved) => return shelved.read(out, offset),
            Backing::File { stored, stream, keep_open } => (stored, stream, *keep_open),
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
