//! Keeps a session with whichever coordinator leads, and carries orders and events over it.

mod search;

use std::sync::Arc;
use std::time::Duration;

use lazyjoin_model::{Address, WorkerId};
use lazyjoin_protocol::session::{Event, Hello, Holdings, Order};
use lazyjoin_wire::{Meter, Receiver, Security, Sender, WireError};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::sleep;

use crate::WorkerError;
use crate::node::Node;
use search::{Search, Welcome};

/// After this much silence, the worker asks the other coordinators whether one of them leads.
const SILENCE_SUSPECT: Duration = Duration::from_millis(2500);
/// After this much it also asks its own leader again, since TCP may take minutes to notice that a
/// cut has healed. To do so sooner would end a session that is merely on a slow link.
const SILENCE_HOPELESS: Duration = Duration::from_secs(10);
/// And longer in a large cluster, whose pace is slower, and where a new session has much to be told.
const PACES_HOPELESS: u32 = 20;
const SILENCE_STEP: Duration = Duration::from_millis(100);
/// Between sessions, so that a leader who welcomes and then hangs up is not hammered.
const REST: Duration = Duration::from_millis(10);

/// A leader that falls so far behind in reading loses the session.
const EVENTS_QUEUED_MAX: usize = 1 << 16;
const EVENTS_BATCHED_MAX: usize = 256;
/// The largest order is the manifest of the largest job.
const ORDERS_BYTES_MAX: usize = 256 << 20;

/// What the dispatcher hears of sessions, in order.
pub enum Signal {
    Began { me: WorkerId, holdings: oneshot::Sender<Holdings>, events: mpsc::Sender<Event> },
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
        Sessions { search: Search { node, security, coordinators, hello, followed: None }, signals }
    }

    /// Returns when the worker is retired, or with an error if it is turned away from the start.
    pub async fn run(mut self) -> Result<(), WorkerError> {
        let mut next = None;
        loop {
            let welcome = match next {
                Some(welcome) => welcome,
                None => match self.search.find(None).await {
                    Ok(welcome) => welcome,
                    Err(WorkerError::Retired) if self.search.followed.is_some() => {
                        tracing::info!("{}", WorkerError::Retired);
                        return Ok(());
                    }
                    Err(refusal) => return Err(refusal),
                },
            };
            self.search.followed = Some((welcome.cluster, welcome.term));
            next = self.follow(welcome).await;
            self.signals.send(Signal::Ended).await.ok();
            if next.is_none() {
                sleep(REST).await;
            }
        }
    }

    /// Runs one session. If it ends because another has been offered, returns that offer.
    async fn follow(&self, welcome: Welcome) -> Option<Welcome> {
        let Welcome { mut connection, leader, me, term, .. } = welcome;
        tracing::info!(%leader, term, worker = %me, "following a leader");
        let meter = Meter::default();
        connection.attach_meter(meter.clone());
        connection.set_frame_limit(ORDERS_BYTES_MAX);
        let (sender, receiver) = connection.split();
        let (holdings, held) = oneshot::channel();
        let (events, queued) = mpsc::channel(EVENTS_QUEUED_MAX);
        self.signals.send(Signal::Began { me, holdings, events }).await.ok()?;
        let pace = watch::Sender::new(Duration::ZERO);
        let ended = tokio::select! {
            ended = speak(sender, held.await.ok()?, queued) => ended,
            ended = self.listen(receiver, &pace) => ended,
            offer = self.await_successor(&leader, &meter, &pace) => return offer,
        };
        tracing::info!(%leader, reason = ended.err().map(|error| error.to_string()), "session ended");
        None
    }

    async fn listen(
        &self,
        mut receiver: Receiver,
        pace: &watch::Sender<Duration>,
    ) -> Result<(), WireError> {
        loop {
            let orders: Vec<Order> = receiver.recv().await?;
            for order in &orders {
                if let Order::Pace { every, .. } = order {
                    pace.send_replace(*every);
                }
            }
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
        pace: &watch::Sender<Duration>,
    ) -> Option<Welcome> {
        let mut silence = Duration::ZERO;
        loop {
            let bytes = meter.bytes_read();
            let hopeless = SILENCE_HOPELESS + *pace.borrow() * PACES_HOPELESS;
            let (is_searching, except, until) = match silence {
                silence if silence < SILENCE_SUSPECT => (false, None, SILENCE_SUSPECT),
                silence if silence < hopeless => (true, Some(leader), hopeless),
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

async fn speak(
    mut sender: Sender,
    holdings: Holdings,
    mut queued: mpsc::Receiver<Event>,
) -> Result<(), WireError> {
    sender.send(&holdings).await?;
    drop(holdings);
    let mut batch = Vec::new();
    while queued.recv_many(&mut batch, EVENTS_BATCHED_MAX).await > 0 {
        sender.send(&batch).await?;
        batch.clear();
    }
    Ok(())
}
