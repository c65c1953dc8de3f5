//! Delta logs and Iceberg metadata that are crafted to overflow their reader's stack or fill its
//! memory. Each gets one error that names the table, and no worker exits or exceeds its memory.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use arrow_array::builder::{ListBuilder, MapBuilder, StringBuilder};
use arrow_array::{ArrayRef, RecordBatch, StructArray};
use lazyjoin_testbed::forge::{Forgery, Thrift, varint, zstd_bomb};
use lazyjoin_testbed::{Cluster, ClusterSpec};
use serde_json::{Value, json};

use crate::harness::{Shell, spec};
use crate::hostile_files::{ZSTD, disguised, nested, plain};
use crate::samples::texts;

const MEMORY_BYTES: u64 = 16 << 20;
const GZIP: i64 = 2;
const TOO_LARGE: &str = "more memory than --memory allows";
pub const CHECKPOINT: &str = "_delta_log/00000000000000000000.checkpoint.parquet";
const COMMIT: &str = "_delta_log/00000000000000000000.json";
const METADATA: &str = "metadata/v1.metadata.json";
const LIST: &str = "metadata/list.avro";
const MANIFEST: &str = "metadata/manifest.avro";

/// Makes a table with `make` for each case, overwrites one of its files, and expects a refusal both to
/// read it and to write it.
fn assert_each_is_refused(make: fn(&Path), cases: Vec<(&str, Vec<u8>, &str)>) {
    let shell = Shell::new();
    let worker_args = vec![format!("--shared={}", shell.path("").display())];
    let spec = ClusterSpec { worker_args, memory_bytes: MEMORY_BYTES, ..spec(2) };
    let cluster = Cluster::start(spec).unwrap();
    let shell = shell.on(&cluster);
    shell.load_samples();
    for (number, (name, bytes, why)) in cases.into_iter().enumerate() {
        let (table, folder) = (format!("table{number}"), shell.path(&format!("table{number}")));
        make(&folder);
        fs::write(folder.join(name), bytes).unwrap();
        let url = format!("file://{}", folder.display());
        shell.fails(&format!("attach t {url}"), 2, &[&table, why]);
        if ![LIST, MANIFEST].contains(&name) {
            let format = if name == METADATA { "iceberg" } else { "delta" };
            let join =
                format!("join scans parcels --on id --into {url} --append --format {format}");
            shell.fails(&join, 2, &[&table, why]);
        }
        cluster.ensure_none_ended().unwrap();
        let peak = cluster.workers().map(|node| cluster.usage(node).peak_memory_bytes).max();
        assert!(peak.unwrap() <= MEMORY_BYTES + (64 << 20), "{table} took {peak:?} at its peak");
    }
}

fn bushy_json() -> String {
    format!("{{\"a\":[{}0]}}", "{\"a\":0},\n".repeat(500_000))
}

fn long(number: usize) -> Vec<u8> {
    varint(2 * number as u64)
}

fn sized(bytes: impl AsRef<[u8]>) -> Vec<u8> {
    [&long(bytes.as_ref().len()), bytes.as_ref()].concat()
}

fn record(name: &str, fields: &[(&str, Value)]) -> Value {
    let fields = fields.iter().map(|(name, kind)| json!({ "name": name, "type": kind }));
    json!({ "type": "record", "name": name, "fields": Vec::from_iter(fields) })
}

/// A file of so many equal blocks.
fn avro(schema: &Value, codec: &str, (records, block): (usize, &[u8]), blocks: usize) -> Vec<u8> {
    let metadata = ["avro.schema", &schema.to_string(), "avro.codec", codec].map(sized).concat();
    let block = [long(records), sized(block), vec![b'M'; 16]].concat();
    [b"Obj\x01", &long(2)[..], &metadata, &long(0), &[b'M'; 16], &block.repeat(blocks)].concat()
}

