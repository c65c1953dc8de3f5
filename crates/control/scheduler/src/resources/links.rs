//! Decides, for each direction of each worker's link, whether it is what transfers are waiting for.
//!
//! Receivers report the bytes that they got from each sender, and how long they waited for them.
//! A slow flow has two ends, so each *end* answers only for what the rest of the path could have
//! carried, and for no more than flows elsewhere get. The part of that which did not arrive is the
//! evidence against the end, if it also has a backlog and its own queue is delaying messages.
//!
//! `journal/judging-links.md` and `journal/lag.md` have the runs behind each condition.

use lazyjoin_model::{Direction, LARGE_CLUSTER_WORKERS_MIN, WorkerId};

use super::estimate::{Estimate, Load};
use super::outdated::Outdated;
use super::overload::{self, Overloads};
use super::queue_delay::QueueDelay;
use super::{BACKLOG_FLOWS, CRAWLING, DECAY, FLOWS_PER_LINK, MARGIN, SLOW, rank};
use crate::by_worker::ByWorker;

pub(super) const QUEUED_SECONDS_MIN: f64 = 0.003;
/// The flows that wait for a full link have a packet each in its queue. A delay that is too short for
/// that at the link's rate is a wait for a processor, unless it is long in any case.
const QUEUED_BYTES_MIN: f64 = 12e3;
/// A link with no backlog is judged only by a queue that is this much longer than the noise.
const LONG_QUEUE_SECONDS: f64 = 0.02;
/// A worker whose processors are all taken, and that hundreds of peers call on, can hold a heartbeat up
/// for so long. That made 21 sound links of 400 look slow in the first seconds (`journal/full-links.md`).
const PROCESSOR_WAIT_SECONDS_MAX: f64 = 0.3;
/// Evidence counts for this much without a queue, as behind a switch that drops what it cannot carry.
/// With no such discount, a third of the links of 100 calm machines were rated slow.
pub(super) const UNQUEUED_WEIGHT: f64 = 0.2;
/// Any figure would do: until something is measured, all links count as equal.
const UNMEASURED_BYTES_PER_SECOND: f64 = 100e6;
/// This rank stays with the healthy links even when half of all links are slow.
const NEAR_BEST: f64 = 0.84;

#[derive(Clone, Debug, Default)]
pub(super) struct Links {
    inbound: Ends,
    outbound: Ends,
    overloads: Overloads,
    outdated: Outdated,
    pub typical: Option<f64>,
}

/// One direction of all links.
#[derive(Clone, Debug, Default)]
struct Ends {
    of: ByWorker<End>,
    /// What one flow got at an ordinary end in the last round. When something else holds every link
    /// back, this falls, and no end is slower than expected.
    usual_flow_rate: f64,
}

/// One direction of one worker's link. Its rates are in bytes a second.
#[derive(Clone, Debug, Default)]
struct End {
    estimate: Estimate,
    /// Unlike the estimate, this falls when something that all links share holds them all back.
    recent_rate: f64,
    /// Whether messages waited in its queue in the last round.
    is_queued: bool,
    /// Rates are taken over two rounds, since heartbeats do not arrive in step with rounds.
    current: Sample,
    previous: Sample,
    /// All of its flows to sound links and to other slow ones, for as long as it has been slow.
    to_sound: Sample,
    to_slow: Sample,
}

/// One flow, or the sum of several.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sample {
    pub seconds: f64,
    pub bytes: f64,
    pub waited_seconds: f64,
    /// What would have arrived in that wait, had this end been sound.
    expected_bytes: f64,
    /// The same, however little the flows at other ends got.
    allowed_bytes: f64,
    /// The least queue delay that a message met, in seconds.
    pub delay: Option<f64>,
}

/// What the rest of a flow's path allows, apart from the two links.
#[derive(Clone, Copy)]
pub(super) struct Path {
    /// The speeds of the two workers' processors and disks.
    pub sender_speed: f64,
    pub receiver_speed: f64,
    pub flow_rate_max: f64,
}

/// What all ends of one direction are held against in a round.
#[derive(Clone, Copy)]
pub(super) struct Baseline {
    pub direction: Direction,
    pub round_seconds: f64,
    pub typical: f64,
    /// The queue delay of the links that have no queue.
    pub delay_noise: f64,
    median_flows: f64,
    backlog_flows: f64,
}

