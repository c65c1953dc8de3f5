//! Copies the cells of some labels out of many runs, a bounded amount at a time.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use lazyjoin_model::{Side, Span};

use crate::column::reserve;
use crate::piece::Frame;
use crate::run::{Bands, Run};
use crate::{Content, ResolvedJoin, oversized};

/// One read of a run asks for as much as the gatherer has room for, within these bounds, or for one granule.
const READ_BYTES_MIN: usize = 16 << 10;
const READ_BYTES_MAX: usize = 1 << 20;

/// Bytes that are kept in memory or on disk. Offsets count from the first of them.
pub trait ReadAt: Send + Sync {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    /// All of the bytes, if they can be read where they are.
    fn in_memory(&self) -> Option<&[u8]> {
        None
    }

    /// Says that a range will soon be read. It does not wait for that range.
    fn request(&self, _range: Range<u64>) {}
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

/// In both variants, `run` is a position in the [`RunSelection`].
#[derive(Debug, thiserror::Error)]
pub enum MergeError {
    #[error("cannot read run {run}: {source}")]
    Read { run: usize, source: io::Error },
    #[error("run {run} is corrupt")]
    Corrupt { run: usize },
}

/// The rows that are wanted of some runs of one side.
pub struct RunSelection {
    pub(super) resolved: ResolvedJoin,
    pub(super) side: Side,
    pub(super) content: Content,
    pub(super) runs: Vec<StoredRun>,
    /// In the order in which their rows are listed.
    sources: Vec<RunSource>,
    /// For each source of each run, its position in `sources`.
    ranks: Vec<Vec<Option<u32>>>,
}

/// Yields each selected cell of some labels once.
pub(super) struct Gatherer {
    /// Those that are not yet finished.
    pub labels: Span,
    order: Order,
    /// Where it continues, if the labels of the last call were too large for that.
    resume: Option<Position>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Order {
    /// A few labels of all runs at a time.
    ByLabel,
    /// All labels of a few runs at a time, which takes fewer reads.
    ByRun,
}

#[derive(Clone, Copy, Default)]
struct Position {
    run: usize,
    granule: usize,
}

/// Cells that have been copied out of their runs.
#[derive(Default)]
pub(super) struct Gathered {
    pub bytes: Vec<u8>,
    pub cells: Vec<GatheredCell>,
    /// Where gathering stopped, if it ran out of room.
    stopped_at: Option<Position>,
}

pub(super) struct GatheredCell {
    pub label: u32,
    /// A position in [`RunSelection::sources`].
    pub rank: u32,
    /// A range of [`Gathered::bytes`].
    pub bytes: Range<u32>,
}

impl RunSelection {
    /// Every source of `runs`, which must all hold rows of `side`.
    pub fn all(
        resolved: &ResolvedJoin,
        (side, content): (Side, Content),
        runs: Vec<StoredRun>,
    ) -> RunSelection {
        let sources = runs.iter().enumerate().flat_map(|(run, stored)| {
            (0..stored.run.sources()).map(move |source| RunSource { run, source })
        });
        let sources = sources.collect();
        RunSelection::new(resolved, (side, content), runs, sources)
    }

    /// Only the rows of `sources`. They compress best if given in the order of their files.
    pub fn new(
        resolved: &ResolvedJoin,
        (side, content): (Side, Content),
        runs: Vec<StoredRun>,
        sources: Vec<RunSource>,
    ) -> RunSelection {
        let mut ranks = Vec::from_iter(runs.iter().map(|it| vec![None; it.run.sources()]));
        for (rank, &RunSource { run, source }) in (0..).zip(&sources) {
            ranks[run][source] = Some(rank);
        }
        RunSelection { resolved: resolved.clone(), side, content, runs, sources, ranks }
    }

    /// The bands of the runs, which must all have the same.
    pub(super) fn bands(&self) -> Option<Bands> {
        let bands = self.runs.iter().map(|it| it.run.bands()).find(|it| it.count() > 0)?;
        assert!(self.runs.iter().all(|it| it.run.bands() == bands), "runs have different bands");
        Some(bands)
    }

    #[inline]
    pub(super) fn frame(&self, cell: &GatheredCell) -> &Arc<Frame> {
        let RunSource { run, source } = self.sources[cell.rank as usize];
        &self.runs[run].run.frames[source]
    }
}

impl Gatherer {
    pub fn new(labels: Span, order: Order) -> Gatherer {
        Gatherer { labels, order, resume: None }
    }

    /// Whether it has yielded only a part of some label.
    pub fn is_within_label(&self) -> bool {
        self.resume.is_some()
    }

