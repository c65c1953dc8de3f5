//! The kinds of cluster. Small tables meet many faults cheaply, but the engine keeps some of its ways for large ones,
//! and some for many workers.

use lazyjoin_testbed::network::Rate;

/// Clusters from this number on have large tables.
pub const FIRST_LARGE: usize = 1000;
/// From here the numbering starts again, for clusters whose joins have predicates and selections.
pub const FIRST_NARROW: usize = 1_000_000;

/// Clusters from this number on have small tables again, and their nodes drain and retire.
pub const FIRST_DEPARTING: usize = 5000;
/// From here coordinators are founded under a fault and replaced, and a reader streams all the while.
pub const FIRST_RESEATING: usize = 10_000;
pub const FIRST_CROWD: usize = 20_000;

#[derive(Clone, Copy, PartialEq)]
pub enum Scale {
    Small,
    /// Over 4 MiB of input a worker, so that rows may be joined at home.
    Large,
    /// As `Large`, with scratch for a third of a worker's share of one join, so that it takes windows.
    Tight,
    /// Many workers with small files on thin links, so that links choke and files are lent.
    Crowd,
}

impl Scale {
    pub fn of(cluster: usize) -> Self {
        match cluster % FIRST_NARROW {
            FIRST_CROWD.. => Self::Crowd,
            ..FIRST_LARGE | FIRST_DEPARTING.. => Self::Small,
            _ if cluster % 3 == 2 => Self::Tight,
            _ => Self::Large,
        }
    }

    pub fn has_large_tables(self) -> bool {
        matches!(self, Self::Large | Self::Tight)
    }

    pub fn workers(self) -> usize {
        if self == Self::Crowd { 40 } else { 5 }
    }

    /// Each attached file is on two of these many workers. The last has none, and so can take a lost one's.
    pub fn input_holders(self) -> usize {
        self.workers() - 1
    }

    /// How many act in each round.
    pub fn clients(self) -> usize {
        if self == Self::Crowd { 2 } else { 4 }
    }

    /// At each of these a round's joins last some seconds, which is when its faults begin.
    pub fn link_rate(self) -> Rate {
        Rate::mbit(match self {
            Self::Small => 16.0,
            Self::Large | Self::Tight => 48.0,
            Self::Crowd => 4.0,
        })
    }

    pub fn scratch_bytes(self) -> Option<u64> {
        (self == Self::Tight).then_some(2 << 20)
    }

    /// Only `lazy` joins rows at home, and lends files.
    pub fn placements(self) -> &'static [&'static str] {
        match self {
            Self::Large => &["lazy", "lazy", "lazy", "lazy", "lazy", "lazy", "weighted", "even"],
            Self::Crowd => &["lazy"],
            _ => &["lazy", "lazy", "weighted", "even"],
        }
    }
}
