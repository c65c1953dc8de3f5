//! Runs one coordinator's Raft nodes, one after another, for the life of the process.
//!
//! ```text
//!              disk read,               invited into an epoch,
//!              node id drawn            or bootstraps one
//!   Loading ─────────────────> Pending ────────────────────────> Active
//!      ^                                                           │
//!      └─── the epoch ends, the disk fails, or it is replaced ─────┘
//! ```
//!
//! Alongside, the supervisor polls every peer for its [`Status`]. Those statuses are all that a
//! coordinator knows of the others outside Raft.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all, join3};
use futures::stream::FuturesUnordered;
use lazyjoin_model::{
    Address, Build, ClusterId, Membership, Place, Promise, WitnessSets, WitnessedPosition,
};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::hearsay::Hearsay;
use crate::loan::Loan;
use crate::members::{MemberIndex, NodeId, PeerSet};
use crate::membership::LocalMembership;
use crate::message::{NodeState, Reply, Request, Status};
use crate::peer::{CallError, Peer, STATUS_AGE_MAX};
use crate::pending::{LoadedStore, LogOrigin, PendingNode, StartMode, await_start};
use crate::raft::EpochInfo;
use crate::raft_node::RaftNode;
use crate::roll_call::RollCalls;
use crate::rules::{
    BACKLOG_TIME, Epoch, Heard, LISTEN_MIN, LogHistory, LogPosition, LogReport, Touch,
    WorkerReport, is_replaced, is_vouched_for, majority,
};
use crate::serve::serve;
use crate::store::{Disk, WriterThread, off_runtime};
use crate::{MemberState, StateMachine, clock};

/// How often statuses are exchanged and decisions are reconsidered.
pub(crate) const TICK: Duration = Duration::from_millis(50);
const DISK_RETRY_PAUSE: Duration = Duration::from_secs(1);
/// A worker that is searching for the leader calls every coordinator more often than this.
const SEARCH_CALL_AGE_MAX: Duration = Duration::from_secs(2);
/// A peer that cannot connect to this coordinator for this long is given connections by it.
const REVERSE_AFTER: Duration = Duration::from_secs(1);
const FOREIGN_STORES_GAP: Duration = Duration::from_secs(2);
const FOREIGN_STORES_NAMED_MAX: usize = 8;
const REVERSE_CONNECTIONS_MAX: usize = 12;
/// Longer than a coordinator waits for a peer's answer before it asks again.
const CLAIM_AGE_MAX: Duration = Duration::from_secs(5);
/// A process that a log names by a still earlier id needs the workers to vouch for that log.
const EARLIER_IDS_MAX: usize = 64;
/// The most workers whose reports are kept.
const WITNESSES_MAX: usize = 16_384;
/// So many of those may be ephemeral, so that endless turnover leaves room for the witnesses.
const EPHEMERAL_MAX: usize = 1024;

pub(crate) struct Supervisor<M: StateMachine> {
    /// The number of members, which no replacement changes.
    pub size: usize,
    /// See [`Config`](crate::Config).
    pub may_have_standby: bool,
    pub membership: LocalMembership,
    pub hearsay: Hearsay,
    pub member_state: watch::Sender<MemberState>,
    pub stop: CancellationToken,
    pub roll_calls: RollCalls,
    /// An operator's `init` or `recover` expires, so that it cannot take effect long afterwards,
    /// in a situation that the operator never saw.
    pub init_wanted_until: Mutex<Instant>,
    pub recovery_wanted_until: Mutex<Instant>,
    /// Why the disk last failed. It is cleared when this coordinator next leads or follows.
    pub disk_error: Mutex<Option<String>>,
    /// Why no epoch can be bootstrapped, in words for an operator.
    pub obstacle: Mutex<Option<String>>,
    /// Where the log on disk comes from, if it has had a leader.
    origin: Mutex<Option<LogOrigin>>,
    /// The stranger that last counted this coordinator among its cluster's, and when.
    claim: Mutex<Option<(Address, Instant)>>,
    /// The [successor](LogOrigin::successor) that last answered without a later membership, and when
    /// it was asked.
    unseated: Mutex<Option<(Address, Instant)>>,
    /// The last entry that an earlier node of this process applied.
    applied_earlier: Mutex<Option<WitnessedPosition>>,
    /// The latest epoch that a node of this process was in, even if nothing of it reached the disk.
    entered: Mutex<Option<Epoch>>,
    folder: PathBuf,
    foreign_stores: Mutex<Vec<String>>,
    build: Build,
    phase: Mutex<Phase<M>>,
    memory: Mutex<ProcessMemory>,
    /// This process's touch with the others while it is in no epoch.
    touch: Mutex<Touch>,
    /// The [`clock::leaps`] that `memory` allows for.
    leaps_noted: Mutex<u64>,
}

