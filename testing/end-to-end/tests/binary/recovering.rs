//! `lazyjoin recover`, after every coordinator has lost its disk or gone back to a backup.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

#[cfg(target_os = "linux")]
use lazyjoin_testbed::shim::Health;
use lazyjoin_testbed::{Cluster, Node};
use serde_json::{Value, json};

use crate::choices::{accepting, disputed};
#[cfg(target_os = "linux")]
use crate::disks::set_health;
use crate::harness::{
    JOIN, Shell, cluster, cluster_with_tables, contents, copy_folder, entries, parquet_files, spec,
    wait_until,
};
use crate::s3::Lake;
use crate::samples;

pub fn start(cluster: &Cluster, nodes: impl IntoIterator<Item = Node>) {
    nodes.into_iter().for_each(|node| cluster.start_node(node).unwrap());
}

pub fn lose_coordinators(cluster: &Cluster) {
    cluster.coordinators().for_each(|node| cluster.kill(node));
    cluster.coordinators().for_each(|node| cluster.wipe(node).unwrap());
    start(cluster, cluster.coordinators());
}

/// `recover` asks about just these absent workers, and is told to go on without them. Returns its report.
pub fn recover_without(cluster: &Cluster, shell: &Shell, absent: &[Node]) -> Value {
    let workers = format!("{} worker", absent.len());
    let line = "recover --stall-timeout 3s";
    assert_eq!(shell.fails(line, 3, &[&workers, "again"])["error_kind"], "choice_needed");
    let report =
        shell.fails(&format!("{line}{}", accepting(cluster, absent)), 3, &[&workers, "again"]);
    assert_eq!(report["error_kind"], "workers_absent");
    report
}

/// A copy of every coordinator's `--data`, taken at one moment.
pub struct Backup(tempfile::TempDir);

impl Backup {
    pub fn take(cluster: &Cluster) -> Backup {
        let backup = Backup(tempfile::tempdir().unwrap());
        cluster.coordinators().for_each(|node| cluster.kill(node));
        for node in cluster.coordinators() {
            copy_folder(&cluster.data_dir(node), &backup.0.path().join(node.to_string()));
        }
        start(cluster, cluster.coordinators());
        cluster.wait_until_up().unwrap();
        backup
    }

    /// Leaves the coordinators stopped.
    pub fn restore(&self, cluster: &Cluster, nodes: impl IntoIterator<Item = Node>) {
        for node in nodes {
            cluster.wipe(node).unwrap();
            copy_folder(&self.0.path().join(node.to_string()), &cluster.data_dir(node));
        }
    }
}

/// Each table's files, as `export` gives them.
fn exports(shell: &Shell, tables: &[&str]) -> Vec<Vec<Vec<u8>>> {
    let export = |table: &&str| {
        shell.ok(&format!("export {table} snapshot"));
        let files = contents(&shell.path("snapshot"));
        fs::remove_dir_all(shell.path("snapshot")).unwrap();
        files
    };
    tables.iter().map(export).collect()
}

fn states(report: &Value) -> Vec<(&str, &str)> {
    let tables = report["tables"].as_array().unwrap().iter();
    tables.map(|it| (it["name"].as_str().unwrap(), it["state"].as_str().unwrap())).collect()
}

fn listed(shell: &Shell, name: &str) -> Value {
    let tables = shell.json("tables");
    tables["tables"].as_array().unwrap().iter().find(|it| it["name"] == name).unwrap().clone()
}

pub fn version(shell: &Shell, name: &str) -> String {
    listed(shell, name)["version"].as_str().unwrap().to_owned()
}

fn job_folder(cluster: &Cluster, worker: Node, version: &str) -> PathBuf {
    cluster.data_dir(worker).join("store").join(version)
}

fn manifest_holders(cluster: &Cluster, version: &str) -> Vec<Node> {
    let keeps = |&it: &Node| job_folder(cluster, it, version).join("manifest.json").exists();
    cluster.workers().filter(keeps).collect()
}

/// The copies of each file of a version, by the file's name.
fn copies(cluster: &Cluster, version: &str) -> BTreeMap<PathBuf, Vec<PathBuf>> {
    let folders = cluster.workers().map(|worker| job_folder(cluster, worker, version));
    let mut copies = BTreeMap::<_, Vec<_>>::new();
    for path in folders.filter(|it| it.exists()).flat_map(|it| parquet_files(&it)) {
        copies.entry(PathBuf::from(path.file_name().unwrap())).or_default().push(path);
    }
    copies
}

/// The command is refused with exit code 2. One that had to send its request twice, as after a stall, rightly
/// exits with 3, since its own first copy could be the job that has committed. It is then repeated.
pub fn assert_is_spent(shell: &Shell, command: &str, job: &str) {
    wait_until(|| {
        let outcome = shell.spawn(&format!("{command} --json")).wait();
        let refusal = format!("`{job}` committed");
        assert!(
            outcome.stderr.contains(&refusal) && outcome.stdout.contains(&refusal),
            "{outcome:?}"
        );
        assert!(matches!(outcome.code, Some(2 | 3)), "{outcome:?}");
        outcome.code == Some(2)
    });
}

fn wait_until_whole(shell: &Shell, name: &str) {
    wait_until(|| {
        let table = listed(shell, name);
        table["files_short"] == 0 && table["files_unavailable"] == 0
    });
}

