//! A worker never holds the whole list of a table's files. Long names stand in for many files here.

use std::fs;
use std::os::unix::fs::symlink;

use lazyjoin_testbed::s3::S3;
use lazyjoin_testbed::{Cluster, ClusterSpec};
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::{Shell, assert_within_memory, cluster_from, spec, wait_until};
use crate::recovering::lose_coordinators;
use crate::samples::{self, numbers};
use crate::table_formats::ICEBERG_TABLES;

/// A new leader begins these long listings again, and a lone one is never replaced.
fn small_workers() -> ClusterSpec {
    ClusterSpec { coordinators: 1, memory_bytes: 16 << 20, ..spec(2) }
}

#[test]
fn a_folder_with_megabytes_of_names_is_attached_within_memory() {
    const FILES: usize = 6000;
    // This listing is quick, and so can also show that a quorum takes megabytes of names.
    let (cluster, shell) = cluster_from(ClusterSpec { coordinators: 3, ..small_workers() });
    let deep = vec!["d".repeat(250); 14].join("/");
    let file = |number| cluster.input_dir(0).join(format!("t/{deep}/{number}.parquet"));
    samples::write(&file(0), [("id", numbers(0..1))]);
    (1..FILES).for_each(|number| fs::hard_link(file(0), file(number)).unwrap());
    let attached = shell.json("attach t t --min-copies 1");
    assert_eq!((&attached["files"], &attached["rows"]), (&FILES.into(), &FILES.into()));
    assert_within_memory(&cluster);
}

/// This is about the longest manifest that an attached table gets.
#[test]
fn a_long_manifest_is_stored_and_recovered_within_memory() {
    const FILES: usize = 8400;
    let (cluster, shell) = cluster_from(small_workers());
    let (first, mut random) = (cluster.input_dir(0).join("0.parquet"), StdRng::seed_from_u64(1));
    samples::write(&first, [("id", numbers(0..1))]);
    let folder = cluster.input_dir(0).join("t").join(vec!["d".repeat(250); 13].join("/"));
    fs::create_dir_all(&folder).unwrap();
    for _ in 0..FILES {
        let name = Alphanumeric.sample_string(&mut random, 240);
        fs::hard_link(&first, folder.join(name + ".parquet")).unwrap();
    }
    shell.ok("attach t t --min-copies 1");
    lose_coordinators(&cluster);
    let peak = || cluster.workers().map(|it| cluster.usage(it).peak_memory_bytes).max().unwrap();
    let before = peak();
    assert_eq!(shell.json("recover")["tables"][0]["state"], "recovered");
    assert!(peak() < before + (16 << 20), "a worker grew from {before} to {} bytes", peak());
    assert_eq!(shell.json("describe t")["rows"], FILES);
    assert_within_memory(&cluster);
}

