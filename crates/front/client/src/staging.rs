//! Builds an output folder out of sight, and publishes it with one rename.
//!
//! Readers see the whole folder or none of it. An existing destination is replaced only if it holds
//! nothing but the result of an earlier join, so a mistyped `--into` deletes no other files.
//!
//! ```text
//!  .lazyjoin-staging-XXXX/    beside the destination, so on the same file system
//!      lock                   locked for as long as the owning process lives
//!      contents/              renamed to the destination by `publish`
//!      work/                  scratch space, never published
//! ```

use std::ffi::OsStr;
use std::fs::{self, DirEntry, File};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use lazyjoin_model::{Failure, Location, PartitionValues};
use lazyjoin_rows::{FormatCheck, PathError, PathFault, Roots, is_result_file};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use crate::Error;
use crate::parts::{Stamps, confirm_unchanged};

/// The hidden file in which a result names the jobs that have written its folder.
pub const JOBS_RECORD: &str = ".lazyjoin-jobs";
const PREFIX: &str = ".lazyjoin-staging-";
const LOCK: &str = "lock";
const REMOVE_ATTEMPTS: usize = 8;

/// The hidden folder in which a destination is built. Dropping this value removes it. If the
/// process is killed, the next `Staging` made in the same parent folder removes it.
pub struct Staging {
    root: PathBuf,
    /// The path as the user gave it, for error messages.
    destination: PathBuf,
    replace: bool,
    /// The files that [`Staging::check`] has found sound.
    pub(crate) checked: OnceLock<Stamps>,
    _lock: File,
}

impl Staging {
    /// Fails if the destination exists, unless it is to be replaced.
    pub fn beside(destination: &Path, replace: bool) -> Result<Staging, Error> {
        Error::require_local(destination)?;
        let exists = destination.components().as_path().symlink_metadata().is_ok();
        if exists && !replace || destination.file_name().is_none() {
            return Err(Error::OutputExists(destination.to_owned()));
        }
        check_replaceable(destination)?;
        let failed = Error::writing(destination);
        let absolute = std::path::absolute(destination).map_err(&failed)?;
        // Missing parents are made only on success, so that a failure leaves no trace.
        let nearest = absolute.ancestors().skip(1).find(|folder| folder.exists());
        let base = nearest.expect("the root exists");
        // A table's vacuum deletes the files in its folder that its log does not name.
        if let Err(PathError { path, fault: PathFault::InTable(format) }) =
            FormatCheck::within(&Roots::everywhere()).check(base)
        {
            let (into, table) = (destination.display().to_string(), path.display().to_string());
            return Err(Failure::IntoTable { into, table, format }.into());
        }
        remove_abandoned(base);
        // Nobody else may look at scratch or an unfinished result. The result itself has the usual mode.
        let private = fs::Permissions::from_mode(0o700);
        let root = tempfile::Builder::new().prefix(PREFIX).permissions(private).tempdir_in(base);
        let root = root.map_err(&failed)?;
        let _lock = take_lock(root.path()).map_err(&failed)?;
        let destination = destination.to_owned();
        let (root, checked) = (root.keep(), OnceLock::new());
        let staging = Staging { root, destination, replace, checked, _lock };
        fs::create_dir(staging.contents()).map_err(&failed)?;
        Ok(staging)
    }

    /// Where file number `index` of the result belongs. It must be synced, and pass [`Staging::check`].
    pub fn part(&self, index: usize) -> PathBuf {
        self.contents().join(format!("part-{index:05}.parquet"))
    }

