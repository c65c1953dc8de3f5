//! Turns some partitions of many runs into blocks, a bounded amount at a time.
//!
//! Each step first *gathers* the cells of the next few partitions from every run into one buffer,
//! and then makes `blocks` of each partition's pieces. Rows from many runs thus share a block, which
//! compresses far better than the rows of one cell could.
//!
//! Rows that are pooled in bands must first go through a [`Division`]. A merge does that by itself, but
//! wastes the rest of each band. So a caller that makes many merges divides each band once for all of them.

mod blocks;
mod divide;
mod gather;

use std::sync::Arc;

use lazyjoin_model::{BlockLevel, RowChecksum, Span};

use crate::KeyFilter;
use crate::block::{self, BLOCK_BYTES_MAX, Block};
use crate::oversized::{self, OversizedScope};
pub use divide::{BandChunk, Division};
use gather::{Gatherer, Order};
pub use gather::{MergeError, ReadAt, RunSelection, RunSource, StoredRun};

/// A cursor over some partitions of many runs, which yields each of their rows in exactly one block.
/// It is `Send`, and holds only a few bytes for each run between calls to [`Merge::next`].
pub struct Merge {
    selection: Arc<RunSelection>,
    partitions: Span,
    /// The cells that the partitions have of their own, and then their rows in bands.
    cells: Gatherer,
    pooled: Option<Division>,
    level: BlockLevel,
    filter: Option<Arc<KeyFilter>>,
    dropped: RowChecksum,
}

impl Merge {
    pub fn new(selection: RunSelection, partitions: Span) -> Merge {
        let bands = selection.bands();
        let partitions = bands.map_or(partitions, |it| it.partitions().intersect(partitions));
        let merge = Merge::without_bands(selection, partitions);
        let pooled = bands.and_then(|it| Division::of(merge.selection.clone(), it, partitions));
        Merge { pooled, ..merge }
    }

    /// Leaves out the rows that are in bands. It is for a selection that has those in the runs of a [`Division`] too.
    pub fn without_bands(selection: RunSelection, partitions: Span) -> Merge {
        Merge {
            selection: Arc::new(selection),
            partitions,
            cells: Gatherer::new(partitions, Order::ByLabel),
            pooled: None,
            level: BlockLevel::Dense,
            filter: None,
            dropped: RowChecksum::default(),
        }
    }

    /// Blocks are dense unless this allows light ones. Even then, rows that gain very much by it are sent densely.
    pub fn at_level(self, level: BlockLevel) -> Merge {
        Merge { level, ..self }
    }

    /// Leaves out the rows that `filter` rules out.
    pub fn through(self, filter: Option<Arc<KeyFilter>>) -> Merge {
        Merge { filter, ..self }
    }

    /// The rows that the filter has left out since the last call.
    pub fn take_dropped(&mut self) -> RowChecksum {
        std::mem::take(&mut self.dropped)
    }

    pub fn is_done(&self) -> bool {
        self.cells.labels.is_empty() && self.pooled.is_none()
    }

    /// The partitions that are left, from which a new merge could go on. There is no such span while
    /// this one has yielded only a part of some partition.
    pub fn untouched_partitions(&self) -> Option<Span> {
        (!self.cells.is_within_label() && self.pooled.is_none()).then_some(self.cells.labels)
    }

    /// The most memory that a call to [`Merge::next`] takes, unless single rows are larger.
    pub fn memory_bytes(run_bytes_target: usize) -> usize {
        4 * run_bytes_target + 3 * BLOCK_BYTES_MAX + block::Encoder::MEMORY_BYTES
    }

    /// Turns about `run_bytes_target` more bytes of the runs into blocks. There may be none, even
    /// before the end. A good target is 256 KiB to 1 MiB.
    pub fn next(&mut self, run_bytes_target: usize) -> Result<Vec<Block>, MergeError> {
        let target = run_bytes_target.clamp(1, 256 << 20);
        let _oversized = OversizedScope::open(&oversized::MERGES, Merge::memory_bytes(target));
        match self.next_of_cells(target)? {
            Some(blocks) => Ok(blocks),
            None => self.next_of_bands(target),
        }
    }

    fn next_of_cells(&mut self, target: usize) -> Result<Option<Vec<Block>>, MergeError> {
        let Some(gathered) = self.cells.next(&self.selection, target)? else { return Ok(None) };
        let (blocks, dropped) = blocks::make(self, gathered);
        self.dropped += dropped;
        Ok(Some(blocks))
    }

    fn next_of_bands(&mut self, target: usize) -> Result<Vec<Block>, MergeError> {
        let Some(division) = &mut self.pooled else { return Ok(Vec::new()) };
        let Some(chunk) = division.next(target / 2)? else {
            self.pooled = None;
            return Ok(Vec::new());
        };
        let stored = |(run, bytes)| StoredRun { run: Arc::new(run), bytes: Arc::new(bytes) };
        let runs = chunk.divide(0).into_iter().map(stored).collect();
        let RunSelection { resolved, side, content, .. } = &*self.selection;
        let merge = Merge::without_bands(
            RunSelection::all(resolved, (*side, *content), runs),
            self.partitions,
        );
        let (mut merge, mut blocks) =
            (merge.at_level(self.level).through(self.filter.clone()), Vec::new());
        while let Some(more) = merge.next_of_cells(target.div_ceil(2))? {
            blocks.extend(more);
        }
        self.dropped += merge.dropped;
        Ok(blocks)
    }
}
