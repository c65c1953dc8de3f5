//! Decides when a Delta table gets a checkpoint, and writes it. Without one, every reader replays each night's files.

use std::sync::Arc;
use std::time::Duration;

use delta_kernel::SnapshotRef;
use delta_kernel_default_engine::executor::tokio::TokioMultiThreadExecutor;
use lazyjoin_model::Url;
use lazyjoin_protocol::Fault;
use lazyjoin_rows::{list_bytes_max, oversized_reserve};

use super::log::{Log, guarded};
use super::outline::Outlines;
use super::properties::restated;
use super::rules::CONSTRAINT_PREFIX;
use crate::{Bucket, Result, blocking};

/// Delta's default.
const INTERVAL: u64 = 10;
/// Commits of this size take about as long to fetch as the requests for a checkpoint do.
const HEAVY_BYTES_MIN: u64 = 2 << 20;
/// A checkpoint takes about so many times its size while it is written again.
const EXPANSION: u64 = 4;
const STATS_AS_JSON: &str = "delta.checkpoint.writeStatsAsJson";
const STATS_AS_STRUCT: &str = "delta.checkpoint.writeStatsAsStruct";
const WAIT_MAX: Duration = Duration::from_secs(30);

impl Log {
    /// Whether the commits since the checkpoint, with so many bytes more, are worth a new one. They must
    /// outweigh the old one, so that the work of all checkpoints is in proportion to that of the commits.
    pub fn is_heavy_with(&self, more_bytes: u64) -> bool {
        self.commits_bytes() + more_bytes >= HEAVY_BYTES_MIN.max(self.checkpoint_bytes())
    }

    /// Whether the next version is due a checkpoint, if its commit has this size.
    pub fn is_next_due(&self, commit_bytes: u64) -> bool {
        let interval = self.snapshot.table_properties().checkpoint_interval;
        (self.snapshot.version() + 1).is_multiple_of(interval.map_or(INTERVAL, u64::from))
            || self.is_heavy_with(commit_bytes)
    }

    /// The kernel checkpoints no table whose rules it could not enforce on rows, so it is shown this one.
    /// A checkpoint's actions are copied from the log, and keep the table's own protocol and metadata.
    fn without_rules(&self) -> Result<SnapshotRef> {
        restated(&self.snapshot, self.definition()?.protocol.for_checkpoint(), |properties| {
            // Spark then keeps the statistics as a struct by default, and the kernel would keep none.
            if properties[STATS_AS_JSON] == "false" && properties[STATS_AS_STRUCT].is_null() {
                properties[STATS_AS_STRUCT] = "true".into();
            }
            if let Some(properties) = properties.as_object_mut() {
                properties.retain(|key, _| !key.to_lowercase().starts_with(CONSTRAINT_PREFIX));
            }
        })
    }

    fn checkpoint_bytes(&self) -> u64 {
        self.snapshot.log_segment().listed.checkpoint_parts.iter().map(|it| it.location.size).sum()
    }
}

/// The job goes on whether or not this succeeds. Pass the version's `outlines` if they have been read.
pub(super) async fn write(
    bucket: &Bucket,
    table: &Url,
    version: u64,
    outlines: Option<Arc<Outlines>>,
) {
    let writing = async {
        let outlines = match outlines {
            Some(outlines) => outlines,
            None => Outlines::read(bucket, table, version).await?.into(),
        };
        let (bucket, table) = (bucket.clone(), table.clone());
        blocking(move || write_now(&bucket, &table, version, outlines)).await
    };
    if let Ok(Err(fault)) = tokio::time::timeout(WAIT_MAX, writing).await {
        tracing::warn!(version, %fault, "a Delta table was committed, but not checkpointed");
    }
}

fn write_now(bucket: &Bucket, table: &Url, version: u64, outlines: Arc<Outlines>) -> Result<()> {
    // The kernel reads while it writes a checkpoint, which its usual executor cannot do.
    let executor = guarded(|| TokioMultiThreadExecutor::new_owned_runtime(Some(1), None))?;
    let log = Log::open(bucket, table, version, outlines, executor)?;
    // The kernel holds all of a checkpoint while it writes it. The job's join is not running now.
    let bytes_max = list_bytes_max() + 7 * oversized_reserve();
    if EXPANSION * log.checkpoint_bytes() + log.commits_bytes() > bytes_max as u64 {
        return Err(Fault::Unreadable("its checkpoint needs more memory than --memory".into()));
    }
    let snapshot = log.without_rules()?;
    guarded(|| snapshot.checkpoint(&*log.engine, None)).map(drop)
}
