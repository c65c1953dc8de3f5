//! Gets each of a job's finished files enough confirmed copies, for a load or a refresh.
//!
//! Every holder reads its copies back. If a holder is gone, failing or slow, the file is copied from
//! another, and the new holder then reads it too. A join has its scheduler for this, since it can also
//! make a file again.
//!
//! A file that another version has too is copied under that version's name, and then linked. The catalog
//! credits such a copy as it does a repair, so it outlasts the job's rivals and leaders, and is made only once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_catalog::{Incarnations, Mark};
use lazyjoin_model::{FileStats, JobId, Redundancy, SegmentId, Table, WorkerId};
use lazyjoin_protocol::session::{Answer, Heartbeat};

use super::recopying::{EndedCopy, Recopying};
use crate::cluster::outbox::Subject;
use crate::cluster::read_back::Stored;
use crate::cluster::views::{Director, Observer, Proposer};
use crate::progress::stall_timer::StallTimer;
use crate::progress::watermark::ATTEMPTS_MAX;
use crate::tables::late_copies::Held;
use crate::tables::showing::{Outlook, Showing, by_holder, review_gap};

/// Its runner reviews it at the ticks, and commits on the [`Standing`] that it returns.
pub(crate) struct Securing {
    pub rule: Redundancy,
    pub timer: StallTimer,
    files: BTreeMap<SegmentId, File>,
    showing: Showing<()>,
    recopying: Recopying,
    /// The most copies that have been confirmed at once.
    confirmed_max: usize,
    reviewed_at: Duration,
    /// Set once the copies that are to replace late holders have had their time. Their progress gives them no more.
    relies_on_late: bool,
    /// By the name under which it is copied, each file that lacked a holder at the last review.
    short: BTreeMap<SegmentId, Short>,
    /// The slow disks that have the last copies of some of those. Reading back would only hold up their sending,
    /// and the new holders can stand in for them.
    slow_senders: BTreeSet<WorkerId>,
}

/// Where a file is under the name that another version has for it.
pub(super) struct Origin {
    pub name: SegmentId,
    pub holders: Vec<WorkerId>,
    /// Those of them that are about to link it.
    pub promised: Vec<WorkerId>,
}

#[derive(Clone, Copy)]
struct Short {
    file: SegmentId,
    /// Whether it has enough holders, of which some are late.
    is_replacement: bool,
    has_nowhere_to_go: bool,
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

impl Securing {
    /// Only readings that were asked for `since` count.
    pub fn new(job: JobId, rule: Redundancy, timer: StallTimer, since: Duration) -> Securing {
        let showing = Showing::new(job, Subject::ReadBack, rule, since);
        let (files, recopying, confirmed_max, reviewed_at) = Default::default();
        let relies_on_late = false;
        Securing {
            rule,
            timer,
            files,
            showing,
            recopying,
            confirmed_max,
            reviewed_at,
            relies_on_late,
            short: BTreeMap::new(),
            slow_senders: BTreeSet::new(),
        }
    }

    /// Goes on with those of these copies that turn out to be of its files.
    pub(super) fn continuing(self, recopying: Recopying) -> Securing {
        Securing { recopying, ..self }
    }

