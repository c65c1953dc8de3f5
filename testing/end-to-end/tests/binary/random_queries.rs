//! Random statements over tables with a hot key, nulls and no rows, run by lazyjoin and by DuckDB.
//!
//! `LAZYJOIN_SEED` replays a case, and `LAZYJOIN_CASES` sets how many run.

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};

use crate::harness::{Shell, assert_within_memory, spec, wait_until};
use crate::random_joins::seeds;
use crate::random_statements::{Body, NAMES, Writer};

/// So many results are on disk at a time.
const BATCH: usize = 200;

#[test]
fn random_queries_agree_with_duckdb() {
    check_on_a_cluster(seeds(0, 24), Writer::relational_statement);
}

#[test]
fn random_queries_with_no_cluster_agree_with_duckdb() {
    check_with_no_cluster(seeds(200, 120), Writer::relational_statement);
}

#[test]
fn random_queries_agree_with_duckdb_when_nodes_crash() {
    check_with_crashes(seeds(100, 3), Writer::relational_statement, |query| {
        format!(
            "SELECT j, count(DISTINCT k) AS keys, count(*) AS n, max(t) AS t FROM ({query}) GROUP BY j"
        )
    });
}

#[test]
fn random_hard_joins_agree_with_duckdb() {
    check_on_a_cluster(seeds(2000, 24), Writer::hard_join);
}

#[test]
fn random_hard_joins_with_no_cluster_agree_with_duckdb() {
    check_with_no_cluster(seeds(2200, 120), Writer::hard_join);
}

#[test]
fn random_reductions_of_joins_by_or_agree_with_duckdb() {
    check_on_a_cluster(seeds(2400, 8), Writer::reduced_join_by_or);
    check_with_no_cluster(seeds(2500, 40), Writer::reduced_join_by_or);
}

#[test]
fn random_shortcuts_agree_with_duckdb() {
    check_on_a_cluster(seeds(3000, 16), Writer::shortcut);
}

#[test]
fn random_shortcuts_with_no_cluster_agree_with_duckdb() {
    check_with_no_cluster(seeds(3200, 60), Writer::shortcut);
}

#[test]
fn random_analytics_agree_with_duckdb() {
    check_on_a_cluster(seeds(1000, 24), Writer::analytic_statement);
}

#[test]
fn random_analytics_with_no_cluster_agree_with_duckdb() {
    check_with_no_cluster(seeds(1200, 120), Writer::analytic_statement);
}

#[test]
fn random_analytics_agree_with_duckdb_when_nodes_crash() {
    check_with_crashes(seeds(1100, 3), Writer::analytic_statement, str::to_owned);
}

/// A step has about 3 MiB here, and the rows of the hot key alone take several times that.
#[test]
fn random_analytics_of_far_more_rows_than_memory_agree_with_duckdb() {
    let cluster = Cluster::start(ClusterSpec { memory_bytes: 16 << 20, ..spec(3) }).unwrap();
    let shell = Shell::empty().on(&cluster);
    shell.write_random_tables();
    let rows = "SELECT if(id % 2 = 0, 7, k) AS k, j, t || repeat('-', 60) || i AS t, f + i AS f, m, d \
                FROM 'a/*.parquet', range(40) AS r(i)";
    shell.write_query_table("large", rows);
    shell.ok("load large large");
    let mut cases =
        shell.random_statements(&Vec::from_iter(seeds(1500, 8)), |it| it.analysis_of("large"));
    cases.extend(
        shell.random_statements(&Vec::from_iter(seeds(3500, 2)), |it| {
            it.distinct_aggregates("large")
        }),
    );
    for (query, flags) in &cases {
        shell.check_queries(&[(query, flags)], &["large"]);
    }
    cluster.ensure_none_ended().unwrap();
    assert_within_memory(&cluster);
}

fn check_on_a_cluster(seeds: impl Iterator<Item = u64>, body: Body) {
    let (cluster, shell) = cluster_with_tables(3);
    let cases = shell.random_statements(&Vec::from_iter(seeds), body);
    shell.check_queries(&Vec::from_iter(cases.iter().map(|it| (&*it.0, it.1))), &NAMES);
    cluster.ensure_none_ended().unwrap();
    assert_within_memory(&cluster);
}

/// It reports as it goes, and goes on after a difference, so that it also serves for long runs.
fn check_with_no_cluster(seeds: impl Iterator<Item = u64>, body: Body) {
    let (mut done, mut differing) = (0, 0);
    for batch in Vec::from_iter(seeds).chunks(BATCH) {
        let shell = Shell::empty();
        shell.write_random_tables();
        let cases = shell.random_statements(batch, body);
        let faults =
            shell.faults_of_queries(&Vec::from_iter(cases.iter().map(|it| (&*it.0, it.1))), &NAMES);
        faults.iter().for_each(|it| println!("{it}"));
        (done, differing) = (done + batch.len(), differing + faults.len());
        println!("{differing} of {done} statements differ");
    }
    assert_eq!(differing, 0);
}

/// The seed says after how many stages the fault strikes.
fn check_with_crashes(seeds: impl Iterator<Item = u64>, body: Body, around: fn(&str) -> String) {
    let (cluster, shell) = cluster_with_tables(4);
    for seed in seeds {
        let ((query, flags), job) =
            (shell.random_statements(&[seed], body).remove(0), format!("out{seed}"));
        let query = around(&query);
        let running = shell.spawn_job(&format!("sql `{query}` --into {job} {flags}"), &job);
        wait_until(|| {
            let status = shell.json(&format!("job {job}"));
            status["state"] != "running" || status["stages"]["ended"].as_u64() >= Some(seed % 3)
        });
        let worker = Node::Worker(seed as usize % 4);
        let victims = [vec![worker], vec![cluster.leader().unwrap(), worker]];
        victims[seed as usize % 2].iter().for_each(|&node| cluster.restart(node).unwrap());
        running.exits(0);
        cluster.wait_until_up().unwrap();
        shell.ok(&format!("export {job} {job}"));
        assert_eq!(shell.differences_from_duckdb(&[(job, &query)], &NAMES), [""; 0]);
    }
}

fn cluster_with_tables(workers: usize) -> (Cluster, Shell) {
    let cluster = Cluster::start(ClusterSpec { memory_bytes: 64 << 20, ..spec(workers) }).unwrap();
    let shell = Shell::empty().on(&cluster);
    shell.write_random_tables();
    NAMES.iter().for_each(|it| drop(shell.ok(&format!("load {it} {it}"))));
    (cluster, shell)
}
