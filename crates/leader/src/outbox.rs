//! The actions that are due, the sessions that can take orders, and the questions still open.

use std::collections::BTreeMap;

use lazyjoin_ledger::Revision;
use lazyjoin_model::{JobId, SegmentId, WorkerId};
use lazyjoin_protocol::session::{Order, Question};

use crate::planning::Asked;
use crate::{Action, Ticket};

#[derive(Default)]
pub(crate) struct Outbox {
    actions: Vec<Action>,
    /// Each session's open questions, which end with it.
    sessions: BTreeMap<WorkerId, BTreeMap<u64, Topic>>,
    questions_asked: u64,
}

/// Why a question was asked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Topic {
    /// The mark covers the log up to this sequence.
    Witness(u64),
    Keep,
    /// For the plan of the request that waits under this ticket.
    Plan(Ticket, Asked),
    /// For the dry run that waits under this ticket, about its table in S3.
    Preview(Ticket),
    /// With the copies that the worker was credited with when it was asked.
    Inventory(Vec<SegmentId>),
    /// Whether it has these copies, which are to stand in for those of a retiring worker.
    Proof(Vec<SegmentId>),
    /// An inventory of one job alone.
    Sweep(JobId),
    Job(JobId, Subject),
    /// For an ended job's leftovers in S3.
    Tidy(JobId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Subject {
    /// The files of an attach or a load.
    Files,
    /// A join's copies, as of this revision of its ledger.
    Copies(Revision),
    /// This batch of the objects of an attach.
    Footers(usize),
    /// A table in S3: before its join starts, when the ledger is complete at this revision, and the
    /// write to its log.
    Vetting,
    Inspection(Revision),
    Publication,
}

impl Outbox {
    pub fn push(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub fn take_actions(&mut self) -> Vec<Action> {
        std::mem::take(&mut self.actions)
    }

    /// An order for a worker without a session is dropped. It is brought up to date if it returns.
    pub fn order(&mut self, worker: WorkerId, order: Order) {
        if self.is_in_session(worker) {
            self.actions.push(Action::Order(worker, order));
        }
    }

    pub fn broadcast(&mut self, order: Order) {
        let workers = self.sessions.keys();
        self.actions.extend(workers.map(|&worker| Action::Order(worker, order.clone())));
    }

    pub fn ask(&mut self, worker: WorkerId, question: Question, topic: Topic) {
        if let Some(open) = self.sessions.get_mut(&worker) {
            self.questions_asked += 1;
            open.insert(self.questions_asked, topic);
            self.actions.push(Action::Order(worker, Order::Ask(self.questions_asked, question)));
        }
    }

    pub fn answered(&mut self, worker: WorkerId, number: u64) -> Option<Topic> {
        self.sessions.get_mut(&worker)?.remove(&number)
    }

    pub fn is_asking(&self, worker: WorkerId, is_about: impl Fn(&Topic) -> bool) -> bool {
        self.sessions.get(&worker).is_some_and(|open| open.values().any(is_about))
    }

    pub fn is_asking_about(&self, worker: WorkerId, job: JobId) -> bool {
        self.is_asking(worker, |topic| matches!(topic, Topic::Job(about, _) if *about == job))
    }

    pub fn begin_session(&mut self, worker: WorkerId) {
        self.sessions.insert(worker, BTreeMap::new());
    }

    pub fn end_session(&mut self, worker: WorkerId) {
        self.sessions.remove(&worker);
        self.actions.retain(|action| !matches!(action, Action::Order(to, _) if *to == worker));
    }

    pub fn is_in_session(&self, worker: WorkerId) -> bool {
        self.sessions.contains_key(&worker)
    }

    pub fn sessions(&self) -> Vec<WorkerId> {
        self.sessions.keys().copied().collect()
    }
}