enum Phase<M: StateMachine> {
    Loading,
    Pending(Box<PendingNode>),
    Active(Arc<RaftNode<M>>),
}

/// What this process has seen for itself. Unlike the disk, this cannot have been rolled back.
/// Its instants are of the lease's [`clock`].
struct ProcessMemory {
    /// Whether some Raft node of this process has caught up with a leader.
    has_caught_up: bool,
    /// When it last got back in touch with a majority, if it has not been sure of an epoch since.
    back_in_touch_at: Option<Instant>,
    /// The ids of its latest Raft nodes, oldest first.
    earlier_ids: Vec<NodeId>,
    /// What each worker has last reported.
    witnessed: BTreeMap<Address, WorkerReport>,
    /// The ephemeral ones among them, the last to call last.
    ephemeral: Vec<Address>,
    /// When each of those workers last called.
    called_at: BTreeMap<Address, Instant>,
    /// The workers that have answered this coordinator in their sessions, with the time of the question.
    followers: BTreeMap<Address, (Place, Instant)>,
    /// What each peer last said that it had applied, unless it has since shown that it has lost that.
    applied: BTreeMap<Address, WitnessedPosition>,
    /// For how long workers could have been heard. A slow start or a pause does not count.
    listened: Duration,
}

impl ProcessMemory {
    fn blank() -> Self {
        let (earlier_ids, witnessed, called_at, followers, applied) = Default::default();
        Self {
            has_caught_up: false,
            back_in_touch_at: None,
            earlier_ids,
            witnessed,
            called_at,
            ephemeral: Vec::new(),
            followers,
            applied,
            listened: Duration::ZERO,
        }
    }

    fn outdated_workers(&self) -> BTreeSet<Address> {
        let is_outdated =
            |at: Instant| self.back_in_touch_at.is_some_and(|it| at < it + BACKLOG_TIME);
        self.called_at.iter().filter(|it| is_outdated(*it.1)).map(|it| it.0.clone()).collect()
    }
}

impl<M: StateMachine> Supervisor<M> {
    pub fn new(
        membership: LocalMembership,
        folder: PathBuf,
        build: Build,
        may_have_standby: bool,
    ) -> Self {
        let size = membership.current().count();
        Self {
            size,
            may_have_standby,
            membership,
            hearsay: Hearsay::default(),
            member_state: watch::Sender::new(MemberState::CatchingUp),
            stop: CancellationToken::new(),
            roll_calls: RollCalls::default(),
            init_wanted_until: Mutex::new(Instant::now()),
            recovery_wanted_until: Mutex::new(Instant::now()),
            disk_error: Mutex::default(),
            obstacle: Mutex::default(),
            origin: Mutex::default(),
            claim: Mutex::default(),
            unseated: Mutex::default(),
            applied_earlier: Mutex::default(),
            entered: Mutex::default(),
            folder,
            foreign_stores: Mutex::default(),
            build,
            phase: Mutex::new(Phase::Loading),
            memory: Mutex::new(ProcessMemory::blank()),
            touch: Mutex::new(Touch::new(size, clock::now())),
            leaps_noted: Mutex::new(clock::leaps()),
        }
    }

    pub fn members(&self) -> Arc<PeerSet> {
        self.membership.current()
    }

    /// The term in which this coordinator is [`MemberState::Leading`], if it is.
    pub fn led_term(&self) -> Option<u64> {
        self.member_state.borrow().term()
    }

    pub fn raft_node(&self) -> Option<Arc<RaftNode<M>>> {
        match &*self.phase.lock() {
            Phase::Active(raft_node) => Some(raft_node.clone()),
            _ => None,
        }
    }

