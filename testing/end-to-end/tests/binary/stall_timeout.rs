//! `--stall-timeout` bounds the time without progress, however long one scan or one join takes.
#![cfg(target_os = "linux")]

use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow_array::{ArrayRef, Int64Array, RecordBatch};
use lazyjoin_testbed::{Cluster, ClusterSpec};
use parquet::file::properties::WriterProperties;

use crate::harness::{JOIN, Running, Shell, spec};
use crate::samples::{self, numbers};

const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Starts a join on workers that `throttle.c` makes `slow` or `hung`. Each table is one row group,
/// so it is one split, and every row has the same `key`.
fn join_throttled(throttle: &str, key: Option<i64>, rows: [usize; 2]) -> (Cluster, Shell, Running) {
    join_throttled_on(spec(2), throttle, key, rows)
}

fn join_throttled_on(
    spec: ClusterSpec,
    throttle: &str,
    key: Option<i64>,
    rows: [usize; 2],
) -> (Cluster, Shell, Running) {
    let shell = Shell::empty();
    let env = shell.preload(include_str!("throttle.c"), "THROTTLE");
    let cluster = Cluster::start(ClusterSpec { env, ..spec }).unwrap();

    let shell = shell.on(&cluster);
    for (table, rows) in ["scans", "parcels"].into_iter().zip(rows) {
        let ids: ArrayRef = Arc::new(Int64Array::from_iter(std::iter::repeat_n(key, rows)));
        let columns = [("id", ids, true), (table, numbers((0..rows as i64).map(|n| n % 7)), true)];
        let batch = RecordBatch::try_from_iter_with_nullable(columns).unwrap();
        let properties = WriterProperties::builder().set_max_row_group_row_count(None).build();
        samples::write_batch(&shell.path(&format!("{table}/0.parquet")), &batch, properties);
    }
    shell.load_samples();
    fs::write(shell.path(throttle), "").unwrap();
    let join = shell.spawn(&format!("{JOIN} --stall-timeout {}s", STALL_TIMEOUT.as_secs()));
    (cluster, shell, join)
}

fn outlasts_its_stall_timeout(key: Option<i64>, rows: [usize; 2]) {
    let (_cluster, shell, mut join) = join_throttled("slow", key, rows);
    join.until(|join| join.stderr().contains('%'));
    let began = Instant::now();
    join.until(|_| began.elapsed() > STALL_TIMEOUT * 5 / 2);
    fs::remove_file(shell.path("slow")).unwrap();
    join.exits(0);
    shell.check_table("out", "inner");
}

#[test]
fn one_scan_may_outlast_the_stall_timeout() {
    outlasts_its_stall_timeout(None, [40_000_000, 10]);
}

#[test]
fn one_join_may_outlast_the_stall_timeout() {
    outlasts_its_stall_timeout(Some(1), [6000, 6000]);
}

#[test]
fn an_attach_waits_for_a_thread_behind_a_scan_that_advances() {
    let spec = ClusterSpec { threads: 1, ..spec(2) };
    let (cluster, shell, mut join) = join_throttled_on(spec, "slow", None, [40_000_000, 10]);
    (0..2).for_each(|worker| samples::write_tables(&cluster.input_dir(worker)));
    join.until(|join| join.stderr().contains('%'));
    let attach =
        shell.spawn(&format!("attach t scans --stall-timeout {}s", STALL_TIMEOUT.as_secs()));
    let began = Instant::now();
    join.until(|_| began.elapsed() > STALL_TIMEOUT * 2);
    fs::remove_file(shell.path("slow")).unwrap();
    attach.exits(0);
    join.exits(0);
}

#[test]
fn scans_that_hang_fail_the_job() {
    let (_cluster, shell, join) = join_throttled("hung", None, [4_000_000, 10]);
    assert!(join.exits(1).stderr.contains("--stall-timeout"));
    assert_eq!(shell.tables(), ["parcels", "scans"]);
}
