//! Commits a job's files to an Iceberg table, as one snapshot on its main branch.
//!
//! ```text
//! prepare   before the join    fixes the columns and partitions, and notes the table's state
//! intend    after the join     checks what others did meanwhile, and writes the manifests
//! publish   once that is logged   one compare-and-swap, which any worker may repeat
//! ```
//!
//! An intent can be applied only on top of the one snapshot that it was made for. So a repeated or
//! late request cannot commit twice, and another writer's commit is never undone: the intent is lost
//! instead, and the leader asks for a new one.

mod conflicts;
mod creation;
mod definition;
mod deletes;
mod hint;
mod intend;
mod lineage;
mod manifests;
mod named;
mod next_file;
mod own_inputs;
mod prepare;
mod publish;
mod rivals;
mod server;
mod true_partition;
mod uuid_partitions;

use std::collections::BTreeMap;

use iceberg::spec::{
    Literal, MAIN_BRANCH, NestedField, PartitionSpec, PrimitiveLiteral, PrimitiveType, Schema,
    Snapshot, TableMetadata, Type,
};
use lazyjoin_model::{Commit, Failure, JobId, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::TableWrite;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(super) use self::creation::is_placeholder;

pub(crate) use self::deletes::encode_deletes;
pub(crate) use self::intend::intend;
pub(crate) use self::named::{data_folder_of, find_commit, named_files};
pub(super) use self::prepare::destination;
pub(crate) use self::prepare::prepare;
pub(crate) use self::publish::publish;
use self::rivals::Slot;
use super::metadata::Metadata;
use super::table::Table;
use super::unreadable;
use crate::output::{Details, Receipt};
use crate::{Buckets, Result};

/// The keys that lazyjoin adds to a snapshot's summary.
const JOB_NAME: &str = "lazyjoin.job";
const FINGERPRINT: &str = "lazyjoin.fingerprint";
const MATCHES: &str = "lazyjoin.matches";
const REPLACES_TABLE: &str = "lazyjoin.replaces-table";
/// The property that has the id of the last refresh, until another job replaces its rows.
const LAST_REFRESH: &str = "lazyjoin.refresh";
/// The one that has the table's UUID and the sequence numbers of that refresh and of the last full one, with slashes
/// between them, in a format version that has those. Earlier releases left out the last.
const REFRESH_NUMBER: &str = "lazyjoin.refresh-sequence-number";
/// As many as Iceberg lists by default.
const EARLIER_FILES_MAX: usize = 100;

/// What a job knew of its table when it began. It is kept in the job's `Output`.
#[derive(Serialize, Deserialize)]
struct Base {
    /// For a new table, these are what it will be given.
    uuid: String,
    location: String,
    /// How the job's files are laid out.
    schema: Schema,
    spec: PartitionSpec,
    /// `None` if there was no table.
    existing: Option<Existing>,
    /// Whether rows are deleted by vectors, and not by position deletes.
    #[serde(default)]
    takes_vectors: bool,
    /// Those that the catalog gives a new table.
    #[serde(default)]
    properties: BTreeMap<String, String>,
    /// The `s3.endpoint` that the catalog has stated for a new table.
    #[serde(default)]
    stated_endpoint: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Existing {
    /// The last that the job has seen. If it reads the table too, this is the one that it reads.
    snapshot_id: Option<i64>,
    is_input: bool,
    schema_id: i32,
    spec_id: i32,
}

/// A commit that was seen in a table.
struct Numbered {
    snapshot_id: u64,
    /// `None` once the snapshot has expired. Its loss could then never be proved.
    slot: Option<Slot>,
}

impl Numbered {
    fn of(snapshot_id: u64, metadata: &Metadata) -> Numbered {
        let snapshot = metadata.table.snapshot_by_id(snapshot_id as i64);
        Numbered { snapshot_id, slot: snapshot.and_then(|it| Slot::of(it, metadata)) }
    }
}

/// Where a table's data files go. `data_path` is its property `write.data.path`.
fn data_folder(location: &str, data_path: Option<String>) -> Result<Url> {
    super::url(data_path.unwrap_or_else(|| format!("{location}/data")).trim_end_matches('/'))
}

/// All of a job's intents have the same snapshot id, which is as random as the job's own id.
fn snapshot_id(job: JobId) -> i64 {
    (job.0 >> 1).max(1) as i64
}

/// The commit of an earlier job of the same name, such as a run that a scheduler is retrying.
fn committed_earlier(write: &TableWrite, metadata: &Metadata) -> Result<Option<Commit>> {
    let identity = metadata.identity(MAIN_BRANCH);
    if let Some(receipt) =
        receipt_of_any_try(&write.job_name, write.task.as_deref(), &metadata.table)
    {
        return receipt.repeated_by(write, &[identity]).map(Some);
    }
    let Some(snapshot) =
        metadata.table.snapshots().find(|it| summary(it, JOB_NAME) == Some(&write.job_name))
    else {
        return Ok(None);
    };
    receipt_in(snapshot).repeated_by(write, &[identity]).map(Some)
}

/// Shows a commit to readers of the version hint, and records it. Whoever reports one calls this first.
async fn secure(buckets: &Buckets, table: &Table, job_name: &str, commit: Numbered) -> Result<()> {
    hint::update_hint(buckets, table).await?;
    match rivals::records(buckets, table)?.zip(commit.slot) {
        Some((records, slot)) => records.add(commit.snapshot_id, job_name, Some(slot.text())).await,
        None => Ok(()),
    }
}

/// The same for the table as it is. A refresh that changes nothing reports that, with no commit of its own.
async fn secure_current(buckets: &Buckets, table: &Table, metadata: &Metadata) -> Result<()> {
    let current = metadata.table.current_snapshot();
    match current.and_then(|it| Some((summary(it, JOB_NAME)?, it.snapshot_id()))) {
        Some((job_name, id)) => {
            secure(buckets, table, job_name, Numbered::of(id as u64, metadata)).await
        }
        None => hint::update_hint(buckets, table).await,
    }
}

/// A snapshot does not tell its job's id.
fn receipt_in(snapshot: &Snapshot) -> Receipt {
    let count = |name| summary(snapshot, name).and_then(|it| it.parse().ok()).unwrap_or(0);
    let (files, rows, bytes) =
        (count("added-data-files"), count("added-records"), count("added-files-size"));
    let version = snapshot.snapshot_id() as u64;
    let commit = Commit { version, files, rows, bytes, ..Commit::default() };
    let fingerprint =
        summary(snapshot, FINGERPRINT).and_then(|it| u64::from_str_radix(it, 16).ok());
    let details = Details::parse(summary(snapshot, MATCHES).unwrap_or(""));
    Receipt::new(JobId(0), fingerprint.unwrap_or(0), commit).with(details)
}

/// The table's property that holds a job's receipt, which outlives its snapshot.
fn receipt_property(job_name: &str) -> String {
    format!("{JOB_NAME}.{job_name}")
}

fn receipt(job_name: &str, table: &TableMetadata) -> Option<Receipt> {
    Receipt::parse(table.properties().get(&receipt_property(job_name))?)
}

/// The same, or else that of another try at the job's `task`.
fn receipt_of_any_try(
    job_name: &str,
    task: Option<&str>,
    table: &TableMetadata,
) -> Option<Receipt> {
    let prefix = receipt_property("");
    let tries = table.properties().keys().filter_map(|key| {
        let name = key.strip_prefix(&prefix)?;
        (task? == lazyjoin_model::as_try(name)?.0).then_some(name)
    });
    receipt(job_name, table).or_else(|| receipt(tries.min()?, table))
}

fn summary<'a>(snapshot: &'a Snapshot, key: &str) -> Option<&'a str> {
    snapshot.summary().additional_properties.get(key).map(String::as_str)
}