    /// Records an invitation into an epoch, and returns whether `to` is this coordinator's
    /// pending node.
    pub fn accept_invitation(&self, to: NodeId, epoch_info: Arc<EpochInfo>) -> bool {
        match &mut *self.phase.lock() {
            Phase::Pending(pending) if pending.node_id == to => {
                pending.invitation = Some(epoch_info);
                true
            }
            _ => false,
        }
    }

    pub fn invitation(&self) -> Option<Arc<EpochInfo>> {
        match &*self.phase.lock() {
            Phase::Pending(pending) => pending.invitation.clone(),
            _ => None,
        }
    }

    /// Says whether a peer may borrow the pending node's log.
    pub fn set_lending(&self, is_lending: bool) {
        if let Phase::Pending(pending) = &mut *self.phase.lock() {
            pending.is_lending = is_lending;
        }
    }

    pub fn ask_for_promise(&self, wanted: Option<(Promise, Instant)>, asked: Option<Promise>) {
        if let Phase::Pending(pending) = &mut *self.phase.lock() {
            (pending.wanted, pending.asked) = (wanted, asked);
        }
    }

    pub fn asked_promise(&self) -> Option<Promise> {
        if let Phase::Pending(pending) = &*self.phase.lock() { pending.asked } else { None }
    }

    pub fn loan_of(&self, of: NodeId) -> Option<Arc<Loan>> {
        match &*self.phase.lock() {
            Phase::Pending(it) if it.node_id == of && it.is_lending => it.loan.clone(),
            _ => None,
        }
    }

    /// This coordinator's own status. It has none while it loads, or if `members` no longer gives
    /// it the index for which its node id was drawn.
    pub fn status(&self, members: &PeerSet) -> Option<Status> {
        let (node_id, state) = match &*self.phase.lock() {
            Phase::Loading => return None,
            Phase::Active(node) => {
                (node.node_id, node.status(members, self.searching_workers(node)))
            }
            Phase::Pending(pending) => {
                let silent_successor = self.silent_successor(&members.membership);
                let memory = self.memory.lock();
                let report = LogReport {
                    history: pending.history.clone(),
                    other_members: self
                        .origin
                        .lock()
                        .as_ref()
                        .and_then(|it| it.other_members(&members.membership)),
                    claimed_by: self.claimant(members),
                    silent_successor,
                    open_work: pending.open_work.clone(),
                    witnesses: pending.witnesses.clone(),
                    roster: pending.roster.clone(),
                    strays: pending.strays.clone(),
                    places: pending.places.clone(),
                    voters: pending.voters.clone(),
                    earlier_ids: memory.earlier_ids.clone(),
                    has_caught_up: memory.has_caught_up && !self.may_have_forgotten(),
                    was_out_of_touch: memory.back_in_touch_at.is_some(),
                    workers: memory.witnessed.clone(),
                    outdated: memory.outdated_workers(),
                    ephemeral: memory.ephemeral.clone(),
                    listened: memory.listened,
                    wanted: pending.wanted.map(|(promise, since)| (promise, since.elapsed())),
                };
                let wants_init = Instant::now() < *self.init_wanted_until.lock();
                let wants_recovery = Instant::now() < *self.recovery_wanted_until.lock();
                let epoch = pending.epoch;
                let applied_elsewhere = Vec::from_iter(memory.applied.clone());
                let others = Vec::from_iter(members.peers().filter_map(Peer::status));
                let state = NodeState::Pending {
                    report: report.into(),
                    applied_elsewhere,
                    epoch,
                    wants_init,
                    wants_recovery,
                    hears_leaderless_majority: others.len() + 1 >= majority(self.size)
                        && !others.iter().any(Status::has_leader),
                };
                (pending.node_id, state)
            }
        };
        let is_unreachable =
            |&it: &MemberIndex| members.peer(it).is_some_and(Peer::needs_connections);
        let unreachable = (0..members.count()).filter(is_unreachable).collect();
        let (build, foreign_stores) = (self.build.clone(), self.foreign_stores.lock().clone());
        let status = Status { node_id, state, build, unreachable, foreign_stores };
        (Some(node_id.member()) == members.own).then_some(status)
    }

    /// The last entry that this process has applied, whatever has become of its disk since.
    pub fn applied(&self) -> Option<WitnessedPosition> {
        self.raft_node().and_then(|node| node.applied()).or_else(|| *self.applied_earlier.lock())
    }

