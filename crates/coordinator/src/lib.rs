//! The coordinator's server: sockets and the quorum around `lazyjoin-leader`, which makes every
//! decision. It never sees a row.

mod clients;
mod lane;
mod probe;
mod sessions;
mod term;

use std::path::PathBuf;
use std::sync::Arc;

use lazyjoin_catalog::{Batch, Catalog};
use lazyjoin_model::{Address, Seating};
pub use lazyjoin_quorum::Standing;
use lazyjoin_quorum::{Machine, Quorum};
use lazyjoin_wire::{Connection, Listener, Purpose, Security, WireError};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::lane::Lane;
pub use crate::probe::Probe;
use crate::term::Term;

/// Room for the manifest of a table with a million files.
const FRAME_BYTES_MAX: usize = 256 << 20;
/// Workers and clients together. Any more are hung up on, and try again.
const CONNECTIONS_MAX: usize = 16_000;

#[derive(Clone, Debug)]
pub struct Config {
    pub listen: String,
    pub advertise: Option<Address>,
    /// With none, this coordinator is a quorum by itself.
    pub peers: Vec<Address>,
    pub data: PathBuf,
    /// Keep one copy of results, for a join in one process.
    pub one_copy: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Listen(#[from] WireError),
    #[error(transparent)]
    Quorum(#[from] lazyjoin_quorum::StartError),
    #[error("cannot start a thread: {0}")]
    Thread(#[from] std::io::Error),
}

impl StartError {
    /// Whether the fault lies in the [`Config`], so that trying again cannot help.
    pub fn is_bad_input(&self) -> bool {
        matches!(self, StartError::Quorum(lazyjoin_quorum::StartError::Size { .. }))
    }
}

pub struct Coordinator {
    listener: Listener,
    node: Node,
    leader_lane: Lane,
}

/// What every connection needs.
#[derive(Clone)]
struct Node {
    address: Address,
    one_copy: bool,
    quorum: Quorum<Replica>,
    quorum_lane: Arc<Lane>,
    /// The term that this coordinator leads, if any.
    term: watch::Sender<Option<Term>>,
}

impl Coordinator {
    pub async fn start(config: Config, security: Security) -> Result<Coordinator, StartError> {
        let listener = Listener::bind(&Address(config.listen.clone()), security.clone()).await?;
        let address = config.advertise.unwrap_or_else(|| match config.listen.ends_with(":0") {
            true => listener.local_address(),
            false => Address(config.listen),
        });
        let seat = lazyjoin_quorum::Config {
            address: address.clone(),
            peers: config.peers,
            data: config.data,
        };
        let (quorum_lane, leader_lane) = (Arc::new(Lane::new("quorum")?), Lane::new("leader")?);
        let quorum = quorum_lane.run(Quorum::start(seat, security)).await?;
        let node = Node {
            address,
            one_copy: config.one_copy,
            quorum,
            quorum_lane,
            term: watch::Sender::new(None),
        };
        Ok(Coordinator { listener, node, leader_lane })
    }

    pub fn address(&self) -> Address {
        self.node.address.clone()
    }

    pub fn probe(&self) -> Probe {
        Probe(self.node.clone())
    }

    /// After `shutdown` is cancelled, it serves only until it has handed over the lead.
    pub async fn run(mut self, shutdown: CancellationToken) {
        tracing::info!(address = %self.node.address, "the coordinator is listening");
        let mut tasks = JoinSet::new();
        tasks.spawn_on(term::lead_whenever_elected(self.node.clone()), self.leader_lane.handle());
        let quorum = self.node.quorum.clone();
        let mut drained = std::pin::pin!(async {
            shutdown.cancelled().await;
            quorum.step_down().await;
        });
        loop {
            tokio::select! {
                () = &mut drained => break,
                connection = self.listener.accept() => {
                    if connection.purpose() == Purpose::Quorum {
                        let lane = self.node.quorum_lane.handle();
                        tasks.spawn_on(self.node.clone().serve(connection), lane);
                    } else if tasks.len() < CONNECTIONS_MAX {
                        tasks.spawn(self.node.clone().serve(connection));
                    }
                }
                Some(ended) = tasks.join_next() => {
                    if let Err(error) = ended {
                        std::panic::resume_unwind(error.into_panic());
                    }
                }
            }
        }
        tasks.shutdown().await;
        self.listener.close().await;
        self.node.quorum.shutdown().await;
    }
}

impl Node {
    async fn serve(self, connection: Connection) {
        let ended = match connection.purpose() {
            Purpose::Quorum => return self.quorum.serve(connection).await,
            Purpose::Session => sessions::serve(&self, connection).await,
            Purpose::Client => clients::serve(&self, connection).await,
            Purpose::Data => return,
        };
        if let Err(error) = ended {
            tracing::trace!(%error, "a connection ended");
        }
    }

    async fn still_leads(&self, term: u64) -> bool {
        let quorum = self.quorum.clone();
        self.quorum_lane.run(async move { quorum.confirm(term).await.is_ok() }).await
    }

    fn standing(&self) -> Standing {
        self.quorum.standing().borrow().clone()
    }

    fn leader_hint(&self) -> Option<Address> {
        if let Standing::Following { leader } = self.standing() { leader } else { None }
    }
}

/// The catalog, as the quorum's state machine.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Replica(Catalog);

impl Machine for Replica {
    type Command = Batch;
    type Outcome = bool;

    fn apply(&mut self, batch: Batch) -> bool {
        self.0.apply_batch(batch)
    }

    fn witnesses(&self) -> Vec<Address> {
        self.0.roster().staying().map(|(_, member)| member.address.clone()).collect()
    }

    fn seating(&self) -> Option<Seating> {
        self.0.seating().cloned()
    }
}
