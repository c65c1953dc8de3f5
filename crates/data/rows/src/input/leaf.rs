//! Turns the levels and values of one Parquet leaf column into an in-memory [`Column`]. For a flat
//! leaf, definition levels become null flags. A nested leaf becomes one byte string for each row,
//! in the format that `schema::leaf` describes.

use std::rc::Rc;

use super::codec::Decompressor;
use super::convert::Conversion;
use super::page::Pages;
use super::page_spill::PageSpill;
use super::unshred::ShreddedPlan;
use super::verified::VerifiedFile;
use super::{Chunk, FileError, Result, check_row, corrupt};
use crate::bits::put_varint;
use crate::column::{Column, Values, place};
use crate::schema::{EntryFormat, Leaf, Physical};
use crate::simd::vectorized;

/// Indexes into a pair of levels.
const REPETITION: usize = 0;
const DEFINITION: usize = 1;

/// See [`LeafReader::read_ahead`]. Common writers make pages of about half of this.
const READ_AHEAD_VALUE_BYTES_MAX: usize = 2 << 20;
const READ_AHEAD_ENTRIES: usize = 256;

/// How one leaf of a file is read.
pub struct LeafPlan {
    /// The name of its top-level column.
    pub name: String,
    /// The index of its column chunk in each row group.
    pub chunk: usize,
    /// The leaf as this file stores it, and as the join ships it.
    pub stored: Leaf,
    pub shipped: Leaf,
    pub conversion: Option<Conversion>,
    /// Set if the file lacks the shipped leaf. `stored` is then another leaf of the same struct.
    pub absent: Option<Absent>,
    /// Set if the shipped leaf is put together from several. `stored` is then the first of those.
    pub shredded: Option<ShreddedPlan>,
}

impl LeafPlan {
    /// The type of the values that are read for it, after any conversion.
    fn physical(&self) -> Physical {
        if self.absent.is_none() { self.shipped.physical } else { self.stored.physical }
    }

    /// The column chunks that are read for it.
    pub fn chunks(&self) -> std::ops::Range<usize> {
        self.chunk..self.chunk + self.shredded.as_ref().map_or(1, |it| it.parts.len())
    }
}

/// A member of a struct that a file lacks.
pub struct Absent {
    /// How many nodes the paths of the stored and the shipped leaf have in common.
    pub shared_depth: usize,
    /// How many further nodes of its path have a default that is not null.
    pub levels: u8,
    /// Its one value wherever the struct is present, unless that is null.
    pub default: Option<Values>,
}

/// Reads one leaf of one row group.
pub struct LeafReader {
    plan: Rc<LeafPlan>,
    pages: Pages,
    /// Decoded repetition and definition levels. Those from index `next` on have not been used yet.
    levels: [Vec<u32>; 2],
    next: usize,
    /// The definition level of an entry that has a value.
    defined: u32,
    /// A buffer for values that await their conversion.
    unconverted: Values,
    /// The positions, among the values read last, of those that did not fit their cast and must
    /// become nulls. Only keys have any.
    dropped: Vec<usize>,
    /// The values of some next entries of a nested leaf. Those from index `next_value` on have not been used yet.
    values: Values,
    next_value: usize,
}

impl LeafReader {
    pub fn new(
        plan: &Rc<LeafPlan>,
        file: &Rc<VerifiedFile>,
        page_spill: &PageSpill,
        chunk: &Chunk,
        share_bytes: usize,
    ) -> Result<LeafReader> {
        Ok(LeafReader {
            plan: plan.clone(),
            pages: Pages::new(file, page_spill, chunk, &plan.stored, share_bytes)?,
            levels: Default::default(),
            next: 0,
            defined: plan.stored.definition_max().into(),
            dropped: Vec::new(),
            values: Values::new(plan.physical().kind()),
            next_value: 0,
            unconverted: Values::new(plan.stored.physical.kind()),
        })
    }

