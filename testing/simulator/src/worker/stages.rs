//! What differs on a simulated worker in a stage of a refresh. There are no keys, so every class and digest
//! is zero, and only counts of rows must add up.

use lazyjoin_model::{Emits, Print, RowChecksum, Side, StageKind, StageTotals};
use lazyjoin_protocol::session::{JobDescriptor, Scan, StageDescriptor};

use crate::data::{BYTES_PER_ROW, Content};

/// When the small table has changed, one row in so many has a dirty key.
const ROWS_PER_DIRTY_ROW: u64 = 50;
/// A class and its digest.
const BYTES_PER_CLASS: f64 = 12.0;
const ROWS_PER_VECTOR_BYTE: u64 = 8;
/// Files have the same rows if they have as many, and share a mark if their counts differ by less than this.
const ROWS_PER_MARK: u64 = 64;

pub fn totals(stage: &StageDescriptor, scan: &Scan, file: &Content) -> StageTotals {
    let set = stage.dirty.iter().map(|it| it.stats.checksum.0).fold(0, u64::wrapping_add);
    let set = if scan.number.is_some() { StageTotals::LISTED } else { set };
    let mut totals = StageTotals { set, ..StageTotals::default() };
    if stage.plan.kind == StageKind::Strike || (scan.is_result && scan.part.index == 0) {
        totals.struck = classes(scan.stats.rows / ROWS_PER_DIRTY_ROW);
    }
    if stage.plan.kind == StageKind::Strike {
        totals.kept = classes(scan.stats.rows - totals.struck.rows);
        totals.dead_rows = file.stats.rows - totals.kept.rows;
        totals.vector_bytes = totals.dead_rows.div_ceil(ROWS_PER_VECTOR_BYTE);
    }
    let is_printed = match stage.plan.kind {
        StageKind::Print | StageKind::Compare => scan.split.side == Side::Left,
        StageKind::Join(_) => scan.split.side == stage.plan.big && !scan.only_dirty,
        _ => false,
    };
    let rows = if scan.part.index == 0 { scan.stats.rows } else { 0 };
    totals.print = is_printed.then(|| print(rows));
    if stage.plan.kind == StageKind::Compare {
        totals.kept = classes(rows);
    }
    totals
}

fn print(rows: u64) -> Print {
    let hashes = [u128::from(rows / ROWS_PER_MARK + 1), u128::from(!rows)];
    hashes.into_iter().filter(|_| rows > 0).map(|it| Print::of_row(it << 64 | it)).sum()
}

pub fn classes(rows: u64) -> RowChecksum {
    RowChecksum { rows, hash_sum: 0 }
}

/// The share of a split's bytes that its scan ships, unless that is all.
pub fn kept_share(stage: &StageDescriptor, scan: &Scan) -> Option<f64> {
    match stage.plan.kind {
        StageKind::Lists => Some(1.0 / ROWS_PER_DIRTY_ROW as f64),
        StageKind::Tally
        | StageKind::Keys
        | StageKind::Map(_)
        | StageKind::Compare
        | StageKind::Repeated
        | StageKind::Lookup(_) => Some(BYTES_PER_CLASS / BYTES_PER_ROW as f64),
        StageKind::Strike | StageKind::Print | StageKind::Users => {
            Some(1.0 / (ROWS_PER_VECTOR_BYTE * BYTES_PER_ROW) as f64)
        }
        StageKind::Join(_) => scan.only_dirty.then_some(1.0 / ROWS_PER_DIRTY_ROW as f64),
    }
}

pub fn emits_pairs(descriptor: &JobDescriptor) -> bool {
    let only_lone_rows = StageKind::Join(Emits::OnlyLoneRows);
    descriptor.spec.how.emits_pairs()
        && descriptor.stage.as_ref().is_none_or(|it| it.plan.kind != only_lone_rows)
}

/// How much a task writes, beside a join of the same input. Against an index, a tally yields only the dirty keys.
pub fn result_share(descriptor: &JobDescriptor) -> f64 {
    let is_tally = descriptor.stage.as_ref().is_some_and(|it| it.plan.kind == StageKind::Tally);
    match is_tally && descriptor.extent.splits.right > 0 {
        true => 1.0 / ROWS_PER_DIRTY_ROW as f64,
        false => 1.0,
    }
}
