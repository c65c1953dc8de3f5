//! Files crafted to crash their reader, exhaust its memory or keep it busy. Each gets one error
//! that names it, and no node exits or exceeds its memory. Valid files that are wide or deep are
//! still joined.
//!
//! The files are forged by editing Thrift structs, whose fields have these ids in `parquet.thrift`:
//!
//! ```text
//! FileMetaData     2 schema, 3 num_rows, 4 row_groups, 5 key_value_metadata
//! SchemaElement    3 repetition_type, 4 name, 5 num_children
//! RowGroup         3 num_rows
//! ColumnMetaData   4 codec, 5 num_values, 6 total_uncompressed_size, 9 data_page_offset
//! PageHeader       1 type, 2 and 3 sizes, 5 data_page_header, 7 dictionary_page_header
//! DataPageHeader   1 num_values, 2 encoding (5 and 6 are delta encodings, 8 is a dictionary)
//! ```

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use arrow_array::{ArrayRef, BooleanArray, RecordBatch, StructArray};
use base64::Engine;
use lazyjoin_testbed::Cluster;
use lazyjoin_testbed::forge::{BINARY, Forgery, Thrift, varint, zstd_bomb};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;

use crate::harness::{Shell, cluster, wait_until};
use crate::s3::Lake;
use crate::samples::{self, numbers, texts};

pub const ZSTD: i64 = 6;

