//! Has the holders of one job's files show their copies, as every commit on the workers requires.
//!
//! ```text
//! the job's other work runs                | all files are there
//!   reads ahead, timed to end with that    | reads what is left --> confirms all --> Confirmers
//! ```
//!
//! A holder is asked to confirm only once [`ReadBack`](crate::cluster::read_back::ReadBack) has a fresh
//! reading of each copy. To confirm is cheap: it shows that the files are still there and untouched.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_model::{JobId, Redundancy, SegmentId, WorkerId};
use lazyjoin_protocol::session::{Answer, Heartbeat, Question};

use super::confirmers::Confirmers;
use super::late_copies::{Held, LateCopies, is_needed_otherwise};
use crate::cluster::outbox::{Outbox, Subject, Topic};
use crate::cluster::read_back::{BATCH_BYTES_MIN, SAMPLE_BYTES, Stored, first_bytes, total_bytes};
use crate::cluster::views::{Asker, Observer};

/// A holder that has been asked about its copies this many times over is going in circles.
const READINGS_MAX: f64 = 8.0;
/// A forecast may promise the end for hours. A holder reads ahead for it only this many times over.
const READINGS_AHEAD_MAX: f64 = 3.0;
/// Reading ahead begins this many times earlier than it must, since neither rates nor forecasts are exact.
const LEAD: f64 = 1.5;
/// A holder reads one file early once its rate has had this part of its life, or the second part while its
/// disk seems slow.
const MEASURE_AFTER: f64 = 0.5;
const MEASURE_SUSPECT_AFTER: f64 = 0.05;
/// The least time between two reviews, because going through the files for every answer would be
/// quadratic in a large cluster.
const REVIEW_GAP: Duration = Duration::from_millis(50);
const REVIEW_GAP_PER_FILE: Duration = Duration::from_micros(10);

/// `T` is what the job notes with each confirmation.
pub(crate) struct Showing<T> {
    job: JobId,
    /// That of its batches.
    subject: Subject,
    rule: Redundancy,
    /// No earlier reading counts.
    since: Duration,
    pub confirmers: Confirmers<Shown<T>>,
    pub late: LateCopies,
    holders: BTreeMap<WorkerId, Holder<T>>,
}

pub(crate) struct Shown<T> {
    pub copies: BTreeSet<SegmentId>,
    pub note: T,
}

/// What is known of the work that the job has yet to do before it can commit.
#[derive(Clone, Copy, Default)]
pub(crate) struct Outlook {
    pub seconds_left: f64,
    /// Whether there is any such work, even if nobody knows how long it takes.
    pub has_other_work: bool,
    /// Whether reading should only fill the time that the work leaves on each disk.
    pub gives_way: bool,
    /// What each holder is expected to get.
    pub coming_bytes: u64,
}

struct Holder<T> {
    /// What it is to read next. It reads on without waiting for a review.
    queue: Vec<Stored>,
    gives_way: bool,
    /// What it is to confirm once it has read it all.
    goal: Option<(Vec<Stored>, T)>,
    /// What its open confirmation is about, but for the copies that it has lost since.
    confirming: Option<Shown<T>>,
    /// Whether its disk failed at the last question.
    has_failed: bool,
    /// What its files count as.
    held_bytes: u64,
    /// How many times over it has been asked about its copies: ahead of time, and with a goal.
    readings_ahead: f64,
    readings: f64,
}

impl<T> Default for Holder<T> {
    fn default() -> Self {
        let (queue, gives_way, goal, confirming, has_failed, held_bytes, readings_ahead, readings) =
            Default::default();
        Holder {
            queue,
            gives_way,
            goal,
            confirming,
            has_failed,
            held_bytes,
            readings_ahead,
            readings,
        }
    }
}

/// How long to leave between two reviews of so many files.
pub(crate) fn review_gap(files: usize) -> Duration {
    REVIEW_GAP.max(REVIEW_GAP_PER_FILE * files as u32)
}

/// Lists each live holder's files. They must come in ascending order.
pub(crate) fn by_holder<H: IntoIterator<Item = WorkerId>>(
    files: impl Iterator<Item = (Stored, H)>,
    cluster: Observer,
) -> Held {
    let mut held = Held::new();
    for (file, holders) in files {
        let live = holders.into_iter().filter(|&it| cluster.fleet.is_live(it));
        live.for_each(|holder| held.entry(holder).or_default().push(file));
    }
    held.values_mut().for_each(|files| files.reverse());
    held
}

