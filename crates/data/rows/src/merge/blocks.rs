//! Makes blocks of the pieces that one step of a merge has gathered, in the cheapest way that the
//! pull allows:
//!
//! - Pieces are *forwarded* in a light block as they are, if all their rows and columns are wanted,
//!   and their frames add little to them.
//! - Otherwise a light block has their rows *repacked* under one frame.
//! - For a dense block they are unpacked and entropy-coded.

use std::iter::Peekable;

use lazyjoin_model::{BlockLevel, RowChecksum};

use super::Merge;
use super::gather::{Gathered, GatheredCell, RunSelection};
use crate::block::{BLOCK_BYTES_MAX, Block, Encoder, LIGHT_BYTES_MAX, Subject, light};
use crate::column::Batch;
use crate::column::dictionary::CodeMap;
use crate::column::hash::row_hashes;
use crate::piece::{Piece, Unpacker};

/// Pieces are forwarded only if they have at least this many times the bytes of their frames, beyond
/// the forms that repacked blocks would need too.
const FRAMES_DIVISOR: usize = 10;
const FORM_BYTES_USUAL: usize = 16;
/// Bounds the memory that describes the pieces of one block.
const PIECES_MAX: usize = 4096;
/// So many bytes show how well the pieces compress, if that is a few rows.
const SAMPLE_BYTES: usize = 8 << 10;
/// Pieces that zstd shrinks so much are sent densely even on a fast link. That is quick for such
/// bytes, and tasks are sized by their Parquet bytes, which light blocks would far exceed.
const SHRINKAGE_MAX: f64 = 2.5;

thread_local! {
    /// Kept between merges, because setting them up takes longer than encoding a small pull.
    static CODERS: std::cell::Cell<Option<(Encoder, Unpacker)>> = const { std::cell::Cell::new(None) };
}

type Cells<'a> = Peekable<std::slice::Iter<'a, GatheredCell>>;

struct Maker<'a> {
    merge: &'a Merge,
    selection: &'a RunSelection,
    /// The gathered pieces.
    bytes: Vec<u8>,
    encoder: Encoder,
    unpacker: Unpacker,
    /// Rows that have been unpacked, and are not in a block yet.
    batch: Batch,
    blocks: Vec<Block>,
    dropped: RowChecksum,
}

/// Returns the blocks, and the checksum of the rows that the merge's filter left out of them.
pub fn make(merge: &Merge, Gathered { bytes, cells, .. }: Gathered) -> (Vec<Block>, RowChecksum) {
    let selection @ &RunSelection { side, content, .. } = &*merge.selection;
    let (encoder, unpacker) = CODERS.take().unwrap_or_default();
    let batch = Batch::new(selection.resolved.kinds(side, content));
    let (blocks, dropped) = Default::default();
    let mut maker = Maker { merge, selection, bytes, encoder, unpacker, batch, blocks, dropped };
    let light_bytes_max = match merge.level {
        BlockLevel::Light { decoded_bytes_max } if !maker.is_better_dense(&cells) => {
            Some((decoded_bytes_max as usize).min(LIGHT_BYTES_MAX))
        }
        _ => None,
    };
    let last_partition = cells.last().map(|cell| cell.label);
    for cells in cells.chunk_by(|one, next| one.label == next.label) {
        let partition = cells[0].label;
        let subject = Subject { side, content, partition };
        match light_bytes_max {
            Some(bytes_max) => maker.light(subject, cells, bytes_max),
            None => maker.dense(subject, cells, Some(partition) == last_partition),
        }
    }
    CODERS.set(Some((maker.encoder, maker.unpacker)));
    (maker.blocks, maker.dropped)
}

impl<'a> Maker<'a> {
    /// A very long row is among those, since only a dense block may exceed the limit for it.
    fn is_better_dense(&mut self, cells: &[GatheredCell]) -> bool {
        let typical = self.piece(&cells[cells.len() / 2]);
        if typical.decoded_bytes_max() > BLOCK_BYTES_MAX / 2 {
            return true;
        }
        let sample_bytes = SAMPLE_BYTES.max(3 * typical.bytes.len() / typical.rows);
        let sample = &self.bytes[..sample_bytes.min(self.bytes.len())];
        self.bytes.len() >= 4 * SAMPLE_BYTES
            && sample.len() as f64 > SHRINKAGE_MAX * self.encoder.compressed_bytes(sample) as f64
    }

