//! Turns some partitions of many runs into blocks, a bounded amount at a time.
//!
//! Each step first *gathers* the cells of the next few partitions from every run into one buffer,
//! and then makes `blocks` of each partition's pieces. Rows from many runs thus share a block, which
//! compresses far better than the few rows of one cell could.

mod blocks;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use lazyjoin_model::{BlockLevel, RowChecksum, Side, Span};

use crate::block::{self, BLOCK_BYTES_MAX, Block, Content};
use crate::column::reserve;
use crate::oversized::{self, OversizedScope};
use crate::run::Run;
use crate::{KeyFilter, ResolvedJoin};

/// The most that one read of a run asks for, unless a single granule is larger.
const READ_BYTES: u64 = 256 << 10;

/// Bytes that are kept in memory or on disk. Offsets count from the first of them.
pub trait ReadAt: Send + Sync {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    /// All of the bytes, if they can be read where they are.
    fn in_memory(&self) -> Option<&[u8]> {
        None
    }
}

impl ReadAt for Vec<u8> {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        io::Read::read_exact(&mut self.get(offset as usize..).unwrap_or_default(), buffer)
    }

    fn in_memory(&self) -> Option<&[u8]> {
        Some(self)
    }
}

/// A run with its bytes. A merge reads only whole granules of them.
#[derive(Clone)]
pub struct StoredRun {
    pub run: Arc<Run>,
    pub bytes: Arc<dyn ReadAt>,
}

/// One source of one run, by their positions.
#[derive(Clone, Copy, Debug)]
pub struct RunSource {
    pub run: usize,
    pub source: usize,
}

/// Says that so many cells of one granule have gone into blocks.
#[derive(Clone, Copy, Debug)]
pub struct MergedCells {
    pub run: usize,
    pub granule: usize,
    pub cells: u16,
}

/// In both variants, `run` is a position in the list given to [`Merge::new`].
#[derive(Debug, thiserror::Error)]
pub enum MergeError {
    #[error("cannot read run {run}: {source}")]
    Read { run: usize, source: io::Error },
    #[error("run {run} is corrupt")]
    Corrupt { run: usize },
}

/// A cursor over some partitions of many runs, which yields each of their rows in exactly one block.
/// It is `Send`, and holds only a few bytes for each run between calls to [`Merge::next`].
pub struct Merge {
    resolved: ResolvedJoin,
    side: Side,
    content: Content,
    level: BlockLevel,
    runs: Vec<StoredRun>,
    /// The sources whose rows are wanted, in the order in which a block lists their rows.
    sources: Vec<RunSource>,
    /// For each source of each run, its position in `sources`.
    ranks: Vec<Vec<Option<u32>>>,
    /// Those that are not yet finished.
    partitions: Span,
    /// Where the first of `partitions` continues, if it was too large for one call.
    resume: Option<Position>,
    filter: Option<Arc<KeyFilter>>,
    dropped: RowChecksum,
    merged: Vec<MergedCells>,
}

#[derive(Clone, Copy, Default)]
struct Position {
    run: usize,
    granule: usize,
}

/// Cells that have been copied out of their runs.
#[derive(Default)]
struct Gathered {
    bytes: Vec<u8>,
    cells: Vec<GatheredCell>,
    origins: Vec<MergedCells>,
    /// Where gathering stopped, if it ran out of room.
    stopped_at: Option<Position>,
}

struct GatheredCell {
    partition: u32,
    /// A position in [`Merge::sources`].
    rank: u32,
    /// A range of [`Gathered::bytes`].
    piece: Range<u32>,
}

impl Merge {
    /// Merges every source of `runs`, which must all come from scans of `side`.
    pub fn new(
        resolved: &ResolvedJoin,
        side: Side,
        runs: Vec<StoredRun>,
        partitions: Span,
        content: Content,
    ) -> Merge {
        let sources = runs.iter().enumerate().flat_map(|(run, stored)| {
            (0..stored.run.sources()).map(move |source| RunSource { run, source })
        });
        let sources = sources.collect();
        let merge = Merge {
            resolved: resolved.clone(),
            side,
            content,
            level: BlockLevel::Dense,
            runs,
            sources: Vec::new(),
            ranks: Vec::new(),
            partitions,
            resume: None,
            filter: None,
            dropped: RowChecksum::default(),
            merged: Vec::new(),
        };
        merge.only(sources)
    }

