//! Chooses the [`Landmark`]s of a folder of `--input`, and recognizes them later.
//!
//! A landmark is recognized while its file is there. The user may delete that too, so it is also recognized
//! if this process has seen it there, and its file system has not been mounted again since.

use std::collections::{BTreeMap, VecDeque};
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::UNIX_EPOCH;

use lazyjoin_model::{Inode, Landmark};
use lazyjoin_protocol::session::Recognition;

use crate::input::Input;
use crate::node::Node;
use crate::pool::lock;

/// A folder on more file systems gets no landmark, so that no deletion in it is believed.
const FILE_SYSTEMS_MAX: usize = 256;
const SEEN_MAX: usize = 4096;

/// The landmarks that this process has seen, each with its folder as it was then. The latest is first.
#[derive(Default)]
pub struct Landmarks(Mutex<VecDeque<(Landmark, MountedFolder)>>);

#[derive(Clone, Copy)]
struct MountedFolder {
    identity: Inode,
    mount: Mount,
}

/// A device, and the id of a mount of it. A folder that is bound elsewhere can go missing by itself.
type Mount = (u64, Option<u64>);

impl Landmarks {
    /// One or two for each mount that has any of these files, which were listed under `attached`. Blocks.
    pub fn choose(
        &self,
        input: &Input,
        attached: &str,
        files: impl Iterator<Item = String>,
    ) -> Option<Vec<Landmark>> {
        let mut by_mount = BTreeMap::<_, [Landmark; 2]>::new();
        for path in files {
            let real_path = input.real_path(&path).ok()?;
            let metadata = real_path.metadata().ok()?;
            let own = landmark_at(path, &metadata);
            let [changed, born] = by_mount
                .entry((metadata.dev(), mount_id(&real_path)))
                .or_insert_with(|| [own.clone(), own.clone()]);
            // A `chmod` changes an old file, and may do so again on an image that lacks the newer ones.
            *changed = merge(changed, &own, |it| it.changed_at);
            *born = merge(born, &own, |it| it.file.born_at);
            if by_mount.len() > FILE_SYSTEMS_MAX {
                return None;
            }
        }
        let mut chosen = Vec::new();
        for (mount, latest) in by_mount {
            let folder = top_folder(input, attached, &latest[0].folder, mount);
            chosen.extend(latest.map(|it| Landmark { folder: folder.clone(), ..it }));
        }
        chosen.dedup();
        self.recognize(input, chosen.clone());
        Some(chosen)
    }

    /// Returns those whose file systems are still here, and remembers the ones that it sees. Blocks.
    pub fn recognize(
        &self,
        input: &Input,
        landmarks: Vec<Landmark>,
    ) -> Vec<(Landmark, Recognition)> {
        let recognized = |landmark| self.recognition(input, &landmark).map(|it| (landmark, it));
        landmarks.into_iter().filter_map(recognized).collect()
    }

    fn recognition(&self, input: &Input, landmark: &Landmark) -> Option<Recognition> {
        let now = mounted_folder(input, &landmark.folder)?;
        // A `chmod` can make an old file the landmark. An earlier image has it too, as it was before.
        let is_it =
            |it: Metadata| identity(&it) == landmark.file && changed_at(&it) >= landmark.changed_at;
        let is_there = input.metadata(&landmark.path).is_ok_and(is_it);
        let mut seen = lock(&self.0);
        let earlier = seen.iter().position(|it| it.0 == *landmark).and_then(|at| seen.remove(at));
        let then = if is_there { now } else { earlier?.1 };
        seen.push_front((landmark.clone(), then));
        seen.truncate(SEEN_MAX);
        drop(seen);
        match then.mount == now.mount {
            true if then.identity != now.identity => Some(Recognition::Mount),
            true => (is_there || may_be_deleted(input, landmark)).then_some(Recognition::Folder),
            false => None,
        }
    }
}

/// Has each remembered, on the threads of its own folder, since another's may hang.
pub fn look_for(node: &Arc<Node>, landmarks: Vec<Landmark>) {
    for landmark in landmarks {
        let (threads, shared) = (node.input_threads.calls.at(&landmark.path), node.clone());
        tokio::spawn(
            threads.run(move |_| shared.landmarks.recognize(&shared.input, vec![landmark])),
        );
    }
}

/// The landmark of a file system that has only this file.
fn landmark_at(path: String, metadata: &Metadata) -> Landmark {
    let folder = path.rsplit_once('/').map_or("", |it| it.0).to_owned();
    let file = identity(metadata);
    Landmark { folder, path, file, changed_at: changed_at(metadata), oldest_born_at: file.born_at }
}

