//! Valid files that strain the smallest worker. Each is joined within `--memory` plus 64 MiB, or is
//! refused by name within that bound. Forged files are in `hostile_files`.

use std::fs::File;
use std::sync::Arc;

use arrow_array::{
    ArrayRef, BinaryArray, Decimal128Array, ListArray, RecordBatch, StringArray, UInt8Array,
};
use arrow_buffer::OffsetBuffer;
use arrow_schema::Field;
use lazyjoin_testbed::{Cluster, ClusterSpec};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::Compression;
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesBuilder};
use rand::prelude::*;
use serde_json::json;

use crate::harness::{Shell, assert_within_memory, cluster_from, copy_folder, parquet_files, spec};
use crate::samples::{self, numbers};

const MIB: usize = 1 << 20;

fn small_cluster(workers: usize, scratch_bytes: usize) -> (Cluster, Shell) {
    let worker_args = vec!["--scratch".into(), scratch_bytes.to_string()];
    cluster_from(ClusterSpec { memory_bytes: 16 << 20, worker_args, ..spec(workers) })
}

fn plain() -> WriterPropertiesBuilder {
    let properties = WriterProperties::builder().set_dictionary_enabled(false);
    properties.set_statistics_enabled(EnabledStatistics::None)
}

/// Writes table `l`, with the keys from zero on and these columns, and table `r`, with only keys.
fn put(
    cluster: &Cluster,
    columns: Vec<ArrayRef>,
    properties: WriterPropertiesBuilder,
) -> RecordBatch {
    let keys = ("k".to_owned(), numbers(0..columns[0].len() as i64));
    let columns = columns.into_iter().enumerate().map(|(at, it)| (format!("c{at}"), it));
    let batch = RecordBatch::try_from_iter([keys].into_iter().chain(columns)).unwrap();
    samples::write_batch(&cluster.input_dir(0).join("l/0.parquet"), &batch, properties.build());
    samples::write(&cluster.input_dir(0).join("r/0.parquet"), [("k", numbers(0..1000))]);
    batch
}

/// Every row has one match, so the result must have just the rows of `l`.
#[track_caller]
fn assert_joined(columns: Vec<ArrayRef>, properties: WriterPropertiesBuilder) {
    let (cluster, shell) = small_cluster(2, 1024 * MIB);
    let expected = put(&cluster, columns, properties);
    for line in [
        "attach l l --min-copies 1",
        "attach r r --min-copies 1",
        "join l r --on k --into out",
        "export out out",
    ] {
        shell.ok(line);
    }
    assert_within_memory(&cluster);
    let mut keys = Vec::new();
    for path in parquet_files(&shell.path("out")) {
        let reader = ParquetRecordBatchReaderBuilder::try_new(File::open(path).unwrap()).unwrap();
        for row in reader.with_batch_size(1).build().unwrap().map(Result::unwrap) {
            let key = row.column(0).to_data().buffer::<i64>(0)[0] as usize;
            assert!(row.columns() == expected.slice(key, 1).columns(), "row {key} differs");
            keys.push(key);
        }
    }
    keys.sort_unstable();
    assert_eq!(keys, Vec::from_iter(0..expected.num_rows()));
}

#[track_caller]
fn assert_refused(columns: Vec<ArrayRef>, properties: WriterPropertiesBuilder, why: &str) {
    let (cluster, shell) = small_cluster(2, 1024 * MIB);
    put(&cluster, columns, properties);
    shell.fails("attach l l", 2, &["l/0.parquet", why, "--memory"]);
    assert_within_memory(&cluster);
}

fn noise(bytes: usize, seed: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    StdRng::seed_from_u64(seed as u64).fill_bytes(&mut noise);
    noise
}

fn blobs(lengths: impl IntoIterator<Item = usize>) -> ArrayRef {
    let blobs = lengths.into_iter().enumerate().map(|(seed, bytes)| noise(bytes, seed));
    Arc::new(BinaryArray::from_iter_values(blobs))
}

fn lists(lengths: &[usize]) -> ArrayRef {
    lists_of(Arc::new(UInt8Array::from(noise(lengths.iter().sum(), 0))), lengths)
}

