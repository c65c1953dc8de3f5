//! The folder in which one job writes, whatever the table's format.
//!
//! ```text
//! lazyjoin-JOB/
//!     _committed                        left by a job that may have been restored from a backup
//!     day=2027-01-01/SERIAL-N.parquet   a piece that stands alone, or a file that was merged
//!     _staging/pack-SERIAL              a task's other pieces, one after another
//!     _staging/index-SERIAL             where each of the task's pieces is
//!     _staging/lists/RUN-N              the files that one task of the compaction has yielded
//!     _staging/flags/NAME               says that a commit or a deletion is under way
//!     lazyjoin-STAGE/                   the same again, for each stage of a refresh
//! _lazyjoin/lazyjoin-JOB/               a refresh's hidden files, which a vacuum skips
//! ```
//!
//! A table in an object store may ask for its files to be spread over prefixes. They are then in the 16
//! *shards* `0/lazyjoin-JOB/` to `f/lazyjoin-JOB/`. Stores raise their rates for each prefix, and these
//! prefixes outlast the job. A clean-up may not know the table's properties, so it always lists them.
//!
//! No reader sees any of it until a table names the files. A serial is never used twice, and a list is
//! written only if it is absent, so no object changes once another step may have read it.
//! Staged objects have no extension, because a bucket for Iceberg tables may refuse those that it does
//! not know.

use std::collections::HashSet;
use std::future::ready;
use std::num::NonZeroU64;
use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use lazyjoin_model::{
    Checksum, ColumnStats, Commit, DELTA_LOG_FOLDER, DataFile, FILE_LIST_NAME, Failure, FileLists,
    FileStats, HIDDEN_FILE_PREFIX, HIDDEN_FOLDER, Intent, JobId, OrphanObjects, PartitionTuple,
    StoreKind, TableFile, Url,
};
use lazyjoin_protocol::Fault;
use lazyjoin_rows::{Checksummer, PieceFormat};
use object_store::path::Path;
use object_store::{Error, GetOptions, ObjectMeta, ObjectStoreExt, PutMode, PutPayload};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::data_files::{DataFiles, decode, digest_with};
use super::files::has_other_file_list;
use super::refresh::RECORD_PREFIX;
use crate::bucket::{Entry, path};
use crate::fault::fault;
use crate::steps::{hold_fetched, step};
use crate::{Bucket, Result};

pub(super) const STAGING: &str = "_staging/";
pub(super) const LISTS: &str = "_staging/lists/";
/// For an index or a list. It is enough for thousands of files of a thousand columns.
pub(super) const OBJECT_BYTES_MAX: usize = 512 << 20;
/// Indexes and lists are small, so reading them is a matter of round trips.
pub(super) const READS_AT_ONCE: usize = 16;
/// So many lists are read at once if they are short. A long one is read as a stream when its turn comes.
const LISTS_AT_ONCE: usize = 64;
const SHORT_LIST_BYTES: u64 = 128 << 10;
/// Each holds one piece of a file in memory.
const READ_BACKS_AT_ONCE: usize = 4;
const SHARDS: u64 = 16;

#[derive(Clone)]
pub struct JobFolder {
    pub(crate) bucket: Bucket,
    pub(crate) url: Url,
    /// The output's folder, to which the paths of files are relative.
    pub(super) parent: Url,
}

