//! A listener under floods of idle and malformed connections. It runs as a child process, so that
//! its descriptors and memory can be limited and measured.
#![cfg(target_os = "linux")]

use std::collections::VecDeque;
use std::fs;
use std::process::Stdio;

use lazyjoin_model::Address;
use lazyjoin_wire::{
    Connection, Listener, Purpose, Role, Security, keygen, raise_descriptor_limit,
};
use rand::{Rng, RngCore};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};
use tokio::task::JoinSet;

const KEYS_VARIABLE: &str = "FLOOD_KEYS";
const DESCRIPTORS_VARIABLE: &str = "FLOOD_DESCRIPTORS";
const OPEN_FILES_VARIABLE: &str = "FLOOD_OPEN_FILES";

/// The tests take turns, because they share this process's descriptors.
static TURN: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

/// Echoes each frame, together with the connection's number among those that were accepted.
#[tokio::test]
#[ignore = "the other tests run it as their child"]
async fn child_node() {
    let Ok(keys) = std::env::var(KEYS_VARIABLE) else { return };
    let number = |name| std::env::var(name).unwrap().parse::<u64>().unwrap();
    rlimit::Resource::NOFILE
        .set(number(DESCRIPTORS_VARIABLE), number(DESCRIPTORS_VARIABLE))
        .unwrap();
    let _open_files: Vec<_> =
        (0..number(OPEN_FILES_VARIABLE)).map(|_| fs::File::open(&keys).unwrap()).collect();
    let security = Security::load(keys, Role::Node).unwrap();
    let mut listener = Listener::bind(&Address("127.0.0.1:0".into()), security).await.unwrap();
    eprintln!("{}", listener.local_address());
    for admitted in 1u64.. {
        let mut connection = listener.accept().await;
        tokio::spawn(async move {
            while let Ok(frame) = connection.recv::<bytes::Bytes>().await {
                connection.send(&(frame, admitted)).await.ok();
            }
        });
    }
}

struct Node {
    child: Child,
    address: Address,
    security: Security,
    _keys: TempDir,
}

impl Node {
    async fn start(descriptors: u64, open_files: u64) -> Self {
        assert!(raise_descriptor_limit() >= 8192, "these tests need 8,192 descriptors");
        let keys = TempDir::new().unwrap();
        keygen(&keys).unwrap();
        let mut child = Command::new(std::env::current_exe().unwrap())
            .args(["child_node", "--ignored", "--nocapture"])
            .env(KEYS_VARIABLE, keys.path())
            .env(DESCRIPTORS_VARIABLE, descriptors.to_string())
            .env(OPEN_FILES_VARIABLE, open_files.to_string())
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let line = BufReader::new(child.stderr.take().unwrap()).lines().next_line().await;
        let security = Security::load(&keys, Role::Node).unwrap();
        Self { child, address: Address(line.unwrap().unwrap()), security, _keys: keys }
    }

    async fn connect(&self) -> Connection {
        self.security.connect(&self.address, Purpose::Data).await.unwrap()
    }

    fn memory_kib(&self, field: &str) -> usize {
        let status =
            fs::read_to_string(format!("/proc/{}/status", self.child.id().unwrap())).unwrap();
        let line = status.lines().find(|line| line.starts_with(field)).unwrap();
        line.split_whitespace().nth(1).unwrap().parse().unwrap()
    }

    fn descriptors(&self) -> usize {
        fs::read_dir(format!("/proc/{}/fd", self.child.id().unwrap())).unwrap().count()
    }

    /// Opens idle connections and never closes one that the node has not closed first. Every so
    /// often an honest peer, from the same address, must get in.
    async fn flood(&self, connections: usize, held_max: usize) -> usize {
        let (mut held, mut descriptors_max) = (VecDeque::new(), 0);
        for count in 1..=connections {
            held.push_back(TcpStream::connect(&self.address.0).await.unwrap());
            if held.len() > held_max {
                let mut oldest = held.pop_front().unwrap();
                assert_eq!(oldest.read(&mut [0]).await.unwrap_or(0), 0);
            }
            if count % 500 == 0 {
                descriptors_max = descriptors_max.max(self.descriptors());
                echo(&mut self.connect().await, 10).await;
            }
        }
        descriptors_max
    }

