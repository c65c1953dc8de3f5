//! Faults that need a process of its own: SIGKILL in the middle of a write, and a disk that fails.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use lazyjoin_model::Address;
use lazyjoin_quorum::{Config, Quorum};
use lazyjoin_wire::{Listener, Security};
use rlimit::{INFINITY, Resource};

use crate::cluster::{Cluster, Write, listen, noise};

const MEMBER: usize = 2;
const PEERS_VARIABLE: &str = "QUORUM_PEERS";
const DATA_VARIABLE: &str = "QUORUM_DATA";

/// A coordinator that prints each change of its state, for the parent test to read.
#[tokio::test]
#[ignore = "the other tests run it as their child"]
async fn child_coordinator() {
    let (Ok(peers), Ok(data)) = (std::env::var(PEERS_VARIABLE), std::env::var(DATA_VARIABLE))
    else {
        return;
    };
    let peers: Vec<_> = peers.split(',').map(|peer| Address(peer.into())).collect();
    let listener = Listener::bind(&peers[MEMBER], Security::insecure()).await.unwrap();
    let config = Config {
        build: Default::default(),
        address: peers[MEMBER].clone(),
        peers,
        data: data.into(),
        may_have_standby: false,
    };
    let quorum = Quorum::start(config, Security::insecure()).await.unwrap();
    let mut member_state = quorum.member_state();
    tokio::spawn(listen(listener, quorum, tokio::sync::watch::channel(false).1));
    while member_state.changed().await.is_ok() {
        eprintln!("{:?}", *member_state.borrow_and_update());
    }
}

struct Coordinator {
    child: Child,
    member_state: Arc<Mutex<String>>,
}

impl Coordinator {
    fn start(cluster: &Cluster) -> Self {
        let peers: Vec<_> = cluster.addresses.iter().map(Address::to_string).collect();
        let mut child = Command::new("sh")
            .args(["-c", r#"trap '' XFSZ; exec "$0" child_coordinator --ignored --nocapture"#])
            .arg(std::env::current_exe().unwrap())
            .env(PEERS_VARIABLE, peers.join(","))
            .env(DATA_VARIABLE, cluster.config(MEMBER).data)
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stderr.take().unwrap()).lines();
        let member_state = Arc::new(Mutex::new(String::new()));
        let latest = member_state.clone();
        std::thread::spawn(move || {
            lines.map_while(Result::ok).for_each(|it| *latest.lock().unwrap() = it)
        });
        Self { child, member_state }
    }

    fn is(&self, member_state: &str) -> Option<()> {
        self.member_state.lock().unwrap().starts_with(member_state).then_some(())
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

/// A quorum of three, of which two run in this process. The child is to be the third.
fn two_of_three() -> Cluster {
    let mut cluster = Cluster::new(3);
    cluster.security = Security::insecure();
    cluster.form(0);
    cluster.kill(MEMBER);
    cluster.recovers();
    cluster
}

fn assert_nothing_was_set_aside(cluster: &Cluster) {
    assert_eq!(cluster.config(MEMBER).data.read_dir().unwrap().count(), 1);
}

#[test]
fn sigkill_amid_writes_never_damages_the_store() {
    let mut cluster = two_of_three();
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                cluster.write(Write::Blob(0, noise(1, 300_000)));
            }
        });
        let kills = scope.spawn(|| {
            for _ in 0..8 {
                let child = Coordinator::start(&cluster);
                cluster.until("the child follows", || child.is("Following"));
            }
        });
        let killed = kills.join();
        is_over.store(true, Ordering::Relaxed);
        killed.unwrap();
    });
    cluster.start(MEMBER);
    cluster.recovers();
    assert_nothing_was_set_aside(&cluster);
}

#[test]
fn a_coordinator_whose_disk_fails_steps_out_and_returns_when_it_heals() {
    let mut cluster = two_of_three();
    let child = Coordinator::start(&cluster);
    cluster.until("the child follows", || child.is("Following"));
    child.limit_file_size(0);
    cluster.commit();
    cluster.until("the child steps out", || child.is("CatchingUp"));
    let span = std::time::Duration::from_secs(3);
    cluster.throughout(span, "it stays out", || child.is("CatchingUp").is_some());
    cluster.commit();

    child.limit_file_size(INFINITY);
    cluster.until("the child follows again", || child.is("Following"));
    cluster.kill(1 - cluster.leader().0);
    cluster.commit();
    assert_nothing_was_set_aside(&cluster);
}
