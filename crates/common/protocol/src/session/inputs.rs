//! The files under a worker's `--input`.

use lazyjoin_model::{FileStats, InputState, Landmark, Schema};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Described {
    /// The distinct schemas among the files.
    pub schemas: Vec<Schema>,
    pub files: Vec<DescribedFile>,
    pub input: InputState,
    /// The folder is empty, or the nearest one above it that exists is.
    pub is_empty_folder: bool,
    pub sighting: Sighting,
}

/// Which file systems a listing was of. It is empty unless the question had landmarks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    /// Those of the question's landmarks whose file systems are still there.
    pub recognized: Vec<(Landmark, Recognition)>,
    /// Those of the files that were listed.
    pub landmarks: Vec<Landmark>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Recognition {
    /// The landmark is there, or this process has seen it in this very folder.
    Folder,
    /// This process has seen it under the same mount, in a folder that has since been replaced.
    Mount,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DescribedFile {
    /// Relative to `--input`.
    pub path: String,
    pub stats: FileStats,
    /// A position in [`Described::schemas`].
    pub schema_index: u32,
}
