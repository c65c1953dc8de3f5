//! Has holders read their copies against the checksums, a batch at a time.
//!
//! A holder may have hundreds of gigabytes to read. Batches let the leader tell a disk that is
//! working from one that hangs, and keep what has been read when something interrupts the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazyjoin_model::{FileStats, JobId, KIB, MIB, SegmentId, WorkerId};
use lazyjoin_protocol::session::{Heartbeat, Question};

use crate::cluster::outbox::Outbox;

/// How long a holder may owe an answer, and take no step towards it, before its copies are made again.
pub(crate) const REPLACE_AFTER: Duration = Duration::from_secs(3);
const BATCH_BYTES_MAX: u64 = 256 * MIB;
/// Opening a file takes about as long as reading this much.
const BYTES_PER_FILE: u64 = 64 * KIB;
/// A holder with no more than this reads all of it whenever it is asked, since that costs little.
const REREAD_BYTES_MAX: u64 = 32 * MIB;
/// A holder that has been asked about its copies this many times over is going in circles.
const READINGS_MAX: f64 = 8.0;
const SLOW_DISK_BYTES_PER_SECOND: f64 = (16 * MIB) as f64;

/// The first of `files`, as many as one question should ask about. That is at least one.
pub(crate) fn batch<T>(files: impl IntoIterator<Item = (T, FileStats)>) -> Vec<(T, FileStats)> {
    let mut bytes = 0;
    let has_room = |(_, stats): &(T, FileStats)| {
        let had_room = bytes < BATCH_BYTES_MAX;
        bytes = bytes.saturating_add(cost_bytes(stats));
        had_room
    };
    files.into_iter().take_while(has_room).collect()
}

/// How long a holder may take over this question before its copies are made again.
pub(crate) fn time_to_answer(question: &Question) -> Duration {
    match question {
        Question::Verify(copies) => REPLACE_AFTER + reading_time(copies),
        _ => REPLACE_AFTER,
    }
}

/// How long a slow disk takes to read these files.
pub(crate) fn reading_time<T>(files: &[(T, FileStats)]) -> Duration {
    Duration::from_secs_f64(total_bytes(files) as f64 / SLOW_DISK_BYTES_PER_SECOND)
}

fn total_bytes<T>(files: &[(T, FileStats)]) -> u64 {
    files.iter().map(|(_, stats)| cost_bytes(stats)).fold(0, u64::saturating_add)
}

fn cost_bytes(stats: &FileStats) -> u64 {
    stats.bytes.saturating_add(BYTES_PER_FILE)
}

/// What the holders have read of a job that is about to commit. A holder confirms its copies only
/// after it has read every one, since the first may have been written hours ago. If the job then
/// waits for longer than a slow disk takes to read them, the holder reads them again.
#[derive(Default)]
pub(crate) struct CommitVerification {
    /// What each holder has read, and when it last read any.
    read: BTreeMap<WorkerId, (BTreeSet<SegmentId>, Duration)>,
    /// What each holder was last asked to read, and whether that question covers all of its copies.
    asked: BTreeMap<WorkerId, (Vec<SegmentId>, bool)>,
    /// How many times over each holder has been asked about its copies.
    readings: BTreeMap<WorkerId, f64>,
    /// All of each holder's copies, as of its last question.
    copies: BTreeMap<WorkerId, Vec<(SegmentId, FileStats)>>,
}

impl CommitVerification {
    /// The next question for the holder of `copies`, which must owe no answer to an earlier one.
    pub fn question(
        &mut self,
        holder: WorkerId,
        copies: Vec<(SegmentId, FileStats)>,
        now: Duration,
    ) -> Question {
        let (read, read_at) = self.read.entry(holder).or_default();
        if total_bytes(&copies) <= REREAD_BYTES_MAX || now > *read_at + reading_time(&copies) {
            read.clear();
        }
        let unread = batch(copies.iter().copied().filter(|(id, _)| !read.contains(id)));
        let covers_all = unread.is_empty() || unread.len() == copies.len();
        let bytes = total_bytes(if unread.is_empty() { &copies } else { &unread });
        *self.readings.entry(holder).or_default() += bytes as f64 / total_bytes(&copies) as f64;
        self.asked.insert(holder, (unread.iter().map(|&(id, _)| id).collect(), covers_all));
        self.copies.insert(holder, copies.clone());
        if unread.is_empty() { Question::Confirm(copies) } else { Question::Verify(unread) }
    }

