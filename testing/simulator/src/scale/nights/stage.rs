//! What the scans and tasks of one stage read, cost, ship and write.
//!
//! There are no keys, so every class and digest is zero, and each share below is that of `testbed month`.
//! journal/a-night-at-full-size.md says how the costs were measured.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use lazyjoin_model::{
    Checksum, Deletes, FileStats, RowChecksum, Side, Sides, Span, SplitTotals, StageKind,
    StageTotals,
};
use lazyjoin_protocol::session::{JobDescriptor, Scan, Scanned, SourceList, Task, Written};

use crate::data;
use crate::scale::setting::{
    BIG, BLOCK_RATIO, JOIN_PART, MERGE_PART, ROW_BYTES, RUN_RATIO, SCAN_PART, Setting,
};
use crate::scale::threads::Cost;

/// The shares of the small table's keys that are dirty, and that are dirty or wanted.
const DIRTY_KEYS: f64 = 0.042;
const LISTED_KEYS: f64 = 0.1;
/// The share of the old rows that have a dirty key.
const DIRTY_ROWS: f64 = 0.005;
/// Of the big table's rows, those that have a partner.
const MATCHED_ROWS: f64 = 0.96;
/// The classes in a file, for each of its rows.
const CLASSES_PER_INPUT_ROW: f64 = 0.35;
const CLASSES_PER_RESULT_ROW: f64 = 0.2;
/// Of those in the new files, the share that are distinct.
const WANTED_PER_NEW_CLASS: f64 = 0.39;
/// The part of a file that a scan of its keys reads. A result has the rows of a key together.
const INPUT_KEY_PART: f64 = 0.25;
const RESULT_KEY_PART: f64 = 0.08;

/// Bytes of a row on a link, and in a file.
const TALLY_BYTES: (f64, f64) = (11.5, 9.9);
const MAP_BYTES: (f64, f64) = (6.0, 2.5);
const VECTOR_BYTES: f64 = 4.0;

/// Nanoseconds for each row that is read.
const TALLY_SCAN_NANOS: f64 = 260.0;
const KEY_SCAN_NANOS: f64 = 60.0;
const ENTRY_SCAN_NANOS: f64 = 25.0;
const STRIKE_NANOS: f64 = 30.0;
const SIEVE_NANOS: Sides<f64> = Sides { left: 110.0, right: 160.0 };
/// For each row that a task of a tally, a map or lists takes in, with the sender's work.
const SUM_NANOS: f64 = 150.0;

/// For each stored file that has a range of classes, where that begins and ends, from 0 to 1.
pub type Ranges = HashMap<Checksum, (f64, f64)>;

/// One stage as all workers know it.
pub struct Stage {
    pub descriptor: Arc<JobDescriptor>,
    kind: StageKind,
    shipments: Sides<Vec<Shipment>>,
    /// The splits that have no source yet.
    unlisted: Sides<BTreeSet<u32>>,
    last_sources: Option<SourceList>,
    sums: Sides<BTreeMap<Span, Sum>>,
}

/// What the scan of one split has made.
#[derive(Clone, Copy, Default)]
struct Shipment {
    rows: u64,
    wire_bytes: f64,
    /// Present if the rows lie in one range of classes, with the worker that has scanned them.
    range: Option<((f64, f64), usize)>,
}

/// The shipments of some splits.
struct Sum {
    even_bytes: f64,
    ranged: Vec<Shipment>,
    /// Each split has as many rows in every partition, and one more in so many of the first.
    rows_each: u64,
    remainders: Vec<u64>,
    remainder_sums: Vec<u64>,
}

/// The rows of one side that a task takes in.
#[derive(Clone, Copy, Default)]
pub struct Intake {
    rows: u64,
    pub wire_bytes: f64,
    /// The part of those that crosses a link.
    pub remote_bytes: f64,
}

impl Stage {
    pub fn new(descriptor: Arc<JobDescriptor>) -> Stage {
        let kind = descriptor.stage.as_ref().expect("a refresh has only stages").plan.kind;
        let splits = descriptor.extent.splits;
        let shipments = splits.map(|&count| vec![Shipment::default(); count as usize]);
        let unlisted = splits.map(|&count| (0..count).collect());
        Stage { descriptor, kind, shipments, unlisted, last_sources: None, sums: Sides::default() }
    }

    pub fn is_strike(&self) -> bool {
        self.kind == StageKind::Strike
    }

    pub fn set_sources(&mut self, list: &SourceList) {
        // All workers are told the same, one after another.
        if self.last_sources.replace(list.clone()).as_ref() == Some(list) {
            return;
        }
        for sources in list.iter().filter(|it| !it.workers.is_empty()) {
            self.unlisted[sources.split.side].remove(&sources.split.index);
        }
    }

    /// The part of the task's splits that can be pulled.
    pub fn listed_part(&self, task: &Task) -> f64 {
        let extent = self.descriptor.extent;
        let part = |side| {
            let span = extent.splits_read(task.cover, side);
            match self.unlisted[side].range(span.start..span.end.max(span.start)).next() {
                None => 1.0,
                Some(_) => 1.0 - self.unlisted[side].len() as f64 / f64::from(extent.splits[side]),
            }
        };
        part(Side::Left).min(part(Side::Right))
    }

