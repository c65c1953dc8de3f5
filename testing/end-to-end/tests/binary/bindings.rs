//! A job writes the very table that it has read, whatever other writers do to its name and its columns.

fn case(name: &str) {
    let catalog = include_str!("../../../testbed/s3/catalog.py");
    let cases = [catalog, include_str!("services.py"), include_str!("bindings.py")];
    crate::writing::case_among(&cases.join("\n"), name);
}

#[test]
fn a_name_with_a_suffix_reaches_its_table_or_is_refused_and_never_hides_it() {
    case("suffixes");
}

#[test]
fn dropped_values_never_come_back_to_an_iceberg_table() {
    case("iceberg_column_made_again");
}

#[test]
fn a_renamed_column_of_a_delta_table_keeps_its_values() {
    case("delta_column_renamed");
}

#[test]
fn nor_does_a_replacement_from_the_table_itself_lose_them() {
    case("replacement_from_itself");
}

#[test]
fn an_insert_puts_no_value_in_a_column_that_has_taken_anothers_name() {
    case("insert_into_swapped_columns");
}

#[test]
fn an_insert_never_makes_a_dropped_table_again() {
    case("insert_into_dropped_table");
}

#[test]
fn a_compaction_fails_a_rewrite_of_an_iceberg_table_only_by_taking_its_files() {
    case("iceberg_compaction");
}

#[test]
fn nor_one_of_a_delta_table() {
    case("delta_compaction");
}

#[test]
fn a_statement_never_changes_a_table_that_has_taken_its_tables_name() {
    case("table_made_again");
}

#[test]
fn a_delta_table_with_a_void_column_or_partitions_of_bytes_can_be_changed() {
    case("odd_delta_columns");
}

#[test]
fn an_append_only_table_takes_a_merge_that_only_inserts() {
    case("append_only");
}

#[test]
fn a_commit_to_a_folder_keeps_the_specs_that_only_icebergs_own_library_accepts() {
    case("evolved_specs");
}
