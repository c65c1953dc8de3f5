//! Builds runs for a scan. Rows are staged in one batch as they arrive, and are packed into the pieces
//! of their partitions when there are enough, or when the scan's memory is full.

use std::sync::Arc;

use lazyjoin_model::{Side, Span};

use super::habits::Habit;
use super::{CHECKSUM_BYTES, Granule, LONG_ROW_BYTES, Run, checksum};
use crate::bits::{store_varint, varint_bytes};
use crate::column::dictionary::CodeMap;
use crate::column::{Batch, Column, Kind, SLOT_BYTES, length_of, reserve};
use crate::piece::Packer;
use crate::{Content, ResolvedJoin};

/// A merge reads whole granules for what may be a few rows, and the index has an entry for each. So a
/// run is cut into [`GRANULES`], or if it is short into as few as [`GRANULES_OF_SHORT_RUN`] of the
/// usual size, within the least and the greatest size.
const GRANULE_BYTES_MIN: usize = 1 << 10;
const GRANULE_BYTES_USUAL: usize = 4 << 10;
const GRANULE_BYTES_MAX: usize = 8 << 10;
const GRANULES: usize = 2048;
const GRANULES_OF_SHORT_RUN: usize = 384;

/// Staged rows are packed faster if they are still in the processor's cache, and every later step is
/// faster for larger pieces. So a run ends once it has both this much, and so many rows for each partition.
const STAGED_BYTES_AMPLE: usize = 4 << 20;
const CELL_ROWS_AMPLE: usize = 64;

/// The most that a cell takes besides its lanes and text, and that a number or a string's tag and
/// length take in lanes.
const CELL_BYTES_MAX: usize = 10;
const NUMBER_BYTES_MAX: usize = 9;
const STRING_BYTES_MAX: usize = 6;
/// What a number is taken to need until its run is packed.
const NUMBER_BYTES_GUESS: usize = 4;

pub struct RunBuilder {
    /// The partitions whose rows go into the run.
    keep: Span,
    habit: Arc<Habit>,
    dictionary_bytes_max: usize,
    /// The rows in their order of arrival. Its buffers are reused for the next run.
    staged: Batch,
    /// For each column, where the entries of the reader's dictionary are in `staged`.
    copies: Vec<CodeMap>,
    /// The partition of each row, counted from the first of `keep`.
    partitions: Vec<u32>,
    literal_bytes: usize,
    string_columns: usize,
}

/// Where the pieces and the granules of a run lie.
struct Layout {
    starts: Vec<usize>,
    granules: Vec<Granule>,
    bytes: usize,
}

impl RunBuilder {
    pub fn new(
        resolved: &ResolvedJoin,
        (side, content): (Side, Content),
        keep: Span,
        dictionary_bytes_max: usize,
    ) -> RunBuilder {
        let kinds = resolved.kinds(side, content);
        RunBuilder {
            keep,
            habit: resolved.habits().of(side, content),
            dictionary_bytes_max,
            staged: Batch::new(kinds),
            copies: vec![CodeMap::default(); kinds.len()],
            partitions: Vec::new(),
            literal_bytes: 0,
            string_columns: kinds.iter().filter(|&&kind| kind == Kind::Bytes).count(),
        }
    }

    /// Takes one row of `batch` for each of `partitions`, where `None` drops the row. `batch` may have
    /// more columns than the run. `note` is told the partition and a guess of the size of every row
    /// that is not dropped, whether or not it is kept.
    pub fn push(
        &mut self,
        batch: &Batch,
        partitions: &[Option<u32>],
        mut note: impl FnMut(u32, usize),
    ) {
        let columns = &batch.columns[..self.copies.len()];
        let mut sizes = vec![self.sum_by_kind(NUMBER_BYTES_GUESS, 1); partitions.len()];
        for Column { values, .. } in columns.iter().filter(|it| it.values.kind == Kind::Bytes) {
            sizes.iter_mut().zip(&values.words).for_each(|(size, &word)| *size += length_of(word));
        }
        let (start, mut kept) = (self.partitions.len(), Vec::with_capacity(partitions.len()));
        reserve(&mut self.partitions, partitions.len());
        for ((row, &partition), size) in (0..).zip(partitions).zip(sizes) {
            let Some(partition) = partition else { continue };
            note(partition, size);
            if self.keep.contains(partition) {
                kept.push(row);
                self.partitions.push(partition - self.keep.start);
            }
        }
        if kept.is_empty() {
            return;
        }
        if start == 0 {
            self.habit.begin(&mut self.staged);
        }
        for ((to, from), copies) in
            self.staged.columns.iter_mut().zip(columns).zip(&mut self.copies)
        {
            to.extend_from(from, &kept, copies);
            self.literal_bytes += to.values.literal_bytes(start);
        }
    }

    /// Whether more rows would gain less than they cost.
    pub fn is_full(&self) -> bool {
        self.staged_bytes() >= STAGED_BYTES_AMPLE
            && self.partitions.len() >= CELL_ROWS_AMPLE * self.keep.len() as usize
    }

    /// What the builder will take after one more batch of `batch_bytes`, for which its buffers may grow
    /// by a quarter.
    pub fn memory_bytes(&self, batch_bytes: usize) -> usize {
        let bytes = self.staged.memory_bytes() + 4 * self.partitions.capacity();
        let copies: usize = self.copies.iter().map(CodeMap::memory_bytes).sum();
        bytes + copies + if self.staged_bytes() + batch_bytes > bytes { bytes / 4 } else { 0 }
    }

