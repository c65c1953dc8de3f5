//! The open tasks of a job, and the cells that none of them has.
//!
//! There is one way to move work: put its cells back, for anyone to take. The old task is either
//! revoked, or left to run as a *speculative task*, in which case the first to finish wins.
//!
//! Every cell that the ledger does not cover is unassigned, or in exactly one task that is not
//! speculative. Those are the *counted* tasks.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use lazyjoin_model::{Cover, SegmentId, WorkerId};
use lazyjoin_protocol::session::{Task, Written};

use crate::by_worker::ByWorker;
use crate::unassigned::Unassigned;

#[derive(Clone, Debug)]
pub(crate) struct Tasks {
    unassigned: Unassigned,
    /// In the order of their ids. Most decisions go through all the tasks of one worker.
    open: ByWorker<Vec<OpenTask>>,
    /// Never iterated, so its order decides nothing.
    workers: HashMap<SegmentId, WorkerId>,
    speculative_tasks: BTreeSet<SegmentId>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct OpenTask {
    pub task: Task,
    pub worker: WorkerId,
    /// The latest estimate of its work, which can outgrow `task.bytes` as the scan goes on.
    pub cost: f64,
    /// Whether it is in its worker's own local hot set.
    pub is_local: bool,
    pub phase: TaskPhase,
    pub phase_since: Duration,
}

/// ```text
/// Fetching --> Joining --> Copying --> (accepted by the ledger)
/// ```
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum TaskPhase {
    Fetching { fraction: f32 },
    Joining,
    Copying(Written),
}

impl Tasks {
    pub fn new(unassigned: Unassigned) -> Tasks {
        Tasks {
            unassigned,
            open: ByWorker::default(),
            workers: HashMap::new(),
            speculative_tasks: BTreeSet::new(),
        }
    }

    /// The task is speculative unless all of its cells were unassigned.
    pub fn insert(&mut self, open: OpenTask) {
        let own = &mut self.open[open.worker];
        own.insert(own.partition_point(|it| it.task.id < open.task.id), open);
        self.speculative_tasks.insert(open.task.id);
        let earlier = self.workers.insert(open.task.id, open.worker);
        assert!(earlier.is_none(), "a task is opened once");
        self.promote(open.task.id);
    }

    /// Makes a speculative task count again, if nobody has been given any of its cells.
    pub fn promote(&mut self, id: SegmentId) -> bool {
        let is_free = self.is_speculative(id) && self.unassigned.encloses(self.cover(id));
        if is_free {
            self.speculative_tasks.remove(&id);
            self.unassigned.remove(self.cover(id));
        }
        is_free
    }

    pub fn advance(&mut self, id: SegmentId, phase: TaskPhase, now: Duration) {
        let open = self.get_mut(id).expect("the task is open");
        (open.phase, open.phase_since) = (phase, now);
    }

    pub fn make_speculative(&mut self, id: SegmentId) {
        if self.speculative_tasks.insert(id) {
            self.unassigned.insert(self.cover(id));
        }
    }

    pub fn remove(&mut self, id: SegmentId) -> OpenTask {
        self.make_speculative(id);
        self.speculative_tasks.remove(&id);
        let (worker, at) = self.position(id).expect("the task is open");
        self.workers.remove(&id);
        self.open[worker].remove(at)
    }

    /// The other open tasks that share cells with this one.
    pub fn rivals(&self, id: SegmentId) -> Vec<SegmentId> {
        let cover = self.cover(id);
        let is_rival = |open: &&OpenTask| open.task.id != id && open.task.cover.overlaps(cover);
        let mut rivals: Vec<_> = match self.is_speculative(id) {
            true => self.all().filter(is_rival).collect(),
            false => self
                .speculative_tasks
                .iter()
                .filter_map(|&it| self.get(it))
                .filter(is_rival)
                .collect(),
        };
        rivals.sort_by_key(|open| open.worker);
        rivals.into_iter().map(|open| open.task.id).collect()
    }

    pub fn unassigned(&self) -> &Unassigned {
        &self.unassigned
    }

    /// For cells that the ledger has covered or uncovered.
    pub fn unassigned_mut(&mut self) -> &mut Unassigned {
        &mut self.unassigned
    }

    pub fn get(&self, id: SegmentId) -> Option<&OpenTask> {
        self.position(id).map(|(worker, at)| &self.open[worker][at])
    }

    pub fn get_mut(&mut self, id: SegmentId) -> Option<&mut OpenTask> {
        self.position(id).map(|(worker, at)| &mut self.open[worker][at])
    }

    /// The task's twin, if it has one and that is still open.
    pub fn twin_of(&self, open: &OpenTask) -> Option<&OpenTask> {
        let (twin, own) = open.task.twin.map(|twin| (twin.id, &self.open[twin.worker]))?;
        own.binary_search_by_key(&twin, |it| it.task.id).ok().map(|at| &own[at])
    }

    pub fn is_with(&self, worker: WorkerId, id: SegmentId) -> bool {
        self.workers.get(&id) == Some(&worker)
    }

    pub fn has_speculative_tasks(&self) -> bool {
        !self.speculative_tasks.is_empty()
    }

    pub fn is_speculative(&self, id: SegmentId) -> bool {
        self.speculative_tasks.contains(&id)
    }

    pub fn all(&self) -> impl Iterator<Item = &OpenTask> {
        self.open.iter().flat_map(|(_, own)| own)
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut OpenTask> {
        self.open.values_mut().flatten()
    }

    /// All but the speculative tasks.
    pub fn counted(&self) -> impl Iterator<Item = &OpenTask> {
        self.all().filter(|open| !self.is_speculative(open.task.id))
    }

    pub fn counted_len(&self) -> usize {
        self.workers.len() - self.speculative_tasks.len()
    }

    /// Oldest first, speculative tasks included.
    pub fn of(&self, worker: WorkerId) -> impl Iterator<Item = &OpenTask> {
        self.open[worker].iter()
    }

    fn position(&self, id: SegmentId) -> Option<(WorkerId, usize)> {
        let worker = *self.workers.get(&id)?;
        Some((worker, self.open[worker].partition_point(|open| open.task.id < id)))
    }

    fn cover(&self, id: SegmentId) -> Cover {
        self.get(id).expect("the task is open").task.cover
    }
}

impl OpenTask {
    pub fn is_fetching(&self) -> bool {
        matches!(self.phase, TaskPhase::Fetching { .. })
    }

    pub fn is_written(&self) -> bool {
        matches!(self.phase, TaskPhase::Copying(_))
    }

    /// What must still come over the worker's inbound link.
    pub fn unfetched_bytes(&self) -> f64 {
        match self.phase {
            TaskPhase::Fetching { fraction } if !self.is_local => {
                self.cost * f64::from(1.0 - fraction)
            }
            _ => 0.0,
        }
    }
}
