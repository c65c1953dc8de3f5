//! A Raft node that is in no epoch yet: how it decides to join or to bootstrap one, and what it
//! starts from.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use lazyjoin_model::{
    Address, ClusterId, Gap, Membership, Place, Promise, WitnessSets, WitnessedPosition,
};
use openraft::LogIdOptionExt;
use tokio::time::{Instant, sleep};

use crate::error::explain;
use crate::loan::{Borrower, Loan};
use crate::members::{NodeId, PeerSet};
use crate::message::{NodeState, Status};
use crate::raft::{EpochInfo, LogId, RaftMembership, Snapshot, SnapshotMeta};
use crate::rules::{
    BARE_MAJORITY_WAIT, BootstrapDecision, BootstrapObstacle, Epoch, Evidence, LISTEN_MIN,
    LogHistory, Round, Touch, choose_bootstrapper, detect_loss, doubtful_work, majority, may_lend,
    missing_promises, more_than_majority, number_epoch,
};
use crate::store::{Disk, Stored, replay};
use crate::supervisor::{Supervisor, TICK};
use crate::{MemberState, StateMachine, clock};

/// If a tick took longer than this, the process was paused and heard no worker.
const LISTENING_PER_TICK_MAX: Duration = Duration::from_millis(250);

/// The opened disk and its contents.
pub(crate) struct LoadedStore<M> {
    pub disk: Disk,
    stored: Option<Stored>,
    /// The result of applying all of the stored log, whether or not it was committed.
    pub machine: M,
}

pub(crate) struct PendingNode {
    pub node_id: NodeId,
    /// The epoch of the log on disk.
    pub epoch: Option<Epoch>,
    /// The epoch whose leader or bootstrapper has invited this node id.
    pub invitation: Option<Arc<EpochInfo>>,
    pub history: Option<LogHistory>,
    pub open_work: BTreeSet<u64>,
    /// The witnesses as of the end of the log on disk.
    pub witnesses: WitnessSets<Address>,
    pub roster: BTreeSet<Address>,
    pub strays: BTreeMap<Address, WitnessedPosition>,
    pub places: BTreeMap<Address, Place>,
    pub voters: Option<BTreeSet<NodeId>>,
    pub loan: Option<Arc<Loan>>,
    /// Whether a peer may have that loan now.
    pub is_lending: bool,
    /// The promise that this node needs in order to bootstrap, and since when.
    pub wanted: Option<(Promise, Instant)>,
    /// The promise that it asks of the workers, for itself or for a peer.
    pub asked: Option<Promise>,
}

/// The cluster that a log belongs to, and the coordinators that kept it.
#[derive(Clone)]
pub(crate) struct LogOrigin {
    pub cluster: ClusterId,
    at_bootstrap: Membership,
    logged: Option<Membership>,
}

impl LogOrigin {
    pub fn new(epoch_info: &EpochInfo, logged: Option<Membership>) -> Self {
        Self {
            cluster: epoch_info.base.cluster,
            at_bootstrap: epoch_info.membership.clone(),
            logged,
        }
    }

    /// The coordinator to which the log gives the seat that is vacant in `ours`. That entry may have
    /// been committed, although this coordinator did not get to adopt it.
    pub fn successor(&self, ours: &Membership) -> Option<Address> {
        let later = self.logged.as_ref().filter(|it| it.version > ours.version)?;
        later.members.get(ours.vacancy()?)?.clone().filter(|_| later.cluster == ours.cluster)
    }

    /// The log's own coordinators, unless `ours` are those or have been logged by the same cluster.
    pub fn other_members(&self, ours: &Membership) -> Option<Vec<Address>> {
        let addresses = |it: &Membership| BTreeSet::from_iter(it.members.clone());
        let mut known = self.logged.iter().chain([&self.at_bootstrap]);
        let is_ours = match ours.cluster {
            Some(cluster) => cluster == self.cluster || *ours == self.at_bootstrap,
            None => known.any(|it| addresses(it) == addresses(ours)),
        };
        let latest = self.logged.as_ref().unwrap_or(&self.at_bootstrap);
        (!is_ours).then(|| latest.addresses().cloned().collect())
    }
}

