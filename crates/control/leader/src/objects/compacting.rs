//! Hands out the tasks of a compaction until each has written its list of files.
//!
//! All their input is in object storage, so any worker can do any task, and a task can be repeated or
//! raced. As in the join, a worker gets its next task when it has ended one, so a slow one gets fewer.
//!
//! Only the lists are needed, and the merging of small files is optional. So once merging has failed
//! or taken too long, tasks list their files as they are.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use lazyjoin_model::{Compaction, Direction, Encodings, Failure, JobId, Output, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{CompactionTask, StorageRequest, VectorsTask};
use lazyjoin_protocol::session::{Answer, Question};
use lazyjoin_scheduler::Fleet;

use super::file_sizes::Slice;
use super::indexes::Indexes;
use crate::cluster::outbox::{Outbox, Subject, Topic};
use crate::cluster::views::{Asker, Director, Observer};

/// One downloads while the other uploads.
const TASKS_PER_WORKER: usize = 2;
/// An idle worker races a task that has taken twice as long as the longest that has ended, and at
/// least this long.
const RACE_AFTER_MIN: Duration = Duration::from_secs(5);
/// The same before any task has ended.
const RACE_AFTER_UNKNOWN: Duration = Duration::from_secs(60);
const RACERS_MAX: usize = 3;
/// A worker that has failed this many tasks in a row is given no more, unless all have. A full disk counts
/// as all of these, since it would be filled again with every try.
const FAILURES_MAX: u32 = 3;
/// A task that has been begun this often merges no more, however many workers have yet to fail at it.
const MERGING_TRIES_MAX: u32 = 8;

pub(super) struct Compacting {
    job: JobId,
    output: Arc<Output>,
    encodings: Encodings,
    compaction: Compaction,
    tasks: Vec<Task>,
    pub indexes: Indexes,
    /// Positions in `tasks`.
    waiting: VecDeque<u32>,
    running: BTreeMap<u32, Running>,
    longest: Option<Duration>,
    /// How often each task that has not ended was begun.
    tries: BTreeMap<u32, u32>,
    /// How many tasks each worker has failed or lost since it last ended one.
    failures: BTreeMap<WorkerId, u32>,
    /// Tasks that begin later do not merge.
    merging_until: Duration,
    /// Why a task did not merge, if one did not.
    unmerged_because: Option<String>,
    /// The latest fault since a task ended.
    pub last_error: Option<String>,
}

#[derive(Clone)]
pub(super) enum Task {
    Merge(Slice),
    /// A refresh has these instead.
    WriteDeletes(VectorsTask),
}

struct Running {
    workers: Vec<WorkerId>,
    /// When the last of them was asked.
    asked_at: Duration,
    merges: bool,
}

impl Compacting {
    pub fn new(
        job: JobId,
        output: Arc<Output>,
        encodings: Encodings,
        compaction: Compaction,
        tasks: Vec<Task>,
        merging_until: Duration,
    ) -> Compacting {
        let waiting = (0..tasks.len() as u32).collect();
        let (running, longest, tries, failures, unmerged_because, last_error) = Default::default();
        Compacting {
            job,
            output,
            encodings,
            compaction,
            tasks,
            indexes: Indexes::default(),
            waiting,
            running,
            longest,
            tries,
            failures,
            merging_until,
            unmerged_because,
            last_error,
        }
    }

    pub fn is_done(&self) -> bool {
        self.tasks_left() == 0
    }

    pub fn tasks_left(&self) -> usize {
        self.waiting.len() + self.running.len()
    }

    pub fn fraction(&self) -> f32 {
        1.0 - self.tasks_left() as f32 / self.tasks.len().max(1) as f32
    }

    /// For the job's summary.
    pub fn warning(&self) -> Option<String> {
        let why = self.unmerged_because.as_ref()?;
        Some(format!("some small files were not merged: {why}"))
    }

    /// `is_stalling` says that the job has stood still for so long that it must now do without merging.
    pub fn review(&mut self, is_stalling: bool, cluster: &mut Asker) {
        let mut loads = self.forget_lost_tries(cluster.observer());
        let mut workers = able_workers(cluster.fleet);
        let is_spent = |it: &WorkerId| self.failures.get(it) >= Some(&FAILURES_MAX);
        // A worker that is backed off has yet to have its other tries.
        let fleet = cluster.fleet;
        let has_hope = fleet.live().any(|it| {
            !is_spent(&it) && (fleet.takes_copies(it) || self.failures.contains_key(&it))
        });
        let is_hopeless = !has_hope && fleet.live().any(|it| is_spent(&it));
        workers.retain(|it| !is_spent(it) || !has_hope || is_stalling);
        if self.compaction.merges() && (is_hopeless || (is_stalling && !self.tries.is_empty())) {
            self.give_up_merging(cluster.outbox);
            return self.review(is_stalling, cluster);
        }
        let is_slow =
            |it| fleet.is_slow(it, Direction::Inbound) || fleet.is_slow(it, Direction::Outbound);
        if !workers.iter().all(|&it| is_slow(it)) {
            workers.retain(|&it| !is_slow(it));
        }
        // Jobs begin with different workers, so that several small ones do not meet on the first.
        let first = self.compaction.run as usize % workers.len().max(1);
        workers.rotate_left(first);
        // Two tasks on a disk with little room would each take what the other needs.
        for load in 0..if self.compaction.merges() { TASKS_PER_WORKER } else { 1 } {
            for &worker in &workers {
                let own = loads.entry(worker).or_default();
                if *own == load
                    && let Some(task) = self.next_task(load == 0, cluster.fleet)
                {
                    *own += 1;
                    self.ask(worker, task, cluster.fleet.now(), cluster.outbox);
                }
            }
        }
    }

