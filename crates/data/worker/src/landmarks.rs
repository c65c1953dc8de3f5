//! Chooses the [`Landmark`]s of a folder of `--input`, and recognizes them later.
//!
//! A landmark is recognized while its file is there. The user may delete that too, so it is also recognized
//! if this process has seen it there, and its file system has not been mounted again since.
//! It says nothing of another that is mounted or linked below its folder.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::Metadata;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use lazyjoin_model::Landmark;
use lazyjoin_protocol::session::{FileState, Ground, Recognition, Sighting};

use crate::input::Input;
use crate::node::Node;
use crate::place::{MountId, Place, state_of};
use crate::pool::lock;

/// A folder on more file systems gets no landmark, so that no deletion in it is believed.
const FILE_SYSTEMS_MAX: usize = 256;
const SEEN_MAX: usize = 4096;
/// With more, no file system counts as recognized.
const BORDERS_MAX: usize = 4096;

/// The landmarks that this process has seen, each with its folder as it was then, and its file's mount.
/// The latest is first.
#[derive(Default)]
pub struct Landmarks(Mutex<VecDeque<(Landmark, (Place, MountId))>>);

/// Follows one listing, and notes which file systems it crosses. All calls block.
pub struct Survey<'a> {
    landmarks: &'a Landmarks,
    input: &'a Input,
    /// Those of the recognized landmarks and their folders, which differ behind a link.
    mounts: BTreeSet<MountId>,
    sighting: RefCell<Sighting>,
}

impl Survey<'_> {
    pub fn enter(&self, folder: &str) {
        self.note(folder, place_of(self.input, folder).map(|it| it.mount));
    }

    fn note(&self, path: &str, mount: Option<MountId>) {
        let is_recognized = mount.is_some_and(|it| self.mounts.contains(&it));
        let ground = if is_recognized { Ground::Recognized } else { Ground::Foreign };
        let mut sighting = self.sighting.borrow_mut();
        if sighting.ground(path) != ground && sighting.borders.len() <= BORDERS_MAX {
            sighting.borders.insert(path.into(), ground);
        }
    }

    /// These files were listed under `attached`.
    pub fn finish(self, attached: &str, files: impl Iterator<Item = String>) -> Sighting {
        match (self.choose(attached, files), self.sighting.into_inner()) {
            (Some(landmarks), it) if it.borders.len() <= BORDERS_MAX => {
                Sighting { landmarks, ..it }
            }
            (landmarks, _) => {
                Sighting { landmarks: landmarks.unwrap_or_default(), ..Sighting::default() }
            }
        }
    }

    /// Up to three landmarks for each mount that has any of the files.
    fn choose(&self, attached: &str, files: impl Iterator<Item = String>) -> Option<Vec<Landmark>> {
        let input = self.input;
        let mut by_mount = BTreeMap::<_, ([Landmark; 3], u64)>::new();
        let mut last_folder = None::<(String, u64)>;
        for path in files {
            let real_path = input.real_path(&path).ok()?;
            let metadata = real_path.metadata().ok()?;
            let mount = MountId::of(&real_path, &metadata);
            self.note(&path, Some(mount));
            let own = landmark_at(path, &metadata);
            last_folder.take_if(|it| it.0 != own.folder);
            let moved = || (own.folder.clone(), moved_at(input, attached, &own.folder));
            let own_arrival = last_folder.get_or_insert_with(moved).1.max(own.changed_at);
            let ([changed, born, arrived], last_arrival) =
                by_mount.entry(mount).or_insert_with(|| ([(); 3].map(|()| own.clone()), 0));
            // A `chmod` changes an old file, and may do so again on an image that lacks the newer ones.
            *changed = merge(changed, &own, [changed.changed_at, own.changed_at]);
            *born = merge(born, &own, [born.file.born_at, own.file.born_at]);
            // A file keeps all its times when its folder is renamed into the table.
            let arrivals = [(*last_arrival, arrived.changed_at), (own_arrival, own.changed_at)];
            (*arrived, *last_arrival) =
                (merge(arrived, &own, arrivals), own_arrival.max(*last_arrival));
            if by_mount.len() > FILE_SYSTEMS_MAX {
                return None;
            }
        }
        let mut chosen = Vec::new();
        for (mount, (latest, _)) in by_mount {
            let folder = top_folder(input, attached, &latest[0].folder, mount);
            for landmark in latest.map(|it| Landmark { folder: folder.clone(), ..it }) {
                if !chosen.contains(&landmark) {
                    chosen.push(landmark);
                }
            }
        }
        chosen.iter().for_each(|it| _ = self.landmarks.recognize(input, it));
        Some(chosen)
    }
}