/// The crate panics when it writes such a default, and a commit may write any of the table's schemas.
fn check_defaults(write: &TableWrite, table: &TableMetadata) -> Result<()> {
    for field in table.schemas_iter().flat_map(|it| it.field_id_to_fields().values()) {
        let mut defaults = field.initial_default.iter().chain(&field.write_default);
        if defaults.any(|it| is_unwritable(it, &field.field_type)) {
            let why = "has a default that lazyjoin cannot write: a leap second, or a time before 1970 with a fraction of a second";
            return Err(refused(write, format!("its column `{}` {why}", field.name)));
        }
    }
    Ok(())
}

fn is_unwritable(value: &Literal, kind: &Type) -> bool {
    let holds_one = |value: Option<&Literal>, field: &NestedField| {
        value.is_some_and(|it| is_unwritable(it, &field.field_type))
    };
    match (value, kind) {
        (Literal::Primitive(PrimitiveLiteral::Long(time)), Type::Primitive(kind)) => match kind {
            PrimitiveType::Time => *time >= 86_400_000_000,
            PrimitiveType::Timestamptz => time % 1_000_000 < 0,
            PrimitiveType::TimestamptzNs => time % 1_000_000_000 < 0,
            _ => false,
        },
        (Literal::Struct(values), Type::Struct(kind)) => {
            values.iter().zip(kind.fields()).any(|(value, field)| holds_one(value, field))
        }
        (Literal::List(values), Type::List(kind)) => {
            values.iter().any(|it| holds_one(it.as_ref(), &kind.element_field))
        }
        (Literal::Map(pairs), Type::Map(kind)) => pairs.clone().into_iter().any(|(key, value)| {
            holds_one(Some(&key), &kind.key_field) || holds_one(value.as_ref(), &kind.value_field)
        }),
        _ => false,
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("its keys are strings")
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    serde_json::from_slice(bytes).map_err(unreadable)
}

fn refused(write: &TableWrite, why: impl std::fmt::Display) -> Fault {
    Failure::BadJoin(format!("cannot write to `{}`: {why}", write.table)).into()
}

fn conflict(write: &TableWrite, current: &TableMetadata, reason: &str) -> Fault {
    let (table, version) = (write.table.clone(), current.current_snapshot_id().unwrap_or(0) as u64);
    Failure::CommitConflict { table, version, reason: reason.into() }.into()
}
