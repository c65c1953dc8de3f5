//! What a refreshed table keeps beside its rows, and how the next refresh finds it.
//!
//! ```text
//! _lazyjoin/lazyjoin-JOB/record-HASH                    what that job's commit made of the table
//! _lazyjoin/lazyjoin-JOB/lazyjoin-STAGE/hidden-SERIAL   a part of the index, or a strike's vectors
//! ```
//!
//! A commit names its job in the table's own metadata. That job's record counts only if the table's live
//! files and deletes are exactly those that it lists. One comparison thus catches another writer, a
//! compaction and a restore, and needs no history.

use std::collections::{BTreeMap, HashMap, HashSet};

use chrono::TimeDelta;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{
    Deletes, FileStats, JobId, Layout, Location, Origin, Output, OutputFormat, Reason, Record,
    ResultFile, Table, TableFile, Url,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{Base, ListedObject, TableWrite};
use lazyjoin_protocol::snapshot::{Snapshot, SnapshotFile};
use object_store::ObjectMeta;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::job_folder::{OBJECT_BYTES_MAX, READS_AT_ONCE};
use crate::{Bucket, Buckets, Found, Result, blocking, list_delta, list_iceberg};

pub(super) const RECORD_PREFIX: &str = "record-";
/// A hidden file that is this much older than the newest is taken to be of no running job. A vacuum assumes
/// the same of data files by default.
const ABANDONED_AFTER: TimeDelta = TimeDelta::days(7);

/// What an adapter has found of an existing table's fitness for a refresh.
pub(crate) struct Standing {
    pub origin: Origin,
    /// The last job of lazyjoin that replaced the table's rows, if that was a refresh.
    pub last_refresh: Option<JobId>,
    /// Whether rows can be deleted from a file without rewriting it.
    pub takes_deletes: bool,
}

/// It is JSON in zstd, and need not outlive its release: one that cannot be parsed costs a full join.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredRecord {
    pub record: Record,
    pub layout: Layout,
    pub index: Vec<TableFile>,
}

/// The hidden files that all refreshes have left in one table.
pub(super) struct HiddenFiles<'a> {
    bucket: &'a Bucket,
    folder: Url,
    stored: HashMap<Url, ObjectMeta>,
}

impl StoredRecord {
    /// Returns its name, which has the checksum of its bytes, and those.
    pub fn encode(&self) -> (String, Vec<u8>) {
        let json = serde_json::to_vec(self).expect("its keys are strings");
        let bytes = zstd::encode_all(&json[..], 0).expect("writing to memory does not fail");
        (record_name(&bytes), bytes)
    }

    /// `table` has the files that are live now.
    fn check(self, output: &Output, table: &Table, hidden: &HiddenFiles, is_whole: bool) -> Base {
        let Self { record, mut layout, index } = self;
        // Each commit moves on an identity column's next number, and the rows that stay keep theirs.
        for (then, now) in layout.rules.identities.iter_mut().zip(&output.layout.rules.identities) {
            then.first = now.first;
        }
        if layout != output.layout || !has_same_files(&record, table) {
            return Err(Reason::ResultChanged);
        }
        let is_there = |file: &TableFile| {
            let stored = file.location.url().and_then(|it| hidden.stored.get(it));
            stored.is_some_and(|it| it.size == file.stats.bytes)
        };
        if !is_whole || !index.iter().all(is_there) {
            return Err(Reason::Damaged);
        }
        let vectors = record.result_files().filter_map(|it| it.vector.as_ref());
        let sizes =
            BTreeMap::from_iter(vectors.filter_map(|it| Some((it.file.url()?, it.file_bytes))));
        let delete_files = sizes.into_iter().map(|(url, bytes)| {
            TableFile::immutable(url.clone(), FileStats { bytes, ..FileStats::default() })
        });
        let mut hidden = Vec::from_iter(delete_files.chain(index));
        hidden.sort_by(|a, b| a.location.cmp(&b.location));
        Ok((record, Table { hidden, ..table.clone() }))
    }
}

