//! Runs a [`Leader`] for as long as this coordinator leads.
//!
//! One task owns the leader. Connections send it [`Call`]s, and find their channels closed when the
//! term ends.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use lazyjoin_catalog::Batch;
use lazyjoin_leader::{Action, Input, Leader, Mode, Settings, Ticket};
use lazyjoin_model::{Address, ClusterId, KeyInfo, Membership, Role, WitnessedPosition, WorkerId};
use lazyjoin_protocol::client::{Reply, Request};
use lazyjoin_protocol::session::{Event, Hello, HelloReply, Order, RetainedWork};
use lazyjoin_quorum::rules::{Epoch, renumbered};
use lazyjoin_quorum::{MemberState, ProposeError, Quorum};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{Node, Replica};

const CALLS_QUEUED_MAX: usize = 4096;
/// Workers hear nothing while calls are handled, and would take a long silence for a death.
const CALLS_AT_ONCE_MAX: usize = 128;
/// The session of a worker that is this far behind is closed. It is brought up to date when it
/// connects again.
const ORDERS_QUEUED_MAX: usize = 65_536;
/// How many joins are analyzed at once, each on a thread of its own. Dry runs have as many again,
/// so that readers cannot hold up a job.
const ANALYSES_MAX: usize = 2;
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The way for connections to reach the leader of the present term.
#[derive(Clone)]
pub(crate) struct Term {
    pub cluster: ClusterId,
    pub number: u64,
    /// Where the leader's clock begins.
    pub started_at: Instant,
    pub calls: mpsc::Sender<Call>,
}

/// A message from a connection to the task that owns the leader.
pub(crate) enum Call {
    /// Answered with a session, or with the reply that turns the worker away.
    Hello {
        hello: Hello,
        may_have_rival: bool,
        session: oneshot::Sender<Result<Session, HelloReply>>,
    },
    /// A worker's witnessed log position shows that this epoch of the quorum began on old disks.
    StaleFounding {
        epoch: u64,
    },
    /// A stable worker was refused, since it has this position in another cluster.
    Stray(Address, WitnessedPosition),
    RetainedWork(SessionId, RetainedWork),
    Events(SessionId, Vec<Event>),
    SessionEnded(SessionId),
    /// With the key of the client that sent it, if there is one.
    Request(Box<Request>, Option<KeyInfo>, oneshot::Sender<Reply>),
    /// A node is using this key.
    KeyInUse(KeyInfo),
    ChangeMembership(Membership, oneshot::Sender<Reply>),
}

/// Tells a worker's session from the one that it replaced, whose last messages must not count.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct SessionId {
    pub worker: WorkerId,
    number: u64,
}

/// The connection's end of a session.
pub(crate) struct Session {
    pub id: SessionId,
    pub orders: mpsc::Receiver<Order>,
    pub ended: CancellationToken,
    pub enrolment: Enrolment,
}

/// The commands with which the leader has welcomed a worker.
pub(crate) struct Enrolment {
    sequence: u64,
    logged: watch::Receiver<u64>,
}

impl Enrolment {
    /// Waits until the quorum's state has them. Returns `None` if the term ends first.
    pub async fn logged(&mut self) -> Option<()> {
        self.logged.wait_for(|&it| it >= self.sequence).await.ok().map(drop)
    }
}

/// The leader's end of a session. Dropping it closes the connection.
struct SessionHandle {
    id: SessionId,
    orders: mpsc::Sender<Order>,
    _end_on_drop: DropGuard,
}

/// Turns calls into the leader's inputs, and delivers its orders and replies.
struct Driver {
    leader: Leader,
    cluster: ClusterId,
    /// The coordinators when the term began. After a recovery, the catalog may not have them.
    first_membership: Membership,
    started_at: Instant,
    sessions: BTreeMap<WorkerId, SessionHandle>,
    replies: BTreeMap<Ticket, oneshot::Sender<Reply>>,
    /// The source of tickets and session numbers.
    calls_seen: u64,
    /// The quorum has applied this leader's commands up to this sequence.
    logged: watch::Sender<u64>,
}

pub(crate) async fn lead_whenever_elected(node: Node) {
    let mut state = node.quorum.member_state();
    loop {
        let now = state.borrow_and_update().clone();
        if let MemberState::Leading { cluster, term } = now {
            tracing::info!(%cluster, term, "this coordinator leads");
            tokio::select! {
                () = lead(&node, cluster, term) => {}
                _ = state.wait_for(|state| state.term() != Some(term)) => {}
            }
            node.term.send_replace(None);
            tracing::info!(term, "this coordinator no longer leads");
        } else if state.changed().await.is_err() {
            return;
        }
    }
}

