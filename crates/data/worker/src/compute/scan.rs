//! Scans a split into runs, or reads a sample of it for the planner.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::OptionFuture;
use lazyjoin_model::{
    Estimate, JoinSpec, KeySample, Location, MIB, Schema, Sides, Span, StageKind, WorkerId,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{JobDescriptor, Sample, Scan, Scanned, StageDescriptor};
use lazyjoin_rows::{
    AnalysisError, Content, ExecContext, FileError, Guide, Keep, KeyTest, Origin, Prefetched,
    ResolvedJoin, ScanError, Split, cancellable,
};

use super::class_lists::Guidance;
use super::isolation::{Work, try_isolated};
use super::scan_file::{ScanFile, file_fault, page_spiller};
use super::{StageSets, Steps};
use crate::disk::write_fault;
use crate::node::Node;
use crate::objects::{DeleteCache, prefetch_vector, resolve_deletes};
use crate::pool::{Lane, Pool, lock};
use crate::reader::cancellation;
use crate::runs::{RunGroup, RunSink, RunSlot};
use crate::sieve::JobSieve;
use crate::traffic::Counters;
use crate::waits::{InputWatch, Yielding};

/// About a tenth of a second of work.
pub const SAMPLE_ROWS_MAX: usize = 1 << 20;
/// One worker may be asked for dozens of size estimates.
pub const SIZE_ESTIMATE_ROWS_MAX: usize = 1 << 15;

/// What a download holds in memory: a small footer, a slab and its connection's buffers.
const DOWNLOAD_BYTES: u64 = MIB;

/// How long an input may be silent before a scan gives way to other work, and before a question does.
/// A question has less to lose, and there can be many more of them.
const SCAN_WAIT_MIN: Duration = Duration::from_secs(5);
const QUESTION_WAIT_MIN: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct ScanWork {
    pub scan: Scan,
    pub resolved: ResolvedJoin,
    pub descriptor: Arc<JobDescriptor>,
    /// Whether a worker was lost while reading the split, so that a child process should try it first.
    pub is_suspect: bool,
    /// Whether it goes before the worker's joins.
    pub is_urgent: bool,
    /// The partitions whose rows are kept.
    pub pass: Span,
    pub counters: Counters,
    pub delete_cache: Arc<DeleteCache>,
    /// Present if the scan tests its keys.
    pub keys: Option<KeptKeys>,
    pub steps: Steps,
    pub watch: InputWatch,
}

#[derive(Clone)]
pub enum KeptKeys {
    Sets(StageSets),
    /// With this worker's own id.
    Sieve(Arc<JobSieve>, Option<WorkerId>),
}

/// The report for the leader, and the runs to serve.
pub type ScanOutcome = Result<(Scanned, Vec<Arc<RunSlot>>), Fault>;

/// What a scan has fetched before it gets a compute thread.
#[derive(Default)]
struct Downloaded {
    prefetched: Option<Prefetched>,
    test: Option<KeyTest>,
    guidance: Option<Arc<Guidance>>,
    steps: u64,
}

impl ScanWork {
    /// What is kept of an object that proves bad is dropped, or its repair in the store would go unnoticed.
    pub fn queue(self, node: &Arc<Node>) -> impl Future<Output = ScanOutcome> + use<> {
        let (stage, shared) = (self.descriptor.stage.as_ref(), node.clone());
        let key = stage.and_then(|it| it.plan.kept_key(&self.scan.location, self.scan.stats));
        self.fetch_and_decode(node).inspect(move |outcome| {
            use Fault::{Changed, Predicate, Unfit, Unreadable};
            if let Some(key) = key
                && let Err(Changed | Predicate(_) | Unfit(_) | Unreadable(_)) = outcome
            {
                lock(&shared.objects.kept).refuse(key, Instant::now());
            }
        })
    }

    /// A split in object storage is queued for a compute thread only once its first row groups have
    /// been downloaded. So the link stays busy while other splits are decoded, and joins do not
    /// wait behind threads that are waiting for the link.
    fn fetch_and_decode(mut self, node: &Arc<Node>) -> impl Future<Output = ScanOutcome> + use<> {
        let sink = self.sink(node);
        // Even the footer of a suspect must first be read in a child process.
        let downloads = !self.is_suspect && matches!(self.scan.location, Location::Object(_));
        if !downloads && self.keys.is_none() {
            return self.decode(node, sink, Downloaded::default()).left_future();
        }
        let (downloading, node) = (downloads.then(|| self.clone().download(node)), node.clone());
        let has_set = matches!(self.keys, Some(KeptKeys::Sets(_))) && !self.is_suspect;
        let vector = has_set.then(|| prefetch_vector(&node, &self.scan)).flatten();
        let fetch_and_decode = async move {
            let mut downloaded =
                OptionFuture::from(downloading).await.transpose()?.unwrap_or_default();
            if let Some(KeptKeys::Sets(sets)) = &self.keys {
                let guidance = self.watch.around(sets.guidance(&self.scan, &node)).await?;
                downloaded.guidance = guidance.map(Arc::new);
            }
            if let Some(keys) = self.keys.as_ref().filter(|_| downloaded.guidance.is_none()) {
                let (side, terms) = (self.scan.split.side, self.yielding(&node.compute));
                downloaded.test = Some(match keys {
                    KeptKeys::Sets(sets) => sets.test(side, &node, terms, &self.steps).await?,
                    KeptKeys::Sieve(sieve, me) => sieve.test(&node, *me, &self.steps).await?,
                });
                downloaded.steps += self.steps.swap(0, Ordering::Relaxed);
            }
            if let Some(Ok(bitmap)) =
                OptionFuture::from(vector.map(|it| self.watch.around(it))).await
            {
                self.scan.deletes = vec![bitmap];
            }
            self.decode(&node, sink, downloaded).await
        };
        fetch_and_decode.right_future()
    }

    fn sink(&self, node: &Node) -> RunSink {
        let (job, side) = (self.descriptor.job, self.scan.split.side);
        let groups = self.descriptor.groups.as_ref().filter(|groups| groups.side == side);
        let of_files = groups.and_then(|groups| groups.at(self.scan.split.index));
        node.runs.begin_scan(RunGroup { job, side, of_files, counters: self.counters.clone() })
    }

    fn yielding(&self, pool: &Pool) -> Yielding {
        let (pool, watch) = (pool.clone(), self.watch.clone());
        let lane = if self.is_urgent { Lane::Urgent(0) } else { Lane::InOrder };
        Yielding { pool, lane, wait_min: SCAN_WAIT_MIN, watch }
    }

    fn download(self, node: &Arc<Node>) -> impl Future<Output = Result<Downloaded, Fault>> + use<> {
        let shared = node.clone();
        let threads = match self.descriptor.overtakes {
            true => &node.objects.overtaking_threads,
            false => &node.objects.download_threads,
        };
        self.yielding(threads).run(move |cancelled| {
            let _memory = shared.buffers.charge(DOWNLOAD_BYTES);
            let scan_file = ScanFile::of(&shared, &self.scan, cancelled, &self.steps)?;
            let scan_file = scan_file.kept(&shared, &self.descriptor, &self.scan, &self.steps);
            let page_spiller = page_spiller(&shared, self.counters.clone());
            let split = scan_file.split(&self.scan, &page_spiller);
            let prefetched =
                lazyjoin_rows::prefetch(&self.resolved, split, cancelled).map_err(file_fault)?;
            // Work that waits for a thread reports no steps, or the leader would take it for hung.
            let steps = self.steps.swap(0, Ordering::Relaxed);
            Ok(Downloaded { prefetched, steps, ..Downloaded::default() })
        })
    }

    fn decode(
        self,
        node: &Arc<Node>,
        sink: RunSink,
        downloaded: Downloaded,
    ) -> impl Future<Output = ScanOutcome> + use<> {
        let (test, guidance) = (downloaded.test.clone(), downloaded.guidance.clone());
        let (shared, queued, mut first) = (node.clone(), Instant::now(), Some((sink, downloaded)));
        let mut terms = self.yielding(&node.compute);
        // A strike sends next to nothing, so it is best done while the join beside it waits for links.
        if matches!(&self.keys, Some(KeptKeys::Sets(sets)) if sets.kind == StageKind::Strike && !self.descriptor.overtakes)
        {
            terms.lane = Lane::Deferred;
        }
        terms.run(move |cancelled| {
            // A scan that has given way downloads again, but must still choose the same rows.
            let afresh = || {
                let (test, guidance) = (test.clone(), guidance.clone());
                (self.sink(&shared), Downloaded { test, guidance, ..Downloaded::default() })
            };
            let (sink, downloaded) = first.take().unwrap_or_else(afresh);
            let (split, waited) = (self.scan.split, queued.elapsed());
            let used_bytes = shared.budget.scan_bytes_for(self.resolved.width(split.side));
            let unused_bytes = shared.budget.workspace_bytes - used_bytes;
            let scan = || {
                cancellable(cancelled, || self.clone().run(&shared, sink, downloaded, cancelled))
            };
            let (scanned, runs) = shared.runs.with_lent_memory(unused_bytes, scan)?;
            let (rows, run_bytes) = (scanned.totals.shipped.rows, scanned.run_bytes);
            let took = queued.elapsed() - waited;
            tracing::debug!(job = %self.descriptor.job, %split, rows, run_bytes, runs = runs.len(), ?waited, ?took, "scan");
            Ok((scanned, runs))
        })
    }

    fn run(
        self,
        node: &Arc<Node>,
        mut sink: RunSink,
        downloaded: Downloaded,
        cancelled: &Arc<AtomicBool>,
    ) -> ScanOutcome {
        let ScanWork { mut scan, resolved, descriptor, is_suspect, pass, counters, steps, .. } =
            self;
        let memory_bytes = node.budget.scan_bytes_for(resolved.width(scan.split.side)) as usize;
        let context = ExecContext { memory_bytes, cancelled, steps: &steps };
        let scan_file = ScanFile::of(node, &scan, cancelled, &steps)?;
        let scan_file = scan_file.kept(node, &descriptor, &scan, &steps);
        steps.fetch_max(downloaded.steps, Ordering::Relaxed);
        let page_spiller = page_spiller(node, counters.clone());
        let (split, cache) = (scan_file.split(&scan, &page_spiller), &self.delete_cache);
        scan.deletes = resolve_deletes(node, &scan, split, cache, cancelled, &steps)?;
        if is_suspect {
            let work = Work::Scan(descriptor.clone(), pass, scan.clone());
            try_isolated(node, scan_file.input(), work, cancelled, &steps)?;
        }
        let mut split = scan_file.split(&scan, &page_spiller);
        split.test = downloaded.test.as_ref();
        if let (Origin::Remote(remote), Some(prefetched)) = (split.origin, &downloaded.prefetched) {
            split.origin = Origin::Prefetched(remote, prefetched);
        }
        let keep = Keep { partitions: pass, content: content_of(&scan) };
        let push = |run, bytes| sink.push(run, bytes).map_err(io::Error::other);
        let read = |guide: Option<Guide<'_>>| {
            let split = Split { guide, ..split };
            lazyjoin_rows::scan(&resolved, &descriptor.partitioning, split, keep, context, push)
        };
        let scanned = match &downloaded.guidance {
            Some(guidance) => guidance.guide(node, context, |guide| read(Some(guide))),
            None => read(None),
        };
        let lazyjoin_rows::Scanned { totals, run_bytes, local_hot_run_bytes, heavy } = scanned
            .map_err(|error| match error {
                ScanError::File(FileError::Changed) => scan_file.report_damaged(),
                ScanError::File(error) => file_fault(error),
                ScanError::Sink(error) => write_fault(error),
                ScanError::Cancelled => cancellation(),
            })?;
        let Scan { split, keys_only, .. } = scan;
        Ok((
            Scanned { split, pass, keys_only, totals, run_bytes, local_hot_run_bytes, heavy },
            sink.finish(),
        ))
    }
}

