use lazyjoin_model::{
    Estimate, JobId, Part, Partitioning, Region, RowChecksum, Schema, Split, SplitId, SplitTotals,
};

use super::*;

const EXTENT: Extent = Extent { partitions: 100, splits: Sides { left: 16, right: 8 } };
const ALL: Span = Span { start: 0, end: EXTENT.partitions };
const SPLIT_BYTES: u64 = 1_000_000;
const PARTITION_BYTES: f64 = 24.0 * SPLIT_BYTES as f64 / 100.0;
const TASK_BYTES: f64 = 4.0 * PARTITION_BYTES;
const HOT: u32 = 42;

/// Nothing is scanned yet, and this part of the rows is expected to pass.
fn planned(passing_part: f64) -> Sizes {
    let split_bytes = EXTENT.splits.map(|&count| vec![SPLIT_BYTES; count as usize]);
    let split = Split {
        file: 0,
        part: Part { index: 0, count: 1 },
        only_dirty: false,
        number: None,
        is_result: false,
    };
    let estimates = EXTENT.splits.map(|&count| {
        let bytes = u64::from(count) * SPLIT_BYTES;
        let rows = (bytes as f64 / 40.0 * passing_part) as u64;
        Estimate { stored_rows: bytes / 40, stored_bytes: bytes, rows, column_bytes: bytes }
    });
    let plan = Plan {
        inputs: Sides::from_fn(|_| JobId(0)),
        result: Schema::default(),
        partitioning: Partitioning::plain(0, EXTENT.partitions),
        splits: EXTENT.splits.map(|&count| vec![split; count as usize]),
        estimates,
        earlier_cuts: Default::default(),
        lookups: Vec::new(),
        uncut: Default::default(),
        groups: None,
        local_hot_sets: None,
        stage: None,
        sieve: None,
    };
    Sizes::new(&plan, split_bytes)
}

/// All is scanned, and the hot partition has these parts of each side.
fn scanned(left: f64, right: f64) -> Sizes {
    let mut sizes = planned(1.0);
    for (side, part) in [(Side::Left, left), (Side::Right, right)] {
        for index in 0..EXTENT.splits[side] {
            sizes.note(&Scanned {
                keys_only: false,
                split: SplitId { side, index },
                pass: ALL,
                totals: SplitTotals {
                    shipped: RowChecksum { rows: 1, hash_sum: 0 },
                    dropped_rows: 0,
                    dropped_null_keys: 0,
                    stage: None,
                    sieve: None,
                },
                run_bytes: SPLIT_BYTES,
                local_hot_run_bytes: 0,
                heavy: Vec::from_iter(
                    (part > 0.0).then_some((HOT, (part * SPLIT_BYTES as f64) as u64)),
                ),
            });
        }
    }
    sizes
}

/// Carves until nothing is left, and so shows that the tasks tile the join.
fn carve_all(sizes: &Sizes, pass_over: f64) -> (Vec<Cover>, Region) {
    let (mut left, mut covers) = (Region::of(EXTENT.whole()), Vec::new());
    while let Some(cover) = sizes.carve(left.covers(), TASK_BYTES, pass_over) {
        assert!(!cover.is_empty() && left.encloses(cover), "{cover:?} is not free");
        left.remove(cover);
        covers.push(cover);
    }
    (covers, left)
}

fn pieces_of_hot(sizes: &Sizes) -> Vec<Cover> {
    let (mut covers, left) = carve_all(sizes, f64::INFINITY);
    assert!(left.is_empty());
    covers.retain(|cover| cover.partitions.contains(HOT));
    covers
}

fn is_cut_along(pieces: &[Cover], side: Side) -> bool {
    pieces.iter().any(|piece| piece.splits[side] != EXTENT.whole().splits[side])
}

#[test]
fn even_partitions_are_assigned_whole_and_in_equal_runs() {
    let (covers, _) = carve_all(&scanned(0.0, 0.0), f64::INFINITY);
    let run = |at: u32| Cover { partitions: Span::new(4 * at, 4 * at + 4), ..EXTENT.whole() };
    assert_eq!(covers, Vec::from_iter((0..25).map(run)));
}

#[test]
fn a_key_that_is_hot_on_one_side_is_cut_along_that_side_alone() {
    let sizes = scanned(0.5, 0.0);
    let pieces = pieces_of_hot(&sizes);
    assert!(is_cut_along(&pieces, Side::Left) && !is_cut_along(&pieces, Side::Right));
    assert!(pieces.iter().all(|&piece| sizes.bytes(piece) < 2.0 * TASK_BYTES), "{pieces:?}");
    assert!(EXTENT.owns(pieces[0], Side::Right), "the piece that needs every key goes first");
}

