//! Decodes Parquet's RLE/bit-packing hybrid, which stores levels and dictionary indexes. It is a
//! sequence of runs of two kinds:
//!
//! ```text
//! RLE run          varint(count << 1)          the value, in as many bytes as the width needs
//! bit-packed run   varint(count / 8 << 1 | 1)  count values of `width` bits each
//! ```

use super::source::PageSource;
use super::{Result, corrupt};
use crate::bits::{bits_at, load, mask};
use crate::simd::vectorized;

/// Bit-packed values are copied from the page this many at a time, which bounds the buffer.
const GROUP: usize = 512;

/// Eight values of any width can be loaded from so many bytes.
const WINDOW_BYTES: usize = 40;

#[derive(Default)]
pub struct HybridDecoder {
    width: u32,
    /// The value of the current RLE run, and how many more times it repeats.
    repeated: u32,
    repeats_left: usize,
    /// The values of the current bit-packed run that are still in the page.
    packed_left: usize,
    /// The bit-packed values that were copied last, and the positions of those not yet returned.
    packed: Vec<u8>,
    unread: std::ops::Range<usize>,
}

impl HybridDecoder {
    pub fn new(width: u32) -> Result<Self> {
        if width > 32 {
            return Err(corrupt("a page has numbers of more than 32 bits"));
        }
        Ok(Self { width, ..Self::default() })
    }

    /// Appends `count` numbers.
    pub fn read(
        &mut self,
        source: &mut PageSource,
        count: usize,
        out: &mut Vec<u32>,
    ) -> Result<()> {
        let (end, width) = (out.len() + count, self.width);
        while let wanted @ 1.. = end - out.len() {
            if self.repeats_left > 0 {
                let step = wanted.min(self.repeats_left);
                out.resize(out.len() + step, self.repeated);
                self.repeats_left -= step;
            } else if !self.unread.is_empty() {
                let step = self.unread.start..self.unread.end.min(self.unread.start + wanted);
                self.unread.start = step.end;
                unpack(&self.packed, width, step, out);
            } else if self.packed_left > 0 {
                self.take_group(source)?;
            } else {
                self.next_run(source)?;
            }
        }
        Ok(())
    }

    /// How many of the next numbers are known to be `number`, without reading them.
    pub fn repeats_of(&self, number: u32) -> usize {
        if self.repeated == number { self.repeats_left } else { 0 }
    }

    /// Passes over `count` numbers. If they are one bit wide, it returns how many were ones.
    pub fn skip(&mut self, source: &mut PageSource, mut count: usize) -> Result<usize> {
        let (width, mut ones) = (self.width as usize, 0);
        while count > 0 {
            if self.repeats_left > 0 {
                let step = count.min(self.repeats_left);
                ones += step * usize::from(self.repeated == 1);
                (self.repeats_left, count) = (self.repeats_left - step, count - step);
            } else if !self.unread.is_empty() {
                let step = self.unread.start..self.unread.end.min(self.unread.start + count);
                (self.unread.start, count) = (step.end, count - step.len());
                if width == 1 {
                    let word =
                        |at: usize| bits_at(&self.packed, at, (step.end - at).min(56) as u32);
                    ones += step
                        .clone()
                        .step_by(56)
                        .map(|at| word(at).count_ones() as usize)
                        .sum::<usize>();
                }
            } else if self.packed_left > 0 {
                self.take_group(source)?;
            } else {
                self.next_run(source)?;
            }
        }
        Ok(ones)
    }

    #[inline]
    fn next_run(&mut self, source: &mut PageSource) -> Result<()> {
        let header = source.varint()?;
        let length = (header >> 1).min(u32::MAX.into()) as usize;
        if header & 1 == 1 {
            self.packed_left = 8 * length;
        } else {
            self.repeated = load(source.take(self.width.div_ceil(8) as usize)?, 0) as u32;
            self.repeats_left = length;
        }
        Ok(())
    }

    fn take_group(&mut self, source: &mut PageSource) -> Result<()> {
        let width = self.width as usize;
        // Some writers leave out the padding of the last run.
        let available = (8 * source.remaining()).checked_div(width).unwrap_or(GROUP);
        let count = self.packed_left.min(GROUP).min(available.max(1));
        self.packed.clear();
        self.packed.extend_from_slice(source.take((count * width).div_ceil(8))?);
        self.packed.extend_from_slice(&[0; WINDOW_BYTES]);
        self.packed_left -= count;
        self.unread = 0..count;
        Ok(())
    }
}

/// Appends the values at these `positions`. `packed` goes on for a window after them.
fn unpack(packed: &[u8], width: u32, positions: std::ops::Range<usize>, out: &mut Vec<u32>) {
    let (start, width, mask) = (out.len(), width as usize, mask(width) as u32);
    let unwanted = positions.start % 8;
    crate::column::reserve(out, positions.len() + 16);
    out.resize(start + (unwanted + positions.len()).next_multiple_of(8), 0);
    let (groups, _) = out[start..].as_chunks_mut::<8>();
    let packed = &packed[positions.start / 8 * width..];
    vectorized(
        #[inline(always)]
        move || {
            let (packed, width, mask) = (packed, width, mask);
            for (number, group) in groups.iter_mut().enumerate() {
                let window = &packed[number * width..][..WINDOW_BYTES];
                if width <= 8 {
                    let word = load(window, 0);
                    for (at, value) in group.iter_mut().enumerate() {
                        *value = (word >> (at * width)) as u32 & mask;
                    }
                } else {
                    for (at, value) in group.iter_mut().enumerate() {
                        *value =
                            (load(window, at * width / 8 % 32) >> (at * width % 8)) as u32 & mask;
                    }
                }
            }
        },
    );
    out.drain(start..start + unwanted);
    out.truncate(start + positions.len());
}