/// As the leader does, unless the tables are too wide for this worker's memory. `layout` has the
/// columns of the table that the result is written to, which take memory of their own.
pub fn resolve(
    schemas: &Sides<Schema>,
    spec: &JoinSpec,
    stage: Option<&StageDescriptor>,
    layout: Option<&Schema>,
) -> Result<ResolvedJoin, Fault> {
    let tables = [&schemas.left, &schemas.right].into_iter().chain(layout);
    lazyjoin_rows::check_columns_fit(tables).map_err(file_fault)?;
    analyze(schemas, spec, stage).map_err(|error| Fault::Unreadable(error.to_string()))
}

pub fn analyze(
    schemas: &Sides<Schema>,
    spec: &JoinSpec,
    stage: Option<&StageDescriptor>,
) -> Result<ResolvedJoin, AnalysisError> {
    match stage {
        None => ResolvedJoin::new(schemas, spec),
        Some(stage) => ResolvedJoin::of_stage(schemas, spec, &stage.plan),
    }
}

pub fn content_of(scan: &Scan) -> Content {
    if scan.keys_only { Content::Keys } else { Content::Rows }
}

pub fn sample(
    node: &Arc<Node>,
    wanted: Sample,
    is_suspect: bool,
    watch: &InputWatch,
) -> impl Future<Output = Result<KeySample, Fault>> {
    let rows_max = wanted.narrow.map_or(usize::MAX, |it| it.rows_max as usize).min(SAMPLE_ROWS_MAX);
    let narrow_max = wanted.narrow.map(|it| it.hash_max);
    let (seed, limits) = (wanted.seed, (rows_max, wanted.keys_max as usize));
    read_for_planner(node, wanted, is_suspect, watch, move |resolved, split, context| {
        lazyjoin_rows::sample(resolved, seed, split, limits, narrow_max, context)
    })
}

