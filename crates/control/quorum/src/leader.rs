//! The Raft configuration changes by which a leader replaces dead nodes with their successors.
//!
//! A restarted coordinator's new node is invited, added as a learner, and, once it has caught up,
//! swapped for the voter with the same member index. Each step is derived afresh from the current
//! configuration, so any leader can finish what another began.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use openraft::{ChangeMembers, EmptyNode, ReadPolicy};
use tokio::time::{sleep, timeout};

use crate::members::NodeId;
use crate::message::Status;
use crate::raft::Metrics;
use crate::raft_node::RaftNode;
use crate::rules::{LeaderContact, majority};
use crate::supervisor::{Supervisor, TICK};
use crate::{MemberState, StateMachine};

const STEP_TIME_MAX: Duration = Duration::from_secs(5);
const TRANSFER_PAUSE: Duration = Duration::from_millis(500);

/// Runs on every node, and takes one step on each tick while that node leads.
pub(crate) async fn reconfigure_while_leading<M: StateMachine>(
    node: &RaftNode<M>,
    supervisor: &Supervisor<M>,
) -> Infallible {
    loop {
        let metrics = node.metrics();
        if node.leader_contact(&metrics) == LeaderContact::Leading && node.is_sure() {
            timeout(STEP_TIME_MAX, step(node, &metrics, supervisor)).await.ok();
        }
        sleep(TICK).await;
    }
}

async fn step<M: StateMachine>(node: &RaftNode<M>, metrics: &Metrics, supervisor: &Supervisor<M>) {
    let statuses = supervisor.statuses();
    let active = statuses.iter().filter(|status| status.active_in(&node.epoch_info).is_some());
    let active: Vec<_> = active.map(|status| status.node_id).collect();
    // Raft still has this node as leader of a term that it has given up, so force a new term.
    if *node.abandoned_term.lock() == Some(metrics.current_term) {
        transfer_leadership(node, metrics, &active).await;
    }
    let (ahead, others) = statuses.iter().partition(|it| it.has_log_beyond(&node.epoch_info));
    invite_pending(node, others).await;
    if let Some(change) = next_change(metrics, &active)
        && let Err(error) = node.raft.change_membership(change, false).await
    {
        tracing::debug!(%error, "a change of membership will be tried again");
    }
    // Such a log may be the last copy of what a standby's epoch has confirmed beside this one.
    if !Vec::is_empty(&ahead) && supervisor.roll_calls.call(node, supervisor).await.is_ok() {
        invite_pending(node, ahead).await;
    }
}

/// Returns when another coordinator leads, or none can.
pub(crate) async fn step_down<M: StateMachine>(node: &RaftNode<M>, supervisor: &Supervisor<M>) {
    let is_led_by_another =
        |it: &MemberState| matches!(it, MemberState::Following { leader: Some(_) });
    let mut member_state = supervisor.member_state.subscribe();
    while !is_led_by_another(&member_state.borrow()) {
        let voters = Vec::from_iter(node.voters(&supervisor.statuses()).map(|it| it.node_id));
        if voters.len() < majority(supervisor.size).max(2) {
            return;
        }
        let metrics = node.metrics();
        let transferring = async {
            transfer_leadership(node, &metrics, &voters).await;
            sleep(TICK).await;
        };
        tokio::select! {
            () = transferring => {}
            _ = member_state.wait_for(is_led_by_another) => {}
        }
    }
}

/// Asks the most up-to-date of the `active` voters to start an election.
async fn transfer_leadership<M: StateMachine>(
    node: &RaftNode<M>,
    metrics: &Metrics,
    active: &[NodeId],
) {
    let voters = metrics.membership_config.voter_ids();
    let successors = voters.filter(|voter| *voter != node.node_id && active.contains(voter));
    if let Some(successor) = successors.max_by_key(|successor| matched(metrics, *successor)) {
        node.raft.trigger().transfer_leader(successor).await.ok();
        sleep(TRANSFER_PAUSE).await;
    }
}

/// Entering an epoch overwrites the node's disk. A ReadIndex that succeeds after the node's id was
/// drawn shows that this epoch was still running then, so the disk cannot hold anything from a
/// later epoch.
async fn invite_pending<M: StateMachine>(node: &RaftNode<M>, statuses: Vec<&Status>) {
    let pending_nodes = statuses.iter().filter(|status| status.report().is_some());
    let uninvited: Vec<_> = pending_nodes
        .map(|status| (status.node_id.member(), status.node_id))
        .filter(|(member, node_id)| node.invited.lock().get(member) != Some(node_id))
        .collect();
    if !uninvited.is_empty()
        && node.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_ok()
        && node.is_sure()
    {
        node.invited.lock().extend(uninvited);
    }
}

/// In order of priority: finishes a joint configuration, removes learners whose process has
/// restarted, adds a new node as a learner, or promotes a learner that has caught up.
fn next_change(metrics: &Metrics, active: &[NodeId]) -> Option<ChangeMembers<NodeId, EmptyNode>> {
    let stored = &metrics.membership_config;
    let voters = match &stored.get_joint_config()[..] {
        [voters] => voters,
        unfinished => return unfinished.last().cloned().map(ChangeMembers::ReplaceAllVoters),
    };
    let learners: BTreeSet<_> = stored.membership().non_write_voter_ids().collect();
    let is_displaced =
        |old: &NodeId| active.iter().any(|new| new.member() == old.member() && new != old);

    let dead_learners: BTreeSet<_> = learners.iter().copied().filter(is_displaced).collect();
    if !dead_learners.is_empty() {
        return Some(ChangeMembers::RemoveNodes(dead_learners));
    }
    if let Some(&newcomer) = active.iter().find(|node_id| stored.get_node(node_id).is_none()) {
        return Some(ChangeMembers::AddNodes([(newcomer, EmptyNode {})].into()));
    }
    let added_at = stored.log_id().map(|id| id.index);
    let is_ready = |it: &&NodeId| learners.contains(it) && matched(metrics, **it) >= added_at;
    let ready = *active.iter().find(is_ready)?;
    let staying = voters.iter().copied().filter(|voter| voter.member() != ready.member());
    Some(ChangeMembers::ReplaceAllVoters(staying.chain([ready]).collect()))
}

/// The follower's match index.
fn matched(metrics: &Metrics, follower: NodeId) -> Option<u64> {
    metrics.replication.as_ref()?.get(&follower)?.map(|id| id.index)
}
