//! Faults that need a process of its own: SIGKILL in the middle of a write, and a disk that fails.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use lazyjoin_model::Address;
use lazyjoin_quorum::{Config, Quorum};
use lazyjoin_wire::{Listener, Security};
use rlimit::{INFINITY, Resource};

use crate::bench::{Bench, Write, listen};

const SEAT: usize = 2;
const PEERS_VARIABLE: &str = "QUORUM_PEERS";
const DATA_VARIABLE: &str = "QUORUM_DATA";

/// Prints each standing that it has.
#[tokio::test]
#[ignore = "the other tests run it as their child"]
async fn child_coordinator() {
    let (Ok(peers), Ok(data)) = (std::env::var(PEERS_VARIABLE), std::env::var(DATA_VARIABLE))
    else {
        return;
    };
    let peers: Vec<_> = peers.split(',').map(|peer| Address(peer.into())).collect();
    let listener = Listener::bind(&peers[SEAT], Security::insecure()).await.unwrap();
    let config = Config { address: peers[SEAT].clone(), peers, data: data.into() };
    let quorum = Quorum::start(config, Security::insecure()).await.unwrap();
    let mut standing = quorum.standing();
    tokio::spawn(listen(listener, quorum, tokio::sync::watch::channel(false).1));
    while standing.changed().await.is_ok() {
        eprintln!("{:?}", *standing.borrow_and_update());
    }
}

struct Coordinator {
    child: Child,
    standing: Arc<Mutex<String>>,
}

impl Coordinator {
    fn start(bench: &Bench) -> Self {
        let peers: Vec<_> = bench.addresses.iter().map(Address::to_string).collect();
        let mut child = Command::new("sh")
            .args(["-c", r#"trap '' XFSZ; exec "$0" child_coordinator --ignored --nocapture"#])
            .arg(std::env::current_exe().unwrap())
            .env(PEERS_VARIABLE, peers.join(","))
            .env(DATA_VARIABLE, bench.config(SEAT).data)
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stderr.take().unwrap()).lines();
        let standing = Arc::new(Mutex::new(String::new()));
        let latest = standing.clone();
        std::thread::spawn(move || {
            lines.map_while(Result::ok).for_each(|it| *latest.lock().unwrap() = it)
        });
        Self { child, standing }
    }

    fn is(&self, standing: &str) -> Option<()> {
        self.standing.lock().unwrap().starts_with(standing).then_some(())
    }

    /// With a limit of zero, every write to a file fails.
    fn limit_file_size(&self, bytes: u64) {
        rlimit::prlimit(self.child.id() as i32, Resource::FSIZE, Some((bytes, INFINITY)), None)
            .unwrap();
    }
}

impl Drop for Coordinator {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

/// Two coordinators in this process, one of which leads, and a seat for the child.
fn two_of_three() -> Bench {
    let mut bench = Bench::new(3);
    bench.security = Security::insecure();
    bench.form(0);
    bench.kill(SEAT);
    bench.recovers();
    bench
}

fn assert_nothing_was_set_aside(bench: &Bench) {
    assert_eq!(bench.config(SEAT).data.read_dir().unwrap().count(), 1);
}

#[test]
fn sigkill_amid_writes_never_damages_the_store() {
    let mut bench = two_of_three();
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                bench.write(Write::Page(0, Bytes::from(vec![1; 300_000])));
            }
        });
        let kills = scope.spawn(|| {
            for _ in 0..8 {
                let child = Coordinator::start(&bench);
                bench.until("the child follows", || child.is("Following"));
            }
        });
        let killed = kills.join();
        is_over.store(true, Ordering::Relaxed);
        killed.unwrap();
    });
    bench.start(SEAT);
    bench.recovers();
    assert_nothing_was_set_aside(&bench);
}

#[test]
fn a_coordinator_whose_disk_fails_steps_out_and_returns_when_it_heals() {
    let mut bench = two_of_three();
    let child = Coordinator::start(&bench);
    bench.until("the child follows", || child.is("Following"));
    child.limit_file_size(0);
    bench.commit();
    bench.until("the child steps out", || child.is("CatchingUp"));
    let span = std::time::Duration::from_secs(3);
    bench.throughout(span, "it stays out", || child.is("CatchingUp").is_some());
    bench.commit();

    child.limit_file_size(INFINITY);
    bench.until("the child follows again", || child.is("Following"));
    bench.kill(1 - bench.leader().0);
    bench.commit();
    assert_nothing_was_set_aside(&bench);
}
