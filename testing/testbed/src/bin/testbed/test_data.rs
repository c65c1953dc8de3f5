//! The input of a benchmark, with DuckDB's answer for it.
//!
//! Both take minutes to make at large sizes, so they are cached in a folder that several testbeds can share.

use std::fs::{self, File};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use lazyjoin_testbed::data::{Dataset, History, Keys, Month, Nightly, ParcelFiles};
use lazyjoin_testbed::{Checker, Expected, Query, Reference};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::tpch;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::Args)]
pub struct Source {
    /// How the join keys are distributed.
    #[arg(long, default_value = "zipf")]
    keys: Keys,
    /// Use TPC-H lineitem and orders, in date order, in place of scans and parcels.
    #[arg(long, conflicts_with = "keys")]
    tpch: bool,
}

/// Everything that determines the input.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Recipe {
    pub source: Source,
    /// Takes this night of the month in place of `source`.
    pub night: Option<u32>,
    pub bytes: u64,
    pub files: usize,
    pub seed: u64,
}

pub struct TestData {
    pub data: Dataset,
    /// The tables of the night before, if the month has one.
    pub night_before: Option<Dataset>,
    pub reference: Reference,
    /// The digest of the right result, or `None` with `--no-check`.
    pub expected: Option<Expected>,
}

impl Source {
    pub fn name(&self) -> String {
        if self.tpch { "tpch-by-date".into() } else { format!("{:?}", self.keys).to_lowercase() }
    }
}

impl Recipe {
    pub fn generate(&self, dir: &Path) -> Result<Dataset> {
        let Self { source, night, bytes, files, seed } = *self;
        Ok(match (night, source.tpch) {
            (Some(night), _) => {
                let parcel_files = ParcelFiles::Rewritten;
                Month { bytes: ByteSize(bytes), files, parcel_files, seed }
                    .in_folder(dir, &History::default())?
                    .go_to(night)?
            }
            (None, true) => tpch::generate(dir, bytes, files)?,
            (None, false) => Nightly { bytes, files, keys: source.keys, seed }.generate(dir)?,
        })
    }

    /// Takes whatever `cache_dir` already has, and makes the rest. A file lock keeps two testbeds from making the same data at once.
    pub fn load_or_generate(
        &self,
        cache_dir: &Path,
        how: &str,
        checker: &Checker,
        with_digest: bool,
    ) -> Result<TestData> {
        // The TPC-H rows do not depend on the seed, so all seeds share them.
        let seed = if self.source.tpch { 0 } else { self.seed };
        let source = self.night.map_or(self.source.name(), |night| format!("night{night}"));
        let name = format!("{source}-{}B-{}files-seed{seed}", self.bytes, self.files);
        let dir = std::path::absolute(cache_dir)?.join(name);
        fs::create_dir_all(&dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let lock = File::create(dir.join("lock"))?;
        lock.lock()?;

        let data: Dataset = cached(&dir, "data", || self.generate(&dir))?;
        let night_before = self.night.and_then(|night| night.checked_sub(1)).map(|night| {
            let recipe = Recipe { night: Some(night), ..*self };
            cached(&dir, "night-before", || recipe.generate(&dir.join("night-before")))
        });
        let night_before = night_before.transpose()?;
        let mut query = Query::of(&data, how);
        query.has_partition_columns = self.night.is_some();
        let reference =
            cached(&dir, &format!("{how}-reference"), || Ok(checker.reference(&query)?))?;
        let expected = with_digest
            .then(|| cached(&dir, &format!("{how}-digest"), || Ok(checker.expect(&query)?)));
        Ok(TestData { data, night_before, reference, expected: expected.transpose()? })
    }
}

/// Reads `dir/what.json`, or calls `make` and saves its value there.
pub fn cached<T: Serialize + DeserializeOwned>(
    dir: &Path,
    what: &str,
    make: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let path = dir.join(format!("{what}.json"));
    if let Some(value) = fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok())
    {
        return Ok(value);
    }
    let began = Instant::now();
    let value = make()?;
    fs::write(&path, serde_json::to_vec(&value)?)?;
    eprintln!("made the {what} in {:.1} s", began.elapsed().as_secs_f64());
    Ok(value)
}
