//! The estimate for one direction of one worker's link, and how each round of samples changes it.

use lazyjoin_model::{Direction, WorkerId};

use super::BLAME_BELOW;
use crate::shares::CRAWLING;

const BLAMED_WAIT_MIN: f64 = 0.7;
/// A link this close to the typical rate counts as typical, so that noise moves nothing.
const TYPICAL_ABOVE: f64 = 0.8;
/// With so many receivers waiting at once, one round is evidence enough, and a second does harm.
const SWAMPED_FLOWS_MIN: f64 = 32.0;
/// How many rounds in a row make a link slow, if it was plainly held back and if only a little.
const PLAIN_ROUNDS: u32 = 2;
const MILD_ROUNDS: u32 = 5;
/// A slow disk, or a link that drops what it cannot carry, has no queue to show for it. It takes
/// this many rounds, and this many times the usual line of flows unless it crawls.
const UNQUEUED_ROUNDS: u32 = 8;
const LINE_OVER_USUAL: f64 = 1.5;
const QUEUED_SECONDS_MIN: f64 = 0.003;
/// Long enough for the other direction to be given a rest. Each can make the other look slow, so
/// an excuse must not last.
const EXCUSED_SECONDS_MAX: f64 = 1.55;
/// A slow link that keeps up with its load is tried with this much more, and more again each time.
const PROBE_GAIN: f64 = 1.12;
/// One that crawls has so little load that it needs more than that to show anything.
const PROBE_GAIN_CRAWLING: f64 = 1.6;
/// One that carries nothing comes back to this speed, at which it gets enough work to be judged.
const IDLE_SPEED: f64 = 0.1;
/// One with no queue gains this much in each round, up to so many times what it carries.
const STRETCH_GAIN: f64 = 1.05;
const STRETCH_MAX: f64 = 2.0;
const LATELY_DECAY: f64 = 0.85;
const NEIGHBOUR_GAIN_MIN: f64 = 2.5;

#[derive(Clone, Debug, Default)]
pub(super) struct End {
    /// The best rate seen since the last sample that was taken with a backlog.
    pub bytes_per_second: f64,
    /// Whether that is known to be all that it can do, and well short of typical.
    limited: bool,
    /// Unlike its best rate, this falls when something that all links share, such as a busy
    /// processor, holds them all back.
    pub lately: f64,
    /// How many flows shared it, on average.
    pub flows: f64,
    /// For how many rounds in a row it has had a backlog and been plainly, or a little, held back.
    plain_rounds: u32,
    mild_rounds: u32,
    /// For how many rounds in a row it has carried all that it was thought able to.
    easy_rounds: i32,
    /// How often it has been let off since it was last seen to be sound.
    excused_rounds: u32,
    /// Rates are taken over two rounds, since heartbeats do not arrive in step with them.
    pub current: Sample,
    previous: Sample,
    /// All of its flows to sound links and to other slow ones, for as long as it has been slow.
    to_sound: Sample,
    to_slow: Sample,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sample {
    pub seconds: f64,
    pub bytes: f64,
    waited_seconds: f64,
    blamed_seconds: f64,
    mildly_blamed_seconds: f64,
    /// The least of its lags, in seconds.
    pub lag: Option<f64>,
}

/// Whether a flow got far less, and a little less, than its other end could have given it.
#[derive(Clone, Copy, Default)]
pub(super) struct Blame {
    pub is_plain: bool,
    pub is_mild: bool,
}

/// What all ends in one direction are held against. A pace is the rate of one of an end's flows.
#[derive(Clone, Copy)]
pub(super) struct Round {
    pub typical: f64,
    pub good_pace: f64,
    pub median_pace: f64,
    pub flows_min: f64,
    pub median_flows: f64,
    /// The lag of the links that have no queue.
    pub lag_noise: f64,
}

/// What one round says of an end.
struct Signs {
    /// Also if its lag is not known.
    is_queued: bool,
    /// Plainly, and only a little.
    is_held_back: bool,
    is_behind: bool,
    is_swamped: bool,
}

/// Why a round should not count against an end.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Excuse {
    None,
    /// Its requests or acknowledgements are stuck in the same worker's other direction.
    Brief,
    /// The links are thin, and are judged by their lag.
    Lasting,
}

