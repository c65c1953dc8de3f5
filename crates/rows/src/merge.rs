//! Gathers partitions from many runs into blocks, a bounded amount at a time.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use lazyjoin_model::{Side, Span, Tally};

use crate::block::{self, BLOCK_BYTES_MAX, Block, Content, Subject};
use crate::column::hash::row_hashes;
use crate::column::{Batch, SLOT_BYTES, reserve};
use crate::overdraft::{self, Account};
use crate::run::{Decoder, Run};
use crate::{KeyFilter, Shape};

const READ_BYTES: u64 = 128 << 10;

thread_local! {
    /// Setting one up takes longer than encoding a small pull.
    static ENCODER: std::cell::Cell<Option<block::Encoder>> = const { std::cell::Cell::new(None) };
}

/// Wherever a run's bytes are kept. Offsets count from the run's first byte.
pub trait ReadAt: Send + Sync {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
}

impl ReadAt for Vec<u8> {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        io::Read::read_exact(&mut self.get(offset as usize..).unwrap_or_default(), buffer)
    }
}

/// A run with its bytes.
#[derive(Clone)]
pub struct StoredRun {
    pub run: Arc<Run>,
    pub bytes: Arc<dyn ReadAt>,
}

#[derive(Debug, thiserror::Error)]
pub enum MergeError {
    /// `run` is a position in the list given to [`Merge::new`].
    #[error("cannot read run {run}: {source}")]
    Read { run: usize, source: io::Error },
    #[error("run {run} is corrupt")]
    Corrupt { run: usize },
}

/// A cursor that turns some partitions of many runs into blocks. It is `Send`, and holds a few
/// bytes for each run between calls.
pub struct Merge {
    shape: Shape,
    side: Side,
    content: Content,
    runs: Vec<StoredRun>,
    partitions: Span,
    /// Where the first of `partitions` continues, if it was too large for one call.
    resume: Option<Position>,
    filter: Option<Arc<KeyFilter>>,
    dropped: Tally,
}

#[derive(Clone, Copy, Default)]
struct Position {
    run: usize,
    granule: usize,
}

/// Cells lifted out of their runs.
#[derive(Default)]
struct Gathered {
    rows: Vec<u8>,
    cells: Vec<Cell>,
}

struct Cell {
    partition: u32,
    run: u32,
    rows: Range<u32>,
}

impl Merge {
    /// All runs must come from scans of `side`. Given in the order of their scans, they compress best.
    pub fn new(
        shape: &Shape,
        side: Side,
        runs: Vec<StoredRun>,
        partitions: Span,
        content: Content,
    ) -> Merge {
        Merge {
            shape: shape.clone(),
            side,
            content,
            runs,
            partitions,
            resume: None,
            filter: None,
            dropped: Tally::default(),
        }
    }

    /// Leaves out the rows that `filter` rules out.
    pub fn through(self, filter: Option<Arc<KeyFilter>>) -> Merge {
        Merge { filter, ..self }
    }

    /// The rows that have been left out since the last call.
    pub fn take_dropped(&mut self) -> Tally {
        std::mem::take(&mut self.dropped)
    }

