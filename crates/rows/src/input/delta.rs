//! Parquet's DELTA_BINARY_PACKED encoding.

use super::source::Source;
use super::{Result, corrupt};
use crate::bits::{unpack, unzigzag};

const BLOCK_VALUES_MAX: u64 = 1 << 20;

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

    /// All of a sequence of lengths.
    pub fn lengths(source: &mut Source, values_max: usize) -> Result<std::vec::IntoIter<u32>> {
        let mut delta = Delta::open(source, values_max)?;
        let mut lengths = Vec::new();
        loop {
            lengths.extend(delta.ready.iter().map(|&length| length as u32));
            if delta.values_left == 0 {
                return Ok(lengths.into_iter());
            }
            delta.next_miniblock(source)?;
        }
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
