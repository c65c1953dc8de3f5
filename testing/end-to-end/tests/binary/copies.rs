//! Where copies lie: across racks, among partners, and no more of them than two.
//!
//! These tests look at the workers' disks, and not at what the catalog says of them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use lazyjoin_testbed::{Cluster, ClusterSpec, Node};

use crate::busy::Busy;
use crate::harness::{JOIN, Shell, cluster_from, parquet_files, spec, wait_until};
use crate::samples;

/// Each character of `racks` is one worker: a letter names its rack, and `-` means that it has
/// none.
fn spec_with_racks(racks: &str) -> ClusterSpec {
    let names = racks.trim_end_matches('-').chars().map(String::from).collect();
    ClusterSpec { racks: names, ..spec(racks.len()) }
}

/// For each stored file, the workers whose disks have it.
fn holders(cluster: &Cluster) -> BTreeMap<PathBuf, Vec<usize>> {
    let mut holders = BTreeMap::<_, Vec<_>>::new();
    for worker in cluster.workers() {
        let store = cluster.data_dir(worker).join("store");
        for file in store.exists().then(|| parquet_files(&store)).into_iter().flatten() {
            let name = file.strip_prefix(&store).unwrap().to_owned();
            holders.entry(name).or_default().push(cluster.host(worker));
        }
    }
    holders
}

fn spans_racks(cluster: &Cluster, workers: &[usize]) -> bool {
    BTreeSet::from_iter(workers.iter().filter_map(|&worker| cluster.rack(worker))).len() >= 2
}

fn has_two_copies_in_two_racks(cluster: &Cluster) -> bool {
    holders(cluster).values().all(|workers| workers.len() == 2 && spans_racks(cluster, workers))
}

fn kill(cluster: &Cluster, workers: impl IntoIterator<Item = usize>) {
    workers.into_iter().for_each(|worker| cluster.kill(Node::Worker(worker)));
}

/// The racks are uneven, so the least busy link is usually in the writer's own rack, where the
/// second copy must not go.
#[test]
fn a_result_survives_the_loss_of_a_rack() {
    let busy = Busy::start(spec_with_racks("aaaaaab"), 2, &[]);
    let join = busy.begin_join("out").wait().unwrap().succeeded().unwrap();
    kill(&busy.cluster, 0..6);
    busy.shell.ok("export out exported --stall-timeout 5s");
    busy.check_folder(&busy.shell.path("exported"));
    assert!(join.stderr.contains("rack `a` has 6 of 7 workers"), "{join:#?}");
    assert_eq!(busy.shell.json("job out")["redundancy"], "two_racks");
}

#[test]
fn with_one_of_two_racks_down_jobs_wait_or_fail_unless_machines_are_enough() {
    let (cluster, shell) = cluster_from(spec_with_racks("aabb"));
    shell.load_samples();
    kill(&cluster, 2..4);
    wait_until(|| shell.ok("status").stdout.contains("6 files short of a copy"));
    shell.fails(&format!("{JOIN} --stall-timeout 3s"), 1, &["too few racks"]);
    shell.fails("load more scans --stall-timeout 1s", 1, &["two racks"]);
    assert!(shell.ok("tables").stdout.contains("short of a copy in another rack"));

    let settled = format!("{JOIN} --job-id j --copies-across machines");
    assert_eq!(shell.json(&settled)["redundancy"], "two_machines");
    shell.fails(&format!("{JOIN} --job-id j --copies-across racks"), 2, &["other arguments"]);
    assert_eq!(
        shell.json("load more scans --copies-across machines")["redundancy"],
        "two_machines"
    );

    let mut join = shell.spawn(&format!("{JOIN} --replace --stall-timeout 1h"));
    join.until(|it| it.stderr().contains("cannot commit until it has workers in two racks"));
    cluster.start_node(Node::Worker(2)).unwrap();
    assert!(join.exits(0).stdout.contains("in different racks"));
    kill(&cluster, 0..2);
    shell.check_table("out", "inner");
}

#[test]
fn a_join_outlives_a_rack_and_repairs_keep_to_the_rule() {
    let (cluster, shell) = cluster_from(spec_with_racks("aaabbc"));
    shell.load_samples();
    kill(&cluster, 3..5);
    shell.ok(JOIN);
    wait_until(|| shell.json("status")["short"].as_array().unwrap().is_empty());
    kill(&cluster, 0..3);
    shell.check_table("out", "inner");
    shell.ok("export scans exported --stall-timeout 5s");
}

#[test]
fn racks_are_refused_where_there_are_not_two() {
    let (_cluster, shell) = cluster_from(spec_with_racks("aa-"));
    shell.fails("load scans scans --copies-across racks", 2, &["--rack", "--copies-across"]);
    shell.load_samples();
    shell.fails(&format!("{JOIN} --copies-across racks --dry-run"), 2, &["--rack"]);
    assert_eq!(shell.json(JOIN)["redundancy"], "two_machines");
    Shell::new().fails(&format!("{JOIN} --copies-across machines"), 2, &["cluster"]);
}

