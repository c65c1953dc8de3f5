//! Holds the leader's imports to the layers that its opening comment states.

use lazyjoin_asserts::Imports;

#[test]
fn no_modules_import_each_other_in_a_cycle() {
    Imports::of_crate(env!("CARGO_MANIFEST_DIR")).assert_no_cycle_of_files();
}

#[test]
fn each_part_imports_only_from_lower_layers() {
    Imports::of_crate(env!("CARGO_MANIFEST_DIR")).assert_layered();
}
