//! Makes the metadata file by which a job commits to a table in a folder. It does no I/O, so it can be tried before the intent.

use iceberg::TableUpdate;
use iceberg::spec::{FormatVersion, MAIN_BRANCH, TableMetadata, UnboundPartitionSpec};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::{Base, decode, encode};
use crate::Result;
use crate::iceberg::metadata::{Members, Metadata};
use crate::iceberg::table::file_number;
use crate::iceberg::unreadable;

/// Returns its path in the table's folder, and its bytes.
pub(super) fn next_file(
    metadata: Option<Metadata>,
    updates: &[Value],
    base: &Base,
) -> Result<(String, Vec<u8>)> {
    let mut refs = json!(metadata.as_ref().map(|it| &it.refs));
    let specs = metadata.as_ref().and_then(|it| own_specs(it, base));
    let (version, earlier, updates) = match metadata {
        Some(Metadata { table, location, .. }) => (
            file_number(&location).expect("the file was found by its number") + 1,
            table.into_builder(Some(location)),
            updates,
        ),
        // The updates before the snapshot say what `base` does.
        None => {
            let start = updates.iter().position(|it| it["action"] == "add-snapshot");
            (1, empty_table(base)?.into_builder(None), &updates[start.unwrap_or(0)..])
        }
    };
    let apply = |builder, update| {
        TableUpdate::deserialize(update).map_err(unreadable)?.apply(builder).map_err(unreadable)
    };
    let mut next = updates.iter().try_fold(earlier, apply)?;
    if specs.is_some() {
        let stand_in = UnboundPartitionSpec::builder().build();
        next = next.add_default_partition_spec(stand_in).map_err(unreadable)?;
    }
    let next = next.build().map_err(unreadable)?.metadata;
    // Other writers would look for the name with this table's compression, and not find ours.
    let is_compressed = next
        .properties()
        .get("write.metadata.compression-codec")
        .is_some_and(|it| it.eq_ignore_ascii_case("gzip"));
    // The crate leaves out the branches and tags of version 1.
    let refs = (next.format_version() == FormatVersion::V1).then(|| {
        refs[MAIN_BRANCH]["type"] = "branch".into();
        refs[MAIN_BRANCH]["snapshot-id"] = json!(next.current_snapshot_id());
        refs
    });
    lazyjoin_rows::make_room_for_metadata();
    let mut bytes = encode(&MetadataFile { table: next, refs });
    sort_snapshots(&mut bytes)?;
    if let Some(specs) = specs {
        bytes = Members::of(&bytes)?.with(specs);
    }
    let infix = if is_compressed { ".gz" } else { "" };
    if is_compressed {
        let mut compressed = Vec::new();
        std::io::Read::read_to_end(
            &mut flate2::read::GzEncoder::new(&bytes[..], Default::default()),
            &mut compressed,
        )
        .map_err(unreadable)?;
        bytes = compressed;
    }
    Ok((format!("metadata/v{version}{infix}.metadata.json"), bytes))
}

/// The members that have the partition specs of the next file, unless the crate can write those itself.
///
/// It refuses some default specs that Iceberg's own library makes: `hours(ts)` beside `days(ts)`, or a dropped field
/// of version 1 that keeps its column's name, or whose column is gone.
fn own_specs(metadata: &Metadata, base: &Base) -> Option<Vec<(&'static str, Value)>> {
    let table = &metadata.table;
    let is_refused = base.spec.clone().into_unbound().bind(base.schema.clone()).is_err();
    if !is_refused && metadata.stated_specs.is_none() {
        return None;
    }
    let known = || table.partition_specs_iter().map(|it| json!(it)).collect();
    let mut specs: Vec<Value> = metadata.stated_specs.clone().unwrap_or_else(known);
    let id = base.spec.spec_id();
    specs.extend(table.partition_spec_by_id(id).is_none().then(|| json!(base.spec)));
    specs.sort_by_key(|it| it["spec-id"].as_i64());
    let default = specs.iter().find(|it| it["spec-id"] == id).map(|it| it["fields"].clone());
    let default = default.filter(|_| table.format_version() == FormatVersion::V1);
    let members = [("partition-specs", specs.into()), ("default-spec-id", id.into())];
    Some(members.into_iter().chain(default.map(|it| ("partition-spec", it))).collect())
}

#[derive(Serialize)]
struct MetadataFile {
    #[serde(flatten)]
    table: TableMetadata,
    #[serde(skip_serializing_if = "Option::is_none")]
    refs: Option<Value>,
}

/// Puts the snapshots of a metadata file in the order of their commits. The crate writes them in none,
/// but other libraries keep that order, and their users take the last snapshot for the newest.
fn sort_snapshots(file: &mut [u8]) -> Result<()> {
    #[derive(Deserialize)]
    struct File<'a> {
        #[serde(borrow, default)]
        snapshots: Vec<&'a RawValue>,
    }
    #[derive(Deserialize)]
    #[serde(rename_all = "kebab-case")]
    struct Snapshot {
        sequence_number: Option<i64>,
        timestamp_ms: i64,
    }
    let File { snapshots } = serde_json::from_slice(file).map_err(unreadable)?;
    let mut texts = Vec::from_iter(snapshots.into_iter().map(RawValue::get));
    let Some(start) = texts.first().map(|it| it.as_ptr().addr() - file.as_ptr().addr()) else {
        return Ok(());
    };
    texts.sort_by_cached_key(|text| {
        decode(text.as_bytes()).ok().map(|it: Snapshot| (it.sequence_number, it.timestamp_ms))
    });
    // The file has no spaces, so they take the same room in any order.
    let sorted = texts.join(",");
    file[start..][..sorted.len()].copy_from_slice(sorted.as_bytes());
    Ok(())
}

/// The crate's own constructor would number the fields afresh.
fn empty_table(Base { uuid, location, schema, spec, .. }: &Base) -> Result<TableMetadata> {
    let json = json!({
        "format-version": schema.calc_min_compatible_format().max(FormatVersion::V2),
        "table-uuid": uuid,
        "location": location,
        "last-sequence-number": 0,
        "last-updated-ms": 0,
        "last-column-id": schema.highest_field_id(),
        "schemas": [schema],
        "current-schema-id": schema.schema_id(),
        "partition-specs": [spec],
        "default-spec-id": spec.spec_id(),
        "last-partition-id": spec.highest_field_id().unwrap_or(999),
        "sort-orders": [{ "order-id": 0, "fields": [] }],
        "default-sort-order-id": 0,
        "next-row-id": 0,
    });
    serde_json::from_value(json).map_err(unreadable)
}