/// A file of these columns, with one uncompressed plain page for each.
pub fn plain(columns: impl IntoIterator<Item = (String, ArrayRef)>) -> Vec<u8> {
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let properties = WriterProperties::builder().set_dictionary_enabled(false);
    let properties = properties.set_compression(Compression::UNCOMPRESSED).build();
    let options =
        ArrowWriterOptions::new().with_properties(properties).with_skip_arrow_metadata(true);
    let mut writer =
        ArrowWriter::try_new_with_options(Vec::new(), batch.schema(), options).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

/// One row, of an `id` and so many strings.
fn original(strings: usize) -> Forgery {
    let strings = (0..strings).map(|at| (format!("text{at}"), texts(0..1)));
    Forgery::of(&plain([("id".into(), numbers(300..301))].into_iter().chain(strings)))
}

fn group(name: &[u8], children: i64) -> Thrift {
    Thrift::Struct(vec![
        (3, Thrift::I32(0)),
        (4, Thrift::Binary(name.into())),
        (5, Thrift::I32(children)),
    ])
}

pub fn nested(levels: usize) -> Forgery {
    let mut file = original(1);
    file.footer.field(2).items().splice(2..2, vec![group(b"g", 1); levels]);
    file
}

/// The `parquet` crate would read the schema, though its field claims to be a string.
pub fn disguised() -> Forgery {
    let mut file = nested(5000);
    *file.footer.field(2) = Thrift::Raw(BINARY, file.footer.field(2).to_bytes());
    file
}

fn many_leaves(name: &[u8], leaves: usize) -> Forgery {
    let mut file = original(1);
    let schema = file.footer.field(2).items();
    let leaf = schema.pop().unwrap();
    schema.extend([group(name, leaves as i64)].into_iter().chain(vec![leaf; leaves]));
    file
}

fn many_row_groups() -> Forgery {
    let mut file = original(1);
    let groups = 400_000;
    let group = file.footer.field(4).items()[0].to_bytes();
    let list = [vec![0xfc], varint(groups as u64), group.repeat(groups)].concat();
    *file.footer.field(4) = Thrift::Raw(9, list);
    *file.footer.field(3) = Thrift::I64(groups as i64);
    file
}

/// Its Arrow schema lists one field, with a name of 100 kB, 15,000 times.
fn shared_arrow_fields() -> Forgery {
    use arrow_ipc::*;
    let builder = &mut flatbuffers::FlatBufferBuilder::new();
    let name = Some(builder.create_string(&"n".repeat(100_000)));
    let type_ = Some(Null::create(builder, &NullArgs {}).as_union_value());
    let field = FieldArgs { name, type_type: Type::Null, type_, ..Default::default() };
    let field = Field::create(builder, &field);
    let fields = Some(builder.create_vector(&vec![field; 15_000]));
    let schema = Schema::create(builder, &SchemaArgs { fields, ..Default::default() });
    let (header_type, header) = (MessageHeader::Schema, Some(schema.as_union_value()));
    let message =
        Message::create(builder, &MessageArgs { header_type, header, ..Default::default() });
    builder.finish(message, None);
    let value = base64::prelude::BASE64_STANDARD.encode(builder.finished_data());
    with_metadata("ARROW:schema", value)
}

fn huge_json() -> String {
    format!(r#"{{"commitInfo":{{"x":[{}0]}}}}"#, r#"{"":0},"#.repeat(2_000_000))
}

fn with_metadata(key: &str, value: String) -> Forgery {
    let pair = vec![(1, Thrift::Binary(key.into())), (2, Thrift::Binary(value.into()))];
    let mut file = original(1);
    *file.footer.field(5) = Thrift::List(vec![Thrift::Struct(pair)]);
    file
}

/// Each string's page is `head` and then zeros.
fn bomb(strings: usize, head: &[u8], zeros: usize, window_log: u8) -> Forgery {
    let mut file = original(strings);
    for page in &mut file.pages[1..] {
        page.set_body(zstd_bomb(head, zeros, window_log), head.len() + zeros);
    }
    file.chunks().skip(1).for_each(|chunk| *chunk.field(4) = Thrift::I32(ZSTD));
    file
}

fn long_strings(strings: usize, bytes: usize, window_log: u8) -> Forgery {
    bomb(strings, &(bytes as u32).to_le_bytes(), bytes, window_log)
}

/// In an optional column, the same bytes are read as the definition levels.
fn long_levels(strings: usize, bytes: usize) -> Forgery {
    let mut file = bomb(strings, &[&(bytes as u32).to_le_bytes()[..], &[2]].concat(), bytes, 20);
    file.footer.field(2).items()[2..].iter_mut().for_each(|it| *it.field(3) = Thrift::I32(1));
    file
}

/// One column, whose only page is `body` and claims to have `rows` rows.
fn many_rows(column: ArrayRef, rows: i64, encoding: i64, body: Vec<u8>) -> Forgery {
    let mut file = Forgery::of(&plain([("id".into(), column)]));
    let (page, bytes) = (&mut file.pages[0], body.len());
    page.set_body(body, bytes);
    *page.header.field(5).field(1) = Thrift::I32(rows);
    *page.header.field(5).field(2) = Thrift::I32(encoding);
    file.chunks().for_each(|chunk| *chunk.field(5) = Thrift::I64(rows));
    *file.footer.field(4).items()[0].field(3) = Thrift::I64(rows);
    *file.footer.field(3) = Thrift::I64(rows);
    file
}

/// So many zeros, in DELTA_BINARY_PACKED blocks of a million that take two bytes each.
fn zero_deltas(count: u64) -> Vec<u8> {
    [varint(1 << 20), varint(1), varint(count), vec![0; 3 + 2 * (count >> 20) as usize]].concat()
}

fn boolean_dictionary() -> Forgery {
    let mut file = many_rows(Arc::new(BooleanArray::from(vec![true])), 1, 8, vec![0, 2]);
    let (mut dictionary, bytes) = (file.pages[0].clone(), 16 << 20);
    dictionary.set_body(zstd_bomb(&[], bytes, 20), bytes);
    *dictionary.header.field(1) = Thrift::I32(2);
    *dictionary.header.field(7) = Thrift::Struct(vec![(1, Thrift::I32(8 * bytes as i64))]);
    file.pages[0].set_body(zstd_bomb(&[0, 2], 0, 20), 2);
    file.pages.insert(0, dictionary);
    file.chunks().for_each(|chunk| *chunk.field(4) = Thrift::I32(ZSTD));
    file
}

fn put(cluster: &Cluster, name: &str, file: &[u8]) {
    fs::create_dir_all(cluster.input_dir(0).join(name)).unwrap();
    fs::write(cluster.input_dir(0).join(name).join("0.parquet"), file).unwrap();
}

/// Checks that the file is refused with `why`, within the bound on memory.
#[track_caller]
fn assert_refused(file: Forgery, why: &str) {
    let (cluster, shell) = cluster(2);
    put(&cluster, "t", &file.into_bytes());
    shell.fails("attach t t --stall-timeout 20s", 2, &["t/0.parquet", why]);
    cluster.ensure_none_ended().unwrap();
    let bound = cluster.spec().memory_bytes + (64 << 20);
    let peak = cluster.workers().map(|node| cluster.usage(node).peak_memory_bytes).max();
    assert!(peak.unwrap() <= bound, "{peak:?}");
}

macro_rules! refused {
    ($($name:ident: $file:expr => $why:literal;)*) => {$(
        #[test]
        fn $name() {
            assert_refused($file, $why);
        }
    )*};
}

refused! {
    groups_nested_5000_deep: nested(5000) => "nested too deeply";
    a_deep_schema_disguised_as_a_string: disguised() => "footer";
    a_million_columns: many_leaves(b"g", 1_000_000) => "more than 50000 columns";
    a_long_name_above_many_leaves: many_leaves(&[b'g'; 100_000], 10_000) => "column names";
    a_footer_too_large_for_the_memory: many_row_groups() => "its footer needs more memory";
    an_arrow_schema_that_repeats_itself: shared_arrow_fields() => "column names";
    json_that_makes_a_large_tree: with_metadata("geo", huge_json()) => "the JSON in its footer";
    a_string_of_a_gigabyte: long_strings(1, 1 << 30, 20) => "a row needs more memory";
    a_row_of_many_long_strings: long_strings(20, 5 << 20, 20) => "a row needs more memory";
    a_row_of_many_strings_that_are_each_too_long: long_strings(20, 50 << 20, 20)
        => "a row needs more memory";
    a_window_of_a_gigabyte: bomb(1, &[], 1 << 30, 30) => "compression window";
    levels_of_a_gigabyte: long_levels(1, 1 << 30) => "a page needs more memory";
    long_levels_in_many_columns: long_levels(20, 20 << 20) => "one page of each column";
    levels_that_are_too_long_in_each_of_many_columns: long_levels(20, 50 << 20)
        => "a page needs more memory";
    billions_of_rows_in_4_kb: many_rows(numbers(0..1), 2_000_000_000, 5, zero_deltas(2_000_000_000))
        => "decompression bomb";
    millions_of_string_lengths: many_rows(texts(0..1), 1 << 28, 6, zero_deltas(1 << 28))
        => "a page needs more memory";
    a_dictionary_of_millions_of_booleans: boolean_dictionary() => "too many booleans";
}

#[test]
fn a_deep_footer_is_refused_from_s3_by_a_load_and_with_no_cluster() {
    let (Lake { s3, shell }, cluster) = Lake::on_cluster();
    let alone = Shell::new();
    for shell in [&shell, &alone] {
        fs::write(shell.path("scans/deep.parquet"), nested(5000).into_bytes()).unwrap();
    }
    s3.put(&shell.path("scans"), "scans").unwrap();
    let words = ["deep.parquet", "nested too deeply"];
    shell.fails("attach t s3://lake/scans/ --stall-timeout 20s", 2, &words);
    shell.fails("load t scans", 2, &words);
    alone.fails("join scans parcels --on id --into out", 2, &words);
    cluster.ensure_none_ended().unwrap();
}

#[test]
fn a_delta_log_cannot_fill_a_worker() {
    let (Lake { s3, shell }, cluster) = Lake::on_cluster();
    for (table, log, why) in [
        ("bushy", huge_json(), "an action needs more memory"),
        ("long", " ".repeat(130 << 20), "an action needs more memory"),
    ] {
        let folder = shell.path(table).join("_delta_log");
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join(format!("{:020}.json", 0)), log).unwrap();
        s3.put(&shell.path(table), table).unwrap();
        shell.fails(&format!("attach t s3://lake/{table}/"), 2, &[table, why]);
    }
    cluster.ensure_none_ended().unwrap();
}

#[test]
fn a_footer_that_lies_about_its_sizes_does_not_mislead_the_planner() {
    let (cluster, shell) = cluster(2);
    let mut file = original(1);
    file.chunks().for_each(|chunk| *chunk.field(6) = Thrift::I64(i64::MAX));
    for folder in ["t/a", "t/b"] {
        put(&cluster, folder, &file.clone().into_bytes());
    }
    shell.ok("attach t t --min-copies 1");
    shell.ok("load parcels parcels");
    assert_eq!(shell.json("join t parcels --on id --into out --stall-timeout 20s")["rows"], 4);
    cluster.ensure_none_ended().unwrap();
}

#[test]
fn a_valid_table_may_be_wide_and_deep() {
    let (_cluster, shell) = cluster(2);
    let wrap = |inner: ArrayRef, _| -> ArrayRef {
        Arc::new(StructArray::from(RecordBatch::try_from_iter([("g", inner)]).unwrap()))
    };
    let deep = ("deep".to_owned(), (0..100).fold(numbers(0..20), wrap));
    let wide = (0..10_000).map(|at| (format!("c{at}"), numbers(at..at + 20)));
    let columns = [("id".to_owned(), numbers(300..320)), deep].into_iter().chain(wide);
    fs::write(shell.path("wide.parquet"), plain(columns)).unwrap();
    shell.ok("load wide wide.parquet");
    shell.ok("load parcels parcels");
    shell.ok("join wide parcels --on id --into out");
    shell.ok("export out out");
    let sums = |from: &str| shell.sql(&format!("SELECT sum(c0), sum(c9999), count(*) FROM {from}"));
    assert_eq!(sums("'out/*.parquet'"), sums("'wide.parquet' JOIN 'parcels/*.parquet' USING (id)"));
}

#[cfg(target_os = "linux")]
fn is_being_read(cluster: &Cluster, file: &Path) -> bool {
    let open = |node| fs::read_dir(format!("/proc/{}/fd", cluster.process_id(node).unwrap()));
    let mut links = cluster.workers().flat_map(|node| open(node).unwrap()).flatten();
    links.any(|link| fs::read_link(link.path()).is_ok_and(|target| target == file))
}

/// Checksumming this file would take far longer than any test waits.
#[test]
#[cfg(target_os = "linux")]
fn a_cancelled_attach_stops_reading() {
    let (cluster, shell) = cluster(2);
    let file = cluster.input_dir(0).join("t/0.parquet");
    samples::write(&file, [("id", numbers(0..9))]);
    File::options().write(true).open(&file).unwrap().set_len(8 << 40).unwrap();
    let mut attach = shell.spawn("attach t t --min-copies 1 --job-id a");
    attach.until(|_| is_being_read(&cluster, &file));
    shell.ok("cancel a");
    attach.exits(1);
    wait_until(|| !is_being_read(&cluster, &file));
    cluster.ensure_none_ended().unwrap();
}

/// In its second row group, each of 2,000 columns must pass the same million empty pages.
#[test]
#[cfg(target_os = "linux")]
fn a_failed_join_stops_a_scan_in_the_middle_of_a_batch() {
    let (cluster, shell) = cluster(2);
    let mut file = original(2000);
    let empty = [(1, Thrift::I32(1)), (2, Thrift::I32(0)), (3, Thrift::I32(0))];
    let (last, empty) = (file.pages.last().unwrap().clone(), Thrift::Struct(empty.into()));
    let start: usize = file.pages.iter().map(|it| it.header.to_bytes().len() + it.body.len()).sum();
    let tail = [empty.to_bytes().repeat(1_000_000), last.header.to_bytes(), last.body];
    file.pages.last_mut().unwrap().body.extend(tail.concat());
    let groups = file.footer.field(4).items();
    groups.push(groups[0].clone());
    file.chunks().skip(2002).for_each(|chunk| *chunk.field(9) = Thrift::I64(4 + start as i64));
    *file.footer.field(3) = Thrift::I64(2);
    put(&cluster, "t", &file.into_bytes());

    shell.ok("attach t t --min-copies 1");
    shell.ok("load parcels parcels");
    let file = cluster.input_dir(0).join("t/0.parquet");
    let mut join = shell.spawn("join t parcels --on id --into out --stall-timeout 5s");
    join.until(|_| is_being_read(&cluster, &file));
    join.exits(1);
    wait_until(|| !is_being_read(&cluster, &file));
    cluster.ensure_none_ended().unwrap();
}
