//! What happens when a node meets another release, over the network or in its `--data`.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use lazyjoin_testbed::Node;
use lazyjoin_wire::PROTOCOL_VERSION;
use serde_json::{Value, json};

use crate::harness::{Shell, cluster, entries, wait_until};

const OTHER_VERSION: u8 = 1;

/// Greets every caller as a node that speaks `version` would, until the tests end.
fn node_of_version(version: u16) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for mut caller in listener.incoming().flatten() {
            caller
                .write_all(&[&b"LZYJ"[..], &version.to_be_bytes(), &[OTHER_VERSION]].concat())
                .ok();
            caller.read_to_end(&mut Vec::new()).ok();
        }
    });
    address
}

#[test]
fn a_client_of_another_version_names_both_versions_and_gives_up() {
    let (shell, older) = (Shell::empty(), PROTOCOL_VERSION - 1);
    let [peer, other] = [older; 2].map(node_of_version);
    let (theirs, ours) =
        (format!("protocol version {older}"), format!("speaks {PROTOCOL_VERSION}"));
    shell.ok("keygen keys");
    for line in ["status", "worker --listen 127.0.0.1:0 --data worker"] {
        let line = format!("{line} --keys keys --coordinators {peer}");
        shell.fails(&line, 2, &[&peer, &theirs, &ours, "same release"]);
    }
    let line =
        format!("coordinator --listen 127.0.0.1:0 --data c --keys keys --peers {peer},{other}");
    shell.spawn(&line).until(|coordinator| coordinator.stderr().contains(&theirs));
}

#[test]
fn a_node_tells_a_caller_of_another_version_its_own() {
    let (cluster, _shell) = cluster(2);
    for node in [Node::Coordinator(0), Node::Worker(0)] {
        let mut stream = TcpStream::connect(cluster.address(node)).unwrap();
        let newer = PROTOCOL_VERSION + 1;
        stream.write_all(&[&b"LZYJ"[..], &newer.to_be_bytes(), &[0; 10]].concat()).unwrap();
        let mut answer = [0; 7];
        stream.read_exact(&mut answer).unwrap();
        assert_eq!(answer[4..], [&PROTOCOL_VERSION.to_be_bytes()[..], &[OTHER_VERSION]].concat());
    }
}

#[test]
fn a_folder_of_another_format_is_refused_and_left_alone() {
    let (cluster, shell) = cluster(2);
    for (node, kind) in [(Node::Coordinator(0), "coordinator"), (Node::Worker(0), "worker")] {
        cluster.kill(node);
        let data = cluster.data_dir(node);
        let mut files = entries(&data).into_iter();
        let stamp = files.find(|path| path.to_string_lossy().contains("-format-")).unwrap();
        fs::rename(stamp, data.join(format!("{kind}-format-999"))).unwrap();
        let (before, address) = (entries(&data), cluster.address(node));
        let line = format!("{kind} --listen {address} --data {}", data.display());
        shell.fails(&line, 2, &["format 999", "the release that wrote it"]);
        assert_eq!(entries(&data), before);
    }
}

#[test]
fn the_version_and_the_status_name_each_build() {
    let (cluster, shell) = cluster(2);
    // Only the binary's own package knows the commit, and its test compares that.
    let (version, printed) = (env!("CARGO_PKG_VERSION"), shell.ok("--version").stdout);
    let commit = printed.split(['(', ')']).nth(1).unwrap();
    let build = format!("{version} ({commit})");
    assert_eq!(printed, format!("lazyjoin {build}\n"));
    let expected = json!({ "version": version, "commit": commit });
    let is_named =
        |nodes: &Value| nodes.as_array().unwrap().iter().all(|it| it["build"] == expected);
    wait_until(|| {
        let status = shell.json("status");
        is_named(&status["coordinators"]) && is_named(&status["workers"])
    });
    wait_until(|| shell.ok("status").stdout.matches(&build).count() == cluster.nodes().count());
}
