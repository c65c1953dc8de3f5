//! Finds the leader by sending hellos to every coordinator. Each is retried independently, so one
//! that is paused or cut off delays nothing. Every hello carries this worker's witnessed log
//! position, which coordinators without a leader need in order to form a quorum again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lazyjoin_model::{Address, ClusterId, Promise, WorkerId};
use lazyjoin_protocol::session::{Hello, HelloReply};
use lazyjoin_wire::{CONNECT_TIMEOUT, Connection, Purpose, Security, WireError};
use tokio::time::{sleep, timeout};

use crate::WorkerError;
use crate::node::Node;

/// The mean pause between two hellos to one coordinator. It grows as a search drags on.
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// The first wait for a reply to a hello. It grows by as much again after each timeout.
const WAIT_STEP: Duration = Duration::from_secs(2);
/// How many leaders that are named in hints, but not on the command line, one search follows.
const HINTS_MAX: usize = 8;

pub struct Search {
    pub node: Arc<Node>,
    pub security: Security,
    pub coordinators: Vec<Address>,
    pub hello: Hello,
    /// The cluster and term of the latest session.
    pub followed: Option<(ClusterId, u64)>,
    /// A term that a later leader has declared to be over, though its own is lower.
    pub superseded_term: AtomicU64,
}

/// How a search ends. Either ends the session that the worker may still have.
pub enum Found {
    Leader(Box<Welcome>),
    PromiseWanted(Promise),
}

pub struct Welcome {
    pub connection: Connection,
    pub leader: Address,
    pub me: WorkerId,
    pub cluster: ClusterId,
    pub term: u64,
}

/// The state of the search at one coordinator.
struct Probe {
    address: Address,
    /// Reused for as long as the coordinator keeps it open, which saves a TLS handshake on every
    /// hello.
    connection: Option<Connection>,
    wait: Duration,
}

enum Reply {
    Found(Found),
    /// The coordinator says that this one leads.
    Hint(Address),
    /// A misconfiguration, which another coordinator may not share.
    Refusal(String),
    /// Every coordinator would give the same answer, so the search ends.
    Final(WorkerError),
    Nothing,
}

impl Search {
    /// Does not call `except`, the current leader, because a new hello would end the session with
    /// it. Fails only if the worker has been retired, if another has its address, or if it has
    /// never had a session and every coordinator refuses it.
    pub async fn find(&self, except: Option<&Address>) -> Result<Found, WorkerError> {
        let began = Instant::now();
        let probe = |address, pause| {
            self.probe(Probe { address, connection: None, wait: WAIT_STEP }, pause)
        };
        let named = self.node.coordinators.named();
        let listed =
            self.coordinators.iter().chain(&named).filter(|&address| Some(address) != except);
        let mut refusals: BTreeMap<_, _> = listed.map(|address| (address.clone(), None)).collect();
        let mut probes: FuturesUnordered<_> =
            refusals.keys().map(|address| probe(address.clone(), Duration::ZERO)).collect();
        while let Some((asked, reply)) = probes.next().await {
            let pause = (PAUSE_MIN + began.elapsed() / 50).min(PAUSE_MAX);
            // A coordinator that was started together with this worker is about to lead.
            let pause =
                if self.followed.is_none() { pause.min(began.elapsed() / 2) } else { pause };
            let pause = pause.mul_f64(rand::random_range(0.5..1.5));
            match reply {
                Reply::Found(found) => return Ok(found),
                // A hint may be another spelling of a coordinator that is left out or being asked.
                Reply::Hint(leader)
                    if except.is_none()
                        && !refusals.contains_key(&leader)
                        && refusals.len() < self.coordinators.len() + named.len() + HINTS_MAX =>
                {
                    refusals.insert(leader.clone(), None);
                    probes.push(probe(leader, pause));
                }
                Reply::Refusal(reason) => {
                    let earlier = refusals.insert(asked.address.clone(), Some(reason.clone()));
                    if self.followed.is_none() && refusals.values().all(Option::is_some) {
                        return Err(WorkerError::Refused(reason));
                    } else if earlier.flatten().is_none() {
                        tracing::warn!("{reason}");
                    }
                }
                Reply::Final(error) => return Err(error),
                Reply::Hint(_) | Reply::Nothing => {}
            }
            probes.push(self.probe(asked, pause));
        }
        std::future::pending().await
    }

    /// The worker must have no session, so that it witnesses nothing more for an earlier epoch.
    pub async fn give(&self, promise: Promise) {
        tracing::info!(epoch = promise.epoch, "promising to follow no earlier epoch of the quorum");
        self.node.witness.give(promise);
        let node = self.node.clone();
        let synced = self.node.disk.file_ops.run(move || node.witness.sync_promise());
        // The next hello says whether it is synced.
        timeout(WAIT_STEP, synced).await.ok();
    }

