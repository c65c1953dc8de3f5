//! Lists one version of a Delta table as a join's input.
//!
//! The version is chosen first, and no commit rewrites a file that the log names. So the list is
//! of that version whatever writers do meanwhile. No data file is opened, and only the log's folder
//! is listed.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::pin::pin;

use delta_kernel::actions::deletion_vector::{DeletionVectorDescriptor, DeletionVectorStorageType};
use delta_kernel::schema::DataType;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use lazyjoin_model::{
    Checksum, DELTA_LOG_FOLDER, Deletes, DeletionVector, Location, Object, Origin, PartitionValues,
    Schema, StoreKind, Url, split_version,
};
use lazyjoin_predicate::Zone;
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::objects::{Listed, ListedObject};
use lazyjoin_protocol::snapshot::{Snapshot, SnapshotFile};
use lazyjoin_rows::FileFilter;
use object_store::{Error, ObjectStoreExt};
use percent_encoding::percent_decode_str;
use tokio::sync::mpsc;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::identity::{count_file, identity};
use super::log::{Add, Log, unreadable};
use super::pruning::Pruning;
use super::zone::{self, ZONE_PROPERTY, Zoneless, in_utc, split_zone};
use super::{columns, obligations, opened, unsupported};
use crate::bucket::path;
use crate::deletion_vector::FRAME_BYTES;
use crate::fault::{fault, is_below_a_file};
use crate::found::{Found, WAITING_FILES_MAX, abandoned};
use crate::{Bucket, Buckets, Result, blocking};

const CONCURRENT_REQUESTS_MAX: usize = 64;

type File = (ListedObject, SnapshotFile);

/// What a name asks for.
struct Wanted {
    table: Url,
    version: u64,
    /// Whether the name has left the version open.
    is_latest: bool,
    /// The zone of partition values that have none, in place of the table's own.
    zone: Option<Zone>,
}

/// If `path` is the root of a Delta table, perhaps followed by `@vN` and `@tz=ZONE`, returns the root
/// without symbolic links, and what follows it.
pub fn find_local_delta(path: &str) -> Option<(PathBuf, &str)> {
    let (versioned, _) = split_zone(path);
    let unversioned = split_version(versioned).map_or(versioned, |(root, _)| root);
    let root = [path, versioned, unversioned].into_iter().find(|it| Path::new(it).exists())?;
    let (real, rest) = (Path::new(root).canonicalize().ok()?, &path[root.len()..]);
    real.join(DELTA_LOG_FOLDER).is_dir().then_some((real, rest.trim_start_matches('/')))
}

/// Returns `None` unless `name` is the root of a Delta table in `bucket`, perhaps followed by `@vN` and `@tz=ZONE`.
/// Files in which no row can pass `filter` are left out. If the name has no version and is one of
/// the table of `pinned`, that version is listed.
pub async fn list_delta(
    buckets: &Buckets,
    bucket: &Bucket,
    name: &Url,
    filter: Option<String>,
    pinned: Option<Origin>,
    found: &mut Found,
) -> Result<Option<Listed>> {
    let Some(wanted) = bucket.find_wanted(name).await? else { return Ok(None) };
    let table = wanted.table.clone();
    let listing = list(buckets, bucket, wanted, filter, pinned, found);
    buckets.turns.run(&table, listing).await.map(Some)
}

async fn list(
    buckets: &Buckets,
    bucket: &Bucket,
    Wanted { table, version, is_latest, zone }: Wanted,
    filter: Option<String>,
    pinned: Option<Origin>,
    found: &mut Found,
) -> Result<Listed> {
    let folder = table.clone();
    let identity = blocking(move || Ok(identity(&folder))).await?;
    let pinned = pinned.filter(|it| is_latest && it.table == identity);
    let version = pinned.map_or(version, |it| it.version);
    let log = opened::open(bucket, &table, version).await?;
    let (sender, mut live) = mpsc::channel(WAITING_FILES_MAX);
    let passing_on = async {
        let mut files = pin!(stream::poll_fn(|it| live.poll_recv(it)).chunks(WAITING_FILES_MAX));
        while let Some(mut files) = files.next().await {
            add_vector_file_sizes(buckets, &mut files).await?;
            for (object, stated) in files {
                found.add(object, Some(stated)).await?;
            }
        }
        Ok(())
    };
    let ((schema, all_files), ()) =
        try_join(blocking(move || read(&log, &table, zone, filter, sender)), passing_on).await?;
    let (files, delete_files, objects) = Default::default();
    let snapshot = Snapshot { schema, files, delete_files };
    let origin = Origin { files: Some(all_files), ..Origin::bare(identity, version) };
    let (version, origin) = (Some(version), is_latest.then_some(origin));
    Ok(Listed {
        objects,
        snapshot: Some(snapshot),
        unseen: None,
        left_out: Default::default(),
        version,
        origin,
    })
}

