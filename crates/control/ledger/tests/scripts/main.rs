//! The ledger's rules as transcripts: each line is a step, and after `->` is its verdict.
//!
//! The join has two partitions, and two splits on each side. So an axis of splits is `0..3`, with
//! the extra slot for unmatched rows. `p0..1 l1..3` is a cover, and `short` makes a step lose one
//! row. Workers 0 and 1 share a machine, and 2 and 3 each have their own.

mod runner;

use runner::play;

#[test]
fn a_join_commits_once_it_is_covered_scanned_and_confirmed() {
    play(
        "accept 1 p0..1 on 0 2
         commit -> p1..2 l0..3 r0..3 is not covered
         accept 2 p1..2 on 2 3
         commit -> left split 0 has no totals
         scan
         confirm 0 2
         commit -> segment 2 has too few copies
         confirm 3
         commit -> 1 on 0 2, 2 on 2 3",
    );
}

#[test]
fn of_two_tasks_that_race_the_second_is_refused() {
    play(
        "accept 1 p0..1 l1..3 on 0 2
         accept 2 p0..2 on 2 3 -> p0..2 l0..3 r0..3 is empty, outside the join, or overlaps an accepted segment
         accept 3 p0..1 l0..1 on 2 3
         accept 3 p1..2 on 2 3 -> segment 3 was accepted or retired before
         accept 4 p1..3 on 2 3 -> p1..3 l0..3 r0..3 is empty, outside the join, or overlaps an accepted segment",
    );
}

#[test]
fn two_workers_on_one_machine_are_one_copy() {
    play(
        "accept 1 p0..2 on 0 1 -> segment 1 has too few copies
         accept 1 p0..2 on 2 2 -> segment 1 has too few copies
         accept 1 p0..2 on 0 2
         scan
         drop 1 on 2
         copy 1 on 1
         confirm 0 1 2
         commit -> segment 1 has too few copies",
    );
}

#[test]
fn a_confirmation_from_before_the_last_segment_does_not_count() {
    play(
        "scan
         accept 1 p0..1 on 0 2
         confirm 0
         accept 2 p1..2 on 2 3
         confirm 2 3
         commit -> segment 1 has too few copies
         confirm 0
         commit -> 1 on 0 2, 2 on 2 3",
    );
}

#[test]
fn a_holder_that_restarts_is_replaced_and_not_named() {
    play(
        "scan
         accept 1 p0..2 on 0 2
         confirm 0 2 3
         restart 2
         commit -> segment 1 has too few copies
         copy 1 on 3
         commit -> segment 1 has too few copies
         confirm 3
         commit -> 1 on 0 3",
    );
}

#[test]
fn a_retired_segment_uncovers_its_cells_for_good() {
    play(
        "accept 1 p0..2 on 0 2
         retire 1
         commit -> p0..2 l0..3 r0..3 is not covered
         accept 1 p0..2 on 0 2 -> segment 1 was accepted or retired before
         copy 1 on 3 -> segment 1 is not in the ledger
         accept 2 p0..2 on 0 2",
    );
}

#[test]
fn the_input_that_a_grid_repeats_is_counted_once() {
    play(
        "scan
         accept 1 p0..1 on 0 2
         accept 2 p1..2 l0..1 r0..1 on 0 2
         accept 3 p1..2 l0..1 r1..3 on 0 2
         accept 4 p1..2 l1..3 on 0 2
         confirm 0 2
         commit -> 1 on 0 2, 2 on 0 2, 3 on 0 2, 4 on 0 2",
    );
}

#[test]
fn a_row_missing_from_any_replica_stops_the_commit_until_all_is_redone() {
    play(
        "scan
         accept 1 p0..2 r0..1 on 0 2
         accept 2 p0..2 r1..3 short on 0 2
         confirm 0 2
         commit -> the left table shipped 4 rows (sum 4), and segments took in 3 (sum 3)
         redo 10
         accept 3 p0..2 on 0 2 -> segment 3 was accepted or retired before
         accept 10 p0..2 on 0 2
         scan
         commit -> segment 10 has too few copies
         confirm 0 2
         commit -> 10 on 0 2",
    );
}

#[test]
fn a_second_scan_must_find_the_same_rows() {
    play(
        "scan
         scan
         scan short -> two scans of left split 0 found different rows",
    );
}

#[test]
fn no_segment_crosses_the_edge_of_a_group_even_after_a_redo() {
    play(
        "cut
         accept 1 p0..2 r0..2 on 0 2 -> p0..2 l0..3 r0..2 crosses the edge of a group
         redo 10
         accept 10 p0..2 r1..3 on 0 2 -> p0..2 l0..3 r1..3 crosses the edge of a group
         accept 10 p0..2 r0..1 on 0 2
         accept 11 p0..2 r1..2 on 0 2
         accept 12 p0..2 r2..3 on 0 2",
    );
}

#[test]
fn no_segment_divides_the_keys_of_an_uncut_side_even_after_a_redo() {
    play(
        "uncut
         accept 1 p0..2 r0..2 on 0 2 -> p0..2 l0..3 r0..2 has only some of the rows of its keys
         redo 10
         accept 10 p0..2 r1..3 on 0 2 -> p0..2 l0..3 r1..3 has only some of the rows of its keys
         accept 10 p0..1 on 0 2
         accept 11 p1..2 l0..1 on 0 2",
    );
}