pub fn size_estimate(
    node: &Arc<Node>,
    wanted: Sample,
    is_suspect: bool,
    watch: &InputWatch,
) -> impl Future<Output = Result<Estimate, Fault>> {
    read_for_planner(node, wanted, is_suspect, watch, |resolved, split, context| {
        lazyjoin_rows::size_estimate(resolved, split, SIZE_ESTIMATE_ROWS_MAX, context)
    })
}

/// How a question reads its input on a compute thread.
pub fn for_question(node: &Node, lane: Lane, watch: &InputWatch) -> Yielding {
    Yielding { pool: node.compute.clone(), lane, wait_min: QUESTION_WAIT_MIN, watch: watch.clone() }
}

/// Goes ahead of scans and joins, since a job is waiting to start.
pub fn read_for_planner<T: Send + 'static>(
    node: &Arc<Node>,
    mut wanted: Sample,
    is_suspect: bool,
    watch: &InputWatch,
    read: impl Fn(&ResolvedJoin, Split, ExecContext) -> Result<T, FileError> + Send + 'static,
) -> impl Future<Output = Result<T, Fault>> {
    let (shared, cache) = (node.clone(), node.objects.sampled_deletes.share());
    for_question(node, Lane::Urgent(0), watch).run(move |cancelled| {
        let resolved = lazyjoin_rows::in_turn_if_oversized(|| {
            resolve(&wanted.schemas, &wanted.spec, None, None)
        })?;
        let (memory_bytes, steps) = (shared.budget.scan_bytes() as usize, Steps::default());
        let context = ExecContext { memory_bytes, cancelled, steps: &steps };
        let scan_file = ScanFile::of(&shared, &wanted.scan, cancelled, &steps)?;
        let page_spiller = page_spiller(&shared, Counters::default());
        let split = scan_file.split(&wanted.scan, &page_spiller);
        wanted.scan.deletes =
            resolve_deletes(&shared, &wanted.scan, split, &cache, cancelled, &steps)?;
        let scan = &wanted.scan;
        if is_suspect {
            try_isolated(
                &shared,
                scan_file.input(),
                Work::Sample(wanted.clone()),
                cancelled,
                &steps,
            )?;
        }
        cancellable(cancelled, || read(&resolved, scan_file.split(scan, &page_spiller), context))
            .map_err(file_fault)
    })
}