impl Landmarks {
    /// Begins with the `earlier` ones whose file systems are still here. Blocks.
    pub fn survey<'a>(&'a self, input: &'a Input, earlier: Vec<Landmark>) -> Survey<'a> {
        let (mut mounts, mut sighting) = (BTreeSet::new(), Sighting::default());
        for landmark in earlier {
            if let Some((recognition, own)) = self.recognize(input, &landmark) {
                mounts.extend(own);
                sighting.recognized.push((landmark, recognition));
            }
        }
        Survey { landmarks: self, input, mounts, sighting: sighting.into() }
    }

    /// Remembers it, if it is there. Returns the mounts of its folder and its file too.
    fn recognize(&self, input: &Input, landmark: &Landmark) -> Option<(Recognition, [MountId; 2])> {
        let now = place_of(input, &landmark.folder)?;
        // A `chmod` can make an old file the landmark. An earlier image has it too, as it was before.
        let is_it =
            |it: FileState| it.inode == landmark.file && it.changed_at >= landmark.changed_at;
        let is_there = input.metadata(&landmark.path).is_ok_and(|it| is_it(state_of(&it)));
        let file = is_there.then(|| place_of(input, &landmark.path)).flatten();
        let mut seen = lock(&self.0);
        let earlier = seen.iter().position(|it| it.0 == *landmark).and_then(|at| seen.remove(at));
        let (then, mount) = file.map(|it| (now, it.mount)).or(earlier.map(|it| it.1))?;
        seen.push_front((landmark.clone(), (then, mount)));
        seen.truncate(SEEN_MAX);
        drop(seen);
        let recognition = match then.mount == now.mount {
            true if then.identity != now.identity => Some(Recognition::Mount),
            true => (is_there || may_be_deleted(input, landmark)).then_some(Recognition::Folder),
            false => None,
        };
        Some((recognition?, [now.mount, mount]))
    }
}

/// Has each remembered, on the threads of its own folder, since another's may hang.
pub fn look_for(node: &Arc<Node>, landmarks: Vec<Landmark>) {
    for landmark in landmarks {
        let (threads, shared) = (node.input_threads.calls.at(&landmark.path), node.clone());
        tokio::spawn(threads.run(move |_| shared.landmarks.recognize(&shared.input, &landmark)));
    }
}

/// The landmark of a file system that has only this file.
fn landmark_at(path: String, metadata: &Metadata) -> Landmark {
    let folder = path.rsplit_once('/').map_or("", |it| it.0).to_owned();
    let FileState { inode: file, changed_at, .. } = state_of(metadata);
    Landmark { folder, path, file, changed_at, oldest_born_at: file.born_at }
}

/// Its file is the one whose time is later.
fn merge<T: Ord>(a: &Landmark, b: &Landmark, [time_of_a, time_of_b]: [T; 2]) -> Landmark {
    let shared = a.folder.split('/').zip(b.folder.split('/')).take_while(|it| it.0 == it.1);
    let folder = Vec::from_iter(shared.map(|it| it.0)).join("/");
    let oldest_born_at = a.oldest_born_at.min(b.oldest_born_at);
    let is_a_newer = (time_of_a, &a.path) > (time_of_b, &b.path);
    Landmark { folder, oldest_born_at, ..if is_a_newer { a } else { b }.clone() }
}

