//! How fast each worker can receive and send, judged from the job's own traffic.
//!
//! Receivers report the bytes that they got from each sender and how long they waited for them.
//! A slow flow alone does not say which end is at fault, and a link with little to carry looks
//! slow whatever it could do. So an end is *blamed* for a flow only when the other end had room to
//! spare. Its rate is lowered only when it is blamed for several flows at once, and they are much
//! slower than those of other links. Every other sample can only raise a rate.
//!
//! A slow disk or processor at a sender shows here as a slow outbound link, and has the same cure.

use std::time::Duration;

use lazyjoin_model::WorkerId;
use lazyjoin_protocol::client::Direction;
use lazyjoin_protocol::session::Flow;

use crate::ByWorker;
use crate::shares::CRAWLING;

/// A flow this far below what its other end could give it is held back by this end.
const BLAME_BELOW: f64 = 0.6;
const BLAMED_FLOWS_MIN: f64 = 2.5;
const BLAMED_WAIT_MIN: f64 = 0.7;
/// A link this close to the typical rate counts as typical, so that noise moves nothing.
const TYPICAL_ABOVE: f64 = 0.8;
/// A limited link that keeps up with its load is tried with this much more.
const PROBE_GAIN: f64 = 1.12;
/// One that crawls has so little load that it needs more than that to show anything.
const PROBE_GAIN_CRAWLING: f64 = 1.6;
/// One that carries nothing comes back to this speed, at which it gets enough work to be judged.
const IDLE_SPEED: f64 = 0.1;
/// For each round.
const LATELY_DECAY: f64 = 0.85;
/// Any figure would do: until something is measured, all links count as equal.
const UNMEASURED_BYTES_PER_SECOND: f64 = 100e6;

#[derive(Clone, Debug, Default)]
pub struct Links {
    inbound: ByWorker<End>,
    outbound: ByWorker<End>,
    typical: Option<f64>,
    round_started: Duration,
}

/// One direction of one worker's link.
#[derive(Clone, Debug, Default)]
struct End {
    /// The best rate seen since the last sample that was taken with a backlog.
    bytes_per_second: f64,
    /// Whether that is known to be all that it can do, and well short of typical.
    limited: bool,
    /// What it has lately carried while it had anything to carry. Unlike its best rate, this falls
    /// when something that all links share, such as a busy processor, holds them all back.
    lately: f64,
    /// How many flows shared it, on average.
    flows: f64,
    /// Rates are taken over two rounds, since heartbeats do not arrive in step with them.
    current: Sample,
    previous: Sample,
}

#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    seconds: f64,
    bytes: f64,
    waited_seconds: f64,
    blamed_seconds: f64,
    is_backlogged: bool,
}

/// What all ends in one direction are held against.
#[derive(Clone, Copy)]
struct Round {
    typical: f64,
    /// What each flow of a healthy end got.
    usual_pace: f64,
    flows_min: f64,
}

