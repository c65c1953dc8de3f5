//! Two workers never share an address, and a worker that restarts always gets its own back.

use std::fs;

use lazyjoin_testbed::Node;

use crate::attach_inputs::{assert_attaches_all_rows, place_scans};
use crate::harness::{cluster, entries};

#[test]
fn a_second_worker_with_the_same_address_is_refused_and_an_attach_notices() {
    let (cluster, shell) = cluster(2);
    place_scans(&cluster, &shell, "scans", [&[0], &[1], &[]]);
    fs::create_dir_all(shell.path("input/scans")).unwrap();
    for file in entries(&shell.path("scans")).iter().skip(2).step_by(3) {
        fs::copy(file, shell.path("input/scans").join(file.file_name().unwrap())).unwrap();
    }
    let taken = cluster.address(Node::Worker(0)).to_string();

    let worker = "--listen 127.0.0.1:0 --data data --input input";
    shell.fails(
        &format!("worker {worker} --advertise {taken}"),
        2,
        &[&taken, "its own --advertise"],
    );
    assert!(cluster.is_running(Node::Worker(0)));
    shell.fails("attach scans scans", 1, &[&taken, "was refused", "/input"]);

    let _corrected = shell.start_worker(worker);
    assert_attaches_all_rows(&shell, "scans scans --min-copies 1");
}

#[test]
fn a_paused_worker_is_replaced_and_stops_when_it_wakes() {
    let (cluster, shell) = cluster(2);
    place_scans(&cluster, &shell, "scans", [&[0], &[1], &[0]]);
    let (old, input) = (Node::Worker(0), cluster.input_dir(0));
    cluster.pause(old);
    let _new = shell.start_worker(&format!(
        "--listen 127.0.0.1:0 --advertise {} --data data --input {}",
        cluster.address(old),
        input.display()
    ));

    assert_attaches_all_rows(&shell, "before scans --min-copies 1");

    cluster.resume(old);
    assert_eq!(cluster.wait_for_exit(old), Some(2));
    assert!(cluster.log(old).contains("its own --advertise"));
    assert_attaches_all_rows(&shell, "after scans --min-copies 1");
}
