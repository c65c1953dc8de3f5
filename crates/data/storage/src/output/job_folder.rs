//! The folder in which one job writes, whatever the table's format.
//!
//! ```text
//! lazyjoin-JOB/
//!     day=2027-01-01/SERIAL-N.parquet   a piece that stands alone, or a file that was merged
//!     _staging/pack-SERIAL              a task's other pieces, one after another
//!     _staging/index-SERIAL             where each of the task's pieces is
//!     _staging/lists/RUN-N              the files that one task of the compaction has yielded
//! ```
//!
//! No reader sees any of it until a table names the files. A serial is never used twice, and a list is
//! written only if it is absent, so no object changes once another step may have read it.
//! Staged objects have no extension, because a bucket for Iceberg tables may refuse those that it does
//! not know.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use lazyjoin_model::{
    Checksum, ColumnStats, Commit, DELTA_LOG_FOLDER, DataFile, FILE_LIST_NAME, Failure, FileLists,
    JobId, OrphanObjects, PartitionTuple, Url,
};
use lazyjoin_protocol::Fault;
use lazyjoin_rows::{Checksummer, PieceFormat};
use object_store::{Error, GetOptions, ObjectStoreExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::bucket::{Entry, path};
use crate::fault::fault;
use crate::steps::step;
use crate::{Bucket, Result};

pub(super) const STAGING: &str = "_staging/";
pub(super) const LISTS: &str = "_staging/lists/";
/// For an index or a list. It is enough for thousands of files of a thousand columns.
const OBJECT_BYTES_MAX: usize = 512 << 20;
/// Indexes and lists are small, so reading them is a matter of round trips.
pub(super) const READS_AT_ONCE: usize = 16;
/// Each holds one piece of a file in memory.
const READ_BACKS_AT_ONCE: usize = 4;

#[derive(Clone)]
pub struct JobFolder {
    pub(crate) bucket: Bucket,
    pub(crate) url: Url,
    /// The output's folder, to which the paths of files are relative.
    parent: Url,
}

/// One piece of a task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexEntry {
    pub partition: PartitionTuple,
    pub rows: u64,
    pub bytes: u64,
    pub checksum: Checksum,
    pub place: Place,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Place {
    /// A Parquet file of its own, which may be published as it is.
    Alone {
        path: String,
        columns: Vec<ColumnStats>,
        etag: Option<String>,
    },
    InPack {
        offset: u64,
        format: PieceFormat,
    },
}

impl JobFolder {
    pub fn new(bucket: Bucket, output_folder: &Url, job: JobId) -> JobFolder {
        JobFolder { bucket, url: output_folder.folder_of(job), parent: output_folder.clone() }
    }

    /// The path of a data file in a partition's `folders`, relative to the output's folder.
    pub fn data_path(&self, folders: &str, serial: u64, number: usize) -> String {
        let own = self.url.relative_to(&self.parent).expect("it was made inside that");
        format!("{own}/{folders}{serial:016x}-{number}.parquet")
    }

    pub fn data_url(&self, path: &str) -> Url {
        self.parent.join(path)
    }

    pub fn pack_url(&self, serial: u64) -> Url {
        self.staged(&format!("pack-{serial:016x}"))
    }

    pub async fn write_index(&self, serial: u64, index: &[IndexEntry]) -> Result<()> {
        let url = path(&self.index_url(serial))?;
        self.bucket.store.put(&url, encode(&index).into()).await.map(drop).map_err(fault)
    }

    pub(super) async fn read_index(&self, serial: u64) -> Result<Vec<IndexEntry>> {
        self.read_object(self.index_url(serial)).await
    }

    /// Streams a range of a piece's object. The caller checks the bytes against the index.
    pub async fn read_range(
        &self,
        url: &Url,
        range: Range<u64>,
    ) -> Result<impl Stream<Item = Result<Bytes>> + use<>> {
        let options = GetOptions { range: Some(range.into()), ..GetOptions::default() };
        match self.bucket.store.get_opts(&path(url)?, options).await {
            Err(Error::NotFound { .. }) => Err(Failure::ObjectLost(url.clone()).into()),
            outcome => {
                Ok(outcome.map_err(fault)?.into_stream().inspect_ok(|_| step()).map_err(fault))
            }
        }
    }

    pub async fn has_list(&self, run: u64, number: u32) -> Result<bool> {
        match self.bucket.store.head(&path(&self.list_url(run, number))?).await {
            Err(Error::NotFound { .. }) => Ok(false),
            outcome => outcome.map(|_| true).map_err(fault),
        }
    }

    /// Ends a task of the compaction, unless another worker has ended it first. The files of the
    /// loser are then orphans.
    pub async fn write_list(&self, run: u64, number: u32, files: &[DataFile]) -> Result<()> {
        let is_written = self.bucket.create(&self.list_url(run, number), encode(&files)).await?;
        // A store may also refuse a write that meets another, which may yet fail.
        match is_written || self.has_list(run, number).await? {
            true => Ok(()),
            false => {
                Err(Fault::StorageUnavailable("another write of the list is under way".into()))
            }
        }
    }

    pub async fn delete(&self, urls: &[Url]) -> Result<()> {
        self.bucket.delete(urls.iter().map(path).collect::<Result<_>>()?).await
    }

    /// The files that the lists name. It fails unless the store has every one of them, unchanged.
    pub(super) async fn stored_files(&self, lists: FileLists) -> Result<Vec<DataFile>> {
        let mut files = self.read_lists(lists).await?;
        let stored = self.bucket.entries(&self.url)?;
        let stored =
            stored.map_ok(|it| (self.url.join(&it.relative), (it.meta.size, it.meta.e_tag)));
        let stored: HashMap<Url, _> = stored.try_collect().await?;
        let mut in_doubt = Vec::new();
        for file in &mut files {
            let url = self.data_url(&file.path);
            let (bytes, etag) = stored.get(&url).ok_or(Failure::ObjectLost(url))?;
            let etags = etag.as_ref().zip(file.etag.as_ref());
            // A store may quote an ETag in one kind of answer and not in another.
            let is_same = etags.is_some_and(|(a, b)| a.trim_matches('"') == b.trim_matches('"'));
            // Another ETag alone proves nothing, since a repeated upload may have landed late.
            if !is_same || *bytes != file.bytes {
                in_doubt.push(file);
            }
        }
        self.read_back(in_doubt).await.map(|()| files)
    }

    /// A file is synced with its own folder. That folder may have been made by a write which failed, or
    /// whose worker died, before it had synced the one above.
    pub(super) async fn sync_folders_of(&self, files: &[DataFile]) -> Result<()> {
        let above = files.iter().map(|it| it.path.rsplitn(3, '/').nth(2));
        for folder in HashSet::<_>::from_iter(above) {
            let url = folder.map_or_else(|| self.parent.clone(), |it| self.parent.join(it));
            self.bucket.sync_folder(&url).await?;
        }
        Ok(())
    }

    /// Reads files as they are stored, fails unless each has its checksum, and notes their ETags.
    pub async fn read_back(&self, files: Vec<&mut DataFile>) -> Result<()> {
        let reads = Vec::from_iter(files.into_iter().map(|file| self.read_one_back(file)));
        stream::iter(reads).buffer_unordered(READ_BACKS_AT_ONCE).try_collect().await
    }

    async fn read_one_back(&self, file: &mut DataFile) -> Result<()> {
        let url = self.data_url(&file.path);
        let found = match self.bucket.store.get(&path(&url)?).await {
            Err(Error::NotFound { .. }) => return Err(Failure::ObjectLost(url).into()),
            found => found.map_err(fault)?,
        };
        file.etag = found.meta.e_tag.clone();
        let (mut pieces, mut sums) = (found.into_stream(), Checksummer::new());
        while let Some(piece) = pieces.try_next().await.map_err(fault)? {
            sums.update(&piece);
        }
        let sums = sums.finish();
        match (sums.bytes(), sums.checksum()) == (file.bytes, file.checksum) {
            true => Ok(()),
            false => Err(Failure::ObjectDamaged(url).into()),
        }
    }

    async fn read_lists(&self, lists: FileLists) -> Result<Vec<DataFile>> {
        let read = |number| self.read_object::<Vec<DataFile>>(self.list_url(lists.run, number));
        stream::iter(0..lists.count).map(read).buffered(READS_AT_ONCE).try_concat().await
    }

    pub(super) fn staged(&self, name: &str) -> Url {
        self.url.join(&format!("{STAGING}{name}"))
    }

    fn index_url(&self, serial: u64) -> Url {
        self.staged(&format!("index-{serial:016x}"))
    }

    fn list_url(&self, run: u64, number: u32) -> Url {
        self.url.join(&format!("{}{number}", lists_of_run(run)))
    }

    pub(super) async fn read_object<T: DeserializeOwned>(&self, url: Url) -> Result<T> {
        let bytes = self.bucket.get(&url, OBJECT_BYTES_MAX).await?;
        let value = bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok());
        value.ok_or_else(|| Failure::ObjectLost(url).into())
    }
}

