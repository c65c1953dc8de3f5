//! What the adapter of a table format gives the engine: one version of a table, as a schema and a
//! list of files. Nothing that takes a [`Snapshot`] knows which format it came from.

use lazyjoin_model::{Checksum, DeleteFiles, Deletes, PartitionValues, Schema};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    /// It has the partition columns too, and says how each column is found in a file.
    pub schema: Schema,
    /// In the order of their paths.
    pub files: Vec<SnapshotFile>,
    /// The lists that [`Deletes::Shared`] refers to.
    pub delete_files: Vec<DeleteFiles>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotFile {
    /// The file's location, as that is displayed: a URL, or a path relative to `--input`.
    pub path: String,
    /// How many rows it stores, including deleted ones, if the table's metadata says.
    pub rows: Option<u64>,
    pub partition_values: PartitionValues,
    pub deletes: Vec<Deletes>,
    /// A hash of what the table says of the file's addition, or zero if it says nothing. It tells the
    /// file from an earlier one of the same name and size, and stays the same when rows are deleted.
    pub addition: Checksum,
}

impl Snapshot {
    pub fn file(&self, path: &str) -> Option<&SnapshotFile> {
        let position = self.files.binary_search_by(|file| file.path.as_str().cmp(path));
        position.ok().map(|position| &self.files[position])
    }
}
