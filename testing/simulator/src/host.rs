//! The place where a worker runs: its address, links and disk, and what is wrong with them at
//! present.

use lazyjoin_model::{Address, Site};
use lazyjoin_protocol::session::Capacity;

use crate::disk::Disk;
use crate::worker::Process;

pub struct Host {
    pub hardware: Hardware,
    /// Absent while the worker is down.
    pub process: Option<Box<Process>>,
}

/// The part of a host that outlives its worker's process.
pub struct Hardware {
    pub spec: HostSpec,
    pub disk: Disk,
    pub condition: Condition,
    /// Whether the host has been added to the cluster. A spare has not.
    pub is_in_cluster: bool,
    /// Whether it has a fault that will never heal, other than slowness.
    pub has_permanent_fault: bool,
    /// Whether such a fault may keep it from sending its files. A full disk does not.
    pub may_withhold_files: bool,
    /// Whether the machine is gone for good.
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
    /// How many bytes of input one thread scans or joins in a second.
    pub compute_bytes_per_second: f64,
    /// Every byte that is scanned, joined, sent or received crosses the disk once. It may be infinite.
    pub disk_bytes_per_second: f64,
    /// Whether reading copies back takes its share of that. If not, it takes no longer than any answer.
    pub is_reading_timed: bool,
    /// The rate of its rack's uplink, each way. It may be infinite.
    pub uplink_bytes_per_second: f64,
}

/// The combined effect on one host of all the faults that are active.
#[derive(Clone, Debug, Default)]
pub struct Condition {
    pub is_down: bool,
    /// Whether the whole machine is off. It is then silent, whereas a machine whose process is dead
    /// refuses connections.
    pub is_powered_off: bool,
    pub is_paused: bool,
    pub is_inbound_cut: bool,
    pub is_outbound_cut: bool,
    pub is_port_cut: bool,
    /// The hosts that this one cannot reach.
    pub cut_from: Vec<usize>,
    /// The other hosts whose data ports are cut.
    pub closed_ports: Vec<usize>,
    /// Scans and joins stop where they are, and nothing else shows it.
    pub are_threads_hung: bool,
    pub is_disk_hung: bool,
    pub is_disk_full: bool,
    pub has_disk_errors: bool,
    pub is_disk_rotting: bool,
    /// The fraction of each resource's rate that is lost.
    pub inbound_loss: f64,
    pub outbound_loss: f64,
    pub disk_loss: f64,
    pub processor_loss: f64,
}

impl Host {
    pub fn new(spec: HostSpec, is_in_cluster: bool) -> Host {
        let (disk, condition, has_permanent_fault, may_withhold_files, is_lost) =
            Default::default();
        Host {
            hardware: Hardware {
                spec,
                disk,
                condition,
                is_in_cluster,
                has_permanent_fault,
                may_withhold_files,
                is_lost,
            },
            process: None,
        }
    }

    pub fn is_healthy(&self) -> bool {
        self.hardware.is_in_cluster && !self.hardware.has_permanent_fault
    }

    /// Whether the leader will come to hear its heartbeats.
    pub fn stays_up(&self) -> bool {
        let it = &self.hardware.condition;
        let is_silent = it.is_down || it.is_powered_off || it.is_paused || it.is_outbound_cut;
        self.is_healthy() || self.hardware.is_in_cluster && self.process.is_some() && !is_silent
    }

    /// Whether it will come to record a position of the log. That takes no other worker, and no room.
    pub fn can_witness(&self) -> bool {
        let it = &self.hardware.condition;
        let is_hindered = it.is_inbound_cut || it.is_disk_hung || it.has_disk_errors;
        self.is_healthy() || self.stays_up() && !is_hindered
    }

    /// Whether it will come to send its files to a worker that asks.
    pub fn sends_files(&self) -> bool {
        self.hardware.is_in_cluster && !self.hardware.may_withhold_files
    }
}

impl Hardware {
    pub fn disk_bytes_per_second(&self) -> f64 {
        self.spec.disk_bytes_per_second * (1.0 - self.condition.disk_loss)
    }

    /// How fast each of `threads` scans and joins goes, as a part of its full speed. Together they
    /// may take half of the disk, so that transfers always have some.
    pub fn compute_speed(&self, threads: usize) -> f64 {
        let wanted = self.spec.compute_bytes_per_second * threads as f64;
        (1.0 - self.condition.processor_loss).min(self.disk_bytes_per_second() / 2.0 / wanted)
    }
}

impl Condition {
    pub fn is_slowed(&self) -> bool {
        self.inbound_loss + self.outbound_loss > 0.0 || self.computes_slowly()
    }

    /// Whether scans and joins take longer here. A slow link does not have that effect.
    pub fn computes_slowly(&self) -> bool {
        self.disk_loss + self.processor_loss > 0.0
    }

    /// Whether no transfer to or from the host can advance. TCP needs its acknowledgements, so a
    /// cut in either direction is enough.
    pub fn is_unreachable(&self) -> bool {
        self.is_powered_off || self.is_paused || self.is_inbound_cut || self.is_outbound_cut
    }
}

pub fn address(host: usize) -> Address {
    Address(format!("h{host}:7000"))
}

/// The inverse of [`address`].
pub fn host_at(address: &Address) -> usize {
    address.host()[1..].parse().expect("every address is a host's")
}
