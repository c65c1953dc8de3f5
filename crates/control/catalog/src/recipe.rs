//! What is kept of a join so that it can be [cut in the same places](lazyjoin_model::Cuts) again.

use std::collections::BTreeSet;

use lazyjoin_model::{Checksum, Cuts, EarlierCuts, Failure, JobId, JoinSpec, Plan, Sides, Work};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Job};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Recipe {
    spec: JoinSpec,
    input_digests: Sides<Checksum>,
    /// Its `earlier_cuts` are the join's own.
    plan: Plan,
    #[serde(default)]
    lookup_digests: Vec<Checksum>,
}

impl Recipe {
    /// For a join that is about to commit, if it has asked for one.
    pub(crate) fn of(job: &Job) -> Option<Recipe> {
        let (Work::Join(request), Cuts::Kept) = (&job.request.work, job.request.cuts) else {
            return None;
        };
        let join = job.join.as_ref()?;
        let earlier_cuts = EarlierCuts::new(join.ledger.segments().map(|it| it.segment.cover));
        let plan = Plan { earlier_cuts, ..Plan::clone(&join.plan) };
        let (input_digests, lookup_digests) = (job.input_digests?, job.other_digests.clone());
        Some(Recipe { spec: request.spec.clone(), input_digests, plan, lookup_digests })
    }
}

impl Catalog {
    /// The plan that made `version`, in place of a `fresh` one for the same join of the same files.
    pub fn repeat_plan(
        &self,
        version: JobId,
        spec: &JoinSpec,
        fresh: &Plan,
    ) -> Result<Plan, Failure> {
        let digest = |&input: &JobId| self.tables.version(input).map(|it| it.table.digest());
        let files =
            |plan: &Plan| plan.splits.map(|all| BTreeSet::from_iter(all.iter().map(|it| it.file)));
        let fits = |it: &&Recipe| {
            it.spec == *spec
                && it.input_digests.map(|&it| Some(it)) == fresh.inputs.map(digest)
                && it.lookup_digests.iter().copied().map(Some).eq(fresh.lookups.iter().map(digest))
                && files(&it.plan) == files(fresh)
        };
        let recipe = self.tables.version(version).and_then(|it| it.recipe.as_deref());
        let recipe = recipe.filter(fits).ok_or_else(|| {
            Failure::BadRequest(format!(
                "--cut-like {version}: no table has that version from the same join of the same files with --keep-cuts"
            ))
        })?;
        Ok(Plan { inputs: fresh.inputs, lookups: fresh.lookups.clone(), ..recipe.plan.clone() })
    }
}
