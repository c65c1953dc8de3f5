//! What a refresh remembers of an input file's rows, to know them again in other files.
//! `journal/old-rows-in-new-files.md` has the odds of a collision.

use std::iter::Sum;
use std::ops::Add;

use serde::{Deserialize, Serialize};

/// A fingerprint of some rows, in any order. It has only the columns and rows that the join uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Print {
    /// The low and the high half of the wrapping sum of the rows' 128-bit hashes.
    halves: [u64; 2],
    /// The least of each half of those hashes. Files that have most rows in common are likely to share one.
    least: [u64; 2],
}

/// One file of a [`Group`](crate::Group), which may no longer exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Contents {
    /// A hash of its partition values, which is zero only if it has none.
    pub partition: u32,
    /// Before any filter.
    pub rows: u64,
    /// It is `None` until a scan has read all of its rows.
    pub print: Option<Print>,
}

impl Print {
    pub const EMPTY: Print = Print { halves: [0; 2], least: [u64::MAX; 2] };

    #[inline]
    pub fn of_row(hash: u128) -> Print {
        Print { halves: halves(hash), least: halves(hash) }
    }

    /// Two sums are equal only if each row occurs as often in both.
    #[inline]
    pub fn sum(self) -> u128 {
        u128::from(self.halves[1]) << 64 | u128::from(self.halves[0])
    }

    /// Each stands for one of the rows.
    pub fn marks(self) -> impl Iterator<Item = u64> {
        self.least.into_iter().filter(|&it| it != u64::MAX)
    }
}

impl Add for Print {
    type Output = Print;

    #[inline]
    fn add(self, other: Print) -> Print {
        let least = [0, 1].map(|at| self.least[at].min(other.least[at]));
        Print { halves: halves(self.sum().wrapping_add(other.sum())), least }
    }
}

impl Sum for Print {
    fn sum<I: Iterator<Item = Print>>(prints: I) -> Print {
        prints.fold(Print::EMPTY, Add::add)
    }
}

#[inline]
fn halves(whole: u128) -> [u64; 2] {
    [whole as u64, (whole >> 64) as u64]
}
