//! How fast each worker can receive and send, judged from the job's own traffic.
//!
//! Receivers report the bytes that they got from each sender and how long they waited for them.
//! A slow flow alone does not say which end is at fault, and a link with little to carry looks
//! slow whatever it could do. So an end is *blamed* for a flow only when the other end had room to
//! spare. Its rate is lowered only when it is blamed for several flows at once, and they are much
//! slower than those of other links. Every other sample can only raise a rate.
//!
//! A slow disk or processor at a sender shows here as a slow outbound link, and has the same cure.

mod end;

use std::time::Duration;

use lazyjoin_model::WorkerId;
use lazyjoin_protocol::client::Direction;
use lazyjoin_protocol::session::Flow;

use crate::ByWorker;
use end::{End, Round};

/// A flow this far below what its other end could give it is held back by this end.
const BLAME_BELOW: f64 = 0.6;
const BACKLOG_FLOWS_MIN: f64 = 2.5;
/// Any figure would do: until something is measured, all links count as equal.
const UNMEASURED_BYTES_PER_SECOND: f64 = 100e6;
/// This rank stays with the healthy links even when half of all links are slow.
const NEAR_BEST: f64 = 0.84;

#[derive(Clone, Debug, Default)]
pub struct Links {
    inbound: ByWorker<End>,
    outbound: ByWorker<End>,
    typical: Option<f64>,
    round_started: Duration,
}

impl Links {
    pub fn observe(&mut self, receiver: WorkerId, interval: Duration, flows: &[Flow]) {
        self.inbound[receiver].current.seconds += interval.as_secs_f64();
        for flow in flows {
            let (bytes, waited) = (flow.bytes as f64, f64::from(flow.waited_micros) / 1e6);
            let is_below = |offer: f64| bytes < waited * offer * BLAME_BELOW;
            let blame_sender = is_below(self.offer(&self.inbound[receiver]));
            let blame_receiver = is_below(self.offer(&self.outbound[flow.from]));
            let is_to_slow = self.inbound[receiver].is_limited();
            self.outbound[flow.from].compare(bytes, waited, is_to_slow);
            self.outbound[flow.from].current.add(bytes, waited, blame_sender);
            self.inbound[receiver].current.add(bytes, waited, blame_receiver);
        }
    }

    /// What an end could give each of its flows.
    fn offer(&self, end: &End) -> f64 {
        self.typical.map_or(0.0, |typical| end.rate(typical) / end.flows.max(1.0))
    }

    /// Turns the samples into rates, if a round has passed.
    pub fn advance(&mut self, now: Duration, round: Duration, workers: usize) {
        let elapsed = now - self.round_started;
        if elapsed < round {
            return;
        }
        self.round_started = now;
        // In a small cluster, all of a worker's peers together are only a few flows.
        let flows_min = BACKLOG_FLOWS_MIN.min(0.6 * workers.saturating_sub(1) as f64).max(0.6);
        for end in self.outbound.values_mut() {
            end.current.seconds = elapsed.as_secs_f64();
        }
        let typical = self.typical.unwrap_or(0.0);
        let round_of = |ends: &ByWorker<End>| {
            let paces = || ends.iter().filter_map(|(_, end)| end.current.pace());
            let pace_at = |part| rank(paces(), part).unwrap_or(0.0);
            Round { typical, good_pace: pace_at(NEAR_BEST), median_pace: pace_at(0.5), flows_min }
        };
        let (inward, outward) = (round_of(&self.inbound), round_of(&self.outbound));
        for (worker, end) in self.inbound.iter_mut() {
            end.close_round(inward, false);
            end.log(worker, Direction::Inbound, typical);
        }
        for (worker, end) in self.outbound.iter_mut() {
            // Requests and acknowledgements are stuck in that queue, so this link cannot be judged.
            end.close_round(outward, self.inbound[worker].is_full());
            end.log(worker, Direction::Outbound, typical);
        }
        let ends = self.inbound.iter().chain(self.outbound.iter());
        self.typical = rank(ends.map(|(_, end)| end.lately).filter(|&rate| rate > 0.0), NEAR_BEST);
    }

    pub fn forget(&mut self, worker: WorkerId) {
        self.inbound[worker] = End::default();
        self.outbound[worker] = End::default();
    }

    pub fn shares_uplink(&self, worker: WorkerId) -> bool {
        self.outbound[worker].is_faster_to_the_slow()
    }

    pub fn is_drowning(&self, worker: WorkerId) -> bool {
        self.inbound[worker].is_drowning(self.typical())
    }

    pub fn measured_typical(&self) -> Option<u64> {
        self.typical.map(|rate| rate as u64)
    }

    pub fn typical(&self) -> f64 {
        self.typical.unwrap_or(UNMEASURED_BYTES_PER_SECOND)
    }

    /// The link's rate over the typical one; at most 1.
    pub fn speed(&self, worker: WorkerId, direction: Direction) -> f64 {
        (self.end(worker, direction).rate(self.typical()) / self.typical()).clamp(0.005, 1.0)
    }

    /// In bytes a second, if the link has carried anything.
    pub fn measured(&self, worker: WorkerId, direction: Direction) -> Option<u64> {
        Some(self.end(worker, direction).bytes_per_second as u64).filter(|&rate| rate > 0)
    }

    fn end(&self, worker: WorkerId, direction: Direction) -> &End {
        match direction {
            Direction::Inbound => &self.inbound[worker],
            Direction::Outbound => &self.outbound[worker],
        }
    }
}

/// The value that `part` of all values are below.
pub(crate) fn rank(values: impl Iterator<Item = f64>, part: f64) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get((values.len() as f64 * part) as usize).copied()
}
#[cfg(test)]
mod tests;
