//! Requests and their outcomes.

use super::*;

pub type KeyPair = Sides<String>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobRequest {
    pub name: String,
    pub is_name_generated: bool,
    pub token: Option<NonZeroU64>,
    pub into: String,
    pub replace: bool,
    pub stall_timeout: Duration,
    pub deadline: Option<Timestamp>,
    pub copies_across: Option<FailureDomain>,
    pub write: WriteOptions,
    pub work: Work,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Work {
    Join(JoinRequest),
    Attach { folder: String, options: AttachOptions },
    Load { digest: Checksum },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinRequest {
    pub tables: Sides<String>,
    pub spec: JoinSpec,
    pub policy: Policy,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinSpec {
    pub on: Vec<KeyPair>,
    pub how: JoinType,
    pub predicates: Sides<Option<String>>,
    pub suffixes: Sides<String>,
    pub select: Vec<String>,
    pub encodings: Encodings,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum JoinType {
    Inner,
    Left,
    Right,
    Full,
    Semi,
    Anti,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Encodings {
    Portable,
    All,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Policy {
    Lazy,
    Weighted,
    Even,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttachOptions {
    pub min_copies: Option<u32>,
    pub min_workers: u16,
    pub accepted_inputs: Vec<Address>,
    pub allows_absent: bool,
    pub filter: Option<String>,
    pub is_listed_by_client: bool,
    pub other_side: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Failure {
    NoSuchTable(String),
    NoSuchJob(String),
    TableExists(String),
    JobNameTaken(String),
    JobOutdated { job: String, change: String },
    JobForgotten { job: String, state: ForgottenState },
    BadName(String),
    BadJoin(String),
    BadRow { side: Side, file: String, reason: String },
    UnfitValue { file: String, reason: String },
    NoFiles(String),
    IncompleteInput(String),
    PathEscapes(String),
    BadFile { file: String, worker: Address, reason: String },
    NotParquet(String),
    InTable { folder: String, format: TableFormat },
    IntoTable { into: String, table: String, format: TableFormat },
    FileChanged { file: String, worker: Address },
    CopiesDiffer { file: String, workers: [Address; 2] },
    SchemasDisagree { files: [String; 2], reason: String },
    CannotInit(String),
    NoSuchWorker(Address),
    CannotRetire { worker: Address, reason: String },
    CannotReplace(String),
    TooFewRacks,
    CannotRecover(String),
    NoSuchKey(String),
    CannotRevoke(String),
    UploadLost,
    TooManyFiles(usize),
    Cancelled,
    TooManyJobs(usize),
    Stuck { stall_timeout_seconds: u64, obstacles: Vec<String> },
    Mismatch(String),
    BadUrl,
    BadObject { url: Url, reason: String },
    ObjectChanged(String),
    CommitConflict { table: Url, version: u64, reason: String },
    InputReplaced(String),
    ObjectLost(Url),
    BadRequest(String),
    ObjectDamaged(Url),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ForgottenState {
    Committed,
    Failed,
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TableFormat {
    Delta,
    Iceberg,
    Hudi,
    Paimon,
    HiveAcid,
    SparkStreaming,
    DuckLake,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    Committed(Summary),
    Failed(Failure),
    Unknown(String),
}
