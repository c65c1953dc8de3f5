//! Finds the leader. Every coordinator is asked again and again, each at its own pace, so one that
//! is paused or cut off delays nothing, and all the others keep seeing this worker's mark.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lazyjoin_model::{Address, ClusterId, WorkerId};
use lazyjoin_protocol::session::{Greeting, Hello};
use lazyjoin_wire::{CONNECT_TIMEOUT, Connection, Purpose, Security, WireError};
use tokio::time::{sleep, timeout};

use crate::WorkerError;
use crate::node::Node;

/// The mean pause between two hellos to one coordinator. It grows as a search drags on.
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// The wait for a greeting, which grows by this much after each that never came.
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
}

pub struct Welcome {
    pub connection: Connection,
    pub leader: Address,
    pub me: WorkerId,
    pub cluster: ClusterId,
    pub term: u64,
}

/// One coordinator, as the search knows it.
struct Probe {
    address: Address,
    /// Kept while the coordinator keeps it, which spares it a handshake for every hello.
    connection: Option<Connection>,
    wait: Duration,
}

enum Reply {
    Welcome(Box<Welcome>),
    Hint(Address),
    Refusal(String),
    Retired,
    Nothing,
}

impl Search {
    /// Says nothing to `except`, for whom a hello would end the session that it has. Fails only
    /// if the worker has been retired, or has never had a session and every coordinator refuses it.
    pub async fn find(&self, except: Option<&Address>) -> Result<Welcome, WorkerError> {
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
            let pause = pause.mul_f64(rand::random_range(0.5..1.5));
            match reply {
                Reply::Welcome(welcome) => return Ok(*welcome),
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
                Reply::Retired => return Err(WorkerError::Retired),
                Reply::Hint(_) | Reply::Nothing => {}
            }
            probes.push(self.probe(asked, pause));
        }
        std::future::pending().await
    }

    async fn probe(&self, mut probe: Probe, pause: Duration) -> (Probe, Reply) {
        sleep(pause).await;
        let reply = match timeout(probe.wait, self.greet(&mut probe)).await {
            Ok(Ok((greeting, connection))) => self.judge(greeting, connection, &mut probe),
            Ok(Err(error)) if error.is_misconfiguration() => Reply::Refusal(error.to_string()),
            Ok(Err(_)) => Reply::Nothing,
            Err(_) => {
                probe.wait = (probe.wait + WAIT_STEP).min(CONNECT_TIMEOUT);
                Reply::Nothing
            }
        };
        (probe, reply)
    }

    async fn greet(&self, probe: &mut Probe) -> Result<(Greeting, Connection), WireError> {
        let greet = async |mut connection: Connection| {
            // Read only now, so that the mark is no older than the coordinator's process.
            let hello = Hello { mark: self.node.witness.newest(), ..self.hello.clone() };
            connection.send(&hello).await?;
            Ok((connection.recv().await?, connection))
        };
        if let Some(connection) = probe.connection.take()
            && let Ok(greeted) = greet(connection).await
        {
            return Ok(greeted);
        }
        greet(self.security.connect(&probe.address, Purpose::Session).await?).await
    }

    fn judge(&self, greeting: Greeting, connection: Connection, probe: &mut Probe) -> Reply {
        let marked = self.node.witness.newest().map(|mark| (mark.cluster, mark.term));
        let known = || marked.into_iter().chain(self.followed);
        match greeting {
            Greeting::Elsewhere { leader } => {
                probe.connection = Some(connection);
                leader.map_or(Reply::Nothing, Reply::Hint)
            }
            Greeting::Welcome { worker: me, cluster, term }
                if known().all(|(ours, _)| ours == cluster) =>
            {
                if known().any(|(_, newest)| term < newest) {
                    return Reply::Nothing;
                }
                let leader = probe.address.clone();
                Reply::Welcome(Box::new(Welcome { connection, leader, me, cluster, term }))
            }
            Greeting::Retired => Reply::Retired,
            Greeting::Welcome { cluster, .. } | Greeting::Stranger { cluster } => {
                Reply::Refusal(format!(
                    "{} is in cluster {cluster}, and this worker belongs to another; check \
                     --coordinators, or restart the worker with an empty --data",
                    probe.address
                ))
            }
        }
    }
}
