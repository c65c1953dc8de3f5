//! Watches whether the `--input` folder is there, is a mount point and holds anything.
//!
//! The leader records each change, so that an attach can tell a disk that is no longer mounted from
//! a worker that has no files, even if nothing on that disk was ever attached. The worker keeps that
//! history in `--data` too, for a catalog that has to be recovered.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use lazyjoin_model::{InputContents, InputHistory, InputState, is_hidden};
use lazyjoin_protocol::Fault;

use crate::disk::Disk;
use crate::node::{Node, Notice};
use crate::place::Place;
use crate::pool::{Pool, lock};

const INTERVAL: Duration = Duration::from_millis(500);
/// The suffix keeps it apart from whatever else an operator has in `--data`.
const HISTORY_FILE: &str = "input-history.lazyjoin";
/// An input with more names than this holds something.
const EMPTY_FOLDERS_MAX: usize = 256;
const RETRY_GAP: Duration = Duration::from_secs(30);

pub struct Mount {
    root: Option<PathBuf>,
    state: Mutex<InputState>,
    history: Mutex<InputHistory>,
    /// The history in `--data`. The lock is held across a write.
    saved: Mutex<InputHistory>,
    /// The folder that was last seen to hold files. The lock is held throughout a refresh, so that
    /// an older result never overwrites a newer one.
    occupied: Mutex<Option<Place>>,
}

impl Mount {
    /// It is unreadable until the first [`Mount::refresh`] has ended. Blocks.
    pub fn new(root: Option<PathBuf>, data: &Path) -> Mount {
        let state = match root {
            Some(_) => InputState::Unreadable("it does not answer".into()),
            None => InputState::NotGiven,
        };
        let saved = saved_history(data);
        let (history, saved) = (saved.clone().into(), saved.into());
        Mount { root, state: state.into(), history, saved, occupied: Mutex::default() }
    }

    /// `HOSTNAME:PATH`, which identifies the input whatever address its worker advertises.
    pub fn path(&self) -> Option<String> {
        let (root, system) = (self.root.as_ref()?, rustix::system::uname());
        Some(format!("{}:{}", system.nodename().to_string_lossy(), absolute(root)))
    }

    /// As of the last refresh. Does not block.
    pub fn state(&self) -> InputState {
        lock(&self.state).clone()
    }

    /// All that this `--data` has seen of the folder. Does not block.
    pub fn history(&self) -> InputHistory {
        lock(&self.history).clone()
    }

    /// Adds what the catalog knows, so that it outlasts the catalog. Does not block.
    pub fn recall(&self, known: InputHistory) {
        self.change_history(|own| known.merged(own));
    }

    fn change_history(&self, change: impl FnOnce(InputHistory) -> InputHistory) {
        let mut history = lock(&self.history);
        *history = change(history.clone());
    }

    /// Returns whether `--data` has the history now. Blocks.
    pub fn save_history(&self, disk: &Disk) -> bool {
        let mut saved = lock(&self.saved);
        let history = self.history();
        if history != *saved {
            let bytes = postcard::to_extend(&history, Vec::new()).expect("it has no unsized part");
            if disk.replace(&disk.data.join(HISTORY_FILE), &*bytes).is_err() {
                return false;
            }
            *saved = history;
        }
        true
    }

    /// The same, for a `--data` that may have been wiped or replaced since the last write. Blocks.
    pub fn restore_history(&self, disk: &Disk) -> bool {
        let mut saved = lock(&self.saved);
        *saved = disk.watch(|| saved_history(&disk.data));
        drop(saved);
        self.save_history(disk)
    }

    /// Examines the folder now. Blocks.
    pub fn refresh(&self) -> InputState {
        let Some(root) = &self.root else { return InputState::NotGiven };
        let mut occupied = lock(&self.occupied);
        let state = inspect(root, &mut occupied)
            .unwrap_or_else(|error| InputState::Unreadable(format!("{}: {error}", root.display())));
        self.change_history(|it| it.including(&state));
        *lock(&self.state) = state.clone();
        state
    }

    /// Turns [`Fault::Missing`] into a disk fault if the whole input is missing or empty. The disk
    /// may only be unmounted, so the join should wait rather than conclude that the file is gone.
    /// Blocks.
    pub fn explain(&self, fault: Fault) -> Fault {
        let is_there = || match self.refresh() {
            InputState::Folder { contents, .. } => {
                !matches!(contents, InputContents::Empty | InputContents::BareFolders)
            }
            InputState::NotGiven | InputState::Unreadable(_) => false,
        };
        match fault {
            Fault::Missing if !is_there() => {
                Fault::Disk("--input is missing or empty, and may not be mounted".into())
            }
            fault => fault,
        }
    }

    /// Returns what `look` has found, and the state in which the folder was meanwhile. Blocks.
    pub fn observe<T>(&self, look: impl FnOnce(&InputState) -> T) -> (InputState, T) {
        let id = || Place::of(self.root.as_ref()?).ok();
        let (before, state) = (id(), self.refresh());
        let found = look(&state);
        match id() == before {
            true => (state, found),
            false => {
                (InputState::Unreadable("it was mounted or unmounted meanwhile".into()), found)
            }
        }
    }
}

