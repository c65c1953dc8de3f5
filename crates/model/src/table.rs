//! Tables, and the files that they are made of.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{JobId, Labels, Object, SegmentId, WorkerId};

/// One version of a table. For the result of a join, this is its manifest.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Table {
    /// The job that made this version.
    pub job: JobId,
    pub schema: Schema,
    pub files: Vec<TableFile>,
}

impl Table {
    pub fn bytes(&self) -> u64 {
        self.files.iter().map(|file| file.facts.bytes).sum()
    }

    pub fn is_in_s3(&self) -> bool {
        self.files.first().is_some_and(|file| matches!(file.location, Location::Object(_)))
    }

    pub fn rows(&self) -> u64 {
        self.files.iter().map(|file| file.facts.rows).sum()
    }
}

/// A Parquet file with no rows, so that crates that handle no rows need not know what is in one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Schema(pub Vec<u8>);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableFile {
    pub location: Location,
    pub facts: FileFacts,
    /// Columns of the table that are not in the file.
    pub labels: Labels,
    /// The workers that were last known to have a copy.
    pub holders: Vec<WorkerId>,
}

/// Where a holder keeps its copy of a file.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Location {
    /// A relative path under the worker's `--input`.
    Input(String),
    /// In the worker's own store: part of a result, or a loaded file.
    Store(SegmentId),
    /// In S3, where every worker can read it. It has no holders, and no checksum but its ETag.
    Object(Box<Object>),
}

impl Location {
    pub fn segment(&self) -> Option<SegmentId> {
        if let Location::Store(segment) = self { Some(*segment) } else { None }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Location::Input(path) => f.write_str(path),
            Location::Object(object) => object.url.fmt(f),
            Location::Store(segment) => write!(f, "segment {segment}"),
        }
    }
}

/// What planning needs to know about a Parquet file, and what proves that a copy is true.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileFacts {
    pub bytes: u64,
    pub rows: u64,
    /// An estimate of the rows' size in memory.
    pub decoded_bytes: u64,
    /// The most splits into which the file can be cut without much repeated reading; at least 1.
    pub parts_max: u32,
    pub checksum: Checksum,
}

/// A hash of every byte of a file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checksum(pub u64);

/// The rows of a split: part `index` when its file is cut into `count`. Where the cuts fall
/// depends on the file's footer alone, so every holder finds the same rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Part {
    pub index: u32,
    pub count: u32,
}
