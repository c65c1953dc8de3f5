//! Short chaos runs, in which each cluster meets three storms.

use std::process::Command;

use lazyjoin_testbed::network::{Links, Network, Rate};

#[test]
fn a_short_run_keeps_every_promise() {
    keeps_every_promise("--joins 36");
}

#[test]
fn so_does_one_with_predicates_and_selections() {
    keeps_every_promise("--joins 0 --narrow-joins 1");
}

#[test]
fn so_does_one_in_which_nodes_drain_and_retire() {
    keeps_every_promise("--joins 0 --departure-joins 24");
}

#[test]
fn so_does_one_in_which_coordinators_are_replaced() {
    keeps_every_promise("--joins 0 --reseat-joins 1");
}

fn keeps_every_promise(joins: &str) {
    if let Err(why) = Network::new(1, Links::new(Rate::mbit(1.0), 1500)) {
        return eprintln!("skipped: {why}");
    }
    let mut chaos = Command::new(env!("CARGO_BIN_EXE_chaos"));
    chaos.args(["run", "--seed", "1", "--parallel", "3", "--rounds", "3"]).args(joins.split(' '));
    chaos.args(["--out", concat!(env!("CARGO_TARGET_TMPDIR"), "/chaos")]);
    assert!(chaos.status().unwrap().success(), "the seed and the violations are printed above");
}

#[test]
fn a_short_series_of_delta_commits_keeps_every_promise() {
    let mut chaos = Command::new(env!("CARGO_BIN_EXE_chaos"));
    chaos.args(["delta", "--seed", "1", "--clusters", "2", "--rounds", "4"]);
    chaos.args(["--out", concat!(env!("CARGO_TARGET_TMPDIR"), "/chaos")]);
    assert!(chaos.status().unwrap().success(), "the seed and the violations are printed above");
}
