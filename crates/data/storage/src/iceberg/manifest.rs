//! Reads manifest lists and manifests, which are Avro files.
//!
//! The entries of a manifest are decoded here, one at a time, into the crate's types. The crate's own
//! reader holds every statistic of every entry at once, and finds partition values by name. That
//! fails for a name that Avro had to escape, and for some types, whereas their order is always right.

use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::io::{self, BufRead, Cursor, Read};
use std::sync::{Arc, LazyLock, OnceLock};

use apache_avro::Reader;
use apache_avro::types::Value;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use iceberg::metadata_columns::RESERVED_FIELD_ID_DELETE_FILE_PATH;
use iceberg::spec::{
    DataFileBuilder, Datum, FormatVersion, Literal, ManifestContentType, ManifestEntry,
    ManifestFile, ManifestList, ManifestStatus, PrimitiveType, Snapshot, Struct, Transform, Type,
};
use lazyjoin_protocol::Fault;
use object_store::path::Path;
use object_store::{Error, ObjectStoreExt};
use regex::bytes::Regex;
use tokio::runtime::Handle;

use super::avro::{CheckedFile, Held, SYNC_MARKER_BYTES};
use super::metadata::Metadata;
use super::ranges::Range;
use super::{parse, read, unreadable, unsupported, url};
use crate::bucket::path;
use crate::fault::fault;
use crate::steps::{StepCounter, hold_fetched, step};
use crate::{Bucket, Buckets, Result};

const CONCURRENT_MANIFESTS_MAX: usize = 8;
/// About what an entry takes in memory, and what the statistics of one column add.
const ENTRY_BYTES: usize = 1024;
const STATISTICS_BYTES: usize = 400;

/// The types of the columns whose statistics are wanted, by their field ids.
pub(super) type ColumnTypes = HashMap<i32, PrimitiveType>;

pub(super) async fn read_list(
    buckets: &Buckets,
    snapshot: Option<&Snapshot>,
) -> Result<Vec<ManifestFile>> {
    let Some(snapshot) = snapshot else { return Ok(Vec::new()) };
    if snapshot.encryption_key_id().is_some() {
        return Err(unsupported("encryption"));
    }
    let location = snapshot.manifest_list().to_owned();
    let bytes = read(buckets, &location).await?;
    parse(move || {
        let bytes_max = lazyjoin_rows::metadata_bytes_max();
        io::copy(&mut CheckedFile::new(&bytes[..], Held::AllRecords, bytes_max), &mut io::sink())
            .map_err(|why| unreadable(format!("`{location}`: {why}")))?;
        // A list is as old as its snapshot, whatever the table's version is now. Version 3 reads all
        // but those of version 1 that lack counts, and such a list has no deletes to lose.
        let list = ManifestList::parse_with_version(&bytes, FormatVersion::V3).or_else(|error| {
            let is_version_1 = Reader::new(&bytes[..]).is_ok_and(|it| {
                it.user_metadata().get("format-version").is_none_or(|it| it == b"1")
            });
            if is_version_1 {
                ManifestList::parse_with_version(&bytes, FormatVersion::V1)
            } else {
                Err(error)
            }
        });
        Ok(list.map_err(unreadable)?.consume_entries().into_iter().collect())
    })
    .await
}

/// The entry that a list would have for a manifest that a snapshot of version 1 names itself.
pub(super) async fn describe(buckets: &Buckets, location: &str) -> Result<ManifestFile> {
    let (bytes, manifest_path) = (read(buckets, location).await?, location.to_owned());
    parse(move || {
        let file = CheckedFile::new(&bytes[..], Held::OneRecord, lazyjoin_rows::list_bytes_max());
        let header =
            Reader::new(file).map_err(|why| unreadable(format!("`{manifest_path}`: {why}")))?;
        let spec = header.user_metadata().get("partition-spec-id");
        let spec = spec.map_or(Ok(0), |it| String::from_utf8_lossy(it).parse());
        Ok(ManifestFile {
            manifest_path,
            manifest_length: bytes.len() as i64,
            partition_spec_id: spec.map_err(unreadable)?,
            content: ManifestContentType::Data,
            sequence_number: 0,
            min_sequence_number: 0,
            added_snapshot_id: 0,
            added_files_count: None,
            existing_files_count: None,
            deleted_files_count: None,
            added_rows_count: None,
            existing_rows_count: None,
            deleted_rows_count: None,
            partitions: None,
            key_metadata: None,
            first_row_id: None,
        })
    })
    .await
}

