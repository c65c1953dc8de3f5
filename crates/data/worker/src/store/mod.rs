//! The segments and manifests that this worker keeps under `--data`.
//!
//! ```text
//! store/JOB/SERIAL-BYTES-CHECKSUM.parquet    a segment
//! store/JOB/SERIAL-BYTES-CHECKSUM.damaged    one that failed its checksum
//! store/JOB/manifest.json                    the table's manifest, on a few workers
//! store/JOB/descriptions                     what an attach has learnt of the user's files
//! dropped/JOB-settled                        a record that this version was dropped
//! dropped/JOB                                the same by an earlier release, which may be false
//! recovered/JOB-renamed, JOB-kept            what a recovery has decided of this version
//! recovered/JOB-inherited                    an earlier release's version that was a table at the upgrade
//! recovered/EPOCH-TERM-INDEX-gap             an epoch that began unvouched, and `EPOCH-disproved`
//! spent/NAME, spent.lazyjoin                 the latest chosen job names that are used up, and all others
//! spare-records/NUMBER                       a spare file, to be renamed into such a record
//! records-receipt.lazyjoin                   how far other workers' records have been taken over
//! ```
//!
//! The folder is the only record, so it may be wiped or replaced at any time. A file gets its name
//! only once it is complete and synced. A damaged one is renamed, and only an order from the leader
//! deletes anything. Calls block unless they say otherwise.

mod adoption;
mod confirmation;
mod descriptions;
mod direct;
mod draft;
mod earlier_records;
mod inventory;
mod manifest_drafts;
mod manifests;
mod names;
mod old_names;
mod records;
mod scrub;
mod unlistable;

