//! Each case shows one reported bug through the real binary. The cases are the functions marked
//! `@case` in this folder's Python files, and `list.rs` makes a test of each.
//!
//! A case awaits what must happen with `until(condition)`, and gives a command that must succeed no
//! short `--stall-timeout`. It sleeps only to make a fault last, or to give a bug the time to show.
//! One that a busy machine could still fail is ignored. Run those before a release, with
//! `cargo test --test binary cases:: -- --ignored`.
//!
//! The case of an open bug asserts what is right, and is marked `@known_issue`. Its fix deletes the mark.
#![cfg(target_os = "linux")]

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process_group, waitid};

use crate::audit::{binary, python};

/// Twice the longest wait of a case.
const TIME_MAX: Duration = Duration::from_secs(1200);

macro_rules! cases {
    ($($name:ident,)*) => {
        pub const CASES: &[&str] = &[$(stringify!($name)),*];
        $(
            #[test]
            fn $name() {
                super::run(stringify!($name));
            }
        )*
    };
}

/// The case of a fixed bug comes with the narrower tests that cover it in every run.
macro_rules! by_hand {
    ($($name:ident: $tests:expr,)*) => {
        pub const BY_HAND: &[(&str, &[&str])] = &[$((stringify!($name), &$tests)),*];
        $(
            #[test]
            #[ignore = "a busy machine could fail it"]
            fn $name() {
                super::run(stringify!($name));
            }
        )*
    };
}

mod list;

fn runner() -> Command {
    let mut command = python();
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/binary/cases/main.py"));
    command.env("LAZYJOIN_BINARY", binary()).stdin(Stdio::null());
    command
}

/// Runs a case in a folder and a process group of its own. The folder of one that fails is kept.
fn run(name: &str) {
    let home = tempfile::tempdir().unwrap();
    let log = File::create(home.path().join("case.log")).unwrap();
    let mut command = runner();
    command.arg(name).current_dir(&home).stdout(log.try_clone().unwrap()).stderr(log);
    let mut case = command.process_group(0).spawn().unwrap();

    // The case is reaped only after its group is killed. Until then no other group can get its id.
    let (group, began) = (Pid::from_child(&case), Instant::now());
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    while waitid(WaitId::Pid(group), options).unwrap().is_none() && began.elapsed() < TIME_MAX {
        sleep(Duration::from_millis(50));
    }
    kill_process_group(group, Signal::KILL).unwrap();
    let status = case.wait().unwrap();
    if !status.success() {
        let home = home.keep();
        let log = fs::read(home.join("case.log")).unwrap();
        panic!("{status}, in {}:\n{}", home.display(), String::from_utf8_lossy(&log));
    }
}

#[test]
fn every_case_is_a_test() {
    let written = String::from_utf8(runner().output().unwrap().stdout).unwrap();
    let listed = list::CASES.iter().copied().chain(list::BY_HAND.iter().map(|case| case.0));
    assert_eq!(BTreeSet::from_iter(written.lines()), BTreeSet::from_iter(listed));
}

#[test]
fn the_tests_that_cover_for_ignored_cases_exist() {
    let testing = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/.."));
    for test in list::BY_HAND.iter().flat_map(|case| case.1) {
        let is_script = testing.join(format!("simulator/tests/regressions/{test}.txt")).exists();
        let mut grep = Command::new("git");
        grep.args(["grep", "-qF", &format!("fn {test}("), "--", ":/*.rs"]).current_dir(testing);
        assert!(is_script || grep.status().unwrap().success(), "there is no test `{test}`");
    }
}
