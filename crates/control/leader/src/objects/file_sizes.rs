//! Decides how large a result's files are to be, and cuts the merging of small ones into tasks.
//!
//! Tasks of the join must stay small, so that work can be bound late, and each of them writes one
//! piece for each partition value. So small pieces are merged afterwards. The leader knows only how
//! many bytes and pieces each segment has. It puts segments into *batches* that have about one file
//! of each partition value, and cuts each batch into *slices*. A worker that is given a slice reads
//! the batch's indexes, and finds from those which files are its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lazyjoin_ledger::Segment;
use lazyjoin_model::{Compaction, FileStats, GIB, Groups, MIB, Part, StoreKind};
use lazyjoin_rows::SMALL_FILE_BYTES;

/// Spark's `maxPartitionBytes`, so that one of its tasks reads one file.
const FILE_BYTES: u64 = 128 * MIB;
/// A result that would have more files than this gets larger ones, up to [`FILE_BYTES_MAX`].
const FILES_WANTED_MAX: u64 = 10_000;
const FILE_BYTES_MAX: u64 = GIB;
/// One worker writes each file, so smaller files are merged sooner. They may be as small as this.
const FILE_BYTES_MIN: u64 = 16 * MIB;
const TASK_BYTES_MIN: u64 = 4 * MIB;

/// Merging files that could be published as they are may take this long, or this part of the time
/// that the join took, whichever is more.
const MERGE_TIME: Duration = Duration::from_secs(5);
const MERGE_TIME_PART: f64 = 0.1;
/// The same for a result that is smaller than one good file, and so gains the most.
const SMALL_RESULT_MERGE_TIME: Duration = Duration::from_secs(10);
/// The time that fewer bytes take shows the latency of the store, and says nothing of the links.
const MEASURABLE_BYTES_MIN: u64 = MIB;

/// A worker holds the indexes of a whole batch in memory.
const BATCH_SEGMENTS_MAX: f64 = 1024.0;
const BATCH_PIECES_MAX: f64 = 262_144.0;
/// Segments that are not rewritten are only listed. This many make a batch.
const LISTED_SEGMENTS: f64 = 64.0;

/// What is known of the cluster that is to merge a result.
pub struct Conditions {
    pub workers: u64,
    pub store: StoreKind,
    /// What a worker has been seen to exchange with the store, or to get through its link.
    pub bytes_per_second: Option<u64>,
    /// Whether that set the join's pace. If not, it is only a lower bound.
    pub is_limit: bool,
    pub join_time: Duration,
}

impl Conditions {
    /// The rate at which a worker merges a result of `total_bytes`, if that was large enough to show it.
    /// A lone worker that writes to a folder has measured only its disk's syncs.
    fn rate(&self, total_bytes: u64) -> Option<u64> {
        let has_links = self.workers > 1 || self.store != StoreKind::SharedFolder;
        let least_bytes = if self.is_limit { MEASURABLE_BYTES_MIN } else { SMALL_FILE_BYTES };
        self.bytes_per_second.filter(|_| has_links && total_bytes >= least_bytes)
    }

    /// How long it takes to download `bytes` of that result, and then to upload them as files of this size.
    fn time_for(&self, bytes: u64, file_bytes: u64, total_bytes: u64) -> Duration {
        let busiest_bytes = (bytes / self.workers.max(1)).max(bytes.min(file_bytes));
        let seconds = |rate: u64| 2.0 * busiest_bytes as f64 / rate.max(1) as f64;
        Duration::try_from_secs_f64(self.rate(total_bytes).map_or(0.0, seconds)).unwrap_or_default()
    }

    /// The largest size of file that can be afforded, if `bytes_below(n)` is in files of less than `n`.
    fn file_bytes(&self, total_bytes: u64, bytes_below: impl Fn(u64) -> u64) -> Option<u64> {
        let least =
            if total_bytes < SMALL_FILE_BYTES { SMALL_RESULT_MERGE_TIME } else { MERGE_TIME };
        let allowed = least.max(self.join_time.mul_f64(MERGE_TIME_PART));
        let sizes =
            std::iter::successors(Some(largest_file_bytes(total_bytes)), |bytes| Some(bytes / 2));
        sizes
            .take_while(|&it| it >= FILE_BYTES_MIN)
            .find(|&it| self.time_for(bytes_below(small_bytes(it)), it, total_bytes) <= allowed)
    }

