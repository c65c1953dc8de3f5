//! Collects the leader's actions, and remembers why each open question was asked of a worker.
//!
//! Nothing is sent to a worker that has no session. Questions end with their session, so an answer
//! always comes from the process that was asked.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lazyjoin_model::{Incarnation, JobId, SegmentId, Side, WorkerId};
use lazyjoin_protocol::parts::AnswerPart;
use lazyjoin_protocol::session::{Answer, Order, Question};

use super::read_back::ReadBack;
use crate::interface::{Action, Ticket};

#[derive(Default)]
pub(crate) struct Outbox {
    actions: Vec<Action>,
    /// The open questions of each session, by their numbers.
    sessions: BTreeMap<WorkerId, BTreeMap<u64, Topic>>,
    /// What has come of the answers to open questions. A worker sends no more than one message may hold.
    parts: BTreeMap<(WorkerId, u64), AnswerPart>,
    /// The questions that wait for their turns behind an open one.
    sequels: BTreeMap<(WorkerId, u64), VecDeque<Question>>,
    questions_asked: u64,
    /// A number for each session that no other has had in this term.
    session_numbers: BTreeMap<WorkerId, u64>,
    sessions_begun: u64,
    /// The workers that a job has told to abandon a copy of this committed version's files. It may land all
    /// the same, so maintenance sweeps there.
    pub abandoned_copies: Vec<(JobId, WorkerId)>,
    /// The repairs that are under way. A job that wants the same copy waits for it.
    pub repairing: BTreeSet<SegmentId>,
    /// The workers whose stores maintenance has searched since a recovery last restored a table. The catalog
    /// knows every copy that they had.
    pub searched_stores: BTreeSet<WorkerId>,
    pub read_back: ReadBack,
}

/// Why a question was asked, which decides the part of the leader that gets the answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Topic {
    /// To witness the log up to this sequence.
    Witness(u64),
    /// To keep records of the drops and replacements up to this sequence.
    Records(u64),
    /// The same, for the deletions that make room for a manifest.
    EarlyDrops(u64),
    /// Whether the worker still runs, now that this other incarnation has asked for its address.
    Rival(Incarnation),
    /// For the submitted request that waits under this ticket.
    Submission(Ticket, Inquiry),
    /// To store the manifest of the table that this job made.
    Keep(JobId),
    /// To list the manifests that the worker stores.
    Manifests,
    /// To list the worker's store. It holds the copies that the catalog credited to the worker when
    /// it was asked.
    Inventory(Vec<SegmentId>),
    /// To confirm these copies, which a listing has shown and the catalog does not name.
    Found(Vec<SegmentId>),
    /// To give these names to files that it stores under others.
    Relinked(Vec<SegmentId>),
    /// Links to the last copies that a worker has in the folders of ended versions.
    Salvage,
    /// To list or read attached files that the catalog does not credit to the worker.
    InputSearch,
    /// To verify copies that must outlive those of this retiring worker.
    Retirement(WorkerId),
    /// To verify a copy that is to be retained, or to acknowledge that a surplus one has been
    /// deleted.
    Trim(SegmentId),
    /// To list what the worker stores of one job, so that its garbage can be deleted.
    Sweep(JobId),
    Job(JobId, Subject),
    /// Whether the worker could store and copy a segment of this join.
    Probe(JobId),
    /// To delete the objects that an ended job has left in object storage.
    DeleteOrphans(JobId),
    /// Whether the table of a job that has failed here has its commit from elsewhere.
    Look(JobId),
}

impl Topic {
    /// Whether a copy that the answer calls missing is one that the leader was counting on.
    pub fn is_about_credited_copies(&self) -> bool {
        use Subject::{Confirmation, Kept, ReadBack};
        matches!(self, Topic::Retirement(_) | Topic::Job(_, ReadBack | Kept | Confirmation))
    }
}

