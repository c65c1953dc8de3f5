//! What other programs' upkeep and mishaps leave in a Delta or Iceberg table misleads no join.

#[track_caller]
fn case(name: &str) {
    crate::writing::case_among(include_str!("table_upkeep.py"), name);
}

#[test]
fn a_refresh_does_not_overwrite_a_delta_table_that_spark_has_replaced() {
    case("delta_replaced");
}

#[test]
fn a_refresh_does_not_overwrite_an_iceberg_table_that_spark_has_replaced() {
    case("iceberg_replaced");
}

#[test]
fn a_removal_of_orphans_that_takes_the_hidden_folders_loses_no_row_and_no_job_id() {
    case("orphans_removed");
}

#[test]
fn a_stray_file_in_a_delta_log_is_no_version() {
    case("stray_files");
}

#[test]
fn a_hint_at_a_checkpoint_that_is_not_whole_is_ignored() {
    case("hinted_checkpoints");
}

#[test]
fn a_version_whose_first_commits_were_cleaned_away_is_refused() {
    case("log_without_its_start");
}

#[test]
fn an_iceberg_manifest_states_nothing_by_which_spark_would_skip_a_nan() {
    case("iceberg_nans");
}

#[test]
fn an_erased_iceberg_commit_is_reported_though_other_snapshots_have_expired() {
    case("erased_before_an_expiry");
}

#[test]
fn a_delta_column_of_a_user_defined_type_is_read_and_written_as_it_is_stored() {
    case("user_defined_type");
}

#[test]
fn a_commit_updates_the_symlink_manifests_of_a_table_that_asks_for_them() {
    case("symlink_manifests");
}

#[test]
fn a_footer_states_no_counts_for_strings_that_have_no_bounds() {
    case("strings_with_no_bound");
}

#[test]
fn unmarked_files_of_a_table_whose_log_is_out_of_sight_are_refused() {
    lazyjoin_testbed::known_issue("K10", "exited with 0", || case("files_without_their_log"));
}
