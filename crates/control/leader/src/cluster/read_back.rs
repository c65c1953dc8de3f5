//! The record of which holder has read which of its copies from its disk, when, and how fast.
//!
//! The outbox shows it every question and answer, so a reading counts for every part of the leader,
//! whichever asked for it. A reading belongs to the holder's present process and to one file. It is
//! forgotten when that copy is lost or made again, and it follows a hard link.
//!
//! A disk is judged against its peers, as a link is. Only a holder that takes no step at all is judged
//! by the clock.

use std::collections::BTreeMap;
use std::time::Duration;

use lazyjoin_model::{Checksum, FileStats, Incarnation, JobId, KIB, MIB, SegmentId, WorkerId};
use lazyjoin_protocol::session::{Answer, Heartbeat, Question};

/// How long a holder may owe an answer, and take no step towards it, before its copies are made again.
pub(crate) const REPLACE_AFTER: Duration = Duration::from_secs(3);
/// Batches let the leader measure a disk, and keep what has been read when something interrupts the rest.
pub(crate) const BATCH_BYTES_MIN: u64 = 4 * MIB;
/// This is enough to measure a disk by.
pub(crate) const SAMPLE_BYTES: u64 = MIB;
const BATCH_BYTES_MAX: u64 = 256 * MIB;
const BATCH_SECONDS: f64 = 0.25;
/// A holder of much has larger batches, so that its disk seldom waits for the next question.
const BATCHES_MAX: u64 = 32;
/// Opening a file takes about as long as reading this much.
const BYTES_PER_FILE: u64 = 64 * KIB;
/// What is expected of a disk while none has been measured.
const SLOW_DISK_BYTES_PER_SECOND: f64 = (16 * MIB) as f64;
/// The guarantees state this age. The other two leave room for a round of confirmations, and for an error
/// of the forecast.
const AGE_AT_COMMIT: Age = Age { passes: 1.25, seconds: 2.0 };
const AGE_AT_CONFIRMATION: Age = Age { passes: 1.25, seconds: 1.0 };
const AGE_PLANNED: Age = Age { passes: 1.1, seconds: 0.5 };
/// A disk is slow from below the first part of the typical rate until it is above the second. Sound
/// ones differ twofold with the other work that each has.
const SLOW_BELOW: f64 = 0.3;
const SOUND_ABOVE: f64 = 0.6;
/// A shorter reading may only have met a burst of other work.
const VERDICT_SECONDS_MIN: f64 = 0.4;
/// Each batch leaves this weight to those before it, unless it comes this long after them. The disk's
/// other work may be quite another by then.
const MEMORY: f64 = 0.5;
const MEMORY_LASTS: Duration = Duration::from_secs(1);
/// A rate is kept for so many times as long as it took to measure, within these bounds.
const RATE_KEPT_FOR: f64 = 100.0;
const RATE_KEPT_SECONDS: (f64, f64) = (60.0, 600.0);

/// A stored file, as a holder is asked about it.
pub(crate) type Stored = (SegmentId, FileStats);

/// The greatest age of a reading, from when it was asked for. A pass is the time that its holder has
/// taken to read all of its files for the commit, so one that reads without a pause is always within it.
#[derive(Clone, Copy)]
struct Age {
    passes: f64,
    seconds: f64,
}

#[derive(Default)]
pub(crate) struct ReadBack {
    now: Duration,
    holders: BTreeMap<WorkerId, Holder>,
    /// The median holder's, in bytes a second, as of the last review.
    typical_rate: Option<f64>,
}

#[derive(Default)]
struct Holder {
    incarnation: Option<Incarnation>,
    /// Counts the sessions of that incarnation.
    session: u32,
    readings: BTreeMap<JobId, BTreeMap<u64, Reading>>,
    /// Its open `Verify` and `Confirm` questions, by their numbers.
    open: BTreeMap<u64, Check>,
    /// When it last took a step towards any of those. One may wait its turn behind another.
    advanced_at: Duration,
    /// How long the last of them took that it has answered.
    last_wait: Duration,
    /// What its disk has read and written for other work, in all.
    other_bytes: u64,
    pace: Option<Pace>,
    is_slow: bool,
}