    /// As [`Staging::part`], in the hive-style folders that `partition_values` name.
    pub fn partitioned_part(
        &self,
        partition_values: &PartitionValues,
        index: usize,
    ) -> Result<PathBuf, Error> {
        let (flat, mut folder) = (self.part(index), self.contents());
        // One level at a time, so that a staging folder that has vanished is not made again.
        for name in Path::new(&partition_values.to_string()) {
            folder.push(name);
            match fs::create_dir(&folder) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                made => made.map_err(self.writing())?,
            }
        }
        Ok(folder.join(flat.file_name().expect("a part has a name")))
    }

    /// A place on the same file system for anything that is not to be published.
    pub fn workspace(&self) -> PathBuf {
        self.root.join("work")
    }

    /// Where a file of deletion vectors lies until its rows have been removed from the parts.
    pub(crate) fn vector_file(&self, location: &Location) -> PathBuf {
        let segment = location.segment().expect("a table on the cluster is made of segments");
        self.root.join(format!("vectors-{:x}", segment.serial))
    }

    /// Moves the parts into place in one step, durably. After any error but
    /// [`Error::PublishedInDoubt`], the destination is as it was.
    pub fn publish(&self) -> Result<(), Error> {
        self.publish_replacing(self.replace)
    }

    /// As [`Staging::publish`], but fails with [`Error::OutputExists`] rather than replace anything.
    pub fn publish_as_new(&self) -> Result<(), Error> {
        self.publish_replacing(false)
    }

    fn publish_replacing(&self, replace: bool) -> Result<(), Error> {
        if replace {
            // Somebody may have put a file there while the join ran.
            check_replaceable(&self.destination)?;
        }
        let identity = |path: &Path| path.symlink_metadata().map(|it| (it.dev(), it.ino()));
        let staged = identity(&self.contents()).map_err(self.writing())?;
        // An error does not show that nothing was renamed: it may be that of a later step, and NFS
        // can report one for a rename that it has made. Only the destination itself shows that.
        let is_unpublished = || match identity(&self.destination) {
            Ok(found) => found != staged,
            Err(_) => identity(&self.contents()).is_ok_and(|it| it == staged),
        };
        self.move_into_place(replace).map_err(|cause| match cause.kind() {
            _ if !is_unpublished() => {
                Error::PublishedInDoubt { path: self.destination.clone(), cause }
            }
            io::ErrorKind::AlreadyExists | io::ErrorKind::DirectoryNotEmpty => {
                Error::OutputExists(self.destination.clone())
            }
            _ => Error::writing(&self.destination)(cause),
        })
    }

    fn move_into_place(&self, replace: bool) -> io::Result<()> {
        let from = self.contents();
        let to: PathBuf = std::path::absolute(&self.destination)?.components().collect();
        let parent = to.parent().expect("a path with a file name has a parent");
        sync_folders(&from)?;
        confirm_unchanged(&from, self.checked.get())?;
        fs::create_dir_all(parent)?;
        let rename = |flags| renameat_with(CWD, &from, CWD, &to, flags);
        let exists = to.symlink_metadata().is_ok();
        match rename(RenameFlags::NOREPLACE) {
            Err(_) if exists && replace => {
                rename(RenameFlags::EXCHANGE)?;
                // `from` is now the old destination, and is about to be removed. Move back any file
                // that somebody else put there after the last check.
                move_back(&from, &to)?;
            }
            // NFS lacks the flag, but even a plain rename never replaces a folder that holds files.
            Err(Errno::INVAL | Errno::NOSYS) if !exists => fs::rename(&from, &to)?,
            outcome => outcome?,
        }
        let base = self.root.parent().expect("the root was made inside a folder");
        let mut changed = parent.ancestors().take_while(|folder| folder.starts_with(base));
        changed.try_for_each(|folder| File::open(folder)?.sync_all())
    }

    pub(crate) fn writing(&self) -> impl Fn(io::Error) -> Error {
        Error::writing(&self.destination)
    }

    /// The folder that is to become the destination.
    pub fn contents(&self) -> PathBuf {
        self.root.join("contents")
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        // A worker's last threads then find no folder to write in.
        fs::rename(self.workspace(), self.root.join("removed")).ok();
        // An abandoned transfer may still create its file while the folder is being emptied.
        for _ in 0..REMOVE_ATTEMPTS {
            if fs::remove_dir_all(&self.root).is_ok() {
                break;
            }
        }
    }
}

/// Passes only if there is nothing at `destination`, or a folder with nothing but a join's files.
fn check_replaceable(destination: &Path) -> Result<(), Error> {
    let refuse =
        |foreign_file| Err(Error::NotAResult { destination: destination.to_owned(), foreign_file });
    let failed = Error::writing(destination);
    match destination.components().as_path().symlink_metadata() {
        Ok(found) if found.is_dir() => {}
        Ok(_) => return refuse(destination.to_owned()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        Err(error) => return Err(failed(error)),
    }
    match foreign_file(destination).map_err(failed)? {
        Some(path) => refuse(path),
        None => Ok(()),
    }
}

/// Something under `folder` that is neither a join's file nor a partition's folder of those.
fn foreign_file(folder: &Path) -> io::Result<Option<PathBuf>> {
    for entry in fs::read_dir(folder)? {
        let (entry, is_ours) = (entry?, |it: &DirEntry| {
            it.file_name() == JOBS_RECORD || is_part(&it.file_name()) && is_result_file(&it.path())
        });
        let found = match is_partition(&entry)? {
            true => foreign_file(&entry.path())?,
            false => (!(entry.file_type()?.is_file() && is_ours(&entry))).then(|| entry.path()),
        };
        if found.is_some() {
            return Ok(found);
        }
    }
    Ok(None)
}

/// Moves whatever is not named like a join's files to the same place under `to`.
fn move_back(from: &Path, to: &Path) -> io::Result<()> {
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let name = entry.file_name();
        if is_partition(&entry)? {
            move_back(&entry.path(), &to.join(name))?;
        } else if !is_part(&name) && name != JOBS_RECORD {
            fs::create_dir_all(to)?;
            fs::rename(entry.path(), to.join(name))?;
        }
    }
    Ok(())
}

