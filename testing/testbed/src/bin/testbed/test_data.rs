//! The input of a benchmark, with DuckDB's answer for it.
//!
//! Both take minutes to make at large sizes, so they are cached in a folder that several testbeds can share.

use std::fs::{self, File};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use lazyjoin_testbed::data::{Dataset, Keys, Month, Nightly, ParcelFiles};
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
    /// Takes the month in place of `source`.
    pub is_month: bool,
    pub bytes: u64,
    pub files: usize,
    pub seed: u64,
}

pub struct TestData {
    pub data: Dataset,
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
        let Self { source, is_month, bytes, files, seed } = *self;
        Ok(match source.tpch {
            _ if is_month => {
                let parcel_files = ParcelFiles::Rewritten;
                Month { bytes: ByteSize(bytes), files, parcel_files, seed }
                    .in_folder(dir)?
                    .go_to(0)?
            }
            true => tpch::generate(dir, bytes, files)?,
            false => Nightly { bytes, files, keys: source.keys, seed }.generate(dir)?,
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
        let source = if self.is_month { "month".into() } else { self.source.name() };
        let name = format!("{source}-{}B-{}files-seed{seed}", self.bytes, self.files);
        let dir = std::path::absolute(cache_dir)?.join(name);
        fs::create_dir_all(&dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let lock = File::create(dir.join("lock"))?;
        lock.lock()?;

        let data: Dataset = cached(&dir, "data", || self.generate(&dir))?;
        let mut query = Query::of(&data, how);
        query.has_partition_columns = self.is_month;
        let reference =
            cached(&dir, &format!("{how}-reference"), || Ok(checker.reference(&query)?))?;
        let expected = with_digest
            .then(|| cached(&dir, &format!("{how}-digest"), || Ok(checker.expect(&query)?)));
        Ok(TestData { data, reference, expected: expected.transpose()? })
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
