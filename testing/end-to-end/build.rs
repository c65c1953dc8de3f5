//! Names the binary under test, which Cargo does only for the tests of the binary's own package.
//!
//! Cargo cannot be told that this package needs that binary. Run these tests from the root and with no `-p`,
//! as `./test` and `cargo test --test binary` do, so that both are built.

use std::path::PathBuf;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    // This is PROFILE/build/PACKAGE/out.
    let out = PathBuf::from(std::env::var_os("OUT_DIR").unwrap());
    let binary = out.ancestors().nth(3).unwrap().join("lazyjoin");
    println!("cargo::rustc-env=CARGO_BIN_EXE_lazyjoin={}", binary.display());
}
