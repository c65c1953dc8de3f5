//! Gets each of a job's finished files enough confirmed copies, for a load or a refresh.
//!
//! Every holder reads its copies back. If a holder is gone, failing or slow, the file is copied from
//! another, and the new holder then reads it too. A join has its scheduler for this, since it can also
//! make a file again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::Incarnations;
use lazyjoin_model::{FileStats, JobId, Redundancy, SegmentId, Table, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Heartbeat, Question};

use super::recopying::Recopying;
use crate::cluster::outbox::{Subject, Topic};
use crate::cluster::views::{Director, Observer, Proposer};
use crate::progress::stall_timer::StallTimer;
use crate::progress::watermark::ATTEMPTS_MAX;
use crate::tables::confirmers::Confirmers;
use crate::tables::verification::{CommitVerification, REPLACE_AFTER, time_to_answer};

/// Its runner reviews it at every tick, and commits on the [`Standing`] that it returns.
pub(crate) struct Securing {
    job: JobId,
    rule: Redundancy,
    pub timer: StallTimer,
    files: BTreeMap<SegmentId, File>,
    readers: BTreeMap<WorkerId, Reader>,
    confirmers: Confirmers<BTreeSet<SegmentId>>,
    verification: CommitVerification,
    recopying: Recopying,
    /// The most copies that have been confirmed at once.
    confirmed_max: usize,
}

pub(super) enum Standing {
    /// Every file has enough copies, which these holders have just confirmed.
    Secured(Incarnations),
    /// This file has too few, and none has fewer.
    Awaiting(SegmentId),
    /// There are enough copies, but too few workers to witness a commit.
    AwaitingWitnesses,
}

struct File {
    stats: FileStats,
    /// The workers that are said to have it.
    holders: Vec<WorkerId>,
    copies_made: u64,
}

#[derive(Default)]
struct Reader {
    /// What its open question is about, but for the copies that it has lost since.
    asked: BTreeSet<SegmentId>,
    /// By when it must answer, or take a step towards that, if a question is open.
    due_at: Option<Duration>,
    has_failed: bool,
}

impl Securing {
    pub fn new(job: JobId, rule: Redundancy, timer: StallTimer) -> Securing {
        let (files, readers, confirmers, verification, recopying, confirmed_max) =
            Default::default();
        Securing {
            job,
            rule,
            timer,
            files,
            readers,
            confirmers,
            verification,
            recopying,
            confirmed_max,
        }
    }

    /// Takes on the table's files, with the holders that it names in place of any earlier ones.
    pub fn follow(&mut self, table: &Table) {
        for file in table.all_files() {
            let segment = file.location.segment().expect("a stored table is made of segments");
            let new = File { stats: file.stats, holders: Vec::new(), copies_made: 0 };
            self.files.entry(segment).or_insert(new).holders.clone_from(&file.holders);
        }
    }

    pub fn holders(&self, segment: SegmentId) -> &[WorkerId] {
        &self.files[&segment].holders
    }

    /// That is progress, unless the file keeps losing its copies.
    pub fn add_holder(&mut self, worker: WorkerId, segment: SegmentId, now: Duration) {
        if let Some(file) = self.files.get_mut(&segment).filter(|it| !it.holders.contains(&worker))
        {
            file.holders.push(worker);
            file.copies_made += 1;
            if file.copies_made <= 2 * ATTEMPTS_MAX {
                self.timer.advance(now);
            }
        }
    }

    /// Whether some file is on no member of the roster.
    pub fn has_lost_file(&self, cluster: Observer) -> bool {
        let has_left = |&holder: &WorkerId| cluster.catalog().roster().get(holder).is_none();
        self.files.values().any(|file| file.holders.iter().all(has_left))
    }

    /// The table, with only those holders that count.
    pub fn as_confirmed(&self, table: &Table, cluster: Observer) -> Table {
        let mut table = table.clone();
        for file in table.all_files_mut() {
            let segment = file.location.segment().expect("a stored table is made of segments");
            file.holders = self.confirmed(segment, cluster).collect();
        }
        table
    }

