//! The handle through which a coordinator uses the quorum.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lazyjoin_model::{
    Address, Build, ClusterId, Gap, KeyId, Membership, Place, Promise, WitnessSets,
    WitnessedPosition,
};
use lazyjoin_wire::{Connection, Purpose, Security};
use openraft::errors::{ClientWriteError, RaftError};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::DropGuard;
use tokio_util::task::TaskTracker;

use crate::error::{explain, explain_claim};
use crate::leader::step_down;
use crate::members::{NodeId, PeerSet, first_membership};
use crate::membership::{self, LocalMembership};
use crate::message::{COMMAND_BYTES_MAX, Status};
use crate::pending::evidence;
use crate::raft::{Proposal, position};
use crate::raft_node::RaftNode;
use crate::rules::{
    BootstrapDecision, BootstrapObstacle, LISTEN_MIN, LogPosition, StateLoss, WorkerReport,
    choose_bootstrapper, detect_loss,
};
use crate::store::{decode, off_runtime};
use crate::supervisor::{Supervisor, TICK};
use crate::{
    ConfirmLeadershipError, InitError, ProposeError, ReplaceError, RollCallError, StartError, clock,
};

/// A call ends when the leadership does, so it waits this long only if a majority's disks stall.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(60);
const STEP_DOWN_TIME_MAX: Duration = Duration::from_secs(3);
const INIT_TIME_MAX: Duration = Duration::from_secs(10);

/// The replicated state. `apply` must be deterministic: it may depend on nothing but the state and
/// the command. The state and its commands are stored as [`lazyjoin_stored`] encodes them.
pub trait StateMachine:
    Default + Clone + Serialize + DeserializeOwned + Send + Sync + 'static
{
    type Command: Clone + Debug + Serialize + DeserializeOwned + Send + Sync + 'static;
    type Outcome: Clone + Debug + Serialize + DeserializeOwned + Send + Sync + 'static;

    fn apply(&mut self, command: Self::Command) -> Self::Outcome;

    /// The workers whose reports count when an epoch is bootstrapped from this state.
    fn witnesses(&self) -> WitnessSets<Address>;

    /// Every stable worker that has joined and not retired, whether or not it is a witness now.
    fn roster(&self) -> BTreeSet<Address> {
        BTreeSet::new()
    }

    /// The workers that a leader has refused, each with the position in another cluster that it had then.
    fn strays(&self) -> BTreeMap<Address, WitnessedPosition> {
        BTreeMap::new()
    }

    /// Where each of the witnesses is confirmed to run. Only a process in that place is believed to
    /// know all that its address has witnessed.
    fn places(&self) -> BTreeMap<Address, Place> {
        BTreeMap::new()
    }

    /// Tells the state that it lacks commands that were confirmed before this epoch began. See
    /// [`Quorum::recover`].
    fn mark_incomplete(&mut self, _epoch: u64) {}

    /// Tells the state that too few workers have vouched for the log from which this epoch begins.
    fn note_gap(&mut self, _gap: Gap) {}

    /// The ids of whatever is under way, and may be reported as ended before any worker has witnessed
    /// that. No id is used twice.
    fn open_work(&self) -> BTreeSet<u64> {
        BTreeSet::new()
    }

    /// Tells the state that this open work [may have ended](crate::rules::doubtful_work) before this
    /// epoch began.
    fn doubt(&mut self, _work: &BTreeSet<u64>) {}

    /// The keys that a member refuses from its start, before it hears from any peer.
    fn revoked(&self) -> Vec<KeyId> {
        Vec::new()
    }

    /// The newest membership that was logged. See [`Quorum::next_membership`].
    fn membership(&self) -> Option<Membership> {
        None
    }
}

#[derive(Clone, Debug)]
pub struct Config {
    /// This coordinator's address, spelled as the others spell it in their `peers`.
    pub address: Address,
    /// The initial membership, which may leave out this coordinator. It is ignored once a later
    /// membership has been stored in `data`.
    pub peers: Vec<Address>,
    pub data: PathBuf,
    pub build: Build,
    /// Whether another process could take this one's seat while it lives, at any address. If not, a
    /// lone coordinator needs no worker after a pause, and none heeds a leap of its clock.
    pub may_have_standby: bool,
}

/// A coordinator's role in the quorum, as its own process sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MemberState {
    /// Neither this coordinator nor any that it can reach has been through `init`.
    Uninitialized,
    /// It is not yet a voter with an up-to-date log, so its copy of the state must not be used.
    CatchingUp,
    /// It votes. `leader` is `None` if no leader has been heard from lately.
    Following { leader: Option<Address> },
    /// It leads, and has applied every entry of earlier terms. Terms jump at each new epoch, and a
    /// coordinator that has left this state never returns to it in the same term.
    Leading { cluster: ClusterId, term: u64 },
}