/// What a running job has asked about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    /// The files of an attach, the links of a refresh, or what earlier leaders have left of an edit.
    Files,
    /// The managed copies of an attach.
    Replicas,
    /// A batch of the copies that it is to commit.
    ReadBack,
    /// A batch of those that a refresh means to keep, while its stages run.
    Kept,
    /// All of those that one holder has.
    Confirmation,
    /// This batch of the files of a stage's result.
    Errand(u32),
    /// This batch of the objects of an attach.
    Footers(usize),
    /// This batch of the files that an attach stamps.
    Stamps(usize),
    /// The destination in object storage, before the join starts.
    Preflight,
    /// Whether the destination has the commit of a job from an earlier epoch.
    Recheck,
    /// To record a refresh that leaves its destination unchanged.
    Record,
    /// This task of the compaction.
    Compaction { task: u32, merges: bool },
    /// The job's files and its destination, after it has lost so many races to other writers.
    Inspection(u32),
    /// The write to the destination that follows that inspection.
    Publication(u32),
}

/// What a worker has been asked on behalf of a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Inquiry {
    /// A size estimate or a sample, for a join's plan.
    Plan(PlanQuestion),
    /// The files that now lie in the folder of a repeated attach, or their checksums.
    Relisting,
    /// The table in object storage that a dry run's join would write.
    Preview,
    /// The commit of a repeated join.
    Search,
    /// This batch of the files of a refresh's attached tables.
    Stamps(usize),
}

