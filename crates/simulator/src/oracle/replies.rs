//! Whether what a client is told was true, in the quorum's log, at some time while it waited.

use std::time::Duration;

use lazyjoin_leader::Ticket;
use lazyjoin_model::{Failure, JobId, Outcome};
use lazyjoin_protocol::client::{JobState, JobStatus, Refusal, Reply, Request, Response};

use super::Promise;
use crate::stage::note;
use crate::world::World;

impl World {
    pub fn judge_reply(&mut self, ticket: Ticket, reply: &Reply) {
        let (request, sent_at) = &self.stage.facts.requests[ticket.0 as usize];
        let was = |table: &str, version| self.was_current(table, version, *sent_at);
        let is_true = match (request, reply) {
            (_, Ok(Response::Job(status))) => self.is_true_of_job(status, *sent_at),
            (Request::Table(name), Ok(Response::Table(table, _))) => was(name, Some(table.job)),
            (Request::Drop { table, version }, Ok(Response::Dropped)) => {
                self.quorum.catalog.tables().named(table).is_none_or(|it| it.table.job != *version)
            }
            (Request::Retire(worker, _) | Request::Retirement(worker), reply) => match reply {
                Ok(Response::Retirement(told)) => self.is_true_of_retirement(worker, told),
                Err(Refusal::Failed(Failure::CannotRetire { .. } | Failure::NoSuchWorker(_))) => {
                    true
                }
                _ => false,
            },
            (Request::Status, Ok(Response::Status(_))) => true,
            (_, Err(Refusal::Failed(Failure::NoSuchTable(table)))) => was(table, None),
            (Request::Submit(_), Err(Refusal::Failed(Failure::TableExists(table)))) => {
                self.stage.facts.versions.contains_key(table)
            }
            // A cancel can overtake its submit, but no other request can.
            (Request::Cancel(_), Err(Refusal::Failed(Failure::NoSuchJob(_)))) => true,
            _ => false,
        };
        if !is_true {
            let detail = format!("{request:?} was answered with {reply:?}");
            self.stage.violate(Promise::Final, detail);
        } else if let Ok(Response::Job(job)) = reply
            && matches!(job.state, JobState::Ended(_))
        {
            note!(self.stage, "client {ticket:?} is told that `{}` has ended", job.request.name);
        }
    }

    fn is_true_of_job(&self, status: &JobStatus, sent_at: Duration) -> bool {
        let name = &status.request.name;
        let Some((job, logged)) = self.quorum.catalog.jobs().named(name) else { return false };
        let ended = self.stage.facts.ended.get(name);
        job.id == status.id
            && match &status.state {
                JobState::Running(_) => ended.is_none_or(|&(at, _)| at >= sent_at),
                JobState::Ended(told) => {
                    logged == Some(told)
                        && ended.is_some_and(|&(_, at)| self.is_witnessed(told, at))
                }
            }
    }

    /// While nothing has failed, every worker is live, and so a majority must have the mark.
    fn is_witnessed(&self, outcome: &Outcome, index: u64) -> bool {
        let marks = self.hosts.iter().filter_map(|host| host.gear.disk.mark);
        let witnesses = marks.filter(|mark| mark.index >= index).count();
        matches!(outcome, Outcome::Failed(_))
            || self.stage.facts.has_seen_faults
            || witnesses > self.quorum.catalog.roster().iter().len() / 2
    }

    fn was_current(&self, table: &str, version: Option<JobId>, since: Duration) -> bool {
        let history = self.stage.facts.versions.get(table).map_or(&[][..], Vec::as_slice);
        let (before, after) = history.split_at(history.partition_point(|&(_, at)| at < since));
        before.last().and_then(|&(it, _)| it) == version
            || after.iter().any(|&(it, _)| it == version)
    }
}
