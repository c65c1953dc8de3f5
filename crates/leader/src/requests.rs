//! Serves clients. A reply that tells of a table or an outcome waits until it cannot be undone.

use std::time::Duration;

use lazyjoin_catalog::Command;
use lazyjoin_model::Failure;
use lazyjoin_protocol::client::{Reply, Request, Response};

use crate::active::Active;
use crate::submit::Aim;
use crate::{Action, Cluster, Leader, Ticket};

const POLL_WAIT_MAX: Duration = Duration::from_secs(10);
const LOADED_WAIT: Duration = Duration::from_secs(1);

/// A request that waits for the named job to end.
pub(crate) struct Poll {
    ticket: Ticket,
    name: String,
    until: Duration,
}

impl Leader {
    pub(crate) fn request(&mut self, ticket: Ticket, request: Request) {
        let reply = match request {
            Request::Status => {
                let reply = Box::new(Ok(Response::Status(self.status())));
                return self.cluster.log.when_confirmed(Action::Reply(ticket, reply));
            }
            Request::Overview(name) => match self.overview(name) {
                Ok(overview) => Ok(Response::Overview(overview.into())),
                Err(failure) => Err(failure.into()),
            },
            Request::Tables => Ok(Response::Tables(self.table_statuses())),
            Request::Table(name) => match self.cluster.catalog().tables().named(&name) {
                Some(version) => Ok(Response::Table(version.table.clone(), self.worker_statuses())),
                None => Err(Failure::NoSuchTable(name).into()),
            },
            Request::Drop { table, version } => {
                if self.cluster.catalog().tables().named(&table).is_some() {
                    self.cluster.log.apply_surely(Command::Drop { table, version });
                }
                Ok(Response::Dropped)
            }
            Request::Submit(request) => return self.submit(ticket, *request, Aim::Start),
            Request::Forecast(request) => return self.submit(ticket, *request, Aim::Forecast),
            Request::Job { name, wait } => {
                if let Some((Active::Load(load), cluster)) = self.run_named(&name) {
                    load.hear_client(cluster);
                }
                return self.poll(ticket, name, wait.min(POLL_WAIT_MAX));
            }
            Request::Retire(address, losses) => self.set_retiring(&address, losses),
            Request::Retirement(address) => self.retirement(&address),
            Request::Init | Request::ReplaceCoordinator { .. } => {
                unreachable!("the coordinator takes these to the quorum")
            }
            Request::Cancel(name) => {
                if let Some((job, None)) = self.cluster.catalog().jobs().named(&name) {
                    self.cluster.fail(job.id, Failure::Cancelled);
                }
                self.job_reply(&name)
            }
            Request::Loaded { name, schema, files } => {
                if let Some((Active::Load(load), cluster)) = self.run_named(&name) {
                    load.uploaded(schema, files, cluster);
                }
                return self.poll(ticket, name, LOADED_WAIT);
            }
        };
        self.reply(ticket, reply);
    }

    fn poll(&mut self, ticket: Ticket, name: String, wait: Duration) {
        self.polls.push(Poll { ticket, name, until: self.cluster.fleet.now() + wait });
        self.review_polls();
    }

    pub(crate) fn review_polls(&mut self) {
        let now = self.cluster.fleet.now();
        let jobs = self.cluster.catalog().jobs();
        let is_running = |name: &str| matches!(jobs.named(name), Some((_, None)));
        let polls = self.polls.extract_if(.., |it| it.until <= now || !is_running(&it.name));
        for Poll { ticket, name, .. } in Vec::from_iter(polls) {
            self.reply(ticket, self.job_reply(&name));
        }
    }

    fn run_named(&mut self, name: &str) -> Option<(&mut Active, &mut Cluster)> {
        let job = self.cluster.catalog().jobs().named(name)?.0.id;
        Some((self.active.get_mut(&job)?, &mut self.cluster))
    }

    pub(crate) fn job_reply(&self, name: &str) -> Reply {
        let named = self.cluster.catalog().jobs().named(name);
        let (job, outcome) = named.ok_or_else(|| Failure::NoSuchJob(name.into()))?;
        Ok(Response::Job(Box::new(self.job_status(job, outcome))))
    }

    pub(crate) fn reply(&mut self, ticket: Ticket, reply: Reply) {
        self.cluster.log.when_safe(Action::Reply(ticket, Box::new(reply)));
    }
}