    /// About `target` more bytes of cells and at most half as many again, sorted by label and then by
    /// rank. Returns `None` at the end.
    pub fn next(
        &mut self,
        selection: &RunSelection,
        target: usize,
    ) -> Result<Option<Gathered>, MergeError> {
        while !self.labels.is_empty() {
            let mut span = match self.order {
                Order::ByLabel => self.next_span(&selection.runs, target),
                Order::ByRun => self.labels,
            };
            let mut gathered = self.gather(selection, span, target + target / 2)?;
            // The indexes are sparse, so they can underestimate a span.
            while gathered.stopped_at.is_some() && span.len() > 1 && self.order == Order::ByLabel {
                span.end = span.start + span.len() / 2;
                drop(gathered);
                gathered = self.gather(selection, span, target + target / 2)?;
            }
            self.resume = gathered.stopped_at;
            if self.resume.is_none() {
                self.labels.start = span.end;
            }
            if !gathered.cells.is_empty() {
                gathered.cells.sort_by_key(|cell| (cell.label, cell.rank));
                return Ok(Some(gathered));
            }
        }
        Ok(None)
    }

    /// The next labels that should come to at most `target` bytes, and at least one.
    pub fn next_span(&self, runs: &[StoredRun], target: usize) -> Span {
        let Span { start, end } = self.labels;
        let (mut fitting, mut too_far) = (start + 1, u64::from(end) + 1);
        if self.resume.is_none() {
            let before = |label| runs.iter().map(|it| it.run.bytes_before(label)).sum::<u64>();
            let limit = before(start) + target as u64;
            // Labels are mostly alike, so stepping outwards finds the end in fewer tries.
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
    fn gather(
        &self,
        selection: &RunSelection,
        span: Span,
        bytes_max: usize,
    ) -> Result<Gathered, MergeError> {
        let mut gathered = Gathered::default();
        let within = |run: &Run| run.bytes_before(span.end) - run.bytes_before(span.start);
        let expected_bytes = selection.runs.iter().map(|it| within(&it.run)).sum::<u64>() as usize;
        gathered
            .bytes
            .reserve_exact((expected_bytes + expected_bytes / 8).min(bytes_max + (64 << 10)));
        let mut buffer = Vec::new();
        let is_narrowed = span.len() > 1 && self.order == Order::ByLabel;
        let from = self.resume.unwrap_or_default();
        for (position, StoredRun { run, bytes }) in selection.runs.iter().enumerate().skip(from.run)
        {
            let mut granules = run.granules_of(span);
            if position == from.run {
                granules.start = granules.start.max(from.granule);
            }
            // A run that is left for the next call is read in one piece.
            let run_bytes = run.offset(granules.end).saturating_sub(run.offset(granules.start));
            if self.order == Order::ByRun
                && gathered.memory_bytes() > bytes_max / 2
                && gathered.memory_bytes() + run_bytes as usize > bytes_max
            {
                gathered.stopped_at = Some(Position { run: position, granule: granules.start });
                return Ok(gathered);
            }
            // The part of the run that is at hand, in memory or else in `buffer`.
            let in_memory = bytes.in_memory();
            let mut buffered = 0..in_memory.map_or(0, |bytes| bytes.len() as u64);
            for granule in granules.clone() {
                // A long row is merged by itself, so that nothing keeps its copies alive.
                let is_long = run.is_long_row(granule);
                if gathered.memory_bytes() >= bytes_max
                    || (is_long && (is_narrowed || !gathered.cells.is_empty()))
                {
                    gathered.stopped_at = Some(Position { run: position, granule });
                    return Ok(gathered);
                }
                let (start, end) = (run.offset(granule), run.offset(granule + 1));
                oversized::load((end - start) as usize);
                if end > buffered.end {
                    let room_bytes = bytes_max - gathered.memory_bytes();
                    let read_bytes = room_bytes.clamp(READ_BYTES_MIN, READ_BYTES_MAX) as u64;
                    let ends = (granule + 1..=granules.end).map(|next| run.offset(next));
                    buffered = start
                        ..ends.take_while(|end| end - start <= read_bytes).last().unwrap_or(end);
                    let length = (buffered.end - start) as usize;
                    buffer.resize(length.max(buffer.len()), 0);
                    let read = bytes.read_exact_at(&mut buffer[..length], start);
                    read.map_err(|source| MergeError::Read { run: position, source })?;
                }
                let bytes = &in_memory.unwrap_or(&buffer)
                    [(start - buffered.start) as usize..(end - buffered.start) as usize];
                let cells =
                    run.cells(granule, bytes).ok_or(MergeError::Corrupt { run: position })?;
                for cell in cells.filter(|cell| span.contains(cell.label)) {
                    if let Some(rank) = selection.ranks[position][cell.source as usize] {
                        gathered.push(cell.label, rank, cell.bytes);
                    }
                }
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
    fn memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&*self.cells)
    }

    fn push(&mut self, label: u32, rank: u32, bytes: &[u8]) {
        let start = self.bytes.len() as u32;
        reserve(&mut self.bytes, bytes.len());
        self.bytes.extend_from_slice(bytes);
        self.cells.push(GatheredCell { label, rank, bytes: start..self.bytes.len() as u32 });
    }
}