impl Bucket {
    /// Deletes what an ended job has written and not published. Several workers may do so at once.
    ///
    /// The catalog knows only what its own cluster did. Another that was restored from its backup has
    /// the same job and folder, and may have committed. So `find_commit` asks the table before the
    /// files of a failed job go.
    pub async fn delete_orphans(
        &self,
        orphans: &OrphanObjects,
        find_commit: impl Future<Output = Result<Option<Commit>>>,
    ) -> Result<()> {
        let OrphanObjects { job, folder: parent, published, files_digest } = orphans;
        let folder = JobFolder::new(self.clone(), parent, *job);
        let mut unwanted: Vec<Entry> = self.entries(&folder.url)?.try_collect().await?;
        let is_staged = |it: &Entry| it.relative.starts_with(STAGING);
        if let Some(lists) = *published {
            // The lists go last, so if one is missing, no unpublished data file is left to find. A
            // worker that lost a race may write its own list in the gap, which names other files.
            let files = match folder.read_lists(lists).await {
                Err(Fault::FailsJob(_)) => None,
                files => Some(files?).filter(|files| Some(digest(files)) == *files_digest),
            };
            // The commit that this cluster took for its own may be of another's lists.
            let own = lists_of_run(lists.run);
            let is_rival =
                |it: &Entry| it.relative.starts_with(LISTS) && !it.relative.starts_with(&own);
            let files = files.filter(|_| !unwanted.iter().any(is_rival));
            let kept: Option<HashSet<Url>> =
                files.map(|files| files.iter().map(|it| parent.join(&it.path)).collect());
            let is_unlisted =
                |it: &str| kept.as_ref().is_some_and(|kept| !kept.contains(&folder.url.join(it)));
            unwanted.retain(|it| {
                is_staged(it) || (it.relative.ends_with(".parquet") && is_unlisted(&it.relative))
            });
        } else if unwanted.iter().any(|it| it.relative == FILE_LIST_NAME)
            || !unwanted.iter().all(is_staged) && find_commit.await?.is_some()
        {
            unwanted.retain(is_staged);
        } else {
            let log: Vec<_> = self.entries(&parent.join(DELTA_LOG_FOLDER))?.try_collect().await?;
            unwanted
                .extend(log.into_iter().filter(|it| it.relative.starts_with(&format!("_{job}-"))));
        }
        let (lists, others): (Vec<_>, Vec<_>) =
            unwanted.into_iter().partition(|entry| entry.relative.starts_with(LISTS));
        for entries in [others, lists] {
            self.delete(entries.into_iter().map(|entry| entry.meta.location).collect()).await?;
        }
        Ok(())
    }
}

