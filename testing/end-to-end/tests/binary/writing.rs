//! Writing into tables of files: the modes, partitions, statistics, the sizes of files, and other
//! writers. The cases that other libraries must write or read are in `writing.py`.

use std::collections::BTreeSet;

use lazyjoin_testbed::s3::{Gate, ServerMode};

use crate::harness::{BINARY, assert_within_memory, parquet_files, wait_until};
use crate::s3::{JOIN, Lake};
use crate::samples::{self, numbers, texts};

#[track_caller]
fn case(name: &str) {
    case_among("", name);
}

/// Runs a function of `writing.py`, or of these further `cases`.
#[track_caller]
pub fn case_among(cases: &str, name: &str) {
    case_in(&Lake::alone(), cases, name);
}

/// The same in the Python process of `lake`, where the threads that it starts live on.
#[track_caller]
pub fn case_in(lake: &Lake, cases: &str, name: &str) {
    let spark_tables = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/spark-delta");
    let code = format!(
        "BINARY, SPARK_TABLES = {BINARY:?}, {spark_tables:?}\n{}\n{cases}\n\
         try:\n    {name}()\n\
         except Exception:\n    raise Exception(__import__('traceback').format_exc())",
        include_str!("writing.py")
    );
    match lake.s3.run_python(&lake.shell.path(""), &code) {
        Err(lazyjoin_testbed::Error::Command { output, .. }) => {
            panic!("{}", output.replace("\\n", "\n"))
        }
        outcome => outcome.unwrap(),
    }
}

#[test]
fn a_random_history_of_our_writes_and_deltalakes_reads_back_after_every_step() {
    case("random_history");
}

#[test]
fn partition_values_of_every_type_read_back_and_match_another_writers() {
    case("partition_types");
}

#[test]
fn a_partition_is_replaced_however_the_log_spells_its_value() {
    case("partition_spellings");
}

#[test]
fn statistics_enclose_every_value_and_let_readers_skip_files() {
    case("statistics");
}

#[test]
fn a_result_is_fitted_to_an_existing_table_or_refused() {
    case("fitting_a_table");
}

#[test]
fn tables_with_deletion_vectors_and_column_mapping_can_be_written() {
    case("tables_of_spark");
}

#[test]
fn a_writer_feature_is_honoured_or_refused_by_name() {
    case("writer_features");
}

#[test]
fn a_type_that_a_format_lacks_is_written_as_another_unless_a_value_would_change() {
    case("foreign_types");
}

#[test]
fn a_log_is_checkpointed_by_its_size_and_at_the_tables_interval() {
    case("checkpoints");
}

#[test]
fn a_table_with_rules_is_checkpointed_and_keeps_them() {
    case("checkpoints_with_rules");
}

#[test]
fn rules_hold_of_computed_text_and_of_empty_partition_values() {
    case("rules_of_stored_values");
}

#[test]
fn a_null_struct_with_a_required_member_and_a_division_by_zero_are_refused_as_in_spark() {
    case("rules_that_spark_enforces");
}

#[test]
fn a_rule_that_depends_on_a_time_zone_takes_the_one_that_the_table_states() {
    case("rules_in_a_zone");
}

#[test]
fn a_timestamp_partition_with_no_zone_is_in_the_one_that_the_table_states() {
    case("partitions_in_a_zone");
}

#[test]
fn a_timestamp_partition_in_an_unknown_zone_is_neither_read_nor_replaced_on_a_guess() {
    case("partitions_in_no_zone");
}

#[test]
fn a_table_that_is_compatible_with_iceberg_keeps_its_partition_columns() {
    case("iceberg_compatible_partitions");
}

#[test]
fn a_clustering_column_has_statistics_even_beyond_the_indexed_ones() {
    case("clustering_statistics");
}

#[test]
fn an_iceberg_table_with_an_unknown_transform_is_read_and_not_written() {
    case("unknown_transforms");
}

#[test]
fn a_table_with_an_identity_column_is_refreshed_incrementally() {
    case("refreshed_identities");
}

#[test]
fn an_iceberg_column_that_the_result_lacks_gets_its_write_default() {
    case("iceberg_defaults");
}

#[test]
fn partitions_outside_the_years_0_to_9999_are_read_and_replaced() {
    case("far_partitions");
}

#[test]
fn a_remainder_by_zero_is_refused_as_in_spark() {
    case("remainders");
}

#[test]
fn a_table_may_state_its_zone_as_an_offset_with_a_prefix() {
    case("zones_as_offsets");
}

#[test]
fn an_iceberg_snapshot_that_expired_after_its_table_was_replaced_is_not_called_lost() {
    case("iceberg_replaced_and_upgraded");
}

#[test]
fn a_partition_whose_name_the_file_system_refuses_fails_the_join_at_once() {
    case("overlong_folder_name");
}

