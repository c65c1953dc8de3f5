//! When the join will end if every resource is kept full, and the rule that follows from that.
//!
//! **Work stays where it is, unless it would end there later than the rest of the join and later
//! than it could be done again elsewhere.** That is [`Forecast::is_late`]. Its counterpart for new
//! work is [`Forecast::is_in_time`], which is stricter, so that work does not go back and forth.
//!
//! All amounts are bytes that cross a worker's link. A worker with a slow disk or slow processors
//! gets through those more slowly too, which its speed expresses.

use std::ops::Add;

use lazyjoin_model::WorkerId;

use crate::by_worker::ByWorker;

/// A move must gain at least this, since it throws away what was done.
pub(crate) const GAIN_MIN_SECONDS: f64 = 0.3;

#[derive(Clone, Debug, Default)]
pub(crate) struct Forecast {
    pub seconds_left: f64,
    /// How long each worker needs for what only it can do, however idle the others are.
    pub own_seconds: ByWorker<f64>,
    /// The longest of those, or `seconds_left` if that is more. Work is placed by `seconds_left`, so that
    /// nothing is added to what holds the join up.
    pub end_seconds: f64,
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
    pub result_ratio: f64,
    /// In bytes a second: those of a typical worker, and what each worker is trusted with.
    pub typical_rate: f64,
    pub rates: ByWorker<Backlog>,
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
