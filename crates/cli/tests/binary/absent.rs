//! An attach never leaves a file out unawares because its worker is down.

use std::fs;

use lazyjoin_testbed::Node;

use crate::harness::{JOIN, cluster, entries};

#[test]
fn an_attach_does_without_a_dead_worker_only_if_its_files_have_other_copies() {
    let (cluster, shell) = cluster(3);
    for (folder, copies) in [("scans", 2), ("single", 1)] {
        for (number, file) in entries(&shell.path("scans")).iter().enumerate() {
            for worker in (number..number + copies).map(|it| it % 3) {
                let folder = cluster.input_dir(worker).join(folder);
                fs::create_dir_all(&folder).unwrap();
                fs::copy(file, folder.join(file.file_name().unwrap())).unwrap();
            }
        }
    }
    cluster.kill(Node::Worker(0));
    let dead = cluster.address(Node::Worker(0)).to_string();

    let whole = shell.ok("attach scans scans --json");
    assert_eq!(whole.json().unwrap()["rows"], 12_000);
    assert!(whole.stderr.contains("none seems to be missing"));
    shell.ok("load parcels parcels");
    shell.ok(JOIN);
    shell.check_table("out", "inner");

    shell.fails("attach single single --patience 3s", 1, &[&dead, "--allow-absent-workers"]);
    let partial = shell.ok("attach partial single --allow-absent-workers --json");
    assert_eq!(partial.json().unwrap()["rows"], 8000);
    assert!(partial.stderr.contains(&dead) && partial.stderr.contains("left out"));

    let mut waiting = shell.spawn("attach single single --job-id waiting --json");
    waiting.until(|_| shell.command("job waiting").output().unwrap().status.success());
    cluster.start_node(Node::Worker(0)).unwrap();
    assert_eq!(waiting.exits(0).json().unwrap()["rows"], 12_000);
}