fn lists_of(values: ArrayRef, lengths: &[usize]) -> ArrayRef {
    let item = Arc::new(Field::new_list_field(values.data_type().clone(), true));
    Arc::new(ListArray::new(item, OffsetBuffer::from_lengths(lengths.to_vec()), values, None))
}

#[test]
fn a_list_of_8_mib_is_joined() {
    let lengths = [3, 8 * MIB, 0, 1025, 200_000];
    assert_joined(vec![lists(&lengths), blobs([9; 5])], plain());
}

#[test]
fn a_list_of_8_mib_with_some_nulls_is_joined() {
    let values = noise(8 * MIB, 0).into_iter().map(|it| (it != 100).then_some(it));
    assert_joined(vec![lists_of(Arc::new(UInt8Array::from_iter(values)), &[8 * MIB])], plain());
}

#[test]
fn a_list_of_8_mib_of_decimals_is_joined() {
    let values = Arc::new(Decimal128Array::from_iter_values(0..MIB as i128 / 2));
    assert_joined(vec![lists_of(values, &[MIB / 2])], plain());
}

/// Joins a table with itself into two partitions of a table, whose small pieces are then merged.
#[track_caller]
fn assert_merged(columns: Vec<ArrayRef>) {
    let (shell, rows) = (Shell::empty(), columns[0].len());
    let keys = [("k", numbers(0..rows as i64)), ("p", numbers((0..rows as i64).map(|it| it % 2)))];
    let columns = columns.into_iter().enumerate().map(|(at, it)| (format!("c{at}"), it));
    let columns = keys.map(|(name, it)| (name.to_owned(), it)).into_iter().chain(columns);
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    samples::write_batch(&shell.path("l/0.parquet"), &batch, plain().build());
    let join = "join l l --on k,p --suffixes _a,_b --into out --format delta --partition-by p";
    assert_eq!(shell.json(&format!("{join} --memory 16MiB"))["rows"], rows);
}

#[test]
fn result_rows_that_are_longer_than_any_input_may_have_are_merged() {
    let values = BinaryArray::from_iter_values(vec![[7; 1024]; 4 * 6 * 1024]);
    assert_merged(vec![lists_of(Arc::new(values), &[6 * 1024; 4])]);
}

#[test]
fn a_result_that_is_wider_than_any_input_may_be_is_merged() {
    assert_merged(vec![blobs([7000; 4]); 980]);
}

#[test]
fn long_values_in_different_rows_of_many_columns_are_joined() {
    let column = |at| blobs((0..40).map(|row| if row == 39 - 3 * at { 6 * MIB } else { 1 }));
    assert_joined((0..10).map(column).collect(), plain());
}

#[test]
fn rows_of_8_mib_in_hundreds_of_columns_on_both_sides_are_joined_within_memory() {
    let (cluster, shell) = small_cluster(2, 1024 * MIB);
    put(&cluster, vec![blobs([16 << 10; 4]); 500], plain());
    shell.ok("attach l l --min-copies 1");
    assert_eq!(shell.json("join l l --on k --suffixes _a,_b --into out")["rows"], 4);
    assert_within_memory(&cluster);
}

#[test]
fn many_window_functions_read_long_rows_within_memory() {
    let (cluster, shell) = small_cluster(2, 1024 * MIB);
    put(&cluster, vec![blobs([2 * MIB; 32])], plain().set_max_row_group_row_count(Some(1)));
    shell.ok("attach l l --min-copies 1");
    let lags = |column: &str| {
        let lags =
            (1..32).map(|rows| format!("lag({column}, {rows}) OVER (ORDER BY k) AS a{rows}"));
        format!("sql `SELECT c0, {} FROM l` --into of_{column}", Vec::from_iter(lags).join(", "))
    };
    assert_eq!(shell.json(&lags("k"))["rows"], 32);
    shell.fails(&lags("c0"), 2, &["the functions of a window", "--memory"]);
    assert_within_memory(&cluster);
}