impl Links {
    pub fn observe_heartbeat(&mut self, worker: WorkerId, seconds: f64, delay: Option<QueueDelay>) {
        self.inbound.of[worker].current.seconds += seconds;
        if let Some(QueueDelay { inbound, outbound }) = delay {
            self.inbound.of[worker].current.add_delay(inbound);
            self.outbound.of[worker].current.add_delay(outbound);
        }
    }

    pub fn observe_flow(&mut self, from: WorkerId, to: WorkerId, flow: Sample, path: Path) {
        let typical = self.typical.unwrap_or(0.0);
        let allowed_by = |other: &End, local_speed: f64| {
            let rate = typical * super::trusted(other.estimate.speed(typical).min(local_speed));
            (rate / other.previous.flows().max(1.0)).min(path.flow_rate_max)
        };
        let (sender, receiver) = (&mut self.outbound.of[from], &self.inbound.of[to]);
        match (sender.estimate.is_limited, receiver.estimate.is_limited) {
            (false, _) => (sender.to_sound, sender.to_slow) = Default::default(),
            (true, false) => sender.to_sound.add(flow),
            (true, true) => sender.to_slow.add(flow),
        }
        let (sent, received) =
            (allowed_by(receiver, path.receiver_speed), allowed_by(sender, path.sender_speed));
        self.outbound.observe(from, flow, sent);
        self.inbound.observe(to, flow, received);
    }

    /// Requests to object storage count as the flows of a full link. But they may fill only part of a
    /// sound one, since a connection to S3 has a limit of its own, so a third of it is expected.
    pub fn observe_storage(&mut self, worker: WorkerId, direction: Direction, flow: Sample) {
        let flows = Sample::of(flow.bytes, flow.waited_seconds * FLOWS_PER_LINK);
        let allowed = self.typical.unwrap_or(0.0) / FLOWS_PER_LINK / 3.0;
        match direction {
            Direction::Inbound => self.inbound.observe(worker, flows, allowed),
            Direction::Outbound => self.outbound.observe(worker, flows, allowed),
        }
    }

    /// Turns the samples of `round_seconds` into rates. `is_saturated` says whether a worker's own
    /// disk or processors would explain its slow flows, and `is_computing` whether its processors are all taken.
    pub fn close_round(
        &mut self,
        round_seconds: f64,
        workers: usize,
        is_saturated: impl Fn(WorkerId) -> bool,
        is_computing: impl Fn(WorkerId) -> bool,
    ) {
        self.outbound.of.values_mut().for_each(|end| end.current.seconds = round_seconds);
        self.overloads.pass(round_seconds);
        let typical = self.typical.unwrap_or(0.0);
        let are_thin = overload::are_links_thin(workers, typical);
        // In a small cluster, all of a worker's peers together are only a few flows.
        let backlog_flows = BACKLOG_FLOWS.min(0.6 * workers.saturating_sub(1).max(1) as f64);
        let directions =
            [(Direction::Inbound, &mut self.inbound), (Direction::Outbound, &mut self.outbound)];
        for (direction, ends) in directions {
            // A tenth of all links are taken to have no queue at some moment of a round.
            let delay_noise = ends.rank(0.1, |sample| sample.delay);
            let median_flows = ends.rank(0.5, |sample| Some(sample.flows()));
            let baseline = Baseline {
                direction,
                round_seconds,
                typical,
                delay_noise,
                median_flows,
                backlog_flows,
            };
            // The median is itself slow if half of all links are.
            ends.usual_flow_rate = (ends.rank(0.5, Sample::flow_rate))
                .max(ends.rank(NEAR_BEST, Sample::flow_rate) * SLOW);
            for (worker, end) in ends.of.iter_mut().filter(|(_, end)| end.current.seconds > 0.0) {
                let load = match are_thin {
                    true => overload::load(end.current, baseline),
                    false if workers >= LARGE_CLUSTER_WORKERS_MIN && is_computing(worker) => {
                        load_while_computing(end.current, baseline, is_saturated(worker))
                    }
                    false => load(end.current, baseline, is_saturated(worker)),
                };
                let before = end.estimate;
                end.is_queued = is_queued(end.current, baseline);
                let carried = end.close_round(load, baseline);
                if end.estimate.is_limited && !before.is_limited {
                    let (sample, queue_noise) = (end.previous, baseline.delay_noise);
                    tracing::debug!(%worker, ?direction, ?sample, queue_noise, typical, "a link is found slow");
                }
                self.outdated.observe(worker, carried, [before, end.estimate], typical);
                if are_thin && end.estimate.is_full() {
                    self.overloads.add(worker);
                }
            }
        }
        if !are_thin {
            self.overloads = Overloads::default();
        }
        if self.outdated.close_round(workers, typical) {
            for end in self.inbound.of.values_mut().chain(self.outbound.of.values_mut()) {
                (end.estimate, end.recent_rate) = (Estimate::default(), end.previous.rate());
            }
        }
        let ends = self.inbound.of.iter().chain(self.outbound.of.iter());
        self.typical = rank(ends.map(|it| it.1.recent_rate).filter(|&rate| rate > 0.0), NEAR_BEST);
    }

