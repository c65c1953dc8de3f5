//! Proves that both checkers accept a right result and reject each kind of wrong one.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow_array::{
    ArrayRef, Int32Array, Int64Array, RecordBatch, StringArray, TimestampNanosecondArray,
};
use lazyjoin_testbed::data::{Dataset, Table, write_table};
use lazyjoin_testbed::{Checker, Error, NaiveJoin, Query};

/// A row of a result: its key, the left table's column, and the right table's.
type Row = (Option<i64>, Option<&'static str>, Option<&'static str>);

const fn row(key: i64, left: &'static str, right: &'static str) -> Row {
    (Some(key), Some(left), Some(right))
}

const INNER: [Row; 4] = [row(1, "a", "x"), row(1, "a", "x"), row(2, "b", "y"), row(2, "b", "z")];
const LEFT_ONLY: [Row; 2] = [(Some(3), Some("c"), None), (None, Some("d"), None)];
const RIGHT_ONLY: [Row; 2] = [(Some(4), None, Some("w")), (None, None, Some("v"))];

fn table(dir: &Path, name: &str, columns: Vec<(&str, ArrayRef)>) -> Table {
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    write_table(dir, name, 1, |_| std::iter::once(batch.clone())).unwrap()
}

fn texts<const N: usize>(values: [&str; N]) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(values))
}

fn inputs(dir: &Path) -> Dataset {
    let keys = |values: [i64; 4]| {
        Arc::new(Int64Array::from_iter(values.map(Some).into_iter().chain([None])))
    };
    let left = table(
        dir,
        "left",
        vec![("key", keys([1, 1, 2, 3])), ("l", texts(["a", "a", "b", "c", "d"]))],
    );
    let right = table(
        dir,
        "right",
        vec![("key", keys([1, 2, 2, 4])), ("r", texts(["x", "y", "z", "w", "v"]))],
    );
    Dataset { left, right, key: "key".into() }
}

fn columns(rows: &[Row]) -> Vec<(&'static str, ArrayRef)> {
    vec![
        ("key", Arc::new(Int64Array::from_iter(rows.iter().map(|row| row.0)))),
        ("l", Arc::new(StringArray::from_iter(rows.iter().map(|row| row.1)))),
        ("r", Arc::new(StringArray::from_iter(rows.iter().map(|row| row.2)))),
    ]
}

fn result(dir: &Path, name: &str, rows: &[Row]) -> PathBuf {
    table(dir, name, columns(rows)).dir
}

#[test]
fn every_kind_of_wrong_result_is_rejected() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, checker) = (dir.path(), Checker::install().unwrap());
    let data = inputs(dir);
    let (expected, naive) =
        (checker.expect(&Query::of(&data, "inner")).unwrap(), NaiveJoin::of(&data).unwrap());
    let [a, _, b, c] = INNER;

    let right = result(dir, "shuffled", &[c, a, b, a]);
    checker.check(&right, &expected).unwrap();
    naive.check(&right).unwrap();

    let (mut renamed, mut narrowed) = (columns(&INNER), columns(&INNER));
    renamed[1].0 = "other";
    narrowed[0].1 = Arc::new(Int32Array::from(vec![1, 1, 2, 2]));
    for wrong in [
        result(dir, "dropped", &[a, b, c]),
        result(dir, "doubled", &[a, a, b, c, c]),
        result(dir, "changed", &[a, a, b, row(2, "b", "Z")]),
        result(dir, "nulled", &[a, a, b, (Some(2), Some("b"), None)]),
        result(dir, "one-pair-for-another", &[b, b, b, c]),
        result(dir, "wrong-partners", &[a, row(1, "a", "z"), b, row(2, "b", "x")]),
        table(dir, "renamed", renamed).dir,
        table(dir, "narrowed", narrowed).dir,
    ] {
        for verdict in [checker.check(&wrong, &expected), naive.check(&wrong)] {
            assert!(
                matches!(verdict, Err(Error::WrongResult(_))),
                "{}: {verdict:?}",
                wrong.display()
            );
        }
    }
}

#[test]
fn every_kind_of_join_follows_sql() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, checker) = (dir.path(), Checker::install().unwrap());
    let data = inputs(dir);
    for (how, rows, width) in [
        ("left", [&INNER[..], &LEFT_ONLY].concat(), 3),
        ("right", [&INNER[..], &RIGHT_ONLY].concat(), 3),
        ("full", [&INNER[..], &LEFT_ONLY, &RIGHT_ONLY].concat(), 3),
        ("semi", INNER[..3].to_vec(), 2),
        ("anti", LEFT_ONLY.to_vec(), 2),
    ] {
        let query = Query::of(&data, how);
        let result = table(dir, &format!("{how}-result"), columns(&rows)[..width].to_vec());
        checker.check(&result.dir, &checker.expect(&query).unwrap()).unwrap();
        assert_eq!(checker.reference(&query).unwrap().rows, rows.len() as u64);
    }
}

#[test]
fn with_keys_of_different_widths_the_result_may_have_either_type() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, checker) = (dir.path(), Checker::install().unwrap());
    let narrow = table(dir, "narrow", vec![("key", Arc::new(Int32Array::from(vec![-1, 2])))]).dir;
    let wide = table(dir, "wide", vec![("key", Arc::new(Int64Array::from(vec![-1, 2])))]).dir;
    let expected = checker.expect(&Query::new(&narrow, &wide, &["key"], "inner")).unwrap();
    checker.check(&narrow, &expected).unwrap();
    checker.check(&wide, &expected).unwrap();
}

#[test]
fn the_last_nanoseconds_of_a_year_are_in_that_year() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, checker) = (dir.path(), Checker::install().unwrap());
    let times = |name, nanoseconds: &[i64]| {
        let times = TimestampNanosecondArray::from(nanoseconds.to_vec());
        table(dir, name, vec![("key", Arc::new(times))]).dir
    };
    let end_of_1970 = 365 * 86_400 * 1_000_000_000;
    let all = times("all", &[-1000, -499, -1, 0, 1, end_of_1970 - 1, end_of_1970]);
    let mut query = Query::new(&all, &all, &["key"], "semi");
    query.predicates[0] = Some("year(key) = 1970".into());
    let expected = checker.expect(&query).unwrap();
    checker.check(&times("in-1970", &[0, 1, end_of_1970 - 1]), &expected).unwrap();
}

/// `./test` runs this alone, before any other test.
#[test]
fn the_shared_python_packages_are_installed() {
    lazyjoin_testbed::install_shared_packages().unwrap();
}
