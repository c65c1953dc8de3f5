//! Every decision of the leading coordinator, for one term, as a pure state machine.
//!
//! Feed it [`Input`]s with the time, then carry out its [`Action`]s. The server does that with
//! sockets and a quorum, and the simulator with a virtual clock.
//!
//! Nothing here outlives the term. The next leader starts from the catalog, and from what the
//! workers say that they hold.

mod attach;
mod commit;
mod custody;
mod departures;
mod forecast;
mod gathering;
mod history;
mod join;
mod load;
mod log;
mod marks;
mod objects;
mod outbox;
mod overview;
mod patience;
mod planning;
mod requests;
mod runs;
mod status;
mod submit;
mod succession;
mod summary;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::{Batch, Catalog, Command};
use lazyjoin_model::{
    Address, ClusterId, JobId, Mark, Member, Seating, SegmentId, Timestamp, Url, WorkerId,
};
use lazyjoin_placement::Fleet;
use lazyjoin_protocol::client::{Reply, Request, WorkerState};
use lazyjoin_protocol::session::{Answer, Capacity, Event, Hello, Holdings, Order};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::custody::Custody;
use crate::gathering::Gathering;
use crate::log::Log;
use crate::objects::Tidying;
use crate::outbox::{Outbox, Topic};
use crate::patience::Advances;
use crate::requests::Poll;
use crate::runs::Run;
use crate::submit::Submission;
use crate::succession::{Succession, coordinators};

/// How often the leader shows that it lives, and how often idle workers do.
const IDLE_PACE: Duration = Duration::from_millis(500);
/// Workers that are started together enrol within this of each other.
const ENROLMENT_GAP: Duration = Duration::from_millis(300);
const RATES_FORGOTTEN_AFTER: Duration = Duration::from_secs(30);

pub struct Leader {
    settings: Settings,
    cluster: Cluster,
    runs: BTreeMap<JobId, Run>,
    custody: Custody,
    tidying: Tidying,
    submissions: Vec<Submission>,
    polls: Vec<Poll>,
    succession: Succession,
    /// While a worker retires, the copies that others have confirmed in their present sessions.
    proofs: BTreeMap<WorkerId, BTreeSet<SegmentId>>,
    /// Workers that were welcomed, and have yet to say what they hold.
    greeted: BTreeMap<WorkerId, Capacity>,
    gathering: Gathering,
    /// Members of the roster that the workers in session do not know yet.
    newcomers: Vec<WorkerId>,
    enrolled_at: Option<Duration>,
    paced: Option<(Duration, Duration)>,
    busy_at: Duration,
}

#[derive(Clone, Debug)]
pub struct Settings {
    pub address: Address,
    pub cluster: ClusterId,
    /// Keep one copy of results, for a join in one process.
    pub one_copy: bool,
    /// The source of ids and hash seeds. It must differ from that of every other term.
    pub seed: u64,
    /// When the term began, by which the history of joins is dated.
    pub began_at: Timestamp,
}

/// Tells apart the requests that await a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

#[derive(Clone, Debug)]
pub enum Input {
    /// Due every [`Leader::tick_interval`].
    Tick,
    /// The first message of a session, after [`Leader::welcome`].
    Holdings(WorkerId, Holdings),
    Event(WorkerId, Event),
    SessionEnded(WorkerId),
    Request(Ticket, Request),
    /// Logs a seating unless the catalog has it, and replies once nothing can undo it.
    Reseat(Ticket, Seating),
    /// The batch of the last [`Action::Log`] is in the quorum's log.
    Logged(Mark),
    /// The last [`Action::Confirm`] succeeded.
    Confirmed,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Order(WorkerId, Order),
    EndSession(WorkerId),
    Reply(Ticket, Box<Reply>),
    /// Propose this until it is logged or the term ends. There is one at a time.
    Log(Batch),
    /// Check with a majority that the term has not ended. There is one at a time.
    Confirm,
}

/// What every part of the leader works on.
struct Cluster {
    log: Log,
    fleet: Fleet,
    outbox: Outbox,
    random: StdRng,
    /// The job that is next to publish into each table in S3.
    turns: BTreeMap<Url, JobId>,
    advances: Advances,
    began_at: Timestamp,
}

impl Leader {
    /// `catalog` must have every entry of earlier terms. Time counts from this call.
    pub fn new(settings: Settings, catalog: Catalog) -> Leader {
        let (random, began_at) = (StdRng::seed_from_u64(settings.seed), settings.began_at);
        Leader {
            settings,
            runs: BTreeMap::new(),
            custody: Custody::new(&catalog),
            tidying: Tidying::default(),
            submissions: Vec::new(),
            polls: Vec::new(),
            succession: Succession::default(),
            proofs: BTreeMap::new(),
            greeted: BTreeMap::new(),
            gathering: Gathering::new(catalog.roster().iter().map(|(worker, _)| worker).collect()),
            newcomers: Vec::new(),
            enrolled_at: None,
            paced: None,
            busy_at: Duration::ZERO,
            cluster: Cluster {
                log: Log::new(catalog),
                fleet: Fleet::default(),
                outbox: Outbox::default(),
                random,
                turns: BTreeMap::new(),
                advances: Advances::default(),
                began_at,
            },
        }
    }