impl MemberState {
    /// The term that this coordinator leads.
    pub fn term(&self) -> Option<u64> {
        match self {
            Self::Leading { term, .. } => Some(*term),
            _ => None,
        }
    }
}

/// One coordinator's part in the quorum. Cheap to clone; it stops when the last clone is dropped.
#[derive(Clone)]
pub struct Quorum<M: StateMachine> {
    supervisor: Arc<Supervisor<M>>,
    tasks: TaskTracker,
    _stop_on_drop: Arc<DropGuard>,
}

impl<M: StateMachine> Quorum<M> {
    /// Returns once the disk has been read, without waiting for any peer.
    pub async fn start(config: Config, security: Security) -> Result<Self, StartError> {
        let Config { address, peers, data, build, may_have_standby } = config;
        let unusable = |cause| StartError::Store { path: data.clone(), cause };
        let (first, folder) = (first_membership(&address, peers)?, data.clone());
        let stored = off_runtime(move || membership::read(&folder)).await.map_err(unusable)?;
        let local =
            LocalMembership::new(stored.unwrap_or(first), address, security.clone(), data.clone());
        let supervisor =
            Arc::new(Supervisor::<M>::new(local, data.clone(), build, may_have_standby));
        let is_temporary =
            |kind| matches!(kind, io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        let store = match supervisor.open_disk().await {
            Err(cause) if !is_temporary(cause.kind()) => return Err(unusable(cause)),
            store => store,
        };
        security.revoke(store.iter().flat_map(|it| it.machine.revoked()));
        let tasks = TaskTracker::new();
        tasks.spawn(supervisor.clone().run(store));
        tasks.close();
        let _stop_on_drop = Arc::new(supervisor.stop.clone().drop_guard());
        Ok(Self { supervisor, tasks, _stop_on_drop })
    }

    /// Answers a [`Purpose::Quorum`] connection until it ends.
    pub async fn serve(&self, connection: Connection) {
        assert_eq!(connection.purpose(), Purpose::Quorum);
        let served = crate::serve::serve(&self.supervisor, connection);
        if let Some(Err(error)) = self.supervisor.stop.run_until_cancelled(served).await {
            tracing::trace!(%error, "a coordinator's connection ended");
        }
    }

    /// Forms the cluster, or returns the id of the one that exists. A new cluster is formed only if
    /// every coordinator is up with an empty disk, and no worker has reported a log position. With
    /// `awaits_workers`, it first listens for long enough to hear every worker that is running.
    pub async fn init(&self, awaits_workers: bool) -> Result<ClusterId, InitError> {
        let settled = async {
            loop {
                match self.inspect_for_init(awaits_workers).await {
                    Err(InitError::Unsettled) => sleep(TICK).await,
                    outcome => break outcome,
                }
            }
        };
        timeout(INIT_TIME_MAX, settled).await.unwrap_or(Err(InitError::Unsettled))
    }

    async fn inspect_for_init(&self, awaits_workers: bool) -> Result<ClusterId, InitError> {
        let supervisor = &self.supervisor;
        let members = supervisor.members();
        if let Some(cluster) = formed_cluster(&members, &supervisor.statuses_in(&members)) {
            return Ok(cluster);
        }
        let asked = members
            .peers()
            .map(async |peer| (&peer.address, peer.ask_status(&members.membership).await));
        let (mut statuses, mut down) = (Vec::from_iter(supervisor.status(&members)), Vec::new());
        for (peer, answer) in join_all(asked).await {
            match answer {
                Ok(status) => statuses.push(status),
                Err(error) if error.is_misconfiguration() => {
                    let (peer, reason) = (peer.clone(), error.to_string());
                    return Err(InitError::PeerMisconfigured { peer, reason });
                }
                Err(_) => down.push(peer.clone()),
            }
        }
        statuses.sort_by_key(|status| status.node_id.member());
        if let Some(cluster) = formed_cluster(&members, &statuses) {
            return Ok(cluster);
        }
        if !down.is_empty() {
            return Err(InitError::PeersDown(down));
        }
        let evidence = evidence(&members, &statuses);
        let has_listened = evidence.reports.iter().all(|report| report.listened >= LISTEN_MIN);
        match choose_bootstrapper(&evidence) {
            _ if !evidence.are_all_present() => {}
            BootstrapDecision::NewCluster if has_listened || !awaits_workers => {
                *supervisor.init_wanted_until.lock() = Instant::now() + INIT_TIME_MAX
            }
            BootstrapDecision::Blocked(BootstrapObstacle::Behind { node, position }) => {
                return Err(InitError::WorkerHasNewerState {
                    worker: node,
                    cluster: position.cluster,
                });
            }
            BootstrapDecision::Blocked(
                obstacle @ (BootstrapObstacle::OtherMembers { .. }
                | BootstrapObstacle::Claimed { .. }
                | BootstrapObstacle::SeveralClusters),
            ) => {
                let pending = Vec::from_iter(&statuses);
                return Err(InitError::ForeignDisk(explain(&obstacle, false, &members, &pending)));
            }
            _ => {}
        }
        Err(InitError::Unsettled)
    }

    /// Returns `Some` if every coordinator is up, and none can be shown to have all that the workers
    /// have witnessed.
    pub fn loss(&self) -> Option<StateLoss> {
        let members = self.supervisor.members();
        detect_loss(&evidence(&members, &self.supervisor.statuses_in(&members)))
    }

    /// Why a majority of the coordinators, which has no leader, cannot go on, and what to bring back.
    pub fn obstacle(&self) -> Option<String> {
        self.supervisor.obstacle.lock().clone()
    }

    /// Says so if another cluster has a seat for this coordinator, which suggests a wrong `--peers`.
    pub fn claim(&self) -> Option<String> {
        let by = self.supervisor.claimant(&self.supervisor.members())?;
        Some(explain_claim(self.supervisor.membership.address(), &by))
    }

    /// For the next few seconds, lets the coordinators bootstrap an epoch in spite of a
    /// [`loss`](Self::loss). The cluster keeps its id, and its state is [marked
    /// incomplete](StateMachine::mark_incomplete).
    pub fn recover(&self) {
        if self.loss().is_some() {
            *self.supervisor.recovery_wanted_until.lock() = Instant::now() + INIT_TIME_MAX;
        }
    }

    /// Returns the current epoch's number if this late report shows that the log it began from lacks a
    /// witnessed entry. It does only if too few workers vouched for that log.
    pub fn bootstrap_disproved_by(&self, witnessed: WitnessedPosition) -> Option<u64> {
        let node = self.supervisor.raft_node()?;
        let epoch_info = &node.epoch_info;
        let is_missing = witnessed.cluster == epoch_info.base.cluster
            && LogPosition::from(witnessed).epoch() != epoch_info.epoch
            && !epoch_info.base.contains(witnessed.into());
        (is_missing && epoch_info.is_unverified).then_some(epoch_info.epoch.0)
    }

    /// What to ask of every worker that calls, if the coordinators are about to bootstrap an epoch.
    pub fn wanted_promise(&self) -> Option<Promise> {
        self.supervisor.asked_promise()
    }

    /// Whether a quorum of the witnesses has [answered](Self::note_follower) what was sent less than
    /// `age` ago. If so, no later epoch had had their promises before then.
    pub fn is_followed_within(&self, age: Duration) -> bool {
        let Some(since) = clock::now().checked_sub(age) else { return false };
        self.read(M::witnesses).shortfall(|it| self.supervisor.has_followed_since(it, since)) == 0
    }

    pub fn member_state(&self) -> watch::Receiver<MemberState> {
        self.supervisor.member_state.subscribe()
    }

    /// Why this coordinator's disk last failed, if it has not led or followed a leader since.
    pub fn disk_error(&self) -> Option<String> {
        self.supervisor.disk_error.lock().clone()
    }

    /// Logs `command` on a majority and applies it, provided that this happens in `term`.
    pub async fn propose(
        &self,
        term: u64,
        command: impl Borrow<M::Command> + Send + 'static,
    ) -> Result<(M::Outcome, WitnessedPosition), ProposeError> {
        let raft_node = self.leader_of(term).ok_or(ProposeError::NotLeading)?;
        // A table of a million files takes most of a second.
        let encoding = off_runtime(move || Ok(lazyjoin_stored::encode(command.borrow())));
        let command = encoding.await.map_err(|_| ProposeError::NotLeading)?.into();
        let proposal = Proposal { term, command };
        let bytes = proposal.command.len();
        if bytes > COMMAND_BYTES_MAX {
            return Err(ProposeError::TooLarge { bytes, bytes_max: COMMAND_BYTES_MAX });
        }
        match self.while_leading(term, raft_node.raft.client_write(proposal)).await {
            Some(Ok(written)) => {
                let outcome = written.data.ok_or(ProposeError::NotLeading)?;
                let outcome = decode(&outcome).expect("this process encoded the outcome");
                let cluster = raft_node.epoch_info.base.cluster;
                Ok((outcome, position(&written.log_id).in_cluster(cluster)))
            }
            Some(Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_)))) => {
                Err(ProposeError::NotLeading)
            }
            _ => Err(ProposeError::OutcomeUnknown),
        }
    }

    /// Shows that this coordinator still led in `term` after the call began, so that a
    /// [`read`](Self::read) that follows is linearizable. It writes nothing. It is also the last
    /// step in making a commit safe: see the [crate] documentation.
    pub async fn confirm(&self, term: u64) -> Result<WitnessedPosition, ConfirmLeadershipError> {
        let raft_node = self.leader_of(term).ok_or(ConfirmLeadershipError::NotLeading)?;
        let passing = raft_node.barrier.pass(&raft_node, &self.supervisor.membership);
        match self.while_leading(term, passing).await {
            Some(applied) if applied.term == term => Ok(applied),
            None if self.leader_of(term).is_some() => Err(ConfirmLeadershipError::NoMajority),
            _ => Err(ConfirmLeadershipError::NotLeading),
        }
    }

    /// Shows that no later epoch than this leader's had begun before the call, even with a standby in one
    /// of the seats. A lone coordinator or a bare majority needs its witnesses for that.
    pub async fn call_roll(&self) -> Result<(), RollCallError> {
        let term = self.supervisor.led_term().ok_or(RollCallError::NotLeading)?;
        let raft_node = self.leader_of(term).ok_or(RollCallError::NotLeading)?;
        let call = self.supervisor.roll_calls.call(&raft_node, &self.supervisor);
        self.while_leading(term, call).await.unwrap_or(Err(RollCallError::NotLeading))
    }

    /// Whether the coordinators that have lately answered are too few to pass a roll call by themselves.
    pub fn may_have_rival(&self) -> bool {
        self.supervisor.raft_node().is_none_or(|node| node.may_have_rival(&self.supervisor))
    }

    /// The number of the latest roll call, to put to every stable worker that follows this coordinator.
    pub fn roll_calls(&self) -> watch::Receiver<u64> {
        self.supervisor.roll_calls.to_witnesses.subscribe()
    }

    /// Records that a worker still followed this coordinator when it got the roll call with this number.
    pub fn note_present(&self, worker: &Address, number: u64) {
        self.supervisor.roll_calls.hear_witness(worker, number);
    }

    /// Reads this coordinator's copy of the state, and blocks `apply` meanwhile. The copy may be
    /// blank while the coordinator catches up, so check [`member_state`](Self::member_state)
    /// afterwards.
    pub fn read<R>(&self, look: impl FnOnce(&M) -> R) -> R {
        match self.supervisor.raft_node() {
            Some(raft_node) => raft_node.state.read(look),
            None => look(&M::default()),
        }
    }

    /// The cluster whose log this member has, if any.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.supervisor.cluster_on_disk()
    }

    /// Records the newest log position on a worker's disk. The worker must have had no session
    /// since it read that position, or the report could be out of date.
    pub fn witness(&self, worker: Address, report: WorkerReport) {
        self.supervisor.witness(worker, report, false);
    }

    /// The same for a worker that may vanish for good, and so is never among the witnesses.
    pub fn hear_ephemeral(&self, worker: Address, report: WorkerReport) {
        self.supervisor.witness(worker, report, true);
    }

    /// Records the coordinators that were last named to a worker with this position.
    pub fn hear_of_coordinators(&self, position: WitnessedPosition, named: &[Address]) {
        self.supervisor.hearsay.hear(position, named);
    }

    /// Lets coordinators on backups from before a replacement take the present list from the workers.
    /// Call it only for an operator who wants to [`recover`](Self::recover).
    pub async fn recall_members(&self) {
        self.supervisor.recall_members().await;
    }

    /// Records that a worker, in a session with this coordinator, has answered what was sent `age` ago.
    /// It had then gone to no other leader, so it vouches for a lone coordinator that was paused before.
    pub fn note_follower(&self, worker: &Address, place: Place, age: Duration) {
        self.supervisor.note_follower(worker, place, age);
    }

    /// The largest number of workers that are asking any one follower where the leader is. Many
    /// such workers suggest that they cannot reach this leader. A follower that could not win an
    /// election does not count, since a job survives only a few changes of leader.
    pub fn searching_workers_max(&self) -> usize {
        self.best_successor().map_or(0, |(searching_workers, _)| searching_workers)
    }

    /// Asks the follower with the most searching workers to take over from `term`.
    pub async fn transfer_leadership(&self, term: u64) {
        if let Some((raft_node, (_, successor))) = self.leader_of(term).zip(self.best_successor()) {
            raft_node.raft.trigger().transfer_leader(successor).await.ok();
        }
    }

    /// If this coordinator leads, transfers the leadership. Returns once another leads, or none
    /// can, or a few seconds have passed.
    pub async fn step_down(&self) {
        let term = self.supervisor.led_term();
        if let Some(raft_node) = term.and_then(|term| self.leader_of(term)) {
            tracing::info!("handing over the lead");
            timeout(STEP_DOWN_TIME_MAX, step_down(&raft_node, &self.supervisor)).await.ok();
        }
    }

    pub fn membership(&self) -> Membership {
        self.supervisor.members().membership.clone()
    }

    /// The coordinators that answer, have caught up, and vote.
    pub fn voters(&self) -> Vec<Address> {
        self.supervisor.voters()
    }

    /// What each coordinator that answers is running.
    pub fn builds(&self) -> BTreeMap<Address, Build> {
        let members = self.supervisor.members();
        let statuses = self.supervisor.statuses_in(&members).into_iter();
        statuses.filter_map(|it| Some((members.address_of(&it)?.clone(), it.build))).collect()
    }

    /// The files in which the coordinators that answer have kept other clusters' logs.
    pub fn foreign_stores(&self) -> Vec<(Address, String)> {
        let members = self.supervisor.members();
        let named = |status: Status| {
            let address = members.address_of(&status).cloned();
            status.foreign_stores.into_iter().filter_map(move |it| Some((address.clone()?, it)))
        };
        self.supervisor.statuses_in(&members).into_iter().flat_map(named).collect()
    }

    /// The membership that the leader should log next, or `None` once `new` votes in place of
    /// `old`. `membership` must have come from [`Quorum::membership`], and have been made safe like
    /// a commit since.
    pub async fn next_membership(
        &self,
        membership: &Membership,
        old: &Address,
        new: &Address,
    ) -> Result<Option<Membership>, ReplaceError> {
        let cluster = self.supervisor.cluster_on_disk().ok_or(ReplaceError::TooFewOthers)?;
        self.supervisor.membership.next(cluster, membership, &self.voters(), old, new).await
    }

    /// The electable follower that the most workers are calling, with the number of those workers.
    fn best_successor(&self) -> Option<(usize, NodeId)> {
        let (raft_node, statuses) = (self.supervisor.raft_node()?, self.supervisor.statuses());
        let voters: Vec<_> = raft_node.metrics().membership_config.voter_ids().collect();
        let as_successor = |status: &Status| {
            let (id, active) = (status.node_id, status.active_in(&raft_node.epoch_info)?);
            let is_eligible =
                id != raft_node.node_id && voters.contains(&id) && active.is_electable;
            is_eligible.then_some((active.searching_workers, id))
        };
        statuses.iter().filter_map(as_successor).max()
    }

    /// Stops, and returns once the data folder is free for another start.
    pub async fn shutdown(&self) {
        self.supervisor.stop.cancel();
        self.tasks.wait().await;
    }

    fn leader_of(&self, term: u64) -> Option<Arc<RaftNode<M>>> {
        self.supervisor.raft_node().filter(|_| self.supervisor.led_term() == Some(term))
    }

    /// Returns `None` if the leadership of `term` ends, or time runs out, before `work` is done.
    async fn while_leading<T>(&self, term: u64, work: impl Future<Output = T>) -> Option<T> {
        let mut member_state = self.member_state();
        tokio::select! {
            biased;
            done = timeout(ANSWER_TIME_MAX, work) => done.ok(),
            _ = member_state.wait_for(|member_state| member_state.term() != Some(term)) => None,
        }
    }
}

/// The cluster that these coordinators know to have had a leader. Until there has been one, a
/// concurrent `init` could still replace the cluster's id. An old or a foreign disk names a cluster
/// too, but `init` must not report one as formed if it can never have a leader here again.
fn formed_cluster(members: &PeerSet, statuses: &[Status]) -> Option<ClusterId> {
    let mut active = statuses.iter().filter_map(Status::active);
    if let Some(led) = active.find(|it| it.synced.is_some() || it.epoch_info.base.end().is_some()) {
        return Some(led.epoch_info.base.cluster);
    }
    let evidence = evidence(members, statuses);
    let is_lost = detect_loss(&evidence).is_some_and(|loss| loss.is_certain);
    Some(evidence.best_log().ok()??.1.cluster).filter(|_| !is_lost)
}
