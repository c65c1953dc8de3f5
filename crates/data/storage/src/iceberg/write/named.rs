//! Finds which of a job's files a table names. Every snapshot counts, since a table can be made again
//! from the files of another.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::pin::pin;

use futures::TryStreamExt;
use iceberg::spec::{MAIN_BRANCH, TableMetadata};
use lazyjoin_model::{Commit, ICEBERG_PREFIX, JOB_FOLDER_PREFIX, JobId, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{ForgottenWrite, StandIn};

use super::data_folder;
use super::lineage::marked_refresh;
use super::prepare::has_every_snapshot;
use super::rivals::load_final;
use super::{
    Numbered, receipt_in, receipt_of_any_try, receipt_property, secure, server, snapshot_id,
};
use crate::iceberg::manifest::{self, ColumnTypes};
use crate::iceberg::metadata::Metadata;
use crate::iceberg::table::Table;
use crate::output::{Named, Receipt};
use crate::{Buckets, Result};

/// `None` if the table that the job wrote may have another name by now, or may have lost its commit.
pub(crate) async fn named_files(
    buckets: &Buckets,
    write: &ForgottenWrite,
) -> Result<Option<Named>> {
    let Some((metadata, _)) = load_owner(buckets, write).await?.filter(|it| it.1 == write.folder)
    else {
        return Ok(None);
    };
    let (mut named, mut seen) = (Named::default(), HashSet::new());
    named.is_final = metadata.table.snapshot_by_id(snapshot_id(write.job)).is_some();
    // The job's snapshot may have expired, after another table took over its files.
    if !named.is_final && !has_every_snapshot(&metadata.table) {
        return Ok(None);
    }
    let (folder, no_columns) = (format!("/{JOB_FOLDER_PREFIX}{}/", write.job), ColumnTypes::new());
    for snapshot in Vec::from_iter(metadata.table.snapshots()) {
        let mut manifests = manifest::read_list(buckets, Some(snapshot)).await?;
        manifests.retain(|it| seen.insert(it.manifest_path.clone()));
        let mut manifests =
            pin!(manifest::read_in_parts(buckets, &metadata, manifests, &no_columns));
        while let Some((_, entries)) = manifests.try_next().await? {
            let paths = entries.iter().map(|it| it.file_path());
            paths.filter(|it| it.contains(&folder)).for_each(|it| named.add(it));
        }
    }
    Ok(Some(named))
}

/// Whether the current snapshot's manifests name a file of the job, if only as removed. A file of one of the
/// `sequence_numbers` counts too: the job has kept it, or a compaction has made it of that snapshot's.
pub(super) async fn names_a_file_of(
    buckets: &Buckets,
    metadata: &Metadata,
    job: JobId,
    sequence_numbers: Option<RangeInclusive<i64>>,
) -> Result<bool> {
    let manifests =
        manifest::read_list(buckets, metadata.table.current_snapshot().map(|it| &**it)).await?;
    let (folder, no_columns) = (format!("/{JOB_FOLDER_PREFIX}{job}/"), ColumnTypes::new());
    let mut manifests = pin!(manifest::read_in_parts(buckets, metadata, manifests, &no_columns));
    while let Some((_, entries)) = manifests.try_next().await? {
        let mut numbers = entries.iter().filter_map(|it| it.sequence_number());
        if entries.iter().any(|it| it.file_path().contains(&folder))
            || sequence_numbers.as_ref().is_some_and(|own| numbers.any(|it| own.contains(&it)))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A job whose name was generated has no receipt, so only its snapshot shows its commit.
pub(crate) async fn find_commit(
    buckets: &Buckets,
    write: &ForgottenWrite,
) -> Result<Option<Commit>> {
    let buckets = &buckets.for_table(&write.table);
    let Some((metadata, _)) = load(buckets, write).await? else { return Ok(None) };
    let table = &metadata.table;
    if let Some(StandIn::Unchanged { table: identity, author, .. }) = write.stand_in {
        let is_same = identity.is_none_or(|it| it == metadata.identity(MAIN_BRANCH));
        let Some(version) = write.reported_version.filter(|_| is_same) else { return Ok(None) };
        let commit = Commit { version, ..Commit::default() };
        return Ok(has_had_snapshot(table, version, author)?.then_some(commit));
    }
    let receipt = receipt_of_any_try(&write.job_name, write.task(), table);
    let commit = receipt.map_or(Ok(None), |it| it.commit_of(write))?;
    let id = write.reported_version.map_or(snapshot_id(write.job), |it| it as i64);
    let commit = commit.or_else(|| table.snapshot_by_id(id).map(|it| receipt_in(it).commit));
    if let Some(commit) = commit {
        let table = table_of(write).await?;
        server::check_commit(buckets, &table, &metadata, commit.version).await?;
        secure(buckets, &table, &write.job_name, Numbered::of(commit.version, &metadata)).await?;
    }
    Ok(commit)
}

/// Whether this snapshot, whose rows are from the refresh `author`, is in the table's history.
fn has_had_snapshot(table: &TableMetadata, id: u64, author: Option<JobId>) -> Result<bool> {
    let prefix = receipt_property("");
    let receipts = table.properties().iter().filter(|(key, _)| key.starts_with(&prefix));
    let mut receipts = receipts.filter_map(|(_, text)| Receipt::parse(text));
    let is_shown = table.snapshot_by_id(id as i64).is_some()
        || author.is_some() && author == marked_refresh(table)
        || receipts.any(|it| it.commit.version == id || Some(it.job) == author);
    match is_shown || has_every_snapshot(table) {
        true => Ok(is_shown),
        false => Err(Fault::Unreadable("its snapshot is gone, and may have expired".into())),
    }
}

/// Where the table now has its data files, if it exists and can be asked.
pub(crate) async fn data_folder_of(
    buckets: &Buckets,
    write: &ForgottenWrite,
) -> Result<Option<Url>> {
    Ok(load_owner(buckets, write).await?.map(|(_, folder)| folder))
}

/// A table in a catalog keeps its location when it is renamed, and the next table of its old name may get
/// the same one. So only a table in a folder can speak for all the files there.
async fn load_owner(buckets: &Buckets, write: &ForgottenWrite) -> Result<Option<(Metadata, Url)>> {
    match write.table.as_str().starts_with(ICEBERG_PREFIX) {
        true => Ok(None),
        false => load(buckets, write).await,
    }
}

async fn table_of(write: &ForgottenWrite) -> Result<Table> {
    match write.table.as_str().strip_prefix(ICEBERG_PREFIX) {
        Some(name) => Table::in_catalog(name).await,
        None => Ok(Table::InFolder(write.table.clone())),
    }
}

async fn load(buckets: &Buckets, write: &ForgottenWrite) -> Result<Option<(Metadata, Url)>> {
    let Some(metadata) = load_final(buckets, &table_of(write).await?).await? else {
        return Ok(None);
    };
    let data_path = metadata.table.properties().get("write.data.path").cloned();
    let folder = data_folder(metadata.table.location(), data_path)?;
    Ok(Some((metadata, folder)))
}
