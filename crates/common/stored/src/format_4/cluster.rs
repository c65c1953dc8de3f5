//! Ids, workers, coordinators and keys.

use super::*;

pub type JobId = u64;
pub type Address = String;
pub type Incarnation = u64;
pub type WorkerId = u32;
pub type ClusterId = u64;
pub type Timestamp = u64;
pub type KeyId = u64;
pub type NameHash = ([u8; 16], u32);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerRecord {
    pub address: Address,
    pub site: Site,
    pub incarnation: Incarnation,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Site {
    pub machine: String,
    pub rack: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum InputChange {
    History(WorkerId, InputHistory),
    Refused { path: String, address: Address },
    Resolved { path: String },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InputHistory {
    pub was_given: bool,
    pub was_mount_point: bool,
    pub was_occupied: bool,
    pub occupied_path: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DataLoss {
    Refused,
    Accepted,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Membership {
    pub version: u64,
    pub cluster: Option<ClusterId>,
    pub members: Vec<Option<Address>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FailureDomain {
    Racks,
    Machines,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Redundancy {
    TwoMachines,
    TwoWorkers,
    OneCopy,
    ObjectStore,
    TwoRacks,
    TwoRacksOneMachine,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SplitId {
    pub side: Side,
    pub index: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentId {
    pub job: JobId,
    pub serial: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WitnessSets<W: Ord> {
    pub current: BTreeSet<W>,
    pub next: Option<BTreeSet<W>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitOrder {
    pub epoch: u64,
    pub sequence: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyInfo {
    pub id: KeyId,
    pub role: Role,
    pub name: String,
    pub expires_at: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Role {
    Reader,
    Client,
    Node,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fact {
    Dropped(JobId),
    Spent(NameHash),
    Revoked { id: KeyId, role: Role, expires_at: Timestamp },
    SpentGenerated(NameHash),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Roster {
    pub records: Vec<WorkerRecord>,
    pub free: BTreeSet<WorkerId>,
    pub retiring: BTreeMap<WorkerId, DataLoss>,
    pub retired: Vec<(Address, Incarnation)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inputs {
    pub histories: BTreeMap<WorkerId, InputHistory>,
    pub refused: BTreeMap<String, Address>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoveryState {
    NotNeeded,
    Required,
    Partial,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyRecord {
    pub key: KeyInfo,
    pub is_revoked: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Moves<W: Ord> {
    pub is_covered: BTreeMap<W, bool>,
}
