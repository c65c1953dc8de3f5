//! How fast each worker can receive and send, judged from the job's own traffic.
//!
//! Receivers report the bytes that they got from each sender and how long they waited for them.
//! A slow flow alone does not say which end is at fault, and a link with little to carry looks
//! slow whatever it could do. So an end is *blamed* for a flow only when the other end had room to
//! spare. Its rate is lowered only when it is blamed for several flows at once, and they are much
//! slower than those of other links. Every other sample can only raise a rate.
//!
//! Blame is often wrong where processors are busy, so it needs a witness: the [`lag`] of the link's own
//! queue. Without one a verdict takes four times as long, and a line of flows. That is how a slow disk
//! or processor at a sender shows here, as a slow outbound link, which has the same cure.
//!
//! A crowd on thin links is judged in another way: see [`choke`].

mod choke;
mod end;
mod lag;

use std::time::Duration;

use lazyjoin_model::{CROWD_WORKERS_MIN, Direction, WorkerId};
use lazyjoin_protocol::session::Flow;

use crate::ByWorker;
use choke::Choke;
use end::{Blame, End, Excuse, Round, Sample};
use lag::Lag;
pub(crate) use lag::LagGauge;

/// A flow this far below what its other end could give it is held back by this end.
const BLAME_BELOW: f64 = 0.6;
/// One that is only this far below may be, unless its other end is slow, and so known only roughly.
const MILD_BLAME_BELOW: f64 = 0.9;
const BACKLOG_FLOWS_MIN: f64 = 2.5;
/// Any figure would do: until something is measured, all links count as equal.
const UNMEASURED_BYTES_PER_SECOND: f64 = 100e6;
/// This rank stays with the healthy links even when half of all links are slow.
const NEAR_BEST: f64 = 0.84;
const FALL_FACTOR: f64 = 3.0;
/// Below this rate, the few packets that keep a link full are a long wait for what comes behind.
const THIN_BELOW: f64 = 1e6;
/// So many of all links are taken to have no queue, at some moment of a round.
const UNQUEUED_PART: f64 = 0.1;
const PROVEN_ABOVE: f64 = 0.5;
const CHOKED_SPEED: f64 = 0.1;

#[derive(Clone, Debug, Default)]
pub struct Links {
    inbound: ByWorker<End>,
    outbound: ByWorker<End>,
    chokes: ByWorker<Choke>,
    typical: Option<f64>,
    are_thin: bool,
    round_started: Duration,
}

impl Links {
    pub fn observe(&mut self, receiver: WorkerId, interval: Duration, flows: &[Flow]) {
        self.inbound[receiver].current.seconds += interval.as_secs_f64();
        for flow in flows {
            let (bytes, waited) = (flow.bytes as f64, f64::from(flow.waited_micros) / 1e6);
            let blame_against = |other: &End| {
                let is_below = |part: f64| bytes < waited * self.offer(other) * part;
                Blame {
                    is_plain: is_below(BLAME_BELOW),
                    is_mild: is_below(MILD_BLAME_BELOW) && !other.is_limited(),
                }
            };
            let blame_sender = blame_against(&self.inbound[receiver]);
            let blame_receiver = blame_against(&self.outbound[flow.from]);
            let is_to_slow = self.inbound[receiver].is_limited();
            self.outbound[flow.from].compare(bytes, waited, is_to_slow);
            self.outbound[flow.from].current.add(bytes, waited, blame_sender);
            self.inbound[receiver].current.add(bytes, waited, blame_receiver);
        }
    }

    pub fn observe_lag(&mut self, worker: WorkerId, lag: Lag) {
        self.inbound[worker].current.add_lag(lag.inbound);
        self.outbound[worker].current.add_lag(lag.outbound);
    }

    /// What an end could give each of its flows.
    fn offer(&self, end: &End) -> f64 {
        self.typical.map_or(0.0, |typical| end.rate(typical) / end.flows.max(1.0))
    }

    /// Turns the samples into rates, if at least `round` has passed.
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
        self.follow_general_fall(flows_min, workers);
        let typical = self.typical.unwrap_or(0.0);
        self.are_thin = workers >= CROWD_WORKERS_MIN && typical < THIN_BELOW;
        let [inward, outward] =
            [&self.inbound, &self.outbound].map(|ends| round_of(ends, typical, flows_min));
        match self.are_thin {
            true => self.find_chokes(inward, outward),
            false => self.chokes = ByWorker::default(),
        }
        let excuse = if self.are_thin { Excuse::Lasting } else { Excuse::None };
        for (worker, end) in self.inbound.iter_mut() {
            end.close_round(inward, excuse);
            end.log(worker, Direction::Inbound, typical);
        }
        for (worker, end) in self.outbound.iter_mut() {
            let is_full = self.inbound[worker].is_full();
            end.close_round(outward, if is_full { Excuse::Brief } else { excuse });
            end.log(worker, Direction::Outbound, typical);
        }
        let ends = self.inbound.iter().chain(self.outbound.iter());
        self.typical = rank(ends.map(|(_, end)| end.lately).filter(|&rate| rate > 0.0), NEAR_BEST);
    }

    fn find_chokes(&mut self, inward: Round, outward: Round) {
        for (worker, outbound) in self.outbound.iter() {
            let (choke, inbound) = (&mut self.chokes[worker], &self.inbound[worker]);
            let was_choked = choke.is_choked();
            choke.close_round((inbound.current, inward), (outbound.current, outward));
            if choke.is_choked() && !was_choked {
                tracing::debug!(%worker, ?choke, ?inbound.current, ?outbound.current, "a link is choked");
            }
        }
    }

    /// If most links have a backlog and none comes near the typical rate, all have slowed together.
    fn follow_general_fall(&mut self, flows_min: f64, workers: usize) {
        let ends = || self.inbound.iter().map(|(_, end)| end);
        let ceiling = FALL_FACTOR * ends().map(|end| end.current.rate()).fold(0.0, f64::max);
        let backlogged = ends().filter(|end| end.flows >= flows_min).count();
        if 2 * backlogged > workers && ceiling > 0.0 && self.typical.is_some_and(|it| it > ceiling)
        {
            (self.inbound, self.outbound, self.typical) = Default::default();
        }
    }

    /// Whether the link has been seen to carry what a sound one does, both ways.
    pub fn is_proven(&self, worker: WorkerId) -> bool {
        [&self.inbound[worker], &self.outbound[worker]]
            .iter()
            .all(|end| end.bytes_per_second > self.typical() * PROVEN_ABOVE)
    }

    pub fn forget(&mut self, worker: WorkerId) {
        self.inbound[worker] = End::default();
        self.outbound[worker] = End::default();
    }

    pub fn is_choked(&self, worker: WorkerId) -> bool {
        self.chokes[worker].is_choked()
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
        if self.is_choked(worker) {
            return CHOKED_SPEED;
        }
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

fn round_of(ends: &ByWorker<End>, typical: f64, flows_min: f64) -> Round {
    let at = |part, of: fn(&Sample) -> Option<f64>| {
        rank(ends.iter().filter_map(|(_, end)| of(&end.current)), part).unwrap_or(0.0)
    };
    Round {
        typical,
        good_pace: at(NEAR_BEST, Sample::pace),
        median_pace: at(0.5, Sample::pace),
        flows_min,
        median_flows: at(0.5, |sample| Some(sample.flows())),
        lag_noise: at(UNQUEUED_PART, |sample| sample.lag),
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
