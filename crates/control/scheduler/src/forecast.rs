//! When the join will end if every resource is kept full, and the rule that follows from that.
//!
//! **Work stays where it is, unless it would end there later than the rest of the join and later
//! than it could be done again elsewhere.** That is [`Forecast::is_late`]. Its counterpart for new
//! work is [`Forecast::is_in_time`], which is stricter, so that work does not go back and forth.
//!
//! All amounts are bytes that cross a worker's link. A worker with a slow disk or slow processors
//! gets through those more slowly too, which its speed expresses.

use std::ops::Add;

use lazyjoin_model::{Direction, Redundancy, WorkerId, are_pulls_tiny};

use crate::plan::{PULL_OVERHEAD_BYTES, task_bytes};
use crate::resources::trusted;
use crate::state::JoinState;
use crate::{ByWorker, View};

/// A move must gain at least this, since it throws away what was done.
pub(crate) const GAIN_MIN_SECONDS: f64 = 0.3;

#[derive(Clone, Debug, Default)]
pub(crate) struct Forecast {
    pub seconds_left: f64,
    pub input_bytes: f64,
    /// The size of an ordinary task, and of an ordinary worker's share.
    pub task_bytes: f64,
    pub share_bytes: f64,
    pub are_pulls_tiny: bool,
    /// What any task costs, since it needs a pull from every sender.
    pub overhead_bytes: f64,
    /// Without the local hot sets that their owners keep.
    pub unassigned_bytes: f64,
    /// The cost of all tasks so far, of the workers that still take tasks.
    pub assigned_bytes: f64,
    /// What is yet to be shuffled, unassigned cells included, and yet to be copied or uploaded.
    pub unfetched_bytes: f64,
    pub uncopied_bytes: f64,
    /// The part of `unfetched_bytes` that comes from all senders alike.
    pub spread_bytes: f64,
    /// What each worker must send to replace lost copies.
    pub repair_bytes: ByWorker<f64>,
    /// The sum of the task speeds of the workers that take tasks.
    pub speed_total: f64,
    result_ratio: f64,
    /// In bytes a second: those of a typical worker, and what each worker is trusted with.
    typical_rate: f64,
    rates: ByWorker<Backlog>,
}

/// What a worker has yet to receive and to send.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backlog {
    pub inbound_bytes: f64,
    pub outbound_bytes: f64,
}

impl Forecast {
    pub fn before_any_work(input_bytes: u64) -> Forecast {
        Forecast { input_bytes: input_bytes as f64, ..Forecast::default() }
    }