impl End {
    pub fn rate(&self, typical: f64) -> f64 {
        if self.limited { self.bytes_per_second } else { typical }
    }

    pub fn is_limited(&self) -> bool {
        self.limited
    }

    pub fn compare(&mut self, bytes: f64, waited_seconds: f64, is_to_slow: bool) {
        match (self.limited, is_to_slow) {
            (false, _) => (self.to_sound, self.to_slow) = Default::default(),
            (true, false) => self.to_sound.add(bytes, waited_seconds, Blame::default()),
            (true, true) => self.to_slow.add(bytes, waited_seconds, Blame::default()),
        }
    }

    /// Between two links that are slow by themselves, a flow is no faster than any other.
    pub fn is_faster_to_the_slow(&self) -> bool {
        let pace = |sample: Sample| sample.pace().filter(|_| sample.waited_seconds > 0.5);
        pace(self.to_slow)
            .zip(pace(self.to_sound))
            .is_some_and(|(slow, sound)| slow > sound * NEIGHBOUR_GAIN_MIN)
    }

    /// Whether it was given more than it could carry in the last round.
    pub fn is_full(&self) -> bool {
        self.plain_rounds > 0
    }

    pub fn is_drowning(&self, typical: f64) -> bool {
        self.is_full() && self.rate(typical) < typical * CRAWLING
    }

    pub fn close_round(&mut self, round: Round, excuse: Excuse) {
        let (current, previous) = (self.current, self.previous);
        if current.seconds == 0.0 {
            return;
        }
        (self.previous, self.current) = (current, Sample::default());
        self.flows = current.flows();
        let carried = (current.bytes + previous.bytes) / (current.seconds + previous.seconds);

        let Signs { is_queued, is_held_back, is_behind, is_swamped } =
            self.signs(current, carried, round);
        self.excused_rounds =
            if is_held_back { self.excused_rounds + u32::from(excuse == Excuse::Brief) } else { 0 };
        let is_excused = match excuse {
            Excuse::None => false,
            Excuse::Brief => {
                f64::from(self.excused_rounds) * current.seconds <= EXCUSED_SECONDS_MAX
            }
            Excuse::Lasting => true,
        };
        let has_backlog = self.flows >= round.flows_min && !is_excused;
        let count =
            |rounds: u32, goes_on: bool| if has_backlog && goes_on { rounds + 1 } else { 0 };
        self.plain_rounds = count(self.plain_rounds, is_held_back);
        self.mild_rounds = count(self.mild_rounds, is_behind);
        let is_swamped = is_swamped && excuse != Excuse::Lasting;
        let plain_rounds_min = if is_queued { PLAIN_ROUNDS } else { UNQUEUED_ROUNDS };
        let keeps_up = current.rate() > self.bytes_per_second / PROBE_GAIN;
        self.easy_rounds = if keeps_up && !is_held_back { self.easy_rounds + 1 } else { 0 };

        if is_swamped {
            (self.limited, self.bytes_per_second) = (true, current.rate());
        } else if self.plain_rounds >= plain_rounds_min || self.mild_rounds >= MILD_ROUNDS {
            (self.limited, self.bytes_per_second) = (true, carried);
        } else if self.limited && !is_held_back {
            self.probe(carried.max(current.rate() / PROBE_GAIN), round.typical);
            if !is_queued {
                self.stretch(carried, round.typical);
            }
        } else {
            self.bytes_per_second = self.bytes_per_second.max(carried);
        }
        self.limited &= is_swamped || carried < round.typical * TYPICAL_ABOVE;

        let kept = if has_backlog { self.lately * LATELY_DECAY } else { self.lately };
        let busy_seconds = current.waited_seconds.min(current.seconds);
        let while_busy = if busy_seconds > 0.0 { current.bytes / busy_seconds } else { 0.0 };
        self.lately = kept.max(while_busy).min(self.bytes_per_second);
    }