/// Two workers keep the manifest of a forgotten commit of the job, which has the later order, and names a
/// file that the second commit has had deleted. The three that keep the second are away at first.
#[test]
fn a_forgotten_commit_that_a_recovery_has_believed_gives_way_to_the_one_whose_files_are_left() {
    let (cluster, shell) = cluster(5);
    shell.ok("load scans scans");
    let (version, before) = (version(&shell, "scans"), exports(&shell, &["scans"]));
    cluster.nodes().for_each(|node| cluster.kill(node));
    let path = |worker| job_folder(&cluster, worker, &version).join("manifest.json");
    let mut away = manifest_holders(&cluster, &version);
    away.truncate(3);
    let second = fs::read(path(away[0])).unwrap();
    let mut first = lazyjoin_manifest::Manifest::decode(&second, Default::default()).unwrap();
    first.order.sequence += 100;
    for file in &mut first.table.files {
        let lazyjoin_model::Location::Store(segment) = &mut file.location else { unreachable!() };
        segment.serial += 1000;
        file.stats.checksum.0 ^= 1;
    }
    let others = Vec::from_iter(cluster.workers().filter(|it| !away.contains(it)));
    for &worker in &others {
        fs::create_dir_all(job_folder(&cluster, worker, &version)).unwrap();
        fs::write(path(worker), first.encode()).unwrap();
    }
    let files = copies(&cluster, &version);

    lose_coordinators(&cluster);
    start(&cluster, others);
    // A run with so short a wait may end before a worker has called.
    wait_until(|| {
        let line = format!("recover --stall-timeout 1s{}", accepting(&cluster, &away));
        let output = shell.command(&line).output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("missing or damaged")
    });
    start(&cluster, away);
    cluster.wait_until_up().unwrap();
    let read_share = || {
        let listing = shell.json("segments scans");
        assert_eq!(listing["version"], shell.json("describe scans")["version"]);
        let version = listing["exact_version"].as_str().unwrap();
        format!("head scans --segments 0 --if-version {version}")
    };
    let share_of_first = read_share();
    shell.ok("load parcels parcels");
    assert_eq!(states(&shell.json("recover")), [("parcels", "recovered"), ("scans", "recovered")]);
    assert!(files.values().flatten().all(|copy| copy.exists()), "files are gone");
    assert!(exports(&shell, &["scans"]) == before);
    // A task that is run again must not add a share of the second commit to shares of the first.
    shell.fails(&share_of_first, 1, &["replaced"]);
    shell.ok(&read_share());
}

#[test]
fn with_every_disk_lost_the_tables_and_jobs_come_back_and_nothing_else_does() {
    let (cluster, shell) = cluster(4);
    (0..4).for_each(|it| copy_folder(&shell.path("scans"), &cluster.input_dir(it).join("scans")));
    shell.ok("attach scans scans");
    for line in ["load parcels scans", "load parcels parcels --replace", "load gone parcels"] {
        shell.ok(line);
    }
    shell.ok(&format!("{JOIN} --job-id nightly"));
    let (gone, id) = (version(&shell, "gone"), shell.json("status")["cluster"].clone());
    shell.fails("recover", 2, &["healthy"]);

    // These files imitate a worker that was down during the drop, and a job that never committed.
    let (holder, unfinished) = (manifest_holders(&cluster, &gone)[0], "00000000000000aa");
    copy_folder(&job_folder(&cluster, holder, &gone), &shell.path("kept"));
    shell.ok("drop gone");
    wait_until(|| manifest_holders(&cluster, &gone).is_empty());
    let (committed, out) = (exports(&shell, &["out", "parcels"]), version(&shell, "out"));
    cluster.coordinators().for_each(|node| cluster.wipe(node).unwrap());
    cluster.kill(holder);
    copy_folder(&shell.path("kept"), &job_folder(&cluster, holder, &gone));
    let (name, originals) = copies(&cluster, &out).pop_first().unwrap();
    let orphan = job_folder(&cluster, holder, unfinished).join(name);
    fs::create_dir(orphan.parent().unwrap()).unwrap();
    let bytes = fs::copy(&originals[0], &orphan).unwrap();
    start(&cluster, cluster.coordinators().chain([holder]));

    wait_until(|| cluster.log(Node::Coordinator(0)).contains("`lazyjoin recover`"));
    let status = shell.spawn("status");
    shell.fails("init", 2, &["`lazyjoin recover`"]);
    let disks = || Vec::from_iter(cluster.workers().map(|it| contents(&cluster.data_dir(it))));
    // The worker stores its witnessed log position as the name of a file.
    let position = || entries(&cluster.data_dir(holder));
    let before = (disks(), position());
    let forecast = shell.json("recover --dry-run");
    assert!(status.exits(1).stderr.contains("`lazyjoin recover`"));
    assert!((disks(), position()) == before, "a dry run changed a worker's disk");

    let report = shell.json("recover");
    assert_eq!(report["tables"], forecast["tables"]);
    assert_eq!(states(&report), ["out", "parcels", "scans"].map(|name| (name, "recovered")));
    assert_eq!(report["dropped"], json!([{ "name": "gone", "version": gone }]));
    assert_eq!(report["leftovers"][0], json!({ "version": unfinished, "bytes": bytes }));
    assert_eq!((shell.tables().len(), &shell.json("status")["cluster"]), (3, &id));
    assert!(exports(&shell, &["out", "parcels"]) == committed);

    shell.ok(&format!("{JOIN} --job-id nightly"));
    assert_eq!(version(&shell, "out"), out);
    shell.ok(&format!("{JOIN} --how full --replace"));
    shell.check_table("out", "full");
    shell.fails("recover", 2, &["healthy"]);
    assert!(orphan.exists(), "a recovery deletes nothing");

    lose_coordinators(&cluster);
    assert_eq!(states(&shell.json("recover")), states(&report));
    shell.check_table("out", "full");
}

