//! Keeps a session with whichever coordinator leads, and carries orders and events over it.
//!
//! ```text
//! searching ──welcomed──> following ──connection fails──> searching
//!                            │ ^
//!             leader silent  v │ leader heard again
//!                 following, and searching ──welcomed──> following the new leader
//! ```
//!
//! Silence alone never ends a session, since the link may only be slow. The worker leaves a silent
//! leader only when it has been welcomed to a new session, or is asked for a promise.

mod search;

use std::sync::Arc;
use std::time::{Duration, Instant};

use lazyjoin_model::{Address, WorkerId};
use lazyjoin_protocol::session::{Event, Hello, Order, RecordsPage, RetainedWork};
use lazyjoin_protocol::sizes::frames;
use lazyjoin_wire::{Meter, Receiver, Security, Sender, WireError};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::sleep;

use crate::WorkerError;
use crate::node::Node;
use crate::store::follow_earlier_records;
use search::{Found, Search, Welcome};

/// After this much silence, the worker asks the other coordinators whether one of them leads.
const SILENCE_BEFORE_SEARCH: Duration = Duration::from_millis(2500);
/// After this much silence it also calls its own leader again, since TCP may take minutes to notice
/// that a cut has healed. Doing so sooner would end a session that is merely on a slow link.
const SILENCE_BEFORE_RECONNECT: Duration = Duration::from_secs(10);
/// This many heartbeat intervals are added to that wait. They are longer in a large cluster, where
/// a new session also costs the leader more.
const HEARTBEATS_BEFORE_RECONNECT: u32 = 20;
const SILENCE_STEP: Duration = Duration::from_millis(100);
/// Keeps the worker from spinning if a leader welcomes it and then hangs up.
const PAUSE_BETWEEN_SESSIONS: Duration = Duration::from_millis(10);

/// The session ends if the leader falls this far behind in reading events.
const EVENTS_QUEUED_MAX: usize = 1 << 16;
const EVENTS_BATCHED_MAX: usize = 256;
const ORDERS_BYTES_MAX: usize = 256 << 20;

/// What the dispatcher is told about sessions, in order.
pub enum Signal {
    /// The dispatcher answers with the work that it still has, and then sends its events to
    /// `events`.
    Began {
        me: WorkerId,
        retained_work: oneshot::Sender<RetainedWork>,
        events: mpsc::Sender<Event>,
    },
    Orders(Vec<Order>),
    Ended,
}

pub struct Sessions {
    search: Search,
    signals: mpsc::Sender<Signal>,
}

impl Sessions {
    pub fn new(
        node: Arc<Node>,
        security: Security,
        coordinators: Vec<Address>,
        hello: Hello,
        signals: mpsc::Sender<Signal>,
    ) -> Sessions {
        let (followed, superseded_term) = Default::default();
        let search = Search { node, security, coordinators, hello, followed, superseded_term };
        Sessions { search, signals }
    }

    /// Returns when the worker is retired, or with an error if it is turned away from the start.
    pub async fn run(mut self) -> Result<(), WorkerError> {
        let mut next = None;
        loop {
            let found = match next.take() {
                Some(found) => found,
                None => match self.search.find(None).await {
                    Ok(found) => found,
                    Err(WorkerError::Retired) if self.search.followed.is_some() => {
                        tracing::info!("{}", WorkerError::Retired);
                        return Ok(());
                    }
                    Err(refusal) => return Err(refusal),
                },
            };
            let welcome = match found {
                Found::Leader(welcome) => *welcome,
                Found::PromiseWanted(promise) => {
                    self.search.give(promise).await;
                    continue;
                }
            };
            self.search.followed = Some((welcome.cluster, welcome.term));
            next = self.follow(welcome).await;
            self.signals.send(Signal::Ended).await.ok();
            if next.is_none() {
                sleep(PAUSE_BETWEEN_SESSIONS).await;
            }
        }
    }

