//! The threads that wait for the disk, and the watch that notices when it hangs.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use lazyjoin_protocol::Fault;

use crate::litter::Litter;
use crate::pool::{Pool, lock};

const STALL: Duration = Duration::from_secs(5);

pub struct Disk {
    /// The `--data` folder.
    pub data: PathBuf,
    /// For reads and writes that a transfer is waiting for.
    pub streams: Pool,
    /// For syncs, listings and deletions, which can take long.
    pub chores: Pool,
    pub litter: Litter,
    under_way: Mutex<UnderWay>,
}

#[derive(Default)]
struct UnderWay {
    serial: u64,
    began: BTreeMap<u64, Instant>,
    busy: Duration,
    busy_since: Option<Instant>,
}

impl UnderWay {
    fn catch_up(&mut self, now: Instant) {
        self.busy += self.busy_since.map_or(Duration::ZERO, |since| now - since);
        self.busy_since = (!self.began.is_empty()).then_some(now);
    }
}

impl Disk {
    pub fn new(data: PathBuf) -> Disk {
        let (streams, chores) = (Pool::new("disk", 3, 0), Pool::new("sync", 6, 0));
        Disk { data, streams, chores, litter: Litter::default(), under_way: Mutex::default() }
    }

    /// Does an operation that should be brief, where [`Disk::is_stalled`] can see it.
    pub fn watch<T>(&self, operation: impl FnOnce() -> T) -> T {
        let serial = {
            let mut under_way = lock(&self.under_way);
            under_way.serial += 1;
            let serial = under_way.serial;
            under_way.began.insert(serial, Instant::now());
            under_way.catch_up(Instant::now());
            serial
        };
        let outcome = operation();
        let mut under_way = lock(&self.under_way);
        under_way.began.remove(&serial);
        under_way.catch_up(Instant::now());
        outcome
    }

    /// For how long some operation has been under way, since the last call.
    pub fn take_busy(&self, now: Instant) -> Duration {
        let mut under_way = lock(&self.under_way);
        under_way.catch_up(now);
        std::mem::take(&mut under_way.busy)
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        lock(&self.under_way).began.values().next().is_some_and(|&began| now - began > STALL)
    }

    /// Holds scratch and unfinished files: all that is worthless after a restart.
    pub fn scratch_folder(&self) -> PathBuf {
        self.data.join("scratch")
    }

    /// Makes a new file in the scratch folder, and the folder too if it has been wiped.
    pub fn create(&self, kind: &str) -> io::Result<(File, PathBuf)> {
        let folder = self.scratch_folder();
        let path = folder.join(format!("{kind}-{:016x}", rand::random::<u64>()));
        self.watch(|| {
            fs::create_dir_all(folder)?;
            Ok((File::options().read(true).write(true).create_new(true).open(&path)?, path))
        })
    }

    /// Deletes a file that [`Disk::create`] made, without waiting.
    pub fn discard(&self, file: File, path: PathBuf) {
        let litter = self.litter.clone();
        self.chores.detach(move || {
            litter.remove(path);
            // The last close frees the blocks, and so can take as long as the removal.
            drop(file);
        });
    }

    pub fn sync(&self, path: &Path) -> io::Result<()> {
        self.watch(|| File::open(path)?.sync_all())
    }

    /// Syncs `folder` and those above it, any of which may have been made again after a wipe.
    pub fn sync_upwards(&self, folder: &Path) -> io::Result<()> {
        for folder in folder.ancestors().take_while(|folder| folder.starts_with(&self.data)) {
            self.sync(folder)?;
        }
        // This one is not ours, and may not even be readable.
        self.sync(&self.data.join("..")).ok();
        Ok(())
    }

    /// Puts a small file in place whole, and syncs it.
    pub fn replace(&self, path: &Path, contents: &[u8]) -> io::Result<()> {
        let folder = path.parent().expect("the path is inside the data folder");
        let (mut file, draft) = self.create("draft")?;
        let placed = self.watch(|| {
            io::Write::write_all(&mut file, contents)?;
            file.sync_all()?;
            fs::create_dir_all(folder)?;
            fs::rename(&draft, path)
        });
        placed.inspect_err(|_| self.discard(file, draft))?;
        self.sync_upwards(folder)
    }
}

/// For an error in writing. An error that wraps a [`Fault`] gives it back.
pub fn write_fault(error: io::Error) -> Fault {
    match (error.kind(), error.downcast::<Fault>()) {
        (_, Ok(fault)) => fault,
        (io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded, _) => Fault::DiskFull,
        (_, Err(error)) => Fault::Disk(error.to_string()),
    }
}

/// For an error in reading a file that should be there.
pub fn read_fault(error: io::Error) -> Fault {
    match error.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::NotADirectory => Fault::Missing,
        io::ErrorKind::UnexpectedEof => Fault::Changed,
        _ => Fault::Disk(error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_stalled_only_while_an_old_operation_is_under_way() {
        let disk = Disk::new(PathBuf::new());
        let later = Instant::now() + 100 * STALL;
        assert!(disk.watch(|| disk.is_stalled(later)));
        assert!(!disk.is_stalled(later));
    }

    #[test]
    fn an_operation_under_way_counts_as_busy_once() {
        let (disk, later) = (Disk::new(PathBuf::new()), Instant::now() + 100 * STALL);
        assert_eq!(disk.take_busy(later), Duration::ZERO);
        assert!(disk.watch(|| disk.take_busy(later)) > Duration::ZERO);
        assert_eq!(disk.take_busy(later), Duration::ZERO);
    }

    #[test]
    fn a_full_disk_keeps_its_type() {
        assert_eq!(write_fault(rustix::io::Errno::NOSPC.into()), Fault::DiskFull);
        assert_eq!(write_fault(io::Error::other(Fault::ScratchFull)), Fault::ScratchFull);
    }
}