/// The highest folder from `folder` up to the attached one that is on this mount. Those below it
/// are partitions, which come and go.
fn top_folder(input: &Input, attached: &str, folder: &str, mount: MountId) -> String {
    let limit = attached_part(attached, folder);
    let above = Path::new(folder).ancestors().take_while(|it| it.starts_with(&limit));
    let is_on_mount = |it: &&str| place_of(input, it).is_some_and(|it| it.mount == mount);
    above.filter_map(Path::to_str).take_while(is_on_mount).last().unwrap_or(folder).to_owned()
}

/// The leading part of `folder` that the attached folder or glob spells out.
fn attached_part(attached: &str, folder: &str) -> PathBuf {
    let attached = attached.split('/').filter(|name| !["", "."].contains(name));
    attached.zip(folder.split('/')).take_while(|it| it.0 == it.1).map(|it| it.0).collect()
}

/// When this folder, or one between it and the attached one, may last have been renamed. That moves its time of
/// change past that of its modification, which a new or deleted file does not. So does a `chmod`, but only a rename
/// modifies the folder above.
fn moved_at(input: &Input, attached: &str, folder: &str) -> u64 {
    let limit = attached_part(attached, folder);
    let state = |it: &Path| Some(state_of(&input.metadata(it.to_str()?).ok()?));
    let moved_at = |folder: &Path| {
        let own = state(folder).filter(|it| it.changed_at > it.modified_at)?;
        let is_in_place = state(folder.parent()?).is_some_and(|it| it.modified_at < own.changed_at);
        (!is_in_place).then_some(own.changed_at)
    };
    let above = Path::new(folder).ancestors().take_while(|it| *it != limit);
    above.filter_map(moved_at).max().unwrap_or(0)
}

/// Whether anything on the way to the landmark has changed since it did, as a folder does when a file is deleted.
/// Nothing has on a disk that was only rolled back.
fn may_be_deleted(input: &Input, landmark: &Landmark) -> bool {
    let above = Path::new(&landmark.path).ancestors();
    let above = above.take_while(|it| it.starts_with(&landmark.folder)).filter_map(Path::to_str);
    above
        .flat_map(|it| input.metadata(it))
        .any(|it| state_of(&it).changed_at >= landmark.changed_at)
}

fn place_of(input: &Input, folder: &str) -> Option<Place> {
    Place::of(&input.real_path(folder).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_image_from_before_the_landmark_last_changed_is_not_recognized() {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(root.path().join("t/day=1")).unwrap();
        std::fs::write(root.path().join("t/day=1/a"), "rows").unwrap();
        let (input, files) = (Input(Some(root.path().into())), ["t/day=1/a".into()].into_iter());
        let landmark =
            Landmarks::default().survey(&input, vec![]).finish("./t/", files).landmarks.remove(0);
        assert_eq!(landmark.folder, "t");

        let later = Landmark { changed_at: landmark.changed_at + 1, ..landmark.clone() };
        let sighting = Landmarks::default()
            .survey(&input, vec![later, landmark.clone()])
            .sighting
            .into_inner();
        assert_eq!(sighting.recognized, [(landmark, Recognition::Folder)]);
    }

    #[test]
    fn a_disk_that_is_rolled_back_under_its_worker_is_not_recognized() {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir(root.path().join("t")).unwrap();
        let (input, landmarks) = (Input(Some(root.path().into())), Landmarks::default());
        let folder = input.metadata("t").unwrap();
        let seen_after = |nanoseconds| {
            let changed_at = state_of(&folder).changed_at + nanoseconds;
            let landmark = Landmark { changed_at, ..landmark_at("t/gone".into(), &folder) };
            let then = place_of(&input, "t").unwrap();
            lock(&landmarks.0).push_front((landmark.clone(), (then, then.mount)));
            landmarks.recognize(&input, &landmark).map(|it| it.0)
        };
        assert_eq!([0, 1].map(seen_after), [Some(Recognition::Folder), None]);
    }
}
