//! What lies under a folder: the files of an input, or the segments that a job has written.

use std::pin::pin;
use std::time::SystemTime;

use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{
    DELTA_LOG_FOLDER, Intent, JOB_FOLDER_PREFIX, JobId, Leftovers, MARKER_BYTES, Object, Url,
    is_hidden, is_named_parquet, is_table_file,
};
use lazyjoin_protocol::Fault;
use object_store::{Error, ObjectMeta, ObjectStoreExt};

use crate::bucket::{Entry, path};
use crate::fault::fault;
use crate::{Bucket, Result};

/// More than a table can have, so that a listing stays within a message.
const LISTING_BYTES_MAX: usize = 128 << 20;
/// Every object of a table from Hive or Trino must be looked into.
const LOOKS_AT_ONCE: usize = 64;

impl Bucket {
    /// The files of an input, with their sizes. Of a Delta table, only the latest version's.
    pub async fn list(&self, folder: &Url) -> Result<Vec<(Object, u64)>> {
        let mut live = match self.latest_version(folder).await? {
            Some(version) => Some(self.snapshot(folder, version).await?.into_readable_files()?),
            None => None,
        };
        let (mut entries, mut files, mut listing_bytes) =
            (pin!(self.entries(folder)?), Vec::new(), 0);
        while let Some(Entry { relative, meta }) = entries.try_next().await? {
            if let Some((table, _)) = relative.split_once(&format!("/{DELTA_LOG_FOLDER}/")) {
                return Err(Fault::Unreadable(format!(
                    "`{table}` in it is a Delta table; name that"
                )));
            }
            if live.as_mut().map_or_else(|| is_visible(&relative), |live| live.remove(&relative)) {
                listing_bytes += meta.location.as_ref().len() + size_of::<(Object, u64)>();
                files.push(listed(folder.join(&relative), meta)?);
            }
            if listing_bytes > LISTING_BYTES_MAX {
                return Err(Fault::Unreadable("it has too many files for one table".into()));
            }
        }
        if let Some(lacking) = live.as_ref().and_then(|live| live.first()) {
            return Err(Fault::Unreadable(format!(
                "its log names `{lacking}`, which is not there"
            )));
        }
        if live.is_none() {
            let looks = stream::iter(files).map(|file| self.if_table_file(file));
            let looks = looks.buffered(LOOKS_AT_ONCE);
            files = looks.try_filter_map(|file| std::future::ready(Ok(file))).try_collect().await?;
        }
        if files.is_empty() && !folder.key().is_empty() {
            match self.store.head(&path(folder)?).await {
                Err(Error::NotFound { .. }) => {}
                outcome => files.push(listed(folder.clone(), outcome.map_err(fault)?)?),
            }
        }
        Ok(files)
    }

    /// The write that would come next in a table, and the serial and size of each segment that the
    /// job has there. Fails if that write could not be made safely.
    pub async fn inspect(&self, table: &Url, job: JobId) -> Result<(Intent, Vec<(u64, u64)>)> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let latest = self.latest_version(table).await?;
        match latest {
            Some(version) => self.snapshot(table, version).await?.check_replaceable()?,
            None => self.check_vacant(table).await?,
        }
        let scrap = format!("{DELTA_LOG_FOLDER}/_{job}-{}.tmp", now.as_nanos());
        self.probe(&table.join(&scrap)).await?;
        let entries = self.entries(&table.folder_of(job))?;
        let sizes = entries.map_ok(|entry| Some((serial(&entry.relative)?, entry.meta.size)));
        let sizes: Vec<_> = sizes.try_collect().await?;
        let version = latest.map_or(0, |version| version + 1);
        Ok((
            Intent { version, time_millis: now.as_millis() as u64 },
            sizes.into_iter().flatten().collect(),
        ))
    }

    pub async fn tidy(&self, Leftovers { job, table, published }: &Leftovers) -> Result<()> {
        let is_published =
            |name: &str| serial(name).is_some_and(|it| published.binary_search(&it).is_ok());
        let mut unwanted: Vec<_> = self.entries(&table.folder_of(*job))?.try_collect().await?;
        unwanted.retain(|entry| !is_published(&entry.relative));
        let log: Vec<_> = self.entries(&table.join(DELTA_LOG_FOLDER))?.try_collect().await?;
        unwanted.extend(log.into_iter().filter(|it| it.relative.starts_with(&format!("_{job}-"))));
        self.delete(unwanted.into_iter().map(|entry| entry.meta.location).collect()).await
    }

    async fn if_table_file(&self, (object, size): (Object, u64)) -> Result<Option<(Object, u64)>> {
        let key = object.url.key();
        let name = key.rsplit_once('/').map_or(key, |(_, name)| name);
        let is_wanted = is_named_parquet(name) || {
            let pieces = self.read(&object, size, 0..size.min(MARKER_BYTES)).await?;
            let head: Vec<u8> = pieces.map_ok(Vec::from).try_concat().await?;
            is_table_file(name, &head)
                .map_err(|why| Fault::Unreadable(format!("`{}`: {why}", object.url)))?
        };
        Ok(is_wanted.then_some((object, size)))
    }

    /// A log over someone's plain files would hide them from some readers and not from others.
    async fn check_vacant(&self, table: &Url) -> Result<()> {
        let mut entries = pin!(self.entries(table)?);
        while let Some(Entry { relative, .. }) = entries.try_next().await? {
            if !relative
                .split_once('/')
                .is_some_and(|(it, _)| it == DELTA_LOG_FOLDER || is_job_folder(it))
            {
                return Err(Fault::Unreadable(format!(
                    "it holds `{relative}`, and is not a Delta table; choose an empty folder"
                )));
            }
        }
        Ok(())
    }

    /// Some servers take a condition and ignore it, which would let two writers make one version.
    async fn probe(&self, scrap: &Url) -> Result<()> {
        self.create(scrap, b"1".to_vec()).await?;
        let is_overwritten = self.create(scrap, b"2".to_vec()).await?;
        // A writer need not be allowed to delete.
        self.delete(vec![path(scrap)?]).await.ok();
        match is_overwritten {
            true => Err(Fault::S3Refused(
                "the server ignores If-None-Match, which a commit needs".into(),
            )),
            false => Ok(()),
        }
    }
}

fn listed(url: Url, meta: ObjectMeta) -> Result<(Object, u64)> {
    let untagged =
        || Fault::S3Refused("the server gives no ETags, so changes would go unseen".into());
    Ok((Object { url, etag: meta.e_tag.ok_or_else(untagged)? }, meta.size))
}

/// What a job has written counts only once a log names it.
fn is_visible(relative: &str) -> bool {
    !relative.split('/').any(|name| is_hidden(name) || is_job_folder(name))
}

fn is_job_folder(name: &str) -> bool {
    let id = name.strip_prefix(JOB_FOLDER_PREFIX);
    id.is_some_and(|id| id.len() == 16 && u64::from_str_radix(id, 16).is_ok())
}

fn serial(name: &str) -> Option<u64> {
    u64::from_str_radix(name.strip_suffix(".parquet")?, 16).ok()
}
