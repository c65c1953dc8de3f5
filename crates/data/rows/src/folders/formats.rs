//! Checks that files on a local disk are plain Parquet, and not part of a table in a format such as
//! Delta or Iceberg. Reading such a table's files without its log would include deleted and
//! uncommitted rows.
//!
//! [`TableFormat`] knows the names of those formats' metadata, and this module looks for them in
//! every folder above a file. A folder that cannot be read is an error, because a log might be in
//! it. The folders above a mount point include those on its own volume.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};

use lazyjoin_model::TableFormat;

use super::mounts::Mounts;
use super::roots::real_names;
use super::{PathError, PathFault, Roots, at, none_if_missing, without_parent_steps};

/// A table may have a folder for each of a million files.
const CHECKED_MAX: usize = 4096;

/// Checks paths. It remembers the folders that it has found to be plain, so use one for all the
/// files of an input.
pub struct FormatCheck<'a> {
    /// No file outside these folders is opened.
    roots: &'a Roots,
    /// The folders already found to hold no table's metadata, without symbolic links.
    checked: HashSet<PathBuf>,
    /// The symbolic links that were found not to lead through any table.
    followed: HashSet<PathBuf>,
    mounts: Mounts,
}

impl FormatCheck<'_> {
    pub fn within(roots: &Roots) -> FormatCheck<'_> {
        let (checked, followed) = Default::default();
        FormatCheck { roots, checked, followed, mounts: Mounts::of_this_process() }
    }

    /// Checks `path` and every folder above it, as written and after each symbolic link on the way.
    /// The path need not exist, because one worker may have a table's log and another its data
    /// files.
    pub fn check(&mut self, path: &Path) -> Result<(), PathError> {
        if self.checked.len() + self.followed.len() > CHECKED_MAX {
            self.checked.clear();
            self.followed.clear();
        }
        let absolute = without_parent_steps(path).map_err(at(path))?;
        for step in absolute.ancestors() {
            if self.checked.contains(step) {
                break;
            }
            if let Some(real) = none_if_missing(step.canonicalize()).map_err(at(step))? {
                real.ancestors().try_for_each(|folder| self.check_folder(folder))?;
                if real != step && self.roots.contains(&real) {
                    self.check_link(step)?;
                }
            }
        }
        check_names(&absolute)
    }

    /// If `path` is a link, checks the folders above it and above each link that it leads through. A table's
    /// `data` may be a link to another disk, and so is in neither the written path nor the real one.
    fn check_link(&mut self, path: &Path) -> Result<(), PathError> {
        if self.followed.contains(path) || !path.is_symlink() {
            return Ok(());
        }
        for link in links_on_the_way(path).map_err(at(path))? {
            check_names(&link)?;
            for folder in link.ancestors().skip(1) {
                self.check_folder(folder)?;
                if !self.checked.contains(folder) {
                    check_outside(folder)?;
                }
            }
        }
        self.followed.insert(path.to_owned());
        Ok(())
    }

    /// Checks one folder, whose path has no symbolic links, for a table's metadata.
    fn check_folder(&mut self, real: &Path) -> Result<(), PathError> {
        if self.checked.contains(real) {
            return Ok(());
        }
        if !self.roots.contains(real) {
            if self.roots.lie_under(real) {
                check_outside(real)?;
                self.check_volume(real)?;
                self.checked.insert(real.to_owned());
            }
            return Ok(());
        }
        self.check_volume(real)?;
        check_names(real)?;
        if !none_if_missing(real.metadata()).map_err(at(real))?.is_some_and(|it| it.is_dir()) {
            return Ok(());
        }
        for name in TableFormat::METADATA_NAMES {
            let entry = real.join(name);
            if none_if_missing(entry.symlink_metadata()).map_err(at(&entry))?.is_some() {
                check_names(&entry)?;
                self.check_contents(&entry)?;
            }
        }
        self.checked.insert(real.to_owned());
        Ok(())
    }

    /// If `real` is a mount point, checks the folders above it on its volume.
    fn check_volume(&self, real: &Path) -> Result<(), PathError> {
        for (origin, views) in self.mounts.above(real) {
            check_names(origin)?;
            views.iter().try_for_each(|folder| check_outside(folder))?;
        }
        Ok(())
    }

    /// Some formats are recognised only by the names inside their metadata folder.
    fn check_contents(&self, entry: &Path) -> Result<(), PathError> {
        let names = none_if_missing(self.roots.names(entry)).map_err(|fault| match fault {
            PathFault::Outside => PathFault::Unclear("it leads outside --input or --shared".into()),
            fault => fault,
        });
        let names = names.map_err(at(entry))?;
        names.into_iter().flatten().try_for_each(|name| check_inner(entry, &name))
    }
}

/// Checks the folders above each link that leads to a root, which differ from those above its real path.
/// No file is opened.
pub fn check_above_links(root: &Path) -> Result<(), PathError> {
    for link in links_on_the_way(root).map_err(at(root))? {
        check_names(&link)?;
        link.ancestors().skip(1).try_for_each(check_outside)?;
    }
    Ok(())
}

/// Every symbolic link that is followed to reach `path`, each under the real path of its folder.
fn links_on_the_way(path: &Path) -> io::Result<Vec<PathBuf>> {
    let (mut links, mut paths) = (Vec::new(), vec![path.to_owned()]);
    while let Some(path) = paths.pop() {
        for step in without_parent_steps(&path)?.ancestors().filter(|it| it.is_symlink()) {
            let folder = step.parent().unwrap_or(step).canonicalize()?;
            let link = folder.join(step.file_name().unwrap_or_default());
            if !links.contains(&link) {
                paths.push(folder.join(link.read_link()?));
                links.push(link);
            }
        }
    }
    Ok(links)
}

/// Checks a folder in which no file may be opened. It asks whether some fixed names exist there. Iceberg
/// has none, so a folder called `metadata` is listed, and only the verdict is passed on.
fn check_outside(folder: &Path) -> Result<(), PathError> {
    let fixed = TableFormat::METADATA_NAMES.iter().chain(&["schema/schema-0"]);
    for entry in fixed.map(|it| folder.join(it)).filter(|it| it.symlink_metadata().is_ok()) {
        check_names(&entry)?;
        if entry.ends_with("metadata") {
            let names = entry.canonicalize().and_then(|real| real_names(&real));
            for name in none_if_missing(names).map_err(at(&entry))?.into_iter().flatten() {
                check_inner(&entry, &name.map_err(at(&entry))?)?;
            }
        }
    }
    Ok(())
}

/// Checks what a name inside `entry` says of the folder that holds `entry`. A name such as `_delta_log`
/// only shows that `entry` is itself a table, which may well be called `metadata` or `schema`.
fn check_inner(entry: &Path, name: &OsStr) -> Result<(), PathError> {
    match TableFormat::recognise(&name.to_string_lossy()) {
        Some(_) => Ok(()),
        None => check_names(&entry.join(name)),
    }
}

fn check_names(path: &Path) -> Result<(), PathError> {
    match TableFormat::recognise(&path.to_string_lossy()) {
        Some((format, folder)) => Err(at(&Path::new("/").join(folder))(PathFault::InTable(format))),
        None => Ok(()),
    }
}
