//! Finds the slow links of a crowd whose links are all thin.
//!
//! There, flows are a few packets long and wait in each other's queues, so they say little about
//! either end. But a slow link is the only kind whose own queue stays long while it carries little.
//!
//! Such a worker is *choked*, and is given nothing in either direction. The requests and handshakes
//! of a crowd would fill its link by themselves.

use super::end::{Round, Sample};

/// Of what comes in, the requests and acknowledgements for what goes out are not counted.
const RECEIVES_LITTLE_BELOW: f64 = 0.15;
const SENDS_LITTLE_BELOW: f64 = 0.25;
/// A queue is long if a typical link would need this much traffic to make it.
const LONG_QUEUE_BYTES: f64 = 16e3;
const LONG_QUEUE_SECONDS_MIN: f64 = 0.1;
/// Busy processors delay the messages of every worker.
const OVER_NOISE: f64 = 4.0;
const QUEUED_ROUNDS: u32 = 2;
const QUEUED_SECONDS_MIN: f64 = 1.5;
/// A slow disk, or a link that drops what it cannot carry, has no queue. It shows more slowly, by
/// the line of receivers that forms at it.
const LINE_FLOWS_MIN: f64 = 24.0;
const LINED_ROUNDS: u32 = 6;
/// To swamp a slow link again costs far more than to do without one that has recovered.
const CHOKED_SECONDS: f64 = 600.0;

#[derive(Clone, Debug, Default)]
pub(super) struct Choke {
    inbound: Streak,
    outbound: Streak,
    line: Streak,
    seconds_left: f64,
}

/// For how long some sign has been seen in every round.
#[derive(Clone, Copy, Debug, Default)]
struct Streak {
    rounds: u32,
    seconds: f64,
}

impl Choke {
    pub fn is_choked(&self) -> bool {
        self.seconds_left > 0.0
    }

    pub fn close_round(&mut self, inbound: (Sample, Round), outbound: (Sample, Round)) {
        let (sent, seconds) = (outbound.0, outbound.0.seconds);
        let receives_little = inbound.0.rate() < inbound.1.typical * RECEIVES_LITTLE_BELOW;
        let sends_little = sent.rate() < outbound.1.typical * SENDS_LITTLE_BELOW;
        if let Some(is_queued) = has_long_queue(inbound) {
            self.inbound.extend(is_queued && receives_little, seconds);
        }
        // With no lag to show, its heartbeats are stuck, if it is there at all.
        let is_queued = has_long_queue(outbound).unwrap_or(sent.bytes > 0.0);
        self.outbound.extend(is_queued && sends_little, seconds);
        self.line.extend(sent.flows() >= LINE_FLOWS_MIN && sends_little, seconds);

        let is_found =
            self.inbound.is_long() || self.outbound.is_long() || self.line.rounds >= LINED_ROUNDS;
        self.seconds_left = if is_found { CHOKED_SECONDS } else { self.seconds_left - seconds };
    }
}

fn has_long_queue((sample, round): (Sample, Round)) -> Option<bool> {
    let long = (LONG_QUEUE_BYTES / round.typical).max(LONG_QUEUE_SECONDS_MIN);
    sample.lag.map(|lag| lag > long + OVER_NOISE * round.lag_noise)
}

impl Streak {
    fn extend(&mut self, goes_on: bool, seconds: f64) {
        *self = match goes_on {
            true => Streak { rounds: self.rounds + 1, seconds: self.seconds + seconds },
            false => Streak::default(),
        };
    }

    fn is_long(self) -> bool {
        self.rounds >= QUEUED_ROUNDS && self.seconds >= QUEUED_SECONDS_MIN
    }
}