type ListStream<'a> = BoxStream<'a, Result<DataFile>>;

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
    pub fn data_path(&self, folders: &str, serial: u64, number: usize, is_spread: bool) -> String {
        let name = format!("{serial:016x}-{number}.parquet");
        let shard = (is_spread && self.has_shards()).then(|| xxh3_64(name.as_bytes()) % SHARDS);
        format!("{}/{folders}{name}", self.own_path(shard))
    }

    fn has_shards(&self) -> bool {
        !matches!(self.url.store(), StoreKind::Hdfs | StoreKind::SharedFolder)
    }

    pub(super) fn own_path(&self, shard: Option<u64>) -> String {
        let own = self.url.relative_to(&self.parent).expect("it was made inside that");
        shard.map_or_else(|| own.into(), |shard| format!("{shard:x}/{own}"))
    }

    pub(super) fn hidden_url(&self) -> Url {
        self.parent.hidden_folder().join(&self.own_path(None))
    }

    /// Whether a refresh or one of its stages has written this file.
    pub(super) fn is_own(&self, url: &Url) -> bool {
        url.relative_to(&self.url).or(url.relative_to(&self.hidden_url())).is_some()
    }

    /// All that the job has stored, in its folder, its shards and its hidden folder. Names are relative to those.
    pub(super) async fn entries(&self) -> Result<Vec<Entry>> {
        self.list(self.has_shards(), true).await
    }

    pub(super) async fn list(&self, with_shards: bool, with_hidden: bool) -> Result<Vec<Entry>> {
        self.list_as(with_shards, with_hidden, |entry| entry).await
    }

    async fn list_as<T>(
        &self,
        with_shards: bool,
        with_hidden: bool,
        keep: fn(Entry) -> T,
    ) -> Result<Vec<T>> {
        let list = |url| async move {
            self.bucket.entries(&url)?.map_ok(keep).try_collect::<Vec<_>>().await
        };
        let mut stored = list(self.url.clone()).await?;
        let shards = (0..SHARDS).filter(|_| with_shards);
        let shards = shards.map(|shard| self.parent.join(&self.own_path(Some(shard))));
        let others = shards.chain(with_hidden.then(|| self.hidden_url())).map(list);
        stored.extend(try_join_all(others).await?.into_iter().flatten());
        Ok(stored)
    }

    pub fn data_url(&self, path: &str) -> Url {
        self.parent.join(path)
    }

    pub fn pack_url(&self, serial: u64) -> Url {
        self.staged(&format!("pack-{serial:016x}"))
    }

    /// Returns the bytes that it has written.
    pub async fn write_index(&self, serial: u64, index: &[IndexEntry]) -> Result<Vec<u8>> {
        let bytes = encode(&index);
        self.bucket.put_once(&self.index_url(serial), bytes.clone()).await.map(|_| bytes)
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
    pub async fn write_list(&self, run: u64, number: u32, files: DataFiles) -> Result<()> {
        let body = PutPayload::from_iter(files.into_body().await?);
        self.create_once(&self.list_url(run, number), body).await
    }

    pub fn new_list(&self) -> DataFiles {
        DataFiles::new(&self.bucket)
    }

    /// Afterwards the list exists, with these bytes or with those of a quicker worker.
    pub(super) async fn create_once(&self, list: &Url, bytes: impl Into<PutPayload>) -> Result<()> {
        // A store may also refuse a write that meets another, which may yet fail.
        match self.bucket.create(list, bytes).await? || self.bucket.exists(list).await? {
            true => Ok(()),
            false => {
                Err(Fault::StorageUnavailable("another write of the list is under way".into()))
            }
        }
    }

    /// Writes a file that is published and has no rows. If it exists, it is read back before the commit.
    pub(super) async fn create_file(&self, url: &Url, bytes: Vec<u8>) -> Result<DataFile> {
        let (mut sums, place) = (Checksummer::new(), path(url)?);
        sums.update(&bytes);
        let etag =
            match self.bucket.store.put_opts(&place, bytes.into(), PutMode::Create.into()).await {
                Err(Error::AlreadyExists { .. }) => None,
                outcome => outcome.inspect(|_| step()).map_err(fault)?.e_tag,
            };
        let sums = sums.finish();
        Ok(self.plain_file(url, sums.bytes(), sums.checksum(), etag))
    }

    pub(super) fn plain_file(
        &self,
        url: &Url,
        bytes: u64,
        checksum: Checksum,
        etag: Option<String>,
    ) -> DataFile {
        let path = url.relative_to(&self.parent).expect("it is the job's").to_owned();
        DataFile {
            path,
            rows: 0,
            bytes,
            checksum,
            etag,
            partition: Vec::new(),
            columns: Vec::new(),
        }
    }

    pub async fn delete(&self, urls: &[Url]) -> Result<()> {
        self.bucket.delete(urls.iter().map(path).collect::<Result<_>>()?).await
    }

    /// The files that the lists name. It fails unless the store has every one of them, unchanged.
    pub(super) async fn stored_files(&self, lists: FileLists) -> Result<DataFiles> {
        self.check_stored(self.read_lists(lists).await?).await
    }

    /// The same for a commit. No clean-up deletes the files from then on, until the intent is decided.
    pub(super) async fn claimed_files(
        &self,
        lists: FileLists,
        intent: &Intent,
    ) -> Result<DataFiles> {
        let files = self.read_lists(lists).await?;
        // The lists may have been deleted and written again.
        if files.digest() != intent.files_digest {
            return Err(Failure::ObjectLost(self.staged("lists")).into());
        }
        self.claim(intent).await?;
        self.check_stored(files).await
    }

    async fn check_stored(&self, files: DataFiles) -> Result<DataFiles> {
        let mut stored = self.find(&files).await?;
        stored.sort_unstable();
        let check = |mut file: DataFile| {
            let url = self.data_url(&file.path);
            let listed = path(&url).map(|it| version(&it, file.bytes, file.etag.as_ref()));
            let is_same = listed.map(|it| it.is_some() && stored.binary_search(&it).is_ok());
            // Another ETag alone proves nothing, since a repeated upload may have landed late.
            async move { if is_same? { Ok(()) } else { self.read_one_back(&mut file).await } }
        };
        files
            .stream()
            .map_ok(check)
            .try_buffer_unordered(READ_BACKS_AT_ONCE)
            .try_collect::<()>()
            .await?;
        Ok(files)
    }

    /// The [`version`]s of those of `files` that the store has, perhaps among others.
    async fn find(&self, files: &DataFiles) -> Result<Vec<Option<NonZeroU64>>> {
        fn version_of(meta: ObjectMeta) -> Option<NonZeroU64> {
            version(&meta.location, meta.size, meta.e_tag.as_ref())
        }
        if self.bucket.is_managed() {
            let find = |file: DataFile| async move {
                Ok(self.bucket.meta(&self.data_url(&file.path)).await?.and_then(version_of))
            };
            return files
                .stream()
                .map_ok(find)
                .try_buffer_unordered(LISTS_AT_ONCE)
                .try_collect()
                .await;
        }
        // The commit waits for each listing.
        let (own, mut is_spread, mut has_hidden) = (self.own_path(None), false, false);
        let note_place = |DataFile { path, .. }| {
            has_hidden |= path.starts_with(HIDDEN_FOLDER);
            is_spread |= !path.starts_with(HIDDEN_FOLDER) && !path.starts_with(&own);
            ready(Ok(()))
        };
        files.stream().try_for_each(note_place).await?;
        self.list_as(is_spread, has_hidden, |entry| version_of(entry.meta)).await
    }

    /// A file is synced with its own folder. That folder may have been made by a write which failed, or
    /// whose worker died, before it had synced the one above.
    pub(super) async fn sync_folders_of(&self, files: &DataFiles) -> Result<()> {
        let (mut files, mut synced) = (files.stream(), HashSet::new());
        while let Some(file) = files.try_next().await? {
            let folder = file.path.rsplitn(3, '/').nth(2);
            let url = folder.map_or_else(|| self.parent.clone(), |it| self.parent.join(it));
            if synced.insert(xxh3_128(url.as_str().as_bytes())) {
                self.bucket.sync_folder(&url).await?;
            }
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

    /// The files of each of a stage's lists, with their rows and bytes.
    pub async fn gather(&self, lists: FileLists) -> Result<Vec<Vec<TableFile>>> {
        let describe = |DataFile { path, rows, bytes, .. }| {
            TableFile::immutable(
                self.data_url(&path),
                FileStats { rows, bytes, ..FileStats::default() },
            )
        };
        let gather = |files: ListStream<'static>| files.map_ok(describe).try_collect();
        self.open_lists(self.list_urls(lists)).and_then(gather).try_collect().await
    }

    async fn read_lists(&self, lists: FileLists) -> Result<DataFiles> {
        let (mut listed, mut files) = (self.listed(self.list_urls(lists)), self.new_list());
        while let Some(file) = listed.try_next().await? {
            files.push(&file).await?;
        }
        Ok(files)
    }

    /// The files of these lists, in order.
    pub(super) fn listed(&self, lists: Vec<Url>) -> ListStream<'_> {
        self.open_lists(lists).try_flatten().boxed()
    }

    fn open_lists(&self, lists: Vec<Url>) -> BoxStream<'_, Result<ListStream<'static>>> {
        let read_short = move |url: Url| async move {
            let found = self.get_list(&url).await?;
            let bytes = found.meta.size;
            hold_fetched(bytes.min(SHORT_LIST_BYTES))?;
            match bytes <= SHORT_LIST_BYTES {
                true => Ok((url, Some(found.bytes().await.inspect(|_| step()).map_err(fault)?))),
                false => Ok((url, None)),
            }
        };
        let open = move |(url, short): (Url, Option<Bytes>)| async move {
            let pieces = match short {
                Some(bytes) => stream::iter([Ok(bytes)]).boxed(),
                None => self
                    .get_list(&url)
                    .await?
                    .into_stream()
                    .inspect_ok(|_| step())
                    .map_err(fault)
                    .boxed(),
            };
            Ok(decode(pieces, Failure::ObjectLost(url).into()).boxed())
        };
        stream::iter(lists).map(read_short).buffered(LISTS_AT_ONCE).and_then(open).boxed()
    }

    async fn get_list(&self, url: &Url) -> Result<object_store::GetResult> {
        match self.bucket.store.get(&path(url)?).await {
            Err(Error::NotFound { .. }) => Err(Failure::ObjectLost(url.clone()).into()),
            found => found.map_err(fault),
        }
    }

    fn list_urls(&self, lists: FileLists) -> Vec<Url> {
        (0..lists.count).map(|number| self.list_url(lists.run, number)).collect()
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
    /// the same job and folder, and may commit at any time. So the files of a failed job go only
    /// [with notice](super::flags), and after `find_commit` has asked the table.
    pub async fn delete_orphans(
        &self,
        orphans: &OrphanObjects,
        find_commit: impl Future<Output = Result<Option<Commit>>>,
    ) -> Result<()> {
        let &OrphanObjects { job, folder: ref parent, published, files_digest, .. } = orphans;
        if self.is_managed() {
            return Ok(());
        }
        let folder = JobFolder::new(self.clone(), parent, job);
        // The listing has all that is left of the files of these notices.
        let flags = folder.flags().await?;
        let stored = folder.entries().await?;
        let (staged, mut files): (Vec<_>, Vec<_>) =
            stored.into_iter().partition(|it| is_staged(&it.relative));
        let (mut lists, mut unwanted): (Vec<_>, Vec<_>) =
            staged.into_iter().partition(|it| it.relative.starts_with(LISTS));
        let has_listed = files.iter().any(|it| it.relative == FILE_LIST_NAME);
        let has_committed = async {
            Ok::<_, Fault>(
                has_listed
                    || folder.has_mark().await?
                    || self.exists(&folder.url.join(FILE_LIST_NAME)).await?
                    || find_commit.await?.is_some(),
            )
        };
        if let Some(own) = published {
            // The commit that this cluster took for its own may be of another's lists.
            let is_own = |it: &Entry| it.relative.starts_with(&lists_of_run(own.run));
            if let Some(digest) = files_digest.filter(|_| lists.iter().all(is_own))
                && let Some(kept) = folder.published_files(own, digest).await?
            {
                files.retain(|Entry { relative, meta }| {
                    is_publishable(relative) && !kept.contains(&hash_of(&meta.location))
                });
                unwanted.append(&mut files);
            }
            // Only a job that has committed, and whose past is known, has both lists and a digest.
            if files_digest.is_some() {
                if orphans.is_committed {
                    self.delete(folder.noted_obsolete(&unwanted).await?).await?;
                }
                self.delete(flags.all()).await?;
            } else if !flags.is_empty() && has_committed.await? {
                folder.replace_with_mark(flags).await?;
            } else if !flags.claims.is_empty() {
                // They show another cluster that commits the job that there may be two commits.
                lists.clear();
            }
        } else {
            let (mut is_committed, mut is_claimed) = (false, !flags.claims.is_empty());
            if !files.is_empty() {
                let (is_committed, is_claimed) = (&mut is_committed, &mut is_claimed);
                let choose = |sees_claim| async move {
                    (*is_claimed, *is_committed) = (sees_claim, has_committed.await?);
                    Ok(if sees_claim || *is_committed { Vec::new() } else { locations(files) })
                };
                folder.delete_with_notice(&unwanted, choose).await?;
            }
            if is_committed {
                folder.replace_with_mark(flags).await?;
            } else if is_claimed {
                // The other cluster needs its lists, and will clean up.
                lists.clear();
            } else {
                self.delete(flags.notices).await?;
                // The versions sort before that name.
                let log = self.entries_after(&parent.join(DELTA_LOG_FOLDER), Some("_".into()))?;
                let log: Vec<_> = log.try_collect().await?;
                let probes = format!("_{job}-");
                unwanted.extend(log.into_iter().filter(|it| it.relative.starts_with(&probes)));
                unwanted.append(&mut lists);
            }
        }
        self.delete(locations(unwanted)).await?;
        folder.delete_lists(lists).await
    }
}

impl JobFolder {
    /// The hashes of the files of a job that has committed, unless it may have committed others than these lists name.
    async fn published_files(&self, lists: FileLists, sum: u64) -> Result<Option<HashSet<u64>>> {
        // The lists go last, so if one is missing, no unpublished data file is left to find. A
        // worker that lost a race may write its own list in the gap, which names other files.
        let (mut listed, mut digest, mut files) =
            (self.listed(self.list_urls(lists)), 0, HashSet::new());
        while let Some(file) = listed.next().await {
            let file = match file {
                Err(Fault::FailsJob(_)) => return Ok(None),
                file => file?,
            };
            digest = digest_with(digest, &file.path);
            files.insert(hash_of(&path(&self.data_url(&file.path))?));
        }
        // A job with a layout takes any list of files for its own, and another cluster's may be there.
        let is_published =
            digest == sum && !has_other_file_list(self, sum).await? && !self.has_mark().await?;
        Ok(is_published.then_some(files))
    }

    /// The lists of several merges stay. If one cluster's went first, the other would take its own for
    /// the only ones, and delete the files that they do not name.
    pub(super) async fn delete_lists(&self, lists: Vec<Entry>) -> Result<()> {
        let run = |it: &Entry| it.relative.split('-').next().map(str::to_owned);
        match HashSet::<_>::from_iter(lists.iter().map(run)).len() {
            1 => self.bucket.delete(locations(lists)).await,
            _ => Ok(()),
        }
    }
}

/// The folders of a refresh's stages have staged files too.
pub(super) fn is_staged(relative: &str) -> bool {
    relative.starts_with(STAGING) || relative.contains(&format!("/{STAGING}"))
}

/// Whether it is of a kind that a job's lists name if they publish it.
fn is_publishable(relative: &str) -> bool {
    let name = relative.rsplit('/').next().unwrap_or(relative);
    [".parquet", ".bin", ".puffin"].iter().any(|it| name.ends_with(it))
        || [HIDDEN_FILE_PREFIX, RECORD_PREFIX].iter().any(|it| name.starts_with(it))
}

pub(super) fn locations(entries: Vec<Entry>) -> Vec<Path> {
    entries.into_iter().map(|it| it.meta.location).collect()
}

fn lists_of_run(run: u64) -> String {
    format!("{LISTS}{run:016x}-")
}

fn hash_of(location: &Path) -> u64 {
    xxh3_64(location.as_ref().as_bytes())
}

/// Stands for one version of an object, if it has an ETag. A store may quote that in one kind of answer and not in another.
fn version(location: &Path, bytes: u64, etag: Option<&String>) -> Option<NonZeroU64> {
    NonZeroU64::new(xxh3_64(&encode(&(location.as_ref(), bytes, etag?.trim_matches('"')))))
}

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it is plain data")
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::pin::{Pin, pin};
    use std::sync::Arc;
    use std::time::Duration;

    use futures::FutureExt;
    use futures::future::FusedFuture;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::Buckets;

    fn digest(files: &[DataFile]) -> u64 {
        files.iter().fold(0, |digest, file| digest_with(digest, &file.path))
    }

    async fn write_list(folder: &JobFolder, run: u64, [file]: &[DataFile; 1]) {
        let mut files = folder.new_list();
        files.push(file).await.unwrap();
        folder.write_list(run, 0, files).await.unwrap();
    }

    fn data_file(folder: &JobFolder, serial: u64) -> [DataFile; 1] {
        let (path, partition, columns) = (folder.data_path("", serial, 0, false), vec![], vec![]);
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
            is_committed: true,
        };
        for list in [&winner, &loser] {
            write_list(&folder, 0, list).await;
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
            write_list(&folder, run, list).await;
        }
        if file_list {
            bucket.create(&folder.url.join(FILE_LIST_NAME), vec![0]).await.unwrap();
        }
        let published = has_committed.then_some(FileLists { run: 1, count: 1 });
        let orphans = OrphanObjects {
            job,
            folder: table,
            published,
            files_digest: Some(digest(&own)),
            is_committed: has_committed,
        };
        bucket.delete_orphans(&orphans, async { Ok(found) }).await.unwrap();
        root.path().join(&other[0].path).exists()
    }

    #[tokio::test]
    async fn the_files_that_a_restored_cluster_has_committed_outlast_the_cleanup_of_the_original() {
        let commit = Commit { version: 0, files: 1, rows: 1, bytes: 1, ..Commit::default() };
        assert!(spares_the_other(false, false, Some(commit)).await);
        assert!(spares_the_other(false, true, None).await);
        assert!(spares_the_other(true, false, None).await);
    }

    /// Two clusters that have one job. Each request to their store takes a second of a simulated clock.
    struct Twins {
        folder: JobFolder,
        has_commit: Cell<bool>,
    }

    impl Twins {
        /// The cluster that merges as `run` lists the file of that number.
        async fn new(runs: &[u64]) -> Twins {
            let (table, second) = (Url::parse("file:///lake").unwrap(), Duration::from_secs(1));
            let config = ThrottleConfig {
                wait_delete_per_call: second,
                wait_get_per_call: second,
                wait_list_per_call: second,
                wait_put_per_call: second,
                ..ThrottleConfig::default()
            };
            let mut bucket = Buckets::new(&[]).of(&table).unwrap();
            bucket.store = Arc::new(ThrottledStore::new(InMemory::new(), config));
            let folder = JobFolder::new(bucket, &table, JobId(1));
            let twins = Twins { folder, has_commit: Cell::new(false) };
            for &run in runs {
                twins.upload(run).await;
                twins.list(run).await;
            }
            twins
        }

        fn files(&self, run: u64) -> [DataFile; 1] {
            let mut sums = Checksummer::new();
            sums.update(&[0]);
            let checksum = sums.finish().checksum();
            data_file(&self.folder, run).map(|it| DataFile { checksum, ..it })
        }

        fn url(&self, run: u64) -> Url {
            self.folder.data_url(&self.files(run)[0].path)
        }

        async fn upload(&self, run: u64) {
            self.folder.bucket.put(&self.url(run), vec![0]).await.unwrap();
        }

        async fn list(&self, run: u64) {
            write_list(&self.folder, run, &self.files(run)).await;
        }

        async fn commit(&self, run: u64) {
            let intent = Intent { files_digest: digest(&self.files(run)), ..Intent::default() };
            if self.folder.claimed_files(FileLists { run, count: 1 }, &intent).await.is_ok() {
                sleep(Duration::from_secs(1)).await;
                self.has_commit.set(true);
            }
        }

        async fn clean_up(&self, run: Option<u64>, files_digest: Option<u64>) {
            let published = run.map(|run| FileLists { run, count: 1 });
            let folder = self.folder.parent.clone();
            let orphans = OrphanObjects {
                job: JobId(1),
                folder,
                published,
                files_digest,
                is_committed: files_digest.is_some(),
            };
            let find_commit = async {
                sleep(Duration::from_secs(1)).await;
                Ok(self.has_commit.get().then(Commit::default))
            };
            self.folder.bucket.delete_orphans(&orphans, find_commit).await.unwrap();
        }

        async fn has_file(&self, run: u64) -> bool {
            self.folder.bucket.exists(&self.url(run)).await.unwrap()
        }

        async fn names(&self) -> Vec<String> {
            let all = self.folder.bucket.store.list(None);
            all.map(|it| it.unwrap().location.filename().unwrap().to_owned()).collect().await
        }
    }

    /// Lets the work make so many requests, and pauses it before the next takes effect.
    async fn advance(work: &mut (impl Future + Unpin), requests: u64) -> bool {
        timeout(Duration::from_millis(requests * 1000 + 500), work).await.is_ok()
    }

    /// The original is paused at each of its requests, the copy at each of its own, and either wakes first.
    /// A second clean-up, as by another worker, may run meanwhile.
    #[tokio::test(start_paused = true)]
    async fn the_files_that_a_restored_cluster_is_committing_outlast_the_cleanup_of_the_original() {
        const REQUESTS: u64 = 20;
        let mut outcomes = HashSet::new();
        for order in 0..REQUESTS * REQUESTS * 8 {
            let (first, second) = (order / 8 / REQUESTS, order / 8 % REQUESTS);
            let [copy_begins, has_rival, copy_ends] = [1, 2, 4].map(|bit| order & bit > 0);
            let twins = Twins::new(&[]).await;
            twins.upload(2).await;
            let mut original = pin!(twins.clean_up(None, None).fuse());
            let copy = async {
                twins.list(2).await;
                twins.commit(2).await;
                twins.clean_up(Some(0), None).await;
            };
            let mut copy = pin!(copy.fuse());
            let (mut one, mut other): (Pin<&mut dyn FusedFuture<Output = ()>>, _) =
                (original.as_mut(), copy.as_mut() as Pin<&mut dyn FusedFuture<Output = ()>>);
            if copy_begins {
                std::mem::swap(&mut one, &mut other);
            }
            advance(&mut one, first).await;
            advance(&mut other, second).await;
            if has_rival {
                twins.clean_up(None, None).await;
            }
            for mut work in if copy_ends == copy_begins { [one, other] } else { [other, one] } {
                assert!(work.is_terminated() || advance(&mut work, REQUESTS).await);
            }
            let outcome = (twins.has_commit.get(), twins.has_file(2).await);
            assert_ne!(outcome, (true, false), "a committed file is gone, in order {order}");
            outcomes.insert(outcome);
        }
        assert!(outcomes.contains(&(true, true)) && outcomes.contains(&(false, false)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_failed_job_leaves_nothing_wherever_its_first_cleanup_dies() {
        for requests in 0..20 {
            let twins = Twins::new(&[1, 2]).await;
            advance(&mut Box::pin(twins.clean_up(None, None)), requests).await;
            twins.clean_up(None, None).await;
            assert_eq!(twins.names().await, [""; 0], "after {requests} requests");
        }
    }

    /// The claim has reached the store after the job had lost its race, and had deleted it.
    #[tokio::test(start_paused = true)]
    async fn a_late_claim_of_a_failed_job_keeps_none_of_its_files() {
        let twins = Twins::new(&[1]).await;
        twins.folder.write_index(1, &[]).await.unwrap();
        twins.folder.claim(&Intent::default()).await.unwrap();
        twins.clean_up(None, None).await;
        assert!(!twins.names().await.iter().any(|it| it.starts_with("index-")));
        let stays = twins.has_file(1).await;
        lazyjoin_asserts::known_issue("F8", "it stays", || assert!(!stays, "it stays"));
    }

    #[tokio::test(start_paused = true)]
    async fn a_restored_clusters_files_stay_when_the_table_no_longer_shows_its_commit() {
        for has_cleaned_up in [false, true] {
            let twins = Twins::new(&[2]).await;
            twins.commit(2).await;
            if has_cleaned_up {
                twins.clean_up(Some(0), None).await;
                assert_eq!(twins.names().await, ["0000000000000002-0.parquet", "_committed"]);
            }
            assert!(twins.has_commit.replace(false));
            twins.clean_up(None, None).await;
            assert!(twins.has_file(2).await);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_job_whose_past_is_known_leaves_only_its_files() {
        let twins = Twins::new(&[1]).await;
        twins.upload(2).await;
        twins.commit(1).await;
        twins.clean_up(Some(1), Some(digest(&twins.files(1)))).await;
        assert_eq!(twins.names().await, ["0000000000000001-0.parquet"]);
    }

    /// The original takes the copy's commit for its own.
    #[tokio::test(start_paused = true)]
    async fn a_cleanup_that_dies_among_the_lists_does_not_hide_the_other_clusters_merge() {
        for requests in 0..20 {
            let twins = Twins::new(&[1, 2]).await;
            twins.commit(1).await;
            advance(&mut Box::pin(twins.clean_up(Some(0), None)), requests).await;
            twins.clean_up(Some(2), Some(digest(&twins.files(2)))).await;
            assert!(twins.has_file(1).await, "after {requests} requests");
        }
    }

    /// The copy's commit is no longer shown, as when a caller has deleted its list, so both commit.
    #[tokio::test(start_paused = true)]
    async fn a_second_commit_of_a_job_does_not_cost_the_files_of_a_restored_clusters_first() {
        for is_seen_by_the_copy in [false, true] {
            let twins = Twins::new(&[2]).await;
            twins.commit(2).await;
            twins.has_commit.set(is_seen_by_the_copy);
            twins.clean_up(Some(0), None).await;
            twins.upload(1).await;
            twins.list(1).await;
            twins.commit(1).await;
            twins.clean_up(Some(1), Some(digest(&twins.files(1)))).await;
            assert!(twins.has_file(1).await && twins.has_file(2).await);
        }
    }

    /// The copy has published and cleaned up before the original writes its list.
    #[tokio::test(start_paused = true)]
    async fn a_job_with_a_layout_deletes_no_file_of_another_clusters_list() {
        for listed in [1, 2] {
            let twins = Twins::new(&[1]).await;
            twins.upload(2).await;
            let line = serde_json::json!({ "path": twins.files(listed)[0].path });
            let list = twins.folder.url.join(FILE_LIST_NAME);
            twins.folder.bucket.put(&list, format!("{line}\n").into()).await.unwrap();
            twins.clean_up(Some(1), Some(digest(&twins.files(1)))).await;
            assert_eq!(twins.has_file(2).await, listed == 2);
        }
    }

    #[test]
    fn what_a_job_keeps_in_its_folder_keeps_its_shape() {
        use lazyjoin_shapes::digest;
        // The name of an intent's claim is a hash of its bytes.
        let digests =
            [digest::<IndexEntry>(), digest::<DataFile>(), digest::<lazyjoin_model::Intent>()];
        assert_eq!(
            digests,
            [87023520, 2147004850, 2751468777],
            "unless only a name has changed, a job that was running at an upgrade would misread these"
        );
    }
}
