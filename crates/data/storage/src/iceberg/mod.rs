//! The adapter for Apache Iceberg. It turns one snapshot of a table into the engine's list of files,
//! and `write` commits a job's files as a new snapshot.
//!
//! ```text
//! REST catalog, or a folder's version hint            rest, config, table, restrictions
//!   -> metadata file: schemas, specs, snapshots       metadata, columns
//!     -> manifest list: a partition range for each    manifest, pruning
//!       -> manifests: data files and delete files     manifest, pruning, deletes, input
//! ```
//!
//! The `iceberg` crate supplies the model of the metadata, the manifest lists and the partition
//! transforms. Every request goes through this crate's own [`Buckets`](crate::Buckets), so stores,
//! credentials and errors are the same as for any other input.

mod avro;
mod columns;
mod config;
mod deletes;
mod input;
mod manifest;
mod metadata;
mod pruning;
mod ranges;
mod rest;
mod restrictions;
mod table;
mod unknown_transforms;
mod values;
mod void_fields;
mod write;

use std::fmt::Display;

use bytes::Bytes;
use lazyjoin_model::Url;
use lazyjoin_protocol::Fault;

pub(crate) use self::config::add_s3_settings;
pub(crate) use self::input::list_destination;
pub use self::input::list_iceberg;
pub use self::table::find_local_iceberg;
pub(crate) use self::table::names_a_snapshot;
pub(crate) use self::write::{
    data_folder_of, encode_deletes, find_commit, intend, named_files, prepare, publish,
};
use crate::metadata_budget::Claim;
use crate::steps::StepCounter;
use crate::{Buckets, Result};

/// The limit on a file that is held whole, which is a metadata file or a manifest list.
fn file_bytes_max() -> usize {
    (2 * lazyjoin_rows::list_bytes_max()).min(256 << 20)
}

/// Reads a whole file that the table's metadata names.
async fn read(buckets: &Buckets, location: &str) -> Result<Bytes> {
    let url = url(location)?;
    let found = buckets.of(&url)?.get(&url, file_bytes_max()).await?;
    found.ok_or_else(|| unreadable(format!("`{url}` is not there")))
}

fn url(location: &str) -> Result<Url> {
    Url::in_metadata(location).map_err(|_| unsupported(format!("the location `{location}`")))
}

/// Parses metadata without holding up the caller's runtime. It is untrusted input, so a panic over
/// it must not end the process.
async fn parse<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let guarded = || lazyjoin_rows::guarded(work).ok_or_else(|| unreadable("it is malformed"))?;
    let place = StepCounter::current().claim().and_then(Claim::prolong);
    crate::blocking(|| (guarded(), place).0).await
}

fn unreadable(why: impl Display) -> Fault {
    Fault::Unreadable(format!("its Iceberg metadata cannot be read: {why}"))
}

fn unsupported(what: impl Display) -> Fault {
    Fault::Unreadable(format!("the Iceberg table uses {what}, which lazyjoin does not support"))
}