/// Sends each live file, and returns the table's schema and its [`Origin::files`]. Blocks.
fn read(
    log: &Log,
    table: &Url,
    zone: Option<Zone>,
    filter: Option<String>,
    live: mpsc::Sender<File>,
) -> Result<(Schema, Checksum)> {
    let (configuration, delta_schema) = (log.snapshot.table_configuration(), log.snapshot.schema());
    obligations::check(configuration)?;
    let mode = configuration.column_mapping_mode();
    let schema = columns::declare(&delta_schema, mode)?;
    let partition_columns = configuration.logical_partition_columns().iter().map(|name| {
        let field = delta_schema.fields().find(|it| it.name().eq_ignore_ascii_case(name));
        field.ok_or_else(|| unreadable(format!("it lacks its partition column `{name}`")))
    });
    let partition_columns = partition_columns.collect::<Result<Vec<_>>>()?;
    let filter = filter.and_then(|text| FileFilter::bind(&schema, &text));
    let pruning = filter.map(|it| Pruning::new(it, &delta_schema, &partition_columns, mode));
    let stated = configuration.metadata().configuration().get(ZONE_PROPERTY);
    let zone = zone.map_or_else(|| zone::stated(stated.map(String::as_str)), |it| Ok(Some(it)))?;

    let mut all_files = Checksum::default();
    log.visit_adds(true, |add| {
        count_file(&mut all_files, &add);
        if pruning.as_ref().is_some_and(|it| !it.keeps(&add)) {
            return Ok(());
        }
        let Add { file, deletion_vector, .. } = add;
        let values = partition_columns.iter().map(|field| {
            // The protocol makes an empty string null, whatever the column's type.
            let value = file.partition_values.get(field.physical_name(mode));
            let value = value.filter(|it| !it.is_empty()).map(|text| match field.data_type() {
                kind if *kind == DataType::TIMESTAMP => {
                    in_utc(text, zone).map_err(|_| Zoneless::unreadable(field.name(), text))
                }
                _ => Ok(text.into()),
            });
            Ok((field.name(), value.transpose()?))
        });
        let values = values.collect::<Result<Vec<_>>>()?;
        let values = values.iter().map(|(name, value)| (name.as_str(), value.as_deref()));
        let partition_values =
            PartitionValues::of_values(values, |it| delta_schema.contains(it))
                .map_err(|name| unsupported(&format!("a partition column named `{name}`")))?;
        let object = ListedObject {
            object: Object::immutable(resolve(table, &file.path)?),
            bytes: file.size.try_into().map_err(unreadable)?,
        };
        let stated = SnapshotFile {
            path: object.object.url.to_string(),
            rows: file.stats.map(|stats| stats.num_records),
            partition_values,
            deletes: Vec::from_iter(
                deletion_vector.map(|it| deletes(log, table, &it)).transpose()?,
            ),
            addition: Checksum(xxh3_64_with_seed(
                log.id().as_bytes(),
                file.modification_time as u64,
            )),
        };
        live.blocking_send((object, stated)).map_err(|_| abandoned())
    })?;
    Ok((schema, all_files))
}

/// The size of a vector's file is left at 0, since the log does not state it.
fn deletes(log: &Log, table: &Url, vector: &DeletionVectorDescriptor) -> Result<Deletes> {
    let rows = vector.cardinality.try_into().map_err(unreadable)?;
    let url = match vector.storage_type {
        DeletionVectorStorageType::Inline => {
            return Ok(Deletes::Bitmap { rows, bytes: log.inline_bitmap(vector)? });
        }
        DeletionVectorStorageType::PersistedRelative => table.join(&Log::vector_path(vector)?),
        DeletionVectorStorageType::PersistedAbsolute => resolve(table, &vector.path_or_inline_dv)?,
    };
    Ok(Deletes::Vector(DeletionVector {
        rows,
        file: Location::Object(Box::new(Object::immutable(url))),
        file_bytes: 0,
        // A file of deletion vectors begins with one byte for its version.
        offset: vector.offset.unwrap_or(1).try_into().map_err(unreadable)?,
        bytes: u64::try_from(vector.size_in_bytes).map_err(unreadable)? + FRAME_BYTES,
    }))
}

