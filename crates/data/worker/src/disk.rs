//! The threads that wait for the disk, and the watch that notices when it hangs.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::Usage;
use rustix::io::Errno;

use crate::data_lock::DataLock;
use crate::deleter::Deleter;
use crate::pool::{COMPUTE_NICENESS, Pool, lock};
use crate::usage::blocked;

const CHECKS_AT_ONCE: usize = 2;
/// A check that takes no step for a few seconds is overdue.
const GIVING_WAY_MAX: Duration = Duration::from_millis(500);
const STALL: Duration = Duration::from_secs(5);
/// Marks a file in the scratch folder as this program's own.
const SCRATCH_SUFFIX: &str = ".lazyjoin";
/// Release 0.1 named its scratch files after these, with no suffix.
const UNSUFFIXED_KINDS: [&str; 3] = ["blocks", "draft", "runs"];

pub struct Disk {
    /// The `--data` folder.
    pub data: PathBuf,
    /// For reads and writes that a transfer is waiting for.
    pub streams: Pool,
    /// For syncs, listings and deletions, which can take long.
    pub file_ops: Pool,
    /// For reading stored files against their checksums, which must not wait for another job's scans.
    pub checks: Pool,
    pub deleter: Deleter,
    pub lock: DataLock,
    under_way: Mutex<UnderWay>,
    moved_bytes: AtomicU64,
}

pub struct Space {
    pub bytes: u64,
    pub free_bytes: u64,
}

#[derive(Default)]
struct UnderWay {
    serial: u64,
    began: BTreeMap<u64, (Instant, Operation)>,
    usage: Usage,
    busy_since: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
enum Operation {
    Data,
    Input,
    Check,
}

impl UnderWay {
    fn catch_up(&mut self, now: Instant) {
        self.usage.busy += self.busy_since.map_or(Duration::ZERO, |since| now - since);
        // An input that hangs says nothing about the speed of the data disk.
        let counts = |&(began, kind): &(Instant, Operation)| {
            kind == Operation::Data || (kind == Operation::Input && now - began <= STALL)
        };
        self.busy_since = self.began.values().any(counts).then_some(now);
    }
}

/// On a fast disk a check is all computing. It must not take the processors from the joins and the copies
/// that its commit waits for.
fn check_pool(files: usize) -> Pool {
    Pool::new("check", files.max(CHECKS_AT_ONCE), COMPUTE_NICENESS)
}

impl Disk {
    pub fn new(data: PathBuf) -> Disk {
        let (streams, file_ops) = (Pool::new("disk", 3, 0), Pool::new("sync", 6, 0));
        let (checks, (deleter, under_way, moved_bytes)) = (check_pool(0), Default::default());
        Disk {
            lock: DataLock::new(&data),
            data,
            streams,
            file_ops,
            checks,
            deleter,
            under_way,
            moved_bytes,
        }
    }

    /// Lets more files than usual be read back at once.
    pub fn checking_at_once(mut self, files: usize) -> Disk {
        self.checks = check_pool(files);
        self
    }

    /// Does an operation that should be brief, where [`Disk::is_stalled`] can see it.
    pub fn watch<T>(&self, operation: impl FnOnce() -> T) -> T {
        self.measure(Operation::Data, operation)
    }

    /// Counts a read of `--input` as a use of the disk. It may be another disk, so it stalls nothing.
    pub fn count_input<T>(&self, read: impl FnOnce() -> T) -> T {
        self.measure(Operation::Input, read)
    }

    /// For reading a copy back. That would fill any disk, so it is no part of the usage,
    /// by which the leader judges whether the disk holds up a join.
    ///
    /// Its reads are large, and would take most of the disk from the job that they are for. So after each
    /// it lets the disk's other work end, but waits for no longer than the read has taken.
    pub fn watch_check<T>(&self, read: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let outcome = self.measure(Operation::Check, read);
        let took = began.elapsed().min(GIVING_WAY_MAX);
        let until = Instant::now() + took;
        while Instant::now() < until && lock(&self.under_way).busy_since.is_some() {
            blocked(|| std::thread::sleep(took / 16));
        }
        outcome
    }