pub(crate) enum StartMode {
    Join(Arc<EpochInfo>),
    /// Begin a new epoch with these voters, from the log on this coordinator's disk unless it has
    /// borrowed another.
    Bootstrap {
        borrowed: Option<Box<Stored>>,
        epoch: Epoch,
        voters: BTreeSet<NodeId>,
        membership: Membership,
        basis: BootstrapBasis,
        /// By the lease's [`clock`], and no later than the evidence was read.
        decided_at: Instant,
    },
}

impl StartMode {
    /// The lease with which the node enters, and if it bootstraps, the other nodes that it has given a vote.
    pub fn touch(&self, node_id: NodeId, members: usize) -> (Touch, Vec<NodeId>) {
        let Self::Bootstrap { voters, decided_at, .. } = self else {
            return (Touch::invited(members, clock::now()), Vec::new());
        };
        let is_other = |it: &NodeId| *it != node_id && *it != NodeId::vacant(it.member());
        (Touch::new(members, *decided_at), voters.iter().copied().filter(is_other).collect())
    }
}

/// Why a bootstrap is allowed.
pub(crate) enum BootstrapBasis {
    /// An operator has asked for a new cluster.
    Init,
    /// The rules have chosen the log. See [`BootstrapDecision::Bootstrapper`] and [`doubtful_work`].
    Chosen { is_verified: bool, doubtful_work: BTreeSet<u64> },
    /// An operator has asked for it. The epoch continues this history, and its state is marked
    /// incomplete.
    Recovery(LogHistory),
}

/// Everything that a [`RaftNode`](crate::raft_node::RaftNode) starts from.
pub(crate) struct StartParams {
    pub node_id: NodeId,
    pub epoch_info: Arc<EpochInfo>,
    /// The log on disk, if it belongs to this epoch.
    pub stored: Option<Stored>,
    /// The epoch's first snapshot. Only the bootstrapper has it.
    pub bootstrap: Option<Snapshot>,
}

impl<M: StateMachine> LoadedStore<M> {
    pub fn new(disk: Disk, stored: Option<Stored>) -> io::Result<Self> {
        let machine = stored.as_ref().map(replay).transpose()?.unwrap_or_default();
        Ok(Self { disk, stored, machine })
    }

    pub fn origin(&self) -> Option<LogOrigin> {
        let stored = self.stored.as_ref().filter(|stored| stored.history().end().is_some())?;
        Some(LogOrigin::new(&stored.epoch_info, self.machine.membership()))
    }

    pub fn pending_node(&self, node_id: NodeId) -> PendingNode {
        PendingNode {
            node_id,
            epoch: self.stored.as_ref().map(|stored| stored.epoch_info.epoch),
            invitation: None,
            history: self.stored.as_ref().map(Stored::history),
            open_work: self.machine.open_work(),
            witnesses: self.machine.witnesses(),
            roster: self.machine.roster(),
            strays: self.machine.strays(),
            places: self.machine.places(),
            voters: self.stored.as_ref().and_then(Stored::voters),
            loan: self.stored.clone().map(Loan::new),
            is_lending: false,
            wanted: None,
            asked: None,
        }
    }

    /// Moves a store of another cluster aside, so that an epoch of `cluster` does not overwrite it.
    fn make_way_for(mut self, cluster: ClusterId) -> io::Result<Self> {
        if let Some(own) = self.origin().filter(|own| own.cluster != cluster) {
            tracing::error!("the quorum's store belongs to another cluster");
            self.disk = self.disk.set_aside(own.cluster)?;
        }
        Ok(self)
    }