/// A table whose one manifest is yet to be written.
fn iceberg(folder: &Path) {
    let path = |name: &str| folder.join(name).display().to_string();
    let column = json!({ "id": 1, "name": "id", "required": false, "type": "long" });
    let metadata = json!({
        "format-version": 1, "location": path(""), "last-updated-ms": 1, "last-column-id": 1,
        "schema": { "type": "struct", "fields": [column] }, "partition-spec": [],
        "current-snapshot-id": 1,
        "snapshots": [{ "snapshot-id": 1, "timestamp-ms": 1, "manifest-list": path(LIST) }],
    });
    let fields = [
        ("manifest_path", json!("string")),
        ("manifest_length", json!("long")),
        ("partition_spec_id", json!("int")),
        ("added_snapshot_id", json!("long")),
    ];
    let entry = [sized(path(MANIFEST)), long(1), long(0), long(1)].concat();
    fs::create_dir_all(path("metadata")).unwrap();
    fs::write(path("metadata/version-hint.text"), "1").unwrap();
    fs::write(path(METADATA), metadata.to_string()).unwrap();
    fs::write(path(LIST), avro(&record("manifest_file", &fields), "null", (1, &entry), 1)).unwrap();
}

#[test]
fn icebergs_metadata_can_neither_kill_nor_fill_a_worker() {
    let of = |kind: Value| record("r", &[("a", kind)]);
    let mut own_default = of(json!("r"));
    own_default["fields"][0]["default"] = json!({});
    let doubling = (1..30).fold(record("r0", &[("a", json!("null"))]), |inner, level| {
        record(&format!("r{level}"), &[("a", inner), ("b", json!(format!("r{}", level - 1)))])
    });
    let array = |items| of(json!({ "type": "array", "items": items }));
    let names = Vec::from_iter((0..1000).map(|it| format!("f{it}")));
    let fixed = |name| json!({ "type": "fixed", "name": name, "size": 0 });
    let mut long_namespace =
        record("r", &Vec::from_iter(names.iter().map(|it| (&it[..], fixed(it)))));
    long_namespace["namespace"] = "n".repeat(200_000).into();
    let many = [long(5_000_000), vec![0; 5_000_001]].concat();
    let unsound = "not a sound Avro file";
    let files = [
        (avro(&of(json!("r")), "null", (1, &[0; 100]), 1), unsound),
        (avro(&own_default, "null", (1, &[0]), 1), unsound),
        (avro(&doubling, "null", (1, &[0]), 1), unsound),
        (avro(&array("null"), "null", (1, &long(9_000_000)), 1), unsound),
        (avro(&array("long"), "null", (1, &many), 1), TOO_LARGE),
        (avro(&long_namespace, "null", (1, &[0]), 1), TOO_LARGE),
        (avro(&of(json!("long")), "zstandard", (1, &zstd_bomb(&[], 1 << 30, 20)), 1), TOO_LARGE),
    ];
    let in_both = |(file, why): (Vec<u8>, _)| [LIST, MANIFEST].map(|it| (it, file.clone(), why));
    let mut cases = Vec::from_iter(files.into_iter().flat_map(in_both));
    cases.push((METADATA, bushy_json().into(), TOO_LARGE));
    assert_each_is_refused(iceberg, cases);
}

/// Short schemas, in a JSON that suits both formats, of which their libraries would keep much.
fn costly_schemas() -> Vec<Value> {
    let id = std::cell::Cell::new(0);
    let column = |name: &str, kind: Value, metadata: Value| {
        id.update(|it| it + 1);
        let id = id.get();
        json!({ "id": id, "name": name, "type": kind, "required": false, "nullable": true, "metadata": metadata })
    };
    let of = |fields: Vec<Value>| json!({ "type": "struct", "fields": fields });
    let leaf = |name: &str, metadata| column(name, json!("long"), metadata);
    let wide = |count| of(Vec::from_iter((0..count).map(|it| leaf(&format!("c{it}"), json!({})))));
    let noted = |count| of(vec![leaf("x", json!({ "x": vec![json!({ "a": 0 }); count] }))]);
    vec![
        wide(15_000),
        of(vec![column(&"n".repeat(100_000), wide(3000), json!({}))]),
        of(vec![leaf(&"n".repeat(4_000_000), json!({}))]),
        noted(40_000),
        (0..30).fold(noted(4000), |inner, _| of(vec![column("s", inner, json!({}))])),
    ]
}