/// A log's paths are percent-encoded, and relative to the table's root unless the file belongs to
/// another table, as those of a shallow clone do.
pub(super) fn resolve(table: &Url, encoded: &str) -> Result<Url> {
    let decoded = percent_decode_str(encoded).decode_utf8().map_err(unreadable)?;
    let has_scheme = encoded.split_once(":/").is_some_and(|(start, _)| !start.contains(['/', '=']));
    match decoded.strip_prefix('/') {
        Some(key) => Ok(table.root().join(key)),
        None if has_scheme => Url::of_object(&decoded)
            .map_err(|_| unsupported(&format!("a file in an unknown kind of store (`{decoded}`)"))),
        None => Ok(table.join(&decoded)),
    }
}

/// Looks up the files that hold deletion vectors. One such file usually serves many data files.
async fn add_vector_file_sizes(buckets: &Buckets, files: &mut [File]) -> Result<()> {
    let mut vectors = Vec::new();
    for deletes in files.iter_mut().flat_map(|(_, file)| &mut file.deletes) {
        if let Deletes::Vector(vector) = deletes
            && let Location::Object(object) = &vector.file
        {
            vectors.push((object.url.clone(), vector));
        }
    }
    let size_of = async |url: Url| match buckets.of(&url)?.store.head(&path(&url)?).await {
        Ok(found) => Ok((url, found.size)),
        Err(Error::NotFound { .. }) => {
            Err(Fault::Unreadable(format!("its log names `{url}`, which is not there")))
        }
        Err(error) => Err(fault(error)),
    };
    let urls: BTreeSet<Url> = vectors.iter().map(|(url, _)| url.clone()).collect();
    let sizes = stream::iter(urls).map(size_of).buffer_unordered(CONCURRENT_REQUESTS_MAX);
    let sizes: HashMap<Url, u64> = sizes.try_collect().await?;
    for (url, vector) in vectors {
        vector.file_bytes = sizes[&url];
        if vector.offset + vector.bytes > vector.file_bytes {
            return Err(unreadable(format!("`{url}` is too short for its deletion vectors")));
        }
    }
    Ok(())
}

impl Bucket {
    /// The root of the table that a reader would take `name` for.
    pub(crate) async fn delta_table_meant_by(&self, name: &Url) -> Result<Option<Url>> {
        Ok(self.find_wanted(name).await?.map(|it| it.table))
    }

    async fn find_wanted(&self, name: &Url) -> Result<Option<Wanted>> {
        let (rest, zone) = split_zone(name.as_str());
        let zoned = zone.and_then(|zone| Some((Url::parse(rest).ok()?, Some(zone))));
        // A folder may have a name that only looks as if it ended with a zone.
        for (name, zone) in [(name.clone(), None)].into_iter().chain(zoned) {
            if let Some((table, version)) = self.find_version(&name).await? {
                let (is_latest, zone) = (table == name, zone.map(zone::named).transpose()?);
                return Ok(Some(Wanted { table, version, is_latest, zone }));
            }
        }
        Ok(None)
    }

    async fn find_version(&self, name: &Url) -> Result<Option<(Url, u64)>> {
        if let Some(latest) = self.latest_version(name).await? {
            return Ok(Some((name.clone(), latest)));
        }
        // Only a file system can have an empty folder. Its files are still not a plain table's.
        match self.levels.has_folder(&path(&name.join(DELTA_LOG_FOLDER))?).await {
            Ok(true) => return Err(unreadable("it has no version")),
            // In a shared folder a link can cause that, and the search for its files would find a log.
            Err(error) if !is_below_a_file(&error) && name.store() != StoreKind::SharedFolder => {
                return Err(fault(error));
            }
            _ => {}
        }
        let Some((table, version)) = split_version(name.as_str()) else { return Ok(None) };
        let Ok(table) = Url::parse(table) else { return Ok(None) };
        match self.latest_version(&table).await? {
            Some(latest) if latest < version => {
                Err(Fault::Unreadable(format!("the Delta table's latest version is {latest}")))
            }
            latest => Ok(latest.map(|_| (table, version))),
        }
    }
}
