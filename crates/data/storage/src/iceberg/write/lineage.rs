//! Tells whether a table is still the one that its last refresh made.
//!
//! Spark's `REPLACE TABLE` keeps the properties, and so the refresh's mark, but begins the main branch anew.
//! An expiry hides that beginning, and pyiceberg's fakes one by erasing a parent's id. So the branch is followed
//! back through the earlier metadata files. Where those end, only a file of the refresh proves the descent, since
//! a replacement inherits none.

use std::iter::successors;
use std::ops::RangeInclusive;

use iceberg::spec::{Snapshot, SnapshotRef, TableMetadata};
use lazyjoin_model::JobId;
use lazyjoin_protocol::Fault;

use super::named::names_a_file_of;
use super::{
    EARLIER_FILES_MAX, LAST_REFRESH, REFRESH_NUMBER, REPLACES_TABLE, snapshot_id, summary,
};
use crate::iceberg::metadata::Metadata;
use crate::iceberg::table::load_file;
use crate::iceberg::url;
use crate::{Buckets, Result};

/// The refresh that the table names, though another program may have replaced the table since.
pub(super) fn marked_refresh(table: &TableMetadata) -> Option<JobId> {
    u64::from_str_radix(table.properties().get(LAST_REFRESH)?, 16).ok().map(JobId)
}

/// The same, if the main branch is proved to descend from a refresh.
pub(super) async fn last_refresh(buckets: &Buckets, metadata: &Metadata) -> Result<Option<JobId>> {
    let table = &metadata.table;
    let Some((job, current)) = marked_refresh(table).zip(table.current_snapshot_id()) else {
        return Ok(None);
    };
    // A rollback may have led to an earlier refresh. Any other job that replaces the table removes the mark.
    let is_refresh = |it: &Snapshot| {
        it.snapshot_id() == snapshot_id(job) || summary(it, REPLACES_TABLE).is_some()
    };
    let follow = |table: &TableMetadata, from: i64| {
        let parent = |it: &&SnapshotRef| {
            table.snapshot_by_id(it.parent_snapshot_id().filter(|_| !is_refresh(it))?)
        };
        successors(table.snapshot_by_id(from), parent).take(table.snapshots().len()).last().cloned()
    };
    let Some(mut oldest) = follow(table, current) else { return Ok(None) };
    for earlier in table.metadata_log().iter().rev().take(EARLIER_FILES_MAX) {
        if is_refresh(&oldest) {
            break;
        }
        let found = match async { load_file(buckets, &url(&earlier.metadata_file)?).await }.await {
            // A catalog need not let its clients read these files.
            Err(Fault::StorageRefused(_) | Fault::Unreadable(_)) => None,
            outcome => outcome?.and_then(|it| follow(&it.table, oldest.snapshot_id())),
        };
        let Some(found) = found else { break };
        oldest = found;
    }
    let numbers = refresh_numbers(table);
    let is_proved = is_refresh(&oldest)
        || oldest.parent_snapshot_id() == Some(snapshot_id(job))
        || !begins_a_history(&oldest) && names_a_file_of(buckets, metadata, job, numbers).await?;
    Ok(is_proved.then_some(job))
}

/// The sequence numbers that the files of the last refresh can have. One that only deletes rows writes no file.
///
/// A property can be copied with the table's definition, and the copy counts its commits anew.
pub(super) fn refresh_numbers(table: &TableMetadata) -> Option<RangeInclusive<i64>> {
    let (uuid, numbers) = table.properties().get(REFRESH_NUMBER)?.split_once('/')?;
    let (last, first) = numbers.split_once('/').unwrap_or((numbers, numbers));
    Some(first.parse().ok()?..=last.parse().ok()?).filter(|_| uuid == table.uuid().to_string())
}

/// Some writers erase the id of a parent that expires, so the snapshot must also have inherited no files.
pub(super) fn begins_a_history(snapshot: &Snapshot) -> bool {
    let count = |name| summary(snapshot, name).unwrap_or("0");
    snapshot.parent_snapshot_id().is_none()
        && count("total-data-files") == count("added-data-files")
        && count("deleted-data-files") == "0"
}
