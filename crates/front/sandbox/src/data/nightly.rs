//! The nightly data: scans and parcels at 15 to 1 in Parquet bytes, in files of uneven size.

use std::cmp::Reverse;
use std::ops::Range;
use std::path::{Path, PathBuf};

use arrow_array::{ArrayRef, RecordBatch};

use super::files::{ROW_GROUP_ROWS, ZSTD_LEVEL, encode, file_name, write_files};
use super::keys::{KeySpace, Keys};
use super::parcels::Parcels;
use super::random::Random;
use super::scans::Scans;
use super::{Dataset, Table, scatter};
use crate::Result;

pub(super) const KEY: &str = "parcel_id";
/// The start of the day on which the scans take place, 1 March 2026.
pub(super) const MIDNIGHT_MICROS: i64 = 1_772_323_200_000_000;
pub(super) const DAY_MICROS: i64 = 86_400_000_000;
pub(super) type Columns = Vec<(&'static str, ArrayRef)>;

/// A recipe for the nightly data.
#[derive(Clone, Copy, Debug)]
pub struct Nightly {
    /// The Parquet bytes of both tables together. The files come within a few percent of this.
    pub bytes: u64,
    /// The number of files in both tables together. An eighth of them hold parcels.
    pub files: usize,
    pub keys: Keys,
    pub seed: u64,
}

pub(super) const TABLES: [&str; 2] = ["scans", "parcels"];

/// The rows of each file of each table.
type Layout = [Vec<Range<u64>>; 2];

/// One table's part of the recipe.
struct TableRecipe<'a> {
    name: &'static str,
    bytes: u64,
    files: usize,
    /// Generates a range of rows. The flag says whether to include the blob column.
    columns: &'a (dyn Fn(&KeySpace, Range<u64>, bool) -> Columns + Sync),
}

impl Nightly {
    /// Writes `dir/scans` and `dir/parcels`.
    pub fn generate(&self, dir: &Path) -> Result<Dataset> {
        self.generate_some(dir, |layout| layout.each_ref().map(|files| (0..files.len()).collect()))
    }

    /// Writes only the files that `worker` holds, when each file is on two of the workers, in different `domains`. Separate machines use this to make their own input.
    /// Also returns the relative paths of the files for which it is the first holder. Over all workers, those list each file once.
    pub fn generate_copies(
        &self,
        dir: &Path,
        worker: usize,
        domains: &[usize],
    ) -> Result<(Dataset, Vec<PathBuf>)> {
        let mut first_copies = Vec::new();
        let data = self.generate_some(dir, |layout| {
            let mut files: Vec<(usize, usize)> = (0..2)
                .flat_map(|table| (0..layout[table].len()).map(move |file| (table, file)))
                .collect();
            files.sort_by_key(|&(table, file)| {
                Reverse(layout[table][file].end - layout[table][file].start)
            });
            let mut held = [Vec::new(), Vec::new()];
            for (&(table, file), holders) in
                files.iter().zip(scatter(files.len(), domains, 2, self.seed))
            {
                if holders.contains(&worker) {
                    held[table].push(file);
                }
                if holders[0] == worker {
                    first_copies.push(Path::new(TABLES[table]).join(file_name(file)));
                }
            }
            held
        })?;
        Ok((data, first_copies))
    }

    /// Lays out both tables, and writes the files whose indexes `choose` returns for each.
    fn generate_some(
        &self,
        dir: &Path,
        choose: impl FnOnce(&Layout) -> [Vec<usize>; 2],
    ) -> Result<Dataset> {
        let random = Random::new(self.seed);
        let (scans, parcels) = (Scans::new(random.fork(1)), Parcels::new(random.fork(2)));
        let parcel_files = (self.files / 8).max(1);
        let left = TableRecipe {
            name: TABLES[0],
            bytes: self.bytes / 16 * 15,
            files: self.files.saturating_sub(parcel_files).max(1),
            columns: &|space, rows, with_blobs| scans.columns(space, rows, with_blobs),
        };
        let right = TableRecipe {
            name: TABLES[1],
            bytes: self.bytes / 16,
            files: parcel_files,
            columns: &|space, rows, with_blobs| parcels.columns(space, rows, with_blobs),
        };

        // How well a row compresses depends on the number of rows, so a guess of 40 bytes a row is refined twice.
        let space_of = |scans: u64, parcels: u64| {
            KeySpace::new(self.keys, random.fork(3), scans.max(2), parcels.max(2))
        };
        let mut space = space_of(left.bytes / 40, right.bytes / 40);
        for _ in 0..2 {
            let (scans, parcels) = rayon::join(
                || left.rows_that_fit(&space, space.scans, self.keys),
                || right.rows_that_fit(&space, space.parcels, self.keys),
            );
            space = space_of(scans?, parcels?);
        }

        let layout = [
            uneven_ranges(space.scans, left.files, random.fork(4)),
            uneven_ranges(space.parcels, right.files, random.fork(5)),
        ];
        let [left_files, right_files] = choose(&layout);
        let (left, right) = rayon::join(
            || left.write(dir, &space, &layout[0], left_files, self.keys),
            || right.write(dir, &space, &layout[1], right_files, self.keys),
        );
        Ok(Dataset { left: left?, right: right?, key: KEY.into() })
    }
}

impl TableRecipe<'_> {
    fn batch(&self, space: &KeySpace, rows: Range<u64>, with_blobs: bool) -> RecordBatch {
        batch_of((self.columns)(space, rows, with_blobs))
    }

    /// Estimates how many rows fill this table's bytes, by encoding a sample. `rows` is the previous estimate.
    fn rows_that_fit(&self, space: &KeySpace, rows: u64, keys: Keys) -> Result<u64> {
        let sample_rows = (rows / self.files as u64).clamp(1, ROW_GROUP_ROWS as u64);
        let mut sample = Vec::new();
        encode(&mut sample, ZSTD_LEVEL, [self.batch(space, 0..sample_rows, false)].into_iter())?;
        Ok((self.bytes as f64
            / (sample.len() as f64 / sample_rows as f64 + keys.blob_bytes_per_row()))
            as u64)
    }

    fn write(
        &self,
        dir: &Path,
        space: &KeySpace,
        ranges: &[Range<u64>],
        files: Vec<usize>,
        keys: Keys,
    ) -> Result<Table> {
        write_files(dir, self.name, files, |file| {
            let Range { start, end } = ranges[file];
            let starts = (start..end.max(start + 1)).step_by(ROW_GROUP_ROWS);
            starts.map(move |first| {
                self.batch(space, first..end.min(first + ROW_GROUP_ROWS as u64), keys.has_blobs())
            })
        })
    }
}

pub(super) fn batch_of(columns: Columns) -> RecordBatch {
    let nullable = columns.into_iter().map(|(name, array)| (name, array, true));
    RecordBatch::try_from_iter_with_nullable(nullable).expect("columns of equal length")
}

/// Cuts `0..rows` into ranges, of which the longest is up to eight times the shortest.
pub(super) fn uneven_ranges(rows: u64, count: usize, mut random: Random) -> Vec<Range<u64>> {
    let mut cuts = vec![0.0];
    for index in 0..count {
        cuts.push(cuts[index] + 8f64.powf(random.fraction()));
    }
    let row_at = |cut: f64| (cut / cuts[count] * rows as f64).round() as u64;
    cuts.windows(2).map(|pair| row_at(pair[0])..row_at(pair[1])).collect()
}