    /// Adds its own work to the `mark`.
    pub(super) fn mark(&self, mark: Mark) -> Mark {
        let copies = self.files.values().map(|it| it.holders.len() as u64).sum();
        Mark { copies, ..self.recopying.mark(mark) }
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
        self.files.get(&segment).map_or(&[], |file| &file.holders)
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

    /// Whether the job has waited in vain for a copy that its holders do not deliver. One peer's failures do
    /// not make the fleet say so of a holder.
    pub fn has_undelivered_file(&self, now: Duration) -> bool {
        self.timer.has_expired(now) && self.failed_copies().next().is_some()
    }

    /// The files that lack a copy, and whose holders have failed to deliver it.
    pub fn failed_copies(&self) -> impl Iterator<Item = SegmentId> {
        let failed = self.short.iter().filter(|(name, _)| self.recopying.copies.has_failed(**name));
        failed.map(|(_, it)| it.file)
    }

    /// The names under which it is having copies made.
    pub fn wanted_copies(&self) -> impl Iterator<Item = SegmentId> {
        let copies = &self.recopying.copies;
        let is_its = |name| copies.is_wanted(name) && !copies.is_hopeless(name);
        let placed = self.short.iter().filter(|(_, it)| !it.has_nowhere_to_go);
        placed.map(|(&name, _)| name).filter(move |&it| is_its(it))
    }

    /// The files that cannot do without another holder.
    pub fn lacking(&self) -> impl Iterator<Item = SegmentId> {
        self.short.values().filter(|it| !it.is_replacement).map(|it| it.file)
    }

    /// Whether some file lacks a copy that no worker could now be given.
    pub fn is_blocked(&self) -> bool {
        self.short.iter().any(|(&name, it)| {
            !it.is_replacement && (it.has_nowhere_to_go || self.recopying.copies.is_hopeless(name))
        })
    }

    /// Whether the worker can be expected to read and confirm the copies that it has.
    pub fn is_able(&self, holder: WorkerId, cluster: Observer) -> bool {
        cluster.fleet.is_live(holder)
            && !cluster.fleet.is_disk_stalled(holder)
            && !self.showing.is_failing(holder, cluster)
    }

    /// The copies that it wants, for another to [go on with](Self::continuing).
    pub(super) fn into_copies(self) -> Recopying {
        self.recopying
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

    /// Whether a tick is worth a review. Each goes through all files, which may be a million. For a few
    /// thousand, every tick is.
    pub fn is_review_due(&self, now: Duration) -> bool {
        now >= self.reviewed_at + (review_gap(self.files.len()) - review_gap(0))
    }

    /// Asks for the confirmations and the copies that are lacking. `origin` is `None` for a file that
    /// has no other name.
    pub(super) fn review(
        &mut self,
        origin: impl Fn(SegmentId, Observer) -> Option<Origin>,
        cluster: &mut Director,
    ) -> Standing {
        self.reviewed_at = cluster.fleet.now();
        let mut awaited = self.scarcest_short_file(cluster.observer());
        let is_held_up = awaited.is_none() && self.timer.awaits_witnesses(&mut cluster.proposer());
        if awaited.is_none() && !is_held_up && self.showing.drop_stale(cluster.observer()) {
            awaited = self.scarcest_short_file(cluster.observer());
        }
        let held = self.held(cluster.observer());
        let is_copying = self.recopy(origin, cluster);
        match awaited {
            None if is_held_up => Standing::AwaitingWitnesses,
            None => Standing::Secured(self.showing.confirmers.incarnations(cluster.observer())),
            Some(segment) => {
                self.ask_holders(held, is_copying, cluster);
                Standing::Awaiting(segment)
            }
        }
    }

    fn counts(&self, holder: WorkerId, segment: SegmentId, cluster: Observer) -> bool {
        self.showing
            .confirmers
            .counted(holder, cluster)
            .is_some_and(|it| it.copies.contains_key(&segment))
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
        origin: impl Fn(SegmentId, Observer) -> Option<Origin>,
        cluster: &mut Director,
    ) -> bool {
        let view = cluster.observer();
        let (fleet, roster) = (view.fleet, view.catalog().roster());
        self.relies_on_late |= self.timer.has_run_for_half(fleet.now());
        let (mut wanted, mut unconfirmed) = (Vec::new(), BTreeSet::new());
        for (&file, File { holders, .. }) in &self.files {
            if roster.spreads(self.rule, self.confirmed(file, view)) {
                continue;
            }
            let own = || Origin { name: file, holders: holders.clone(), promised: Vec::new() };
            let is_served = |it: &Origin| it.holders.iter().any(|&it| fleet.delivers(it));
            let origin = origin(file, view).filter(is_served).unwrap_or_else(own);
            unconfirmed.insert(origin.name);
            let is_expected =
                |&it: &WorkerId| self.counts(it, file, view) || self.is_able(it, view);
            let mut expected = Vec::from_iter(holders.iter().copied().filter(is_expected));
            expected.extend(origin.promised.iter().filter(|it| !holders.contains(it)));
            let is_replacement = roster.spreads(self.rule, expected.iter().copied());
            let is_in_time = |it: &WorkerId| !self.showing.late.contains(*it, file);
            if expected.iter().any(is_in_time) {
                expected.retain(is_in_time);
            }
            if !roster.spreads(self.rule, expected.iter().copied()) {
                wanted.push((file, origin, expected, is_replacement));
            }
        }

        // A late holder may yet catch up, so its replacements do not share links with the copies that must be made.
        let is_any_short = wanted.iter().any(|&(.., is_replacement)| !is_replacement);
        let copies = &mut self.recopying.copies;
        (self.short, self.slow_senders) = Default::default();
        let is_slow =
            |&it: &WorkerId| view.outbox.read_back.is_slow(it) || fleet.is_disk_stalled(it);
        for (file, Origin { name, mut holders, .. }, mut sources, is_replacement) in wanted {
            let mut has_nowhere_to_go = false;
            if !(is_replacement && is_any_short) || copies.is_wanted(name) {
                sources.retain(|it| holders.contains(it));
                // A holder that cannot link or confirm its files may still send this one, where the others do not.
                if copies.has_failed(name) || !sources.iter().any(|&it| fleet.delivers(it)) {
                    sources.retain(|&it| !fleet.delivers(it));
                    sources.extend(holders.iter().filter(|&&it| fleet.delivers(it)));
                }
                if !is_replacement && sources.iter().all(is_slow) {
                    self.slow_senders.extend(holders.iter().copied().filter(is_slow));
                }
                holders.extend(&self.files[&file].holders);
                copies.want(name, self.files[&file].stats, self.rule, sources);
                copies.avoid(name, holders);
                has_nowhere_to_go = copies.has_nowhere_to_go(name, fleet, roster);
            }
            self.short.insert(name, Short { file, is_replacement, has_nowhere_to_go });
        }
        // A holder that seemed late may have caught up, and its copy would only hold up others.
        let begun = BTreeSet::from_iter(copies.under_way());
        let is_of_use =
            |it| self.short.contains_key(&it) || (begun.contains(&it) && unconfirmed.contains(&it));
        self.recopying.retain(is_of_use, cluster);
        self.recopying.review(Vec::new(), cluster);
        // If a copy does not come, the late holder that it was to replace may have caught up.
        let may_do_without =
            |it: &Short| it.is_replacement && (self.relies_on_late || it.has_nowhere_to_go);
        !self.short.values().all(may_do_without)
    }

    /// Each holder's files, but for those that others have read in its place.
    fn held(&mut self, cluster: Observer) -> Held {
        let files = self.files.iter().map(|(&id, it)| ((id, it.stats), it.holders.iter().copied()));
        let mut held = by_holder(files, cluster);
        let due = held.iter().filter(|(holder, files)| self.is_due(**holder, files, cluster));
        let due = Held::from_iter(due.map(|(&holder, files)| (holder, files.clone())));
        let holders_of = |segment| self.files[&segment].holders.clone();
        let needless = self.showing.review_late(&due, holders_of, Outlook::default(), cluster);
        held.retain(|&holder, files| {
            files.retain(|&(segment, _)| !needless.contains(&(holder, segment)));
            !files.is_empty()
        });
        held
    }

    fn is_due(&self, holder: WorkerId, files: &[Stored], cluster: Observer) -> bool {
        files.iter().any(|&(segment, _)| !self.counts(holder, segment, cluster))
    }

    /// While copies are being made, a holder that has confirmed reads each that it gains, but does not
    /// confirm all again.
    fn ask_holders(&mut self, mut held: Held, is_copying: bool, cluster: &mut Director) {
        for &sender in &self.slow_senders {
            held.remove(&sender);
            self.showing.rest(sender);
        }
        let (due, waiting): (Held, Held) = held.into_iter().partition(|(holder, files)| {
            let has_confirmed = self.showing.confirmers.counted(*holder, cluster.observer());
            self.is_due(*holder, files, cluster.observer())
                && !(is_copying && has_confirmed.is_some())
        });
        for (holder, files) in due {
            self.showing.show(holder, files, (), &mut cluster.asker());
        }
        let outlook = self.showing.outlook_of_waiting(cluster.observer());
        for (holder, files) in waiting {
            self.showing.read_ahead(holder, &files, outlook, &mut cluster.asker());
        }
    }

    /// The copies that the answer calls missing must have been reported as [lost](Self::lost). Returns
    /// whether to review at once, since a review for every answer would be quadratic in a large cluster.
    pub fn answer(
        &mut self,
        holder: WorkerId,
        subject: Subject,
        answer: &Answer,
        cluster: &mut Director,
    ) -> bool {
        if self.showing.answer(holder, subject, answer, &mut cluster.asker()) {
            self.timer.advance(cluster.fleet.now());
        }
        matches!(answer, Answer::MissingCopies(_)) && !self.showing.is_asking(cluster.outbox)
    }

    pub fn hear(&mut self, worker: WorkerId, heartbeat: &Heartbeat, cluster: Observer) {
        let is_reading = self.showing.is_advanced_by(worker, heartbeat, cluster.outbox);
        if self.recopying.hear(worker, heartbeat, cluster.fleet.now()) || is_reading {
            self.timer.advance(cluster.fleet.now());
        }
    }

    pub fn copied(&mut self, copy: &EndedCopy, cluster: &mut Director) {
        let EndedCopy { worker, segment, .. } = *copy;
        if !self.files.contains_key(&segment) {
            self.recopying.ended(copy, cluster);
        } else if self.recopying.finished(copy, cluster) {
            // It may have taken the place of a link that was confirmed.
            self.showing.confirmers.amend(worker, |shown| _ = shown.copies.remove(&segment));
            self.add_holder(worker, segment, cluster.fleet.now());
            self.recopying.review(Vec::new(), cluster);
        }
    }

    /// The answer to a question may be older than this report, so it does not bring the copy back.
    pub fn lost(&mut self, worker: WorkerId, segment: SegmentId) {
        let Some(file) = self.files.get_mut(&segment) else { return };
        file.holders.retain(|&holder| holder != worker);
        self.showing.lost(worker, segment);
    }

    /// The worker's questions and orders have ended with its session.
    pub fn end_session(&mut self, worker: WorkerId) {
        self.showing.end_session(worker);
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
