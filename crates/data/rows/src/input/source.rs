//! The decompressed bytes of a page, read from front to back with only a part of them in memory.
//!
//! Each column has a share of the reader's memory, and may take more from a common reserve. The
//! cheapest way that fits is used:
//!
//! - A page that fits in the share is decompressed whole.
//! - A larger page is streamed, through a decompressor that stays open.
//! - An open zstd or Brotli stream holds a window of megabytes. If that does not fit, the stream is
//!   closed after each part, and started from the beginning for the next. This spends CPU where
//!   memory is short. So such a page is [`Parked`] instead, if scratch has room to spare.
//! - If none of those fits, the page is decompressed once and spilled to disk.

use std::io::{ErrorKind, Read};
use std::ops::Range;
use std::rc::Rc;

use parquet::basic::CompressionCodec as Codec;

use super::codec::{Decompressor, StoredPage};
use super::page_spill::{PageSpill, Reservation, Spilled};
use super::parked::{self, Parked};
use super::range_reader::unwrap_error;
use super::{Result, cancellation, check_row, check_size, corrupt};
use crate::bits::read_varint;
use crate::column::reserve;

/// A zstd or Brotli page below this size takes less memory than a stream would.
const WHOLE_BYTES_MIN: usize = 64 << 10;
/// How much an open stream decompresses at a time.
const STEP_BYTES: usize = 64 << 10;
const SPILL_STEP_BYTES_MIN: usize = 1 << 10;
/// A stream stays open, even beyond its column's share, rather than be restarted more often than
/// this.
const PASSES_MAX: usize = 12;
/// To park a page may take about as much memory as a stream and a step would.
const PARKING_BYTES_MAX: usize = 4 << 20;

/// A cursor in one page. It returns an error, and never panics, if the page ends too soon.
#[derive(Default)]
pub struct PageSource {
    /// Decompressed bytes, of which those from `at` on have not been consumed.
    buffer: Vec<u8>,
    at: usize,
    /// The rest of a page that is not all in `buffer`.
    rest: Option<Box<Rest>>,
    /// The memory that was taken from the reserve for this page.
    reservation: Option<Reservation>,
}

struct Rest {
    backing: Backing,
    /// The part of the decompressed page that has not been loaded into the buffer yet.
    unfetched: Range<usize>,
    /// How much to load at a time.
    step_bytes: usize,
    /// A quicker way to the same bytes, for as long as it works.
    parked: Option<Parked>,
}

/// Where the rest of a page comes from.
enum Backing {
    File { stored: StoredPage, stream: Option<Box<dyn Read>>, keep_open: bool },
    PageSpill(Rc<Spilled>),
}

impl PageSource {
    pub fn open(stored: StoredPage, share_bytes: usize, whole: &mut Decompressor) -> Result<Self> {
        let wide = matches!(stored.codec, Codec::ZSTD | Codec::BROTLI);
        let whole_bytes = if wide { WHOLE_BYTES_MIN } else { stored.stream_bytes() };
        let take_reserve =
            |bytes: usize| stored.page_spill.try_reserve(bytes.saturating_sub(share_bytes));
        if stored.uncompressed_bytes <= share_bytes.max(whole_bytes) {
            let bytes = whole.whole(&stored)?;
            let reservation = take_reserve(bytes.len().saturating_sub(SPILL_STEP_BYTES_MIN))
                .filter(|it| it.is_empty() || !stored.page_spill.favours_dictionaries);
            return match reservation {
                reservation @ Some(_) => Ok(Self { reservation, ..Self::from(bytes) }),
                None => Self::from(bytes).spill_page(&stored.page_spill, share_bytes),
            };
        }
        let keep_open = !wide
            || share_bytes >= stored.stream_bytes() + STEP_BYTES
            || stored.uncompressed_bytes > (PASSES_MAX * share_bytes).max(stored.stream_bytes());
        let passes = stored.uncompressed_bytes.div_ceil(share_bytes.max(WHOLE_BYTES_MIN));
        let step_bytes =
            if keep_open { STEP_BYTES } else { stored.uncompressed_bytes.div_ceil(passes) };
        match take_reserve(step_bytes + if keep_open { stored.stream_bytes() } else { 0 }) {
            Some(reservation) if keep_open => Ok(Self::streaming(stored, reservation)),
            Some(reservation) => Self::restarting(stored, step_bytes, reservation, whole),
            None => {
                let page_spill = stored.page_spill.clone();
                Self::streaming(stored, Reservation::default()).spill_page(&page_spill, share_bytes)
            }
        }
    }

