//! `head` and `cat`. The tests of the Python package put the stream under faults.

use std::fs;
use std::io::Cursor;
use std::sync::Arc;

use arrow_array::builder::{ListBuilder, StringBuilder};
use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_array::{
    ArrayRef, DurationSecondArray, IntervalYearMonthArray, RecordBatch, StringArray,
};
use arrow_ipc::reader::StreamReader;
use arrow_schema::{ArrowError, DataType, Field, Schema, TimeUnit};
use lazyjoin_testbed::{Node, Process};
use parquet::arrow::{ARROW_SCHEMA_META_KEY, encode_arrow_schema};
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::WriterProperties;
use serde_json::json;

use crate::harness::{Shell, cluster, copy_folder, wait_until};
use crate::samples;

/// The exit code, and the rows that a plain Arrow reader finds.
pub fn cat(shell: &Shell, line: &str) -> (Option<i32>, Result<usize, ArrowError>) {
    let output = shell.command(line).output().unwrap();
    let batches = StreamReader::try_new(Cursor::new(output.stdout), None).unwrap();
    (output.status.code(), batches.map(|batch| Ok(batch?.num_rows())).sum())
}

#[test]
fn head_shows_the_first_rows() {
    let (_cluster, shell) = cluster(2);
    shell.load_samples();
    let expected = "
   id  depot
Int64  Utf8
 null  text 0
    7  text 1
(2 of 12,000 rows)
";
    assert_eq!(shell.ok("head scans -n 2").stdout, expected[1..]);
    let head = &shell.json("head scans -n 2001 -c depot -c id")["head"];
    assert_eq!((&head[0], &head[2000]), (&json!(["text 0", null]), &json!(["text 2000", "500"])));
    assert_eq!(shell.json("head parcels -n 5000")["head"].as_array().unwrap().len(), 1800);
    assert_eq!(shell.fails("head scans -c city", 2, &["`depot`"])["error_kind"], "no_such_column");
    assert_eq!(shell.fails("head nothing", 2, &["nothing"])["error_kind"], "no_such_table");
}

#[test]
fn a_value_is_given_unchanged_or_not_at_all() {
    let (_cluster, shell) = cluster(2);
    shell.sql(
        "COPY (SELECT INTERVAL '14 months 3 days' AS term, DATE 'infinity' AS never, \
         [TIMESTAMP '280000-01-01'] AS late) TO 'far.parquet'",
    );
    shell.ok("load far far.parquet");
    assert_eq!(shell.json("head far -c term")["head"], json!([["14 mons 3 days"]]));
    shell.fails("head far -c never", 2, &["`never`", "cannot be shown"]);
    shell.fails("head far -c late", 2, &["`late`", "cannot be shown"]);
    assert!(matches!(cat(&shell, "cat far"), (Some(0), Ok(1))));

    // Parquet's months are unsigned, so this stores 4,294,967,295 of them.
    let months = Arc::new(IntervalYearMonthArray::from(vec![-1]));
    let wait = Arc::new(DurationSecondArray::from(vec![i64::MAX]));
    samples::write(&shell.path("long/0.parquet"), [("months", months as _), ("wait", wait as _)]);
    shell.ok("load long long");
    shell.fails("head long -c months", 2, &["`months`", "too long"]);
    shell.fails("head long -c wait", 2, &["`wait`", "too long"]);
}

#[test]
fn a_folder_whose_name_has_a_time_with_an_offset_is_streamed() {
    let (cluster, shell) = cluster(2);
    let file = cluster.input_dir(0).join("t/at=2027-01-02T04:00:00+01:00/0.parquet");
    samples::write(&file, [("id", samples::numbers(0..3))]);
    shell.ok("attach t t --min-copies 1");
    assert!(matches!(cat(&shell, "cat t"), (Some(0), Ok(3))));
    assert!(shell.ok("head t").stdout.contains("03:00:00"));
}