#[derive(Clone, Copy)]
struct Reading {
    checksum: Checksum,
    session: u32,
    asked_at: Duration,
    /// Its part of the time that its batch took.
    took: Duration,
}

struct Check {
    asked_at: Duration,
    /// Zero for a `Confirm`, which need not read anything.
    bytes: u64,
    /// Its holder's when it was asked.
    other_bytes: u64,
    /// Under each name that the reading will count for, the file as it was asked about.
    files: BTreeMap<SegmentId, Stored>,
}

/// What a holder has lately read, and in how long.
#[derive(Clone, Copy, Default)]
struct Pace {
    bytes: f64,
    /// What its disk has done for other work meanwhile.
    other_bytes: f64,
    seconds: f64,
    measured_at: Duration,
}

/// What the leader tells it.
impl ReadBack {
    pub fn set_now(&mut self, now: Duration) {
        self.now = self.now.max(now);
    }

    pub fn welcome(&mut self, holder: WorkerId, incarnation: Incarnation) {
        let (holder, incarnation) = (self.holders.entry(holder).or_default(), Some(incarnation));
        match holder.incarnation == incarnation {
            true => holder.session += 1,
            false => *holder = Holder { incarnation, ..Holder::default() },
        }
    }

    pub(super) fn asked(&mut self, holder: WorkerId, number: u64, question: &Question) {
        let files = match question {
            Question::Verify(files) => &files[..],
            Question::Confirm(_) | Question::VerifyOlder(..) => &[],
            _ => return,
        };
        let (bytes, files) = (total_bytes(files), files.iter().map(|&it| (it.0, it)).collect());
        let holder = self.holders.entry(holder).or_default();
        let check = Check { asked_at: self.now, bytes, other_bytes: holder.other_bytes, files };
        holder.open.insert(number, check);
    }

    pub(super) fn retain_open(&mut self, is_open: impl Fn(WorkerId, u64) -> bool) {
        for (&id, holder) in &mut self.holders {
            holder.open.retain(|&number, _| is_open(id, number));
        }
    }

    /// The caller must report as lost the copies that the answer calls missing.
    pub(super) fn answered(&mut self, holder: WorkerId, number: u64, answer: &Answer) {
        let Some(holder) = self.holders.get_mut(&holder) else { return };
        let check = holder.open.remove(&number);
        check.iter().for_each(|check| holder.last_wait = self.now - check.asked_at);
        let check = check.filter(|check| check.bytes > 0);
        let (Some(Check { asked_at, bytes, other_bytes, files }), Answer::MissingCopies(missing)) =
            (check, answer)
        else {
            return;
        };
        let (ended_at, took) = (self.now, self.now - asked_at);
        holder.advanced_at = ended_at;
        // A file that is gone takes no time to read.
        if missing.is_empty() {
            holder.pace = Some(holder.pace_with(bytes, other_bytes, took, ended_at));
        }
        for (name, (_, stats)) in files.into_iter().filter(|(_, it)| !missing.contains(&it.0)) {
            let took = took.mul_f64(cost_bytes(&stats) as f64 / bytes as f64);
            let (checksum, session) = (stats.checksum, holder.session);
            holder.record(name, Reading { checksum, session, asked_at, took });
        }
    }

    pub fn hear(&mut self, holder: WorkerId, heartbeat: &Heartbeat) {
        let Some(holder) = self.holders.get_mut(&holder) else { return };
        holder.other_bytes = holder.other_bytes.saturating_add(heartbeat.disk_bytes);
        if heartbeat.advancing_questions.iter().any(|it| holder.open.contains_key(it)) {
            holder.advanced_at = self.now;
        }
    }

