//! The coordinator's server: the sockets and the Raft quorum around `lazyjoin-leader`, which makes
//! every decision. It never sees a row.
//!
//! ```text
//! workers --> sessions --.                                   .--> quorum (its own thread)
//!                         +-- Call --> term (its own thread) +
//! clients --> clients ---'             owns the Leader       `--> orders and replies
//! ```
//!
//! A coordinator that does not lead only replicates the catalog, and redirects workers and clients.
//! For a client that cannot reach the leader, it [relays](relay).

mod admission;
mod callers;
mod clients;
mod probe;
mod relay;
mod runtime;
mod sessions;
mod term;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use lazyjoin_catalog::{Batch, Catalog, Command, QuorumCommand, RecoveryCommand};
use lazyjoin_model::{
    Address, Build, Fact, Gap, JobId, KeyId, Membership, Place, WitnessSets, WitnessedPosition,
};
pub use lazyjoin_quorum::MemberState;
use lazyjoin_quorum::{Migration, Quorum, StateMachine};
use lazyjoin_wire::{Connection, Listener, Purpose, Security, WireError};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::admission::Admission;
pub use crate::probe::Probe;
use crate::runtime::{DedicatedRuntime, until_stuck};
use crate::term::Term;

/// Room for the manifest of a table with a million files.
const FRAME_BYTES_MAX: usize = 256 << 20;
/// The limit for workers and clients together. Any further connection is closed, and its peer tries
/// again.
const CONNECTIONS_MAX: usize = 16_000;
/// How often the revoked keys are read from this coordinator's copy of the catalog. The leader also
/// checks the key of each request, so no request gets through in between.
const REVOCATIONS_INTERVAL: Duration = Duration::from_millis(250);
/// A leader whose thread is busy with one thing for this long is replaced. Raft would not notice,
/// since its heartbeats come from another thread.
const STUCK_SECONDS: u32 = 30;

#[derive(Clone, Debug)]
pub struct Config {
    pub build: Build,
    pub listen: String,
    /// The address at which others reach this coordinator, if it is not `listen`.
    pub advertise: Option<Address>,
    /// The coordinators of the quorum. With none, this coordinator is a quorum by itself.
    pub peers: Vec<Address>,
    /// The folder for the quorum's log and snapshots.
    pub data: PathBuf,
    /// Whether results have only one copy, as they do when the whole cluster runs in one process.
    pub one_copy: bool,
    /// Whether the cluster lives for one job, inside a host such as Spark. No operator looks after
    /// it, and a worker that has gone is not expected back.
    pub is_hosted: bool,
    /// See [`lazyjoin_leader::Settings::changed_keys_max`].
    pub changed_keys_max: Option<u64>,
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

/// Reads a [`Config::data`] of an earlier format, so that it can be written in today's.
pub fn prepare_migration(config: &Config, format: u8) -> std::io::Result<Migration> {
    let address = config.advertise.clone().unwrap_or_else(|| Address(config.listen.clone()));
    Migration::prepare::<Replica>(&config.data, format, &address, &config.peers)
}

/// A coordinator that has bound its port and opened its log. It serves nothing until
/// [`Coordinator::run`].
pub struct Coordinator {
    listener: Listener,
    node: Node,
    leader_runtime: DedicatedRuntime,
}

/// The state that every connection's task shares.
#[derive(Clone)]
struct Node {
    address: Address,
    one_copy: bool,
    is_hosted: bool,
    changed_keys_max: Option<u64>,
    security: Security,
    quorum: Quorum<Replica>,
    quorum_runtime: Arc<DedicatedRuntime>,
    admission: Arc<Admission>,
    callers: Arc<callers::Callers>,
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
        let member = lazyjoin_quorum::Config {
            // A host that replaces a coordinator begins a new cluster, and a single process has no other.
            may_have_standby: !config.is_hosted && !config.one_copy,
            address: address.clone(),
            peers: config.peers,
            build: config.build,
            data: config.data,
        };
        let (quorum_runtime, leader_runtime) =
            (Arc::new(DedicatedRuntime::new("quorum")?), DedicatedRuntime::new("leader")?);
        let quorum = quorum_runtime.run(Quorum::start(member, security.clone())).await?;
        let node = Node {
            address,
            one_copy: config.one_copy,
            is_hosted: config.is_hosted,
            changed_keys_max: config.changed_keys_max,
            security,
            quorum,
            quorum_runtime,
            admission: Arc::new(Admission::new()),
            callers: Arc::default(),
            term: watch::Sender::new(None),
        };
        Ok(Coordinator { listener, node, leader_runtime })
    }