    fn measure<T>(&self, kind: Operation, operation: impl FnOnce() -> T) -> T {
        let serial = {
            let mut under_way = lock(&self.under_way);
            under_way.serial += 1;
            let serial = under_way.serial;
            under_way.began.insert(serial, (Instant::now(), kind));
            under_way.catch_up(Instant::now());
            serial
        };
        let outcome = blocked(operation);
        let mut under_way = lock(&self.under_way);
        under_way.usage.work += u64::from(kind != Operation::Check);
        under_way.began.remove(&serial);
        under_way.catch_up(Instant::now());
        outcome
    }

    /// The operations since the last call, and for how long any was under way.
    pub fn take_usage(&self, now: Instant) -> Usage {
        let mut under_way = lock(&self.under_way);
        under_way.catch_up(now);
        std::mem::take(&mut under_way.usage)
    }

    /// Counts what an operation has read or written. A disk that does a few large ones is not slow.
    pub fn note_bytes(&self, bytes: usize) {
        self.moved_bytes.fetch_add(bytes as u64, Ordering::Relaxed);
    }

    /// Those since the last call.
    pub fn take_bytes(&self) -> u64 {
        self.moved_bytes.swap(0, Ordering::Relaxed)
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        lock(&self.under_way)
            .began
            .values()
            .any(|&(began, kind)| kind != Operation::Input && now - began > STALL)
    }

    /// Holds scratch and unfinished files: all that is worthless after a restart.
    pub fn scratch_folder(&self) -> PathBuf {
        self.data.join("scratch")
    }

    /// Makes a new file in the scratch folder, and the folder too if it has been wiped.
    pub fn create(&self, kind: &str) -> io::Result<(File, PathBuf)> {
        self.watch(|| {
            let path = self.new_scratch_path(kind)?;
            Ok((File::options().read(true).write(true).create_new(true).open(&path)?, path))
        })
    }

    /// Gives an existing file a second name in the scratch folder.
    pub fn link(&self, file: &Path) -> io::Result<PathBuf> {
        self.watch(|| {
            let path = self.new_scratch_path("link")?;
            fs::hard_link(file, &path).map(|()| path)
        })
    }

    /// Makes the data folder and those in it, but none above it. A join with no cluster removes its
    /// workspace while a thread may still write, and that must not bring the workspace back.
    pub fn make_folder(&self, folder: &Path) -> io::Result<()> {
        if folder.is_dir() {
            return Ok(());
        }
        if let Some(parent) = folder.parent().filter(|it| it.starts_with(&self.data)) {
            self.make_folder(parent)?;
        }
        fs::create_dir(folder).or_else(|error| if folder.is_dir() { Ok(()) } else { Err(error) })
    }

    fn new_scratch_path(&self, kind: &str) -> io::Result<PathBuf> {
        let folder = self.scratch_folder();
        self.make_folder(&folder)?;
        Ok(folder.join(format!("{kind}-{:016x}{SCRATCH_SUFFIX}", rand::random::<u64>())))
    }

    /// Deletes the files that [`Disk::create`] has made, in any process. The folder may have been
    /// there before lazyjoin was, so it stays, with whatever else is in it.
    pub fn clear_scratch(&self) {
        for entry in fs::read_dir(self.scratch_folder()).into_iter().flatten().flatten() {
            if entry.file_name().to_str().is_some_and(is_scratch_name) {
                fs::remove_file(entry.path()).ok();
            }
        }
    }

    /// Keeps a file that lies where the worker is about to write, but that it cannot read as its
    /// own. It may be damaged, or may be somebody else's.
    pub fn set_aside(&self, name: &str) {
        let path = self.data.join(name);
        let aside = self.data.join(format!("{name}.set-aside-{:08x}", rand::random::<u32>()));
        if fs::rename(&path, &aside).is_ok() {
            tracing::warn!("cannot use {}, so it was kept as {}", path.display(), aside.display());
        }
    }

    /// Deletes a file that [`Disk::create`] made, without waiting.
    pub fn discard(&self, file: File, path: PathBuf) {
        let deleter = self.deleter.clone();
        self.file_ops.detach(move || {
            deleter.remove(path);
            // The last close frees the blocks, and so can take as long as the removal.
            drop(file);
        });
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        self.space().map(|it| it.free_bytes)
    }