    /// Asks for the confirmations and the copies that are lacking. `promised` names the workers that
    /// are about to get a file by other means.
    pub(super) fn review(
        &mut self,
        promised: impl Fn(SegmentId, Observer) -> Vec<WorkerId>,
        cluster: &mut Director,
    ) -> Standing {
        let mut awaited = self.scarcest_short_file(cluster.observer());
        let is_held_up = awaited.is_none() && self.timer.awaits_witnesses(&mut cluster.proposer());
        if awaited.is_none() && !is_held_up && self.confirmers.drop_stale(cluster.observer()) {
            awaited = self.scarcest_short_file(cluster.observer());
        }
        let is_copying = self.recopy(promised, cluster);
        match awaited {
            None if is_held_up => Standing::AwaitingWitnesses,
            None => Standing::Secured(self.confirmers.incarnations(cluster.observer())),
            Some(segment) => {
                self.ask_holders(is_copying, cluster);
                Standing::Awaiting(segment)
            }
        }
    }

    fn counts(&self, holder: WorkerId, segment: SegmentId, cluster: Observer) -> bool {
        self.confirmers.counted(holder, cluster).is_some_and(|copies| copies.contains(&segment))
    }

    fn confirmed(&self, segment: SegmentId, cluster: Observer) -> impl Iterator<Item = WorkerId> {
        self.holders(segment).iter().copied().filter(move |&it| self.counts(it, segment, cluster))
    }

    fn scarcest_short_file(&mut self, cluster: Observer) -> Option<SegmentId> {
        let (roster, mut total) = (cluster.catalog().roster(), 0);
        let short = self.files.keys().filter_map(|&segment| {
            let confirmed = Vec::from_iter(self.confirmed(segment, cluster));
            let count = confirmed.len();
            total += count;
            (!roster.spreads(self.rule, confirmed)).then_some((count, segment))
        });
        let scarcest = short.min().map(|(_, segment)| segment);
        if total > self.confirmed_max {
            self.confirmed_max = total;
            self.timer.advance(cluster.fleet.now());
        }
        scarcest
    }

    /// Returns whether some file needs another holder.
    fn recopy(
        &mut self,
        promised: impl Fn(SegmentId, Observer) -> Vec<WorkerId>,
        cluster: &mut Director,
    ) -> bool {
        let (view, mut steps, mut is_needed) = (cluster.observer(), Vec::new(), false);
        let (fleet, roster) = (view.fleet, view.catalog().roster());
        for (&segment, File { stats, holders, .. }) in &self.files {
            if roster.spreads(self.rule, self.confirmed(segment, view)) {
                self.recopying.copies.end(segment, None, &mut steps);
                continue;
            }
            let is_expected = |&holder: &WorkerId| {
                let is_failing = |it: &Reader| it.is_failing(fleet.now());
                self.counts(holder, segment, view)
                    || (fleet.is_live(holder)
                        && !fleet.is_disk_stalled(holder)
                        && !self.readers.get(&holder).is_some_and(is_failing))
            };
            let sources = Vec::from_iter(holders.iter().copied().filter(is_expected));
            let promised = promised(segment, view).into_iter().filter(|it| !holders.contains(it));
            let expected = sources.iter().copied().chain(promised);
            if !roster.spreads(self.rule, expected) {
                is_needed = true;
                self.recopying.copies.want(segment, *stats, self.rule, sources);
                self.recopying.copies.avoid(segment, holders.clone());
            }
        }
        self.recopying.review(steps, cluster);
        is_needed
    }

    /// While copies are being made, a holder that has confirmed is not asked again for each that it gains.
    fn ask_holders(&mut self, is_copying: bool, cluster: &mut Director) {
        let mut held = BTreeMap::<_, Vec<_>>::new();
        for (&segment, File { stats, holders, .. }) in &self.files {
            holders.iter().for_each(|&it| held.entry(it).or_default().push((segment, *stats)));
        }
        for (holder, copies) in held {
            let is_due = self.confirmers.counted(holder, cluster.observer()).is_none_or(|shown| {
                !is_copying && copies.iter().any(|(segment, _)| !shown.contains(segment))
            });
            let reader = self.readers.entry(holder).or_default();
            if is_due && reader.due_at.is_none() && cluster.fleet.is_live(holder) {
                reader.asked = copies.iter().map(|&(segment, _)| segment).collect();
                let question = self.verification.question(holder, copies, cluster.fleet.now());
                self.ask(holder, question, cluster);
            }
        }
    }