impl Buckets {
    /// The state on which a refresh can build, or why it must join in full.
    pub(super) async fn base(
        &self,
        write: &TableWrite,
        output: &Output,
        standing: Option<Standing>,
    ) -> Result<Base> {
        let (origin, job) = match standing {
            None => return Ok(Err(Reason::NoTable)),
            Some(Standing { takes_deletes: false, .. }) => return Ok(Err(Reason::NoVectors)),
            Some(Standing { last_refresh: None, .. }) => return Ok(Err(Reason::NoRecord)),
            Some(Standing { origin, last_refresh: Some(job), .. }) => (origin, job),
        };
        let bucket = self.of(&output.folder)?;
        let reading = async {
            let hidden = HiddenFiles::list(&bucket, &output.folder).await?;
            let mut records = Vec::new();
            for stored in hidden.records(hidden.files_of(job)).await? {
                let is_whole = match &stored {
                    Ok(it) => has_all_files(&bucket, &output.folder, &it.record).await?,
                    Err(_) => false,
                };
                records.push((stored, is_whole));
            }
            Ok((records, hidden))
        };
        let ((records, hidden), table) = try_join(reading, self.live_files(write, origin)).await?;
        let Some(table) = table else { return Ok(Err(Reason::ResultChanged)) };
        let checked =
            records.into_iter().map(|(it, is_whole)| it?.check(output, &table, &hidden, is_whole));
        Ok(checked.min_by_key(Base::is_err).unwrap_or(Err(Reason::Damaged)))
    }

    /// Returns `None` if a checkpoint has dropped some file's statistics, without which Delta allows it no vector.
    async fn live_files(&self, write: &TableWrite, origin: Origin) -> Result<Option<Table>> {
        let ((mut found, mut listed), name) = (Found::channel(), &write.table);
        let listing = async move {
            match write.format {
                OutputFormat::Iceberg => {
                    list_iceberg(self, name, None, Some(origin), &mut found).await
                }
                _ => list_delta(self, &self.of(name)?, name, None, Some(origin), &mut found).await,
            }
        };
        let collecting = async {
            let mut files = Vec::new();
            while let Some((object, Some(stated))) = listed.recv().await {
                files.push((object, stated));
            }
            Ok(files)
        };
        let (listing, files) = try_join(listing, collecting).await?;
        let gone = || Fault::StorageUnavailable("the table was dropped while it was read".into());
        let Snapshot { schema, delete_files, .. } =
            listing.and_then(|it| it.snapshot).ok_or_else(gone)?;
        let estimate = lazyjoin_rows::stats_estimator(&schema);
        let file = |(ListedObject { object, bytes }, stated)| {
            let SnapshotFile { rows, partition_values, deletes, .. } = stated;
            let stats = estimate(bytes, rows?);
            let rows = stats.rows.saturating_sub(deletes.iter().map(Deletes::rows).sum());
            // A file of no rows is never scanned.
            let stats = FileStats { rows: rows.max(1), ..stats };
            let location = Location::Object(Box::new(object));
            Some(TableFile { location, stats, partition_values, deletes, holders: Vec::new() })
        };
        let Some(files) = files.into_iter().map(file).collect() else { return Ok(None) };
        let mut table = Table::new(write.job, schema, files);
        table.files.sort_by(|a, b| a.location.cmp(&b.location));
        Ok(Some(Table { delete_files, origin: Some(origin), ..table }))
    }
}

