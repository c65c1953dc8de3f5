//! Results that are cut by groups of the big table's files, as one is that follows its input's folders.

use lazyjoin_testbed::s3::S3;
use lazyjoin_testbed::{Cluster, ClusterSpec};

use crate::harness::{Shell, assert_within_memory, spec};
use crate::s3::Lake;

/// Five days of scans and two tiny ones. Some keys are popular, null or unmatched, and some parcels
/// are there twice.
const TABLES: &str = "
    COPY (SELECT CASE WHEN i % 97 = 0 THEN NULL WHEN i % 7 < 2 THEN i % 13
                      ELSE (hash(i) % 44000)::BIGINT END AS id,
                 unhex(sha256(i::TEXT) || sha256((-i)::TEXT) || sha256(i || 'x')) AS note,
                 CASE WHEN i < 300 THEN 5 + i % 2 ELSE i % 5 END AS day
          FROM range(140000) AS rows(i))
    TO 'scans' (FORMAT parquet, PER_THREAD_OUTPUT);
    COPY (FROM 'scans/*.parquet') TO 'days' (FORMAT parquet, PARTITION_BY day);
    COPY (SELECT nullif(i % 40000, 20) AS id, md5(i::TEXT) AS owner FROM range(41000) AS rows(i))
    TO 'parcels' (FORMAT parquet, PER_THREAD_OUTPUT)";

fn each_task_writes_one_day(worker_args: &[&str], joins: &[&str]) -> Vec<serde_json::Value> {
    let s3 = S3::start().unwrap();
    let worker_args = worker_args.iter().map(|it| it.to_string()).collect();
    let cluster = Cluster::start(ClusterSpec { env: s3.env(), worker_args, ..spec(3) }).unwrap();
    let lake = Lake { s3, shell: Shell::empty().on(&cluster) };
    lake.shell.sql(TABLES);
    lake.shell.ok("load scans days");
    lake.shell.ok("load parcels parcels");
    let join = |how: &&str| {
        let summary = lake.shell.json(&format!(
            "join scans parcels --on id --how {how} --into s3://lake/{how} --partition-by day \
             --target-file-size 1KiB"
        ));
        assert_eq!(summary["rows"], lake.check_delta(how, 0, how));
        // A file is named after the task that wrote it, and a merge has a random number.
        let keys = lake.s3.keys(how).unwrap();
        let names = keys.iter().filter_map(|it| it.strip_suffix(".parquet")?.rsplit('/').next());
        let mut writers = Vec::from_iter(names.map(|name| &name[..10]));
        writers.dedup();
        assert_eq!(writers.len(), 1, "some rows were written twice: {keys:?}");
        summary
    };
    let summaries = joins.iter().map(join).collect();
    assert_within_memory(&cluster);
    summaries
}

#[test]
fn every_kind_of_join_is_written_once_if_its_input_has_the_same_partitions() {
    each_task_writes_one_day(&[], &["inner", "left", "right", "full", "semi", "anti"]);
}

#[test]
fn a_result_is_cut_by_groups_in_several_passes_too() {
    for summary in each_task_writes_one_day(&["--scratch", "0"], &["left", "full"]) {
        assert!(summary["warnings"].to_string().contains("several times"), "{summary}");
    }
}
