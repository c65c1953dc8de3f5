//! Tells which joins are *heavy*: they have so many columns, splits or rows to look up that the smallest worker has
//! no memory to keep several open. Those run one at a time, the oldest first unless a more
//! urgent one [displaces](super::displacing) it, and others pass them.

use lazyjoin_history::JobHistory;
use lazyjoin_model::{JobId, MIB};
use lazyjoin_protocol::open_join::{SCANNED_SPLIT_BYTES, SPLIT_BYTES, columns_bytes};

use crate::cluster::views::Observer;

/// Every worker has room for ten joins of this size in the 64 MiB beyond `--memory`.
const LIGHT_BYTES_MIN: u64 = 2 * MIB;

/// Whether `job` must wait for one of the `open` joins.
pub(super) fn must_wait(
    job: JobId,
    mut open: impl Iterator<Item = JobId>,
    cluster: Observer,
) -> bool {
    // A new leader has yet to learn its workers' memory. It takes over the joins that had begun, or the
    // workers would drop their work, and has the others wait as if the workers were the smallest.
    let has_begun = cluster.catalog().history_store().get(job).is_some_and(JobHistory::has_begun);
    let assumes_smallest = cluster.is_awaiting_workers() && !has_begun;
    let is_heavy = |job| is_heavy(job, assumes_smallest, cluster);
    is_heavy(job) && open.any(is_heavy)
}

pub(super) fn is_light(job: JobId, cluster: Observer) -> bool {
    open_bytes(job, cluster) <= LIGHT_BYTES_MIN
}

fn is_heavy(job: JobId, assumes_smallest: bool, cluster: Observer) -> bool {
    let bytes = open_bytes(job, cluster);
    // A worker's runs can give up the memory of two of its largest tasks, which four joins share.
    let mut capacities = cluster.fleet.live().filter_map(|it| cluster.fleet.capacity(it));
    bytes > LIGHT_BYTES_MIN
        && (assumes_smallest || capacities.any(|it| bytes > it.task_bytes_max / 2))
}

fn open_bytes(job: JobId, cluster: Observer) -> u64 {
    let (Some(view), Some(join)) = (cluster.view(job), cluster.catalog().jobs().join(job)) else {
        return 0;
    };
    let layout = join.writing.as_ref().map(|it| &it.output.layout.schema);
    let schemas = [&view.tables.left.schema, &view.tables.right.schema].into_iter().chain(layout);
    let splits = join.plan.extent().splits.map(|&count| u64::from(count));
    let lookups = join.plan.lookups.iter().filter_map(|&it| cluster.catalog().tables().table(it));
    lookups.map(|it| it.lookup_bytes().min(u32::MAX.into())).sum::<u64>()
        + columns_bytes(schemas)
        + (splits.left + splits.right) * (SPLIT_BYTES + SCANNED_SPLIT_BYTES)
}