    /// How long the compaction should take.
    pub(super) fn merging_time(&self, segments: &[Segment], compaction: &Compaction) -> Duration {
        let stats = || segments.iter().map(|it| it.stats);
        let rewritten = stats().filter(|it| is_rewritten(it, compaction.small_bytes));
        let (bytes, total_bytes) =
            (rewritten.map(|it| it.bytes).sum(), stats().map(|it| it.bytes).sum());
        self.time_for(bytes, compaction.file_bytes, total_bytes)
    }

    /// The same for a result that is yet to be written, in segments like this one.
    pub fn merging_ahead(
        &self,
        total_bytes: u64,
        segment: &FileStats,
        asked_bytes: Option<u64>,
    ) -> Duration {
        let bytes_below = |small_bytes| total_bytes * u64::from(is_rewritten(segment, small_bytes));
        let (file_bytes, small_bytes) = match asked_bytes {
            Some(bytes) => (bytes, bytes / 2),
            None => {
                self.file_bytes(total_bytes, bytes_below).map_or((0, 0), |it| (it, small_bytes(it)))
            }
        };
        self.time_for(bytes_below(small_bytes), file_bytes, total_bytes)
    }
}

/// Pieces below this are merged into files of `file_bytes`.
fn small_bytes(file_bytes: u64) -> u64 {
    SMALL_FILE_BYTES.min(file_bytes / 2)
}

#[derive(Clone, Debug, PartialEq)]
pub struct Slice {
    /// The serials of the batch's segments.
    pub segments: Arc<[u64]>,
    pub part: Part,
    /// The group of all those segments. It is `None` for lone rows, and if the result is not cut.
    pub group: Option<u32>,
}

/// `asked_bytes` is the user's `--target-file-size`. Returns a warning too, if small files are left
/// as they are.
pub fn choose(
    segments: &[Segment],
    asked_bytes: Option<u64>,
    conditions: &Conditions,
    run: u64,
) -> (Compaction, Option<String>) {
    let total_bytes: u64 = segments.iter().map(|it| it.stats.bytes).sum();
    let sized = |file_bytes: u64, small_bytes| {
        let share_bytes = total_bytes / conditions.workers.max(1);
        let task_bytes = share_bytes.min(file_bytes.saturating_mul(2)).max(TASK_BYTES_MIN);
        Compaction { run, small_bytes, file_bytes, task_bytes }
    };
    if let Some(file_bytes) = asked_bytes {
        return (sized(file_bytes.max(1), file_bytes / 2), None);
    }
    // The pieces of a segment that has several must be rewritten anyway.
    let below = |small_bytes| {
        let whole = segments.iter().filter(|it| it.stats.parts_max == 1 && it.stats.rows > 0);
        whole.map(|it| it.stats.bytes).filter(move |&bytes| bytes < small_bytes)
    };
    match conditions.file_bytes(total_bytes, |it| below(it).sum()) {
        Some(file_bytes) => (sized(file_bytes, small_bytes(file_bytes)), None),
        None => {
            let left = below(small_bytes(FILE_BYTES_MIN));
            let warning = format!(
                "{} small files were not merged, because that would take {} s or more; pass \
                 --target-file-size to merge them anyway",
                left.clone().count(),
                conditions.time_for(left.sum(), FILE_BYTES_MIN, total_bytes).as_secs()
            );
            (sized(largest_file_bytes(total_bytes), 0), Some(warning))
        }
    }
}

fn largest_file_bytes(total_bytes: u64) -> u64 {
    (total_bytes / FILES_WANTED_MAX).clamp(FILE_BYTES, FILE_BYTES_MAX)
}

/// The size of file for an incremental refresh, which may take less time than [`MERGE_TIME`] altogether.
/// Even if one worker wrote all of such a file, that would be a small part of its share.
pub fn quickly_merged(segments: &[Segment], conditions: &Conditions) -> u64 {
    let total_bytes: u64 = segments.iter().map(|it| it.stats.bytes).sum();
    (total_bytes / conditions.workers.max(1) / 4).clamp(MIB, FILE_BYTES)
}

/// The tasks of a compaction. They depend on nothing but the arguments, so every leader finds the
/// same ones. No task mixes groups.
pub fn slices(
    segments: &[Segment],
    groups: Option<&Groups>,
    compaction: &Compaction,
) -> Vec<Slice> {
    let mut by_group = BTreeMap::<_, Vec<_>>::new();
    for segment in segments.iter().filter(|it| it.stats.rows > 0) {
        by_group.entry(groups.and_then(|it| it.of(segment.cover))).or_default().push(segment);
    }
    by_group.into_iter().flat_map(|(group, own)| slices_of(group, own, compaction)).collect()
}

