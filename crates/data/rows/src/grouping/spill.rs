//! An external merge sort, which brings the rows of each group together when they do not fit in memory.
//!
//! ```text
//! chunk    length of the rest (8 bytes), its xxh3 (8 bytes), rows (varint), column*
//! column   for each row: 1 for a null, or else 0 and a zigzag varint, or a varint length and bytes
//! ```

use std::cmp::Ordering;
use std::ops::Range;

use super::FirstRows;
use super::view::{HasValues, View};
use crate::bits::{Cursor, load, put_varint};
use crate::column::{Batch, Column, Kind};
use crate::layout::damaged;
use crate::schema::Physical;
use crate::xxh3::xxh3_64;
use crate::{ExecContext, JoinError, NewScratch, Scratch};

const HEADER_BYTES: usize = 16;
const MERGED_RUNS_MAX: usize = 64;

/// Rows in scratch, in chunks that are read one at a time.
pub struct ChunkFile {
    scratch: Box<dyn Scratch>,
    kinds: Vec<Kind>,
    /// Where the next chunk will begin.
    pub end: u64,
    /// The most that a chunk takes in memory.
    chunk_bytes_max: usize,
}

/// Runs in each of which the rows of a group are adjacent and in order. Groups are sorted by their hash.
pub struct SortedRuns<'a> {
    kept: &'a FirstRows,
    file: ChunkFile,
    runs: Vec<Range<u64>>,
    context: ExecContext<'a>,
    new_scratch: NewScratch<'a>,
}

/// A position in a run.
struct Head {
    unread: Range<u64>,
    chunk: Batch,
    hashes: Vec<u64>,
    row: usize,
}

/// Takes some rows, and the number of each within its group.
type Sink<'s> = dyn FnMut(&mut Batch, &[u64]) -> Result<(), JoinError> + 's;

impl<'a> SortedRuns<'a> {
    /// Merging takes half of the context's memory.
    pub fn new(kept: &'a FirstRows, context: ExecContext<'a>, new_scratch: NewScratch<'a>) -> Self {
        let file = ChunkFile::new(new_scratch, &kept.kinds);
        SortedRuns { kept, file, runs: Vec::new(), context, new_scratch }
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Sorts the batch, and writes it as one run.
    pub fn add(&mut self, batch: &Batch) -> Result<(), JoinError> {
        let hashes = self.kept.within.hashes(&View::of_all(&batch.columns), batch.rows());
        let mut sorted = Vec::from_iter(hashes.into_iter().zip(0..));
        sorted.sort_unstable_by(|&(ours, our_row), &(theirs, their_row)| {
            ours.cmp(&theirs).then_with(|| self.compare((batch, our_row), (batch, their_row)))
        });
        let (start, mut rows, mut bytes) = (self.file.end, Vec::new(), 0);
        for (at, &(_, row)) in sorted.iter().enumerate() {
            rows.push(row);
            bytes += batch.row_bytes(row);
            if bytes >= self.chunk_bytes() || at + 1 == sorted.len() {
                self.context.check()?;
                self.file.write(batch, rows.iter().copied())?;
                (_, bytes) = (rows.drain(..), 0);
            }
        }
        self.runs.push(start..self.file.end);
        Ok(())
    }

    /// Passes on the rows that are kept, group by group. A group that does not end with its batch
    /// is the only one in the next.
    pub fn merge(&mut self, sink: &mut Sink<'_>) -> Result<(), JoinError> {
        loop {
            let runs = std::mem::take(&mut self.runs);
            let fitting = self.context.memory_bytes / 3 / self.file.chunk_bytes_max.max(1);
            let at_once = fitting.clamp(2, MERGED_RUNS_MAX);
            let mut longer = ChunkFile::new(self.new_scratch, &self.kept.kinds);
            if runs.len() <= at_once {
                return self.merge_runs(&runs, sink).map(|()| self.file = longer);
            }
            for runs in runs.chunks(at_once) {
                let start = longer.end;
                self.merge_runs(runs, &mut |batch, _| longer.write(batch, 0..batch.rows()))?;
                self.runs.push(start..longer.end);
            }
            self.file = longer;
        }
    }

    fn merge_runs(&self, runs: &[Range<u64>], sink: &mut Sink<'_>) -> Result<(), JoinError> {
        // The next row is that of the last.
        let mut heads = Vec::new();
        for run in runs {
            let (unread, chunk) = (run.clone(), Batch::new(&[]));
            self.advance(Box::new(Head { unread, chunk, hashes: Vec::new(), row: 0 }), &mut heads)?;
        }
        let (mut out, mut numbers) = (Batch::new(&self.kept.kinds), Vec::new());
        let (mut bytes, mut number, mut is_group_cut) = (0, 1, false);
        while let Some(head) = heads.pop() {
            if number <= self.kept.rows {
                let columns = head.chunk.columns.iter().zip(&mut out.columns);
                columns.for_each(|(from, to)| from.value(head.row).push_to(to));
                numbers.push(number);
                bytes += head.chunk.row_bytes(head.row);
            }
            self.advance(head, &mut heads)?;
            let group_goes_on = heads.last().is_some_and(|next| {
                let last = (&out.columns[..], numbers.len() - 1);
                self.kept.within.equal(last, (&next.chunk.columns, next.row))
            });
            number = if group_goes_on { number + 1 } else { 1 };
            // While rows are skipped, the last one in `out` is what says which group they are in.
            let is_full = bytes >= self.chunk_bytes() && number <= self.kept.rows;
            if is_full || (is_group_cut && !group_goes_on) || heads.is_empty() {
                sink(&mut out, &numbers)?;
                out.advance(numbers.len(), self.chunk_bytes());
                numbers.clear();
                (bytes, is_group_cut) = (0, group_goes_on);
            }
        }
        Ok(())
    }

    /// Moves `head` to its next row, if it has one, and puts it in its place among `heads`.
    #[expect(clippy::vec_box, reason = "heads move once for each row")]
    fn advance(&self, mut head: Box<Head>, heads: &mut Vec<Box<Head>>) -> Result<(), JoinError> {
        head.row += 1;
        if head.row >= head.hashes.len() {
            if head.unread.is_empty() {
                return Ok(());
            }
            self.context.check()?;
            head.chunk = Batch::new(&self.kept.kinds);
            head.unread.start = self.file.read(head.unread.start, &mut head.chunk)?;
            let (columns, rows) = (View::of_all(&head.chunk.columns), head.chunk.rows());
            (head.hashes, head.row) = (self.kept.within.hashes(&columns, rows), 0);
        }
        let is_later = |other: &Head| {
            let rows = || self.compare((&other.chunk, other.row), (&head.chunk, head.row));
            other.hashes[other.row].cmp(&head.hashes[head.row]).then_with(rows).is_ge()
        };
        heads.insert(heads.partition_point(|other| is_later(other)), head);
        Ok(())
    }

    fn compare(&self, ours: (&Batch, usize), theirs: (&Batch, usize)) -> Ordering {
        let (ours, theirs) = ((&ours.0.columns[..], ours.1), (&theirs.0.columns[..], theirs.1));
        self.kept.within.compare(ours, theirs).then_with(|| self.kept.order.compare(ours, theirs))
    }

    fn chunk_bytes(&self) -> usize {
        (self.context.memory_bytes / 128).clamp(4 << 10, 256 << 10)
    }
}

impl ChunkFile {
    pub fn new(new_scratch: NewScratch<'_>, kinds: &[Kind]) -> ChunkFile {
        ChunkFile { scratch: new_scratch(), kinds: kinds.to_vec(), end: 0, chunk_bytes_max: 0 }
    }