#[test]
fn a_long_partition_value_outside_ascii_is_written() {
    case("long_partition_values");
}

#[test]
fn a_replace_adds_a_column_after_another_writer_has_only_respelled_the_schema() {
    case("respelled_schema");
}

#[test]
fn an_iceberg_table_that_was_partitioned_by_a_uuid_is_replaced() {
    case("former_uuid_partition");
}

#[test]
fn a_check_sees_a_char_with_its_padding_as_readers_do() {
    case("check_of_a_char");
}

#[test]
fn an_iceberg_snapshot_that_expired_before_an_upgrade_is_not_called_lost() {
    case("iceberg_upgraded");
}

#[test]
fn an_iceberg_table_is_read_and_written_after_a_former_partition_column_is_dropped() {
    case("iceberg_dropped_partition");
}

#[test]
fn an_iceberg_tag_is_read_by_the_types_from_before_the_table_was_replaced() {
    case("iceberg_retyped");
}

#[test]
fn a_retry_with_no_cluster_finds_its_commit_in_the_table() {
    case("retries");
}

#[test]
fn a_plain_folder_can_be_partitioned_and_replaced() {
    case("plain_folders");
}

#[test]
fn a_stated_layout_gives_a_list_of_files_with_icebergs_partitions() {
    case("stated_layout");
}

#[test]
fn many_tasks_give_one_file_for_each_partition_and_leave_nothing_else() {
    let (lake, cluster) = Lake::on_cluster();
    let Lake { shell, s3 } = &lake;
    std::fs::remove_dir_all(shell.path("scans")).unwrap();
    for file in 0..4 {
        let rows = || file * 100_000..(file + 1) * 100_000;
        let columns = [
            ("id", numbers(rows().map(|row| row % 1500))),
            ("depot", texts(rows())),
            ("day", numbers(rows().map(|row| row % 37))),
        ];
        samples::write(&shell.path(&format!("scans/{file}.parquet")), columns);
    }
    shell.load_samples();
    let segments = shell.json("join scans parcels --on id --into kept")["files"].as_u64().unwrap();
    assert!(segments > 10, "{segments} tasks are too few to show anything");
    assert_eq!(shell.json("export kept exported")["files"], 1);
    assert_eq!(parquet_files(&shell.path("exported")).len(), 1);
    shell.check_folder("exported", "inner");

    for (table, flags, files) in [("whole", "", 1), ("parted", "--partition-by day", 37)] {
        let join = format!(
            "join scans parcels --on id --into s3://lake/{table} --target-file-size 128MiB"
        );
        assert_eq!(shell.json(&format!("{join} {flags}"))["files"], files);
        lake.check_delta(table, 0, "inner");
        // Beside the files are the entry of the log, and the record of that commit.
        wait_until(|| s3.keys(table).unwrap().len() == files + 2);
    }
    assert_within_memory(&cluster);
    let own = "join scans parcels --on id --into own --target-file-size 128MiB";
    shell.fails(own, 2, &["give --into a URL"]);
}

/// Starts a job, and has `deltalake` run `code` on the table `t` while the job's commit is held back.
fn race(lake: &Lake, flags: &str, code: &str) -> crate::harness::Running {
    let join = lake.join_up_to(Gate::Commit, flags);
    let prelude = "from deltalake import *\nt = DeltaTable('s3://lake/out', storage_options=options)\n\
        some = lambda hub: t.to_pyarrow_table(filters=[('hub', '=', hub)]).slice(0, 5)\n";
    lake.s3.run_python(&lake.shell.path(""), &format!("{prelude}{code}")).unwrap();
    lake.release(ServerMode::Normal);
    join
}

