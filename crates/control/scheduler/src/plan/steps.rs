//! What differs in the plan of a join that has further steps.

use lazyjoin_model::{JobId, JoinSpec, Side, Sides};

use super::Draft;

#[derive(Default)]
pub(super) struct StepNeeds {
    pub lookups: Vec<JobId>,
    pub uncut: Sides<bool>,
    /// Whether all rows must meet in one task.
    pub is_one_task: bool,
}

impl Draft<'_> {
    /// Call it first. `lookups` are the versions of the tables that the steps look rows up in.
    pub fn for_steps(&mut self, spec: &JoinSpec, lookups: Vec<JobId>) {
        let is_one_task = spec.steps.keeps_keys_whole && spec.on.is_empty();
        self.needs = StepNeeds { lookups, uncut: spec.uncut_sides(), is_one_task };
        if spec.steps.has_one_table {
            self.rule_out(Side::Right, &vec![true; self.tables.right.files.len()]);
        }
    }
}