#[test]
fn an_old_backup_learns_what_was_committed_since_and_old_disks_stay_fenced_out() {
    let (cluster, shell) = cluster(3);
    shell.ok("load scans scans");
    shell.ok("load parcels scans");
    shell.ok("load gone parcels");
    let backup = Backup::take(&cluster);
    shell.ok("load parcels parcels --replace");
    shell.ok("drop gone");
    shell.ok(JOIN);
    let committed = exports(&shell, &["out", "parcels", "scans"]);

    cluster.coordinators().for_each(|node| cluster.kill(node));
    backup.restore(&cluster, cluster.coordinators());
    start(&cluster, cluster.coordinators());
    wait_until(|| cluster.log(Node::Coordinator(0)).contains("`lazyjoin recover`"));
    shell.fails("init", 2, &["`lazyjoin recover`"]);
    let report = shell.json("recover");
    assert_eq!(report["dropped"].as_array().unwrap().len(), 2, "{report}");
    assert_eq!(shell.tables(), ["out", "parcels", "scans"]);
    assert!(exports(&shell, &["out", "parcels", "scans"]) == committed);

    // Two disks from before the recovery are a majority, and must still not lead.
    let (old, current) = ([0, 1].map(Node::Coordinator), Node::Coordinator(2));
    shell.ok("load later parcels");
    let refusals = || cluster.log(old[0]).matches("has seen a newer state").count();
    let earlier = refusals();
    cluster.coordinators().for_each(|node| cluster.kill(node));
    backup.restore(&cluster, old);
    start(&cluster, old);
    wait_until(|| refusals() > earlier);
    shell.fails("recover --stall-timeout 1s", 1, &["every coordinator"]);
    start(&cluster, [current]);
    cluster.wait_until_up().unwrap();
    assert_eq!(shell.tables(), ["later", "out", "parcels", "scans"]);
}

/// While no worker is up, the coordinators cannot tell whether the backup is old. In the backup, the
/// load is still running.
#[test]
fn a_backup_that_starts_before_the_workers_does_not_delete_a_job_that_committed_since() {
    let (cluster, shell) = cluster(2);
    shell.ok("load parcels parcels");
    cluster.pause(Node::Worker(0));
    let load = shell.spawn("load scans scans --job-id late --stall-timeout 10m");
    wait_until(|| !shell.json("status")["jobs"].as_array().unwrap().is_empty());
    load.signal(libc::SIGSTOP);
    cluster.resume(Node::Worker(0));
    // A worker that was paused for long has left the witnesses, and the backup is to have both.
    cluster.wait_until_up().unwrap();
    let backup = Backup::take(&cluster);
    load.signal(libc::SIGCONT);
    load.exits(0);
    let committed = exports(&shell, &["parcels", "scans"]);

    cluster.nodes().for_each(|node| cluster.kill(node));
    backup.restore(&cluster, cluster.coordinators());
    start(&cluster, cluster.coordinators());
    wait_until(|| cluster.log(Node::Coordinator(0)).contains("If they are gone for good"));
    let workers = Vec::from_iter(cluster.workers().map(|it| cluster.address(it).to_string()));
    shell.fails("cancel late", 1, &[&workers[0], &workers[1]]);
    start(&cluster, cluster.workers());

    wait_until(|| cluster.log(Node::Coordinator(0)).contains("has seen a newer state"));
    shell.ok("recover");
    assert!(exports(&shell, &["parcels", "scans"]) == committed);
    assert_eq!(shell.json("job late")["state"], "committed");
}

/// Such a backup names no witness to wait for, so the coordinators serve it until a worker arrives.
#[test]
fn a_backup_from_before_the_first_worker_is_exposed_by_a_worker_that_arrives_late() {
    let cluster = Cluster::prepare(spec(2)).unwrap();
    let shell = Shell::new().on(&cluster);
    start(&cluster, cluster.coordinators());
    shell.ok("init --stall-timeout 10m");
    let backup = Backup::take(&cluster);
    start(&cluster, cluster.workers());
    cluster.wait_until_up().unwrap();
    shell.ok("load parcels parcels");
    let committed = exports(&shell, &["parcels"]);

    cluster.nodes().for_each(|node| cluster.kill(node));
    backup.restore(&cluster, cluster.coordinators());
    // After a second restart the log ends later than any worker's witnessed position, and still
    // lacks the commit.
    for _ in 0..2 {
        cluster.coordinators().for_each(|node| cluster.kill(node));
        start(&cluster, cluster.coordinators());
        wait_until(|| cluster.status().unwrap().is_some());
    }
    start(&cluster, cluster.workers());

    wait_until(|| cluster.coordinators().any(|it| cluster.log(it).contains("began on old disks")));
    shell.ok("recover");
    assert!(exports(&shell, &["parcels"]) == committed);
}

#[test]
fn absent_workers_are_not_assumed_empty_and_a_second_run_finds_their_tables() {
    let (cluster, shell) = cluster(7);
    shell.ok("load parcels parcels");
    let parcels = version(&shell, "parcels");
    wait_until(|| manifest_holders(&cluster, &parcels).len() >= 3);
    let hidden = manifest_holders(&cluster, &parcels)[..3].to_vec();
    let committed = exports(&shell, &["parcels"]);
    hidden.iter().for_each(|&node| cluster.kill(node));
    shell.ok("load scans scans");
    // If that took long, the leader has had the manifest stored again, which is undone here.
    cluster.coordinators().for_each(|node| cluster.kill(node));
    for node in cluster.workers().filter(|it| !hidden.contains(it)) {
        fs::remove_file(job_folder(&cluster, node, &parcels).join("manifest.json")).ok();
    }
    lose_coordinators(&cluster);

    let report = recover_without(&cluster, &shell, &hidden);
    assert_eq!(states(&report), [("scans", "recovered")]);
    assert_eq!(report["absent_workers"].as_array().unwrap().len(), 3);
    assert_eq!(shell.json("status")["workers"].as_array().unwrap().len(), 7);
    shell.ok("load parcels scans");

    start(&cluster, hidden);
    wait_until(|| shell.ok("status").stdout.contains("`lazyjoin recover`"));
    let report = shell.json("recover");
    let older = &report["tables"][1];
    assert_eq!(older["renamed_from"], "parcels", "{report}");
    assert!(exports(&shell, &[older["name"].as_str().unwrap()]) == committed);
    assert!(exports(&shell, &["parcels"]) == exports(&shell, &["scans"]));
    assert_eq!(shell.json("status")["unknown_tables"], 0);
}