    /// Appends rows until `out` has `rows` rows or `bytes_max` of strings, or the chunk ends.
    pub fn fill(
        &mut self,
        out: &mut Column,
        rows: usize,
        bytes_max: usize,
        decompressor: &mut Decompressor,
    ) -> Result<()> {
        if self.plan.stored.is_nested() {
            return self.fill_nested(out, rows, bytes_max, decompressor);
        }
        while out.len() < rows && out.values.data.len() < bytes_max {
            let (start, wanted) = (out.len(), rows - out.len());
            if self.next == self.levels[REPETITION].len() && self.pages.defined_entries() >= wanted
            {
                let read = self.read_values(wanted, bytes_max, &mut out.values)?;
                self.pages.skip_levels(read)?;
                out.nulls.resize(start + read, false);
            } else if self.has_levels(wanted, decompressor)? {
                self.fill_by_levels(out, wanted, bytes_max)?;
            } else {
                break;
            }
            if !self.dropped.is_empty() {
                let present = Vec::from_iter((start..out.len()).filter(|&row| !out.nulls[row]));
                self.dropped.drain(..).for_each(|position| out.nulls[present[position]] = true);
            }
        }
        Ok(())
    }

    /// Appends up to `wanted` of the rows whose levels have been decoded.
    fn fill_by_levels(&mut self, out: &mut Column, wanted: usize, bytes_max: usize) -> Result<()> {
        let (levels, start) = (&self.levels[DEFINITION][self.next..], out.len());
        let present =
            append_nulls(&levels[..levels.len().min(wanted)], self.defined, &mut out.nulls);
        let read = self.read_values(present, bytes_max, &mut out.values)?;
        // If the strings reached `bytes_max` first, the rows from the first unread value on
        // wait for the next call.
        if read < present
            && let Some(unread) = (start..out.len()).filter(|&row| !out.nulls[row]).nth(read)
        {
            out.nulls.truncate(unread);
        }
        out.spread(start);
        self.next += out.len() - start;
        Ok(())
    }

    /// Passes over up to `rows` rows, and returns how many. A nested leaf passes over none, since
    /// its pages do not say how many rows they have.
    pub fn skip(&mut self, rows: usize, decompressor: &mut Decompressor) -> Result<usize> {
        if rows == 0 || self.plan.stored.is_nested() {
            return Ok(0);
        }
        let levels = &self.levels[DEFINITION][self.next..];
        let levels = &levels[..levels.len().min(rows)];
        self.pages.skip_values(levels.iter().filter(|&&level| level == self.defined).count())?;
        self.next += levels.len();
        Ok(levels.len() + self.pages.skip_rows(rows - levels.len(), decompressor)?)
    }

    /// Passes over the remaining pages, to check that their entries add up to the footer's count. No
    /// checksum covers a page's own count, and a wrong one has put every later value in the wrong row.
    pub fn finish(mut self, decompressor: &mut Decompressor) -> Result<()> {
        self.pages.skip_rows(usize::MAX, decompressor).map(drop)
    }

    pub fn is_exhausted(&self) -> bool {
        self.pages.is_exhausted() && self.next == self.levels[REPETITION].len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.pages.memory_bytes()
            + 8 * self.levels[REPETITION].capacity()
            + self.unconverted.memory_bytes()
            + self.values.memory_bytes()
    }

    pub fn transient_bytes(&self) -> usize {
        self.pages.transient_bytes()
    }

