//! Summaries and histories of jobs.

use super::*;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub rows: u64,
    pub bytes: u64,
    pub files: u64,
    pub redundancy: Option<Redundancy>,
    pub files_by_copies: BTreeMap<u32, u64>,
    pub table_version: Option<u64>,
    pub file_list: Option<Url>,
    pub matches: Sides<Option<MatchCounts>>,
    pub phases: Phases,
    pub traffic: Traffic,
    pub moves: u64,
    pub workers: Vec<WorkerShare>,
    pub resources: ResourceUse,
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MatchCounts {
    pub matched: u64,
    pub unmatched: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Phases {
    pub scan_millis: u64,
    pub shuffle_millis: u64,
    pub join_millis: u64,
    pub copy_millis: u64,
    pub commit_millis: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Traffic {
    pub shuffled_bytes: u64,
    pub resent_bytes: u64,
    pub spilled_bytes: u64,
    pub copied_bytes: u64,
    pub recomputed_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerShare {
    pub address: Address,
    pub inbound_bytes_per_second: u64,
    pub outbound_bytes_per_second: u64,
    pub scanned_bytes: u64,
    pub traffic: Traffic,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResourceUse {
    pub bottleneck: Option<Bottleneck>,
    pub workers: Vec<WorkerUse>,
    pub uplinks: Vec<UplinkUse>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    Links,
    RackUplinks,
    Disks,
    Processors,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerUse {
    pub processors_busy_percent: u8,
    pub disk_busy_percent: u8,
    pub are_processors_slow: bool,
    pub is_disk_slow: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UplinkUse {
    pub rack: String,
    pub inbound_bytes_per_second: u64,
    pub outbound_bytes_per_second: u64,
    pub full_percent: u8,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobHistory {
    pub started_at: Timestamp,
    pub ended_at: Option<Timestamp>,
    pub is_late: bool,
    pub column_millis: u64,
    pub columns: Vec<Column>,
    pub workers: Vec<Worker>,
    pub incidents: Incidents,
    pub traffic: Traffic,
    pub typical_bytes_per_second: Option<u64>,
    pub slow_links: u32,
    pub lost_workers: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Column {
    pub seen_millis: u64,
    pub at_millis: u64,
    pub done_per_million: u32,
    pub expected_millis: Option<u64>,
    pub bytes: u64,
    pub moves: u64,
    pub slow_links: u32,
    pub absent_workers: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Worker {
    pub inbound: Link,
    pub outbound: Link,
    pub absent_millis: u64,
    pub troubled_as: Option<Address>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Link {
    pub condition: Condition,
    pub bytes: u64,
    pub bytes_per_second: Option<u64>,
    pub slow_millis: u64,
    pub slow_bytes_per_second: u64,
    pub strip: Vec<Cell>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Condition {
    Unseen,
    Fine,
    Slow,
    Absent,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cell {
    pub kib: u64,
    pub condition: Condition,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Incidents {
    pub kept: Vec<Incident>,
    pub dropped: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Incident {
    pub at_millis: u64,
    pub kind: Kind,
    pub workers: Vec<WorkerId>,
    pub others: u32,
    pub detail: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    LinkRecovered,
    OnTime,
    Late,
    BackedOff,
    SlowInbound,
    SlowOutbound,
    WorkerBack,
    CopyLost,
    WorkerRestarted,
    WorkerLost,
    PopularKeys,
    HotKeys,
    NewLeader,
    Redone,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HistoryStore {
    pub entries: Vec<StoredHistory>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredHistory {
    pub job: JobId,
    pub name: String,
    pub history: JobHistory,
}