fn slices_of(group: Option<u32>, segments: Vec<&Segment>, compaction: &Compaction) -> Vec<Slice> {
    let is_rewritten = |it: &Segment| is_rewritten(&it.stats, compaction.small_bytes);
    // The part of a batch that a segment fills.
    let weight = |it: &Segment| match is_rewritten(it) {
        true => (piece_bytes(&it.stats) as f64 / compaction.file_bytes as f64)
            .max(f64::from(it.stats.parts_max) / BATCH_PIECES_MAX)
            .max(1.0 / BATCH_SEGMENTS_MAX),
        false => 1.0 / LISTED_SEGMENTS,
    };
    let total: f64 = segments.iter().map(|it| weight(it)).sum();
    let count = total.round().max(1.0);
    // With a tiny target size, nearly all of the `count` batches are empty.
    let (mut batches, mut before) = (BTreeMap::<u64, Vec<_>>::new(), 0.0);
    for segment in segments {
        let position = (before / total * count).min(count - 1.0) as u64;
        batches.entry(position).or_default().push(segment);
        before += weight(segment);
    }

    let mut slices = Vec::new();
    for batch in batches.into_values() {
        let rewritten = batch.iter().filter(|it| is_rewritten(it));
        let bytes: u64 = rewritten.clone().map(|it| it.stats.bytes).sum();
        let files = rewritten.map(|it| it.stats.parts_max).max().unwrap_or(1);
        let count = bytes.div_ceil(compaction.task_bytes).min(files.into()).max(1) as u32;
        let segments: Arc<[u64]> = batch.iter().map(|it| it.id.serial).collect();
        let slice =
            |index| Slice { segments: segments.clone(), part: Part { index, count }, group };
        slices.extend((0..count).map(slice));
    }
    slices
}

fn piece_bytes(segment: &FileStats) -> u64 {
    segment.bytes / u64::from(segment.parts_max.max(1))
}

/// Whether a result of so many `files` shows that nothing was merged, although something was to be.
pub fn was_left_unmerged(
    segments: &[Segment],
    slices: &[Slice],
    compaction: &Compaction,
    files: u64,
) -> bool {
    let written = || segments.iter().filter(|it| it.stats.rows > 0);
    let small = written().filter(|it| is_rewritten(&it.stats, compaction.small_bytes));
    let small = BTreeSet::from_iter(small.map(|it| it.id.serial));
    let merges = |it: &Slice| it.segments.iter().filter(|it| small.contains(it)).count() > 1;
    written().all(|it| it.stats.parts_max == 1)
        && files == written().count() as u64
        && slices.iter().any(merges)
}

