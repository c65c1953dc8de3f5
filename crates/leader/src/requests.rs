//! Serves clients. A reply that tells of a table or an outcome waits until it cannot be undone.

use std::time::Duration;

use lazyjoin_catalog::{Command, Denial};
use lazyjoin_model::{Failure, JobId, JobRequest, JoinRequest, Plan, Redundancy, Sides, Work};
use lazyjoin_protocol::client::{Refusal, Reply, Request, Response};
use lazyjoin_rows::Shape;
use rand::Rng;

use crate::runs::Run;
use crate::{Action, GATHERING_MAX, Leader, Ticket};

const NAME_CHARS_MAX: usize = 200;
const POLL_WAIT_MAX: Duration = Duration::from_secs(10);
const LOADED_WAIT: Duration = Duration::from_secs(1);

/// Requests that are not answered yet, each with the time by which it must be.
#[derive(Default)]
pub(crate) struct Waiting {
    /// For the workers to have gathered.
    submits: Vec<(Duration, Ticket, JobRequest)>,
    /// For the named job to end.
    polls: Vec<(Duration, Ticket, String)>,
}

impl Leader {
    pub(crate) fn request(&mut self, ticket: Ticket, request: Request) {
        let now = self.cluster.fleet.now();
        let reply = match request {
            Request::Init => Ok(Response::Formed(self.settings.cluster)),
            Request::Status => {
                let reply = Box::new(Ok(Response::Status(self.status())));
                return self.cluster.log.when_confirmed(Action::Reply(ticket, reply));
            }
            Request::Tables => Ok(Response::Tables(self.table_statuses())),
            Request::Table(name) => match self.cluster.catalog().tables().named(&name) {
                Some(version) => Ok(Response::Table(version.table.clone(), self.worker_statuses())),
                None => Err(Failure::NoSuchTable(name).into()),
            },
            Request::Drop { table, version } => {
                self.cluster.log.apply_surely(Command::Drop { table, version });
                Ok(Response::Dropped)
            }
            Request::Submit(request) => {
                self.waiting.submits.push((now + GATHERING_MAX, ticket, request));
                return self.review_waiting();
            }
            Request::Job { name, wait } => {
                if let Some((Run::Load(load), cluster)) = self.run_named(&name) {
                    load.hear_client(cluster);
                }
                self.waiting.polls.push((now + wait.min(POLL_WAIT_MAX), ticket, name));
                return self.review_waiting();
            }
            Request::Cancel(name) => {
                if let Some((job, None)) = self.cluster.catalog().jobs().named(&name) {
                    self.cluster.fail(job.id, Failure::Cancelled);
                }
                self.job_reply(&name)
            }
            Request::Loaded { name, schema, files } => {
                if let Some((Run::Load(load), cluster)) = self.run_named(&name) {
                    load.uploaded(schema, files, cluster);
                }
                self.waiting.polls.push((now + LOADED_WAIT, ticket, name));
                return self.review_waiting();
            }
        };
        self.reply(ticket, reply);
    }

    pub(crate) fn review_waiting(&mut self) {
        let (now, is_gathering) = (self.cluster.fleet.now(), self.is_gathering());
        let submits = self.waiting.submits.extract_if(.., |(by, ..)| !is_gathering || *by <= now);
        for (_, ticket, request) in Vec::from_iter(submits) {
            let name = request.name.clone();
            let reply =
                self.submit(request).map_err(Refusal::from).and_then(|()| self.job_reply(&name));
            self.reply(ticket, reply);
        }

        let jobs = self.cluster.catalog().jobs();
        let is_running = |name: &str| matches!(jobs.named(name), Some((_, None)));
        let polls =
            self.waiting.polls.extract_if(.., |(by, _, name)| *by <= now || !is_running(name));
        for (_, ticket, name) in Vec::from_iter(polls) {
            self.reply(ticket, self.job_reply(&name));
        }
    }

    fn submit(&mut self, request: JobRequest) -> Result<(), Failure> {
        if let Some((known, _)) = self.cluster.catalog().jobs().named(&request.name) {
            let is_same =
                (&known.request.into, &known.request.work) == (&request.into, &request.work);
            return if is_same { Ok(()) } else { Err(Failure::JobNameTaken(request.name)) };
        }
        check_name(&request.name)?;
        check_name(&request.into)?;
        let plan = match &request.work {
            Work::Join(join) => Some(self.plan(join)?),
            Work::Attach { .. } | Work::Load => None,
        };
        let redundancy = match self.settings.one_copy {
            true => Redundancy::OneCopy,
            false => self.cluster.catalog().roster().redundancy(),
        };
        let (job, request) = (JobId(self.cluster.random.random()), Box::new(request));
        match self.cluster.log.apply(Command::Submit { job, request, redundancy, plan }) {
            Ok(()) => {
                let submitted = self.cluster.catalog().sequence();
                self.runs.insert(job, Run::Waiting { submitted });
                Ok(())
            }
            Err(Denial::Request(failure)) => Err(failure),
            Err(denial) => unreachable!("a submit is denied only for the request: {denial}"),
        }
    }

    fn plan(&mut self, join: &JoinRequest) -> Result<Plan, Failure> {
        let seed = self.cluster.random.random();
        let tables = Sides::try_from_fn(|side| {
            let version = self.cluster.catalog().tables().named(&join.tables[side]);
            version
                .map(|it| &it.table)
                .ok_or_else(|| Failure::NoSuchTable(join.tables[side].clone()))
        })?;
        let shape = Shape::new(&tables.map(|table| table.schema.clone()), &join.spec)
            .map_err(|error| Failure::BadJoin(error.to_string()))?;
        Ok(lazyjoin_placement::plan(tables, shape.result_schema(), seed, &self.cluster.fleet))
    }

    fn run_named(&mut self, name: &str) -> Option<(&mut Run, &mut crate::Cluster)> {
        let job = self.cluster.catalog().jobs().named(name)?.0.id;
        Some((self.runs.get_mut(&job)?, &mut self.cluster))
    }

    fn job_reply(&self, name: &str) -> Reply {
        let named = self.cluster.catalog().jobs().named(name);
        let (job, outcome) = named.ok_or_else(|| Failure::NoSuchJob(name.into()))?;
        Ok(Response::Job(Box::new(self.job_status(job, outcome))))
    }

    fn reply(&mut self, ticket: Ticket, reply: Reply) {
        self.cluster.log.when_safe(Action::Reply(ticket, Box::new(reply)));
    }
}

fn check_name(name: &str) -> Result<(), Failure> {
    let is_odd = |c: char| c.is_whitespace() || c.is_control() || c == '/';
    match (1..=NAME_CHARS_MAX).contains(&name.chars().count()) && !name.contains(is_odd) {
        true => Ok(()),
        false => Err(Failure::BadName(name.chars().take(NAME_CHARS_MAX + 1).collect())),
    }
}
