//! Hands out the tasks of a compaction until each has written its list of files.
//!
//! All their input is in object storage, so any worker can do any task, and a task can be repeated or
//! raced. As in the join, a worker gets its next task when it has ended one, so a slow one gets fewer.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use lazyjoin_model::{Compaction, Direction, Encodings, Failure, JobId, Output, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{CompactionTask, StorageRequest};
use lazyjoin_protocol::session::{Answer, Question};
use lazyjoin_scheduler::Fleet;

use super::file_sizes::Slice;
use crate::Cluster;
use crate::cluster::outbox::{Subject, Topic};

/// One downloads while the other uploads.
const TASKS_PER_WORKER: usize = 2;
/// An idle worker races a task that has taken twice as long as the longest that has ended, and at
/// least this long.
const RACE_AFTER_MIN: Duration = Duration::from_secs(5);
/// The same before any task has ended.
const RACE_AFTER_UNKNOWN: Duration = Duration::from_secs(60);
const RACERS_MAX: usize = 3;

pub(super) struct Compacting {
    job: JobId,
    output: Arc<Output>,
    encodings: Encodings,
    compaction: Compaction,
    slices: Vec<Slice>,
    /// Positions in `slices`.
    waiting: VecDeque<u32>,
    running: BTreeMap<u32, Running>,
    longest: Option<Duration>,
    /// The latest fault since a task ended.
    pub last_error: Option<String>,
}

#[derive(Default)]
struct Running {
    workers: Vec<WorkerId>,
    /// When the last of them was asked.
    asked_at: Duration,
}

impl Compacting {
    pub fn new(
        job: JobId,
        output: Arc<Output>,
        encodings: Encodings,
        compaction: Compaction,
        slices: Vec<Slice>,
    ) -> Compacting {
        let (waiting, (running, longest, last_error)) =
            ((0..slices.len() as u32).collect(), Default::default());
        Compacting {
            job,
            output,
            encodings,
            compaction,
            slices,
            waiting,
            running,
            longest,
            last_error,
        }
    }

    pub fn is_done(&self) -> bool {
        self.waiting.is_empty() && self.running.is_empty()
    }

    pub fn fraction(&self) -> f32 {
        1.0 - (self.waiting.len() + self.running.len()) as f32 / self.slices.len().max(1) as f32
    }

    pub fn review(&mut self, cluster: &mut Cluster) {
        let (fleet, job) = (&cluster.fleet, self.job);
        let mut loads = BTreeMap::<WorkerId, usize>::new();
        for (&task, Running { workers, .. }) in &mut self.running {
            let topic = Topic::Job(job, Subject::Compaction(task));
            workers
                .retain(|&it| fleet.is_live(it) && cluster.outbox.is_asking(it, |it| *it == topic));
            workers.iter().for_each(|&worker| *loads.entry(worker).or_default() += 1);
        }
        let unattended = self.running.extract_if(.., |_, running| running.workers.is_empty());
        unattended.for_each(|(task, _)| self.waiting.push_front(task));

        let is_slow =
            |it| fleet.is_slow(it, Direction::Inbound) || fleet.is_slow(it, Direction::Outbound);
        let mut workers = Vec::from_iter(fleet.live().filter(|&it| fleet.takes_work(it)));
        // A merge needs no peer, so one that seems to serve nobody is better than none.
        if workers.is_empty() {
            workers.extend(fleet.live().filter(|&it| fleet.takes_copies(it)));
        }
        if !workers.iter().all(|&it| is_slow(it)) {
            workers.retain(|&it| !is_slow(it));
        }
        // Jobs begin with different workers, so that several small ones do not meet on the first.
        let first = self.compaction.run as usize % workers.len().max(1);
        workers.rotate_left(first);
        for load in 0..TASKS_PER_WORKER {
            for &worker in &workers {
                let own = loads.entry(worker).or_default();
                if *own == load
                    && let Some(task) = self.next_task(load == 0, &cluster.fleet)
                {
                    *own += 1;
                    self.ask(worker, task, cluster);
                }
            }
        }
    }

    /// Returns whether the answer has ended a task.
    pub fn answer(
        &mut self,
        worker: WorkerId,
        task: u32,
        answer: Answer,
        cluster: &mut Cluster,
    ) -> Result<bool, Failure> {
        let fault = match answer {
            Answer::Failed { fault: Fault::FailsJob(failure), .. } => return Err(*failure),
            Answer::Failed { fault, .. } => fault,
            _ => {
                let ended = self.running.remove(&task);
                let took = ended.as_ref().map(|it| cluster.fleet.now() - it.asked_at);
                (self.longest, self.last_error) = (self.longest.max(took), None);
                let topic = Topic::Job(self.job, Subject::Compaction(task));
                cluster.outbox.cancel_questions(|open| *open == topic);
                return Ok(ended.is_some());
            }
        };
        let (address, folder) = (cluster.address(worker), &self.output.folder);
        tracing::warn!(%worker, %folder, %fault, "a task of a compaction failed");
        self.last_error = Some(format!("{address} cannot merge files in `{folder}`: {fault}"));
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

    fn ask(&mut self, worker: WorkerId, task: u32, cluster: &mut Cluster) {
        let running = self.running.entry(task).or_default();
        running.workers.push(worker);
        running.asked_at = cluster.fleet.now();
        let Slice { segments, part } = self.slices[task as usize].clone();
        let request = StorageRequest::Compact(Box::new(CompactionTask {
            job: self.job,
            output: self.output.clone(),
            encodings: self.encodings,
            compaction: self.compaction,
            number: task,
            segments,
            part,
        }));
        let topic = Topic::Job(self.job, Subject::Compaction(task));
        cluster.outbox.ask(worker, Question::StorageRequest(request), topic);
    }
}