    pub fn begin_job(&mut self) {
        self.outdated = Outdated::default();
    }

    pub fn forget(&mut self, worker: WorkerId) {
        (self.inbound.of[worker], self.outbound.of[worker]) = Default::default();
    }

    pub fn typical_or_guess(&self) -> f64 {
        self.typical.unwrap_or(UNMEASURED_BYTES_PER_SECOND)
    }

    pub fn speed(&self, worker: WorkerId, direction: Direction) -> f64 {
        match self.is_overloaded(worker) {
            true => CRAWLING / 2.0,
            false => self.estimate(worker, direction).speed(self.typical_or_guess()),
        }
    }

    pub fn estimate(&self, worker: WorkerId, direction: Direction) -> Estimate {
        match direction {
            Direction::Inbound => self.inbound.of[worker].estimate,
            Direction::Outbound => self.outbound.of[worker].estimate,
        }
    }

    pub fn is_overloaded(&self, worker: WorkerId) -> bool {
        self.overloads.has(worker)
    }

    pub fn is_inbound_queued(&self, worker: WorkerId) -> bool {
        self.inbound.of[worker].is_queued
    }

    /// Whether any transfer was waiting at an ordinary worker in the last round.
    pub fn are_in_use(&self) -> bool {
        self.inbound.usual_flow_rate > 0.0 || self.outbound.usual_flow_rate > 0.0
    }

    /// Whether the worker is slow, but sends to other slow workers at the usual rate, and much faster than to sound ones.
    /// Between two links that are each slow by themselves, a flow would be no faster than any other.
    pub fn shares_uplink(&self, worker: WorkerId) -> bool {
        let End { to_slow, to_sound, .. } = self.outbound.of[worker];
        let rate = |sample: Sample| sample.flow_rate().filter(|_| sample.waited_seconds > 2.0);
        rate(to_slow).zip(rate(to_sound)).is_some_and(|(slow, sound)| {
            slow > (2.5 * sound).max(self.outbound.usual_flow_rate * SLOW)
        })
    }
}

/// An end whose delay is not known is taken to have a queue.
fn is_queued(sample: Sample, baseline: Baseline) -> bool {
    let queue_seconds =
        (QUEUED_BYTES_MIN / sample.rate()).clamp(QUEUED_SECONDS_MIN, LONG_QUEUE_SECONDS);
    sample.delay.is_none_or(|it| it > queue_seconds + 2.0 * baseline.delay_noise)
}

