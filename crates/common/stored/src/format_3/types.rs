//! The snapshot and the log's entries. The order of fields and variants is the format.

use std::collections::{BTreeMap, VecDeque};

use serde::Deserialize;

use super::ledger::{Ledger, LedgerEntry};
use super::requests::{Failure, JobRequest};
use crate::format_4::{
    Address, Column, Confirmations, DataLoss, FileStats, Incidents, JobId, Location,
    PartitionValues, Phases, Plan, Redundancy, Roster, Schema, SegmentId, Timestamp, Url, Worker,
    WorkerId, WorkerRecord,
};

#[derive(Deserialize)]
pub struct Batch {
    pub start: u64,
    pub commands: Vec<Command>,
}

#[derive(Deserialize)]
pub enum Command {
    Lead,
    HandOver,
    Enrol(WorkerRecord),
    SetRetiring(WorkerId, Option<DataLoss>),
    Retire(WorkerId),
    ChangeMembership(Membership),
    Submit { job: JobId, request: Box<JobRequest>, redundancy: Redundancy, plan: Option<Plan> },
    Enter(JobId, LedgerEntry),
    Commit { job: JobId, confirmations: Confirmations, summary: Summary },
    Publish { table: Table, summary: Summary },
    ManifestStored(#[expect(dead_code, reason = "every manifest is written again")] JobId),
    Fail(JobId, Failure),
    Drop { table: String, version: JobId },
    SetHolder { segment: SegmentId, worker: WorkerId, holds: bool },
    Intend { job: JobId, intent: Intent, summary: Summary },
    Settle { job: JobId, is_ours: bool },
    OrphansDeleted(#[expect(dead_code, reason = "no orphan is carried over")] JobId),
    JobHistory { job: JobId, name: String, history: JobHistory },
}

#[derive(Deserialize)]
pub struct Catalog {
    pub sequence: u64,
    pub roster: Roster,
    pub membership: Option<Membership>,
    pub names: BTreeMap<String, JobId>,
    pub versions: BTreeMap<JobId, Version>,
    _without_manifest: Vec<JobId>,
    pub tombstones: VecDeque<JobId>,
    pub running: Vec<Job>,
    pub ended: BTreeMap<String, (Job, Outcome)>,
    pub ended_order: VecDeque<String>,
    _orphans: Vec<(JobId, Url, Vec<u64>)>,
    /// The latest first, each with its job's name.
    pub histories: VecDeque<(JobId, String, JobHistory)>,
}

#[derive(Deserialize)]
pub struct Membership {
    pub version: u64,
    pub members: Vec<Option<Address>>,
}

#[derive(Deserialize)]
pub struct Version {
    pub table: Table,
    pub redundancy: Option<Redundancy>,
}

#[derive(Deserialize)]
pub struct Table {
    pub job: JobId,
    pub schema: Schema,
    pub files: Vec<TableFile>,
}

#[derive(Deserialize)]
pub struct TableFile {
    pub location: Location,
    pub stats: FileStats,
    pub partition_values: PartitionValues,
    pub holders: Vec<WorkerId>,
}

#[derive(Deserialize)]
pub struct Job {
    pub id: JobId,
    pub request: JobRequest,
    pub redundancy: Redundancy,
    pub join: Option<Join>,
    pub _handovers: u8,
}

#[derive(Deserialize)]
pub struct Join {
    pub plan: Plan,
    pub ledger: Ledger,
    pub intent: Option<(Intent, Summary)>,
}

#[derive(Deserialize)]
pub struct Intent {
    pub version: u64,
    _time_millis: u64,
}

#[derive(Deserialize)]
pub enum Outcome {
    Committed(Summary),
    Failed(Failure),
}

#[derive(Deserialize)]
pub struct Summary {
    pub rows: u64,
    pub bytes: u64,
    pub files: u64,
    pub redundancy: Option<Redundancy>,
    pub table_version: Option<u64>,
    pub phases: Phases,
    pub traffic: Traffic,
    pub moves: u64,
    pub workers: Vec<WorkerShare>,
    pub warnings: Vec<String>,
}

#[derive(Deserialize)]
pub struct Traffic {
    pub shuffled_bytes: u64,
    pub resent_bytes: u64,
    pub spilled_bytes: u64,
    pub copied_bytes: u64,
}

#[derive(Deserialize)]
pub struct WorkerShare {
    pub address: Address,
    pub inbound_bytes_per_second: u64,
    pub outbound_bytes_per_second: u64,
    pub scanned_bytes: u64,
    pub traffic: Traffic,
}

#[derive(Deserialize)]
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
