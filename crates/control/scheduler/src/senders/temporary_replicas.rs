//! Copies of input files that last for one join.
//!
//! A *temporary replica* is a stored file of the job that no manifest names, and is deleted with the
//! job's other orphans. Its worker counts as one more holder of the input file. This module follows each
//! replica from its order to its end. `crawling_holders`, `slow_disks` and `full_disks` decide which are made.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_model::{Location, SegmentId, Side, SplitId, WorkerId, WorkerState};
use lazyjoin_protocol::session::Order;

use super::{Senders, SplitState};
use crate::by_worker::ByWorker;
use crate::interface::{Step, View};

/// A file's table, and its position in that.
pub(super) type FileId = (Side, u32);

#[derive(Clone, Debug)]
pub(super) struct TemporaryReplica {
    /// Every try has the same id, so the stall detector sees a try for the repeat that it is.
    pub copy: SegmentId,
    /// The positions of the file's splits.
    pub splits: Vec<usize>,
    pub purpose: Purpose,
    /// The worker of each try so far, and when the last one was ordered.
    pub tried: Vec<WorkerId>,
    pub ordered_at: Duration,
    pub phase: ReplicaPhase,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Purpose {
    /// The file's holders crawl. The join can do without the replica.
    Speed,
    /// Its best holder has a slow disk. The join can do without the replica, and does not wait for it.
    Disk,
    /// The file's holders have no room for its runs.
    Room,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum ReplicaPhase {
    #[default]
    Ended,
    Travelling {
        holder: WorkerId,
        /// The worker that is asked for it first.
        from: WorkerId,
    },
    Arrived {
        holder: WorkerId,
    },
}

/// A try at a replica of the file of the split at this position.
pub(super) struct Try {
    pub at: usize,
    pub purpose: Purpose,
    pub holder: WorkerId,
    pub sources: Vec<WorkerId>,
}

impl ReplicaPhase {
    pub fn holder(self) -> Option<WorkerId> {
        match self {
            ReplicaPhase::Travelling { holder, .. } | ReplicaPhase::Arrived { holder } => {
                Some(holder)
            }
            ReplicaPhase::Ended => None,
        }
    }
}

impl SplitState {
    pub(super) fn file_id(&self) -> FileId {
        (self.id.side, self.split.file)
    }
}

impl Senders {
    /// Ends the replicas that are of no more use, or cannot arrive.
    pub fn review_replicas(&mut self, view: View, out: &mut Vec<Step>) {
        // The heartbeats of a file's holder wait in the same long queue as the file, so silence ends nothing.
        let (fleet, is_there) = (view.fleet, |it| view.fleet.state(it) != WorkerState::Down);
        self.end_replicas(out, |replica, state| match replica.phase {
            ReplicaPhase::Travelling { holder, .. } => {
                !state.holders(view).any(is_there)
                    || !fleet.is_live(holder)
                    || fleet.is_disk_stalled(holder)
            }
            ReplicaPhase::Arrived { holder } => !fleet.is_live(holder),
            ReplicaPhase::Ended => false,
        });
    }

    /// Each try replaces whatever replica its file has. `new_id` gives a file's first try its id.
    pub(super) fn order_replicas(
        &mut self,
        tries: Vec<Try>,
        mut new_id: impl FnMut() -> SegmentId,
        view: View,
        out: &mut Vec<Step>,
    ) {
        if tries.is_empty() {
            return;
        }
        let files = tries.iter().map(|it| (self.splits[it.at].file_id(), Vec::new()));
        let mut splits = BTreeMap::from_iter(files);
        for (at, state) in self.splits.iter().enumerate() {
            splits.entry(state.file_id()).and_modify(|it| it.push(at));
        }
        self.end_replicas(out, |_, state| splits.contains_key(&state.file_id()));
        for Try { at, purpose, holder, sources: replica_sources } in tries {
            let (id, file) = (self.splits[at].file_id(), self.splits[at].file(view));
            let (copy, mut tried) = match self.temporary_replicas.remove(&id) {
                Some(earlier) => (earlier.copy, earlier.tried),
                None => (new_id(), Vec::new()),
            };
            tried.push(holder);
            let replica = TemporaryReplica {
                copy,
                splits: splits.remove(&id).expect("a file has one try at a time"),
                purpose,
                tried,
                ordered_at: view.fleet.now(),
                phase: ReplicaPhase::Travelling { holder, from: replica_sources[0] },
            };
            self.temporary_replicas.insert(id, replica);
            let source = file.location.clone();
            tracing::info!(file = %source, ?replica_sources, replica_holder = %holder, %copy, ?purpose, "a file is replicated");
            let order = Order::Replicate { copy, stats: file.stats, replica_sources, source };
            out.push(Step::Order(holder, order));
        }
    }

    pub(super) fn replica_of(&self, at: usize) -> Option<&TemporaryReplica> {
        self.temporary_replicas.get(&self.splits[at].file_id())
    }

    /// How many replicas each worker has, or is fetching.
    pub(super) fn replica_counts(&self) -> ByWorker<u32> {
        let mut counts = ByWorker::default();
        let holders = self.temporary_replicas.values().filter_map(|it| it.phase.holder());
        holders.for_each(|holder| counts[holder] += 1);
        counts
    }

    /// For each replica that is on its way, the worker that is asked first, and a split of its file.
    pub(super) fn travelling(&self) -> impl Iterator<Item = (WorkerId, Purpose, &SplitState)> {
        self.temporary_replicas.values().filter_map(|it| match it.phase {
            ReplicaPhase::Travelling { from, .. } => {
                Some((from, it.purpose, &self.splits[it.splits[0]]))
            }
            _ => None,
        })
    }

    /// A worker has ended a copy, which may be a temporary replica.
    pub fn note_replicated(&mut self, worker: WorkerId, id: SegmentId, has_arrived: bool) {
        for replica in self.temporary_replicas.values_mut() {
            if let ReplicaPhase::Travelling { holder, .. } = replica.phase
                && (replica.copy, holder) == (id, worker)
            {
                replica.phase = if has_arrived {
                    ReplicaPhase::Arrived { holder }
                } else {
                    ReplicaPhase::Ended
                };
                for &at in replica.splits.iter().filter(|_| has_arrived) {
                    // It may be a holder that has lost its own copy.
                    let state = &mut self.splits[at];
                    if state.barred.extract_if(.., |it| *it == holder).count() == 0 {
                        state.readers.push(holder);
                    }
                }
            }
        }
    }

    pub fn is_travelling(&self, id: SegmentId) -> bool {
        let mut replicas = self.temporary_replicas.values();
        replicas.any(|it| it.copy == id && matches!(it.phase, ReplicaPhase::Travelling { .. }))
    }

    pub fn has_replica(&self, worker: WorkerId, split: SplitId) -> bool {
        self.replicated(worker, self.position(split)).is_some()
    }

    /// Where the worker has the split's file, if it has replicated it.
    pub(super) fn replicated(&self, worker: WorkerId, at: usize) -> Option<Location> {
        let replica = self.replica_of(at)?;
        (replica.phase == ReplicaPhase::Arrived { holder: worker })
            .then_some(Location::Store(replica.copy))
    }

    /// The worker may have neither its orders nor its replicated files.
    pub fn end_replicas_on(&mut self, worker: WorkerId, out: &mut Vec<Step>) {
        self.end_replicas(out, |replica, _| replica.phase.holder() == Some(worker));
    }

    /// `is_over` is given one of the file's splits too.
    pub(super) fn end_replicas(
        &mut self,
        out: &mut Vec<Step>,
        is_over: impl Fn(&TemporaryReplica, &SplitState) -> bool,
    ) {
        for replica in self.temporary_replicas.values_mut() {
            if !is_over(replica, &self.splits[replica.splits[0]]) {
                continue;
            }
            if let ReplicaPhase::Travelling { holder, .. } = std::mem::take(&mut replica.phase) {
                out.push(Step::Order(holder, Order::AbandonCopy(replica.copy)));
            }
            replica.splits.iter().for_each(|&at| self.splits[at].readers.clear());
        }
    }
}