use std::collections::{HashMap, HashSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::{fs, io};

use lazyjoin_model::{FileStats, JobId, SegmentId};
use lazyjoin_protocol::Fault;
use tokio::sync::{Notify, mpsc};

pub use adoption::adopt;
pub use confirmation::{confirm, has, verify, verify_older};
pub use descriptions::{Descriptions, Records};
pub use direct::DirectReader;
pub use draft::Draft;
pub use earlier_records::follow_earlier_records;
pub use lazyjoin_protocol::session::StoredCopy;
pub use manifest_drafts::ManifestDrafts;
pub use names::{make_private, segment_path};
pub use scrub::{ScrubConfig, scrub};

use crate::disk::{Disk, write_fault};
use crate::node::Notice;
use crate::pool::lock;
use inventory::Inventory;
use manifests::Manifests;
use records::DropRecords;
use unlistable::Unlistable;

/// A write that is still under way after so many later deletions leaves an orphan to be collected.
const DELETED_JOBS_MAX: usize = 4096;

pub struct Store {
    pub inventory: Inventory,
    pub manifests: Manifests,
    pub drop_records: DropRecords,
    unlistable: Unlistable,
    disk: Arc<Disk>,
    deleted_jobs: Arc<DeletedJobs>,
    pending: Mutex<PendingDeletions>,
    /// Held while pending deletions are carried out, so that a later caller waits for them.
    deleting: Mutex<()>,
    /// Wakes the scrub for a full pass.
    scrub_request: Notify,
    /// Whether the inventory has all that an earlier process left.
    is_listed: AtomicBool,
}

/// Deletions that have been ordered, and not yet carried out.
#[derive(Default)]
struct PendingDeletions {
    /// Serials by job. These are retried until they succeed.
    to_delete: HashMap<JobId, HashSet<u64>>,
    to_trim: Vec<StoredCopy>,
}

/// The most recently deleted jobs, newest first. A write for one of them is undone as it finishes.
#[derive(Default)]
struct DeletedJobs(Mutex<VecDeque<JobId>>);

impl DeletedJobs {
    fn contains(&self, job: JobId) -> bool {
        lock(&self.0).contains(&job)
    }
}

impl Store {
    pub fn new(disk: Arc<Disk>, notices: mpsc::UnboundedSender<Notice>) -> Store {
        let deleted_jobs = Arc::<DeletedJobs>::default();
        let inventory = Inventory::new(disk.clone(), notices.clone(), deleted_jobs.clone());
        let unlistable = Unlistable::new(disk.clone(), notices.clone());
        let manifests = Manifests::new(disk.clone(), notices, deleted_jobs.clone());
        let drop_records = DropRecords::new(disk.clone());
        let (pending, deleting, scrub_request, is_listed) = Default::default();
        Store {
            inventory,
            manifests,
            drop_records,
            unlistable,
            disk,
            deleted_jobs,
            pending,
            deleting,
            scrub_request,
            is_listed,
        }
    }

    pub fn path(&self, segment: SegmentId, stats: &FileStats) -> PathBuf {
        segment_path(&self.disk.data, segment, stats)
    }

    /// Lists the copies that are not known to be lost. It fails if a folder cannot be listed.
    pub fn list(&self, job: Option<JobId>) -> io::Result<Vec<StoredCopy>> {
        self.list_excusing(job, |_, error| Err(error))
    }

    /// Like [`Store::list`], but leaves out the folders that have been unreadable for some time.
    pub fn list_readable(&self, job: Option<JobId>) -> io::Result<Vec<StoredCopy>> {
        self.list_excusing(job, |folder, error| self.unlistable.excuse(folder, error))
    }

    /// Fills the inventory, unless some listing already has.
    pub fn list_once(&self) {
        if !self.is_listed.load(Ordering::Acquire) {
            self.list_readable(None).ok();
        }
    }

    fn list_excusing(
        &self,
        job: Option<JobId>,
        excuse: impl Fn(Option<JobId>, io::Error) -> io::Result<()>,
    ) -> io::Result<Vec<StoredCopy>> {
        self.finish_deletions();
        let jobs = job.map_or_else(|| names::jobs(&self.disk.data), |job| Ok(vec![job]));
        let jobs = jobs.or_else(|error| excuse(None, error).map(|()| Vec::new()))?;
        let (mut segments, mut outcome) = (Vec::new(), Ok(()));
        for job in jobs.into_iter().filter(|&job| !self.deleted_jobs.contains(job)) {
            match names::files(&self.disk.data, job) {
                Ok(files) => {
                    let copies = files.into_iter().filter(|it| it.in_service).map(|it| it.copy);
                    segments.extend(copies.filter(|&it| self.inventory.record_listed(it)));
                }
                // The other folders are tried too, so that their errors are timed together.
                Err(error) => outcome = outcome.and(excuse(Some(job), error)),
            }
        }
        segments.sort_by_key(|copy| copy.segment);
        self.is_listed.fetch_or(job.is_none(), Ordering::Release);
        outcome.map(|()| segments)
    }

    /// Remembers the files that have appeared from outside, as when a disk is mounted again or a
    /// backup is put back, and returns their jobs. A folder that cannot be listed is passed over.
    fn discover(&self) -> Vec<JobId> {
        let is_new = |file: &&names::StoredFile| {
            file.in_service
                && self.inventory.condition(file.copy).is_none()
                && self.inventory.record_listed(file.copy)
        };
        let mut jobs = names::jobs(&self.disk.data).unwrap_or_default();
        jobs.retain(|&job| {
            !self.deleted_jobs.contains(job)
                && names::files(&self.disk.data, job)
                    .is_ok_and(|files| files.iter().filter(is_new).count() > 0)
        });
        jobs
    }

    fn store_manifest(&self, job: JobId, manifest: Draft) -> Result<(), Fault> {
        let written = self.manifests.write(job, manifest);
        self.sweep_if_deleted(job)?;
        written.map_err(write_fault)
    }

    /// Starts a full pass of the scrub, at once or after the one under way. Does not block.
    pub fn request_scrub(&self) {
        self.scrub_request.notify_one();
    }

    /// Deletes a job's segments and manifest. Does not block.
    pub fn delete_job(self: &Arc<Self>, job: JobId) {
        self.inventory.unverify_job(job);
        let mut deleted_jobs = lock(&self.deleted_jobs.0);
        if !deleted_jobs.contains(&job) {
            deleted_jobs.push_front(job);
            deleted_jobs.truncate(DELETED_JOBS_MAX);
        }
        let store = self.clone();
        self.disk.file_ops.detach(move || drop(store.sweep_if_deleted(job)));
    }

    /// Does not block, but takes effect before anything that is asked of the store later.
    pub fn delete_segments(self: &Arc<Self>, segments: &[SegmentId]) {
        for &segment in segments {
            self.inventory.unverify(segment);
            lock(&self.pending).to_delete.entry(segment.job).or_default().insert(segment.serial);
        }
        let store = self.clone();
        self.disk.file_ops.detach(move || store.finish_deletions());
    }

    /// Deletes a surplus copy. Unlike [`Store::delete_segments`] it tries only once, because by the
    /// time of a retry the leader might be counting on this copy again.
    pub fn trim(self: &Arc<Self>, segment: SegmentId, stats: &FileStats) {
        self.inventory.unverify(segment);
        lock(&self.pending).to_trim.push(StoredCopy::new(segment, stats));
        let store = self.clone();
        self.disk.file_ops.detach(move || store.finish_deletions());
    }

    /// Stores `segment` as a hard link to `twin`, which must be confirmed to have the same `stats`.
    /// It returns once the new name would survive a power cut. Neither name depends on the other.
    pub fn link(
        &self,
        twin: SegmentId,
        segment: SegmentId,
        stats: &FileStats,
    ) -> Result<(), Fault> {
        let draft = self.disk.link(&self.path(twin, stats)).map_err(write_fault)?;
        let synced = self.disk.sync(&draft).map_err(write_fault);
        let installed = synced.and_then(|()| self.install(&draft, segment, stats));
        // A rename leaves its source in place if the target is already a link to the same file.
        self.disk.deleter.remove(draft);
        installed
    }

    /// Fails if the store is another worker's too, since a file in it is then no second copy.
    fn check_owned(&self) -> Result<(), Fault> {
        self.disk.lock.hold().map_err(|error| Fault::Disk(error.to_string()))
    }

    /// Moves a synced draft into the store, and syncs its new name.
    fn install(&self, draft: &Path, segment: SegmentId, stats: &FileStats) -> Result<(), Fault> {
        self.name_files(segment.job, || {
            self.disk.watch(|| self.inventory.add(draft, StoredCopy::new(segment, stats)))?;
            Ok(vec![segment.serial])
        })
    }

    /// Has `place` put files in a job's folder, and syncs the folder once. `place` returns the serials
    /// whose bytes are known to be right and synced.
    fn name_files(
        &self,
        job: JobId,
        place: impl FnOnce() -> io::Result<Vec<u64>>,
    ) -> Result<(), Fault> {
        self.check_owned()?;
        self.finish_deletions();
        let folder = names::job_folder(&self.disk.data, job);
        let made = self.disk.watch(|| {
            if !folder.is_dir() {
                self.inventory.unverify_job(job);
                self.disk.make_folder(&folder)?;
            }
            Ok(())
        });
        let placed = made.and_then(|()| place());
        let synced = placed.and_then(|serials| self.inventory.mark_verified(job, &serials));
        // This comes last, so that either it sees the job's deletion or the deletion sees the file.
        self.sweep_if_deleted(job)?;
        synced.map_err(write_fault)
    }

    /// If the job has been deleted, removes its files and fails with [`Fault::Missing`].
    fn sweep_if_deleted(&self, job: JobId) -> Result<(), Fault> {
        if !self.deleted_jobs.contains(job) {
            return Ok(());
        }
        self.inventory.forget_job(job);
        self.manifests.forget(job);
        self.disk.deleter.remove_folder(names::job_folder(&self.disk.data, job), names::is_own);
        Err(Fault::Missing)
    }

    fn finish_deletions(&self) {
        let _deleting = lock(&self.deleting);
        let PendingDeletions { to_delete, to_trim } = std::mem::take(&mut *lock(&self.pending));
        for copy in to_trim.into_iter().filter(|_| self.check_owned().is_ok()) {
            let path = self.inventory.path_of(copy);
            if let Err(error) = self.inventory.remove(copy, || fs::remove_file(&path)) {
                tracing::warn!(path = %path.display(), %error, "a surplus copy was not deleted");
            }
        }
        for (job, serials) in to_delete {
            let Ok(files) = names::files(&self.disk.data, job) else {
                // The next call tries again, and the scrub makes one at every check.
                lock(&self.pending).to_delete.entry(job).or_default().extend(serials);
                continue;
            };
            for file in files.into_iter().filter(|it| serials.contains(&it.copy.segment.serial)) {
                self.inventory.remove(file.copy, || self.disk.deleter.remove(file.path));
            }
        }
    }
}
