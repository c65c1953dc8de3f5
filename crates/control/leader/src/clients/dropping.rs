//! Answers a request to drop a version of a table. It may be a copy, or one of several.

use lazyjoin_catalog::TableCommand;
use lazyjoin_model::JobId;
use lazyjoin_protocol::client::{Refusal, Response};

use crate::cluster::log::Log;
use crate::cluster::views::Decider;
use crate::interface::{Action, Ticket};

pub fn answer(ticket: Ticket, table: String, version: JobId, token: u64, cluster: &mut Decider) {
    if cluster.catalog().is_undropped(&table, version) {
        if let Some(reason) = cluster.lack_of_workers() {
            let refusal = Action::Reply(ticket, Err(Refusal::NotReady(reason)).into());
            return cluster.outbox.push(refusal);
        }
        fail_forestalled(&table, cluster.log);
        cluster.log.must_apply(TableCommand::Drop { table: table.clone(), version, token });
    }
    let drops = cluster.catalog().drops();
    let reply = match drops.token_of(version) {
        Some(first) if first == token => Ok(Response::Dropped),
        Some(_) => Ok(Response::DroppedByAnother),
        None => Err(Refusal::Unproven(format!(
            "the version of `{table}` that this command looked up is gone, and the cluster no \
             longer knows whether this command dropped it; see `lazyjoin tables`"
        ))),
    };
    match drops.is_confirmed_early(version) {
        true => cluster.log.when_logged(Action::Reply(ticket, reply.into())),
        false => cluster.log.reply(ticket, reply),
    }
}

/// Fails the joins that read an earlier version of `table` and would undo its present one. Once that is
/// dropped, nothing shows that they have missed a commit.
fn fail_forestalled(table: &str, log: &mut Log) {
    let catalog = log.catalog();
    let writers = catalog.jobs().submitted().filter(|job| job.request.into == table);
    let failures = writers.filter_map(|job| Some((job.id, catalog.check_own_input(job).err()?)));
    for (job, failure) in Vec::from_iter(failures) {
        log.fail(job, failure);
    }
}
