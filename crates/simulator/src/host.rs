//! The place where a worker runs: its address, links and disk, and what is wrong with them.

use lazyjoin_model::{Address, Site};
use lazyjoin_protocol::session::Capacity;

use crate::disk::Disk;
use crate::worker::Process;

pub struct Host {
    pub gear: Gear,
    pub process: Option<Box<Process>>,
}

pub struct Gear {
    pub spec: HostSpec,
    pub disk: Disk,
    pub ailments: Ailments,
    /// Whether it has been added to the cluster.
    pub has_arrived: bool,
    /// Whether it has a fault that will never heal, other than a slow link.
    pub is_maimed: bool,
    pub is_lost: bool,
}

#[derive(Clone, Debug)]
pub struct HostSpec {
    pub number: usize,
    pub site: Site,
    pub capacity: Capacity,
    /// Runs beyond this go to scratch.
    pub run_memory_bytes: u64,
    pub link_bytes_per_second: f64,
    /// Of input, for each thread that scans or joins.
    pub compute_bytes_per_second: f64,
}

/// The sum of the faults that are now active.
#[derive(Clone, Debug, Default)]
pub struct Ailments {
    pub is_down: bool,
    /// A dead process refuses connections, but a dead machine is silent.
    pub is_dark: bool,
    pub is_paused: bool,
    pub is_deaf: bool,
    pub is_mute: bool,
    pub is_port_cut: bool,
    pub cut_from: Vec<usize>,
    /// Scans and joins stop where they are, and nothing else shows it.
    pub are_threads_hung: bool,
    pub is_disk_hung: bool,
    pub is_disk_full: bool,
    pub is_disk_erring: bool,
    /// The part of each direction's rate that is lost.
    pub inbound_loss: f64,
    pub outbound_loss: f64,
}

impl Host {
    pub fn new(spec: HostSpec, has_arrived: bool) -> Host {
        let (disk, ailments, is_maimed, is_lost) = Default::default();
        Host { gear: Gear { spec, disk, ailments, has_arrived, is_maimed, is_lost }, process: None }
    }

    pub fn is_healthy(&self) -> bool {
        self.gear.has_arrived && !self.gear.is_maimed
    }
}

impl Ailments {
    /// Data needs its acknowledgements, so a cut in either direction stops it.
    pub fn is_off_the_air(&self) -> bool {
        self.is_dark || self.is_paused || self.is_deaf || self.is_mute
    }
}

pub fn address(host: usize) -> Address {
    Address(format!("h{host}:7000"))
}

pub fn host_at(address: &Address) -> usize {
    address.host()[1..].parse().expect("every address is a host's")
}