/// Yields each manifest with its entries, in order, and a long one in parts. The entries have all that
/// they inherit from the list. They count only if the stream ends well.
pub(super) fn read_in_parts<'a>(
    buckets: &'a Buckets,
    metadata: &'a Metadata,
    manifests: Vec<ManifestFile>,
    columns: &'a ColumnTypes,
) -> impl Stream<Item = Result<(ManifestFile, Vec<ManifestEntry>)>> + Send + 'a {
    let parts = |opened: Opened| {
        let manifest = opened.manifest.clone();
        opened.batches().map_ok(move |entries| (manifest.clone(), entries))
    };
    open_each(buckets, metadata, manifests, columns).map_ok(parts).try_flatten()
}

fn open_each<'a>(
    buckets: &'a Buckets,
    metadata: &'a Metadata,
    manifests: Vec<ManifestFile>,
    columns: &'a ColumnTypes,
) -> impl Stream<Item = Result<Opened>> + Send + 'a {
    let open = move |manifest: ManifestFile| async move {
        if manifest.key_metadata.is_some() {
            return Err(unsupported("encryption"));
        }
        let partition = partition_types(metadata, manifest.partition_spec_id)?;
        let mut file = Source::open(buckets, &manifest).await?;
        let decoder = Decoder { manifest: manifest.clone(), partition, columns: columns.clone() };
        parse(move || {
            file.hide_logical_types()?;
            let failure = file.failure.clone();
            let file = CheckedFile::new(file, Held::OneRecord, lazyjoin_rows::list_bytes_max());
            let records = Reader::new(file).map_err(|why| decoder.fault(&failure, &why))?;
            let next_row_id = manifest.first_row_id.map(|it| it as i64);
            let (first, rest) =
                Entries { decoder, records, failure, next_row_id, alive: 0 }.next()?;
            Ok(Opened { manifest, first, rest })
        })
        .await
    };
    stream::iter(manifests).map(open).buffered(CONCURRENT_MANIFESTS_MAX)
}

/// What one open manifest may hold of its bytes, and again of its entries.
fn held_bytes_max() -> usize {
    lazyjoin_rows::list_bytes_max() / CONCURRENT_MANIFESTS_MAX / 2
}

struct Opened {
    manifest: ManifestFile,
    first: Vec<ManifestEntry>,
    rest: Option<Box<Entries>>,
}

/// The entries of a manifest that have yet to be decoded.
struct Entries {
    decoder: Decoder,
    records: Reader<'static, CheckedFile<Source>>,
    failure: Arc<OnceLock<Fault>>,
    next_row_id: Option<i64>,
    alive: u64,
}

/// The bytes of a manifest. Those of a long one are fetched as they are read, which blocks.
struct Source {
    fetched: Cursor<Vec<u8>>,
    unfetched: Option<(Bucket, Path, std::ops::Range<u64>)>,
    /// The store's fault, which the Avro reader would take for one of the file.
    failure: Arc<OnceLock<Fault>>,
}

impl Opened {
    fn batches(self) -> impl Stream<Item = Result<Vec<ManifestEntry>>> + Send {
        let later = stream::try_unfold(self.rest, |rest| async {
            let Some(rest) = rest else { return Ok(None) };
            parse(move || rest.next()).await.map(Some)
        });
        stream::iter([Ok(self.first)]).chain(later)
    }
}

impl Entries {
    /// Decodes a batch, and returns the rest unless there is none.
    fn next(mut self) -> Result<(Vec<ManifestEntry>, Option<Box<Entries>>)> {
        let fault = |why: &dyn Display| self.decoder.fault(&self.failure, why);
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while let Some(record) = self.records.next() {
            let entry =
                self.decoder.entry(&record.map_err(|it| fault(&it))?, &mut self.next_row_id);
            let entry = entry.ok_or_else(|| fault(&"an entry is malformed"))?;
            self.alive += u64::from(entry.is_alive());
            let file = entry.data_file();
            let columns = file.value_counts().len().max(file.lower_bounds().len());
            bytes += ENTRY_BYTES + file.file_path().len() + STATISTICS_BYTES * columns;
            entries.push(entry);
            if bytes >= held_bytes_max() {
                return Ok((entries, Some(self.into())));
            }
        }
        // Avro has no end marker, so a manifest that was cut between two blocks looks whole.
        let ManifestFile { added_files_count: added, existing_files_count: existing, .. } =
            self.decoder.manifest;
        let stated = added.zip(existing).map_or(0, |(a, b)| u64::from(a) + u64::from(b));
        match stated > self.alive || self.failure.get().is_some() {
            true => Err(fault(&"it is cut short")),
            false => Ok((entries, None)),
        }
    }
}

