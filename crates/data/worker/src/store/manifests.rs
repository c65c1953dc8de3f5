//! The manifests that this worker keeps of some tables, so that a lost catalog can be rebuilt. Calls block
//! unless they say otherwise.

use std::collections::HashMap;
use std::io::{Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::{fs, io};

use lazyjoin_manifest::ManifestCheck;
use lazyjoin_model::{JobId, MIB, Timestamp};
use tokio::sync::mpsc;

use super::direct::DirectReader;
use super::{DeletedJobs, Draft, names};
use crate::disk::{Disk, is_transient_process_error, unless_absent};
use crate::node::Notice;
use crate::pool::lock;

const PIECE_BYTES: u64 = MIB;

pub struct Manifests {
    disk: Arc<Disk>,
    notices: mpsc::UnboundedSender<Notice>,
    deleted_jobs: Arc<DeletedJobs>,
    /// The manifests that have been stored or listed, and whether each was intact when last seen.
    watched: Mutex<HashMap<JobId, bool>>,
}

impl Manifests {
    pub(super) fn new(
        disk: Arc<Disk>,
        notices: mpsc::UnboundedSender<Notice>,
        deleted_jobs: Arc<DeletedJobs>,
    ) -> Manifests {
        Manifests { disk, notices, deleted_jobs, watched: Mutex::default() }
    }

    pub(super) fn write(&self, job: JobId, manifest: Draft) -> io::Result<()> {
        manifest.commit_as(&self.path(job))?;
        lock(&self.watched).insert(job, true);
        Ok(())
    }

    pub(super) fn forget(&self, job: JobId) {
        lock(&self.watched).remove(&job);
    }

    pub(super) fn path(&self, job: JobId) -> PathBuf {
        names::manifest_path(&self.disk.data, job)
    }

    /// The jobs whose manifests are here.
    pub fn list(&self) -> io::Result<Vec<JobId>> {
        let mut jobs = Vec::new();
        for job in names::jobs(&self.disk.data)? {
            if !self.deleted_jobs.contains(job) && fs::exists(self.path(job))? {
                jobs.push(job);
            }
        }
        Ok(jobs)
    }

    /// Reads every manifest, and returns the jobs of those that are intact and synced, those of the
    /// others, and those that have a folder but no manifest. The scrub watches the manifests from now on.
    pub fn list_checked(&self) -> io::Result<[Vec<JobId>; 3]> {
        let (mut intact, mut damaged, mut absent) = (Vec::new(), Vec::new(), Vec::new());
        for job in names::jobs(&self.disk.data)? {
            let is_intact = match unless_absent(self.verify(job)) {
                Ok(None) => {
                    absent.push(job);
                    continue;
                }
                Ok(Some(is_intact)) => is_intact,
                Err(error) if is_transient_process_error(&error) => return Err(error),
                Err(_) => false,
            };
            if !self.deleted_jobs.contains(job) {
                lock(&self.watched).insert(job, is_intact);
                if is_intact { intact.push(job) } else { damaged.push(job) }
            }
        }
        Ok([intact, damaged, absent])
    }

    fn verify(&self, job: JobId) -> io::Result<bool> {
        let mut reader = DirectReader::open(&self.path(job), ManifestCheck::default())?;
        while !reader.is_at_end {
            self.disk.watch(|| reader.read())?;
        }
        // Its contents were synced before it got its name, but the sync of that name may have failed.
        if lock(&self.watched).get(&job) != Some(&true) {
            self.disk.sync_upwards(&names::job_folder(&self.disk.data, job))?;
        }
        Ok(reader.sink.is_intact())
    }

    /// The manifests that the scrub watches. Does not block.
    pub(super) fn watched(&self) -> Vec<JobId> {
        lock(&self.watched).keys().copied().collect()
    }

    /// Records what the scrub found. If a manifest has just gone bad, the leader is told, and
    /// stores it again here or elsewhere. Does not block.
    pub(super) fn note(&self, job: JobId, is_intact: bool) {
        let (is_deleted, mut watched) = (self.deleted_jobs.contains(job), lock(&self.watched));
        let Some(was_intact) = watched.get_mut(&job).filter(|_| !is_deleted) else { return };
        if std::mem::replace(was_intact, is_intact) && !is_intact {
            tracing::warn!(%job, "a stored manifest is missing or damaged");
            self.notices.send(Notice::ManifestLost).ok();
        }
    }

    /// Some of the manifest's bytes from `offset` on, and when they were written.
    pub fn read_piece(&self, job: JobId, offset: u64) -> io::Result<(Vec<u8>, Timestamp)> {
        let (mut file, mut bytes) = (fs::File::open(self.path(job))?, Vec::new());
        file.seek(SeekFrom::Start(offset))?;
        file.by_ref().take(PIECE_BYTES).read_to_end(&mut bytes)?;
        Ok((bytes, file.metadata()?.modified()?.into()))
    }
}
