//! The copies that the leader may be counting on, and what this process last saw of each.
//!
//! At the start of each session the leader compares this worker's listing with the catalog, and
//! from then on it credits the worker only with files that the worker has stored or listed. So the
//! inventory includes all that the catalog says this worker has. A copy is reported lost only if it
//! is in the inventory, and never merely because some reader asked for a file that is not there.
//!
//! ```text
//! Healthy ──touched, or a read fails──> Suspect ──the scrub cannot read it──> UnreadableSince
//!    ^                                                                           │ for 10 s
//!    └────────── the scrub reads it, from any condition ────────── ReportedLost <┘
//! ```
//!
//! A file that is missing, or has the wrong length or checksum, is reported lost at once.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use lazyjoin_model::{FileStats, JobId, SegmentId, managed_serial};
use lazyjoin_protocol::session::StoredCopy;
use tokio::sync::{Notify, mpsc};

use super::{DeletedJobs, names};
use crate::disk::{Disk, unless_absent};
use crate::node::Notice;
use crate::pool::lock;

/// A disk error may be temporary, so a copy is reported lost only if reads fail this far apart.
pub(super) const UNREADABLE_MAX: Duration = Duration::from_secs(10);
/// Segments take these locks in turn. With a single one, a thread that looks at every file of a slow
/// disk takes it again before any other wakes, and nothing is stored until it has seen them all.
const NAMING_LOCKS: usize = 256;

pub struct Inventory {
    disk: Arc<Disk>,
    notices: mpsc::UnboundedSender<Notice>,
    deleted_jobs: Arc<DeletedJobs>,
    state: Mutex<State>,
    /// See [`Inventory::naming`].
    naming: [Mutex<()>; NAMING_LOCKS],
    /// Wakes the scrub when a copy has become suspect.
    pub(super) suspect_found: Notify,
}

#[derive(Default)]
struct State {
    copies: HashMap<StoredCopy, Condition>,
    /// Every job that any of them belongs to.
    jobs: HashSet<JobId>,
    /// The serials that this process has written or read in full, and has synced. A job has an
    /// entry only once its folder, and every folder above it, has been synced.
    verified: HashMap<JobId, HashSet<u64>>,
    /// When each of the copies was last read from the disk and found sound, with the stamp that it had then.
    readings: HashMap<StoredCopy, (Instant, FileStamp)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Condition {
    /// Believed to be intact for as long as its file has this stamp.
    Healthy(FileStamp),
    /// Its file has been touched or a read has failed, so the scrub reads it at once.
    Suspect,
    UnreadableSince(Instant),
    /// It was reported lost, but its file keeps its name in case the disk recovers.
    ReportedLost,
}

/// What changes when something other than this process replaces a file, or writes to it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct FileStamp {
    inode: u64,
    modified: (i64, i64),
}

impl FileStamp {
    pub fn of(metadata: &Metadata) -> FileStamp {
        FileStamp { inode: metadata.ino(), modified: (metadata.mtime(), metadata.mtime_nsec()) }
    }
}

impl Inventory {
    pub(super) fn new(
        disk: Arc<Disk>,
        notices: mpsc::UnboundedSender<Notice>,
        deleted_jobs: Arc<DeletedJobs>,
    ) -> Inventory {
        let (state, suspect_found) = Default::default();
        let naming = std::array::from_fn(|_| Mutex::default());
        Inventory { disk, notices, deleted_jobs, state, naming, suspect_found }
    }

