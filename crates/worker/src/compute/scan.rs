//! Scans a split into runs, or looks at some of it for the planner.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use lazyjoin_model::{Estimate, KeySample, Partitioning, Span};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Sample, Scan, Scanned};
use lazyjoin_rows::{Allowance, Content, FileError, Keep, ScanError, Shape, Split, StoredRun};

use super::Steps;
use super::opened::{Opened, file_fault, stow};
use crate::disk::write_fault;
use crate::node::Node;
use crate::pool::{Lane, Pending};
use crate::reading::cancellation;
use crate::traffic::Counters;

/// About a tenth of a second of work.
const SAMPLE_ROWS_MAX: usize = 1 << 20;
/// One worker may be asked for dozens of surveys.
const SURVEY_ROWS_MAX: usize = 1 << 15;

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
        let split = opened.split(&scan, &stow);
        let content = if scan.keys_only { Content::Keys } else { Content::Rows };
        let (keep, mut runs) = (Keep { partitions: window, content }, Vec::new());
        let sink = |run, bytes| {
            runs.push(node.runs.keep(run, bytes, &counters).map_err(io::Error::other)?);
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
        read(&shape, opened.split(&scan, &stow), allowance).map_err(file_fault)
    })
}
