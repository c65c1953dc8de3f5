//! What a leader does for the quorum itself: it brings new identities in, one step at a time.
//!
//! Every step is worked out afresh from the membership, so any leader can finish another's work.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use openraft::{ChangeMembers, EmptyNode, ReadPolicy};
use tokio::time::{sleep, timeout};

use crate::member::Member;
use crate::message::Status;
use crate::node::{Node, TICK};
use crate::raft::Metrics;
use crate::rules::{Guidance, majority};
use crate::seats::Identity;
use crate::{Machine, Standing};

const STEP_TIME_MAX: Duration = Duration::from_secs(5);
const HANDOVER_PAUSE: Duration = Duration::from_millis(500);

impl<M: Machine> Member<M> {
    pub(crate) async fn lead(&self, node: &Node<M>) -> Infallible {
        loop {
            let metrics = self.metrics();
            if self.guidance(&metrics) == Guidance::Leading {
                timeout(STEP_TIME_MAX, self.step(&metrics, &node.statuses())).await.ok();
            }
            sleep(TICK).await;
        }
    }

    async fn step(&self, metrics: &Metrics, statuses: &[Status]) {
        let inside = statuses.iter().filter(|status| status.inside_of(&self.charter).is_some());
        let inside: Vec<_> = inside.map(|status| status.identity).collect();
        if *self.spent_term.lock() == Some(metrics.current_term) {
            self.hand_over(metrics, &inside).await;
        }
        self.welcome(statuses).await;
        if let Some(change) = next_change(metrics, &inside)
            && let Err(error) = self.raft.change_membership(change, false).await
        {
            tracing::debug!(%error, "a change of membership will be tried again");
        }
    }

    /// Returns when another coordinator leads, or none can.
    pub(crate) async fn step_down(&self, node: &Node<M>) {
        let is_led_by_another =
            |standing: &Standing| matches!(standing, Standing::Following { leader: Some(_) });
        let mut standing = node.standing.subscribe();
        while !is_led_by_another(&standing.borrow()) {
            let voters = Vec::from_iter(self.voters(&node.statuses()).map(|it| it.identity));
            if voters.len() < majority(node.seats().count()).max(2) {
                return;
            }
            let metrics = self.metrics();
            let handing_over = async {
                self.hand_over(&metrics, &voters).await;
                sleep(TICK).await;
            };
            tokio::select! {
                () = handing_over => {}
                _ = standing.wait_for(is_led_by_another) => {}
            }
        }
    }

    /// Brings about a new term.
    async fn hand_over(&self, metrics: &Metrics, inside: &[Identity]) {
        let voters = metrics.membership_config.voter_ids();
        let heirs = voters.filter(|voter| *voter != self.identity && inside.contains(voter));
        if let Some(heir) = heirs.max_by_key(|heir| matched(metrics, *heir)) {
            self.raft.trigger().transfer_leader(heir).await.ok();
            sleep(HANDOVER_PAUSE).await;
        }
    }

    /// Entering an era overwrites the disk. A barrier after the identity was drawn shows that this
    /// era was still running then, so that the disk holds nothing from a later one.
    async fn welcome(&self, statuses: &[Status]) {
        let outsiders = statuses.iter().filter(|status| status.offer().is_some());
        let unwelcomed: Vec<_> = outsiders
            .map(|status| (status.identity.seat(), status.identity))
            .filter(|(seat, identity)| self.welcomes.lock().get(seat) != Some(identity))
            .collect();
        if !unwelcomed.is_empty()
            && self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_ok()
        {
            self.welcomes.lock().extend(unwelcomed);
        }
    }
}

fn next_change(
    metrics: &Metrics,
    inside: &[Identity],
) -> Option<ChangeMembers<Identity, EmptyNode>> {
    let stored = &metrics.membership_config;
    let voters = match &stored.get_joint_config()[..] {
        [voters] => voters,
        unfinished => return unfinished.last().cloned().map(ChangeMembers::ReplaceAllVoters),
    };
    let learners: BTreeSet<_> = stored.membership().non_write_voter_ids().collect();
    let is_displaced =
        |old: &Identity| inside.iter().any(|new| new.seat() == old.seat() && new != old);

    let dead_learners: BTreeSet<_> = learners.iter().copied().filter(is_displaced).collect();
    if !dead_learners.is_empty() {
        return Some(ChangeMembers::RemoveNodes(dead_learners));
    }
    if let Some(&newcomer) = inside.iter().find(|identity| stored.get_node(identity).is_none()) {
        return Some(ChangeMembers::AddNodes([(newcomer, EmptyNode {})].into()));
    }
    let added_at = stored.log_id().map(|id| id.index);
    let is_ready = |it: &&Identity| learners.contains(it) && matched(metrics, **it) >= added_at;
    let ready = *inside.iter().find(is_ready)?;
    let staying = voters.iter().copied().filter(|voter| voter.seat() != ready.seat());
    Some(ChangeMembers::ReplaceAllVoters(staying.chain([ready]).collect()))
}

fn matched(metrics: &Metrics, follower: Identity) -> Option<u64> {
    metrics.replication.as_ref()?.get(&follower)?.map(|id| id.index)
}