impl<'a> HiddenFiles<'a> {
    pub async fn list(bucket: &'a Bucket, output_folder: &Url) -> Result<HiddenFiles<'a>> {
        let folder = output_folder.hidden_folder();
        let entries = bucket.entries(&folder)?;
        let stored = entries.map_ok(|it| (folder.join(&it.relative), it.meta));
        Ok(HiddenFiles { bucket, stored: stored.try_collect().await?, folder })
    }

    /// A job has several records only if a copy of its cluster, restored from a backup, has run it too.
    fn files_of(&self, job: JobId) -> Vec<&Url> {
        let folder = self.folder.folder_of(job);
        self.stored.keys().filter(|it| it.relative_to(&folder).is_some()).collect()
    }

    /// Reads those of these files that are records.
    async fn records(
        &self,
        files: Vec<&Url>,
    ) -> Result<Vec<std::result::Result<StoredRecord, Reason>>> {
        let mut records = Vec::new();
        for url in files {
            let name = url.as_str().rsplit('/').next().filter(|it| it.starts_with(RECORD_PREFIX));
            let Some(name) = name.map(str::to_owned) else { continue };
            let bytes = self.bucket.get(url, OBJECT_BYTES_MAX).await?.unwrap_or_default();
            let parse = move || {
                let intact = Some(&bytes[..]).filter(|it| record_name(it) == name);
                let json =
                    intact.and_then(|it| zstd::decode_all(it).ok()).ok_or(Reason::Damaged)?;
                serde_json::from_slice(&json).map_err(|_| Reason::OtherRelease)
            };
            records.push(blocking(move || Ok(parse())).await?);
        }
        Ok(records)
    }

    /// What the record of `job` needs, and `successor` does not. If it cannot be read, that may be any file. It
    /// may also have been copied from another table, so only files of this one's hidden folder count.
    ///
    /// No vacuum looks here, so it adds what was abandoned by jobs that were killed or could not clean up. Of
    /// that it spares what a recent record needs, since Iceberg tables can share a folder.
    pub async fn obsolete(&self, job: JobId, successor: Option<&Record>) -> Result<Vec<Url>> {
        let index = |record: &Record| {
            Vec::from_iter(record.index.iter().filter_map(Location::url).cloned())
        };
        let replaced = self.records(self.files_of(job)).await?;
        let mut files = HashSet::<_>::from_iter(self.stored.keys().cloned());
        if replaced.iter().any(|it| it.is_ok()) {
            let newest = self.stored.values().map(|it| it.last_modified).max().unwrap_or_default();
            files.retain(|it| newest - self.stored[it].last_modified > ABANDONED_AFTER);
            files.extend(self.files_of(job).into_iter().cloned());
            let others = self.stored.keys().filter(|it| !files.contains(it)).collect();
            for other in self.records(others).await?.iter().flatten() {
                index(&other.record).iter().for_each(|it| _ = files.remove(it));
            }
            files.extend(replaced.iter().flatten().flat_map(|it| index(&it.record)));
        }
        let needed = HashSet::<_>::from_iter(successor.into_iter().flat_map(index));
        Ok(files
            .into_iter()
            .filter(|it| self.stored.contains_key(it) && !needed.contains(it))
            .collect())
    }
}

/// Whether the store still has the record's data files and deletes. A rule that expires old objects may have
/// taken some, and a refresh that strikes nothing would keep them unread.
///
/// Only their jobs' folders are listed, since the table's may hold any amount of history.
async fn has_all_files(bucket: &Bucket, folder: &Url, record: &Record) -> Result<bool> {
    let vectors = record.result_files().filter_map(|it| Some(&it.vector.as_ref()?.file));
    let files = record.result_files().map(|it| &it.file).chain(vectors);
    let mut unseen = HashSet::<_>::from_iter(files.filter_map(Location::url));
    let jobs = unseen
        .iter()
        .filter_map(|it| Some(folder.join(it.relative_to(folder)?.split_once('/')?.0)));
    let list = |job: Url| async move {
        bucket.entries(&job)?.map_ok(|it| job.join(&it.relative)).try_collect::<Vec<_>>().await
    };
    let jobs = HashSet::<_>::from_iter(jobs);
    for url in stream::iter(jobs).map(list).buffer_unordered(READS_AT_ONCE).try_concat().await? {
        unseen.remove(&url);
    }
    Ok(unseen.is_empty())
}

fn record_name(bytes: &[u8]) -> String {
    format!("{RECORD_PREFIX}{:016x}", xxh3_64(bytes))
}

/// Neither format writes a name twice, so a name and an offset stand for a set of deleted rows.
fn has_same_files(record: &Record, table: &Table) -> bool {
    let recorded = record.result_files().map(|ResultFile { file, vector }| {
        (file, Vec::from_iter(vector.iter().map(|it| (it.file.url().cloned(), it.offset))))
    });
    let places = |deletes| match deletes {
        Deletes::Vector(it) => vec![(it.file.url().cloned(), it.offset)],
        Deletes::Files(it) => it.files.into_iter().map(|it| (Some(it.object.url), 0)).collect(),
        _ => vec![(None, 0)],
    };
    let live = table.files.iter().map(|file| {
        (&file.location, Vec::from_iter(table.deletes_of(file).into_iter().flat_map(places)))
    });
    let (mut recorded, mut live) = (Vec::from_iter(recorded), Vec::from_iter(live));
    recorded.sort_unstable();
    live.sort_unstable();
    recorded == live
}
