//! One version of a table's metadata, and the choice of a snapshot in it.

use std::borrow::Cow;
use std::collections::HashMap;
use std::io::Read;

use flate2::read::MultiGzDecoder;
use iceberg::spec::{
    MAIN_BRANCH, ManifestEntry, NameMapping, NestedFieldRef, PartitionSpecRef, PrimitiveType,
    SchemaRef, SnapshotRef, SnapshotReference, TableMetadata, Type,
};
use lazyjoin_model::{Checksum, Origin, TableIdentity};
use lazyjoin_predicate::excerpt;
use lazyjoin_protocol::Fault;
use serde::Deserialize;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};
use uuid::Uuid;
use uuid::fmt::Hyphenated;
use xxhash_rust::xxh3::xxh3_64;

use super::{file_bytes_max, unknown_transforms, unreadable, unsupported, void_fields};
use crate::Result;
use crate::schema_size::SchemaSize;
use crate::steps::hold;

const NAME_MAPPING: &str = "schema.name-mapping.default";

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
/// The ids of partition fields begin at 1000.
const NO_PARTITION_ID: i64 = 999;
const FORMAT_VERSION_MAX: u64 = 3;
/// Each is looked at for every manifest and file, on a thread that the worker cannot spare for long.
const PARTITION_FIELDS_MAX: usize = 256;
/// Each entry of a larger object, such as the table's properties, is copied into a hash table too.
const SMALL_OBJECT_ENTRIES: usize = 24;
const ENTRY_BYTES: usize = 400;
/// The smallest worker has room for no more than this of metadata and its text, since a commit copies it.
const PARSED_BYTES_ALWAYS_ALLOWED: usize = 36 << 20;

pub(super) struct Metadata {
    pub table: TableMetadata,
    /// Where the metadata file is.
    pub location: String,
    /// The branches and tags. The crate does not tell which is which, and drops those of version 1.
    pub refs: HashMap<String, SnapshotReference>,
    /// The id of the schema by which the table is read.
    schema_id: i32,
    /// Each field as the first of the [schemas](Metadata::schemas) has it.
    fields: HashMap<i32, NestedFieldRef>,
    /// The manifests of each snapshot that names them itself, as version 1 allows, and so has no list.
    pub named_manifests: HashMap<i64, Vec<String>>,
    /// The partition specs, if those were [restated](void_fields). A commit writes these back.
    pub stated_specs: Option<Vec<Value>>,
    /// The `s3.endpoint` that a catalog has stated for this table. No request is sent there.
    pub endpoint: Option<String>,
}

/// For a scan, metadata that the crate would refuse is restated in a form that it takes. A commit would
/// write that form back.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    Scan,
    Commit,
}

fn too_large() -> Fault {
    unreadable("it needs more memory than --memory allows; expire some of its snapshots")
}

/// Fails if this JSON is too large to parse. It could take a hundred times the memory of its text.
fn check_size(text: &[u8]) -> Result<()> {
    let (mut bytes, mut entries) = (lazyjoin_rows::json_memory_bytes(text), 0);
    for byte in text {
        entries = if *byte == b'{' { 0 } else { entries + usize::from(*byte == b':') };
        bytes += if *byte == b':' && entries > SMALL_OBJECT_ENTRIES { ENTRY_BYTES } else { 0 };
    }
    let room = PARSED_BYTES_ALWAYS_ALLOWED + 10 * lazyjoin_rows::oversized_reserve();
    let fits = bytes + text.len() <= room && bytes <= 4 * lazyjoin_rows::list_bytes_max();
    if fits { hold(bytes).map_err(unreadable) } else { Err(too_large()) }
}

pub(super) fn parse_json(text: &[u8]) -> Result<Value> {
    check_size(text)?;
    serde_json::from_slice(text).map_err(unreadable)
}

/// A JSON object whose members are parsed one at a time. A tree of all of a table's snapshots and
/// schemas would take more memory than the table does.
pub(super) struct Members<'a>(HashMap<String, &'a RawValue>);

impl<'a> Members<'a> {
    pub fn of(text: &'a [u8]) -> Result<Members<'a>> {
        check_size(text)?;
        serde_json::from_slice(text).map(Members).map_err(unreadable)
    }

    /// An absent member is null.
    pub fn text(&self, name: &str) -> &'a str {
        self.0.get(name).map_or("null", |it| it.get())
    }