impl Links {
    pub fn observe(&mut self, receiver: WorkerId, interval: Duration, flows: &[Flow]) {
        self.inbound[receiver].current.seconds += interval.as_secs_f64();
        for flow in flows.iter().filter(|flow| flow.waited_micros > 0) {
            let (bytes, waited) = (flow.bytes as f64, f64::from(flow.waited_micros) / 1e6);
            let is_below = |offer: f64| bytes / waited < offer * BLAME_BELOW;
            let blame_sender = is_below(self.offer(&self.inbound[receiver]));
            let blame_receiver = is_below(self.offer(&self.outbound[flow.from]));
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
        let flows_min = BLAMED_FLOWS_MIN.min(0.6 * workers.saturating_sub(1) as f64).max(0.6);
        for end in self.outbound.values_mut() {
            end.current.seconds = elapsed.as_secs_f64();
        }
        let typical = self.typical.unwrap_or(0.0);
        let round_of = |ends: &ByWorker<End>| {
            let paces = ends.iter().filter_map(|(_, end)| end.current.pace());
            Round { typical, usual_pace: near_best(paces).unwrap_or(0.0), flows_min }
        };
        let (inward, outward) = (round_of(&self.inbound), round_of(&self.outbound));
        for (worker, end) in self.inbound.iter_mut() {
            end.close_round(inward, false);
            end.log(worker, Direction::Inbound, typical);
        }
        for (worker, end) in self.outbound.iter_mut() {
            // Requests and acknowledgements are stuck in that queue, so this link cannot be judged.
            end.close_round(outward, self.inbound[worker].is_drowning(typical));
            end.log(worker, Direction::Outbound, typical);
        }
        let ends = self.inbound.iter().chain(self.outbound.iter());
        self.typical = near_best(ends.map(|(_, end)| end.lately).filter(|&rate| rate > 0.0));
    }

    pub fn forget(&mut self, worker: WorkerId) {
        self.inbound[worker] = End::default();
        self.outbound[worker] = End::default();
    }

    pub fn is_drowning(&self, worker: WorkerId) -> bool {
        self.inbound[worker].is_drowning(self.typical())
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

impl End {
    fn rate(&self, typical: f64) -> f64 {
        if self.limited { self.bytes_per_second } else { typical }
    }

    fn is_drowning(&self, typical: f64) -> bool {
        self.previous.is_backlogged && self.rate(typical) < typical * CRAWLING
    }

    fn log(&self, worker: WorkerId, direction: Direction, typical: f64) {
        if self.limited {
            let speed = self.bytes_per_second / typical;
            tracing::debug!(%worker, ?direction, speed, self.flows, "a slow link");
        }
    }

    fn close_round(&mut self, Round { typical, usual_pace, flows_min }: Round, is_excused: bool) {
        let (mut current, previous) = (self.current, self.previous);
        if current.seconds == 0.0 {
            return;
        }
        // When processors or some other link hold everyone back, this link is no slower than theirs.
        let is_slower = |than: f64| current.pace().is_some_and(|pace| pace < usual_pace * than);
        let is_held_back = match self.limited {
            true => current.is_blamed() || is_slower(TYPICAL_ABOVE),
            false => current.is_blamed() && is_slower(BLAME_BELOW),
        };
        self.flows = current.waited_seconds / current.seconds;
        current.is_backlogged = is_held_back && self.flows >= flows_min && !is_excused;
        (self.previous, self.current) = (current, Sample::default());

        let carried = (current.bytes + previous.bytes) / (current.seconds + previous.seconds);
        let rate = self.bytes_per_second;
        self.bytes_per_second = if current.is_backlogged && previous.is_backlogged {
            self.limited = true;
            carried
        } else if self.limited && !is_held_back {
            let latest = carried.max(current.bytes / current.seconds / PROBE_GAIN);
            let crawling = (latest * PROBE_GAIN_CRAWLING)
                .clamp(typical * IDLE_SPEED, typical * CRAWLING * PROBE_GAIN);
            rate.max(latest * PROBE_GAIN)
                .max(crawling.min(rate.max(typical * IDLE_SPEED / 4.0) * PROBE_GAIN_CRAWLING))
        } else {
            rate.max(carried)
        };
        if current.waited_seconds > 0.0 {
            let busy = current.bytes / current.waited_seconds.min(current.seconds);
            self.lately = (self.lately * LATELY_DECAY).max(busy).min(self.bytes_per_second);
        }
        self.limited &= carried < typical * TYPICAL_ABOVE;
    }
}

impl Sample {
    fn add(&mut self, bytes: f64, waited_seconds: f64, blamed: bool) {
        self.bytes += bytes;
        self.waited_seconds += waited_seconds;
        self.blamed_seconds += if blamed { waited_seconds } else { 0.0 };
    }

    fn is_blamed(&self) -> bool {
        self.blamed_seconds > BLAMED_WAIT_MIN * self.waited_seconds
    }

    /// The rate of one of its flows.
    fn pace(&self) -> Option<f64> {
        (self.waited_seconds > 0.0).then(|| self.bytes / self.waited_seconds)
    }
}

/// It stays with the healthy links even when half of all links are slow.
fn near_best(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len() * 5 / 6).copied()
}

#[cfg(test)]
mod tests;
