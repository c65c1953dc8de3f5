//! This worker's part in one running join: its scans as a sender, and its tasks as a receiver.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use lazyjoin_model::Span;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::open_join::{SPLIT_BYTES, columns_bytes};
use lazyjoin_protocol::session::{Computation, JobDescriptor, JobOrder, RetainedJob};
use lazyjoin_rows::{ResolvedJoin, ResolvedLayout};
use tokio::task::Id;
use tokio_util::task::AbortOnDropHandle;

use super::context::Context;
use super::popular::PopularParts;
use super::scans::Scans;
use super::spawner::JobDone;
use super::split_limit::{self, splits};
use super::tasks::Tasks;
use crate::compute::{Lookups, StageSets};
use crate::node::Node;
use crate::objects::{DeleteCache, Destination};
use crate::quota::Reservation;
use crate::sieve::JobSieve;
use crate::traffic::Counters;

pub struct Job {
    pub info: JobInfo,
    pub scans: Scans,
    pub tasks: Tasks,
    popular: Option<PopularParts>,
}

/// What a job's scans and tasks share.
pub struct JobInfo {
    pub descriptor: Arc<JobDescriptor>,
    /// If this worker cannot resolve the join although the leader could, each scan and task fails so.
    pub resolved: Result<ResolvedJoin, Fault>,
    pub destination: Option<Destination>,
    pub counters: Counters,
    pub delete_cache: Arc<DeleteCache>,
    pub sets: Option<StageSets>,
    pub sieve: Option<Arc<JobSieve>>,
    pub lookups: Option<(Arc<Lookups>, AbortOnDropHandle<()>)>,
    _memory: Reservation,
}

impl JobInfo {
    /// Parses and binds the join's expressions, which may take long.
    pub fn resolve(descriptor: Arc<JobDescriptor>, node: &Arc<Node>) -> JobInfo {
        let columns = descriptor.output.as_ref().map(|output| &output.layout.schema);
        let JobDescriptor { schemas, spec, extent, scans_min, stage, .. } = &*descriptor;
        let columns_bytes =
            columns_bytes([&schemas.left, &schemas.right].into_iter().chain(columns));
        let _memory = node.runs.open_joins.charge(columns_bytes + splits(*extent) * SPLIT_BYTES);
        let resolved = split_limit::check(&node.budget, *extent, (*scans_min).into())
            .and_then(|()| crate::compute::resolve(schemas, spec, stage.as_ref(), columns))
            .map(|it| it.with_sieve(descriptor.sieve.as_ref().map(|sieve| sieve.plan)));
        let destination = descriptor.output.as_ref().filter(|_| resolved.is_ok()).map(|output| {
            let layout = ResolvedLayout::with_encodings(&output.layout, descriptor.spec.encodings);
            let layout = layout.map_err(|error| Fault::Unreadable(error.to_string()))?;
            Ok(Destination {
                folder: output.folder.clone(),
                layout: Some(layout).filter(|_| !output.is_hidden),
            })
        });
        let (resolved, destination) = match destination.transpose() {
            Ok(destination) => (resolved, destination),
            Err(fault) => (Err(fault), None),
        };
        let (counters, delete_cache) = Default::default();
        let sieve = node.sieves.open(&descriptor);
        let lookups = resolved.as_ref().ok().and_then(|it| Lookups::open(&descriptor, it, node));
        let sets = stage.as_ref().map(|stage| node.class_sets.of(stage));
        JobInfo {
            descriptor,
            resolved,
            destination,
            counters,
            delete_cache,
            sets,
            sieve,
            lookups,
            _memory,
        }
    }
}

impl Job {
    pub fn new(info: JobInfo, context: &mut Context) -> Job {
        let scans = Scans::new(
            info.descriptor.job,
            Span::new(0, info.descriptor.extent.partitions),
            context,
        );
        let popular = PopularParts::gather(&info.descriptor, context);
        Job { info, scans, tasks: Tasks::default(), popular }
    }

    pub fn handle_order(&mut self, order: JobOrder, is_suspect: bool, context: &mut Context) {
        let Job { info, scans, tasks, .. } = self;
        match order {
            JobOrder::Pass(pass) if pass == scans.pass => {}
            JobOrder::Pass(pass) => {
                *scans = Scans::new(info.descriptor.job, pass, context);
                context.pulling.forget_sources(info.descriptor.job);
            }
            JobOrder::Scan(scan) => scans.start(scan, is_suspect, info, context),
            JobOrder::Forget(split) => scans.forget(split),
            JobOrder::Sources(sources) => {
                context.pulling.set_sources(info.descriptor.job, sources.iter());
                tasks.review_filters(info, context);
            }
            JobOrder::Task(task) => tasks.open(task, info, context),
            JobOrder::Release(task) => tasks.release(task, context),
            JobOrder::Popular(bytes) => {
                self.add_popular(bytes, context);
                self.popular.iter().for_each(|parts| parts.ask_leader(context));
            }
        }
    }

    pub fn handle_outcome(&mut self, spawned: Id, done: JobDone, context: &mut Context) {
        let Job { info, scans, tasks, .. } = self;
        match done {
            JobDone::Scan(split, outcome) => scans.finish(spawned, split, outcome, info, context),
            JobDone::Pull(pull, outcome) => tasks.finish_pull(pull, outcome, info, context),
            JobDone::Filter(task, bytes) => tasks.finish_filter(task, bytes, info, context),
            JobDone::Join(task, outcome) => tasks.finish_join(spawned, task, outcome, context),
            JobDone::Popular(bytes) => self.add_popular(bytes, context),
            JobDone::PopularOverdue => {
                self.popular.iter_mut().for_each(|it| it.note_overdue(context))
            }
        }
    }

    fn add_popular(&mut self, bytes: Bytes, context: &mut Context) {
        if let Some(list) = self.popular.as_mut().and_then(|parts| parts.add(bytes, context)) {
            tracing::debug!(job = %self.info.descriptor.job, keys = list.len(), "popular keys gathered");
            let descriptor = Arc::make_mut(&mut self.info.descriptor);
            (descriptor.partitioning.popular, descriptor.popular_parts) = (list, Vec::new());
            self.scans.start_held(&self.info, context);
        }
    }

    /// What a new leader needs to know in order to carry on with the job. Scans that are too many to
    /// list are forgotten, and that leader has them done again.
    pub fn retain_work(&mut self, context: &Context) -> RetainedJob {
        let extent = self.info.descriptor.extent;
        self.scans.truncate(split_limit::retained_max(&context.node.budget, extent));
        RetainedJob {
            job: self.info.descriptor.job,
            pass: self.scans.pass,
            scanned: self.scans.finished().collect(),
            tasks: self.tasks.retained().collect(),
        }
    }

    /// Every scan and join with the steps that it has taken, which are zero while it waits for a thread.
    pub fn computations(&self) -> impl Iterator<Item = (Computation, u64)> {
        let job = self.info.descriptor.job;
        let scans =
            self.scans.running().map(move |(split, steps)| (Computation::Scan(job, split), steps));
        let joins = self.tasks.joins().map(|(task, steps)| (Computation::Join(task), steps));
        scans.chain(joins).map(|(what, steps)| (what, steps.load(Ordering::Relaxed)))
    }
}