    /// Held from when a file of this segment is examined, renamed or removed until `state` agrees
    /// with the disk.
    fn naming(&self, copy: StoredCopy) -> MutexGuard<'_, ()> {
        lock(&self.naming[copy.segment.serial as usize % NAMING_LOCKS])
    }

    pub(super) fn path_of(&self, StoredCopy { segment, bytes, checksum }: StoredCopy) -> PathBuf {
        let stats = FileStats { bytes, checksum, ..FileStats::default() };
        names::segment_path(&self.disk.data, segment, &stats)
    }

    /// Renames a synced draft to the name of `copy`. A verified file that has got that name meanwhile
    /// stays, since the leader may be counting on a reading of it.
    pub(super) fn add(&self, draft: &Path, copy: StoredCopy) -> io::Result<()> {
        let (_naming, stamp) = (self.naming(copy), FileStamp::of(&draft.metadata()?));
        let is_untouched =
            |it: Metadata| self.condition(copy) == Some(Condition::Healthy(FileStamp::of(&it)));
        if self.is_verified(copy.segment) && self.path_of(copy).metadata().is_ok_and(is_untouched) {
            return fs::remove_file(draft);
        }
        fs::rename(draft, self.path_of(copy))?;
        let mut state = lock(&self.state);
        state.unverify(copy.segment);
        state.readings.remove(&copy);
        state.entry(copy).insert_entry(Condition::Healthy(stamp));
        Ok(())
    }

    /// Makes `to` a hard link to `from`. Returns whether this process has verified that very file, and
    /// nothing has touched it since.
    pub(super) fn link(&self, from: StoredCopy, to: StoredCopy) -> io::Result<bool> {
        let (_naming, path) = (self.naming(to), self.path_of(to));
        fs::hard_link(self.path_of(from), &path)?;
        let healthy = Condition::Healthy(FileStamp::of(&path.metadata()?));
        self.unverify(to.segment);
        let mut state = lock(&self.state);
        state.entry(to).insert_entry(healthy);
        let reading = state.readings.get(&from).map(|&it| (to, it));
        state.readings.extend(reading);
        drop(state);
        Ok(self.condition(from) == Some(healthy) && self.is_verified(from.segment))
    }

    /// Forgets a copy and calls `delete`, so that no check can report the file as lost in between.
    pub(super) fn remove<T>(&self, copy: StoredCopy, delete: impl FnOnce() -> T) -> T {
        let _naming = self.naming(copy);
        lock(&self.state).copies.remove(&copy);
        lock(&self.state).readings.remove(&copy);
        delete()
    }

    pub(super) fn forget_job(&self, job: JobId) {
        let mut state = lock(&self.state);
        state.verified.remove(&job);
        state.jobs.remove(&job);
        state.copies.retain(|copy, _| copy.segment.job != job);
        state.readings.retain(|copy, _| copy.segment.job != job);
    }

    /// Syncs the directory entries of a job's segments whose bytes are known to be right and synced.
    pub(super) fn mark_verified(&self, job: JobId, serials: &[u64]) -> io::Result<()> {
        let folder = names::job_folder(&self.disk.data, job);
        let folder_is_synced = lock(&self.state).verified.contains_key(&job);
        if folder_is_synced { self.disk.sync(&folder) } else { self.disk.sync_upwards(&folder) }?;
        lock(&self.state).verified.entry(job).or_default().extend(serials);
        Ok(())
    }

    pub(super) fn is_verified(&self, segment: SegmentId) -> bool {
        let state = lock(&self.state);
        state.verified.get(&segment.job).is_some_and(|serials| serials.contains(&segment.serial))
    }

    /// Whether the file was read within `age`, and nothing has touched it since.
    pub(super) fn was_read_within(&self, copy: StoredCopy, age: Duration) -> bool {
        let state = lock(&self.state);
        state.readings.get(&copy).is_some_and(|&(at, stamp)| {
            at.elapsed() <= age && state.copies.get(&copy) == Some(&Condition::Healthy(stamp))
        })
    }

    /// Has the segment read again before it is next confirmed. Does not block.
    pub fn unverify(&self, segment: SegmentId) {
        lock(&self.state).unverify(segment);
    }

    pub(super) fn unverify_job(&self, job: JobId) {
        lock(&self.state).verified.remove(&job);
    }

    /// Remembers a file that was listed, and returns whether it counts as a copy.
    pub(super) fn record_listed(&self, copy: StoredCopy) -> bool {
        let _naming = self.naming(copy);
        let seen = match unless_absent(self.path_of(copy).metadata()) {
            Ok(Some(metadata)) if metadata.len() == copy.bytes => {
                Condition::Healthy(FileStamp::of(&metadata))
            }
            Ok(_) => return false,
            Err(_) => Condition::Suspect,
        };
        *lock(&self.state).entry(copy).or_insert(seen) != Condition::ReportedLost
    }

    /// Checks that a remembered copy is there, has its length and has not been touched.
    pub fn check(&self, copy: StoredCopy) {
        let _naming = self.naming(copy);
        let Some(condition) = self.condition(copy) else { return };
        match unless_absent(self.disk.watch(|| self.path_of(copy).metadata())) {
            Ok(None) => self.report_lost(copy, None),
            Ok(Some(metadata)) if metadata.len() != copy.bytes => self.rename_as_damaged(copy),
            Ok(Some(metadata)) if condition == Condition::Healthy(FileStamp::of(&metadata)) => {}
            _ => self.mark_suspect(copy),
        }
    }

    /// Takes a damaged file out of service, unless a new copy has already taken its place.
    pub fn set_aside(&self, copy: StoredCopy, inode: u64) {
        let _naming = self.naming(copy);
        match unless_absent(self.path_of(copy).metadata()) {
            Ok(Some(metadata)) if metadata.ino() == inode => self.rename_as_damaged(copy),
            _ => self.mark_suspect(copy),
        }
    }

    /// Has the copy read again by the scrub, and before it is next confirmed. Does not block.
    pub fn mark_suspect(&self, copy: StoredCopy) {
        let mut state = lock(&self.state);
        state.unverify(copy.segment);
        if let Some(condition @ Condition::Healthy(_)) = state.copies.get_mut(&copy) {
            *condition = Condition::Suspect;
            self.suspect_found.notify_one();
        }
    }

    /// The file that had this stamp has been read, and its checksum was right.
    pub(super) fn note_healthy(&self, copy: StoredCopy, stamp: FileStamp) {
        let mut state = lock(&self.state);
        let Some(condition) = state.copies.get_mut(&copy) else { return };
        if std::mem::replace(condition, Condition::Healthy(stamp)) == Condition::ReportedLost {
            tracing::info!(segment = %copy.segment, "a stored segment can be read again");
            self.notices.send(Notice::Uploaded(copy.segment.job)).ok();
        }
        state.readings.insert(copy, (Instant::now(), stamp));
    }

    /// The file could not be read, for a reason that concerns the file or its disk.
    pub(super) fn note_unreadable(&self, copy: StoredCopy, error: &io::Error) {
        let _naming = self.naming(copy);
        match self.condition(copy) {
            Some(Condition::Healthy(_) | Condition::Suspect) => {
                let mut state = lock(&self.state);
                state.unverify(copy.segment);
                state.copies.insert(copy, Condition::UnreadableSince(Instant::now()));
                drop(state);
                self.suspect_other_names(copy);
            }
            Some(Condition::UnreadableSince(since)) if since.elapsed() >= UNREADABLE_MAX => {
                tracing::warn!(segment = %copy.segment, %error, "a stored segment cannot be read");
                self.report_lost(copy, Some(Condition::ReportedLost));
            }
            _ => {}
        }
    }

    /// Does not block.
    pub(super) fn copies(&self, is_wanted: impl Fn(Condition) -> bool) -> Vec<StoredCopy> {
        let state = lock(&self.state);
        state.copies.iter().filter(|(_, it)| is_wanted(**it)).map(|(copy, _)| *copy).collect()
    }

    /// Whether the copy was stored or listed, and has not been reported lost since. Does not block.
    pub fn holds(&self, copy: StoredCopy) -> bool {
        self.condition(copy).is_some_and(|it| it != Condition::ReportedLost)
    }

    /// The managed copies of an attached file that are in service, under any job. Does not block.
    pub fn managed_copies(&self, path: &str, stats: &FileStats) -> Vec<SegmentId> {
        let (serial, state) = (managed_serial(path, stats), lock(&self.state));
        let is_held = |&name: &SegmentId| {
            let condition = state.copies.get(&StoredCopy::new(name, stats));
            condition.is_some_and(|&it| it != Condition::ReportedLost)
        };
        state.jobs.iter().map(|&job| SegmentId { job, serial }).filter(is_held).collect()
    }

    /// Does not block.
    pub(super) fn condition(&self, copy: StoredCopy) -> Option<Condition> {
        lock(&self.state).copies.get(&copy).copied()
    }

    /// If the rename fails, the copy stays in the inventory as lost, so that no listing includes
    /// it.
    fn rename_as_damaged(&self, copy: StoredCopy) {
        tracing::warn!(segment = %copy.segment, "a stored segment is damaged");
        let path = self.path_of(copy);
        // A rename does nothing if both names are links to one file.
        fs::remove_file(names::set_aside(&path)).ok();
        let renamed = fs::rename(&path, names::set_aside(&path));
        self.report_lost(copy, renamed.err().map(|_| Condition::ReportedLost));
        self.suspect_other_names(copy);
    }

    /// Another name with these contents may be a link to the same file.
    fn suspect_other_names(&self, copy: StoredCopy) {
        let is_alike = |other: &StoredCopy| other.checksum == copy.checksum;
        let alike = Vec::from_iter(lock(&self.state).copies.keys().copied().filter(is_alike));
        alike.into_iter().for_each(|other| self.mark_suspect(other));
    }

    /// The caller holds `naming`, so the leader never hears of a loss after the copy that repairs
    /// it. The copy stays in the inventory only if a `condition` is given.
    fn report_lost(&self, copy: StoredCopy, condition: Option<Condition>) {
        let mut state = lock(&self.state);
        state.unverify(copy.segment);
        state.readings.remove(&copy);
        let earlier = match condition {
            Some(condition) => state.copies.insert(copy, condition),
            None => state.copies.remove(&copy),
        };
        if earlier != Some(Condition::ReportedLost) && !self.deleted_jobs.contains(copy.segment.job)
        {
            self.notices.send(Notice::Lost(copy.segment)).ok();
        }
    }
}