/// Attaches a Delta table with these files and one real one. `is_removed` says whether a second
/// version removes them. Returns how many files the table has.
fn attach_delta(files: Vec<(String, String)>, is_removed: bool) -> (Value, Cluster) {
    let (s3, shell) = (S3::start().unwrap(), Shell::empty());
    samples::write(&shell.path("t/0.parquet"), [("id", numbers(0..1))]);
    let size = shell.path("t/0.parquet").metadata().unwrap().len();
    let field = json!({"name": "id", "type": "long", "nullable": true, "metadata": {}});
    let schema = json!({"type": "struct", "fields": [field]}).to_string();
    let add = |path: &str, padding: &str| {
        let stats = format!(r#"{{"numRecords": 1, "padding": "{padding}"}}"#);
        json!({"add": {"path": path, "size": size, "stats": stats, "partitionValues": {},
            "modificationTime": 0, "dataChange": true}})
    };
    let mut first = vec![
        json!({"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}}),
        json!({"metaData": {"id": "t", "format": {"provider": "parquet", "options": {}},
            "schemaString": schema, "partitionColumns": [], "configuration": {}}}),
        add("0.parquet", ""),
    ];
    first.extend(files.iter().map(|(path, padding)| add(path, padding)));
    let removals =
        files.iter().map(|(path, _)| json!({"remove": {"path": path, "dataChange": true}}));
    fs::create_dir(shell.path("t/_delta_log")).unwrap();
    for (version, actions) in
        [first].into_iter().chain(is_removed.then(|| removals.collect())).enumerate()
    {
        let lines = Vec::from_iter(actions.iter().map(Value::to_string));
        fs::write(shell.path(&format!("t/_delta_log/{version:020}.json")), lines.join("\n"))
            .unwrap();
    }
    s3.put(&shell.path("t"), "t").unwrap();
    let cluster = Cluster::start(ClusterSpec { env: s3.env(), ..small_workers() }).unwrap();
    (shell.on(&cluster).json("attach t s3://lake/t")["files"].clone(), cluster)
}

/// Random names hardly compress, so this manifest takes 22 MB on the wire, like one of 700,000 files.
#[test]
fn a_keeper_never_holds_a_whole_manifest() {
    let mut random = StdRng::seed_from_u64(1);
    let file = |_| (Alphanumeric.sample_string(&mut random, 10_000) + ".parquet", String::new());
    let (files, cluster) = attach_delta((1..3000).map(file).collect(), false);
    assert_eq!(files, 3000);
    // A worker that comes back empty is sent the manifest, and has done nothing else.
    let keeper = cluster.workers().next().unwrap();
    cluster.kill(keeper);
    cluster.wipe(keeper).unwrap();
    cluster.start_node(keeper).unwrap();
    wait_until(|| {
        let mut jobs = fs::read_dir(cluster.data_dir(keeper).join("store")).into_iter().flatten();
        jobs.any(|job| job.unwrap().path().join("manifest.json").exists())
    });
    // `peak_memory_bytes` may include all the code that a start runs, which is more than this manifest.
    let usage = cluster.usage_since_start(keeper);
    let peak = usage.peak_less_code_bytes;
    assert!((1..22 << 20).contains(&peak), "the keeper took {usage:?}");
    // The recovery has only this keeper's manifest.
    let other = cluster.workers().last().unwrap();
    cluster.kill(other);
    cluster.wipe(other).unwrap();
    lose_coordinators(&cluster);
    cluster.start_node(other).unwrap();
    let recover = format!("recover --accept-lost-disk {}", cluster.address(other));
    assert_eq!(Shell::empty().on(&cluster).json(&recover)["tables"][0]["state"], "recovered");
    assert_within_memory(&cluster);
}

#[test]
fn a_delta_commit_that_is_larger_than_the_memory_is_read_within_it() {
    let file = |number| (format!("{number}.parquet"), "x".repeat(10_000));
    let (files, cluster) = attach_delta((1..10_000).map(file).collect(), false);
    assert_eq!(files, 10_000);
    assert_within_memory(&cluster);
}

#[test]
fn many_long_actions_of_a_delta_commit_are_read_within_memory() {
    let file =
        |number| (format!("{number}.parquet"), "x".repeat(if number < 130 { 500_000 } else { 0 }));
    let (files, cluster) = attach_delta((1..1100).map(file).collect(), false);
    assert_eq!(files, 1100);
    assert_within_memory(&cluster);
}

#[test]
fn the_names_in_the_commits_since_a_checkpoint_are_read_within_memory() {
    let file = |number| (format!("{}/{number}.parquet", "d".repeat(10_000)), String::new());
    let (files, cluster) = attach_delta((1..8000).map(file).collect(), true);
    assert_eq!(files, 1);
    assert_within_memory(&cluster);
}

/// Runs Python in a folder that small workers share. Returns the folder's URL too.
fn after_python(code: &str) -> (Cluster, Shell, String) {
    let (s3, shell) = (S3::start().unwrap(), Shell::empty());
    let folder = shell.path("").canonicalize().unwrap();
    s3.run_python(&folder, code).unwrap();
    let worker_args = vec!["--shared".into(), folder.display().to_string()];
    let cluster = Cluster::start(ClusterSpec { worker_args, ..small_workers() }).unwrap();
    let shell = shell.on(&cluster);
    (cluster, shell, format!("file://{}", folder.display()))
}

/// Many columns stand in for many files, since the list has the statistics of each.
#[test]
fn a_result_with_a_long_list_of_files_is_committed_within_memory() {
    let (cluster, shell, url) = after_python(
        "
import os, pyarrow as pa, pyarrow.parquet as pq
keys = list(range(1500))
texts = {f'c{it}': [f'{key:032}' for key in keys] for it in range(300)}
for name, columns in [('l', texts), ('r', {})]:
    os.mkdir(name)
    pq.write_table(pa.table({'k': keys, **columns}), f'{name}/0.parquet')
",
    );
    shell.ok(&format!("join {url}/l {url}/r --on k --into {url}/out --partition-by k"));
    assert_within_memory(&cluster);
    let iceberg = format!("--into {url}/ice --format iceberg --partition-by k");
    shell.ok(&format!("join {url}/l {url}/r --on k {iceberg}"));
    assert_within_memory(&cluster);
}

/// File `n` claims `n` rows. The commits that follow remove files of the checkpoint and of each
/// other, bring some back, and are long enough to be replayed in several slices.
#[test]
fn a_large_checkpoint_and_long_commits_give_each_live_file_once_within_memory() {
    let code = r#"
import json, os, random, pyarrow as pa, pyarrow.parquet as pq
from deltalake import DeltaTable, write_deltalake
write_deltalake("t", pa.table({"id": [1]}))
def add(n, padding=""):
    stats = json.dumps({"numRecords": n + 1, "padding": padding})
    return {"add": dict(path=f"{n}.parquet", size=1000, stats=stats, partitionValues={}, modificationTime=0, dataChange=True)}
def remove(n):
    return {"remove": dict(path=f"{n}.parquet", dataChange=True)}
def commit(version, *lists):
    with open(f"t/_delta_log/{version:020}.json", "w") as file:
        file.writelines(json.dumps(it) + "\n" for actions in lists for it in actions)
commit(1, (add(n, random.randbytes(6000).hex()) for n in range(6000)))
DeltaTable("t").create_checkpoint()
checkpoint = f"t/_delta_log/{1:020}.checkpoint.parquet"
pq.write_table(pq.read_table(checkpoint), checkpoint, use_dictionary=False, write_batch_size=16)
os.remove(f"t/_delta_log/{0:020}.json")
os.remove(f"t/_delta_log/{1:020}.json")
commit(2, map(add, range(6000, 7000)), (remove(f"{'d' * 10000}/{n}") for n in range(2000)))
commit(3, map(remove, range(0, 7000, 2)))
commit(4, map(add, range(0, 7000, 3)))
"#;
    let (cluster, shell, url) = after_python(code);
    let live = Vec::from_iter((0..7000).filter(|n| n % 2 == 1 || n % 3 == 0));
    let attached = shell.json(&format!("attach t {url}/t"));
    assert_eq!(attached["files"], 1 + live.len());
    assert_eq!(attached["rows"], 1 + live.iter().map(|n| n + 1).sum::<u64>());
    assert_within_memory(&cluster);
}

#[test]
fn an_iceberg_manifest_that_is_larger_than_the_memory_is_read_within_it() {
    let code = r#"
import random
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record
table = imported("t")
with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
    for n in range(6000):
        is_wanted = n % 100 == 99
        name = n if is_wanted else "d" * 10000 + random.randbytes(200).hex()
        bound = {1: (1 if is_wanted else 9).to_bytes(8, "little")}
        if is_wanted:
            pq.write_table(pa.table({"id": [1]}), f"{n}.parquet")
        append.append_data_file(DataFile.from_args(
            content=DataFileContent.DATA, file_path=f"file://{here}/{name}.parquet", file_format=FileFormat.PARQUET,
            partition=Record(), record_count=1, file_size_in_bytes=os.path.getsize("99.parquet") if is_wanted else 9,
            lower_bounds=bound, upper_bounds=bound))
publish(table, "t")
"#;
    let (cluster, shell, url) = after_python(&format!("{ICEBERG_TABLES}{code}"));
    let join = format!("join {url}/t.metadata.json {url}/ids.parquet --on id --into out");
    assert_eq!(shell.json(&format!("{join} --left-where id<5"))["rows"], 62);
    assert_within_memory(&cluster);
}

#[test]
fn an_iceberg_manifest_that_is_larger_than_the_memory_is_written_again_within_it() {
    let code = r#"
import random
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record
rows = pa.table({"id": [1], "v": ["new"]})
pq.write_table(rows, "new.parquet")
table = catalog.create_table("n.t", rows.schema, location=f"file://{here}/t")
table.update_spec().add_identity("id").commit()
with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
    for n in range(6000):
        append.append_data_file(DataFile.from_args(
            content=DataFileContent.DATA, file_path=f"file://{here}/{n}-{'d' * 10000}{random.randbytes(200).hex()}.parquet",
            file_format=FileFormat.PARQUET, partition=Record(n % 100), record_count=1, file_size_in_bytes=9))
publish(table, "t/metadata/v1")
for name in os.listdir("t/metadata"):
    if name.endswith(".metadata.json") and name != "v1.metadata.json":
        os.remove(f"t/metadata/{name}")
open("t/metadata/version-hint.text", "w").write("1")
"#;
    let (cluster, shell, url) = after_python(&format!("{ICEBERG_TABLES}{code}"));
    let inputs = format!("{url}/new.parquet {url}/ids.parquet --on id");
    shell.ok(&format!(
        "join {inputs} --into {url}/t --format iceberg --sole-writer --replace-partitions"
    ));
    assert_within_memory(&cluster);
    let check = r#"
import os
from pyiceberg.table import StaticTable
table = StaticTable.from_metadata(f"{os.getcwd()}/t/metadata/v2.metadata.json")
entries = [it for manifest in table.current_snapshot().manifests(table.io) for it in manifest.fetch_manifest_entry(table.io)]
old = [it for it in entries if "ddd" * 100 in it.data_file.file_path]
numbers = sorted(int(os.path.basename(it.data_file.file_path).split("-")[0]) for it in old)
assert numbers == [n for n in range(6000) if n % 100 != 1], len(numbers)
assert {it.sequence_number for it in old} == {1} and len(entries) == len(old) + 1
assert table.current_snapshot().summary["deleted-data-files"] == "60"
"#;
    S3::start().unwrap().run_python(&shell.path(""), check).unwrap();
}

/// Whether a folder is a Delta table is found without listing it whole.
#[test]
fn a_shared_folder_with_megabytes_of_names_is_attached_within_memory() {
    let code = r#"
import os, pyarrow as pa, pyarrow.parquet as pq
folder = "/".join(["d" * 250] * 3)
os.makedirs(folder)
pq.write_table(pa.table({"id": [1]}), f"{folder}/0.parquet")
for source in "ab":
    open(source, "w").close()
    for n in range(50_000):
        os.link(source, f"{folder}/.{source * 230}{n}.crc")
"#;
    let (cluster, shell, url) = after_python(code);
    let folder = vec!["d".repeat(250); 3].join("/");
    assert_eq!(shell.json(&format!("attach t {url}/{folder}"))["rows"], 1);
    assert_within_memory(&cluster);
}

#[test]
fn iceberg_metadata_that_would_not_fit_is_refused() {
    let code = r#"
import json
publish(imported("t"), "t")
metadata = json.load(open("t.metadata.json"))
json.dump(metadata | {"notes": [{"a": 1}] * 200_000}, open("t.metadata.json", "w"))
"#;
    let (cluster, shell, url) = after_python(&format!("{ICEBERG_TABLES}{code}"));
    shell.fails(&format!("attach t {url}/t.metadata.json"), 2, &["t.metadata.json", "--memory"]);
    assert_within_memory(&cluster);
}

/// The snapshots have the summaries that Spark writes.
#[test]
fn an_iceberg_table_with_a_long_history_is_read_and_appended_to_within_memory_or_refused() {
    let code = r#"
import json, os, pyarrow as pa, pyarrow.parquet as pq
pq.write_table(pa.table({"column_0": [1]}), "one.parquet")
summary = {"operation": "append"} | {f"total-of-some-kind-{n}": "1234" for n in range(15)}
for table, schemas, columns, snapshots in [("old", 1, 1, 5000), ("changed", 50, 500, 0), ("older", 1, 1, 9000), ("restless", 70, 500, 0)]:
    fields = [dict(id=n + 1, name=f"column_{n}", required=False, type="long") for n in range(columns)]
    os.makedirs(f"{table}/metadata")
    open(f"{table}/metadata/version-hint.text", "w").write("1")
    json.dump({
        "format-version": 2, "table-uuid": "0" * 32, "location": f"file://{os.getcwd()}/{table}",
        "last-sequence-number": snapshots, "last-updated-ms": 1, "last-column-id": columns,
        "schemas": [{"type": "struct", "schema-id": n, "fields": fields} for n in range(schemas)], "current-schema-id": 0,
        "partition-specs": [{"spec-id": 0, "fields": []}], "default-spec-id": 0, "last-partition-id": 999,
        "sort-orders": [{"order-id": 0, "fields": []}], "default-sort-order-id": 0,
        "snapshots": [{"snapshot-id": n + 1, "sequence-number": n + 1, "timestamp-ms": 1, "summary": summary,
                       "manifest-list": f"/{n:0120}.avro"} for n in range(snapshots)],
    }, open(f"{table}/metadata/v1.metadata.json", "w"))
"#;
    let (cluster, shell, url) = after_python(code);
    let join = format!("join {url}/one.parquet {url}/one.parquet --on column_0 --format iceberg");
    for table in ["old", "changed"] {
        shell.ok(&format!("{join} --append --sole-writer --into {url}/{table}"));
        assert_eq!(shell.json(&format!("attach {table} {url}/{table}"))["rows"], 1);
        assert_within_memory(&cluster);
    }
    for table in ["older", "restless"] {
        shell.fails(&format!("attach t {url}/{table}"), 2, &[table, "than --memory allows"]);
    }
    assert_within_memory(&cluster);
}

/// Pages are small here. It is the batch of 128 actions that is too large.
#[test]
fn many_long_actions_of_a_checkpoint_are_read_within_memory() {
    let code = r#"
import json, pyarrow as pa, pyarrow.parquet as pq
from deltalake import DeltaTable, write_deltalake
write_deltalake("t", pa.table({"id": [1]}))
with open(f"t/_delta_log/{1:020}.json", "w") as file:
    for n in range(1100):
        stats = json.dumps({"numRecords": 1, "padding": "x" * 500000 * (n < 130)})
        add = dict(path=f"{n}.parquet", size=1000, stats=stats, partitionValues={}, modificationTime=0, dataChange=True)
        print(json.dumps({"add": add}), file=file)
DeltaTable("t").create_checkpoint()
checkpoint = f"t/_delta_log/{1:020}.checkpoint.parquet"
import pyarrow.compute
actions = pq.read_table(checkpoint)
actions = actions.take(pa.compute.sort_indices(actions.flatten()["add.stats"]))
pq.write_table(actions, checkpoint, use_dictionary=False, write_batch_size=1)
"#;
    let (cluster, shell, url) = after_python(code);
    assert_eq!(shell.json(&format!("attach t {url}/t"))["files"], 1101);
    assert_within_memory(&cluster);
}

/// Each checkpoint is a few hundred kilobytes, with one action that repeats a value many times, or
/// with one value that is long or is large once it is parsed.
#[test]
fn an_action_of_a_checkpoint_is_read_within_memory_or_refused() {
    let code = r#"
import json, pyarrow as pa, pyarrow.parquet as pq
from deltalake import DeltaTable, write_deltalake
for table, count, length in [("long", 600, 1 << 20), ("many", 3_000_000, 0), ("one", 1, 30 << 20), ("bushy", 1, 500_000), ("fits", 1, 8 << 20)]:
    write_deltalake(table, pa.table({"id": [1]}))
    DeltaTable(table).create_checkpoint()
    checkpoint = f"{table}/_delta_log/{0:020}.checkpoint.parquet"
    actions = pq.read_table(checkpoint).combine_chunks()
    adds = actions["add"].chunk(0)
    members = {it.name: adds.field(it.name) for it in adds.type}
    if count == 1:
        value = [{"a": 0}] * length if table == "bushy" else "x" * length
        members["stats"] = pa.array([json.dumps({"numRecords": 1, "minValues": {"x": value}}) if it.is_valid else None for it in adds])
    else:
        texts = pa.DictionaryArray.from_arrays(pa.repeat(pa.scalar(0, pa.int32()), count), ["x" * length])
        ends = [0] + [count * any(it.is_valid for it in adds[: row + 1]) for row in range(len(adds))]
        members["partitionValues"] = pa.MapArray.from_arrays(ends, texts, texts)
    adds = pa.StructArray.from_arrays(list(members.values()), list(members), mask=adds.is_null())
    actions = actions.set_column(actions.schema.get_field_index("add"), "add", adds)
    pq.write_table(actions, checkpoint, compression="zstd", store_schema=False, dictionary_pagesize_limit=4 << 20, write_statistics=False)
"#;
    let (cluster, shell, url) = after_python(code);
    for table in ["long", "many", "one", "bushy"] {
        shell.fails(&format!("attach t {url}/{table}"), 2, &[table, "than --memory allows"]);
        assert_within_memory(&cluster);
    }
    assert_eq!(shell.json(&format!("attach t {url}/fits"))["files"], 1);
    assert_within_memory(&cluster);
}

/// pyarrow puts at least 1,024 values in a page, so long statistics make pages of tens of megabytes.
#[test]
fn a_checkpoint_whose_pages_are_larger_than_memory_is_streamed() {
    let code = r#"
import json, pyarrow as pa, pyarrow.parquet as pq
from deltalake import DeltaTable, write_deltalake
for codec in ["snappy", "zstd"]:
    write_deltalake(codec, pa.table({"id": [1] * 64, "part": range(64)}), partition_by=["part"])
    DeltaTable(codec).create_checkpoint()
    checkpoint = f"{codec}/_delta_log/{0:020}.checkpoint.parquet"
    actions = pq.read_table(checkpoint)
    rows = actions.to_pylist()
    for at, add in enumerate(it["add"] for it in rows if it["add"]):
        add["stats"] = json.dumps({"numRecords": 1, "padding": f"{at:08}" * 100_000})
    actions = pa.Table.from_pylist(rows, actions.schema)
    pq.write_table(actions, checkpoint, compression=codec, use_dictionary=codec == "snappy", write_statistics=False)
"#;
    let (cluster, shell, url) = after_python(code);
    for codec in ["snappy", "zstd"] {
        assert_eq!(shell.json(&format!("attach {codec} {url}/{codec}"))["files"], 64);
        assert_within_memory(&cluster);
    }
}

/// The dictionary has all the statistics, as pyarrow writes them for a table of some hundred columns.
#[test]
fn a_large_dictionary_of_a_checkpoint_is_streamed_or_refused_within_memory() {
    let code = r#"
import json, pyarrow as pa, pyarrow.parquet as pq
from deltalake import DeltaTable, write_deltalake
for table, repeats in [("ascending", []), ("shuffled", range(1799, 0, -3))]:
    write_deltalake(table, pa.table({"id": [1]}))
    DeltaTable(table).create_checkpoint()
    checkpoint = f"{table}/_delta_log/{0:020}.checkpoint.parquet"
    actions = pq.read_table(checkpoint)
    rows = actions.to_pylist()
    first = next(it for it in rows if it["add"])
    for name, n in enumerate([*range(1800), *repeats]):
        stats = json.dumps({"numRecords": n + 1, "padding": f"{n:08}" * 2500})
        rows.append(first | {"add": first["add"] | dict(path=f"{name}.parquet", stats=stats)})
    actions = pa.Table.from_pylist(rows, actions.schema)
    pq.write_table(actions, checkpoint, compression="zstd", dictionary_pagesize_limit=1 << 30, write_statistics=False)
"#;
    let (cluster, shell, url) = after_python(code);
    let attached = shell.json(&format!("attach t {url}/ascending"));
    assert_eq!((&attached["files"], &attached["rows"]), (&1801.into(), &(1 + 1801 * 900).into()));
    shell.fails(&format!("attach u {url}/shuffled"), 2, &["shuffled", "than --memory allows"]);
    assert_within_memory(&cluster);
}

#[test]
fn the_notes_on_the_columns_of_a_delta_table_are_read_within_memory_or_refused() {
    let code = r#"
import pyarrow as pa, json
from deltalake import DeltaTable, write_deltalake
def column(name, metadata):
    return dict(name=name, type="long", nullable=True, metadata=metadata)
def mapped(n):
    return {"delta.columnMapping.id": n, "delta.columnMapping.physicalName": f"col-{n:036}", "comment": "x" * 40}
noted = [column("id", {"x": [{"a": 0}] * 40_000})]
wide = [column(f"column_{n}", mapped(n)) for n in range(1500)]
for table, fields in [("commit", noted), ("checkpoint", noted), ("crc", noted), ("wide", wide)]:
    write_deltalake(table, pa.table({"id": [1]}))
    commit = f"{table}/_delta_log/{0:020}.json"
    actions = list(map(json.loads, open(commit)))
    [protocol], [metadata] = ([it[kind] for it in actions if kind in it] for kind in ["protocol", "metaData"])
    metadata["schemaString"] = json.dumps(dict(type="struct", fields=fields))
    if table == "crc":
        totals = dict(tableSizeBytes=1, numFiles=1, numMetadata=1, numProtocol=1)
        json.dump(totals | dict(protocol=protocol, metadata=metadata), open(commit.replace(".json", ".crc"), "w"))
    else:
        open(commit, "w").writelines(json.dumps(it) + "\n" for it in actions)
    if table == "checkpoint":
        DeltaTable(table).create_checkpoint()
"#;
    let (cluster, shell, url) = after_python(code);
    for table in ["commit", "checkpoint"] {
        shell.fails(&format!("attach t {url}/{table}"), 2, &[table, "than --memory allows"]);
    }
    // A `.crc` file only repeats the log, and is done without.
    shell.ok(&format!("attach crc {url}/crc"));
    assert_within_memory(&cluster);
    shell.ok(&format!("attach t {url}/wide"));
    assert_within_memory(&cluster);
}

#[test]
fn wide_joins_are_appended_to_delta_tables_at_once_within_memory() {
    let code = r#"
import pyarrow as pa, pyarrow.parquet as pq
from deltalake import write_deltalake
wide = pa.table({f"c{n}": [1, 2, 3] for n in range(1000)})
pq.write_table(wide, "wide.parquet")
pq.write_table(wide.select(["c0"]), "keys.parquet")
for n in range(3):
    write_deltalake(f"t{n}", wide)
"#;
    let (cluster, shell, url) = after_python(code);
    let join =
        format!("join {url}/wide.parquet {url}/keys.parquet --on c0 --format delta --append");
    for _ in 0..4 {
        let joins = [0, 1, 2].map(|n| shell.spawn(&format!("{join} --into {url}/t{n}")));
        joins.into_iter().for_each(|it| drop(it.exits(0)));
    }
    assert_within_memory(&cluster);
}

#[test]
fn many_of_the_widest_joins_at_once_stay_within_memory() {
    let code = r#"
import pyarrow as pa, pyarrow.parquet as pq
wide = pa.table({f"c{n}": [1, 2, 3] for n in range(3500)})
pq.write_table(wide, "widest.parquet")
pq.write_table(wide.select(range(1700)), "wide.parquet")
pq.write_table(wide.select(["c0"]), "keys.parquet")
"#;
    let (cluster, shell, url) = after_python(code);
    let join = |n| match n % 3 {
        0 => format!("{url}/widest.parquet {url}/keys.parquet --into t{n}"),
        1 => format!("{url}/wide.parquet {url}/keys.parquet --into {url}/t{n} --format delta"),
        _ => format!("{url}/wide.parquet {url}/keys.parquet --into {url}/t{n} --format iceberg"),
    };
    let joins =
        Vec::from_iter((0..18).map(|n| shell.spawn(&format!("join {} --on c0 --json", join(n)))));
    joins.into_iter().for_each(|it| assert_eq!(it.exits(0).json().unwrap()["rows"], 3));
    assert_within_memory(&cluster);
}

#[test]
fn many_wide_tables_are_attached_at_once_within_memory() {
    let code = r#"
import pyarrow as pa, shutil
from deltalake import write_deltalake
write_deltalake("t0", pa.table({f"c{n}": [1] for n in range(1500)}))
for n in range(1, 32):
    shutil.copytree("t0", f"t{n}")
"#;
    let (cluster, shell, url) = after_python(code);
    let attaches = Vec::from_iter((0..32).map(|n| shell.spawn(&format!("attach t{n} {url}/t{n}"))));
    attaches.into_iter().for_each(|it| drop(it.exits(0)));
    assert_within_memory(&cluster);
}

#[test]
fn megabytes_of_names_behind_links_are_attached_within_memory() {
    const FILES: usize = 3000;
    let (cluster, shell) = cluster_from(small_workers());
    let (input, deep) = (cluster.input_dir(0), vec!["d".repeat(250); 14].join("/"));
    let file = |number| input.join(format!("elsewhere/{deep}/{number}.parquet"));
    samples::write(&file(0), [("id", numbers(0..1))]);
    (1..FILES).for_each(|number| fs::hard_link(file(0), file(number)).unwrap());
    fs::create_dir(input.join("t")).unwrap();
    for day in ["t/day=1", "t/day=2"] {
        symlink("../elsewhere", input.join(day)).unwrap();
    }
    assert_eq!(shell.json("attach t t --min-copies 1")["files"], 2 * FILES);
    assert_within_memory(&cluster);
}

#[test]
fn a_glob_finds_the_files_and_folders_on_every_page_of_a_level() {
    let (s3, shell) = (S3::start().unwrap(), Shell::empty());
    samples::write(&shell.path("one.parquet"), [("id", numbers(0..1))]);
    for number in 0..1100 {
        let inner = if number % 200 == 50 { "/inner" } else { "" };
        let file = shell.path(&format!("t/{number:04}{inner}.parquet"));
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::hard_link(shell.path("one.parquet"), file).unwrap();
    }
    s3.put(&shell.path("t"), "t").unwrap();
    let cluster = Cluster::start(ClusterSpec { env: s3.env(), ..small_workers() }).unwrap();
    let shell = shell.on(&cluster);
    assert_eq!(shell.json("attach t s3://lake/t/??5[01]*")["files"], 22);
    assert_eq!(shell.json("attach u s3://lake/t/*/inner.parquet")["files"], 6);
}
