//! Opens files in a way that cannot leave some folders, whatever others do to those meanwhile.
//!
//! A path is first resolved to its real path, which has no symbolic links, and that is compared with
//! the folders. The real path is then opened name by name, and the kernel is told to follow no link.
//! So a link that is swapped in after the comparison makes the open fail, and leads nowhere.

use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use rustix::fs::{Dir, Mode, OFlags, fcntl_setfl, open, openat};

use super::PathFault;

/// Takes hold of a name without opening its contents, which needs no permission to read them.
#[cfg(target_os = "linux")]
const NAME_ONLY: OFlags = OFlags::PATH;
#[cfg(not(target_os = "linux"))]
const NAME_ONLY: OFlags = OFlags::NONBLOCK;

/// The real paths of the only folders in which anything may be read.
#[derive(Clone, Debug)]
pub struct Roots {
    near: Vec<PathBuf>,
    /// As they were given. They are resolved only once a link leads out of the near ones.
    far: Vec<PathBuf>,
    real_far: OnceLock<Vec<PathBuf>>,
}

impl Roots {
    /// For a program that reads on behalf of the user who runs it.
    pub fn everywhere() -> Roots {
        Roots::of(&["/"])
    }

    /// A folder that cannot be resolved is left out, so everything in it counts as outside.
    pub fn of(folders: &[impl AsRef<Path>]) -> Roots {
        Roots { near: real_folders(folders), far: Vec::new(), real_far: OnceLock::new() }
    }

    /// As [`Roots::of`], for work under `path`. It touches no other folder without need, since that
    /// may be on a mount that hangs.
    pub fn around(path: &Path, folders: &[PathBuf]) -> Roots {
        let is_near = |it: &PathBuf| std::path::absolute(it).is_ok_and(|it| path.starts_with(it));
        match folders.iter().cloned().partition::<Vec<_>, _>(is_near) {
            (near, _) if near.is_empty() => Roots::of(folders),
            (near, far) => Roots { far, ..Roots::of(&near) },
        }
    }

    /// Whether anything may be read at a path that has no links.
    pub fn allows(&self, real: &Path) -> bool {
        let far = || self.real_far.get_or_init(|| real_folders(&self.far));
        self.contains(real) || far().iter().any(|root| real.starts_with(root))
    }

    /// As [`Roots::allows`], among the folders that the work has led to so far.
    pub fn contains(&self, real: &Path) -> bool {
        self.known().any(|root| real.starts_with(root))
    }

    pub(super) fn lie_under(&self, real: &Path) -> bool {
        self.known().any(|root| root.starts_with(real))
    }

    fn known(&self) -> impl Iterator<Item = &PathBuf> {
        self.near.iter().chain(self.real_far.get().into_iter().flatten())
    }

    /// Follows every link. Open the result only with [`open_real_file`].
    pub fn resolve(&self, path: &Path) -> Result<PathBuf, PathFault> {
        let real = path.canonicalize()?;
        if self.allows(&real) { Ok(real) } else { Err(PathFault::Outside) }
    }

    pub fn open(&self, path: &Path) -> Result<File, PathFault> {
        Ok(open_real_file(&self.resolve(path)?)?)
    }

    pub fn metadata(&self, path: &Path) -> Result<Metadata, PathFault> {
        Ok(real_metadata(&self.resolve(path)?)?)
    }

    /// All the names in a folder, in order.
    pub fn names(&self, folder: &Path) -> Result<Vec<OsString>, PathFault> {
        let mut names = real_names(&self.resolve(folder)?)?.collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    pub fn has_name(&self, folder: &Path, is_meant: fn(&OsStr) -> bool) -> Result<bool, PathFault> {
        let mut names = real_names(&self.resolve(folder)?)?;
        Ok(names.find(|it| it.as_deref().map_or(true, is_meant)).transpose()?.is_some())
    }
}

fn real_folders(folders: &[impl AsRef<Path>]) -> Vec<PathBuf> {
    folders.iter().filter_map(|folder| folder.as_ref().canonicalize().ok()).collect()
}

/// Opens a regular file by an absolute path. Anything else counts as missing, and a symbolic link
/// anywhere in the path is an error.
pub fn open_real_file(real: &Path) -> io::Result<File> {
    // Without the flag, a named pipe would be waited for until somebody writes to it.
    let file = File::from(match open_real(real, OFlags::NONBLOCK) {
        // A file server has a lease on the file, and gives it up soon.
        Err(error) if error.kind() == ErrorKind::WouldBlock => open_real(real, OFlags::empty())?,
        opened => opened?,
    });
    if !file.metadata()?.is_file() {
        return Err(io::Error::new(ErrorKind::NotFound, "it is not a regular file"));
    }
    fcntl_setfl(&file, OFlags::empty())?;
    Ok(file)
}

/// As [`open_real_file`], for a folder.
pub fn open_real_folder(real: &Path) -> io::Result<File> {
    open_real(real, OFlags::DIRECTORY).map(File::from)
}

pub(super) fn real_metadata(real: &Path) -> io::Result<Metadata> {
    let about = File::from(open_real(real, NAME_ONLY)?).metadata()?;
    if about.is_symlink() { Err(io::Error::other("it was replaced meanwhile")) } else { Ok(about) }
}

/// The names in a folder, in no order. They are read as they are needed.
pub(super) fn real_names(
    real: &Path,
) -> io::Result<impl Iterator<Item = io::Result<OsString>> + use<>> {
    let names = Dir::new(open_real_folder(real)?)?;
    let names = names.map(|entry| Ok(OsStr::from_bytes(entry?.file_name().to_bytes()).to_owned()));
    Ok(names.filter(|name| !name.as_ref().is_ok_and(|name| name == "." || name == "..")))
}

fn open_real(real: &Path, flags: OFlags) -> io::Result<OwnedFd> {
    assert!(real.is_absolute(), "a real path is absolute");
    let always = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NOCTTY | OFlags::CLOEXEC;
    let on_the_way = always | NAME_ONLY | OFlags::DIRECTORY;
    let mut folder = open("/", on_the_way, Mode::empty())?;
    for name in real.parent().into_iter().flatten().skip(1) {
        folder = openat(&folder, name, on_the_way, Mode::empty())?;
    }
    Ok(openat(&folder, real.file_name().unwrap_or(".".as_ref()), always | flags, Mode::empty())?)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_link_that_is_swapped_in_after_the_check_is_not_followed() {
        for (swapped, target) in [("in/t/a", "private/a"), ("in/t", "private")] {
            let top = tempfile::tempdir().unwrap();
            let path = |name: &str| top.path().join(name);
            for folder in ["in/t", "private"].map(path) {
                fs::create_dir_all(&folder).unwrap();
                fs::write(folder.join("a"), "").unwrap();
            }
            let roots = Roots::of(&[path("in")]);
            let real = roots.resolve(&path("in/t/a")).unwrap();
            open_real_file(&real).unwrap();

            fs::rename(path(swapped), path("in/old")).unwrap();
            symlink(path(target), path(swapped)).unwrap();
            assert!(open_real_file(&real).is_err() && real_metadata(&real).is_err());
            assert_eq!(real_names(real.parent().unwrap()).is_err(), swapped == "in/t");
            assert!(matches!(roots.open(&path("in/t/a")), Err(PathFault::Outside)));
        }
    }
}
