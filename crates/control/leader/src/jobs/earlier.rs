//! Has an earlier stage of a query run again if its result is lost.

use lazyjoin_catalog::{Job, StageCommand};
use lazyjoin_model::JobId;
use rand::Rng;

use super::patience::Patience;
use crate::cluster::views::{Decider, Observer};

/// After so many, the stage that lacks the files fails at its stall timeout, and names them.
const LOSSES_MAX: u32 = 8;

pub(super) fn remake_lost_results(cluster: &mut Decider) {
    let queries = cluster.catalog().jobs().submitted();
    let lost = queries.filter_map(|job| Some((job.id, lost_result(job, cluster.observer())?)));
    for (job, stage) in Vec::from_iter(lost) {
        let new_id = JobId(cluster.random.random());
        tracing::warn!(%job, stage, %new_id, "the result of a query's stage is lost, and is made again");
        cluster.log.conclude(job, StageCommand::LoseResult { job, stage, new_id });
    }
}

fn lost_result(job: &Job, cluster: Observer) -> Option<u32> {
    let earlier = job.earlier.as_ref().filter(|it| it.losses < LOSSES_MAX)?;
    let has_read_all =
        job.join.as_ref()?.ledger.uncovered().is_empty() || !job.stages.finished.is_empty();
    if has_read_all {
        return None;
    }
    let (tables, patience) = (cluster.catalog().tables(), Patience::of(job, cluster));
    let is_lost = |&(_, result): &(u32, JobId)| {
        let mut files = tables.table(result).expect("it is pinned").files.iter();
        files.any(|file| file.stats.rows > 0 && !patience.is_worth_waiting_for(file))
    };
    earlier.results().find(is_lost).map(|(stage, _)| stage)
}
