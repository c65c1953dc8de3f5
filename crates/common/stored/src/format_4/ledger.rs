//! A join's plan and ledger.

use super::*;

pub type Fingerprint = [u8; 4];
pub type Confirmations = BTreeMap<WorkerId, Confirmation>;
pub type Revision = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sides<T> {
    pub left: T,
    pub right: T,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub inputs: Sides<JobId>,
    pub result: Schema,
    pub partitioning: Partitioning,
    pub splits: Sides<Vec<Split>>,
    pub estimates: Sides<Estimate>,
    pub local_hot_sets: Option<LocalHotPartitions>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Partitioning {
    pub seed: u64,
    pub partitions: u32,
    pub local_hot_partitions: u32,
    pub popular: Vec<Fingerprint>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Split {
    pub file: u32,
    pub part: Part,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Estimate {
    pub stored_rows: u64,
    pub stored_bytes: u64,
    pub rows: u64,
    pub column_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocalHotPartitions {
    pub side: Side,
    pub owners: Vec<(WorkerId, Span)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Side {
    Left,
    Right,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Span {
    pub start: u32,
    pub end: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LedgerEntry {
    Totals(SplitId, SplitTotals),
    Accept(Segment, Vec<WorkerId>),
    AddCopy(SegmentId, WorkerId),
    DropCopy(SegmentId, WorkerId),
    Retire(SegmentId),
    Redo { serial_min: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SplitTotals {
    pub shipped: RowChecksum,
    pub dropped_rows: u64,
    pub dropped_null_keys: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowChecksum {
    pub rows: u64,
    pub hash_sum: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segment {
    pub id: SegmentId,
    pub cover: Cover,
    pub stats: FileStats,
    pub input_checksums: Sides<RowChecksum>,
    pub matched_rows: Sides<Option<u64>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cover {
    pub partitions: Span,
    pub splits: Sides<Span>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Confirmation {
    pub incarnation: Incarnation,
    pub revision: Revision,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ledger {
    pub extent: Extent,
    pub redundancy: Redundancy,
    pub totals: Sides<Vec<Option<SplitTotals>>>,
    #[serde(with = "As::<Seq<(Same, Same)>>")]
    pub segments: BTreeMap<SegmentId, Accepted>,
    pub uncovered: Region,
    pub retired: BTreeSet<SegmentId>,
    pub serial_min: u64,
    pub revision: Revision,
    pub covered_at: Revision,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extent {
    pub partitions: u32,
    pub splits: Sides<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Accepted {
    pub segment: Segment,
    pub copies: BTreeMap<WorkerId, Revision>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Region {
    pub slabs: BTreeMap<u32, Slab>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slab {
    pub end: u32,
    pub tiles: Vec<Sides<Span>>,
}