    /// Runs one session. If a search has ended it, returns what that found.
    async fn follow(&self, welcome: Welcome) -> Option<Found> {
        let Welcome { mut connection, leader, me, term, .. } = welcome;
        tracing::info!(%leader, term, worker = %me, "following a leader");
        // The leader gives its first orders, which name the revoked keys, once it has the retained work.
        let began_at = Instant::now();
        let meter = Meter::default();
        connection.attach_meter(meter.clone());
        connection.set_frame_limit(ORDERS_BYTES_MAX);
        let (sender, receiver) = connection.split();
        let (retained_work, held) = oneshot::channel();
        let (events, queued) = mpsc::channel(EVENTS_QUEUED_MAX);
        let (pages, received_pages) = mpsc::channel(1);
        // The sender is weak, because the dispatcher ends a session by dropping its own.
        let answers = events.downgrade();
        let (is_whole, whole) = watch::channel(false);
        let records =
            follow_earlier_records(&self.search.node, answers.clone(), received_pages, whole);
        self.signals.send(Signal::Began { me, retained_work, events }).await.ok()?;
        let heartbeat_interval = watch::Sender::new(Duration::ZERO);
        let ended = tokio::select! {
            ended = send_events(sender, held.await.ok()?, queued) => ended,
            ended = self.listen(receiver, began_at, &heartbeat_interval, is_whole, pages, answers) => ended,
            never = records => never,
            never = self.search.node.authorizer.renew_lease() => never,
            offer = self.await_successor(&leader, &meter, &heartbeat_interval) => return offer,
        };
        tracing::info!(%leader, reason = ended.err().map(|error| error.to_string()), "session ended");
        None
    }

    async fn listen(
        &self,
        mut receiver: Receiver,
        began_at: Instant,
        heartbeat_interval: &watch::Sender<Duration>,
        is_whole: watch::Sender<bool>,
        pages: mpsc::Sender<RecordsPage>,
        answers: mpsc::WeakSender<Event>,
    ) -> Result<(), WireError> {
        loop {
            let orders: Vec<Order> = receiver.recv().await?;
            for order in &orders {
                match order {
                    Order::LeaderHeartbeat { every, is_whole: is, .. } => {
                        heartbeat_interval.send_replace(*every);
                        is_whole.send_if_modified(|was| std::mem::replace(was, *is) != *is);
                    }
                    Order::Revoked(keys) => self.search.security.revoke(keys.iter().copied()),
                    Order::EarlierRecords(page) => drop(pages.try_send(page.clone())),
                    Order::RollCall(number) => {
                        answers.upgrade().and_then(|it| it.try_send(Event::Present(*number)).ok());
                    }
                    _ => {}
                }
            }
            self.search.node.authorizer.extend_lease(began_at);
            if self.signals.send(Signal::Orders(orders)).await.is_err() {
                return Ok(());
            }
        }
    }

    /// Searches whenever the leader is silent, and stops as soon as it is heard again.
    async fn await_successor(
        &self,
        leader: &Address,
        meter: &Meter,
        heartbeat_interval: &watch::Sender<Duration>,
    ) -> Option<Found> {
        let mut silence = Duration::ZERO;
        loop {
            let bytes = meter.bytes_read();
            let reconnect_after = SILENCE_BEFORE_RECONNECT
                + *heartbeat_interval.borrow() * HEARTBEATS_BEFORE_RECONNECT;
            let (is_searching, except, until) = match silence {
                silence if silence < SILENCE_BEFORE_SEARCH => (false, None, SILENCE_BEFORE_SEARCH),
                silence if silence < reconnect_after => (true, Some(leader), reconnect_after),
                _ => (true, None, Duration::MAX),
            };
            let watch = async {
                while silence < until && meter.bytes_read() == bytes {
                    sleep(SILENCE_STEP).await;
                    silence += SILENCE_STEP;
                }
            };
            tokio::select! {
                offer = self.search.find(except), if is_searching => return offer.ok(),
                () = watch => {}
            }
            if meter.bytes_read() > bytes {
                silence = Duration::ZERO;
            }
        }
    }
}

async fn send_events(
    mut sender: Sender,
    retained_work: RetainedWork,
    mut queued: mpsc::Receiver<Event>,
) -> Result<(), WireError> {
    sender.send(&retained_work).await?;
    drop(retained_work);
    let mut batch = Vec::new();
    while queued.recv_many(&mut batch, EVENTS_BATCHED_MAX).await > 0 {
        for frame in frames(&batch) {
            sender.send(frame).await?;
        }
        batch.clear();
    }
    Ok(())
}
