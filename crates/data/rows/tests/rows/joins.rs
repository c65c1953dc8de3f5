//! Every type of join gives the same rows as a nested loop, however it is divided into tasks and
//! however little memory it has.

use std::sync::Arc;

use arrow_array::{Int32Array, Int64Array, RecordBatch, StringArray};
use lazyjoin_model::{BlockLevel, Cover, JoinSpec, JoinType, RowChecksum, Side, Sides, Span};
use lazyjoin_rows::{
    Content, JoinError, KeyFilter, Merge, ResolvedJoin, RunSelection, StoredBlock, sample,
    size_estimate,
};
use parquet::file::properties::WriterProperties;
use proptest::collection::vec;
use proptest::prelude::*;

use crate::pipeline::{Job, LIGHT, batch, context, lines, parquet, parquet_with, read};

/// Two key columns and a payload.
type Row = (Option<i32>, Option<String>, Option<i32>);

fn rows() -> impl Strategy<Value = Vec<Row>> {
    let number = prop_oneof![1 => Just(None), 3 => Just(Some(0)), 8 => (-20..40).prop_map(Some)];
    let text =
        prop::option::weighted(0.9, prop::sample::select(vec!["", "a"]).prop_map(str::to_owned));
    vec((number, text, prop::option::of(0..5)), 0..120)
}

fn table(rows: &[Row], payload: &str) -> RecordBatch {
    batch([
        (payload, Arc::new(Int32Array::from_iter(rows.iter().map(|row| row.2)))),
        ("text", Arc::new(StringArray::from_iter(rows.iter().map(|row| row.1.clone())))),
        ("number", Arc::new(Int32Array::from_iter(rows.iter().map(|row| row.0)))),
    ])
}

fn nested_loop(left: &[Row], right: &[Row], how: JoinType) -> Vec<String> {
    fn show(value: &Option<impl ToString>) -> String {
        value.as_ref().map_or("null".to_owned(), ToString::to_string)
    }
    let meet = |l: &Row, r: &Row| l.0.is_some() && l.1.is_some() && (&l.0, &l.1) == (&r.0, &r.1);
    let start = |key: &Row, payload| format!("{},{},{}", show(&key.0), show(&key.1), show(payload));
    let mut lines = Vec::new();
    for l in left {
        let partners: Vec<_> = right.iter().filter(|r| meet(l, r)).collect();
        match (how, partners.is_empty()) {
            (JoinType::Semi, false) | (JoinType::Anti, true) => lines.push(start(l, &l.2)),
            (JoinType::Semi | JoinType::Anti, _) => {}
            (JoinType::Left | JoinType::Full, true) => lines.push(start(l, &l.2) + ",null"),
            _ => lines.extend(partners.iter().map(|r| start(l, &l.2) + "," + &show(&r.2))),
        }
    }
    if matches!(how, JoinType::Right | JoinType::Full) {
        let unmatched = right.iter().filter(|r| !left.iter().any(|l| meet(l, r)));
        lines.extend(unmatched.map(|r| start(r, &None) + "," + &show(&r.2)));
    }
    lines.sort();
    lines
}

