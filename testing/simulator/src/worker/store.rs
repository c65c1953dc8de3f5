//! What a simulated worker's process knows about the files on its disk. It is lost when the process
//! dies, while the files stay.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use lazyjoin_model::{Checksum, DeletionVector, FileStats, JobId, Location, SegmentId, TableFile};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Answer, Link, Recut, StrikeMarked};
use rand::Rng;

use crate::data::{self, BYTES_PER_ROW, Content};
use crate::disk::File;
use crate::edits::marks_in;
use crate::env::Environment;
use crate::host::Hardware;
use crate::inputs::SeenLandmarks;

/// A real worker remembers some thousands of files. Results here are as much smaller.
const PAST_RECUTS_MAX: usize = 1;

#[derive(Default)]
pub struct Store {
    /// The segments that this incarnation has written or read in full, and confirms without reading
    /// again.
    pub confirmed: BTreeSet<SegmentId>,
    pub landmarks: SeenLandmarks,
    pub deleted_jobs: BTreeSet<JobId>,
    /// The temporary replicas that it has been ordered to fetch.
    pub replicas: BTreeSet<SegmentId>,
    /// The segments that a read has just found missing or damaged, for the process to report.
    pub lost: Vec<SegmentId>,
    /// The same for the user's own files.
    pub differing: Vec<(String, Checksum)>,
    /// The latest recuts, with what it made of each.
    past_recuts: VecDeque<(Recut, TableFile)>,
}

impl Store {
    pub fn sync(
        &mut self,
        id: SegmentId,
        hardware: &mut Hardware,
        env: &mut Environment,
    ) -> Result<(), Fault> {
        hardware.try_read(env)?;
        let file = hardware.disk.store.get_mut(&id);
        let file = file.ok_or_else(|| Fault::Disk("the file is gone".into()))?;
        if hardware.condition.is_disk_rotting && !file.is_synced && env.random.random_ratio(1, 3) {
            (file.is_damaged, file.was_never_sound) = (true, true);
            env.count("path: a file rotted at its sync".into());
        }
        env.stored_bytes += if file.is_synced { 0 } else { file.content.stats.bytes };
        file.is_synced = true;
        self.confirmed.insert(id);
        Ok(())
    }

    /// Reads a whole file against its checksum. A stored one that fails is deleted, and added to `lost`.
    pub fn read(
        &mut self,
        location: &Location,
        stats: FileStats,
        hardware: &mut Hardware,
        env: &mut Environment,
    ) -> Result<Rc<Content>, Fault> {
        self.read_at(&hardware.disk.resolve(location, stats), stats, hardware, env)
    }

    /// No managed copy stands in for an input.
    pub fn read_at(
        &mut self,
        location: &Location,
        stats: FileStats,
        hardware: &mut Hardware,
        env: &mut Environment,
    ) -> Result<Rc<Content>, Fault> {
        let fault = match hardware.disk.file(location) {
            Some(file) if hardware.disk.has_sound(location, stats) => {
                return Ok(file.content.clone());
            }
            Some(_) => Fault::Changed,
            None => Fault::Missing,
        };
        if let (Location::Input(path), Fault::Changed) = (location, &fault) {
            self.differing.push((path.clone(), stats.checksum));
        }
        if let Some(id) = location.segment().filter(|id| !self.deleted_jobs.contains(&id.job)) {
            hardware.disk.destroy(id, env.now);
            self.confirmed.remove(&id);
            // Another name with these contents may be a link to the same file.
            let is_alike =
                |other: &_| hardware.disk.store.get(other).is_some_and(|it| it.content.has(stats));
            self.confirmed.retain(|other| fault == Fault::Missing || !is_alike(other));
            self.lost.push(id);
        }
        Err(fault)
    }

    /// Gives a file a second name, and returns whether it has that now.
    pub fn adopt(&mut self, link: Link, hardware: &mut Hardware, env: &mut Environment) -> bool {
        let Link { from, to, stats } = link;
        if !self.deleted_jobs.contains(&to.job) && self.confirm(from, stats, hardware, env) {
            let file = hardware.disk.store[&from].clone();
            hardware.disk.store.insert(to, file);
            self.confirmed.insert(to);
            env.history.record_linked(from, to, hardware.spec.number);
        }
        self.confirm(to, stats, hardware, env)
    }

