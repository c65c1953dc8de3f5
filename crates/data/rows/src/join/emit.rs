//! Collects result rows and passes them to the Parquet writer. A result row is a pair of row
//! numbers in two batches, so no value is copied until the writer takes it.

use lazyjoin_model::{RowChecksum, Side, Sides};

use super::JoinError;
use super::writer::ResultWriter;
use crate::column::{Batch, Column};
use crate::output::Selection;
use crate::refresh::EmittedClasses;
use crate::resolved::ResultLeaf;
use crate::{ExecContext, ResolvedJoin};

/// The cross product of one key's rows is emitted in tiles: about this many bytes of inner rows are
/// repeated for each outer row. The repetitions are then close enough together for zstd to find
/// them.
const TILE_BYTES: usize = 64 << 10;

/// A row is repeated so many times at once, of which only some may count, so that its count causes no branch.
const STRIDE: usize = 16;

/// Emits rows that come from one or two fixed batches. Call [`Emitter::finish`] to pass on the last
/// ones.
pub struct Emitter<'a, 'w> {
    resolved: &'a ResolvedJoin,
    context: ExecContext<'a>,
    writer: &'a mut ResultWriter<'w>,
    /// The columns of a side that has no batch are null in the result.
    batches: Sides<Option<&'a Batch>>,
    /// Whether each column of each batch has any nulls.
    has_nulls: Sides<Vec<bool>>,
    /// The side that supplies the keys, and whose rows repeat in a product.
    outer: Side,
    /// The result rows that have not been passed on yet, as a row number for each side.
    rows: Sides<Vec<u32>>,
    /// How many result rows are collected before they are passed on.
    step_rows: usize,
    tile_rows: usize,
    classes: EmittedClasses<'a>,
}

impl<'a, 'w> Emitter<'a, 'w> {
    pub fn new(
        resolved: &'a ResolvedJoin,
        context: ExecContext<'a>,
        writer: &'a mut ResultWriter<'w>,
        outer: Side,
        outer_batch: &'a Batch,
        inner_batch: Option<&'a Batch>,
    ) -> Emitter<'a, 'w> {
        let batches =
            Sides::from_fn(|side| if side == outer { Some(outer_batch) } else { inner_batch });
        let inner_bytes = inner_batch.map_or(0, Batch::row_bytes_max);
        let step_rows = writer.rows_per_append(outer_batch.row_bytes_max(), inner_bytes);
        // Bit-packed values repeat as bytes only if a tile is a whole number of Parquet's groups or blocks.
        let tile_rows = 1 << (TILE_BYTES / inner_bytes.max(1)).max(1).ilog2();
        let has_nulls =
            batches.map(|it| it.iter().flat_map(|it| &it.columns).map(Column::has_nulls).collect());
        let rows = Sides::default();
        let classes = EmittedClasses::new(resolved, outer_batch);
        Emitter {
            resolved,
            context,
            writer,
            batches,
            has_nulls,
            outer,
            rows,
            step_rows,
            tile_rows,
            classes,
        }
    }

    /// Emits rows of the outer side, with nulls for the other side's columns.
    pub fn alone(&mut self, rows: &[u32]) -> Result<(), JoinError> {
        rows.iter().try_for_each(|&row| self.push(row, &[0]))
    }

    /// Says how many rows will come, so that they are passed on in equal steps, with no short last one.
    pub fn expect(&mut self, rows: u64) {
        let steps = rows.div_ceil(self.step_rows as u64).max(1);
        self.step_rows = rows.div_ceil(steps).max(1) as usize;
        self.rows = Sides::from_fn(|_| Vec::with_capacity(self.step_rows + STRIDE));
    }

    /// Emits every pair of an outer row and an inner row.
    #[inline]
    pub fn product(&mut self, outer: &[u32], inner: &[u32]) -> Result<(), JoinError> {
        for tile in inner.chunks(self.tile_rows) {
            outer.iter().try_for_each(|&row| self.push(row, tile))?;
        }
        Ok(())
    }

    /// Emits each of `outer` with a stretch of `inner`. The first stretch begins at `ends[0]`, and each
    /// ends at the next of those.
    pub fn one_to_many(
        &mut self,
        outer: &[u32],
        inner: &[u32],
        ends: &[u32],
    ) -> Result<(), JoinError> {
        let (mut start, mut next) = (ends[0] as usize, 0);
        while start < inner.len() {
            let end = inner.len().min(start + self.step_rows - self.rows.left.len());
            self.rows[self.outer.other()].extend_from_slice(&inner[start..end]);
            let rows = &mut self.rows[self.outer];
            while start < end {
                let stretch_end = ends[next + 1] as usize;
                let len = rows.len() + stretch_end.min(end) - start;
                rows.extend_from_slice(&[outer[next]; STRIDE]);
                rows.resize(len, outer[next]);
                (start, next) = (stretch_end.min(end), next + usize::from(stretch_end <= end));
            }
            if rows.len() == self.step_rows {
                self.flush()?;
            }
        }
        Ok(())
    }

    #[inline]
    pub fn pair(&mut self, outer: u32, inner: u32) -> Result<(), JoinError> {
        self.rows[self.outer].push(outer);
        self.rows[self.outer.other()].push(inner);
        if self.rows.left.len() == self.step_rows { self.flush() } else { Ok(()) }
    }

    /// Returns the emitted rows' part of [`super::Joined::classes`].
    pub fn finish(mut self) -> Result<RowChecksum, JoinError> {
        self.flush().map(|()| self.classes.sum)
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
        self.context.check()?;
        self.classes.note(&self.rows[self.outer]);
        let selections = self.resolved.result_leaves().iter().map(|&leaf| {
            let (side, at) = match leaf {
                ResultLeaf::Class => return Some(self.classes.selection()),
                ResultLeaf::Key(at) => (self.outer, at),
                ResultLeaf::Payload(side, at) => (side, at),
                ResultLeaf::Coalesced(at) if self.batches.left.is_some() => (Side::Left, at.left),
                ResultLeaf::Coalesced(at) => (Side::Right, at.right),
            };
            let column = &self.batches[side]?.columns[at];
            Some(Selection { column, has_nulls: self.has_nulls[side][at], rows: &self.rows[side] })
        });
        // If both rows of a pair are larger than a row group, the pair gets a row group of its own.
        // It would end the current one anyway, since at least one of its rows is new.
        let overflows = |side| match (self.batches[side], &*self.rows[side]) {
            // A step may wait for its turn, which it must not do while merges are excluded.
            _ if matches!(self.writer, ResultWriter::Steps(_)) => false,
            (Some(batch), &[row]) => self.writer.limits().overflows(batch.row_bytes(row as usize)),
            _ => false,
        };
        let is_own_group = Side::BOTH.into_iter().all(overflows);
        let _merges = Side::BOTH.into_iter().any(overflows).then(crate::oversized::exclude_merges);
        self.writer.append(selections, self.rows.left.len(), is_own_group)?;
        self.rows.left.clear();
        self.rows.right.clear();
        Ok(())
    }
}