    pub fn address(&self) -> Address {
        self.node.address.clone()
    }

    pub fn probe(&self) -> Probe {
        Probe(self.node.clone())
    }

    /// Serves until `shutdown` is cancelled and this coordinator has handed over the lead.
    pub async fn run(mut self, shutdown: CancellationToken) {
        tracing::info!(address = %self.node.address, "the coordinator is listening");
        let mut tasks = JoinSet::new();
        let lead = term::lead_whenever_elected(self.node.clone());
        tasks.spawn_on(lead, self.leader_runtime.handle());
        tasks.spawn(self.node.clone().follow_revocations());
        tasks.spawn(self.node.clone().step_down_while_stuck(self.leader_runtime.handle().clone()));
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
                        let runtime = self.node.quorum_runtime.handle();
                        tasks.spawn_on(self.node.clone().serve(connection), runtime);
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

    async fn follow_revocations(self) {
        loop {
            self.security.revoke(self.quorum.read(Replica::revoked));
            tokio::time::sleep(REVOCATIONS_INTERVAL).await;
        }
    }

    /// It steps down again if it is elected before its leader's thread is free.
    async fn step_down_while_stuck(self, leader_runtime: Handle) {
        let step = Duration::from_secs(1);
        loop {
            until_stuck(&leader_runtime, step, STUCK_SECONDS).await;
            tracing::error!("the leader's thread is stuck, so this coordinator gives up the lead");
            let probe = leader_runtime.spawn(async {});
            while !probe.is_finished() {
                self.quorum.step_down().await;
                tokio::time::sleep(step).await;
            }
        }
    }

    /// The position that the log has reached, if this coordinator still leads in `term`.
    async fn confirm(&self, term: u64) -> Option<WitnessedPosition> {
        let quorum = self.quorum.clone();
        self.quorum_runtime.run(async move { quorum.confirm(term).await.ok() }).await
    }

    fn member_state(&self) -> MemberState {
        self.quorum.member_state().borrow().clone()
    }

    fn leader_hint(&self) -> Option<Address> {
        if let MemberState::Following { leader } = self.member_state() { leader } else { None }
    }
}

/// The catalog, as the quorum's state machine.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Replica(Catalog);

impl StateMachine for Replica {
    type Command = Batch;
    type Outcome = bool;

    fn apply(&mut self, batch: Batch) -> bool {
        self.0.apply_batch(batch)
    }

    fn witnesses(&self) -> WitnessSets<Address> {
        self.0.witnesses().map(|&worker| self.0.roster()[worker].address.clone())
    }

    fn roster(&self) -> BTreeSet<Address> {
        let roster = self.0.roster();
        roster.stable().map(|worker| roster[worker].address.clone()).collect()
    }

    fn strays(&self) -> BTreeMap<Address, WitnessedPosition> {
        self.0.strays().iter().cloned().collect()
    }

    fn places(&self) -> BTreeMap<Address, Place> {
        self.0.confirmed_places().map(|(address, place)| (address.clone(), place)).collect()
    }

    fn mark_incomplete(&mut self, epoch: u64) {
        // The operator has chosen to go on, whether or not the old witnesses ever return.
        let forget_witnesses = Command::Quorum(QuorumCommand::SetWitnesses(WitnessSets::default()));
        for command in
            [Command::Recovery(RecoveryCommand::RequireRecovery { epoch }), forget_witnesses]
        {
            self.0.apply(command).expect("these commands are never denied");
        }
    }

    fn open_work(&self) -> BTreeSet<u64> {
        self.0.jobs().all_running().iter().map(|job| job.owner().0).collect()
    }

    fn note_gap(&mut self, gap: Gap) {
        self.0.apply(RecoveryCommand::Recall(vec![Fact::Gap(gap)])).expect("it is never denied");
    }

    fn doubt(&mut self, work: &BTreeSet<u64>) {
        for &job in work {
            self.0.apply(QuorumCommand::AwaitClient(JobId(job))).expect("it is never denied");
        }
    }

    fn revoked(&self) -> Vec<KeyId> {
        self.0.keys().revoked().collect()
    }

    fn membership(&self) -> Option<Membership> {
        self.0.membership().cloned()
    }
}
