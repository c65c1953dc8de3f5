//! The state of a worker's `--input` folder, and what the catalog remembers of it.
//!
//! A disk that failed to mount looks just like a folder with no files, and an attach would silently
//! miss its files. Only the folder's history tells the two apart. That history is kept in the
//! catalog, because the worker's own `--data` may be wiped, and there too, because the catalog may be lost.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Address, Inode, WorkerId};

/// Further refused workers are not recorded. That is safe, since one is enough to stop every
/// attach.
const REFUSED_MAX: usize = 1024;
/// How many of one worker's [`MountedDisk`]s are remembered.
pub const MOUNTED_DISKS_MAX: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum InputState {
    #[default]
    NotGiven,
    /// The folder is missing or cannot be listed, for this reason.
    Unreadable(String),
    Folder {
        /// Absolute, but with its symbolic links unresolved.
        path: String,
        is_mount_point: bool,
        contents: InputContents,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum InputContents {
    Occupied,
    Empty,
    /// Empty, but the running process has seen this very folder occupied. So its files were
    /// removed, whereas an unmount would have uncovered another folder.
    Emptied,
    /// As `Empty`, but for folders that hold nothing either.
    BareFolders,
}

/// What has been true of one worker's `--input`, through all of its restarts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InputHistory {
    was_given: bool,
    was_mount_point: bool,
    was_occupied: bool,
    /// The folder that held the files, unless only a recovery has shown that there were some. Without
    /// `was_occupied`, it is a folder that is known to be rightly empty.
    #[serde(rename = "occupied_path")]
    path: Option<String>,
}

impl InputHistory {
    /// The history after `state` has been observed too.
    pub fn including(mut self, state: &InputState) -> InputHistory {
        self.was_given |= *state != InputState::NotGiven;
        if let InputState::Folder { path, is_mount_point, contents } = state
            && self.other_path(path).is_none()
        {
            self.was_mount_point |= is_mount_point;
            (self.was_occupied, self.path) = match contents {
                InputContents::Occupied => (true, Some(path.clone())),
                InputContents::Empty | InputContents::BareFolders => (self.was_occupied, self.path),
                InputContents::Emptied => (false, Some(path.clone())),
            };
        }
        self
    }

    /// The history of an input that the user has stated to be as it should be.
    pub fn accepted(state: &InputState) -> InputHistory {
        let history = InputHistory::default().including(state);
        match state {
            InputState::Folder { path, .. } => InputHistory { path: Some(path.clone()), ..history },
            _ => history,
        }
    }

    /// The history after a recovered manifest has shown that the input once held files.
    pub fn including_files(self) -> InputHistory {
        let path = self.path.filter(|_| self.was_occupied);
        InputHistory { was_given: true, was_occupied: true, path, ..self }
    }

    /// The history of an input that has had nothing but folders after all.
    pub fn without_files(self) -> InputHistory {
        InputHistory { was_occupied: false, path: None, ..self }
    }

    /// All that either of two histories of one input has seen.
    pub fn merged(self, other: InputHistory) -> InputHistory {
        let was_occupied = self.was_occupied || other.was_occupied;
        let path = |it: &InputHistory| it.path.clone().filter(|_| it.was_occupied == was_occupied);
        InputHistory {
            was_given: self.was_given || other.was_given,
            was_mount_point: self.was_mount_point || other.was_mount_point,
            was_occupied,
            path: path(&self).or_else(|| path(&other)),
        }
    }

    /// The folder that held the worker's files, if `path` is not that one.
    fn other_path(&self, path: &str) -> Option<&str> {
        self.path.as_deref().filter(|&earlier| self.was_occupied && earlier != path)
    }

    /// Whether the input may be the mount point of a disk that has never been seen mounted. That it
    /// is a mount point shows nothing, since a container's volume is one whatever its host has mounted.
    pub fn is_unproven(&self, state: &InputState) -> bool {
        matches!(state, InputState::Folder { path, contents: InputContents::Empty | InputContents::BareFolders, .. }
            if self.path.as_ref() != Some(path))
    }

    /// Why a worker in this state may have files that it cannot see, as the rest of a sentence
    /// that begins with its address.
    pub fn fault(&self, state: &InputState) -> Option<String> {
        match state {
            InputState::NotGiven if self.was_given => {
                Some("had an --input, and now runs without one".into())
            }
            InputState::Unreadable(reason) => Some(format!("cannot read its --input: {reason}")),
            InputState::Folder { path, .. } if let Some(earlier) = self.other_path(path) => {
                Some(format!("had files in the --input {earlier}, and now runs with {path}"))
            }
            InputState::Folder { is_mount_point: false, .. } if self.was_mount_point => {
                Some("has an --input that was a mount point, and no longer is".into())
            }
            InputState::Folder {
                contents: InputContents::Empty | InputContents::BareFolders,
                ..
            } if self.was_occupied => {
                Some("has an --input that held files, and is now empty".into())
            }
            _ => None,
        }
    }
}

/// A file system that `--input` lies on, or that is mounted below it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MountedDisk {
    /// Its mount point, relative to `--input` and with no links in it. Empty if it is that folder or above it.
    pub path: String,
    /// Its top folder, which outlasts a reboot. Another disk has another.
    pub root: Inode,
}