    fn ask(&mut self, holder: WorkerId, question: Question, cluster: &mut Director) {
        let due_at = cluster.fleet.now() + time_to_answer(&question);
        self.readers.entry(holder).or_default().due_at = Some(due_at);
        cluster.outbox.ask(holder, question, Topic::Job(self.job, Subject::ReadBack));
    }

    /// The copies that the answer calls missing must have been reported as [lost](Self::lost). Returns
    /// whether to review at once, since a review for every answer would be quadratic in a large cluster.
    pub fn answer(&mut self, holder: WorkerId, answer: &Answer, cluster: &mut Director) -> bool {
        let (reader, now) = (self.readers.entry(holder).or_default(), cluster.fleet.now());
        let Reader { asked, .. } = std::mem::take(reader);
        if !matches!(answer, Answer::MissingCopies(_)) {
            reader.has_failed = true;
            self.confirmers.withdraw(holder);
            return false;
        }
        if self.verification.answered(holder, now) {
            self.confirmers.confirm(holder, asked, cluster.observer());
        } else {
            self.timer.advance(now);
            if let Some(copies) = self.verification.next_batch(holder, now) {
                self.ask(holder, Question::Verify(copies), cluster);
            }
        }
        self.readers.values().all(|reader| reader.due_at.is_none())
    }

    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, cluster: Observer) {
        let now = cluster.fleet.now();
        let is_reading =
            self.verification.is_advanced_by(worker, heartbeat, self.job, cluster.outbox);
        if let Some(reader) = self.readers.get_mut(&worker).filter(|_| is_reading) {
            reader.due_at = reader.due_at.map(|at| at.max(now + REPLACE_AFTER));
        }
        if self.recopying.hear(worker, heartbeat, now) || is_reading {
            self.timer.advance(now);
        }
    }

    pub fn copied(
        &mut self,
        worker: WorkerId,
        segment: SegmentId,
        result: Result<(), Fault>,
        cluster: &mut Director,
    ) {
        if self.files.contains_key(&segment)
            && self.recopying.finished(worker, segment, result, cluster)
        {
            self.add_holder(worker, segment, cluster.fleet.now());
            self.recopying.review(Vec::new(), cluster);
        }
    }

    /// The answer to a question may be older than this report, so it does not bring the copy back.
    pub fn lost(&mut self, worker: WorkerId, segment: SegmentId) {
        let Some(file) = self.files.get_mut(&segment) else { return };
        file.holders.retain(|&holder| holder != worker);
        self.readers.entry(worker).or_default().asked.remove(&segment);
        self.confirmers.amend(worker, |copies| _ = copies.remove(&segment));
        self.verification.lost(worker, segment);
    }

    /// The worker's questions and orders have ended with its session.
    pub fn end_session(&mut self, worker: WorkerId) {
        self.readers.remove(&worker);
        self.recopying.copies.forget(worker);
    }

    /// Fails the job for lack of copies of `file`, which is named in words.
    pub fn give_up(&self, file: &str, holders: &[WorkerId], cluster: &mut Proposer) {
        let holders = Vec::from_iter(holders.iter().map(|&holder| cluster.address(holder).0));
        let obstacle = match holders.is_empty() {
            true => format!("no worker has {file} any more; run the job again"),
            false => format!(
                "{file}, which was on {}, has no two confirmed copies, which takes {}",
                holders.join(" and "),
                self.rule.needs()
            ),
        };
        self.timer.give_up(vec![obstacle], cluster);
    }
}

impl Reader {
    fn is_failing(&self, now: Duration) -> bool {
        self.has_failed || self.due_at.is_some_and(|at| now > at)
    }
}