    /// The next batch of the copies that the holder had at its last question. It may have gained
    /// others since, so the answer never counts as one about all.
    pub fn next_batch(
        &mut self,
        holder: WorkerId,
        now: Duration,
    ) -> Option<Vec<(SegmentId, FileStats)>> {
        let copies = self.copies.remove(&holder)?;
        let question = self.question(holder, copies, now);
        self.asked.entry(holder).and_modify(|(_, covers_all)| *covers_all = false);
        if let Question::Verify(unread) = question { Some(unread) } else { None }
    }

    /// Whether the heartbeat shows progress in reading the job's copies. On a slow disk, one batch or
    /// even one file can take longer than the job's stall timeout.
    pub fn is_advanced_by(
        &self,
        holder: WorkerId,
        heartbeat: &Heartbeat,
        job: JobId,
        outbox: &Outbox,
    ) -> bool {
        heartbeat.advancing_questions.iter().any(|&number| outbox.is_about(holder, number, job))
            && self.readings.get(&holder).is_some_and(|&readings| readings <= READINGS_MAX)
    }

    /// The holder's copy is gone. One that takes its place has yet to be read, even if the open question
    /// named it: the answer that calls a copy missing is taken only after this.
    pub fn lost(&mut self, holder: WorkerId, segment: SegmentId) {
        self.read.entry(holder).or_default().0.remove(&segment);
        self.asked.entry(holder).and_modify(|(asked, _)| asked.retain(|&it| it != segment));
        // The next batches would ask for it for ever, so they wait for a question with the holder's new list.
        self.copies.remove(&holder);
    }

    /// The holder has answered. Returns whether that was about all of its copies.
    pub fn answered(&mut self, holder: WorkerId, now: Duration) -> bool {
        let Some((segments, covers_all)) = self.asked.remove(&holder) else { return false };
        if !segments.is_empty() {
            let (read, read_at) = self.read.entry(holder).or_default();
            read.extend(segments);
            *read_at = now;
        }
        covers_all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_batches_follow_from_the_first_and_confirm_nothing() {
        let stats = FileStats { bytes: BATCH_BYTES_MAX, ..FileStats::default() };
        let copies = [0, 1].map(|serial| (SegmentId { job: JobId(1), serial }, stats));
        let (mut verification, holder, now) =
            (CommitVerification::default(), WorkerId(0), Duration::ZERO);
        verification.question(holder, copies.to_vec(), now);
        for expected in [Some(copies[1..].to_vec()), None] {
            assert!(!verification.answered(holder, now));
            assert_eq!(verification.next_batch(holder, now), expected);
        }
        assert!(!verification.answered(holder, now));
    }

    #[test]
    fn a_copy_that_its_reading_found_missing_is_read_once_it_is_made_again() {
        let stats = FileStats { bytes: REREAD_BYTES_MAX, ..FileStats::default() };
        let copies = [0, 1].map(|serial| (SegmentId { job: JobId(1), serial }, stats));
        let (mut verification, holder, now) =
            (CommitVerification::default(), WorkerId(0), Duration::ZERO);
        verification.question(holder, copies.to_vec(), now);
        verification.lost(holder, copies[1].0);
        verification.answered(holder, now);
        assert_eq!(verification.next_batch(holder, now), None);
        let question = verification.question(holder, copies.to_vec(), now);
        assert_eq!(question, Question::Verify(copies[1..].to_vec()));
    }

    #[test]
    fn a_holder_of_much_reads_it_in_batches_and_again_only_after_a_long_wait() {
        let stats = FileStats { bytes: BATCH_BYTES_MAX / 2, ..FileStats::default() };
        let copies = [0, 1, 2].map(|serial| (SegmentId { job: JobId(1), serial }, stats));
        let mut verification = CommitVerification::default();
        let mut ask = |seconds| {
            let now = Duration::from_secs(seconds);
            let question = verification.question(WorkerId(0), copies.to_vec(), now);
            (question, verification.answered(WorkerId(0), now))
        };
        assert_eq!(ask(100), (Question::Verify(copies[..2].to_vec()), false));
        assert_eq!(ask(101), (Question::Verify(copies[2..].to_vec()), false));
        assert_eq!(ask(102), (Question::Confirm(copies.to_vec()), true));
        assert_eq!(ask(120), (Question::Confirm(copies.to_vec()), true));
        assert_eq!(ask(130), (Question::Verify(copies[..2].to_vec()), false));

        verification.lost(WorkerId(0), copies[1].0);
        let question =
            verification.question(WorkerId(0), copies.to_vec(), Duration::from_secs(131));
        assert_eq!(question, Question::Verify(copies[1..].to_vec()));
    }
}
