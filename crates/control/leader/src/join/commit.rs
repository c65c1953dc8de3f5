//! The end of a join: has every holder read and confirm its copies, until the ledger yields a manifest.
//!
//! If a holder is slow to answer, the scheduler is told to have its copies made again elsewhere.
//! The commit goes ahead with whichever comes first, the answer or the new copies.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_ledger::{Confirmation, Confirmations, Mismatch, Rejection, Revision};
use lazyjoin_model::{FileStats, JobId, SegmentId, WorkerId};
use lazyjoin_protocol::session::Question;
use lazyjoin_scheduler::{Schedule, View};

use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::{Asker, Observer};
use crate::tables::confirmers::Confirmers;
use crate::tables::verification::{CommitVerification, REPLACE_AFTER, time_to_answer};

/// The least time between two attempts, because going through the ledger for every answer would be
/// quadratic in a large cluster.
const ATTEMPT_GAP: Duration = Duration::from_millis(50);
const ATTEMPT_GAP_PER_SEGMENT: Duration = Duration::from_micros(10);

pub(super) struct Committer {
    job: JobId,
    confirmers: Confirmers<Revision>,
    pub verification: CommitVerification,
    /// The holders that owe an answer, and by when.
    asked: BTreeMap<WorkerId, Duration>,
    attempted_at: Option<Duration>,
}

pub(super) enum Verdict {
    /// The ledger yields a manifest.
    Complete,
    /// The segments cover the join, but their rows are not those that the scans shipped.
    Mismatch(Mismatch),
}

impl Committer {
    pub fn new(job: JobId) -> Committer {
        let (confirmers, verification, asked, attempted_at) = Default::default();
        Committer { job, confirmers, verification, asked, attempted_at }
    }

    /// The worker has begun a new session, and so owes no answer.
    pub fn forget(&mut self, worker: WorkerId) {
        self.asked.remove(&worker);
    }

    /// Those that still count.
    pub fn confirmations(&self, cluster: Observer) -> Confirmations {
        let roster = cluster.catalog().roster();
        let confirmation = |(holder, &revision): (WorkerId, _)| {
            (holder, Confirmation { incarnation: roster[holder].incarnation, revision })
        };
        self.confirmers.all_counted(cluster).map(confirmation).collect()
    }

    /// For each live holder that has some unconfirmed copy, all of its copies.
    fn to_confirm(
        &self,
        view: View,
        cluster: Observer,
    ) -> BTreeMap<WorkerId, Vec<(SegmentId, FileStats)>> {
        let confirmations = self.confirmations(cluster);
        let mut copies: BTreeMap<_, (bool, Vec<_>)> = BTreeMap::new();
        for accepted in view.ledger.segments() {
            for holder in accepted.holders().filter(|&holder| view.fleet.is_live(holder)) {
                let (is_due, list) = copies.entry(holder).or_default();
                *is_due |= !view.ledger.is_confirmed(accepted, holder, &confirmations, view.roster);
                list.push((accepted.segment.id, accepted.segment.stats));
            }
        }
        let due = copies.into_iter().filter(|(_, (is_due, _))| *is_due);
        due.map(|(holder, (_, list))| (holder, list)).collect()
    }

    /// Returns how the join ends, once that is known. Until then it asks the holders whatever is
    /// due.
    pub fn attempt(&mut self, schedule: &mut Schedule, cluster: &mut Asker) -> Option<Verdict> {
        let now = cluster.fleet.now();
        let view = cluster.view(self.job).filter(|view| view.ledger.uncovered().is_empty())?;
        let gap = ATTEMPT_GAP.max(ATTEMPT_GAP_PER_SEGMENT * view.ledger.segments().len() as u32);
        let is_recent = self.attempted_at.is_some_and(|at| now < at + gap);
        if is_recent && (!self.asked.is_empty() || schedule.is_copying()) {
            return None;
        }
        self.attempted_at = Some(now);

        match view.ledger.manifest(&self.confirmations(cluster.observer()), view.roster) {
            Ok(_) if self.drop_stale_confirmations(view, cluster.observer()) => {
                self.ask_holders(schedule, cluster)
            }
            Ok(_) => return Some(Verdict::Complete),
            Err(Rejection::Mismatch(mismatch)) => return Some(Verdict::Mismatch(mismatch)),
            Err(Rejection::TooFewCopies(_)) => self.ask_holders(schedule, cluster),
            // A split's totals are missing, because they were lost with a leader, or some cells are
            // not covered. The scheduler is scanning or joining those again.
            Err(_) => {}
        }
        None
    }

    /// Returns whether the ledger now lacks some confirmation.
    fn drop_stale_confirmations(&mut self, view: View, cluster: Observer) -> bool {
        self.confirmers.drop_stale(cluster)
            && view.ledger.manifest(&self.confirmations(cluster), view.roster).is_err()
    }

    fn ask_holders(&mut self, schedule: &mut Schedule, cluster: &mut Asker) {
        let (view, now) = (cluster.view(self.job).expect("it is running"), cluster.fleet.now());
        let topic = Topic::Job(self.job, Subject::Copies(view.ledger.revision()));
        for (holder, copies) in self.to_confirm(view, cluster.observer()) {
            if !cluster.outbox.is_asking_about(holder, self.job) {
                let question = self.verification.question(holder, copies, now);
                self.asked.entry(holder).or_insert(now + time_to_answer(&question));
                cluster.outbox.ask(holder, question, topic.clone());
            }
            let due_at = *self.asked.entry(holder).or_insert(now + REPLACE_AFTER);
            schedule.set_unconfirmed(holder, (now > due_at).then_some(now));
        }
    }

    /// Has a holder read on at once. In a large join, the next attempt is over a second away.
    pub fn read_on(&mut self, holder: WorkerId, revision: Revision, cluster: &mut Asker) {
        let now = cluster.fleet.now();
        if let Some(copies) = self.verification.next_batch(holder, now) {
            let question = Question::Verify(copies);
            self.asked.insert(holder, now + time_to_answer(&question));
            let topic = Topic::Job(self.job, Subject::Copies(revision));
            cluster.outbox.ask(holder, question, topic);
        }
    }

    /// The holder has answered. It counts as a confirmation at `revision` only if it `has_all` that
    /// it was asked about, and that was every copy. Returns whether it has more to read.
    pub fn answered(
        &mut self,
        holder: WorkerId,
        revision: Revision,
        has_all: bool,
        cluster: Observer,
    ) -> bool {
        self.asked.remove(&holder);
        let is_complete = self.verification.answered(holder, cluster.fleet.now());
        if has_all && is_complete {
            self.confirmers.confirm(holder, revision, cluster);
        }
        !is_complete
    }
}