    async fn probe(&self, mut probe: Probe, pause: Duration) -> (Probe, Reply) {
        sleep(pause).await;
        let reply = match timeout(probe.wait, self.say_hello(&mut probe)).await {
            Ok(Ok((reply, connection))) => self.classify(reply, connection, &mut probe).await,
            Ok(Err(error)) if error.is_misconfiguration() => Reply::Refusal(error.to_string()),
            Ok(Err(_)) => Reply::Nothing,
            Err(_) => {
                probe.wait = (probe.wait + WAIT_STEP).min(CONNECT_TIMEOUT);
                Reply::Nothing
            }
        };
        (probe, reply)
    }

    async fn say_hello(&self, probe: &mut Probe) -> Result<(HelloReply, Connection), WireError> {
        let say_hello = async |mut connection: Connection| {
            // Read the position only once connected. The coordinator relies on it being at least as
            // new as it was when the coordinator's process started.
            let has_witnessed = self.node.witness.has_witnessed();
            let witnessed_position = self.node.witness.newest();
            let promise = self.node.witness.promise();
            let coordinators = self.node.coordinators.named();
            let hello = Hello {
                witnessed_position,
                promise,
                has_witnessed,
                coordinators,
                revoked: self.security.revoked(),
                ..self.hello.clone()
            };
            connection.send(&hello).await?;
            Ok((connection.recv().await?, connection))
        };
        if let Some(connection) = probe.connection.take()
            && let Ok(answered) = say_hello(connection).await
        {
            return Ok(answered);
        }
        say_hello(self.security.connect(&probe.address, Purpose::Session).await?).await
    }

    /// Accepts a welcome only from this worker's own cluster, and in no older term than it has
    /// seen.
    async fn classify(
        &self,
        reply: HelloReply,
        connection: Connection,
        probe: &mut Probe,
    ) -> Reply {
        let witnessed = self.node.witness.newest().map(|it| (it.cluster, it.term));
        let followed =
            self.followed.filter(|&(_, term)| term != self.superseded_term.load(Relaxed));
        let known = || witnessed.into_iter().chain(followed);
        let promise = self.node.witness.promise();
        match reply {
            HelloReply::PromiseWanted(wanted) => {
                probe.connection = Some(connection);
                let is_free = known().all(|(ours, _)| ours == wanted.cluster)
                    && !promise.is_some_and(|it| it.rules_out(wanted));
                if is_free { Reply::Found(Found::PromiseWanted(wanted)) } else { Reply::Nothing }
            }
            HelloReply::NotLeader { leader } => {
                probe.connection = Some(connection);
                leader.map_or(Reply::Nothing, Reply::Hint)
            }
            HelloReply::Welcome { worker: me, cluster, term }
                if known().all(|(ours, _)| ours == cluster) =>
            {
                if known().any(|(_, newest)| term < newest)
                    || promise.is_some_and(|it| it.excludes(cluster, term))
                {
                    return Reply::Nothing;
                }
                let leader = probe.address.clone();
                let welcome = Welcome { connection, leader, me, cluster, term };
                Reply::Found(Found::Leader(welcome.into()))
            }
            HelloReply::Superseded { stale, current } => {
                tracing::warn!(?stale, ?current, "the coordinators' clocks have jumped back");
                self.superseded_term.store(stale.term, Relaxed);
                let node = self.node.clone();
                // The new position holds in memory even if the write fails, and the next is synced.
                self.node
                    .disk
                    .file_ops
                    .run(move || node.witness.replace(stale, current))
                    .await
                    .ok();
                Reply::Nothing
            }
            HelloReply::Retired => Reply::Final(WorkerError::Retired),
            HelloReply::AddressIsStable => Reply::Final(WorkerError::Refused(format!(
                "{0} is a stable worker of this cluster; leave out --ephemeral, or first run \
                 `lazyjoin retire {0}` and empty its --data",
                self.hello.address
            ))),
            HelloReply::AddressInUse => {
                Reply::Final(WorkerError::AddressInUse(self.hello.address.clone()))
            }
            HelloReply::Welcome { cluster, .. } | HelloReply::WrongCluster { cluster } => {
                Reply::Refusal(format!(
                    "{} is in cluster {cluster}, and this worker belongs to another; check \
                     --coordinators, or restart the worker with an empty --data. If `lazyjoin init` \
                     was run after the coordinators lost their disks, keep this worker's --data, \
                     empty theirs again, and run `lazyjoin recover`",
                    probe.address
                ))
            }
        }
    }
}
