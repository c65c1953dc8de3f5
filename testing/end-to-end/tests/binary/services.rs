//! Stores and catalogs as their services really are: with long logs, odd keys, and requests that they lack.

fn case(name: &str) {
    let catalog = include_str!("../../../testbed/s3/catalog.py");
    crate::writing::case_among(&[catalog, include_str!("services.py")].join("\n"), name);
}

#[test]
fn a_long_delta_log_is_read_from_its_last_checkpoint_and_still_shows_every_rival() {
    case("long_log");
}

#[test]
fn upserts_give_the_right_rows_without_reading_each_delete_file_for_each_data_file() {
    case("upserts");
}

#[test]
fn a_key_with_two_slashes_is_read_if_a_table_names_it_and_never_left_out_in_silence() {
    case("double_slashes");
}

#[test]
fn a_table_is_created_once_in_a_catalog_that_cannot_stage() {
    case("glue");
}

#[test]
fn a_placeholder_is_no_input_and_lets_no_append_hide_a_rivals_columns() {
    case("placeholders");
}

#[test]
fn a_table_is_written_in_a_bucket_that_can_neither_list_nor_delete() {
    case("s3_tables");
}

#[test]
fn conflicts_between_writes_are_not_taken_for_a_server_that_ignores_conditions() {
    case("conflicts");
}
