//! The network in which a cluster's hosts live: shaped namespaces, or loopback. In both, each host
//! has an IP address of its own, so that the engine counts it as a separate machine.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;
use std::process::Command;

use crate::Result;
use crate::error::Doing;
use crate::network::{Host, Links, Network};

/// Below the ephemeral range, so that no outgoing connection takes it while its node is down.
const PORT: u16 = 7400;
const LOOPBACK_BLOCK_ADDRESSES: u32 = 1 << 11;
/// The end-to-end cases have the addresses from `127.100.0.0` on, and reserve them in another way.
const LOOPBACK_ADDRESSES: u32 = 100 << 16;

pub enum Hosts {
    Shaped(Network),
    /// A block of addresses in `127.0.0.0/8`. Listening on its first address reserves it against
    /// other clusters.
    Loopback {
        first: Ipv4Addr,
        _reservation: TcpListener,
    },
}

impl Hosts {
    pub fn new(hosts: usize, links: Option<Links>) -> Result<Self> {
        if let Some(links) = links {
            return Network::new(hosts, links).map(Self::Shaped);
        }
        assert!(hosts < LOOPBACK_BLOCK_ADDRESSES as usize - 1, "too many hosts for loopback");
        let reserve_block = |_| {
            let block = rand::random_range(1..LOOPBACK_ADDRESSES / LOOPBACK_BLOCK_ADDRESSES);
            let first = Ipv4Addr::from_bits((127 << 24) + block * LOOPBACK_BLOCK_ADDRESSES);
            Some(Self::Loopback { first, _reservation: TcpListener::bind((first, PORT)).ok()? })
        };
        (0..100)
            .find_map(reserve_block)
            .ok_or(io::ErrorKind::AddrInUse)
            .doing("reserve loopback addresses")
    }

    pub fn network(&self) -> Option<&Network> {
        match self {
            Self::Shaped(network) => Some(network),
            Self::Loopback { .. } => None,
        }
    }

    pub fn address(&self, host: Host) -> SocketAddr {
        match self {
            Self::Shaped(_) => (Network::address(host), PORT).into(),
            Self::Loopback { first, .. } => {
                (Ipv4Addr::from_bits(first.to_bits() + 1 + host as u32), PORT).into()
            }
        }
    }

    pub fn command(&self, host: Host, program: &Path) -> Command {
        self.network()
            .map_or_else(|| Command::new(program), |network| network.command(host, program))
    }
}
