//! Keeps a new Delta table out of every other table's folder, and every other table out of its own. A vacuum
//! of the outer one would delete the other's files.
//!
//! Two new tables have no commit in common on which one could lose. So each first shows itself, and then
//! looks for the other, and at least one stands back. A Delta table shows itself by an *announcement* in its
//! log's folder, which makes other jobs take the folder for a table's. An Iceberg table has its manifests.

use std::future::ready;
use std::pin::pin;

use futures::TryStreamExt;
use lazyjoin_model::{DELTA_LOG_FOLDER, HIDDEN_FOLDER, Url, is_job_folder};
use lazyjoin_protocol::Fault;

use crate::bucket::{Entry, path};
use crate::formats::is_free;
use crate::{Bucket, Result};

const ANNOUNCEMENT: &str = "creating-";

/// Fails if the folder holds anything but a log and jobs' files. A Delta log over someone's plain
/// files would hide them from some readers and not from others.
pub(super) async fn check_vacant(bucket: &Bucket, table: &Url) -> Result<()> {
    let mut entries = pin!(bucket.entries(table)?);
    while let Some(Entry { relative, .. }) = entries.try_next().await? {
        let is_own = |it| [DELTA_LOG_FOLDER, HIDDEN_FOLDER].contains(&it) || is_job_folder(it);
        if !relative.split_once('/').is_some_and(|(it, _)| is_own(it)) {
            // Another writer may have created this very table just now.
            return bucket.latest_version(table).await?.map(drop).ok_or_else(|| {
                Fault::Unreadable(format!(
                    "it holds `{relative}`, and is not a Delta table; choose an empty folder"
                ))
            });
        }
    }
    Ok(())
}

/// Fails unless a table may be created here.
pub(super) async fn check_site(bucket: &Bucket, table: &Url) -> Result<()> {
    check_vacant(bucket, table).await?;
    bucket.check_outside_tables(table, table).await.map(drop)
}

/// Returns whether the table's first version may be written. If so, the announcement stays until there is
/// such a version, since the write may land at any time.
pub(super) async fn announce(bucket: &Bucket, table: &Url) -> Result<bool> {
    let own = folder(table).join(&format!("{ANNOUNCEMENT}{}", uuid::Uuid::new_v4().simple()));
    bucket.create(&own, b"A join is creating a Delta table here.\n".to_vec()).await?;
    let outcome = is_free(check_site(bucket, table).await);
    if outcome != Ok(true) {
        // A writer need not be allowed to delete.
        bucket.delete(vec![path(&own)?]).await.ok();
    }
    outcome
}

/// For a table that has a version.
pub(super) async fn delete_announcements(bucket: &Bucket, table: &Url) -> Result<()> {
    let found = bucket.entries(&folder(table))?.try_filter_map(|Entry { relative, meta }| {
        ready(Ok(relative.starts_with(ANNOUNCEMENT).then_some(meta.location)))
    });
    bucket.delete(found.try_collect().await?).await
}

fn folder(table: &Url) -> Url {
    table.join(DELTA_LOG_FOLDER).hidden_folder()
}