/// What one round's `sample` shows of an end.
fn load(sample: Sample, baseline: Baseline, is_saturated: bool) -> Load {
    let shortfall = 1.0 - sample.bytes / sample.expected_bytes;
    let is_short = sample.bytes < sample.expected_bytes * MARGIN
        && sample.flows() >= baseline.backlog_flows
        && sample.rate() < baseline.typical * MARGIN;
    // With no queue to show, more flows must be waiting than is usual, and nothing else may explain it.
    let crawls = sample.rate() < baseline.typical * CRAWLING;
    let has_line = sample.flows() >= baseline.median_flows / if crawls { 1.0 } else { SLOW };
    // Near the end of a join no link has a backlog. But one flow is enough to fill a link that
    // crawls, and a sound link that carries so little has no queue.
    let is_long = |delay| delay > LONG_QUEUE_SECONDS + 4.0 * baseline.delay_noise;
    let is_filled_by_few = crawls
        && (MARGIN..baseline.backlog_flows).contains(&sample.flows())
        && sample.bytes < sample.allowed_bytes * CRAWLING
        && sample.delay.is_some_and(is_long);
    if is_filled_by_few && !is_saturated {
        return Load::WaitedFor { evidence: 1.0 - sample.rate() / baseline.typical };
    }
    match (is_short, is_queued(sample, baseline)) {
        (true, true) => Load::WaitedFor { evidence: shortfall },
        (true, false) if has_line && !is_saturated => {
            Load::WaitedFor { evidence: shortfall * UNQUEUED_WEIGHT }
        }
        (_, true) if sample.delay.is_some() => Load::Busy,
        _ => Load::Spare,
    }
}

/// The same, for a worker of a large cluster whose processors are all taken. They explain a short delay.
/// They also explain a line of pulls at a link that does not crawl, as when a late scan owes rows to every open task.
fn load_while_computing(sample: Sample, baseline: Baseline, is_saturated: bool) -> Load {
    let delay = sample.delay.map(|it| if it < PROCESSOR_WAIT_SECONDS_MAX { 0.0 } else { it });
    let crawls = sample.rate() < baseline.typical * CRAWLING;
    load(Sample { delay, ..sample }, baseline, is_saturated || !crawls)
}

impl Ends {
    /// `allowed` is what the rest of its path could have given the flow, in bytes a second.
    fn observe(&mut self, worker: WorkerId, flow: Sample, allowed: f64) {
        let expected_bytes = flow.waited_seconds * allowed.min(self.usual_flow_rate);
        let allowed_bytes = flow.waited_seconds * allowed;
        self.of[worker].current.add(Sample { expected_bytes, allowed_bytes, ..flow });
    }

    /// The value that `part` of this round's samples are below.
    fn rank(&self, part: f64, value: fn(&Sample) -> Option<f64>) -> f64 {
        rank(self.of.iter().filter_map(|(_, end)| value(&end.current)), part).unwrap_or(0.0)
    }
}

impl End {
    /// Returns the rate that it has carried.
    fn close_round(&mut self, load: Load, baseline: Baseline) -> f64 {
        let sample = std::mem::take(&mut self.current);
        let previous = std::mem::replace(&mut self.previous, sample);
        let carried = (sample.bytes + previous.bytes) / (sample.seconds + previous.seconds);
        self.estimate.update(load, carried, baseline.typical);

        let has_backlog = sample.flows() >= baseline.backlog_flows;
        let kept = self.recent_rate * if has_backlog { DECAY } else { 1.0 };
        let busy_seconds = sample.waited_seconds.min(sample.seconds);
        let while_busy = if busy_seconds > 0.0 { sample.bytes / busy_seconds } else { 0.0 };
        self.recent_rate = kept.max(while_busy).min(self.estimate.rate);
        carried
    }
}

impl Sample {
    pub fn of(bytes: f64, waited_seconds: f64) -> Sample {
        Sample { bytes, waited_seconds, ..Sample::default() }
    }

    pub fn add(&mut self, flow: Sample) {
        self.bytes += flow.bytes;
        self.waited_seconds += flow.waited_seconds;
        self.expected_bytes += flow.expected_bytes;
        self.allowed_bytes += flow.allowed_bytes;
    }

    fn add_delay(&mut self, seconds: f64) {
        self.delay = Some(self.delay.map_or(seconds, |least| least.min(seconds)));
    }

    pub fn rate(&self) -> f64 {
        self.bytes / self.seconds.max(1e-3)
    }

    /// How many flows shared the link, on average.
    pub fn flows(&self) -> f64 {
        self.waited_seconds / self.seconds.max(1e-3)
    }

    /// The mean rate of one of its flows.
    fn flow_rate(&self) -> Option<f64> {
        (self.waited_seconds > 0.0).then(|| self.bytes / self.waited_seconds)
    }
}