#[test]
fn head_reads_only_what_it_needs_and_a_failed_cat_breaks_its_stream() {
    let (cluster, shell) = cluster(2);
    let folder = cluster.input_dir(0).join("t");
    samples::write(&folder.join("0.parquet"), [("text", samples::texts(0..400_000))]);
    samples::write(&folder.join("1.parquet"), [("text", samples::texts(0..10))]);
    shell.ok("attach t t --min-copies 1");
    assert!(matches!(cat(&shell, "cat t"), (Some(0), Ok(400_010))));

    // A worker that has started again must compute the chunks' checksums again.
    cluster.kill(Node::Worker(0));
    cluster.restart(Node::Worker(0)).unwrap();
    assert!(matches!(cat(&shell, "cat t -n 7"), (Some(0), Ok(7))));

    let mut bytes = fs::read(folder.join("0.parquet")).unwrap();
    assert!(bytes.len() > 5 << 20);
    bytes[3 << 20] ^= 1;
    fs::write(folder.join("0.parquet"), bytes).unwrap();
    fs::remove_file(folder.join("1.parquet")).unwrap();
    assert_eq!(shell.json("head t -n 1")["head"], json!([["text 0"]]));
    assert!(matches!(cat(&shell, "cat t --stall-timeout 1s"), (Some(1), Err(_))));
}

#[test]
fn reading_some_columns_transfers_only_those_and_still_notices_damage() {
    let (cluster, shell) = cluster(2);
    // One file of several MiB with a long footer, and one that is far less than a MiB.
    for (name, rows) in [("large", 150_000), ("small", 9000)] {
        let select =
            format!("SELECT md5(i::TEXT) AS a, i AS id, md5(a) AS b FROM range({rows}) t(i)");
        fs::create_dir_all(shell.path("t")).unwrap();
        shell.sql(&format!("COPY ({select}) TO 't/{name}.parquet' (ROW_GROUP_SIZE 4096)"));
    }
    copy_folder(&shell.path("t"), &cluster.input_dir(0).join("t"));
    shell.ok("attach t t --min-copies 1");
    let number = |sql: &str| shell.sql(sql)[0][0].parse::<u64>().unwrap();
    let id_bytes = number(
        "SELECT sum(total_compressed_size) FROM parquet_metadata('t/*') WHERE path_in_schema = 'id'",
    );

    let output = shell.command("cat t -c id --events").output().unwrap();
    let batches = StreamReader::try_new(Cursor::new(output.stdout), None).unwrap();
    let sum = |batch: RecordBatch| {
        batch.column(0).as_primitive::<Int64Type>().values().iter().sum::<i64>()
    };
    let found: i64 = batches.map(|batch| sum(batch.unwrap())).sum();
    assert_eq!(found as u64, number("SELECT sum(id) FROM 't/*.parquet'"));
    let done: serde_json::Value = serde_json::from_slice(&output.stderr).unwrap();
    let transferred = done["done"]["transferred_bytes"].as_u64().unwrap();
    let (footers_bytes_max, table_bytes) = (32 << 10, shell.json("describe t")["bytes"].take());
    assert!(
        (id_bytes..id_bytes + footers_bytes_max).contains(&transferred),
        "{transferred} of {table_bytes} bytes were sent for a column of {id_bytes}"
    );
    println!("{transferred} of {table_bytes} bytes were sent for a column of {id_bytes}");

    let page = number(
        "SELECT data_page_offset FROM parquet_metadata('t/large.parquet')
         WHERE path_in_schema = 'id' AND row_group_id = 9",
    );
    let path = cluster.input_dir(0).join("t/large.parquet");
    let mut bytes = fs::read(&path).unwrap();
    bytes[page as usize + 500] ^= 1;
    fs::write(path, bytes).unwrap();
    assert!(matches!(cat(&shell, "cat t -c id --stall-timeout 1s"), (Some(1), Err(_))));
}

#[test]
fn the_stream_of_a_cat_that_is_killed_is_not_read_as_whole() {
    let (cluster, shell) = cluster(2);
    let files = [0, 1].map(|it| cluster.input_dir(0).join(format!("t/{it}.parquet")));
    files.iter().for_each(|file| samples::write(file, [("id", samples::numbers(0..10))]));
    shell.ok("attach t t --min-copies 1");
    fs::remove_file(&files[1]).unwrap();
    let mut command = shell.command("cat t --stall-timeout 10m");
    let mut cat = command.stdout(fs::File::create(shell.path("out")).unwrap()).spawn().unwrap();
    let batches = || {
        let reader = StreamReader::try_new(fs::File::open(shell.path("out")).unwrap(), None);
        Vec::from_iter(reader.into_iter().flatten().take(2).map(|batch| batch.is_ok()))
    };
    wait_until(|| batches().first() == Some(&true));
    cat.kill().and_then(|()| cat.wait()).unwrap();
    assert_eq!(batches(), [true, false]);
}

