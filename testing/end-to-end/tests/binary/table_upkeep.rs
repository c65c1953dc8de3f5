//! What other programs' upkeep and mishaps leave in a Delta or Iceberg table misleads no join.

use lazyjoin_testbed::s3::ServerMode;

use crate::s3::Lake;
use crate::table_logs::{copy_ids, python, with_ids};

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
fn a_join_into_a_replaced_iceberg_table_does_not_let_a_refresh_overwrite_it() {
    case("iceberg_replaced_and_joined");
}

#[test]
fn a_refresh_goes_on_after_an_overwrite_and_an_expiry_that_erases_the_parent() {
    case("iceberg_overwritten");
}

#[test]
fn a_refresh_goes_on_after_a_merge_has_given_its_delta_table_a_new_id() {
    case("delta_merged");
}

#[test]
fn an_erased_iceberg_commit_is_reported_in_format_version_1() {
    case("erased_in_version_1");
}

#[test]
fn a_rewritten_symlink_manifest_keeps_no_checksum_of_the_old_one() {
    case("symlink_checksums");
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
fn a_commit_is_reported_though_its_symlink_manifests_may_not_be_changed() {
    let lake = with_ids(Lake::alone());
    let create = r#"
write_deltalake("s3://lake/out", pa.table({"id": [7], "p": ["old"]}), partition_by="p", storage_options=options)
delta().alter.set_table_properties({"delta.compatibility.symlinkFormatManifest.enabled": "true"}, False)
s3.put_object(Bucket="lake", Key="out/_symlink_format_manifest/p=old/manifest", Body=b"old.parquet")"#;
    python(&lake, create);
    let line = |flags| copy_ids("s3://lake/out", &format!("--format delta --sole-writer {flags}"));
    for (mode, flags, is_stale) in [
        (ServerMode::Undeletable, "--replace --job-id first", false),
        (ServerMode::WriteOnce, "--append --job-id second", true),
    ] {
        lake.s3.set_mode(mode).unwrap();
        let report = lake.shell.json(&line(flags));
        assert_eq!(report["warnings"].to_string().contains("symlink manifests"), is_stale);
        assert_eq!(lake.shell.json(&line(flags))["delta_version"], report["delta_version"]);
    }
    let check = r#"
holds(1, 1, 2, 2)
assert s3.get_object(Bucket="lake", Key="out/_symlink_format_manifest/p=old/manifest")["ContentLength"] == 0"#;
    python(&lake, check);
}

#[test]
fn a_footer_states_no_counts_for_strings_that_have_no_bounds() {
    case("strings_with_no_bound");
}

#[test]
fn blobs_with_no_bound_cost_a_merged_file_only_their_own_statistics() {
    let (lake, _cluster) = Lake::on_cluster();
    let create = r#"
import random
# They do not compress, so every task's row group is large enough for the merge to copy it.
blobs = [b"\xff" * 100 + random.Random(id).randbytes(4_000) if id else None for id in range(12_000)]
rows = pa.table({"id": range(len(blobs)), "blob": blobs})
for name, it in [("blobs", rows), ("ids", rows.select(["id"]))]:
    pq.write_table(it, "0.parquet", row_group_size=200)
    s3.upload_file("0.parquet", "lake", f"{name}/0.parquet")"#;
    python(&lake, create);
    lake.shell.ok("join s3://lake/blobs s3://lake/ids --on id --into s3://lake/out --format delta --target-file-size 256MiB");
    let check = r#"
lines = s3.get_object(Bucket="lake", Key=f"out/_delta_log/{0:020}.json")["Body"].iter_lines()
[stats] = [json.loads(it["add"]["stats"]) for it in map(json.loads, lines) if "add" in it]
assert (stats.get("maxValues"), stats.get("nullCount")) == ({"id": 11_999}, {"id": 0}), stats"#;
    python(&lake, check);
}

#[test]
fn unmarked_files_of_a_table_whose_log_is_out_of_sight_are_refused() {
    lazyjoin_testbed::known_issue("K10", "exited with 0", || case("files_without_their_log"));
}

#[test]
fn a_replacement_is_noticed_though_the_tables_history_is_gone() {
    case("iceberg_replaced_with_no_history");
}

#[test]
fn an_earlier_releases_delta_table_is_told_from_its_replacement_though_the_history_is_gone() {
    case("delta_of_earlier_release_with_no_history");
}

#[test]
fn appends_and_a_compaction_are_no_replacement_though_the_tables_history_is_gone() {
    case("iceberg_appended_with_no_history");
    case("iceberg_compacted_with_no_history");
}

#[test]
fn a_refresh_does_not_overwrite_a_table_that_was_made_from_a_copy_of_its_definition() {
    case("iceberg_definition_copied");
}

#[test]
fn a_refresh_follows_one_that_only_deleted_though_the_tables_history_is_gone() {
    case("delta_refresh_that_only_deleted");
}

#[test]
fn an_iceberg_refresh_follows_one_that_only_expired_though_the_tables_history_is_gone() {
    case("iceberg_refresh_that_only_expired");
}

#[test]
fn a_merge_is_no_replacement_though_the_tables_history_is_gone() {
    case("delta_merged_with_no_history");
}

#[test]
fn an_overwrite_is_no_replacement_though_the_tables_history_is_gone() {
    lazyjoin_testbed::known_issue("B149", "exists; pass --replace", || {
        case("iceberg_overwritten_with_no_history")
    });
}

#[test]
fn spark_finds_a_partition_of_nan_above_infinity() {
    lazyjoin_testbed::known_issue("K17", "Spark skips it", || case("iceberg_nan_above_infinity"));
}
