//! Takes a small file off holders that all crawl, in a large cluster.
//!
//! A sender answers one pull for every task of the job, however few rows it has. With hundreds of
//! workers, those answers outweigh a small file many times. So the file is copied once to a healthy
//! worker, who then counts as one more holder. This *temporary replica* is a stored file of the job
//! that no manifest names, and is deleted with the job's other orphans.
//!
//! Without this, `slow-both` on 400 workers at 2 Mbit/s did not finish (`journal/crowds.md`).

use std::cmp::Reverse;

use lazyjoin_model::{
    Direction, LARGE_CLUSTER_WORKERS_MIN, Location, SegmentId, SplitId, WorkerId, WorkerState,
};
use lazyjoin_protocol::session::Order;

use super::{Senders, SplitState};
use crate::forecast::Forecast;
use crate::plan::PULL_OVERHEAD_BYTES;
use crate::resources::CRAWLING;
use crate::{ByWorker, Shares, Step, View};

const TRIES_MAX: u32 = 8;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct TemporaryReplica {
    tries: u32,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, Default)]
enum Stage {
    #[default]
    Ended,
    Travelling {
        copy: SegmentId,
        holder: WorkerId,
        /// The worker that is asked for it first.
        from: WorkerId,
    },
    Arrived {
        copy: SegmentId,
        holder: WorkerId,
    },
}

impl Stage {
    fn holder(self) -> Option<WorkerId> {
        match self {
            Stage::Travelling { holder, .. } | Stage::Arrived { holder, .. } => Some(holder),
            Stage::Ended => None,
        }
    }
}

impl Senders {
    /// `new_id` gives each replica its id.
    pub fn replicate_stranded_files(
        &mut self,
        forecast: &Forecast,
        mut new_id: impl FnMut() -> SegmentId,
        view: View,
        shares: &Shares,
        out: &mut Vec<Step>,
    ) {
        let (fleet, tasks) = (view.fleet, forecast.input_bytes / forecast.task_bytes.max(1.0));
        let left = (forecast.unfetched_bytes / forecast.input_bytes).min(1.0);
        // The heartbeats of a file's holder wait in the same long queue as the file, so silence ends nothing.
        let is_there = |worker| fleet.state(worker) != WorkerState::Down;
        let crawls = |worker| shares.speed(fleet, worker, Direction::Outbound) < CRAWLING;
        self.end_replicas(out, |stage, state| match stage {
            Stage::Travelling { holder, .. } => {
                !state.holders(view).any(is_there) || !fleet.is_live(holder) || crawls(holder)
            }
            Stage::Arrived { holder, .. } => !fleet.is_live(holder),
            Stage::Ended => false,
        });
        if shares.are_fixed()
            || fleet.live().count() < LARGE_CLUSTER_WORKERS_MIN
            || !fleet.live().any(crawls)
        {
            return;
        }
        let mut replicated = ByWorker::<u32>::default();
        for holder in self.temporary_replicas.values().filter_map(|replica| replica.stage.holder())
        {
            replicated[holder] += 1;
        }
        let mut sending_bytes = ByWorker::<u64>::default();
        for (&at, replica) in &self.temporary_replicas {
            if let Stage::Travelling { from, .. } = replica.stage {
                sending_bytes[from] += self.splits[at].file(view).stats.bytes;
            }
        }
        // The largest go first, so that the small ones can even out what each holder must send.
        let stranded = self.splits.iter().enumerate();
        let mut stranded = Vec::from_iter(stranded.filter(|it| it.1.assignee.is_none_or(crawls)));
        stranded.sort_by_key(|(_, state)| Reverse(state.file(view).stats.bytes));
        for (at, state) in stranded {
            let (file, replica) =
                (state.file(view), self.temporary_replicas.get(&at).copied().unwrap_or_default());
            let holders = || state.holders(view).filter(|&holder| is_there(holder));
            let file_bytes = file.stats.bytes as f64;
            // An overloaded link that hundreds of workers ask for rows delivers almost none, however few are left.
            let is_worth_it = file_bytes < left * (tasks * PULL_OVERHEAD_BYTES + file_bytes)
                || (left > 0.0 && holders().all(|it| fleet.resources().is_overloaded(it)));
            let is_wanted =
                matches!(replica, TemporaryReplica { stage: Stage::Ended, tries: ..TRIES_MAX })
                    && is_worth_it
                    && state.split.part.count == 1
                    && !matches!(file.location, Location::Object(_))
                    && holders().next().is_some()
                    && holders().all(crawls);
            if !is_wanted {
                continue;
            }
            let healthy = fleet.willing().filter(|&it| shares.task_speed(fleet, it) >= 1.0);
            // Every task will soon ask a replica holder at once, so each takes one file. And a worker with
            // little to send may be slow too, and not yet known for it.
            let holder = healthy.min_by_key(|&it| {
                let load = self.workers[it].load as u64;
                (!fleet.resources().is_link_proven(it), replicated[it], load)
            });
            let Some(holder) = holder else { return };
            replicated[holder] += 1;

            let mut replica_sources = Vec::from_iter(holders());
            replica_sources.sort_by_key(|&it| sending_bytes[it]);
            let (copy, source, from) = (new_id(), file.location.clone(), replica_sources[0]);
            sending_bytes[from] += file.stats.bytes;
            tracing::info!(file = %source, ?replica_sources, replica_holder = %holder, %copy, "a file is replicated");
            let order = Order::Replicate { copy, stats: file.stats, replica_sources, source };
            out.push(Step::Order(holder, order));
            let stage = Stage::Travelling { copy, holder, from };
            self.temporary_replicas
                .insert(at, TemporaryReplica { tries: replica.tries + 1, stage });
        }
    }