    /// Turns the contents of the disk into a starting point. Blocks.
    pub fn prepare_start(
        mut self,
        node_id: NodeId,
        mode: StartMode,
    ) -> io::Result<(Disk, StartParams)> {
        let params = match mode {
            StartMode::Join(epoch_info) => {
                self = self.make_way_for(epoch_info.base.cluster)?;
                let stored = self.stored.filter(|stored| stored.epoch_info == *epoch_info);
                StartParams { node_id, epoch_info, stored, bootstrap: None }
            }
            StartMode::Bootstrap { borrowed, epoch, voters, membership, basis, .. } => {
                if let Some(log) = borrowed {
                    let disk = self.make_way_for(log.epoch_info.base.cluster)?.disk;
                    self = Self::new(disk, Some(*log))?;
                }
                let history = self.stored.as_ref().map(Stored::history);
                let is_unverified =
                    matches!(basis, BootstrapBasis::Chosen { is_verified: false, .. });
                if let BootstrapBasis::Chosen { doubtful_work, .. } = &basis {
                    self.machine.doubt(doubtful_work);
                }
                let base = if let BootstrapBasis::Recovery(base) = basis {
                    // This goes into the first snapshot, so that no leader ever trusts the old
                    // state.
                    self.machine.mark_incomplete(epoch.0);
                    base
                } else {
                    history.unwrap_or_else(|| LogHistory::new(ClusterId(rand::random())))
                };
                if is_unverified {
                    let after = base.end().map_or((0, 0), |end| (end.term, end.index));
                    self.machine.note_gap(Gap { epoch: epoch.0, after });
                }
                let index = self.stored.as_ref().and_then(Stored::last).next_index();
                let last_log_id = Some(LogId::new_term_index(epoch.bootstrap_term(), index));
                let voters = openraft::Membership::new_with_defaults(vec![voters], []);
                let last_membership = RaftMembership::new(last_log_id, voters);
                let meta = SnapshotMeta { last_log_id, last_membership };
                let bootstrap = Some(Snapshot {
                    meta,
                    snapshot: lazyjoin_stored::encode(&self.machine).into(),
                });
                let epoch_info = Arc::new(EpochInfo {
                    epoch,
                    bootstrapper: node_id,
                    base,
                    is_unverified,
                    membership,
                });
                StartParams { node_id, epoch_info, stored: None, bootstrap }
            }
        };
        Ok((self.disk, params))
    }
}

