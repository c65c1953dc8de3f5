//! What every part of a simulation shares: the virtual clock, the random generator, the history
//! that the oracle judges by, and the trace.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::oracle::History;
use crate::table::Table;
use crate::{Counts, Promise, Report, Violation};

/// How far the virtual clock advances in each turn of the main loop.
pub const STEP: Duration = Duration::from_millis(25);

pub struct Environment {
    /// The virtual time since the run began.
    pub now: Duration,
    pub random: StdRng,
    pub history: History,
    pub stored_bytes: u64,
    /// The table in object storage, which only some seeds use.
    pub table: Table,
    /// The longest that an ordinary message takes.
    message_delay_max: Duration,
    /// The real time that stands for virtual time zero, for production code that takes an
    /// `Instant`. Only differences are ever used, so runs stay deterministic.
    epoch: Instant,
    /// When each milestone was first reached.
    reached: BTreeMap<Milestone, Duration>,
    counts: Counts,
    trace: Option<Vec<String>>,
    violation: Option<Violation>,
}

/// An event from whose first occurrence faults and clients are timed. Some windows, such as that
/// between confirming copies and committing, are too short for a random time to hit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Milestone {
    Start,
    JoinSubmitted,
    SegmentAccepted,
    /// The leader has asked the holders of a join's segments to confirm them, just before the
    /// commit.
    HoldersAsked,
    CommitProposed,
    /// Clients have submitted so many refreshes and edits.
    RefreshSubmitted(usize),
    /// After that, a worker links the files that a refresh is about to commit.
    LinksAsked(usize),
    ManagedCopyOrdered,
    /// The leader has ordered a copy that evens out the disks.
    MoveOrdered,
    TrimProposed,
    /// The log has so many entries.
    Logged(u64),
}

/// A point in time, given as a delay after a milestone.
#[derive(Clone, Copy, Debug)]
pub struct Trigger {
    pub after: Milestone,
    pub delay: Duration,
}

/// Adds a line to the trace, and costs nothing when there is none.
macro_rules! trace {
    ($env:expr, $($line:tt)*) => {
        if $env.is_traced() {
            let line = format!($($line)*);
            $env.write(line);
        }
    };
}
pub(crate) use trace;

impl Environment {
    pub fn new(seed: u64, message_delay_max: Duration, is_traced: bool) -> Environment {
        Environment {
            now: Duration::ZERO,
            random: StdRng::seed_from_u64(seed),
            history: History::default(),
            stored_bytes: 0,
            table: Table::default(),
            message_delay_max,
            epoch: Instant::now(),
            reached: BTreeMap::from([(Milestone::Start, Duration::ZERO)]),
            counts: Counts::new(),
            trace: is_traced.then(Vec::new),
            violation: None,
        }
    }

    pub fn instant(&self) -> Instant {
        self.epoch + self.now
    }

    /// How long a message or a sync takes. A few take far longer than the rest.
    pub fn message_delay(&mut self) -> Duration {
        let factor = if self.random.random_ratio(1, 100) { 6.0 } else { 1.0 };
        self.message_delay_max.mul_f64(self.random.random::<f64>() * factor)
    }

    /// A random time in the future, whose distance in seconds lies in this range.
    pub fn after(&mut self, seconds: std::ops::Range<f64>) -> Duration {
        self.now + Duration::from_secs_f64(self.random.random_range(seconds))
    }

    pub fn reach(&mut self, milestone: Milestone) {
        self.reached.entry(milestone).or_insert(self.now);
    }

    /// When the trigger fires, or `None` while its milestone has not been reached.
    pub fn time_of(&self, trigger: Trigger) -> Option<Duration> {
        Some(*self.reached.get(&trigger.after)? + trigger.delay)
    }

    pub fn is_due(&self, trigger: Trigger) -> bool {
        self.time_of(trigger).is_some_and(|at| at <= self.now)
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

    /// Records a broken promise. Only the first is kept, since the rest may follow from it.
    pub fn violate(&mut self, promise: Promise, detail: String) {
        trace!(self, "BROKEN {promise:?}: {detail}");
        self.violation.get_or_insert(Violation { promise, detail });
    }

    pub fn is_violated(&self) -> bool {
        self.violation.is_some()
    }

    pub fn into_report(self) -> Report {
        let Environment { violation, counts, stored_bytes, now: simulated, trace, .. } = self;
        Report { violation, counts, stored_bytes, simulated, trace: trace.unwrap_or_default() }
    }
}

/// The name of an enum's variant, without its fields.
pub fn variant(value: &impl Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphanumeric).collect()
}