    /// As [`LeafReader::fill`]. A row is every entry up to the next one with repetition level zero,
    /// and may span pages.
    fn fill_nested(
        &mut self,
        out: &mut Column,
        rows: usize,
        bytes_max: usize,
        decompressor: &mut Decompressor,
    ) -> Result<()> {
        let LeafPlan { stored, shipped, absent, .. } = &*self.plan;
        let is_stored = absent.is_none();
        let default = absent.as_ref().and_then(|it| it.default.clone());
        // Levels say nothing about the shipped leaf below the part of the path that it shares.
        let shared =
            stored.ancestor(absent.as_ref().map_or(stored.path.len(), |it| it.shared_depth));
        let mut definitions = shared.definitions_in(shipped);
        let deepest = definitions.pop().expect("there is a level")
            + absent.as_ref().map_or(0, |it| it.levels);
        definitions.resize(self.defined as usize + 1, deepest);
        let repetition_max = u32::from(shared.repetition_max());
        let repetitions = u64::from(shipped.repetition_max()) + 1;
        let physical = self.plan.physical();
        let format = EntryFormat::of(shipped);
        let default_physical = shipped.physical;
        while out.len() < rows
            && out.values.data.len() < bytes_max
            && self.has_levels(rows, decompressor)?
        {
            if self.levels[REPETITION][self.next] != 0 {
                return Err(corrupt("a row begins in the middle of a list"));
            }
            if definitions[self.levels[DEFINITION][self.next] as usize] == 0 {
                out.push_null();
                self.next += 1;
                continue;
            }
            let (start, mut packer) = (out.values.data.len(), format.packer());
            loop {
                let [repetition, definition] = self.levels.each_ref().map(|it| it[self.next]);
                self.next += 1;
                let levels = u64::from(definitions[definition as usize]) * repetitions;
                if repetition <= repetition_max {
                    put_varint(levels + u64::from(repetition), &mut out.values.data);
                    if let Some(value) = &default
                        && definitions[definition as usize] == deepest
                    {
                        default_physical.put(value, value.words[0], &mut out.values.data);
                    }
                }
                if definition == self.defined {
                    if self.next_value == self.values.len() {
                        self.read_ahead(bytes_max)?;
                    }
                    if is_stored {
                        let word = self.values.words[self.next_value];
                        physical.put(&self.values, word, &mut out.values.data);
                    }
                    self.next_value += 1;
                }
                if repetition <= repetition_max {
                    packer.note_entry(&mut out.values.data);
                }
                check_row(out.values.data.len() - start)?;
                let continues =
                    self.has_levels(rows, decompressor)? && self.levels[REPETITION][self.next] > 0;
                if !continues {
                    break;
                }
            }
            out.values.words.push(place(start, out.values.data.len() - start));
            out.nulls.push(false);
        }
        if self.next_value == self.values.len() {
            self.values.clear(bytes_max);
            self.next_value = 0;
        }
        // The buffer has doubled as it grew, which over many columns is much.
        out.values.data.shrink_to(out.values.data.len().max(2 * bytes_max));
        Ok(())
    }

    /// Reads the value of the entry that was just passed, and those of the later ones whose levels are at hand.
    /// Where a value may be long, it reads only that one, since every column could come to hold another.
    fn read_ahead(&mut self, bytes_max: usize) -> Result<()> {
        let later = match self.pages.value_bytes_max() <= READ_AHEAD_VALUE_BYTES_MAX {
            true => &self.levels[DEFINITION][self.next..],
            false => &[],
        };
        let count =
            1 + later.iter().take(READ_AHEAD_ENTRIES).filter(|&&it| it == self.defined).count();
        let empty = Values::new(self.values.kind);
        let mut values = std::mem::replace(&mut self.values, empty);
        values.clear(usize::MAX);
        self.read_values(count, (bytes_max / 4).max(1), &mut values)?;
        (self.values, self.next_value) = (values, 0);
        Ok(())
    }

    /// Decodes up to `wanted` more levels if all have been used. Returns false at the end of the
    /// chunk.
    #[inline]
    fn has_levels(&mut self, wanted: usize, decompressor: &mut Decompressor) -> Result<bool> {
        if self.next == self.levels[REPETITION].len() {
            self.pages.read_levels(wanted, &mut self.levels, decompressor)?;
            self.next = 0;
        }
        Ok(self.next < self.levels[REPETITION].len())
    }

    fn read_values(&mut self, count: usize, bytes_max: usize, out: &mut Values) -> Result<usize> {
        let Some(conversion) = &self.plan.conversion else {
            return self.pages.read_values(count, bytes_max, out);
        };
        let count = match conversion {
            Conversion::Pad(length) => {
                count.min((bytes_max.saturating_sub(out.data.len()) / length.max(&1)).max(1))
            }
            _ => count,
        };
        self.unconverted.clear(usize::MAX);
        let read = self.pages.read_values(count, bytes_max, &mut self.unconverted)?;
        let unfit = |why| FileError::Unfit(format!("column `{}` {why}", self.plan.name));
        self.dropped = conversion.apply(&self.unconverted, out).map_err(unfit)?;
        Ok(read)
    }
}

/// Appends a flag for each level, and returns how many of those are not null.
fn append_nulls(levels: &[u32], defined: u32, nulls: &mut Vec<bool>) -> usize {
    let start = nulls.len();
    nulls.resize(start + levels.len(), false);
    let rows = nulls[start..].iter_mut().zip(levels);
    vectorized(
        #[inline(always)]
        move || {
            let (mut present, defined) = (0, defined);
            for (null, &level) in rows {
                (*null, present) = (level != defined, present + u32::from(level == defined));
            }
            present as usize
        },
    )
}
