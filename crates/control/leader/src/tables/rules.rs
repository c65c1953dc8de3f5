//! How far apart the copies of a published table can be, on the workers that there are now.

use lazyjoin_catalog::{Catalog, Job, Version};
use lazyjoin_model::{Redundancy, WorkerId, WorkerState};

use crate::cluster::views::Observer;

const RULES: [Redundancy; 5] = {
    use Redundancy::*;
    [TwoRacks, TwoRacksOneMachine, TwoMachines, TwoWorkers, OneCopy]
};

/// The rules that the workers who stay, and are not down, could meet between them. The strongest
/// comes first.
pub(crate) struct Attainable(Vec<Redundancy>);

impl Attainable {
    pub fn now(cluster: Observer) -> Attainable {
        Attainable::without(None, cluster)
    }

    pub fn without(leaver: Option<WorkerId>, cluster: Observer) -> Attainable {
        let roster = cluster.catalog().roster();
        let staying = roster.staying().map(|(worker, _)| worker).filter(|&it| Some(it) != leaver);
        let there =
            Vec::from_iter(staying.filter(|&it| cluster.fleet.state(it) != WorkerState::Down));
        let is_met = |rule: &Redundancy| roster.spreads(*rule, there.iter().copied());
        Attainable(RULES.into_iter().filter(is_met).collect())
    }

    pub fn allows(&self, rule: Redundancy) -> bool {
        self.0.contains(&rule)
    }

    /// What is asked of a table with this rule: two machines if there are two, though it may have
    /// been made when there was one.
    pub fn demanded(&self, rule: Redundancy) -> Redundancy {
        if self.allows(rule.across_machines()) { rule.across_machines() } else { rule }
    }

    /// What a forced retirement settles for, when a table's own rule cannot be met.
    pub fn next_best(&self) -> Option<Redundancy> {
        self.0.iter().copied().find(|rule| !rule.is_across_racks())
    }
}

/// The weakest rule that meets both the job's own and the racks of the table whose files it keeps. Each commit
/// abandons the repairs of the version before, so beside frequent edits nothing else would restore those racks.
pub(crate) fn aim_of(job: &Job, catalog: &Catalog) -> Redundancy {
    let kept = catalog.kept_by(&job.request).and_then(Version::rule);
    match (job.redundancy, kept.is_some_and(Redundancy::is_across_racks)) {
        (Redundancy::TwoMachines, true) => Redundancy::TwoRacks,
        (Redundancy::TwoWorkers, true) => Redundancy::TwoRacksOneMachine,
        (rule, _) => rule,
    }
}

/// Every two of the holders, those first that are listed first.
pub(crate) fn earliest_pairs(holders: &[WorkerId]) -> impl Iterator<Item = [WorkerId; 2]> {
    (0..holders.len())
        .flat_map(move |late| (0..late).map(move |early| [holders[early], holders[late]]))
}