#[test]
fn a_recovery_waits_for_a_worker_that_came_after_the_last_commit_until_it_is_retired() {
    let (cluster, shell) = cluster(4);
    let (late, early) = (Node::Worker(3), || (0..3).map(Node::Worker));
    let address = cluster.address(late).to_string();
    let knows = |node| {
        let list = fs::read_to_string(cluster.data_dir(node).join("workers.lazyjoin"));
        list.is_ok_and(|it| it.lines().any(|line| line == address))
    };
    cluster.kill(late);
    shell.ok(&format!("retire {address}"));
    shell.ok("load parcels parcels");
    cluster.wipe(late).unwrap();
    start(&cluster, [late]);
    cluster.wait_until_up().unwrap();
    wait_until(|| early().all(knows));
    cluster.kill(late);
    lose_coordinators(&cluster);

    // Nothing may be deleted, and no attach may go on, without the files that only it has.
    recover_without(&cluster, &shell, &[late]);
    assert!(shell.json("status")["workers"].to_string().contains(&format!("\"{address}\"")));

    shell.ok(&format!("retire {address} --force"));
    wait_until(|| !early().any(knows));
    shell.ok("load scans scans");
    lose_coordinators(&cluster);
    assert_eq!(states(&shell.json("recover")), ["parcels", "scans"].map(|it| (it, "recovered")));
}

#[test]
fn a_worker_that_a_recovery_could_not_look_at_is_not_retired_with_what_only_it_has() {
    // With two away the table lacks files, and with three it is unknown.
    for away in [2, 3] {
        let (cluster, shell) = cluster(7);
        shell.ok("load parcels parcels/1.parquet");
        let (committed, table) = (exports(&shell, &["parcels"]), version(&shell, "parcels"));
        let holds = |it: &Node| job_folder(&cluster, *it, &table).exists();
        let mut hidden = Vec::from_iter(cluster.workers().filter(holds));
        hidden.sort_by_key(|&it| parquet_files(&job_folder(&cluster, it, &table)).is_empty());
        hidden.truncate(away);
        hidden.iter().for_each(|&node| cluster.kill(node));
        shell.ok("load scans scans");
        lose_coordinators(&cluster);
        recover_without(&cluster, &shell, &hidden);

        let line = format!("retire {} --stall-timeout 10m", cluster.address(hidden[0]));
        let mut retiring = shell.spawn(&line);
        retiring.until(|it| it.stderr().contains("or pass --force"));
        start(&cluster, hidden);
        wait_until(|| !shell.json("status")["workers"].to_string().contains("down"));
        shell.ok("recover");
        retiring.exits(0);
        assert!(exports(&shell, &["parcels"]) == committed);
    }
}

pub fn waits_for_manifest(shell: &Shell, name: &str) -> bool {
    let warnings = shell.json("status")["warnings"].to_string();
    warnings.contains(&format!("the manifest of table `{name}`"))
}

/// It has the table `t`, and its workers can store no further manifest.
#[cfg(target_os = "linux")]
pub fn refusing_manifests(coordinators: usize) -> (Cluster, Shell) {
    let shell = Shell::new();
    let env = shell.preload(include_str!("no_manifests.c"), "NO_MANIFESTS");
    let cluster =
        Cluster::start(lazyjoin_testbed::ClusterSpec { coordinators, env, ..spec(2) }).unwrap();
    let shell = shell.on(&cluster);
    shell.ok("load t parcels");
    fs::write(shell.path("refuse"), "").unwrap();
    (cluster, shell)
}