    /// The copy is lost, or has been written again. An answer that is on its way may be about the
    /// earlier file.
    pub fn forget(&mut self, holder: WorkerId, segment: SegmentId) {
        let Some(holder) = self.holders.get_mut(&holder) else { return };
        holder.readings.entry(segment.job).and_modify(|it| _ = it.remove(&segment.serial));
        for check in holder.open.values_mut() {
            check.files.retain(|&name, (asked, _)| name != segment && *asked != segment);
        }
    }

    /// The holder has answered that `to` is a hard link to `from`, or a file that it has just read.
    pub fn link(&mut self, holder: WorkerId, from: SegmentId, to: SegmentId) {
        let Some(holder) = self.holders.get_mut(&holder) else { return };
        if let Some(&reading) = holder.reading(from) {
            holder.record(to, reading);
        }
        for check in holder.open.values_mut() {
            check.files.extend(check.files.get(&from).map(|&file| (to, file)));
        }
    }

    /// Judges the disks, and drops the readings of every job whose files are no longer `in_use`.
    pub fn review(&mut self, is_member: impl Fn(WorkerId) -> bool, in_use: impl Fn(JobId) -> bool) {
        let now = self.now;
        self.holders.retain(|&id, _| is_member(id));
        for holder in self.holders.values_mut() {
            holder.readings.retain(|&job, _| in_use(job));
            holder.pace.take_if(|pace| pace.part_aged(now) > 1.0);
        }
        let measured = self.holders.values().filter(|it| it.pace.is_some());
        let paces = Vec::from_iter(measured.filter_map(|it| it.pace_at_best(now)));
        let median = |rate: fn(Pace) -> f64| {
            let mut rates = Vec::from_iter(paces.iter().copied().map(rate));
            rates.sort_by(f64::total_cmp);
            rates.get(rates.len() / 2).copied()
        };
        self.typical_rate = median(Pace::rate);
        let typical = self.typical_rate.zip(median(Pace::whole_rate));
        for holder in self.holders.values_mut() {
            let part = if holder.is_slow { SOUND_ABOVE } else { SLOW_BELOW };
            let pace = holder
                .pace_at_best(now)
                .filter(|it| holder.is_slow || it.seconds >= VERDICT_SECONDS_MIN);
            // A disk that eight scans share gives the reading a ninth of what an idle one does.
            holder.is_slow = pace.zip(typical).is_some_and(|(own, (rate, whole_rate))| {
                own.rate() < part * rate && own.whole_rate() < part * whole_rate
            });
        }
    }
}

/// What any part may ask of it.
impl ReadBack {
    /// Whether the holder's present process has read the file, for a question that was asked `since`.
    pub fn has_read(&self, holder: WorkerId, file: Stored, since: Duration) -> bool {
        self.holders.get(&holder).is_some_and(|it| it.reading_since(file, since).is_some())
    }

    /// For a caller that asks nothing afterwards. A report of a loss may have gone with a session.
    pub fn has_read_in_session(&self, holder: WorkerId, file: Stored, since: Duration) -> bool {
        self.holders.get(&holder).is_some_and(|holder| {
            holder.reading_since(file, since).is_some_and(|it| it.session == holder.session)
        })
    }

    /// Whether an open question, which was asked `since`, will count as a reading of the file.
    pub fn is_reading(&self, holder: WorkerId, segment: SegmentId, since: Duration) -> bool {
        let mut open = self.holders.get(&holder).into_iter().flat_map(|it| it.open.values());
        open.any(|check| check.asked_at >= since && check.files.contains_key(&segment))
    }

    /// Those of `files`, which are all that the holder has for one commit, that it must read before it
    /// confirms them: it has not read them `since`, or has read them too long ago.
    pub fn unread(&self, holder: WorkerId, files: &[Stored], since: Duration) -> Vec<Stored> {
        self.older_than(AGE_AT_CONFIRMATION, holder, files, since, 0)
    }

    /// The same for a commit in `seconds_left`, by when the holder will have `coming_bytes` more.
    pub fn unread_by(
        &self,
        seconds_left: f64,
        holder: WorkerId,
        files: &[Stored],
        since: Duration,
        coming_bytes: u64,
    ) -> Vec<Stored> {
        let age = Age { seconds: AGE_PLANNED.seconds - seconds_left, ..AGE_PLANNED };
        self.older_than(age, holder, files, since, coming_bytes)
    }

