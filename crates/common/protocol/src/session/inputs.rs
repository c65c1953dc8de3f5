//! The files under a worker's `--input`.

use lazyjoin_model::{FileStats, InputState, Schema};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Described {
    /// The distinct schemas among the files.
    pub schemas: Vec<Schema>,
    pub files: Vec<DescribedFile>,
    pub input: InputState,
    /// The folder is empty, or the nearest one above it that exists is.
    pub is_empty_folder: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DescribedFile {
    /// Relative to `--input`.
    pub path: String,
    pub stats: FileStats,
    /// A position in [`Described::schemas`].
    pub schema_index: u32,
}
