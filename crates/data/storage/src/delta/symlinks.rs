//! Keeps the *symlink manifests* of a table that asks for them. Each lists the files of one partition, for readers
//! that know no Delta log, such as Presto and Redshift Spectrum.

use std::collections::HashMap;
use std::pin::pin;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use lazyjoin_model::{PartitionValues, Url};
use lazyjoin_protocol::Fault;
use object_store::path::Path;

use super::features::is_enabled;
use super::input::resolve;
use super::log::{Log, unreadable};
use super::opened::open;
use crate::bucket::{Entry, path};
use crate::steps::hold;
use crate::{Bucket, Result, blocking};

const PROPERTY: &str = "delta.compatibility.symlinkFormatManifest.enabled";
const FOLDER: &str = "_symlink_format_manifest";
const FILE: &str = "manifest";
/// Hadoop keeps it beside a manifest on a disk, and refuses to read one that does not match.
const CHECKSUM_FILE: &str = ".manifest.crc";
const PROBE_FILE: &str = "_lazyjoin-probe";
/// With the control characters, what Spark escapes in a folder's name. Its folders must be ours.
const ESCAPED: &str = "\"#%'*/:=?\\{[]^";
const WRITES_AT_ONCE: usize = 16;
const TRIES_MAX: usize = 3;

impl Log {
    /// A list of files could show neither deletion vectors nor mapped columns.
    pub fn has_symlinks(&self) -> Result<bool> {
        let table = self.definition()?;
        Ok(is_enabled(&table.metadata, PROPERTY)
            && !table.takes_vectors()
            && !table.has_column_mapping)
    }

    /// The text of each manifest, by its path in their folder.
    fn symlinks(&self, table: &Url) -> Result<HashMap<String, String>> {
        let (columns, mut manifests) = (self.definition()?.partition_columns(), HashMap::new());
        manifests.extend(columns.is_empty().then(|| (FILE.to_owned(), String::new())));
        self.visit_adds(true, |add| {
            let folder = |name: &String| {
                let value = add.file.partition_values.get(name).filter(|it| !it.is_empty());
                format!(
                    "{}={}/",
                    escaped(name),
                    value.map_or(PartitionValues::NULL.into(), |it| escaped(it))
                )
            };
            let line = format!("{}\n", resolve(table, &add.file.path)?);
            hold(2 * line.len()).map_err(unreadable)?;
            manifests
                .entry(String::from_iter(columns.iter().map(folder)) + FILE)
                .or_default()
                .push_str(&line);
            Ok(())
        })?;
        Ok(manifests)
    }
}

/// Tries the right to write over a manifest, since a job can give no warning once it has committed.
pub(super) async fn warn_if_unwritable(bucket: &Bucket, table: &Url) -> Result<Option<String>> {
    let probe = table.join(FOLDER).join(PROBE_FILE);
    let write = || bucket.put(&probe, Vec::new());
    let outcome = write().and_then(|()| write()).await;
    bucket.delete(vec![path(&probe)?]).await.ok();
    match outcome {
        Err(Fault::StorageRefused(reason)) => Ok(Some(format!(
            "the symlink manifests of `{table}` may not be written, so their readers can miss this commit; run \
             Spark's GENERATE symlink_format_manifest, or allow the write and repeat the job ({reason})"
        ))),
        outcome => outcome.map(|()| None),
    }
}

/// Brings them up to date after a commit. That stands, so only a fault that can pass may keep it from being reported.
pub(super) async fn update(bucket: &Bucket, table: &Url) -> Result<()> {
    match write_latest(bucket, table).await {
        Err(Fault::StorageRefused(reason) | Fault::Unreadable(reason)) => {
            tracing::warn!(%table, reason, "a commit was made, but its symlink manifests are stale");
            Ok(())
        }
        outcome => outcome,
    }
}

/// Writes them for the latest version, and again if that has changed, since ours may have replaced newer ones.
async fn write_latest(bucket: &Bucket, table: &Url) -> Result<()> {
    let (folder, mut written) = (&table.join(FOLDER), None);
    for _ in 0..TRIES_MAX {
        let latest = bucket.latest_version(table).await?;
        let Some(version) = latest.filter(|_| latest != written) else { break };
        let (log, table) = (open(bucket, table, version).await?, table.clone());
        let mut manifests = blocking(move || log.symlinks(&table)).await?;
        let (mut stale, mut checksums) = (Vec::new(), Vec::new());
        let mut entries = pin!(bucket.entries(folder)?);
        while let Some(Entry { relative, meta }) = entries.try_next().await? {
            match relative.rsplit('/').next() {
                Some(CHECKSUM_FILE) => checksums.push(meta.location),
                Some(FILE) if !manifests.contains_key(&relative) => {
                    // It is emptied first, since a writer need not be allowed to delete.
                    manifests.insert(relative, String::new());
                    stale.push(meta.location);
                }
                _ => {}
            }
        }
        delete_if_allowed(bucket, checksums).await?;
        let write = |(path, text): (String, String)| async move {
            bucket.put(&folder.join(&path), text.into()).await
        };
        stream::iter(manifests).map(Ok).try_for_each_concurrent(WRITES_AT_ONCE, write).await?;
        delete_if_allowed(bucket, stale).await?;
        written = latest;
    }
    Ok(())
}

async fn delete_if_allowed(bucket: &Bucket, paths: Vec<Path>) -> Result<()> {
    match bucket.delete(paths).await {
        Err(Fault::StorageRefused(_)) => Ok(()),
        outcome => outcome,
    }
}

fn escaped(text: &str) -> String {
    String::from_iter(text.chars().map(|it| match it.is_ascii_control() || ESCAPED.contains(it) {
        true => format!("%{:02X}", it as u8),
        false => it.into(),
    }))
}
