//! Workers that vanish or are replaced, with no operator or with one command.

use std::fs;
use std::ops::Range;

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};

use crate::harness::{JOIN, Shell, cluster_from, parquet_files, spec, wait_until};
use crate::samples;

/// A cluster with six workers and twelve spare ones, which share the sample tables.
struct Fleet {
    cluster: Cluster,
    shell: Shell,
}

impl Fleet {
    fn start(stable_workers: usize) -> Fleet {
        let shell = Shell::new();
        samples::write_tables(&shell.path("lake"));
        let worker_args = vec![format!("--shared={}", shell.path("lake").display())];
        let spec = ClusterSpec { worker_args, stable_workers, spare_workers: 12, ..spec(6) };
        let cluster = Cluster::start(spec).unwrap();
        Fleet { shell: shell.on(&cluster), cluster }
    }

    fn join(&self, into: &str) -> String {
        let lake = format!("file://{}", self.shell.path("lake").display());
        format!("join {lake}/scans {lake}/parcels --on id --into {lake}/{into} --stall-timeout 10m")
    }

    fn check(&self, table: &str) {
        let (table, seen) = (self.shell.path("lake").join(table), self.shell.path(table));
        fs::create_dir(&seen).unwrap();
        let log = fs::read_to_string(table.join(format!("_delta_log/{:020}.json", 0))).unwrap();
        let actions = log.lines().map(|it| serde_json::from_str::<serde_json::Value>(it).unwrap());
        let added = actions.filter_map(|it| Some(table.join(it["add"]["path"].as_str()?)));
        for (number, file) in added.enumerate() {
            fs::copy(file, seen.join(format!("{number}.parquet"))).unwrap();
        }
        self.shell.check_folder(seen.to_str().unwrap(), "inner");
    }
}

fn kill(cluster: &Cluster, workers: Range<usize>) {
    workers.for_each(|it| cluster.kill(Node::Worker(it)));
}

fn start(cluster: &Cluster, workers: Range<usize>) {
    workers.for_each(|it| cluster.start_node(Node::Worker(it)).unwrap());
}

/// Waits until `status` lists just these workers, and all as up.
fn await_roster(cluster: &Cluster, workers: impl Iterator<Item = usize>) {
    let wanted = Vec::from_iter(workers.map(|it| cluster.address(Node::Worker(it)).to_string()));
    wait_until(|| {
        let status = cluster.status().unwrap().unwrap_or_default();
        status["workers"].as_array().is_some_and(|listed| {
            let is_up =
                |at: &String| listed.iter().any(|it| it["address"] == *at && it["state"] == "up");
            listed.len() == wanted.len() && wanted.iter().all(is_up)
        })
    });
}

#[test]
fn all_ephemeral_workers_are_replaced_between_jobs_and_during_one_with_or_without_stable_ones() {
    for stable in [0, 1] {
        let fleet = Fleet::start(stable);
        let Fleet { cluster, shell } = &fleet;
        kill(cluster, stable..6);
        start(cluster, 6..12);
        shell.ok(&fleet.join("between"));
        fleet.check("between");

        (6..12).for_each(|it| cluster.pause(Node::Worker(it)));
        let join = shell.spawn(&fleet.join("during"));
        start(cluster, 12..18);
        kill(cluster, 6..12);
        join.exits(0);
        fleet.check("during");
        await_roster(cluster, (0..stable).chain(12..18));
    }
}

#[test]
fn coordinators_restart_without_the_ephemeral_workers_that_they_had() {
    for stable in [0, 2] {
        let fleet = Fleet::start(stable);
        let Fleet { cluster, shell } = &fleet;
        shell.ok(&format!("{} --job-id first", fleet.join("first")));
        cluster.coordinators().for_each(|it| cluster.kill(it));
        kill(cluster, stable..6);
        cluster.coordinators().for_each(|it| cluster.start_node(it).unwrap());
        start(cluster, 6..9);
        await_roster(cluster, (0..stable).chain(6..9));
        assert_eq!(shell.json("job first")["state"], "committed");
        shell.ok(&fleet.join("second"));
    }
}

#[test]
fn a_recovery_waits_for_no_ephemeral_worker() {
    let fleet = Fleet::start(2);
    let Fleet { cluster, shell } = &fleet;
    shell.load_samples();
    shell.ok(JOIN);
    cluster.coordinators().for_each(|it| cluster.wipe(it).unwrap());
    kill(cluster, 2..5);
    cluster.coordinators().for_each(|it| cluster.start_node(it).unwrap());
    shell.ok("recover");
    shell.check_table("out", "inner");
}

#[test]
fn a_table_on_the_cluster_is_kept_by_stable_workers_alone() {
    let (cluster, shell) = cluster_from(ClusterSpec { stable_workers: 2, ..spec(6) });
    (0..2).for_each(|it| samples::write_tables(&cluster.input_dir(it)));
    cluster.pause(Node::Worker(5));
    shell.ok("attach scans scans --stall-timeout 10m");
    cluster.resume(Node::Worker(5));
    shell.ok("load parcels parcels --stall-timeout 10m");
    let stored = |worker| parquet_files(&cluster.data_dir(Node::Worker(worker))).len();
    assert_eq!((2..6).map(stored).sum::<usize>(), 0);

    shell.ok(JOIN);
    kill(&cluster, 1..5);
    shell.check_table("out", "inner");
    start(&cluster, 1..2);
    wait_until(|| stored(5) == 0);
}

#[test]
fn ephemeral_workers_never_stand_in_for_stable_ones_that_are_down() {
    let fleet = Fleet::start(2);
    let Fleet { cluster, shell } = &fleet;
    shell.ok(&fleet.join("first"));
    kill(cluster, 0..2);
    let join = shell.spawn(&fleet.join("second"));
    wait_until(|| {
        cluster.status().unwrap().is_some_and(|it| it["warnings"].to_string().contains("is logged"))
    });
    assert!(!shell.path(&format!("lake/second/_delta_log/{:020}.json", 0)).exists());
    start(cluster, 0..2);
    join.exits(0);
}

