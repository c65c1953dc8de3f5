//! A *sieve* has all the keys of one side, so that scans of the other can skip the rows that match none.
//! Each worker builds its own. `journal/sieve.md` has the reasons.

use serde::{Deserialize, Serialize};

use crate::{Classes, Side};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sieve {
    /// The side whose rows are skipped. The join must not keep its unmatched rows.
    pub side: Side,
    /// How many rows the other side is expected to have. More only make the sieve let more through.
    pub keys: u64,
    pub seed: u64,
}

/// Skipped rows are in no checksum. So the ledger checks that each sieve was made of the keys that the
/// other side has shipped, by the wrapping sum of their classes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SieveTotals {
    /// The split's part of that sum.
    Gave(u64),
    /// The sum in the sieve that its scan used. A predicate has not seen the skipped rows, so nobody
    /// knows how many of those count as unmatched.
    Used { sum: u64, has_predicate: bool },
}

impl Sieve {
    /// What each worker holds. It then lets through about three in a thousand of the other keys.
    pub fn bytes(self) -> u64 {
        self.keys.saturating_mul(2).max(16 << 10)
    }

    pub fn classes(self) -> Classes {
        Classes { seed: self.seed, bits: (self.bytes().ilog2() + 10).min(64) as u8 }
    }
}
