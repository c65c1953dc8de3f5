//! Builds runs for a scan or a division. Rows are staged as they arrive, and are packed
//! into cells when there are enough, or when the memory is full.

use std::sync::Arc;

use lazyjoin_model::Side;

use super::draft::Draft;
use super::habits::Habit;
use super::pooling::Cells;
use super::{Bands, Run};
use crate::column::{Batch, Column, Kind, length_of, reserve};
use crate::piece::{Packer, Piece, StagedColumn, Unpacker, taken};
use crate::simd::{self, for_each_where, vectorized};
use crate::{Content, ResolvedJoin};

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
    habit: Arc<Habit>,
    /// Whether its runs keep to one frame as long as they can, so that a division need not decode them.
    is_steady: bool,
    dictionary_bytes_max: usize,
    /// The rows in their order of arrival. Its buffers are reused for the next run.
    staged: Vec<StagedColumn>,
    /// The partition of each row, counted from the first of `bands`.
    partitions: Vec<u32>,
    /// About the bytes of each row, up to the most that the type holds.
    row_bytes: Vec<u16>,
    string_columns: usize,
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
            is_steady: bands.count() > 0,
            habit: resolved.habits().of(side, content),
            dictionary_bytes_max,
            staged: kinds.iter().map(|&kind| StagedColumn::new(kind)).collect(),
            partitions: Vec::new(),
            row_bytes: Vec::new(),
            string_columns: kinds.iter().filter(|&&kind| kind == Kind::Bytes).count(),
        }
    }

    /// Takes one row of `batch` for each of `partitions`, where `None` drops the row. `batch` may have
    /// more columns than the run. `note` is told the partitions, and a guess of the size of every row,
    /// whether or not it is kept.
    pub fn push(
        &mut self,
        batch: &Batch,
        partitions: &[Option<u32>],
        note: impl FnOnce(&[Option<u32>], &[usize]),
    ) {
        let columns = &batch.columns[..self.staged.len()];
        let mut sizes = vec![self.sum_by_kind(NUMBER_BYTES_GUESS, 1); partitions.len()];
        for Column { values, .. } in columns.iter().filter(|it| it.values.kind == Kind::Bytes) {
            let rows = sizes.iter_mut().zip(&values.words);
            vectorized(
                #[inline(always)]
                || rows.for_each(|(size, &word)| *size += length_of(word)),
            );
        }
        note(partitions, &sizes);
        let (positions, kept) = self.kept(partitions);
        if kept.is_empty() {
            return;
        }
        if self.partitions.is_empty() {
            self.habit.dictionaries().iter().for_each(|(at, it)| self.staged[*at].begin_with(it));
        }
        reserve(&mut self.partitions, kept.len());
        reserve(&mut self.row_bytes, kept.len());
        self.partitions.extend_from_slice(&taken(&positions, &kept));
        let bounded = |size: usize| size.min(u16::MAX.into()) as u16;
        simd::append(&mut self.row_bytes, &taken(&sizes, &kept), bounded);
        self.staged.iter_mut().zip(columns).for_each(|(to, from)| to.push(from, &kept));
    }

    /// Each of `partitions` as counted from the run's first, and the rows whose partitions are the run's.
    fn kept(&self, partitions: &[Option<u32>]) -> (Vec<u32>, Vec<u32>) {
        let (keep, mut positions, mut kept) = (self.bands.partitions(), Vec::new(), Vec::new());
        let position = move |it: Option<u32>| it.map_or(u32::MAX, |it| it.wrapping_sub(keep.start));
        simd::append(&mut positions, partitions, position);
        match crate::column::greatest(&positions) < keep.len() {
            true => kept.extend(0..positions.len() as u32),
            false => {
                kept.reserve_exact(positions.len());
                for_each_where(&positions, |it| it < keep.len(), |row| kept.push(row as u32))
            }
        }
        (positions, kept)
    }

    /// Makes a run of the rows of `pieces`, which lie in `bytes`, and have these `partitions`, counted from its first. Only for
    /// a builder that has no bands, and no rows yet.
    pub fn repack(
        &mut self,
        unpacker: &mut Unpacker,
        (bytes, pieces): (&[u8], &[Piece<'_>]),
        partitions: Vec<u32>,
        salt: u64,
    ) -> Option<(Run, Vec<u8>)> {
        assert!(self.bands.count() == 0 && self.partitions.is_empty());
        self.is_steady = true;
        let mut batch = Batch::new(&Vec::from_iter(self.staged.iter().map(StagedColumn::kind)));
        for (at, dictionary) in self.habit.dictionaries() {
            batch.columns[at].values.begin_with(&dictionary);
        }
        let appended = unpacker.append(bytes, pieces, &mut batch);
        appended.expect("pieces that have their checksum are as they were written");
        assert_eq!(partitions.len(), batch.rows());
        self.staged = batch.columns.into_iter().map(StagedColumn::of).collect();
        self.partitions = partitions;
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
        let bytes = self.sum_of_columns(StagedColumn::memory_bytes)
            + 4 * self.partitions.capacity()
            + 2 * self.row_bytes.capacity();
        bytes + if self.staged_bytes() + batch_bytes > bytes { bytes / 4 } else { 0 }
    }

    /// Whether most of its memory was needed only by earlier runs.
    pub fn is_roomy(&self) -> bool {
        self.memory_bytes(0) > 2 * self.staged_bytes()
    }

    /// Frees the capacity that only earlier runs needed.
    pub fn shrink(&mut self) {
        self.staged.iter_mut().for_each(StagedColumn::shrink);
        self.partitions.shrink_to_fit();
        self.row_bytes.shrink_to_fit();
    }

    /// What [`RunBuilder::finish`] would take on top of [`RunBuilder::memory_bytes`].
    pub fn finishing_bytes(&self) -> usize {
        let (rows, cells) = (self.partitions.len(), self.bands.cells() as usize);
        let position_bytes = if self.bands.count() > 0 { self.bands.position_bytes() } else { 0 };
        let run_bytes = rows
            * (self.sum_by_kind(NUMBER_BYTES_MAX, STRING_BYTES_MAX) + position_bytes)
            + self.sum_of_columns(StagedColumn::literal_bytes);
        let packing_bytes = rows * (Cells::ROW_BYTES + Packer::ROW_BYTES);
        let cell_bytes = rows.min(cells + rows / 16) * (CELL_BYTES_MAX + Packer::PIECE_BYTES);
        run_bytes + run_bytes / 64 + packing_bytes + cell_bytes + (4 + Cells::CELL_BYTES) * cells
    }

    /// The index and the bytes of a run of the rows pushed since the last call, if there are any.
    pub fn finish(&mut self, salt: u64) -> Option<(Run, Vec<u8>)> {
        if self.partitions.is_empty() {
            return None;
        }
        let cells = Cells::new(self.bands, &self.partitions, &self.row_bytes);
        let dictionary_bytes = self.habit.review(&mut self.staged, self.dictionary_bytes_max);
        let (packer, new_frame_bytes) = self.habit.packer(&mut self.staged, self.is_steady);
        let cut = packer.cut(&cells.of_rows, cells.labels.len() as u32);
        let draft = Draft { bands: self.bands, cells: &cells, cut: &cut };
        let frame = (packer.frame().clone(), dictionary_bytes + new_frame_bytes);
        let (run, bytes) = draft.write(frame, salt, |out| packer.write(out));
        self.habit.note_run(bytes.len());
        self.staged.iter_mut().for_each(StagedColumn::clear);
        self.partitions.clear();
        self.row_bytes.clear();
        Some((run, bytes))
    }

    fn staged_bytes(&self) -> usize {
        6 * self.partitions.len() + self.sum_of_columns(StagedColumn::bytes)
    }

    fn sum_of_columns(&self, amount: fn(&StagedColumn) -> usize) -> usize {
        self.staged.iter().map(amount).sum()
    }

    /// The sum over the columns of one amount for numbers, and another for strings.
    fn sum_by_kind(&self, of_number: usize, of_string: usize) -> usize {
        self.string_columns * of_string + (self.staged.len() - self.string_columns) * of_number
    }
}
