//! Clients. Each runs its operations in order, and sends a request again until it is answered.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use lazyjoin_leader::{Input, Ticket};
use lazyjoin_model::{JobRequest, Location, Losses, Outcome, SegmentId, TableFile, Work, WorkerId};
use lazyjoin_protocol::client::{JobState, JobStatus, Reply, Request, Response, Retirement};
use rand::seq::SliceRandom;

use crate::data::{self, Content};
use crate::disk::File;
use crate::host::{address, host_at};
use crate::stage::{Cue, Moment, note};
use crate::world::World;

const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_WAIT: Duration = Duration::from_secs(1);

pub struct Client {
    pub cue: Cue,
    operations: VecDeque<Operation>,
    /// The next request of the first operation, if that has begun.
    request: Option<Request>,
    /// The ticket of the last sending, and its time.
    sent: Option<(Ticket, Duration)>,
    /// The files of a load, once they are uploaded.
    uploaded: Option<Vec<TableFile>>,
}

#[derive(Clone)]
pub enum Operation {
    /// Follows the job to its end. The client gives up its other operations unless the job commits.
    Run(JobRequest, Vec<Rc<Content>>),
    /// Submits the job, uploads its files if it has any, and dies.
    Abandon(JobRequest, Vec<Rc<Content>>),
    Cancel(String),
    Read(String),
    Drop(String),
    Status,
    /// Waits for the worker on this host to retire, or calls that off in the end.
    Retire(usize, Losses),
}

impl Client {
    pub fn new(cue: Cue, operations: impl IntoIterator<Item = Operation>) -> Client {
        let operations = operations.into_iter().collect();
        Client { cue, operations, request: None, sent: None, uploaded: None }
    }

    pub fn is_done(&self) -> bool {
        self.operations.is_empty()
    }
}

impl Operation {
    fn first_request(&self) -> Request {
        match self {
            Operation::Run(request, _) | Operation::Abandon(request, _) => {
                Request::Submit(Box::new(request.clone()))
            }
            Operation::Cancel(name) => Request::Cancel(name.clone()),
            Operation::Read(table) | Operation::Drop(table) => Request::Table(table.clone()),
            Operation::Status => Request::Status,
            &Operation::Retire(host, losses) => Request::Retire(address(host), Some(losses)),
        }
    }
}

impl World {
    pub fn step_clients(&mut self) {
        let stage = &mut self.stage;
        for client in &mut self.clients {
            let is_waiting = client.sent.is_some_and(|(_, at)| stage.now < at + REPLY_TIMEOUT);
            let Some(operation) = client.operations.front() else { continue };
            if is_waiting || !stage.is_due(client.cue) {
                continue;
            }
            let Some(term) = self.quorum.find(0, stage) else { continue };
            let request = client.request.get_or_insert_with(|| operation.first_request()).clone();
            if matches!(&request, Request::Submit(it) if matches!(it.work, Work::Join(_))) {
                stage.reach(Moment::JoinSubmitted);
            }
            let ticket = stage.facts.note_request(request.clone(), stage.now);
            if !matches!(request, Request::Job { .. } | Request::Retirement(_)) {
                note!(stage, "term {} <- client {ticket:?} {request:?}", term.number);
            }
            client.sent = Some((ticket, stage.now));
            term.post(Input::Request(ticket, request), stage);
        }
    }

    pub fn deliver_reply(&mut self, ticket: Ticket, reply: Reply) {
        self.judge_reply(ticket, &reply);
        let is_asker = |client: &Client| client.sent.is_some_and(|(sent, _)| sent == ticket);
        let Some(at) = self.clients.iter().position(is_asker) else { return };
        let next = match (self.clients[at].operations[0].clone(), reply) {
            (Operation::Run(_, files), Ok(Response::Job(job))) => self.follow(at, &job, &files),
            (Operation::Abandon(_, files), Ok(Response::Job(job))) => {
                self.stage.facts.abandoned.insert(job.id);
                self.upload(&job, &files);
                None
            }
            (Operation::Drop(table), Ok(Response::Table(found, _))) => {
                Some(Request::Drop { table, version: found.job })
            }
            (
                Operation::Retire(host, _),
                Ok(Response::Retirement(Retirement::UnderWay { obstacle, .. })),
            ) => Some(match self.calls_off_retirement(&address(host), obstacle.is_some()) {
                true => Request::Retire(address(host), None),
                false => Request::Retirement(address(host)),
            }),
            _ => None,
        };
        let client = &mut self.clients[at];
        if next.is_none() {
            client.operations.pop_front();
            client.uploaded = None;
        }
        (client.request, client.sent) = (next, None);
    }

    fn follow(&mut self, at: usize, job: &JobStatus, files: &[Rc<Content>]) -> Option<Request> {
        let name = job.request.name.clone();
        match (&job.state, &job.request.work) {
            (JobState::Ended(outcome), _) => {
                if !matches!(outcome, Outcome::Committed(_)) {
                    self.clients[at].operations.clear();
                }
                None
            }
            (_, Work::Load) => {
                let uploaded = self.clients[at].uploaded.take();
                let Some(files) = uploaded.or_else(|| self.upload(job, files)) else {
                    return Some(Request::Cancel(name));
                };
                self.clients[at].uploaded = Some(files.clone());
                Some(Request::Loaded { name, schema: data::schema(), files })
            }
            _ => Some(Request::Job { name, wait: POLL_WAIT }),
        }
    }

    /// Puts each file on as many machines as its job asks, if so many will take it.
    fn upload(&mut self, job: &JobStatus, files: &[Rc<Content>]) -> Option<Vec<TableFile>> {
        let roster = self.quorum.catalog.roster();
        let mut able: Vec<(WorkerId, usize)> =
            roster.iter().map(|(worker, member)| (worker, host_at(&member.address))).collect();
        able.retain(|&(_, host)| {
            let (gear, process) = (&self.hosts[host].gear, &self.hosts[host].process);
            process.as_ref().is_some_and(|process| !process.deleted_jobs.contains(&job.id))
                && !(gear.ailments.is_off_the_air() || gear.ailments.is_disk_hung)
                && gear.try_write(&mut self.stage).is_ok()
        });
        let mut stored = Vec::new();
        for (content, serial) in files.iter().zip(0..) {
            able.shuffle(&mut self.stage.random);
            let first = *able.first()?;
            let second = *able.iter().find(|it| roster.spreads(job.redundancy, [first.0, it.0]))?;
            let segment = SegmentId { job: job.id, serial };
            self.stage.facts.note_written(segment, content.clone(), self.stage.now);
            for (_, host) in [first, second] {
                self.hosts[host].gear.disk.store.insert(segment, File::synced(content.clone()));
            }
            let (location, mut holders) = (Location::Store(segment), vec![first.0, second.0]);
            holders.dedup();
            stored.push(TableFile {
                location,
                facts: content.facts,
                labels: Default::default(),
                holders,
            });
        }
        Some(stored)
    }
}
