//! Scans and joins. Each has one workspace while it runs, and waits for nothing but the disk,
//! or for S3 if a scan's file is there.

use std::io::{self, BufWriter};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Instant;

use lazyjoin_model::{
    Estimate, KeySample, Location, Partitioning, SegmentId, Sides, Span, Tally, Url,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Sample, Scan, Scanned, Written};
use lazyjoin_rows::{
    Allowance, BlockHandle, ChunkSums, Content, FileError, Intake, JoinError, Joined, Keep, Origin,
    Remote, ScanError, Shape, Split, StoredRun, Stow,
};

use crate::disk::{read_fault, write_fault};
use crate::node::Node;
use crate::objects::{Download, upload};
use crate::pool::{Lane, Pending};
use crate::reading::{READ_BYTES, Reading, cancellation};
use crate::spool::Handle;
use crate::store::Draft;
use crate::traffic::Counters;

/// About a tenth of a second of work.
const SAMPLE_ROWS_MAX: usize = 1 << 20;
/// One worker may be asked for dozens of surveys.
const SURVEY_ROWS_MAX: usize = 1 << 15;
const WRITE_BUFFER_BYTES: usize = 256 << 10;

/// How far a scan or a join is. It is zero until the work has a thread.
pub type Steps = Arc<AtomicU64>;

pub struct ScanWork {
    pub scan: Scan,
    pub shape: Shape,
    pub partitioning: Partitioning,
    pub window: Span,
    pub counters: Counters,
    pub steps: Steps,
}

pub type ScanOutcome = Result<(Scanned, Vec<StoredRun>), Fault>;

impl ScanWork {
    pub fn queue(self, node: &Arc<Node>) -> Pending<ScanOutcome> {
        let (shared, queued) = (node.clone(), Instant::now());
        node.compute.run_in(Lane::Steady, move |cancelled| {
            let (split, waited) = (self.scan.split, queued.elapsed());
            let (scanned, runs) = self.run(&shared, cancelled)?;
            let (rows, run_bytes) = (scanned.totals.shipped.rows, scanned.run_bytes);
            let took = queued.elapsed() - waited;
            tracing::debug!(%split, rows, run_bytes, runs = runs.len(), ?waited, ?took, "scan");
            Ok((scanned, runs))
        })
    }

    fn run(self, node: &Arc<Node>, cancelled: &Arc<AtomicBool>) -> ScanOutcome {
        let ScanWork { scan, shape, partitioning, window, counters, steps } = self;
        let memory_bytes = node.budget.scan_bytes() as usize;
        let allowance = Allowance { memory_bytes, cancelled, steps: &steps };
        let opened = Opened::of(node, &scan, cancelled, &steps)?;
        let stow = stow(node, counters.clone());
        let split = Split {
            id: scan.split,
            origin: opened.origin(),
            part: scan.part,
            labels: &scan.labels,
            stow: &stow,
        };
        let content = if scan.keys_only { Content::Keys } else { Content::Rows };
        let (keep, mut runs) = (Keep { partitions: window, content }, Vec::new());
        let sink = |run, bytes| {
            runs.push(node.runs.stow(run, bytes, &counters).map_err(io::Error::other)?);
            Ok(())
        };
        let scanned = lazyjoin_rows::scan(&shape, &partitioning, split, keep, allowance, sink);
        let lazyjoin_rows::Scanned { totals, run_bytes, home_run_bytes, heavy } =
            scanned.map_err(|error| match error {
                ScanError::File(FileError::Changed) => opened.condemn(),
                ScanError::File(error) => file_fault(error),
                ScanError::Sink(error) => write_fault(error),
                ScanError::Cancelled => cancellation(),
            })?;
        let Scan { split, keys_only, .. } = scan;
        Ok((Scanned { split, window, keys_only, totals, run_bytes, home_run_bytes, heavy }, runs))
    }
}

pub fn sample(node: &Arc<Node>, wanted: Sample) -> Pending<Result<KeySample, Fault>> {
    let (seed, limits) = (wanted.seed, (SAMPLE_ROWS_MAX, wanted.keys_max as usize));
    look(node, wanted, move |shape, split, allowance| {
        lazyjoin_rows::sample(shape, seed, split, limits, allowance)
    })
}

pub fn survey(node: &Arc<Node>, wanted: Sample) -> Pending<Result<Estimate, Fault>> {
    look(node, wanted, |shape, split, allowance| {
        lazyjoin_rows::survey(shape, split, SURVEY_ROWS_MAX, allowance)
    })
}

/// It is urgent, since a job is waiting to start.
fn look<T: Send + 'static>(
    node: &Arc<Node>,
    wanted: Sample,
    read: impl FnOnce(&Shape, Split, Allowance) -> Result<T, FileError> + Send + 'static,
) -> Pending<Result<T, Fault>> {
    let shared = node.clone();
    node.compute.run_in(Lane::Urgent(0), move |cancelled| {
        let Sample { spec, schemas, scan, .. } = wanted;
        let shape =
            Shape::new(&schemas, &spec).map_err(|error| Fault::Unreadable(error.to_string()))?;
        let (memory_bytes, steps) = (shared.budget.scan_bytes() as usize, Steps::default());
        let allowance = Allowance { memory_bytes, cancelled, steps: &steps };
        let opened = Opened::of(&shared, &scan, cancelled, &steps)?;
        let stow = stow(&shared, Counters::default());
        let split = Split {
            id: scan.split,
            origin: opened.origin(),
            part: scan.part,
            labels: &scan.labels,
            stow: &stow,
        };
        read(&shape, split, allowance).map_err(file_fault)
    })
}

