//! The read barrier behind [`Quorum::confirm`](crate::Quorum::confirm).
//!
//! A round has two steps:
//!
//! 1. The *durability check* waits until the processes now running on a majority of the members
//!    each say that their disk holds all that the leader has applied. Raft's match indexes cannot
//!    show that, because they remember acknowledgements from disks that have since been lost.
//! 2. Raft's ReadIndex then shows that this node still leads, if it has no doubt of its epoch.
//!
//! Callers that arrive during one round share the next.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lazyjoin_model::WitnessedPosition;
use openraft::ReadPolicy;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::StateMachine;
use crate::members::{MemberIndex, PeerSet};
use crate::membership::LocalMembership;
use crate::raft::position;
use crate::raft_node::RaftNode;
use crate::rules::{LogPosition, majority};
use crate::supervisor::TICK;

#[derive(Default)]
pub(crate) struct Barrier {
    rounds_begun: AtomicU64,
    /// The number and result of the last round to succeed. Whoever runs a round holds the lock.
    passed: Mutex<Option<(u64, WitnessedPosition)>>,
}

impl Barrier {
    /// Returns the applied position as of a round that began after this call. It retries for ever,
    /// so the caller sets the deadline.
    pub async fn pass<M: StateMachine>(
        &self,
        node: &RaftNode<M>,
        membership: &LocalMembership,
    ) -> WitnessedPosition {
        let begun_before = self.rounds_begun.load(Ordering::SeqCst);
        let mut passed = self.passed.lock().await;
        match *passed {
            Some((round, applied)) if round > begun_before => applied,
            _ => {
                let round = self.rounds_begun.fetch_add(1, Ordering::SeqCst) + 1;
                passed.insert((round, run_round(node, membership).await)).1
            }
        }
    }
}

async fn run_round<M: StateMachine>(
    node: &RaftNode<M>,
    membership: &LocalMembership,
) -> WitnessedPosition {
    let applied = || node.state.applied().last_log_id.as_ref().map(position);
    let wanted = applied();
    let check_durability = async |members: Arc<PeerSet>| {
        let checks = (0..members.count()).map(|it| until_synced(node, &members, it, wanted));
        FuturesUnordered::from_iter(checks).take(majority(members.count())).count().await
    };
    membership.restart_on_change(check_durability).await;
    while node.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_err() || !node.is_sure() {
        sleep(TICK).await;
    }
    let applied = applied().expect("a leader has applied its first entry");
    applied.in_cluster(node.epoch_info.base.cluster)
}

/// Returns once `member` says that its disk holds this epoch's log up to `wanted`.
async fn until_synced<M: StateMachine>(
    node: &RaftNode<M>,
    members: &PeerSet,
    member: MemberIndex,
    wanted: Option<LogPosition>,
) {
    let mut pause = Duration::from_millis(1);
    loop {
        let synced = if Some(member) == members.own {
            node.synced()
        } else {
            let status = members.ask_status(member).await.ok();
            status.and_then(|status| status.active_in(&node.epoch_info)?.synced)
        };
        if synced >= wanted {
            return;
        }
        sleep(pause).await;
        pause = TICK.min(2 * pause);
    }
}
