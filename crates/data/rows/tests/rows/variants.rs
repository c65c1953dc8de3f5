//! Shredded variants that neither Spark nor DuckDB writes: inside lists, and malformed.

use anyhow::Result;
use arrow_array::cast::AsArray;
use arrow_array::{Array, RecordBatch};
use lazyjoin_model::JoinType;
use parquet::column::writer::ColumnWriter;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use parquet_variant::Variant;

use crate::pipeline::{Job, read};

/// The metadata with no names, and that with only `x`.
const NO_NAMES: &[u8] = &[1, 0, 0];
const X: &[u8] = &[1, 1, 0, 1, b'x'];
const TRUE: &[u8] = &[4];

/// A leaf's values, definition levels and repetition levels. An integer is given as one byte.
type Leaf<'a> = (&'a [&'a [u8]], &'a [i16], &'a [i16]);

/// A file with a list of variants, which only Spark's schema marks as such, as in Spark 4.0.
fn file(members: &str, leaves: &[Leaf]) -> Vec<u8> {
    let element = format!("optional group element {{ required binary metadata; {members} }}");
    let list = format!("optional group l (LIST) {{ repeated group list {{ {element} }} }}");
    let schema = parse_message_type(&format!("message m {{ required int32 key; {list} }}"));
    let spark =
        r#"{"fields": [{"name": "l", "type": {"type": "array", "elementType": "variant"}}]}"#;
    let pair = KeyValue::new("org.apache.spark.sql.parquet.row.metadata".into(), spark.to_owned());
    let properties = WriterProperties::builder().set_key_value_metadata(Some(vec![pair])).build();
    let mut writer =
        SerializedFileWriter::new(vec![], schema.unwrap().into(), properties.into()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    let keys = vec![&[1u8][..]; leaves[0].2.iter().filter(|&&level| level == 0).count()];
    for &(values, definitions, repetitions) in [(&keys[..], &[][..], &[][..])].iter().chain(leaves)
    {
        let mut column = group.next_column().unwrap().unwrap();
        let levels = [definitions, repetitions].map(|it| Some(it).filter(|it| !it.is_empty()));
        match column.untyped() {
            ColumnWriter::Int32ColumnWriter(it) => {
                let values = Vec::from_iter(values.iter().map(|it| i32::from(it[0])));
                it.write_batch(&values, levels[0], levels[1])
            }
            ColumnWriter::ByteArrayColumnWriter(it) => {
                let values = Vec::from_iter(values.iter().map(|&it| it.into()));
                it.write_batch(&values, levels[0], levels[1])
            }
            _ => unreachable!("the tests have no other type"),
        }
        .unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.into_inner().unwrap()
}

/// Joins a table of the given file, and of an unshredded one whose only row is `[true]`.
fn joined(shredded: Vec<u8>) -> Result<RecordBatch> {
    let plain =
        [file("required binary value;", &[(&[NO_NAMES], &[3], &[0]), (&[TRUE], &[3], &[0])])];
    Ok(read(Job::new(&[shredded, plain[0].clone()], &plain, &["key"], JoinType::Semi)?.segment()?))
}

fn texts(result: &RecordBatch) -> Vec<String> {
    fn text(variant: Variant) -> String {
        match variant {
            Variant::List(list) => format!("<{}>", Vec::from_iter(list.iter().map(text)).join(" ")),
            other => format!("{other:?}"),
        }
    }
    let row = |list: Option<arrow_array::ArrayRef>| {
        let Some(list) = list else { return "none".to_owned() };
        let variants = list.as_struct();
        let bytes = |name, at| variants[name].as_binary::<i32>().value(at);
        let element = |at| match variants.is_valid(at) {
            true => text(Variant::try_new(bytes("metadata", at), bytes("value", at)).unwrap()),
            false => "none".to_owned(),
        };
        format!("[{}]", Vec::from_iter((0..list.len()).map(element)).join(", "))
    };
    let mut rows = Vec::from_iter(result["l"].as_list::<i32>().iter().map(row));
    rows.sort();
    rows
}

#[test]
fn a_list_of_variants_that_are_shredded_as_lists_keeps_both_kinds_of_list_apart() {
    let members = "optional binary value; optional group typed_value (LIST) { repeated group list {
        required group element { optional binary value; optional int32 typed_value; } } }";
    let inner_repetitions = [0, 2, 2, 1, 1, 1, 1, 0, 0];
    let shredded = file(
        members,
        &[
            (&[NO_NAMES; 4], &[3, 2, 3, 3, 3, 0, 1], &[0, 1, 1, 1, 1, 0, 0]),
            (&[TRUE], &[3, 2, 3, 4, 3, 0, 1], &[0, 1, 1, 1, 1, 0, 0]),
            (&[TRUE], &[5, 6, 5, 2, 4, 3, 5, 0, 1], &inner_repetitions),
            (&[&[7], &[8], &[9]], &[6, 5, 6, 2, 4, 3, 6, 0, 1], &inner_repetitions),
        ],
    );
    let first = "[<Int32(7) BooleanTrue Int32(8)>, none, <>, BooleanTrue, <Int32(9)>]";
    assert_eq!(texts(&joined(shredded).unwrap()), [first, "[BooleanTrue]", "[]", "none"]);
}

#[test]
fn a_variant_with_no_one_meaning_is_refused() {
    let primitive = "optional binary value; optional int32 typed_value;";
    let unsigned = "optional binary value; optional int32 typed_value (UINT_32);";
    let object = "optional binary value;
        optional group typed_value { required group x { optional int32 typed_value; } }";
    let with_x: &[u8] = &[2, 1, 0, 0, 1, 4];
    for (members, metadata, value, level, words) in [
        (primitive, X, Some(TRUE), 4, "both a value and a typed_value"),
        (unsigned, X, None, 4, "not shredded as Parquet specifies"),
        (object, NO_NAMES, None, 5, "a field `x` that its metadata lacks"),
        (object, X, Some(TRUE), 5, "an object only in part"),
        (object, X, Some(with_x), 5, "one field twice"),
        (object, X, Some(&with_x[..3]), 5, "is malformed"),
        (object, &X[..2], None, 5, "is malformed"),
    ] {
        let value = (value.as_slice(), &[3 + i16::from(value.is_some())][..], &[0][..]);
        let shredded =
            file(members, &[(&[metadata], &[3], &[0]), value, (&[&[7]], &[level], &[0])]);
        let error = joined(shredded).unwrap_err().to_string();
        assert!(error.contains(words) && error.contains("`l`"), "{error}");
    }
}
