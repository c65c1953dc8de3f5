//! Adds up how many rows of each side found a partner, for the job's summary.
//!
//! The counts come only from accepted segments and logged totals. So a task that was repeated or
//! abandoned is never counted, and a new leader finds the same numbers. Nothing depends on them.

use lazyjoin_model::{JoinType, MatchCounts, Side, SieveTotals, SplitId};

use crate::Ledger;

impl Ledger {
    /// The exact counts for `side`, or `None` if the segments do not prove them.
    ///
    /// Exactly one segment owns each row. Its verdict that the row matched is always final. Its
    /// verdict that the row did not is final only if it saw every key of the other side, because
    /// the row might otherwise have a partner in another piece of a hot partition.
    pub fn match_counts(&self, side: Side, how: JoinType) -> Option<MatchCounts> {
        if self.uncovered.covers().next().is_some() {
            return None;
        }
        let (extent, mut matched, mut rows) = (self.extent, 0u64, 0u64);
        let segments = self.segments().map(|accepted| &accepted.segment);
        for segment in segments.filter(|segment| extent.owns(segment.cover, side)) {
            let keyed = extent.splits_keyed(segment.cover, side.other(), how);
            let saw_every_key = keyed.len() == extent.splits[side.other()];
            let count = segment.matched_rows[side]?;
            if !saw_every_key && count != segment.input_checksums[side].rows {
                return None;
            }
            matched = matched.checked_add(count)?;
        }
        for index in 0..extent.splits[side] {
            let totals = self.totals(SplitId { side, index })?;
            if let Some(SieveTotals::Used { has_predicate: true, .. }) = totals.sieve {
                return None;
            }
            rows = rows.checked_add(totals.shipped.rows)?.checked_add(totals.dropped_null_keys)?;
        }
        Some(MatchCounts { matched, unmatched: rows.checked_sub(matched)? })
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::{
        Cover, Extent, JobId, Redundancy, Roster, RowChecksum, SegmentId, Sides, Span, SplitTotals,
    };

    use super::*;
    use crate::{Entry, Segment};

    /// One partition, cut between the two left splits. Every split ships ten rows and drops one null
    /// key. The second piece owns the right rows, and finds a match for this many of them.
    fn cut_in_two(matched_right: Option<u64>) -> Ledger {
        let extent = Extent { partitions: 1, splits: Sides { left: 2, right: 1 } };
        let mut ledger = Ledger::new(extent, Redundancy::ObjectStore);
        let mut enter = |entry| ledger.enter(entry, &Roster::default()).unwrap();
        let shipped = RowChecksum { rows: 10, hash_sum: 0 };
        for (side, index) in [(Side::Left, 0), (Side::Left, 1), (Side::Right, 0)] {
            let totals = SplitTotals {
                shipped,
                dropped_rows: 5,
                dropped_null_keys: 1,
                stage: None,
                sieve: None,
            };
            enter(Entry::Totals(SplitId { side, index }, totals));
        }
        for (serial, left, right) in
            [(0, Span::new(0, 1), Some(9)), (1, Span::new(1, 3), matched_right)]
        {
            let splits = Sides { left, right: Span::new(0, 2) };
            let segment = Segment {
                id: SegmentId { job: JobId(0), serial },
                cover: Cover { partitions: Span::new(0, 1), splits },
                stats: Default::default(),
                input_checksums: Sides::from_fn(|_| shipped),
                matched_rows: Sides { left: Some(7), right },
                classes: Default::default(),
            };
            enter(Entry::Accept(segment, Vec::new()));
        }
        ledger
    }

    #[test]
    fn counts_are_given_only_when_the_owners_of_the_rows_prove_them() {
        let counts = |matched_right, side, how| {
            cut_in_two(matched_right).match_counts(side, how).map(|it| (it.matched, it.unmatched))
        };
        assert_eq!(counts(Some(4), Side::Left, JoinType::Inner), Some((14, 8)));
        assert_eq!(counts(Some(4), Side::Right, JoinType::Inner), None);
        assert_eq!(counts(Some(10), Side::Right, JoinType::Inner), Some((10, 1)));
        assert_eq!(counts(Some(4), Side::Right, JoinType::Full), Some((4, 7)));
        assert_eq!(counts(None, Side::Right, JoinType::Full), None);
    }
}