fn is_rewritten(segment: &FileStats, small_bytes: u64) -> bool {
    match segment.parts_max {
        1 => segment.bytes < small_bytes,
        _ => piece_bytes(segment) < small_bytes.max(SMALL_FILE_BYTES),
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::{Cover, FileStats, JobId, SegmentId, Sides, Span};

    use super::*;

    const GIGABIT: Option<u64> = Some(117_000_000);

    /// The compaction of `count` equal segments, with its tasks and its warning.
    fn plan(
        segments: (u64, u64, u32),
        workers: u64,
        link_bytes_per_second: Option<u64>,
    ) -> (Compaction, Vec<Slice>, Option<String>) {
        plan_for(None, segments, (workers, StoreKind::S3), link_bytes_per_second)
    }

    fn plan_for(
        asked_bytes: Option<u64>,
        (count, bytes, pieces): (u64, u64, u32),
        (workers, store): (u64, StoreKind),
        link_bytes_per_second: Option<u64>,
    ) -> (Compaction, Vec<Slice>, Option<String>) {
        let segment = |serial| Segment {
            id: SegmentId { job: JobId(1), serial },
            cover: Cover {
                partitions: Span::single(0),
                splits: Sides::from_fn(|_| Span::single(0)),
            },
            stats: FileStats { bytes, rows: 1, parts_max: pieces, ..FileStats::default() },
            input_checksums: Sides::default(),
            matched_rows: Sides::default(),
            classes: Default::default(),
        };
        let segments = Vec::from_iter((0..count).map(segment));
        let (bytes_per_second, join_time) = (link_bytes_per_second, Duration::ZERO);
        let conditions = Conditions { workers, store, bytes_per_second, is_limit: true, join_time };
        let (compaction, warning) = choose(&segments, asked_bytes, &conditions, 0);
        let slices = slices(&segments, None, &compaction);
        let firsts = slices.iter().filter(|slice| slice.part.index == 0);
        assert!(firsts.flat_map(|slice| slice.segments.iter().copied()).eq(0..count));
        (compaction, slices, warning)
    }

    fn batches(slices: &[Slice]) -> usize {
        slices.iter().filter(|slice| slice.part.index == 0).count()
    }

    #[test]
    fn a_small_result_has_one_batch_for_each_file_of_a_partition() {
        assert_eq!(plan((391, 970_000, 1), 6, GIGABIT).1.len(), 3);
        for partitions in [30, 365] {
            let (_, slices, _) = plan((391, 970_000, partitions), 6, GIGABIT);
            assert!(batches(&slices) == 1 && (6..=7).contains(&slices.len()), "{partitions}");
        }
    }

    #[test]
    fn no_target_size_costs_the_leader_more_than_its_segments() {
        for asked_bytes in [0, 1, 128, u64::MAX] {
            let (_, slices, _) = plan_for(
                Some(asked_bytes),
                (30_000, 2_000_000_000, 365),
                (400, StoreKind::S3),
                GIGABIT,
            );
            assert!(batches(&slices) <= 30_000);
        }
    }

    #[test]
    fn slow_links_get_smaller_files_and_then_none_merged() {
        assert_eq!(plan((391, 970_000, 1), 20, Some(20_000_000)).0.file_bytes, 32 * MIB);
        let (compaction, _, warning) = plan((1280, 1_700_000, 1), 20, Some(2_500_000));
        assert_eq!(compaction.small_bytes, 0);
        assert!(warning.unwrap().starts_with("1280 small files"));
    }

    #[test]
    fn a_large_merge_is_estimated_whatever_the_join_waited_for() {
        let (bytes_per_second, join_time) = (Some(2_000_000), Duration::from_secs(28));
        let conditions = Conditions {
            workers: 20,
            store: StoreKind::S3,
            bytes_per_second,
            is_limit: false,
            join_time,
        };
        let file_bytes = |total_bytes| conditions.file_bytes(total_bytes, |_| total_bytes);
        assert_eq!([380 * MIB, 20 * MIB].map(file_bytes), [None, Some(FILE_BYTES)]);

        let ahead = |bytes, parts_max, asked_bytes| {
            let segment = FileStats { bytes, parts_max, ..FileStats::default() };
            conditions.merging_ahead(4_000_000_000, &segment, asked_bytes).as_secs()
        };
        assert_eq!([ahead(MIB, 1, None), ahead(GIB, 1, Some(GIB))], [0, 0]);
        assert_eq!([ahead(MIB, 60, None), ahead(MIB, 1, Some(64 * MIB))], [200, 200]);
    }

    #[test]
    fn a_rate_that_is_not_that_of_a_link_leaves_no_file_unmerged() {
        let is_merged = |bytes, cluster| {
            let (compaction, _, warning) = plan_for(None, (38, bytes, 1), cluster, Some(1000));
            assert_eq!(compaction.small_bytes == 0, warning.is_some());
            compaction.file_bytes == FILE_BYTES && warning.is_none()
        };
        assert!(is_merged(127_000, (1, StoreKind::SharedFolder)));
        assert!(is_merged(2000, (3, StoreKind::S3)));
        assert!(!is_merged(127_000, (1, StoreKind::S3)));
        assert!(!is_merged(127_000, (3, StoreKind::SharedFolder)));
    }

    #[test]
    fn at_full_size_only_small_pieces_are_rewritten_and_the_tasks_are_bounded() {
        for partitions in [1, 30] {
            let (_, slices, warning) = plan((30_000, 2_000_000_000, partitions), 400, GIGABIT);
            assert_eq!((slices.len(), warning), (469, None));
        }
        let (compaction, slices, _) = plan((30_000, 2_000_000_000, 365), 400, GIGABIT);
        assert_eq!((compaction.file_bytes, batches(&slices)), (GIB, 153));
        assert!(slices.len() < 30_000);
    }
}
