//! What the names in a log's folder say. Writers and sync tools leave other files there, which count for nothing.
//!
//! A log may have a month of commits, one for each minute. So a listing begins where `_last_checkpoint` points. That
//! is only a hint: unless the listing shows the checkpoint that is wanted, the whole log is listed.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use futures::{Stream, TryStreamExt};
use lazyjoin_model::{DELTA_LOG_FOLDER, Url};
use serde::Deserialize;

use super::version_of;
use crate::bucket::Entry;
use crate::{Bucket, Result};

/// A hint may repeat the checkpoint's schema.
const HINT_BYTES_MAX: usize = 256 << 10;

/// The newest version in a log, and the newest of which there is any part of a checkpoint.
#[derive(Clone, Copy, Default)]
pub(super) struct Newest {
    pub version: Option<u64>,
    pub checkpoint: Option<u64>,
}

#[derive(Deserialize)]
struct Hint {
    version: u64,
}

enum LogFile {
    Commit,
    Checkpoint {
        parts: u32,
    },
    /// Readers would take it for that of any new commit of its version, so that version is not free.
    Checksum,
}

impl LogFile {
    fn named(name: &str) -> Option<(u64, LogFile)> {
        let version = version_of(name)?;
        let file = match Vec::from_iter(name.split('.'))[1..] {
            ["json"] => LogFile::Commit,
            ["crc"] => LogFile::Checksum,
            ["checkpoint", "parquet"] => LogFile::Checkpoint { parts: 1 },
            ["checkpoint", id, "json" | "parquet"] if uuid::Uuid::try_parse(id).is_ok() => {
                LogFile::Checkpoint { parts: 1 }
            }
            ["checkpoint", _, parts, "parquet"] => {
                LogFile::Checkpoint { parts: parts.parse().ok()? }
            }
            _ => return None,
        };
        Some((version, file))
    }
}

impl Bucket {
    /// A checkpoint counts too, since the versions before one may have been removed.
    pub(crate) async fn latest_version(&self, table: &Url) -> Result<Option<u64>> {
        Ok(self.newest_in_log(table).await?.version)
    }

    pub(super) async fn newest_in_log(&self, table: &Url) -> Result<Newest> {
        let mut newest = Newest::default();
        for first in self.starts(table).await {
            newest = Newest::default();
            let note = |version, file, _| {
                newest.version = newest.version.max(Some(version));
                if let LogFile::Checkpoint { .. } = file {
                    newest.checkpoint = newest.checkpoint.max(Some(version));
                }
            };
            self.visit_log(table, first, note).await?;
            if newest.checkpoint.is_some() {
                break;
            }
        }
        Ok(newest)
    }

    /// The commits up to `last`, and since a whole checkpoint, that are empty or longer than `small_bytes`.
    pub(super) async fn large_commits(
        &self,
        table: &Url,
        last: u64,
        small_bytes: usize,
    ) -> Result<BTreeSet<u64>> {
        let mut large = BTreeSet::new();
        for first in self.starts(table).await.filter(|&it| it <= last) {
            let mut missing_parts = BTreeMap::new();
            let note = |version, file, bytes| match file {
                _ if version > last => {}
                LogFile::Checkpoint { parts } if bytes > 0 => {
                    *missing_parts.entry((version, parts)).or_insert(i64::from(parts)) -= 1;
                }
                LogFile::Commit if !(1..=small_bytes as u64).contains(&bytes) => {
                    _ = large.insert(version)
                }
                _ => {}
            };
            self.visit_log(table, first, note).await?;
            if let Some(((whole, _), _)) = missing_parts.into_iter().rfind(|it| it.1 == 0) {
                large.retain(|&it| it > whole);
                break;
            }
        }
        Ok(large)
    }

    /// The objects in the log's folder from version `first` on, and any others whose names sort after those.
    pub(super) fn log_entries(
        &self,
        table: &Url,
        first: u64,
    ) -> Result<impl Stream<Item = Result<Entry>> + use<>> {
        let after = (first > 0).then(|| format!("{first:020}"));
        self.entries_after(&table.join(DELTA_LOG_FOLDER), after)
    }

    /// The versions from which to list, in turn. A file system lists a whole folder in any case.
    async fn starts(&self, table: &Url) -> impl Iterator<Item = u64> + use<> {
        let hint = table.join(&format!("{DELTA_LOG_FOLDER}/_last_checkpoint"));
        let hint = match table.store().is_file_system() {
            true => None,
            false => self.get(&hint, HINT_BYTES_MAX).await.ok().flatten(),
        };
        let hint = hint.and_then(|it| serde_json::from_slice(&it).ok());
        hint.map(|Hint { version }| version).filter(|&it| it > 0).into_iter().chain([0])
    }

    /// Visits each file from version `first` on, with its version and its size.
    async fn visit_log(
        &self,
        table: &Url,
        first: u64,
        mut visit: impl FnMut(u64, LogFile, u64),
    ) -> Result<()> {
        let mut entries = pin!(self.log_entries(table, first)?);
        while let Some(Entry { relative, meta }) = entries.try_next().await? {
            if let Some((version, file)) = LogFile::named(&relative) {
                visit(version, file, meta.size);
            }
        }
        Ok(())
    }
}
