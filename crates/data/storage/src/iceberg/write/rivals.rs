//! Finds the [rivals](CommitRecords) of a table in a folder, and the commits that they have overwritten.
//!
//! Iceberg's own library commits to a folder by a rename, which overwrites in S3 and on a local disk.
//! And where the version hint cannot be replaced on a condition, a late write of ours can put it back
//! behind any other program's commit. A catalog has neither danger, nor have Azure and Google's store.

use lazyjoin_model::{StoreKind, Url};
use lazyjoin_protocol::objects::TableWrite;

use super::prepare::{EARLIER_FILES_MAX, has_every_snapshot};
use super::{JOB_NAME, summary};
use crate::iceberg::metadata::Metadata;
use crate::iceberg::table::{Table, file_number, latest_file, load_file};
use crate::iceberg::url;
use crate::output::{CommitRecords, has_no_copy, refuse_rival};
use crate::{Buckets, Result};

const REMEDY: &str = "keep the table in a catalog";

/// Fails if the table shows a rival, and otherwise returns a warning for each commit that it has lost.
pub(super) async fn check(
    buckets: &Buckets,
    write: &TableWrite,
    table: &Table,
    metadata: &Metadata,
) -> Result<Vec<String>> {
    let Some(records) = records(buckets, table)? else { return Ok(Vec::new()) };
    let versions = records.versions().await?;
    let mut lost = lost_from(metadata, &versions);
    // Another job may have committed, and recorded that, since the table was read.
    if !lost.is_empty() {
        lost = table.load(buckets).await?.map(|it| lost_from(&it, &lost)).unwrap_or_default();
    }
    // A table that replaced one of version 1 shows no sign of an expiry. An overwritten commit is in no earlier file.
    for earlier in metadata.table.metadata_log().iter().rev().take(EARLIER_FILES_MAX) {
        if lost.is_empty() {
            break;
        }
        let Some(earlier) = load_file(buckets, &url(&earlier.metadata_file)?).await? else { break };
        lost.retain(|&id| earlier.table.snapshot_by_id(id as i64).is_none());
    }
    let losses = records.review(write, &versions, &lost).await?;
    if exposed_folder(table).is_some() && !write.is_sole_writer && has_other_writers(metadata) {
        let danger = "another program has committed to it, and with no catalog, two programs that \
                      commit at once can erase or hide each other's commits";
        return Err(refuse_rival(write, danger, REMEDY, &losses));
    }
    Ok(losses)
}

/// Fails if a write of the hint could land after the job has ended, and hide another program's first commit.
/// A command with no cluster renames a local file itself, and looks at the hint again before it ends.
pub(super) async fn check_hint(buckets: &Buckets, write: &TableWrite, table: &Table) -> Result<()> {
    let Some(folder) = exposed_folder(table) else { return Ok(()) };
    let is_local = folder.store() == StoreKind::SharedFolder && has_no_copy();
    let probe = folder.join(&format!("metadata/_{}", write.job));
    if write.is_sole_writer || is_local || buckets.of(folder)?.can_put_over(&probe).await? {
        return Ok(());
    }
    let danger = "its store cannot replace the version hint on a condition, so a late write of the \
                  hint could hide another program's commit";
    Err(refuse_rival(write, danger, REMEDY, &[]))
}

pub(super) fn records(buckets: &Buckets, table: &Table) -> Result<Option<CommitRecords>> {
    let Table::InFolder(folder) = table else { return Ok(None) };
    Ok(Some(CommitRecords::new(&buckets.of(folder)?, &folder.join("metadata"))))
}

/// The table's current metadata, once no rename can replace it. A job confirms or builds on no other.
pub(super) async fn load_final(buckets: &Buckets, table: &Table) -> Result<Option<Metadata>> {
    let Table::InFolder(folder) = table else { return table.load(buckets).await };
    let Some((_, latest)) = latest_file(buckets, folder).await? else { return Ok(None) };
    buckets.of(folder)?.outlast_drafts(&folder.join("metadata"), is_draft).await?;
    load_file(buckets, &latest).await
}

/// Iceberg's library calls a draft `UUID.metadata.json`, whatever version it is for.
fn is_draft(name: &str) -> bool {
    let stem = name.strip_suffix(".metadata.json").map(|it| it.trim_end_matches(".gz"));
    stem.is_some_and(|it| uuid::Uuid::try_parse(it).is_ok())
}

fn exposed_folder(table: &Table) -> Option<&Url> {
    let Table::InFolder(folder) = table else { return None };
    (!matches!(folder.store(), StoreKind::Azure | StoreKind::Gcs)).then_some(folder)
}

/// Once a snapshot has expired, the lack of one proves nothing.
fn lost_from(Metadata { table, .. }: &Metadata, snapshot_ids: &[u64]) -> Vec<u64> {
    let is_lost =
        |id: &u64| has_every_snapshot(table) && table.snapshot_by_id(*id as i64).is_none();
    snapshot_ids.iter().copied().filter(is_lost).collect()
}

/// Each commit of lazyjoin adds one metadata file and one snapshot, and expires none.
fn has_other_writers(Metadata { table, location, .. }: &Metadata) -> bool {
    table.snapshots().any(|it| summary(it, JOB_NAME).is_none())
        || file_number(location) > Some(table.snapshots().len() as u64)
}
