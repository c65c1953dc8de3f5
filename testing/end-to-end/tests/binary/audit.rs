//! Short, seeded runs of `testing/audit`, which records a cluster under load and faults and holds
//! the record against the numbered promises. Its README describes the rounds.
#![cfg(target_os = "linux")]

use std::ffi::OsString;
use std::process::Command;

use crate::harness::BINARY;

const AUDIT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../audit");

/// Python with the audit's packages, which the first call installs.
pub fn python() -> Command {
    Command::new(format!("{AUDIT}/python"))
}

pub fn binary() -> OsString {
    std::env::var_os("LAZYJOIN_BINARY").unwrap_or(BINARY.into())
}

#[track_caller]
fn assert_succeeds(command: &mut Command) {
    let output = command.output().unwrap();
    let [report, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{command:?} failed:\n{errors}{report}");
}

/// The record and the logs of a run that fails are kept.
#[track_caller]
fn keeps_every_promise(arguments: &str) {
    let out = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap().keep();
    let mut audit = Command::new(format!("{AUDIT}/run"));
    audit.arg(binary()).arg("--out").arg(&out).arg("--short").args(arguments.split_whitespace());
    assert_succeeds(&mut audit);
    std::fs::remove_dir_all(out).unwrap();
}

#[test]
fn each_check_judges_doctored_records_rightly() {
    assert_succeeds(Command::new(format!("{AUDIT}/run")).arg("--self-test"));
}

#[test]
fn disks_fail_and_lose_power_as_they_are_said_to() {
    assert_succeeds(python().arg(format!("{AUDIT}/test_disk.py")));
}

#[test]
fn promises_hold_while_workers_die_and_lose_data_in_namespaces() {
    keeps_every_promise(
        "--seed 1 --no-racks --only kill:worker restart:worker empty_disk:worker flip_bits:worker",
    );
}

#[test]
fn promises_hold_while_links_are_cut_in_namespaces() {
    keeps_every_promise(
        "--seed 2 --no-racks --only cut_one_way:worker cut_one_way:leader cut_port:*",
    );
}

#[test]
fn promises_hold_while_a_link_is_slow_in_namespaces() {
    keeps_every_promise("--seed 17 --no-racks --only slow_link:worker");
}

#[test]
fn promises_hold_with_sick_disks_and_lost_power_in_namespaces() {
    keeps_every_promise(
        "--seed 4 --no-racks --only full_disk:leader hung_disk:leader power_loss quick_scrub",
    );
}

#[test]
fn promises_hold_for_predicates_floods_and_jumping_clocks_in_namespaces() {
    keeps_every_promise(
        "--seed 5 --no-racks --only predicates idle_flood:* clock_jump:worker restart:everyone",
    );
}

#[test]
fn promises_hold_while_nodes_drain_in_namespaces() {
    keeps_every_promise("--seed 7 --no-racks --only drain:*");
}

#[test]
fn promises_hold_while_nodes_retire_and_are_replaced_in_namespaces() {
    keeps_every_promise("--seed 8 --no-racks --only retire*:* replace:*");
}

#[test]
fn no_copy_is_lost_while_files_are_replicated_and_moved_in_namespaces() {
    keeps_every_promise("--seed 18 --only replication rebalancing");
}

#[test]
fn promises_hold_while_racks_are_lost_in_namespaces() {
    keeps_every_promise("--seed 10 --only empty_disk:rack kill:rack cut_from_nodes:rack");
}

#[test]
fn promises_hold_while_a_new_machine_replaces_a_lost_one_in_namespaces() {
    keeps_every_promise("--seed 16 --no-racks --only new_machine");
}

#[test]
fn promises_hold_while_inputs_are_away_and_coordinators_go_back_in_namespaces() {
    keeps_every_promise("--seed 11 --no-racks --only *_holders full_then_old_disks halves_swap");
}

#[test]
fn promises_hold_while_joins_race_into_a_delta_table_in_namespaces() {
    keeps_every_promise("--seed 13 --no-racks --s3 --only races_into_delta");
}

#[test]
fn promises_hold_while_joins_race_into_an_iceberg_catalog_in_namespaces() {
    keeps_every_promise("--seed 14 --no-racks --s3 --only races_into_a_catalog");
}