    pub fn is_done(&self) -> bool {
        self.partitions.is_empty()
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
        let _account = Account::open(&overdraft::MERGES, Merge::memory_bytes(target));
        while !self.partitions.is_empty() {
            let mut span = self.next_span(target);
            let (gathered, stop) = loop {
                match self.gather(span, target + target / 2)? {
                    // The sparse indexes underestimated the span.
                    (_, Some(_)) if span.len() > 1 => span.end = span.start + span.len() / 2,
                    outcome => break outcome,
                }
            };
            self.resume = stop;
            if stop.is_none() {
                self.partitions.start = span.end;
            }
            if !gathered.cells.is_empty() {
                let (blocks, dropped) = self.encode(gathered);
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

    /// The cells of `span`, and where they stop short if they would exceed `bytes_max`.
    fn gather(
        &self,
        span: Span,
        bytes_max: usize,
    ) -> Result<(Gathered, Option<Position>), MergeError> {
        let mut gathered = Gathered::default();
        let mut buffer = Vec::new();
        let from = self.resume.unwrap_or_default();
        for (position, StoredRun { run, bytes }) in self.runs.iter().enumerate().skip(from.run) {
            let mut granules = run.granules_of(span);
            if position == from.run {
                granules.start = granules.start.max(from.granule);
            }
            let mut buffered = 0..0;
            for granule in granules.clone() {
                // A long row is merged by itself, so that nothing keeps its copies alive.
                let is_long = run.is_long_row(granule);
                if gathered.rows.len() + size_of_val(&*gathered.cells) >= bytes_max
                    || (is_long && (span.len() > 1 || !gathered.cells.is_empty()))
                {
                    return Ok((gathered, Some(Position { run: position, granule })));
                }
                let (start, end) = (run.offset(granule), run.offset(granule + 1));
                if end > buffered.end {
                    let ends = (granule + 1..=granules.end).map(|next| run.offset(next));
                    buffered = start
                        ..ends.take_while(|end| end - start <= READ_BYTES).last().unwrap_or(end);
                    overdraft::load((buffered.end - start) as usize);
                    buffer.resize((buffered.end - start) as usize, 0);
                    let read = bytes.read_exact_at(&mut buffer, start);
                    read.map_err(|source| MergeError::Read { run: position, source })?;
                }
                let bytes =
                    &buffer[(start - buffered.start) as usize..(end - buffered.start) as usize];
                let cells =
                    run.cells(granule, bytes).ok_or(MergeError::Corrupt { run: position })?;
                for (partition, rows) in cells.filter(|&(partition, _)| span.contains(partition)) {
                    let start = gathered.rows.len() as u32;
                    reserve(&mut gathered.rows, rows.len());
                    gathered.rows.extend_from_slice(rows);
                    let rows = start..gathered.rows.len() as u32;
                    gathered.cells.push(Cell { partition, run: position as u32, rows });
                }
                if is_long {
                    return Ok((gathered, Some(Position { run: position, granule: granule + 1 })));
                }
            }
        }
        Ok((gathered, None))
    }

    fn encode(&self, Gathered { mut rows, mut cells }: Gathered) -> (Vec<Block>, Tally) {
        cells.sort_by_key(|cell| cell.partition);
        let kinds = self.shape.kinds(self.side, self.content);
        let (mut decoder, mut blocks) = (Decoder::new(kinds), Vec::new());
        let mut encoder = ENCODER.take().unwrap_or_default();
        let mut dropped = Tally::default();
        let mut emit = |subject, batch: &Batch, rows| match self.sift(batch, rows, &mut dropped) {
            None => blocks.push(encoder.encode(subject, batch, rows)),
            Some(kept) if kept.rows() == 0 => {}
            Some(kept) => blocks.push(encoder.encode(subject, &kept, kept.rows())),
        };
        let last_partition = cells.last().map(|cell| cell.partition);
        for cells in cells.chunk_by(|one, next| one.partition == next.partition) {
            let subject =
                Subject { side: self.side, content: self.content, partition: cells[0].partition };
            let run = &self.runs[cells[cells.len() / 2].run as usize].run;
            let bytes: u64 = cells.iter().map(|cell| cell.rows.len() as u64).sum();
            let rows_max = BLOCK_BYTES_MAX / (SLOT_BYTES * kinds.len()) / 2;
            let rows_expected =
                ((bytes * run.rows() / run.bytes()) as usize * 9 / 8 + 4).min(rows_max);
            decoder.expect(rows_expected, &run.codec);
            for cell in cells {
                let codec = &self.runs[cell.run as usize].run.codec;
                let mut unread = cell.rows.start as usize..cell.rows.end as usize;
                while !decoder.decode(codec, &rows, &mut unread) {
                    let batch = decoder.batch();
                    let before = batch.rows() - 1;
                    emit(subject, batch, before);
                    decoder.advance(before, 0);
                    decoder.expect(rows_expected, &run.codec);
                }
            }
            if Some(subject.partition) == last_partition {
                rows = Vec::new();
            }
            let batch = decoder.batch();
            let count = batch.rows();
            emit(subject, batch, count);
            decoder.advance(count, BLOCK_BYTES_MAX / 2);
        }
        ENCODER.set(Some(encoder));
        (blocks, dropped)
    }

    /// Those of the first `rows` rows that pass the filter, unless that is all of them.
    fn sift(&self, batch: &Batch, rows: usize, dropped: &mut Tally) -> Option<Batch> {
        let admitted = self.filter.as_ref()?.admits(&batch.columns[..self.shape.keys()], rows);
        if !admitted.contains(&false) {
            return None;
        }
        let mut kept = Batch::new(self.shape.kinds(self.side, self.content));
        for (row, hash_sum) in row_hashes(&batch.columns, 0..rows).into_iter().enumerate() {
            if admitted[row] {
                kept.columns
                    .iter_mut()
                    .zip(&batch.columns)
                    .for_each(|(to, from)| to.push_from(from, row));
            } else {
                *dropped += Tally { rows: 1, hash_sum };
            }
        }
        Some(kept)
    }
}