impl<T> Showing<T> {
    pub fn new(job: JobId, subject: Subject, rule: Redundancy, since: Duration) -> Showing<T> {
        let (confirmers, late, holders) = Default::default();
        Showing { job, subject, rule, since, confirmers, late, holders }
    }

    /// Judges which of the `held` copies are late. Returns those of them that need not be read at all,
    /// since enough other holders have read theirs.
    pub fn review_late(
        &mut self,
        held: &Held,
        holders_of: impl Fn(SegmentId) -> Vec<WorkerId>,
        outlook: Outlook,
        cluster: Observer,
    ) -> BTreeSet<(WorkerId, SegmentId)> {
        let read_back = &cluster.outbox.read_back;
        if !held.keys().any(|&it| read_back.is_slow(it)) {
            self.late = LateCopies::default();
            return BTreeSet::new();
        }
        let unread = Held::from_iter(
            held.iter()
                .map(|(&holder, files)| (holder, read_back.unread(holder, files, self.since))),
        );
        let has_source = |segment, can_send: &dyn Fn(WorkerId) -> bool| {
            holders_of(segment).into_iter().any(can_send)
        };
        self.late.review(
            &unread,
            has_source,
            self.rule,
            outlook.has_other_work.then_some(outlook.seconds_left),
            cluster,
        );

        let copies = unread.iter().flat_map(|(&it, files)| files.iter().map(move |&f| (it, f)));
        let needless = copies.filter(|&(holder, file)| {
            let stands_in = |&other: &WorkerId| {
                !self.late.contains(other, file.0)
                    && cluster.fleet.is_live(other)
                    && !self.is_failing(other, cluster)
                    && read_back.has_read(other, file, self.since)
            };
            let others = || holders_of(file.0).into_iter().filter(stands_in);
            self.late.contains(holder, file.0)
                && cluster.catalog().roster().spreads(self.rule, others())
        });
        needless.map(|(holder, (segment, _))| (holder, segment)).collect()
    }

    /// Has the holder read as many of its `files` as it must now, to have read all when the job ends.
    /// One that has confirmed and waits for others goes on with this, so that it can confirm again at once.
    pub fn read_ahead(
        &mut self,
        id: WorkerId,
        files: &[Stored],
        outlook: Outlook,
        cluster: &mut Asker,
    ) {
        let (read_back, fleet) = (&cluster.outbox.read_back, cluster.fleet);
        let holder = self.holders.entry(id).or_default();
        holder.held_bytes = total_bytes(files).saturating_add(outlook.coming_bytes);
        (holder.queue, holder.goal) = (Vec::new(), None);
        // One question reads and confirms so little.
        if holder.held_bytes <= BATCH_BYTES_MIN || holder.readings_ahead > READINGS_AHEAD_MAX {
            return;
        }
        let mut unread = read_back.soon_unread(id, files, self.since, outlook.coming_bytes);
        unread.retain(|&(segment, _)| !read_back.is_reading(id, segment, self.since));
        let age_max = if fleet.is_disk_slow(id) { MEASURE_SUSPECT_AFTER } else { MEASURE_AFTER };
        let is_measured = read_back.rate_age(id).is_some_and(|age| age <= age_max);
        holder.gives_way = outlook.gives_way && is_measured;
        holder.queue = match read_back.rate(id).filter(|_| is_measured) {
            None => first_bytes(unread, SAMPLE_BYTES),
            Some(_) if is_needed_otherwise(id, cluster.observer()) => Vec::new(),
            Some(rate) => {
                unread.retain(|&(segment, _)| !self.late.contains(id, segment));
                let later_bytes = (rate * outlook.seconds_left / LEAD) as u64;
                let bytes = total_bytes(&unread).saturating_add(outlook.coming_bytes);
                first_bytes(unread, bytes.saturating_sub(later_bytes))
            }
        };
        self.read_on(id, cluster);
    }

    /// Has the holder read those of `files` that it must, and then confirm them all.
    pub fn show(&mut self, id: WorkerId, files: Vec<Stored>, note: T, cluster: &mut Asker) {
        let outbox = &mut *cluster.outbox;
        let confirmation = Topic::Job(self.job, Subject::Confirmation);
        if outbox.is_asking(id, |it| *it == confirmation) {
            return;
        }
        let (mut unread, all) = (outbox.read_back.unread(id, &files, self.since), files.len());
        let is_read = unread.is_empty();
        unread.retain(|&(segment, _)| !outbox.read_back.is_reading(id, segment, self.since));
        unread.sort_by_key(|&(segment, _)| self.late.contains(id, segment));
        let is_one_batch = outbox.read_back.batch(id, &unread).len() == all;

        let holder = self.holders.entry(id).or_default();
        holder.held_bytes = total_bytes(&files);
        if is_read || is_one_batch {
            let copies = files.iter().map(|&(segment, _)| segment).collect();
            (holder.queue, holder.goal) = (Vec::new(), None);
            holder.confirming = Some(Shown { copies, note });
            holder.readings += 1.0;
            let question = if is_read { Question::Confirm(files) } else { Question::Verify(files) };
            return outbox.ask(id, question, confirmation);
        }
        (holder.queue, holder.goal) = (unread, Some((files, note)));
        self.read_on(id, cluster);
    }

