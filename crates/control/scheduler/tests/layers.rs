//! Holds the scheduler's imports to the layers that its opening comment states.

#[test]
fn each_part_imports_only_from_lower_layers() {
    lazyjoin_asserts::Imports::of_crate(env!("CARGO_MANIFEST_DIR")).assert_layered();
}
