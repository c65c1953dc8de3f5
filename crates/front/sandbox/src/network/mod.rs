//! A star of hosts around one router, with links that can be slowed, shared, cut and counted.
//!
//! ```text
//!   host 0: eth0 ──tbf──▶ ┌────────┐ ──tbf──▶ eth0 :host 1
//!           ◀──tbf── link0│ router │link1 ◀──tbf──
//!                         └────────┘
//! ```
//!
//! Each host is a network namespace. Nothing here has a name outside this process, so networks never collide.

mod cut;
mod namespace;
mod rate;
mod tenants;

use std::ffi::OsStr;
use std::fs;
use std::net::Ipv4Addr;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use rayon::prelude::*;
use rustix::net::SocketType;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use socket2::Socket;

pub use cut::Cut;
use namespace::Namespace;
pub use rate::Rate;
pub use tenants::Tenants;

use crate::error::Doing;
use crate::process::{Process, run_tool};
use crate::{Error, Result};

/// A host's number, from zero.
pub type Host = usize;

/// Which way traffic crosses a link, as seen from the host at its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    In,
    Out,
    Both,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Protocol {
    Tcp,
    Udp,
}

impl Direction {
    pub fn includes(self, way: Self) -> bool {
        self == way || self == Self::Both
    }
}

/// What every link has in common.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Links {
    /// The rate of a healthy link.
    pub rate: Rate,
    pub mtu: u32,
    /// A slowed link keeps this queue length. If it shrank with the rate to a few packets, single TCP flows would stall for many seconds.
    pub queue_bytes: u64,
    /// The largest batch of packets that a host may hand to its link at once (`gso_max_size`). Larger batches cost less CPU, but make traffic burstier.
    pub offload_bytes: u64,
}

/// Bytes that have crossed one link, headers included. Offloaded segments count one header for several packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Counters {
    pub inbound: u64,
    pub outbound: u64,
}

/// Owns the namespaces, which vanish when it is dropped. Every method takes `&self`, so several threads can inject faults at once.
pub struct Network {
    links: Links,
    router: Namespace,
    /// An idle process in the router's namespace. `ip` and `/proc` can only refer to a namespace through a process id.
    router_holder: Process,
    hosts: Vec<Namespace>,
    cuts: Mutex<cut::Cuts>,
    /// How many shared uplinks have been made, which numbers their devices.
    uplinks: AtomicUsize,
}

const HOST_MAC: &str = "02:00:00:00:00:02";
const ROUTER_MAC: &str = "02:00:00:00:00:01";
/// Reverse-path filtering would turn a one-way cut into a full one.
const ROUTER_SETTINGS: &str = "cd /proc/sys/net/ipv4 && echo 1 >ip_forward && echo 0 >conf/all/rp_filter && echo 0 >conf/default/rp_filter";

impl Links {
    /// The most that the kernel offloads by default.
    pub const OFFLOAD_BYTES_MAX: u64 = 1 << 16;

    /// Links whose queue holds 50 ms of traffic, but at least 64 packets, and whose batches hold 1 ms.
    pub fn new(rate: Rate, mtu: u32) -> Self {
        let (millisecond_bytes, packet_bytes) =
            (rate.bytes_per_second() as u64 / 1000, u64::from(mtu));
        let queue_bytes = (50 * millisecond_bytes).max(64 * packet_bytes);
        let offload_bytes = millisecond_bytes.max(2 * packet_bytes).min(Self::OFFLOAD_BYTES_MAX);
        Self { rate, mtu, queue_bytes, offload_bytes }
    }

    /// The `tc` line that sets a device's rate. A burst of 10 ms lets a link catch up after a late timer.
    fn shaper(&self, device: &str, rate: Option<Rate>) -> String {
        let Some(rate) = rate else {
            // A huge rate stands for no limit. Deleting the qdisc would drop its queue, and would fail on a device that has none.
            return self.shaper(device, Some(Rate::mbit(100_000.0)));
        };
        let bytes_per_second = rate.bytes_per_second() as u64;
        // A queued packet that is larger than the burst blocks the link for ever, so no rate may have a smaller one.
        let burst = (bytes_per_second / 100).max(self.offload_bytes * 5 / 4);
        let limit = self.queue_bytes;
        format!(
            "qdisc replace dev {device} root handle 1: tbf rate {bytes_per_second}bps burst {burst} limit {limit}\n"
        )
    }
}

impl Network {
    /// Builds a network whose links are not yet shaped, or fails with [`Error::CannotShape`].
    pub fn new(hosts: usize, links: Links) -> Result<Self> {
        Self::build(hosts, links).map_err(|cause| Error::CannotShape(Box::new(cause)))
    }