    pub fn get<T: Deserialize<'a>>(&self, name: &str) -> Result<T> {
        serde_json::from_str(self.text(name)).map_err(unreadable)
    }

    /// The object's text, with these members added or replaced.
    pub fn with(&self, members: Vec<(&str, Value)>) -> Vec<u8> {
        let raw = |(name, value)| (name, to_raw_value(&value).expect("it is JSON"));
        let members = Vec::from_iter(members.into_iter().map(raw));
        let own = self.0.iter().map(|(name, value)| (name.as_str(), *value));
        let all: HashMap<_, _> =
            own.chain(members.iter().map(|(name, it)| (*name, &**it))).collect();
        serde_json::to_vec(&all).expect("it is JSON")
    }

    /// Visits the items of the list `many`, and the member `one` by which version 1 has just one.
    pub fn visit(
        &self,
        many: &str,
        one: &str,
        mut it: impl FnMut(Value) -> Result<()>,
    ) -> Result<()> {
        let items = self.get::<Option<Vec<&RawValue>>>(many)?.into_iter().flatten();
        let mut items = items.chain(self.0.get(one).copied());
        items.try_for_each(|item| it(serde_json::from_str(item.get()).map_err(unreadable)?))
    }
}

impl Metadata {
    pub fn of_file(bytes: &[u8], location: String, purpose: Purpose) -> Result<Metadata> {
        Metadata::of_json(&Metadata::decompressed(bytes)?, location, purpose)
    }

