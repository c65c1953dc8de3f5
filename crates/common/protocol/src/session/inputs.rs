//! The files under a worker's `--input`.

use std::collections::BTreeMap;
use std::path::Path;

use lazyjoin_model::{
    FileStats, Inode, InputState, Landmark, LeftOut, MountedDisk, Schema, WriteMark,
};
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
    pub disks: DiskReport,
    pub left_out: LeftOut,
}

/// The mounts that a listing has met.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DiskReport {
    pub mounted: Vec<MountedDisk>,
    /// Those of the question's disks that it should have met, and has not.
    pub gone: Vec<MountedDisk>,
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
    /// As it was when the file was opened. Present if the question had landmarks.
    pub state: Option<FileState>,
}

/// What a file's inode says. Times are in nanoseconds, by the file system's clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileState {
    pub inode: Inode,
    pub modified_at: u64,
    pub changed_at: u64,
    pub write_mark: WriteMark,
}

/// What lies at one path under `--input`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Presence {
    Present {
        bytes: u64,
        inode: Inode,
        write_mark: WriteMark,
    },
    Absent,
    /// The worker could not look.
    Unknown,
}
