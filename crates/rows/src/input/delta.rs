//! Parquet's DELTA_BINARY_PACKED encoding.

use super::source::Source;
use super::{Result, corrupt};
use crate::bits::{unpack, unzigzag};

const BLOCK_VALUES_MAX: u64 = 1 << 20;
const HELD_LENGTHS_MAX: usize = 128 << 10;

pub struct Delta {
    miniblocks: usize,
    miniblock_values: usize,
    /// Those that are still in the page.
    values_left: usize,
    last: u64,
    delta_min: u64,
    /// The widths of the block's remaining miniblocks, last first.
    widths: Vec<u8>,
    ready: Vec<u64>,
    given: usize,
}

/// A sequence of string lengths, all of which come before the strings.
pub enum Lengths {
    Held(std::vec::IntoIter<u32>),
    Forked(Box<Delta>, Box<Source>),
}

impl Lengths {
    /// Leaves `source` after them.
    pub fn open(source: &mut Source, values_max: usize) -> Result<Lengths> {
        let fork = if values_max > HELD_LENGTHS_MAX { source.fork(0, 2)? } else { None };
        let (mut delta, mut held) = (Delta::open(source, values_max)?, Vec::new());
        loop {
            if fork.is_none() {
                held.extend(delta.ready.iter().map(|&length| length as u32));
            }
            if delta.values_left == 0 {
                break;
            }
            delta.next_miniblock(source)?;
        }
        Ok(match fork {
            Some(mut fork) => {
                Lengths::Forked(Delta::open(&mut fork, values_max)?.into(), fork.into())
            }
            None => Lengths::Held(held.into_iter()),
        })
    }

    #[inline]
    pub fn next(&mut self) -> Result<usize> {
        let length = match self {
            Lengths::Held(held) => {
                held.next().ok_or_else(|| corrupt("a page has too few lengths"))?
            }
            Lengths::Forked(delta, source) => {
                if delta.given == delta.ready.len() {
                    delta.next_miniblock(source)?;
                }
                delta.given += 1;
                delta.ready[delta.given - 1] as u32
            }
        };
        Ok(length as usize)
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            Lengths::Held(held) => 8 * held.len(),
            Lengths::Forked(_, source) => source.memory_bytes(),
        }
    }
}

impl Delta {
    pub fn open(source: &mut Source, values_max: usize) -> Result<Delta> {
        let (block, miniblocks, count) = (source.varint()?, source.varint()?, source.varint()?);
        let first = unzigzag(source.varint()?);
        if !(1..=BLOCK_VALUES_MAX).contains(&block)
            || !block.is_multiple_of(miniblocks.saturating_mul(8))
            || count > values_max as u64
        {
            return Err(corrupt("a page has a bad delta header"));
        }
        Ok(Delta {
            miniblocks: miniblocks as usize,
            miniblock_values: (block / miniblocks) as usize,
            values_left: count.saturating_sub(1) as usize,
            last: first,
            delta_min: 0,
            widths: Vec::new(),
            ready: if count == 0 { Vec::new() } else { vec![first] },
            given: 0,
        })
    }

    pub fn read(&mut self, source: &mut Source, count: usize, out: &mut Vec<u64>) -> Result<()> {
        let end = out.len() + count;
        while let wanted @ 1.. = end - out.len() {
            if self.given == self.ready.len() {
                self.next_miniblock(source)?;
            }
            let step = wanted.min(self.ready.len() - self.given);
            out.extend_from_slice(&self.ready[self.given..][..step]);
            self.given += step;
        }
        Ok(())
    }

    fn next_miniblock(&mut self, source: &mut Source) -> Result<()> {
        if self.widths.is_empty() {
            self.delta_min = unzigzag(source.varint()?);
            self.widths.extend(source.take(self.miniblocks)?.iter().rev());
        }
        let count = self.values_left.min(self.miniblock_values);
        let Some(width) = self.widths.pop().filter(|&width| width <= 64 && count > 0) else {
            return Err(corrupt("a page has a bad delta block"));
        };
        let bytes = |values: usize| (values * usize::from(width)).div_ceil(8);
        let packed =
            source.take(source.remaining().clamp(bytes(count), bytes(self.miniblock_values)))?;
        self.ready.clear();
        self.ready.extend(unpack(packed, width.into(), count).map(|offset| {
            self.last = self.last.wrapping_add(self.delta_min).wrapping_add(offset);
            self.last
        }));
        self.values_left -= count;
        self.given = 0;
        Ok(())
    }
}