    pub fn cluster_on_disk(&self) -> Option<ClusterId> {
        self.origin.lock().as_ref().map(|origin| origin.cluster)
    }

    /// Adopts a membership that a peer has shown, unless it is of another cluster. A coordinator
    /// that belongs to no cluster goes by the addresses.
    pub async fn adopt_from_peer(&self, theirs: Membership) {
        let ours = self.members().membership.clone();
        let origin = self.origin.lock().clone().filter(|it| it.other_members(&ours).is_none());
        let is_ours = match origin.map(|origin| origin.cluster).or(ours.cluster) {
            Some(cluster) => theirs.cluster == Some(cluster),
            None => theirs.addresses().any(|address| ours.index_of(address).is_some()),
        };
        if is_ours {
            self.membership.adopt(theirs).await;
        }
    }

    pub fn note_claim(&self, by: Address) {
        if self.members().membership.index_of(&by).is_none() {
            *self.claim.lock() = Some((by, Instant::now()));
        }
    }

    pub fn claimant(&self, members: &PeerSet) -> Option<Address> {
        let (by, at) = self.claim.lock().clone()?;
        (at.elapsed() < CLAIM_AGE_MAX && members.membership.index_of(&by).is_none()).then_some(by)
    }

    /// Whether this coordinator has the log of a cluster that has these members, and is one of them.
    fn is_at_home_in(&self, membership: &Membership) -> bool {
        membership.index_of(self.membership.address()).is_some()
            && self.origin.lock().as_ref().is_some_and(|it| it.other_members(membership).is_none())
    }

    /// Whether this coordinator has no log, or one that these members have kept.
    pub fn suits_log(&self, membership: &Membership) -> bool {
        self.cluster_on_disk().is_none() || self.is_at_home_in(membership)
    }

    pub fn note_listening(&self, time: Duration) {
        self.memory.lock().listened += time;
    }

    /// Notes whom the pending node hears. What it knew before a long gap may have been overtaken.
    pub fn keep_in_touch(&self, members: &PeerSet) {
        let as_heard = |(asked_at, _)| Heard { asked_at, is_sure: false };
        let peers = Vec::from_iter(members.peers().filter_map(Peer::prompt_status).map(as_heard));
        let mut touch = self.touch.lock();
        touch.hear(clock::now(), &peers);
        let memory = &mut *self.memory.lock();
        memory.back_in_touch_at = memory.back_in_touch_at.max(touch.doubted_at());
        if self.may_have_forgotten() {
            (memory.has_caught_up, *self.leaps_noted.lock()) = (false, clock::leaps());
        }
    }

    /// Whether this process may have been resumed from a snapshot of its memory. Its node must then end,
    /// since it may have forgotten votes and entries, and the next knows no more than after a restart.
    pub fn may_have_forgotten(&self) -> bool {
        self.may_have_standby && *self.leaps_noted.lock() != clock::leaps()
    }

    /// Keeps a bootstrapper's lease while disks are slow to enter the epoch, for as long as it runs and hears
    /// every one of the nodes that it has given a vote. A standby for any of them would have another id.
    async fn hear_founders(&self, founders: &[NodeId], touch: &Mutex<Touch>) -> Infallible {
        loop {
            let members = self.members();
            let as_heard = |&founder: &NodeId| {
                let (asked_at, status) = members.peer(founder.member())?.prompt_status()?;
                let is_waiting = status.node_id == founder && status.report().is_some();
                let has_entered = |it: Arc<RaftNode<M>>| status.active_in(&it.epoch_info).is_some();
                let is_heard = is_waiting
                    || status.node_id == founder && self.raft_node().is_some_and(has_entered);
                is_heard.then_some(Heard { asked_at, is_sure: false })
            };
            if let Some(peers) = founders.iter().map(as_heard).collect::<Option<Vec<_>>>() {
                touch.lock().hear(clock::now(), &peers);
            }
            sleep(TICK).await;
        }
    }

    /// The latest status of every coordinator that answers, including this one, in member order.
    pub fn statuses(&self) -> Vec<Status> {
        self.statuses_in(&self.membership.current())
    }