impl Source {
    async fn open(buckets: &Buckets, manifest: &ManifestFile) -> Result<Source> {
        let (location, failure) = (&manifest.manifest_path, Arc::default());
        if manifest.manifest_length > held_bytes_max() as i64 {
            let url = url(location)?;
            let (bucket, path) = (buckets.of(&url)?, path(&url)?);
            let size = match bucket.store.head(&path).await {
                Err(Error::NotFound { .. }) => Err(unreadable(format!("`{url}` is not there"))),
                found => found.map(|it| it.size).map_err(fault),
            };
            let unfetched = Some((bucket, path, 0..size?));
            return Ok(Source { fetched: Cursor::default(), unfetched, failure });
        }
        let fetched = Cursor::new(read(buckets, location).await?.into());
        Ok(Source { fetched, unfetched: None, failure })
    }

    fn get(&self, range: std::ops::Range<u64>) -> Result<Vec<u8>> {
        let Some((bucket, path, _)) = self.unfetched.as_ref().filter(|_| !range.is_empty()) else {
            return Ok(Vec::new());
        };
        hold_fetched(range.end - range.start)?;
        let (steps, reading) =
            (StepCounter::current(), bucket.store.get_range(path, range.clone()));
        let bytes = Handle::current().block_on(steps.while_wanted(reading));
        let bytes = bytes.inspect(|_| step()).map_err(fault)?;
        match bytes.len() as u64 == range.end - range.start {
            true => Ok(bytes.into()),
            false => Err(Fault::StorageUnavailable("a read of a manifest broke off".into())),
        }
    }

    /// The next bytes, which are none at the end.
    fn fetch(&mut self) -> Result<Vec<u8>> {
        let Some((.., unfetched)) = &mut self.unfetched else { return Ok(Vec::new()) };
        let range = unfetched.start..unfetched.end.min(unfetched.start + held_bytes_max() as u64);
        unfetched.start = range.end;
        self.get(range)
    }

    /// Renames the attribute `logicalType` in the file's own schema, so that every value is decoded as
    /// it is stored. The table's schema says what it means, and `apache_avro` misreads Iceberg's UUIDs.
    fn hide_logical_types(&mut self) -> Result<()> {
        const ATTRIBUTE: &[u8] = b"\"logicalType\"";
        let mut file = std::mem::take(self.fetched.get_mut());
        // The header ends with the same marker as the file.
        let marker = match &self.unfetched {
            Some((.., all)) => {
                self.get(all.end.saturating_sub(SYNC_MARKER_BYTES as u64)..all.end)?
            }
            None => file[file.len().saturating_sub(SYNC_MARKER_BYTES)..].to_vec(),
        };
        let header_bytes = loop {
            if let Some(at) = file.windows(SYNC_MARKER_BYTES).position(|it| it == marker) {
                break at;
            }
            match self.fetch()? {
                more if more.is_empty() => break 0,
                _ if file.len() > lazyjoin_rows::list_bytes_max() => {
                    return Err(unreadable("a manifest is cut short, or has too long a header"));
                }
                more => file.extend(more),
            }
        };
        for at in 0..header_bytes {
            if file[at..].starts_with(ATTRIBUTE) {
                file[at + 1] = b'_';
            }
        }
        rename_repeated_types(&mut file[..header_bytes]);
        self.fetched = Cursor::new(file);
        Ok(())
    }
}

/// pyiceberg defines a type such as `decimal_5_2` again for each partition field that has it, which Java
/// accepts and `apache_avro` does not. Each repeat gets a name of its own, and of the same length.
fn rename_repeated_types(header: &mut [u8]) {
    static FIXED: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r#"(?-u)\{"type": ?"fixed",[^{}]*"name": ?"(\w{7,})""#).expect("it is valid")
    });
    let names = Vec::from_iter(FIXED.captures_iter(header).flat_map(|it| Some(it.get(1)?.range())));
    let mut seen = HashSet::new();
    for (position, name) in (0..u16::MAX).zip(names) {
        if !seen.insert(header[name.clone()].to_vec()) {
            header[name][..6].copy_from_slice(format!("_{position:05}").as_bytes());
        }
    }
}

