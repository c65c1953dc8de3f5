//! The other tests of the binary are in `testing/end-to-end`. This program has the name of theirs, so
//! that `cargo test --test binary` builds the binary that they run.

use std::process::Command;

#[test]
fn the_version_names_the_commit_that_was_built() {
    let output = Command::new(env!("CARGO_BIN_EXE_lazyjoin")).arg("--version").output().unwrap();
    let (version, commit) = (env!("CARGO_PKG_VERSION"), env!("LAZYJOIN_COMMIT"));
    assert!(output.status.success());
    assert_eq!(
        String::from_utf8(output.stdout).unwrap(),
        format!("lazyjoin {version} ({commit})\n")
    );
}
