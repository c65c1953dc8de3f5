//! Builds runs for a scan or a division. Rows are staged in one batch as they arrive, and are packed
//! into cells when there are enough, or when the memory is full.

use std::sync::Arc;

use lazyjoin_model::Side;

use super::habits::Habit;
use super::pooling::{Cells, Pooling};
use super::{Bands, CHECKSUM_BYTES, Granule, LONG_ROW_BYTES, Run, checksum};
use crate::bits::{store_varint, varint_bytes};
use crate::column::dictionary::CodeMap;
use crate::column::{Batch, Column, Kind, SLOT_BYTES, length_of, reserve};
use crate::piece::{Packer, Piece, PlannedPiece, Unpacker};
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
/// faster for larger pieces. So a run ends once it has both this much, and so many rows for each cell.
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
    /// They have the partitions whose rows go into the run.
    bands: Bands,
    pooling: Pooling,
    habit: Arc<Habit>,
    dictionary_bytes_max: usize,
    /// The rows in their order of arrival. Its buffers are reused for the next run.
    staged: Batch,
    /// For each column, where the entries of the reader's dictionary are in `staged`.
    copies: Vec<CodeMap>,
    /// The partition of each row, counted from the first of `bands`.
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
        bands: Bands,
        dictionary_bytes_max: usize,
    ) -> RunBuilder {
        let kinds = resolved.kinds(side, content);
        RunBuilder {
            bands,
            pooling: Pooling::new(bands),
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
        let keep = self.bands.partitions();
        reserve(&mut self.partitions, partitions.len());
        for ((row, &partition), size) in (0..).zip(partitions).zip(sizes) {
            let Some(partition) = partition else { continue };
            note(partition, size);
            if keep.contains(partition) {
                kept.push(row);
                self.partitions.push(partition - keep.start);
                self.pooling.add(partition - keep.start, size);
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

    /// Makes a run of the rows of `pieces`, which lie in `bytes`, and have these `partitions`. Only for
    /// a builder that has no bands, and no rows yet.
    pub fn repack(
        &mut self,
        unpacker: &mut Unpacker,
        (bytes, pieces): (&[u8], &[Piece<'_>]),
        partitions: impl Iterator<Item = u32>,
        salt: u64,
    ) -> Option<(Run, Vec<u8>)> {
        assert!(self.bands.count() == 0 && self.partitions.is_empty());
        self.habit.begin(&mut self.staged);
        let appended = unpacker.append(bytes, pieces, &mut self.staged);
        appended.expect("pieces that have their checksum are as they were written");
        let first = self.bands.partitions().start;
        self.partitions.reserve_exact(self.staged.rows());
        partitions.for_each(|partition| self.partitions.push(partition - first));
        assert_eq!(self.partitions.len(), self.staged.rows());
        self.finish(salt)
    }

    /// Whether more rows would gain less than they cost.
    pub fn is_full(&self) -> bool {
        self.staged_bytes() >= STAGED_BYTES_AMPLE
            && self.partitions.len() >= CELL_ROWS_AMPLE * self.bands.cells() as usize
    }

    /// What the builder will take after one more batch of `batch_bytes`, for which its buffers may grow
    /// by a quarter.
    pub fn memory_bytes(&self, batch_bytes: usize) -> usize {
        let bytes = self.staged.memory_bytes() + 4 * self.partitions.capacity();
        let copies: usize = self.copies.iter().map(CodeMap::memory_bytes).sum();
        let fixed_bytes = copies + self.pooling.memory_bytes();
        bytes + fixed_bytes + if self.staged_bytes() + batch_bytes > bytes { bytes / 4 } else { 0 }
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
        let (rows, cells) = (self.partitions.len(), self.bands.cells() as usize);
        let position_bytes = if self.bands.count() > 0 { self.bands.position_bytes() } else { 0 };
        let run_bytes = rows
            * (self.sum_by_kind(NUMBER_BYTES_MAX, STRING_BYTES_MAX) + position_bytes)
            + self.literal_bytes;
        let packing_bytes = rows
            * (Pooling::ROW_BYTES + Packer::ROW_BYTES + self.sum_by_kind(0, Packer::VALUE_BYTES));
        let cell_bytes = rows.min(cells + rows / 16) * (CELL_BYTES_MAX + Packer::PIECE_BYTES);
        run_bytes + run_bytes / 64 + packing_bytes + cell_bytes + 4 * cells
    }

    /// The index and the bytes of a run of the rows pushed since the last call, if there are any.
    pub fn finish(&mut self, salt: u64) -> Option<(Run, Vec<u8>)> {
        if self.partitions.is_empty() {
            return None;
        }
        let cells = self.pooling.cells(&self.partitions);
        let dictionary_bytes = self.habit.review(&mut self.staged, self.dictionary_bytes_max);
        let (previous, widens) = self.habit.frame();
        let packer = Packer::new(&self.staged, previous.as_ref(), widens)
            .cut(&cells.of_rows, cells.labels.len() as u32);
        let order = packer.order();
        let Layout { starts, granules, bytes } = self.lay_out(&packer, &order, &cells, |_, _| ());
        let mut bytes = packer.write(&starts, bytes);
        self.write_positions(&packer, &cells, starts, &mut bytes);
        self.lay_out(&packer, &order, &cells, |at, number| {
            _ = store_varint(number, &mut bytes[at..])
        });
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
            bands: self.bands,
            frame_bytes: dictionary_bytes + frame.memory_bytes(previous.as_deref()),
            frames: [frame].into(),
        };
        self.staged.advance(self.partitions.len(), usize::MAX);
        self.copies.iter_mut().for_each(CodeMap::clear);
        self.partitions.clear();
        self.literal_bytes = 0;
        Some((run, bytes))
    }

    /// Writes after each piece of a band where in that band its rows belong. The pieces are at `starts`.
    fn write_positions(&self, packer: &Packer, cells: &Cells, starts: Vec<usize>, out: &mut [u8]) {
        const NOT_POOLED: usize = usize::MAX;
        let mut ends = starts;
        for (end, piece) in ends.iter_mut().zip(packer.pieces()) {
            let is_pooled = self.bands.is_band(cells.labels[piece.group as usize]);
            *end = if is_pooled { *end + piece.bytes() } else { NOT_POOLED };
        }
        let width = self.bands.position_bytes();
        for (&position, &piece) in cells.positions.iter().zip(packer.piece_of()) {
            let end = &mut ends[piece as usize];
            if *end != NOT_POOLED {
                let [low, high] = position.to_le_bytes();
                out[*end + width - 1] = high;
                out[*end] = low;
                *end += width;
            }
        }
    }

    /// Puts the pieces into cells in this `order`, and those into granules. `header` is given the
    /// offset and the value of each number in the cells' headers.
    fn lay_out(
        &self,
        packer: &Packer,
        order: &[u32],
        Cells { labels, .. }: &Cells,
        mut header: impl FnMut(usize, u64),
    ) -> Layout {
        let pieces = packer.pieces();
        let piece_bytes: usize = pieces.iter().map(|piece| piece.bytes()).sum();
        let granule_bytes = (piece_bytes / GRANULES)
            .max((piece_bytes / GRANULES_OF_SHORT_RUN).min(GRANULE_BYTES_USUAL))
            .clamp(GRANULE_BYTES_MIN, GRANULE_BYTES_MAX);
        let (mut starts, mut granules, mut end) = (vec![0; pieces.len()], Vec::new(), 0);
        let cell = |&at: &u32| {
            let piece @ PlannedPiece { group, rows, .. } = pieces[at as usize];
            let label = labels[group as usize];
            let positions = if self.bands.is_band(label) { rows as usize } else { 0 };
            (at as usize, label, piece.bytes() + positions * self.bands.position_bytes())
        };
        let mut cells = order.iter().map(cell).peekable();
        while let Some(&(_, first, _)) = cells.peek() {
            let (start, mut previous) = (end, first);
            while let Some((at, label, bytes)) = cells.next_if(|&(_, label, bytes)| {
                let is_alike = self.bands.is_band(label) == self.bands.is_band(first);
                end == start || (end - start < granule_bytes && bytes < LONG_ROW_BYTES && is_alike)
            }) {
                for number in [u64::from(label - previous), bytes as u64] {
                    header(end, number);
                    end += varint_bytes(number);
                }
                (starts[at], end, previous) = (end, end + bytes, label);
            }
            end += CHECKSUM_BYTES;
            granules.push(Granule::new(first, previous, end));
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
