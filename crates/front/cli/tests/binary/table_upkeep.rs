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
