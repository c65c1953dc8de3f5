//! Keeps the *symlink manifests* of a table that asks for them. Each lists the files of one partition, for readers
//! that know no Delta log, such as Presto and Redshift Spectrum.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{PartitionValues, Url};

use super::features::is_enabled;
use super::input::resolve;
use super::log::{Log, unreadable};
use super::opened::open;
use crate::steps::hold;
use crate::{Bucket, Result, blocking};

const PROPERTY: &str = "delta.compatibility.symlinkFormatManifest.enabled";
const FOLDER: &str = "_symlink_format_manifest";
const FILE: &str = "manifest";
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
        self.visit_adds(|add| {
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

/// Writes them for the latest version, and again if that has changed, since ours may have replaced newer ones.
pub(super) async fn update(bucket: &Bucket, table: &Url) -> Result<()> {
    let (folder, mut written) = (&table.join(FOLDER), None);
    for _ in 0..TRIES_MAX {
        let latest = bucket.latest_version(table).await?;
        let Some(version) = latest.filter(|_| latest != written) else { break };
        let (log, table) = (open(bucket, table, version).await?, table.clone());
        let manifests = blocking(move || log.symlinks(&table)).await?;
        let is_stale =
            |path: &str| path.rsplit('/').next() == Some(FILE) && !manifests.contains_key(path);
        let stale =
            bucket.entries(folder)?.try_filter(|it| std::future::ready(is_stale(&it.relative)));
        let stale = stale.map_ok(|it| it.meta.location).try_collect().await?;
        let write = |(path, text): (String, String)| async move {
            bucket.put(&folder.join(&path), text.into()).await
        };
        stream::iter(manifests).map(Ok).try_for_each_concurrent(WRITES_AT_ONCE, write).await?;
        bucket.delete(stale).await?;
        written = latest;
    }
    Ok(())
}

fn escaped(text: &str) -> String {
    String::from_iter(text.chars().map(|it| match it.is_ascii_control() || ESCAPED.contains(it) {
        true => format!("%{:02X}", it as u8),
        false => it.into(),
    }))
}
