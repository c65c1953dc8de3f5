//! What one join knows of the racks and their uplinks. [`crate::uplinks`] and [`crate::twins`] act on it.

mod groups;

use std::time::Duration;

use lazyjoin_model::{JoinType, Plan};

use self::groups::Groups;
use crate::interface::View;

/// Whether, and how, one join is sparing the uplinks.
#[derive(Clone, Debug)]
pub(crate) struct RackPlacement {
    pub groups: Groups,
    /// Whether a task may take only some of the big table's splits without needing the keys of all.
    pub can_cut_big_side: bool,
    pub full_since: Option<Duration>,
    /// It stays set, since the measures themselves may leave the uplinks with room to spare.
    pub are_uplinks_scarce: bool,
    pub may_have_twins: bool,
    pub results: Results,
}

impl RackPlacement {
    pub fn new(plan: &Plan, how: JoinType, view: View) -> RackPlacement {
        let big_side = plan.estimates.big_side();
        RackPlacement {
            groups: Groups::new(plan, view),
            can_cut_big_side: !how.emits_alone(big_side.other()) && !plan.uncut[big_side],
            full_since: None,
            are_uplinks_scarce: false,
            may_have_twins: true,
            results: Results::default(),
        }
    }
}

/// What this join's segments have shown so far.
#[derive(Clone, Debug, Default)]
pub(crate) struct Results {
    pub block_bytes: f64,
    pub segment_bytes: f64,
    /// How many pairs of twins came out the same, and how many did not.
    pub alike: u64,
    pub unlike: u64,
}

impl Results {
    /// Twins that differ have sent their rows for nothing, so a join in which that is common stops
    /// making them. The first few are forgiven, since the largest partitions go first.
    pub fn are_twins_alike(&self) -> bool {
        self.unlike < 16 + self.alike / 4
    }

    /// A segment's size over that of its blocks. Until a task has ended they are taken to be equal.
    pub fn growth(&self) -> f64 {
        (self.segment_bytes + 1.0) / (self.block_bytes + 1.0)
    }
}
