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
/// See [`pass_and_wait`].
const SLOW_DISK_BYTES_PER_SECOND: f64 = (16 * MIB) as f64;
const BRIEF_WAIT_SECONDS: f64 = 5.0;
/// A disk is slow from below the first part of the typical rate until it is above the second. Sound
/// ones differ twofold with the other work that each has.
const SLOW_BELOW: f64 = 0.3;
const SOUND_ABOVE: f64 = 0.6;
/// Each batch leaves this weight to those before it.
const MEMORY: f64 = 0.5;
/// A rate is kept for so many times as long as it took to measure, within these bounds.
const RATE_KEPT_FOR: f64 = 100.0;
const RATE_KEPT_SECONDS: (f64, f64) = (60.0, 600.0);

/// A stored file, as a holder is asked about it.
pub(crate) type Stored = (SegmentId, FileStats);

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
    pace: Option<Pace>,
    is_slow: bool,
}

#[derive(Clone, Copy)]
struct Reading {
    checksum: Checksum,
    session: u32,
    asked_at: Duration,
    ended_at: Duration,
    /// Its part of the time that its batch took.
    took: Duration,
}

struct Check {
    asked_at: Duration,
    /// Zero for a `Confirm`, which need not read anything.
    bytes: u64,
    /// Under each name that the reading will count for, the file as it was asked about.
    files: BTreeMap<SegmentId, Stored>,
}

