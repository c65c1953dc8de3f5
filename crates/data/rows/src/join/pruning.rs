//! Drops what the result does not need of the probe side as soon as that has been looked up. Its memory is
//! then used again while it is still in the processor's cache, and more of a partition fits at once.

use lazyjoin_model::{JoinType, Side};

use super::build_keys::NO_MATCH;
use crate::ResolvedJoin;
use crate::column::Batch;
use crate::resolved::ResultLeaf;
use crate::simd::{for_each_where, gather};

/// The default drops nothing.
#[derive(Default)]
pub struct Pruning {
    drops_unmatched: bool,
    /// Key columns that are needed only for the look-up.
    spent_keys: Vec<usize>,
}

impl Pruning {
    /// `emits_alone` says whether the side's stand-alone rows are emitted.
    pub fn of(resolved: &ResolvedJoin, side: Side, emits_alone: bool) -> Pruning {
        // A pair has the build side's keys.
        let is_in_pairs = |key: usize| {
            resolved.result_leaves().iter().any(|leaf| match *leaf {
                ResultLeaf::Key(_) | ResultLeaf::Class => false,
                ResultLeaf::Payload(own, at) => (own, at) == (side, key),
                ResultLeaf::Coalesced(at) => at[side] == key,
            })
        };
        let is_spent = |&key: &usize| !emits_alone && !is_in_pairs(key);
        Pruning {
            drops_unmatched: !emits_alone || resolved.how() == JoinType::Semi,
            spent_keys: (0..resolved.keys()).filter(is_spent).collect(),
        }
    }

    /// Removes the rows from `start` on that have no match, and their `groups`, if they are most of them.
    pub fn drop_rows(&self, batch: &mut Batch, groups: &mut Vec<u32>, start: usize) {
        let own = &groups[start..];
        let unmatched: u32 = own.iter().map(|&group| u32::from(group == NO_MATCH)).sum();
        if self.drops_unmatched && 2 * unmatched as usize > own.len() {
            let mut rows = Vec::new();
            for_each_where(own, |group| group != NO_MATCH, |row| rows.push(row as u32));
            batch.columns.iter_mut().for_each(|column| column.keep_from(start, &rows));
            let own = gather(own, &rows);
            groups.truncate(start);
            groups.extend_from_slice(&own);
        }
    }

    /// For the block that began at `start`, once it is decoded. Until then the decoder may reuse any string.
    pub fn drop_keys(&self, batch: &mut Batch, start: usize) {
        self.spent_keys.iter().for_each(|&key| batch.columns[key].values.blank_from(start));
    }
}
