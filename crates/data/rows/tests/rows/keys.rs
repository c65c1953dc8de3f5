//! Keys of different types match by value, or are refused with advice.

use std::sync::Arc;

use anyhow::Result;
use arrow_array::{ArrayRef, Int32Array, StringArray};
use arrow_schema::DataType::{self, *};
use arrow_schema::TimeUnit::*;
use lazyjoin_model::JoinType;

use crate::pipeline::{Job, batch, lines, parquet, read};

fn file(data_type: &DataType, keys: &[&str], payload: &str) -> Vec<u8> {
    let options = arrow_cast::CastOptions { safe: false, ..Default::default() };
    let keys =
        arrow_cast::cast_with_options(&StringArray::from(keys.to_vec()), data_type, &options)
            .unwrap();
    let positions: ArrayRef = Arc::new(Int32Array::from_iter_values(0..keys.len() as i32));
    parquet(&batch([("key", keys), (payload, positions)]))
}

/// The type and rows of a full join. The first key of each side is the same value, and the second is not.
fn full_join(
    left: (DataType, [&str; 2]),
    right: (DataType, [&str; 2]),
) -> Result<(DataType, Vec<String>)> {
    let (left, right) = (file(&left.0, &left.1, "l"), file(&right.0, &right.1, "r"));
    let job = Job::new(&[left], &[right], &["key"], JoinType::Full)?;
    let result = read(job.segment()?);
    Ok((result.column(0).data_type().clone(), lines(&result)))
}

#[test]
fn keys_match_by_value_in_a_type_that_holds_both() {
    let dictionary = Dictionary(Box::new(Int32), Box::new(Utf8));
    let (day, noon) = ("2024-05-01T00:00:00", "1960-01-01T12:00:00");
    let cases = [
        (Int8, Int64, ["-5", "-128", "9000000000"], Int64),
        (UInt8, Int8, ["7", "255", "-1"], Int16),
        (UInt32, Int32, ["7", "4294967295", "-1"], Int64),
        (UInt32, UInt64, ["4294967295", "1", "18446744073709551615"], UInt64),
        (UInt16, UInt32, ["65535", "1", "4294967295"], UInt32),
        (UInt64, Int64, ["7", "18446744073709551615", "-1"], Decimal128(20, 0)),
        (Decimal128(5, 1), Decimal128(20, 3), ["-1.5", "9999.9", "0.001"], Decimal128(20, 3)),
        (
            Decimal128(38, 0),
            Decimal128(9, 8),
            ["3", "-999999999999999999999999999999", "0.3"],
            Decimal128(38, 8),
        ),
        (
            Decimal256(39, 0),
            Decimal128(9, 8),
            ["3", "-99999999999999999999999999999999999999", "0.3"],
            Decimal256(47, 8),
        ),
        (Int32, Decimal128(4, 2), ["12", "2147483647", "12.01"], Decimal128(12, 2)),
        (LargeUtf8, dictionary, ["a", "", "A"], Utf8),
        (Utf8View, Utf8View, ["a", "", "A"], Utf8View),
        (BinaryView, LargeBinary, ["a", "", "b"], Binary),
        (Date32, Date64, [day, "1900-01-01", "2100-01-01"], Date64),
        (
            Timestamp(Second, None),
            Timestamp(Nanosecond, None),
            [noon, day, "1960-01-01T12:00:00.000000001"],
            Timestamp(Nanosecond, None),
        ),
        (
            Timestamp(Microsecond, None),
            Timestamp(Millisecond, None),
            [noon, "9999-12-31T00:00:00", day],
            Timestamp(Microsecond, None),
        ),
    ];
    for (left, right, [shared, only_left, only_right], common) in cases {
        let join =
            |left, right| full_join((left, [shared, only_left]), (right, [shared, only_right]));
        let found = join(left, right).unwrap();
        let expected = join(common.clone(), common.clone()).unwrap();
        assert_eq!(found, (common, expected.1));
        assert_eq!(found.1.iter().filter(|line| line.ends_with(",0,0")).count(), 1, "{found:?}");
        assert_eq!(found.1.len(), 3, "{found:?}");
    }
}

#[test]
fn a_key_that_the_common_type_cannot_hold_fails_the_scan() {
    let (day, late) = ("2024-05-01T00:00:00", "9999-12-31T00:00:00");
    let error = full_join(
        (Timestamp(Millisecond, None), [day, late]),
        (Timestamp(Nanosecond, None), [day, day]),
    );
    assert!(error.unwrap_err().to_string().contains("column `key` has a value beyond the range"));

    // This one fits in 128 bits, but not in 38 digits.
    let large = "1000000000000000000000000000000";
    let error = full_join((Decimal128(38, 0), ["3", large]), (Decimal128(9, 8), ["3", "0.3"]));
    assert!(error.unwrap_err().to_string().contains("column `key` has a value beyond the range"));
}

#[test]
fn bad_joins_are_refused_with_advice() {
    let typed = |data_type| vec![file(&data_type, &[], "l")];
    let zoned = Timestamp(Second, Some("+01:00".into()));
    let cases = [
        (
            typed(Int32),
            Utf8,
            "r",
            "key",
            "cannot join `key` (Int32) to `key` (Utf8): the types are incompatible",
        ),
        (typed(Int32), Date32, "r", "key", "incompatible"),
        (typed(Timestamp(Second, None)), zoned, "r", "key", "incompatible"),
        (typed(Float64), Utf8, "r", "key", "only to a number"),
        (typed(Int32), Int32, "r", "l", "the right table has no column `l`; use one of key, r"),
        (typed(Int32), Int32, "l", "key", "cannot hold `l` twice"),
    ];
    // Two files of the left table, and what is said about their difference.
    let mismatched_files = [
        (Int32, Utf8, "l", "column `key` is Int32 in some files and Utf8 in others"),
        (Timestamp(Second, None), Int64, "l", "column `key` is Timestamp"),
        (Int32, Int32, "L", "column `l` is spelled `L` in some files"),
    ]
    .map(|(first, second, payload, expected)| {
        (vec![file(&first, &[], "l"), file(&second, &[], payload)], Int32, "r", "key", expected)
    });
    for (left, right, payload, key, expected) in cases.into_iter().chain(mismatched_files) {
        let error =
            Job::new(&left, &[file(&right, &[], payload)], &[key], JoinType::Inner).err().unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
}
