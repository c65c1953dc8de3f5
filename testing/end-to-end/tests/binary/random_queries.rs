//! Random statements over tables with a hot key, nulls and no rows, run by lazyjoin and by DuckDB.
//!
//! `LAZYJOIN_SEED` replays a case, and `LAZYJOIN_CASES` sets how many run.

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};

use crate::harness::{Shell, assert_within_memory, spec, wait_until};
use crate::random_joins::seeds;
use crate::random_statements::NAMES;

/// So many results are on disk at a time.
const BATCH: usize = 200;

#[test]
fn random_queries_agree_with_duckdb() {
    let (cluster, shell) = cluster_with_tables(3);
    let cases = shell.random_statements(&Vec::from_iter(seeds(0, 24)));
    shell.check_queries(&Vec::from_iter(cases.iter().map(|it| (&*it.0, it.1))), &NAMES);
    cluster.ensure_none_ended().unwrap();
    assert_within_memory(&cluster);
}

/// It reports as it goes, and goes on after a difference, so that it also serves for long runs.
#[test]
fn random_queries_with_no_cluster_agree_with_duckdb() {
    let (mut done, mut differing) = (0, 0);
    for batch in Vec::from_iter(seeds(200, 120)).chunks(BATCH) {
        let shell = Shell::empty();
        shell.write_random_tables();
        let cases = shell.random_statements(batch);
        let faults =
            shell.faults_of_queries(&Vec::from_iter(cases.iter().map(|it| (&*it.0, it.1))), &NAMES);
        faults.iter().for_each(|it| println!("{it}"));
        (done, differing) = (done + batch.len(), differing + faults.len());
        println!("{differing} of {done} statements differ");
    }
    assert_eq!(differing, 0);
}

/// The seed says after how many stages the fault strikes.
#[test]
fn random_queries_agree_with_duckdb_when_nodes_crash() {
    let (cluster, shell) = cluster_with_tables(4);
    for seed in seeds(100, 3) {
        let ((query, flags), job) =
            (shell.random_statements(&[seed]).remove(0), format!("out{seed}"));
        let query = format!(
            "SELECT j, count(DISTINCT k) AS keys, count(*) AS n, max(t) AS t FROM ({query}) GROUP BY j"
        );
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