/// Runs one term. It never returns, but is dropped when the term ends.
async fn lead(node: &Node, cluster: ClusterId, term: u64) {
    let (address, one_copy, is_hosted) = (node.address.clone(), node.one_copy, node.is_hosted);
    let (seed, began_at) = (rand::random(), SystemTime::now().into());
    let settings = Settings {
        address,
        cluster,
        one_copy,
        is_hosted,
        changed_keys_max: node.changed_keys_max,
        seed,
        began_at,
    };
    let mut driver = Driver {
        leader: Leader::new(settings, node.quorum.read(|replica| replica.0.clone())),
        cluster,
        first_membership: node.quorum.membership(),
        started_at: Instant::now(),
        sessions: BTreeMap::new(),
        replies: BTreeMap::new(),
        calls_seen: 0,
        logged: watch::Sender::new(0),
    };
    driver.leader.begin_in_epoch(Epoch::of_term(term).0);
    driver.leader.name_cluster(cluster);
    driver.leader.begin_in_protocol(lazyjoin_wire::PROTOCOL_VERSION);
    if node.quorum.read(|replica| replica.0.needs_recovery()) {
        tracing::warn!("the cluster serves nothing until `lazyjoin recover` has run to its end");
    }
    let (sender, mut calls) = mpsc::channel(CALLS_QUEUED_MAX);
    node.term.send_replace(Some(Term {
        cluster,
        number: term,
        started_at: driver.started_at,
        calls: sender,
    }));

    let runtime = node.quorum_runtime.handle();
    let (mut awaited, mut taken, mut tick_at) = (JoinSet::new(), Vec::new(), Instant::now());
    let (mut joins, mut dry_runs) = (JoinSet::new(), JoinSet::new());
    loop {
        driver.start_analyses(Mode::Start, &mut joins);
        driver.start_analyses(Mode::Forecast, &mut dry_runs);
        for action in driver.leader.take_actions() {
            match action {
                Action::Log(batch) => {
                    let logging = log(node.quorum.clone(), term, batch, driver.logged.clone());
                    drop(awaited.spawn_on(logging, runtime))
                }
                Action::Confirm => {
                    drop(awaited.spawn_on(confirm(node.quorum.clone(), term), runtime))
                }
                // A catalog that awaits recovery lacks the revocations of which workers have told.
                Action::Order(worker, Order::Revoked(logged)) => {
                    let all =
                        BTreeSet::from_iter(logged.iter().copied().chain(node.security.revoked()));
                    driver.send(worker, Order::Revoked(all.into_iter().collect()))
                }
                Action::Order(worker, order) => driver.send(worker, order),
                Action::EndSession(worker) => drop(driver.sessions.remove(&worker)),
                Action::Reply(ticket, reply) => driver.reply(ticket, *reply),
            }
        }
        tokio::select! {
            () = sleep_until(tick_at) => {
                driver.forget_departed_clients();
                driver.handle(Input::Tick);
                node.security.key().inspect(|key| driver.leader.register_key(key));
                if driver.leader.should_hand_over(node.quorum.searching_workers_max()) {
                    tracing::warn!("handing over to a coordinator that missing workers can reach");
                    node.quorum.transfer_leadership(term).await;
                }
                tick_at = Instant::now() + driver.leader.tick_interval();
            }
            Some(input) = awaited.join_next() => driver.handle(input.expect("a call on the quorum panicked")),
            Some(Ok(input)) = joins.join_next() => driver.handle(input),
            Some(Ok(input)) = dry_runs.join_next() => driver.handle(input),
            _ = calls.recv_many(&mut taken, CALLS_AT_ONCE_MAX) => {
                taken.drain(..).for_each(|call| driver.take(call));
            }
        }
    }
}

/// Proposes a batch until it is logged. A batch names its place in the sequence, so proposing it
/// twice does no harm.
///
/// It runs on the thread of Raft's heartbeats, where to copy or to free a million files would cost the term.
async fn log(
    quorum: Quorum<Replica>,
    term: u64,
    batch: Batch,
    logged: watch::Sender<u64>,
) -> Input {
    let batch = Arc::new(batch);
    loop {
        match quorum.propose(term, batch.clone()).await {
            Ok((is_in_effect, witnessed_position)) => {
                assert!(is_in_effect, "the leader's catalog has parted from the quorum's");
                logged.send_replace(batch.end());
                tokio::task::spawn_blocking(|| drop(batch));
                return Input::Logged(witnessed_position);
            }
            Err(error @ ProposeError::TooLarge { .. }) => panic!("batches are bounded: {error}"),
            Err(_) => sleep(RETRY_DELAY).await,
        }
    }
}

async fn confirm(quorum: Quorum<Replica>, term: u64) -> Input {
    while quorum.confirm(term).await.is_err() {
        sleep(RETRY_DELAY).await;
    }
    Input::Confirmed
}