#[test]
fn an_ephemeral_worker_that_was_forgotten_returns_as_a_new_one() {
    let fleet = Fleet::start(0);
    fleet.cluster.pause(Node::Worker(0));
    await_roster(&fleet.cluster, 1..6);
    start(&fleet.cluster, 6..7);
    await_roster(&fleet.cluster, 1..7);
    fleet.cluster.resume(Node::Worker(0));
    await_roster(&fleet.cluster, 0..7);
    fleet.shell.ok(&fleet.join("out"));
    fleet.check("out");
}

#[test]
fn what_would_be_lost_with_an_ephemeral_worker_is_refused() {
    let (cluster, shell) = cluster_from(ClusterSpec { stable_workers: 1, ..spec(3) });
    let address = cluster.address(Node::Worker(0));
    let worker = format!("worker --ephemeral --listen {address} --data other");
    shell.fails(&format!("{worker} --input scans"), 2, &["--ephemeral", "--input"]);
    assert!(!shell.path("other").exists());
    kill(&cluster, 0..1);
    shell.fails(&worker, 2, &["is a stable worker", "lazyjoin retire"]);

    shell.ok(&format!("retire {address} --force"));
    await_roster(&cluster, 1..3);
    shell.fails("load scans scans", 2, &["--ephemeral", "s3://"]);
    shell.fails("attach scans scans", 2, &["ephemeral", "--input"]);
}

/// Stops all workers at once. It does so again if the machine held the leader up, which then missed it.
fn shut_down(cluster: &Cluster, shell: &Shell, workers: Range<usize>) {
    wait_until(|| {
        start(cluster, workers.clone());
        await_roster(cluster, workers.clone());
        workers.clone().for_each(|it| cluster.terminate(Node::Worker(it)));
        workers.clone().for_each(|it| assert_eq!(cluster.wait_for_exit(Node::Worker(it)), Some(0)));
        // This is answered only from what is logged, which outlasts a leader.
        shell.tables();
        shell.json("status")["workers"].as_array().unwrap().iter().all(|it| it["stopped"] == true)
    });
}

#[test]
fn stable_workers_that_were_shut_down_are_replaced_with_one_command() {
    let (cluster, shell) = cluster_from(ClusterSpec { spare_workers: 3, ..spec(6) });
    shut_down(&cluster, &shell, 0..6);
    start(&cluster, 6..9);
    assert_eq!(shell.json("retire --stopped")["workers"].as_array().unwrap().len(), 6);
    await_roster(&cluster, 6..9);
    shell.load_samples();
    shell.join_and_check();

    shut_down(&cluster, &shell, 6..9);
    shell.fails("retire --stopped", 2, &["table `", "until you start"]);
    start(&cluster, 6..9);
    await_roster(&cluster, 6..9);
    assert_eq!(shell.json("retire --stopped")["workers"], serde_json::json!([]));
    shell.check_table("out", "inner");
}

fn is_up(cluster: &Cluster, worker: Node) -> bool {
    let (status, address) =
        (cluster.status().unwrap().unwrap_or_default(), cluster.address(worker));
    let mut listed = status["workers"].as_array().into_iter().flatten();
    listed.any(|it| it["address"] == address.to_string() && it["state"] == "up")
}

/// A worker stays only for the joins that it had scanned for, and no later one waits for it.
#[test]
fn a_join_into_iceberg_commits_while_workers_drain_and_just_after() {
    let shell = Shell::new();
    samples::write_tables(&shell.path("lake"));
    let lake = shell.path("lake").display().to_string();
    let worker_args = vec![format!("--shared={lake}"), "--drain-time=1h".into()];
    let spec = ClusterSpec { worker_args, stable_workers: 3, ..spec(6) };
    let cluster = Cluster::start(spec).unwrap();
    let fleet = Fleet { shell: shell.on(&cluster), cluster };
    let Fleet { cluster, shell } = &fleet;
    let commit = |table: &str| {
        shell.ok(&format!("{} --format iceberg", fleet.join(table)));
        shell.ok(&format!("attach {table} file://{lake}/{table}"));
        shell.ok(&format!("sql `SELECT * FROM {table}` --into {table}_read"));
        shell.check_table(&format!("{table}_read"), "inner");
    };

    // This join cannot end, so the workers that have scanned for it drain for as long as it runs.
    samples::write_tables(&cluster.input_dir(0));
    shell.ok("attach parcels parcels --min-copies 1");
    kill(cluster, 0..1);
    let stuck = format!(
        "join file://{lake}/scans parcels --on id --how full --into out --stall-timeout 1h"
    );
    let (ephemeral, mut round) = (|| (3..6).map(Node::Worker), 0);
    // If the machine held them all up before their first scans, they leave at once, and it is tried again.
    wait_until(|| {
        round += 1;
        start(cluster, 3..6);
        ephemeral().for_each(|it| wait_until(|| is_up(cluster, it)));
        let _stuck = shell.spawn_job(&stuck, &format!("stuck{round}"));
        wait_until(|| shell.json(&format!("job stuck{round}"))["fraction"].as_f64() > Some(0.0));
        ephemeral().for_each(|it| cluster.terminate(it));
        commit(&format!("during{round}"));
        let is_any_draining = ephemeral().any(|it| cluster.is_running(it));
        shell.ok(&format!("cancel stuck{round}"));
        ephemeral().for_each(|it| assert_eq!(cluster.wait_for_exit(it), Some(0)));
        is_any_draining
    });
    commit("later");
}