/// What a holder has lately read, and in how long.
#[derive(Clone, Copy, Default)]
struct Pace {
    bytes: f64,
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
            Question::Confirm(_) => &[],
            _ => return,
        };
        let (bytes, files) = (total_bytes(files), files.iter().map(|&it| (it.0, it)).collect());
        let check = Check { asked_at: self.now, bytes, files };
        self.holders.entry(holder).or_default().open.insert(number, check);
    }

    pub(super) fn retain_open(&mut self, is_open: impl Fn(WorkerId, u64) -> bool) {
        for (&id, holder) in &mut self.holders {
            holder.open.retain(|&number, _| is_open(id, number));
        }
    }

    /// The caller must report as lost the copies that the answer calls missing.
    pub(super) fn answered(&mut self, holder: WorkerId, number: u64, answer: &Answer) {
        let Some(holder) = self.holders.get_mut(&holder) else { return };
        let check = holder.open.remove(&number).filter(|check| check.bytes > 0);
        let (Some(Check { asked_at, bytes, files }), Answer::MissingCopies(missing)) =
            (check, answer)
        else {
            return;
        };
        let (ended_at, took) = (self.now, self.now - asked_at);
        holder.advanced_at = ended_at;
        // A file that is gone takes no time to read.
        if missing.is_empty() {
            holder.pace = Some(holder.pace.unwrap_or_default().with(bytes, took, ended_at));
        }
        for (name, (_, stats)) in files.into_iter().filter(|(_, it)| !missing.contains(&it.0)) {
            let took = took.mul_f64(cost_bytes(&stats) as f64 / bytes as f64);
            let (checksum, session) = (stats.checksum, holder.session);
            holder.record(name, Reading { checksum, session, asked_at, ended_at, took });
        }
    }

    pub fn hear(&mut self, holder: WorkerId, heartbeat: &Heartbeat) {
        if let Some(holder) = self.holders.get_mut(&holder)
            && heartbeat.advancing_questions.iter().any(|it| holder.open.contains_key(it))
        {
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
        let measured = self.holders.values().filter_map(|it| Some(it.pace?.rate()));
        let mut rates = Vec::from_iter(measured);
        rates.sort_by(f64::total_cmp);
        self.typical_rate = rates.get(rates.len() / 2).copied();
        for holder in self.holders.values_mut() {
            let part = if holder.is_slow { SOUND_ABOVE } else { SLOW_BELOW };
            let rates = holder.rate(now).zip(self.typical_rate);
            holder.is_slow = rates.is_some_and(|(own, typical)| own < part * typical);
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

    /// Those of `files`, which are all that the holder has for one commit, that it has not read `since`, or
    /// has read too long ago.
    pub fn unread(&self, holder: WorkerId, files: &[Stored], since: Duration) -> Vec<Stored> {
        self.older_than(1.0, holder, files, since, 0)
    }

    /// The same for a commit that is still to come, by when the holder will have `coming_bytes` more. It
    /// adds the readings that are about to lapse, and puts them last.
    pub fn soon_unread(
        &self,
        holder: WorkerId,
        files: &[Stored],
        since: Duration,
        coming_bytes: u64,
    ) -> Vec<Stored> {
        let mut due = self.older_than(0.5, holder, files, since, coming_bytes);
        due.sort_by_cached_key(|&file| self.has_read(holder, file, since));
        due
    }

    /// Takes the readings that are older than one pass and this part of the wait after it.
    fn older_than(
        &self,
        wait_part: f64,
        holder: WorkerId,
        files: &[Stored],
        since: Duration,
        coming_bytes: u64,
    ) -> Vec<Stored> {
        let Some(holder) = self.holders.get(&holder) else { return files.to_vec() };
        let readings = Vec::from_iter(files.iter().map(|&it| holder.reading_since(it, since)));
        let read = files.iter().zip(&readings).filter_map(|(file, &it)| Some((file.1, it?.took)));
        let (pass, wait) = pass_and_wait(read, total_bytes(files).saturating_add(coming_bytes));
        let is_fresh =
            |it: &Reading| (self.now - it.ended_at).as_secs_f64() <= pass + wait_part * wait;
        let due = files.iter().zip(readings).filter(|(_, it)| !it.is_some_and(is_fresh));
        due.map(|(&file, _)| file).collect()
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
        holder.rate(self.now).filter(|_| holder.pace.is_some() || holder.is_slow)
    }

    /// How old its rate is, as a part of the time for which that is kept.
    pub fn rate_age(&self, holder: WorkerId) -> Option<f64> {
        Some(self.holders.get(&holder)?.pace?.part_aged(self.now))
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
    fn rate(&self, now: Duration) -> Option<f64> {
        let oldest = self.open.values().find(|check| check.bytes > 0);
        let open_bytes = self.open.values().map(|it| it.bytes).fold(0, u64::saturating_add);
        let at_best =
            oldest.map(|it| self.pace.unwrap_or_default().with(open_bytes, now - it.asked_at, now));
        self.pace.into_iter().chain(at_best).map(Pace::rate).reduce(f64::min)
    }
}

impl Pace {
    fn with(self, bytes: u64, took: Duration, now: Duration) -> Pace {
        Pace {
            bytes: self.bytes * MEMORY + bytes as f64,
            seconds: self.seconds * MEMORY + took.as_secs_f64(),
            measured_at: now,
        }
    }

    fn part_aged(self, now: Duration) -> f64 {
        let (least, most) = RATE_KEPT_SECONDS;
        (now - self.measured_at).as_secs_f64() / (RATE_KEPT_FOR * self.seconds).clamp(least, most)
    }

    fn rate(self) -> f64 {
        self.bytes / self.seconds.max(1e-3)
    }
}

/// For how many seconds a reading counts: one pass over all `bytes`, at the pace of those that were `read`,
/// and a wait after that. The wait is another pass. A fast disk may wait for two and a few seconds, as long
/// as a slow one would not have ended its pass by then.
fn pass_and_wait(read: impl Iterator<Item = (FileStats, Duration)>, bytes: u64) -> (f64, f64) {
    let add = |(bytes, time), (stats, took)| (bytes + cost_bytes(&stats) as f64, time + took);
    let (read_bytes, took): (f64, Duration) = read.fold(Default::default(), add);
    let pass = took.as_secs_f64() * bytes as f64 / read_bytes.max(1.0);
    let slow_pass = bytes as f64 / SLOW_DISK_BYTES_PER_SECOND;
    (pass, slow_pass.clamp(pass, 2.0 * pass + BRIEF_WAIT_SECONDS))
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
    fn a_reading_lapses_after_its_pass_and_a_wait_that_depends_on_the_disk() {
        // At 16 MiB/s the two files take 125 s.
        for (pass, age_max) in [(10, 10 + 25), (100, 100 + 125), (1000, 1000 + 1000)] {
            let (mut record, files) = (ReadBack::default(), [file(0), file(1)]);
            files.iter().for_each(|&it| record.read(HOLDER, it, pass / 2));
            record.pass(age_max - pass / 2 - 1);
            assert_eq!(record.unread(HOLDER, &files, START), []);
            record.pass(2);
            assert_eq!(record.unread(HOLDER, &files, START), files[..1]);
        }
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
