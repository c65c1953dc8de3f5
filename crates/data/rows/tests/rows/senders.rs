//! A receiver gets blocks of thousands of rows from senders that each have dictionaries of their own.

use std::sync::Arc;

use arrow_array::{Int64Array, StringArray};
use lazyjoin_model::{JoinSpec, JoinType, RowChecksum, Side, Sides, Span};
use lazyjoin_rows::{Content, JoinInput, Merge, ResolvedJoin, RunSelection, StoredBlock};

use crate::pipeline::{Job, LIGHT, batch, lines, parquet, read};

const SENDERS: u64 = 3;
const ROWS: u64 = 9000;

/// A key, a tag and a number. Each sender has keys and tags that the earlier ones lack, and a few that
/// are too rare for any dictionary. One in `miss_gap` of its keys has no partner, or all but one in so many.
fn row(sender: u64, at: u64, (miss_gap, is_inverse): (u64, bool)) -> (String, Option<String>, i64) {
    let mixed = (sender * ROWS + at).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    let number = if at % 500 == 7 { 1000 + at } else { sender * 30 + mixed % 60 };
    let misses = (mixed / 60).is_multiple_of(miss_gap) != is_inverse;
    let key = format!("{}{number}", if misses { "lost-" } else { "key-" });
    let tag = (!at.is_multiple_of(11)).then(|| "t".repeat((sender * 2 + mixed / 999 % 4) as usize));
    (key, tag, (sender * ROWS + at) as i64)
}

#[test]
fn rows_are_right_whichever_dictionary_they_came_with_and_however_few_match() {
    let keys = || (0..100).chain([1007, 77_777]).map(|number| format!("key-{number}"));
    let right = batch([
        ("key", Arc::new(StringArray::from_iter_values(keys()))),
        ("name", Arc::new(StringArray::from_iter_values(keys().map(|it| it.to_uppercase())))),
    ]);
    for misses in [(9, false), (9, true)] {
        let rows = |sender| (0..ROWS).map(move |at| row(sender, at, misses));
        let file = |sender| {
            parquet(&batch([
                ("key", Arc::new(StringArray::from_iter_values(rows(sender).map(|it| it.0)))),
                ("tag", Arc::new(StringArray::from_iter(rows(sender).map(|it| it.1)))),
                ("number", Arc::new(Int64Array::from_iter_values(rows(sender).map(|it| it.2)))),
            ]))
        };
        let (left, partners) = (Vec::from_iter((0..SENDERS).map(file)), Vec::from_iter(keys()));
        for how in [JoinType::Inner, JoinType::Left, JoinType::Semi, JoinType::Anti] {
            let mut job = Job::new(&left, &[parquet(&right)], &["key"], how).unwrap();
            (job.memory_bytes, job.partitioning.partitions) = (32 << 20, 1);
            let (input, shipped) = pull_from_separate_senders(&mut job, how);
            let (joined, file) = job.join(input).unwrap();

            let line = |(key, tag, number): (String, Option<String>, i64)| {
                let own = format!("{key},{},{number}", tag.as_deref().unwrap_or("null"));
                match (how, partners.contains(&key)) {
                    (JoinType::Inner | JoinType::Left, true) => {
                        Some(format!("{own},{}", key.to_uppercase()))
                    }
                    (JoinType::Left, false) => Some(own + ",null"),
                    (JoinType::Semi, true) | (JoinType::Anti, false) => Some(own),
                    _ => None,
                }
            };
            let mut expected = Vec::from_iter((0..SENDERS).flat_map(rows).filter_map(line));
            expected.sort();
            assert!(lines(&read(file)) == expected, "{how:?} with {misses:?}");
            assert_eq!(joined.input_checksums, shipped);
            let matched = (0..SENDERS).flat_map(rows).filter(|it| partners.contains(&it.0)).count();
            assert_eq!(joined.matched_rows.left, Some(matched as u64));
        }
    }
}

fn pull_from_separate_senders(
    job: &mut Job,
    how: JoinType,
) -> (JoinInput<bytes::Bytes>, Sides<RowChecksum>) {
    let (mut blocks, mut shipped) = (Vec::new(), Sides::<RowChecksum>::default());
    let (spec, content) =
        (JoinSpec::new(vec![Sides::from_fn(|_| "key".into())], how), Content::Rows);
    for side in Side::BOTH {
        for split in 0..job.extent().splits[side] {
            job.resolved = ResolvedJoin::new(&job.schemas, &spec).unwrap();
            let (scanned, runs) = job.scan(side, split, Span::new(0, 1)).unwrap();
            shipped[side] += scanned.totals.shipped;
            let selection = RunSelection::all(&job.resolved, (side, content), runs);
            let mut merge = Merge::new(selection, Span::new(0, 1)).at_level(LIGHT);
            while !merge.is_done() {
                blocks.extend(merge.next(1 << 20).unwrap().into_iter().map(|it| StoredBlock {
                    side,
                    content,
                    partition: 0,
                    rows: it.rows,
                    handle: it.bytes.into(),
                }));
            }
        }
    }
    (JoinInput { blocks, ..job.input(job.extent().whole()).unwrap() }, shipped)
}
