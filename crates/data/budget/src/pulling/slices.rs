//! The [`Slice`]s that several tasks share, so that each is pulled once.
//!
//! A slice is fetched as if it were a task, under an id that no leader gives out. Its *members* pull
//! only their other side, and count as fetched once the slice is too. A kept slice waits for later
//! tasks. A sifted one is held back until its members have all their keys, and takes no more after that.

use lazyjoin_model::{JobId, SegmentId, Span};
use lazyjoin_protocol::session::{Slice, Task};

use super::task_fetch::TaskFetch;
use super::{Action, Pulling};

/// For each job: one of the shuffle, and one of the local hot partitions.
const KEPT_MAX: usize = 2;

pub(super) struct OpenSlice {
    id: SegmentId,
    slice: Slice,
    takes_members: bool,
    is_fetched: bool,
}

impl Pulling {
    /// The id under which the task's slice is pulled, if it has one.
    pub fn slice_of(&self, task: SegmentId) -> Option<SegmentId> {
        self.tasks.iter().find(|fetch| fetch.task.id == task)?.slice
    }

    pub fn is_slice(&self, id: SegmentId) -> bool {
        self.slices.iter().any(|open| open.id == id)
    }

    pub fn members_of(&self, slice: SegmentId) -> impl Iterator<Item = SegmentId> {
        members(&self.tasks, slice).map(|fetch| fetch.task.id)
    }

    /// Has later tasks pull their slices anew. A task may have failed because one is damaged, or for want
    /// of the room that they take.
    pub fn discard_slices(&mut self, job: JobId) {
        let arrived = self.slices.iter_mut().filter(|open| open.id.job == job && open.is_fetched);
        arrived.for_each(|open| open.takes_members = false);
    }

    /// Finds the slice for a new task, or begins it. `self.slices` has the least recently used first.
    pub(super) fn enter_slice(&mut self, task: Task, slice: Slice) -> SegmentId {
        let is_alike = |open: &OpenSlice| {
            open.takes_members
                && open.id.job == task.id.job
                && open.slice.is_sifted == slice.is_sifted
        };
        let is_same = |open: &OpenSlice| {
            is_alike(open)
                && (open.slice.side, open.slice.partitions) == (slice.side, slice.partitions)
        };
        let open = match self.slices.iter().position(is_same) {
            Some(at) => self.slices.remove(at),
            None => {
                self.serial += 1;
                let (id, mut cover) = (SegmentId { serial: !self.serial, ..task.id }, task.cover);
                cover.partitions = slice.partitions;
                cover.splits[slice.side.other()] = Span::new(0, 0);
                self.begin_fetch(Task { id, cover, bytes: slice.bytes, ..task }, None);
                if slice.is_sifted {
                    self.hold_back(id, slice.side);
                }
                OpenSlice { id, slice, takes_members: true, is_fetched: false }
            }
        };
        let others = self.slices.iter_mut().rev().filter(|it| is_alike(it) && !slice.is_sifted);
        others.skip(KEPT_MAX - 1).for_each(|older| older.takes_members = false);
        let id = open.id;
        self.slices.push(open);
        id
    }

    /// A task or a slice has received all of its own splits.
    pub(super) fn note_fetched(&mut self, id: SegmentId) {
        if let Some(open) = self.slices.iter_mut().find(|open| open.id == id) {
            open.is_fetched = true;
            self.tasks.retain(|fetch| fetch.task.id != id);
            let whole = members(&self.tasks, id).filter(|fetch| fetch.is_fetched());
            self.actions.extend(whole.map(|fetch| Action::Fetched(fetch.task.id)));
        } else if self.slices.iter().all(|it| it.is_fetched || Some(it.id) != self.slice_of(id)) {
            self.actions.push_back(Action::Fetched(id));
        }
    }

    /// Drops the slices that nobody can use, and has those sifted whose members are ready.
    pub(super) fn review_slices(&mut self) -> Option<Action> {
        let tasks = &self.tasks;
        let is_useless = |open: &OpenSlice| {
            !(open.takes_members && open.is_fetched) && members(tasks, open.id).next().is_none()
        };
        if let Some(at) = self.slices.iter().position(is_useless) {
            let id = self.slices.remove(at).id;
            self.release(id);
            self.actions.push_back(Action::DropSlice(id));
            return self.actions.pop_front();
        }
        let ready = self.slices.iter_mut().find(|open| {
            open.slice.is_sifted
                && open.takes_members
                && members(tasks, open.id).all(TaskFetch::is_fetched)
        })?;
        ready.takes_members = false;
        Some(Action::Sift(ready.id))
    }

    pub(super) fn close_slices(&mut self) {
        self.slices.retain(|open| self.jobs.contains_key(&open.id.job));
    }
}

fn members(tasks: &[TaskFetch], slice: SegmentId) -> impl Iterator<Item = &TaskFetch> {
    tasks.iter().filter(move |fetch| fetch.slice == Some(slice))
}
