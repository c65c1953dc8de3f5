//! Cuts the rows of one leaf into pages.
//!
//! Many rows at once become pages straight from the join's batch, and no string is copied before it is
//! encoded. Rows that come a few at a time are [`Staged`] first, and so are all nested ones.

use std::mem::take;
use std::ops::Range;

use super::chunk::ChunkWriter;
use super::compress::Compressor;
use super::dictionary::KnownIndexes;
use super::page::{CACHED_STRING_BYTES_MAX, Page};
use super::runs::Runs;
use super::staged::Staged;
use super::{PAGE_ROWS_MAX, Selection, unwritable};
use crate::JoinError;
use crate::column::{Column, Kind, Values, length_of, start_of};
use crate::schema::EntryFormat;
use crate::simd::prefetch;

/// The rows of a leaf that is not null in all of them.
pub type Source<'a> = (Selection<'a>, &'a Runs<'a>);

pub struct LeafWriter<'a> {
    pub staged: Staged,
    pub chunk: ChunkWriter<'a>,
}

impl LeafWriter<'_> {
    /// How much the staged strings may add to [`ChunkWriter::group_bytes`].
    pub fn growth_bytes(&self) -> usize {
        self.staged.values.data.len() * if self.chunk.has_dictionary() { 2 } else { 1 }
    }

    /// Writes a `part` of the rows as whole pages, in about `bytes_max`. Nothing may be staged.
    /// `is_last` says that the chunk ends with them.
    pub fn write_pages(
        &mut self,
        source: Option<Source<'_>>,
        mut part: Range<usize>,
        is_last: bool,
        bytes_max: usize,
        zstd: &mut Compressor,
    ) -> Result<(), JoinError> {
        if let Some((Selection { column, .. }, runs)) = source
            && runs.covers_much_of(part.clone(), column.len())
        {
            warm(column);
        }
        let (mut rows_max, mut known) = (PAGE_ROWS_MAX, KnownIndexes::default());
        while !part.is_empty() {
            let end = part.start + part.len().div_ceil(part.len().div_ceil(rows_max));
            let (rows, is_last) = (part.start..end, is_last && end == part.end);
            if let Some((selection, runs)) = source.filter(|_| !self.staged.leaf.is_nested()) {
                let page = Page::gather(&self.staged.leaf, selection, runs, rows);
                let page = page.ok_or_else(|| self.chunk.unsuited())?;
                if 2 * page.plain_bytes() > bytes_max && page.entries > 1 {
                    rows_max = page.entries / 2;
                    continue;
                }
                let mut copies = Values::new(Kind::Bytes);
                let page = page.with_strings_together(&mut copies, bytes_max / 4);
                self.chunk.write_page((&page, &mut known), zstd, is_last).map_err(unwritable)?;
            } else {
                self.stage(source, rows, bytes_max, zstd)?;
                self.write_staged(zstd, is_last, 0)?;
            }
            part.start = end;
        }
        Ok(())
    }

    /// Stages a `part` of the rows.
    ///
    /// Lists take many times more once they are staged, so some may become pages at once. Only a list
    /// that takes more than `bytes_max` by itself is cut between two pages. Returns whether any page
    /// was written, after which the row group cannot end before these rows.
    pub fn stage(
        &mut self,
        source: Option<Source<'_>>,
        part: Range<usize>,
        bytes_max: usize,
        zstd: &mut Compressor,
    ) -> Result<bool, JoinError> {
        let Some((selection @ Selection { column, rows, .. }, runs)) = source else {
            self.staged.push_nulls(part.len()).ok_or_else(|| self.chunk.unsuited())?;
            return Ok(false);
        };
        if !self.staged.leaf.is_nested() {
            let page = Page::gather(&self.staged.leaf, selection, runs, part);
            self.staged.push(&page.ok_or_else(|| self.chunk.unsuited())?);
            return Ok(false);
        }
        let (format, mut has_written) = (EntryFormat::of(&self.staged.leaf), false);
        let (rows, Values { words, data, .. }) = (&rows[part], &column.values);
        for (at, row) in rows.iter().map(|&row| row as usize).enumerate() {
            // The rows lie all over the column, and each takes too long for the processor to look ahead.
            if let Some(&[sooner, .., later]) = rows.get(at + 4..at + 9) {
                prefetch(words, later as usize);
                prefetch(&column.nulls, later as usize);
                prefetch(data, start_of(words[sooner as usize]));
            }
            if column.nulls[row] {
                self.staged.push_nulls(1).ok_or_else(|| self.chunk.unsuited())?;
                continue;
            }
            let mut entries = format.read(column.values.bytes(column.values.words[row]));
            let mut is_first = true;
            while is_first || !entries.is_done() {
                if !is_first || self.staged.bytes() > 2 * bytes_max {
                    self.write_early_page(zstd, bytes_max)?;
                    has_written = true;
                }
                let pushed = self.staged.push_entries(&mut entries, take(&mut is_first), bytes_max);
                pushed.ok_or_else(|| self.chunk.unsuited())?;
                // Even a run of one list is not a run of values.
                self.staged.recurs = true;
            }
        }
        Ok(has_written)
    }

    /// Makes the only page of a new chunk, from one row.
    pub fn write_only_row(
        &mut self,
        selection: Option<Selection<'_>>,
        bytes_max: usize,
        zstd: &mut Compressor,
    ) -> Result<(), JoinError> {
        let value = selection
            .filter(|_| self.chunk.takes_long_strings())
            .map(|it| (&it.column.values, it.column.values.words[it.rows[0] as usize]));
        if let Some((values, word)) = value.filter(|&(_, word)| length_of(word) > bytes_max) {
            return self.chunk.write_long_string(values, word, zstd).map_err(unwritable);
        }
        let runs = selection.map(|it| Runs::of(it.rows, it.column.len()));
        self.write_pages(selection.zip(runs.as_ref()), 0..1, true, bytes_max, zstd)
    }

    /// Writes a page at a point where the row group cannot end. So a dictionary that has outgrown
    /// `bytes_max` ends instead.
    pub fn write_early_page(
        &mut self,
        zstd: &mut Compressor,
        bytes_max: usize,
    ) -> Result<(), JoinError> {
        self.write_staged(zstd, false, 0)?;
        self.chunk.limit_dictionary(bytes_max, zstd).map_err(unwritable)
    }

    /// Makes a page of the staged rows, and keeps at most `keep_bytes` of buffers for the next.
    pub fn write_staged(
        &mut self,
        zstd: &mut Compressor,
        is_last: bool,
        keep_bytes: usize,
    ) -> Result<(), JoinError> {
        // Some readers take an empty page for the end of its chunk.
        if self.staged.entries() > 0 {
            let (page, known) = (&self.staged.page(), &mut KnownIndexes::default());
            self.chunk.write_page((page, known), zstd, is_last).map_err(unwritable)?;
        }
        self.staged.clear(keep_bytes);
        Ok(())
    }
}

/// Brings a column into the cache by reading it in order, which is several times quicker than having the
/// gather miss each line.
fn warm(column: &Column) {
    const LINE_BYTES: usize = 64;
    fn touch<T: Copy + Into<u64>>(items: &[T], bytes_max: usize) -> u64 {
        let items = if size_of_val(items) <= bytes_max { items } else { &[] };
        items.iter().step_by(LINE_BYTES / size_of::<T>()).fold(0, |all, &item| all | item.into())
    }
    let Values { data, words, .. } = &column.values;
    std::hint::black_box(touch(data, CACHED_STRING_BYTES_MAX) | touch(words, 4 << 20));
}