    /// Begins a session, in place of any other with the worker at that address.
    pub fn welcome(&mut self, now: Duration, hello: Hello) -> WorkerId {
        self.cluster.fleet.set_now(now);
        let member =
            Member { address: hello.address, site: hello.site, incarnation: hello.incarnation };
        let roster = self.cluster.catalog().roster();
        let known = roster.find(&member.address);
        let worker = roster.id_for(&member.address);
        if roster.get(worker) != Some(&member) {
            tracing::info!(%worker, address = %member.address, "a worker has started");
            self.cluster.log.apply_surely(Command::Enrol(member));
        }
        if known.is_none() {
            self.enrolled_at = Some(now);
            self.newcomers.push(worker);
        }
        self.end_session(worker);
        self.greeted.insert(worker, hello.capacity);
        worker
    }

    pub fn handle(&mut self, now: Duration, input: Input) {
        self.cluster.fleet.set_now(now);
        match input {
            Input::Tick => self.tick(),
            Input::Holdings(worker, holdings) => self.begin_session(worker, holdings),
            Input::Event(worker, event) if self.cluster.outbox.is_in_session(worker) => {
                self.event(worker, event);
            }
            Input::Event(..) => {}
            Input::SessionEnded(worker) => self.end_session(worker),
            Input::Request(ticket, request) => self.request(ticket, request),
            Input::Reseat(ticket, seating) => self.reseat(ticket, seating),
            Input::Logged(mark) => self.cluster.log.logged(mark),
            Input::Confirmed => self.cluster.log.confirmed(&mut self.cluster.outbox),
        }
        self.follow_catalog();
    }

    /// What must now be done, in order. Calling it once after many inputs batches the log.
    pub fn take_actions(&mut self) -> Vec<Action> {
        let awaited = self.gathering.expected(self.cluster.fleet.now());
        let Cluster { log, fleet, outbox, .. } = &mut self.cluster;
        log.advance(fleet, awaited, outbox);
        outbox.take_actions()
    }

    pub fn tick_interval(&self) -> Duration {
        self.cluster.fleet.pace()
    }

    fn tick(&mut self) {
        self.cluster.fleet.tick();
        self.gathering.tick(self.cluster.fleet.now());
        for worker in self.cluster.outbox.sessions() {
            // It would otherwise be sent orders without end. If it wakes, it will call again.
            if self.cluster.fleet.state(worker) == WorkerState::Down {
                tracing::warn!(%worker, address = %self.cluster.address(worker), "a worker is down");
                self.end_session(worker);
                self.cluster.outbox.push(Action::EndSession(worker));
            }
        }
        self.announce_peers();
        self.set_pace();
        self.review_runs();
        self.custody.review(&mut self.cluster);
        self.tidying.review(&mut self.cluster);
        self.review_departures();
        self.review_submissions();
        self.review_polls();
        self.cluster.log.flush();
    }

    fn set_pace(&mut self) {
        let Cluster { fleet, outbox, .. } = &mut self.cluster;
        let is_busy = !self.runs.is_empty() || self.custody.is_repairing();
        if is_busy {
            self.busy_at = fleet.now();
        } else if fleet.now() - self.busy_at > RATES_FORGOTTEN_AFTER {
            fleet.forget_rates();
        }
        let pace = if is_busy { fleet.pace() } else { fleet.pace().max(IDLE_PACE) };
        if self.paced.is_none_or(|(at, last)| last != pace || fleet.now() >= at + IDLE_PACE) {
            self.paced = Some((fleet.now(), pace));
            outbox.broadcast(Order::Pace(pace));
        }
    }

    fn begin_session(&mut self, worker: WorkerId, holdings: Holdings) {
        let Some(capacity) = self.greeted.remove(&worker) else { return };
        self.announce_peers();
        let is_last = self.gathering.arrive(worker, self.cluster.fleet.now());
        let cluster = &mut self.cluster;
        cluster.fleet.connect(worker, capacity);
        cluster.fleet.set_retiring(worker, !cluster.catalog().roster().stays(worker));
        cluster.outbox.begin_session(worker);
        cluster.outbox.order(worker, Order::Pace(cluster.fleet.pace()));
        let everyone = cluster.catalog().roster().iter().map(|(member, _)| member);
        cluster.outbox.order(worker, peers(cluster.log.catalog(), everyone.collect()));
        if let Some(order) = cluster.catalog().seating().map(coordinators) {
            cluster.outbox.order(worker, order);
        }
        cluster.log.show_mark(worker, &mut cluster.outbox);
        self.custody.take_inventory(worker);
        self.adopt(worker, holdings);
        if is_last {
            self.review_runs();
        }
    }

