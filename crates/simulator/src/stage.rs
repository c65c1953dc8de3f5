//! What every part of a simulation shares: the clock, the dice and the record.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::oracle::Facts;
use crate::{Counts, Promise, Report, Violation};

pub const STEP: Duration = Duration::from_millis(25);

pub struct Stage {
    pub now: Duration,
    pub random: StdRng,
    pub facts: Facts,
    /// The longest that an ordinary message takes.
    lag_max: Duration,
    /// Only differences from it are ever used.
    epoch: Instant,
    reached: BTreeMap<Moment, Duration>,
    counts: Counts,
    trace: Option<Vec<String>>,
    violation: Option<Violation>,
}

/// The first time that something happens. Narrow windows are hit by aiming, and not by luck.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Moment {
    Start,
    JoinSubmitted,
    SegmentAccepted,
    HoldersAsked,
    CommitProposed,
}

#[derive(Clone, Copy, Debug)]
pub struct Cue {
    pub after: Moment,
    pub delay: Duration,
}

/// Adds a line to the trace, and costs nothing when there is none.
macro_rules! note {
    ($stage:expr, $($line:tt)*) => {
        if $stage.is_traced() {
            let line = format!($($line)*);
            $stage.write(line);
        }
    };
}
pub(crate) use note;

impl Stage {
    pub fn new(seed: u64, lag_max: Duration, is_traced: bool) -> Stage {
        Stage {
            now: Duration::ZERO,
            random: StdRng::seed_from_u64(seed),
            facts: Facts::default(),
            lag_max,
            epoch: Instant::now(),
            reached: BTreeMap::from([(Moment::Start, Duration::ZERO)]),
            counts: Counts::new(),
            trace: is_traced.then(Vec::new),
            violation: None,
        }
    }

    pub fn instant(&self) -> Instant {
        self.epoch + self.now
    }

    /// How long a message or a sync takes. A few take far longer than the rest.
    pub fn lag(&mut self) -> Duration {
        let factor = if self.random.random_ratio(1, 100) { 6.0 } else { 1.0 };
        self.lag_max.mul_f64(self.random.random::<f64>() * factor)
    }

    pub fn after(&mut self, seconds: std::ops::Range<f64>) -> Duration {
        self.now + Duration::from_secs_f64(self.random.random_range(seconds))
    }

    pub fn reach(&mut self, moment: Moment) {
        self.reached.entry(moment).or_insert(self.now);
    }

    /// Nothing, until its moment has come.
    pub fn time_of(&self, cue: Cue) -> Option<Duration> {
        Some(*self.reached.get(&cue.after)? + cue.delay)
    }

    pub fn is_due(&self, cue: Cue) -> bool {
        self.time_of(cue).is_some_and(|at| at <= self.now)
    }

    pub fn count(&mut self, what: String) {
        *self.counts.entry(what).or_default() += 1;
    }

    pub fn is_traced(&self) -> bool {
        self.trace.is_some()
    }

    pub fn write(&mut self, line: String) {
        if let Some(trace) = &mut self.trace {
            trace.push(format!("{:8.3}  {line}", self.now.as_secs_f64()));
        }
    }

    /// Only the first counts, since the rest may follow from it.
    pub fn violate(&mut self, promise: Promise, detail: String) {
        note!(self, "BROKEN {promise:?}: {detail}");
        self.violation.get_or_insert(Violation { promise, detail });
    }

    pub fn is_violated(&self) -> bool {
        self.violation.is_some()
    }

    pub fn into_report(self) -> Report {
        let Stage { violation, counts, now: simulated, trace, .. } = self;
        Report { violation, counts, simulated, trace: trace.unwrap_or_default() }
    }
}

/// The name of an enum's variant, without its fields.
pub fn variant(value: &impl Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphanumeric).collect()
}