impl Read for Source {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.fetched.fill_buf()?.is_empty() {
            let more = self.fetch();
            let failed = |fault| io::Error::other(self.failure.get_or_init(|| fault).to_string());
            self.fetched = Cursor::new(more.map_err(failed)?);
        }
        self.fetched.read(buffer)
    }
}

/// The range of each partition value over a manifest's files, if the list states them.
pub(super) fn partition_ranges(manifest: &ManifestFile, metadata: &Metadata) -> Option<Vec<Range>> {
    let types = partition_types(metadata, manifest.partition_spec_id).ok()?;
    let summaries = manifest.partitions.as_ref().filter(|it| it.len() == types.len())?;
    Some(summaries.iter().zip(&types).map(|(it, kind)| Range::of_summary(it, kind)).collect())
}

/// Every primitive column that the table has ever had, and the paths in position deletes.
pub(super) fn all_columns(metadata: &Metadata) -> ColumnTypes {
    let fields = metadata.schemas().into_iter().rev().flat_map(|it| it.field_id_to_fields());
    let types =
        fields.filter_map(|(&id, it)| Some((id, it.field_type.as_primitive_type()?.clone())));
    types.chain([(RESERVED_FIELD_ID_DELETE_FILE_PATH, PrimitiveType::String)]).collect()
}

/// The type of each of a spec's values. It is not known if its transform is not, or if no schema has the
/// source column any more.
fn partition_types(metadata: &Metadata, spec: i32) -> Result<Vec<Option<PrimitiveType>>> {
    let types = metadata.spec(spec)?.fields().iter().map(|field| {
        let source = Type::Primitive(metadata.primitive_type(field.source_id)?);
        let transform = Some(field.transform).filter(|it| *it != Transform::Unknown)?;
        transform.result_type(&source).ok()?.as_primitive_type().cloned()
    });
    Ok(types.collect())
}

struct Decoder {
    manifest: ManifestFile,
    partition: Vec<Option<PrimitiveType>>,
    columns: ColumnTypes,
}

impl Decoder {
    fn fault(&self, failure: &OnceLock<Fault>, why: &dyn Display) -> Fault {
        let malformed = || unreadable(format!("`{}`: {why}", self.manifest.manifest_path));
        failure.get().cloned().unwrap_or_else(malformed)
    }

    fn entry(&self, record: &Value, next_row_id: &mut Option<i64>) -> Option<ManifestEntry> {
        let number = |record, name| member(record, name).and_then(integer);
        let status = ManifestStatus::try_from(number(record, "status")? as i32).ok()?;
        let inherits = status == ManifestStatus::Added || self.manifest.sequence_number == 0;
        let sequence_number =
            |name| number(record, name).or(inherits.then_some(self.manifest.sequence_number));

        let file = member(record, "data_file")?;
        let rows = number(file, "record_count")?;
        let mut first_row_id = number(file, "first_row_id");
        if first_row_id.is_none() && status != ManifestStatus::Deleted {
            first_row_id = *next_row_id;
            *next_row_id = next_row_id.map(|it| it.saturating_add(rows));
        }
        let counts = |name| self.statistics(file, name, |value, _| integer(value)?.try_into().ok());
        let bounds = |name| {
            self.statistics(file, name, |value, kind| {
                Datum::try_from_bytes(bytes(value)?, kind.clone()).ok()
            })
        };
        let list = |name| member(file, name).map(|it| items(it).iter().filter_map(integer));
        let mut builder = DataFileBuilder::default();
        builder
            .content((number(file, "content").unwrap_or(0) as i32).try_into().ok()?)
            .file_path(text(member(file, "file_path")?)?.into())
            .file_format(text(member(file, "file_format")?)?.parse().ok()?)
            .partition_spec_id(self.manifest.partition_spec_id)
            .partition(self.partition(member(file, "partition")?)?)
            .record_count(rows.try_into().ok()?)
            .file_size_in_bytes(number(file, "file_size_in_bytes")?.try_into().ok()?)
            .column_sizes(counts("column_sizes"))
            .value_counts(counts("value_counts"))
            .null_value_counts(counts("null_value_counts"))
            .nan_value_counts(counts("nan_value_counts"))
            .lower_bounds(bounds("lower_bounds"))
            .upper_bounds(bounds("upper_bounds"))
            .key_metadata(member(file, "key_metadata").and_then(bytes).map(Vec::from))
            .split_offsets(list("split_offsets").map(Vec::from_iter))
            .equality_ids(list("equality_ids").map(|ids| ids.map(|id| id as i32).collect()))
            .first_row_id(first_row_id)
            .referenced_data_file(
                member(file, "referenced_data_file").and_then(text).map(String::from),
            )
            .content_offset(number(file, "content_offset"))
            .content_size_in_bytes(number(file, "content_size_in_bytes"));
        if let Some(id) = number(file, "sort_order_id") {
            builder.sort_order_id(id as i32);
        }
        Some(ManifestEntry {
            status,
            snapshot_id: number(record, "snapshot_id").or(Some(self.manifest.added_snapshot_id)),
            sequence_number: Some(
                sequence_number("sequence_number")
                    .or((status == ManifestStatus::Deleted).then_some(0))?,
            ),
            file_sequence_number: sequence_number("file_sequence_number"),
            data_file: builder.build().ok()?,
        })
    }

