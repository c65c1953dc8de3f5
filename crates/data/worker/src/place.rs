//! Tells files, folders and mounts apart from others that have taken their paths.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use lazyjoin_model::{Inode, WriteMark};
use lazyjoin_protocol::session::FileState;
use xxhash_rust::xxh3::xxh3_64;

/// A folder, on one mount. Its number alone would not do, since the top folder of every ext4 disk has the same.
#[derive(Clone, Copy, PartialEq)]
pub struct Place {
    pub identity: Inode,
    pub mount: MountId,
}

/// A device, and the id of a mount of it. A folder that is bound elsewhere can go missing by itself.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct MountId {
    pub device: u64,
    id: Option<u64>,
}

impl Place {
    /// Blocks.
    pub fn of(path: &Path) -> io::Result<Place> {
        let metadata = path.metadata()?;
        // A folder's time of change moves with every file in it.
        let identity = Inode { number: metadata.ino(), born_at: born_at(&metadata).unwrap_or(0) };
        Ok(Place { identity, mount: MountId::of(path, &metadata) })
    }
}

impl MountId {
    /// Blocks.
    pub fn of(path: &Path, metadata: &Metadata) -> MountId {
        MountId { device: metadata.dev(), id: mount_id(path) }
    }

    /// A subvolume has a device of its own, but comes and goes like any folder.
    pub fn is_same_mount(self, other: MountId) -> bool {
        self.id == other.id && (self.id.is_some() || self.device == other.device)
    }
}

pub fn state_of(file: &Metadata) -> FileState {
    let changed_at = nanoseconds(file.ctime(), file.ctime_nsec());
    let inode = Inode { number: file.ino(), born_at: born_at(file).unwrap_or(changed_at) };
    let modified_at = nanoseconds(file.mtime(), file.mtime_nsec());
    // Marks are stored, so this must never change.
    let marked = [file.ino(), born_at(file).unwrap_or(0), file.len(), modified_at];
    let write_mark = WriteMark(xxh3_64(marked.map(u64::to_le_bytes).as_flattened()));
    FileState { inode, modified_at, changed_at, write_mark }
}

fn born_at(metadata: &Metadata) -> Option<u64> {
    let nanoseconds = metadata.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos();
    (nanoseconds > 0).then_some(nanoseconds as u64)
}

fn nanoseconds(seconds: i64, fraction: i64) -> u64 {
    (seconds.max(0) as u64).saturating_mul(1_000_000_000).saturating_add(fraction as u64)
}

#[cfg(target_os = "linux")]
fn mount_id(path: &Path) -> Option<u64> {
    use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
    /// `STATX_MNT_ID_UNIQUE`. Kernels before 6.8 give an id that a later mount may have again.
    const NEVER_REUSED: StatxFlags = StatxFlags::from_bits_retain(0x4000);
    let wanted = StatxFlags::MNT_ID | NEVER_REUSED;
    let about = statx(CWD, path, AtFlags::empty(), wanted).ok()?;
    (about.stx_mask & wanted.bits() != 0).then_some(about.stx_mnt_id)
}

#[cfg(not(target_os = "linux"))]
fn mount_id(_: &Path) -> Option<u64> {
    None
}