    /// Appends these rows as one chunk.
    pub fn write(
        &mut self,
        batch: &Batch,
        rows: impl ExactSizeIterator<Item = usize> + Clone,
    ) -> Result<(), JoinError> {
        let decoded_bytes = rows.clone().map(|row| batch.row_bytes(row) + size_of::<u64>()).sum();
        self.chunk_bytes_max = self.chunk_bytes_max.max(decoded_bytes);
        let extra_bytes = 2 * (HEADER_BYTES + rows.len() * self.kinds.len());
        let mut bytes = Vec::with_capacity(decoded_bytes + extra_bytes);
        bytes.resize(HEADER_BYTES, 0);
        put_varint(rows.len() as u64, &mut bytes);
        for Column { values, nulls } in &batch.columns {
            for row in rows.clone() {
                bytes.push(nulls[row].into());
                if !nulls[row] {
                    stored_as(values.kind).put(values, values.words[row], &mut bytes);
                }
            }
        }
        let (header, body) = bytes.split_at_mut(HEADER_BYTES);
        let stated = [body.len() as u64, xxh3_64(body)].map(u64::to_le_bytes);
        header.copy_from_slice(stated.as_flattened());
        self.end += bytes.len() as u64;
        self.scratch.write_all(&bytes).and_then(|()| self.scratch.flush()).map_err(JoinError::Write)
    }

    /// Appends the rows of the chunk at `start` to `out`, and returns where the next one begins.
    pub fn read(&self, start: u64, out: &mut Batch) -> Result<u64, JoinError> {
        let read = |range| self.scratch.read_range(range).map_err(JoinError::Read);
        let body_start = start + HEADER_BYTES as u64;
        let header = read(start..body_start)?;
        let length = load(&header, 0).min(2 * self.chunk_bytes_max as u64);
        let body = read(body_start..self.end.min(body_start + length))?;
        let is_intact = xxh3_64(&body) == load(&header, 8);
        let decoded = is_intact.then(|| decode(Cursor(&body), out)).flatten();
        decoded.map(|()| body_start + length).ok_or_else(damaged)
    }
}

fn decode(mut body: Cursor<'_>, out: &mut Batch) -> Option<()> {
    let rows = body.count(usize::MAX)?;
    for column in &mut out.columns {
        crate::column::reserve(&mut column.values.words, rows);
        crate::column::reserve(&mut column.nulls, rows);
        for _ in 0..rows {
            if body.byte()? == 1 {
                column.push_null();
            } else {
                stored_as(column.values.kind).take(&mut body, &mut column.values)?;
                column.nulls.push(false);
            }
        }
    }
    Some(())
}

fn stored_as(kind: Kind) -> Physical {
    if kind == Kind::Bytes { Physical::Bytes } else { Physical::Int64 }
}
