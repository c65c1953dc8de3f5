//! The files under a worker's `--input`.

use std::collections::BTreeMap;
use std::path::Path;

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
    /// The folders and files at which the listing has left the recognized file systems, or come back to them.
    pub borders: BTreeMap<String, Ground>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ground {
    Recognized,
    /// It may hide what lay there before.
    Foreign,
}

impl Sighting {
    /// What a file at this path lies on, or would.
    pub fn ground(&self, path: &str) -> Ground {
        let mut above = Path::new(path).ancestors().filter_map(Path::to_str);
        above.find_map(|it| self.borders.get(it).copied()).unwrap_or(Ground::Recognized)
    }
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
