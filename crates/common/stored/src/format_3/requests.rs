//! Requests and failures, and what each is in format 4.

use std::time::Duration;

use serde::Deserialize;

use crate::format_4::{
    self, Address, AttachOptions, Checksum, Encodings, JoinType, KeyPair, OutputFormat, Policy,
    Side, Sides, Timestamp, Url, WriteOptions,
};

#[derive(Deserialize)]
pub struct JobRequest {
    pub name: String,
    pub into: String,
    pub replace: bool,
    pub stall_timeout: Duration,
    deadline: Option<Timestamp>,
    work: Work,
}

#[derive(Deserialize)]
enum Work {
    Join { tables: Sides<String>, spec: JoinSpec, policy: Policy },
    Attach { folder: String, allows_absent: bool },
    Load,
}

#[derive(Deserialize)]
struct JoinSpec {
    on: Vec<KeyPair>,
    how: JoinType,
    predicates: Sides<Option<String>>,
    suffixes: Sides<String>,
    select: Vec<String>,
}

#[derive(Deserialize)]
pub enum Failure {
    NoSuchTable(String),
    NoSuchJob(String),
    TableExists(String),
    JobNameTaken(String),
    BadName(String),
    BadJoin(String),
    BadRow { side: Side, file: String, reason: String },
    NoFiles(String),
    PathEscapes(String),
    BadFile { file: String, worker: Address, reason: String },
    FileChanged { file: String, worker: Address },
    CopiesDiffer { file: String, workers: [Address; 2] },
    SchemasDisagree { files: [String; 2], reason: String },
    CannotInit(String),
    NoSuchWorker(Address),
    CannotRetire { worker: Address, reason: String },
    CannotReplace(String),
    UploadLost,
    TooManyFiles(usize),
    Cancelled,
    TooManyJobs(usize),
    Stuck { stall_timeout_seconds: u64, obstacles: Vec<String> },
    Mismatch(String),
    BadUrl,
    BadObject { url: Url, reason: String },
    ObjectChanged(String),
    CommitConflict { table: Url, version: u64 },
    ObjectLost(Url),
}

impl JobRequest {
    /// The Delta table in S3 that the job makes, if it does not make one of the cluster's own.
    pub fn destination(&self) -> Option<&str> {
        let is_delta = self.into.starts_with("s3://") && matches!(self.work, Work::Join { .. });
        is_delta.then(|| self.into.trim_end_matches('/'))
    }

    /// The request that the same command line makes in format 4, so that a repeat is recognized.
    /// `digest` is that of the job's files, if it is a load.
    pub fn translated(self, digest: Checksum) -> format_4::JobRequest {
        let JobRequest { name, into, replace, stall_timeout, deadline, work } = self;
        let work = match work {
            Work::Join {
                tables,
                spec: JoinSpec { on, how, predicates, suffixes, select },
                policy,
            } => {
                let encodings = Encodings::Portable;
                let spec = format_4::JoinSpec { on, how, predicates, suffixes, select, encodings };
                format_4::Work::Join(format_4::JoinRequest { tables, spec, policy })
            }
            Work::Attach { folder, allows_absent } => {
                let options = AttachOptions {
                    min_copies: None,
                    min_workers: 0,
                    accepted_inputs: Vec::new(),
                    allows_absent,
                    filter: None,
                    is_listed_by_client: false,
                    other_side: None,
                };
                format_4::Work::Attach { folder, options }
            }
            Work::Load => format_4::Work::Load { digest },
        };
        format_4::JobRequest {
            is_name_generated: is_generated(&name),
            name,
            token: None,
            into,
            replace,
            stall_timeout,
            deadline,
            copies_across: None,
            write: WriteOptions {
                format: OutputFormat::Delta,
                mode: None,
                partition_by: Vec::new(),
                file_bytes: None,
            },
            work,
        }
    }
}

/// Whether the name is like `20270101-0123456789ab`, or is that of a join's listing of its input.
fn is_generated(name: &str) -> bool {
    let Some((head, random)) = name.split_once('-') else { return false };
    let is_day = head.len() == 8 && head.bytes().all(|it| it.is_ascii_digit());
    random.bytes().all(|it| it.is_ascii_hexdigit())
        && (is_day && random.len() == 12 || head == "listing" && random.len() == 16)
}

impl From<Failure> for format_4::Failure {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::NoSuchTable(it) => Self::NoSuchTable(it),
            Failure::NoSuchJob(it) => Self::NoSuchJob(it),
            Failure::TableExists(it) => Self::TableExists(it),
            Failure::JobNameTaken(it) => Self::JobNameTaken(it),
            Failure::BadName(it) => Self::BadName(it),
            Failure::BadJoin(it) => Self::BadJoin(it),
            Failure::BadRow { side, file, reason } => Self::BadRow { side, file, reason },
            Failure::NoFiles(it) => Self::NoFiles(it),
            Failure::PathEscapes(it) => Self::PathEscapes(it),
            Failure::BadFile { file, worker, reason } => Self::BadFile { file, worker, reason },
            Failure::FileChanged { file, worker } => Self::FileChanged { file, worker },
            Failure::CopiesDiffer { file, workers } => Self::CopiesDiffer { file, workers },
            Failure::SchemasDisagree { files, reason } => Self::SchemasDisagree { files, reason },
            Failure::CannotInit(it) => Self::CannotInit(it),
            Failure::NoSuchWorker(it) => Self::NoSuchWorker(it),
            Failure::CannotRetire { worker, reason } => Self::CannotRetire { worker, reason },
            Failure::CannotReplace(it) => Self::CannotReplace(it),
            Failure::UploadLost => Self::UploadLost,
            Failure::TooManyFiles(it) => Self::TooManyFiles(it),
            Failure::Cancelled => Self::Cancelled,
            Failure::TooManyJobs(it) => Self::TooManyJobs(it),
            Failure::Stuck { stall_timeout_seconds, obstacles } => {
                Self::Stuck { stall_timeout_seconds, obstacles }
            }
            Failure::Mismatch(it) => Self::Mismatch(it),
            Failure::BadUrl => Self::BadUrl,
            Failure::BadObject { url, reason } => Self::BadObject { url, reason },
            Failure::ObjectChanged(it) => Self::ObjectChanged(it),
            Failure::CommitConflict { table, version } => {
                Self::CommitConflict { table, version, reason: "release 0.1 tried no other".into() }
            }
            Failure::ObjectLost(it) => Self::ObjectLost(it),
        }
    }
}
