//! Yields the rows of some row groups, a batch at a time, and shares memory among their columns.

use std::ops::Range;
use std::rc::Rc;

use super::codec::Decompressor;
use super::hits::Hits;
use super::leaf::{LeafPlan, LeafReader};
use super::limits::{Holding, check_held};
use super::page_spill::{PageSpill, PageSpiller};
use super::unshred::ColumnReader;
use super::verified::VerifiedFile;
use super::{DeletedRows, FileError, GroupRows, Input, Prefetched, Result, check_row, corrupt};
use crate::KeyTest;
use crate::column::{Batch, Column, Kind, SLOT_BYTES, length_of};
use crate::resolved::Shipped;

pub(crate) const BATCH_ROWS_MAX: usize = 2048;

/// Keys are tested until a batch of them has passed, or so many batches have been decoded.
const TESTED_BATCHES_MAX: usize = 64;

/// If a whole row group takes less than this multiple of the memory for pages, it is given what it
/// needs.
const WHOLE_GROUP_FACTOR_MAX: f64 = 1.6;

/// The smallest shared reserve. With this much, the files of common writers need no spilling unless
/// they have very many columns.
const RESERVE_BYTES_MIN: usize = 6 << 20;

/// With so many leaves, the first pages could take all of the reserve.
const WIDE_LEAVES_MIN: usize = 512;

/// A batch with more strings than this, and than its budget, has a long value in it.
const LONG_BATCH_BYTES_MIN: usize = 1 << 20;

pub(crate) struct Reader {
    input: Input,
    plans: Vec<Rc<LeafPlan>>,
    /// The row groups that have not been opened yet.
    groups: std::vec::IntoIter<GroupRows>,
    /// One reader for each leaf in the current row group.
    leaves: Vec<ColumnReader>,
    decompressor: Decompressor,
    page_spill: PageSpill,
    /// A column stops filling when its strings reach `column_bytes`, so the others may hold rows
    /// beyond those that were returned.
    batch: Batch,
    deleted: DeletedRows,
    hits: Option<Hits>,
    group: usize,
    /// The rows of the current row group that were decoded last, and how many of them were not
    /// deleted, and so were returned.
    given: Range<usize>,
    given_rows: usize,
    is_released: bool,
    /// If present, it is added to each row's position in the file, which gives the batch one more column.
    first_id: Option<u64>,
    /// Where the batch has columns that its caller has put in. They ascend.
    inserted: Vec<usize>,
    /// Where the wanted rows of that row group end.
    group_rows: usize,
    rows_max: usize,
    /// The size of the next batch. It adapts to the rows that actually fit, so that few columns run
    /// ahead.
    rows_wanted: usize,
    column_bytes: usize,
    long_batch_bytes: usize,
    /// The memory for pages, which the columns of a row group divide among themselves.
    page_bytes: usize,
    /// The same with the reserve and some slack. Only pages that cannot be read in parts take more.
    page_bytes_max: usize,
}

impl Reader {
    /// Reads `columns` from the row groups `groups`, with about `page_bytes` of memory for pages
    /// and `batch_bytes` for a batch.
    pub fn new(
        input: Input,
        columns: &[Shipped],
        groups: Vec<usize>,
        page_spiller: &PageSpiller,
        page_bytes: usize,
        batch_bytes: usize,
    ) -> Result<Reader> {
        let groups = input.whole(groups);
        Reader::of_rows(input, columns, groups, page_spiller, page_bytes, batch_bytes)
    }

    /// The same for what [`Input::rows_of`] has given.
    pub fn of_rows(
        input: Input,
        columns: &[Shipped],
        groups: Vec<GroupRows>,
        page_spiller: &PageSpiller,
        page_bytes: usize,
        batch_bytes: usize,
    ) -> Result<Reader> {
        let mut plans = Vec::new();
        for column in columns {
            plans.extend(input.plan(column)?.into_iter().map(Rc::new));
        }
        input
            .file
            .expect_readers(plans.iter().map(|it| it.chunks().len()).sum(), page_bytes * 2 / 5);
        if let VerifiedFile::Local(file) = &*input.file {
            file.expect_ranges(groups.iter().flat_map(|it| chunk_ranges(&input, &plans, it.group)));
        }

        let kinds: Vec<_> = plans.iter().map(|plan| plan.shipped.kind()).collect();
        let strings = kinds.iter().filter(|&&kind| kind == Kind::Bytes).count();
        let rows_max =
            (batch_bytes / 2 / (SLOT_BYTES * kinds.len().max(1))).clamp(1, BATCH_ROWS_MAX);
        Ok(Reader {
            input,
            plans,
            groups: groups.into_iter(),
            leaves: Vec::new(),
            decompressor: Decompressor::default(),
            page_spill: PageSpill::new(page_spiller.clone(), page_bytes.max(RESERVE_BYTES_MIN)),
            batch: Batch::new(&kinds),
            deleted: DeletedRows::default(),
            hits: None,
            group: 0,
            given: 0..0,
            given_rows: 0,
            is_released: false,
            first_id: None,
            inserted: Vec::new(),
            group_rows: 0,
            rows_max,
            rows_wanted: rows_max,
            column_bytes: (batch_bytes / 2 / strings.max(1)).max(1),
            long_batch_bytes: LONG_BATCH_BYTES_MIN.max(batch_bytes),
            page_bytes,
            page_bytes_max: 2 * page_bytes + page_bytes.max(RESERVE_BYTES_MIN),
        })
    }

