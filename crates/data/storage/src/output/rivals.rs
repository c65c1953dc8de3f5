//! Guards against a *rival*: a program that commits to the same table with no condition, and so can
//! overwrite a commit that was confirmed.
//!
//! A table that shows a rival is refused. A rival's first commit cannot be foreseen, and erases every trace
//! of ours from the table. So a commit is also recorded in an object of its own before it is reported, and
//! the next job holds those records against the table.

use futures::TryStreamExt;
use lazyjoin_model::{Failure, Url};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::TableWrite;

use crate::bucket::Entry;
use crate::{Bucket, Result};

/// No reader may take a record for a version, as it might if the name began with the number.
const PREFIX: &str = "commit-";
/// A rival's write may still be on its way when the next job looks, so a commit is checked this often.
const RECORDS_KEPT: usize = 16;
const RECORD_BYTES_MAX: usize = 1024;
const LOSSES_NAMED_MAX: usize = 10;

/// The records of the commits to one table that were reported. Each holds the name of its job, and in
/// Iceberg a second line with its slot, such as its sequence number.
pub(crate) struct CommitRecords {
    bucket: Bucket,
    folder: Url,
}

impl CommitRecords {
    /// They lie in the folder of the table's `metadata`, so that they are deleted with the table.
    pub fn new(bucket: &Bucket, metadata: &Url) -> CommitRecords {
        CommitRecords { bucket: bucket.clone(), folder: metadata.hidden_folder() }
    }

    pub async fn add(&self, version: u64, job_name: &str, slot: Option<String>) -> Result<()> {
        let text = slot.map_or(job_name.into(), |it| format!("{job_name}\n{it}"));
        match self.bucket.create(&self.url(version), text).await {
            // The commit stands, and a store that refuses the record would keep it from being reported.
            Err(Fault::StorageRefused(reason)) => {
                tracing::warn!(version, reason, "a commit was made, but not recorded");
                Ok(())
            }
            outcome => outcome.map(drop),
        }
    }

    /// The job's name and the slot, which may be empty, unless the record has been deleted.
    pub async fn read(&self, version: u64) -> Result<Option<(String, String)>> {
        Ok(self.bucket.get(&self.url(version), RECORD_BYTES_MAX).await?.map(|bytes| {
            let text = String::from_utf8_lossy(&bytes);
            let (job_name, slot) = text.split_once('\n').unwrap_or((&text, ""));
            (job_name.to_owned(), slot.to_owned())
        }))
    }

    /// The recorded versions, the latest first.
    pub async fn versions(&self) -> Result<Vec<u64>> {
        let record = |Entry { relative, meta }| {
            let version = relative.strip_prefix(PREFIX).and_then(|it| it.parse::<u64>().ok());
            std::future::ready(Ok(version.map(|it| (meta.last_modified, it))))
        };
        let mut found: Vec<_> =
            self.bucket.entries(&self.folder)?.try_filter_map(record).try_collect().await?;
        found.sort_unstable();
        Ok(found.into_iter().rev().map(|(_, version)| version).collect())
    }

    /// Returns a warning for each of the `lost` among the recorded `versions`, and deletes the older records
    /// of the others. It fails if `write` repeats a lost job, since a job id runs once.
    pub async fn review(
        &self,
        write: &TableWrite,
        versions: &[u64],
        lost: &[u64],
    ) -> Result<Vec<String>> {
        let mut warnings = Vec::new();
        for &version in lost {
            let Some((job, _)) = self.read(version).await? else { continue };
            let (url, table) = (self.url(version), &write.table);
            let change = format!(
                "another writer has overwritten its version {version} of `{table}`, and its rows are lost"
            );
            if job == write.job_name {
                return Err(Failure::JobOutdated { job, change }.into());
            } else if warnings.len() < LOSSES_NAMED_MAX {
                warnings.push(format!(
                    "job `{job}` committed earlier, but {change}; run it under another --job-id, and \
                     delete `{url}` to end this warning"
                ));
            }
        }
        if !write.is_dry_run {
            let old = versions.iter().filter(|it| !lost.contains(it)).skip(RECORDS_KEPT);
            let old = old.map(|&it| crate::bucket::path(&self.url(it))).collect::<Result<_>>()?;
            // A writer need not be allowed to delete.
            self.bucket.delete(old).await.ok();
        }
        Ok(warnings)
    }

    fn url(&self, version: u64) -> Url {
        self.folder.join(&format!("{PREFIX}{version}"))
    }
}

/// Refuses a table for the `danger` that a rival poses. `remedy` is what would do beside `--sole-writer`.
pub(crate) fn refuse_rival(
    write: &TableWrite,
    danger: &str,
    remedy: &str,
    losses: &[String],
) -> Fault {
    let mut text = format!(
        "cannot write to `{}`: {danger}; pass --sole-writer if no other program commits there while \
         this join runs, or {remedy}",
        write.table
    );
    text.extend(losses.iter().map(|loss| format!(". Also, {loss}")));
    Failure::BadJoin(text).into()
}
