//! Has the holders of one job's files show their copies, as every commit on the workers requires.
//!
//! ```text
//! the job's other work runs                | all files are there
//!   reads ahead, timed to end with that    | reads what is left --> confirms all --> Confirmers
//! ```
//!
//! A holder is asked to confirm only once [`ReadBack`](crate::cluster::read_back::ReadBack) has a fresh
//! reading of each copy, and its word lapses with those. To confirm is cheap: it shows that the files are
//! still there and untouched.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_model::{FileStats, JobId, Redundancy, SegmentId, WorkerId};
use lazyjoin_protocol::session::{Answer, Heartbeat, Question};

use super::confirmers::Confirmers;
use super::late_copies::{Held, LateCopies, is_needed_otherwise};
use crate::cluster::outbox::{Outbox, Subject, Topic};
use crate::cluster::read_back::{
    BATCH_BYTES_MIN, ReadBack, SAMPLE_BYTES, Stored, first_bytes, total_bytes,
};
use crate::cluster::views::{Asker, Observer};

/// A holder that has been asked about its copies this many times over is going in circles.
const READINGS_MAX: f64 = 8.0;
/// A forecast may promise the end for hours. A holder reads ahead for it only this many times over.
const READINGS_AHEAD_MAX: f64 = 8.0;
/// A holder begins its pass when the job has this many passes left, since neither rates nor forecasts are
/// exact. A pause would age its readings for nothing, so it reads on unless the job has the second number left.
const LEAD: f64 = 1.2;
const LEAD_MAX: f64 = 2.0;
/// Once the commit has been put off so often, readings may be older by the longest wait for an answer.
/// Holders that answer slowly and in turn would otherwise never be fresh together.
const STRICT_ROUNDS: u32 = 2;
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
    /// How often the commit has been put off, because something had gone stale.
    rounds: u32,
    /// Since it was first put off.
    slowest_answer: Duration,
}

pub(crate) struct Shown<T> {
    pub copies: BTreeMap<SegmentId, FileStats>,
    pub note: T,
}

/// What is known of the work that the job has yet to do before it can commit.
#[derive(Clone, Copy, Default)]
pub(crate) struct Outlook {
    pub seconds_left: f64,
    /// Whether there is any such work, even if nobody knows how long it takes.
    pub has_other_work: bool,
    /// What each holder is expected to get.
    pub coming_bytes: u64,
}

struct Holder<T> {
    /// What it is to read next. It reads on without waiting for a review.
    queue: Vec<Stored>,
    /// Whether it has begun the pass that is to end with the job.
    is_under_way: bool,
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
        Holder {
            queue: Vec::new(),
            is_under_way: false,
            goal: None,
            confirming: None,
            has_failed: false,
            held_bytes: 0,
            readings_ahead: 0.0,
            readings: 0.0,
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
        let (confirmers, late, holders, rounds, slowest_answer) = Default::default();
        Showing { job, subject, rule, since, confirmers, late, holders, rounds, slowest_answer }
    }

    /// Present if the holders themselves are to tell which readings are recent enough. That is so only
    /// for the commit of a refresh with `--trust-reads-within`, and never for its stages.
    fn trusted_age(&self, cluster: Observer) -> Option<Duration> {
        let job = cluster.catalog().jobs().running(self.job)?;
        job.refresh.as_ref().and(job.request.trusts_reads_within)
    }

    /// Drops the confirmations that are too old to commit on, or whose readings are, and returns whether
    /// there were any. Call it when there are enough, and commit if there still are.
    pub fn drop_stale(&mut self, cluster: Observer) -> bool {
        let read_back = &cluster.outbox.read_back;
        let grace = if self.rounds < STRICT_ROUNDS { Duration::ZERO } else { self.slowest_answer };
        let has_lapsed = |(id, shown): &(WorkerId, &Shown<T>)| {
            let files = Vec::from_iter(shown.copies.iter().map(|(&id, &stats)| (id, stats)));
            !read_back.is_fresh(*id, &files, self.since, grace)
        };
        let is_judged_here = self.trusted_age(cluster).is_none();
        let counted = self.confirmers.all_counted(cluster).filter(|_| is_judged_here);
        let lapsed = Vec::from_iter(counted.filter(has_lapsed).map(|(id, _)| id));
        let is_put_off = self.confirmers.drop_stale(cluster) || !lapsed.is_empty();
        lapsed.into_iter().for_each(|id| self.confirmers.withdraw(id));
        if is_put_off {
            self.rounds += 1;
            // The others must stay fresh while these read again.
            self.holders.values_mut().for_each(|holder| holder.readings_ahead = 0.0);
        }
        is_put_off
    }