    pub fn without(self, deleted: DeletedRows) -> Reader {
        Reader { deleted, ..self }
    }

    /// Such a reader must test no keys.
    pub fn numbering(self, first_id: Option<u64>) -> Reader {
        Reader { first_id, ..self }
    }

    /// Has it yield only the rows whose first `keys` leaves pass `test`.
    pub fn testing(self, test: KeyTest, keys: usize) -> Reader {
        let kinds = Vec::from_iter(self.batch.columns.iter().map(|it| it.values.kind));
        Reader { hits: Some(Hits::new(test, keys, &kinds)), ..self }
    }

    /// For a caller that adds to each row. A batch then has at most `rows_max` rows, and its strings
    /// get only one of so many `shares` of their memory.
    pub fn leaving_room(self, rows_max: usize, shares: usize) -> Reader {
        let rows_max = rows_max.clamp(1, self.rows_max);
        let column_bytes = (self.column_bytes / shares.max(1)).max(1);
        Reader { rows_max, rows_wanted: rows_max, column_bytes, ..self }
    }

    /// Returns a batch, and how many of its leading rows are the next rows of the file, which is
    /// zero if none was wanted. Returns `None` after the last row group.
    pub fn next(&mut self) -> Result<Option<(&Batch, usize)>> {
        self.release();
        self.is_released = false;
        self.given.start = self.given.end;
        let has_hits = self.hits.as_ref().is_some_and(|hits| !hits.rows.is_empty());
        if !has_hits && self.given.end == self.group_rows && !self.open_next_group()? {
            return Ok(None);
        }
        let unread = self.find_hits()?.unwrap_or(self.group_rows - self.given.end);
        if unread == 0 && self.hits.is_some() {
            return Ok(Some((&self.batch, 0)));
        }
        let wanted = self.rows_wanted.min(unread);
        let (data_bytes, held_bytes) = self.fill(wanted)?;
        let rows = if self.plans.is_empty() { wanted } else { self.batch.rows() };
        if rows == 0 {
            return Err(too_few_rows());
        }
        if data_bytes > self.long_batch_bytes {
            let row_bytes = (0..rows).map(|row| self.batch.row_bytes(row)).max().unwrap_or(0);
            check_row(row_bytes)?;
            // The scan is about to copy the row twice.
            check_held("a row, with its file's footer and pages,", held_bytes + 2 * row_bytes)?;
        }
        self.rows_wanted = (2 * rows).max(self.rows_wanted / 2).min(self.rows_max);
        if let Some(hits) = &mut self.hits {
            self.given_rows = hits.rows.drain(..rows).len();
        } else {
            self.given.end += rows;
            self.given_rows = self.deleted.remove(self.group, self.given.clone(), &mut self.batch);
        }
        if let Some(first) = self.first_id {
            let mut ids = Column::new(Kind::Integer);
            ids.values.words.extend(self.positions().into_iter().map(|position| first + position));
            ids.nulls.resize(self.given_rows, false);
            self.batch.columns.push(ids);
        }
        Ok(Some((&self.batch, self.given_rows)))
    }

    /// The batch that was returned last, with these columns put in at their positions, which must ascend.
    pub fn insert(&mut self, columns: impl Iterator<Item = (usize, Column)>) -> Result<&Batch> {
        for (at, column) in columns {
            self.batch.columns.insert(at, column);
            self.inserted.push(at);
        }
        if !self.inserted.is_empty() && self.batch.bytes() > self.long_batch_bytes {
            check_row(
                (0..self.given_rows).map(|row| self.batch.row_bytes(row)).max().unwrap_or(0),
            )?;
        }
        Ok(&self.batch)
    }