impl Driver {
    fn handle(&mut self, input: Input) {
        self.leader.handle(self.started_at.elapsed(), input);
    }

    fn start_analyses(&mut self, mode: Mode, running: &mut JoinSet<Input>) {
        while running.len() < ANALYSES_MAX
            && let Some(analysis) = self.leader.next_analysis(mode)
        {
            running.spawn_blocking(|| Input::Analyzed(analysis.run().into()));
        }
    }

    fn take(&mut self, call: Call) {
        self.calls_seen += 1;
        let is_current =
            |id: SessionId| self.sessions.get(&id.worker).is_some_and(|handle| handle.id == id);
        match call {
            Call::Hello { hello, may_have_rival, session } => {
                drop(session.send(self.open_session(hello, may_have_rival)))
            }
            Call::StaleFounding { epoch } => self.leader.note_stale_founding(epoch),
            Call::Stray(worker, position) => self.leader.note_stray(worker, position),
            Call::RetainedWork(id, retained) if is_current(id) => {
                self.handle(Input::RetainedWork(id.worker, retained));
            }
            Call::Events(id, events) if is_current(id) => {
                events.into_iter().for_each(|event| self.handle(Input::Event(id.worker, event)));
            }
            Call::SessionEnded(id) if is_current(id) => self.hang_up(id.worker),
            Call::RetainedWork(..) | Call::Events(..) | Call::SessionEnded(_) => {}
            Call::KeyInUse(key) => self.leader.register_key(&key),
            // A dry run whose client left while it was queued is dropped. Any other request still
            // takes effect.
            Call::Request(request, _, reply)
                if reply.is_closed() && request.dry_run().is_some() => {}
            Call::Request(request, caller, reply) => {
                // Without TLS there are no keys, and every client may do what a node may.
                let role = caller.as_ref().map_or(Role::Node, |key| key.role);
                if let Some(Err(refusal)) = caller.map(|it| self.leader.check_caller(&it, &request))
                {
                    return drop(reply.send(Err(refusal)));
                }
                self.replies.insert(Ticket(self.calls_seen), reply);
                self.handle(Input::Request(Ticket(self.calls_seen), role, *request));
            }
            Call::ChangeMembership(membership, reply) => {
                self.replies.insert(Ticket(self.calls_seen), reply);
                self.handle(Input::ChangeMembership(Ticket(self.calls_seen), membership));
            }
        }
    }

    fn open_session(&mut self, hello: Hello, may_have_rival: bool) -> Result<Session, HelloReply> {
        if let Some(reply) = self.leader.turn_away(self.started_at.elapsed(), &hello) {
            return Err(reply);
        }
        if may_have_rival {
            self.leader.doubt_if_restarted(&hello);
        }
        self.renumber_membership(!hello.coordinators.is_empty());
        let worker = self.leader.welcome(self.started_at.elapsed(), hello);
        let (id, ended) = (SessionId { worker, number: self.calls_seen }, CancellationToken::new());
        let (sender, orders) = mpsc::channel(ORDERS_QUEUED_MAX);
        let handle = SessionHandle { id, orders: sender, _end_on_drop: ended.clone().drop_guard() };
        self.sessions.insert(worker, handle);
        let (sequence, logged) = (self.leader.catalog().sequence(), self.logged.subscribe());
        Ok(Session { id, orders, ended, enrolment: Enrolment { sequence, logged } })
    }

    /// Logs the present coordinators again if a recovery calls for that. Nobody awaits the reply.
    fn renumber_membership(&mut self, was_replaced: bool) {
        let (catalog, first) = (self.leader.catalog(), &self.first_membership);
        let present = catalog.membership().filter(|it| it.version > first.version).unwrap_or(first);
        let recovered_in = Epoch(catalog.recovery().epoch());
        if let Some(next) = renumbered(present, self.cluster, recovered_in, was_replaced) {
            self.handle(Input::ChangeMembership(Ticket(self.calls_seen), next));
        }
    }

    fn send(&mut self, worker: WorkerId, order: Order) {
        if self.sessions.get(&worker).is_some_and(|handle| handle.orders.try_send(order).is_err()) {
            self.hang_up(worker);
        }
    }

    fn hang_up(&mut self, worker: WorkerId) {
        self.sessions.remove(&worker);
        self.handle(Input::SessionEnded(worker));
    }

    fn forget_departed_clients(&mut self) {
        let departed = self.replies.extract_if(.., |_, client| client.is_closed());
        for (ticket, _) in Vec::from_iter(departed) {
            self.handle(Input::Abandoned(ticket));
        }
    }

    fn reply(&mut self, ticket: Ticket, reply: Reply) {
        if let Some(client) = self.replies.remove(&ticket) {
            // A client that has left will ask again.
            let _ = client.send(reply);
        }
    }
}