fn many_properties() -> Value {
    Value::from_iter((0..250_000).map(|it| (format!("k{it}"), "")))
}

#[test]
fn a_costly_iceberg_schema_is_refused_before_it_is_parsed() {
    let table = |schema, properties| {
        let metadata = json!({
            "format-version": 1, "location": "/t", "last-updated-ms": 1, "last-column-id": 1 << 20,
            "schema": schema, "partition-spec": [], "properties": properties,
        });
        (METADATA, metadata.to_string().into(), TOO_LARGE)
    };
    let mut cases =
        Vec::from_iter(costly_schemas().into_iter().take(3).map(|it| table(it, json!({}))));
    cases.push(table(json!({ "type": "struct", "fields": [] }), many_properties()));
    let escaped = json!({ "note": format!("\n{}", "x".repeat(17_000_000)) });
    cases.push(table(json!({ "type": "struct", "fields": [] }), escaped));
    assert_each_is_refused(iceberg, cases);
}

/// It has no clock, so a relapse would show as a test that takes long.
#[test]
fn the_partition_fields_of_an_iceberg_table_are_looked_up_in_linear_time() {
    let shell = Shell::empty();
    let worker_args = vec![format!("--shared={}", shell.path("").display())];
    let spec = ClusterSpec { worker_args, memory_bytes: 1 << 30, threads: 1, ..spec(2) };
    let cluster = Cluster::start(spec).unwrap();
    let shell = shell.on(&cluster);
    let attach = |specs: usize, fields: usize| {
        let column = json!({ "id": 1, "name": "id", "required": false, "type": "long" });
        let schema = |id| json!({ "schema-id": id, "type": "struct", "fields": [column] });
        let field = |id| json!({ "source-id": 1, "field-id": 1000 + id, "name": format!("p{id}"), "transform": "identity" });
        let spec = |id| json!({ "spec-id": id, "fields": Vec::from_iter((0..fields * usize::from(id > 0)).map(field)) });
        let metadata = json!({
            "format-version": 1, "location": "/t", "last-updated-ms": 1, "last-column-id": 1,
            "schemas": Vec::from_iter((0..40_000).map(schema)), "current-schema-id": 0,
            "partition-specs": Vec::from_iter((0..specs).map(spec)), "default-spec-id": 0,
        });
        fs::write(shell.path("1.metadata.json"), metadata.to_string()).unwrap();
        format!("attach t file://{}", shell.path("1.metadata.json").display())
    };
    shell.ok(&attach(400, 256));
    shell.fails(&format!("{} --replace", attach(2, 257)), 2, &["over 256 partition fields"]);
}

#[test]
fn a_costly_delta_schema_is_refused_before_it_is_parsed() {
    let protocol = json!({ "minReaderVersion": 1, "minWriterVersion": 2 });
    let metadata = |schema: &Value, configuration| {
        json!({
            "id": "t", "format": { "provider": "parquet", "options": {} }, "partitionColumns": [],
            "schemaString": schema.to_string(), "configuration": configuration,
        })
    };
    let commit = |metadata| {
        format!("{}\n{}\n", json!({ "protocol": protocol }), json!({ "metaData": metadata }))
    };
    let (schemas, mut cases) = (costly_schemas(), Vec::new());
    cases.extend(schemas.iter().map(|it| (COMMIT, commit(metadata(it, json!({}))))));
    cases.push((
        COMMIT,
        commit(metadata(&json!({ "type": "struct", "fields": [] }), many_properties())),
    ));
    let cases = cases.into_iter().map(|(name, text)| (name, text.into(), TOO_LARGE));
    assert_each_is_refused(delta, cases.collect());
}

