//! Other tenants' traffic: real packets, both ways, that compete for a host's link.

use std::io::Read;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use socket2::Socket;

use super::{Counters, Host, Network, Protocol, Rate};
use crate::Result;
use crate::error::Doing;

/// Traffic that flows until this is dropped.
pub struct Tenants {
    host: Host,
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct Shared {
    stopped: AtomicBool,
    /// The bytes received by the host, and those received by the far end.
    received_bytes: [AtomicU64; 2],
}

/// TCP shares a link equally among flows, so it takes many to win most of a link from a worker's connections.
const TCP_FLOWS: usize = 64;
const TICK: Duration = Duration::from_millis(2);
/// After a stall, the sender catches up on at most this much time, so that it does not send a large burst.
const BACKLOG_MAX: Duration = Duration::from_millis(20);
const ETHERNET_HEADER_BYTES: usize = 14;
/// This includes TCP's timestamp option.
const IP_AND_TCP_HEADER_BYTES: usize = 52;
const IP_AND_UDP_HEADER_BYTES: usize = 28;

impl Tenants {
    /// Tries to send at `rate` in each direction between `host` and `far_end`.
    pub fn start(
        network: &Network,
        host: Host,
        far_end: Host,
        protocol: Protocol,
        rate: Rate,
    ) -> Result<Self> {
        let (flows, header_bytes) = match protocol {
            Protocol::Tcp => (tcp_flows(network, host, far_end)?, IP_AND_TCP_HEADER_BYTES),
            Protocol::Udp => (vec![udp_flow(network, host, far_end)?], IP_AND_UDP_HEADER_BYTES),
        };
        for socket in flows.iter().flatten() {
            socket.set_nonblocking(true).doing("configure a tenant's socket")?;
        }
        let mtu = network.links().mtu as usize;
        let packet =
            Packet { payload_bytes: mtu - header_bytes, wire_bytes: mtu + ETHERNET_HEADER_BYTES };
        let shared = Arc::<Shared>::default();
        let thread = thread::spawn({
            let shared = shared.clone();
            move || send_and_receive(&flows, packet, rate, &shared)
        });
        Ok(Self { host, shared, thread: Some(thread) })
    }

    /// The host whose link the traffic competes for.
    pub fn host(&self) -> Host {
        self.host
    }

    /// The bytes on the host's link that were the tenants', apart from TCP's acknowledgements.
    pub fn delivered(&self) -> Counters {
        let [inbound, outbound] =
            self.shared.received_bytes.each_ref().map(|bytes| bytes.load(Ordering::Relaxed));
        Counters { inbound, outbound }
    }

    pub fn stop(&mut self) {
        self.shared.stopped.store(true, Ordering::Relaxed);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Drop for Tenants {
    fn drop(&mut self) {
        self.stop();
    }
}

#[derive(Clone, Copy)]
struct Packet {
    payload_bytes: usize,
    wire_bytes: usize,
}

/// Sends at `rate` from both ends of the flows, taking the flows in turn, and drains what arrives. Each flow is the host's socket and the far end's.
fn send_and_receive(flows: &[[Socket; 2]], packet: Packet, rate: Rate, shared: &Shared) {
    let mut buffer = vec![0; 1 << 16];
    let packets_per_second = rate.bytes_per_second() / packet.wire_bytes as f64;
    let owed_max = 1.0 + packets_per_second * BACKLOG_MAX.as_secs_f64();
    let (mut owed, mut turn) = ([0.0; 2], [0; 2]);
    let mut last_tick = Instant::now();
    while !shared.stopped.load(Ordering::Relaxed) {
        thread::sleep(TICK);
        let now = Instant::now();
        let due = (now - last_tick).as_secs_f64() * packets_per_second;
        last_tick = now;
        for end in 0..2 {
            owed[end] = f64::min(owed[end] + due, owed_max);
            let mut refusals = 0;
            while owed[end] >= 1.0 && refusals < flows.len() {
                turn[end] = (turn[end] + 1) % flows.len();
                match flows[turn[end]][end].send(&buffer[..packet.payload_bytes]) {
                    Ok(bytes) => owed[end] -= bytes as f64 / packet.payload_bytes as f64,
                    Err(_) => refusals += 1,
                }
            }
            for flow in flows {
                while let Ok(bytes @ 1..) = (&flow[end]).read(&mut buffer) {
                    let wire_bytes = bytes * packet.wire_bytes / packet.payload_bytes;
                    shared.received_bytes[end].fetch_add(wire_bytes as u64, Ordering::Relaxed);
                }
            }
        }
    }
}

fn tcp_flows(network: &Network, host: Host, far_end: Host) -> Result<Vec<[Socket; 2]>> {
    let listener = bound(network, far_end, Protocol::Tcp)?;
    listener.listen(TCP_FLOWS as i32).doing("listen as a tenant")?;
    let connect = |near: Socket| {
        near.connect(&listener.local_addr()?)?;
        let flow = [near, listener.accept()?.0];
        flow.iter().try_for_each(|socket| socket.set_tcp_nodelay(true))?;
        std::io::Result::Ok(flow)
    };
    (0..TCP_FLOWS)
        .map(|_| connect(network.socket(host, Protocol::Tcp)?).doing("connect as a tenant"))
        .collect()
}

fn udp_flow(network: &Network, host: Host, far_end: Host) -> Result<[Socket; 2]> {
    let flow = [bound(network, host, Protocol::Udp)?, bound(network, far_end, Protocol::Udp)?];
    for (socket, other) in [(&flow[0], &flow[1]), (&flow[1], &flow[0])] {
        // With a small send buffer the sender would back off when the link is full, but this traffic must not.
        (socket.set_send_buffer_size(4 << 20).and(socket.set_recv_buffer_size(4 << 20)))
            .and_then(|()| socket.connect(&other.local_addr()?))
            .doing("connect as a tenant")?;
    }
    Ok(flow)
}

fn bound(network: &Network, host: Host, protocol: Protocol) -> Result<Socket> {
    let socket = network.socket(host, protocol)?;
    socket.bind(&SocketAddr::from((Network::address(host), 0)).into()).doing("bind as a tenant")?;
    Ok(socket)
}
