//! Reading splits into runs, and sampling them for a plan.

use std::time::Duration;

use lazyjoin_model::{
    Deletes, FileStats, JobId, JoinSpec, Location, Part, PartitionValues, Schema, Side, Sides,
    Span, Split, SplitId, SplitTotals, Table, TableFile, WorkerId,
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
    /// For all of a file that has no deletes, and is read outside any join.
    pub fn whole(file: &TableFile) -> Scan {
        let (part, number) = (Part { index: 0, count: 1 }, None);
        let split = Split { file: 0, part, only_dirty: false, number, is_result: false };
        let table = Table::new(JobId(0), Schema::default(), vec![file.clone()]);
        Scan::of(SplitId { side: Side::Left, index: 0 }, split, &table)
    }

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
    pub census: Option<Census>,
}

/// Many workers pool their samples, to find keys that are too rare for one sample to repeat. Each counts one
/// range of the keys, and answers with those that are popular, and with the `rows` of all samples that it had.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Census {
    pub members: Vec<WorkerId>,
    /// That of the member who is asked, and of its range.
    pub position: u32,
    /// For each member's sample.
    pub rows_max: u32,
    /// The part of the table's rows that makes a key popular.
    pub part_min: f64,
    /// No member waits longer for the others.
    pub time: Duration,
}

impl Census {
    pub fn range_of(key: u32, ranges: usize) -> usize {
        ((u64::from(key) * ranges as u64) >> 32) as usize
    }

    /// How much longer to wait for the last members, if so many have been heard in the time that it `took`.
    pub fn grace(heard: usize, members: usize, took: Duration) -> Option<Duration> {
        (4 * heard >= 3 * members).then_some(took / 2)
    }
}

/// Asks a sample of about `rows_max` rows for the keys whose hash is at most `hash_max`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NarrowKeys {
    pub hash_max: u32,
    pub rows_max: u32,
}
