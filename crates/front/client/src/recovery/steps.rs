//! Puts what a recovery has decided into steps, each of which leaves a catalog that is fit to serve. After a
//! partial recovery, the cluster serves clients all through the next.

use std::collections::BTreeSet;

use lazyjoin_manifest::default_site;
use lazyjoin_model::{Fact, JobId};
use lazyjoin_protocol::recovery::{RecoveryStatus, RecoveryStep, Restoration};

use super::inventory::Inventory;

const FACTS_PER_STEP: usize = 4096;
/// The workers that witness a step write a record of each.
const DROPS_PER_STEP: usize = 512;

#[derive(Default)]
pub(super) struct Changes {
    /// The versions that get their fallback names.
    pub renamed: BTreeSet<JobId>,
    pub facts: BTreeSet<Fact>,
    /// The dropped versions of which only a record is left.
    pub lost_drops: Vec<JobId>,
    /// Those that have a manifest, or are in the catalog.
    pub withdrawn: BTreeSet<JobId>,
    pub restores: Vec<Restoration>,
}

impl Changes {
    pub fn into_steps(
        self,
        status: &RecoveryStatus,
        inventory: &Inventory,
        is_complete: bool,
    ) -> Vec<RecoveryStep> {
        let Changes { renamed, facts, lost_drops, withdrawn, restores } = self;
        // These keep their names until their successors take them.
        let displaced = BTreeSet::from_iter(restores.iter().filter_map(|it| it.displaces));
        let (versions, known) = (&renamed - &displaced, status.renamed.clone());
        let mut steps = vec![RecoveryStep::SetAside { versions, known }];

        let facts = Vec::from_iter(facts.into_iter().chain(inventory.endings.facts()));
        steps.extend(facts.chunks(FACTS_PER_STEP).map(|it| RecoveryStep::Recall(it.to_vec())));
        let withdraw =
            |it: &[JobId]| RecoveryStep::Prepare { workers: Vec::new(), dropped: it.to_vec() };
        steps.extend(lost_drops.chunks(DROPS_PER_STEP).map(withdraw));
        let present = inventory.present().map(|worker| (worker.clone(), default_site(worker)));
        steps.push(RecoveryStep::Prepare {
            workers: inventory.workers_on_disks(status).chain(present).collect(),
            dropped: Vec::from_iter(&withdrawn - &displaced),
        });
        for restoration in restores {
            let ended = restoration.displaces.filter(|it| withdrawn.contains(it));
            steps.push(RecoveryStep::Restore(restoration));
            steps.extend(ended.map(|it| withdraw(&[it])));
        }
        steps.push(RecoveryStep::Finish { is_complete });
        steps
    }
}
