//! Tells which joins are *heavy*: they have so many columns or splits that the smallest worker has
//! no memory to keep several open. Those run one at a time, the oldest first, and others pass them.

use lazyjoin_model::{JobId, MIB};
use lazyjoin_protocol::open_join::{SCANNED_SPLIT_BYTES, SPLIT_BYTES, columns_bytes};

use crate::Cluster;

/// Every worker has room for a few joins of this size in the 64 MiB beyond `--memory`.
const LIGHT_BYTES_MIN: u64 = 2 * MIB;

pub(super) fn is_heavy(job: JobId, cluster: &Cluster) -> bool {
    let (Some(view), Some(join)) = (cluster.view(job), cluster.catalog().jobs().join(job)) else {
        return false;
    };
    let layout = join.writing.as_ref().map(|it| &it.output.layout.schema);
    let schemas = [&view.tables.left.schema, &view.tables.right.schema].into_iter().chain(layout);
    let splits = join.plan.extent().splits.map(|&count| u64::from(count));
    let bytes =
        columns_bytes(schemas) + (splits.left + splits.right) * (SPLIT_BYTES + SCANNED_SPLIT_BYTES);
    // A worker's runs can give up the memory of two of its largest tasks, which four joins share.
    let mut capacities = cluster.fleet.live().filter_map(|it| cluster.fleet.capacity(it));
    bytes > LIGHT_BYTES_MIN && capacities.any(|it| bytes > it.task_bytes_max / 2)
}
