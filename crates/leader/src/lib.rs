//! Every decision of the leading coordinator, for one term, as a pure state machine.
//!
//! Feed it [`Input`]s with the time, then carry out its [`Action`]s. The server does that with
//! sockets and a quorum, and the simulator with a virtual clock.
//!
//! Nothing here outlives the term. The next leader starts from the catalog, and from what the
//! workers say that they hold.
//!
//! # A join, from submit to commit
//!
//! 1. `requests` hands it to `submit`, which has `planning` look at its tables, and logs the plan.
//! 2. `active` starts it, once that entry is in the log and fewer than four other joins run.
//! 3. `sessions` brings the workers' events to `join`. That passes them to placement's schedule,
//!    and turns the schedule's steps into orders and entries of the ledger.
//! 4. `join::commit` has the holders confirm their copies, and logs the commit.
//! 5. `log` holds back the client's reply until nothing can undo that.
//! 6. `custody` looks after the table from then on.
//!
//! An `attach` or a `load` takes the place of steps 3 and 4. All work on one `cluster`.

mod active;
mod attach;
mod cluster;
mod custody;
mod departures;
mod forecast;
mod gathering;
mod join;
mod load;
mod log;
mod objects;
mod outbox;
mod overview;
mod planning;
mod repairs;
mod requests;
mod sessions;
mod status;
mod submit;
mod succession;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::{Batch, Catalog};
use lazyjoin_model::{Address, ClusterId, JobId, Mark, Seating, SegmentId, Timestamp, WorkerId};
use lazyjoin_protocol::client::{Reply, Request};
use lazyjoin_protocol::session::{Capacity, Event, Holdings, Order};

use crate::active::Active;
use crate::cluster::Cluster;
use crate::custody::Custody;
use crate::gathering::Gathering;
use crate::objects::Tidying;
use crate::requests::Poll;
use crate::submit::Submission;
use crate::succession::Succession;

/// How often the leader shows that it lives, and how often idle workers do.
const IDLE_PACE: Duration = Duration::from_millis(500);
const RATES_FORGOTTEN_AFTER: Duration = Duration::from_secs(30);

pub struct Leader {
    settings: Settings,
    cluster: Cluster,
    active: BTreeMap<JobId, Active>,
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
    /// When the pace was last announced, and what it was.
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

impl Leader {
    /// `catalog` must have every entry of earlier terms. Time counts from this call.
    pub fn new(settings: Settings, catalog: Catalog) -> Leader {
        Leader {
            active: BTreeMap::new(),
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
            cluster: Cluster::new(catalog, &settings),
            settings,
        }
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
        self.hang_up_on_the_down();
        self.announce_peers();
        self.set_pace();
        self.review_active();
        self.custody.review(&mut self.cluster);
        self.tidying.review(&mut self.cluster);
        self.review_departures();
        self.review_submissions();
        self.review_polls();
        self.cluster.log.flush();
    }

    fn set_pace(&mut self) {
        let Cluster { fleet, outbox, .. } = &mut self.cluster;
        let is_busy = !self.active.is_empty() || self.custody.is_repairing();
        if is_busy {
            self.busy_at = fleet.now();
        } else if fleet.now() - self.busy_at > RATES_FORGOTTEN_AFTER {
            fleet.forget_rates();
        }
        let pace = if is_busy { fleet.pace() } else { fleet.pace().max(IDLE_PACE) };
        let is_due = |(at, last)| last != pace || fleet.now() >= at + IDLE_PACE;
        // Each pace also shows how long the queue on a worker's inbound link is.
        if is_busy || self.paced.is_none_or(is_due) {
            self.paced = Some((fleet.now(), pace));
            outbox.broadcast(Order::Pace { every: pace, sent_at: fleet.now() });
        }
    }
}
