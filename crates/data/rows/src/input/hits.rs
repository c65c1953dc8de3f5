//! Late materialization: the keys of a row group are decoded and tested first, and the other leaves
//! then decode only the *hits*, the rows that passed.

use super::Result;
use super::codec::Decompressor;
use super::unshred::ColumnReader;
use crate::KeyTest;
use crate::column::{Batch, Column, Kind};

/// Hits that are at most this far apart are decoded with the rows between them, since a skip costs as
/// much as those.
const GAP_ROWS_MAX: usize = 16;

/// Where a reader that tests keys is in its row group.
pub struct Hits {
    pub test: KeyTest,
    /// The keys that have been decoded, and not yet tested. They are the reader's first leaves.
    pub keys: Batch,
    /// The position in the row group of each row of the reader's batch, decoded or not.
    pub rows: Vec<usize>,
    /// One for each leaf.
    pub cursors: Vec<Cursor>,
}

pub struct Cursor {
    /// The next row that its leaf would decode.
    pub position: usize,
    /// Holds a stretch of rows of which only some are hits.
    stretch: Column,
}

impl Hits {
    pub fn new(test: KeyTest, keys: usize, kinds: &[Kind]) -> Hits {
        let cursor = |&kind| Cursor { position: 0, stretch: Column::new(kind) };
        let cursors = kinds.iter().map(cursor).collect();
        Hits { test, keys: Batch::new(&kinds[..keys]), rows: Vec::new(), cursors }
    }

    pub fn memory_bytes(&self) -> usize {
        let stretches = self.cursors.iter().map(|it| it.stretch.values.memory_bytes());
        self.keys.memory_bytes() + stretches.sum::<usize>()
    }
}

impl Cursor {
    /// As [`ColumnReader::fill`], where row `n` of `out` is to be row `hits[n]` of the row group. It
    /// decodes at most `rows_max` rows at a time.
    pub fn fill(
        &mut self,
        leaf: &mut ColumnReader,
        hits: &[usize],
        out: &mut Column,
        (rows_max, bytes_max): (usize, usize),
        decompressor: &mut Decompressor,
    ) -> Result<()> {
        while let Some(rest @ &[first, ..]) = hits.get(out.len()..)
            && out.values.data.len() < bytes_max
        {
            self.position += leaf.skip(first - self.position, decompressor)?;
            let (start, end_max) = (self.position, self.position + rows_max);
            let near =
                rest.windows(2).take_while(|it| it[1] - it[0] <= GAP_ROWS_MAX && it[1] < end_max);
            let near = &rest[..=near.count()];
            let rows = (near[near.len() - 1] + 1).min(end_max) - start;
            if start == first && rows == near.len() {
                let before = out.len();
                leaf.fill(out, before + rows, bytes_max, decompressor)?;
                self.position += out.len() - before;
            } else {
                leaf.fill(&mut self.stretch, rows, bytes_max, decompressor)?;
                self.position += self.stretch.len();
                let decoded = near.iter().take_while(|&&row| row < self.position);
                decoded.for_each(|row| out.push_from(&self.stretch, row - start));
                self.stretch.advance(self.stretch.len(), bytes_max);
            }
            if self.position == start {
                break;
            }
        }
        Ok(())
    }
}
