//! The tasks of one job that this worker receives.
//!
//! ```text
//!   Fetching --every split has arrived--> Joining --the segment is synced--> Written
//! ```
//!
//! A task stays, even once written, until the leader releases it. [`lazyjoin_budget::pulling`] decides which
//! pulls to make, and this module runs them and keeps what they bring.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use lazyjoin_budget::pulling::{Outcome, PullId};
use lazyjoin_model::{FileStats, LARGE_CLUSTER_WORKERS_MIN, SegmentId, Sides, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::Pull;
use lazyjoin_protocol::session::{JobEvent, Task, Written};
use lazyjoin_rows::{Content, JoinInput};
use lazyjoin_wire::Meter;
use tokio::task::Id;

use super::context::Context;
use super::fetching::{Fetched, Fetching};
use super::filter::Filter;
use super::job::JobInfo;
use super::spawner::{Done, JobDone, Spawned};
use crate::compute::{JoinWork, SharedSlice, Steps};
use crate::filtering::{FilterStats, Verdict};
use crate::spool::SpoolWriter;
use crate::traffic::ReceivedBytes;
use crate::transfer::{self, Delivery, Peer, TransferError};

#[derive(Default)]
pub struct Tasks {
    open: BTreeMap<SegmentId, OpenTask>,
    arriving_slices: BTreeMap<SegmentId, Fetching>,
    slices: BTreeMap<SegmentId, Arc<SharedSlice>>,
    pulls: BTreeMap<PullId, RunningPull>,
    filter_stats: FilterStats,
}

struct OpenTask {
    task: Task,
    activity: TaskActivity,
}

enum TaskActivity {
    Fetching(Fetching),
    Joining { spawned: Spawned, received: ReceivedBytes, steps: Steps },
    Written(Written),
}

/// The fields of [`lazyjoin_budget::pulling::Action::Start`].
pub struct PullOrder {
    pub id: PullId,
    pub task: SegmentId,
    pub from: WorkerId,
    pub pull: Pull,
    pub weight: f32,
}

struct RunningPull {
    task: SegmentId,
    from: WorkerId,
    meter: Meter,
    _spawned: Spawned,
}

impl Tasks {
    /// A repeated order starts nothing. If the task is written, that is reported again.
    pub fn open(&mut self, task: Task, info: &JobInfo, context: &mut Context) {
        if let Some(open) = self.open.get(&task.id) {
            if let TaskActivity::Written(written) = open.activity {
                context.report(task.id.job, JobEvent::Written(task.id, written));
            }
            return;
        }
        let activity =
            TaskActivity::Fetching(Fetching::new(info.descriptor.big_side, info, context));
        self.open.insert(task.id, OpenTask { task, activity });
        context.pulling.task(task);
        if let Some((id, slice)) = context.pulling.slice_of(task.id).zip(task.slice)
            && !self.slices.contains_key(&id)
        {
            let begin = || Fetching::new(slice.side, info, context);
            self.arriving_slices.entry(id).or_insert_with(begin);
        }
        self.review_filters(info, context);
    }

    /// Forgets the task, and cancels its pulls or its join.
    pub fn release(&mut self, id: SegmentId, context: &mut Context) {
        self.open.remove(&id);
        self.pulls.retain(|_, pull| pull.task != id);
        context.pulling.release(id);
    }

    /// A segment that has been lost must not be offered to the next leader.
    pub fn forget_written(&mut self, id: SegmentId) {
        if self.open.get(&id).is_some_and(|open| matches!(open.activity, TaskActivity::Written(_)))
        {
            self.open.remove(&id);
        }
    }

    /// The twin of `segment`, if this worker has written that and it came out the same.
    pub fn identical_twin(&self, segment: SegmentId, stats: FileStats) -> Option<SegmentId> {
        let is_identical = |open: &&OpenTask| {
            open.task.twin.is_some_and(|twin| twin.id == segment)
                && matches!(open.activity, TaskActivity::Written(written) if written.stats == stats)
        };
        self.open.values().find(is_identical).map(|open| open.task.id)
    }

    /// Each task, with its segment if that is written.
    pub fn retained(&self) -> impl Iterator<Item = (Task, Option<Written>)> {
        self.open.values().map(|open| match open.activity {
            TaskActivity::Written(written) => (open.task, Some(written)),
            _ => (open.task, None),
        })
    }

    pub fn joins(&self) -> impl Iterator<Item = (SegmentId, &Steps)> {
        self.open.iter().filter_map(|(&id, open)| match &open.activity {
            TaskActivity::Joining { steps, .. } => Some((id, steps)),
            _ => None,
        })
    }

    pub fn start_pull(&mut self, order: PullOrder, info: &JobInfo, context: &mut Context) {
        let PullOrder { id, task, from, mut pull, weight } = order;
        let is_filtered = context.pulling.is_slice(task)
            || self.filter_stats.is_worth_sending(context.pulling.remote_senders(task.job));
        let fetching = self.fetching(task).expect("a pull starts while its task is fetched");
        let side = fetching.filtered_side;
        let is_filtered = is_filtered && !pull.rows[side].is_empty();
        pull.filter = fetching.filter.bytes().filter(|_| is_filtered).map(|it| (side, it));
        let wants_big_side = !pull.rows[info.descriptor.big_side].is_empty();
        // A pull of the small side alone is too short to say anything about a link. In a large
        // cluster it counts all the same, because there enough of them can overload a sender.
        let is_measured = wants_big_side || context.cluster_workers() >= LARGE_CLUSTER_WORKERS_MIN;
        let weight = if is_measured { weight } else { 0.0 };
        let peer = (Some(from) != context.me).then(|| Peer { weight, ..context.peer(from) });
        let (meter, spool) = (Meter::default(), SpoolWriter::new(fetching.spool.clone()));
        let (node, counters) = (context.node.clone(), info.counters.clone());
        let work = transfer::pull(node, peer, pull, meter.clone(), spool, counters);
        let label = move |outcome| Done::Job(task.job, JobDone::Pull(id, outcome));
        let _spawned = context.spawner.spawn(work, label);
        self.pulls.insert(id, RunningPull { task, from, meter, _spawned });
    }

    pub fn cancel_pull(&mut self, id: PullId) {
        self.pulls.remove(&id);
    }

    /// Tells [`lazyjoin_budget::pulling`] how far each pull from another worker has got.
    pub fn observe_pulls(&self, context: &mut Context) {
        let (now, me) = (Instant::now(), context.me);
        for (&id, pull) in self.pulls.iter().filter(|(_, pull)| Some(pull.from) != me) {
            context.pulling.observe(id, pull.meter.bytes_read(), now);
        }
    }

    pub fn finish_pull(
        &mut self,
        id: PullId,
        outcome: Result<Delivery, TransferError>,
        info: &JobInfo,
        context: &mut Context,
    ) {
        let Some(RunningPull { task, from, .. }) = self.pulls.remove(&id) else { return };
        if let Err(error) = &outcome {
            tracing::debug!(%task, %from, ?error, "a pull failed");
        }
        let outcome = match outcome {
            Ok(Delivery { blocks, bytes, dropped, received }) => {
                if let Some(dropped) = dropped.filter(|_| !context.pulling.is_slice(task)) {
                    let kept = blocks.iter().filter(|it| it.content == Content::Rows);
                    self.filter_stats
                        .note_pull(dropped.rows, kept.map(|it| u64::from(it.rows)).sum());
                }
                let fetching = self.fetching(task).expect("a task outlives its pulls");
                fetching.filtered_out += dropped.unwrap_or_default();
                fetching.blocks.extend(blocks);
                fetching.received.absorb(received);
                Outcome::Whole { bytes }
            }
            Err(TransferError::Broken(_)) => Outcome::Broken,
            Err(TransferError::Refused(_)) => Outcome::Refused,
            Err(TransferError::Local(fault)) => return self.fail(task, fault, context),
        };
        context.pulling.finish(id, outcome, Instant::now());
        self.review_filters(info, context);
    }

    /// Moves each task's filter on. It is due whenever the job gains a task or a source, and whenever
    /// one of its pulls or filters ends.
    pub fn review_filters(&mut self, info: &JobInfo, context: &mut Context) {
        let descriptor = &info.descriptor;
        // Rows that match nothing cannot be left out if they belong in the result.
        if info.resolved.is_err() || descriptor.spec.how.keeps_unmatched(descriptor.big_side) {
            return;
        }
        let verdict = self.filter_stats.verdict(context.pulling.remote_senders(descriptor.job));
        let mut has_trial = self.open.values().any(|open| {
            matches!(&open.activity, TaskActivity::Fetching(it) if !matches!(it.filter, Filter::Unwanted))
        });
        for OpenTask { task, activity } in self.open.values_mut() {
            let TaskActivity::Fetching(Fetching { filter, blocks, .. }) = activity else {
                continue;
            };
            if verdict == Verdict::Pays || (verdict == Verdict::Unknown && !has_trial) {
                has_trial |= filter.request(task, info, context);
            }
            match verdict {
                Verdict::DoesNotPay => filter.withdraw(task, context),
                _ => filter.build_if_due(task, blocks, &mut self.filter_stats, info, context),
            }
        }
    }

    /// Builds a slice's filter from the keys of its members.
    pub fn sift(&mut self, slice: SegmentId, info: &JobInfo, context: &mut Context) {
        let mut blocks = Vec::new();
        for member in context.pulling.members_of(slice) {
            blocks.extend_from_slice(&self.fetching(member).expect("it awaits the slice").blocks);
        }
        match (self.fetching(slice), &info.resolved) {
            (Some(it), Ok(resolved)) => {
                it.filter = Filter::sifting(slice, blocks, resolved, context)
            }
            (_, Err(fault)) => self.fail(slice, fault.clone(), context),
            (None, _) => unreachable!("{slice} has arrived unsifted"),
        }
    }

    pub fn drop_slice(&mut self, slice: SegmentId) {
        self.arriving_slices.remove(&slice);
        self.slices.remove(&slice);
    }

    pub fn finish_filter(
        &mut self,
        id: SegmentId,
        bytes: Option<Bytes>,
        info: &JobInfo,
        context: &mut Context,
    ) {
        if let Some(fetching) = self.fetching(id) {
            fetching.filter.finish(id, bytes, context);
            self.review_filters(info, context);
        }
    }

    pub fn start_join(&mut self, id: SegmentId, info: &JobInfo, context: &mut Context) {
        let Some(OpenTask { task, activity: TaskActivity::Fetching(fetched) }) =
            self.open.remove(&id)
        else {
            unreachable!("{id} was fetched twice");
        };
        let resolved = match &info.resolved {
            Ok(resolved) => resolved.clone(),
            Err(fault) => return self.fail(id, fault.clone(), context),
        };
        let (serial, steps) = (fetched.serial, Steps::default());
        let Fetched { blocks, received, filtered_out } = fetched.finish();
        let slice = context.pulling.slice_of(id).map(|slice| {
            let arrived = self.arriving_slices.remove(&slice).map(|it| it.into_slice(info));
            self.slices.extend(arrived.map(|it| (slice, it)));
            self.slices[&slice].clone()
        });
        let filtered_out = slice.as_ref().map_or(filtered_out, |it| it.filtered_out.clone());
        let owns = Sides::from_fn(|side| info.descriptor.extent.owns(task.cover, side));
        let work = JoinWork {
            segment: id,
            serial,
            resolved,
            input: JoinInput {
                blocks,
                owns,
                result_rows_max: task.result_rows_max,
                is_reproducible: task.twin.is_some(),
                is_link_fast: context.node.connections.is_link_fast(),
            },
            partitions: task.cover.partitions,
            slice,
            filtered_out,
            lookups: info.lookups.as_ref().map(|(lookups, _)| lookups.clone()),
            steps: steps.clone(),
            destination: info.destination.clone(),
        };
        let label = move |outcome| Done::Job(id.job, JobDone::Join(id, outcome));
        let spawned = context.spawner.spawn(work.run(context.node.clone()), label);
        self.open.insert(
            id,
            OpenTask { task, activity: TaskActivity::Joining { spawned, received, steps } },
        );
        context.report(id.job, JobEvent::Fetched(id));
    }

    pub fn finish_join(
        &mut self,
        ended: Id,
        id: SegmentId,
        outcome: Result<Written, Fault>,
        context: &mut Context,
    ) {
        let Some(OpenTask { activity, .. }) = self.open.get_mut(&id) else { return };
        match (&mut *activity, outcome) {
            (TaskActivity::Joining { spawned, received, .. }, Ok(written))
                if spawned.id() == ended =>
            {
                received.mark_used();
                *activity = TaskActivity::Written(written);
                context.pulling.release(id);
                context.report(id.job, JobEvent::Written(id, written));
            }
            (TaskActivity::Joining { spawned, .. }, Err(fault)) if spawned.id() == ended => {
                self.fail(id, fault, context)
            }
            _ => {}
        }
    }

    /// Of a task or a slice.
    fn fetching(&mut self, id: SegmentId) -> Option<&mut Fetching> {
        match self.open.get_mut(&id) {
            Some(OpenTask { activity: TaskActivity::Fetching(fetching), .. }) => Some(fetching),
            _ => self.arriving_slices.get_mut(&id),
        }
    }

    /// Fails a task, or all the members of a slice.
    fn fail(&mut self, id: SegmentId, fault: Fault, context: &mut Context) {
        if context.pulling.is_slice(id) {
            let members = Vec::from_iter(context.pulling.members_of(id));
            return members.into_iter().for_each(|it| self.fail(it, fault.clone(), context));
        }
        if !matches!(fault, Fault::TooLarge { .. } | Fault::StorageUnavailable(_)) {
            context.pulling.discard_slices(id.job);
        }
        tracing::debug!(task = %id, %fault, "a task failed");
        self.release(id, context);
        context.report(id.job, JobEvent::TaskFailed(id, fault));
    }
}
