//! The sizes and costs on which both the plan and the running join rest.

use lazyjoin_model::{KIB, MIB, RackId, Racks, Split, Table};
use smallvec::SmallVec;

/// What a pull costs a link however few rows it has, with its part of a connection.
pub(crate) const PULL_OVERHEAD_BYTES: f64 = KIB as f64;
/// Runs are this much larger than the Parquet that they come from, with a margin for a sender that
/// takes on more than its share. If they prove larger still, the pass is halved.
pub(crate) const RUN_BYTES_PER_INPUT_BYTE: f64 = 2.0;
/// A task whose segment is uploaded is then large enough for that to be published as it is, even if it comes out half as large.
pub(crate) const UPLOADED_TASK_BYTES_MAX: f64 = (64 * MIB) as f64;
/// With fewer, a slow link or a lost worker would hold too much of the join.
const UPLOADED_TASKS_PER_WORKER_MIN: f64 = 16.0;
const UPLOADED_TASKS_PER_THREAD_MIN: f64 = 3.0;
/// The last tasks of a cluster's only worker are as small as if there were so many, but have at least this size.
pub(crate) const LONE_TASKS_PER_THREAD_MAX: u64 = 16;
pub(crate) const LONE_TASK_BYTES_MIN: u64 = 2 * MIB;

pub(crate) fn split_bytes(table: &Table, split: Split) -> u64 {
    (table.files[split.file as usize].stats.bytes / u64::from(split.part.count)).max(1)
}

pub(crate) type FewRacks = SmallVec<[RackId; 4]>;

/// The racks in which the split's file is held, in order and once each.
pub(crate) fn racks_holding(racks: &Racks, table: &Table, split: Split) -> FewRacks {
    let holders = &table.files[split.file as usize].holders;
    let mut holding = FewRacks::from_iter(holders.iter().filter_map(|&worker| racks.of(worker)));
    holding.sort_unstable();
    holding.dedup();
    holding
}

/// The size of a task whose segment is uploaded, at the start of a join whose result is no larger than its input.
pub(crate) fn first_task_bytes(share_bytes: f64, threads: u32) -> f64 {
    let tasks =
        UPLOADED_TASKS_PER_WORKER_MIN.max(UPLOADED_TASKS_PER_THREAD_MIN * f64::from(threads));
    (share_bytes / tasks).min(UPLOADED_TASK_BYTES_MAX)
}

/// Whether to cut work into so many groups. The repeats cross the uplinks in place of the big
/// side, and also make the result larger, so they count twice.
pub(crate) fn is_worth_cutting(groups: usize, repeated_bytes: f64, big_bytes: f64) -> bool {
    2.0 * groups.saturating_sub(1) as f64 * repeated_bytes < big_bytes
}

/// The item with the lowest cost; the first, among equals.
pub(crate) fn cheapest<T>(
    items: impl IntoIterator<Item = T>,
    cost: impl Fn(&T) -> f64,
) -> Option<T> {
    let priced = items.into_iter().map(|item| (cost(&item), item));
    priced.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, item)| item)
}