    pub fn scan(
        &mut self,
        scan: &Scan,
        worker: usize,
        ranges: &Ranges,
        setting: &Setting,
    ) -> (Scanned, Cost) {
        let (side, parts) = (scan.split.side, u64::from(scan.part.count));
        let of_part = |rows: u64| rows / parts + u64::from(scan.part.index == 0) * (rows % parts);
        let (rows, bytes) = (of_part(scan.stats.rows), scan.stats.bytes as f64 / parts as f64);
        let struck_rows = (scan.stats.rows as f64 * DIRTY_ROWS) as u64;
        let (mut totals, small_row_bytes) = (StageTotals::default(), ROW_BYTES[BIG.other()]);
        let is_result = side == Side::Right;
        let (classes, key_part) = match is_result {
            true => (CLASSES_PER_RESULT_ROW, RESULT_KEY_PART),
            false => (CLASSES_PER_INPUT_ROW, INPUT_KEY_PART),
        };
        let (read_part, nanos, share, row_bytes) = match self.kind {
            StageKind::Tally if side == Side::Left => (1.0, TALLY_SCAN_NANOS, 1.0, TALLY_BYTES.0),
            StageKind::Tally => (1.0, ENTRY_SCAN_NANOS, 1.0, TALLY_BYTES.0),
            StageKind::Keys => (key_part, KEY_SCAN_NANOS, classes, TALLY_BYTES.0),
            StageKind::Map(BIG) => (key_part, KEY_SCAN_NANOS, classes, MAP_BYTES.0),
            StageKind::Map(_) => (key_part, KEY_SCAN_NANOS, 1.0, MAP_BYTES.0),
            StageKind::Lists => {
                let share = if side == Side::Left { DIRTY_ROWS } else { LISTED_KEYS };
                (1.0, ENTRY_SCAN_NANOS, share, MAP_BYTES.0)
            }
            StageKind::Strike => (RESULT_KEY_PART, STRIKE_NANOS, 0.0, 0.0),
            StageKind::Join(_) => {
                let whole_nanos = setting.cpu_seconds_for(ROW_BYTES[side], SCAN_PART) * 1e9;
                let (nanos, share) = match (scan.only_dirty, side) {
                    (false, _) => (whole_nanos, 1.0),
                    (true, BIG) => (SIEVE_NANOS[side], DIRTY_ROWS),
                    (true, _) => (SIEVE_NANOS[side], LISTED_KEYS),
                };
                let row_bytes = if side == BIG { ROW_BYTES[BIG] } else { small_row_bytes };
                (1.0, nanos, share, row_bytes * BLOCK_RATIO)
            }
            kind => unreachable!("a tidy night has no {kind:?}"),
        };
        let mut shipment = Shipment {
            rows: (rows as f64 * share) as u64,
            wire_bytes: rows as f64 * share * row_bytes,
            range: ranges.get(&scan.stats.checksum).map(|&range| (range, worker)),
        };
        shipment.range.take_if(|_| self.kind != StageKind::Tally);
        if scan.is_result {
            (shipment.rows, totals.struck.rows) = (of_part(struck_rows), of_part(struck_rows));
        }
        if self.is_strike() {
            let dead = |it: &Deletes| if let Deletes::Vector(it) = it { it.rows } else { 0 };
            totals.dead_rows = scan.deletes.iter().map(dead).sum::<u64>() + struck_rows;
            (totals.kept.rows, totals.struck.rows) = (rows - struck_rows, struck_rows);
            totals.vector_bytes = (totals.dead_rows as f64 * VECTOR_BYTES) as u64;
            shipment.rows = u64::from(totals.dead_rows > 0);
            shipment.wire_bytes = totals.vector_bytes as f64;
        }
        if scan.only_dirty || self.is_strike() {
            totals.set = StageTotals::LISTED;
        }
        self.shipments[side][scan.split.index as usize] = shipment;

        let run_bytes = shipment.wire_bytes / BLOCK_RATIO * RUN_RATIO;
        let scanned = Scanned {
            split: scan.split,
            pass: self.descriptor.extent.whole().partitions,
            keys_only: false,
            totals: SplitTotals {
                shipped: RowChecksum { rows: shipment.rows, hash_sum: 0 },
                dropped_rows: if self.is_strike() { 0 } else { rows.saturating_sub(shipment.rows) },
                stage: Some(totals),
                ..SplitTotals::default()
            },
            run_bytes: run_bytes as u64,
            local_hot_run_bytes: 0,
            heavy: Vec::new(),
        };
        // Every run is taken to be spilled, and both its writing and its reading are paid here.
        let disk_bytes = bytes * read_part + 2.0 * run_bytes;
        let processors = rows as f64 * nanos / 1e9;
        (scanned, Cost { processors, disk: setting.disk_seconds_for(disk_bytes) })
    }

