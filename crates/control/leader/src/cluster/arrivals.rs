//! Waits for the workers to reconnect at the start of a term. A new leader that began at once would
//! take them for lost, and give their work to others.

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_model::WorkerId;

/// How long a few workers take to find a new leader.
pub(crate) const ARRIVAL_TIME: Duration = Duration::from_millis(1500);
/// A large cluster takes longer, since each worker brings a TLS handshake and a report of its work.
/// The wait grows by this much for each worker on the roster, but only while most are missing, or
/// while each follows the last within [`ARRIVAL_GAP`].
const TIME_PER_WORKER: Duration = Duration::from_millis(8);
const ARRIVAL_GAP: Duration = Duration::from_millis(700);
/// Workers that are started together enrol within this time of each other.
const ENROLMENT_GAP: Duration = Duration::from_millis(300);
/// A fleet that keeps growing for longer is turning over, and is not waited for.
const GROWTH_TIME_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Arrivals {
    /// Members of the roster that have had no session in this term.
    awaited: BTreeSet<WorkerId>,
    /// How many workers the roster had at the start of the term.
    roster: usize,
    /// When the latest worker connected.
    arrived_at: Duration,
    /// When a worker that was not on the roster last connected.
    enrolled_at: Option<Duration>,
    /// When the first of those connected that have followed each other closely.
    growing_since: Duration,
    has_ended: bool,
}

impl Arrivals {
    pub fn new(awaited: BTreeSet<WorkerId>) -> Arrivals {
        Arrivals { roster: awaited.len(), awaited, ..Arrivals::default() }
    }

    /// Returns whether this was the last worker that was being waited for.
    pub fn arrive(&mut self, worker: WorkerId, now: Duration) -> bool {
        let was_awaited = self.awaited.remove(&worker);
        self.arrived_at = now;
        was_awaited && self.awaited.is_empty() && !self.has_ended
    }

    pub fn note_enrolment(&mut self, now: Duration) {
        if self.enrolled_at.replace(now).is_none_or(|at| now >= at + ENROLMENT_GAP) {
            self.growing_since = now;
        }
    }

    /// Whether a new worker has only just enrolled, so that more may be about to.
    pub fn is_growing(&self, now: Duration) -> bool {
        self.enrolled_at.is_some_and(|at| now < at + ENROLMENT_GAP)
            && now < self.growing_since + GROWTH_TIME_MAX
    }

    pub fn stop_awaiting(&mut self, worker: WorkerId) {
        self.awaited.remove(&worker);
    }

    pub fn tick(&mut self, now: Duration) {
        let is_under_way =
            2 * self.awaited.len() > self.roster || now < self.arrived_at + ARRIVAL_GAP;
        let is_extended = !self.is_complete() && is_under_way && now < self.time_max();
        self.has_ended |= now >= ARRIVAL_TIME && !is_extended;
    }

    pub fn is_complete(&self) -> bool {
        self.awaited.is_empty()
    }

    /// Whether the leader has stopped waiting for the workers that are still missing.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// How many workers are missing, but still count as live when the witnesses of a log entry are
    /// counted.
    pub fn expected(&self, now: Duration) -> usize {
        if now < ARRIVAL_TIME + self.time_max() { self.awaited.len() } else { 0 }
    }

    fn time_max(&self) -> Duration {
        ARRIVAL_TIME + TIME_PER_WORKER * self.roster as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the wait for 1,000 workers ends, if `arriving` of them come at 250 a second.
    fn ends_at(arriving: u32) -> Duration {
        let mut arrivals = Arrivals::new((0..1000).map(WorkerId).collect());
        let times = (0..).map(|turn| (turn, Duration::from_millis(4) * turn));
        let mut ended = times.filter(|&(turn, now)| {
            if turn < arriving {
                arrivals.arrive(WorkerId(turn), now);
            }
            arrivals.tick(now);
            arrivals.has_ended()
        });
        ended.next().expect("the wait is bounded").1
    }

    #[test]
    fn endless_turnover_is_not_waited_for() {
        let mut arrivals = Arrivals::default();
        for now in (0..100).map(|turn| ENROLMENT_GAP / 2 * turn) {
            arrivals.note_enrolment(now);
            assert_eq!(arrivals.is_growing(now), now < GROWTH_TIME_MAX);
        }
    }

    #[test]
    fn workers_are_awaited_while_they_keep_coming_or_most_are_missing() {
        assert_eq!(ends_at(1000), Duration::from_millis(3996));
        assert_eq!(ends_at(751), Duration::from_secs(3) + ARRIVAL_GAP);
        assert_eq!(ends_at(100), ARRIVAL_TIME + TIME_PER_WORKER * 1000);
    }
}
