//! What this worker keeps so that a lost catalog can be rebuilt: the manifests of some tables, and
//! a record of every drop, replacement or revocation that it has witnessed, which a recovery would
//! otherwise undo. Calls block unless they say otherwise.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lazyjoin_manifest::ManifestCheck;
use lazyjoin_model::{Fact, JobId, Timestamp};
use lazyjoin_protocol::packed::PackedText;
use tokio::sync::mpsc;

use super::direct::DirectReader;
use super::{DeletedJobs, Store, names};
use crate::disk::{Disk, is_transient_process_error, unless_absent};
use crate::node::Notice;
use crate::pool::lock;

/// As many as the catalog remembers. Each kind of fact has this limit.
const DROPPED_MAX: usize = 20_000;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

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

    pub(super) fn write(&self, job: JobId, manifest: &PackedText) -> io::Result<()> {
        self.disk.replace(&self.path(job), manifest.reader()?)?;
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

    /// Reads every manifest, and returns the jobs of those that are intact and synced. The scrub
    /// watches them from now on.
    pub fn list_intact(&self) -> io::Result<Vec<JobId>> {
        let mut intact = Vec::new();
        for job in names::jobs(&self.disk.data)? {
            let is_intact = match unless_absent(self.verify(job)) {
                Ok(None) => continue,
                Ok(Some(is_intact)) => is_intact,
                Err(error) if is_transient_process_error(&error) => return Err(error),
                Err(_) => false,
            };
            if !self.deleted_jobs.contains(job) {
                lock(&self.watched).insert(job, is_intact);
                intact.extend(is_intact.then_some(job));
            }
        }
        Ok(intact)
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

    /// The manifest's bytes, and when they were written.
    pub fn read(&self, job: JobId) -> io::Result<(Vec<u8>, Timestamp)> {
        let path = self.path(job);
        Ok((fs::read(&path)?, path.metadata()?.modified()?.into()))
    }
}

/// One empty file for each [`Fact`], such as `dropped/JOB`, which has no contents to be damaged.
pub struct DropRecords {
    disk: Arc<Disk>,
    /// The facts whose records the disk has refused so far.
    unrecorded: Mutex<HashSet<Fact>>,
    has_folders: AtomicBool,
}

impl DropRecords {
    pub(super) fn new(disk: Arc<Disk>) -> DropRecords {
        DropRecords { disk, unrecorded: Mutex::default(), has_folders: AtomicBool::new(false) }
    }

    /// Dropping a table is how a full disk is freed, so a failure here must not prevent the drop
    /// from being witnessed. Failed records are tried again at the next call, which may bring no new one.
    pub fn record(&self, mut facts: Vec<Fact>) {
        self.make_folders();
        let is_new = !facts.is_empty();
        // They stay listed while they are being written.
        facts.extend(&*lock(&self.unrecorded));
        if facts.is_empty() {
            return;
        }
        let written = names::FACT_FOLDERS.iter().try_for_each(|it| self.write(it, &facts));
        let mut unrecorded = lock(&self.unrecorded);
        match written {
            Ok(()) => facts.iter().for_each(|fact| _ = unrecorded.remove(fact)),
            Err(error) if is_new => {
                tracing::warn!(%error, "cannot record that a table was dropped, or a key revoked");
                let room =
                    (names::FACT_FOLDERS.len() * DROPPED_MAX).saturating_sub(unrecorded.len());
                unrecorded.extend(facts.into_iter().take(room));
            }
            Err(_) => {}
        }
    }

    /// A full disk usually still takes an empty file, but no new folder.
    fn make_folders(&self) {
        if !self.has_folders.load(Ordering::Relaxed) {
            let paths = names::FACT_FOLDERS.map(|kind| self.disk.data.join(kind));
            let is_made = |path: &PathBuf| fs::create_dir(path).is_ok() || path.is_dir();
            self.has_folders
                .store(self.disk.watch(|| paths.iter().all(is_made)), Ordering::Relaxed);
        }
    }

    /// Writes those of the facts whose records belong in the folder `kind`.
    fn write(&self, kind: &str, facts: &[Fact]) -> io::Result<()> {
        let folder = self.disk.data.join(kind);
        let paths = |facts: &[Fact]| {
            let named = facts.iter().map(|&fact| names::of_fact(fact));
            Vec::from_iter(named.filter(|it| it.0 == kind).map(|it| folder.join(it.1)))
        };
        let new = paths(facts);
        if new.is_empty() {
            return Ok(());
        }
        self.disk.watch(|| {
            fs::create_dir_all(&folder)?;
            new.iter().try_for_each(|path| File::create(path).map(drop))
        })?;
        self.disk.sync_upwards(&folder)?;

        let recorded = names::facts(&self.disk.data, kind)?;
        if let Some(excess) = recorded.len().checked_sub(DROPPED_MAX + 1) {
            let dated = |path: PathBuf| (path.metadata().and_then(|it| it.modified()).ok(), path);
            let mut all = Vec::from_iter(paths(&recorded).into_iter().map(dated));
            // The new records must count as the newest, even if the clock has gone back.
            let newest =
                all.iter().filter_map(|it| it.0).max().map(|it| it + Duration::from_secs(1));
            let new = HashSet::<_>::from_iter(new);
            for (written_at, path) in all.iter_mut().filter(|it| new.contains(&it.1)) {
                *written_at = newest;
                newest.map_or(Ok(()), |at| File::open(&path)?.set_modified(at))?;
            }
            all.sort();
            all.drain(..=excess).for_each(|(_, path)| self.disk.deleter.remove(path));
        }
        Ok(())
    }

    pub fn list(&self) -> io::Result<Vec<Fact>> {
        let mut facts = Vec::new();
        for kind in names::FACT_FOLDERS {
            facts.extend(names::facts(&self.disk.data, kind)?);
        }
        facts.extend(&*lock(&self.unrecorded));
        Ok(facts)
    }
}

/// Writes the records that the disk has refused, as soon as it has room. A restart would lose them.
pub async fn retry_records(store: &Arc<Store>) -> ! {
    loop {
        tokio::time::sleep(RETRY_PAUSE).await;
        if !lock(&store.drop_records.unrecorded).is_empty() {
            let again = store.clone();
            store.disk.file_ops.run(move || again.drop_records.record(Vec::new())).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn a_record_that_the_disk_has_refused_outlasts_a_restart() {
        let data = tempfile::tempdir().unwrap();
        let start = || DropRecords::new(Arc::new(Disk::new(data.path().into())));
        let (obstacle, facts) = (data.path().join("dropped"), vec![Fact::Dropped(JobId(1))]);
        fs::write(&obstacle, "").unwrap();
        let records = start();
        records.record(facts.clone());
        fs::remove_file(obstacle).unwrap();
        lazyjoin_testbed::known_issue("Full disks", "the drop is forgotten", || {
            assert_eq!(start().list().unwrap(), facts, "the drop is forgotten");
        });
        records.record(Vec::new());
        assert_eq!(start().list().unwrap(), facts);
    }

    #[test]
    fn a_new_record_outlasts_those_from_before_the_clock_went_back() {
        let data = tempfile::tempdir().unwrap();
        let records = DropRecords::new(Arc::new(Disk::new(data.path().into())));
        let dropped = |job: usize| Fact::Dropped(JobId(job as u64));
        records.record((0..DROPPED_MAX).map(dropped).collect());
        let next_year = SystemTime::now() + Duration::from_secs(365 * 24 * 3600);
        for entry in fs::read_dir(data.path().join("dropped")).unwrap() {
            File::open(entry.unwrap().path()).unwrap().set_modified(next_year).unwrap();
        }
        let new = [DROPPED_MAX, DROPPED_MAX + 1].map(dropped);
        new.iter().for_each(|&fact| records.record(vec![fact]));
        let kept = records.list().unwrap();
        assert!(kept.len() == DROPPED_MAX && new.iter().all(|it| kept.contains(it)));
    }
}
