//! Scatters input files over the workers, so that each sees only its own copies.

use std::cmp::Reverse;
use std::fs;

use rayon::prelude::*;

use super::Cluster;
use crate::Result;
use crate::data::{Dataset, Table, TableFile, scatter};
use crate::error::Doing;
use crate::workdir::create_dir;

impl Cluster {
    /// Puts `copies` copies of each file on different workers, and attaches both tables under their own names.
    /// Returns the indices of each file's workers, the largest file first.
    ///
    /// The copies are hard links where possible: to damage only one, replace it and do not write to it.
    pub fn attach(&self, data: &Dataset, copies: usize, seed: u64) -> Result<Vec<Vec<usize>>> {
        // With each worker in a rack of its own, the copies need only be on different workers.
        self.attach_across(data, &Vec::from_iter(0..self.spec.workers), copies, seed)
    }

    /// Like [`Cluster::attach`], but no two copies of a file are on workers that have the same number in `racks`.
    pub fn attach_across(
        &self,
        data: &Dataset,
        racks: &[usize],
        copies: usize,
        seed: u64,
    ) -> Result<Vec<Vec<usize>>> {
        let mut files: Vec<(&Table, &TableFile)> = data
            .tables()
            .into_iter()
            .flat_map(|table| table.files.iter().map(move |file| (table, file)))
            .collect();
        // Placing the largest files first leaves the small ones to even out the workers' shares.
        files.sort_by_key(|(_, file)| Reverse(file.bytes));
        let holders = scatter(files.len(), racks, copies, seed);
        files
            .par_iter()
            .zip(&holders)
            .try_for_each(|((table, file), holders)| self.place(table, file, holders))?;
        for table in data.tables() {
            let vouching: &[_] = if copies == 1 { &["--min-copies", "1"] } else { &[] };
            self.run(&[&["attach", &table.name, &table.name], vouching].concat())?.succeeded()?;
        }
        Ok(holders)
    }

    fn place(&self, table: &Table, file: &TableFile, holders: &[usize]) -> Result<()> {
        let mut source = table.dir.join(&file.name);
        for &worker in holders {
            let dir = self.input_dir(worker).join(&table.name);
            create_dir(&dir)?;
            let copy = dir.join(&file.name);
            fs::hard_link(&source, &copy)
                .or_else(|_| fs::copy(&source, &copy).map(drop))
                .doing(format_args!("copy {}", source.display()))?;
            // If the first had to be copied from another file system, the rest can link to it.
            source = copy;
        }
        Ok(())
    }
}