fn lists_of_run(run: u64) -> String {
    format!("{LISTS}{run:016x}-")
}

/// See [`lazyjoin_model::Intent::files_digest`].
pub(super) fn digest(files: &[DataFile]) -> u64 {
    files.iter().fold(0, |digest, file| xxh3_64_with_seed(file.path.as_bytes(), digest))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it is plain data")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Buckets;

    fn data_file(folder: &JobFolder, serial: u64) -> [DataFile; 1] {
        let (path, partition, columns) = (folder.data_path("", serial, 0), vec![], vec![]);
        [DataFile {
            path,
            rows: 1,
            bytes: 1,
            checksum: Checksum(0),
            etag: None,
            partition,
            columns,
        }]
    }

    #[tokio::test]
    async fn a_list_that_arrives_after_the_cleanup_does_not_cost_the_committed_files() {
        let root = tempfile::tempdir().unwrap();
        let (table, job) = (Url::local(root.path()).unwrap(), JobId(1));
        let bucket = Buckets::new(&[root.path().into()]).of(&table).unwrap();
        let folder = JobFolder::new(bucket.clone(), &table, job);
        let [winner, loser] = [1, 2].map(|serial| data_file(&folder, serial));
        let exists = |[file]: &[DataFile; 1]| root.path().join(&file.path).exists();
        for [file] in [&winner, &loser] {
            bucket.create(&folder.data_url(&file.path), vec![0]).await.unwrap();
        }
        let orphans = OrphanObjects {
            job,
            folder: table,
            published: Some(FileLists { run: 0, count: 1 }),
            files_digest: Some(digest(&winner)),
        };
        for list in [&winner, &loser] {
            folder.write_list(0, 0, list).await.unwrap();
            bucket.delete_orphans(&orphans, async { Ok(None) }).await.unwrap();
            assert!(exists(&winner) && !exists(&loser));
        }
    }

    /// Two clusters have each listed one file of a job, and the first cleans up. Returns whether the
    /// file of the second has stayed.
    async fn spares_the_other(has_committed: bool, file_list: bool, found: Option<Commit>) -> bool {
        let root = tempfile::tempdir().unwrap();
        let (table, job) = (Url::local(root.path()).unwrap(), JobId(1));
        let bucket = Buckets::new(&[root.path().into()]).of(&table).unwrap();
        let folder = JobFolder::new(bucket.clone(), &table, job);
        let [own, other] = [1, 2].map(|run| data_file(&folder, run));
        for (run, list @ [file]) in [(1, &own), (2, &other)] {
            bucket.create(&folder.data_url(&file.path), vec![0]).await.unwrap();
            folder.write_list(run, 0, list).await.unwrap();
        }
        if file_list {
            bucket.create(&folder.url.join(FILE_LIST_NAME), vec![0]).await.unwrap();
        }
        let published = has_committed.then_some(FileLists { run: 1, count: 1 });
        let orphans =
            OrphanObjects { job, folder: table, published, files_digest: Some(digest(&own)) };
        bucket.delete_orphans(&orphans, async { Ok(found) }).await.unwrap();
        root.path().join(&other[0].path).exists()
    }

    #[tokio::test]
    async fn the_files_that_a_restored_cluster_has_committed_outlast_the_cleanup_of_the_original() {
        let commit = Commit { version: 0, files: 1, rows: 1, bytes: 1 };
        assert!(spares_the_other(false, false, Some(commit)).await);
        assert!(spares_the_other(false, true, None).await);
        assert!(spares_the_other(true, false, None).await);
    }

    #[tokio::test]
    async fn the_files_that_a_restored_cluster_is_committing_outlast_the_cleanup_of_the_original() {
        let stays = spares_the_other(false, false, None).await;
        lazyjoin_testbed::known_issue("Two copies", "it is gone", || assert!(stays, "it is gone"));
    }
}