    /// Whether a commit may rest on the holder's readings of all its `files`, if they are given `grace`.
    pub fn is_fresh(
        &self,
        holder: WorkerId,
        files: &[Stored],
        since: Duration,
        grace: Duration,
    ) -> bool {
        let age = Age { seconds: AGE_AT_COMMIT.seconds + grace.as_secs_f64(), ..AGE_AT_COMMIT };
        self.older_than(age, holder, files, since, 0).is_empty()
    }

    /// Returns first the files that have no reading, in their order, and then the others from the oldest on.
    fn older_than(
        &self,
        age: Age,
        holder: WorkerId,
        files: &[Stored],
        since: Duration,
        coming_bytes: u64,
    ) -> Vec<Stored> {
        let Some(holder) = self.holders.get(&holder) else { return files.to_vec() };
        let mut due = Vec::from_iter(files.iter().map(|&it| (it, holder.reading_since(it, since))));
        let (read_bytes, took) = (due.iter())
            .filter_map(|((_, stats), it)| Some((cost_bytes(stats), it.as_ref()?.took)))
            .fold((0.0, Duration::ZERO), |sum, it| (sum.0 + it.0 as f64, sum.1 + it.1));
        let bytes = total_bytes(files).saturating_add(coming_bytes) as f64;
        let pass_seconds = took.as_secs_f64() * bytes / f64::max(read_bytes, 1.0);
        let seconds_max = age.passes * pass_seconds + age.seconds;
        due.retain(|(_, it)| {
            it.is_none_or(|it| (self.now - it.asked_at).as_secs_f64() > seconds_max)
        });
        due.sort_by_key(|(_, it)| it.map(|it| it.asked_at));
        due.into_iter().map(|(file, _)| file).collect()
    }

    /// The first of `files`, as many as the holder should be asked to read at once. That is at least one.
    pub fn batch(&self, holder: WorkerId, files: &[Stored]) -> Vec<Stored> {
        // Whatever else a slow disk has to do waits for its batch.
        if self.is_slow(holder) {
            return first_bytes(files.iter().copied(), SAMPLE_BYTES);
        }
        // A holder whose answers are late would otherwise get ever smaller batches.
        let rate = self.rate(holder).unwrap_or(0.0).max(self.typical_rate.unwrap_or(0.0));
        let bytes = ((rate * BATCH_SECONDS) as u64).max(total_bytes(files) / BATCHES_MAX);
        first_bytes(files.iter().copied(), bytes.clamp(BATCH_BYTES_MIN, BATCH_BYTES_MAX))
    }

    /// How many bytes the holder reads in a second, beside whatever else its disk has been doing.
    pub fn rate(&self, holder: WorkerId) -> Option<f64> {
        let holder = self.holders.get(&holder)?;
        holder
            .pace_at_best(self.now)
            .map(Pace::rate)
            .filter(|_| holder.pace.is_some() || holder.is_slow)
    }

    /// The holder's later questions about its copies, if this is one. It takes them in turn.
    pub fn waiting_for(&self, holder: WorkerId, number: u64) -> impl Iterator<Item = u64> {
        let open =
            self.holders.get(&holder).map(|it| &it.open).filter(|it| it.contains_key(&number));
        open.into_iter().flat_map(move |it| it.range(number + 1..)).map(|(&later, _)| later)
    }

    pub fn last_wait(&self, holder: WorkerId) -> Duration {
        self.holders.get(&holder).map_or(Duration::ZERO, |it| it.last_wait)
    }

    /// How old its rate is, as a part of the time for which that is worth keeping, if it has been measured
    /// `since`. A disk that has taken long to measure is not to spend its time on that.
    pub fn rate_age(&self, holder: WorkerId, since: Duration) -> Option<f64> {
        let pace = self.holders.get(&holder)?.pace.filter(|it| it.measured_at >= since)?;
        let uncapped = (self.now - pace.measured_at).as_secs_f64() / (RATE_KEPT_FOR * pace.seconds);
        Some(pace.part_aged(self.now).min(uncapped))
    }