    /// All of the task's splits must be listed. `partitions` are its own, or its slice's.
    pub fn intake(&mut self, task: &Task, side: Side, partitions: Span, worker: usize) -> Intake {
        let (extent, count) = (self.descriptor.extent, self.descriptor.extent.partitions);
        let span = extent.splits_read(task.cover, side);
        let shipments = self.shipments[side].get(span.start as usize..span.end as usize);
        let sum = self.sums[side].entry(span);
        let sum = sum.or_insert_with(|| Sum::of(shipments.unwrap_or_default(), count.into()));
        let [start, end] = [partitions.start, partitions.end];
        let rows = sum.rows_before(end.into()) - sum.rows_before(start.into());
        let [start, end] = [start, end].map(|it| f64::from(it) / f64::from(count));
        let even_bytes = sum.even_bytes * (end - start);
        let mut intake = Intake { rows, wire_bytes: even_bytes, remote_bytes: even_bytes };
        for Shipment { wire_bytes, range, .. } in &sum.ranged {
            let ((from, to), sender) = range.expect("it is ranged");
            let bytes = wire_bytes * (to.min(end) - from.max(start)).max(0.0) / (to - from);
            intake.wire_bytes += bytes;
            intake.remote_bytes += f64::from(sender != worker) * bytes;
        }
        intake
    }

    pub fn join(
        &self,
        task: &Task,
        intakes: Sides<Intake>,
        ranges: &mut Ranges,
        setting: &Setting,
    ) -> (Written, Cost) {
        let all_rows = (intakes.left.rows + intakes.right.rows) as f64;
        let wire_bytes = intakes.left.wire_bytes + intakes.right.wire_bytes;
        let mut processors = all_rows * SUM_NANOS / 1e9;
        let (rows, bytes) = match self.kind {
            StageKind::Tally => {
                let share = if self.descriptor.extent.splits.right > 0 { DIRTY_KEYS } else { 1.0 };
                let rows = intakes.left.rows as f64 * share;
                (rows, rows * TALLY_BYTES.1)
            }
            StageKind::Keys => {
                let rows = all_rows * WANTED_PER_NEW_CLASS;
                (rows, rows * TALLY_BYTES.1 / 2.0)
            }
            StageKind::Map(_) | StageKind::Lists => (all_rows, all_rows * MAP_BYTES.1),
            StageKind::Strike => (all_rows, wire_bytes),
            StageKind::Join(_) => {
                let pulled =
                    if task.slice.is_some() { intakes[BIG].wire_bytes } else { wire_bytes };
                processors = setting.cpu_seconds_for(pulled / BLOCK_RATIO, JOIN_PART + MERGE_PART);
                let share =
                    if self.descriptor.spec.how.keeps_unmatched(BIG) { 1.0 } else { MATCHED_ROWS };
                let bytes = intakes[BIG].wire_bytes / BLOCK_RATIO * setting.result_ratio;
                (
                    intakes[BIG].rows as f64 * share,
                    bytes * setting.gigabytes * 1e9 / setting.table_bytes()[BIG],
                )
            }
            kind => unreachable!("a tidy night has no {kind:?}"),
        };
        let checksum = xxhash_rust::xxh3::xxh3_64(task.id.to_string().as_bytes());
        let stats = FileStats { rows: rows as u64, ..data::stats(bytes as u64, checksum) };
        let stats = FileStats { parts_max: 1 + (stats.bytes >> 25) as u32, ..stats };
        let Span { start, end } = task.cover.partitions;
        let of_all = |it| f64::from(it) / f64::from(self.descriptor.extent.partitions);
        if matches!(self.kind, StageKind::Tally | StageKind::Keys | StageKind::Map(_)) {
            ranges.insert(stats.checksum, (of_all(start), of_all(end)));
        }
        let counted = |rows| RowChecksum { rows, hash_sum: 0 };
        let written = Written {
            stats,
            input_checksums: intakes.map(|it| counted(it.rows)),
            matched_rows: Sides::default(),
            classes: counted(stats.rows),
            block_bytes: wire_bytes as u64,
        };
        (written, Cost { processors, disk: setting.disk_seconds_for(bytes) })
    }
}

impl Sum {
    fn of(shipments: &[Shipment], partitions: u64) -> Sum {
        let (ranged, even): (Vec<_>, Vec<_>) = shipments.iter().partition(|it| it.range.is_some());
        let mut remainders = Vec::from_iter(shipments.iter().map(|it| it.rows % partitions));
        remainders.sort_unstable();
        let sums = remainders.iter().scan(0, |sum, it| {
            *sum += it;
            Some(*sum)
        });
        Sum {
            even_bytes: even.iter().map(|it: &Shipment| it.wire_bytes).sum(),
            ranged,
            rows_each: shipments.iter().map(|it| it.rows / partitions).sum(),
            remainder_sums: [0].into_iter().chain(sums).collect(),
            remainders,
        }
    }

    fn rows_before(&self, partition: u64) -> u64 {
        let spent = self.remainders.partition_point(|&it| it < partition);
        let unspent = (self.remainders.len() - spent) as u64;
        (self.rows_each + unspent) * partition + self.remainder_sums[spent]
    }
}