    /// Keeps one stream open from the page's start to its end.
    pub fn streaming(stored: StoredPage, reservation: Reservation) -> Self {
        Self::of_file(stored, STEP_BYTES, true, reservation)
    }

    /// Parks all but the page's first step, unless it is too large to be in memory for a moment.
    fn restarting(
        stored: StoredPage,
        step_bytes: usize,
        reservation: Reservation,
        whole: &mut Decompressor,
    ) -> Result<Self> {
        let (bytes, mut buffer, mut parked) = (stored.uncompressed_bytes, Vec::new(), None);
        if stored.loading_bytes() <= PARKING_BYTES_MAX && stored.page_spill.may_park(bytes) {
            buffer = whole.whole(&stored)?;
            parked = stored.page_spill.park(&buffer, step_bytes);
            buffer.truncate(step_bytes);
            buffer.shrink_to_fit();
        }
        let mut source = Self::of_file(stored, step_bytes, false, reservation);
        let rest = source.rest.as_mut().expect("it has a file");
        (rest.unfetched.start, rest.parked) = (buffer.len(), parked);
        Ok(Self { buffer, ..source })
    }

    fn of_file(
        stored: StoredPage,
        step_bytes: usize,
        keep_open: bool,
        reservation: Reservation,
    ) -> Self {
        let unfetched = 0..stored.uncompressed_bytes;
        let backing = Backing::File { stored, stream: None, keep_open };
        let rest = Some(Box::new(Rest { backing, unfetched, step_bytes, parked: None }));
        Self { rest, reservation: Some(reservation), ..Self::default() }
    }

    fn of_spilled(spilled: Rc<Spilled>, unfetched: Range<usize>, step_bytes: usize) -> Self {
        let step_bytes = step_bytes.clamp(SPILL_STEP_BYTES_MIN, STEP_BYTES);
        let rest =
            Rest { backing: Backing::PageSpill(spilled), unfetched, step_bytes, parked: None };
        Self { rest: Some(Box::new(rest)), ..Self::default() }
    }

    /// Spills what remains of the page, and returns a reader of that.
    fn spill_page(mut self, page_spill: &PageSpill, step_bytes: usize) -> Result<Self> {
        let (mut spilled, bytes) = (page_spill.begin(), self.remaining());
        self.pass(bytes, |bytes| spilled.append(bytes))?;
        spilled.seal();
        Ok(Self::of_spilled(Rc::new(spilled), 0..bytes, step_bytes))
    }

    /// A second cursor that starts `skipped` bytes ahead of this one. `forks` is how many will
    /// share the page's memory.
    ///
    /// A page that is being streamed is spilled first. Returns `None` for a page that is wholly in
    /// memory, which the caller can simply decode in one go.
    pub fn fork(&mut self, skipped: usize, forks: usize) -> Result<Option<Self>> {
        let Some(Rest { backing, unfetched, step_bytes, .. }) = self.rest.as_deref() else {
            return Ok(None);
        };
        match backing {
            Backing::File { stored, .. } => {
                let (page_spill, step_bytes) = (stored.page_spill.clone(), *step_bytes);
                *self = std::mem::take(self).spill_page(&page_spill, step_bytes)?;
                self.fork(skipped, forks)
            }
            Backing::PageSpill(spilled) => {
                let ahead = unfetched.end - self.remaining() + skipped..unfetched.end;
                Ok(Some(Self::of_spilled(spilled.clone(), ahead, step_bytes / forks)))
            }
        }
    }

    /// Whether the reserve covers this page's stream.
    pub fn has_reservation(&self) -> bool {
        self.reservation.as_ref().is_some_and(|reservation| !reservation.is_empty())
    }

    pub fn remaining(&self) -> usize {
        self.buffer.len() - self.at + self.rest.as_ref().map_or(0, |rest| rest.unfetched.len())
    }

    /// Consumes and returns the next `count` bytes.
    #[inline]
    pub fn take(&mut self, count: usize) -> Result<&[u8]> {
        if self.buffer.len() - self.at < count {
            self.refill(count)?;
        }
        self.at += count;
        Ok(&self.buffer[self.at - count..self.at])
    }

    /// The next bytes that are already in memory, without consuming them. There are at most 4 GiB,
    /// so that offsets into them fit in 32 bits.
    pub fn buffered(&self) -> &[u8] {
        let buffered = &self.buffer[self.at..];
        &buffered[..buffered.len().min(u32::MAX as usize)]
    }