    /// Whether most of its memory was needed only by earlier runs.
    pub fn is_roomy(&self) -> bool {
        self.memory_bytes(0) > 2 * self.staged_bytes()
    }

    /// Frees the capacity that only earlier runs needed.
    pub fn shrink(&mut self) {
        for Column { values, nulls } in &mut self.staged.columns {
            values.words.shrink_to_fit();
            values.data.shrink_to_fit();
            nulls.shrink_to_fit();
        }
        self.partitions.shrink_to_fit();
    }

    /// What [`RunBuilder::finish`] would take on top of [`RunBuilder::memory_bytes`].
    pub fn finishing_bytes(&self) -> usize {
        let (rows, partitions) = (self.partitions.len(), self.keep.len() as usize);
        let run_bytes =
            rows * self.sum_by_kind(NUMBER_BYTES_MAX, STRING_BYTES_MAX) + self.literal_bytes;
        let packing_bytes = rows * (Packer::ROW_BYTES + self.sum_by_kind(0, Packer::VALUE_BYTES));
        let cell_bytes = rows.min(partitions) * (CELL_BYTES_MAX + Packer::PIECE_BYTES);
        run_bytes + run_bytes / 64 + packing_bytes + cell_bytes + 4 * partitions
    }

    /// The index and the bytes of a run of the rows pushed since the last call, if there are any.
    pub fn finish(&mut self, salt: u64) -> Option<(Run, Vec<u8>)> {
        let last_partition = self.keep.start + self.partitions.iter().copied().max()?;
        let dictionary_bytes = self.habit.review(&mut self.staged, self.dictionary_bytes_max);
        let (previous, widens) = self.habit.frame();
        let packer = Packer::new(&self.staged, previous.as_ref(), widens)
            .cut(&self.partitions, self.keep.len());
        let order = packer.order();
        let Layout { starts, granules, bytes } = self.lay_out(&packer, &order, |_, _| ());
        let mut bytes = packer.write(&starts, bytes);
        drop(starts);
        self.lay_out(&packer, &order, |at, number| _ = store_varint(number, &mut bytes[at..]));
        let mut start = 0;
        for (position, granule) in granules.iter().enumerate() {
            let own = &mut bytes
                [std::mem::replace(&mut start, granule.end as usize)..granule.end as usize];
            let (cells, sum) = own.split_last_chunk_mut().expect("a granule has a checksum");
            *sum = checksum(cells, salt, position);
        }

        let frame = packer.frame().clone();
        self.habit.note_run(bytes.len(), &frame, widens);
        let run = Run {
            rows: self.partitions.len() as u64,
            salt,
            granules: granules.into(),
            last_partition,
            frame_bytes: dictionary_bytes + frame.memory_bytes(previous.as_deref()),
            frames: [frame].into(),
        };
        self.staged.advance(self.partitions.len(), usize::MAX);
        self.copies.iter_mut().for_each(CodeMap::clear);
        self.partitions.clear();
        self.literal_bytes = 0;
        Some((run, bytes))
    }

    /// Puts the pieces into cells in this `order`, and those into granules. `header` is given the
    /// offset and the value of each number in the cells' headers.
    fn lay_out(
        &self,
        packer: &Packer,
        order: &[u32],
        mut header: impl FnMut(usize, u64),
    ) -> Layout {
        let pieces = packer.pieces();
        let piece_bytes: usize = pieces.iter().map(|piece| piece.bytes()).sum();
        let granule_bytes = (piece_bytes / GRANULES)
            .max((piece_bytes / GRANULES_OF_SHORT_RUN).min(GRANULE_BYTES_USUAL))
            .clamp(GRANULE_BYTES_MIN, GRANULE_BYTES_MAX);
        let (mut starts, mut granules, mut end) = (vec![0; pieces.len()], Vec::new(), 0);
        let cell = |&at: &u32| {
            let piece = pieces[at as usize];
            (at as usize, self.keep.start + piece.group, piece.bytes())
        };
        let (mut cells, mut last_written) = (order.iter().map(cell).peekable(), None);
        while let Some(&(_, first_partition, _)) = cells.peek() {
            let (start, mut previous) = (end, first_partition);
            while let Some((at, partition, bytes)) = cells.next_if(|&(.., bytes)| {
                end == start || (end - start < granule_bytes && bytes < LONG_ROW_BYTES)
            }) {
                for number in [u64::from(partition - previous), bytes as u64] {
                    header(end, number);
                    end += varint_bytes(number);
                }
                (starts[at], end, previous) = (end, end + bytes, partition);
            }
            end += CHECKSUM_BYTES;
            granules.push(Granule::new(first_partition, last_written.replace(previous), end));
        }
        Layout { starts, granules, bytes: end }
    }

    fn staged_bytes(&self) -> usize {
        let strings: usize = self.staged.columns.iter().map(|it| it.values.data.len()).sum();
        self.partitions.len() * (4 + SLOT_BYTES * self.copies.len()) + strings
    }

    /// The sum over the columns of one amount for numbers, and another for strings.
    fn sum_by_kind(&self, of_number: usize, of_string: usize) -> usize {
        self.string_columns * of_string + (self.copies.len() - self.string_columns) * of_number
    }
}