    fn partition(&self, record: &Value) -> Option<Struct> {
        let Value::Record(members) = record else { return None };
        let literal = |((_, value), kind): (&(String, Value), &Option<PrimitiveType>)| {
            let Some(value) = present(value) else { return Some(None) };
            Some(Some(match (value, kind) {
                (&Value::Int(it), Some(PrimitiveType::Long)) => Literal::long(it),
                (&Value::Int(it), _) => Literal::int(it),
                (&Value::Long(it), Some(PrimitiveType::Int | PrimitiveType::Date)) => {
                    Literal::int(i32::try_from(it).ok()?)
                }
                (&Value::Long(it), _) => Literal::long(it),
                (&Value::Float(it), Some(PrimitiveType::Double)) => Literal::double(it),
                (&Value::Float(it), _) => Literal::float(it),
                (&Value::Double(it), _) => Literal::double(it),
                (&Value::Boolean(it), _) => Literal::bool(it),
                (Value::String(it), _) => Literal::string(it),
                _ => Datum::try_from_bytes(
                    bytes(value)?,
                    kind.clone().unwrap_or(PrimitiveType::Binary),
                )
                .ok()?
                .into(),
            }))
        };
        let values = members.iter().zip(&self.partition).map(literal).collect::<Option<Struct>>();
        values.filter(|_| members.len() == self.partition.len())
    }

    /// Decodes a map from field ids, which Avro stores as a list of pairs.
    fn statistics<T>(
        &self,
        file: &Value,
        name: &str,
        decode: impl Fn(&Value, &PrimitiveType) -> Option<T>,
    ) -> HashMap<i32, T> {
        let pair = |pair| {
            let id = integer(member(pair, "key")?)? as i32;
            Some((id, decode(member(pair, "value")?, self.columns.get(&id)?)?))
        };
        let pairs = member(file, name).filter(|_| !self.columns.is_empty());
        pairs.map_or(&[][..], items).iter().filter_map(pair).collect()
    }
}

fn member<'a>(record: &'a Value, name: &str) -> Option<&'a Value> {
    let Value::Record(members) = record else { return None };
    present(&members.iter().find(|(it, _)| it == name)?.1)
}

fn present(value: &Value) -> Option<&Value> {
    match value {
        Value::Null => None,
        Value::Union(_, value) => present(value),
        value => Some(value),
    }
}

fn integer(value: &Value) -> Option<i64> {
    match *value {
        Value::Int(it) => Some(it.into()),
        Value::Long(it) => Some(it),
        _ => None,
    }
}

fn text(value: &Value) -> Option<&str> {
    if let Value::String(it) = value { Some(it) } else { None }
}

fn bytes(value: &Value) -> Option<&[u8]> {
    if let Value::Bytes(it) | Value::Fixed(_, it) = value { Some(it) } else { None }
}

fn items(value: &Value) -> &[Value] {
    if let Value::Array(it) = value { it } else { &[] }
}