    /// Takes only the rows of `sources`. They compress best if given in the order of their files.
    pub fn only(self, sources: Vec<RunSource>) -> Merge {
        let mut ranks = Vec::from_iter(self.runs.iter().map(|it| vec![None; it.run.sources()]));
        for (rank, &RunSource { run, source }) in (0..).zip(&sources) {
            ranks[run][source] = Some(rank);
        }
        Merge { sources, ranks, ..self }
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

    /// The cells that the last call to [`Merge::next`] used.
    pub fn take_merged(&mut self) -> Vec<MergedCells> {
        std::mem::take(&mut self.merged)
    }

    pub fn is_done(&self) -> bool {
        self.partitions.is_empty()
    }

    /// The partitions that are left, from which a new merge could go on. There is no such span while
    /// this one has yielded only a part of some partition.
    pub fn untouched_partitions(&self) -> Option<Span> {
        self.resume.is_none().then_some(self.partitions)
    }

    /// The most memory that a call to [`Merge::next`] takes, unless single rows are larger.
    pub fn memory_bytes(run_bytes_target: usize) -> usize {
        4 * run_bytes_target + 3 * BLOCK_BYTES_MAX + block::Encoder::MEMORY_BYTES
    }

    /// Turns about `run_bytes_target` more bytes of the runs into blocks, in partition order.
    /// Returns no blocks only at the end, or if a filter has left out all of those rows.
    /// A good target is 256 KiB to 1 MiB.
    pub fn next(&mut self, run_bytes_target: usize) -> Result<Vec<Block>, MergeError> {
        let target = run_bytes_target.clamp(1, 256 << 20);
        let _oversized = OversizedScope::open(&oversized::MERGES, Merge::memory_bytes(target));
        while !self.partitions.is_empty() {
            let mut span = self.next_span(target);
            let mut gathered = self.gather(span, target + target / 2)?;
            // The indexes are sparse, so they can underestimate a span.
            while gathered.stopped_at.is_some() && span.len() > 1 {
                span.end = span.start + span.len() / 2;
                drop(gathered);
                gathered = self.gather(span, target + target / 2)?;
            }
            self.resume = gathered.stopped_at;
            if self.resume.is_none() {
                self.partitions.start = span.end;
            }
            if !gathered.cells.is_empty() {
                self.merged = std::mem::take(&mut gathered.origins);
                let (blocks, dropped) = blocks::make(self, gathered);
                self.dropped += dropped;
                return Ok(blocks);
            }
        }
        Ok(Vec::new())
    }

    /// The next partitions that should come to at most `target` bytes, and at least one.
    fn next_span(&self, target: usize) -> Span {
        let Span { start, end } = self.partitions;
        let (mut fitting, mut too_far) = (start + 1, u64::from(end) + 1);
        if self.resume.is_none() {
            let before =
                |partition| self.runs.iter().map(|it| it.run.bytes_before(partition)).sum::<u64>();
            let limit = before(start) + target as u64;
            // Partitions are mostly alike, so stepping outwards finds the end in fewer tries.
            let mut step = 1;
            while u64::from(fitting) + 1 < too_far {
                let trial =
                    (u64::from(fitting) + step).min(too_far.midpoint(fitting.into())) as u32;
                if before(trial) <= limit {
                    (fitting, step) = (trial, 2 * step);
                } else {
                    too_far = trial.into();
                }
            }
        }
        Span::new(start, fitting)
    }

    /// Copies the wanted cells of `span` out of the runs, and stops early once it has `bytes_max`.
    fn gather(&self, span: Span, bytes_max: usize) -> Result<Gathered, MergeError> {
        let mut gathered = Gathered::default();
        let within = |run: &Run| run.bytes_before(span.end) - run.bytes_before(span.start);
        let expected_bytes = self.runs.iter().map(|it| within(&it.run)).sum::<u64>() as usize;
        gathered
            .bytes
            .reserve_exact((expected_bytes + expected_bytes / 8).min(bytes_max + (64 << 10)));
        let mut buffer = Vec::new();
        let from = self.resume.unwrap_or_default();
        for (position, StoredRun { run, bytes }) in self.runs.iter().enumerate().skip(from.run) {
            let mut granules = run.granules_of(span);
            if position == from.run {
                granules.start = granules.start.max(from.granule);
            }
            // The part of the run that is at hand, in memory or else in `buffer`.
            let in_memory = bytes.in_memory();
            let mut buffered = 0..in_memory.map_or(0, |bytes| bytes.len() as u64);
            for granule in granules.clone() {
                // A long row is merged by itself, so that nothing keeps its copies alive.
                let is_long = run.is_long_row(granule);
                if gathered.bytes.len() + size_of_val(&*gathered.cells) >= bytes_max
                    || (is_long && (span.len() > 1 || !gathered.cells.is_empty()))
                {
                    gathered.stopped_at = Some(Position { run: position, granule });
                    return Ok(gathered);
                }
                let (start, end) = (run.offset(granule), run.offset(granule + 1));
                oversized::load((end - start) as usize);
                if end > buffered.end {
                    let ends = (granule + 1..=granules.end).map(|next| run.offset(next));
                    buffered = start
                        ..ends.take_while(|end| end - start <= READ_BYTES).last().unwrap_or(end);
                    let length = (buffered.end - start) as usize;
                    buffer.resize(length.max(buffer.len()), 0);
                    let read = bytes.read_exact_at(&mut buffer[..length], start);
                    read.map_err(|source| MergeError::Read { run: position, source })?;
                }
                let bytes = &in_memory.unwrap_or(&buffer)
                    [(start - buffered.start) as usize..(end - buffered.start) as usize];
                let cells =
                    run.cells(granule, bytes).ok_or(MergeError::Corrupt { run: position })?;
                let cells_before = gathered.cells.len();
                for cell in cells.filter(|cell| span.contains(cell.partition)) {
                    if let Some(rank) = self.ranks[position][cell.source as usize] {
                        gathered.push(cell.partition, rank, cell.piece);
                    }
                }
                let cells = (gathered.cells.len() - cells_before) as u16;
                gathered.origins.push(MergedCells { run: position, granule, cells });
                if is_long {
                    gathered.stopped_at = Some(Position { run: position, granule: granule + 1 });
                    return Ok(gathered);
                }
            }
        }
        Ok(gathered)
    }
}

impl Gathered {
    fn push(&mut self, partition: u32, rank: u32, piece: &[u8]) {
        let start = self.bytes.len() as u32;
        reserve(&mut self.bytes, piece.len());
        self.bytes.extend_from_slice(piece);
        self.cells.push(GatheredCell { partition, rank, piece: start..self.bytes.len() as u32 });
    }
}
