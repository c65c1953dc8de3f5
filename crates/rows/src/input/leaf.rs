//! Turns the levels and values of one leaf into the column in which it travels.

use std::rc::Rc;

use parquet::file::metadata::ColumnChunkMetaData;

use super::codec::Decompressor;
use super::convert::Conversion;
use super::page::Pages;
use super::shelf::Shelf;
use super::verified::VerifiedFile;
use super::{Result, corrupt};
use crate::bits::put_varint;
use crate::column::{Column, ROW_BYTES_MAX, Values, place};
use crate::schema::Leaf;

/// How one leaf of a file is read.
pub struct LeafPlan {
    /// The name of its top-level column.
    pub name: String,
    /// Its position in each row group.
    pub chunk: usize,
    pub stored: Leaf,
    pub shipped: Leaf,
    pub conversion: Option<Conversion>,
}

pub struct LeafReader {
    plan: Rc<LeafPlan>,
    pages: Pages,
    /// Repetition and definition levels, of which those from `next` on have not been used.
    levels: [Vec<u32>; 2],
    next: usize,
    /// The definition level of an entry that has a value.
    defined: u32,
    unconverted: Values,
}

impl LeafReader {
    pub fn new(
        plan: &Rc<LeafPlan>,
        file: &Rc<VerifiedFile>,
        shelf: &Shelf,
        chunk: &ColumnChunkMetaData,
        share_bytes: usize,
    ) -> Result<LeafReader> {
        Ok(LeafReader {
            plan: plan.clone(),
            pages: Pages::new(file, shelf, chunk, &plan.stored, share_bytes)?,
            levels: Default::default(),
            next: 0,
            defined: plan.stored.definition_max().into(),
            unconverted: Values::new(plan.stored.physical.kind()),
        })
    }

    /// Appends rows until `out` has `rows` of them or `bytes_max`, or the chunk ends.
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
        while out.len() < rows
            && out.values.data.len() < bytes_max
            && self.has_levels(rows - out.len(), decompressor)?
        {
            let start = out.len();
            let (levels, defined) = (&self.levels[1][self.next..], self.defined);
            let levels = &levels[..levels.len().min(rows - start)];
            out.nulls.extend(levels.iter().map(|&level| level != defined));
            let present =
                levels.iter().map(|&level| u32::from(level == defined)).sum::<u32>() as usize;
            let read = self.read_values(present, bytes_max, &mut out.values)?;
            if read < present
                && let Some(unread) = (start..out.len()).filter(|&row| !out.nulls[row]).nth(read)
            {
                out.nulls.truncate(unread);
            }
            out.spread(start);
            self.next += out.len() - start;
        }
        Ok(())
    }

    pub fn is_exhausted(&self) -> bool {
        self.pages.is_exhausted() && self.next == self.levels[0].len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.pages.memory_bytes() + 8 * self.levels[0].capacity() + self.unconverted.memory_bytes()
    }

    pub fn passing_bytes(&self) -> usize {
        self.pages.passing_bytes()
    }

    fn fill_nested(
        &mut self,
        out: &mut Column,
        rows: usize,
        bytes_max: usize,
        decompressor: &mut Decompressor,
    ) -> Result<()> {
        let definitions = self.plan.stored.definitions_in(&self.plan.shipped);
        let repetitions = u64::from(self.plan.stored.repetition_max()) + 1;
        let physical = self.plan.shipped.physical;
        let mut value = Values::new(physical.kind());
        while out.len() < rows
            && out.values.data.len() < bytes_max
            && self.has_levels(rows, decompressor)?
        {
            if self.levels[0][self.next] != 0 {
                return Err(corrupt("a row begins in the middle of a list"));
            }
            if definitions[self.levels[1][self.next] as usize] == 0 {
                out.push_null();
                self.next += 1;
                continue;
            }
            let start = out.values.data.len();
            loop {
                let [repetition, definition] = [0, 1].map(|kind| self.levels[kind][self.next]);
                self.next += 1;
                let levels = u64::from(definitions[definition as usize]) * repetitions;
                put_varint(levels + u64::from(repetition), &mut out.values.data);
                if definition == self.defined {
                    value.clear(usize::MAX);
                    self.read_values(1, usize::MAX, &mut value)?;
                    physical.put(&value, value.words[0], &mut out.values.data);
                }
                let continues =
                    self.has_levels(rows, decompressor)? && self.levels[0][self.next] > 0;
                if !continues || out.values.data.len() > ROW_BYTES_MAX {
                    break;
                }
            }
            crate::overdraft::load(out.values.data.len() - start);
            out.values.words.push(place(start, out.values.data.len() - start));
            out.nulls.push(false);
        }
        Ok(())
    }

    #[inline]
    fn has_levels(&mut self, wanted: usize, decompressor: &mut Decompressor) -> Result<bool> {
        if self.next == self.levels[0].len() {
            self.pages.read_levels(wanted, &mut self.levels, decompressor)?;
            self.next = 0;
        }
        Ok(self.next < self.levels[0].len())
    }

    fn read_values(&mut self, count: usize, bytes_max: usize, out: &mut Values) -> Result<usize> {
        let Some(conversion) = &self.plan.conversion else {
            return self.pages.read_values(count, bytes_max, out);
        };
        self.unconverted.clear(usize::MAX);
        let read = self.pages.read_values(count, bytes_max, &mut self.unconverted)?;
        conversion.apply(&self.unconverted, out).map(|()| read).ok_or_else(|| {
            corrupt(format!(
                "column `{}` has a value beyond the range of its type, or of the key that it is \
                 joined to; cast both keys to one type",
                self.plan.name
            ))
        })
    }
}