    /// Puts the tasks that nobody works on any more back in the queue. Returns each worker's number of tasks.
    fn forget_lost_tries(&mut self, cluster: Observer) -> BTreeMap<WorkerId, usize> {
        let mut loads = BTreeMap::new();
        for (&task, Running { workers, merges, .. }) in &mut self.running {
            let topic = Topic::Job(self.job, Subject::Compaction { task, merges: *merges });
            let is_lost = |it: &mut WorkerId| {
                !cluster.fleet.is_live(*it) || !cluster.outbox.is_asking(*it, |it| *it == topic)
            };
            for lost in workers.extract_if(.., is_lost) {
                *self.failures.entry(lost).or_default() += 1;
            }
            workers.iter().for_each(|&worker| *loads.entry(worker).or_default() += 1);
        }
        let unattended = self.running.extract_if(.., |_, running| running.workers.is_empty());
        unattended.for_each(|(task, _)| self.waiting.push_front(task));
        loads
    }

    fn give_up_merging(&mut self, outbox: &mut Outbox) {
        tracing::warn!(job = %self.job, error = self.last_error, "the merging of files is given up");
        outbox.cancel_questions(|topic| {
            matches!(topic, Topic::Job(job, Subject::Compaction { merges: true, .. }) if *job == self.job)
        });
        let stopped = self.running.extract_if(.., |_, running| running.merges);
        stopped.for_each(|(task, _)| self.waiting.push_front(task));
        self.compaction = self.compaction.without_merging();
        self.failures.clear();
    }

    /// Returns whether the answer has ended a task.
    pub fn answer(
        &mut self,
        worker: WorkerId,
        task: u32,
        answer: Answer,
        cluster: &mut Director,
    ) -> Result<bool, Failure> {
        let fault = match answer {
            Answer::Failed { fault: Fault::FailsJob(failure), .. } => return Err(*failure),
            Answer::Failed { fault, .. } => fault,
            _ => {
                let ended = self.running.remove(&task);
                let took = ended.as_ref().map(|it| cluster.fleet.now() - it.asked_at);
                (self.longest, self.last_error) = (self.longest.max(took), None);
                self.tries.remove(&task);
                self.failures.remove(&worker);
                cluster.outbox.cancel_questions(|topic| {
                    matches!(*topic, Topic::Job(job, Subject::Compaction { task: open, .. }) if (job, open) == (self.job, task))
                });
                return Ok(ended.is_some());
            }
        };
        let (address, folder) = (cluster.address(worker), &self.output.folder);
        tracing::warn!(%worker, %folder, %fault, "a task of a compaction failed");
        self.last_error = Some(format!("{address} cannot merge files in `{folder}`: {fault}"));
        self.running.entry(task).and_modify(|it| it.workers.retain(|&other| other != worker));
        *self.failures.entry(worker).or_default() +=
            if fault == Fault::DiskFull { FAILURES_MAX } else { 1 };
        cluster.fleet.back_off(worker, fault.to_string());
        Ok(false)
    }

    fn next_task(&mut self, is_idle: bool, fleet: &Fleet) -> Option<u32> {
        self.waiting.pop_front().or_else(|| {
            let after = self.longest.map_or(RACE_AFTER_UNKNOWN, |it| RACE_AFTER_MIN.max(2 * it));
            let is_overdue = |it: &Running| {
                let is_stalled = it.workers.iter().all(|&worker| fleet.is_disk_stalled(worker));
                (is_stalled || fleet.now() > it.asked_at + after) && it.workers.len() < RACERS_MAX
            };
            let mut running = is_idle.then_some(&self.running)?.iter();
            running.find(|(_, it)| is_overdue(it)).map(|(&task, _)| task)
        })
    }

    fn ask(&mut self, worker: WorkerId, task: u32, now: Duration, outbox: &mut Outbox) {
        let tries = self.tries.entry(task).or_default();
        *tries += 1;
        let may_merge =
            self.compaction.merges() && *tries <= MERGING_TRIES_MAX && now < self.merging_until;
        // A racer does what the others do, since one list is all that counts.
        let first = Running { workers: Vec::new(), asked_at: now, merges: may_merge };
        let running = self.running.entry(task).or_insert(first);
        running.workers.push(worker);
        running.asked_at = now;
        let merges = running.merges;
        if !merges && self.compaction.small_bytes > 0 && self.unmerged_because.is_none() {
            let why = || "that took too long, or nodes were lost meanwhile".into();
            self.unmerged_because = Some(self.last_error.clone().unwrap_or_else(why));
        }
        let request = match self.tasks[task as usize].clone() {
            Task::WriteDeletes(task) => StorageRequest::WriteDeletes(task.into()),
            Task::Merge(Slice { segments, part, .. }) => {
                StorageRequest::Compact(Box::new(CompactionTask {
                    job: self.job,
                    output: self.output.clone(),
                    encodings: self.encodings,
                    compaction: if merges {
                        self.compaction
                    } else {
                        self.compaction.without_merging()
                    },
                    number: task,
                    // Every slice of a batch needs them all, which would multiply the leader's traffic.
                    indexes: self.indexes.of(if part.count == 1 { &segments } else { &[] }),
                    segments,
                    part,
                }))
            }
        };
        let topic = Topic::Job(self.job, Subject::Compaction { task, merges });
        outbox.ask(worker, Question::StorageRequest(request), topic);
    }
}

fn able_workers(fleet: &Fleet) -> Vec<WorkerId> {
    let mut workers = Vec::from_iter(fleet.willing());
    // A merge needs no peer, so one that seems to serve nobody is better than none.
    if workers.is_empty() {
        workers.extend(fleet.live().filter(|&it| fleet.takes_copies(it)));
    }
    workers
}