    pub fn of(join: &JoinState, view: View) -> Forecast {
        let JoinState { sizes, tasks, local_hot, copies, shares, .. } = join;
        let shuffled = tasks
            .unassigned()
            .shuffled_within(view.ledger.extent().whole())
            .map(|cover| sizes.cost(cover));
        let unassigned = shuffled.sum::<f64>() + local_hot.unassigned_bytes();
        let unassigned_bytes = unassigned - local_hot.kept_bytes_total();
        let open = tasks.counted().fold(Backlog::default(), |sum, it| sum + join.backlog_of(it));
        let mut repair_bytes = ByWorker::<f64>::default();
        let mut uncopied_bytes = unassigned * join.result_ratio() + open.outbound_bytes;
        for accepted in copies.wanted().filter_map(|id| view.ledger.segment(id)) {
            let (id, bytes) = (accepted.segment.id, accepted.segment.stats.bytes as f64);
            let (bytes_left, holders) =
                (bytes * (1.0 - copies.fraction_arrived(id)), copies.holders(id));
            uncopied_bytes += bytes_left;
            holders.iter().for_each(|&it| repair_bytes[it] += bytes_left / holders.len() as f64);
        }
        let unfetched_bytes = unassigned_bytes + open.inbound_bytes;

        // Object storage is at one end of a download or an upload, so those load only one direction.
        let (copied_in, copied_out) = match view.ledger.redundancy() {
            Redundancy::OneCopy => (0.0, 0.0),
            Redundancy::ObjectStore => (0.0, uncopied_bytes),
            _ => (uncopied_bytes, uncopied_bytes),
        };
        let inbound_bytes = unfetched_bytes + copied_in + join.senders.undownloaded_bytes();
        let typical_rate = view.fleet.resources().typical_link_rate();
        let able =
            Vec::from_iter(view.fleet.willing().filter(|&it| !join.receivers[it].is_cut_off));
        let seconds = |bytes: f64, direction| {
            let speed: f64 = able.iter().map(|&it| shares.speed(view.fleet, it, direction)).sum();
            bytes / (speed.max(0.01) * typical_rate)
        };
        let mut rates = ByWorker::default();
        for (worker, _) in view.roster.iter() {
            let rate =
                |direction| typical_rate * trusted(shares.speed(view.fleet, worker, direction));
            let (inbound_bytes, outbound_bytes) =
                (rate(Direction::Inbound), rate(Direction::Outbound));
            rates[worker] = Backlog { inbound_bytes, outbound_bytes };
        }
        rates.default = Backlog { inbound_bytes: typical_rate, outbound_bytes: typical_rate };

        let (input_bytes, live) =
            (join.forecast.input_bytes, view.fleet.live().count().max(1) as f64);
        // This goes by the roster. While most workers are silent, or have yet to find a new
        // leader, the rest must not get huge tasks.
        let workers = view.roster.staying().count();
        let task_bytes = task_bytes(input_bytes as u64, workers, view.fleet);
        Forecast {
            seconds_left: seconds(inbound_bytes, Direction::Inbound)
                .max(seconds(unfetched_bytes + copied_out, Direction::Outbound)),
            input_bytes,
            task_bytes: task_bytes as f64,
            are_pulls_tiny: are_pulls_tiny(task_bytes, workers),
            share_bytes: input_bytes / live,
            overhead_bytes: PULL_OVERHEAD_BYTES * live,
            unassigned_bytes,
            assigned_bytes: able.iter().map(|&it| join.receivers[it].assigned_bytes).sum(),
            unfetched_bytes,
            uncopied_bytes,
            spread_bytes: unfetched_bytes - local_hot.owed_bytes_total(),
            repair_bytes,
            speed_total: able.iter().map(|&it| shares.task_speed(view.fleet, it)).sum(),
            result_ratio: join.result_ratio(),
            typical_rate,
            rates,
        }
    }

    /// Whether work of this cost, which the worker would end with `backlog`, is better done again elsewhere.
    pub fn is_late(&self, worker: WorkerId, backlog: Backlog, cost: f64) -> bool {
        let redone_seconds = self.seconds_left + 2.0 * self.seconds_to_redo(cost);
        self.seconds_for(worker, backlog) > redone_seconds + GAIN_MIN_SECONDS
    }

    /// Whether the worker would end a new task with the rest of the join, given its `backlog` and its `speed`.
    pub fn is_in_time(&self, worker: WorkerId, backlog: Backlog, speed: f64, cost: f64) -> bool {
        let task = Backlog { inbound_bytes: cost, outbound_bytes: cost * self.result_ratio };
        let seconds = self.seconds_to_redo(cost);
        // The rows must come in before the segment can go out, however idle the worker is.
        self.seconds_for(worker, backlog + task) <= self.seconds_left + seconds / 2.0
            && seconds / speed <= self.seconds_left + seconds
    }

    /// How long the worker needs for a backlog. It receives and sends at the same time.
    pub fn seconds_for(&self, worker: WorkerId, backlog: Backlog) -> f64 {
        let rates = self.rates[worker];
        (backlog.inbound_bytes / rates.inbound_bytes)
            .max(backlog.outbound_bytes / rates.outbound_bytes)
    }

    /// How long an idle, typical worker needs for a task from start to end, with some margin.
    pub fn seconds_to_redo(&self, cost: f64) -> f64 {
        1.5 * (cost * (1.0 + self.result_ratio) + self.overhead_bytes) / self.typical_rate
    }
}

impl Add for Backlog {
    type Output = Backlog;

    fn add(self, other: Backlog) -> Backlog {
        Backlog {
            inbound_bytes: self.inbound_bytes + other.inbound_bytes,
            outbound_bytes: self.outbound_bytes + other.outbound_bytes,
        }
    }
}