/// Waits until this node is invited into an epoch, or the rules choose it to bootstrap one.
pub(crate) async fn await_start<M: StateMachine>(
    supervisor: &Supervisor<M>,
    node_id: NodeId,
) -> StartMode {
    use BootstrapDecision::{Blocked, Bootstrapper, NewCluster};
    let (mut logged, began) = (None, Instant::now());
    let (mut ticked_at, mut borrower) = (began, Borrower::default());
    let mut together = ((Vec::new(), false), began);
    let mut wanted: Option<(Round, Instant)> = None;
    let began = Instant::now();
    loop {
        let since_last = std::mem::replace(&mut ticked_at, Instant::now()).elapsed();
        supervisor.note_listening(since_last.min(LISTENING_PER_TICK_MAX));
        if let Some(epoch_info) = supervisor.invitation() {
            return StartMode::Join(epoch_info);
        }
        let (members, decided_at) = (supervisor.members(), clock::now());
        supervisor.keep_in_touch(&members);
        let statuses = supervisor.statuses_in(&members);
        let is_formed = statuses.iter().any(|status| status.epoch().is_some());
        let state = if is_formed { MemberState::CatchingUp } else { MemberState::Uninitialized };
        supervisor.set_state(state);

        let pending_nodes: Vec<_> = statuses.iter().filter(|it| it.report().is_some()).collect();
        let evidence = evidence(&members, &statuses);
        let mut advice = None;
        let own = pending_nodes.iter().position(|it| it.node_id == node_id);
        supervisor.set_lending(own.is_some_and(|own| may_lend(&evidence, own)));
        let mut decision = choose_bootstrapper(&evidence);
        // The epoch before may still have a majority, if one of these is a standby. Its lease must run out.
        let ids = Vec::from_iter(pending_nodes.iter().map(|it| it.node_id));
        // A lone standby may have run before it was given the address, which only a worker's call shows.
        let is_lone = members.count() == 1;
        let is_called =
            is_lone && evidence.reports.iter().any(|it| it.workers.len() > it.outdated.len());
        let company = (ids.clone(), is_called);
        if ids.len() == majority(members.count()) && company != together.0 {
            together = (company, Instant::now());
        }
        let may_be_standby = match is_lone {
            true => supervisor.may_have_standby,
            false => ids.len() < more_than_majority(members.count()),
        };
        let must_wait = may_be_standby && together.1.elapsed() < BARE_MAJORITY_WAIT;
        let other = match decision {
            Bootstrapper { at, .. } if Some(at) != own && !must_wait => {
                Some(pending_nodes[at].node_id)
            }
            _ => None,
        };
        let mut is_ready = borrower.has_log_of(other) == other.is_some() && !must_wait;
        let at = if let Bootstrapper { at, .. } = decision { Some(at) } else { None };
        let missing = |promise| missing_promises(&evidence, at?, promise);
        let needs_promises = is_ready && missing(None).is_some();
        wanted.take_if(|(round, _)| !needs_promises || evidence.outbids(round.promise));
        // A promise ends the epoch before, so none is asked for on the strength of old statuses.
        if needs_promises
            && evidence.wanted_promise().is_none()
            && let Ok(Some((_, log))) = evidence.best_log()
            && are_still_pending(&members, &pending_nodes).await
        {
            let Epoch(epoch) = next_epoch(&statuses, &evidence, None);
            let promise = Promise { cluster: log.cluster, epoch, token: rand::random() };
            wanted = Some((Round::first(promise), Instant::now()));
        }
        // An early promise may have been lost with its disk before the last one was given.
        if let Some(second) = wanted.and_then(|(round, _)| round.next(&evidence, at?)) {
            wanted = Some((second, Instant::now()));
        }
        let awaited = wanted.map(|(round, since)| (round.promise, since));
        let promise = awaited.map(|it| it.0);
        supervisor.ask_for_promise(awaited, promise.or(evidence.wanted_promise()));
        is_ready &= missing(promise).is_none();
        if evidence.reports.iter().any(|it| it.wanted.is_some_and(|it| it.1 > LISTEN_MIN))
            && let Some(silent) = missing(evidence.wanted_promise())
        {
            decision = Blocked(BootstrapObstacle::Unverified { silent });
        }
        let basis = match (decision, detect_loss(&evidence)) {
            (Bootstrapper { .. }, _) if !is_ready => None,
            (Bootstrapper { at, is_verified }, _) => {
                let doubtful_work = doubtful_work(&evidence, at);
                Some(BootstrapBasis::Chosen { is_verified, doubtful_work })
            }
            // A client sends `init` to every coordinator at once, and rival epochs would split the
            // majority. So only the first member bootstraps, whichever of them was asked.
            (NewCluster, _) => (node_id.member() == 0 && statuses.iter().any(Status::wants_init))
                .then_some(BootstrapBasis::Init),
            (Blocked(_), Some(loss)) if statuses.iter().any(Status::wants_recovery) => {
                let is_bootstrapper = pending_nodes[loss.bootstrapper].node_id == node_id;
                (is_bootstrapper && !must_wait).then_some(BootstrapBasis::Recovery(loss.history))
            }
            (Blocked(obstacle), loss) => {
                let text = explain(&obstacle, loss.is_some(), &members, &pending_nodes);
                let kind = Some((std::mem::discriminant(&obstacle), loss.is_some()));
                if began.elapsed() > 2 * LISTEN_MIN && std::mem::replace(&mut logged, kind) != kind
                {
                    tracing::warn!("the quorum cannot form yet: {text}");
                }
                // A minority cannot tell whether the others have a leader.
                advice = (obstacle != BootstrapObstacle::TooFewCoordinators).then_some(text);
                None
            }
        };
        *supervisor.obstacle.lock() = advice;
        if let Some(basis) = basis
            && are_still_pending(&members, &pending_nodes).await
            && supervisor.members().membership == members.membership
        {
            let recovered =
                if let BootstrapBasis::Recovery(base) = &basis { Some(base) } else { None };
            let epoch = match promise.filter(|_| recovered.is_none()) {
                Some(promise) => Epoch(promise.epoch),
                None => next_epoch(&statuses, &evidence, recovered),
            };
            let (membership, borrowed) = (&members.membership, borrower.into_log());
            return plan_bootstrap(membership, epoch, &pending_nodes, basis, borrowed, decided_at);
        }
        borrower.fetch_if_due(&members, node_id).await;
        // A join with no cluster waits for this, and its worker calls at once.
        sleep(if is_lone { TICK.min(began.elapsed() / 4) } else { TICK }).await;
    }
}