#[test]
fn a_key_that_is_hot_on_both_sides_becomes_a_grid() {
    let pieces = pieces_of_hot(&scanned(0.3, 0.6));
    assert!(Side::BOTH.into_iter().all(|side| is_cut_along(&pieces, side)), "{pieces:?}");
}

#[test]
fn a_hot_partition_can_be_left_for_later() {
    let (_, left) = carve_all(&scanned(0.5, 0.0), TASK_BYTES);
    assert_eq!(left, Region::of(Cover { partitions: Span::single(HOT), ..EXTENT.whole() }));
}

#[test]
fn a_result_that_is_too_large_is_traced_to_its_partition_and_then_cut() {
    const ROWS: u64 = 400_000;
    let mut sizes = scanned(0.0, 0.0);
    for partitions in [Span::new(40, 44), Span::single(HOT)] {
        let [cover] = pieces_of_hot(&sizes)[..] else { panic!("it was cut too soon") };
        assert_eq!(cover.partitions, partitions);
        assert!(sizes.result_rows_max(cover, TASK_BYTES) < ROWS);
        sizes.note_too_large(cover, ROWS);
    }
    let pieces = pieces_of_hot(&sizes);
    let rows_each = ROWS / pieces.len() as u64;
    assert!(pieces.iter().all(|&piece| sizes.result_rows_max(piece, TASK_BYTES) > rows_each));
}

#[test]
fn a_cover_is_cut_to_fit_scratch_and_one_that_cannot_be_cut_has_no_limit_on_its_result() {
    let (sizes, whole) =
        (scanned(0.0, 0.0), Cover { partitions: Span::single(0), ..EXTENT.whole() });
    assert_eq!(sizes.fit(whole, 2.0 * PARTITION_BYTES), whole);
    assert!(sizes.bytes(sizes.fit(whole, PARTITION_BYTES / 3.0)) <= PARTITION_BYTES / 3.0);
    assert_eq!(sizes.result_rows_max(sizes.fit(whole, 0.0), TASK_BYTES), u64::MAX);
}

#[test]
fn splits_that_a_predicate_empties_do_not_make_the_others_look_empty() {
    let mut sizes = planned(0.5);
    for index in 0..EXTENT.splits.left {
        let rows = u64::from(index >= 8);
        sizes.note(&Scanned {
            keys_only: false,
            split: SplitId { side: Side::Left, index },
            pass: ALL,
            totals: SplitTotals {
                shipped: RowChecksum { rows, hash_sum: 0 },
                dropped_rows: 1 - rows,
                dropped_null_keys: 0,
                stage: None,
                sieve: None,
            },
            run_bytes: rows * SPLIT_BYTES,
            local_hot_run_bytes: 0,
            heavy: Vec::new(),
        });
        let splits = sizes.side_bytes(EXTENT.whole(), Side::Left) / SPLIT_BYTES as f64;
        assert!((4.0..=8.001).contains(&splits), "{splits} after split {index}");
    }
}

#[test]
fn an_uncut_side_stays_whole_however_hot_and_however_little_room_there_is() {
    let sizes = Sizes { uncut: Sides { left: false, right: true }, ..scanned(0.6, 0.3) };
    let pieces = pieces_of_hot(&sizes);
    assert!(is_cut_along(&pieces, Side::Left) && !is_cut_along(&pieces, Side::Right));
    assert!(!is_cut_along(&[sizes.fit(EXTENT.whole(), 0.0)], Side::Right));
}

#[test]
fn a_task_that_has_failed_for_its_size_is_cut_smaller_whatever_the_sizes() {
    // No row is expected to pass, so every cover costs nothing.
    let (mut sizes, mut cover, mut failures) = (planned(0.0), EXTENT.whole(), 0);
    while sizes.result_rows_max(cover, TASK_BYTES) < u64::MAX {
        sizes.note_failed(cover);
        let next = sizes.smaller(EXTENT.whole());
        assert!(next != cover && cover.encloses(next), "{next:?} follows {cover:?}");
        (cover, failures) = (next, failures + 1);
    }
    assert_eq!(failures, 7 + 4 + 3, "each halves the partitions, or the splits of one side");
}

#[test]
fn scans_that_ship_far_more_than_was_planned_make_the_tasks_narrower() {
    let mut sizes = planned(1.0);
    for (side, index) in Side::BOTH.map(|side| (side, 0)) {
        let shipped = RowChecksum { rows: 1, hash_sum: 0 };
        sizes.note(&Scanned {
            keys_only: false,
            split: SplitId { side, index },
            pass: ALL,
            totals: SplitTotals {
                shipped,
                dropped_rows: 0,
                dropped_null_keys: 0,
                stage: None,
                sieve: None,
            },
            run_bytes: 16 * SPLIT_BYTES,
            local_hot_run_bytes: 0,
            heavy: Vec::new(),
        });
    }
    assert_eq!(carve_all(&sizes, f64::INFINITY).0.len(), 100);
}
