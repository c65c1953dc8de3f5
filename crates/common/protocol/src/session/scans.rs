//! Reading splits into runs, and sampling them for a plan.

use lazyjoin_model::{
    Deletes, FileStats, JoinSpec, Location, Part, PartitionValues, Schema, Sides, Span, Split,
    SplitId, SplitTotals, Table, TableFile,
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
    /// See [`Split::number`].
    pub number: Option<u32>,
    /// See [`Split::is_result`].
    pub is_result: bool,
    /// Whether the runs are to keep nothing but keys.
    pub keys_only: bool,
}

impl Scan {
    /// For whole rows, from where the table has the file.
    pub fn of(
        split: SplitId,
        Split { file, part, only_dirty, number, is_result }: Split,
        table: &Table,
    ) -> Scan {
        let file = &table.files[file as usize];
        let (deletes, vector_file) =
            (table.deletes_of(file), table.vector_file_of(file).cloned().map(Box::new));
        let TableFile { location, stats, partition_values, .. } = file.clone();
        Scan {
            split,
            location,
            stats,
            partition_values,
            deletes,
            vector_file,
            part,
            only_dirty,
            number,
            is_result,
            keys_only: false,
        }
    }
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
    pub narrow: Option<NarrowKeys>,
}

/// Asks a sample of about `rows_max` rows for the keys whose hash is at most `hash_max`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NarrowKeys {
    pub hash_max: u32,
    pub rows_max: u32,
}
