//! A note that outlasts the worker's process, but not its machine's uptime.
//!
//! A worker that restarts cannot tell an old disk from an intact one by the disk alone. So it also keeps
//! its newest witnessed position in `/dev/shm`, which no backup of a disk has. The note names the boot,
//! in case that folder is on a disk after all. A note that is missing only costs the worker this proof.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use lazyjoin_model::{Address, ClusterId};
use xxhash_rust::xxh3::xxh3_64;

/// A worker that starts removes the oldest notes beyond this many. Each takes one page.
const NOTES_MAX: usize = 2048;
/// Every note has this length, so that one write replaces all of it.
const NOTE_BYTES: usize = 128;

/// The notes of the worker at one address. They follow the address and not `--data`, because the
/// address is what the coordinators count.
pub struct MachineMemory {
    folder: PathBuf,
    boot: String,
    address: u64,
}

impl MachineMemory {
    /// Returns `None` on a system that has no such memory. Blocks.
    pub fn open(address: &Address) -> Option<MachineMemory> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        Some(MachineMemory::within(Path::new("/dev/shm"), boot.trim(), address))
    }

    pub fn within(parent: &Path, boot: &str, address: &Address) -> MachineMemory {
        let folder = parent.join(format!("lazyjoin-marks-{}", user()));
        let memory =
            MachineMemory { folder, boot: boot.into(), address: xxh3_64(address.0.as_bytes()) };
        memory.remove_oldest().ok();
        memory
    }

    pub fn read(&self, cluster: ClusterId) -> Option<String> {
        let note =
            self.check_folder().and_then(|()| fs::read_to_string(self.path(cluster))).ok()?;
        Some(note.strip_prefix(&self.boot)?.trim().into())
    }

    /// It fails only if an earlier note is left, which a later process would believe.
    pub fn write(&self, cluster: ClusterId, text: &str) -> io::Result<()> {
        let (path, note) = (self.path(cluster), format!("{} {text}", self.boot));
        let written = self.check_folder().and_then(|()| {
            let file = File::options().write(true).create(true).truncate(false).open(&path)?;
            file.write_all_at(format!("{note:NOTE_BYTES$}").as_bytes(), 0)
        });
        match written {
            Err(_) if self.check_folder().is_err() || !path.exists() => Ok(()),
            Err(_) => fs::remove_file(path),
            Ok(()) => Ok(()),
        }
    }

    fn path(&self, cluster: ClusterId) -> PathBuf {
        self.folder.join(format!("{cluster}-{:016x}", self.address))
    }

    /// Anybody can write to the parent, so the folder counts only if it is this user's alone.
    fn check_folder(&self) -> io::Result<()> {
        DirBuilder::new().mode(0o700).create(&self.folder).ok();
        let found = fs::symlink_metadata(&self.folder)?;
        let is_ours = found.is_dir() && found.uid() == user() && found.mode() & 0o077 == 0;
        is_ours.then_some(()).ok_or(io::ErrorKind::PermissionDenied.into())
    }

    fn remove_oldest(&self) -> io::Result<()> {
        self.check_folder()?;
        let mut notes = Vec::from_iter(fs::read_dir(&self.folder)?.flatten());
        if let Some(surplus) = notes.len().checked_sub(NOTES_MAX) {
            notes.sort_by_cached_key(|note| note.metadata().and_then(|it| it.modified()).ok());
            notes[..surplus].iter().for_each(|note| _ = fs::remove_file(note.path()));
        }
        Ok(())
    }
}

fn user() -> u32 {
    rustix::process::geteuid().as_raw()
}
