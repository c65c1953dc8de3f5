//! A node never deletes or overwrites a file in its `--data` that it did not create, and
//! shares its own files with no other.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use lazyjoin_testbed::{Cluster, Node};

use crate::harness::{JOIN, Shell, cluster, contents, copy_folder, entries, spec, wait_until};

const TEXT: &str = "somebody's own";

fn write_foreign_files(folder: &Path, names: &[&str]) {
    for path in names.iter().map(|name| folder.join(name)) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, TEXT).unwrap();
    }
}

fn is_intact(path: &Path) -> bool {
    fs::read(path).is_ok_and(|bytes| bytes == TEXT.as_bytes())
}

#[test]
fn a_worker_clears_only_its_own_scratch() {
    let cluster = Cluster::prepare(spec(2)).unwrap();
    let (shell, worker) = (Shell::new().on(&cluster), Node::Worker(0));
    let data = cluster.data_dir(worker);
    let foreign = [
        "scratch/thesis.tex",
        "scratch/runs-2026",
        "scratch/photo-0123456789abcdef",
        "scratch/draft-0123456789abcdef/notes",
        "store/notes.txt",
        "store/abc/notes.txt",
        "workers",
        "input-history",
    ];
    // The first is named as release 0.1 named its scratch.
    let own = ["scratch/runs-0123456789abcdef", "scratch/runs-0123456789abcdef.lazyjoin"];
    write_foreign_files(&data, &[&foreign[..], &own, &["mark", "coordinators"]].concat());

    let cluster = cluster.launch().unwrap();
    assert!(own.iter().all(|name| !data.join(name).exists()));
    shell.load_samples();
    shell.ok(JOIN);
    shell.ok("drop out");
    cluster.terminate(worker);
    assert_eq!(cluster.wait_for_exit(worker), Some(0));
    for name in foreign {
        assert!(is_intact(&data.join(name)), "{name} is gone");
    }
    assert_eq!(entries(&data).iter().filter(|path| is_intact(path)).count(), 4);
}

#[test]
fn a_local_cluster_overwrites_no_file_that_has_one_of_its_names() {
    let shell = Shell::empty();
    write_foreign_files(&shell.path("home"), &["lock", "addresses"]);
    let error = shell.spawn("local --workers 2 --data home").exits(1).stderr;
    assert!(is_intact(&shell.path("home/lock")) && is_intact(&shell.path("home/addresses")));
    assert!(error.contains("`addresses`"), "{error}");
}

#[test]
fn a_worker_does_not_start_on_the_store_of_another() {
    let (cluster, shell) = cluster(2);
    shell.ok("load scans scans");
    let data = cluster.data_dir(Node::Worker(0));
    // The second stands for NFS, where only the lock of a file is seen by other machines.
    for name in ["store", "worker-format-1"] {
        let other = shell.path(&format!("other-{name}"));
        fs::create_dir(&other).unwrap();
        symlink(data.join(name), other.join(name)).unwrap();
        let line = format!("worker --listen 127.0.0.1:0 --data {}", other.display());
        let mut worker = shell.spawn(&line);
        worker.until(|it| {
            assert!(!it.stderr().contains("following a leader"), "it shares `{name}`");
            it.stderr().contains("another process is using")
        });
        worker.exits(1);
    }
}

#[test]
fn running_workers_that_come_to_share_a_store_delete_nothing_from_it() {
    let (cluster, shell) = cluster(2);
    shell.ok("load scans scans");
    let store = cluster.data_dir(Node::Worker(0)).join("store");
    let mut third = shell.start_worker("--listen 127.0.0.1:0 --data third --machine third");
    // It would list the files as a third copy, and be told to delete that.
    let link = || {
        fs::rename(shell.path("third/store"), shell.path("third/moved")).ok();
        symlink(&store, shell.path("third/store")).is_ok()
    };
    wait_until(link);
    shell.ok("scrub");
    third.until(|it| {
        assert!(contents(&store) == contents(&shell.path("scans")), "a copy was deleted");
        it.stderr().contains("another process is using")
    });
    third.exits(1);
}

#[test]
#[cfg(target_os = "linux")]
fn workers_that_share_a_store_without_locks_are_found_out() {
    let shell = Shell::new();
    let env = shell.preload("int flock(int file, int how) { return 0; }", "NO_LOCKS");
    let cluster =
        Cluster::start(lazyjoin_testbed::ClusterSpec { env: env.clone(), ..spec(2) }).unwrap();
    let mut shell = shell.on(&cluster);
    shell.ok("load scans scans");
    let store = cluster.data_dir(Node::Worker(0)).join("store");
    fs::create_dir(shell.path("third")).unwrap();
    symlink(&store, shell.path("third/store")).unwrap();
    shell.env.extend(env);
    let third = shell.spawn("worker --listen 127.0.0.1:0 --data third --machine third");
    wait_until(|| {
        assert!(contents(&store) == contents(&shell.path("scans")), "a copy was deleted");
        (third.stderr() + &cluster.log(Node::Worker(0))).contains("another process is using")
    });
}

#[test]
fn a_workers_store_is_no_part_of_a_table_in_the_folder_around_it() {
    let (_cluster, shell) = cluster(1);
    copy_folder(&shell.path("scans"), &shell.path("disk/scans"));
    let flags = "--listen 127.0.0.1:0 --machine second --data disk/lazyjoin --input disk";
    let _second = shell.start_worker(flags);
    shell.ok("load stored scans");
    shell.fails("load inner disk/lazyjoin/store", 2, &["lazyjoin/store"]);
    for (table, line) in
        [("attached", "attach attached . --min-copies 1"), ("loaded", "load loaded disk")]
    {
        shell.ok(line);
        shell.ok(&format!("export {table} {table}"));
        assert!(contents(&shell.path(table)) == contents(&shell.path("scans")), "{line}");
    }
}

#[test]
fn a_store_that_is_a_link_into_the_input_is_no_part_of_a_table_there() {
    let (_cluster, shell) = cluster(1);
    copy_folder(&shell.path("scans"), &shell.path("disk/scans"));
    ["disk/kept", "second"].iter().for_each(|it| fs::create_dir(shell.path(it)).unwrap());
    symlink(shell.path("disk/kept"), shell.path("second/store")).unwrap();
    let _second =
        shell.start_worker("--listen 127.0.0.1:0 --machine second --data second --input disk");
    wait_until(|| shell.json("status")["workers"].to_string().matches("\"up\"").count() == 2);
    shell.ok("load stored scans");
    assert!(!contents(&shell.path("disk/kept")).is_empty());
    shell.ok("attach attached . --min-copies 1");
    shell.ok("export attached attached");
    assert!(contents(&shell.path("attached")) == contents(&shell.path("scans")));
}
