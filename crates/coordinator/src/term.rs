//! Runs a [`Leader`] for as long as this coordinator leads.
//!
//! One task owns the leader. Connections send it [`Call`]s, and find their channels closed when the
//! term ends.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use lazyjoin_catalog::Batch;
use lazyjoin_leader::{Action, Input, Leader, Settings, Ticket};
use lazyjoin_model::{ClusterId, Seating, WorkerId};
use lazyjoin_protocol::client::{Reply, Request};
use lazyjoin_protocol::session::{Event, Hello, Holdings, Order};
use lazyjoin_quorum::{ProposeError, Quorum, Standing};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{Node, Replica};

const CALLS_QUEUED_MAX: usize = 4096;
/// Workers hear nothing while calls are handled, and would take a long silence for a death.
const CALLS_AT_ONCE_MAX: usize = 128;
/// A worker this far behind is hung up on. It is brought up to date when it calls again.
const ORDERS_QUEUED_MAX: usize = 65_536;
const RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub(crate) struct Term {
    pub cluster: ClusterId,
    pub number: u64,
    pub calls: mpsc::Sender<Call>,
}

pub(crate) enum Call {
    /// Answered with no session if the worker has been retired.
    Hello(Hello, oneshot::Sender<Option<Session>>),
    Holdings(SessionId, Holdings),
    Events(SessionId, Vec<Event>),
    Goodbye(SessionId),
    Request(Box<Request>, oneshot::Sender<Reply>),
    Reseat(Seating, oneshot::Sender<Reply>),
}

/// Tells a worker's session from the one that it replaced, whose last messages must not count.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct SessionId {
    pub worker: WorkerId,
    number: u64,
}

pub(crate) struct Session {
    pub id: SessionId,
    pub orders: mpsc::Receiver<Order>,
    pub ended: CancellationToken,
}

struct Line {
    id: SessionId,
    orders: mpsc::Sender<Order>,
    _end_on_drop: DropGuard,
}

struct Shell {
    leader: Leader,
    started_at: Instant,
    lines: BTreeMap<WorkerId, Line>,
    replies: BTreeMap<Ticket, oneshot::Sender<Reply>>,
    calls_seen: u64,
}

pub(crate) async fn lead_whenever_elected(node: Node) {
    let mut standing = node.quorum.standing();
    loop {
        let now = standing.borrow_and_update().clone();
        if let Standing::Leading { cluster, term } = now {
            tracing::info!(%cluster, term, "this coordinator leads");
            tokio::select! {
                () = lead(&node, cluster, term) => {}
                _ = standing.wait_for(|standing| standing.term() != Some(term)) => {}
            }
            node.term.send_replace(None);
            tracing::info!(term, "this coordinator no longer leads");
        } else if standing.changed().await.is_err() {
            return;
        }
    }
}

async fn lead(node: &Node, cluster: ClusterId, term: u64) {
    let (address, one_copy) = (node.address.clone(), node.one_copy);
    let (seed, began_at) = (rand::random(), SystemTime::now().into());
    let settings = Settings { address, cluster, one_copy, seed, began_at };
    let mut shell = Shell {
        leader: Leader::new(settings, node.quorum.read(|replica| replica.0.clone())),
        started_at: Instant::now(),
        lines: BTreeMap::new(),
        replies: BTreeMap::new(),
        calls_seen: 0,
    };
    let (sender, mut calls) = mpsc::channel(CALLS_QUEUED_MAX);
    node.term.send_replace(Some(Term { cluster, number: term, calls: sender }));

    let lane = node.quorum_lane.handle();
    let (mut awaited, mut taken, mut tick_at) = (JoinSet::new(), Vec::new(), Instant::now());
    loop {
        for action in shell.leader.take_actions() {
            match action {
                Action::Log(batch) => {
                    drop(awaited.spawn_on(log(node.quorum.clone(), term, batch), lane))
                }
                Action::Confirm => drop(awaited.spawn_on(confirm(node.quorum.clone(), term), lane)),
                Action::Order(worker, order) => shell.send(worker, order),
                Action::EndSession(worker) => drop(shell.lines.remove(&worker)),
                Action::Reply(ticket, reply) => shell.reply(ticket, *reply),
            }
        }
        tokio::select! {
            () = sleep_until(tick_at) => {
                shell.handle(Input::Tick);
                if shell.leader.should_hand_over(node.quorum.seekers_elsewhere()) {
                    tracing::warn!("handing over to a coordinator that missing workers can reach");
                    node.quorum.hand_over(term).await;
                }
                tick_at = Instant::now() + shell.leader.tick_interval();
            }
            Some(input) = awaited.join_next() => shell.handle(input.expect("a call on the quorum panicked")),
            _ = calls.recv_many(&mut taken, CALLS_AT_ONCE_MAX) => {
                taken.drain(..).for_each(|call| shell.take(call));
            }
        }
    }
}

/// A batch names its place in the sequence, so proposing it twice does no harm.
async fn log(quorum: Quorum<Replica>, term: u64, batch: Batch) -> Input {
    loop {
        match quorum.propose(term, batch.clone()).await {
            Ok((is_in_effect, mark)) => {
                assert!(is_in_effect, "the leader's catalog has parted from the quorum's");
                return Input::Logged(mark);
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

impl Shell {
    fn handle(&mut self, input: Input) {
        self.leader.handle(self.started_at.elapsed(), input);
    }

    fn take(&mut self, call: Call) {
        self.calls_seen += 1;
        let is_current =
            |id: SessionId| self.lines.get(&id.worker).is_some_and(|line| line.id == id);
        match call {
            Call::Hello(hello, session) => drop(session.send(self.open_line(hello))),
            Call::Holdings(id, holdings) if is_current(id) => {
                self.handle(Input::Holdings(id.worker, holdings));
            }
            Call::Events(id, events) if is_current(id) => {
                events.into_iter().for_each(|event| self.handle(Input::Event(id.worker, event)));
            }
            Call::Goodbye(id) if is_current(id) => self.hang_up(id.worker),
            Call::Holdings(..) | Call::Events(..) | Call::Goodbye(_) => {}
            Call::Request(request, reply) => {
                self.replies.insert(Ticket(self.calls_seen), reply);
                self.handle(Input::Request(Ticket(self.calls_seen), *request));
            }
            Call::Reseat(seating, reply) => {
                self.replies.insert(Ticket(self.calls_seen), reply);
                self.handle(Input::Reseat(Ticket(self.calls_seen), seating));
            }
        }
    }

    fn open_line(&mut self, hello: Hello) -> Option<Session> {
        if self.leader.has_retired(&hello) {
            return None;
        }
        let worker = self.leader.welcome(self.started_at.elapsed(), hello);
        let (id, ended) = (SessionId { worker, number: self.calls_seen }, CancellationToken::new());
        let (sender, orders) = mpsc::channel(ORDERS_QUEUED_MAX);
        let line = Line { id, orders: sender, _end_on_drop: ended.clone().drop_guard() };
        self.lines.insert(worker, line);
        Some(Session { id, orders, ended })
    }

    fn send(&mut self, worker: WorkerId, order: Order) {
        if self.lines.get(&worker).is_some_and(|line| line.orders.try_send(order).is_err()) {
            self.hang_up(worker);
        }
    }

    fn hang_up(&mut self, worker: WorkerId) {
        self.lines.remove(&worker);
        self.handle(Input::SessionEnded(worker));
    }

    fn reply(&mut self, ticket: Ticket, reply: Reply) {
        if let Some(client) = self.replies.remove(&ticket) {
            // A client that has left will ask again.
            let _ = client.send(reply);
        }
    }
}
