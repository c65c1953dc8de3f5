//! Takes a small file off holders that all crawl, in a large cluster.
//!
//! A sender answers one pull for every task of the job, however few rows it has. With hundreds of
//! workers, those answers outweigh a small file many times. So a healthy worker gets a temporary replica.
//!
//! Without this, `slow-both` on 400 workers at 2 Mbit/s did not finish (`journal/crowds.md`).

use std::cmp::Reverse;

use lazyjoin_model::{
    Direction, LARGE_CLUSTER_WORKERS_MIN, Location, SegmentId, WorkerId, WorkerState,
};

use super::Senders;
use super::temporary_replicas::{Purpose, ReplicaPhase, Try};
use crate::by_worker::ByWorker;
use crate::costs::PULL_OVERHEAD_BYTES;
use crate::forecast::Forecast;
use crate::interface::{Step, View};
use crate::resources::CRAWLING;
use crate::shares::Shares;

const TRIES_MAX: usize = 8;

impl Senders {
    pub fn relieve_crawling_holders(
        &mut self,
        forecast: &Forecast,
        new_id: impl FnMut() -> SegmentId,
        view: View,
        shares: &Shares,
        out: &mut Vec<Step>,
    ) {
        let (fleet, tasks) = (view.fleet, forecast.input_bytes / forecast.task_bytes.max(1.0));
        let left = (forecast.unfetched_bytes / forecast.input_bytes).min(1.0);
        let is_there = |worker| fleet.state(worker) != WorkerState::Down;
        let crawls = |worker| shares.speed(fleet, worker, Direction::Outbound) < CRAWLING;
        // Receivers wait for such a replica, so it is given up before it could fail the join as stuck.
        self.end_replicas(out, |replica, _| {
            replica.purpose == Purpose::Speed
                && matches!(replica.phase, ReplicaPhase::Travelling { holder, .. }
                    if crawls(holder) || view.stands_still())
        });
        if shares.are_fixed()
            || view.stands_still()
            || fleet.live().count() < LARGE_CLUSTER_WORKERS_MIN
            || !fleet.live().any(crawls)
        {
            return;
        }
        let (mut replicated, mut sending_bytes) =
            (self.replica_counts(), ByWorker::<u64>::default());
        for (from, _, state) in self.travelling() {
            sending_bytes[from] += state.file(view).stats.bytes;
        }
        // The largest go first, so that the small ones can even out what each holder must send.
        let stranded = self.splits.iter().enumerate();
        let mut stranded = Vec::from_iter(stranded.filter(|it| it.1.assignee.is_none_or(crawls)));
        stranded.sort_by_key(|(_, state)| Reverse(state.file(view).stats.bytes));
        let mut tries = Vec::new();
        for (at, state) in stranded {
            let (file, earlier) = (state.file(view), self.replica_of(at));
            let holders = || state.holders(view).filter(|&holder| is_there(holder));
            let file_bytes = file.stats.bytes as f64;
            // An overloaded link that hundreds of workers ask for rows delivers almost none, however few are left.
            let is_worth_it = file_bytes < left * (tasks * PULL_OVERHEAD_BYTES + file_bytes)
                || (left > 0.0 && holders().all(|it| fleet.resources().is_overloaded(it)));
            let is_wanted = earlier
                .is_none_or(|it| it.phase == ReplicaPhase::Ended && it.tried.len() < TRIES_MAX)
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
                let (load, is_proven) =
                    (self.workers[it].load, fleet.resources().is_link_proven(it));
                (fleet.keeps_failing(it), !is_proven, replicated[it], load as u64)
            });
            let Some(holder) = holder else { break };
            replicated[holder] += 1;

            let mut sources = Vec::from_iter(holders());
            sources.sort_by_key(|&it| sending_bytes[it]);
            sending_bytes[sources[0]] += file.stats.bytes;
            tries.push(Try { at, purpose: Purpose::Speed, holder, sources });
        }
        self.order_replicas(tries, new_id, view, out);
    }

    /// Whether a replica is to have the worker's crawling link to itself.
    pub fn is_sending_replica(&self, worker: WorkerId, view: View) -> bool {
        let travelling = self.travelling().filter(|&(_, purpose, _)| purpose == Purpose::Speed);
        travelling.flat_map(|(.., state)| state.holders(view)).any(|it| it == worker)
    }

    /// Whether the split is to have no source, so that pulls leave its holders' links to the replica.
    pub(super) fn awaits_replica(&self, at: usize, view: View) -> bool {
        let replica = self.replica_of(at).filter(|it| it.purpose == Purpose::Speed);
        replica.is_some_and(|replica| match replica.phase {
            ReplicaPhase::Travelling { .. } => true,
            ReplicaPhase::Arrived { holder } => {
                let state = &self.splits[at];
                state.assignee == Some(holder)
                    && !state.scanned_by.contains(&holder)
                    && !view.stands_still()
            }
            ReplicaPhase::Ended => false,
        })
    }
}
