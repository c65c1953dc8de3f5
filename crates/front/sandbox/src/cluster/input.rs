//! Scatters input files over the workers, so that each sees only its own copies.

use std::cmp::Reverse;
use std::path::Path;
use std::{fs, io};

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
        let holders = self.place_new(&data.tables(), racks, copies, seed)?;
        let vouching: &[_] = if copies == 1 { &["--min-copies", "1"] } else { &[] };
        self.attach_each(&data.tables(), vouching).map(|()| holders)
    }

    /// Deletes the input files that `data` no longer has, puts each new one on two workers, and attaches both tables again.
    pub fn attach_changes(&self, data: &Dataset, seed: u64) -> Result<()> {
        self.place_changes(&data.tables(), self.spec.workers, seed)?;
        self.attach_again(&data.tables())
    }

    /// The first half of [`Cluster::attach_changes`], over the first so many workers.
    pub fn place_changes(&self, tables: &[&Table], workers: usize, seed: u64) -> Result<()> {
        let workers = Vec::from_iter(0..workers);
        for (&worker, table) in
            workers.iter().flat_map(|it| tables.iter().map(move |table| (it, table)))
        {
            let copies = self.input_dir(worker).join(&table.name);
            create_dir(&copies)?;
            delete_absent(&copies, &table.dir).doing("delete expired input")?;
        }
        self.place_new(tables, &workers, 2, seed).map(drop)
    }

    /// The second half, which is the engine's work.
    pub fn attach_again(&self, tables: &[&Table]) -> Result<()> {
        self.attach_each(tables, &["--replace"])
    }

    /// Puts each file of these tables on two workers, and attaches them.
    pub fn attach_tables(&self, tables: &[&Table], seed: u64) -> Result<()> {
        self.place_new(tables, &Vec::from_iter(0..self.spec.workers), 2, seed)?;
        self.attach_each(tables, &[])
    }

    fn attach_each(&self, tables: &[&Table], flags: &[&str]) -> Result<()> {
        for table in tables {
            self.run(&[&["attach", &table.name, &table.name], flags].concat())?.succeeded()?;
        }
        Ok(())
    }

    /// Places the files that no worker has yet.
    fn place_new(
        &self,
        tables: &[&Table],
        racks: &[usize],
        copies: usize,
        seed: u64,
    ) -> Result<Vec<Vec<usize>>> {
        let is_new = |(table, file): &(&Table, &TableFile)| {
            !(0..racks.len())
                .any(|it| self.input_dir(it).join(&table.name).join(&file.name).exists())
        };
        let mut files: Vec<(&Table, &TableFile)> = tables
            .iter()
            .flat_map(|&table| table.files.iter().map(move |file| (table, file)))
            .filter(is_new)
            .collect();
        // Placing the largest files first leaves the small ones to even out the workers' shares.
        files.sort_by_key(|(_, file)| Reverse(file.bytes));
        let holders = scatter(files.len(), racks, copies, seed);
        files
            .par_iter()
            .zip(&holders)
            .try_for_each(|((table, file), holders)| self.place(table, file, holders))?;
        Ok(holders)
    }

    fn place(&self, table: &Table, file: &TableFile, holders: &[usize]) -> Result<()> {
        let mut source = table.dir.join(&file.name);
        for &worker in holders {
            let copy = self.input_dir(worker).join(&table.name).join(&file.name);
            create_dir(&copy.with_file_name(""))?;
            fs::hard_link(&source, &copy)
                .or_else(|_| fs::copy(&source, &copy).map(drop))
                .doing(format_args!("copy {}", source.display()))?;
            // If the first had to be copied from another file system, the rest can link to it.
            source = copy;
        }
        Ok(())
    }
}

/// Deletes what the folder `copies` has and `originals` lacks.
fn delete_absent(copies: &Path, originals: &Path) -> io::Result<()> {
    for entry in fs::read_dir(copies)? {
        let name = entry?.file_name();
        let (copy, original) = (copies.join(&name), originals.join(&name));
        match (copy.is_dir(), original.exists()) {
            (true, true) => delete_absent(&copy, &original)?,
            (true, false) => fs::remove_dir_all(copy)?,
            (false, false) => fs::remove_file(copy)?,
            (false, true) => {}
        }
    }
    Ok(())
}
