//! A short chaos run: three clusters meet three storms each.

use std::process::Command;

use lazyjoin_testbed::network::{Links, Network, Rate};

#[test]
fn a_short_run_keeps_every_promise() {
    if let Err(why) = Network::new(1, Links::new(Rate::mbit(1.0), 1500)) {
        return eprintln!("skipped: {why}");
    }
    let mut chaos = Command::new(env!("CARGO_BIN_EXE_chaos"));
    chaos.args(["run", "--seed", "1", "--joins", "36", "--parallel", "3", "--rounds", "3"]);
    chaos.args(["--out", concat!(env!("CARGO_TARGET_TMPDIR"), "/chaos")]);
    assert!(chaos.status().unwrap().success(), "the seed and the violations are printed above");
}
