//! Simulated clients. Each runs its operations in order, and sends a request again until it is
//! answered.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::rc::Rc;
use std::time::Duration;

use lazyjoin_leader::{Input, Ticket};
use lazyjoin_model::{
    DataLoss, JobRequest, Location, Outcome, Role, SegmentId, TableFile, Work, WorkerId,
};
use lazyjoin_protocol::client::{
    JobState, JobStatus, Refusal, Reply, Request, Response, Retirement,
};
use rand::seq::SliceRandom;

use crate::data::{self, Content};
use crate::disk::File;
use crate::env::{Milestone, Trigger, trace};
use crate::host::{address, host_at};
use crate::nights::{self, Day};
use crate::oracle::{replies, retirements, shortages};
use crate::world::World;

const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Client {
    /// When the client begins.
    pub trigger: Trigger,
    pub operations: VecDeque<Operation>,
    /// The next request of the first operation, if that has begun.
    request: Option<Request>,
    /// The request that awaits a reply. It is sent again after [`REPLY_TIMEOUT`].
    sent: Option<Sent>,
    /// The files of a load, once they are uploaded.
    uploaded: Option<Vec<TableFile>>,
}

#[derive(Clone, Copy)]
struct Sent {
    ticket: Ticket,
    at: Duration,
}

#[derive(Clone)]
pub enum Operation {
    /// Submits the job, with the files to upload if it is a load, and follows it to its end. Unless
    /// the job commits, the client gives up its remaining operations.
    Run(JobRequest, Vec<Rc<Content>>),
    /// Submits the job, uploads its files if it has any, and dies.
    Abandon(JobRequest, Vec<Rc<Content>>),
    /// Looks up the job's table, as an `INSERT` does, and then runs the job for that version.
    Insert(JobRequest),
    Cancel(String),
    Read(String),
    Drop(String),
    /// Pauses for so long between looking the table up and dropping it.
    SlowDrop(String, Duration),
    Status,
    /// Asks for the worker on this host to retire, and polls until it has. If that takes too long,
    /// the client cancels the retirement.
    Retire(usize, DataLoss),
    /// Lets this day pass, and then runs its attach. The client goes on whatever comes of that.
    Night(Day),
    PassTime(Duration),
}

impl Client {
    pub fn new(trigger: Trigger, operations: impl IntoIterator<Item = Operation>) -> Client {
        let operations = operations.into_iter().collect();
        Client { trigger, operations, request: None, sent: None, uploaded: None }
    }

    pub fn requests_mut(&mut self) -> impl Iterator<Item = &mut JobRequest> {
        self.operations.iter_mut().filter_map(|operation| match operation {
            Operation::Run(request, _)
            | Operation::Abandon(request, _)
            | Operation::Insert(request) => Some(request),
            _ => None,
        })
    }

    pub fn is_done(&self) -> bool {
        self.operations.is_empty()
    }
}

impl Operation {
    fn first_request(&self, token: NonZeroU64) -> Request {
        match self {
            Operation::Run(request, _) | Operation::Abandon(request, _) => {
                Request::Submit(Box::new(JobRequest { token: Some(token), ..request.clone() }))
            }
            Operation::Insert(request) => Request::Table(request.into.clone()),
            Operation::Cancel(name) => Request::Cancel(name.clone()),
            Operation::Read(table) | Operation::Drop(table) | Operation::SlowDrop(table, _) => {
                Request::Table(table.clone())
            }
            Operation::Status => Request::Status,
            &Operation::Retire(host, losses) => Request::Retire(address(host), Some(losses)),
            Operation::Night(_) | Operation::PassTime(_) => unreachable!("it sends nothing itself"),
        }
    }
}

pub fn step(world: &mut World) {
    (0..world.clients.len()).for_each(|at| act_on_world(world, at));
    let env = &mut world.env;
    for (at, client) in world.clients.iter_mut().enumerate() {
        let is_waiting = client.sent.is_some_and(|sent| env.now < sent.at + REPLY_TIMEOUT);
        let Some(operation) = client.operations.front() else { continue };
        if is_waiting || !env.is_due(client.trigger) {
            continue;
        }
        let Some(term) = world.quorum.find(0, env) else { continue };
        // No two operations have the same token, and no random number is drawn for it.
        let token = NonZeroU64::MIN.saturating_add((at << 16 | client.operations.len()) as u64);
        let request = client.request.get_or_insert_with(|| operation.first_request(token)).clone();
        if matches!(&request, Request::Submit(it) if matches!(it.work, Work::Join(_))) {
            env.reach(Milestone::JoinSubmitted);
        }
        let ticket = env.history.record_request(request.clone(), env.now);
        env.reach(Milestone::RefreshSubmitted(env.history.refreshes.len()));
        if !matches!(request, Request::Job { .. } | Request::Retirement(_)) {
            trace!(env, "term {} <- client {ticket:?} {request:?}", term.number);
        }
        client.sent = Some(Sent { ticket, at: env.now });
        term.post(Input::Request(ticket, Role::Client, request), env);
    }
}

fn act_on_world(world: &mut World, at: usize) {
    let client = &mut world.clients[at];
    match client.operations.front().filter(|_| world.env.is_due(client.trigger)) {
        Some(&Operation::Night(day)) => {
            world.clients[at].operations[0] = Operation::Run(nights::begin(world, day), Vec::new())
        }
        Some(&Operation::PassTime(time)) => {
            client.operations.pop_front();
            // The next request goes to the leader that has the new time.
            client.trigger =
                Trigger { after: Milestone::Start, delay: world.env.now + REPLY_TIMEOUT };
            nights::pass_time(world, time);
        }
        _ => {}
    }
}

