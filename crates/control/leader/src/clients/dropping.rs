//! Answers a request to drop a version of a table. It may be a copy, or one of several.

use lazyjoin_catalog::TableCommand;
use lazyjoin_model::JobId;
use lazyjoin_protocol::client::{Refusal, Response};

use crate::cluster::views::Decider;
use crate::interface::{Action, Ticket};

pub fn answer(ticket: Ticket, table: String, version: JobId, token: u64, cluster: &mut Decider) {
    let catalog = cluster.catalog();
    let last = catalog.recovery().succession(version).pop().unwrap_or(version);
    if catalog.is_undropped(&table, last) {
        let made_by = catalog.jobs().ended(last).map(|it| &it.job.request);
        let ends_name = made_by.is_none_or(|it| it.listing_owner().is_none());
        if let Some(reason) = cluster.lack_of_workers() {
            let refusal = Action::Reply(ticket, Err(Refusal::NotReady(reason)).into());
            return cluster.outbox.push(refusal);
        }
        cluster.log.must_apply(TableCommand::Drop {
            table: table.clone(),
            version,
            token,
            ends_name,
        });
    }
    let drops = cluster.catalog().drops();
    let reply = match drops.token_of(last) {
        Some(first) if first == token => Ok(Response::Dropped),
        Some(_) => Ok(Response::DroppedByAnother),
        None => Err(Refusal::Unproven(format!(
            "the version of `{table}` that this command looked up is gone, and the cluster no \
             longer knows whether this command dropped it; see `lazyjoin tables`"
        ))),
    };
    match drops.is_confirmed_early(last) {
        true => cluster.log.when_logged(Action::Reply(ticket, reply.into())),
        false => cluster.log.reply(ticket, reply),
    }
}