#[test]
fn a_lost_race_is_tried_again_unless_the_winner_changed_what_the_job_relies_on() {
    let (lake, _cluster) = Lake::on_cluster();
    let Lake { shell, s3 } = &lake;
    let scans = [("id", numbers(300..320)), ("hub", numbers((0..20).map(|row| row % 2)))];
    samples::write(&shell.path("hubs/0.parquet"), scans);
    (0..samples::SCAN_FILES).for_each(|file| s3.delete(&format!("scans/{file}.parquet")).unwrap());
    s3.put(&shell.path("hubs"), "scans").unwrap();
    let first = shell.json(&format!("{JOIN} --how semi --partition-by hub --job-id first"));
    assert_eq!(first["rows"], 20);

    let append = |hub| format!("write_deltalake(t, some({hub}), mode='append')");
    let zeros = "--how semi --left-where hub=0";
    race(&lake, &format!("{zeros} --append --job-id a"), &append(0)).exits(0);
    race(&lake, &format!("{zeros} --replace-partitions --job-id b"), "t.optimize.compact()")
        .exits(0);
    race(&lake, &format!("{zeros} --replace-partitions --job-id c"), &append(1)).exits(0);
    for (flags, code, words) in [
        ("--replace-partitions", append(0), "changed rows that this job would remove"),
        ("--replace", append(1), "changed rows that this job would remove"),
        (
            "--append",
            "t.alter.add_columns([Field('more', 'long')])".into(),
            "no longer has the definition",
        ),
    ] {
        let stderr = race(&lake, &format!("{zeros} {flags}"), &code).exits(1).stderr;
        assert!(stderr.contains(words) && stderr.contains("nothing was published"), "{stderr}");
    }
    assert_eq!(lake.history("out"), ["first", "", "a", "", "b", "", "c", "", "", ""]);
    s3.read_delta("out", 9, &shell.path("seen")).unwrap();
    let counts = shell.sql("SELECT count(*)::TEXT FROM 'seen/*.parquet' GROUP BY hub ORDER BY hub");
    assert_eq!(counts, [["15"], ["20"]]);
    let job_folders = || {
        let keys = s3.keys("out").unwrap().into_iter().filter(|key| key.contains("/lazyjoin-"));
        BTreeSet::from_iter(keys.map(|key| key.split('/').nth(1).map(str::to_owned))).len()
    };
    wait_until(|| job_folders() == 4);
}

#[test]
fn a_file_that_vanishes_before_the_commit_is_named_and_nothing_is_published() {
    let (lake, _cluster) = Lake::on_cluster();
    let join = lake.join_up_to(Gate::Inspections, "");
    let files = lake.s3.keys("out").unwrap().into_iter().filter(|key| key.ends_with(".parquet"));
    files.for_each(|key| lake.s3.delete(&key).unwrap());
    lake.release(ServerMode::Normal);
    let stderr = join.exits(1).stderr;
    assert!(stderr.contains(".parquet` was deleted before the commit"), "{stderr}");
    wait_until(|| lake.s3.keys("out").unwrap().is_empty());
}

/// The table is listed, and its footers are held back while another writer appends to it.
fn replace_an_input_that_grows(lake: &Lake, table: &str, format: &str) {
    let Lake { shell, s3 } = lake;
    let rest = format!("s3://lake/parcels --on id --how semi --into {table} {format}");
    shell.ok(&format!("join s3://lake/scans {rest} --job-id first"));
    s3.set_gate(Some(Gate::Read)).unwrap();
    let mut join = shell.spawn(&format!("join {table} {rest} --replace"));
    join.until(|_| s3.counts().unwrap().is_holding);
    s3.rewrite(&shell.path("scans"), "out", "append").unwrap();
    lake.release(ServerMode::Normal);
    let stderr = join.exits(1).stderr;
    assert!(stderr.contains("changed rows that this job would remove"), "{stderr}");
    shell.ok(&format!("join {table} {rest} --replace --job-id alone"));
    assert_eq!(lake.history("out"), ["first", "", "alone"]);
}

#[test]
fn replacing_a_delta_input_conflicts_with_an_append_since_it_was_listed() {
    let (lake, _cluster) = Lake::on_cluster();
    replace_an_input_that_grows(&lake, "s3://lake/out", "--format delta");
}

pub fn lake_with_catalog() -> Lake {
    let mut lake = Lake::alone();
    lake.shell.env.extend(lake.s3.start_catalog().unwrap());
    lake
}

#[test]
fn replacing_an_iceberg_input_conflicts_with_an_append_since_it_was_listed() {
    replace_an_input_that_grows(&lake_with_catalog(), "iceberg:lake.db.out", "");
}

#[test]
fn an_iceberg_commit_that_lost_to_a_change_which_can_be_undone_keeps_its_files() {
    let lake = lake_with_catalog();
    let Lake { shell, s3 } = &lake;
    let line = "join s3://lake/scans s3://lake/parcels --on id --into iceberg:lake.db.out --append";
    let files = || {
        let keys = s3.keys("out").unwrap().into_iter();
        Vec::from_iter(keys.filter(|key| key.ends_with(".parquet")))
    };
    shell.ok(line);
    s3.set_gate(Some(Gate::Commit)).unwrap();
    let mut join = shell.spawn(line);
    join.until(|_| s3.counts().unwrap().is_holding);
    let written = files();
    let rename = "from pyiceberg.catalog.rest import RestCatalog\n\
        uri, key = options['endpoint_url'], options['aws_access_key_id']\n\
        table = RestCatalog('lake', uri=f'{uri}/catalog', token=f'={key}/').load_table('db.out')\n\
        table.update_schema().rename_column('id', 'other').commit()";
    s3.run_python(&shell.path(""), rename).unwrap();
    lake.release(ServerMode::Normal);
    let stderr = join.exits(1).stderr;
    assert!(stderr.contains("it changed the table's columns"), "{stderr}");
    assert_eq!(files(), written);
}
