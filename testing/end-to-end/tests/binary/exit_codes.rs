//! After exit code 1 or 2, a command has published nothing and never will.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use lazyjoin_testbed::ClusterSpec;

use crate::harness::{JOIN, cluster, cluster_from, spec};

/// More than a handshake, and less than the request that the test sends.
const PASSED_BYTES: u64 = 16_000;

/// The end of a request, which the network has held up after its client gave up on the connection.
struct HeldRequest {
    server: TcpStream,
    rest: Vec<u8>,
}

impl HeldRequest {
    fn deliver(mut self) {
        // The coordinator closes the connection once it has answered, or if it has waited too long.
        self.server.write_all(&self.rest).and_then(|()| self.server.shutdown(Shutdown::Write)).ok();
        io::copy(&mut self.server, &mut io::sink()).ok();
    }
}

/// Makes a request longer than [`PASSED_BYTES`], and keeps every row.
fn long_filter() -> String {
    format!("--left-where `id::TEXT IS DISTINCT FROM '{}'`", "x".repeat(2 * PASSED_BYTES as usize))
}

/// Relays connections to `server`, and holds up the first request that is sent on any. Later
/// requests wait while `gate` is locked.
fn relay_to(server: SocketAddr, gate: Arc<Mutex<()>>) -> (SocketAddr, mpsc::Receiver<HeldRequest>) {
    let (listener, (sender, held)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let (address, sender) = (listener.local_addr().unwrap(), Arc::new(Mutex::new(Some(sender))));
    let relay = move |client: TcpStream| -> io::Result<()> {
        let server = TcpStream::connect(server)?;
        let (mut from, mut to) = (server.try_clone()?, client.try_clone()?);
        thread::spawn(move || io::copy(&mut from, &mut to));
        if io::copy(&mut (&client).take(PASSED_BYTES), &mut &server)? < PASSED_BYTES {
            return server.shutdown(Shutdown::Both);
        }
        let Some(sender) = sender.lock().unwrap().take() else {
            drop(gate.lock());
            return io::copy(&mut &client, &mut &server).map(drop);
        };
        client.shutdown(Shutdown::Write).ok();
        let mut rest = Vec::new();
        (&client).read_to_end(&mut rest).ok();
        sender.send(HeldRequest { server, rest }).unwrap();
        Ok(())
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let relay = relay.clone();
            thread::spawn(move || relay(client));
        }
    });
    (address, held)
}

#[test]
fn a_join_that_was_refused_does_not_start_when_its_first_request_arrives() {
    let (cluster, shell) = cluster(2);
    shell.ok("load parcels parcels");
    let (relay, held) = relay_to(cluster.address(cluster.leader().unwrap()), Arc::default());
    let filter = long_filter();
    shell.fails(&format!("{JOIN} {filter} --job-id J --coordinators {relay}"), 2, &["`scans`"]);

    shell.ok("load scans scans");
    held.recv().unwrap().deliver();
    assert_eq!(shell.json("job J")["state"], "failed");
    assert_eq!(shell.tables(), ["parcels", "scans"]);
}

#[test]
fn a_join_that_misses_its_answer_learns_of_its_commit_whatever_has_happened_since() {
    // The held request must reach the leader, and a lone coordinator is never replaced.
    let (cluster, shell) = cluster_from(ClusterSpec { coordinators: 1, ..spec(2) });
    shell.load_samples();
    let gate = Arc::new(Mutex::new(()));
    let closed = gate.lock().unwrap();
    let (relay, held) = relay_to(cluster.address(cluster.leader().unwrap()), gate.clone());
    let join = format!("{JOIN} {} --job-id J", long_filter());
    let first = shell.spawn(&format!("{join} --coordinators {relay}"));
    held.recv().unwrap().deliver();
    // This attaches to the job, and so waits for its commit.
    shell.ok(&join);
    shell.ok("load out parcels --replace");
    drop(closed);
    first.exits(0);
    shell.fails(&join, 2, &["`out` was replaced"]);
}

