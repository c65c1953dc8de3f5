//! Open jobs, and their scans.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use lazyjoin_model::{JobId, SegmentId, Span, SplitId, Traffic};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{
    Brief, Computation, Event, JobEvent, JobHoldings, JobOrder, Scan, Scanned,
};
use lazyjoin_rows::Shape;
use tokio::task::Id;
use tracing::field::display;

use super::Dispatcher;
use super::claims::{OpenClaim, Stage};
use super::tasks::{Done, Task};
use crate::compute::{ScanOutcome, ScanWork, Steps};
use crate::filtering::Filtering;
use crate::runs::{Runs, Served, SplitRuns};
use crate::traffic::Counters;

pub struct Job {
    pub brief: Arc<Brief>,
    /// If this worker cannot make the join that the leader could, every scan and claim says so.
    pub shape: Result<Shape, Fault>,
    pub counters: Counters,
    pub filtering: Filtering,
    window: Span,
    pub scans: BTreeMap<SplitId, (Task, Steps)>,
    scanned: BTreeMap<SplitId, (Scanned, Served)>,
    pub claims: BTreeMap<SegmentId, OpenClaim>,
}

impl Job {
    pub fn holdings(&self) -> JobHoldings {
        JobHoldings {
            job: self.brief.job,
            window: self.window,
            scanned: self.scanned.values().map(|(scanned, _)| scanned.clone()).collect(),
            claims: self.claims.values().map(|open| (open.claim, open.written())).collect(),
        }
    }

    /// Every scan and join, with no steps if it waits for a thread.
    pub fn computations(&self) -> impl Iterator<Item = (Computation, u64)> {
        let scans = (self.scans.iter())
            .map(|(&split, (_, steps))| (Computation::Scan(self.brief.job, split), steps));
        let joins = self.claims.iter().filter_map(|(&id, open)| match &open.stage {
            Stage::Joining(.., steps) => Some((Computation::Join(id), steps)),
            _ => None,
        });
        scans.chain(joins).map(|(what, steps)| (what, steps.load(Ordering::Relaxed)))
    }

    /// Holdings do not tell a claim that is being joined from one that is being fetched.
    pub fn fetched_again(&self) -> impl Iterator<Item = Event> {
        let joining =
            self.claims.iter().filter(|(_, open)| matches!(open.stage, Stage::Joining(..)));
        joining.map(|(&id, _)| Event::Job(id.job, JobEvent::Fetched(id)))
    }
}

impl Dispatcher {
    pub(super) fn open(&mut self, brief: Arc<Brief>) {
        if !self.jobs.contains_key(&brief.job) {
            tracing::info!(job = %brief.job, worker = self.me.map(display), "a join is opened");
        }
        self.pulling.open(brief.job, brief.extent, brief.spec.how);
        self.jobs.entry(brief.job).or_insert_with(|| Job {
            shape: Shape::new(&brief.schemas, &brief.spec)
                .map_err(|error| Fault::Unreadable(error.to_string())),
            counters: Counters::default(),
            filtering: Filtering::default(),
            window: Span::new(0, brief.extent.partitions),
            scans: BTreeMap::new(),
            scanned: BTreeMap::new(),
            claims: BTreeMap::new(),
            brief,
        });
    }

    pub(super) fn close(&mut self, job: JobId) {
        if let Some(closed) = self.jobs.remove(&job) {
            let Traffic { shuffled_bytes, resent_bytes, spilled_bytes, copied_bytes } =
                closed.counters.total();
            let worker = self.me.map(display);
            tracing::info!(%job, worker, shuffled_bytes, resent_bytes, spilled_bytes, copied_bytes, "a join is closed");
        }
        self.pulling.close(job);
        self.pulls.retain(|_, pull| pull.claim.job != job);
        self.copies.retain(|segment, _| segment.job != job);
    }

    pub(super) fn obey_for_job(&mut self, id: JobId, order: JobOrder) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        match order {
            JobOrder::Window(window) => {
                if std::mem::replace(&mut job.window, window) != window {
                    job.scans.clear();
                    job.scanned.clear();
                    self.pulling.forget_sources(id);
                }
            }
            JobOrder::Scan(scan) => self.scan(id, scan),
            JobOrder::Forget(split) => {
                job.scans.remove(&split);
                job.scanned.remove(&split);
            }
            JobOrder::Sources(sources) => {
                self.pulling.set_sources(id, sources.iter());
                self.review_filters(id);
            }
            JobOrder::Claim(claim) => self.claim(claim),
            JobOrder::Release(claim) => self.release(claim),
        }
    }

    fn scan(&mut self, id: JobId, scan: Scan) {
        let (job, split) = (self.jobs.get_mut(&id).expect("the job is open"), scan.split);
        let event = match (&job.shape, job.scanned.get(&split)) {
            _ if job.scans.contains_key(&split) => return,
            (Err(fault), _) => {
                JobEvent::ScanFailed { split, window: job.window, fault: fault.clone() }
            }
            (_, Some((scanned, _))) => JobEvent::Scanned(scanned.clone()),
            (Ok(shape), None) => {
                let steps = Steps::default();
                let work = ScanWork {
                    scan,
                    shape: shape.clone(),
                    partitioning: job.brief.partitioning.clone(),
                    window: job.window,
                    counters: job.counters.clone(),
                    steps: steps.clone(),
                };
                let label = move |outcome| Done::Scan(id, split, outcome);
                job.scans.insert(split, (self.tasks.spawn(work.queue(&self.node), label), steps));
                return;
            }
        };
        self.emit(Event::Job(id, event));
    }

    pub(super) fn finish_scan(
        &mut self,
        task: Id,
        id: JobId,
        split: SplitId,
        outcome: ScanOutcome,
    ) {
        let is_awaited = |job: &&mut Job| job.scans.get(&split).is_some_and(|it| it.0.id() == task);
        let Some(job) = self.jobs.get_mut(&id).filter(is_awaited) else { return };
        job.scans.remove(&split);
        let event = match outcome.and_then(|done| Ok((done, job.shape.clone()?))) {
            Ok(((scanned, runs), shape)) => {
                self.serial += 1;
                let Scanned { window, keys_only, .. } = scanned;
                let runs = SplitRuns { scan: self.serial, shape, window, keys_only, runs };
                let served = Runs::serve(self.node.clone(), id, split, runs);
                job.scanned.insert(split, (scanned.clone(), served));
                JobEvent::Scanned(scanned)
            }
            Err(fault) => {
                tracing::warn!(job = %id, %split, %fault, "a scan failed");
                JobEvent::ScanFailed { split, window: job.window, fault }
            }
        };
        self.emit(Event::Job(id, event));
    }

    pub(super) fn drop_runs(&mut self, id: JobId, split: SplitId, scan: u64, fault: Fault) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        if job.scanned.get(&split).is_some_and(|(_, served)| served.scan == scan) {
            tracing::warn!(job = %id, %split, %fault, "dropping damaged runs");
            job.scanned.remove(&split);
            let event = JobEvent::ScanFailed { split, window: job.window, fault };
            self.emit(Event::Job(id, event));
        }
    }
}