    pub fn decompressed(bytes: &[u8]) -> Result<Cow<'_, [u8]>> {
        if !bytes.starts_with(&GZIP_MAGIC) {
            return Ok(bytes.into());
        }
        let mut text = Vec::new();
        MultiGzDecoder::new(bytes)
            .take(file_bytes_max() as u64 + 1)
            .read_to_end(&mut text)
            .map_err(unreadable)?;
        if text.len() > file_bytes_max() { Err(too_large()) } else { Ok(text.into()) }
    }

    /// The crate says only that it could not parse the metadata, so what it is known to refuse is
    /// looked for first, and named.
    pub fn of_json(text: &[u8], location: String, purpose: Purpose) -> Result<Metadata> {
        let json = Members::of(text)?;
        lazyjoin_rows::make_room_for_metadata();
        match json.get::<u64>("format-version") {
            Ok(1..=FORMAT_VERSION_MAX) => {}
            Ok(version) => return Err(unsupported(format!("format version {version}"))),
            Err(_) => return Err(unreadable("it states no format version")),
        }
        if !json.get::<Value>("properties")?["encryption.key-id"].is_null() {
            return Err(unsupported("encryption"));
        }
        let (mut size, mut has_defaults) = (SchemaSize::default(), false);
        json.visit("schemas", "schema", |schema| {
            size.add(&schema).map_err(unreadable)?;
            has_defaults |= has_initial_default(&schema);
            check_types(&schema, "")
        })?;
        let (mut last_partition_id, mut has_void) = (NO_PARTITION_ID, false);
        json.visit("partition-specs", "partition-spec", |spec| {
            let fields = spec.get("fields").unwrap_or(&spec).as_array();
            let fields = fields.map_or(&[][..], Vec::as_slice);
            if fields.len() > PARTITION_FIELDS_MAX {
                return Err(unsupported(format!("over {PARTITION_FIELDS_MAX} partition fields")));
            }
            has_void |= fields.iter().any(|it| it["transform"] == "void");
            let ids = fields.iter().filter_map(|it| it["field-id"].as_i64());
            last_partition_id = ids.fold(last_partition_id, i64::max);
            Ok(())
        })?;
        let refs = json.get::<Option<_>>("refs")?.unwrap_or_default();
        let (mut restated, mut named_manifests) = (Vec::new(), HashMap::new());
        let version = json.text("format-version");
        // Version 1 need not state it. The crate would take the id of a spec, and a commit would write that.
        if version == "1" && !json.0.contains_key("last-partition-id") {
            restated.push(("last-partition-id", json!(last_partition_id)));
        }
        if purpose == Purpose::Scan && version == "1" {
            restated.extend(with_lists(&json, &mut named_manifests)?.map(|it| ("snapshots", it)));
        }
        let mut stated_specs = None;
        if has_void && let Some(specs) = void_fields::with_present_sources(&json)? {
            restated.push(("partition-specs", specs));
            stated_specs = json.get("partition-specs")?;
        }
        for name in ["partition-specs", "sort-orders"] {
            let earlier = restated.iter().find(|it| it.0 == name).map(|it| it.1.clone());
            let mut list = earlier.map_or_else(|| json.get(name), Ok)?;
            match unknown_transforms::rename(&mut list) {
                None => {}
                Some(_) if purpose == Purpose::Scan => restated.push((name, list)),
                Some(it) => return Err(unsupported(format!("the transform `{}`", excerpt(&it)))),
            }
        }
        // pyiceberg gives defaults to the columns of version 2, which is otherwise read as version 3 is.
        if purpose == Purpose::Scan && version == "2" && has_defaults {
            restated.extend([("format-version", json!(3)), ("next-row-id", json!(0))]);
        }
        let restated = (!restated.is_empty()).then(|| json.with(restated));
        drop(json);
        let table: TableMetadata =
            serde_json::from_slice(restated.as_deref().unwrap_or(text)).map_err(unreadable)?;
        lazyjoin_rows::make_room_for_metadata();
        let (schema_id, fields) = (table.current_schema_id(), HashMap::new());
        Ok(Metadata {
            table,
            location,
            refs,
            schema_id,
            fields,
            named_manifests,
            stated_specs,
            endpoint: None,
        }
        .read_by(schema_id))
    }

    /// Has manifests decoded by the types of this schema. A table that is replaced keeps the ids of its
    /// fields, and may give them any other type.
    pub fn read_by(self, schema_id: i32) -> Metadata {
        let metadata = Metadata { schema_id, ..self };
        let mut fields = HashMap::new();
        for (&id, field) in metadata.schemas().into_iter().flat_map(|it| it.field_id_to_fields()) {
            fields.entry(id).or_insert_with(|| field.clone());
        }
        Metadata { fields, ..metadata }
    }

    /// The snapshot that `wanted` names, or else the current one, with the schema to read it by. As
    /// in Spark, a branch has the table's present columns, and a tag or an id has those of its time.
    pub fn choose(&self, wanted: Option<&str>) -> Result<(Option<&SnapshotRef>, SchemaRef)> {
        let (table, current) = (&self.table, self.table.current_schema().clone());
        let Some(wanted) = wanted.filter(|&it| it != MAIN_BRANCH) else {
            return Ok((table.current_snapshot(), current));
        };
        let named = self.refs.get(wanted);
        let id = named.map(|it| it.snapshot_id).or(wanted
            .strip_prefix('v')
            .unwrap_or(wanted)
            .parse()
            .ok());
        let snapshot = id.and_then(|id| table.snapshot_by_id(id)).ok_or_else(|| {
            let current =
                table.current_snapshot_id().map(|id| format!("; its current snapshot is {id}"));
            let current = current.unwrap_or_default();
            Fault::Unreadable(format!(
                "the Iceberg table has no snapshot, branch or tag `{wanted}`{current}"
            ))
        })?;
        let is_branch = named.is_some_and(SnapshotReference::is_branch);
        Ok((
            Some(snapshot),
            if is_branch { current } else { snapshot.schema(table).map_err(unreadable)? },
        ))
    }

    /// A copy of a table has its UUID too, but another location.
    pub fn identity(&self, branch: &str) -> TableIdentity {
        self.identity_at(self.table.location(), branch)
    }

    /// The [`Origin::uuid`] of one of its branches.
    pub fn uuid_of(&self, branch: &str) -> Checksum {
        Checksum(xxh3_64(format!("{} {branch}", self.table.uuid()).as_bytes()))
    }

    /// Whether `origin` is a snapshot of this table's main branch, from before its location was changed.
    /// The paths of its earlier metadata show where it has been. The snapshot itself may have expired.
    pub fn has_moved_from(&self, origin: &Origin) -> bool {
        let files = self.table.metadata_log().iter().map(|it| it.metadata_file.as_str());
        let files = files.chain(self.table.snapshots().map(|it| it.manifest_list()));
        let mut locations = files.filter_map(|it| Some(it.rsplit_once("/metadata/")?.0));
        locations.any(|it| self.identity_at(it, MAIN_BRANCH) == origin.table)
    }

    fn identity_at(&self, location: &str, branch: &str) -> TableIdentity {
        TableIdentity(xxh3_64(format!("{} {location} {branch}", self.table.uuid()).as_bytes()))
    }

    pub fn spec(&self, id: i32) -> Result<&PartitionSpecRef> {
        let spec = self.table.partition_spec_by_id(id);
        spec.ok_or_else(|| unreadable(format!("`{}` lacks the partition spec {id}", self.location)))
    }

    /// Every schema that the table has had, first the one by which it is read, and then the newest.
    /// Between two replacements a field's type only widens, so the first that has a field can hold its values.
    pub fn schemas(&self) -> Vec<&SchemaRef> {
        let mut schemas = Vec::from_iter(self.table.schemas_iter());
        schemas.sort_by_key(|it| (it.schema_id() != self.schema_id, -i64::from(it.schema_id())));
        schemas
    }

    /// A field, even one that has been dropped.
    pub fn field(&self, id: i32) -> Option<&NestedFieldRef> {
        self.fields.get(&id)
    }

    pub fn primitive_type(&self, id: i32) -> Option<PrimitiveType> {
        self.field(id)?.field_type.as_primitive_type().cloned()
    }

    /// Whether files may have been imported, since `add_files` gives a table a name mapping. So do some catalogs.
    pub fn has_imports(&self) -> bool {
        self.table.properties().contains_key(NAME_MAPPING)
    }

    /// It is not if it is named as by lazyjoin, or like `00000-0-UUID.parquet` as by Iceberg's own libraries.
    pub fn may_be_imported(&self, path: &str) -> bool {
        let mut names = path.rsplit('/');
        let parts = Vec::from_iter(names.next().unwrap_or_default().splitn(3, '-'));
        let is_number = |it: &str| it.parse::<u64>().is_ok();
        let is_by_library = matches!(parts[..], [task, run, _] if task.len() == 5 && is_number(task) && is_number(run));
        self.has_imports() && !is_by_library && !names.any(lazyjoin_model::is_job_folder)
    }

    /// Whether the commit that added the file is known to have written it too, and so to have taken its
    /// partition from its rows. pyiceberg draws a UUID for each commit, and ends the names of its manifest list
    /// and of the files that it writes with it. An imported file was named before that, wherever it lies.
    pub fn is_written_by_its_commit(&self, entry: &ManifestEntry) -> bool {
        let uuid = |path: &str, extension: &str| {
            let stem = path.strip_suffix(extension)?;
            Uuid::try_parse(stem.get(stem.len().checked_sub(Hyphenated::LENGTH)?..)?).ok()
        };
        let commit = entry.snapshot_id.and_then(|id| self.table.snapshot_by_id(id));
        let commit = commit.and_then(|it| uuid(it.manifest_list(), ".avro"));
        commit.is_some() && commit == uuid(entry.file_path(), ".parquet")
    }

    /// How to find the fields in files that were added to the table without field ids.
    pub fn name_mapping(&self) -> Result<Option<NameMapping>> {
        let text = self.table.properties().get(NAME_MAPPING);
        text.map(|it| serde_json::from_str(it)).transpose().map_err(unreadable)
    }
}