    /// Whether the holder reads far more slowly than its peers.
    pub fn is_slow(&self, holder: WorkerId) -> bool {
        self.holders.get(&holder).is_some_and(|it| it.is_slow)
    }

    /// A slow holder's rate over the typical one.
    pub fn slow_part(&self, holder: WorkerId) -> Option<f64> {
        Some(self.rate(holder).filter(|_| self.is_slow(holder))? / self.typical_rate?)
    }

    /// The longest that a disk that is not slow takes to read these files.
    pub fn usual_time_max<T>(&self, files: &[(T, FileStats)]) -> Duration {
        let rate = self.typical_rate.map_or(SLOW_DISK_BYTES_PER_SECOND, |it| it * SLOW_BELOW);
        Duration::try_from_secs_f64(total_bytes(files) as f64 / rate).unwrap_or_default()
    }

    /// Whether the holder owes an answer about its copies, and has long taken no step towards any.
    pub fn is_overdue(&self, holder: WorkerId) -> bool {
        self.holders.get(&holder).is_some_and(|holder| {
            let first = holder.open.values().next();
            first.is_some_and(|it| self.now > it.asked_at.max(holder.advanced_at) + REPLACE_AFTER)
        })
    }
}

impl Holder {
    fn reading(&self, segment: SegmentId) -> Option<&Reading> {
        self.readings.get(&segment.job)?.get(&segment.serial)
    }

    fn reading_since(&self, (segment, stats): Stored, since: Duration) -> Option<&Reading> {
        self.reading(segment).filter(|it| it.asked_at >= since && it.checksum == stats.checksum)
    }

    fn record(&mut self, segment: SegmentId, reading: Reading) {
        self.readings.entry(segment.job).or_default().insert(segment.serial, reading);
    }

    /// A batch that is late lowers it before it is answered.
    fn pace_at_best(&self, now: Duration) -> Option<Pace> {
        let oldest = self.open.values().find(|check| check.bytes > 0);
        let open_bytes = self.open.values().map(|it| it.bytes).fold(0, u64::saturating_add);
        let at_best =
            oldest.map(|it| self.pace_with(open_bytes, it.other_bytes, now - it.asked_at, now));
        self.pace.into_iter().chain(at_best).min_by(|a, b| a.rate().total_cmp(&b.rate()))
    }

    /// Its pace after a batch of so many `bytes`, which was asked for when it had done these `other_bytes`.
    fn pace_with(&self, bytes: u64, other_bytes: u64, took: Duration, now: Duration) -> Pace {
        let pace = self.pace.unwrap_or_default();
        let memory = if now - took > pace.measured_at + MEMORY_LASTS { 0.0 } else { MEMORY };
        Pace {
            bytes: pace.bytes * memory + bytes as f64,
            other_bytes: pace.other_bytes * memory + (self.other_bytes - other_bytes) as f64,
            seconds: pace.seconds * memory + took.as_secs_f64(),
            measured_at: now,
        }
    }
}

impl Pace {
    fn part_aged(self, now: Duration) -> f64 {
        let (least, most) = RATE_KEPT_SECONDS;
        (now - self.measured_at).as_secs_f64() / (RATE_KEPT_FOR * self.seconds).clamp(least, most)
    }

    fn rate(self) -> f64 {
        self.bytes / self.seconds.max(1e-3)
    }

    fn whole_rate(self) -> f64 {
        (self.bytes + self.other_bytes) / self.seconds.max(1e-3)
    }
}

/// The first of `files`, as many as one question may ask about. That is at least one.
pub(crate) fn batch<T>(files: impl IntoIterator<Item = (T, FileStats)>) -> Vec<(T, FileStats)> {
    first_bytes(files, BATCH_BYTES_MAX)
}

