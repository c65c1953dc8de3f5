//! Yields the rows of some row groups, a batch at a time, and shares memory among their columns.

use std::ops::Range;
use std::rc::Rc;

use parquet::file::metadata::ColumnChunkMetaData;

use super::codec::Decompressor;
use super::leaf::{LeafPlan, LeafReader};
use super::page::first_page;
use super::shelf::{Shelf, Stow};
use super::verified::VerifiedFile;
use super::{Input, Result, corrupt};
use crate::column::{Batch, Kind, ROW_BYTES_MAX, SLOT_BYTES};
use crate::shape::Shipped;

pub(crate) const BATCH_ROWS_MAX: usize = 2048;

const WHOLE_GROUP_STRETCH: f64 = 1.6;

/// Enough that the files of common writers need no shelf unless they have very many columns.
const RESERVE_BYTES_MIN: usize = 6 << 20;

pub(crate) struct Reader {
    input: Input,
    footer_bytes: usize,
    plans: Vec<Rc<LeafPlan>>,
    groups: std::vec::IntoIter<usize>,
    leaves: Vec<LeafReader>,
    decompressor: Decompressor,
    shelf: Shelf,
    /// Columns fill by bytes, so some run ahead of the rows that were given out.
    batch: Batch,
    /// The rows of the current row group that were given out last.
    given: Range<usize>,
    group_rows: usize,
    rows_max: usize,
    rows_wanted: usize,
    column_bytes: usize,
    page_bytes: usize,
}

impl Reader {
    /// Reads `columns` of `groups`, with about `page_bytes` for pages and `batch_bytes` for a batch.
    pub fn new(
        input: Input,
        columns: &[Shipped],
        groups: Vec<usize>,
        stow: &Stow,
        page_bytes: usize,
        batch_bytes: usize,
    ) -> Result<Reader> {
        let mut plans = Vec::new();
        for column in columns {
            plans.extend(input.plan(column)?.into_iter().map(Rc::new));
        }
        input.file.expect_readers(plans.len());

        let kinds: Vec<_> = plans.iter().map(|plan| plan.shipped.kind()).collect();
        let strings = kinds.iter().filter(|&&kind| kind == Kind::Bytes).count();
        let rows_max =
            (batch_bytes / 2 / (SLOT_BYTES * kinds.len().max(1))).clamp(1, BATCH_ROWS_MAX);
        Ok(Reader {
            footer_bytes: input.footer.memory_size(),
            input,
            plans,
            groups: groups.into_iter(),
            leaves: Vec::new(),
            decompressor: Decompressor::default(),
            shelf: Shelf::new(stow.clone(), page_bytes.max(RESERVE_BYTES_MIN)),
            batch: Batch::new(&kinds),
            given: 0..0,
            group_rows: 0,
            rows_max,
            rows_wanted: rows_max,
            column_bytes: (batch_bytes / 2 / strings.max(1)).max(1),
            page_bytes,
        })
    }

    /// A batch, and how many of its leading rows are the next of the file.
    pub fn next(&mut self) -> Result<Option<(&Batch, usize)>> {
        self.batch.advance(self.given.len(), 2 * self.column_bytes);
        self.given.start = self.given.end;
        if self.given.end == self.group_rows && !self.open_next_group()? {
            return Ok(None);
        }
        let wanted = self.rows_wanted.min(self.group_rows - self.given.end);
        for (leaf, column) in self.leaves.iter_mut().zip(&mut self.batch.columns) {
            leaf.fill(column, wanted, self.column_bytes, &mut self.decompressor)?;
        }
        let data_bytes = self.batch.columns.iter().map(|column| column.values.data.len());
        if data_bytes.sum::<usize>() > ROW_BYTES_MAX {
            return Err(corrupt(format!("a row is larger than {} MiB", ROW_BYTES_MAX >> 20)));
        }
        let rows = if self.plans.is_empty() { wanted } else { self.batch.rows() };
        if rows == 0 {
            return Err(corrupt("a column has fewer rows than its row group"));
        }
        self.rows_wanted = (2 * rows).max(self.rows_wanted / 2).min(self.rows_max);
        self.given.end += rows;
        Ok(Some((&self.batch, rows)))
    }

    /// What the reader holds between batches, or may come to hold within this row group.
    pub fn memory_bytes(&self) -> usize {
        let leaves: usize = self.leaves.iter().map(LeafReader::memory_bytes).sum();
        let file = self.footer_bytes + self.input.file.memory_bytes();
        file + leaves + Decompressor::MEMORY_BYTES + self.batch.memory_bytes()
    }

    /// What it takes on top of that for a moment, while it loads a page.
    pub fn passing_bytes(&self) -> usize {
        self.leaves.iter().map(LeafReader::passing_bytes).max().unwrap_or(0)
    }

    fn open_next_group(&mut self) -> Result<bool> {
        if !self.leaves.drain(..).all(|leaf| leaf.is_exhausted()) {
            return Err(corrupt("a column has more rows than its row group"));
        }
        let Some(group) = self.groups.next() else { return Ok(false) };
        self.fetch_from(group)?;
        let group = self.input.footer.row_group(group);
        let chunk = |plan: &LeafPlan| {
            group.columns().get(plan.chunk).ok_or_else(|| corrupt("a row group lacks a column"))
        };
        let sizes =
            self.plans.iter().map(|plan| Ok(chunk(plan)?.uncompressed_size().max(1) as f64));
        let sizes = sizes.collect::<Result<Vec<_>>>()?;
        let total: f64 = sizes.iter().sum();
        // A little more memory is well spent if no page must then be decompressed twice.
        let page_bytes = match self.page_bytes as f64 {
            usual if total < usual * WHOLE_GROUP_STRETCH => usual.max(1.01 * total),
            usual => usual,
        };
        for (plan, size) in self.plans.iter().zip(sizes) {
            // Shares by size make every column, if any, pass over its pages equally often.
            let share_bytes = (page_bytes * size / total) as usize;
            let (file, shelf) = (&self.input.file, &self.shelf);
            self.leaves.push(LeafReader::new(plan, file, shelf, chunk(plan)?, share_bytes)?);
        }
        (self.given, self.group_rows) = (0..0, group.num_rows() as usize);
        Ok(true)
    }

    /// A remote file fetches what is wanted of `group`, and of as many later ones as it likes.
    fn fetch_from(&self, group: usize) -> Result<()> {
        let VerifiedFile::Remote(file) = &*self.input.file else { return Ok(()) };
        let extents = |&group: &usize| {
            let chunks = self.input.footer.row_group(group).columns();
            let wanted = self.plans.iter().filter_map(|plan| chunks.get(plan.chunk));
            wanted.map(|chunk| extent(chunk, file.len())).collect()
        };
        file.prepare([&group].into_iter().chain(self.groups.as_slice()).map(extents))
    }
}

/// Where the footer says that a column chunk lies. It is only advice on what to fetch.
fn extent(chunk: &ColumnChunkMetaData, file_bytes: u64) -> Range<u64> {
    let start = first_page(chunk).unwrap_or(0);
    start.min(file_bytes)..(start + chunk.compressed_size().max(0) as u64).min(file_bytes)
}