/// Divides `whole` into covers that do not overlap. Each cut names a cover, an axis and a position
/// on that axis.
fn tile(whole: Cover, cuts: &[(usize, usize, u32)]) -> Vec<Cover> {
    let mut covers = vec![whole];
    for &(which, axis, at) in cuts {
        let cover = covers.swap_remove(which % covers.len());
        let mut half = cover;
        let span = [&mut half.partitions, &mut half.splits.left, &mut half.splits.right]
            .into_iter()
            .nth(axis)
            .unwrap();
        span.end = span.start + 1 + at % span.len();
        covers.push(half);
        covers.extend(cover.without(half));
    }
    covers
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(400))]

    #[test]
    fn segments_that_tile_the_join_hold_exactly_its_rows(
        (left, right) in (rows(), rows()),
        how in prop::sample::select(JoinType::ALL.to_vec()),
        cuts in vec((0..8usize, 0..3usize, 0..8u32), 0..4),
        partitions in 1..6u32,
        filtered in prop::option::of(prop::sample::select(Side::BOTH.to_vec())),
        memory_bytes in prop_oneof![Just(0), 10_000..80_000usize, Just(8 << 20)],
        merge_bytes in prop_oneof![1..300usize, Just(1 << 20)],
        is_reproducible: bool,
        level in prop_oneof![Just(BlockLevel::Dense), Just(LIGHT)],
    ) {
        let files = |rows: &[Row], payload| {
            let properties = || WriterProperties::builder().set_max_row_group_row_count(Some(25)).build();
            let (first, second) = rows.split_at(rows.len() / 3);
            [first, second].map(|rows| parquet_with(&table(rows, payload), properties()))
        };
        let mut job = Job::new(&files(&left, "l"), &files(&right, "r"), &["number", "text"], how).unwrap();
        let shipped = job.shipped().unwrap();
        job.level.set(level);
        (job.memory_bytes, job.merge_bytes, job.partitioning.partitions) = (memory_bytes, merge_bytes, partitions);

        let (mut found, mut input_checksums) = (Vec::new(), Sides::<RowChecksum>::default());
        let mut matched_rows = Sides::from_fn(|_| Some(0));
        for cover in tile(job.extent().whole(), &cuts) {
            let filtered = filtered.filter(|&side| !how.keeps_unmatched(side));
            let (pulled, dropped) = job.filtered_input(cover, filtered).unwrap();
            let (joined, file) = job.join(lazyjoin_rows::JoinInput { is_reproducible, ..pulled }).unwrap();
            let rows = lines(&read(file));
            prop_assert_eq!(joined.stats.rows, rows.len() as u64);
            found.extend(rows);
            for side in Side::BOTH.into_iter().filter(|&side| job.extent().owns(cover, side)) {
                input_checksums[side] += joined.input_checksums[side] + dropped[side];
                let keyed = job.extent().splits_keyed(cover, side.other(), how);
                let saw_every_key = keyed.len() == job.extent().splits[side.other()];
                let count = joined.matched_rows[side].filter(|_| saw_every_key);
                matched_rows[side] = matched_rows[side].zip(count).map(|(sum, count)| sum + count);
            }
        }
        found.sort();
        prop_assert_eq!(found, nested_loop(&left, &right, how));
        prop_assert_eq!(input_checksums, shipped);
        for (side, ours, theirs) in [(Side::Left, &left, &right), (Side::Right, &right, &left)] {
            let expected = nested_loop(ours, theirs, JoinType::Semi).len() as u64;
            match matched_rows[side] {
                Some(count) => prop_assert_eq!(count, expected),
                None => prop_assert!(!how.emits_alone(side), "rows that can be emitted alone are always counted"),
            }
        }
    }
}

/// A table of one file, with the given keys and each row's position as its payload.
fn keyed(payload: &str, keys: impl Iterator<Item = Option<i64>>) -> [Vec<u8>; 1] {
    let keys = Int64Array::from_iter(keys);
    let positions = Int64Array::from_iter_values(0..keys.len() as i64);
    [parquet(&batch([("key", Arc::new(keys)), (payload, Arc::new(positions))]))]
}

/// A left join of these keys with an empty table.
fn left_join_with_nothing(keys: impl Iterator<Item = Option<i64>>) -> Job {
    Job::new(&keyed("l", keys), &keyed("r", None.into_iter()), &["key"], JoinType::Left).unwrap()
}

#[test]
fn a_filter_drops_nearly_all_rows_without_a_partner() {
    let (left, right) = (keyed("l", (0..50_000).map(Some)), keyed("r", (0..5_000).map(Some)));
    let job = Job::new(&left, &right, &["key"], JoinType::Inner).unwrap();
    let (_, dropped) = job.filtered_input(job.extent().whole(), Some(Side::Left)).unwrap();
    assert!((44_000..=45_000).contains(&dropped.left.rows), "{dropped:?}");
}