/// If some snapshots name their manifests, moves those to `named`, and returns all the snapshots with a
/// stand-in for the lists that they lack.
fn with_lists(json: &Members<'_>, named: &mut HashMap<i64, Vec<String>>) -> Result<Option<Value>> {
    if !json.text("snapshots").contains("\"manifests\"") {
        return Ok(None);
    }
    let mut snapshots: Vec<serde_json::Map<String, Value>> = json.get("snapshots")?;
    for snapshot in &mut snapshots {
        let id = snapshot.get("snapshot-id").and_then(Value::as_i64);
        if let Some((id, manifests)) = id.zip(snapshot.remove("manifests"))
            && snapshot.get("manifest-list").is_none_or(Value::is_null)
        {
            named.insert(id, serde_json::from_value(manifests).map_err(unreadable)?);
            snapshot.insert("manifest-list".into(), json!(""));
        }
    }
    Ok(Some(snapshots.into()))
}

/// Whether some field within this type has one.
fn has_initial_default(json: &Value) -> bool {
    let fields = json["fields"].as_array().into_iter().flatten();
    let parts = ["type", "element", "key", "value"].into_iter().filter_map(|part| json.get(part));
    !json["initial-default"].is_null() || fields.chain(parts).any(has_initial_default)
}

/// `json` is a type, and `column` is the field that has it.
fn check_types(json: &Value, column: &str) -> Result<()> {
    if let Some(name) = json.as_str().filter(|_| Type::deserialize(json).is_err()) {
        return Err(unsupported(format!("the type {name} for `{column}`")));
    }
    for field in json["fields"].as_array().into_iter().flatten() {
        check_types(&field["type"], field["name"].as_str().unwrap_or_default())?;
    }
    let mut parts = ["element", "key", "value"].into_iter().filter_map(|part| json.get(part));
    parts.try_for_each(|part| check_types(part, column))
}