    pub fn statuses_in(&self, members: &PeerSet) -> Vec<Status> {
        let status = |member| match Some(member) == members.own {
            true => self.status(members),
            false => members.peer(member)?.status(),
        };
        (0..members.count()).filter_map(status).collect()
    }

    /// The coordinators that answer, have caught up, and vote.
    pub fn voters(&self) -> Vec<Address> {
        let Some(raft_node) = self.raft_node() else { return Vec::new() };
        let members = self.membership.current();
        let statuses = self.statuses_in(&members);
        let address = |status: &Status| members.membership.members[status.node_id.member()].clone();
        raft_node.voters(&statuses).filter_map(address).collect()
    }

    pub fn witness(&self, worker: Address, report: WorkerReport, is_ephemeral: bool) {
        let memory = &mut *self.memory.lock();
        memory.ephemeral.retain(|it| *it != worker);
        memory.ephemeral.extend(is_ephemeral.then(|| worker.clone()));
        for oldest in memory.ephemeral.drain(..memory.ephemeral.len().saturating_sub(EPHEMERAL_MAX))
        {
            memory.witnessed.remove(&oldest);
            memory.called_at.remove(&oldest);
            memory.followers.remove(&oldest);
        }
        if memory.witnessed.len() < WITNESSES_MAX || memory.witnessed.contains_key(&worker) {
            memory.called_at.insert(worker.clone(), clock::now());
            memory.witnessed.entry(worker).or_insert(report).update(report);
        }
    }

    pub fn note_follower(&self, worker: &Address, place: Place, age: Duration) {
        if let Some(asked_at) = clock::now().checked_sub(age) {
            let memory = &mut *self.memory.lock();
            if memory.witnessed.contains_key(worker) {
                memory.followers.insert(worker.clone(), (place, asked_at));
            }
        }
    }

    /// Whether the witnesses vouch for the running node's log in what they have said since a time.
    pub fn is_vouched_for(
        &self,
        log: &LogHistory,
        witnesses: &WitnessSets<Address>,
        places: &BTreeMap<Address, Place>,
        since: Instant,
    ) -> bool {
        let memory = self.memory.lock();
        is_vouched_for(log, witnesses, places, |worker| {
            if let Some(&(place, _)) = memory.followers.get(worker).filter(|it| it.1 > since) {
                // It was welcomed while this node was sure, and has followed no other leader since.
                let position = log.end().map(|end| end.in_cluster(log.cluster));
                return Some(WorkerReport { position, is_from_memory: true, place, promise: None });
            }
            memory.called_at.get(worker).filter(|&&at| at >= since + BACKLOG_TIME)?;
            memory.witnessed.get(worker).copied()
        })
    }

    /// Whether the workers' reports show that a later epoch has taken the place of this node's. One promise
    /// is enough if its epoch may never have begun, since only a still later one can have that worker again.
    pub fn has_seen_replaced(&self, node: &RaftNode<M>) -> bool {
        let EpochInfo { epoch, base, .. } = &*node.epoch_info;
        let is_later = |it: WitnessedPosition| {
            it.cluster == base.cluster && LogPosition::from(it).epoch() > *epoch
        };
        let is_promised_away = |report: &WorkerReport| {
            let promise = report.promise.filter(|it| it.cluster == base.cluster);
            promise.is_some_and(|it| {
                it.epoch > report.position.map_or(0, |it| it.epoch()).max(epoch.0)
            })
        };
        if self.memory.lock().witnessed.values().any(is_promised_away) {
            return true;
        }
        let later: BTreeSet<_> = (self.memory.lock().witnessed.iter())
            .filter(|(_, report)| report.position.is_some_and(is_later))
            .map(|(worker, _)| worker.clone())
            .collect();
        !later.is_empty() && is_replaced(&node.state.read(M::witnesses), &later)
    }

    pub fn has_followed_since(&self, worker: &Address, since: Instant) -> bool {
        self.memory.lock().followers.get(worker).is_some_and(|it| it.1 > since)
    }

    /// Those of another cluster do not count, since they would follow no leader of this one.
    fn searching_workers(&self, node: &RaftNode<M>) -> usize {
        let (now, memory) = (clock::now(), self.memory.lock());
        let is_ours = |worker: &Address| {
            let position = memory.witnessed.get(worker).and_then(|it| it.position);
            position.is_none_or(|it| it.cluster == node.epoch_info.base.cluster)
        };
        let recent = memory.called_at.iter().filter(|&(_, &at)| now - at < SEARCH_CALL_AGE_MAX);
        recent.filter(|(worker, _)| is_ours(worker)).count()
    }

