//! Tells what a user has done to a replicated table's files from what has happened to their disks.
//!
//! | The owner knows a [`Landmark`] | It is believed about a missing file | About one with other bytes |
//! |---|---|---|
//! | in its folder | unless all files are new, and some have their old bytes | always |
//! | only by its mount | if the folder was written anew, under some old names | always |
//! | not at all | never | if no file has its old bytes |

use std::collections::BTreeMap;

use lazyjoin_catalog::Replicas;
use lazyjoin_model::{Landmark, Location, Table, TableFile, WorkerId};
use lazyjoin_protocol::session::{Recognition, Sighting};

/// What the workers list now, beside what they owned in the version that is being replaced.
pub(super) struct Owners<'a>(BTreeMap<WorkerId, (Share, Vec<FileSystem<'a>>)>);

/// How many files a worker owned, and how many of those paths it still lists.
#[derive(Clone, Copy, Default)]
pub(super) struct Share {
    pub had: usize,
    pub has: usize,
}

/// What has become of one on which a worker had files.
#[derive(Default)]
struct FileSystem<'a> {
    /// A worker that has none counts as one file system, which is never recognized.
    landmark: Option<&'a Landmark>,
    recognition: Option<Recognition>,
    /// Whether some file is as old as the landmark, and so was not put there since.
    has_survivor: bool,
    /// Whether some earlier path is listed with the same bytes, and whether one is with others.
    has_same_file: bool,
    has_changed_file: bool,
}

impl<'a> Owners<'a> {
    pub fn new(
        earlier: &Table,
        replicas: &'a Replicas,
        listed: &BTreeMap<String, TableFile>,
        sightings: &BTreeMap<WorkerId, Sighting>,
    ) -> Owners<'a> {
        let mut owners = BTreeMap::from_iter(sightings.iter().map(|(&worker, sighting)| {
            let landmarks = replicas.landmarks.get(&worker).into_iter().flatten();
            let mut file_systems =
                Vec::from_iter(landmarks.map(|it| FileSystem::new(it, sighting)));
            file_systems.extend(file_systems.is_empty().then(FileSystem::default));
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
                for file_system in file_systems.iter_mut().filter(|it| it.covers(path)) {
                    file_system.has_same_file |= is_same;
                    file_system.has_changed_file |= !is_same;
                }
            }
        }
        Owners(owners)
    }

    /// `owner` has a sighting, here and below.
    pub fn share(&self, owner: WorkerId) -> Share {
        self.0[&owner].0
    }

    pub fn has_deleted(&self, owner: WorkerId, path: &str) -> bool {
        let mut file_systems = self.file_systems(owner, path).peekable();
        file_systems.peek().is_some()
            && file_systems.all(|it| match it.recognition {
                Some(Recognition::Folder) => it.has_survivor || !it.has_same_file,
                Some(Recognition::Mount) => it.has_changed_file && !it.has_same_file,
                None => false,
            })
    }

    pub fn has_rewritten(&self, owner: WorkerId, path: &str) -> bool {
        self.file_systems(owner, path).all(|it| it.recognition.is_some() || !it.has_same_file)
    }

    /// Those that may have had the file.
    fn file_systems(&self, owner: WorkerId, path: &str) -> impl Iterator<Item = &FileSystem<'a>> {
        self.0[&owner].1.iter().filter(move |it| it.covers(path))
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
        FileSystem { landmark: Some(landmark), recognition, has_survivor, ..FileSystem::default() }
    }

    fn covers(&self, path: &str) -> bool {
        self.landmark.is_none_or(|it| it.covers(path))
    }
}
