//! What differs in the plan of a join that has further steps.

use std::collections::BTreeMap;

use lazyjoin_model::{JobId, JoinSpec, KeySample, Side, Sides, SpreadKeys};

use super::{Draft, LOCAL_HOT_SHARE_BYTES_MIN};

/// A key is spread if it has more rows than an average partition, and gets so many ways for each such
/// partition. A key that the samples have seen less often than this may just have been lucky.
const WAYS_PER_PARTITION: u64 = 2;
const SAMPLED_ROWS_MIN: u64 = 16;

#[derive(Default)]
pub(super) struct StepNeeds {
    pub lookups: Vec<JobId>,
    pub uncut: Sides<bool>,
    /// Whether all rows must meet in one task.
    pub is_one_task: bool,
    spreadable: Sides<bool>,
}

impl Draft<'_> {
    /// Call it first. `lookups` are the versions of the tables that the steps look rows up in.
    pub fn for_steps(&mut self, spec: &JoinSpec, lookups: Vec<JobId>) {
        let is_one_task = spec.steps.keeps_keys_whole && spec.on.is_empty();
        self.needs =
            StepNeeds { lookups, uncut: spec.uncut_sides(), is_one_task, ..StepNeeds::default() };
        for side in Side::BOTH.into_iter().filter(|&side| !spec.steps.reads(side)) {
            self.rule_out(side, &vec![true; self.tables[side].files.len()]);
        }
    }

    pub fn allow_spreading(&mut self, sides: Sides<bool>) {
        self.needs.spreadable = sides;
    }

    pub(super) fn may_spread(&self) -> bool {
        self.needs.spreadable[self.big_side()]
            && !self.needs.is_one_task
            && self.share_bytes() >= LOCAL_HOT_SHARE_BYTES_MIN
    }

    pub(super) fn spread_keys(&self, samples: &[KeySample], partitions: u32) -> Option<SpreadKeys> {
        let sampled_rows = samples.iter().map(|sample| sample.rows).sum::<u64>().max(1);
        let ways_for = |rows: u64| {
            let ways = (WAYS_PER_PARTITION * rows * u64::from(partitions)).div_ceil(sampled_rows);
            (ways > WAYS_PER_PARTITION && rows >= SAMPLED_ROWS_MIN)
                .then_some(ways.min(partitions.into()) as u32)
        };
        let mut seen = BTreeMap::new();
        for &(key, rows) in samples.iter().flat_map(|sample| &sample.repeated) {
            *seen.entry(key).or_default() += u64::from(rows);
        }
        let ways =
            Vec::from_iter(seen.into_iter().filter_map(|(key, rows)| Some((key, ways_for(rows)?))));
        let null_ways = ways_for(samples.iter().map(|sample| sample.null_rows).sum());
        let has_hot_key =
            !ways.is_empty() || (null_ways.is_some() && self.how.keeps_unmatched(self.big_side()));
        (self.may_spread() && has_hot_key)
            .then(|| SpreadKeys { side: self.big_side(), ways: ways.into() })
    }
}
