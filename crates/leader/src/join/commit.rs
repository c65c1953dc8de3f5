//! The end of a join: has every holder confirm its copies, and then publishes the manifest.
//!
//! A holder that is slow to answer is doubted, which has its copies made again elsewhere. The
//! commit goes ahead with whichever comes first.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_catalog::Command;
use lazyjoin_ledger::{Confirmation, Confirmations, Rejection, Revision};
use lazyjoin_model::{FileFacts, SegmentId, Summary, WorkerId};
use lazyjoin_placement::View;
use lazyjoin_protocol::session::{Answer, Question};

use super::Join;
use crate::Cluster;
use crate::outbox::{Subject, Topic};

const DOUBT_AFTER: Duration = Duration::from_secs(3);
/// Going through the ledger for every answer would be quadratic in a large cluster.
const ATTEMPT_GAP: Duration = Duration::from_millis(50);
const ATTEMPT_GAP_PER_SEGMENT: Duration = Duration::from_micros(10);

#[derive(Default)]
pub(super) struct Committer {
    confirmations: Confirmations,
    /// The holders that owe an answer, and since when.
    asked: BTreeMap<WorkerId, Duration>,
    attempted_at: Option<Duration>,
}

impl Committer {
    pub fn forget(&mut self, worker: WorkerId) {
        self.confirmations.remove(&worker);
        self.asked.remove(&worker);
    }

    /// All the copies of each live holder that has not confirmed all of them.
    fn to_confirm(&self, view: View) -> BTreeMap<WorkerId, Vec<(SegmentId, FileFacts)>> {
        let mut copies: BTreeMap<_, (bool, Vec<_>)> = BTreeMap::new();
        for accepted in view.ledger.segments() {
            for holder in accepted.holders().filter(|&holder| view.fleet.is_live(holder)) {
                let (is_due, list) = copies.entry(holder).or_default();
                *is_due |=
                    !view.ledger.is_confirmed(accepted, holder, &self.confirmations, view.roster);
                list.push((accepted.segment.id, accepted.segment.facts));
            }
        }
        let due = copies.into_iter().filter(|(_, (is_due, _))| *is_due);
        due.map(|(holder, (_, list))| (holder, list)).collect()
    }
}

impl Join {
    pub fn try_commit(&mut self, cluster: &mut Cluster) {
        let (job, now) = (self.job, cluster.fleet.now());
        let Some(view) = cluster.view(job).filter(|view| view.ledger.uncovered().is_empty()) else {
            return;
        };
        let committer = &mut self.committer;
        let gap = ATTEMPT_GAP.max(ATTEMPT_GAP_PER_SEGMENT * view.ledger.segments().len() as u32);
        let is_recent = committer.attempted_at.is_some_and(|at| now < at + gap);
        if is_recent && (!committer.asked.is_empty() || self.schedule.is_copying()) {
            return;
        }
        committer.attempted_at = Some(now);

        match view.ledger.manifest(&committer.confirmations, view.roster) {
            Ok(_) if let Some(table) = self.brief.destination.clone() => {
                self.inspect(table, view.ledger.revision(), cluster)
            }
            Ok(_) => {
                let confirmations = committer.confirmations.clone();
                let summary = self.summary(view, cluster);
                cluster.conclude(job, Command::Commit { job, confirmations, summary });
            }
            Err(Rejection::Mismatch(mismatch)) => self.redo(mismatch, cluster),
            Err(Rejection::TooFewCopies(_)) => self.ask_holders(cluster),
            // Totals that were lost with a leader come back when the split is scanned again.
            Err(_) => {}
        }
    }

    pub fn summary(&self, view: View, cluster: &Cluster) -> Box<Summary> {
        let mut summary = Box::new(self.figures.summary(&self.schedule, view));
        summary.warnings.extend(self.missed_deadline(cluster));
        summary
    }

    fn ask_holders(&mut self, cluster: &mut Cluster) {
        let (view, now) = (cluster.view(self.job).expect("it is running"), cluster.fleet.now());
        let topic = Topic::Job(self.job, Subject::Copies(view.ledger.revision()));
        for (holder, copies) in self.committer.to_confirm(view) {
            let asked_at = *self.committer.asked.entry(holder).or_insert(now);
            self.schedule.doubt(holder, now - asked_at > DOUBT_AFTER);
            if !cluster.outbox.is_asking_about(holder, self.job) {
                cluster.outbox.ask(holder, Question::Confirm(copies), topic.clone());
            }
        }
    }

    pub fn confirmed(
        &mut self,
        holder: WorkerId,
        revision: Revision,
        answer: Answer,
        cluster: &mut Cluster,
    ) {
        // Any other answer is a fault of its disk. It is asked again, and in time doubted.
        let Answer::Lacking(lacking) = answer else { return };
        self.committer.asked.remove(&holder);
        self.schedule.doubt(holder, false);
        if lacking.is_empty() {
            // The question ends with its session, so the answer is from the present incarnation.
            let incarnation = cluster.catalog().roster()[holder].incarnation;
            self.committer.confirmations.insert(holder, Confirmation { incarnation, revision });
            self.try_commit(cluster);
        }
        let job = self.job;
        for segment in lacking.into_iter().filter(|segment| segment.job == job) {
            self.lost(holder, segment, cluster);
        }
    }
}
