//! Passes result rows to the writer, as row numbers in the batches that they come from.

use lazyjoin_model::{Side, Sides};

use super::JoinError;
use crate::column::{Batch, Column};
use crate::output::{Excerpt, SegmentWriter};
use crate::{Allowance, Shape};

const STEP_ROWS_MAX: usize = 1024;

/// In a product, about this much of one side is repeated for each row of the other. That is near
/// enough for zstd to see the repetition.
const TILE_BYTES: usize = 64 << 10;

pub struct Emitter<'a, 'w> {
    shape: &'a Shape,
    allowance: Allowance<'a>,
    writer: &'a mut SegmentWriter<'w>,
    /// A side without a batch is null.
    batches: Sides<Option<&'a Batch>>,
    has_nulls: Sides<Vec<bool>>,
    /// The side that supplies the keys, and whose rows repeat in a product.
    outer: Side,
    rows: Sides<Vec<u32>>,
    step_rows: usize,
    tile_rows: usize,
}

impl<'a, 'w> Emitter<'a, 'w> {
    pub fn new(
        shape: &'a Shape,
        allowance: Allowance<'a>,
        writer: &'a mut SegmentWriter<'w>,
        (outer, outer_batch): (Side, &'a Batch),
        inner_batch: Option<&'a Batch>,
    ) -> Emitter<'a, 'w> {
        let batches =
            Sides::from_fn(|side| if side == outer { Some(outer_batch) } else { inner_batch });
        let inner_bytes = inner_batch.map_or(0, Batch::row_bytes_max);
        let step_rows =
            writer.rows_per_append(outer_batch.row_bytes_max() + inner_bytes).min(STEP_ROWS_MAX);
        let tile_rows = (TILE_BYTES / inner_bytes.max(1)).max(1);
        Emitter {
            shape,
            allowance,
            writer,
            batches,
            has_nulls: batches.map(|batch| {
                batch.iter().flat_map(|it| &it.columns).map(Column::has_nulls).collect()
            }),
            outer,
            rows: Sides::default(),
            step_rows,
            tile_rows,
        }
    }

    /// Emits rows of the outer side with nothing beside them.
    pub fn alone(&mut self, rows: &[u32]) -> Result<(), JoinError> {
        rows.iter().try_for_each(|&row| self.push(row, &[0]))
    }

    #[inline]
    pub fn product(&mut self, outer: &[u32], inner: &[u32]) -> Result<(), JoinError> {
        for tile in inner.chunks(self.tile_rows) {
            outer.iter().try_for_each(|&row| self.push(row, tile))?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<(), JoinError> {
        self.flush()
    }

    #[inline]
    fn push(&mut self, outer: u32, mut inner: &[u32]) -> Result<(), JoinError> {
        while !inner.is_empty() {
            let (now, later) =
                inner.split_at(inner.len().min(self.step_rows - self.rows.left.len()));
            self.rows[self.outer].extend(std::iter::repeat_n(outer, now.len()));
            self.rows[self.outer.other()].extend_from_slice(now);
            if self.rows.left.len() == self.step_rows {
                self.flush()?;
            }
            inner = later;
        }
        Ok(())
    }

    fn flush(&mut self) -> Result<(), JoinError> {
        if self.allowance.is_cancelled() {
            return Err(JoinError::Cancelled);
        }
        let columns =
            self.shape.result_leaves().iter().map(|&(side, at)| (side.unwrap_or(self.outer), at));
        let excerpts = columns.map(|(side, at)| {
            let column = &self.batches[side]?.columns[at];
            Some(Excerpt { column, has_nulls: self.has_nulls[side][at], rows: &self.rows[side] })
        });
        // Such a pair would end the row group anyway, since one of its rows is new.
        let overflows = |side| match (self.batches[side], &*self.rows[side]) {
            (Some(batch), &[row]) => self.writer.overflows(batch.row_bytes(row as usize)),
            _ => false,
        };
        if Side::BOTH.into_iter().all(overflows) {
            self.writer.append_group(excerpts)?;
        } else {
            self.writer.append(excerpts, self.rows.left.len())?;
        }
        self.rows.left.clear();
        self.rows.right.clear();
        Ok(())
    }
}
