//! How busy a cluster's resources were during a join, and which kind set its pace.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The kind of resource that most workers are waiting for. Only more of it would make the join faster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    /// The workers' own links, with their traffic to object storage.
    Links,
    RackUplinks,
    Disks,
    Processors,
    /// Object storage, which answers more slowly than the links could carry.
    Store,
}

/// Each figure is a mean over the join, as far as its last leader saw it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ResourceUse {
    /// What was the bottleneck for longest. It is absent for a job that is no join.
    pub bottleneck: Option<Bottleneck>,
    /// By worker id.
    pub workers: Vec<WorkerUse>,
    /// One for each rack that some worker names.
    pub uplinks: Vec<UplinkUse>,
    #[serde(default)]
    pub store: StoreRates,
}

/// What one worker has lately moved to or from object storage, while it was waiting for that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoreRates {
    pub download_bytes_per_second: Option<u64>,
    pub upload_bytes_per_second: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WorkerUse {
    /// The part of the time for which the worker was waiting for each.
    pub processors_busy_percent: u8,
    pub disk_busy_percent: u8,
    /// Whether each held the worker well below the others for some time.
    pub are_processors_slow: bool,
    pub is_disk_slow: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UplinkUse {
    pub rack: String,
    pub inbound_bytes_per_second: u64,
    pub outbound_bytes_per_second: u64,
    /// The part of the time for which it was full in at least one direction.
    pub full_percent: u8,
}

impl fmt::Display for Bottleneck {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Bottleneck::Links => "links",
            Bottleneck::RackUplinks => "rack uplinks",
            Bottleneck::Disks => "disks",
            Bottleneck::Processors => "processors",
            Bottleneck::Store => "the store",
        })
    }
}