    pub fn set_state(&self, state: MemberState) {
        if *self.member_state.borrow() != state {
            if let MemberState::Leading { .. } | MemberState::Following { leader: Some(_) } = state
            {
                *self.disk_error.lock() = None;
            }
            tracing::info!(?state, "the coordinator's state in the quorum changed");
            self.member_state.send_replace(state);
        }
    }

    pub async fn open_disk(&self) -> io::Result<LoadedStore<M>> {
        let folder = self.folder.clone();
        let open = move || Disk::open(&folder).and_then(|(disk, it)| LoadedStore::new(disk, it));
        off_runtime(open).await.inspect(|store| *self.origin.lock() = store.origin())
    }

    /// Runs until `stop` is cancelled. If `store` is an error, the disk is retried until it opens.
    pub async fn run(self: Arc<Self>, store: io::Result<LoadedStore<M>>) {
        let poll_all = async |members: Arc<PeerSet>| {
            let attend = |peer| {
                join(
                    self.poll(peer, &members.membership),
                    self.answer_in_reverse(peer, members.own),
                )
            };
            let peers = join_all(members.peers().map(attend));
            join(peers, self.poll_successor(&members.membership)).await;
        };
        let polls = self.membership.restart_on_change(poll_all);
        let polls = join3(polls, self.update_peers(), self.watch_foreign_stores());
        tokio::join!(self.stop.run_until_cancelled(polls), self.run_nodes(store));
    }

    /// A coordinator with no log has only its `--peers`, which may be from before a replacement.
    async fn update_peers(&self) {
        loop {
            sleep(LISTEN_MIN).await;
            self.choose_peers().await;
        }
    }

    /// They are reported until an operator moves them away.
    async fn watch_foreign_stores(&self) {
        loop {
            let folder = self.folder.clone();
            if let Ok(mut names) = off_runtime(move || Disk::foreign_stores(&folder)).await {
                names.sort();
                names.truncate(FOREIGN_STORES_NAMED_MAX);
                *self.foreign_stores.lock() = names;
            }
            sleep(FOREIGN_STORES_GAP).await;
        }
    }

    /// Keeps a peer's status fresh, and delivers its invitation when it has one.
    async fn poll(&self, peer: &Peer, membership: &Membership) {
        let (mut warned, mut roll_calls) = (false, self.roll_calls.to_coordinators.subscribe());
        loop {
            let (asked_at, roll_call) = (clock::now(), *roll_calls.borrow_and_update());
            let status = peer.ask_status(membership).await;
            if let (Ok(status), Some(node)) = (&status, self.raft_node())
                && status.active_in(&node.epoch_info).is_some()
            {
                self.roll_calls.hear_coordinator(status.node_id, roll_call);
            }
            if let Err(CallError::OtherMembership(theirs)) = &status {
                self.adopt_from_peer(theirs.clone()).await;
                // If that changed the membership, this future is dropped here and restarted.
                tokio::task::yield_now().await;
                if self.is_at_home_in(membership) {
                    peer.call(&Request::Claim(self.membership.address().clone()), &[]).await.ok();
                }
            }
            let fault = status.as_ref().err().filter(|error| error.is_misconfiguration());
            if let Some(error) = fault.filter(|_| !warned) {
                tracing::error!(peer = %peer.address, %error, "a coordinator cannot take part");
            }
            warned = fault.is_some();
            if matches!(status, Ok(_) | Err(CallError::Absent)) && self.raft_node().is_none() {
                self.ask_applied(peer, status.as_ref().ok().and_then(Status::report)).await;
            }
            peer.record_status(asked_at, status.ok());
            if let Some(invitation) = self.invitation_for(peer, membership) {
                // A lost invitation is sent again, because the peer then still reports as pending.
                peer.call(&invitation, &[]).await.ok();
            }
            timeout(TICK, roll_calls.changed()).await.ok();
        }
    }