    fn signs(&self, sample: Sample, carried: f64, round: Round) -> Signs {
        let is_queued =
            sample.lag.is_none_or(|lag| lag > QUEUED_SECONDS_MIN + 2.0 * round.lag_noise);
        let crawls = sample.rate() < round.typical * CRAWLING;
        let line = round.median_flows * if crawls { 1.0 } else { LINE_OVER_USUAL };
        // When processors or some other link hold everyone back, this link is no slower than theirs.
        let is_slower = |than: f64| sample.pace().is_some_and(|pace| pace < than);
        let is_at_fault = match self.limited {
            true => sample.is_blamed() || is_slower(round.good_pace * TYPICAL_ABOVE),
            false => sample.is_blamed() && is_slower(round.good_pace * BLAME_BELOW),
        };
        Signs {
            is_queued,
            is_held_back: is_at_fault && (is_queued || sample.flows() >= line),
            // Half of all links are slower than the median, even when all wait for the same few senders.
            is_behind: is_queued
                && is_slower(round.median_pace)
                && carried < round.typical * TYPICAL_ABOVE
                && sample.is_mildly_blamed(),
            is_swamped: is_at_fault && is_queued && crawls && sample.flows() >= SWAMPED_FLOWS_MIN,
        }
    }

    fn probe(&mut self, carried: f64, typical: f64) {
        let (rate, idle) = (self.bytes_per_second, typical * IDLE_SPEED);
        let earned = (carried * PROBE_GAIN_CRAWLING).clamp(idle, typical * CRAWLING * PROBE_GAIN);
        let gain = PROBE_GAIN.powi(self.easy_rounds.clamp(1, 4));
        let stepped = rate.max(idle / 4.0) * PROBE_GAIN_CRAWLING;
        self.bytes_per_second = rate.max(carried * gain).max(earned.min(stepped));
    }

    /// A link that is rated too low is given too little to prove it. But it then has no queue.
    fn stretch(&mut self, carried: f64, typical: f64) {
        let rate = self.bytes_per_second;
        if rate > typical * CRAWLING {
            self.bytes_per_second = rate.max((rate * STRETCH_GAIN).min(carried * STRETCH_MAX));
        }
    }

    pub fn log(&self, worker: WorkerId, direction: Direction, typical: f64) {
        if self.limited {
            let speed = self.bytes_per_second / typical;
            tracing::debug!(%worker, ?direction, speed, self.flows, "a slow link");
        }
    }
}

impl Sample {
    pub fn add(&mut self, bytes: f64, waited_seconds: f64, blame: Blame) {
        self.bytes += bytes;
        self.waited_seconds += waited_seconds;
        self.blamed_seconds += if blame.is_plain { waited_seconds } else { 0.0 };
        self.mildly_blamed_seconds += if blame.is_mild { waited_seconds } else { 0.0 };
    }

    pub fn add_lag(&mut self, seconds: f64) {
        self.lag = Some(self.lag.map_or(seconds, |least| least.min(seconds)));
    }

    pub fn rate(&self) -> f64 {
        self.bytes / self.seconds.max(1e-3)
    }

    /// How many flows shared the link, on average.
    pub fn flows(&self) -> f64 {
        self.waited_seconds / self.seconds.max(1e-3)
    }

    pub fn pace(&self) -> Option<f64> {
        (self.waited_seconds > 0.0).then(|| self.bytes / self.waited_seconds)
    }

    fn is_mildly_blamed(&self) -> bool {
        self.mildly_blamed_seconds > self.waited_seconds / 2.0
    }

    fn is_blamed(&self) -> bool {
        self.blamed_seconds > BLAMED_WAIT_MIN * self.waited_seconds
    }
}