#[test]
fn a_filter_that_would_drop_a_match_fails_its_check() {
    let (left, right) = (keyed("l", (0..5_000).map(Some)), keyed("r", (0..500).map(Some)));
    let job = Job::new(&left, &right, &["key"], JoinType::Inner).unwrap();
    let blocks = job.input(job.extent().whole()).unwrap().blocks;
    let small = Vec::from_iter(blocks.iter().filter(|it| it.side == Side::Right).cloned());
    let filter = |blocks| KeyFilter::of(&job.resolved, blocks, 5).unwrap().to_bytes().to_vec();
    let is_wrong = |bytes: &[u8]| {
        let outcome =
            KeyFilter::verify(bytes, &job.resolved, Side::Right, &blocks, context(1 << 30));
        assert!(matches!(outcome, Ok(()) | Err(JoinError::WrongFilter)), "{outcome:?}");
        outcome.is_err()
    };
    let sound = filter(&small);
    assert!(!is_wrong(&sound));
    assert!(is_wrong(&filter(&small[1..])), "it was built before the last block had come");
    for at in (0..sound.len()).filter(|&at| sound[at] != 0) {
        let mut damaged = sound.clone();
        damaged[at] &= damaged[at] - 1;
        assert!(is_wrong(&damaged), "a bit of byte {at} was cleared");
    }
    // Workers must agree on the bits of a key. If this changes, so must the protocol's version.
    assert_eq!(KeyFilter::digest_of(&sound), 3_831_784_803_388_384_816);
}

/// Otherwise the sender would be silent for the whole merge, and be taken for dead.
#[test]
fn a_merge_returns_between_batches_even_if_its_filter_drops_every_row() {
    let (left, right) = (keyed("l", (0..50_000).map(Some)), keyed("r", [None].into_iter()));
    let job = Job::new(&left, &right, &["key"], JoinType::Inner).unwrap();
    let partitions = job.extent().whole().partitions;
    let (scanned, runs) = job.scan(Side::Left, 0, partitions).unwrap();
    let nothing =
        KeyFilter::of(&job.resolved, &Vec::<StoredBlock<bytes::Bytes>>::new(), 5).unwrap();
    let rows = RunSelection::all(&job.resolved, (Side::Left, Content::Rows), runs);
    let mut merge = Merge::new(rows, partitions).through(Some(nothing.into()));
    assert!(merge.next(1000).unwrap().is_empty());
    assert!((1..scanned.totals.shipped.rows).contains(&merge.take_dropped().rows));
    assert!(!merge.is_done());
}

#[test]
fn sides_far_larger_than_memory_give_the_same_rows() {
    let left = keyed("l", (0..150_000).map(|row| Some(if row % 3 == 0 { 7 } else { row * 2 })));
    let right = keyed("r", (0..120_000).map(|row| (row % 50 != 0).then_some(row * 3 + 1)));
    for how in JoinType::ALL {
        let mut job = Job::new(&left, &right, &["key"], how).unwrap();
        job.partitioning.partitions = 1;
        let cramped = lines(&read(job.segment().unwrap()));
        job.memory_bytes = 1 << 30;
        assert!(!cramped.is_empty() && cramped == lines(&read(job.segment().unwrap())), "{how}");
    }
}

#[test]
fn a_scan_has_the_same_totals_whatever_its_memory_and_the_partitions_it_keeps() {
    let keys =
        (0..200_000).map(|row| (row % 3 != 0).then_some(if row % 5 == 0 { -1 } else { row }));
    let mut job = left_join_with_nothing(keys);
    job.partitioning.partitions = 500;
    let some = Span::new(100, 110);
    let kept = |job: &Job| {
        let cover = Cover { partitions: some, ..job.extent().whole() };
        job.join(job.input(cover).unwrap()).unwrap().0.input_checksums.left
    };
    let (roomy, roomy_kept) = (job.scan(Side::Left, 0, Span::new(0, 500)).unwrap().0, kept(&job));
    job.memory_bytes = 300_000;
    let cramped = job.scan(Side::Left, 0, some).unwrap().0;

    assert_eq!((roomy.totals, roomy_kept), (cramped.totals, kept(&job)));
    assert_eq!((roomy.totals.shipped.rows, roomy.totals.dropped_rows), (200_000, 0));
    // The partition of the hot key is reported as skewed. The null keys are more numerous, but they
    // are spread evenly.
    assert_eq!((roomy.heavy.len(), roomy.heavy[0].0), (1, cramped.heavy[0].0));
}

