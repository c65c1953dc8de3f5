//! Keeps two workers from using the same files. Each would confirm the one file as its own copy, and
//! a third would delete it as a surplus.
//!
//! Three things are locked: `--data`, its `store`, which may be a link or a mount of its own, and the
//! stamp of its format, since on NFS only the lock of a plain file reaches other machines. No lock
//! takes any space. A lock stays with what was opened, so it is taken again whenever its path has come
//! to name something else. Where locks may not reach the other worker, the store has a [`Claim`] too.

use std::fs::{File, Metadata, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lazyjoin_model::WORKER_STAMP;

use crate::WorkerError;
use crate::claim::{self, Claim};
use crate::disk::{Disk, unless_absent};
use crate::pool::lock;

const INTERVAL: Duration = Duration::from_secs(1);
/// Workers whose folders have changed places hold each other's locks until both have looked.
const CONFLICTS_MAX: u32 = 5;

pub struct DataLock(Mutex<Vec<(PathBuf, Option<File>)>>, Mutex<Claim>);

/// Gives up the locks when it is dropped, though threads may still have the [`Disk`].
pub struct Held(pub Arc<Disk>);

impl Drop for Held {
    fn drop(&mut self) {
        lock(&self.0.lock.0).clear();
    }
}

impl DataLock {
    pub fn new(data: &Path) -> DataLock {
        let paths = [data.to_owned(), data.join("store"), data.join(WORKER_STAMP)];
        DataLock(
            Mutex::new(paths.map(|path| (path, None)).into()),
            Mutex::new(Claim::new(data.join("store"))),
        )
    }

    /// Fails if another process holds any of the locks. What cannot be opened is left for the next
    /// call. Blocks.
    pub fn hold(&self) -> Result<(), WorkerError> {
        let paths = Vec::from_iter(lock(&self.0).iter().map(|(path, _)| path.clone()));
        let Some(store) = paths.get(1).cloned() else { return Ok(()) };
        // All are looked at even after a conflict, so that no lock of a former folder is kept.
        let outcomes = paths.into_iter().enumerate().map(|(at, path)| self.hold_one(at, path));
        outcomes.fold(Ok(()), Result::and)?;
        // Every segment that is stored comes through here, and must not wait for the looks of the others.
        let is_needed = self.needs_claim(&store);
        lock(&self.1).renew(is_needed)
    }

    /// A second lock says something about the file system only while the first is held on the same folder.
    /// The store may have been made or replaced since the last look, or the worker may be stopping.
    fn needs_claim(&self, store: &Path) -> bool {
        claim::is_needed(store, |second| {
            let identity_of = |file: &File| file.metadata().ok().map(identity);
            let present = identity_of(&second);
            let locks = lock(&self.0);
            let held = locks.get(1).and_then(|(_, held)| identity_of(held.as_ref()?));
            held.is_some() && held == present && second.try_lock().is_ok()
        })
    }

    fn hold_one(&self, at: usize, path: PathBuf) -> Result<(), WorkerError> {
        let open = || {
            let about = path.metadata()?;
            // NFS locks a file only if it is open for writing.
            let file = File::options().read(true).write(about.is_file()).open(&path)?;
            Ok((identity(file.metadata()?), file))
        };
        let Ok(present) = unless_absent(open()) else { return Ok(()) };
        let mut locks = lock(&self.0);
        let Some((_, held)) = locks.get_mut(at) else { return Ok(()) };
        let known = held.as_ref().and_then(|it| it.metadata().ok()).map(identity);
        if known.is_none() || known != present.as_ref().map(|it| it.0) {
            *held = None;
            match present.map(|(_, file)| (file.try_lock(), file)) {
                Some((Err(TryLockError::WouldBlock), _)) => {
                    return Err(WorkerError::DataInUse { path });
                }
                Some((Err(TryLockError::Error(cause)), _)) if at == 0 => {
                    return Err(WorkerError::Data { path, cause });
                }
                Some((Ok(()), file)) => *held = Some(file),
                Some((Err(_), _)) | None => {}
            }
        }
        Ok(())
    }
}

fn identity(about: Metadata) -> (u64, u64) {
    (about.dev(), about.ino())
}

/// Returns once another process has taken over this worker's files.
pub async fn watch(disk: &Arc<Disk>) -> WorkerError {
    let mut conflicts = 0;
    loop {
        tokio::time::sleep(INTERVAL).await;
        let shared = disk.clone();
        match disk.file_ops.run(move || shared.lock.hold()).await {
            Err(error @ WorkerError::DataInUse { .. }) if conflicts == CONFLICTS_MAX => {
                return error;
            }
            Err(WorkerError::DataInUse { .. }) => conflicts += 1,
            _ => conflicts = 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_store_that_appears_between_two_looks_is_not_taken_for_one_without_locks() {
        let data = tempfile::tempdir().unwrap();
        let (locks, store) = (DataLock::new(data.path()), data.path().join("store"));
        locks.hold().unwrap();
        fs::create_dir(&store).unwrap();
        let when_new = locks.needs_claim(&store);

        locks.hold().unwrap();
        let when_locked = locks.needs_claim(&store);

        fs::rename(&store, data.path().join("former")).unwrap();
        fs::create_dir(&store).unwrap();
        let when_replaced = locks.needs_claim(&store);
        assert_eq!([when_new, when_replaced], [when_locked; 2]);
    }
}