/// The fewest of the first `files` that take as long to read as so many bytes.
pub(crate) fn first_bytes<T>(
    files: impl IntoIterator<Item = (T, FileStats)>,
    bytes: u64,
) -> Vec<(T, FileStats)> {
    let mut taken = 0_u64;
    let is_needed = |(_, stats): &(T, FileStats)| {
        let before = taken;
        taken = taken.saturating_add(cost_bytes(stats));
        before < bytes
    };
    files.into_iter().take_while(is_needed).collect()
}

/// What the files count as, for the time that reading them takes.
pub(crate) fn total_bytes<T>(files: &[(T, FileStats)]) -> u64 {
    files.iter().map(|(_, stats)| cost_bytes(stats)).fold(0, u64::saturating_add)
}

fn cost_bytes(stats: &FileStats) -> u64 {
    stats.bytes.saturating_add(BYTES_PER_FILE)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOLDER: WorkerId = WorkerId(0);
    const SOUND: Answer = Answer::MissingCopies(Vec::new());
    const START: Duration = Duration::ZERO;

    fn file(serial: u64) -> Stored {
        (
            SegmentId { job: JobId(1), serial },
            FileStats { bytes: 1000 * MIB, ..FileStats::default() },
        )
    }

    impl ReadBack {
        fn pass(&mut self, seconds: u64) {
            self.set_now(self.now + Duration::from_secs(seconds));
            self.review(|_| true, |_| true);
        }

        fn read(&mut self, holder: WorkerId, file: Stored, seconds: u64) {
            self.asked(holder, 0, &Question::Verify(vec![file]));
            self.pass(seconds);
            self.answered(holder, 0, &SOUND);
            self.pass(0);
        }
    }

    #[test]
    fn a_reading_lapses_after_a_pass_and_a_quarter_on_a_disk_of_any_speed() {
        for pass in [8, 80, 8000] {
            let (mut record, files) = (ReadBack::default(), [file(0), file(1)]);
            files.iter().for_each(|&it| record.read(HOLDER, it, pass / 2));
            record.pass(pass / 4 + 1);
            assert_eq!(record.unread(HOLDER, &files, START), []);
            record.pass(1);
            assert_eq!(record.unread(HOLDER, &files, START), files[..1]);
            assert!(record.is_fresh(HOLDER, &files, START, Duration::ZERO));
            record.pass(1);
            assert!(!record.is_fresh(HOLDER, &files, START, Duration::ZERO));
        }
    }

    #[test]
    fn a_holder_reads_first_what_it_never_has_and_then_what_will_lapse_first() {
        let (mut record, files) = (ReadBack::default(), [0, 1, 2, 3].map(file));
        [2, 1, 0].into_iter().for_each(|serial| record.read(HOLDER, file(serial), 10));
        let due = |seconds_left| record.unread_by(seconds_left, HOLDER, &files, START, 0);
        assert_eq!(due(0.0), [3].map(file));
        assert_eq!(due(30.0), [3, 2, 1].map(file));
    }

    #[test]
    fn a_reading_counts_only_for_its_process_its_contents_and_those_who_asked_before_it() {
        let mut record = ReadBack::default();
        record.welcome(HOLDER, Incarnation(1));
        record.read(HOLDER, file(0), 2);
        assert!(record.has_read_in_session(HOLDER, file(0), START));
        assert!(!record.has_read(HOLDER, file(0), Duration::from_secs(1)));
        let other = FileStats { checksum: Checksum(7), ..file(0).1 };
        assert!(!record.has_read(HOLDER, (file(0).0, other), START));

        record.welcome(HOLDER, Incarnation(1));
        assert!(record.has_read(HOLDER, file(0), START));
        assert!(!record.has_read_in_session(HOLDER, file(0), START));
        record.welcome(HOLDER, Incarnation(2));
        assert!(!record.has_read(HOLDER, file(0), START));
    }

    #[test]
    fn only_a_sound_answer_to_a_verification_of_the_present_copy_is_a_reading() {
        let counts = |question: fn(Vec<Stored>) -> Question, is_replaced: bool, answer: Answer| {
            let mut record = ReadBack::default();
            record.asked(HOLDER, 0, &question(vec![file(0)]));
            record.link(HOLDER, file(0).0, file(1).0);
            if is_replaced {
                record.forget(HOLDER, file(0).0);
            }
            record.answered(HOLDER, 0, &answer);
            record.link(HOLDER, file(0).0, file(2).0);
            [0, 1, 2].map(|serial| record.has_read(HOLDER, file(serial), START))
        };
        let failed = Answer::Failed { file: None, fault: lazyjoin_protocol::Fault::DiskFull };
        assert_eq!(counts(Question::Verify, false, SOUND), [true; 3]);
        assert_eq!(counts(Question::Confirm, false, SOUND), [false; 3]);
        assert_eq!(counts(Question::Verify, true, SOUND), [false; 3]);
        assert_eq!(counts(Question::Verify, false, failed), [false; 3]);
        assert_eq!(
            counts(Question::Verify, false, Answer::MissingCopies(vec![file(0).0])),
            [false; 3]
        );
    }

    #[test]
    fn a_copy_that_is_lost_after_its_reading_is_read_again_and_no_other_is() {
        let (mut record, files) = (ReadBack::default(), [0, 1, 2].map(file));
        files.iter().for_each(|&it| record.read(HOLDER, it, 1));
        record.forget(HOLDER, file(1).0);
        assert_eq!(record.unread(HOLDER, &files, START), [file(1)]);
        assert!(!record.is_fresh(HOLDER, &files, START, Duration::from_secs(1000)));
    }

    #[test]
    fn a_holder_of_much_reads_it_in_batches_however_fast_its_disk_is() {
        let mut record = ReadBack::default();
        record.read(HOLDER, file(0), 0);
        let stats = FileStats { bytes: BATCH_BYTES_MAX / 2, ..FileStats::default() };
        let files = [1, 2, 3].map(|serial| (file(serial).0, stats));
        assert_eq!(record.batch(HOLDER, &files), files[..2]);
    }

    #[test]
    fn the_rates_of_an_earlier_job_neither_accuse_nor_excuse_a_disk() {
        let mut record = ReadBack::default();
        (0..3).for_each(|holder| record.read(WorkerId(holder), file(0), 1));
        record.pass(10);
        (0..3).for_each(|it| record.asked(WorkerId(it), 0, &Question::Verify(vec![file(1)])));
        record.pass(10);
        assert!((0..3).all(|it| !record.is_slow(WorkerId(it))));
        (1..3).for_each(|peer| record.answered(WorkerId(peer), 0, &SOUND));
        record.pass(25);
        assert!(record.is_slow(HOLDER));
    }

    #[test]
    fn a_disk_that_reads_back_slowly_is_sound_if_it_does_as_much_else() {
        for (other_files, is_slow) in [(9, false), (1, true)] {
            let mut record = ReadBack::default();
            (1..3).for_each(|peer| record.read(WorkerId(peer), file(0), 1));
            record.asked(HOLDER, 0, &Question::Verify(vec![file(0)]));
            let disk_bytes = other_files * file(0).1.bytes;
            record.hear(HOLDER, &Heartbeat { disk_bytes, ..Heartbeat::default() });
            record.pass(10);
            assert_eq!(record.is_slow(HOLDER), is_slow);
        }
    }

    #[test]
    fn a_disk_is_slow_only_beside_faster_ones_and_before_it_answers() {
        for (seconds_of_peers, is_slow) in [(1, true), (10, false)] {
            let mut record = ReadBack::default();
            (1..3).for_each(|peer| record.read(WorkerId(peer), file(0), seconds_of_peers));
            record.asked(HOLDER, 0, &Question::Verify(vec![file(0)]));
            record.pass(5);
            assert_eq!(record.is_slow(HOLDER), is_slow);
            record.answered(HOLDER, 0, &SOUND);
            record.read(HOLDER, file(1), 1);
            (2..5).for_each(|serial| record.read(HOLDER, file(serial), 1));
            assert!(!record.is_slow(HOLDER));
        }
    }
}
