//! Checks that the rows which left the scans are the rows which reached the segments.
//!
//! Coverage proves that the bookkeeping is right. This catches what bookkeeping cannot see: a row
//! lost, doubled or changed on the way, by a bug or by faulty hardware.

use std::collections::BTreeMap;

use lazyjoin_model::{RowChecksum, Side, SieveTotals, SplitId, SplitTotals};
use serde::{Deserialize, Serialize};

use crate::{Ledger, Rejection};

/// Two row checksums that should be equal and are not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Mismatch {
    #[error("two scans of {0} found different rows")]
    Scans(SplitId),
    #[error(
        "the {side} table shipped {} rows (sum {:x}), and segments took in {} (sum {:x})",
        shipped.rows, shipped.hash_sum, input_checksums.rows, input_checksums.hash_sum
    )]
    Intake { side: Side, shipped: RowChecksum, input_checksums: RowChecksum },
    #[error("rows of {0} were skipped by other keys than those of the other table")]
    Sieve(SplitId),
}

impl Ledger {
    pub fn totals(&self, split: SplitId) -> Option<SplitTotals> {
        self.totals[split.side][split.index as usize]
    }

    pub(crate) fn record(&mut self, split: SplitId, totals: SplitTotals) -> Result<(), Mismatch> {
        let first = self.totals[split.side][split.index as usize].get_or_insert(totals);
        if *first == totals { Ok(()) } else { Err(Mismatch::Scans(split)) }
    }

    /// Compares each side's row checksums. The segments must cover the whole join.
    pub(crate) fn reconcile(&self) -> Result<(), Rejection> {
        for side in Side::BOTH {
            let shipped = self.shipped(side)?;
            if let Some(input_checksums) =
                self.intakes(side).find(|&input_checksums| input_checksums != shipped)
            {
                return Err(Mismatch::Intake { side, shipped, input_checksums }.into());
            }
        }
        Side::BOTH.into_iter().try_for_each(|side| Ok(self.check_sieves(side)?))
    }

    fn check_sieves(&self, side: Side) -> Result<(), Mismatch> {
        let found = |side: Side| self.totals[side].iter().map(|totals| totals.as_ref()?.sieve);
        let given = found(side.other()).try_fold(0, |all: u64, found| match found {
            Some(SieveTotals::Gave(sum)) => Some(all.wrapping_add(sum)),
            _ => None,
        });
        let is_wrong = |it| matches!(it, Some(SieveTotals::Used { sum, .. }) if Some(sum) != given);
        let wrong = found(side).position(is_wrong);
        wrong.map_or(Ok(()), |index| Err(Mismatch::Sieve(SplitId { side, index: index as u32 })))
    }

    pub fn shipped(&self, side: Side) -> Result<RowChecksum, Rejection> {
        let splits = (0..self.extent.splits[side]).map(|index| SplitId { side, index });
        splits.map(|id| Ok(self.totals(id).ok_or(Rejection::Unscanned(id))?.shipped)).sum()
    }

    /// What the segments took in from `side`, once for each position on the other side's axis.
    ///
    /// The segments that contain any one position read each row of `side` exactly once between
    /// them. So this checks every replica of a hot partition's input, and counts none twice.
    fn intakes(&self, side: Side) -> impl Iterator<Item = RowChecksum> {
        let mut changes: BTreeMap<u32, RowChecksum> = BTreeMap::new();
        for accepted in self.segments() {
            let (span, input_checksums) = (
                accepted.segment.cover.splits[side.other()],
                accepted.segment.input_checksums[side],
            );
            *changes.entry(span.start).or_default() += input_checksums;
            *changes.entry(span.end).or_default() += -input_checksums;
        }
        // The last change is the end of the axis.
        changes.pop_last();
        changes.into_values().scan(RowChecksum::default(), |input_checksums, change| {
            *input_checksums += change;
            Some(*input_checksums)
        })
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::{Extent, Redundancy, Sides};

    use super::*;

    #[test]
    fn a_sieve_must_have_had_the_keys_of_every_split() {
        let reconcile = |sum| {
            let extent = Extent { partitions: 1, splits: Sides { left: 1, right: 2 } };
            let mut ledger = Ledger::new(extent, Redundancy::ObjectStore);
            let used = SieveTotals::Used { sum, has_predicate: false };
            let found = [
                (Side::Left, 0, used),
                (Side::Right, 0, SieveTotals::Gave(3)),
                (Side::Right, 1, SieveTotals::Gave(4)),
            ];
            for (side, index, sieve) in found {
                let totals = SplitTotals { sieve: Some(sieve), ..SplitTotals::default() };
                ledger.record(SplitId { side, index }, totals).unwrap();
            }
            ledger.reconcile()
        };
        assert_eq!(reconcile(7), Ok(()));
        assert!(matches!(reconcile(3), Err(Rejection::Mismatch(Mismatch::Sieve(_)))));
    }
}
