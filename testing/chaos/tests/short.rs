//! Short chaos runs, one for each series of clusters. Each cluster goes through three rounds of
//! faults.

use std::process::Command;

#[test]
fn a_short_run_keeps_every_promise_in_namespaces() {
    keeps_every_promise("--joins 36");
}

#[test]
fn promises_hold_for_joins_with_predicates_and_selections_in_namespaces() {
    keeps_every_promise("--joins 0 --predicate-joins 1");
}

#[test]
fn promises_hold_while_nodes_drain_and_retire_in_namespaces() {
    keeps_every_promise("--joins 0 --departure-joins 24");
}

#[test]
fn promises_hold_while_coordinators_are_replaced_in_namespaces() {
    keeps_every_promise("--joins 0 --membership-joins 1");
}

#[test]
fn promises_hold_while_whole_racks_are_lost_in_namespaces() {
    keeps_every_promise("--joins 0 --rack-joins 1");
}

#[test]
fn promises_hold_while_stored_files_rot_in_namespaces() {
    keeps_every_promise("--cluster 900 --fault Rot");
}

#[test]
fn promises_hold_while_an_input_is_unmounted_in_namespaces() {
    keeps_every_promise("--cluster 903 --fault Unmount");
}

#[test]
fn promises_hold_for_a_commit_on_full_disks_in_namespaces() {
    keeps_every_promise("--cluster 901 --fault FullThenOldDisks");
}

#[test]
fn promises_hold_when_the_halves_of_a_cluster_swap_in_namespaces() {
    keeps_every_promise("--cluster 902 --fault HalvesSwap");
}

fn keeps_every_promise(joins: &str) {
    let mut chaos = Command::new(env!("CARGO_BIN_EXE_chaos"));
    chaos.args(["run", "--seed", "1", "--parallel", "3", "--rounds", "3"]).args(joins.split(' '));
    chaos.args(["--out", concat!(env!("CARGO_TARGET_TMPDIR"), "/chaos")]);
    assert_passes(chaos);
}

/// The output is captured, since the violations of one run would be lost among the lines of others.
fn assert_passes(mut chaos: Command) {
    let output = chaos.output().unwrap();
    let [report, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{chaos:?} failed:\n{report}{errors}");
}

#[test]
fn a_short_series_of_delta_commits_keeps_every_promise() {
    let mut chaos = Command::new(env!("CARGO_BIN_EXE_chaos"));
    chaos.args(["delta", "--seed", "1", "--clusters", "2", "--rounds", "4"]);
    chaos.args(["--out", concat!(env!("CARGO_TARGET_TMPDIR"), "/chaos")]);
    assert_passes(chaos);
}

#[test]
fn a_short_series_of_iceberg_commits_keeps_every_promise() {
    let mut chaos = Command::new(env!("CARGO_BIN_EXE_chaos"));
    chaos.args(["delta", "--iceberg", "--seed", "1", "--clusters", "2", "--rounds", "4"]);
    chaos.args(["--out", concat!(env!("CARGO_TARGET_TMPDIR"), "/chaos")]);
    assert_passes(chaos);
}
