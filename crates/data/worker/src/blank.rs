//! Whether this worker's disk is *blank*: it has had no position, and has not been *filled* since. It may stand in
//! for a disk that is only unmounted, so what it lacks proves nothing to a recovery.
//!
//! A disk is filled once it has taken over all records of a whole cluster, which is one that has its catalog and a
//! manifest of every table. Until then an empty file marks it, and no position is stored without that file.
//! Nothing else on the disk is evidence, since a leader sends its files in any order.
//!
//! A catalog that passed for whole can prove to be a backup's. If it has an open
//! [`Gap`](lazyjoin_model::Gap), the mark is therefore renamed for that, and a recovery takes the disk for blank again once any
//! worker has disproved it. Calls block.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use lazyjoin_model::Tenure;

use crate::disk::{Disk, unless_absent};

const FILE_NAME: &str = "blank.lazyjoin";
const FILLED: &str = "filled.lazyjoin-";

/// The [`Witness`](crate::witness::Witness) owns it, and tells it whether the disk has a position.
pub struct Blankness {
    disk: Arc<Disk>,
    /// Only a stable worker is expected to come back with its disk.
    tenure: Tenure,
    /// The disk was filled before its first position came.
    is_filled_early: bool,
}

impl Blankness {
    /// Marks a disk with no position now, while it is likeliest to have room.
    pub fn new(disk: Arc<Disk>, tenure: Tenure, has_position: bool) -> Blankness {
        let blankness = Blankness { disk, tenure, is_filled_early: false };
        if blankness.needs_mark(has_position) {
            // `before_position` tries again, and reports the error.
            File::create(blankness.path()).ok();
        }
        blankness
    }

    pub fn is_blank(&self, has_position: bool) -> io::Result<bool> {
        Ok(self.needs_mark(has_position)
            || self.tenure == Tenure::Stable && fs::exists(self.path())?)
    }

    /// The position must not be stored if this fails.
    pub fn before_position(&self, has_position: bool) -> io::Result<()> {
        if !self.needs_mark(has_position) {
            return Ok(());
        }
        let disk = &self.disk;
        disk.watch(|| disk.make_folder(&disk.data).and_then(|()| File::create(self.path())))?;
        disk.sync(&disk.data)
    }

    pub fn after_position(&mut self) {
        self.is_filled_early = false;
    }

    /// `latest_gap` gives the epoch of the latest open gap of the catalog that fills the disk.
    pub fn fill(
        &mut self,
        has_position: bool,
        latest_gap: impl FnOnce() -> io::Result<Option<u64>>,
    ) -> io::Result<()> {
        if self.is_blank(has_position)? {
            self.before_position(has_position)?;
            let filled = latest_gap()?.map(|it| self.disk.data.join(format!("{FILLED}{it}")));
            self.disk.watch(|| match filled {
                Some(filled) => fs::rename(self.path(), filled),
                None => fs::remove_file(self.path()),
            })?;
            self.is_filled_early = !has_position;
            self.disk.sync(&self.disk.data)?;
        }
        Ok(())
    }

    /// The operator has given up the disk before this one.
    pub fn accept(&mut self, has_position: bool) -> io::Result<()> {
        self.is_filled_early = !has_position;
        let filled = self.filled_after()?.map(|it| self.disk.data.join(format!("{FILLED}{it}")));
        for path in filled.into_iter().chain([self.path()]) {
            self.disk.watch(|| unless_absent(fs::remove_file(path)))?;
        }
        self.disk.sync(&self.disk.data)
    }

    /// The epoch of the gap after which the disk was last filled, unless it has been accepted since.
    pub fn filled_after(&self) -> io::Result<Option<u64>> {
        let mut latest = None;
        for entry in
            self.disk.watch(|| unless_absent(fs::read_dir(&self.disk.data)))?.into_iter().flatten()
        {
            let name = entry?.file_name();
            latest = latest.max(name.to_str().and_then(|it| it.strip_prefix(FILLED)?.parse().ok()));
        }
        Ok(latest)
    }

    pub fn tenure(&self) -> Tenure {
        self.tenure
    }

    fn needs_mark(&self, has_position: bool) -> bool {
        self.tenure == Tenure::Stable && !has_position && !self.is_filled_early
    }

    fn path(&self) -> PathBuf {
        self.disk.data.join(FILE_NAME)
    }
}
