//! Log positions and histories that can be compared across epochs.
//!
//! ```text
//! term = | epoch number (44 bits) | elections within the epoch (20 bits) |
//! ```
//!
//! An epoch may be bootstrapped from a log that lacks the uncommitted end of the epoch before, so a
//! later position does not imply that a log has every earlier one. [`LogHistory`] records how far
//! the log got in each epoch.

use lazyjoin_model::{ClusterId, WitnessedPosition};
use serde::{Deserialize, Serialize};

/// The number of one Raft group. It forms the high bits of every term in that group, so terms keep
/// growing from one epoch to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl Epoch {
    const ELECTION_BITS: u32 = WitnessedPosition::ELECTION_BITS;
    /// Caps a clock that is centuries ahead, so that half of the numbers remain for later epochs.
    const CLOCK_MAX: u64 = u64::MAX >> (Self::ELECTION_BITS + 1);
    /// Left free for the epochs that [continue](super::number_epoch) the one before from memory.
    const GAP: u64 = 64;

    /// A number for the epoch after `newest`. It comes from the clock, so that it also exceeds any
    /// epoch that all those present have forgotten. If the clock is behind, the random `chance` at
    /// least makes a collision with such an epoch unlikely.
    pub fn after(newest: Option<Epoch>, clock_ms: u64, chance: u16) -> Self {
        let clock = Epoch(clock_ms.min(Self::CLOCK_MAX));
        match newest {
            Some(newest) if newest >= clock => Epoch(newest.0 + Self::GAP + u64::from(chance)),
            Some(newest) => clock.max(Epoch(newest.0 + Self::GAP)),
            None => clock,
        }
    }

    /// The term of the epoch's first snapshot. Every elected leader's term is greater.
    pub fn bootstrap_term(self) -> u64 {
        self.0 << Self::ELECTION_BITS
    }

    pub fn of_term(term: u64) -> Self {
        Epoch(term >> Self::ELECTION_BITS)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

impl LogPosition {
    pub fn epoch(self) -> Epoch {
        Epoch(self.term >> Epoch::ELECTION_BITS)
    }

    /// Whether an elected leader wrote the entry, which shows that a majority entered its epoch.
    pub fn is_from_leader(self) -> bool {
        self.term > self.epoch().bootstrap_term()
    }

    pub fn in_cluster(self, cluster: ClusterId) -> WitnessedPosition {
        WitnessedPosition { cluster, term: self.term, index: self.index }
    }
}

impl From<WitnessedPosition> for LogPosition {
    fn from(witnessed: WitnessedPosition) -> Self {
        Self { term: witnessed.term, index: witnessed.index }
    }
}

/// What a log contains: its last position in each epoch that it descends from.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogHistory {
    pub cluster: ClusterId,
    /// Oldest first. An epoch is left out until the log has an entry from one of its leaders.
    ends: Vec<LogPosition>,
}

impl LogHistory {
    /// Older epochs are forgotten, and the log is assumed to contain all that they committed.
    const EPOCHS_MAX: usize = 128;

    pub fn new(cluster: ClusterId) -> Self {
        Self { cluster, ends: Vec::new() }
    }

    /// The history of a log that was bootstrapped from this one and has reached `last`.
    pub fn continued_to(&self, last: LogPosition) -> Self {
        let mut ends = self.ends.clone();
        ends.extend(Some(last).filter(|last| last.is_from_leader()));
        ends.drain(..ends.len().saturating_sub(Self::EPOCHS_MAX));
        Self { cluster: self.cluster, ends }
    }

    /// Pretends that this log also reached each of these positions. Only a recovery does that.
    pub(super) fn continued_through(&self, positions: impl Iterator<Item = LogPosition>) -> Self {
        let mut ends = Vec::from_iter(positions.chain(self.ends.iter().copied()));
        ends.sort_by(|a, b| b.cmp(a));
        ends.dedup_by_key(|end| end.epoch());
        ends.truncate(Self::EPOCHS_MAX);
        ends.reverse();
        Self { cluster: self.cluster, ends }
    }

    /// Of two logs, the one with the greater end is the more up to date.
    pub fn end(&self) -> Option<LogPosition> {
        self.ends.last().copied()
    }

    /// Whether the log has the entry at a position that is known to have been committed.
    pub fn contains(&self, committed: LogPosition) -> bool {
        self.end_in(committed.epoch()).is_some_and(|end| end >= committed)
            || self.has_forgotten(committed.epoch())
    }

    /// Whether this log comes from the epoch in which `other` ends, rather than from a fork.
    pub fn descends_from(&self, other: &LogHistory) -> bool {
        other.end().is_none_or(|end| {
            other.cluster == self.cluster
                && (self.end_in(end.epoch()).is_some() || self.has_forgotten(end.epoch()))
        })
    }

    fn end_in(&self, epoch: Epoch) -> Option<LogPosition> {
        self.ends.iter().copied().find(|end| end.epoch() == epoch)
    }

    fn has_forgotten(&self, epoch: Epoch) -> bool {
        self.ends.len() == Self::EPOCHS_MAX && epoch < self.ends[0].epoch()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(epoch: u64, election: u64, index: u64) -> LogPosition {
        LogPosition { term: Epoch(epoch).bootstrap_term() + election, index }
    }

    #[test]
    fn a_later_epoch_does_not_contain_what_its_bootstrapper_lacked() {
        let log = LogHistory::new(ClusterId(1)).continued_to(at(1, 1, 5)).continued_to(at(3, 1, 9));
        assert!(log.contains(at(1, 1, 5)) && log.contains(at(3, 1, 7)));
        assert!(!log.contains(at(1, 1, 6)) && !log.contains(at(2, 1, 7)));
    }

    #[test]
    fn bootstrapping_an_epoch_does_not_make_a_log_newer() {
        let log = LogHistory::new(ClusterId(1)).continued_to(at(1, 1, 5));
        assert_eq!(log.continued_to(at(2, 0, 6)), log);
    }

    #[test]
    fn a_history_is_bounded_and_still_honours_ancient_witnessed_positions() {
        let first = LogHistory::new(ClusterId(1));
        let log = (1..1000).fold(first, |log, epoch| log.continued_to(at(epoch, 1, epoch)));
        assert_eq!(log.ends.len(), LogHistory::EPOCHS_MAX);
        assert!(log.contains(at(1, 1, 1)));
    }

    #[test]
    fn epochs_grow_whatever_the_clock_says() {
        let ahead = Epoch::after(Some(Epoch(7)), u64::MAX, 0);
        let behind = Epoch::after(Some(ahead), 0, 0);
        assert!(Epoch(7).bootstrap_term() < ahead.bootstrap_term());
        assert!(ahead.bootstrap_term() < behind.bootstrap_term());
    }
}