/// Refreshes the state periodically, and reports each change. It has a thread of its own, since a
/// network file system can hang for ever.
pub async fn watch(node: &Arc<Node>) -> ! {
    tokio::select! {
        never = report_changes(node) => never,
        never = keep_history(node) => never,
    }
}

/// A history that cannot be read counts as none, just as a wiped one does. Blocks.
fn saved_history(data: &Path) -> InputHistory {
    let bytes = fs::read(data.join(HISTORY_FILE)).unwrap_or_default();
    postcard::from_bytes(&bytes).unwrap_or_default()
}

async fn keep_history(node: &Arc<Node>) -> ! {
    loop {
        let shared = node.clone();
        let is_saved =
            node.disk.file_ops.run(move || shared.mount.save_history(&shared.disk)).await;
        tokio::time::sleep(if is_saved { INTERVAL } else { RETRY_GAP }).await;
    }
}

async fn report_changes(node: &Arc<Node>) -> ! {
    let (pool, mut reported) = (Pool::new("input", 1, 0), node.mount.state());
    loop {
        tokio::time::sleep(INTERVAL).await;
        let shared = node.clone();
        let state = pool.run(move || shared.mount.refresh()).await;
        if std::mem::replace(&mut reported, state) != reported {
            node.notices.send(Notice::InputChanged).ok();
        }
    }
}

fn inspect(root: &Path, occupied: &mut Option<Place>) -> io::Result<InputState> {
    let (contents, id) = loop {
        let (id, contents) = (Place::of(root)?, contents_of(root)?);
        // Otherwise an unmount between the two calls would pass for the removal of the files.
        if Place::of(root)? == id {
            break (contents, id);
        }
    };
    let contents = match contents {
        InputContents::Occupied => {
            *occupied = Some(id);
            contents
        }
        _ if *occupied == Some(id) => InputContents::Emptied,
        _ => contents,
    };
    Ok(InputState::Folder {
        path: absolute(root),
        is_mount_point: Place::of(&root.join(".."))?.mount.device != id.mount.device,
        contents,
    })
}

/// The same for `in`, `./in` and `in/`.
fn absolute(path: &Path) -> String {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.to_owned());
    PathBuf::from_iter(path.components()).display().to_string()
}

/// Empty folders are often made beneath a mount point before its disk is mounted, so they do not occupy it.
fn contents_of(root: &Path) -> io::Result<InputContents> {
    let mut folders = Vec::new();
    for entry in fs::read_dir(root)? {
        let entry = entry?;
        if counts_as_content(&entry.file_name()) {
            if folders.len() == EMPTY_FOLDERS_MAX || !entry.file_type().is_ok_and(|it| it.is_dir())
            {
                return Ok(InputContents::Occupied);
            }
            folders.push(PathBuf::from(entry.file_name()));
        }
    }
    Ok(match folders.is_empty() {
        true => InputContents::Empty,
        false if are_bare(root, folders).unwrap_or(false) => InputContents::BareFolders,
        false => InputContents::Occupied,
    })
}

/// It fails at anything but a folder, and at a mount point, whose disk may hang.
#[cfg(target_os = "linux")]
fn are_bare(root: &Path, mut folders: Vec<PathBuf>) -> io::Result<bool> {
    use std::os::unix::ffi::OsStrExt;

    use rustix::fs::{Dir, Mode, OFlags, ResolveFlags, openat2};
    let (root, mut met) = (fs::File::open(root)?, folders.len());
    while let Some(folder) = folders.pop() {
        let (flags, within) = (
            OFlags::DIRECTORY | OFlags::CLOEXEC,
            ResolveFlags::NO_XDEV | ResolveFlags::NO_SYMLINKS,
        );
        for entry in Dir::new(openat2(&root, &folder, flags, Mode::empty(), within)?)? {
            let entry = entry?;
            let name = OsStr::from_bytes(entry.file_name().to_bytes());
            if counts_as_content(name) {
                met += 1;
                if met > EMPTY_FOLDERS_MAX {
                    return Ok(false);
                }
                folders.push(folder.join(name));
            }
        }
    }
    Ok(true)
}

#[cfg(not(target_os = "linux"))]
fn are_bare(_: &Path, _: Vec<PathBuf>) -> io::Result<bool> {
    Ok(false)
}

/// A placeholder such as `.keep` does not count, nor does what `mkfs` leaves on a new disk.
pub fn counts_as_content(name: &OsStr) -> bool {
    name != "lost+found" && !is_hidden(&name.to_string_lossy())
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_saved_history_keeps_its_shape() {
        let digest = lazyjoin_shapes::digest::<super::InputHistory>();
        assert_eq!(
            digest, 4061169704,
            "unless only a name has changed, every worker would forget its own"
        );
    }
}
