//! The snapshot.

use super::*;

pub type Keys = BTreeMap<KeyId, KeyRecord>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sealed {
    pub compaction: Compaction,
    pub lists: FileLists,
    pub summary: Summary,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Version {
    pub name: String,
    pub order: CommitOrder,
    pub table: Table,
    pub redundancy: Option<Redundancy>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub id: JobId,
    pub request: JobRequest,
    pub redundancy: Redundancy,
    pub join: Option<Join>,
    pub input_digests: Option<Sides<Checksum>>,
    pub handovers: u8,
    pub past: Past,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    pub plan: Plan,
    pub ledger: Ledger,
    pub writing: Option<Writing>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Writing {
    pub output: Output,
    pub sealed: Option<Sealed>,
    pub intent: Option<Intent>,
    pub lost_races: u32,
    pub may_yet_land: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Past {
    Known,
    CarriedOver,
    Unchecked,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Catalog {
    pub sequence: u64,
    pub epoch: u64,
    pub roster: Roster,
    pub inputs: Inputs,
    pub membership: Option<Membership>,
    pub tables: Tables,
    pub jobs: Jobs,
    pub orphans: Vec<OrphanObjects>,
    pub history_store: HistoryStore,
    pub unwitnessed_commit: Option<u64>,
    pub unwitnessed_decision: Option<u64>,
    pub witnesses: WitnessSets<WorkerId>,
    pub recovery: Recovery,
    pub keys: Keys,
    pub suspects: Vec<Suspect>,
    pub drops: Drops,
    pub moves: Moves<WorkerId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tables {
    pub names: BTreeMap<String, JobId>,
    pub versions: BTreeMap<JobId, Version>,
    pub without_manifest: Vec<JobId>,
    pub tombstones: Vec<JobId>,
    pub doubtful: Vec<JobId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Jobs {
    pub running: Vec<Job>,
    pub ended: BTreeMap<String, Ended>,
    pub ended_order: Vec<String>,
    pub ended_bytes: usize,
    pub with_tables: Vec<(String, JobId)>,
    pub forgotten: Forgotten,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ended {
    pub job: Job,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forgotten {
    #[serde(with = "As::<Seq<(Same, Same)>>")]
    pub chosen: BTreeMap<NameHash, ForgottenState>,
    pub generated_until: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recovery {
    pub state: RecoveryState,
    pub epoch: u64,
    pub dropped: Vec<Dropped>,
    pub drops_recorded: u64,
    pub revoked_at: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dropped {
    pub sequence: u64,
    pub version: JobId,
    pub name: Option<NameHash>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Drops {
    pub latest: Vec<DropEntry>,
    pub forgotten_until: u64,
    pub confirmed_until: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DropEntry {
    pub sequence: u64,
    pub version: JobId,
    pub token: u64,
}
