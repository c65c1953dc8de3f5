//! Waits for the workers to find a new leader, which would otherwise give their work to others.

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_model::WorkerId;

/// How long a few workers take to find a new leader.
pub(crate) const GATHERING_TIME: Duration = Duration::from_millis(1500);
/// Many take longer, since each brings a handshake and its holdings. They are given this much more
/// for each, but only while most are missing, or while one follows another within the gap.
const TIME_PER_WORKER: Duration = Duration::from_millis(8);
const ARRIVAL_GAP: Duration = Duration::from_millis(700);

pub(crate) struct Gathering {
    /// Members of the roster that have had no session in this term.
    awaited: BTreeSet<WorkerId>,
    roster: usize,
    arrived_at: Duration,
    has_ended: bool,
}

impl Gathering {
    pub fn new(awaited: BTreeSet<WorkerId>) -> Gathering {
        Gathering { roster: awaited.len(), awaited, arrived_at: Duration::ZERO, has_ended: false }
    }

    /// Returns whether this was the last worker that was being waited for.
    pub fn arrive(&mut self, worker: WorkerId, now: Duration) -> bool {
        let was_awaited = self.awaited.remove(&worker);
        self.arrived_at = now;
        was_awaited && self.awaited.is_empty() && !self.has_ended
    }

    pub fn excuse(&mut self, worker: WorkerId) {
        self.awaited.remove(&worker);
    }

    pub fn tick(&mut self, now: Duration) {
        let is_under_way =
            2 * self.awaited.len() > self.roster || now < self.arrived_at + ARRIVAL_GAP;
        let is_extended = !self.is_complete() && is_under_way && now < self.time_max();
        self.has_ended |= now >= GATHERING_TIME && !is_extended;
    }

    pub fn is_complete(&self) -> bool {
        self.awaited.is_empty()
    }

    /// Whether whoever is missing is no longer waited for.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// How many are missing, and still count as live when witnesses are counted.
    pub fn expected(&self, now: Duration) -> usize {
        if now < GATHERING_TIME + self.time_max() { self.awaited.len() } else { 0 }
    }

    fn time_max(&self) -> Duration {
        GATHERING_TIME + TIME_PER_WORKER * self.roster as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the wait for 1,000 workers ends, if `arriving` of them come at 250 a second.
    fn ends_at(arriving: u32) -> Duration {
        let mut gathering = Gathering::new((0..1000).map(WorkerId).collect());
        let times = (0..).map(|turn| (turn, Duration::from_millis(4) * turn));
        let mut ended = times.filter(|&(turn, now)| {
            if turn < arriving {
                gathering.arrive(WorkerId(turn), now);
            }
            gathering.tick(now);
            gathering.has_ended()
        });
        ended.next().expect("the wait is bounded").1
    }

    #[test]
    fn workers_are_awaited_while_they_keep_coming_or_most_are_missing() {
        assert_eq!(ends_at(1000), Duration::from_millis(3996));
        assert_eq!(ends_at(751), Duration::from_secs(3) + ARRIVAL_GAP);
        assert_eq!(ends_at(100), GATHERING_TIME + TIME_PER_WORKER * 1000);
    }
}
