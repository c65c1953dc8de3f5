//! Proves that the server to which a worker writes a table's files is its catalog's. Two servers can have a bucket of
//! one name, and a catalog commits files without looking for them.
//!
//! The proof is a metadata file that the catalog has written, seen through the worker's own endpoint. No request goes
//! to an address that a catalog names. A staged table has no such file yet, and a copy of the bucket has them all. For
//! those the catalog is asked for a *probe*: an empty table, which is dropped at once.
//!
//! See journal/proving-a-catalogs-server.md.

use std::sync::PoisonError;

use http::StatusCode;
use lazyjoin_model::{StoreKind, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::TableWrite;
use serde_json::json;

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
/// On Amazon's own servers, a metadata file may be a copy if it was stored this much later than its commit.
const COPY_DELAY_MILLIS_MIN: i64 = 60_000;
const ADVICE: &str =
    "give the catalog its server's `s3.endpoint` and keys, or set AWS_ENDPOINT_URL";

type Namespace<'a> = (&'a RestCatalog, &'a [String]);

/// What the worker's server shows of a file.
#[derive(Clone, Copy, PartialEq)]
enum Sight {
    Present {
        stored_at_millis: i64,
    },
    Missing,
    /// S3 denies a look for a missing file to those who may not list.
    Denied,
}

/// What shows that the worker's server is the catalog's.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Proof {
    Sound,
    /// The file of another job's probe that stays in the catalog. A copy of the bucket would have it too.
    Stale,
    None,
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
    let mut sight = look(buckets, &metadata.location).await?;
    if let (Sight::Denied, Some(snapshot)) = (sight, metadata.table.current_snapshot())
        && let present @ Sight::Present { .. } = look(buckets, snapshot.manifest_list()).await?
    {
        sight = present;
    }
    let is_stated = is_stated(&bucket, catalog, metadata.endpoint.as_deref());
    match sight {
        Sight::Missing if is_current((catalog, namespace), name, metadata).await? => {
            Err(elsewhere(write, metadata))
        }
        Sight::Missing => Err(changed()),
        _ if is_stated == Some(true) => Ok(()),
        Sight::Denied => Err(unproved(write, &format!("`{}` may not be read", metadata.location))),
        Sight::Present { stored_at_millis } => {
            let delay = stored_at_millis.saturating_sub(metadata.table.last_updated_ms());
            let may_be_copy =
                bucket.endpoint.is_some() || is_stated.is_some() || delay >= COPY_DELAY_MILLIS_MIN;
            // One who may not create a table has no better proof than the file.
            if may_be_copy && !write.is_dry_run {
                probe(buckets, write, (catalog, namespace), &bucket).await?;
            }
            Ok(())
        }
    }
}

/// The same for a table that does not exist yet. It was staged on a sound proof, whose probe may have stayed.
pub(super) async fn check_staged(
    buckets: &Buckets,
    write: &TableWrite,
    table: &Table,
    base: &Base,
) -> Result<()> {
    match table {
        Table::InCatalog { catalog, namespace, .. }
            if prove_staged(buckets, write, (catalog, namespace), base).await? == Proof::None =>
        {
            Err(unproved(write, &format!("the table `{PROBE}` may not be created or read")))
        }
        _ => Ok(()),
    }
}

