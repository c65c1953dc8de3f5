//! What one node pays to pull from 1,000 peers, and to be pulled from by each of them.
//!
//! `unshare -rn peers KEYS SCHEME MTU SEGMENTS`. The peers share a second process, in a namespace of
//! its own. With SEGMENTS at 1 nothing is offloaded, so the device counts every header.

use std::collections::VecDeque;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lazyjoin_model::Address;
use lazyjoin_wire::{Connection, Listener, Purpose, Quic, Role, Scheme, Security, WireError};
use tokio::runtime::Builder;
use tokio::task::JoinSet;

const PEERS: usize = 1000;
const PULLS_IN_FLIGHT: usize = 8;
const REQUEST_BYTES: usize = 100;
static PIECE: [u8; 64 * 1024] = [7; _];

struct Host {
    security: Security,
    quic: Option<Arc<Quic>>,
}

/// One side's pulls: who dials whom in each, and the connections that are idle.
struct Pulls {
    routes: Vec<(Arc<Host>, Address)>,
    idle: Mutex<VecDeque<(usize, Connection)>>,
    scheme: Scheme,
    /// Whether a connection is read once more before it rests, at which rustls shrinks its buffer.
    settles: bool,
}

async fn start(address: &str, keys: &str, scheme: Scheme) -> Arc<Host> {
    let security = Security::load(keys, Role::Node).unwrap().resuming(scheme.resumes);
    let mut listener = Listener::bind(&Address(address.into()), security.clone()).await.unwrap();
    let quic = scheme.is_quic.then(|| listener.open_quic(&security, scheme).unwrap());
    tokio::spawn(async move {
        loop {
            tokio::spawn(answer(listener.accept().await));
        }
    });
    Arc::new(Host { security, quic })
}

async fn answer(mut connection: Connection) -> Result<(), WireError> {
    loop {
        let (mut bytes, _): (usize, Vec<u8>) = connection.recv().await?;
        while bytes > 0 {
            let piece = &PIECE[..bytes.min(PIECE.len())];
            connection.send_bytes(piece).await?;
            bytes -= piece.len();
        }
        if connection.is_stream() {
            return Ok(());
        }
    }
}

impl Pulls {
    async fn pull(self: Arc<Self>, route: usize, mut bytes: usize) {
        let (host, address) = &self.routes[route];
        let kept = {
            let mut idle = self.idle.lock().unwrap();
            idle.iter().position(|it| it.0 == route).and_then(|at| idle.remove(at))
        };
        let mut connection = match (kept, &host.quic) {
            (Some((_, connection)), _) => connection,
            (None, Some(quic)) => quic.open(address, false).await.unwrap(),
            (None, None) => host.security.connect(address, Purpose::Data).await.unwrap(),
        };
        connection.send(&(bytes, vec![0u8; REQUEST_BYTES])).await.unwrap();
        connection.finish_stream();
        while bytes > 0 {
            bytes -= connection.recv_bytes().await.unwrap().len();
        }
        if !connection.is_stream() {
            if self.settles {
                assert!(futures::FutureExt::now_or_never(connection.recv_bytes()).is_none());
            }
            let mut idle = self.idle.lock().unwrap();
            if idle.len() == self.scheme.idle_connections_max {
                idle.pop_front();
            }
            idle.push_back((route, connection));
        }
    }

    async fn round(self: Arc<Self>, bytes: usize) {
        let mut pulls = JoinSet::new();
        for route in 0..PEERS {
            if pulls.len() == PULLS_IN_FLIGHT {
                pulls.join_next().await.unwrap().unwrap();
            }
            pulls.spawn(self.clone().pull(route, bytes));
        }
        pulls.join_all().await;
    }
}

fn shell(script: String) {
    assert!(Command::new("sh").args(["-ec", &script]).status().unwrap().success());
}

/// CPU microseconds, and the bytes and packets that have crossed the link either way.
fn spent() -> [f64; 3] {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes one `timespec`.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &raw mut time) };
    let devices = fs::read_to_string("/proc/self/net/dev").unwrap();
    let counts = devices.split("near:").nth(1).unwrap().split_whitespace().take(10);
    let counts: Vec<f64> = counts.map(|it| it.parse().unwrap()).collect();
    let micros = time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3;
    [micros, counts[0] + counts[8], counts[1] + counts[9]]
}

fn held() -> String {
    let line = |file: &str, name: &str| {
        let text = fs::read_to_string(file).unwrap();
        let words = text.lines().find(|it| it.starts_with(name)).unwrap().split_whitespace();
        words.take(7).collect::<Vec<_>>().join(" ")
    };
    let descriptors = fs::read_dir("/proc/self/fd").unwrap().count();
    let resident = line("/proc/self/status", "RssAnon");
    format!("{resident}, {descriptors} descriptors, {}", line("/proc/self/net/sockstat", "TCP:"))
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (keys, scheme) = (&args[1], args[2].parse::<Scheme>().unwrap());
    lazyjoin_wire::raise_descriptor_limit();
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (node, peer) = ("10.9.0.1:7000", |index| format!("10.9.0.2:{}", 10_000 + index));
    let settles = std::env::var_os("SETTLE").is_some();
    let pulls = |routes| Arc::new(Pulls { routes, idle: Mutex::default(), scheme, settles });
    let round = |pulls: &Arc<Pulls>, bytes| {
        runtime.block_on(runtime.spawn(pulls.clone().round(bytes))).unwrap();
    };

    if args[3] == "peers" {
        println!();
        let mut sizes = std::io::stdin().lines();
        sizes.next();
        let hosts = (0..PEERS).map(|index| runtime.block_on(start(&peer(index), keys, scheme)));
        let pulls = pulls(hosts.map(|host| (host, Address(node.into()))).collect());
        println!();
        for bytes in sizes {
            round(&pulls, bytes.unwrap().parse().unwrap());
            println!();
        }
        return;
    }

    let mut command = Command::new("unshare");
    command.args(["-n", &args[0], keys, &args[2], "peers"]);
    let mut peers = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut replies = BufReader::new(peers.stdout.take().unwrap()).lines();
    replies.next();
    let (id, device) = (peers.id(), format!("mtu {} gso_max_segs {}", args[3], args[4]));
    shell(format!(
        "ip link add name near {device} type veth peer name far {device} netns {id}
         ip address add 10.9.0.1/24 dev near; ip link set near up
         nsenter -t {id} -n sh -ec 'ip address add 10.9.0.2/24 dev far; ip link set far up'"
    ));
    let mut sizes = peers.stdin.take().unwrap();
    let mut tell = move |bytes: usize| {
        writeln!(sizes, "{bytes}").unwrap();
        replies.next().unwrap().unwrap();
    };
    tell(0);
    println!("start: {}", held());
    let host = runtime.block_on(start(node, keys, scheme));
    let pulls = pulls((0..PEERS).map(|index| (host.clone(), Address(peer(index)))).collect());
    for (name, bytes, rounds) in [("first", 2000, 1), ("small", 2000, 5), ("large", 1_000_000, 1)] {
        let before = spent();
        for _ in 0..rounds {
            round(&pulls, bytes);
            tell(bytes);
            std::thread::sleep(Duration::from_millis(300));
        }
        let after = spent();
        let [micros, bytes, packets] =
            [0, 1, 2].map(|at| (after[at] - before[at]) / (2 * PEERS * rounds) as f64);
        let both_ends = 2.0 * micros;
        println!("{name}: {both_ends:.0} us, {bytes:.0} bytes, {packets:.1} packets; {}", held());
    }
    drop(tell);
    peers.wait().unwrap();
}