impl State {
    fn entry(&mut self, copy: StoredCopy) -> Entry<'_, StoredCopy, Condition> {
        self.jobs.insert(copy.segment.job);
        self.copies.entry(copy)
    }

    fn unverify(&mut self, segment: SegmentId) {
        if let Some(serials) = self.verified.get_mut(&segment.job) {
            serials.remove(&segment.serial);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_file_loses_its_name_though_a_link_to_it_was_set_aside_before() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(Disk::new(folder.path().into()));
        let inventory = Inventory::new(disk, mpsc::unbounded_channel().0, Arc::default());
        let copy = StoredCopy::new(SegmentId { job: JobId(1), serial: 0 }, &FileStats::default());
        let path = inventory.path_of(copy);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, "rot").unwrap();
        fs::hard_link(&path, names::set_aside(&path)).unwrap();
        inventory.set_aside(copy, path.metadata().unwrap().ino());
        assert!(!path.exists() && names::set_aside(&path).exists());
    }

    #[test]
    fn a_slow_call_on_one_file_holds_up_no_other_file() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(Disk::new(folder.path().into()));
        let inventory = Inventory::new(disk, mpsc::unbounded_channel().0, Arc::default());
        let [slow, other] = [0, 1].map(|serial| {
            StoredCopy::new(SegmentId { job: JobId(1), serial }, &FileStats::default())
        });
        let (done, outcome) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            done.send(inventory.remove(slow, || inventory.record_listed(other)))
        });
        assert_eq!(outcome.recv_timeout(Duration::from_secs(300)), Ok(false));
    }
}
