//! The adapter for a table whose files a host, such as Spark, has planned itself and written down
//! as JSON. docs/reference/file-lists.md describes that JSON for its writers.
//!
//! No store is contacted here. The host has seen the size of every file, and reads check that. For a
//! refresh, the workers then stamp the files.

use std::collections::BTreeMap;

use delta_kernel::schema::StructType;
use delta_kernel::table_features::ColumnMappingMode;
use lazyjoin_model::{
    DeleteFile, DeleteFiles, Deletes, DeletionVector, Location, Object, PartitionValues, Schema,
    Span, Url,
};
use lazyjoin_protocol::objects::{Listed, ListedObject};
use lazyjoin_protocol::snapshot::{Snapshot, SnapshotFile};
use serde::Deserialize;

use crate::deletion_vector::MAGIC;
use crate::delta::columns;

type Result<T> = std::result::Result<T, String>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FileList {
    location: String,
    schema: StructType,
    #[serde(default)]
    match_by: MatchBy,
    #[serde(default)]
    strict: bool,
    files: Vec<DataFile>,
    #[serde(default)]
    delete_files: Vec<ListedDeleteFile>,
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
enum MatchBy {
    #[default]
    Name,
    FieldId,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DataFile {
    url: String,
    bytes: u64,
    rows: Option<u64>,
    #[serde(default)]
    partition_values: BTreeMap<String, Option<String>>,
    deletion_vector: Option<ListedVector>,
    /// Positions in the list's own `delete_files`.
    #[serde(default)]
    delete_files: Vec<usize>,
}

#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields)]
enum ListedVector {
    Inline { rows: u64, bitmap: String },
    InFile { rows: u64, url: String, file_bytes: u64, offset: u64, bytes: u64 },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ListedDeleteFile {
    url: String,
    bytes: u64,
    key: Option<StructType>,
}

/// Returns the table's location, which only names it in messages, and its files.
pub fn parse_file_list(json: &[u8]) -> Result<(Url, Listed)> {
    let mut list: FileList = serde_json::from_slice(json).map_err(|error| error.to_string())?;
    let schema = declare(&list.schema, list.match_by, list.strict)?;
    let (delete_files, references) = group_by_key(&list.delete_files, list.match_by)?;

    list.files.sort_by(|a, b| a.url.cmp(&b.url));
    let (mut objects, mut files) = (Vec::new(), Vec::new());
    for file in &list.files {
        let object = object(&file.url)?;
        if let Some(name) = file.partition_values.keys().find(|it| !list.schema.contains(it)) {
            return Err(format!("the schema has no partition column `{name}`"));
        }
        let values = file.partition_values.iter().map(|(name, it)| (name.as_str(), it.as_deref()));
        let partition_values = PartitionValues::of_values(values, |it| list.schema.contains(it))
            .map_err(|name| format!("a partition column cannot be named `{name}`"))?;
        let shared = file.delete_files.iter().map(|&at| {
            references.get(at).cloned().ok_or_else(|| format!("there is no delete file {at}"))
        });
        let deletes = file.deletion_vector.iter().map(deletes).chain(shared);
        files.push(SnapshotFile {
            addition: Default::default(),
            path: object.url.to_string(),
            rows: file.rows,
            partition_values,
            deletes: deletes.collect::<Result<_>>()?,
        });
        objects.push(ListedObject { object, bytes: file.bytes });
    }
    let snapshot = Some(Snapshot { schema, files, delete_files });
    let location = Url::parse(&list.location).map_err(|error| format!("its location: {error}"))?;
    Ok((
        location,
        Listed {
            objects,
            snapshot,
            unseen: None,
            left_out: Default::default(),
            version: None,
            origin: None,
        },
    ))
}

/// Spark's JSON for a schema is also Delta's, whose column mapping has all that a list needs.
fn declare(schema: &StructType, match_by: MatchBy, is_strict: bool) -> Result<Schema> {
    let mode = match match_by {
        MatchBy::Name => ColumnMappingMode::Name,
        MatchBy::FieldId => ColumnMappingMode::Id,
    };
    let declare = if is_strict { columns::declare_strict } else { columns::declare };
    declare(schema, mode).map_err(|fault| fault.to_string())
}

/// Returns one list for each distinct key, and for each of `files`, the reference to its place.
fn group_by_key(
    files: &[ListedDeleteFile],
    match_by: MatchBy,
) -> Result<(Vec<DeleteFiles>, Vec<Deletes>)> {
    let (mut lists, mut references) = (Vec::<DeleteFiles>::new(), Vec::new());
    for file in files {
        let key = file.key.as_ref().map(|key| declare(key, match_by, false)).transpose()?;
        let list = lists.iter().position(|list| list.key == key).unwrap_or_else(|| {
            lists.push(DeleteFiles { key, files: Vec::new() });
            lists.len() - 1
        });
        let start = lists[list].files.len() as u32;
        lists[list].files.push(DeleteFile { object: object(&file.url)?, bytes: file.bytes });
        references
            .push(Deletes::Shared { list: list as u32, files: Span { start, end: start + 1 } });
    }
    Ok((lists, references))
}

fn deletes(vector: &ListedVector) -> Result<Deletes> {
    match *vector {
        ListedVector::InFile { rows, ref url, file_bytes, offset, bytes } => {
            let file = Location::Object(Box::new(object(url)?));
            Ok(Deletes::Vector(DeletionVector { rows, file, file_bytes, offset, bytes }))
        }
        ListedVector::Inline { rows, ref bitmap } => {
            let byte = |at| u8::from_str_radix(bitmap.get(at..at + 2)?, 16).ok();
            let bytes: Option<Vec<u8>> = (0..bitmap.len()).step_by(2).map(byte).collect();
            let bytes = bytes.as_deref().and_then(|it| it.strip_prefix(&MAGIC));
            let bytes =
                bytes.ok_or("an inline deletion vector is not a portable Roaring bitmap")?;
            Ok(Deletes::Bitmap { rows, bytes: bytes.to_vec() })
        }
    }
}

fn object(url: &str) -> Result<Object> {
    lazyjoin_model::refuse_secrets(url).map_err(|error| error.to_string())?;
    Url::of_object(url).map(Object::immutable).map_err(|error| format!("`{url}`: {error}"))
}
