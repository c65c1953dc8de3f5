//! What the names in a log's folder say. Writers and sync tools leave other files there, which count for nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use futures::TryStreamExt;
use lazyjoin_model::{DELTA_LOG_FOLDER, Url};

use super::version_of;
use crate::bucket::Entry;
use crate::{Bucket, Result};

/// The newest version in a log, and the newest of which there is any part of a checkpoint.
#[derive(Clone, Copy, Default)]
pub(super) struct Newest {
    pub version: Option<u64>,
    pub checkpoint: Option<u64>,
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
        let note = |version, file, _| {
            newest.version = newest.version.max(Some(version));
            if let LogFile::Checkpoint { .. } = file {
                newest.checkpoint = newest.checkpoint.max(Some(version));
            }
        };
        self.visit_log(table, note).await.map(|()| newest)
    }

    /// The commits up to `last`, and since a whole checkpoint, that are empty or longer than `small_bytes`.
    pub(super) async fn large_commits(
        &self,
        table: &Url,
        last: u64,
        small_bytes: usize,
    ) -> Result<BTreeSet<u64>> {
        let (mut large, mut missing_parts) = (BTreeSet::new(), BTreeMap::new());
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
        self.visit_log(table, note).await?;
        let whole = missing_parts.into_iter().rfind(|(_, missing)| *missing == 0);
        large.retain(|&it| Some(it) > whole.map(|((version, _), _)| version));
        Ok(large)
    }

    /// Visits each file with its version and its size.
    async fn visit_log(&self, table: &Url, mut visit: impl FnMut(u64, LogFile, u64)) -> Result<()> {
        let mut entries = pin!(self.entries(&table.join(DELTA_LOG_FOLDER))?);
        while let Some(Entry { relative, meta }) = entries.try_next().await? {
            if let Some((version, file)) = LogFile::named(&relative) {
                visit(version, file, meta.size);
            }
        }
        Ok(())
    }
}
