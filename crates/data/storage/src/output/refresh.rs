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

use futures::TryStreamExt;
use futures::future::try_join;
use lazyjoin_model::{
    Deletes, FileStats, JobId, Layout, Location, Origin, Output, OutputFormat, Reason, Record,
    ResultFile, Table, TableFile, Url,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{Base, ListedObject, TableWrite};
use lazyjoin_protocol::snapshot::{Snapshot, SnapshotFile};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::job_folder::OBJECT_BYTES_MAX;
use crate::{Bucket, Buckets, Found, Result, blocking, list_delta, list_iceberg};

pub(super) const RECORD_PREFIX: &str = "record-";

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
    sizes: HashMap<Url, u64>,
}

impl StoredRecord {
    /// Returns its name, which has the checksum of its bytes, and those.
    pub fn encode(&self) -> (String, Vec<u8>) {
        let json = serde_json::to_vec(self).expect("its keys are strings");
        let bytes = zstd::encode_all(&json[..], 0).expect("writing to memory does not fail");
        (record_name(&bytes), bytes)
    }

    /// `table` has the files that are live now.
    fn check(self, output: &Output, table: &Table, hidden: &HiddenFiles) -> Base {
        let Self { record, layout, index } = self;
        if layout != output.layout || !has_same_files(&record, table) {
            return Err(Reason::ResultChanged);
        }
        let is_there = |file: &TableFile| {
            file.location.url().and_then(|it| hidden.sizes.get(it)) == Some(&file.stats.bytes)
        };
        if !index.iter().all(is_there) {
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
            Ok((hidden.records_of(job).await?, hidden))
        };
        let ((records, hidden), table) = try_join(reading, self.live_files(write, origin)).await?;
        let checked = records.into_iter().map(|(_, it)| it?.check(output, &table, &hidden));
        Ok(checked.min_by_key(Base::is_err).unwrap_or(Err(Reason::Damaged)))
    }

    async fn live_files(&self, write: &TableWrite, origin: Origin) -> Result<Table> {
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
            let stats = estimate(bytes, rows.unwrap_or(0));
            let rows = stats.rows.saturating_sub(deletes.iter().map(Deletes::rows).sum());
            // A file of no rows is never scanned, and a checkpoint may have dropped the count.
            let stats = FileStats { rows: rows.max(1), ..stats };
            let location = Location::Object(Box::new(object));
            TableFile { location, stats, partition_values, deletes, holders: Vec::new() }
        };
        let mut table = Table::new(write.job, schema, files.into_iter().map(file).collect());
        table.files.sort_by(|a, b| a.location.cmp(&b.location));
        Ok(Table { delete_files, origin: Some(origin), ..table })
    }
}

impl<'a> HiddenFiles<'a> {
    pub async fn list(bucket: &'a Bucket, output_folder: &Url) -> Result<HiddenFiles<'a>> {
        let folder = output_folder.hidden_folder();
        let entries = bucket.entries(&folder)?;
        let sizes = entries.map_ok(|it| (folder.join(&it.relative), it.meta.size));
        Ok(HiddenFiles { bucket, sizes: sizes.try_collect().await?, folder })
    }

    /// A job has several only if a copy of its cluster, restored from a backup, has run it too.
    async fn records_of(
        &self,
        job: JobId,
    ) -> Result<Vec<(Url, std::result::Result<StoredRecord, Reason>)>> {
        let (folder, mut records) = (self.folder.folder_of(job), Vec::new());
        for url in self.sizes.keys() {
            let name = url.relative_to(&folder).filter(|it| it.starts_with(RECORD_PREFIX));
            let Some(name) = name.map(str::to_owned) else { continue };
            let bytes = self.bucket.get(url, OBJECT_BYTES_MAX).await?.unwrap_or_default();
            let parse = move || {
                let intact = Some(&bytes[..]).filter(|it| record_name(it) == name);
                let json =
                    intact.and_then(|it| zstd::decode_all(it).ok()).ok_or(Reason::Damaged)?;
                serde_json::from_slice(&json).map_err(|_| Reason::OtherRelease)
            };
            records.push((url.clone(), blocking(move || Ok(parse())).await?));
        }
        Ok(records)
    }

    /// What the record of `job` needs, and `successor` does not. If it cannot be read, that may be any file. It
    /// may also have been copied from another table, so only files of this one's hidden folder count.
    pub async fn obsolete(&self, job: JobId, successor: Option<&Record>) -> Result<Vec<Url>> {
        let mut files = Vec::new();
        for (url, stored) in self.records_of(job).await? {
            let Ok(StoredRecord { record, .. }) = stored else { continue };
            files.extend(record.index.iter().filter_map(Location::url).cloned().chain([url]));
        }
        if files.is_empty() {
            files.extend(self.sizes.keys().cloned());
        }
        let needed = successor.iter().flat_map(|it| &it.index).filter_map(Location::url);
        let needed = HashSet::<_>::from_iter(needed);
        files.retain(|it| self.sizes.contains_key(it) && !needed.contains(it));
        Ok(files)
    }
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