    fn build(hosts: usize, links: Links) -> Result<Self> {
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })
            .doing("raise the limit on files")?;

        let (router, router_holder) = Namespace::first()?;
        run_tool(router.command("sh"), |_| Ok(ROUTER_SETTINGS.into()))?;
        // Fails early on a machine without `tc` or `tbf`.
        router.batch("tc", links.shaper("lo", None))?;

        let device = format!(
            "mtu {} gso_max_size {} numtxqueues 1 numrxqueues 1",
            links.mtu, links.offload_bytes
        );
        let make_host = |host: Host| {
            let (address, gateway, holder) =
                (Self::address(host), gateway(host), router_holder.id());
            router.sibling(format!(
                "link set lo up\n\
                 link add name eth0 address {HOST_MAC} {device} type veth \
                      peer name link{host} address {ROUTER_MAC} {device} netns {holder}\n\
                 {}route add default via {gateway}\n",
                link_end("eth0", address, gateway, ROUTER_MAC),
            ))
        };
        let namespaces = (0..hosts).into_par_iter().map(make_host).collect::<Result<_>>()?;
        let router_end =
            |host| link_end(&format!("link{host}"), gateway(host), Self::address(host), HOST_MAC);
        router.batch("ip", (0..hosts).map(router_end).collect())?;
        Ok(Self {
            links,
            router,
            router_holder,
            hosts: namespaces,
            cuts: Mutex::default(),
            uplinks: 0.into(),
        })
    }

    pub fn links(&self) -> Links {
        self.links
    }

    pub fn address(host: Host) -> Ipv4Addr {
        Ipv4Addr::from_bits(gateway(host).to_bits() + 1)
    }

    /// A command that will run on `host`.
    pub fn command(&self, host: Host, program: impl AsRef<OsStr>) -> Command {
        self.hosts[host].command(program)
    }

    /// A new socket on `host`, for use by this process.
    pub fn socket(&self, host: Host, protocol: Protocol) -> Result<Socket> {
        let kind = if protocol == Protocol::Tcp { SocketType::STREAM } else { SocketType::DGRAM };
        self.hosts[host].socket(kind).map(Socket::from)
    }

    /// Sets the rate of some hosts' links at once, keeping what is queued. `None` lifts the limit.
    pub fn shape(&self, hosts: &[Host], direction: Direction, rate: Option<Rate>) -> Result<()> {
        if direction.includes(Direction::In) {
            self.router.batch(
                "tc",
                hosts.iter().map(|host| self.links.shaper(&format!("link{host}"), rate)).collect(),
            )?;
        }
        if direction.includes(Direction::Out) {
            hosts.par_iter().try_for_each(|&host| {
                self.hosts[host].batch("tc", self.links.shaper("eth0", rate))
            })?;
        }
        Ok(())
    }

    /// Puts the hosts of `rack` behind one uplink of `rate` each way. Traffic inside the rack does not use it.
    /// A host can be behind only one uplink.
    ///
    /// The router redirects packets that leave or enter the rack through an `ifb` device for each direction, which has the limit.
    pub fn share_uplink(&self, rack: &[Host], rate: Rate) -> Result<()> {
        let uplink = self.uplinks.fetch_add(1, Ordering::Relaxed);
        let (mut ip, mut tc) = (String::new(), String::new());
        tc.extend(rack.iter().map(|host| format!("qdisc add dev link{host} clsact\n")));
        for (hook, far_end) in [("ingress", "dst"), ("egress", "src")] {
            let device = format!("{hook}{uplink}");
            ip += &format!(
                "link add name {device} mtu {} txqueuelen 1000 up type ifb\n",
                self.links.mtu
            );
            tc += &self.links.shaper(&device, Some(rate));
            for host in rack {
                let filter = format!("filter add dev link{host} {hook} protocol ip");
                for neighbour in rack.iter().copied().map(Self::address) {
                    tc += &format!(
                        "{filter} prio 1 u32 match ip {far_end} {neighbour}/32 flowid 1:1\n"
                    );
                }
                tc += &format!(
                    "{filter} prio 2 u32 match u32 0 0 action mirred egress redirect dev {device}\n"
                );
            }
        }
        self.router.batch("ip", ip)?;
        self.router.batch("tc", tc)
    }

    /// Heals every cut and lifts every limit, so that a result can be fetched quickly.
    pub fn lift(&self) -> Result<()> {
        self.heal_all()?;
        let uplinks = 0..self.uplinks.load(Ordering::Relaxed);
        let devices =
            uplinks.flat_map(|uplink| [format!("ingress{uplink}"), format!("egress{uplink}")]);
        self.router
            .batch("tc", devices.map(|device| self.links.shaper(&device, None)).collect())?;
        self.shape(&(0..self.hosts.len()).collect::<Vec<_>>(), Direction::Both, None)
    }

    /// The kernel's counters for each host's link.
    pub fn counters(&self) -> Result<Vec<Counters>> {
        let table = fs::read_to_string(format!("/proc/{}/net/dev", self.router_holder.id()))
            .doing("read counters")?;
        let mut counters = vec![Counters::default(); self.hosts.len()];
        for (host, figures) in
            table.lines().filter_map(|line| line.trim_start().strip_prefix("link")?.split_once(':'))
        {
            let number = |text: &str| text.parse::<u64>().expect("the kernel prints numbers");
            let figures: Vec<u64> = figures.split_whitespace().map(number).collect();
            // What the router receives is what the host sent.
            counters[number(host) as usize] =
                Counters { outbound: figures[0], inbound: figures[8] };
        }
        Ok(counters)
    }
}

/// The router's end of a host's link. Each link is a /30 of its own.
fn gateway(host: Host) -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::new(10, 42, 0, 1).to_bits() + 4 * host as u32)
}

/// The `ip` lines that configure one end of a link. The ARP entry is permanent, because the kernel's ARP cache is shared by all
/// namespaces, and by default is too small for a thousand hosts.
fn link_end(device: &str, address: Ipv4Addr, neighbour: Ipv4Addr, neighbour_mac: &str) -> String {
    format!(
        "address add {address}/30 dev {device}\n\
         link set dev {device} up\n\
         neighbour replace {neighbour} lladdr {neighbour_mac} dev {device} nud permanent\n"
    )
}
