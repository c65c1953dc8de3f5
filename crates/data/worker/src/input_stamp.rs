//! Shows that an input file is unchanged, without reading it.
//!
//! A *stamp* is the file's inode, size, time of modification and time of change. A program can keep the first
//! three as they were, but not the last. Two kinds of file have no stamp:
//!
//! - one that has only just changed, since a write within the same tick of the clock would leave all four alone;
//! - one on a file system that is not known to take the time of change from this machine's clock.

use std::fs::{File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

/// Longer than the coarsest tick of those file systems, which is one second.
const SETTLED_AFTER: Duration = Duration::from_secs(2);
/// The `f_type` of ext4, XFS, Btrfs, ZFS, F2FS, bcachefs, tmpfs and overlayfs.
const LOCAL_FILE_SYSTEMS: [u32; 8] = [
    0xef53,
    0x5846_5342,
    0x9123_683e,
    0x2fc1_2fc1,
    0xf2f5_2010,
    0xca45_1a4e,
    0x0102_1994,
    0x794c_7630,
];

/// The state of a file, as far as its inode shows it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct InputStamp {
    pub inode: u64,
    pub bytes: u64,
    pub modified: (i64, i64),
    pub changed: (i64, i64),
}

impl InputStamp {
    /// The stamp of a file that was opened after `opening_at`, if any later write is sure to change it.
    pub fn settled(metadata: &Metadata, is_local: bool, opening_at: SystemTime) -> Option<Self> {
        let stamp = InputStamp::of(metadata);
        let limit = opening_at.duration_since(UNIX_EPOCH + SETTLED_AFTER).ok()?;
        let is_settled = stamp.changed < (limit.as_secs() as i64, limit.subsec_nanos().into());
        (is_local && is_settled).then_some(stamp)
    }

    pub fn of(metadata: &Metadata) -> InputStamp {
        let (inode, bytes) = (metadata.ino(), metadata.len());
        let modified = (metadata.mtime(), metadata.mtime_nsec());
        InputStamp { inode, bytes, modified, changed: (metadata.ctime(), metadata.ctime_nsec()) }
    }
}

pub fn is_on_local_file_system(file: &File) -> bool {
    rustix::fs::fstatfs(file).is_ok_and(|it| LOCAL_FILE_SYSTEMS.contains(&(it.f_type as u32)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_has_no_stamp_while_another_write_could_fall_in_the_same_tick_or_on_a_foreign_clock() {
        let file = tempfile::tempfile().unwrap();
        file.set_modified(UNIX_EPOCH).unwrap();
        let metadata = file.metadata().unwrap();
        let changed =
            UNIX_EPOCH + Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32);
        let has_stamp = |is_local, at| InputStamp::settled(&metadata, is_local, at).is_some();
        for early in [changed - SETTLED_AFTER, changed, changed + SETTLED_AFTER] {
            assert!(!has_stamp(true, early));
        }
        assert!(has_stamp(true, changed + SETTLED_AFTER + Duration::from_nanos(1)));
        assert!(!has_stamp(false, changed + 2 * SETTLED_AFTER));
    }
}