/// What one worker was asked for the plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PlanQuestion {
    SizeEstimate(Side),
    Survey(Side),
    Sample,
    Census,
    KeyCounts,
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
            self.read_back.asked(worker, self.questions_asked, &question);
            self.actions.push(Action::Order(worker, Order::Ask(self.questions_asked, question)));
        }
    }

    /// Asks each question once the one before it has got [`Answer::Appended`]. Any other answer is that of them all.
    pub fn ask_in_turn(
        &mut self,
        worker: WorkerId,
        mut questions: VecDeque<Question>,
        topic: Topic,
    ) {
        let Some(first) = questions.pop_front() else { return };
        self.ask(worker, first, topic);
        if self.is_in_session(worker) && !questions.is_empty() {
            self.sequels.insert((worker, self.questions_asked), questions);
        }
    }

    /// Has the workers stop work on these open questions. A late answer is ignored.
    pub fn cancel_questions(&mut self, is_about: impl Fn(&Topic) -> bool) {
        for (&worker, open) in &mut self.sessions {
            let cancelled = open.extract_if(.., |_, topic| is_about(topic));
            self.actions
                .extend(cancelled.map(|(it, _)| Action::Order(worker, Order::CancelQuestion(it))));
        }
        self.forget_closed_questions();
    }

    pub fn add_part(&mut self, worker: WorkerId, number: u64, part: AnswerPart) {
        if self.topic(worker, number).is_some() {
            self.parts.entry((worker, number)).or_default().append(part);
        }
    }

    fn forget_closed_questions(&mut self) {
        let Outbox { sessions, parts, sequels, read_back, .. } = self;
        let is_open = |(worker, number): &(WorkerId, u64)| {
            sessions.get(worker).is_some_and(|it| it.contains_key(number))
        };
        parts.retain(|question, _| is_open(question));
        sequels.retain(|question, _| is_open(question));
        read_back.retain_open(|worker, number| is_open(&(worker, number)));
    }

    /// Closes a question, and returns its topic and its whole answer unless it was cancelled or another takes its turn.
    pub fn answered(
        &mut self,
        worker: WorkerId,
        number: u64,
        answer: Answer,
    ) -> Option<(Topic, Answer)> {
        let topic = self.sessions.get_mut(&worker)?.remove(&number)?;
        self.read_back.answered(worker, number, &answer);
        if let (Some(rest), Answer::Appended) = (self.sequels.remove(&(worker, number)), &answer) {
            self.ask_in_turn(worker, rest, topic);
            return None;
        }
        Some(match self.parts.remove(&(worker, number)) {
            Some(parts) => (topic, parts.complete(answer)),
            None => (topic, answer),
        })
    }

    pub fn is_asking(&self, worker: WorkerId, is_about: impl Fn(&Topic) -> bool) -> bool {
        self.sessions.get(&worker).is_some_and(|open| open.values().any(is_about))
    }

    pub fn is_asking_about(&self, worker: WorkerId, job: JobId) -> bool {
        self.is_asking(worker, |topic| matches!(topic, Topic::Job(about, _) if *about == job))
    }

    /// The topic of the open question with this number.
    pub fn topic(&self, worker: WorkerId, number: u64) -> Option<&Topic> {
        self.sessions.get(&worker)?.get(&number)
    }

    /// Whether the open question with this number is about the job.
    pub fn is_about(&self, worker: WorkerId, number: u64, job: JobId) -> bool {
        matches!(self.topic(worker, number), Some(Topic::Job(about, _)) if *about == job)
    }

    /// Whether some address may turn out to be shared by two workers.
    pub fn is_checking_a_rival(&self) -> bool {
        self.sessions.values().flat_map(BTreeMap::values).any(|it| matches!(it, Topic::Rival(_)))
    }

    pub fn begin_session(&mut self, worker: WorkerId) {
        self.sessions.insert(worker, BTreeMap::new());
        self.sessions_begun += 1;
        self.session_numbers.insert(worker, self.sessions_begun);
        self.forget_closed_questions();
    }

    pub fn end_session(&mut self, worker: WorkerId) {
        self.sessions.remove(&worker);
        self.session_numbers.remove(&worker);
        self.forget_closed_questions();
        self.actions.retain(|action| !matches!(action, Action::Order(to, _) if *to == worker));
    }

    pub fn is_in_session(&self, worker: WorkerId) -> bool {
        self.sessions.contains_key(&worker)
    }

    /// The number of the worker's present session.
    pub fn session_of(&self, worker: WorkerId) -> Option<u64> {
        self.session_numbers.get(&worker).copied()
    }

    pub fn sessions(&self) -> Vec<WorkerId> {
        self.sessions.keys().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORKER: WorkerId = WorkerId(0);
    const TOPIC: Topic = Topic::Keep(JobId(1));

    fn asking_three() -> Outbox {
        let mut outbox = Outbox::default();
        outbox.begin_session(WORKER);
        let questions = [1, 2, 3].map(|job| Question::Inventory(Some(JobId(job))));
        outbox.ask_in_turn(WORKER, questions.into(), TOPIC);
        outbox
    }

    #[test]
    fn questions_in_turn_are_sent_one_at_a_time_and_have_one_answer() {
        let mut outbox = asking_three();
        for (turn, answer) in [(1, Answer::Appended), (2, Answer::Appended), (3, Answer::Synced)] {
            let [Action::Order(WORKER, Order::Ask(number, question))] = &outbox.take_actions()[..]
            else {
                panic!("turn {turn} is not one question");
            };
            assert_eq!(*question, Question::Inventory(Some(JobId(turn))));
            assert!(outbox.is_asking(WORKER, |it| *it == TOPIC));
            let whole = (turn == 3).then_some((TOPIC, Answer::Synced));
            assert_eq!(outbox.answered(WORKER, *number, answer), whole);
        }
        assert!(!outbox.is_asking(WORKER, |_| true) && outbox.sequels.is_empty());
    }

    #[test]
    fn a_failure_or_a_new_session_ends_the_turns() {
        let mut outbox = asking_three();
        let failed = Answer::Failed { file: None, fault: lazyjoin_protocol::Fault::DiskFull };
        assert_eq!(outbox.answered(WORKER, 1, failed.clone()), Some((TOPIC, failed)));
        assert!(outbox.take_actions().len() == 1 && outbox.sequels.is_empty());

        let mut outbox = asking_three();
        outbox.begin_session(WORKER);
        assert_eq!(outbox.answered(WORKER, 1, Answer::Appended), None);
        assert!(outbox.take_actions().len() == 1 && outbox.sequels.is_empty());
    }
}
