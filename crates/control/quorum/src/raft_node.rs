//! One openraft node in one epoch, from its start until the epoch ends or its disk fails.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use lazyjoin_model::WitnessedPosition;
use openraft::async_runtime::WatchReceiver;
use openraft::storage::RaftLogStorage;
use openraft::{Instant as _, LogIdOptionExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::barrier::Barrier;
use crate::leader::reconfigure_while_leading;
use crate::members::{MemberIndex, NodeId, PeerSet};
use crate::message::{ActiveStatus, NodeState, Status};
use crate::network::Network;
use crate::peer::Peer;
use crate::pending::StartParams;
use crate::raft::{EpochInfo, Metrics, Raft, Vote, position, settings};
use crate::roll_call::clear_newcomers;
use crate::rules::{
    Heard, LeaderContact, LogPosition, ReachableMember, Touch, can_elect, epoch_has_ended,
    leave_no_rival, majority,
};
use crate::store::{AppliedState, Log, Stored, Writer};
use crate::supervisor::{Supervisor, TICK};
use crate::{MemberState, StateMachine, clock};

/// A leader that has not heard from a majority for this long stops acting as one.
const LEADER_SILENCE_MAX: Duration = Duration::from_secs(3);
/// A follower stops sending callers to a leader that has been silent for this long.
const FOLLOWER_SILENCE_MAX: Duration = Duration::from_secs(1);

pub(crate) struct RaftNode<M: StateMachine> {
    pub node_id: NodeId,
    pub epoch_info: Arc<EpochInfo>,
    pub raft: Raft<M>,
    pub state: AppliedState<M>,
    /// For each member, the node id that may enter the epoch. The supervisor sends the invitations.
    pub invited: Mutex<BTreeMap<MemberIndex, NodeId>>,
    pub barrier: Barrier,
    /// The last term in which this node stopped being [`MemberState::Leading`]. It never reports
    /// leading that term again, so a caller that starts to lead knows that none of its earlier
    /// proposals is still in flight.
    pub abandoned_term: Mutex<Option<u64>>,
    pub touch: Arc<Mutex<Touch>>,
    /// For each member, its latest node that is known to be [cleared](leave_no_rival).
    cleared: Mutex<BTreeMap<MemberIndex, NodeId>>,
    writer: Writer,
    /// Whether the quorum has a single member, which needs no acknowledgements to lead.
    is_alone: bool,
}

impl<M: StateMachine> RaftNode<M> {
    pub async fn start(
        supervisor: &Supervisor<M>,
        writer: Writer,
        params: StartParams,
        touch: Arc<Mutex<Touch>>,
    ) -> io::Result<Self> {
        let StartParams { node_id, epoch_info, stored, bootstrap } = params;
        let mut log = Log::new(writer.clone(), stored.as_ref())?;
        // Votes are not stored, so start in the term of the last entry. Otherwise a leader of an
        // earlier term could truncate this log.
        let last_term = stored.as_ref().and_then(Stored::last).map(|last| position(&last).term);
        let term = last_term.unwrap_or(epoch_info.epoch.bootstrap_term());
        log.save_vote(&Vote::new(term, NodeId::vacant(node_id.member()))).await?;

        let voters = bootstrap.iter().flat_map(|first| first.meta.last_membership.voter_ids());
        let founders = BTreeMap::from_iter(voters.map(|voter| (voter.member(), voter)));
        if let Some(first) = &bootstrap {
            log.begin_with(first);
        }
        let state =
            AppliedState::new(writer.clone(), bootstrap.or(stored.map(|it| it.snapshot))).await?;
        let (members, bootstrapper) = (supervisor.membership.subscribe(), epoch_info.bootstrapper);
        let network = Network { members, from: node_id, bootstrapper };
        let raft = Raft::new(node_id, settings(), network, log, state.clone()).await;
        Ok(Self {
            node_id,
            epoch_info,
            raft: raft.map_err(io::Error::other)?,
            state,
            invited: Mutex::new(founders.clone()),
            cleared: Mutex::new(founders),
            barrier: Barrier::default(),
            abandoned_term: Mutex::new(None),
            touch,
            writer,
            is_alone: supervisor.size == 1,
        })
    }

    /// Returns when the epoch has ended, or with an error when the disk or Raft has failed.
    pub async fn serve(&self, supervisor: &Supervisor<M>) -> io::Result<()> {
        tokio::select! {
            ended = self.watch(supervisor) => ended,
            never = reconfigure_while_leading(self, supervisor) => match never {},
            never = clear_newcomers(self, supervisor) => match never {},
            never = self.follow_membership(supervisor) => match never {},
        }
    }

    /// Adopts each list of coordinators that the log brings. Until this node has caught up, its
    /// state may come from a bootstrap snapshot whose last entries will never be committed.
    async fn follow_membership(&self, supervisor: &Supervisor<M>) -> Infallible {
        loop {
            if self.has_caught_up()
                && let Some(membership) = self.state.membership()
            {
                supervisor.membership.adopt(membership).await;
            }
            sleep(TICK).await;
        }
    }

    /// Follows Raft's metrics: publishes this coordinator's state, triggers the first election and
    /// the snapshots, and returns when the epoch has ended.
    async fn watch(&self, supervisor: &Supervisor<M>) -> io::Result<()> {
        let mut changes = self.raft.server_metrics();
        let mut applies = self.raft.metrics();
        let (mut leader_seen_at, mut last_snapshot) = (Instant::now(), None);
        let mut should_campaign = self.epoch_info.bootstrapper == self.node_id;
        loop {
            let metrics = self.metrics();
            metrics.running_state.clone().map_err(io::Error::other)?;
            if !self.writer.is_healthy() {
                return Err(io::Error::other("the disk does not complete writes"));
            }
            if supervisor.may_have_forgotten() {
                tracing::warn!(
                    "the clock has leapt, so this coordinator catches up as after a restart"
                );
                return Ok(());
            }
            if self.review_touch(supervisor, &metrics) {
                tracing::warn!(
                    "this epoch of the quorum was out of touch, and may not be the latest"
                );
                return Ok(());
            }
            self.publish_state(supervisor, &metrics);

            let heard_at = self.silence(&metrics).and_then(|it| Instant::now().checked_sub(it));
            let statuses = supervisor.statuses();
            let mut members_up = Vec::from_iter(statuses.iter().map(|it| self.as_reachable(it)));
            // A leader that has lost its majority still sends heartbeats. They must not hold this
            // node in an epoch that can never commit again. Nor must those of one whose address another
            // process has taken, since no worker or client can call it.
            let is_powerless = |it: &Status| {
                let leader =
                    metrics.current_leader.filter(|leader| leader.member() == it.node_id.member());
                leader.is_some_and(|leader| leader != it.node_id || !it.has_leader())
            };
            if statuses.iter().any(is_powerless) {
                let followers = members_up.iter_mut().map(|it| &mut it.leader_contact);
                followers
                    .filter(|it| **it == LeaderContact::HasLeader)
                    .for_each(|it| *it = LeaderContact::Leaderless);
            } else {
                leader_seen_at = leader_seen_at.max(heard_at.unwrap_or(leader_seen_at));
            }
            let voters = metrics.membership_config.get_joint_config();
            if epoch_has_ended(supervisor.size, voters, &members_up, leader_seen_at.elapsed()) {
                tracing::warn!("this epoch of the quorum cannot elect a leader any more");
                return Ok(());
            }
            if supervisor.has_seen_replaced(self) {
                tracing::error!("the workers have gone on to a later epoch of the quorum");
                return Ok(());
            }

            // A trigger fails only once Raft has stopped, which the next iteration reports.
            let entered = statuses.iter().filter(|it| it.active_in(&self.epoch_info).is_some());
            if should_campaign && entered.count() >= majority(supervisor.size) {
                should_campaign = false;
                self.raft.trigger().elect(true).await.ok();
            }
            if self.state.wants_snapshot() {
                self.raft.trigger().snapshot().await.ok();
            }
            // Purging lags by one snapshot, so a follower that is only a little behind can catch up
            // from the log.
            if metrics.snapshot != last_snapshot
                && let Some(index) = std::mem::replace(&mut last_snapshot, metrics.snapshot).index()
            {
                self.raft.trigger().purge_log(index).await.ok();
            }

            let is_about_to_lead = metrics.state.is_leader() && supervisor.led_term().is_none();
            let change = async {
                if is_about_to_lead { applies.changed().await } else { changes.changed().await }
            };
            if let Ok(Err(stopped)) = timeout(TICK, change).await {
                return Err(io::Error::other(stopped));
            }
        }
    }

    /// Returns whether this node has been in doubt for so long that it should leave the epoch.
    fn review_touch(&self, supervisor: &Supervisor<M>, metrics: &Metrics) -> bool {
        let members = supervisor.members();
        let as_heard = |(asked_at, status): (Instant, Status)| {
            Some(Heard { asked_at, is_sure: status.active_in(&self.epoch_info)?.is_sure })
        };
        let peers =
            Vec::from_iter(members.peers().filter_map(Peer::prompt_status).filter_map(as_heard));
        let have_vouched = |since| {
            if self.is_alone && !supervisor.may_have_standby {
                return true;
            }
            let Some(applied) = self.applied() else { return false };
            let log = self.epoch_info.base.continued_to(applied.into());
            let (witnesses, places) = self.state.read(|it| (it.witnesses(), it.places()));
            match witnesses.members().is_empty() {
                // It then takes every coordinator to bootstrap. Only a leader knows that the set is empty.
                true => metrics.state.is_leader() && applied.term == metrics.current_term,
                false => supervisor.is_vouched_for(&log, &witnesses, &places, since),
            }
        };
        // Only this task changes it, and a status must not wait for the state or the reports.
        let mut touch = *self.touch.lock();
        let should_leave = touch.review(clock::now(), &peers, have_vouched);
        *self.touch.lock() = touch;
        should_leave
    }

    /// Whether this node may take it that no later epoch has confirmed anything.
    pub fn is_sure(&self) -> bool {
        self.touch.lock().is_sure(clock::now())
    }

    pub fn clear(&self, nodes: Vec<NodeId>) {
        self.cleared.lock().extend(nodes.into_iter().map(|it| (it.member(), it)));
    }

    /// Whether this node and these peers, all in its epoch, show that there is no later one.
    pub fn leaves_no_rival_with(&self, peers: Vec<NodeId>) -> bool {
        let is_present = |it: &&NodeId| **it == self.node_id || peers.contains(it);
        let cleared = self.cleared.lock().values().filter(is_present).count();
        leave_no_rival(self.epoch_info.membership.members.len(), cleared)
    }

    /// Whether the peers that have lately answered are too few to show that.
    pub fn may_have_rival(&self, supervisor: &Supervisor<M>) -> bool {
        let members = supervisor.members();
        let statuses = members.peers().filter_map(Peer::prompt_status).map(|it| it.1);
        let here = statuses.filter(|it| it.active_in(&self.epoch_info).is_some());
        !self.leaves_no_rival_with(here.map(|it| it.node_id).collect())
    }

    fn publish_state(&self, supervisor: &Supervisor<M>, metrics: &Metrics) {
        let term = metrics.current_term;
        let applied = self.state.applied();
        let votes = applied.last_membership.voter_ids().any(|voter| voter == self.node_id);
        let may_lead = applied.last_log_id.is_some_and(|last| position(&last).term == term)
            && *self.abandoned_term.lock() != Some(term)
            // A lone coordinator keeps its term, since it could hand over to nobody. Its barrier waits.
            && (self.is_alone || self.is_sure());
        let member_state = match self.leader_contact(metrics) {
            LeaderContact::Leading if may_lead => {
                MemberState::Leading { cluster: self.epoch_info.base.cluster, term }
            }
            _ if !votes || !self.has_caught_up() => MemberState::CatchingUp,
            LeaderContact::HasLeader => {
                let leader = metrics.current_leader.map(NodeId::member);
                let leader = leader.filter(|&it| it != self.node_id.member());
                let address = |it| supervisor.members().membership.members.get(it).cloned()?;
                MemberState::Following { leader: leader.and_then(address) }
            }
            _ => MemberState::Following { leader: None },
        };
        let led_term = supervisor.led_term();
        if led_term.is_some() && led_term != member_state.term() {
            *self.abandoned_term.lock() = led_term;
        }
        supervisor.set_state(member_state);
    }

    pub fn metrics(&self) -> Metrics {
        self.raft.metrics().borrow_watched().clone()
    }

    /// How long ago a follower heard from a leader, or a leader from a majority.
    fn silence(&self, metrics: &Metrics) -> Option<Duration> {
        match metrics.state.is_leader() {
            true if self.is_alone => Some(Duration::ZERO),
            true => metrics.last_quorum_acked.map(|at| at.elapsed()),
            false => metrics.last_leader_contact.map(|at| at.elapsed()),
        }
    }

    pub fn leader_contact(&self, metrics: &Metrics) -> LeaderContact {
        match (metrics.state.is_leader(), self.silence(metrics)) {
            (true, Some(silence)) if silence < LEADER_SILENCE_MAX => LeaderContact::Leading,
            (false, Some(silence)) if silence < FOLLOWER_SILENCE_MAX => LeaderContact::HasLeader,
            _ => LeaderContact::Leaderless,
        }
    }

    /// Whether this node has applied an entry that was committed after its id was drawn. Its log
    /// then has every earlier commit, however old its disk was.
    pub fn has_caught_up(&self) -> bool {
        let applied = self.state.applied();
        applied.last_membership.get_node(&self.node_id).is_some()
            && applied.last_log_id.is_some_and(|last| position(&last).is_from_leader())
    }

    /// The end of the log on this node's disk, once it has caught up.
    pub fn synced(&self) -> Option<LogPosition> {
        self.writer.synced().filter(|_| self.has_caught_up())
    }

    /// The last entry that this node has applied, once it has caught up.
    pub fn applied(&self) -> Option<WitnessedPosition> {
        let last = self.has_caught_up().then(|| self.state.applied().last_log_id)??;
        Some(position(&last).in_cluster(self.epoch_info.base.cluster))
    }

    /// The voters that answer and have caught up.
    pub fn voters<'a>(&self, statuses: &'a [Status]) -> impl Iterator<Item = &'a Status> {
        let voters: Vec<_> = self.metrics().membership_config.voter_ids().collect();
        statuses.iter().filter(move |status| {
            voters.contains(&status.node_id)
                && status.active_in(&self.epoch_info).is_some_and(|active| active.synced.is_some())
        })
    }

    pub fn status(&self, members: &PeerSet, searching_workers: usize) -> NodeState {
        let (metrics, others) = (self.metrics(), members.peers().filter_map(Peer::status));
        let present = others.map(|other| other.node_id).chain([self.node_id]).collect();
        let cleared = self.cleared.lock().values().copied().collect();
        let active = ActiveStatus {
            cleared,
            searching_workers,
            is_electable: can_elect(metrics.membership_config.get_joint_config(), &present),
            epoch_info: self.epoch_info.clone(),
            leader_contact: self.leader_contact(&metrics),
            synced: self.synced(),
            is_sure: (self.has_caught_up() || self.epoch_info.bootstrapper == self.node_id)
                && self.is_sure(),
        };
        NodeState::Active(active)
    }

    fn as_reachable(&self, status: &Status) -> ReachableMember {
        let here = status.active_in(&self.epoch_info);
        ReachableMember {
            node_id: (here.is_some() || status.report().is_some()).then_some(status.node_id),
            leader_contact: here.map_or(LeaderContact::Leaderless, |active| active.leader_contact),
            hears_leaderless_majority: status.hears_leaderless_majority(),
        }
    }
}