#[test]
fn a_copy_on_a_worker_with_no_rack_does_not_count() {
    let busy = Busy::start(spec_with_racks("ab--"), 2, &[]);
    let join = busy.begin_join("out").wait().unwrap().succeeded().unwrap();
    kill(&busy.cluster, [0, 2, 3]);
    busy.shell.ok("export out exported --stall-timeout 5s");
    busy.check_folder(&busy.shell.path("exported"));
    assert!(join.stderr.contains("no --rack does not count"), "{join:#?}");
}

#[test]
fn ephemeral_workers_keep_no_copies_and_so_cause_no_warning_about_racks() {
    let spec = ClusterSpec { stable_workers: 2, ..spec_with_racks("abaa-") };
    let (_cluster, shell) = cluster_from(spec);
    shell.load_samples();
    let summary = shell.json(JOIN);
    assert_eq!(summary["redundancy"], "two_racks");
    assert!(!summary["warnings"].to_string().contains("rack"), "{summary}");
}

#[test]
fn files_move_when_a_worker_changes_its_rack_and_the_last_of_a_rack_cannot_retire() {
    let (cluster, shell) = cluster_from(spec_with_racks("aabb"));
    shell.load_samples();
    cluster.set_rack(2, "a");
    cluster.restart(Node::Worker(2)).unwrap();
    wait_until(|| has_two_copies_in_two_racks(&cluster));
    let last = cluster.address(Node::Worker(3));
    shell.fails(&format!("retire {last}"), 2, &["too few racks", "--force"]);
}

/// The first leader hears that the new copy is lost, and the second must not hear that it is made.
#[cfg(target_os = "linux")]
#[test]
fn a_copy_that_is_lost_during_its_repair_is_made_again_under_the_next_leader() {
    let (shell, leader, worker) = (Shell::new(), Node::Coordinator(0), Node::Worker(0));
    let env = shell.preload(include_str!("slow_name.c"), "SLOW_NAME");
    let spec = ClusterSpec { coordinators: 1, http: true, env, ..spec(2) };
    let cluster = Cluster::start(spec.with_env("LAZYJOIN_SCRUB_INTERVAL", "1s")).unwrap();
    let shell = shell.on(&cluster);
    shell.ok("load parcels parcels --stall-timeout 10m");
    let file = parquet_files(&cluster.data_dir(worker).join("store")).remove(0);
    ["held", "armed"].into_iter().for_each(|flag| std::fs::write(shell.path(flag), "").unwrap());
    let losses =
        || crate::monitoring::metric(&cluster, worker, "lazyjoin_worker_lost_copies_total");
    for count in [1.0, 2.0] {
        wait_until(|| file.exists());
        std::fs::remove_file(&file).unwrap();
        wait_until(|| losses() >= Some(count));
    }

    cluster.restart(leader).unwrap();
    wait_until(|| cluster.status().unwrap().is_some());
    // Time for the worker to list its store, which would otherwise show the loss. The outcome is the same.
    std::thread::sleep(std::time::Duration::from_secs(1));
    std::fs::remove_file(shell.path("held")).unwrap();
    wait_until(|| file.exists());
}

/// One worker's files are copied again while it is down. Meanwhile the copies on the source workers
/// are damaged, which those workers have not noticed. The returning third copy must survive.
#[test]
fn surplus_copies_are_trimmed_but_never_in_favour_of_a_damaged_one() {
    let (cluster, shell) = cluster_from(spec_with_racks("---"));
    shell.load_samples();
    shell.ok(JOIN);
    let before = holders(&cluster);
    kill(&cluster, [0]);
    wait_until(|| holders(&cluster).values().all(|it| it.contains(&1) && it.contains(&2)));
    wait_until(|| shell.json("status")["short"].as_array().unwrap().is_empty());
    let copy = |worker, file| cluster.data_dir(Node::Worker(worker)).join("store").join(file);
    let (file, first) = before.iter().find(|(_, workers)| workers[0] == 0).unwrap();
    samples::corrupt_last_page(&copy(first[1], file));
    cluster.start_node(Node::Worker(0)).unwrap();

    wait_until(|| holders(&cluster).values().all(|workers| workers.len() == 2));
    let left = &holders(&cluster)[file];
    let [one, other] = [0, 1].map(|at| std::fs::read(copy(left[at], file)).unwrap());
    assert!(one == other, "the damaged copy was kept");
    kill(&cluster, [1]);
    shell.check_table("out", "inner");
}

/// Placed at random, these files would lie on about 680 of the 780 pairs of workers.
#[test]
fn a_worker_shares_its_files_with_only_some_of_the_others() {
    let cluster = Cluster::start(ClusterSpec { memory_bytes: 16 << 20, ..spec(40) }).unwrap();
    let shell = Shell::empty().on(&cluster);
    for file in 0..1600 {
        let path = shell.path(&format!("many/{file}.parquet"));
        samples::write(&path, [("id", samples::numbers([file].into_iter()))]);
    }
    shell.ok("load many many");
    let pairs = || BTreeSet::from_iter(holders(&cluster).into_values());
    let loaded = pairs();
    assert!(loaded.len() <= 400, "{} of the 780 pairs hold both copies", loaded.len());

    cluster.wipe(Node::Worker(0)).unwrap();
    wait_until(|| holders(&cluster).values().all(|workers| workers.len() == 2));
    let new = pairs().difference(&loaded).count();
    assert!(new <= 10, "the repair made {new} more pairs fatal");
}