    /// Keeps asking the coordinator to which the log gives the vacant seat whether it has taken it.
    async fn poll_successor(&self, membership: &Membership) {
        while membership.vacancy().is_some() {
            if let Some(address) = self.successor(membership).filter(|_| self.raft_node().is_none())
            {
                let asked_at = clock::now();
                match self.membership.stranger(&address).ask_status(membership).await {
                    Err(CallError::OtherMembership(theirs))
                        if theirs.cluster == membership.cluster
                            && theirs.version > membership.version =>
                    {
                        self.adopt_from_peer(theirs).await
                    }
                    Err(CallError::OtherMembership(_) | CallError::Absent) => {
                        *self.unseated.lock() = Some((address, asked_at))
                    }
                    _ => {}
                }
            }
            sleep(TICK).await;
        }
    }

    fn successor(&self, membership: &Membership) -> Option<Address> {
        self.origin.lock().as_ref()?.successor(membership)
    }

    fn silent_successor(&self, membership: &Membership) -> Option<Address> {
        let heard = self.unseated.lock().clone().filter(|it| clock::now() - it.1 < STATUS_AGE_MAX);
        self.successor(membership).filter(|address| heard.is_none_or(|it| it.0 != *address))
    }

    /// A peer that has restarted has applied nothing, but its disk may still have what it applied before.
    /// So that is forgotten only once the peer reports a log without it.
    async fn ask_applied(&self, peer: &Peer, report: Option<&LogReport>) {
        let Ok(Reply::Applied(position)) = peer.call(&Request::Applied, &[]).await else { return };
        let applied = &mut self.memory.lock().applied;
        let may_have = |it: &WitnessedPosition| {
            let has = |log: &LogHistory| log.cluster == it.cluster && log.contains((*it).into());
            report.is_none_or(|report| report.history.as_ref().is_some_and(has))
        };
        let earlier = applied.remove(&peer.address).filter(may_have);
        applied.extend(position.or(earlier).map(|it| (peer.address.clone(), it)));
    }