/// The catalog's record of the workers' inputs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Inputs {
    histories: BTreeMap<WorkerId, InputHistory>,
    /// The `HOSTNAME:PATH` of each input whose worker was refused because another had its address.
    /// Such a worker is not on the roster, so an attach would otherwise not notice that its files
    /// are absent.
    refused: BTreeMap<String, Address>,
    /// Those that attaches have met.
    #[serde(default)]
    disks: BTreeMap<WorkerId, Vec<MountedDisk>>,
    /// The workers whose inputs only a release has seen that took an empty folder for a file.
    #[serde(default)]
    seen_by_names: BTreeSet<WorkerId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputChange {
    History(WorkerId, InputHistory),
    Refused {
        path: String,
        address: Address,
    },
    /// A worker has enrolled with the input at this path, or the user has accepted its absence.
    Resolved {
        path: String,
    },
    Disks(WorkerId, Vec<MountedDisk>),
    /// This release has looked into the folders of the worker's input.
    LookedInto(WorkerId),
}

impl Inputs {
    pub fn apply(&mut self, change: InputChange) {
        match change {
            InputChange::History(worker, history) => drop(self.histories.insert(worker, history)),
            InputChange::Refused { path, address } if self.refused.len() < REFUSED_MAX => {
                self.refused.insert(path, address);
            }
            InputChange::Refused { .. } => {}
            InputChange::Resolved { path } => drop(self.refused.remove(&path)),
            InputChange::Disks(worker, disks) => drop(self.disks.insert(worker, disks)),
            InputChange::LookedInto(worker) => _ = self.seen_by_names.remove(&worker),
        }
    }

    /// The id of a retired worker is reused, and its next owner must not inherit this history.
    pub fn forget(&mut self, worker: WorkerId) {
        self.histories.remove(&worker);
        self.disks.remove(&worker);
        self.seen_by_names.remove(&worker);
    }

    /// Call this on an upgrade from a release for which any name made an input occupied.
    pub fn note_seen_by_names(&mut self) {
        self.seen_by_names = self.histories.keys().copied().collect();
    }

    pub fn is_seen_by_names(&self, worker: WorkerId) -> bool {
        self.seen_by_names.contains(&worker)
    }

    pub fn disks(&self, worker: WorkerId) -> &[MountedDisk] {
        self.disks.get(&worker).map_or(&[], Vec::as_slice)
    }

    pub fn has_history(&self, worker: WorkerId) -> bool {
        self.histories.contains_key(&worker)
    }

    pub fn history(&self, worker: WorkerId) -> InputHistory {
        self.histories.get(&worker).cloned().unwrap_or_default()
    }

    pub fn refused(&self) -> &BTreeMap<String, Address> {
        &self.refused
    }
}

#[cfg(test)]
mod tests {
    use InputContents::{Emptied, Empty, Occupied};

    use super::*;

    fn is_faulty(states: &[InputState]) -> bool {
        let history = states.iter().fold(InputHistory::default(), InputHistory::including);
        history.fault(states.last().unwrap()).is_some()
    }

    #[test]
    fn an_input_is_faulty_only_if_it_has_lost_something_unobserved() {
        let folder = |path: &str, is_mount_point, contents| InputState::Folder {
            path: path.into(),
            is_mount_point,
            contents,
        };
        let plain = |contents| folder("/data", false, contents);
        let mount = |contents| folder("/data", true, contents);
        let other = |contents| folder("/other", false, contents);
        assert!(!is_faulty(&[other(Empty), plain(Occupied)]));
        assert!(!is_faulty(&[plain(Occupied), other(Occupied), plain(Occupied)]));
        assert!(is_faulty(&[plain(Occupied), other(Occupied), other(Emptied)]));
        assert!(!is_faulty(&[InputState::NotGiven]));
        assert!(!is_faulty(&[plain(Empty), plain(Empty)]));
        assert!(!is_faulty(&[plain(Occupied), plain(Emptied), plain(Empty)]));
        assert!(!is_faulty(&[mount(Occupied), plain(Empty), mount(Occupied)]));
        assert!(is_faulty(&[plain(Occupied), plain(Empty), plain(Empty)]));
        assert!(is_faulty(&[plain(Empty), InputState::NotGiven]));
        assert!(is_faulty(&[mount(Occupied), mount(Empty)]));
        assert!(is_faulty(&[mount(Occupied), plain(Occupied)]));
    }

    #[test]
    fn an_input_that_has_always_been_empty_is_unproven_until_it_is_accepted_even_if_mounted() {
        for is_mount_point in [false, true] {
            let state = InputState::Folder { path: "/in".into(), is_mount_point, contents: Empty };
            assert!(InputHistory::default().including(&state).is_unproven(&state));
            assert!(!InputHistory::accepted(&state).is_unproven(&state));
        }
    }
}