pub fn delta(folder: &Path) {
    fs::create_dir_all(folder.join("_delta_log")).unwrap();
    fs::write(folder.join(COMMIT), "{}\n").unwrap();
}

/// A checkpoint of one `metaData` action, whose first page is its id.
fn checkpoint() -> Forgery {
    let group = |members: Vec<(&str, ArrayRef)>| -> ArrayRef {
        Arc::new(StructArray::from(RecordBatch::try_from_iter(members).unwrap()))
    };
    let mut list = ListBuilder::new(StringBuilder::new());
    list.append(true);
    let map = || -> ArrayRef {
        let strings = StringBuilder::new;
        let mut map = MapBuilder::new(None, strings(), strings());
        map.append(true).unwrap();
        Arc::new(map.finish())
    };
    let action = group(vec![
        ("id", texts(0..1)),
        ("format", group(vec![("provider", texts(0..1)), ("options", map())])),
        ("schemaString", texts(0..1)),
        ("partitionColumns", Arc::new(list.finish())),
        ("configuration", map()),
    ]);
    Forgery::of(&plain([("metaData".into(), action)]))
}

#[test]
fn a_delta_log_can_neither_kill_nor_fill_a_worker() {
    let deep = format!("{{\"add\":{{\"path\":{}{}}}}}", "[".repeat(50_000), "]".repeat(50_000));
    let bomb = || {
        let mut bomb = checkpoint();
        bomb.pages[0].set_body(zstd_bomb(&[], 1 << 30, 20), 1 << 30);
        bomb.chunks().take(1).for_each(|chunk| *chunk.field(4) = Thrift::I32(ZSTD));
        bomb
    };
    // The page claims a dictionary that its column does not have.
    let mut damaged = checkpoint();
    *damaged.pages[0].header.field(5).field(2) = Thrift::I32(8);
    // A large checkpoint is read in another way.
    let padded = |mut file: Forgery| {
        file.pages.last_mut().unwrap().set_body(vec![0; 8 << 20], 8 << 20);
        file.into_bytes()
    };
    let json_checkpoint =
        "_delta_log/00000000000000000000.checkpoint.80a083e8-7026-4e79-81be-64bd76c43a11.json";
    let cases = vec![
        (COMMIT, deep.into(), "nested too deeply"),
        (COMMIT, bushy_json().into(), TOO_LARGE),
        (json_checkpoint, bushy_json().into(), TOO_LARGE),
        (CHECKPOINT, nested(20_000).into_bytes(), "nested too deeply"),
        (CHECKPOINT, disguised().into_bytes(), "footer"),
        (CHECKPOINT, bomb().into_bytes(), TOO_LARGE),
        (CHECKPOINT, padded(bomb()), TOO_LARGE),
        (CHECKPOINT, padded(nested(20_000)), "nested too deeply"),
        (CHECKPOINT, damaged.into_bytes(), "Delta log cannot be read"),
    ];
    assert_each_is_refused(delta, cases);
}

#[test]
fn a_page_of_a_checkpoint_that_understates_its_size_does_not_fill_a_worker() {
    let mut zeros = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    zeros.write_all(&vec![0; 1 << 20]).unwrap();
    let mut file = checkpoint();
    file.pages[0].set_body(zeros.finish().unwrap().repeat(150), 100);
    let chunk_bytes = file.pages[0].body.len() as i64 + 64;
    let chunk = file.chunks().next().unwrap();
    *chunk.field(4) = Thrift::I32(GZIP);
    *chunk.field(7) = Thrift::I64(chunk_bytes);
    let cases = vec![(CHECKPOINT, file.into_bytes(), "Delta log")];
    assert_each_is_refused(delta, cases);
}
