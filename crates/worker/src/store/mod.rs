//! The segments that this worker keeps: `store/JOB/SERIAL-BYTES-CHECKSUM.parquet` under `--data`.
//!
//! The folder is the only record, so it may be wiped or replaced at any time. A file gets its name
//! only once it is whole and synced. A damaged one is renamed, and only an order deletes anything.
//! Calls block unless they say otherwise.

mod draft;
mod names;
mod proof;

use std::collections::{HashMap, HashSet, VecDeque};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::{fs, io};

use lazyjoin_model::{Checksum, FileFacts, JobId, SegmentId};
use lazyjoin_protocol::Fault;
use tokio::sync::mpsc;

pub use draft::Draft;
pub use names::segment_path;
pub use proof::{confirm, has, scrub};

use crate::disk::{Disk, write_fault};
use crate::node::Notice;
use crate::pool::lock;

/// A write that is still under way after so many later deletions leaves an orphan to be collected.
const DELETED_JOBS_MAX: usize = 4096;

pub struct Store {
    disk: Arc<Disk>,
    notices: mpsc::UnboundedSender<Notice>,
    state: Mutex<State>,
    /// Held while doomed segments are being deleted.
    deleting: Mutex<()>,
}

#[derive(Default)]
struct State {
    /// The serials that this incarnation has written or checked, under each job whose folder it has
    /// synced all the way up.
    proven: HashMap<JobId, HashSet<u64>>,
    deleted_jobs: VecDeque<JobId>,
    doomed: HashMap<JobId, HashSet<u64>>,
}

impl Store {
    pub fn new(disk: Arc<Disk>, notices: mpsc::UnboundedSender<Notice>) -> Store {
        Store { disk, notices, state: Mutex::default(), deleting: Mutex::default() }
    }

    pub fn path(&self, segment: SegmentId, facts: &FileFacts) -> PathBuf {
        segment_path(&self.disk.data, segment, facts)
    }

    pub fn inventory(&self, job: Option<JobId>) -> io::Result<Vec<(SegmentId, u64, Checksum)>> {
        self.finish_deletions();
        let jobs = job.map_or_else(|| names::jobs(&self.disk.data), |job| Ok(vec![job]))?;
        let mut segments = Vec::new();
        for job in jobs.into_iter().filter(|&job| !self.is_deleted(job)) {
            for file in names::files(&self.disk.data, job)? {
                if file.in_service && has_length(&file.path, file.bytes) {
                    segments.push((
                        SegmentId { job, serial: file.serial },
                        file.bytes,
                        file.checksum,
                    ));
                }
            }
        }
        segments.sort_by_key(|&(segment, ..)| segment);
        Ok(segments)
    }

    pub fn keep_manifest(&self, job: JobId, manifest: &str) -> Result<(), Fault> {
        let path = names::job_folder(&self.disk.data, job).join("manifest.json");
        let kept = self.disk.replace(&path, manifest.as_bytes());
        self.sweep_if_deleted(job)?;
        kept.map_err(write_fault)
    }

    /// Does not block.
    pub fn delete_job(self: &Arc<Self>, job: JobId) {
        let mut state = lock(&self.state);
        state.proven.remove(&job);
        if !state.deleted_jobs.contains(&job) {
            state.deleted_jobs.push_front(job);
            state.deleted_jobs.truncate(DELETED_JOBS_MAX);
        }
        let store = self.clone();
        self.disk.chores.detach(move || drop(store.sweep_if_deleted(job)));
    }

    /// Does not block, but takes effect before anything that is asked of the store later.
    pub fn delete_segments(self: &Arc<Self>, segments: &[SegmentId]) {
        let mut state = lock(&self.state);
        for &segment in segments {
            state.doubt(segment);
            state.doomed.entry(segment.job).or_default().insert(segment.serial);
        }
        let store = self.clone();
        self.disk.chores.detach(move || store.finish_deletions());
    }

    /// Takes a damaged file out of service, unless a new copy has already taken its place.
    pub fn set_aside(&self, segment: SegmentId, path: &Path, inode: u64) {
        if path.metadata().is_ok_and(|metadata| metadata.ino() != inode) {
            return;
        }
        tracing::warn!(%segment, "a stored segment is damaged");
        fs::rename(path, names::set_aside(path)).ok();
        self.report_lost(segment);
    }

    /// A reader that asks with the wrong facts finds nothing either, but that is no loss.
    pub fn report_if_absent(&self, segment: SegmentId) {
        let files = names::files(&self.disk.data, segment.job).unwrap_or_default();
        if !files.iter().any(|file| file.in_service && file.serial == segment.serial) {
            self.report_lost(segment);
        }
    }

    /// It will be read again by the next scrub, and before it is next confirmed.
    pub fn doubt(&self, segment: SegmentId) {
        lock(&self.state).doubt(segment);
    }

    fn report_lost(&self, segment: SegmentId) {
        self.doubt(segment);
        if !self.is_deleted(segment.job) {
            self.notices.send(Notice::Lost(segment)).ok();
        }
    }

    /// Gives a synced draft its name.
    fn admit(&self, draft: &Path, segment: SegmentId, facts: &FileFacts) -> Result<(), Fault> {
        self.finish_deletions();
        let folder = names::job_folder(&self.disk.data, segment.job);
        let placed = self.disk.watch(|| {
            if !folder.is_dir() {
                lock(&self.state).proven.remove(&segment.job);
                fs::create_dir_all(&folder)?;
            }
            fs::rename(draft, self.path(segment, facts))
        });
        let synced = placed.and_then(|()| self.prove(segment));
        // Last, so that either this sees the tombstone or the tombstone's sweep sees the file.
        self.sweep_if_deleted(segment.job)?;
        synced.map_err(write_fault)
    }

    /// Syncs the name of a segment whose bytes are known to be right and synced.
    fn prove(&self, segment: SegmentId) -> io::Result<()> {
        let folder = names::job_folder(&self.disk.data, segment.job);
        let folder_is_synced = lock(&self.state).proven.contains_key(&segment.job);
        if folder_is_synced { self.disk.sync(&folder) } else { self.disk.sync_upwards(&folder) }?;
        lock(&self.state).proven.entry(segment.job).or_default().insert(segment.serial);
        Ok(())
    }

    fn is_proven(&self, segment: SegmentId) -> bool {
        let state = lock(&self.state);
        state.proven.get(&segment.job).is_some_and(|serials| serials.contains(&segment.serial))
    }

    fn is_deleted(&self, job: JobId) -> bool {
        lock(&self.state).deleted_jobs.contains(&job)
    }

    fn sweep_if_deleted(&self, job: JobId) -> Result<(), Fault> {
        if !self.is_deleted(job) {
            return Ok(());
        }
        lock(&self.state).proven.remove(&job);
        self.disk.litter.remove(names::job_folder(&self.disk.data, job));
        Err(Fault::Missing)
    }

    fn finish_deletions(&self) {
        let _deleting = lock(&self.deleting);
        let doomed = std::mem::take(&mut lock(&self.state).doomed);
        for (job, serials) in doomed {
            let files = names::files(&self.disk.data, job).unwrap_or_default();
            for file in files.iter().filter(|file| serials.contains(&file.serial)) {
                self.disk.litter.remove(file.path.clone());
            }
        }
    }
}

impl State {
    fn doubt(&mut self, segment: SegmentId) {
        if let Some(serials) = self.proven.get_mut(&segment.job) {
            serials.remove(&segment.serial);
        }
    }
}

fn has_length(path: &Path, bytes: u64) -> bool {
    path.metadata().is_ok_and(|metadata| metadata.len() == bytes)
}
