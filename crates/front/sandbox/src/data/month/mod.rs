//! A month of the nightly job: tables of 60 days that gain a day and lose one each night, with late scans and changed parcels.
//!
//! A [`History`] can make the tables longer, and every other night untidy.
//!
//! A file's name determines its rows, and no file is written twice. So a night differs from the last only in which files exist.

mod history;
mod lives;
mod rows;
mod scan_files;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use bytesize::ByteSize;
use rayon::prelude::*;

pub use self::history::{History, Untidy};
use self::rows::{Files, Rows};
use super::files::write_file;
use super::nightly::{KEY, TABLES};
use super::{Dataset, Table, TableFile};
use crate::Result;
use crate::error::Doing;
use crate::workdir::create_dir;

const DEPOTS: &str = "depots";

/// A recipe for the month. Night 0 has the tables before the first change, and nights 1 to 30 are ordinary.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Month {
    /// The Parquet bytes of both tables together, on any night.
    #[arg(long, default_value = "256MB")]
    pub bytes: ByteSize,
    /// About how many files the scans have on night 0. A day has at least one.
    #[arg(long, default_value_t = 60)]
    pub files: usize,
    #[arg(long, default_value = "rewritten")]
    pub parcel_files: ParcelFiles,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// How a night's changes reach the files of the parcels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ParcelFiles {
    /// One file for each day's parcels, which is written again if one of them has changed.
    Rewritten,
    /// All files are new each night, with the rows in another order.
    Dumped,
}

/// The tables of a month in a folder, as they were after some night.
pub struct MonthFolder {
    dir: PathBuf,
    rows: Rows,
    /// The files that exist, by table and name.
    written: BTreeMap<&'static str, BTreeMap<String, TableFile>>,
}

impl Month {
    /// The night after the ordinary ones, on which the most popular parcel changes too.
    pub const HOT_NIGHT: u32 = lives::HOT_NIGHT as u32;

    /// `dir/scans` and `dir/parcels` must not exist. [`MonthFolder::go_to`] writes them.
    pub fn in_folder(self, dir: &Path, history: &History) -> Result<MonthFolder> {
        create_dir(dir)?;
        for table in TABLES.map(|name| dir.join(name)) {
            fs::create_dir(&table).doing(format_args!("create {}", table.display()))?;
        }
        // How well a row compresses depends on the number of rows, so a guess of 40 bytes a row is refined twice.
        let bytes = [self.bytes.0 / 16 * 15, self.bytes.0 / 16];
        // A dump has the same rows as the files that are rewritten, so those are measured for both.
        let measured = Month { parcel_files: ParcelFiles::Rewritten, ..self };
        let mut counts = bytes.map(|bytes| bytes / 40);
        for _ in 0..2 {
            let rows = Rows::new(measured, history, counts);
            let [scans, parcels] = rows.files(0).map(|files| rows.bytes_per_row(&files));
            let fit = |bytes: u64, per_row: f64| (bytes as f64 / per_row) as u64;
            counts = [fit(bytes[0], scans?), fit(bytes[1], parcels?)];
        }
        Ok(MonthFolder {
            dir: dir.into(),
            rows: Rows::new(self, history, counts),
            written: Default::default(),
        })
    }
}

impl MonthFolder {
    /// Deletes the files that this night does not have, and writes those that are missing. The others are not touched.
    pub fn go_to(&mut self, night: u32) -> Result<Dataset> {
        let [scans, parcels] = self.rows.files(night.into());
        Ok(Dataset {
            left: self.update(TABLES[0], scans)?,
            right: self.update(TABLES[1], parcels)?,
            key: KEY.into(),
        })
    }

    /// The same for `dir/depots`, a lookup that has one row for each depot of the scans.
    pub fn depots(&mut self, night: u32) -> Result<Table> {
        self.update(DEPOTS, self.rows.depot_files(night.into()))
    }

    /// How many parcels the first ordinary night creates, changes, deletes or expires. The others have about as many.
    pub fn changed_parcels(&self) -> usize {
        self.rows.changed_parcels(1)
    }

    fn update(&mut self, name: &'static str, wanted: Files) -> Result<Table> {
        let (dir, written) = (self.dir.join(name), self.written.entry(name).or_default());
        let folder_of = |file: &str| dir.join(file).with_file_name("");
        for (file, _) in written.extract_if(.., |file, _| !wanted.contains_key(file)) {
            fs::remove_file(dir.join(&file)).doing(format_args!("delete {file}"))?;
            // This fails until the last file of an expired day has gone.
            fs::remove_dir(folder_of(&file)).ok();
        }
        let missing = wanted.into_par_iter().filter(|(file, _)| !written.contains_key(file));
        let new: Vec<_> = missing
            .map(|(file, content)| {
                create_dir(&folder_of(&file))?;
                write_file(&dir, file, content.zstd_level(), self.rows.batches(&content))
            })
            .collect::<Result<_>>()?;
        written.extend(new.into_iter().map(|file| (file.name.clone(), file)));
        Ok(Table { name: name.into(), files: written.values().cloned().collect(), dir })
    }
}
