//! A folder that appears whole or not at all.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use lazyjoin_model::Labels;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use crate::Error;

const PREFIX: &str = ".lazyjoin-staging-";
const LOCK: &str = "lock";
const REMOVE_ATTEMPTS: usize = 8;

/// A hidden folder beside a destination, in which that is built. Dropping it removes it.
/// If its process is killed, the next one made in the same place removes it.
pub struct Staging {
    root: PathBuf,
    /// As the user spelled it.
    destination: PathBuf,
    replace: bool,
    _lock: File,
}

impl Staging {
    /// Fails if the destination exists, unless it is to be replaced.
    pub fn beside(destination: &Path, replace: bool) -> Result<Staging, Error> {
        Error::unless_local(destination)?;
        let exists = destination.components().as_path().symlink_metadata().is_ok();
        if exists && !replace || destination.file_name().is_none() {
            return Err(Error::OutputExists(destination.to_owned()));
        }
        let failed = Error::writing(destination);
        let absolute = std::path::absolute(destination).map_err(&failed)?;
        // Missing parents are made only on success, so that a failure leaves no trace.
        let nearest = absolute.ancestors().skip(1).find(|folder| folder.exists());
        let home = nearest.expect("the root exists");
        sweep(home);
        let root = tempfile::Builder::new().prefix(PREFIX).tempdir_in(home).map_err(&failed)?;
        let _lock = take_lock(root.path()).map_err(&failed)?;
        let destination = destination.to_owned();
        let staging = Staging { root: root.keep(), destination, replace, _lock };
        fs::create_dir(staging.contents()).map_err(&failed)?;
        Ok(staging)
    }

    /// Where file number `index` of the result belongs. It must be synced before `publish`.
    pub fn part(&self, index: usize) -> PathBuf {
        self.contents().join(format!("part-{index:05}.parquet"))
    }

    /// As [`Staging::part`], in the hive-style folders that `labels` name.
    pub(crate) fn labelled_part(&self, labels: &Labels, index: usize) -> Result<PathBuf, Error> {
        let (flat, folder) = (self.part(index), self.contents().join(labels.to_string()));
        fs::create_dir_all(&folder).map_err(Error::writing(&self.destination))?;
        Ok(folder.join(flat.file_name().expect("a part has a name")))
    }

    /// A place on the same file system for anything that is not to be published.
    pub fn workspace(&self) -> PathBuf {
        self.root.join("work")
    }

    /// Moves the parts into place in one step, durably.
    pub fn publish(&self) -> Result<(), Error> {
        self.move_into_place().map_err(|cause| match cause.kind() {
            io::ErrorKind::AlreadyExists | io::ErrorKind::DirectoryNotEmpty => {
                Error::OutputExists(self.destination.clone())
            }
            _ => Error::writing(&self.destination)(cause),
        })
    }

    fn move_into_place(&self) -> io::Result<()> {
        let from = self.contents();
        let to: PathBuf = std::path::absolute(&self.destination)?.components().collect();
        let parent = to.parent().expect("a path with a file name has a parent");
        sync_folders(&from)?;
        fs::create_dir_all(parent)?;
        let rename = |flags| renameat_with(CWD, &from, CWD, &to, flags);
        let exists = to.symlink_metadata().is_ok();
        match rename(RenameFlags::NOREPLACE) {
            Err(_) if exists && self.replace => rename(RenameFlags::EXCHANGE)?,
            // NFS lacks the flag, but even a plain rename never replaces a folder that holds files.
            Err(Errno::INVAL | Errno::NOSYS) if !exists => fs::rename(&from, &to)?,
            outcome => outcome?,
        }
        let home = self.root.parent().expect("the root was made inside a folder");
        let mut changed = parent.ancestors().take_while(|folder| folder.starts_with(home));
        changed.try_for_each(|folder| File::open(folder)?.sync_all())
    }

    fn contents(&self) -> PathBuf {
        self.root.join("contents")
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        // An abandoned transfer may still create its file while the folder is being emptied.
        for _ in 0..REMOVE_ATTEMPTS {
            if fs::remove_dir_all(&self.root).is_ok() {
                break;
            }
        }
    }
}

fn sync_folders(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            sync_folders(&entry.path())?;
        }
    }
    File::open(folder)?.sync_all()
}

/// The file gets its name only once it is locked, so no sweep takes a new folder for a dead one.
fn take_lock(root: &Path) -> io::Result<File> {
    let unnamed = root.join("locking");
    let file = File::create(&unnamed)?;
    if file.try_lock().is_ok() {
        fs::rename(unnamed, root.join(LOCK))?;
    }
    Ok(file)
}

/// Removes the staging folders in `home` whose owners have died.
fn sweep(home: &Path) {
    for entry in fs::read_dir(home).into_iter().flatten().flatten() {
        let (root, is_folder) = (entry.path(), entry.file_type().is_ok_and(|kind| kind.is_dir()));
        let abandoned = is_folder
            && entry.file_name().to_string_lossy().starts_with(PREFIX)
            && File::options()
                .write(true)
                .open(root.join(LOCK))
                .is_ok_and(|lock| lock.try_lock().is_ok());
        // Where locks do not reach between machines, a live owner then fails to publish, rather
        // than publishing what is left.
        let condemned = root.with_extension("removing");
        if abandoned && fs::rename(&root, &condemned).is_ok() {
            fs::remove_dir_all(condemned).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names_in(folder: &Path) -> Vec<String> {
        let entries = fs::read_dir(folder).unwrap();
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
    }

    fn staged(destination: &Path, replace: bool, part: usize) -> Staging {
        let staging = Staging::beside(destination, replace).unwrap();
        fs::write(staging.part(part), "rows").unwrap();
        staging
    }

    #[test]
    fn what_is_not_published_leaves_no_trace() {
        let home = tempfile::tempdir().unwrap();
        drop(staged(&home.path().join("new/parents/out"), false, 0));
        assert_eq!(names_in(home.path()), [""; 0]);
    }

    #[test]
    fn a_folder_that_appears_meanwhile_is_left_alone() {
        let home = tempfile::tempdir().unwrap();
        let out = home.path().join("out/");
        let staging = staged(&out, false, 0);
        fs::create_dir(&out).unwrap();
        assert!(matches!(staging.publish(), Err(Error::OutputExists(_))));
        assert_eq!(names_in(&out), [""; 0]);
    }

    #[test]
    fn a_sweep_spares_the_living() {
        let home = tempfile::tempdir().unwrap();
        let outs = ["a", "b"].map(|name| home.path().join(name));
        for staging in outs.each_ref().map(|out| staged(out, false, 0)) {
            staging.publish().unwrap();
        }
        assert_eq!(names_in(&outs[0]), ["part-00000.parquet"]);
    }

    #[test]
    fn replacing_keeps_nothing_of_the_old_folder() {
        let home = tempfile::tempdir().unwrap();
        let out = home.path().join("parent/out/");
        staged(&out, true, 0).publish().unwrap();
        staged(&out, true, 1).publish().unwrap();
        assert_eq!(names_in(&out), ["part-00001.parquet"]);
        assert_eq!(names_in(&home.path().join("parent")), ["out"]);
    }
}