    /// What those that have confirmed are waiting for: the longest reading that the others have left.
    pub fn outlook_of_waiting(&self, cluster: Observer) -> Outlook {
        let seconds =
            self.holders.iter().filter(|(_, it)| it.goal.is_some()).map(|(&id, holder)| {
                let in_time = holder.queue.iter().filter(|it| !self.late.contains(id, it.0));
                let bytes = total_bytes(&Vec::from_iter(in_time.copied())) as f64;
                cluster.outbox.read_back.rate(id).map_or(0.0, |rate| bytes / rate)
            });
        Outlook { seconds_left: seconds.fold(0.0, f64::max), ..Outlook::default() }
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
        if !held.keys().any(|&it| read_back.is_slow(it)) || self.trusted_age(cluster).is_some() {
            self.late = LateCopies::default();
            return BTreeSet::new();
        }
        let unread = held.iter().map(|(&holder, files)| {
            let mut unread = match outlook.has_other_work && read_back.is_slow(holder) {
                true => self.due(holder, files, Outlook { coming_bytes: 0, ..outlook }, read_back),
                false => read_back.unread(holder, files, self.since),
            };
            let is_late = |it: &&Stored| outlook.has_other_work && self.late.contains(holder, it.0);
            unread.extend(files.iter().filter(is_late));
            unread.sort_by_key(|&(segment, _)| Reverse(segment));
            unread.dedup();
            (holder, unread)
        });
        let unread = Held::from_iter(unread);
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

    /// What the holder has yet to read for the commit, of the files that it is in time for.
    fn due(
        &self,
        id: WorkerId,
        files: &[Stored],
        outlook: Outlook,
        record: &ReadBack,
    ) -> Vec<Stored> {
        let in_time =
            Vec::from_iter(files.iter().copied().filter(|it| !self.late.contains(id, it.0)));
        record.unread_by(outlook.seconds_left, id, &in_time, self.since, outlook.coming_bytes)
    }

    /// Has the holder read its `files` if it must begin now, to have read all when the job ends.
    /// One that has confirmed and waits for others goes on with this, so that it can confirm again at once.
    pub fn read_ahead(
        &mut self,
        id: WorkerId,
        files: &[Stored],
        outlook: Outlook,
        cluster: &mut Asker,
    ) {
        if self.trusted_age(cluster.observer()).is_some() {
            return;
        }
        let (read_back, fleet) = (&cluster.outbox.read_back, cluster.fleet);
        let mut due = self.due(id, files, outlook, read_back);
        let holder = self.holders.entry(id).or_default();
        holder.held_bytes = total_bytes(files).saturating_add(outlook.coming_bytes);
        (holder.queue, holder.goal) = (Vec::new(), None);
        // One question reads and confirms so little. A slow disk is asked for less at once, and two that
        // rested after they had confirmed would each lapse while the other reads.
        let is_in_turns = self.rounds > 0 && read_back.is_slow(id);
        let little_bytes = if is_in_turns { SAMPLE_BYTES } else { BATCH_BYTES_MIN };
        if holder.held_bytes <= little_bytes || holder.readings_ahead > READINGS_AHEAD_MAX {
            return;
        }
        due.retain(|&(segment, _)| !read_back.is_reading(id, segment, self.since));
        let age_max = if fleet.is_disk_slow(id) { MEASURE_SUSPECT_AFTER } else { MEASURE_AFTER };
        let is_measured = read_back.rate_age(id, self.since).is_some_and(|age| age <= age_max);
        holder.queue = match read_back.rate(id).filter(|_| is_measured) {
            // A disk that is late for all of its files may have recovered.
            None if due.is_empty() && read_back.is_slow(id) => {
                first_bytes(files.iter().copied(), SAMPLE_BYTES)
            }
            None => first_bytes(due, SAMPLE_BYTES),
            Some(_) if outlook.has_other_work && is_needed_otherwise(id, cluster.observer()) => {
                Vec::new()
            }
            Some(rate) => {
                let lead = if holder.is_under_way { LEAD_MAX } else { LEAD };
                holder.is_under_way =
                    rate * outlook.seconds_left <= lead * holder.held_bytes as f64;
                if holder.is_under_way { due } else { Vec::new() }
            }
        };
        self.read_on(id, cluster);
    }

    /// Asks the holder nothing more until it is told to read again.
    pub fn rest(&mut self, id: WorkerId) {
        let holder = self.holders.entry(id).or_default();
        (holder.queue, holder.goal) = (Vec::new(), None);
    }

    /// Has the holder read those of `files` that it must, and then confirm them all.
    pub fn show(&mut self, id: WorkerId, files: Vec<Stored>, note: T, cluster: &mut Asker) {
        let trusted_age = self.trusted_age(cluster.observer());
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
        if is_read || is_one_batch || trusted_age.is_some() {
            let copies = files.iter().copied().collect();
            (holder.queue, holder.goal) = (Vec::new(), None);
            holder.confirming = Some(Shown { copies, note });
            holder.readings += 1.0;
            let question = match trusted_age {
                Some(age) => Question::VerifyOlder(files, age),
                None if is_read => Question::Confirm(files),
                None => Question::Verify(files),
            };
            return outbox.ask(id, question, confirmation);
        }
        (holder.queue, holder.goal) = (unread, Some((files, note)));
        self.read_on(id, cluster);
    }

    fn read_on(&mut self, id: WorkerId, cluster: &mut Asker) {
        let outbox = &mut *cluster.outbox;
        let topic = Topic::Job(self.job, self.subject);
        let holder = self.holders.entry(id).or_default();
        if !holder.queue.is_empty() && !outbox.is_asking(id, |it| *it == topic) {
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
        if self.rounds > 0 {
            self.slowest_answer = self.slowest_answer.max(cluster.outbox.read_back.last_wait(id));
        }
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
    /// longer than the job's stall timeout, and so can the wait behind another job's.
    pub fn is_advanced_by(&self, id: WorkerId, heartbeat: &Heartbeat, outbox: &Outbox) -> bool {
        let is_ours = |number| outbox.is_about(id, number, self.job);
        let is_step = |&it: &u64| is_ours(it) || outbox.read_back.waiting_for(id, it).any(is_ours);
        self.holders.get(&id).is_some_and(Holder::is_awaited)
            && heartbeat.advancing_questions.iter().any(is_step)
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
