//! Proves that the server to which a worker writes a table's files is its catalog's. Two servers can have a bucket of
//! one name, and a catalog commits files without looking for them.
//!
//! The proof is a metadata file that the catalog has written *at this job's request*, seen through the worker's own
//! endpoint, since a copy of the bucket has all older ones. No request goes to an address that a catalog names.
//!
//! The job asks for a *probe*: an empty table, which is dropped at once. If it gets none, it *touches* its own table:
//! it sets a property and removes that again.
//!
//! See journal/proving-a-catalogs-server.md.

use std::sync::{MutexGuard, PoisonError};

use http::StatusCode;
use lazyjoin_model::{JobId, StoreKind, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::TableWrite;
use serde_json::{Value, json};
use uuid::Uuid;

use super::creation::{CREATED_BY, is_placeholder};
use super::{Base, refused};
use crate::bucket::path;
use crate::fault::is_denial;
use crate::iceberg::metadata::{Metadata, Purpose};
use crate::iceberg::rest::RestCatalog;
use crate::iceberg::table::{Table, load_from_catalog, parse_loaded};
use crate::iceberg::{parse, url};
use crate::{Bucket, Buckets, Result};

/// All jobs use one name, so a namespace has one at most, however many are killed or may not drop it.
const PROBE: &str = "lazyjoin_probe";
/// While another job drops a probe, its catalog may still show it when its file is gone. So one miss proves nothing.
const PROBES_MAX: usize = 3;
const TOUCHED: &str = "lazyjoin.probe";
const ADVICE: &str =
    "give the catalog its server's `s3.endpoint` and keys, or set AWS_ENDPOINT_URL";

type Namespace<'a> = (&'a RestCatalog, &'a [String]);

/// What the worker's server shows of a file.
#[derive(Clone, Copy, PartialEq)]
enum Sight {
    Present,
    Missing,
    /// S3 denies a look for a missing file to those who may not list.
    Denied,
}

/// What has come of asking the catalog for a file.
enum Trial {
    Seen,
    /// With the refusal that this would justify.
    Missed(Fault),
    /// With what the job may not do.
    Forbidden(String),
}

/// Refuses a job unless this worker reaches the server of its table. Call it only once the job is known not to have
/// committed, and before any conclusion is drawn from a file that is missing.
pub(super) async fn check_table(
    buckets: &Buckets,
    write: &TableWrite,
    table: &Table,
    metadata: &Metadata,
) -> Result<()> {
    let Table::InCatalog { catalog, namespace, name } = table else { return Ok(()) };
    let Some(bucket) = ambiguous_bucket(buckets, metadata.table.location())? else { return Ok(()) };
    let namespace = (catalog, &namespace[..]);
    match look(buckets, &metadata.location).await? {
        Sight::Missing if is_current(namespace, name, metadata).await? => {
            return Err(elsewhere(write, metadata));
        }
        Sight::Missing => return Err(changed()),
        _ if is_stated(&bucket, catalog, metadata.endpoint.as_deref()) => return Ok(()),
        Sight::Present if write.is_dry_run => return Ok(()),
        Sight::Present => {}
        Sight::Denied => return Err(unproved(write, &unreadable(&metadata.location))),
    }
    match probe(buckets, write, namespace, &bucket).await {
        Ok(true) => return Ok(()),
        Ok(false) | Err(Fault::StorageUnavailable(_)) => {}
        Err(refusal) => return Err(refusal),
    }
    match touch(buckets, write, namespace, name, metadata).await? {
        Trial::Seen => *proved_for(&bucket) = Some(write.job),
        Trial::Missed(refusal) => return Err(refusal),
        Trial::Forbidden(why) => return Err(unproved(write, &why)),
    }
    Ok(())
}

/// The same for a table that does not exist yet, and returns whether there is a proof. A dry run needs none.
pub(super) async fn prove_staged(
    buckets: &Buckets,
    write: &TableWrite,
    namespace: Namespace<'_>,
    base: &Base,
) -> Result<bool> {
    let Some(bucket) = ambiguous_bucket(buckets, &base.location)? else { return Ok(true) };
    let is_stated = is_stated(&bucket, namespace.0, base.stated_endpoint.as_deref());
    if is_stated || write.is_dry_run || probe(buckets, write, namespace, &bucket).await? {
        return Ok(true);
    }
    // Only the table's own file is left, which is of no use to one who may not see it.
    let folder = format!("{}/metadata", base.location);
    match look(buckets, &format!("{folder}/first.metadata.json")).await? {
        Sight::Denied => Err(unproved(write, &unreadable(&folder))),
        _ => Ok(false),
    }
}

/// Whoever reports a commit calls this first. The catalog's file and the job's must be on one server. If not, the
/// job has neither succeeded nor published nothing, so the fault is one that leaves its outcome open.
pub(super) async fn check_commit(
    buckets: &Buckets,
    table: &Table,
    metadata: &Metadata,
    snapshot_id: u64,
) -> Result<()> {
    let Table::InCatalog { .. } = table else { return Ok(()) };
    let list = metadata.table.snapshot_by_id(snapshot_id as i64).map(|it| it.manifest_list());
    for file in [&*metadata.location].into_iter().chain(list) {
        if ambiguous_bucket(buckets, file)?.is_some()
            && look(buckets, file).await? == Sight::Missing
        {
            return Err(Fault::StorageUnavailable(format!(
                "the catalog has the commit, but its files seem to be on another server; copy \
                 them to the catalog's, and {ADVICE}; `{file}` is missing"
            )));
        }
    }
    Ok(())
}

/// Returns whether the catalog has made a probe. It fails if `bucket` lacks that one's file.
async fn probe(
    buckets: &Buckets,
    write: &TableWrite,
    namespace: Namespace<'_>,
    bucket: &Bucket,
) -> Result<bool> {
    if *proved_for(bucket) == Some(write.job) {
        return Ok(true);
    }
    let mut miss = None;
    for _ in 0..PROBES_MAX {
        match probe_once(buckets, write, namespace, bucket).await? {
            Some(Trial::Seen) => {
                *proved_for(bucket) = Some(write.job);
                return Ok(true);
            }
            Some(Trial::Missed(refusal)) => miss = Some(refusal),
            Some(Trial::Forbidden(_)) | None => return Ok(false),
        }
    }
    Err(miss.expect("each try has missed"))
}

/// Returns `None` if the catalog has no table that can serve.
async fn probe_once(
    buckets: &Buckets,
    write: &TableWrite,
    (catalog, namespace): Namespace<'_>,
    bucket: &Bucket,
) -> Result<Option<Trial>> {
    let column = json!({ "id": 1, "name": "unused", "type": "long", "required": false });
    let body = json!({
        "name": PROBE,
        "schema": { "type": "struct", "schema-id": 0, "fields": [column] },
        "properties": { CREATED_BY: write.job_name },
        "stage-create": false,
    });
    let response = catalog.request(namespace, None, Some(&body)).await?;
    let is_own = response.status == StatusCode::OK;
    let probe = match response.status {
        StatusCode::OK => parse(move || parse_loaded(&response.body)).await?,
        StatusCode::CONFLICT => match load((catalog, namespace), PROBE).await {
            Err(Fault::StorageRefused(_)) => return Ok(None),
            loaded => loaded?.ok_or_else(changed)?,
        },
        _ => match catalog.refusal(&response) {
            Fault::StorageRefused(_) => return Ok(None),
            outage => return Err(outage),
        },
    };
    if !is_placeholder(&probe.table) {
        return Ok(None);
    }
    // A catalog may keep new tables in another kind of store, such as its own disk.
    let file = url(&probe.location).ok();
    let file = file.filter(|it| is_ambiguous(it) && it.store() == bucket.root.store());
    let trial = match (&file, is_own) {
        (None, _) => None,
        (_, true) => Some(seek(buckets, write, (catalog, namespace), PROBE, &probe).await?),
        (_, false) => Some(touch(buckets, write, (catalog, namespace), PROBE, &probe).await?),
    };
    if catalog.drop_table(namespace, PROBE).await?
        && let (Some(Trial::Seen), Some(file)) = (&trial, file)
    {
        // A writer need not be allowed to delete.
        buckets.of(&file)?.delete(vec![path(&file)?]).await.ok();
    }
    Ok(trial)
}

/// Has the catalog write a new metadata file of a table, which needs only the right to commit to that.
async fn touch(
    buckets: &Buckets,
    write: &TableWrite,
    (catalog, namespace): Namespace<'_>,
    name: &str,
    metadata: &Metadata,
) -> Result<Trial> {
    let commit = async |update: Value| {
        let is_same = json!({ "type": "assert-table-uuid", "uuid": metadata.table.uuid() });
        let identifier = json!({ "namespace": namespace, "name": name });
        let body =
            json!({ "identifier": identifier, "requirements": [is_same], "updates": [update] });
        catalog.request(namespace, Some(name), Some(&body)).await
    };
    // A catalog need not write a file for a commit that changes nothing.
    let set = json!({ "action": "set-properties", "updates": { TOUCHED: Uuid::new_v4() } });
    let response = commit(set).await?;
    let touched = match response.status {
        StatusCode::OK => parse(move || parse_loaded(&response.body)).await?,
        StatusCode::NOT_FOUND | StatusCode::CONFLICT => return Err(changed()),
        _ => match catalog.refusal(&response) {
            Fault::StorageRefused(why) => {
                return Ok(Trial::Forbidden(format!("it takes no probe and no property ({why})")));
            }
            outage => return Err(outage),
        },
    };
    let trial = seek(buckets, write, (catalog, namespace), name, &touched).await;
    // The property means nothing, and the next touch removes it too.
    commit(json!({ "action": "remove-properties", "removals": [TOUCHED] })).await.ok();
    trial
}

/// Looks for a file that the catalog has just written.
async fn seek(
    buckets: &Buckets,
    write: &TableWrite,
    namespace: Namespace<'_>,
    name: &str,
    written: &Metadata,
) -> Result<Trial> {
    match look(buckets, &written.location).await? {
        Sight::Present => Ok(Trial::Seen),
        Sight::Denied => Ok(Trial::Forbidden(unreadable(&written.location))),
        Sight::Missing if is_current(namespace, name, written).await? => {
            Ok(Trial::Missed(elsewhere(write, written)))
        }
        Sight::Missing => Err(changed()),
    }
}

fn proved_for(bucket: &Bucket) -> MutexGuard<'_, Option<JobId>> {
    bucket.proved_for.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The bucket of `location`, if only the worker's settings say on which server that is.
fn ambiguous_bucket(buckets: &Buckets, location: &str) -> Result<Option<Bucket>> {
    url(location).ok().filter(is_ambiguous).map(|it| buckets.of(&it)).transpose()
}

fn is_ambiguous(url: &Url) -> bool {
    url.store() == StoreKind::S3 || url.store() == StoreKind::Azure && !url.bucket().contains('@')
}

/// Whether the catalog states the very address of `bucket`, or both are Amazon's. Another may be of the same server.
fn is_stated(bucket: &Bucket, catalog: &RestCatalog, of_table: Option<&str>) -> bool {
    match of_table.or(catalog.stated_endpoint.as_deref()) {
        Some(stated) => bucket.endpoint.as_deref() == Some(stated.trim_end_matches('/')),
        None => {
            let service = catalog.property("rest.signing-name");
            bucket.endpoint.is_none() && matches!(service, Some("glue" | "s3tables"))
        }
    }
}

async fn look(buckets: &Buckets, file: &str) -> Result<Sight> {
    let Ok(file) = url(file) else { return Ok(Sight::Denied) };
    let bucket = buckets.of(&file)?;
    let found = match bucket.meta(&file).await {
        // Those who may not read a metadata file may still see it in a listing.
        Err(denial) if is_denial(&denial) => bucket.listed(&file).await,
        found => found,
    };
    match found {
        Ok(Some(_)) => Ok(Sight::Present),
        Ok(None) => Ok(Sight::Missing),
        Err(denial) if is_denial(&denial) => Ok(Sight::Denied),
        Err(fault) => Err(fault),
    }
}

/// A metadata file that is no longer current may have been deleted.
async fn is_current(namespace: Namespace<'_>, name: &str, metadata: &Metadata) -> Result<bool> {
    let is_same =
        |it: Metadata| it.location == metadata.location && it.table.uuid() == metadata.table.uuid();
    Ok(load(namespace, name).await?.is_some_and(is_same))
}

async fn load((catalog, namespace): Namespace<'_>, name: &str) -> Result<Option<Metadata>> {
    load_from_catalog(Purpose::Commit, catalog, namespace, name).await
}

fn elsewhere(write: &TableWrite, Metadata { location, .. }: &Metadata) -> Fault {
    let why = format!("`{location}` is missing, so its catalog seems to use another server");
    refused(write, format!("{why}; {ADVICE}"))
}

fn changed() -> Fault {
    Fault::StorageUnavailable("the table changed while it was read".into())
}

fn unreadable(location: &str) -> String {
    format!("`{location}` may not be read")
}

fn unproved(write: &TableWrite, why: &str) -> Fault {
    let remedy = "allow that, or have the catalog state your `s3.endpoint`";
    refused(write, format!("{why}, so its catalog may use another server; {remedy}"))
}