    pub fn space(&self) -> io::Result<Space> {
        let space = self.watch(|| rustix::fs::statvfs(&self.data).map_err(io::Error::from))?;
        let [bytes, free_bytes] =
            [space.f_blocks, space.f_bavail].map(|it| it.saturating_mul(space.f_frsize));
        Ok(Space { bytes, free_bytes })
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
    pub fn replace(&self, path: &Path, mut contents: impl io::Read) -> io::Result<()> {
        let (mut file, draft) = self.create("draft")?;
        if let Err(error) = self.watch(|| io::copy(&mut contents, &mut file)) {
            self.discard(file, draft);
            return Err(error);
        }
        self.put_in_place(file, draft, path)
    }

    /// Syncs a draft, and gives it its name. It is discarded if that fails.
    pub fn put_in_place(&self, file: File, draft: PathBuf, path: &Path) -> io::Result<()> {
        let folder = path.parent().expect("the path is inside the data folder");
        let placed = self.watch(|| {
            file.sync_all()?;
            self.make_folder(folder)?;
            fs::rename(&draft, path)
        });
        placed.inspect_err(|_| self.discard(file, draft))?;
        self.sync_upwards(folder)
    }
}

fn is_scratch_name(name: &str) -> bool {
    let stem = name.strip_suffix(SCRATCH_SUFFIX);
    stem.unwrap_or(name).rsplit_once('-').is_some_and(|(kind, id)| {
        let is_id = id.len() == 16 && id.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'));
        is_id && (stem.is_some() || UNSUFFIXED_KINDS.contains(&kind))
    })
}

/// Tells a file that is known not to exist from one that could not be looked at.
pub fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{NotADirectory, NotFound};
    match outcome {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Errors such as running out of descriptors say nothing about the file, however long they last.
pub fn is_transient_process_error(error: &io::Error) -> bool {
    let errors =
        [Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::AGAIN, Errno::INTR, Errno::INVAL];
    Errno::from_io_error(error).is_some_and(|errno| errors.contains(&errno))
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
    fn a_wiped_data_folder_is_made_again_but_a_removed_workspace_is_not() {
        let workspace = tempfile::tempdir().unwrap();
        let disk = Disk::new(workspace.path().join("worker"));
        disk.create("run").unwrap();
        fs::remove_dir_all(&workspace).unwrap();
        assert!(disk.create("run").is_err() && !workspace.path().exists());
    }

    #[test]
    fn a_disk_is_stalled_only_while_an_old_operation_is_under_way() {
        let disk = Disk::new(PathBuf::new());
        let later = Instant::now() + 100 * STALL;
        assert!(disk.watch(|| disk.is_stalled(later)));
        assert!(!disk.is_stalled(later));
        assert!(!disk.count_input(|| disk.is_stalled(later)));
    }

    #[test]
    fn an_operation_under_way_counts_as_busy_once() {
        let (disk, later) = (Disk::new(PathBuf::new()), Instant::now() + 100 * STALL);
        assert_eq!(disk.take_usage(later).busy, Duration::ZERO);
        assert!(disk.watch(|| disk.take_usage(later).busy) > Duration::ZERO);
        assert_eq!(disk.take_usage(later).busy, Duration::ZERO);
    }

    #[test]
    fn a_check_can_stall_but_is_no_usage() {
        let (disk, later) = (Disk::new(PathBuf::new()), Instant::now() + 100 * STALL);
        assert!(disk.watch_check(|| disk.is_stalled(later)));
        assert_eq!(disk.take_usage(later), Usage::default());
    }

    #[test]
    fn a_check_waits_for_other_work_but_not_for_ever() {
        let (disk, took) = (Disk::new(PathBuf::new()), Duration::from_millis(20));
        let began = Instant::now();
        disk.watch(|| disk.watch_check(|| std::thread::sleep(took)));
        assert!(began.elapsed() >= 2 * took);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_check_takes_no_processor_before_a_join() {
        let niceness = || rustix::process::nice(0).unwrap();
        let joins = Pool::new("compute", 1, COMPUTE_NICENESS);
        let disk = Disk::new(PathBuf::new());
        assert_eq!(disk.checks.run(niceness).await, joins.run(niceness).await);
    }

    #[test]
    fn a_full_disk_keeps_its_type() {
        assert_eq!(write_fault(rustix::io::Errno::NOSPC.into()), Fault::DiskFull);
        assert_eq!(write_fault(io::Error::other(Fault::ScratchFull)), Fault::ScratchFull);
    }
}
