//! Seeded input data. The same recipe gives the same rows on any machine, with any number of threads.

mod files;
mod keys;
mod month;
mod nightly;
mod parcels;
mod random;
mod scans;
mod scatter;

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

pub use files::{ROW_GROUP_ROWS, write_table};
pub use keys::Keys;
pub use month::{History, Month, MonthFolder, ParcelFiles, Untidy};
pub use nightly::Nightly;
pub(crate) use scatter::scatter;

/// Two tables of Parquet files that join on `key`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dataset {
    pub left: Table,
    pub right: Table,
    pub key: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Table {
    pub name: String,
    pub dir: PathBuf,
    pub files: Vec<TableFile>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableFile {
    pub name: String,
    pub rows: u64,
    pub bytes: u64,
}

impl Dataset {
    pub fn tables(&self) -> [&Table; 2] {
        [&self.left, &self.right]
    }

    pub fn bytes(&self) -> u64 {
        self.left.bytes() + self.right.bytes()
    }
}

impl Table {
    pub fn bytes(&self) -> u64 {
        self.files.iter().map(|file| file.bytes).sum()
    }

    pub fn rows(&self) -> u64 {
        self.files.iter().map(|file| file.rows).sum()
    }
}