/// Every key has rows in both partitions, so each task must put some of its rows aside.
#[test]
fn rows_of_8_mib_on_both_sides_are_written_to_partitions_within_memory() {
    let shell = Shell::empty();
    let folder = shell.path("").canonicalize().unwrap().display().to_string();
    let worker_args = vec!["--shared".into(), folder.clone()];
    let spec = ClusterSpec { memory_bytes: 16 << 20, worker_args, ..spec(2) };
    let cluster = Cluster::start(spec).unwrap();
    let shell = shell.on(&cluster);
    let lengths = [8 * MIB, 8 * MIB - 1, 5];
    let columns = [("k", numbers([0; 3].into_iter())), ("p", numbers([0, 1, 1].into_iter()))];
    let batch = RecordBatch::try_from_iter(columns.into_iter().chain([("v", blobs(lengths))]));
    let properties = plain().set_max_row_group_row_count(Some(1)).build();
    samples::write_batch(&shell.path("l/0.parquet"), &batch.unwrap(), properties);
    let (l, into) = (format!("file://{folder}/l"), format!("--into file://{folder}/out"));
    shell.ok(&format!(
        "join {l} {l} --on k --suffixes _a,_b {into} --format delta --partition-by p_a"
    ));
    assert_within_memory(&cluster);
    // The folder may still have the files of a task that lost a race.
    let commit = std::fs::read_to_string(shell.path(&format!("out/_delta_log/{:020}.json", 0)));
    let path = |line| {
        let action: serde_json::Value = serde_json::from_str(line).unwrap();
        action["add"]["path"].as_str().map(|it| format!("'out/{it}'"))
    };
    let files = Vec::from_iter(commit.as_deref().unwrap().lines().filter_map(path)).join(",");
    let found = format!(
        "SELECT p_a::INT, p_b::INT, md5(v_a), md5(v_b) \
        FROM read_parquet([{files}], hive_partitioning = true) ORDER BY ALL"
    );
    let wanted = "SELECT a.p::INT, b.p::INT, md5(a.v), md5(b.v) \
        FROM 'l/0.parquet' a, 'l/0.parquet' b ORDER BY ALL";
    assert_eq!(shell.sql(&found), shell.sql(wanted));
}

#[test]
fn a_wide_file_of_many_row_groups_is_joined() {
    let columns = (0..400).map(|at| numbers(at..at + 500)).collect();
    assert_joined(columns, plain().set_max_row_group_row_count(Some(1)));
}

#[test]
fn a_row_of_32_mib_is_refused() {
    assert_refused(vec![blobs([32 * MIB])], plain(), "a row needs more memory");
}

#[test]
fn its_refusal_names_the_least_memory_that_could_do() {
    assert_refused(vec![blobs([9 * MIB])], plain(), "at least --memory 6");
}

#[test]
fn so_does_that_of_too_many_columns() {
    lazyjoin_testbed::known_issue("Amounts of memory", "so many columns", || {
        assert_refused(vec![numbers(0..100); 10_000], plain(), "at least --memory");
    });
}

#[test]
fn a_table_of_ten_thousand_columns_is_refused() {
    assert_refused(vec![numbers(0..100); 10_000], plain(), "so many columns");
}

#[test]
fn two_tables_that_are_too_wide_together_are_refused() {
    let (cluster, shell) = small_cluster(2, 1024 * MIB);
    put(&cluster, vec![numbers(0..9); 3000], plain());
    shell.ok("attach l l --min-copies 1");
    shell.fails(
        "join l l --on k --suffixes _a,_b --into out",
        2,
        &["l/0.parquet", "so many columns"],
    );
    assert_within_memory(&cluster);
}

#[test]
fn the_columns_of_the_table_that_is_written_count_too() {
    let shell = Shell::empty();
    let columns = (0..1500).map(|at| (format!("c{at}"), numbers(0..9)));
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    samples::write_batch(&shell.path("l/0.parquet"), &batch, plain().build());
    let join = "join l l --on c0 --suffixes _a,_b --into out --memory 16MiB";
    shell.fails(&format!("{join} --format delta"), 2, &["0.parquet", "so many columns"]);
}

