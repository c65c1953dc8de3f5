//! A reproducible join writes the same bytes however its rows were cut into blocks, in whatever order
//! and at whatever level those came, and whatever its process has written before.

use std::sync::Arc;

use arrow_array::{Float64Array, Int64Array, StringArray};
use lazyjoin_model::JoinType;
use lazyjoin_rows::JoinInput;
use rand::prelude::*;

use crate::pipeline::{Job, LIGHT, batch, lines, parquet, read};

/// The rows with these numbers. On the left, a third have one key, and some have none or no partner.
fn table(prefix: &str, numbers: impl Iterator<Item = i64> + Clone) -> Vec<u8> {
    let key = |number: i64| match prefix {
        "left" if number % 50 == 1 => None,
        "left" if number % 3 == 0 => Some(7),
        "left" => Some(number * 31 % 700),
        _ => Some(number % 600),
    };
    let keys = || numbers.clone().map(key);
    let status = |number: i64| (number % 11 > 0).then(|| format!("status-{}", number % 7));
    let weights = numbers.clone().map(|number| (number * 17 % 1000) as f64 / 8.0);
    parquet(&batch([
        ("group", Arc::new(Int64Array::from_iter(keys().map(|it| Some(it? / 10))))),
        ("key", Arc::new(StringArray::from_iter(keys().map(|it| Some(format!("k{}", it? % 10)))))),
        (
            &format!("{prefix}_status"),
            Arc::new(StringArray::from_iter(numbers.clone().map(status))),
        ),
        (&format!("{prefix}_weight"), Arc::new(Float64Array::from_iter_values(weights))),
    ]))
}

#[test]
fn two_joins_of_the_same_rows_write_the_same_bytes() {
    // In the least memory, the larger left table must be cut into slices, even within its hot key.
    for (how, left_rows) in JoinType::ALL.into_iter().flat_map(|how| [(how, 3000), (how, 60_000)]) {
        let forwards = ([table("left", 0..left_rows)], [table("right", 0..700)]);
        let third = |first| {
            table("left", (first..left_rows).step_by(3).collect::<Vec<_>>().into_iter().rev())
        };
        let backwards = ([2, 0, 1].map(third), [table("right", (0..700).rev())]);
        let mut one = Job::new(&forwards.0, &forwards.1, &["group", "key"], how).unwrap();
        let mut other = Job::new(&backwards.0, &backwards.1, &["group", "key"], how).unwrap();
        // Rows with a null key are spread over partitions by their place in their file.
        (one.partitioning.partitions, other.partitioning.partitions) = (1, 1);
        other.merge_bytes = 4 << 10;
        one.level.set(LIGHT);

        let join = |job: &Job, is_reproducible| {
            let input = job.input(job.extent().whole()).unwrap();
            job.join(JoinInput {
                is_reproducible,
                is_link_fast: std::ptr::eq(job, &other),
                ..input
            })
            .unwrap()
            .1
        };
        let (plain, reproducible) = (join(&other, false), join(&one, true));
        assert!(reproducible == join(&other, true), "a {how} join of {left_rows} rows differs");
        assert!(plain != join(&one, false), "the rows of a {how} join came in the same order");
        assert!(lines(&read(reproducible)) == lines(&read(plain)), "a {how} join has other rows");
    }
}

#[test]
fn a_fast_link_gets_a_slightly_larger_file_unless_it_must_be_reproducible() {
    // Huffman codes save about a twentieth of these.
    let mut rng = StdRng::seed_from_u64(1);
    let values = (0..200_000).map(|_| {
        i64::from_le_bytes([(); 8].map(|()| rng.random::<u8>() * u8::from(rng.random_bool(0.89))))
    });
    let keys = || Arc::new(Int64Array::from_iter_values(0..200_000));
    let left = batch([("key", keys()), ("value", Arc::new(Int64Array::from_iter_values(values)))]);
    let right = parquet(&batch([("key", keys())]).slice(0, 1));
    let job = Job::new(&[parquet(&left)], &[right], &["key"], JoinType::Left).unwrap();
    let input = job.input(job.extent().whole()).unwrap();
    let join = |is_reproducible, is_link_fast| {
        job.join(JoinInput { is_reproducible, is_link_fast, ..input.clone() }).unwrap().1
    };
    let growth = join(false, true).len() as f64 / join(false, false).len() as f64;
    assert!((1.02..1.07).contains(&growth), "{growth}");
    assert!(join(true, true) == join(true, false));
}