#[test]
fn batches_stay_small_when_the_long_values_come_late() {
    let (_cluster, shell) = cluster(2);
    let (rows, long) = (0..30_000, "x".repeat(400_000));
    let is_long = |row| (25_000..25_200).contains(&row);
    let texts = rows.clone().map(|row| if is_long(row) { &long } else { "ok" });
    let texts: ArrayRef = Arc::new(StringArray::from_iter_values(texts));
    let mut lists = ListBuilder::new(StringBuilder::new());
    for row in rows.clone() {
        lists.append_value(vec![Some(&long[..100]); if is_long(row) { 4000 } else { 0 }]);
    }
    let lists: ArrayRef = Arc::new(lists.finish());
    for (values, encoding) in [
        (&texts, None),
        (&texts, Some(Encoding::PLAIN)),
        (&texts, Some(Encoding::DELTA_BYTE_ARRAY)),
        (&lists, None),
    ] {
        let columns = [("id", samples::numbers(rows.clone())), ("values", values.clone())];
        let table = RecordBatch::try_from_iter(columns).unwrap();
        let properties = WriterProperties::builder()
            .set_compression(Compression::LZ4_RAW)
            .set_max_row_group_row_count(Some(7000))
            .set_dictionary_enabled(encoding.is_none())
            .set_column_encoding("values".into(), encoding.unwrap_or(Encoding::PLAIN));
        samples::write_batch(&shell.path("t/0.parquet"), &table, properties.build());
        shell.ok("load t t --replace");
        let (stream, mut row) = (shell.command("cat t").output().unwrap().stdout, 0);
        let mut reader = StreamReader::try_new(Cursor::new(stream), None).unwrap();
        let mut before = 0;
        while let Some(batch) = reader.next().transpose().unwrap() {
            let end = reader.get_ref().position();
            assert!(end - std::mem::replace(&mut before, end) <= 32 << 20, "{encoding:?}");
            assert!(batch.columns() == table.slice(row, batch.num_rows()).columns());
            row += batch.num_rows();
        }
        assert_eq!(row, table.num_rows());
    }
}

/// The file is what `fastparquet.write(…, times="int96")` makes of three rows.
#[test]
fn an_int96_that_fastparquet_wrote_is_streamed() {
    let (_cluster, shell) = cluster(2);
    fs::write(shell.path("t.parquet"), include_bytes!("fastparquet-int96.parquet")).unwrap();
    shell.ok("load t t.parquet");
    let rows = json!([["1969-12-31T23:59:59"], [null], ["2027-01-02T03:04:05"]]);
    assert_eq!(shell.json("head t")["head"], rows);
}

#[test]
fn a_stream_keeps_a_zone_in_any_unit_and_states_no_false_order_of_numbers() {
    let (_cluster, shell) = cluster(2);
    // What pyarrow makes of an ordered categorical of numbers, and of nanoseconds with `coerce_timestamps="us"`.
    let oslo = |unit| DataType::Timestamp(unit, Some("Europe/Oslo".into()));
    let sizes = DataType::Dictionary(DataType::Int8.into(), DataType::Int64.into());
    let hints = Schema::new(vec![
        Field::new("seen", oslo(TimeUnit::Nanosecond), true),
        Field::new("size", sizes, true).with_dict_is_ordered(true),
    ]);
    let (key, hints) = (ARROW_SCHEMA_META_KEY, encode_arrow_schema(&hints));
    shell.sql(&format!(
        "COPY (SELECT TIMESTAMPTZ '2027-01-01 23:30:00Z' AS seen, 20::BIGINT AS size) \
         TO 't.parquet' (KV_METADATA {{'{key}': '{hints}'}})"
    ));
    shell.ok("load t t.parquet");
    let head = shell.json("head t");
    assert_eq!(head["head"], json!([["2027-01-02T00:30:00+01:00", "20"]]));
    assert_eq!(head["columns"][1]["type"], "Int64");
}

