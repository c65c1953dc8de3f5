//! Reading splits into runs, and sampling them for a plan.

use lazyjoin_model::{
    Deletes, FileStats, JoinSpec, Location, Part, PartitionValues, Schema, Sides, Span, SplitId,
    SplitTotals, TableFile,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    pub split: SplitId,
    pub location: Location,
    pub stats: FileStats,
    pub partition_values: PartitionValues,
    pub deletes: Vec<Deletes>,
    /// The file that has its deletion vector, if that is in the workers' stores.
    pub vector_file: Option<Box<TableFile>>,
    pub part: Part,
    /// Whether to keep only the rows whose class is in the stage's dirty set.
    pub only_dirty: bool,
    /// Whether the runs are to keep nothing but keys.
    pub keys_only: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scanned {
    pub split: SplitId,
    /// The pass at the time of the scan.
    pub pass: Span,
    pub keys_only: bool,
    pub totals: SplitTotals,
    /// The size of its runs, had every partition been kept.
    pub run_bytes: u64,
    /// The part of `run_bytes` that is in local hot partitions.
    pub local_hot_run_bytes: u64,
    /// The partitions that are far larger than others of their kind, each with its size in run
    /// bytes.
    pub heavy: Vec<(u32, u64)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    pub spec: JoinSpec,
    pub schemas: Sides<Schema>,
    pub seed: u64,
    pub scan: Scan,
    pub keys_max: u32,
}