    /// A worker has ended a copy, which may be a temporary replica.
    pub fn note_replicated(&mut self, worker: WorkerId, id: SegmentId, has_arrived: bool) {
        for (&at, replica) in &mut self.temporary_replicas {
            if let Stage::Travelling { copy, holder, .. } = replica.stage
                && (copy, holder) == (id, worker)
            {
                replica.stage =
                    if has_arrived { Stage::Arrived { copy, holder } } else { Stage::Ended };
                self.splits[at].readers.extend(has_arrived.then_some(holder));
            }
        }
    }

    pub fn is_travelling(&self, id: SegmentId) -> bool {
        let mut replicas = self.temporary_replicas.values();
        replicas.any(|it| matches!(it.stage, Stage::Travelling { copy, .. } if copy == id))
    }

    pub fn is_sending_replica(&self, worker: WorkerId, view: View) -> bool {
        let travelling = self
            .temporary_replicas
            .iter()
            .filter(|(_, it)| matches!(it.stage, Stage::Travelling { .. }));
        travelling.flat_map(|(&at, _)| self.splits[at].holders(view)).any(|it| it == worker)
    }

    pub fn has_replica(&self, worker: WorkerId, split: SplitId) -> bool {
        self.replicated(worker, self.position(split)).is_some()
    }

    /// Where the worker has the split's file, if it has replicated it.
    pub(super) fn replicated(&self, worker: WorkerId, at: usize) -> Option<Location> {
        match self.temporary_replicas.get(&at)?.stage {
            Stage::Arrived { copy, holder } if holder == worker => Some(Location::Store(copy)),
            _ => None,
        }
    }

    /// Whether the split is to have no source, so that pulls leave its holders' links to the replica.
    pub(super) fn awaits_replica(&self, at: usize) -> bool {
        self.temporary_replicas.get(&at).is_some_and(|replica| match replica.stage {
            Stage::Travelling { .. } => true,
            Stage::Arrived { holder, .. } => {
                let state = &self.splits[at];
                state.assignee == Some(holder) && !state.scanned_by.contains(&holder)
            }
            Stage::Ended => false,
        })
    }

    /// The worker may have neither its orders nor its replicated files.
    pub fn end_replicas_on(&mut self, worker: WorkerId, out: &mut Vec<Step>) {
        self.end_replicas(out, |stage, _| stage.holder() == Some(worker));
    }

    fn end_replicas(&mut self, out: &mut Vec<Step>, is_over: impl Fn(Stage, &SplitState) -> bool) {
        for (&at, replica) in &mut self.temporary_replicas {
            if !is_over(replica.stage, &self.splits[at]) {
                continue;
            }
            if let Stage::Travelling { copy, holder, .. } = std::mem::take(&mut replica.stage) {
                out.push(Step::Order(holder, Order::AbandonCopy(copy)));
            }
            self.splits[at].readers.clear();
        }
    }
}
