//! Short runs of the testbed's trials: files from other writers, tables that strain a worker, and
//! the files for deployment.

use lazyjoin_testbed::{install_spark, run_trial};

use crate::harness::BINARY;

#[track_caller]
fn passes(name: &str, arguments: &str) {
    let arguments: Vec<_> = arguments.split(' ').collect();
    assert!(run_trial(name, BINARY.as_ref(), &arguments).unwrap(), "see the trial's own output");
}

#[test]
fn files_of_every_writer_come_through_unchanged() {
    passes("writers", "--rows 300 --only snappy");
}

#[test]
fn results_read_back_as_their_inputs_did_in_spark_pyarrow_pandas_polars_and_duckdb() {
    let [old, new] = ["3.5.10", "4.1.4"].map(|it| install_spark(it).unwrap().display().to_string());
    let arguments = ["--spark3", &old, "--spark4", &new];
    assert!(run_trial("read_back", BINARY.as_ref(), &arguments).unwrap(), "see the trial's output");
}

#[test]
fn iceberg_tables_are_shared_with_spark_and_pyiceberg() {
    passes("iceberg", "--seed 1");
}

#[test]
fn delta_tables_with_random_histories_are_read_as_spark_and_deltalake_read_them() {
    passes("delta", "--seed 1 --rounds 1");
}

#[test]
fn refreshes_agree_with_duckdb_after_every_night_of_random_histories() {
    passes("refresh", "--only history");
}

#[test]
fn refreshes_by_maps_agree_with_duckdb_after_every_night_of_random_histories() {
    passes("refresh", "--only history --seed 100 --changed-keys-max 3");
}

#[test]
fn refreshes_agree_with_duckdb_while_nodes_are_killed_paused_and_wiped() {
    passes("refresh", "--only history --seed 300 --histories 6 --changed-keys-max 3 --faults");
}

#[test]
fn refreshes_that_take_rows_from_their_results_agree_with_duckdb_after_every_night() {
    passes("refresh", "--only history --seed 200 --unique-keys");
}

#[test]
fn refreshes_agree_with_duckdb_after_rewritten_inputs_damaged_results_and_crashes() {
    passes("refresh", "--only mishaps --histories 6");
}

#[test]
fn a_refresh_follows_rewritten_files_and_changed_lookups_while_workers_are_killed() {
    passes("refresh", "--only untidy --histories 6 --nights 2");
}

#[test]
fn a_refreshed_delta_or_iceberg_table_is_right_whatever_befalls_it_between_nights() {
    passes("refresh", "--only format");
}

#[test]
fn cluster_tables_agree_with_duckdb_after_appends_and_replaced_partitions() {
    passes("edits", "--only appends");
}

#[test]
fn an_edit_leaves_every_type_and_every_other_value_as_it_was() {
    passes("edits", "--only columns");
}

#[test]
fn random_statements_that_write_leave_the_rows_that_duckdb_has() {
    passes("edits", "--only statements-history");
}

#[test]
fn a_statement_touches_only_the_files_of_its_rows() {
    passes("edits", "--only statements-few_files");
}

#[test]
fn statements_that_race_lose_no_update_and_take_effect_once() {
    passes("edits", "--only statements-rivals");
}

#[test]
fn a_statement_that_is_refused_changes_nothing() {
    passes("edits", "--only statements-refusals");
}

#[test]
fn duckdb_polars_deltalake_and_spark_read_served_tables_exactly_across_commits_and_crashes() {
    passes("readers", "--only tools");
}

#[test]
fn served_tables_keep_to_their_credentials_leases_and_limits() {
    passes("readers", "--only port");
}

#[test]
fn streamed_and_spilled_pages_come_through_unchanged() {
    passes("writers", "--rows 20000 --only pyarrow_zstd_v2");
}

#[test]
fn large_tables_and_a_wide_hot_key_stay_within_memory() {
    passes("memory", "--scale 0.1 input-50x small-table-4x wide-hot-key");
}

#[test]
fn giant_pages_stay_within_memory() {
    passes("memory", "--scale 0.5 group-dictionary group-split");
}

#[test]
fn blobs_and_many_columns_stay_within_memory() {
    passes("memory", "--scale 0.1 blobs columns-pyarrow");
}

#[test]
fn a_hot_partition_larger_than_scratch_is_joined_a_few_splits_at_a_time() {
    passes("memory", "--scale 0.3 scratch-quarter-hot-full");
}

#[test]
fn the_files_for_deployment_are_valid_and_their_command_lines_make_a_cluster() {
    passes("deploy", "systemd kubernetes kubernetes_job docker");
}