    /// Opens connections for a peer that cannot open its own, and answers its calls on them.
    /// Otherwise a majority that includes this coordinator could elect no other leader.
    async fn answer_in_reverse(&self, peer: &Peer, own: Option<MemberIndex>) {
        let (mut served, mut content_at) = (FuturesUnordered::new(), Instant::now());
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = ticks.tick() => {}
                Some(_ended) = served.next() => continue,
            }
            let is_wanted = |it: Status| own.is_some_and(|own| it.unreachable.contains(&own));
            match peer.status().map(is_wanted) {
                Some(true) if served.is_empty() && content_at.elapsed() < REVERSE_AFTER => {}
                Some(true) if served.len() < REVERSE_CONNECTIONS_MAX => served.push(async {
                    serve(self, peer.open_reverse(self.membership.address()).await?).await
                }),
                Some(_) => content_at = Instant::now(),
                // The peer is out of reach, so these connections are probably dead.
                None => (served, content_at) = (FuturesUnordered::new(), Instant::now()),
            }
        }
    }

    fn invitation_for(&self, peer: &Peer, membership: &Membership) -> Option<Request> {
        let to = peer.status().filter(|status| status.report().is_some())?.node_id;
        let node =
            self.raft_node().filter(|it| it.invited.lock().get(&to.member()) == Some(&to))?;
        let epoch_info = node.epoch_info.clone();
        Some(Request::Invite { to, membership: membership.version, epoch_info })
    }

    async fn run_nodes(&self, mut store: io::Result<LoadedStore<M>>) {
        while !self.stop.is_cancelled() {
            let outcome = match store {
                Ok(store) => self.run_node(store).await,
                Err(error) => Err(error),
            };
            self.deactivate();
            store = match outcome {
                Ok(_) if self.stop.is_cancelled() => return,
                Ok(mut disk) => {
                    off_runtime(move || disk.reload().and_then(|it| LoadedStore::new(disk, it)))
                        .await
                }
                Err(error) => {
                    let folder = self.folder.display();
                    tracing::error!(%error, %folder, "the quorum's store failed");
                    *self.disk_error.lock() = Some(format!("cannot use {folder}: {error}"));
                    // The disk may now lack entries that this process had caught up with.
                    *self.memory.lock() = ProcessMemory::blank();
                    if self.stop.run_until_cancelled(sleep(DISK_RETRY_PAUSE)).await.is_none() {
                        return;
                    }
                    self.open_disk().await
                }
            };
        }
    }

    /// Runs one Raft node, from the drawing of its id to its end. Returns the disk, unless the disk
    /// has failed and must be opened again.
    async fn run_node(&self, store: LoadedStore<M>) -> io::Result<Disk> {
        *self.origin.lock() = store.origin();
        let mut members = self.membership.subscribe();
        let own_index = async { members.wait_for(|members| members.own.is_some()).await.ok()?.own };
        let Some(member) = self.stop.run_until_cancelled(own_index).await.flatten() else {
            return Ok(store.disk);
        };
        let node_id = NodeId::draw(member);
        let mut pending = store.pending_node(node_id);
        pending.epoch = pending.epoch.and_then(|on_disk| Some(on_disk).max(*self.entered.lock()));
        *self.phase.lock() = Phase::Pending(pending.into());
        let Some(mode) = self.while_member(member, await_start(self, node_id)).await else {
            return Ok(store.disk);
        };
        let (touch, founders) = mode.touch(node_id, self.size);
        let touch = Arc::new(Mutex::new(touch));
        tokio::select! {
            ended = self.run_in_epoch(store, node_id, mode, touch.clone()) => ended,
            never = self.hear_founders(&founders, &touch) => match never {},
        }
    }

    async fn run_in_epoch(
        &self,
        store: LoadedStore<M>,
        node_id: NodeId,
        mode: StartMode,
        touch: Arc<Mutex<Touch>>,
    ) -> io::Result<Disk> {
        self.set_state(MemberState::CatchingUp);
        *self.obstacle.lock() = None;
        let (disk, params) = off_runtime(move || store.prepare_start(node_id, mode)).await?;
        *self.origin.lock() = Some(LogOrigin::new(&params.epoch_info, None));
        let entered = Some(params.epoch_info.epoch).max(*self.entered.lock());
        *self.entered.lock() = entered;
        let thread = WriterThread::start(disk, params.epoch_info.clone())?;
        let served = async {
            let raft_node =
                Arc::new(RaftNode::start(self, thread.writer().clone(), params, touch).await?);
            *self.phase.lock() = Phase::Active(raft_node.clone());
            let served = self.while_member(node_id.member(), raft_node.serve(self)).await;
            let applied = self.applied();
            *self.applied_earlier.lock() = applied;
            self.deactivate();
            raft_node.raft.shutdown().await.ok();
            let is_replaced = self.has_seen_replaced(&raft_node);
            let touch = *raft_node.touch.lock();
            *self.touch.lock() = touch;
            let mut memory = self.memory.lock();
            let earlier_gap = memory.back_in_touch_at.filter(|_| !raft_node.has_caught_up());
            let mut earlier_ids = std::mem::take(&mut memory.earlier_ids);
            earlier_ids.push(node_id);
            earlier_ids.drain(..earlier_ids.len().saturating_sub(EARLIER_IDS_MAX));
            if is_replaced || memory.has_caught_up || raft_node.has_caught_up() {
                // This node may have helped to confirm a commit since the workers last reported, so
                // their reports are stale, and must be collected again. If a later epoch has
                // confirmed commits without it, it knows no more than one that has restarted.
                *memory = ProcessMemory { has_caught_up: !is_replaced, ..ProcessMemory::blank() };
            }
            memory.earlier_ids = earlier_ids;
            let gap = (!touch.is_sure(clock::now())).then(clock::now);
            memory.back_in_touch_at = gap.or(earlier_gap);
            served.unwrap_or(Ok(()))
        };
        let served = served.await;
        thread.finish().await.and_then(|disk| served.map(|()| disk))
    }

    /// Runs `work`, unless the process stops or this coordinator loses the index `member` first.
    async fn while_member<F: Future>(&self, member: MemberIndex, work: F) -> Option<F::Output> {
        let mut members = self.membership.subscribe();
        tokio::select! {
            biased;
            _ = members.wait_for(|members| members.own != Some(member)) => None,
            done = self.stop.run_until_cancelled(work) => done,
        }
    }

    fn deactivate(&self) {
        self.set_state(MemberState::CatchingUp);
        *self.obstacle.lock() = None;
        *self.phase.lock() = Phase::Loading;
    }
}