fn is_partition(entry: &DirEntry) -> io::Result<bool> {
    Ok(entry.file_type()?.is_dir() && entry.file_name().to_string_lossy().contains('='))
}

/// Whether [`Staging::part`] gives such names.
fn is_part(name: &OsStr) -> bool {
    let index = name.to_str().and_then(|it| it.strip_prefix("part-")?.strip_suffix(".parquet"));
    index.is_some_and(|index| index.parse::<usize>().is_ok())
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

/// Creates the lock file. It gets its final name only once it is locked, so that another process
/// never mistakes a new staging folder for an abandoned one.
fn take_lock(root: &Path) -> io::Result<File> {
    let unnamed = root.join("locking");
    let file = File::create(&unnamed)?;
    if file.try_lock().is_ok() {
        fs::rename(unnamed, root.join(LOCK))?;
    }
    Ok(file)
}

/// Removes the staging folders in `base` whose owners have died.
fn remove_abandoned(base: &Path) {
    for entry in fs::read_dir(base).into_iter().flatten().flatten() {
        let (root, is_folder) = (entry.path(), entry.file_type().is_ok_and(|kind| kind.is_dir()));
        let abandoned = is_folder
            && entry.file_name().to_string_lossy().starts_with(PREFIX)
            && File::options()
                .write(true)
                .open(root.join(LOCK))
                .is_ok_and(|lock| lock.try_lock().is_ok());
        // Rename before deleting. On a shared file system whose locks do not reach other machines,
        // the owner may be alive. It then fails to publish, instead of publishing a half-deleted
        // folder.
        let removing = root.with_extension("removing");
        if abandoned && fs::rename(&root, &removing).is_ok() {
            fs::remove_dir_all(removing).ok();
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
        check(&staging, part, 1).unwrap();
        staging
    }

    fn check(staging: &Staging, part: usize, rows: u64) -> Result<crate::Exported, Error> {
        let mut sums = lazyjoin_rows::Checksummer::new();
        sums.update(b"rows");
        let (path, checksum) = (staging.part(part), sums.finish().checksum());
        let parts = vec![crate::Part { path, rows: 1, bytes: 4, checksum }];
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        runtime.block_on(staging.check(parts, rows, 1))
    }

    #[test]
    fn only_the_files_that_were_checked_are_published() {
        let base = tempfile::tempdir().unwrap();
        let out = base.path().join("out");
        let changes: [fn(&Staging) -> io::Result<()>; 3] = [
            |it| fs::remove_file(it.part(0)),
            |it| fs::write(it.part(0), "row"),
            |it| fs::write(it.part(1), "rows"),
        ];
        for change in changes {
            let staging = staged(&out, false, 0);
            change(&staging).unwrap();
            assert!(staging.publish().is_err());
        }
        for (bytes, rows) in [("raws", 1), ("rows", 2)] {
            let staging = Staging::beside(&out, false).unwrap();
            fs::write(staging.part(0), bytes).unwrap();
            assert!(check(&staging, 0, rows).is_err() && staging.publish().is_err());
        }
        assert_eq!(names_in(base.path()), [""; 0]);
    }

    #[test]
    fn dropping_an_unpublished_folder_leaves_nothing_behind() {
        let base = tempfile::tempdir().unwrap();
        drop(staged(&base.path().join("new/parents/out"), false, 0));
        assert_eq!(names_in(base.path()), [""; 0]);
    }

    #[test]
    fn a_folder_that_appears_meanwhile_is_left_alone() {
        let base = tempfile::tempdir().unwrap();
        let out = base.path().join("out/");
        let staging = staged(&out, false, 0);
        fs::create_dir(&out).unwrap();
        assert!(matches!(staging.publish(), Err(Error::OutputExists(_))));
        assert_eq!(names_in(&out), [""; 0]);
    }

    #[test]
    fn a_staging_folder_in_use_is_not_removed_as_abandoned() {
        let base = tempfile::tempdir().unwrap();
        let outs = ["a", "b"].map(|name| base.path().join(name));
        for staging in outs.each_ref().map(|out| staged(out, false, 0)) {
            staging.publish().unwrap();
        }
        assert_eq!(names_in(&outs[0]), ["part-00000.parquet"]);
    }

    #[test]
    fn a_file_that_appears_meanwhile_is_not_replaced() {
        let base = tempfile::tempdir().unwrap();
        let out = base.path().join("parent/out/");
        let staging = staged(&out, true, 1);
        staged(&out, true, 0).publish().unwrap();
        assert!(matches!(staging.publish(), Err(Error::NotAResult { .. })));
        drop(staging);
        assert_eq!(names_in(&out), ["part-00000.parquet"]);
        assert_eq!(names_in(&base.path().join("parent")), ["out"]);
    }
}