    /// Unless some hits are still to be returned, tests more keys, and puts those that pass in the
    /// batch. Returns how many hits there are, or `None` if the reader tests nothing.
    fn find_hits(&mut self) -> Result<Option<usize>> {
        let Some(mut hits) = self.hits.take() else { return Ok(None) };
        for _ in 0..if hits.rows.is_empty() { TESTED_BATCHES_MAX } else { 0 } {
            let (start, unread) = (self.given.end, self.group_rows - self.given.end);
            let is_full = |key: &Column| key.values.data.len() >= self.column_bytes / 2;
            if unread == 0
                || 2 * hits.rows.len() >= self.rows_max
                || (!hits.rows.is_empty() && self.batch.columns.iter().any(is_full))
            {
                break;
            }
            std::mem::swap(&mut self.batch, &mut hits.keys);
            self.fill(self.rows_max.min(unread))?;
            std::mem::swap(&mut self.batch, &mut hits.keys);
            let (keys, rows) = (&hits.keys.columns, hits.keys.rows());
            if rows == 0 {
                return Err(too_few_rows());
            }
            let mut passing = hits.test.hits(keys, rows);
            passing.retain(|row| !self.deleted.contains(self.group, start + row));
            for (key, column) in keys.iter().zip(&mut self.batch.columns) {
                passing.iter().for_each(|&row| column.push_from(key, row));
            }
            hits.rows.extend(passing.iter().map(|row| start + row));
            hits.keys.advance(rows, 2 * self.column_bytes);
            self.given.end += rows;
        }
        Ok(Some(self.hits.insert(hits).rows.len()))
    }

    /// The position in its file of each row that was returned last, for a reader that tests no keys.
    pub fn positions(&self) -> Vec<u64> {
        let start: u64 = (0..self.group).map(|it| self.input.group_rows(it)).sum();
        let live = self.given.clone().filter(|&row| !self.deleted.contains(self.group, row));
        live.map(|row| start + row as u64).collect()
    }

    /// Frees the rows that were returned last.
    pub fn release(&mut self) {
        if !std::mem::replace(&mut self.is_released, true) {
            self.inserted.drain(..).rev().for_each(|at| drop(self.batch.columns.remove(at)));
            self.batch.columns.truncate(self.plans.len());
            self.batch.advance(std::mem::take(&mut self.given_rows), 2 * self.column_bytes);
        }
    }

    /// Reads up to `wanted` rows into each column. Returns the bytes of the batch's strings, and all
    /// that the reader holds beyond its budget.
    fn fill(&mut self, wanted: usize) -> Result<(usize, usize)> {
        // Each column checks its own sizes, but a file can have thousands of columns, so the sums
        // are checked too.
        let mut data_bytes: usize = self.batch.columns.iter().map(|it| it.values.data.len()).sum();
        let mut page_bytes: usize = self.leaves.iter().map(ColumnReader::memory_bytes).sum();
        let held = |data_bytes: usize, page_bytes: usize| {
            self.input.footer_bytes + data_bytes + page_bytes.saturating_sub(self.page_bytes_max)
        };
        let (holding, mut first_row_bytes) = (Holding, 0);
        for (at, (leaf, column)) in self.leaves.iter_mut().zip(&mut self.batch.columns).enumerate()
        {
            // While one long value waits for its turn, no other column may run ahead to another.
            let has_strings = column.values.kind == Kind::Bytes;
            let wanted = if has_strings && data_bytes > self.long_batch_bytes { 1 } else { wanted };
            holding.set(held(data_bytes, page_bytes));
            data_bytes -= column.values.data.len();
            page_bytes -= leaf.memory_bytes();
            let (most, decompressor) = ((self.rows_max, self.column_bytes), &mut self.decompressor);
            match &mut self.hits {
                None => leaf.fill(column, wanted, self.column_bytes, decompressor)?,
                Some(it) => {
                    it.cursors[at].fill(leaf, &it.rows[..wanted], column, most, decompressor)?
                }
            }
            data_bytes += column.values.data.len();
            page_bytes += leaf.memory_bytes();
            let first = column.values.words.first().filter(|_| has_strings);
            first_row_bytes += first.map_or(0, |&word| length_of(word));
            check_row(first_row_bytes)?;
            check_held("one page of each column", held(data_bytes, page_bytes))?;
        }
        Ok((data_bytes, held(data_bytes, page_bytes)))
    }

    /// The memory that the reader holds between batches, or may come to hold within this row group.
    pub fn memory_bytes(&self) -> usize {
        let leaves: usize = self.leaves.iter().map(ColumnReader::memory_bytes).sum();
        let file =
            self.input.footer_bytes + self.input.file.memory_bytes() + self.deleted.memory_bytes();
        let hits = self.hits.as_ref().map_or(0, Hits::memory_bytes);
        file + leaves + hits + Decompressor::MEMORY_BYTES + self.batch.memory_bytes()
    }

