//! The file system under a simulated worker's `--input`: its inodes and times, and what they show of the disk.
//!
//! Each disk has one attached folder for each table, with no folders or mounts below it.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use lazyjoin_model::{Inode, Landmark, WriteMark};
use lazyjoin_protocol::session::{FileState, Recognition, Sighting};

use crate::data::Content;
use crate::disk::{Disk, File};

/// Times are in nanoseconds, and no two changes of one disk have the same.
#[derive(Clone, Copy, Default)]
pub struct Times {
    pub born_at: u64,
    pub modified_at: u64,
    pub changed_at: u64,
}

/// The landmarks that a process has seen, each with the birth of the folder that it was in.
#[derive(Default)]
pub struct SeenLandmarks(Vec<(Landmark, u64)>);

/// All that a rollback brings back.
#[derive(Clone)]
pub struct Image {
    pub files: BTreeMap<String, File>,
    folder: Times,
}

impl Disk {
    pub fn tick(&mut self, now: Duration) -> u64 {
        self.clock = (self.clock + 1).max(now.as_nanos() as u64);
        self.clock
    }

    /// Makes a new inode, in the place of any that the path has.
    pub fn create(&mut self, path: &str, content: Rc<Content>, now: Duration) -> &mut File {
        let at = self.tick(now);
        let times = Times { born_at: at, modified_at: at, changed_at: at };
        self.folder.changed_at = at;
        self.inputs.insert(path.into(), File { times, ..File::synced(content) });
        self.inputs.get_mut(path).expect("it was just made")
    }

    pub fn overwrite(&mut self, path: &str, content: Rc<Content>, now: Duration) {
        let at = self.tick(now);
        let file = self.inputs.get_mut(path).expect("the user has the file here");
        (file.content, file.times.modified_at, file.times.changed_at) = (content, at, at);
    }

    pub fn change_mode(&mut self, path: &str, now: Duration) {
        let at = self.tick(now);
        self.inputs.get_mut(path).expect("the user has the file here").times.changed_at = at;
    }

    pub fn rename(&mut self, path: &str, to: &str, now: Duration) {
        self.change_mode(path, now);
        let file = self.delete(path, now);
        self.inputs.insert(to.into(), file);
    }

    pub fn delete(&mut self, path: &str, now: Duration) -> File {
        self.folder.changed_at = self.tick(now);
        self.inputs.remove(path).expect("the user has the file here")
    }

    pub fn image(&self) -> Image {
        Image { files: self.inputs.clone(), folder: self.folder }
    }

    pub fn roll_back(&mut self, image: &Image) {
        (self.inputs, self.folder) = (image.files.clone(), image.folder);
    }

    /// Copies the image's files into a new folder, and keeps their times of modification.
    pub fn swap_for_copy_of(&mut self, image: &Image, now: Duration) {
        self.inputs.clear();
        self.folder.born_at = self.tick(now);
        for (path, file) in &image.files {
            self.create(path, file.content.clone(), now).times.modified_at = file.times.modified_at;
        }
    }
}

impl File {
    /// Its birth tells it from the disk's other inodes, so its number need only tell the disks apart.
    pub fn state(&self, host: usize) -> FileState {
        let Times { born_at, modified_at, changed_at } = self.times;
        let inode = Inode { number: host as u64, born_at };
        let write_mark = WriteMark(
            (born_at << 8 | inode.number).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ modified_at,
        );
        FileState { inode, modified_at, changed_at, write_mark }
    }
}

impl SeenLandmarks {
    pub fn recognize(
        &mut self,
        landmark: &Landmark,
        disk: &Disk,
        host: usize,
    ) -> Option<Recognition> {
        let state = disk.inputs.get(&landmark.path).map(|it| it.state(host));
        let is_there = state
            .is_some_and(|it| it.inode == landmark.file && it.changed_at >= landmark.changed_at);
        if is_there {
            self.0.retain(|it| it.0 != *landmark);
            self.0.push((landmark.clone(), disk.folder.born_at));
        }
        let &(_, folder) = self.0.iter().find(|it| it.0 == *landmark)?;
        let changed_at = state.map_or(0, |it| it.changed_at).max(disk.folder.changed_at);
        match folder == disk.folder.born_at {
            true => (changed_at >= landmark.changed_at).then_some(Recognition::Folder),
            false => Some(Recognition::Mount),
        }
    }

    /// The file that has changed last, and the one that was made last.
    pub fn choose(
        &mut self,
        folder: &str,
        paths: &[&String],
        disk: &Disk,
        host: usize,
    ) -> Vec<Landmark> {
        let states = paths.iter().filter_map(|&it| Some((it, disk.inputs.get(it)?.state(host))));
        let oldest_born_at = states.clone().map(|it| it.1.inode.born_at).min().unwrap_or_default();
        let latest = [
            states.clone().max_by_key(|it| it.1.changed_at),
            states.max_by_key(|it| it.1.inode.born_at),
        ];
        let mut chosen = Vec::from_iter(latest.into_iter().flatten().map(|(path, it)| Landmark {
            folder: folder.trim_end_matches('/').into(),
            path: path.clone(),
            file: it.inode,
            changed_at: it.changed_at,
            oldest_born_at,
        }));
        chosen.dedup();
        chosen.iter().for_each(|it| _ = self.recognize(it, disk, host));
        chosen
    }

    pub fn survey(
        &mut self,
        folder: &str,
        earlier: Vec<Landmark>,
        disk: &Disk,
        host: usize,
    ) -> Sighting {
        let recognized = earlier.into_iter().filter_map(|it| {
            let recognition = self.recognize(&it, disk, host)?;
            Some((it, recognition))
        });
        let recognized = recognized.collect();
        let paths = Vec::from_iter(disk.inputs.keys().filter(|it| it.starts_with(folder)));
        Sighting {
            recognized,
            landmarks: self.choose(folder, &paths, disk, host),
            ..Sighting::default()
        }
    }
}
