//! The dictionary of a column chunk.
//!
//! Some writers put a thousand values in the dictionary before they look at its size, so one of
//! blobs can be far larger than memory. Such a dictionary is read in step with its indexes, which
//! mostly ascend, and from its start again when they do not.

use super::source::{Decompressor, Source, Stored};
use super::values::read_plain;
use super::{Result, corrupt};
use crate::column::{Values, length_of, place};
use crate::schema::Physical;

const HELD_BYTES_MIN: usize = 2 << 20;
const SHORT_BYTES_MAX: usize = 32;
const BLOB_BYTES_MIN: usize = 1 << 10;

/// A dictionary is held after all once it has cost this many bytes for each that it gave.
const WASTE_MAX: usize = 100;

pub struct Dictionary {
    physical: Physical,
    stored: Stored,
    len: usize,
    /// The values from `first` on that are in memory: all of them, or one.
    held: Values,
    first: usize,
    /// Whether all values are held and short, so that rows can share one copy of them all.
    is_small: bool,
    rest: Source,
    read_bytes: usize,
    given_bytes: usize,
}

impl Dictionary {
    pub fn open(
        stored: Stored,
        len: usize,
        physical: Physical,
        share_bytes: usize,
        decompressor: &mut Decompressor,
    ) -> Result<Dictionary> {
        if len > stored.raw_bytes.saturating_mul(8).max(1) {
            return Err(corrupt("a dictionary is too short for its values"));
        }
        let mut dictionary = Dictionary {
            physical,
            len,
            held: Values::new(physical.kind()),
            first: len,
            is_small: false,
            rest: Source::default(),
            read_bytes: 0,
            given_bytes: stored.raw_bytes,
            stored,
        };
        let bytes = dictionary.stored.raw_bytes;
        if bytes <= share_bytes.max(HELD_BYTES_MIN) || bytes < len * BLOB_BYTES_MIN {
            dictionary.hold_all(decompressor)?;
        }
        Ok(dictionary)
    }

    /// Appends the values of `indexes` until `out` has `bytes_max`, and says how many.
    pub fn look_up(
        &mut self,
        indexes: &[u32],
        bytes_max: usize,
        out: &mut Values,
    ) -> Result<usize> {
        if indexes.iter().max().is_some_and(|&index| index as usize >= self.len) {
            return Err(corrupt("an index lies outside its dictionary"));
        }
        if self.held.len() == self.len && self.held.data.is_empty() {
            out.words.extend(indexes.iter().map(|&index| self.held.words[index as usize]));
            return Ok(indexes.len());
        }
        if self.is_small && self.held.data.len() <= 4 * indexes.len() {
            let shift = place(out.data.len(), 0);
            out.data.extend_from_slice(&self.held.data);
            out.words.extend(indexes.iter().map(|&index| self.held.words[index as usize] + shift));
            return Ok(indexes.len());
        }
        for (done, &index) in indexes.iter().enumerate() {
            if self.held.len() < self.len {
                self.seek(index as usize)?;
            }
            out.push_from(&self.held, self.held.words[index as usize - self.first]);
            if out.data.len() >= bytes_max {
                return Ok(done + 1);
            }
        }
        Ok(indexes.len())
    }

    pub fn memory_bytes(&self) -> usize {
        self.held.memory_bytes() + self.rest.memory_bytes()
    }

    fn hold_all(&mut self, decompressor: &mut Decompressor) -> Result<()> {
        (self.held, self.rest, self.first) = (Values::new(self.held.kind), Source::default(), 0);
        let mut source = Source::open(self.stored.clone(), HELD_BYTES_MIN, decompressor)?;
        self.held.words.reserve_exact(self.len.min(source.remaining()));
        if self.physical == Physical::Bytes {
            self.held.data.reserve_exact(source.remaining().saturating_sub(4 * self.len));
        }
        read_plain(self.physical, &mut source, self.len, usize::MAX, &mut self.held)?;
        self.is_small = self.held.words.iter().all(|&word| length_of(word) <= SHORT_BYTES_MAX);
        Ok(())
    }

    #[cold]
    fn seek(&mut self, index: usize) -> Result<()> {
        if index < self.first {
            if self.read_bytes / WASTE_MAX > self.given_bytes {
                return self.hold_all(&mut Decompressor::default());
            }
            self.rest = Source::default();
            self.rest = Source::open(self.stored.clone(), 0, &mut Decompressor::default())?;
            self.first = 0;
            self.held.clear(usize::MAX);
        }
        while self.first + self.held.len() <= index {
            self.first += self.held.len();
            self.held.clear(usize::MAX);
            read_plain(self.physical, &mut self.rest, 1, usize::MAX, &mut self.held)?;
            self.read_bytes += self.held.data.len();
        }
        self.given_bytes += self.held.data.len();
        Ok(())
    }
}
