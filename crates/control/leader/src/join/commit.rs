//! The end of a join: has every holder read and confirm its copies, until the ledger yields a manifest.
//!
//! Holders read while the join runs, so that only the last segments are left when the ledger is covered.
//! The scheduler is told to make those copies again that a slow disk would read late, and all of a holder
//! that does not answer. The commit goes ahead with whichever comes first, the answer or the new copies.

use std::collections::BTreeSet;
use std::time::Duration;

use lazyjoin_ledger::{Confirmation, Confirmations, Mismatch, Rejection, Revision};
use lazyjoin_model::{JobId, SegmentId, WorkerId};
use lazyjoin_scheduler::{Schedule, View};

use crate::cluster::outbox::Subject;
use crate::cluster::views::{Asker, Observer};
use crate::tables::late_copies::Held;
use crate::tables::showing::{Outlook, Showing, Shown, by_holder, review_gap};

/// While the join has a long way to go, the reading is planned only once in this part of the time left.
const PLANNING_GAP_PART: f64 = 0.02;

pub(super) struct Committer {
    job: JobId,
    pub showing: Showing<Revision>,
    attempted_at: Option<Duration>,
    planning_due_at: Duration,
}

pub(super) enum Verdict {
    /// The ledger yields a manifest.
    Complete,
    /// The segments cover the join, but their rows are not those that the scans shipped.
    Mismatch(Mismatch),
    /// A holder confirms all of its copies or none, so these must be dropped from the ledger. They are
    /// on slow disks, and others have been read in their place.
    Needless(BTreeSet<(WorkerId, SegmentId)>),
}

impl Committer {
    pub fn new(job: JobId, cluster: Observer) -> Committer {
        let rule = cluster.view(job).expect("it is running").ledger.redundancy();
        let showing = Showing::new(job, Subject::ReadBack, rule, cluster.fleet.now());
        Committer { job, showing, attempted_at: None, planning_due_at: Duration::ZERO }
    }

    /// Those that still count.
    pub fn confirmations(&self, cluster: Observer) -> Confirmations {
        let roster = cluster.catalog().roster();
        let confirmation = |(holder, shown): (WorkerId, &Shown<Revision>)| {
            (holder, Confirmation { incarnation: roster[holder].incarnation, revision: shown.note })
        };
        self.showing.confirmers.all_counted(cluster).map(confirmation).collect()
    }

    /// Call this at each tick. It does nothing once the ledger is covered.
    pub fn read_ahead(&mut self, schedule: &mut Schedule, cluster: &mut Asker) {
        let (now, observer) = (cluster.fleet.now(), cluster.observer());
        let view = observer.view(self.job).filter(|view| !view.ledger.uncovered().is_empty());
        let Some((view, (seconds_left, uncopied_bytes))) =
            view.zip(schedule.work_left()).filter(|_| now >= self.planning_due_at)
        else {
            return;
        };
        let gap = Duration::try_from_secs_f64(seconds_left * PLANNING_GAP_PART).unwrap_or_default();
        let gap = gap.min(Duration::from_secs(10)).max(review_gap(view.ledger.segments().len()));
        self.planning_due_at = now + gap;

        let coming_bytes = 2.0 * uncopied_bytes / view.fleet.live().count().max(1) as f64;
        let outlook =
            Outlook { seconds_left, has_other_work: true, coming_bytes: coming_bytes as u64 };
        let held = held(view, observer);
        self.review_late(&held, outlook, schedule, observer);
        for (holder, files) in held {
            self.showing.read_ahead(holder, &files, outlook, cluster);
        }
    }

    /// Call this in its place while the join lacks workers. Each copy that stands in for a slow disk's would
    /// put off its failure. See `journal/spare-copies-and-rivals-readings.md`.
    pub fn forgo_spare_copies(&mut self, schedule: &mut Schedule) {
        self.showing.late.0.clear();
        schedule.set_late_copies(&self.showing.late.0);
    }

    /// Returns how the join ends, once that is known. Until then it asks the holders whatever is
    /// due.
    pub fn attempt(&mut self, schedule: &mut Schedule, cluster: &mut Asker) -> Option<Verdict> {
        let now = cluster.fleet.now();
        let view = cluster.view(self.job).filter(|view| view.ledger.uncovered().is_empty())?;
        let gap = review_gap(view.ledger.segments().len());
        let is_recent = self.attempted_at.is_some_and(|at| now < at + gap);
        if is_recent && (self.showing.is_asking(cluster.outbox) || schedule.is_copying()) {
            return None;
        }
        self.attempted_at = Some(now);

        match view.ledger.manifest(&self.confirmations(cluster.observer()), view.roster) {
            Ok(_) if self.drop_stale_confirmations(view, cluster.observer()) => {
                self.ask_holders(schedule, cluster)
            }
            Ok(_) => Some(Verdict::Complete),
            Err(Rejection::Mismatch(mismatch)) => Some(Verdict::Mismatch(mismatch)),
            Err(Rejection::TooFewCopies(_)) => self.ask_holders(schedule, cluster),
            // A split's totals are missing, because they were lost with a leader, or some cells are
            // not covered. The scheduler is scanning or joining those again.
            Err(_) => None,
        }
    }

    /// Returns whether the ledger now lacks some confirmation.
    fn drop_stale_confirmations(&mut self, view: View, cluster: Observer) -> bool {
        self.showing.drop_stale(cluster)
            && view.ledger.manifest(&self.confirmations(cluster), view.roster).is_err()
    }

    /// Asks each live holder that has some unconfirmed copy about all of its copies.
    fn ask_holders(&mut self, schedule: &mut Schedule, cluster: &mut Asker) -> Option<Verdict> {
        let observer = cluster.observer();
        let (view, now) = (observer.view(self.job).expect("it is running"), cluster.fleet.now());
        let confirmations = self.confirmations(observer);
        let (due, waiting): (Held, Held) =
            held(view, observer).into_iter().partition(|(holder, files)| {
                let mut accepted = files.iter().filter_map(|&(id, _)| view.ledger.segment(id));
                accepted
                    .any(|it| !view.ledger.is_confirmed(it, *holder, &confirmations, view.roster))
            });
        let needless = self.review_late(&due, Outlook::default(), schedule, observer);
        if !needless.is_empty() {
            self.attempted_at = None;
            return Some(Verdict::Needless(needless));
        }
        let revision = view.ledger.revision();
        for (holder, files) in due {
            self.showing.show(holder, files, revision, cluster);
            let is_failing = self.showing.is_failing(holder, cluster.observer());
            schedule.set_unconfirmed(holder, is_failing.then_some(now));
        }
        let outlook = self.showing.outlook_of_waiting(cluster.observer());
        for (holder, files) in waiting {
            self.showing.read_ahead(holder, &files, outlook, cluster);
        }
        None
    }

    fn review_late(
        &mut self,
        held: &Held,
        outlook: Outlook,
        schedule: &mut Schedule,
        cluster: Observer,
    ) -> BTreeSet<(WorkerId, SegmentId)> {
        let ledger = cluster.view(self.job).expect("it is running").ledger;
        let holders_of = |id| ledger.segment(id).into_iter().flat_map(|it| it.holders()).collect();
        let needless = self.showing.review_late(held, holders_of, outlook, cluster);
        schedule.set_late_copies(&self.showing.late.0);
        needless
    }
}

fn held(view: View, cluster: Observer) -> Held {
    let files = view.ledger.segments().map(|it| ((it.segment.id, it.segment.stats), it.holders()));
    by_holder(files, cluster)
}
