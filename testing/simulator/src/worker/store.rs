//! What a simulated worker's process knows about the files on its disk. It is lost when the process
//! dies, while the files stay.

use std::collections::BTreeSet;
use std::rc::Rc;

use lazyjoin_model::{Checksum, FileStats, JobId, Location, SegmentId, TableFile};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Link, Recut};
use rand::Rng;

use crate::data::{self, BYTES_PER_ROW, Content};
use crate::disk::File;
use crate::env::Environment;
use crate::host::Hardware;

#[derive(Default)]
pub struct Store {
    /// The segments that this incarnation has written or read in full, and confirms without reading
    /// again.
    pub confirmed: BTreeSet<SegmentId>,
    pub deleted_jobs: BTreeSet<JobId>,
    /// The segments that a read has just found missing or damaged, for the process to report.
    pub lost: Vec<SegmentId>,
    /// The same for the user's own files.
    pub differing: Vec<(String, Checksum)>,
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
        let location = &hardware.disk.resolve(location, stats);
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
        Recut { segments, first, .. }: &Recut,
        hardware: &mut Hardware,
        env: &mut Environment,
    ) -> Result<TableFile, Fault> {
        hardware.try_write(env)?;
        for &(id, stats) in segments {
            self.read(&Location::Store(id), stats, hardware, env)?;
        }
        if self.deleted_jobs.contains(&first.job) {
            return Err(Fault::Missing);
        }
        let rows: u64 = segments.iter().map(|it| it.1.rows).sum();
        let stats = data::stats(rows * BYTES_PER_ROW, env.random.random());
        let content = Rc::new(Content { stats, skew: Default::default(), origin: None });
        env.count("path: segments were recut".into());
        env.history.record_written(*first, content.clone(), env.now);
        env.history
            .recut_from
            .insert(stats.checksum, segments.iter().map(|it| it.1.checksum).collect());
        hardware.disk.store.insert(*first, File { is_synced: false, ..File::synced(content) });
        self.sync(*first, hardware, env).map(|()| TableFile::at(Location::Store(*first), stats))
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