#[test]
fn a_dictionary_that_is_larger_than_scratch_is_refused() {
    let (cluster, shell) = small_cluster(2, 16 * MIB);
    let values = BinaryArray::from_iter_values((0..100_000).map(|at| format!("{at:01000}")));
    let properties = plain().set_compression(Compression::ZSTD(Default::default()));
    let properties = properties.set_column_dictionary_enabled("c0".into(), true);
    put(&cluster, vec![Arc::new(values)], properties.set_dictionary_page_size_limit(1 << 30));
    shell.ok("attach l l --min-copies 1");
    shell.ok("attach r r --min-copies 1");
    shell.fails("join l r --on k --into out", 2, &["l/0.parquet", "--scratch"]);
    assert_within_memory(&cluster);
}

/// One key has 95% of the rows of three files, each of which is one row group and so one split.
#[test]
fn a_popular_key_is_joined_with_the_scratch_that_the_sizing_guide_asks_for() {
    let rows = 40_000;
    let (cluster, shell) = small_cluster(3, rows * 1000 * 27 / 10);
    let keys = numbers((0..rows as i64).map(|row| if row % 20 == 0 { row } else { 0 }));
    let batch = RecordBatch::try_from_iter([("k", keys), ("v", blobs(vec![1000; rows]))]).unwrap();
    for file in 0..3 {
        let folder = shell.path(&file.to_string());
        samples::write_batch(&folder.join(format!("l/{file}.parquet")), &batch, plain().build());
        let keys = numbers((file as i64..rows as i64).step_by(3));
        samples::write(&folder.join(format!("r/{file}.parquet")), [("k", keys)]);
        for worker in [file, (file + 1) % 3] {
            copy_folder(&folder, &cluster.input_dir(worker));
        }
    }
    shell.ok("attach l l");
    shell.ok("attach r r");
    assert_eq!(shell.json("join l r --on k --into out")["rows"], 3 * rows);
    assert_within_memory(&cluster);
}

/// Joins `l`, whose rows have these texts, with its first row on 64 keys that each add so many `letters`.
fn join_on_many_keys(texts: Vec<String>, letters: usize) -> (Cluster, Shell, String) {
    let (cluster, shell) = small_cluster(2, 1024 * MIB);
    let texts: ArrayRef = Arc::new(StringArray::from(texts));
    samples::write(&cluster.input_dir(0).join("r/0.parquet"), [("v", texts.slice(0, 1))]);
    samples::write(&cluster.input_dir(0).join("l/0.parquet"), [("v", texts)]);
    shell.ok("attach l l --min-copies 1");
    shell.ok("attach r r --min-copies 1");
    let keys = Vec::from_iter((0..64).map(|it| format!("v||'{it}{}'", "x".repeat(letters))));
    (cluster, shell, format!("join l r --on {} --how semi --into out", keys.join(",")))
}

#[test]
fn many_computed_keys_do_not_multiply_a_batch() {
    let texts = Vec::from_iter((0..2048).map(|it| it.to_string()));
    let (cluster, shell, join) = join_on_many_keys(texts, 900);
    assert_eq!(shell.json(&join)["rows"], 1);
    assert_within_memory(&cluster);
}

#[test]
fn a_row_that_its_computed_keys_take_past_the_limit_is_refused() {
    let (cluster, shell, join) = join_on_many_keys(vec!["a".into(), "b".repeat(MIB)], 0);
    shell.fails(&join, 2, &["l/0.parquet", "a row", "--memory"]);
    assert_within_memory(&cluster);
}

#[test]
fn a_long_row_is_joined_on_a_key_that_copies_it() {
    let (cluster, shell, _) = join_on_many_keys(vec!["a".into(), "b".repeat(5 * MIB)], 0);
    assert_eq!(shell.json("join l r --on lower(v) --how anti --into out")["rows"], 1);
    assert_within_memory(&cluster);
}