/// The join's own refusal comes only after its analysis, unlike that of a missing table.
#[test]
fn a_refusal_that_needs_an_analysis_is_settled_too() {
    let (cluster, shell) = cluster(2);
    shell.load_samples();
    let (relay, _held) = relay_to(cluster.address(cluster.leader().unwrap()), Arc::default());
    let filter = format!("--left-where `absent <> '{}'`", "x".repeat(2 * PASSED_BYTES as usize));
    shell.fails(&format!("{JOIN} {filter} --job-id J --coordinators {relay}"), 2, &["absent"]);
    assert_eq!(shell.json("job J")["state"], "failed");
}

#[cfg(target_os = "linux")]
#[test]
fn a_folder_that_was_replaced_but_not_synced_is_no_failure() {
    let mut shell = crate::harness::Shell::new();
    shell.ok("join scans parcels --on id --into box/out");
    shell.env = shell.preload(include_str!("unsyncable.c"), "UNSYNCABLE");
    let replace = "join scans parcels --on id --into box/out --how left --replace";
    assert_eq!(shell.fails(replace, 3, &["box/out"])["error_kind"], "outcome_unknown");
    shell.check_folder("box/out", "left");
}

#[cfg(target_os = "linux")]
#[test]
fn a_repeat_reports_a_folder_as_committed_only_once_it_is_synced() {
    let mut shell = crate::harness::Shell::new();
    let join = "join scans parcels --on id --into box/out --job-id night";
    let unsyncable = shell.preload(include_str!("unsyncable.c"), "UNSYNCABLE");
    let sound = std::mem::replace(&mut shell.env, unsyncable);
    for _ in 0..2 {
        assert_eq!(shell.fails(join, 3, &["box/out"])["error_kind"], "outcome_unknown");
    }
    shell.env = sound;
    shell.ok(join);
    shell.check_folder("box/out", "inner");
}

#[cfg(target_os = "linux")]
#[test]
fn a_commit_that_shows_in_a_local_table_is_reported_only_once_it_is_synced() {
    for (format, log, commit) in [
        ("delta", "out/_delta_log", "box/00000000000000000000.json"),
        ("iceberg", "out/metadata", "box/v1.metadata.json"),
    ] {
        let mut shell = crate::harness::Shell::new();
        std::os::unix::fs::symlink(log, shell.path("box")).unwrap();
        std::os::unix::fs::symlink(commit, shell.path("trigger")).unwrap();
        let join =
            format!("join scans parcels --on id --into out --format {format} --job-id night");
        let unsyncable = shell.preload(include_str!("unsyncable.c"), "UNSYNCABLE");
        let sound = std::mem::replace(&mut shell.env, unsyncable);
        let succeeds = || {
            let mut join = shell.command(&format!("{join} --stall-timeout 3s"));
            join.output().unwrap().status.success()
        };
        // A machine that stalls can end a run before its commit.
        crate::harness::wait_until(|| {
            assert!(!succeeds(), "{format}");
            shell.path(commit).exists()
        });
        assert!(!succeeds(), "a repeat into {format}");
        shell.env = sound;
        let plain = shell.json("join scans parcels --on id --into plain");
        assert_eq!(shell.json(&join)["rows"], plain["rows"]);
    }
}

#[cfg(target_os = "linux")]
#[test]
fn files_are_not_committed_while_the_name_of_their_folder_cannot_be_synced() {
    let mut shell = crate::harness::Shell::new();
    std::os::unix::fs::symlink("out/data", shell.path("box")).unwrap();
    let join = "join scans parcels --on id --into out --format iceberg";
    let unsyncable = shell.preload(include_str!("unsyncable.c"), "UNSYNCABLE");
    let sound = std::mem::replace(&mut shell.env, unsyncable);
    let output = shell.command(&format!("{join} --stall-timeout 5s")).output().unwrap();
    assert!(!output.status.success() && !shell.path("out/metadata/v1.metadata.json").exists());
    shell.env = sound;
    shell.ok(join);
}