    /// The memory that it needs briefly on top of that, while it loads a page.
    pub fn transient_bytes(&self) -> usize {
        self.leaves.iter().map(ColumnReader::transient_bytes).max().unwrap_or(0)
    }

    /// Fetches what the first read of a remote file would, and hands it over. A local file has nothing
    /// to fetch.
    pub fn into_prefetched(mut self) -> Result<Option<Prefetched>> {
        if let Some(GroupRows { group, .. }) = self.groups.next() {
            self.prefetch_from(group)?;
        }
        let VerifiedFile::Remote(file) = &*self.input.file else { return Ok(None) };
        Ok(Some(file.take_prefetched()))
    }

    fn open_next_group(&mut self) -> Result<bool> {
        if let Some(hits) = &mut self.hits {
            // The others have stopped at their last hit.
            let keys = hits.keys.columns.len().min(self.leaves.len());
            for (leaf, cursor) in self.leaves.drain(keys..).zip(&hits.cursors[keys..]) {
                if cursor.position > 0 {
                    leaf.finish(&mut self.decompressor)?;
                }
            }
            hits.cursors.iter_mut().for_each(|cursor| cursor.position = 0);
        }
        if !self.leaves.is_empty() && (self.group_rows as u64) < self.input.group_rows(self.group) {
            self.leaves.drain(..).try_for_each(|leaf| leaf.finish(&mut self.decompressor))?;
        }
        if !self.leaves.drain(..).all(|leaf| leaf.is_exhausted()) {
            return Err(corrupt("a column has more rows than its row group"));
        }
        let Some(GroupRows { group, rows }) = self.groups.next() else { return Ok(false) };
        self.group = group;
        self.prefetch_from(group)?;
        let group = &self.input.row_groups[group];
        let chunk = |at| group.chunks.get(at).ok_or_else(|| corrupt("a row group lacks a column"));
        let size = |at: usize| Ok(chunk(at)?.uncompressed_bytes.max(1) as f64);
        let total = self.plans.iter().flat_map(|it| it.chunks()).map(size).sum::<Result<f64>>()?;
        // A little more memory is well spent if no page must then be decompressed twice.
        let page_bytes = match self.page_bytes as f64 {
            usual if total < usual * WHOLE_GROUP_FACTOR_MAX => usual.max(1.01 * total),
            usual => usual,
        };
        self.page_spill.favours_dictionaries =
            self.plans.len() >= WIDE_LEAVES_MIN && total > 2.0 * page_bytes;
        let open = |plan: &Rc<LeafPlan>| {
            // With shares in proportion to size, every column decompresses its pages equally often
            // if memory is short.
            let share_bytes =
                ((page_bytes * size(plan.chunk)? / total) as usize).min(crate::row_bytes_max());
            LeafReader::new(
                plan,
                &self.input.file,
                &self.page_spill,
                chunk(plan.chunk)?,
                share_bytes,
            )
        };
        for plan in &self.plans {
            self.leaves.push(ColumnReader::new(plan, open)?);
        }
        // Where keys are tested, the other leaves skip to their first hit instead.
        let eager = self.hits.as_ref().map_or(usize::MAX, |hits| hits.keys.columns.len());
        for leaf in self.leaves.iter_mut().take(eager) {
            if leaf.skip(rows.start, &mut self.decompressor)? < rows.start {
                return Err(too_few_rows());
            }
        }
        (self.given, self.group_rows) = (rows.start..rows.start, rows.end);
        Ok(true)
    }

    /// Has a remote file prefetch the wanted columns of `group`, and of later row groups if they
    /// are small.
    fn prefetch_from(&self, group: usize) -> Result<()> {
        let VerifiedFile::Remote(file) = &*self.input.file else { return Ok(()) };
        let groups = [&group].into_iter().chain(self.groups.as_slice().iter().map(|it| &it.group));
        file.prefetch(groups.map(|&group| chunk_ranges(&self.input, &self.plans, group)))
    }
}

fn too_few_rows() -> FileError {
    corrupt("a column has fewer rows than its row group")
}

/// The byte ranges of the column chunks that `plans` read in one row group.
fn chunk_ranges(input: &Input, plans: &[Rc<LeafPlan>], group: usize) -> Vec<Range<u64>> {
    let chunks = &input.row_groups[group].chunks;
    let wanted = plans.iter().flat_map(|plan| plan.chunks()).filter_map(|at| chunks.get(at));
    wanted.map(|chunk| chunk.range(input.file.len())).collect()
}