    pub fn skip_buffered(&mut self, count: usize) {
        self.at += count;
    }

    /// Moves the next `count` bytes to `out`. Unlike with [`PageSource::take`], a long value is
    /// never in memory twice.
    #[inline]
    pub fn append_to(&mut self, count: usize, out: &mut Vec<u8>) -> Result<()> {
        if count > self.remaining() {
            return Err(corrupt("a page ends too soon"));
        } else if count > STEP_BYTES {
            check_row(count)?;
        }
        reserve(out, count);
        self.pass(count, |bytes| out.extend_from_slice(bytes))
    }

    /// Consumes `count` bytes, and passes them to `visit` in parts.
    #[inline]
    pub fn pass(&mut self, mut count: usize, mut visit: impl FnMut(&[u8])) -> Result<()> {
        // A larger part would make the buffer grow, in every one of what may be many columns.
        let step_bytes =
            self.rest.as_ref().map_or(STEP_BYTES, |it| it.step_bytes.clamp(8 << 10, STEP_BYTES));
        while count > step_bytes {
            visit(self.take(step_bytes)?);
            count -= step_bytes;
        }
        visit(self.take(count)?);
        Ok(())
    }

    /// Consumes the next `count` bytes, and returns a copy.
    pub fn split_off(&mut self, count: usize) -> Result<Vec<u8>> {
        if count > self.remaining() {
            return Err(corrupt("a page ends too soon"));
        }
        check_size("a page", count)?;
        let mut bytes = Vec::with_capacity(count);
        self.pass(count, |part| bytes.extend_from_slice(part)).map(|()| bytes)
    }

    /// Reads a length of four little-endian bytes.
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

    /// The memory that it needs briefly, for a stream that is opened only to load the next part, or to park the next page.
    pub fn transient_bytes(&self) -> usize {
        match self.rest.as_deref() {
            Some(Rest { backing: Backing::File { stored, .. }, parked: Some(_), .. }) => {
                stored.loading_bytes()
            }
            _ => self.stream_bytes(false),
        }
    }

    fn stream_bytes(&self, kept_open: bool) -> usize {
        match self.rest.as_ref().map(|rest| &rest.backing) {
            Some(Backing::File { stored, keep_open, .. }) if *keep_open == kept_open => {
                stored.stream_bytes()
            }
            _ => 0,
        }
    }

    /// Loads more of the page, so that the buffer has at least `count` unconsumed bytes.
    #[cold]
    fn refill(&mut self, count: usize) -> Result<()> {
        let remaining = self.remaining();
        let Some(rest) = self.rest.as_mut().filter(|_| count <= remaining) else {
            return Err(corrupt("a page ends too soon"));
        };
        cancellation::check()?;
        check_size("a page", count)?;
        self.buffer.drain(..std::mem::take(&mut self.at));
        let held = self.buffer.len();
        if let Some(parked) = &rest.parked {
            let target = (count - held).max(rest.step_bytes).next_multiple_of(parked::PART_BYTES);
            let target = remaining.min(held + target);
            self.buffer.reserve_exact(target - held);
            self.buffer.resize(target, 0);
            if parked.read(&mut self.buffer[held..], rest.unfetched.start) {
                rest.unfetched.start += target - held;
                return Ok(());
            }
            rest.parked = None;
        }
        let target = count.max(held + rest.step_bytes).min(remaining);
        self.buffer.reserve_exact(target - held);
        self.buffer.resize(target, 0);
        let (out, offset) = (&mut self.buffer[held..], rest.unfetched.start);
        rest.unfetched.start += out.len();
        let (stored, stream, keep_open) = match &mut rest.backing {
            Backing::PageSpill(spilled) => return spilled.read(out, offset),
            Backing::File { stored, stream, keep_open } => (stored, stream, *keep_open),
        };
        match stored.fetch(stream.take(), out, offset) {
            Ok(open) => *stream = keep_open.then_some(open),
            // The codec cannot be streamed, or refers further back than its stream's window.
            Err(error) if error.kind() == ErrorKind::Unsupported => {
                // The buffer held the bytes just before `offset`.
                self.buffer = Decompressor::default().whole(stored)?;
                self.at = offset - held;
                self.rest = None;
            }
            Err(error) => return Err(unwrap_error(error)),
        }
        Ok(())
    }
}

impl From<Vec<u8>> for PageSource {
    fn from(buffer: Vec<u8>) -> Self {
        Self { buffer, ..Self::default() }
    }
}