/// Its file is the one whose `time` is later.
fn merge(a: &Landmark, b: &Landmark, time: fn(&Landmark) -> u64) -> Landmark {
    let shared = a.folder.split('/').zip(b.folder.split('/')).take_while(|it| it.0 == it.1);
    let folder = Vec::from_iter(shared.map(|it| it.0)).join("/");
    let oldest_born_at = a.oldest_born_at.min(b.oldest_born_at);
    let is_a_newer = (time(a), &a.path) > (time(b), &b.path);
    Landmark { folder, oldest_born_at, ..if is_a_newer { a } else { b }.clone() }
}

/// The highest folder from `folder` up to the attached one that is on this mount. Those below it
/// are partitions, which come and go.
fn top_folder(input: &Input, attached: &str, folder: &str, mount: Mount) -> String {
    let attached = attached.split('/').filter(|name| !["", "."].contains(name));
    let shared = attached.zip(folder.split('/')).take_while(|it| it.0 == it.1);
    let limit = PathBuf::from_iter(shared.map(|it| it.0));
    let above = Path::new(folder).ancestors().take_while(|it| it.starts_with(&limit));
    let is_on_mount = |it: &&str| mounted_folder(input, it).is_some_and(|it| it.mount == mount);
    above.filter_map(Path::to_str).take_while(is_on_mount).last().unwrap_or(folder).to_owned()
}

/// Whether anything on the way to the landmark has changed since it did, as a folder does when a file is deleted.
/// Nothing has on a disk that was only rolled back.
fn may_be_deleted(input: &Input, landmark: &Landmark) -> bool {
    let above = Path::new(&landmark.path).ancestors();
    let above = above.take_while(|it| it.starts_with(&landmark.folder)).filter_map(Path::to_str);
    above.flat_map(|it| input.metadata(it)).any(|it| changed_at(&it) >= landmark.changed_at)
}

fn mounted_folder(input: &Input, folder: &str) -> Option<MountedFolder> {
    let path = input.real_path(folder).ok()?;
    let metadata = path.metadata().ok()?;
    // A folder's time of change moves with every file in it.
    let identity = Inode { number: metadata.ino(), born_at: born_at(&metadata).unwrap_or(0) };
    Some(MountedFolder { identity, mount: (metadata.dev(), mount_id(&path)) })
}

fn identity(metadata: &Metadata) -> Inode {
    let born_at = born_at(metadata).unwrap_or_else(|| changed_at(metadata));
    Inode { number: metadata.ino(), born_at }
}

fn born_at(metadata: &Metadata) -> Option<u64> {
    let nanoseconds = metadata.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos();
    (nanoseconds > 0).then_some(nanoseconds as u64)
}

fn changed_at(metadata: &Metadata) -> u64 {
    let seconds = metadata.ctime().max(0) as u64;
    seconds.saturating_mul(1_000_000_000).saturating_add(metadata.ctime_nsec() as u64)
}

#[cfg(target_os = "linux")]
fn mount_id(path: &Path) -> Option<u64> {
    use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
    /// `STATX_MNT_ID_UNIQUE`. Kernels before 6.8 give an id that a later mount may have again.
    const NEVER_REUSED: StatxFlags = StatxFlags::from_bits_retain(0x4000);
    let about = statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID | NEVER_REUSED);
    about.ok().map(|it| it.stx_mnt_id)
}

#[cfg(not(target_os = "linux"))]
fn mount_id(_: &Path) -> Option<u64> {
    None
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
        let landmark = Landmarks::default().choose(&input, "./t/", files).unwrap().remove(0);
        assert_eq!(landmark.folder, "t");

        let later = Landmark { changed_at: landmark.changed_at + 1, ..landmark.clone() };
        let recognized = Landmarks::default().recognize(&input, vec![later, landmark.clone()]);
        assert_eq!(recognized, [(landmark, Recognition::Folder)]);
    }

    #[test]
    fn a_disk_that_is_rolled_back_under_its_worker_is_not_recognized() {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir(root.path().join("t")).unwrap();
        let (input, landmarks) = (Input(Some(root.path().into())), Landmarks::default());
        let folder = input.metadata("t").unwrap();
        let seen_after = |nanoseconds| {
            let changed_at = changed_at(&folder) + nanoseconds;
            let landmark = Landmark { changed_at, ..landmark_at("t/gone".into(), &folder) };
            lock(&landmarks.0).push_front((landmark.clone(), mounted_folder(&input, "t").unwrap()));
            landmarks.recognition(&input, &landmark)
        };
        assert_eq!([0, 1].map(seen_after), [Some(Recognition::Folder), None]);
    }
}