    /// Modelled files have no partitions, so all segments become one file.
    pub fn recut(
        &mut self,
        task: &Recut,
        hardware: &mut Hardware,
        env: &mut Environment,
    ) -> Result<TableFile, Fault> {
        let Recut { segments, first, .. } = task;
        let task = Recut { first: SegmentId { serial: 0, ..*first }, ..task.clone() };
        let past = self.past_recuts.iter().find(|it| it.0 == task).map(|it| &it.1);
        if let Some(file) = past.filter(|it| hardware.disk.file(&it.location).is_some()) {
            return Ok(file.clone());
        }
        hardware.try_write(env)?;
        for &(id, stats) in segments {
            self.read(&Location::Store(id), stats, hardware, env)?;
        }
        let rows: u64 = segments.iter().map(|it| it.1.rows).sum();
        let stats = data::stats(rows * BYTES_PER_ROW, env.random.random());
        env.count("path: segments were recut".into());
        env.history
            .recut_from
            .insert(stats.checksum, segments.iter().map(|it| it.1.checksum).collect());
        let file = self.write(*first, stats, hardware, env)?;
        self.past_recuts.push_front((task, file.clone()));
        self.past_recuts.truncate(PAST_RECUTS_MAX);
        Ok(file)
    }

    pub fn marks(
        &mut self,
        list: &TableFile,
        hardware: &mut Hardware,
        env: &mut Environment,
    ) -> Result<Vec<(u32, u64)>, Fault> {
        let content = self.read(&list.location, list.stats, hardware, env)?;
        let stage = list.location.segment().expect("it is stored").job;
        Ok(marks_in(&content, &env.history.targets[&stage]))
    }

    pub fn strike(
        &mut self,
        StrikeMarked { list, files, to }: &StrikeMarked,
        hardware: &mut Hardware,
        env: &mut Environment,
    ) -> Result<Answer, Fault> {
        hardware.try_write(env)?;
        let marks = BTreeMap::from_iter(self.marks(list, hardware, env)?);
        let stats = data::stats(files.len() as u64 * BYTES_PER_ROW, env.random.random());
        let vector = |(at, old): &(u32, Option<(DeletionVector, TableFile)>)| {
            let rows = marks[at] + old.as_ref().map_or(0, |it| it.0.rows);
            (
                *at,
                DeletionVector {
                    rows,
                    file: Location::Store(*to),
                    file_bytes: stats.bytes,
                    offset: 1,
                    bytes: 1,
                },
            )
        };
        Ok(Answer::Struck(
            self.write(*to, stats, hardware, env)?.into(),
            files.iter().map(vector).collect(),
        ))
    }

    fn write(
        &mut self,
        id: SegmentId,
        stats: FileStats,
        hardware: &mut Hardware,
        env: &mut Environment,
    ) -> Result<TableFile, Fault> {
        if self.deleted_jobs.contains(&id.job) {
            return Err(Fault::Missing);
        }
        let content = Rc::new(Content { stats, skew: Default::default(), origin: None });
        env.history.record_written(id, content.clone(), env.now);
        hardware.disk.store.insert(id, File { is_synced: false, ..File::synced(content) });
        self.sync(id, hardware, env).map(|()| TableFile::at(Location::Store(id), stats))
    }

    /// Returns whether the worker can confirm that it has this segment, and syncs it if so. As in a
    /// real worker, a file that this incarnation wrote is not read again, so a later bit flip goes
    /// unseen.
    pub fn confirm(
        &mut self,
        id: SegmentId,
        stats: FileStats,
        hardware: &mut Hardware,
        env: &mut Environment,
    ) -> bool {
        let is_confirmed = self.confirmed.contains(&id) && hardware.disk.store.contains_key(&id);
        if !is_confirmed && self.read(&Location::Store(id), stats, hardware, env).is_err() {
            return false;
        }
        hardware.disk.store.get_mut(&id).expect("it was just found").is_synced = true;
        self.confirmed.insert(id);
        true
    }
}
