//! The roll call behind [`Quorum::call_roll`](crate::Quorum::call_roll).
//!
//! Calls are numbered, and an answer to one counts for every earlier one. The coordinators are asked
//! first, since they are few. The witnesses are asked only if those are too few, or are late.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use lazyjoin_model::Address;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::members::NodeId;
use crate::raft_node::RaftNode;
use crate::rules::missing_witnesses;
use crate::supervisor::{Supervisor, TICK};
use crate::{RollCallError, StateMachine};

/// Long enough for workers to find a new leader, and shorter than a client waits for a reply.
const PATIENCE: Duration = Duration::from_secs(3);
/// While an earlier call is still unanswered, so that refused requests do not queue up.
const PATIENCE_IN_AN_OUTAGE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct RollCalls {
    /// The number of the latest call.
    pub to_coordinators: watch::Sender<u64>,
    /// The number of the latest call that the coordinators could not pass by themselves.
    pub to_witnesses: watch::Sender<u64>,
    answers: watch::Sender<Answers>,
}

/// The latest call that each node has answered, unless that has passed.
#[derive(Default)]
struct Answers {
    coordinators: BTreeMap<NodeId, u64>,
    witnesses: BTreeMap<Address, u64>,
    passed: u64,
    /// The first call since then that ran out of time.
    overdue: Option<u64>,
}

impl RollCalls {
    pub fn hear_coordinator(&self, node_id: NodeId, number: u64) {
        self.hear(number, |answers| answers.coordinators.entry(node_id).or_default());
    }

    pub fn hear_witness(&self, worker: &Address, number: u64) {
        self.hear(number, |answers| answers.witnesses.entry(worker.clone()).or_default());
    }

    fn hear(&self, number: u64, latest: impl FnOnce(&mut Answers) -> &mut u64) {
        self.answers.send_if_modified(|answers| {
            let is_open = number > answers.passed;
            if is_open {
                let latest = latest(answers);
                *latest = number.max(*latest);
            }
            is_open
        });
    }

    pub async fn call<M: StateMachine>(
        &self,
        node: &RaftNode<M>,
        supervisor: &Supervisor<M>,
    ) -> Result<(), RollCallError> {
        let overdue = self.answers.borrow().overdue;
        let is_outage = overdue.is_some_and(|number| self.count(node, number).is_err());
        let mut number = 0;
        self.to_coordinators.send_modify(|latest| {
            *latest += 1;
            number = *latest;
        });
        let until_passed = async || {
            let mut answers = self.answers.subscribe();
            while self.count(node, number).is_err() {
                // The witnesses can change too.
                timeout(TICK, answers.changed()).await.ok();
            }
        };
        if node.may_have_rival(supervisor) || timeout(TICK, until_passed()).await.is_err() {
            self.to_witnesses.send_modify(|latest| *latest = number.max(*latest));
            let patience = if is_outage { PATIENCE_IN_AN_OUTAGE } else { PATIENCE };
            timeout(patience, until_passed()).await.ok();
        }
        self.count(node, number).inspect_err(|_| {
            self.answers.send_modify(|answers| answers.overdue = answers.overdue.or(Some(number)))
        })
    }

    /// Passes the call with this number, if enough have answered it.
    fn count<M: StateMachine>(&self, node: &RaftNode<M>, number: u64) -> Result<(), RollCallError> {
        let present = Vec::from_iter(
            self.answers.borrow().coordinators.iter().filter(|it| *it.1 >= number).map(|it| *it.0),
        );
        if !node.leaves_no_rival_with(present) {
            // The answers are read first, so that the state has every doubt about those who gave them.
            let answered = self.answers.borrow().witnesses.clone();
            let (witnesses, places) = node.state.read(|it| (it.witnesses(), it.places()));
            let has_answered = |it: &Address| answered.get(it) >= Some(&number);
            let missing = missing_witnesses(&witnesses, &places, has_answered);
            if let Some(workers) = missing.filter(|_| self.answers.borrow().passed < number) {
                return Err(RollCallError::Unanswered { workers });
            }
        }
        self.answers.send_modify(|answers| {
            answers.passed = answers.passed.max(number);
            answers.overdue.take_if(|it| *it <= number);
            answers.coordinators.retain(|_, it| *it > number);
            answers.witnesses.retain(|_, it| *it > number);
        });
        Ok(())
    }
}

/// Runs on every node. The leader [clears](crate::rules::leave_no_rival) the nodes that have entered its
/// epoch, and the others learn of that from its status.
pub(crate) async fn clear_newcomers<M: StateMachine>(
    node: &RaftNode<M>,
    supervisor: &Supervisor<M>,
) -> Infallible {
    loop {
        let statuses = supervisor.statuses();
        let here = statuses.iter().filter_map(|it| Some((it, it.active_in(&node.epoch_info)?)));
        let is_cleared = |id: &NodeId| here.clone().any(|(_, active)| active.cleared.contains(id));
        let ids = here.clone().map(|(status, _)| status.node_id);
        let (known, newcomers): (Vec<_>, Vec<_>) = ids.partition(is_cleared);
        node.clear(known);
        if !newcomers.is_empty()
            && supervisor.led_term().is_some()
            && supervisor.roll_calls.call(node, supervisor).await.is_ok()
        {
            node.clear(newcomers);
        }
        sleep(TICK).await;
    }
}