pub fn stow(node: &Arc<Node>, counters: Counters) -> Stow {
    let node = node.clone();
    Rc::new(move |bytes| node.runs.set_aside(bytes, &counters))
}

/// The file of a scan.
enum Opened {
    Disk(Box<Reading>, Arc<ChunkSums>),
    Remote(Rc<dyn Remote>),
}

impl Opened {
    fn of(
        node: &Arc<Node>,
        scan: &Scan,
        cancelled: &Arc<AtomicBool>,
        steps: &Steps,
    ) -> Result<Opened, Fault> {
        steps.store(1, Ordering::Relaxed);
        if let Location::Object(object) = &scan.location {
            return Ok(Opened::Remote(Download::of(
                node,
                object,
                scan.facts.bytes,
                cancelled,
                steps,
            )));
        }
        let mut reading = Reading::open(node.clone(), scan.location.clone(), scan.facts)?;
        let sums = match node.sums.get(scan.facts.checksum) {
            Some(sums) => sums,
            None => {
                while !reading.is_at_end() && !cancelled.load(Ordering::Relaxed) {
                    reading.read(READ_BYTES)?;
                    steps.fetch_add(1, Ordering::Relaxed);
                }
                node.sums.insert(reading.verify(cancelled)?)
            }
        };
        // A second scan finds the sums known, and must not seem to be behind the first.
        steps.store(1 + scan.facts.bytes.div_ceil(READ_BYTES as u64), Ordering::Relaxed);
        Ok(Opened::Disk(Box::new(reading), sums))
    }

    fn origin(&self) -> Origin<'_> {
        match self {
            Opened::Disk(reading, sums) => Origin::Disk { path: &reading.path, sums },
            Opened::Remote(remote) => Origin::Remote(remote),
        }
    }

    fn condemn(&self) -> Fault {
        match self {
            Opened::Disk(reading, _) => reading.condemn(Fault::Changed),
            Opened::Remote(_) => Fault::Changed,
        }
    }
}

pub fn file_fault(error: FileError) -> Fault {
    match error {
        FileError::Io(error) => error.downcast().unwrap_or_else(read_fault),
        FileError::Changed => Fault::Changed,
        FileError::Predicate(error) => Fault::Predicate(error.to_string()),
        error => Fault::Unreadable(error.to_string()),
    }
}

pub struct JoinWork {
    pub segment: SegmentId,
    /// Joins start in this order.
    pub serial: u64,
    pub shape: Shape,
    pub intake: Intake<Handle>,
    /// Rows that a filter kept at their senders. They count as taken in.
    pub ruled_out: Sides<Tally>,
    pub steps: Steps,
    /// The table in S3 to which the segment goes, in place of the store.
    pub destination: Option<Url>,
}

impl JoinWork {
    /// The workspace is free for the next join while this one's segment is synced or uploaded.
    pub async fn run(mut self, node: Arc<Node>) -> Result<Written, Fault> {
        let (segment, blocks, shared) = (self.segment, self.intake.blocks.len(), node.clone());
        let block_bytes: u64 = self.intake.blocks.iter().map(|block| block.handle.bytes()).sum();
        let (ruled_out, queued) = (self.ruled_out, Instant::now());
        let (destination, steps) = (self.destination.take(), self.steps.clone());
        let joining = node.compute.run_in(Lane::Urgent(self.serial), move |cancelled| {
            (queued.elapsed(), self.write(&shared, cancelled))
        });
        let (waited, written) = joining.await;
        let (draft, Joined { facts, sums, intake }) = written?;
        let (took, syncing) = (queued.elapsed() - waited, Instant::now());
        node.disk.chores.run(move || draft.commit(segment, &facts)).await?;
        match destination {
            Some(table) => upload(&node, &table, segment, facts, &steps).await?,
            None => drop(node.sums.insert(sums)),
        }
        let (rows, bytes, sync) = (facts.rows, facts.bytes, syncing.elapsed());
        tracing::debug!(%segment, blocks, block_bytes, rows, bytes, ?waited, ?took, ?sync, "join");
        Ok(Written { facts, intake: Sides::from_fn(|side| intake[side] + ruled_out[side]) })
    }

    fn write(self, node: &Node, cancelled: &AtomicBool) -> Result<(Draft, Joined), Fault> {
        self.steps.store(1, Ordering::Relaxed);
        let draft = Draft::create(node.store.clone())?;
        let mut out = BufWriter::with_capacity(WRITE_BUFFER_BYTES, draft);
        let memory_bytes = node.budget.workspace_bytes as usize - WRITE_BUFFER_BYTES;
        let allowance = Allowance { memory_bytes, cancelled, steps: &self.steps };
        let joined = lazyjoin_rows::join(&self.shape, self.intake, allowance, &mut out);
        let joined = joined.map_err(|error| match error {
            JoinError::Write(error) => write_fault(error),
            JoinError::TooLarge { rows_estimate } => Fault::TooLarge { rows: rows_estimate },
            JoinError::Unwritable(_) => Fault::Unreadable(error.to_string()),
            JoinError::Read(_) | JoinError::Corrupt { .. } => Fault::Disk(error.to_string()),
            JoinError::Cancelled => cancellation(),
        })?;
        Ok((out.into_inner().map_err(|error| write_fault(error.into_error()))?, joined))
    }
}
