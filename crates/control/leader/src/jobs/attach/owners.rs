//! Tells what a user has done to a replicated table's files from what has happened to their disks.
//!
//! | The owner knows its [`Landmark`]s | It is believed about a missing file | About one with other bytes |
//! |---|---|---|
//! | in their folder | unless all files are new, and some have their old bytes | if it has been written |
//! | only by their mount | never | the same |
//! | not at all, or the path now lies on another file system | never | never |
//!
//! A write changes a copy's [mark](lazyjoin_model::WriteMark). If none is on record, the copy must have been made or
//! modified after every landmark. Where all files are new, they may have been restored, so it must have been modified then.

use std::collections::BTreeMap;

use lazyjoin_catalog::Replicas;
use lazyjoin_model::{Landmark, Location, Table, TableFile, WorkerId};
use lazyjoin_protocol::session::{FileState, Ground, Recognition, Sighting};

/// What the workers list now, beside what they owned in the version that is being replaced.
pub(super) struct Owners<'a> {
    owners: BTreeMap<WorkerId, (Share, Vec<FileSystem<'a>>)>,
    sightings: &'a BTreeMap<WorkerId, Sighting>,
}

/// How many files a worker owned, and how many of those paths it still lists.
#[derive(Clone, Copy, Default)]
pub(super) struct Share {
    pub had: usize,
    pub has: usize,
}

/// Why a file has other bytes.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Change {
    Written,
    Damaged,
    /// The disk or the folder is another, and may be older.
    Doubtful,
}

/// What has become of one on which a worker had files.
struct FileSystem<'a> {
    landmark: &'a Landmark,
    recognition: Option<Recognition>,
    /// Whether some file is as old as the landmark, and so was not put there since.
    has_survivor: bool,
    /// Whether some earlier path is listed with the same bytes.
    has_same_file: bool,
}

impl<'a> Owners<'a> {
    pub fn new(
        earlier: &Table,
        replicas: &'a Replicas,
        listed: &BTreeMap<String, TableFile>,
        sightings: &'a BTreeMap<WorkerId, Sighting>,
    ) -> Owners<'a> {
        let mut owners = BTreeMap::from_iter(sightings.iter().map(|(&worker, sighting)| {
            let landmarks = replicas.landmarks.get(&worker).into_iter().flatten();
            let file_systems = Vec::from_iter(landmarks.map(|it| FileSystem::new(it, sighting)));
            (worker, (Share::default(), file_systems))
        }));
        for file in &earlier.files {
            let Location::Input(path) = &file.location else { continue };
            for owner in &replicas.of(file).owners {
                let Some((share, file_systems)) = owners.get_mut(owner) else { continue };
                share.had += 1;
                let Some(now) = listed.get(path).filter(|it| it.holders.contains(owner)) else {
                    continue;
                };
                share.has += 1;
                let is_same = now.stats.checksum == file.stats.checksum;
                for file_system in file_systems.iter_mut().filter(|it| it.landmark.covers(path)) {
                    file_system.has_same_file |= is_same;
                }
            }
        }
        Owners { owners, sightings }
    }

    /// `owner` has a sighting, here and below.
    pub fn share(&self, owner: WorkerId) -> Share {
        self.owners[&owner].0
    }

    pub fn has_deleted(&self, owner: WorkerId, path: &str) -> bool {
        self.all_file_systems(owner, path, |it| {
            it.recognition == Some(Recognition::Folder) && (it.has_survivor || !it.has_same_file)
        })
    }

    /// For a copy that this owner's file has become on another worker.
    pub fn is_modified_since_attach(&self, owner: WorkerId, path: &str, now: FileState) -> bool {
        self.all_file_systems(owner, path, |it| now.modified_at > it.landmark.changed_at)
    }

    /// What the owner's disk shows about a file that has other bytes now. `is_another` if its mark or its size has changed.
    pub fn change(&self, owner: WorkerId, path: &str, now: FileState, is_another: bool) -> Change {
        let written_at = now.modified_at.max(now.inode.born_at);
        let is_written = |it: &FileSystem| is_another || written_at > it.landmark.changed_at;
        let is_no_backup = |it: &FileSystem| {
            it.recognition == Some(Recognition::Folder) && it.has_survivor
                || it.recognition.is_some() && now.modified_at > it.landmark.changed_at
        };
        if !self.all_file_systems(owner, path, is_no_backup) {
            Change::Doubtful
        } else if self.all_file_systems(owner, path, is_written) {
            Change::Written
        } else {
            Change::Damaged
        }
    }

    /// Whether the path still leads to those that may have had the file, and all of them pass the test.
    fn all_file_systems(
        &self,
        owner: WorkerId,
        path: &str,
        test: impl Fn(&FileSystem) -> bool,
    ) -> bool {
        let mut covering =
            self.owners[&owner].1.iter().filter(|it| it.landmark.covers(path)).peekable();
        self.sightings[&owner].ground(path) == Ground::Recognized
            && covering.peek().is_some()
            && covering.all(test)
    }
}

impl<'a> FileSystem<'a> {
    fn new(landmark: &'a Landmark, sighting: &Sighting) -> FileSystem<'a> {
        let recognition = sighting.recognized.iter().find(|it| it.0 == *landmark).map(|it| it.1);
        let mut here = sighting
            .landmarks
            .iter()
            .filter(|now| landmark.covers(&now.path) || now.covers(&landmark.path));
        let has_survivor = here.any(|now| now.oldest_born_at <= landmark.changed_at);
        FileSystem { landmark, recognition, has_survivor, has_same_file: false }
    }
}
