//! A null in a null-safe key is hashed, sampled and filtered like any other value.

use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, TimestampMicrosecondArray, TimestampNanosecondArray};
use lazyjoin_model::{JoinType, Partitioning, Side};
use lazyjoin_rows::sample;

use crate::pipeline::{Job, batch, context, lines, parquet, read};

fn table(keys: ArrayRef) -> [Vec<u8>; 1] {
    [parquet(&batch([("key", keys)]))]
}

#[test]
fn a_hot_null_key_is_popular_and_passes_the_bloom_filter() {
    let left = table(Arc::new(Int64Array::from_iter((0..900).map(|n| (n % 3 == 0).then_some(n)))));
    let right = table(Arc::new(Int64Array::from(vec![None, Some(3), None])));
    let mut job = Job::new(&left, &right, &["key <=> key"], JoinType::Inner).unwrap();
    let split = job.split(Side::Left, 0);
    let sampled =
        sample(&job.resolved, 1, split, (1000, 1), None, context(job.memory_bytes)).unwrap();
    // Zero has the hash of a null.
    assert_eq!((sampled.null_rows, sampled.repeated[0].1), (0, 601));

    let popular = [sampled.repeated[0].0].into();
    job.partitioning =
        Partitioning { local_hot_partitions: 2, popular, ..Partitioning::plain(1, 5) };
    let (input, dropped) = job.filtered_input(job.extent().whole(), Some(Side::Left)).unwrap();
    assert!(dropped.left.rows > 250);
    let expected = [vec!["3"], vec!["null"; 1200]].concat();
    assert_eq!(lines(&read(job.join(input).unwrap().1)), expected);
}

#[test]
fn a_value_that_does_not_fit_the_key_is_not_taken_for_a_null() {
    let left = table(Arc::new(TimestampMicrosecondArray::from(vec![i64::MAX / 2])));
    let right = table(Arc::new(TimestampNanosecondArray::from(vec![None])));
    let job = Job::new(&left, &right, &["key <=> key"], JoinType::Inner).unwrap();
    assert!(job.segment().unwrap_err().to_string().contains("beyond the range"));
}