#[test]
fn a_long_partition_value_is_not_repeated_for_a_whole_batch() {
    let shell = Shell::new();
    let worker_args = vec![format!("--shared={}", shell.path("").display())];
    let spec = ClusterSpec { worker_args, memory_bytes: 16 << 20, ..spec(2) };
    let cluster = Cluster::start(spec).unwrap();
    let shell = shell.on(&cluster);
    let (table, data) = (shell.path("l"), shell.path("l/0.parquet"));
    samples::write(&data, [("k", numbers(0..2048))]);
    samples::write(&shell.path("r/0.parquet"), [("k", numbers(0..3))]);
    let field =
        |name, kind| json!({ "name": name, "type": kind, "nullable": true, "metadata": {} });
    let schema = json!({ "type": "struct", "fields": [field("k", "long"), field("p", "string")] });
    let protocol = json!({ "protocol": { "minReaderVersion": 1, "minWriterVersion": 2 } });
    let metadata = json!({ "metaData": {
        "id": "l", "format": { "provider": "parquet", "options": {} }, "configuration": {},
        "schemaString": schema.to_string(), "partitionColumns": ["p"],
    } });
    let add = json!({ "add": {
        "path": "0.parquet", "partitionValues": { "p": "x".repeat(50_000) },
        "size": data.metadata().unwrap().len(), "modificationTime": 1, "dataChange": true,
    } });
    std::fs::create_dir(table.join("_delta_log")).unwrap();
    let commit = table.join("_delta_log/00000000000000000000.json");
    std::fs::write(commit, format!("{protocol}\n{metadata}\n{add}\n")).unwrap();
    shell.ok(&format!("attach l file://{}", table.display()));
    shell.ok("load r r");

    let filtered = "--select k --left-where `p > 'y' OR k = 1`";
    shell.ok(&format!("join l r --on k --into out {filtered} --dry-run"));
    for (options, rows) in [(filtered, 1), ("", 3)] {
        let join = format!("join l r --on k --into out --replace {options}");
        assert_eq!(shell.json(&join)["rows"], rows);
    }
    assert_within_memory(&cluster);
}

#[test]
fn the_columns_that_a_file_lacks_count_towards_its_batches() {
    let (cluster, shell) = small_cluster(2, 1024 * MIB);
    put(&cluster, vec![numbers(0..1); 3000], plain());
    samples::write(&cluster.input_dir(0).join("l/1.parquet"), [("k", numbers(990..3100))]);
    shell.ok("attach l l --min-copies 1");
    shell.ok("attach r r --min-copies 1");
    assert_eq!(shell.json("join l r --on k --into out")["rows"], 11);
    assert_within_memory(&cluster);
}

/// Joins a table of rows with this text to itself, on workers of so much memory. Returns the memory
/// that a refusal advises.
fn join_on_text(text: &str, options: &str, memory_mib: u64) -> Option<u64> {
    let (cluster, shell) = cluster_from(ClusterSpec { memory_bytes: memory_mib << 20, ..spec(2) });
    for file in 0..3 {
        let texts: ArrayRef = Arc::new(StringArray::from(vec![text; 2]));
        let keys = numbers(2 * file..2 * file + 2);
        samples::write(&shell.path(&format!("t/{file}.parquet")), [("k", keys), ("v", texts)]);
    }
    shell.ok("load t t");
    let outcome = shell.spawn(&format!("join t t --into out {options} --json")).wait();
    assert_within_memory(&cluster);
    if outcome.code == Some(0) {
        assert_eq!(outcome.json().unwrap()["rows"], 6);
        return None;
    }
    assert_eq!(outcome.code, Some(2), "{outcome:?}");
    let advice = outcome.stderr.split_once("needs --memory ").expect(&outcome.stderr).1;
    Some(advice.split_once("MiB").unwrap().0.parse().unwrap())
}

const COPYING_FILTER: &str = "--on k --suffixes a,b --left-where `lower(v || v) <> 'a'`";

#[test]
fn a_filter_that_copies_the_longest_row_stays_within_memory() {
    assert_eq!(join_on_text(&"a".repeat(8_700_000), COPYING_FILTER, 16), None);
}

/// This letter is half as long again in lower case.
#[test]
fn a_filter_that_builds_too_much_text_is_refused_with_a_memory_that_is_enough() {
    let text = "Ⱥ".repeat(4_350_000);
    let advised = join_on_text(&text, COPYING_FILTER, 16).expect("it is refused");
    assert_eq!(join_on_text(&text, COPYING_FILTER, advised), None);
}

#[test]
fn a_key_that_builds_too_much_text_is_refused_with_a_memory_that_is_enough() {
    let (text, key) = ("a".repeat(8_700_000), "--how semi --on `lower(v || v) = lower(v || v)`");
    let advised = join_on_text(&text, key, 16).expect("it is refused");
    assert_eq!(join_on_text(&text, key, advised), None);
}