    fn light(&mut self, subject: Subject, mut cells: &[GatheredCell], bytes_max: usize) {
        // Blocks of equal size, since a short last one could not be forwarded.
        let bytes: usize = cells.iter().map(|cell| self.piece(cell).decoded_bytes_max()).sum();
        let even_bytes = (bytes / bytes.div_ceil(bytes_max.max(1)) * 17 / 16).min(bytes_max);
        while !cells.is_empty() {
            let pieces = self.next_pieces(&mut cells.iter().peekable(), even_bytes);
            let own = cells.split_off(..pieces.len()).expect("each piece is a cell");
            let is_whole = self.merge.filter.is_none()
                && pieces[0].decoded_bytes_max() <= bytes_max
                && pieces.iter().all(|it| it.frame.columns == self.batch.columns.len());
            let sum = |bytes: fn(&Piece) -> usize| pieces.iter().map(bytes).sum::<usize>();
            let repacked_blocks = sum(|it| it.decoded_bytes_max()).div_ceil(BLOCK_BYTES_MAX);
            let frame_bytes_max = sum(|it| it.bytes.len()) / FRAMES_DIVISOR
                + repacked_blocks * self.batch.columns.len() * FORM_BYTES_USUAL;
            match is_whole.then(|| light::assemble(subject, &self.bytes, &pieces, frame_bytes_max))
            {
                Some(Some(block)) => self.blocks.push(block),
                _ => self.repack(subject, own, bytes_max),
            }
        }
    }

    fn repack(&mut self, subject: Subject, cells: &[GatheredCell], bytes_max: usize) {
        let mut cells = cells.iter().peekable();
        while cells.peek().is_some() {
            // One frame for all of them is a little wider than each of theirs.
            self.unpack(&mut cells, BLOCK_BYTES_MAX.min(bytes_max / 4 * 3));
            self.emit(subject, self.batch.rows(), Some(bytes_max));
        }
    }

    fn dense(&mut self, subject: Subject, cells: &[GatheredCell], is_last: bool) {
        let (mut cells, mut bytes) = (cells.iter().peekable(), 0);
        while cells.peek().is_some() {
            self.unpack(&mut cells, BLOCK_BYTES_MAX - bytes);
            let is_complete = cells.peek().is_none();
            // Freed before the last block is encoded, which may be one very long row.
            if is_complete && is_last {
                self.bytes = Vec::new();
            }
            bytes = self.batch.bytes();
            while bytes > if is_complete { 0 } else { BLOCK_BYTES_MAX } {
                let (mut rows, mut excess) = (self.batch.rows(), 0);
                while rows > 1 && bytes - excess > BLOCK_BYTES_MAX {
                    rows -= 1;
                    excess += self.batch.row_bytes(rows);
                }
                self.emit(subject, rows, None);
                bytes = excess;
            }
        }
    }

    fn unpack(&mut self, cells: &mut Cells<'_>, bytes_max: usize) {
        let pieces = self.next_pieces(cells, bytes_max);
        let appended = self.unpacker.append(&self.bytes, &pieces, &mut self.batch);
        appended.expect("pieces that have their checksum are as they were written");
    }

    /// Moves the first `rows` rows of the batch into a block, which is light if they fit in one.
    fn emit(&mut self, subject: Subject, rows: usize, light_bytes_max: Option<usize>) {
        let kept = self.apply_filter(rows);
        let (batch, count) = kept.as_ref().map_or((&self.batch, rows), |kept| (kept, kept.rows()));
        if count > 0 {
            let light =
                light_bytes_max.and_then(|bytes_max| light::pack(subject, batch, bytes_max));
            self.blocks.push(light.unwrap_or_else(|| self.encoder.encode(subject, batch, count)));
        }
        self.batch.advance(rows, BLOCK_BYTES_MAX / self.batch.columns.len().max(2));
    }

    /// Those of the first `rows` rows that pass the filter, or `None` if all of them do.
    fn apply_filter(&mut self, rows: usize) -> Option<Batch> {
        let (RunSelection { resolved, side, content, .. }, columns) =
            (self.selection, &self.batch.columns);
        let admitted = self.merge.filter.as_ref()?.admits(&columns[..resolved.keys()], rows);
        if !admitted.contains(&false) {
            return None;
        }
        let (mut passing, mut kept) = (Vec::new(), Batch::new(resolved.kinds(*side, *content)));
        for (row, hash_sum) in row_hashes(columns, 0..rows).into_iter().enumerate() {
            match admitted[row] {
                true => passing.push(row as u32),
                false => self.dropped += RowChecksum { rows: 1, hash_sum },
            }
        }
        for (to, from) in kept.columns.iter_mut().zip(columns) {
            to.extend_from(from, &passing, &mut CodeMap::default());
        }
        Some(kept)
    }

    /// As many as are sure to decode to at most `bytes_max`, and at least one.
    fn next_pieces(&self, cells: &mut Cells<'_>, bytes_max: usize) -> Vec<Piece<'a>> {
        let (mut pieces, mut bytes) = (Vec::with_capacity(cells.len().min(PIECES_MAX)), 0);
        while let Some(piece) = cells.peek().map(|cell| self.piece(cell)) {
            bytes += piece.decoded_bytes_max();
            if (bytes > bytes_max && !pieces.is_empty()) || pieces.len() == PIECES_MAX {
                break;
            }
            pieces.push(piece);
            cells.next();
        }
        pieces
    }

    #[inline]
    fn piece(&self, cell: &GatheredCell) -> Piece<'a> {
        let bytes = cell.bytes.start as usize..cell.bytes.end as usize;
        Piece::at(self.selection.frame(cell), &self.bytes, bytes)
    }
}
