//! What a refreshed table keeps beside its rows, and how the next refresh finds it.
//!
//! ```text
//! _lazyjoin/lazyjoin-JOB/record-HASH                    what that job's commit made of the table
//! _lazyjoin/lazyjoin-JOB/lazyjoin-STAGE/hidden-SERIAL   a part of the index or of a map, or a strike's vectors
//! ```
//!
//! A commit names its job in the table's own metadata. That job's record counts only if the table's live
//! files and deletes are exactly those that it lists. One comparison thus catches another writer, a
//! compaction and a restore, and needs no history.
//!
//! The record also has the stamp that each file had when it was committed. A refresh that strikes nothing
//! reads none of the files that it keeps, so only the stamps show that one was lost, cut short or overwritten.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use chrono::TimeDelta;
use futures::TryStreamExt;
use futures::future::{ready, try_join};
use lazyjoin_model::{
    Deletes, FileStats, JobId, Layout, Location, Origin, Output, OutputFormat, Reason, Record,
    ResultFile, StoreKind, Table, TableFile, Url,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{Base, ListedObject, TableWrite};
use lazyjoin_protocol::snapshot::{Snapshot, SnapshotFile};
use object_store::ObjectMeta;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::job_folder::{JobFolder, OBJECT_BYTES_MAX};
use crate::{Bucket, Buckets, Found, Result, blocking, iceberg, list_delta};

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

    /// Whoever wrote the record may have known the table's catalog by another name.
    fn bound_to(mut self, catalog: Option<&str>) -> StoredRecord {
        let of_index = self.index.iter_mut().map(|file| &mut file.location);
        for location in self.record.locations_mut().chain(of_index) {
            if let Location::Object(object) = location {
                object.url = object.url.bound_to(catalog);
            }
        }
        self
    }

    /// `table` has the files that are live now, and `stored` those of the record as the store has them.
    fn check(self, output: &Output, table: &Table, stored: &HashMap<Url, ListedObject>) -> Base {
        let Self { record, mut layout, index } = self;
        // Each commit moves on an identity column's next number, and the rows that stay keep theirs.
        for (then, now) in layout.rules.identities.iter_mut().zip(&output.layout.rules.identities) {
            then.first = now.first;
        }
        if !has_same_files(&record, table) {
            return Err(Reason::ResultChanged);
        }
        if layout != output.layout {
            return Err(Reason::LayoutChanged);
        }
        if output.folder.store() == StoreKind::Hdfs {
            return Err(Reason::ResultUnproved);
        }
        if record.locations().any(|it| matches!(it, Location::Object(it) if !it.is_stamped())) {
            return Err(Reason::OtherRelease);
        }
        // They differ from the table's locations only in their stamps.
        let locations = BTreeSet::from_iter(record.result_files().map(|it| it.file.clone()));
        let mut table = table.clone();
        table.files.iter_mut().zip(locations).for_each(|(file, it)| file.location = it);

        let vectors = record.result_files().filter_map(|it| it.vector.as_ref());
        let sizes = BTreeMap::from_iter(vectors.map(|it| (it.file.clone(), it.file_bytes)));
        let delete_files = sizes.into_iter().map(|(location, bytes)| {
            TableFile::at(location, FileStats { bytes, ..FileStats::default() })
        });
        table.hidden = delete_files.chain(index).collect();
        table.sort();
        let is_intact = |TableFile { location, stats, .. }: &TableFile| {
            let Location::Object(object) = location else { return false };
            stored
                .get(&object.url)
                .is_some_and(|it| it.object == **object && it.bytes == stats.bytes)
        };
        // A refresh makes a map again if it lacks one of its files.
        let of_maps =
            BTreeSet::from_iter(record.maps.iter().flat_map(|it| &it.files).map(|it| &it.0));
        table.hidden.retain(|file| is_intact(file) || !of_maps.contains(&file.location));
        if table.all_files().all(is_intact) { Ok((record, table)) } else { Err(Reason::Damaged) }
    }

    /// Stamps the files that the job of `folder` has written. Their bytes are checked after this, so no
    /// stamp stands for a damaged file. Those that it keeps must keep their stamps, for the same reason.
    pub async fn stamp_new_files(&mut self, folder: &JobFolder) -> Result<()> {
        let urls = self.urls(|it| folder.is_own(it));
        let stored = folder.bucket.stamp_written(&folder.parent, &urls).await?;
        let of_index = self.index.iter_mut().map(|file| &mut file.location);
        for location in self.record.locations_mut().chain(of_index) {
            if let Some(found) = location.url().and_then(|it| stored.get(it)) {
                *location = Location::Object(found.object.clone().into());
            }
        }
        Ok(())
    }

    fn urls(&self, is_wanted: impl Fn(&Url) -> bool) -> HashSet<Url> {
        self.record
            .locations()
            .filter_map(Location::url)
            .filter(|it| is_wanted(it))
            .cloned()
            .collect()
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
            for record in hidden.records(hidden.files_of(job)).await? {
                let urls = record.as_ref().map(|it| it.urls(|_| true)).unwrap_or_default();
                records.push((record, bucket.stamp_written(&output.folder, &urls).await?));
            }
            Result::Ok(records)
        };
        let listing = async {
            match self.live_files(write, origin).await {
                // A full join needs less of the table, such as none of its deletion vectors.
                Err(Fault::Unreadable(reason)) => {
                    tracing::warn!(table = %write.table, reason, "a refresh cannot read its table");
                    Ok(Err(Reason::Damaged))
                }
                table => Ok(table?.ok_or(Reason::ResultChanged)),
            }
        };
        let (records, table) = try_join(reading, listing).await?;
        let table = match table {
            Ok(table) => Table { job, ..table },
            Err(reason) => return Ok(Err(reason)),
        };
        let checked = records.into_iter().map(|(it, stored)| it?.check(output, &table, &stored));
        Ok(checked.min_by_key(Base::is_err).unwrap_or(Err(Reason::Damaged)))
    }

    /// Returns `None` if a checkpoint has dropped some file's statistics, without which Delta allows it no vector.
    async fn live_files(&self, write: &TableWrite, origin: Origin) -> Result<Option<Table>> {
        let ((mut found, mut listed), name) = (Found::channel(), &write.table);
        let listing = async move {
            match write.format {
                OutputFormat::Iceberg => {
                    iceberg::list_destination(self, write, origin, &mut found).await.map(Some)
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
        let is_receipt = |name: &str| name.starts_with(super::unchanged::FOLDER);
        let entries = bucket.entries(&folder)?.try_filter(|it| ready(!is_receipt(&it.relative)));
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
            let record: std::result::Result<StoredRecord, _> =
                blocking(move || Ok(parse())).await?;
            records.push(record.map(|it| it.bound_to(self.folder.catalog())));
        }
        Ok(records)
    }

    /// What the record of `job` needs, and `successor` does not. If it cannot be read, that may be any file. It
    /// may also have been copied from another table, so only files of this one's hidden folder count.
    ///
    /// No vacuum looks here, so it adds what was abandoned by jobs that were killed or could not clean up. Of
    /// that it spares what a recent record needs, since Iceberg tables can share a folder.
    pub async fn obsolete(&self, job: JobId, successor: Option<&Record>) -> Result<Vec<Url>> {
        let index =
            |record: &Record| Vec::from_iter(record.own_files().filter_map(Location::url).cloned());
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

fn record_name(bytes: &[u8]) -> String {
    format!("{RECORD_PREFIX}{:016x}", xxh3_64(bytes))
}

/// Whether the table names the record's files, each with the record's deletes.
fn has_same_files(record: &Record, table: &Table) -> bool {
    let recorded = record.result_files().map(|ResultFile { file, vector }| {
        (file.url(), Vec::from_iter(vector.iter().map(|it| (it.file.url().cloned(), it.offset))))
    });
    let places = |deletes| match deletes {
        Deletes::Vector(it) => vec![(it.file.url().cloned(), it.offset)],
        Deletes::Files(it) => it.files.into_iter().map(|it| (Some(it.object.url), 0)).collect(),
        _ => vec![(None, 0)],
    };
    let live = table.files.iter().map(|file| {
        (file.location.url(), Vec::from_iter(table.deletes_of(file).into_iter().flat_map(places)))
    });
    let (mut recorded, mut live) = (Vec::from_iter(recorded), Vec::from_iter(live));
    recorded.sort_unstable();
    live.sort_unstable();
    recorded == live
}