#[test]
fn rows_that_fail_a_predicate_are_dropped_alike_whatever_the_memory() {
    let keys = (0..200_000).map(|row| (row % 4 != 0).then_some(row));
    let mut job = left_join_with_nothing(keys);
    let predicate = "key IS NULL OR key >= 199000";
    job.resolved = job.with_left_predicate(JoinType::Left, predicate).unwrap();
    // Where a row with a null key goes depends on its position, which batches must not shift.
    let outcome = |job: &Job| {
        let cover = Cover { partitions: Span::single(1), ..job.extent().whole() };
        let input_checksums = job.join(job.input(cover).unwrap()).unwrap().0.input_checksums.left;
        (job.scan(Side::Left, 0, cover.partitions).unwrap().0.totals, input_checksums)
    };
    let roomy = outcome(&job);
    job.memory_bytes = 300_000;
    assert_eq!(outcome(&job), roomy);
    assert_eq!((roomy.0.shipped.rows, roomy.0.dropped_rows), (50_750, 149_250));
}

#[test]
fn samples_and_size_estimates_count_only_rows_that_pass_the_predicate() {
    let keys = (0..9000).map(|row| Some(if row % 3 == 0 { 5 } else { -1 }));
    let job = left_join_with_nothing(keys);
    let mut spec = JoinSpec::new(vec![Sides::from_fn(|_| "key".into())], JoinType::Left);
    (spec.predicates.left, spec.select) = (Some("key > 0".into()), vec!["key".into()]);
    let (resolved, split) =
        (ResolvedJoin::new(&job.schemas, &spec).unwrap(), job.split(Side::Left, 0));

    let sampled = sample(&resolved, 1, split, (9000, 9), None, context(job.memory_bytes)).unwrap();
    assert_eq!((sampled.rows, sampled.repeated.len()), (3000, 1));
    let estimate = size_estimate(&resolved, split, 1000, context(job.memory_bytes)).unwrap();
    assert!((2990..3010).contains(&estimate.rows), "{estimate:?}");
    assert!((1..estimate.stored_bytes).contains(&estimate.column_bytes), "{estimate:?}");
}

#[test]
fn a_size_estimate_counts_computed_values_and_rows_with_no_column() {
    let job = left_join_with_nothing((0..9000).map(Some));
    let row_bytes = |key: &str| {
        let on = vec![Sides::from_fn(|_| key.into())];
        let spec =
            JoinSpec { select: vec!["1 AS one".into()], ..JoinSpec::new(on, JoinType::Left) };
        let resolved = ResolvedJoin::new(&job.schemas, &spec).unwrap();
        let estimate =
            size_estimate(&resolved, job.split(Side::Left, 0), 1000, context(job.memory_bytes));
        estimate.unwrap().bytes() / 9000
    };
    assert_eq!(row_bytes("key * 0"), 1);
    assert!((5..9).contains(&row_bytes("key * 1000000007000")));
    assert!((60..70).contains(&row_bytes("sha256(key::TEXT)")));
}

#[test]
fn null_keys_are_dropped_unless_the_join_keeps_them() {
    let table = |payload| keyed(payload, [Some(1), None, None].into_iter());
    let job = Job::new(&table("l"), &table("r"), &["key"], JoinType::Right).unwrap();
    let dropped =
        Sides::from_fn(|side| job.scan(side, 0, Span::new(0, 3)).unwrap().0.totals.dropped_rows);
    assert_eq!(dropped, Sides { left: 2, right: 0 });
}

#[test]
fn too_many_pairs_stop_the_join_with_an_estimate() {
    let hot = |payload, rows| keyed(payload, std::iter::repeat_n(Some(1), rows));
    let limited = |job: &Job, result_rows_max| {
        let input = job.input(job.extent().whole()).unwrap();
        job.join(lazyjoin_rows::JoinInput { result_rows_max, ..input }).map(|(it, _)| it.stats.rows)
    };
    let small = Job::new(&hot("l", 30), &hot("r", 20), &["key"], JoinType::Inner).unwrap();
    assert_eq!(limited(&small, 600).unwrap(), 600);
    assert!(matches!(limited(&small, 599), Err(JoinError::TooLarge { rows_estimate: 600 })));
    let huge = Job::new(&hot("l", 300_000), &hot("r", 200_000), &["key"], JoinType::Inner).unwrap();
    assert!(matches!(
        limited(&huge, 1_000_000),
        Err(JoinError::TooLarge { rows_estimate: 60_000_000_000 })
    ));
}