/// Has the oracle check a reply, and lets the client that waits for it choose its next request.
pub fn deliver_reply(world: &mut World, ticket: Ticket, reply: Reply) {
    replies::check_reply(world, ticket, &reply);
    let is_unconfirmed = matches!(reply, Err(Refusal::Unconfirmed(_)));
    if is_unconfirmed {
        world.env.count("path: a reply lacked its witnesses".into());
    }
    let is_asker = |client: &Client| client.sent.is_some_and(|sent| sent.ticket == ticket);
    let Some(at) = world.clients.iter().position(is_asker) else { return };
    // Such a cancel exits with 3. Every other request is sent again.
    let gives_up = |request| shortages::cannot_confirm_cancel(world, request);
    if is_unconfirmed && !world.clients[at].request.as_ref().is_some_and(gives_up) {
        return;
    }
    let next = match (world.clients[at].operations[0].clone(), reply) {
        (Operation::Run(_, files), Ok(Response::Job(job))) => follow(world, at, &job, &files),
        (Operation::Abandon(_, files), Ok(Response::Job(job))) => {
            world.env.history.abandoned.insert(job.id);
            upload(world, &job, &files);
            None
        }
        (_, Err(Refusal::Rereading)) => world.clients[at].request.clone(),
        (Operation::Insert(mut request), Ok(Response::Table(found, _))) => {
            request.input_versions.insert(request.into.clone(), found.job);
            world.env.history.batches.note_request(&request);
            let client = &mut world.clients[at];
            (client.operations[0], client.request, client.sent) =
                (Operation::Run(request, Vec::new()), None, None);
            return;
        }
        (Operation::SlowDrop(table, pause), Ok(Response::Table(found, _))) => {
            world.clients[at].trigger =
                Trigger { after: Milestone::Start, delay: world.env.now + pause };
            Some(Request::Drop { table, version: found.job, token: ticket.0 })
        }
        (Operation::Drop(table), Ok(Response::Table(found, _))) => {
            Some(Request::Drop { table, version: found.job, token: ticket.0 })
        }
        (
            Operation::Retire(host, _),
            Ok(Response::Retirement(Retirement::UnderWay { obstacle, .. })),
        ) => Some(
            match retirements::calls_off_retirement(world, &address(host), obstacle.is_some()) {
                true => Request::Retire(address(host), None),
                false => Request::Retirement(address(host)),
            },
        ),
        _ => None,
    };
    let client = &mut world.clients[at];
    if next.is_none() {
        client.operations.pop_front();
        client.uploaded = None;
    }
    (client.request, client.sent) = (next, None);
}

/// The next request of the client at index `at` about its job, or `None` if the job has ended.
fn follow(world: &mut World, at: usize, job: &JobStatus, files: &[Rc<Content>]) -> Option<Request> {
    let name = job.request.name.clone();
    match (&job.state, &job.request.work) {
        (JobState::Ended(outcome), _) if world.nights.day.is_some() => {
            if world.nights.end(matches!(outcome, Outcome::Committed(_))) {
                world.clients[at].operations.insert(1, Operation::Night(Day::Quiet));
            }
            None
        }
        (JobState::Ended(outcome), _) => {
            if !matches!(outcome, Outcome::Committed(_)) {
                world.clients[at].operations.clear();
            }
            None
        }
        (_, Work::Load { .. }) => {
            let uploaded = world.clients[at].uploaded.take();
            let Some(files) = uploaded.or_else(|| upload(world, job, files)) else {
                return Some(Request::Cancel(name));
            };
            world.clients[at].uploaded = Some(files.clone());
            Some(Request::Loaded { name, schema: data::schema(), files })
        }
        _ => Some(Request::Job { name, wait: POLL_WAIT }),
    }
}

/// Stores each file of a load on workers that meet the job's redundancy rule. Returns `None` if
/// too few workers can take files.
fn upload(world: &mut World, job: &JobStatus, files: &[Rc<Content>]) -> Option<Vec<TableFile>> {
    let roster = world.quorum.catalog.roster();
    let mut able: Vec<(WorkerId, usize)> =
        roster.iter().map(|(worker, member)| (worker, host_at(&member.address))).collect();
    able.retain(|&(_, host)| {
        let (hardware, process) = (&world.hosts[host].hardware, &world.hosts[host].process);
        process.as_ref().is_some_and(|process| !process.store.deleted_jobs.contains(&job.id))
            && !(hardware.condition.is_unreachable() || hardware.condition.is_disk_hung)
            && hardware.try_write(&mut world.env).is_ok()
    });
    let mut stored = Vec::new();
    for (content, serial) in files.iter().zip(0..) {
        able.shuffle(&mut world.env.random);
        let mut pairs = able.iter().flat_map(|&first| able.iter().map(move |&it| (first, it)));
        let (first, second) = pairs.find(|(a, b)| roster.spreads(job.redundancy, [a.0, b.0]))?;
        let segment = SegmentId { job: job.id, serial };
        world.env.history.record_written(segment, content.clone(), world.env.now);
        for (_, host) in [first, second] {
            world.hosts[host].hardware.disk.store.insert(segment, File::synced(content.clone()));
        }
        let (location, mut holders) = (Location::Store(segment), vec![first.0, second.0]);
        holders.dedup();
        stored.push(TableFile {
            location,
            stats: content.stats,
            partition_values: Default::default(),
            deletes: Vec::new(),
            holders,
        });
    }
    Some(stored)
}
