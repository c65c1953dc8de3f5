//! Asks a catalog for a new table.
//!
//! A *staged* table does not exist until the job's commit, so a job that fails leaves nothing. Glue and S3 Tables
//! cannot stage. There the job first creates a *placeholder*, which has its columns and no snapshot, and then commits
//! to that as to any table. A placeholder outlasts a failed job, and later ones take it for a free name.
//!
//! A job makes one of a staged table too, just before its commit, if nothing else can show that its worker reaches the
//! catalog's [server](super::server).

use std::collections::BTreeMap;

use http::StatusCode;
use iceberg::spec::{FormatVersion, PartitionSpec, Schema, TableMetadata, TableProperties};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::TableWrite;
use serde_json::{Value, json};

use super::{Base, refused, server};
use crate::iceberg::parse;
use crate::iceberg::rest::{Response, RestCatalog};
use crate::iceberg::table::{Table, parse_loaded};
use crate::{Buckets, Result};

/// The property that marks a placeholder. The first commit removes it, since users copy properties to new tables.
pub(super) const CREATED_BY: &str = "lazyjoin.created-by";

/// Whether a job has created this table, and nobody has given it rows, columns, partitions or an order since.
pub(in crate::iceberg) fn is_placeholder(table: &TableMetadata) -> bool {
    table.properties().contains_key(CREATED_BY)
        && table.snapshots().len() == 0
        && table.last_sequence_number() == 0
        && table.schemas_iter().len() == 1
        && table.partition_specs_iter().len() == 1
        && table.default_sort_order().is_unsorted()
}

/// The version that `table` has once a job has given it `schema`. Only a placeholder's ever changes.
pub(super) fn format_version(table: &TableMetadata, schema: &Schema) -> FormatVersion {
    match is_placeholder(table) {
        true => table.format_version().max(schema.calc_min_compatible_format()),
        false => table.format_version(),
    }
}

/// Returns what the staged table would be, or `None` if a table of that name exists now.
pub(super) async fn create(
    buckets: &Buckets,
    write: &TableWrite,
    (catalog, namespace, name): (&RestCatalog, &[String], &str),
    schema: &Schema,
    spec: &PartitionSpec,
) -> Result<Option<Base>> {
    let mut body = staging(name, schema, spec);
    let mut response = catalog.request(namespace, None, Some(&body)).await?;
    if response.status == StatusCode::OK {
        let body = std::mem::take(&mut response.body);
        let staged = parse(move || parse_loaded(&body)).await?;
        let base = Base { stated_endpoint: staged.endpoint, ..base_of(&staged.table) };
        server::prove_staged(buckets, write, (catalog, namespace), &base).await?;
        return Ok(Some(base));
    }
    let complains_of = |response: &Response, word: &str| {
        matches!(response.status.as_u16(), 400 | 406 | 501)
            && String::from_utf8_lossy(&response.body).to_lowercase().contains(word)
    };
    // Glue chooses no location, and may complain of that before it looks at anything else.
    let cannot_stage =
        ["stage", "staging", "location"].iter().any(|it| complains_of(&response, it));
    if cannot_stage && write.is_dry_run {
        let why = "its catalog cannot say what a new table would be without creating it, which a dry \
                   run may not; run the join itself";
        return Err(refused(write, why));
    } else if cannot_stage {
        body["stage-create"] = false.into();
        body["properties"][CREATED_BY] = write.job_name.as_str().into();
        response = catalog.request(namespace, None, Some(&body)).await?;
        if complains_of(&response, "location")
            && let Some(folder) = catalog.namespace_location(namespace).await?
        {
            body["location"] = format!("{}/{name}", folder.trim_end_matches('/')).into();
            response = catalog.request(namespace, None, Some(&body)).await?;
        }
    }
    check_created(write, catalog, &response).map(|()| None)
}

/// Makes a placeholder of a table that is still only staged, unless its server is proved. Returns whether it did.
pub(super) async fn create_unless_proved(
    buckets: &Buckets,
    write: &TableWrite,
    table: &Table,
    base: &Base,
) -> Result<bool> {
    let Table::InCatalog { catalog, namespace, name } = table else { return Ok(false) };
    if server::prove_staged(buckets, write, (catalog, namespace), base).await? {
        return Ok(false);
    }
    let mut body = staging(name, &base.schema, &base.spec);
    (body["stage-create"], body["location"]) = (false.into(), base.location.as_str().into());
    body["properties"][CREATED_BY] = write.job_name.as_str().into();
    let response = catalog.request(namespace, None, Some(&body)).await?;
    check_created(write, catalog, &response).map(|()| true)
}

pub(super) fn not_visible() -> Fault {
    Fault::StorageUnavailable("the new table is not visible yet".into())
}

fn staging(name: &str, schema: &Schema, spec: &PartitionSpec) -> Value {
    let version = schema.calc_min_compatible_format().max(FormatVersion::V2) as u8;
    json!({
        "name": name,
        "schema": schema,
        "partition-spec": spec,
        "properties": { "format-version": version.to_string() },
        "stage-create": true,
    })
}

fn check_created(write: &TableWrite, catalog: &RestCatalog, response: &Response) -> Result<()> {
    match response.status {
        StatusCode::OK | StatusCode::CONFLICT => Ok(()),
        StatusCode::NOT_FOUND => {
            Err(refused(write, "its namespace does not exist; create it first"))
        }
        _ => Err(catalog.refusal(response)),
    }
}

fn base_of(staged: &TableMetadata) -> Base {
    let is_stored =
        |(name, _): &(String, _)| !TableProperties::RESERVED_PROPERTIES.contains(&&**name);
    Base {
        uuid: staged.uuid().to_string(),
        location: staged.location().into(),
        schema: Schema::clone(staged.current_schema()),
        spec: PartitionSpec::clone(staged.default_partition_spec()),
        existing: None,
        takes_vectors: false,
        stated_endpoint: None,
        properties: BTreeMap::from_iter(staged.properties().clone().into_iter().filter(is_stored)),
    }
}