#[test]
#[cfg(target_os = "linux")]
fn a_replacement_waits_until_some_worker_can_store_its_manifest() {
    for loses_coordinators in [true, false] {
        // A new leader could not know which failures it may list, and a lone one is never replaced.
        let (cluster, shell) = refusing_manifests(1);
        let old = version(&shell, "t");
        let replacing = shell.spawn("load t scans --replace --stall-timeout 10m");
        wait_until(|| {
            assert_eq!(version(&shell, "t"), old, "it was confirmed with no manifest");
            waits_for_manifest(&shell, "t")
        });
        shell.ok("jobs");
        if loses_coordinators {
            drop(replacing);
            lose_coordinators(&cluster);
            shell.ok("recover");
            assert!(exports(&shell, &["t"]) == [contents(&shell.path("parcels"))]);
        } else {
            fs::remove_file(shell.path("refuse")).unwrap();
            replacing.exits(0);
            lose_coordinators(&cluster);
            shell.ok("recover");
            assert!(exports(&shell, &["t"]) == [contents(&shell.path("scans"))]);
        }
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_new_table_that_commits_while_every_disk_is_full_is_recovered() {
    let (cluster, shell) = refusing_manifests(3);
    let old = version(&shell, "t");
    let loading = shell.spawn("load new scans --stall-timeout 10m");
    wait_until(|| {
        assert_eq!(shell.tables(), ["t"], "it was confirmed with no manifest");
        waits_for_manifest(&shell, "new")
    });
    // The drop that would make room is not held up.
    shell.ok("drop t");
    wait_until(|| !cluster.workers().any(|it| job_folder(&cluster, it, &old).exists()));
    assert_eq!(shell.tables(), [""; 0]);

    fs::remove_file(shell.path("refuse")).unwrap();
    loading.exits(0);
    lose_coordinators(&cluster);
    shell.ok("recover");
    assert_eq!(shell.tables(), ["new"]);
    assert!(exports(&shell, &["new"]) == [contents(&shell.path("scans"))]);
}

#[test]
#[cfg(target_os = "linux")]
fn a_table_that_is_attached_while_every_disk_is_full_is_recovered() {
    for name in ["new", "t"] {
        let (cluster, shell) = refusing_manifests(1);
        let old = version(&shell, "t");
        samples::write_tables(&cluster.input_dir(0));
        let attaching = shell
            .spawn(&format!("attach {name} scans --min-copies 1 --replace --stall-timeout 10m"));
        wait_until(|| {
            let shown = (shell.tables(), version(&shell, "t"));
            assert!(shown.0 == ["t"] && shown.1 == old, "it was confirmed with no manifest");
            waits_for_manifest(&shell, name)
        });
        fs::remove_file(shell.path("refuse")).unwrap();
        attaching.exits(0);
        let confirmed = version(&shell, name);
        lose_coordinators(&cluster);
        shell.ok("recover");
        assert_eq!(version(&shell, name), confirmed);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn other_tables_are_read_and_dropped_when_the_coordinators_restart_while_every_disk_is_full() {
    let (cluster, shell) = refusing_manifests(1);
    let old = version(&shell, "t");
    let loading = shell.spawn("load new scans --stall-timeout 10m");
    wait_until(|| waits_for_manifest(&shell, "new"));
    cluster.coordinators().for_each(|node| cluster.kill(node));
    start(&cluster, cluster.coordinators());

    shell.ok("export t out --stall-timeout 10m");
    assert!(contents(&shell.path("out")) == contents(&shell.path("parcels")));
    shell.ok("drop t");
    wait_until(|| !cluster.workers().any(|it| job_folder(&cluster, it, &old).exists()));
    fs::remove_file(shell.path("refuse")).unwrap();
    loading.exits(0);
    assert_eq!(shell.tables(), ["new"]);
}

#[test]
#[cfg(target_os = "linux")]
fn an_attached_table_is_read_after_a_restart_while_a_second_attach_of_its_files_waits_for_room() {
    let (cluster, shell) = refusing_manifests(1);
    fs::remove_file(shell.path("refuse")).unwrap();
    samples::write_tables(&cluster.input_dir(0));
    shell.ok("attach scans scans --min-copies 1");
    fs::write(shell.path("refuse"), "").unwrap();
    let _attaching = shell.spawn("attach again scans --min-copies 1 --stall-timeout 10m");
    wait_until(|| waits_for_manifest(&shell, "again"));
    cluster.coordinators().for_each(|node| cluster.kill(node));
    start(&cluster, cluster.coordinators());

    shell.ok("export scans out --stall-timeout 10m");
    assert!(contents(&shell.path("out")) == contents(&shell.path("scans")));
}

/// One keeper is away, and so keeps its manifest. The disks take no new file or folder until every node is dead.
#[test]
#[cfg(target_os = "linux")]
fn a_table_that_was_dropped_on_full_disks_is_not_recovered() {
    let (cluster, shell) = crate::disks::start(spec(3));
    shell.ok("load t parcels");
    let dropped = version(&shell, "t");
    wait_until(|| manifest_holders(&cluster, &dropped).len() == 3);
    cluster.wait_until_up().unwrap();
    crate::disks::wait_for_reserves(&cluster);
    cluster.kill(Node::Worker(2));
    set_health(&cluster, cluster.workers(), Health::Full);
    shell.ok("drop t");
    cluster.nodes().for_each(|node| cluster.kill(node));
    set_health(&cluster, cluster.workers(), Health::Sound);
    cluster.coordinators().for_each(|node| cluster.wipe(node).unwrap());
    start(&cluster, cluster.nodes());
    shell.ok("recover");
    assert_eq!(shell.tables(), [""; 0]);
}

#[test]
fn a_table_from_another_clusters_disk_takes_no_name_from_one_of_this_cluster() {
    let (other, shell) = cluster(2);
    // Its table is then further on in its log.
    (0..12).for_each(|_| drop(shell.ok("load t parcels --replace")));
    other.nodes().for_each(|node| other.kill(node));
    let (cluster, shell) = cluster(2);
    shell.ok("load t scans");
    let (committed, stranger) = (exports(&shell, &["t"]), Node::Worker(0));
    cluster.kill(stranger);
    copy_folder(&other.data_dir(stranger).join("store"), &cluster.data_dir(stranger).join("store"));
    start(&cluster, [stranger]);
    wait_until(|| shell.json("status")["unknown_tables"] != 0);
    shell.spawn("recover").until(|it| it.stdout().contains("was `t`"));
    assert!(exports(&shell, &["t"]) == committed);
}

#[test]
fn generated_job_names_stay_spent_without_taking_the_places_of_chosen_ones() {
    let (cluster, shell) = cluster(2);
    shell.ok("load t parcels --job-id chosen");
    let generated = shell.json("load t parcels --replace")["job"].as_str().unwrap().to_owned();
    shell.ok("drop t");
    shell.ok("load kept parcels");
    for worker in cluster.workers() {
        let spent = cluster.data_dir(worker).join("spent");
        assert!(!spent.exists() || entries(&spent).len() == 1);
    }
    lose_coordinators(&cluster);
    shell.ok("recover");
    for job in ["chosen", &generated] {
        assert_is_spent(&shell, &format!("load t parcels --job-id {job}"), job);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn an_interrupted_recovery_serves_nothing_and_is_run_again() {
    let shell = Shell::new();
    let env = shell.preload(include_str!("halt.c"), "HALT");
    let cluster = Cluster::start(lazyjoin_testbed::ClusterSpec { env, ..spec(3) }).unwrap();
    let shell = shell.on(&cluster);
    shell.load_samples();
    let committed = exports(&shell, &["parcels", "scans"]);
    lose_coordinators(&cluster);

    // Each run is killed a little further on than the last, and the coordinators with it.
    let restoring = |table| format!("restoring a table from its manifest name=\"{table}\"");
    for log_line in ["bootstrapping an epoch".into(), restoring("parcels"), restoring("scans")] {
        fs::write(shell.path("halt"), log_line).unwrap();
        shell.spawn("recover").until(|_| shell.path("halted").exists());
        cluster.coordinators().for_each(|node| cluster.kill(node));
        ["halt", "halted"].iter().for_each(|it| fs::remove_file(shell.path(it)).unwrap());
        start(&cluster, cluster.coordinators());
    }
    // One table is back, and a part is never shown.
    shell.fails("tables", 1, &["`lazyjoin recover`"]);
    shell.ok("recover");
    assert!(exports(&shell, &["parcels", "scans"]) == committed);
}

#[test]
fn a_table_with_a_lost_file_is_reported_and_not_served_and_short_copies_are_made_again() {
    let (cluster, shell) = cluster_with_tables(4);
    shell.ok("load unread parcels");
    let [scans, parcels, unread] = ["scans", "parcels", "unread"].map(|it| version(&shell, it));
    let committed = exports(&shell, &["scans"]);
    cluster.nodes().for_each(|node| cluster.kill(node));

    let (_, both) = copies(&cluster, &parcels).pop_first().unwrap();
    fs::remove_file(&both[0]).unwrap();
    samples::corrupt_last_page(&both[1]);
    samples::corrupt_last_page(&copies(&cluster, &scans).pop_first().unwrap().1[0]);
    let damage_manifest = |version: &str, holder: Node| {
        let path = job_folder(&cluster, holder, version).join("manifest.json");
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, text.replacen(r#""name":""#, r#""name":"x"#, 1)).unwrap();
    };
    for (version, spared) in [(&scans, 1), (&unread, 0)] {
        manifest_holders(&cluster, version)[spared..]
            .iter()
            .for_each(|&it| damage_manifest(version, it));
    }
    lose_coordinators(&cluster);
    start(&cluster, cluster.workers());

    let report = shell.fails("recover", 1, &["2 tables"]);
    assert_eq!(states(&report), [("parcels", "incomplete"), ("scans", "recovered")]);
    let tables = &report["tables"];
    assert_eq!((&tables[0]["files_missing"], &tables[1]["files_short"]), (&json!(1), &json!(1)));
    assert_eq!(report["unreadable"][0]["version"], unread);
    shell.fails("export parcels part --stall-timeout 1s", 1, &["no worker holds"]);
    assert!(!shell.path("part").exists());
    shell.fails(&format!("{JOIN} --stall-timeout 2s"), 1, &[]);

    wait_until_whole(&shell, "scans");
    assert!(copies(&cluster, &scans).values().all(|copies| copies.len() >= 2));
    assert!(exports(&shell, &["scans"]) == committed);
}

#[test]
fn a_manifest_survives_the_loss_of_every_disk_that_first_stored_it() {
    let (cluster, shell) = cluster(4);
    shell.ok("load scans scans");
    let (scans, committed) = (version(&shell, "scans"), exports(&shell, &["scans"]));
    for holder in manifest_holders(&cluster, &scans) {
        cluster.wipe(holder).unwrap();
        start(&cluster, [holder]);
        wait_until(|| copies(&cluster, &scans).values().all(|copies| copies.len() >= 2));
    }
    wait_until(|| manifest_holders(&cluster, &scans).len() >= 3);
    lose_coordinators(&cluster);
    shell.ok("recover");
    assert!(exports(&shell, &["scans"]) == committed);
}

#[test]
fn tables_that_were_attached_in_s3_come_back() {
    let (Lake { shell, s3: _s3 }, cluster) = Lake::on_cluster();
    shell.ok("attach scans s3://lake/scans/");
    shell.ok("join scans s3://lake/parcels/ --on id --into first");
    lose_coordinators(&cluster);
    assert_eq!(states(&shell.json("recover")), [("first", "recovered"), ("scans", "recovered")]);
    shell.ok("join scans s3://lake/parcels/ --on id --into out");
    shell.check_table("out", "inner");
}

/// The fixture is the `--data` of three workers of 0.1. One of them missed that `parcels` was
/// replaced, and a table `gone` was dropped.
#[test]
fn the_tables_of_release_0_1_are_carried_over() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/lazyjoin-0.1");
    let cluster = Cluster::prepare(spec(3)).unwrap();
    let shell = Shell::empty().on(&cluster);
    for worker in cluster.workers() {
        copy_folder(&fixture.join(worker.to_string()), &cluster.data_dir(worker));
        let folders = entries(&cluster.data_dir(worker).join("store")).into_iter();
        for path in folders.map(|it| it.join("manifest.json")).filter(|it| it.exists()) {
            let mut text = fs::read_to_string(&path).unwrap();
            for (number, node) in cluster.workers().enumerate() {
                let address = cluster.address(node).to_string();
                text = text.replace(&format!("127.9.0.1{number}:7400"), &address);
            }
            fs::write(&path, &text).unwrap();
            // Git keeps no times, and they are all that orders the two versions of `parcels` in the report.
            if text.contains(r#""rows":5,"#) && text.contains(r#""name":"parcels""#) {
                File::open(path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
            }
        }
    }

    start(&cluster, cluster.nodes());
    let report = shell.json(&format!("recover --choose {}", disputed(&shell, "parcels")[0]));
    let older = report["tables"][2]["name"].as_str().unwrap();
    assert_eq!(shell.tables(), ["out", "parcels", older, "scans"]);
    assert_eq!(report["tables"][2]["rows"], 5);
    shell.ok("join scans parcels --on id --into again");
    for table in ["out", "again"] {
        shell.ok(&format!("export {table} {table}"));
        let columns = "id, depot, day::TEXT, city";
        let rows = shell.sql(&format!("SELECT {columns} FROM '{table}/*.parquet' ORDER BY id"));
        let expected = "SELECT range, 'depot ' || range % 3, (1 + range // 20)::TEXT, \
                        'city ' || range // 2 FROM range(0, 40, 2)";
        assert_eq!(rows, shell.sql(expected));
    }
}

#[test]
fn the_id_of_a_job_whose_table_was_replaced_does_not_run_again_after_a_recovery() {
    let (cluster, shell) = cluster(2);
    let monday = "load t scans --replace --job-id monday";
    shell.ok(monday);
    shell.ok("load t parcels --replace --job-id tuesday");
    let dropped = "load u scans --job-id night.1";
    shell.ok(dropped);
    shell.ok("drop u");
    let before = exports(&shell, &["t"]);
    for _ in 0..2 {
        lose_coordinators(&cluster);
        shell.ok("recover");
        assert_is_spent(&shell, monday, "monday");
        assert_is_spent(&shell, dropped, "night.1");
        shell.ok("load t parcels --replace --job-id tuesday");
        assert_eq!(shell.tables(), ["t"]);
        assert!(exports(&shell, &["t"]) == before);
    }
}

#[test]
fn the_id_of_a_job_that_failed_does_not_run_again_after_a_recovery() {
    let (cluster, shell) = cluster_with_tables(2);
    let failing = format!("{JOIN} --min-rows 1000000000");
    shell.fails(&format!("{failing} --job-id night.1"), 1, &[]);
    let generated = shell.fails(&failing, 1, &[])["job"].as_str().unwrap().to_owned();
    let assert_is_refused = |job: &str| {
        // A command that had to send its request twice exits with 3.
        wait_until(|| {
            let outcome = shell.spawn(&format!("{JOIN} --job-id {job}")).wait();
            assert!(outcome.stderr.contains(&format!("`{job}` failed")), "{outcome:?}");
            outcome.code == Some(2)
        })
    };
    // The second time, no disk that witnessed the failures is left.
    for is_replacing_disks in [false, true] {
        for worker in cluster.workers().filter(|_| is_replacing_disks) {
            cluster.wipe(worker).unwrap();
            start(&cluster, [worker]);
            let (data, tables) = (cluster.data_dir(worker), ["parcels", "scans"]);
            wait_until(|| fs::read_dir(data.join("failed")).is_ok_and(|it| it.count() == 2));
            for table in tables.map(|it| version(&shell, it)) {
                wait_until(|| manifest_holders(&cluster, &table).len() == 2);
                wait_until(|| copies(&cluster, &table).values().all(|it| it.len() == 2));
            }
        }
        lose_coordinators(&cluster);
        shell.ok("recover");
        ["night.1", &generated].into_iter().for_each(assert_is_refused);
        assert_eq!(shell.json("job-id-for night")["job"], "night.2");
        assert_eq!(shell.tables(), ["parcels", "scans"]);
    }
}

#[test]
fn the_record_of_a_replacement_outlasts_every_worker_that_witnessed_it() {
    let (cluster, shell) = cluster(2);
    let monday = "load t scans --replace --job-id monday";
    shell.ok(monday);
    shell.ok("load t parcels --replace");
    let (before, table) = (exports(&shell, &["t"]), version(&shell, "t"));
    // The second time, the catalog knows the id only from the first recovery.
    for _ in 0..2 {
        for worker in cluster.workers() {
            let files = parquet_files(&job_folder(&cluster, worker, &table)).len();
            cluster.wipe(worker).unwrap();
            start(&cluster, [worker]);
            let spent = cluster.data_dir(worker).join("spent");
            wait_until(|| fs::read_dir(&spent).is_ok_and(|mut it| it.next().is_some()));
            wait_until(|| manifest_holders(&cluster, &table).len() == 2);
            wait_until(|| parquet_files(&job_folder(&cluster, worker, &table)).len() == files);
            wait_until_whole(&shell, "t");
        }
        lose_coordinators(&cluster);
        shell.ok("recover");
        assert_is_spent(&shell, monday, "monday");
        assert!(exports(&shell, &["t"]) == before);
    }
}

#[test]
fn backups_from_before_a_replacement_are_recovered() {
    let (cluster, shell) = cluster_with_tables(3);
    let backup = Backup::take(&cluster);
    let (old, kept) = (Node::Coordinator(2), [0, 1].map(Node::Coordinator));
    let new = format!("{}:7500", cluster.address(old).ip());
    let present = [cluster.address(kept[0]).to_string(), cluster.address(kept[1]).to_string(), new];
    let peers = present.join(",");
    let start_one = |at: usize, data: &str| {
        shell.spawn(&format!(
            "coordinator --listen {} --peers {peers} --data {data}{at}",
            present[at]
        ))
    };
    let replacement = start_one(2, "replacement");
    shell.ok(&format!("replace-coordinator {} {}", cluster.address(old), present[2]));
    cluster.kill(old);
    shell.ok("load later parcels");
    let tables = ["later", "parcels", "scans"];
    let before = exports(&shell, &tables);

    drop(replacement);
    backup.restore(&cluster, kept);
    start(&cluster, kept);
    let _blank = start_one(2, "blank");
    assert_eq!(states(&shell.json("recover")), tables.map(|name| (name, "recovered")));
    assert!(exports(&shell, &tables) == before);
}

#[test]
fn the_record_of_a_replacement_outlasts_workers_that_go_back_to_old_disks_in_turn() {
    let (cluster, shell) = cluster(3);
    let monday = "load t scans --replace --job-id monday";
    shell.ok(monday);
    shell.ok("load t parcels --replace");
    for worker in cluster.workers() {
        // A disk from before the replacement has a mark, and no record.
        let spent = cluster.data_dir(worker).join("spent");
        cluster.kill(worker);
        fs::remove_dir_all(&spent).ok();
        start(&cluster, [worker]);
        wait_until(|| fs::read_dir(&spent).is_ok_and(|mut it| it.next().is_some()));
    }
    lose_coordinators(&cluster);
    shell.ok("recover");
    assert_is_spent(&shell, monday, "monday");
}

/// Gives a worker the manifest of an empty table that has a version's name, and a later order.
fn plant_replacement(cluster: &Cluster, worker: Node, confirmed: &str) {
    let path = |version: &str| job_folder(cluster, worker, version).join("manifest.json");
    let bytes = fs::read(path(confirmed)).unwrap();
    let mut manifest = lazyjoin_manifest::Manifest::decode(&bytes, Default::default()).unwrap();
    manifest.order.sequence += 100;
    manifest.table.job.0 ^= 1;
    manifest.table.files.clear();
    manifest.request = None;
    let unconfirmed = manifest.table.job.to_string();
    fs::create_dir(job_folder(cluster, worker, &unconfirmed)).unwrap();
    fs::write(path(&unconfirmed), manifest.encode()).unwrap();
}

/// One worker has the record and the manifest of a replacement of `t` that was never confirmed, as
/// earlier releases could leave them. The log went on without it. Also returns the confirmed version.
fn with_unconfirmed_replacement() -> (Cluster, Shell, String) {
    let (cluster, shell) = cluster(2);
    shell.ok("load t parcels");
    let (confirmed, worker) = (version(&shell, "t"), Node::Worker(0));
    wait_until(|| manifest_holders(&cluster, &confirmed).len() == 2);
    cluster.kill(worker);
    plant_replacement(&cluster, worker, &confirmed);
    let records = cluster.data_dir(worker).join("dropped");
    fs::create_dir_all(&records).unwrap();
    fs::write(records.join(&confirmed), "").unwrap();
    start(&cluster, [worker]);
    wait_until(|| shell.json("status")["unknown_tables"] == 1);
    (cluster, shell, confirmed)
}

#[test]
fn a_replacement_that_was_never_confirmed_takes_no_table_from_a_working_cluster() {
    let (_cluster, shell, confirmed) = with_unconfirmed_replacement();
    shell.ok("recover --delete-leftovers");
    assert_eq!(version(&shell, "t"), confirmed);
    assert!(exports(&shell, &["t"]) == [contents(&shell.path("parcels"))]);
}

#[test]
fn a_replacement_that_was_never_confirmed_takes_no_table_once_the_catalog_is_lost() {
    let (cluster, shell, confirmed) = with_unconfirmed_replacement();
    lose_coordinators(&cluster);
    let report = shell.fails("recover --delete-leftovers", 3, &["disagree"]);
    assert_eq!(report["disputes"][0]["versions"][1]["version"], confirmed);
    shell.fails("tables", 1, &["`lazyjoin recover`"]);
    shell.fails("recover --choose aa", 2, &["no dispute"]);
    shell.ok(&format!("recover --delete-leftovers --choose {confirmed}"));
    for _ in 0..2 {
        assert_eq!((version(&shell, "t"), shell.tables().len()), (confirmed.clone(), 2));
        assert!(exports(&shell, &["t"]) == [contents(&shell.path("parcels"))]);
        shell.fails("recover", 2, &["healthy"]);
        lose_coordinators(&cluster);
        shell.ok("recover");
    }
}

/// The old version comes back beside its replacement, and is renamed while no manifest can be stored.
#[test]
#[cfg(target_os = "linux")]
fn the_name_that_a_recovery_took_on_full_disks_does_not_come_back() {
    check_renaming_on_full_disks("load t parcels --replace", false);
}

#[test]
#[cfg(target_os = "linux")]
fn the_name_that_a_recovery_took_from_an_attached_table_on_full_disks_does_not_come_back() {
    check_renaming_on_full_disks("attach t parcels --replace --min-copies 1", false);
}

#[test]
#[cfg(target_os = "linux")]
fn the_name_that_a_recovery_took_from_a_version_that_lacks_files_does_not_come_back() {
    check_renaming_on_full_disks("load t parcels --replace", true);
}

#[cfg(target_os = "linux")]
fn check_renaming_on_full_disks(making: &str, lacks_file: bool) {
    let (cluster, shell) = refusing_manifests(1);
    let refusal = shell.path("refuse");
    fs::remove_file(&refusal).unwrap();
    crate::samples::write_tables(&cluster.input_dir(0));
    shell.ok(making);
    let old = version(&shell, "t");
    wait_until(|| manifest_holders(&cluster, &old).len() == 2);
    cluster.nodes().for_each(|node| cluster.kill(node));
    cluster.workers().for_each(|worker| plant_replacement(&cluster, worker, &old));
    if lacks_file {
        let (_, both) = copies(&cluster, &old).pop_first().unwrap();
        both.iter().for_each(|copy| fs::remove_file(copy).unwrap());
    }
    cluster.wipe(Node::Coordinator(0)).unwrap();
    fs::write(&refusal, "").unwrap();
    start(&cluster, cluster.nodes());
    let code = i32::from(lacks_file);
    shell.spawn(&format!("recover --choose {}", disputed(&shell, "t")[0])).exits(code);
    let renamed = format!("t.{old}");
    assert_eq!(shell.tables(), ["t", &renamed]);

    // The disks never have room for a manifest with the new name.
    shell.ok("drop t");
    lose_coordinators(&cluster);
    shell.spawn("recover").exits(code);
    assert_eq!(shell.tables(), [renamed]);
}

#[test]
fn a_table_of_the_backup_that_has_no_manifest_and_no_file_is_reported_lost() {
    let (cluster, shell) = cluster(2);
    shell.ok("load t parcels");
    let (lost, backup) = (version(&shell, "t"), Backup::take(&cluster));
    shell.ok("load later parcels");
    cluster.nodes().for_each(|node| cluster.kill(node));
    for worker in cluster.workers() {
        fs::remove_dir_all(job_folder(&cluster, worker, &lost)).unwrap();
    }
    backup.restore(&cluster, cluster.coordinators());
    start(&cluster, cluster.workers().chain(cluster.coordinators()));
    wait_until(|| cluster.log(Node::Coordinator(0)).contains("`lazyjoin recover`"));
    assert_eq!(shell.spawn("recover").wait().code, Some(1), "no loss was reported");
}
