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