/// What these statuses, which are in member order, say about a bootstrap.
pub(crate) fn evidence(members: &PeerSet, statuses: &[Status]) -> Evidence {
    let applied = statuses.iter().flat_map(|status| match &status.state {
        NodeState::Pending { applied_elsewhere, .. } => applied_elsewhere.as_slice(),
        NodeState::Active(_) => &[],
    });
    Evidence {
        members: members.count(),
        has_vacancy: members.membership.vacancy().is_some(),
        reports: statuses.iter().filter_map(Status::report).cloned().collect(),
        active: applied.cloned().collect(),
    }
}

/// Asks each of these nodes again. A node is pending from its creation until it enters an epoch,
/// and never afterwards. So if each still is, there was one moment at which all were, and since
/// that moment no earlier epoch has had a majority.
async fn are_still_pending(members: &PeerSet, pending_nodes: &[&Status]) -> bool {
    let others =
        pending_nodes.iter().map(|it| it.node_id).filter(|it| Some(it.member()) != members.own);
    let checks = others.map(async |node_id| {
        let status = members.ask_status(node_id.member()).await;
        status.is_ok_and(|status| status.node_id == node_id && status.report().is_some())
    });
    join_all(checks).await.into_iter().all(|still| still)
}

/// A number beyond every epoch that these nodes have, that a worker has promised, or that a recovery continues.
fn next_epoch(statuses: &[Status], evidence: &Evidence, recovered: Option<&LogHistory>) -> Epoch {
    let clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let witnessed = recovered.and_then(LogHistory::end).map(|end| end.epoch());
    let epochs = statuses.iter().filter_map(Status::epoch).chain(witnessed);
    number_epoch(evidence, epochs.max(), clock, rand::random())
}

/// Gives every member a vote in the new epoch, whether present or not.
fn plan_bootstrap(
    membership: &Membership,
    epoch: Epoch,
    pending_nodes: &[&Status],
    basis: BootstrapBasis,
    borrowed: Option<Stored>,
    decided_at: Instant,
) -> StartMode {
    let voter = |member| {
        let mut node_ids = pending_nodes.iter().map(|pending| pending.node_id);
        node_ids.find(|node_id| node_id.member() == member).unwrap_or(NodeId::vacant(member))
    };
    let present = pending_nodes.len();
    tracing::info!(epoch = epoch.0, present, "bootstrapping an epoch of the quorum");
    let voters = (0..membership.members.len()).map(voter).collect();
    let borrowed = borrowed.map(Box::new);
    StartMode::Bootstrap {
        borrowed,
        epoch,
        voters,
        membership: membership.clone(),
        basis,
        decided_at,
    }
}
