//! Where a log stands, in terms that can be compared across eras.

use lazyjoin_model::{ClusterId, Mark};
use serde::{Deserialize, Serialize};

/// One Raft group's lifetime. It is the high bits of every term in it, so terms grow across eras.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Era(pub u64);

impl Era {
    const ELECTION_BITS: u32 = 20;
    /// A clock that is centuries ahead still leaves half of the numbers.
    const CLOCK_MAX: u64 = u64::MAX >> (Self::ELECTION_BITS + 1);

    /// A number for the era after `newest`. The clock, or failing that chance, keeps it apart from
    /// an era that everyone present has forgotten.
    pub fn after(newest: Option<Era>, clock_ms: u64, chance: u16) -> Self {
        let clock = Era(clock_ms.min(Self::CLOCK_MAX));
        match newest {
            Some(newest) if newest >= clock => Era(newest.0 + 1 + u64::from(chance)),
            _ => clock,
        }
    }

    /// The term of the founding snapshot. Every elected leader's term is greater.
    pub fn founding_term(self) -> u64 {
        self.0 << Self::ELECTION_BITS
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

impl Position {
    pub fn era(self) -> Era {
        Era(self.term >> Era::ELECTION_BITS)
    }

    /// Whether an elected leader wrote it, which shows that a majority entered its era.
    pub fn is_led(self) -> bool {
        self.term > self.era().founding_term()
    }

    pub fn mark(self, cluster: ClusterId) -> Mark {
        Mark { cluster, term: self.term, index: self.index }
    }
}

impl From<Mark> for Position {
    fn from(mark: Mark) -> Self {
        Self { term: mark.term, index: mark.index }
    }
}

/// What a log contains: how far it got in each era that it descends from.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct History {
    pub cluster: ClusterId,
    /// Oldest first. An era is left out until the log has an entry from one of its leaders.
    ends: Vec<Position>,
}

impl History {
    const ERAS_MAX: usize = 128;

    pub fn new(cluster: ClusterId) -> Self {
        Self { cluster, ends: Vec::new() }
    }

    /// The history of a log that was founded on this one and has got to `last`.
    pub fn continued_to(&self, last: Position) -> Self {
        let mut ends = self.ends.clone();
        ends.extend(Some(last).filter(|last| last.is_led()));
        ends.drain(..ends.len().saturating_sub(Self::ERAS_MAX));
        Self { cluster: self.cluster, ends }
    }

    /// Of two logs, the one with the greater end is the more up to date.
    pub fn end(&self) -> Option<Position> {
        self.ends.last().copied()
    }

    /// Whether the log holds a position that was committed in its era.
    pub fn contains(&self, committed: Position) -> bool {
        self.end_in(committed.era()).is_some_and(|end| end >= committed)
            || self.has_outgrown(committed.era())
    }

    /// Whether this log comes from the era in which `other` ends, rather than from a fork.
    pub fn descends_from(&self, other: &History) -> bool {
        other.end().is_none_or(|end| {
            other.cluster == self.cluster
                && (self.end_in(end.era()).is_some() || self.has_outgrown(end.era()))
        })
    }

    fn end_in(&self, era: Era) -> Option<Position> {
        self.ends.iter().copied().find(|end| end.era() == era)
    }

    fn has_outgrown(&self, era: Era) -> bool {
        self.ends.len() == Self::ERAS_MAX && era < self.ends[0].era()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(era: u64, election: u64, index: u64) -> Position {
        Position { term: Era(era).founding_term() + election, index }
    }

    #[test]
    fn a_later_era_does_not_contain_what_its_founder_lacked() {
        let log = History::new(ClusterId(1)).continued_to(at(1, 1, 5)).continued_to(at(3, 1, 9));
        assert!(log.contains(at(1, 1, 5)) && log.contains(at(3, 1, 7)));
        assert!(!log.contains(at(1, 1, 6)) && !log.contains(at(2, 1, 7)));
    }

    #[test]
    fn founding_an_era_does_not_make_a_log_newer() {
        let log = History::new(ClusterId(1)).continued_to(at(1, 1, 5));
        assert_eq!(log.continued_to(at(2, 0, 6)), log);
    }

    #[test]
    fn a_history_is_bounded_and_still_honours_ancient_marks() {
        let first = History::new(ClusterId(1));
        let log = (1..1000).fold(first, |log, era| log.continued_to(at(era, 1, era)));
        assert_eq!(log.ends.len(), History::ERAS_MAX);
        assert!(log.contains(at(1, 1, 1)));
    }

    #[test]
    fn eras_grow_whatever_the_clock_says() {
        let ahead = Era::after(Some(Era(7)), u64::MAX, 0);
        let behind = Era::after(Some(ahead), 0, 0);
        assert!(Era(7).founding_term() < ahead.founding_term());
        assert!(ahead.founding_term() < behind.founding_term());
    }
}
