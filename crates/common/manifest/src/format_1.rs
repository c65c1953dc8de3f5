//! The manifests that lazyjoin 0.1 wrote. They have no format number and no checksum, exist only
//! for tables in the workers' own stores, and say neither when nor by which request they were made.

use lazyjoin_model::{
    Address, Checksum, CommitOrder, FileStats, JobId, Location, PartitionValues, Schema, SegmentId,
    Table, TableFile, Timestamp, WorkerId,
};
use serde::Deserialize;

use crate::{Manifest, default_site};

#[derive(Deserialize)]
pub struct Contents {
    /// It may be null, but a file without it is damaged.
    #[serde(deserialize_with = "Option::deserialize")]
    name: Option<String>,
    table: Version,
    workers: Vec<Option<String>>,
}

#[derive(Deserialize)]
struct Version {
    job: u64,
    schema: Vec<u8>,
    files: Vec<File>,
}

#[derive(Deserialize)]
struct File {
    location: FileLocation,
    #[serde(rename = "facts")]
    stats: Stats,
    #[serde(rename = "labels")]
    folders: String,
    holders: Vec<u32>,
}

#[derive(Deserialize)]
enum FileLocation {
    Store { job: u64, serial: u64 },
}

#[derive(Deserialize)]
struct Stats {
    bytes: u64,
    rows: u64,
    decoded_bytes: u64,
    parts_max: u32,
    checksum: u64,
}

impl Contents {
    pub fn into_manifest(self, written_at: Timestamp) -> Manifest {
        let Contents { name, table: Version { job, schema, files }, workers } = self;
        let files = files.into_iter().map(TableFile::from).collect();
        let worker = |address: String| {
            let address = Address(address);
            (address.clone(), default_site(&address))
        };
        Manifest {
            name,
            cluster: None,
            // Such a table reaches a later release only by a migration or a recovery, which raise the epoch.
            order: CommitOrder { epoch: 0, sequence: written_at.0 },
            table: Table::new(JobId(job), Schema(schema), files),
            workers: workers.into_iter().map(|address| address.map(worker)).collect(),
            redundancy: None,
            request: None,
            input_digests: None,
            record: None,
            replicated_folder: None,
            landmarks: Default::default(),
            write_marks: Vec::new(),
            kept_until: None,
            revision: 0,
            lineage: None,
        }
    }
}

impl From<File> for TableFile {
    fn from(File { location, stats, folders, holders }: File) -> TableFile {
        let FileLocation::Store { job, serial } = location;
        let Stats { bytes, rows, decoded_bytes, parts_max, checksum } = stats;
        let checksum = Checksum(checksum);
        TableFile {
            location: Location::Store(SegmentId { job: JobId(job), serial }),
            stats: FileStats { bytes, rows, decoded_bytes, parts_max, checksum },
            partition_values: PartitionValues::of_path(&folders),
            deletes: Vec::new(),
            holders: holders.into_iter().map(WorkerId).collect(),
        }
    }
}