    fn read_on(&mut self, id: WorkerId, cluster: &mut Asker) {
        let (fleet, outbox) = (cluster.fleet, &mut *cluster.outbox);
        let topic = Topic::Job(self.job, self.subject);
        let holder = self.holders.entry(id).or_default();
        let waits = holder.gives_way && holder.goal.is_none() && fleet.is_disk_wanted(id);
        if !holder.queue.is_empty() && !waits && !outbox.is_asking(id, |it| *it == topic) {
            let batch = outbox.read_back.batch(id, &holder.queue);
            holder.queue.drain(..batch.len());
            let part = total_bytes(&batch) as f64 / holder.held_bytes as f64;
            match holder.goal {
                Some(_) => holder.readings += part,
                None => holder.readings_ahead += part,
            }
            outbox.ask(id, Question::Verify(batch), topic);
        }
    }

    /// The copies that the answer calls missing must have been reported as [lost](Self::lost). Returns
    /// whether the answer is progress towards a commit that waits for it.
    pub fn answer(
        &mut self,
        id: WorkerId,
        subject: Subject,
        answer: &Answer,
        cluster: &mut Asker,
    ) -> bool {
        let holder = self.holders.entry(id).or_default();
        let shown = holder.confirming.take_if(|_| subject == Subject::Confirmation);
        holder.has_failed = !matches!(answer, Answer::MissingCopies(_));
        if holder.has_failed {
            (holder.queue, holder.goal) = (Vec::new(), None);
            self.confirmers.withdraw(id);
            return false;
        }
        if let Some(shown) = shown {
            self.confirmers.confirm(id, shown, cluster.observer());
            return false;
        }
        let is_progress = holder.is_awaited();
        match holder.goal.take_if(|_| holder.queue.is_empty()) {
            Some((files, note)) => self.show(id, files, note, cluster),
            None => self.read_on(id, cluster),
        }
        is_progress
    }

    /// Whether the heartbeat shows such progress. On a slow disk, one batch or even one file can take
    /// longer than the job's stall timeout.
    pub fn is_advanced_by(&self, id: WorkerId, heartbeat: &Heartbeat, outbox: &Outbox) -> bool {
        heartbeat.advancing_questions.iter().any(|&number| outbox.is_about(id, number, self.job))
            && self.holders.get(&id).is_some_and(Holder::is_awaited)
    }

    /// Whether the holder's disk fails, or it has long taken no step towards an answer.
    pub fn is_failing(&self, id: WorkerId, cluster: Observer) -> bool {
        self.holders.get(&id).is_some_and(|it| it.has_failed)
            || cluster.outbox.read_back.is_overdue(id)
    }

    /// Whether any holder owes an answer.
    pub fn is_asking(&self, outbox: &Outbox) -> bool {
        let ours = [self.subject, Subject::Confirmation].map(|it| Topic::Job(self.job, it));
        self.holders.keys().any(|&id| outbox.is_asking(id, |it| ours.contains(it)))
    }

    /// The answer to a question may be older than this report, so it does not bring the copy back.
    pub fn lost(&mut self, id: WorkerId, segment: SegmentId) {
        self.confirmers.amend(id, |shown| _ = shown.copies.remove(&segment));
        if let Some(holder) = self.holders.get_mut(&id) {
            holder.confirming.iter_mut().for_each(|shown| _ = shown.copies.remove(&segment));
            holder.queue.retain(|it| it.0 != segment);
            holder.goal.iter_mut().for_each(|(files, _)| files.retain(|it| it.0 != segment));
        }
    }

    /// The worker's questions have ended with its session.
    pub fn end_session(&mut self, id: WorkerId) {
        if let Some(holder) = self.holders.get_mut(&id) {
            let Holder { readings, readings_ahead, .. } = *holder;
            *holder = Holder { readings, readings_ahead, ..Holder::default() };
        }
    }
}

impl<T> Holder<T> {
    fn is_awaited(&self) -> bool {
        (self.goal.is_some() || self.confirming.is_some()) && self.readings <= READINGS_MAX
    }
}
