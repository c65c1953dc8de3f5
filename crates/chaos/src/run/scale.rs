//! The three kinds of cluster. Small tables meet many faults cheaply, but the engine keeps some of its ways for large ones.

use lazyjoin_testbed::network::Rate;

/// Clusters from this number on have large tables.
pub const FIRST_LARGE: usize = 1000;
/// From here the numbering starts again, for clusters whose joins have predicates and selections.
pub const FIRST_NARROW: usize = 1_000_000;

/// Clusters from this number on have small tables again, and their nodes drain and retire.
pub const FIRST_DEPARTING: usize = 5000;

#[derive(Clone, Copy, PartialEq)]
pub enum Scale {
    Small,
    /// Over 4 MiB of input a worker, so that rows may be joined at home.
    Large,
    /// As `Large`, with scratch for a third of a worker's share of one join, so that it takes windows.
    Tight,
}

impl Scale {
    pub fn of(cluster: usize) -> Self {
        match cluster % FIRST_NARROW {
            ..FIRST_LARGE | FIRST_DEPARTING.. => Self::Small,
            _ if cluster % 3 == 2 => Self::Tight,
            _ => Self::Large,
        }
    }

    /// Either way a round's joins last some seconds, which is when its faults begin.
    pub fn link_rate(self) -> Rate {
        Rate::mbit(if self == Self::Small { 16.0 } else { 48.0 })
    }

    pub fn scratch_bytes(self) -> Option<u64> {
        (self == Self::Tight).then_some(2 << 20)
    }

    /// Only `lazy` joins rows at home.
    pub fn placements(self) -> &'static [&'static str] {
        match self {
            Self::Large => &["lazy", "lazy", "lazy", "lazy", "lazy", "lazy", "weighted", "even"],
            _ => &["lazy", "lazy", "weighted", "even"],
        }
    }
}