    /// Dials through a relay, and holds the handshake halfway until the relay is run.
    async fn stalled_dial(&self) -> impl Future<Output = Connection> + use<> {
        let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, security) =
            (Address(relay.local_addr().unwrap().to_string()), self.security.clone());
        let limit = std::time::Duration::from_secs(600);
        let dial =
            tokio::spawn(
                async move { security.connect_within(&address, Purpose::Data, limit).await },
            );
        let (mut near, _) = relay.accept().await.unwrap();
        let mut far = TcpStream::connect(&self.address.0).await.unwrap();
        far.write_u128(near.read_u128().await.unwrap()).await.unwrap();
        far.readable().await.unwrap();
        async move {
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
            dial.await.unwrap().unwrap()
        }
    }
}

/// Returns the place of this connection among those that got in.
async fn echo(connection: &mut Connection, bytes: usize) -> u64 {
    let frame = bytes::Bytes::from(vec![7; bytes]);
    connection.send(&frame).await.unwrap();
    let (echoed, admitted): (bytes::Bytes, u64) = connection.recv().await.unwrap();
    assert!(echoed == frame);
    admitted
}

#[tokio::test]
async fn an_idle_flood_is_bounded_and_honest_peers_still_get_in() {
    let _turn = TURN.lock().await;
    let node = Node::start(4096, 0).await;
    let before_kib = node.memory_kib("VmHWM");
    let descriptors = node.flood(30_000, 3000).await;
    let grown_kib = node.memory_kib("VmHWM") - before_kib;
    println!("30,000 idle connections: {descriptors} descriptors, {grown_kib} KiB");
    assert!(descriptors < 1100 && grown_kib < 8 * 1024);
}

#[tokio::test]
async fn a_flood_does_not_push_out_a_thousand_slow_handshakes() {
    let _turn = TURN.lock().await;
    let node = Node::start(4096, 0).await;
    let mut stalled = Vec::new();
    for _ in 0..1000 {
        stalled.push(node.stalled_dial().await);
    }
    node.flood(2000, 1030).await;
    let finishing = stalled.into_iter().map(async |dial| echo(&mut dial.await, 10).await);
    assert_eq!(JoinSet::from_iter(finishing).join_all().await.len(), 1000);
}

#[tokio::test]
async fn a_node_that_is_out_of_descriptors_evicts_unauthenticated_connections() {
    let _turn = TURN.lock().await;
    let node = Node::start(256, 220).await;
    assert!(node.flood(3000, 500).await >= 250, "it never ran short");
}

#[tokio::test]
async fn random_bytes_are_refused_even_after_a_valid_preamble() {
    let _turn = TURN.lock().await;
    let node = Node::start(4096, 0).await;
    let spy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let spy_address = Address(spy.local_addr().unwrap().to_string());
    let overhear = async {
        let mut opening = Vec::with_capacity(4096);
        spy.accept().await.unwrap().0.read_buf(&mut opening).await.unwrap();
        opening
    };
    let (opening, _) = tokio::join!(overhear, node.security.connect(&spy_address, Purpose::Data));
    for _ in 0..3000 {
        let mut noise = vec![0; rand::rng().random_range(0..2000)];
        rand::rng().fill_bytes(&mut noise);
        let known = rand::rng().random_range(0..=opening.len());
        let mut stream = TcpStream::connect(&node.address.0).await.unwrap();
        stream.write_all(&[&opening[..known], &noise].concat()).await.ok();
        stream.shutdown().await.ok();
        stream.read_to_end(&mut Vec::new()).await.ok();
    }
    assert_eq!(echo(&mut node.connect().await, 10).await, 1);
}

#[tokio::test]
async fn an_idle_connection_holds_little_memory_after_large_frames() {
    const CONNECTIONS: usize = 800;
    let _turn = TURN.lock().await;
    let node = Node::start(4096, 0).await;
    echo(&mut node.connect().await, 200_000).await;
    let (before_kib, mut idle) = (node.memory_kib("RssAnon"), Vec::new());
    for _ in 0..CONNECTIONS {
        let mut connection = node.connect().await;
        echo(&mut connection, 200_000).await;
        idle.push(connection);
    }
    let each_bytes = (node.memory_kib("RssAnon") - before_kib) * 1024 / CONNECTIONS;
    println!("an idle connection: {each_bytes} bytes");
    assert!(each_bytes < 16 * 1024);
}