    fn end_session(&mut self, worker: WorkerId) {
        self.greeted.remove(&worker);
        self.cluster.fleet.disconnect(worker);
        self.cluster.outbox.end_session(worker);
        self.custody.forget(worker);
        self.proofs.remove(&worker);
    }

    fn announce_peers(&mut self) {
        if !self.newcomers.is_empty() {
            let order = peers(self.cluster.catalog(), std::mem::take(&mut self.newcomers));
            self.cluster.outbox.broadcast(order);
        }
    }

    /// Whether workers are still arriving, so that a job begun now would overlook some.
    fn is_gathering(&self) -> bool {
        let now = self.cluster.fleet.now();
        let needed = if self.settings.one_copy { 1 } else { 2 };
        let is_short = !self.gathering.is_complete() || self.cluster.fleet.live().count() < needed;
        let is_growing = self.enrolled_at.is_some_and(|at| now < at + ENROLMENT_GAP);
        (is_short && !self.gathering.has_ended()) || (is_growing && !self.settings.one_copy)
    }

    fn event(&mut self, worker: WorkerId, event: Event) {
        let cluster = &mut self.cluster;
        cluster.fleet.note_outcome(worker, &event);
        match event {
            Event::Heartbeat(heartbeat) => {
                cluster.fleet.hear(worker, &heartbeat);
                self.custody.hear(worker, &heartbeat, cluster);
                for run in self.runs.values_mut() {
                    match run {
                        Run::Join(join) => join.hear(worker, &heartbeat, cluster),
                        Run::Load(load) => load.hear(worker, &heartbeat, cluster),
                        _ => {}
                    }
                }
            }
            Event::Job(job, event) => {
                if let Some(run) = self.runs.get_mut(&job).and_then(Run::as_join) {
                    run.handle(worker, event, cluster);
                }
            }
            Event::Copied(segment, result) => match self.runs.get_mut(&segment.job) {
                Some(Run::Join(join)) => join.copied(worker, segment, result, cluster),
                Some(Run::Load(load)) => load.copied(worker, segment, result, cluster),
                _ => self.custody.copied(worker, segment, result, cluster),
            },
            Event::Lost(segment) => self.lost(worker, segment),
            Event::Answer(number, answer) => {
                if let Some(topic) = cluster.outbox.answered(worker, number) {
                    self.answer(worker, topic, answer);
                }
            }
        }
    }

    fn lost(&mut self, worker: WorkerId, segment: SegmentId) {
        self.proofs.entry(worker).or_default().remove(&segment);
        // A request that was held up in the network can ask for an orphan that is rightly gone.
        if self.cluster.catalog().credits(worker, segment) {
            tracing::warn!(%worker, job = %segment.job, %segment, "a copy is missing or damaged");
        }
        match self.runs.get_mut(&segment.job) {
            Some(Run::Join(join)) => join.lost(worker, segment, &mut self.cluster),
            Some(Run::Load(load)) => load.lost(worker, &[segment]),
            _ => self.custody.lost(worker, segment, &mut self.cluster),
        }
    }

    fn answer(&mut self, worker: WorkerId, topic: Topic, answer: Answer) {
        let cluster = &mut self.cluster;
        match topic {
            Topic::Witness(sequence) => cluster.log.witnessed(worker, sequence, &answer),
            Topic::Keep => {}
            Topic::Tidy(job) => self.tidying.answer(worker, job, answer, cluster),
            Topic::Sample(ticket, surveyed) => self.sampled(ticket, surveyed, answer),
            Topic::Preview(ticket) => self.previewed(ticket, worker, answer),
            Topic::Proof(asked) => self.proved(worker, asked, answer),
            Topic::Sweep(job) => self.custody.swept(worker, job, answer, cluster),
            Topic::Inventory(credited) => {
                for segment in self.custody.inventory(worker, credited, answer, cluster) {
                    self.lost(worker, segment);
                }
            }
            Topic::Job(job, subject) => {
                if let Some(run) = self.runs.get_mut(&job) {
                    run.answer(worker, subject, answer, cluster);
                }
            }
        }
    }
}

impl Cluster {
    fn catalog(&self) -> &Catalog {
        self.log.catalog()
    }

    fn address(&self, worker: WorkerId) -> Address {
        self.catalog().roster()[worker].address.clone()
    }
}

fn peers(catalog: &Catalog, workers: Vec<WorkerId>) -> Order {
    Order::Peers(workers.into_iter().map(|id| (id, catalog.roster()[id].address.clone())).collect())
}
