//! Finds out whether a table's files go to another server of S3 than its catalog's. A worker has one server for each
//! name of a bucket, and a catalog commits files without looking for them.
//!
//! The catalog writes each metadata file to its own server, so one that is missing from ours shows the mistake. A
//! staged table has none before its commit, and a fresh copy of the bucket has them all. For those, only the
//! catalog's `s3.endpoint` can show it in time. See journal/bug-b512-a-result-on-the-wrong-server.md.

use lazyjoin_model::{STAGING_FOLDER, StoreKind, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::TableWrite;
use uuid::Uuid;

use super::refused;
use crate::iceberg::grants::is_endpoint;
use crate::iceberg::metadata::Metadata;
use crate::iceberg::table::Table;
use crate::iceberg::url;
use crate::{Buckets, Result};

const ADVICE: &str = "set AWS_ENDPOINT_URL and the keys to that server's";

/// Refuses a job if the server at the table's `endpoint`, or else at its catalog's, shows itself to be another.
pub(super) async fn check_endpoint(
    buckets: &Buckets,
    write: &TableWrite,
    table: &Table,
    folder: &Url,
    endpoint: Option<&str>,
) -> Result<()> {
    let probe = folder.folder_of(write.job).join(STAGING_FOLDER).join(&probe_name());
    if let Table::InCatalog { catalog, .. } = table
        && let Some(endpoint) = endpoint.or(catalog.property("s3.endpoint"))
        && is_endpoint(endpoint)
        && let Some(router) = buckets.of(folder)?.router
        && router.writes_apart_from(endpoint, &probe).await?
    {
        let why = format!(
            "the bucket `{}` is reached on another server than its catalog's `s3.endpoint`, where \
             readers would miss its files; {ADVICE}",
            folder.bucket()
        );
        return Err(refused(write, why));
    }
    Ok(())
}

/// Refuses a job whose table's metadata file is missing. Call it only once the job is known not to have committed.
pub(super) async fn check_table(
    buckets: &Buckets,
    write: &TableWrite,
    table: &Table,
    Metadata { location, .. }: &Metadata,
) -> Result<()> {
    if !is_missing(buckets, table, location).await? {
        return Ok(());
    }
    // A catalog may delete a metadata file once it has a newer one.
    if table.load(buckets).await?.is_none_or(|it| it.location != *location) {
        return Err(Fault::StorageUnavailable("the table changed while it was read".into()));
    }
    let why = format!("`{location}` is missing, so its catalog seems to use another server");
    Err(refused(write, format!("{why}; {ADVICE}")))
}

/// Whoever reports a commit calls this first. The catalog's file and the job's must be on one server. If not, the
/// job has neither succeeded nor published nothing, so the fault is one that leaves its outcome open.
pub(super) async fn check_commit(
    buckets: &Buckets,
    table: &Table,
    metadata: &Metadata,
    snapshot_id: u64,
) -> Result<()> {
    let list = metadata.table.snapshot_by_id(snapshot_id as i64).map(|it| it.manifest_list());
    for file in [&*metadata.location].into_iter().chain(list) {
        if is_missing(buckets, table, file).await? {
            return Err(Fault::StorageUnavailable(format!(
                "the catalog has the commit, but its files seem to be on another server; copy \
                 them to the catalog's, and {ADVICE}; `{file}` is missing"
            )));
        }
    }
    Ok(())
}

/// Whether a file of a catalog's table is surely not on the server to which the worker's own credentials write.
async fn is_missing(buckets: &Buckets, table: &Table, file: &str) -> Result<bool> {
    if let (Table::InCatalog { .. }, Ok(file)) = (table, url(file))
        && file.store() == StoreKind::S3
        && let (Some(router), Some(folder)) = (buckets.of(&file)?.router, file.parent())
        && router.own_server_lacks(&file).await?
    {
        // Otherwise the job's files go with the catalog's credentials, and so to its server.
        return router.may_write_alone(&folder.hidden_folder().join(&probe_name())).await;
    }
    Ok(false)
}

fn probe_name() -> String {
    format!("server-{}", Uuid::new_v4())
}