/// The second row group is one page of 256 MiB.
#[test]
fn a_huge_page_is_never_held_whole() {
    let (cluster, shell) = cluster(2);
    let text = |row: usize| format!("{row:08}").repeat(if row < 32_768 { 1 } else { 1024 });
    let texts: ArrayRef = Arc::new(StringArray::from_iter_values((0..65_536).map(text)));
    let table = RecordBatch::try_from_iter([("text", texts)]).unwrap();
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_dictionary_enabled(false)
        .set_max_row_group_row_count(Some(32_768))
        .set_data_page_row_count_limit(usize::MAX)
        .set_data_page_size_limit(1 << 30);
    let folder = cluster.input_dir(0).join("t");
    fs::create_dir_all(&folder).unwrap();
    let file = fs::File::create(folder.join("0.parquet")).unwrap();
    let mut writer =
        parquet::arrow::ArrowWriter::try_new(file, table.schema(), Some(properties.build()))
            .unwrap();
    writer.write(&table).unwrap();
    writer.close().unwrap();
    shell.ok("attach t t --min-copies 1");

    let (mut command, (output, input)) = (shell.command("cat t"), std::io::pipe().unwrap());
    command.stdout(input);
    let (mut process, mut rows, mut peak) = (Process::spawn(command).unwrap(), 0, 0);
    for batch in StreamReader::try_new(output, None).unwrap() {
        peak = process.usage().peak_memory_bytes.max(peak);
        for found in batch.unwrap().column(0).as_string::<i32>() {
            assert!(found == Some(&text(rows)), "row {rows}");
            rows += 1;
        }
    }
    assert_eq!(rows, 65_536);
    assert!((1..192 << 20).contains(&peak), "{peak}");
}

#[test]
fn a_filter_gives_duckdbs_rows_and_skips_columns_files_and_row_groups() {
    let (_cluster, shell) = cluster(2);
    let rows = "SELECT i AS id, i // 50000 AS day, nullif(i % 7, 3) AS hub, {'n': i % 1000} AS box, \
                md5(i::TEXT) AS note FROM range(200000) t(i)";
    shell.sql(&format!(
        "COPY ({rows} ORDER BY id) TO 't' (FORMAT parquet, PARTITION_BY day, ROW_GROUP_SIZE 4096)"
    ));
    shell.sql("COPY (SELECT range AS hub FROM range(7)) TO 'hubs.parquet'");
    shell.sql("COPY (SELECT range AS hub FROM range(2, 7)) TO 'fewer.parquet'");
    for line in ["load t t", "load hubs hubs.parquet", "load hubs fewer.parquet --replace"] {
        shell.ok(line);
        if line != "load t t" {
            shell.ok("join t hubs --on hub --into out --refresh");
        }
    }
    // The ids that it gives, in order, and the bytes that it has fetched for them.
    let read = |line: &str, filter: &str| {
        let mut command = shell.command(&format!("cat {line} --events"));
        let output = command.arg(format!("--where={filter}")).output().unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{filter}: {stderr}");
        let batches = StreamReader::try_new(Cursor::new(output.stdout), None).unwrap();
        let ids = |it: RecordBatch| it["id"].as_primitive::<Int64Type>().values().to_vec();
        let mut ids = Vec::from_iter(batches.map(Result::unwrap).flat_map(ids));
        ids.sort();
        let report: serde_json::Value =
            serde_json::from_str(stderr.lines().last().unwrap()).unwrap();
        assert_eq!(report["done"]["rows"], ids.len());
        (ids, report["done"]["transferred_bytes"].as_u64().unwrap())
    };
    let filters = [
        "id = 77777",
        "day = 2 AND box.n = 5",
        "hub IS NULL AND id < 99",
        "note LIKE 'abc%'",
        "id < 0",
        "-id % 4096 = 0",
    ];
    for filter in filters {
        for (table, kept) in [("t", "true"), ("out", "hub >= 2")] {
            let expected = shell
                .sql(&format!("SELECT id FROM ({rows}) WHERE ({filter}) AND {kept} ORDER BY id"));
            let expected = Vec::from_iter(expected.iter().map(|it| it[0].parse::<i64>().unwrap()));
            assert_eq!(read(table, filter).0, expected, "{table}: {filter}");
        }
    }
    // The rows that the refresh has removed would divide by zero.
    assert_eq!(read("out -c id", "id = 2 // (hub // 2) AND hub = 2").0, [2]);
    assert_eq!(read("t -n 60", "box.n = 0").0, Vec::from_iter((0..60).map(|it| it * 1000)));

    let whole = read("t", "true").1;
    assert!(read("t", "day = 2").1 < whole / 3);
    assert!(read("t", "id = 77777").1 < whole / 8);
    assert!(read("t -c id", "hub = 1").1 < whole / 3);
    assert_eq!(shell.fails("head t --where city=1", 2, &["`city`"])["error_kind"], "bad_filter");
    let (code, stream) = cat(&shell, "cat t --where note::INT=1");
    assert!(code == Some(2) && stream.is_err());
}