/// A dry run, which may create no probe, needs no proof.
pub(super) async fn prove_staged(
    buckets: &Buckets,
    write: &TableWrite,
    namespace: Namespace<'_>,
    base: &Base,
) -> Result<Proof> {
    let Some(bucket) = ambiguous_bucket(buckets, &base.location)? else { return Ok(Proof::Sound) };
    let is_stated = is_stated(&bucket, namespace.0, base.stated_endpoint.as_deref());
    match is_stated == Some(true) || write.is_dry_run {
        true => Ok(Proof::Sound),
        false => probe(buckets, write, namespace, &bucket).await,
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

/// Has the catalog write a file now. It fails if `bucket` lacks that.
async fn probe(
    buckets: &Buckets,
    write: &TableWrite,
    namespace: Namespace<'_>,
    bucket: &Bucket,
) -> Result<Proof> {
    let proved_for = || bucket.proved_for.lock().unwrap_or_else(PoisonError::into_inner);
    if *proved_for() == Some(write.job) {
        return Ok(Proof::Sound);
    }
    let mut miss = None;
    for _ in 0..PROBES_MAX {
        match probe_once(buckets, write, namespace, bucket, &mut miss).await? {
            Proof::None if miss.is_some() => {}
            proof => {
                if proof == Proof::Sound {
                    *proved_for() = Some(write.job);
                }
                return Ok(proof);
            }
        }
    }
    miss.map_or(Ok(Proof::None), Err)
}

/// If `bucket` lacks the file of a probe that this call has created, `miss` gets the refusal.
async fn probe_once(
    buckets: &Buckets,
    write: &TableWrite,
    (catalog, namespace): Namespace<'_>,
    bucket: &Bucket,
    miss: &mut Option<Fault>,
) -> Result<Proof> {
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
            Err(Fault::StorageRefused(_)) => return Ok(Proof::None),
            loaded => loaded?.ok_or_else(changed)?,
        },
        _ => match catalog.refusal(&response) {
            Fault::StorageRefused(_) => return Ok(Proof::None),
            outage => return Err(outage),
        },
    };
    if !is_placeholder(&probe.table) {
        return Ok(Proof::None);
    }
    // A catalog may keep new tables in another kind of store, such as its own disk.
    if !url(&probe.location).is_ok_and(|it| is_ambiguous(&it) && it.store() == bucket.root.store())
    {
        catalog.drop_table(namespace, PROBE).await?;
        return Ok(Proof::None);
    }
    let sight = look(buckets, &probe.location).await?;
    let is_current =
        sight == Sight::Missing && is_current((catalog, namespace), PROBE, &probe).await?;
    let is_dropped = catalog.drop_table(namespace, PROBE).await?;
    match sight {
        Sight::Denied => Ok(Proof::None),
        Sight::Missing if is_current && is_own => {
            *miss = Some(elsewhere(write, &probe));
            Ok(Proof::None)
        }
        // Someone may have cleaned away the file of a probe that was left behind, so only a new one can tell.
        Sight::Missing if is_current && !is_dropped => Ok(Proof::None),
        Sight::Missing => Err(changed()),
        Sight::Present { .. } if !is_own && !is_dropped => Ok(Proof::Stale),
        Sight::Present { .. } => {
            if is_dropped {
                // A writer need not be allowed to delete.
                let file = url(&probe.location)?;
                buckets.of(&file)?.delete(vec![path(&file)?]).await.ok();
            }
            Ok(Proof::Sound)
        }
    }
}

/// The bucket of `location`, if only the worker's settings say on which server that is.
fn ambiguous_bucket(buckets: &Buckets, location: &str) -> Result<Option<Bucket>> {
    url(location).ok().filter(is_ambiguous).map(|it| buckets.of(&it)).transpose()
}

fn is_ambiguous(url: &Url) -> bool {
    url.store() == StoreKind::S3 || url.store() == StoreKind::Azure && !url.bucket().contains('@')
}

/// Whether the catalog states the very address of `bucket`, if it states any. Another may be of the same server.
fn is_stated(bucket: &Bucket, catalog: &RestCatalog, of_table: Option<&str>) -> Option<bool> {
    let stated = of_table.or(catalog.stated_endpoint.as_deref())?;
    Some(bucket.endpoint.as_deref() == Some(stated.trim_end_matches('/')))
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
        Ok(Some(it)) => {
            Ok(Sight::Present { stored_at_millis: it.last_modified.timestamp_millis() })
        }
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

fn unproved(write: &TableWrite, why: &str) -> Fault {
    let remedy = "allow that, or have the catalog state your `s3.endpoint`";
    refused(write, format!("{why}, so its catalog may use another server; {remedy}"))
}
