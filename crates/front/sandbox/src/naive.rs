//! A simple in-memory hash join, for checking a small inner join on a machine that has no Python or DuckDB.

use std::collections::HashMap;
use std::fs::{self, File};
use std::path::Path;

use arrow_array::RecordBatch;
use arrow_row::{RowConverter, SortField};
use arrow_schema::SchemaRef;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use xxhash_rust::xxh3::xxh3_64;

use crate::data::Dataset;
use crate::error::Doing;
use crate::{Error, Result};

/// The digest of the right result. Each result row is hashed in two halves, the left table's columns and the right table's,
/// so the digest can be computed from the inputs without building the joined rows.
pub struct NaiveJoin {
    /// The names of the left table's columns and of the right table's. Both include the key.
    halves: [Vec<String>; 2],
    digest: Digest,
}

/// A sum does not depend on the order of the rows, but does change when a row is lost or doubled.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Digest {
    rows: u64,
    hash_sum: u64,
}

impl NaiveJoin {
    pub fn of(data: &Dataset) -> Result<Self> {
        let key = std::slice::from_ref(&data.key);
        let mut right_rows: HashMap<u64, Vec<u64>> = HashMap::new();
        let right = for_each_batch(&data.right.dir, |batch| {
            for (key, row) in
                hashes(batch, key)?.into_iter().zip(hashes(batch, &names(batch.schema()))?)
            {
                right_rows.entry(key).or_default().push(row);
            }
            Ok(())
        })?;
        let mut digest = Digest::default();
        let left = for_each_batch(&data.left.dir, |batch| {
            let (keys, rows) = (hashes(batch, key)?, hashes(batch, &names(batch.schema()))?);
            for index in (0..batch.num_rows()).filter(|&index| batch[&data.key].is_valid(index)) {
                for &partner in right_rows.get(&keys[index]).into_iter().flatten() {
                    digest.add(rows[index], partner);
                }
            }
            Ok(())
        })?;
        Ok(Self { halves: [left, right], digest })
    }

    pub fn rows(&self) -> u64 {
        self.digest.rows
    }

    pub fn check(&self, result: &Path) -> Result<()> {
        let mut found = Digest::default();
        for_each_batch(result, |batch| {
            let (lefts, rights) =
                (hashes(batch, &self.halves[0])?, hashes(batch, &self.halves[1])?);
            lefts.into_iter().zip(rights).for_each(|(left, right)| found.add(left, right));
            Ok(())
        })?;
        if found == self.digest {
            Ok(())
        } else {
            Err(Error::WrongResult(format!("{found:?}, not {:?}", self.digest)))
        }
    }
}

impl Digest {
    fn add(&mut self, left: u64, right: u64) {
        self.rows += 1;
        self.hash_sum =
            self.hash_sum.wrapping_add(xxh3_64([left, right].map(u64::to_le_bytes).as_flattened()));
    }
}

/// Visits every batch of the Parquet files in `dir`, and returns the names of their columns.
fn for_each_batch(
    dir: &Path,
    mut visit: impl FnMut(&RecordBatch) -> Result<()>,
) -> Result<Vec<String>> {
    let mut columns = Vec::new();
    for entry in fs::read_dir(dir).doing(format_args!("list {}", dir.display()))? {
        let path = entry.doing(format_args!("list {}", dir.display()))?.path();
        if path.extension().is_some_and(|extension| extension == "parquet") {
            let file = File::open(&path).doing(format_args!("open {}", path.display()))?;
            let reader = ParquetRecordBatchReaderBuilder::try_new(file)?;
            columns = names(reader.schema().clone());
            reader.build()?.try_for_each(|batch| visit(&batch?))?;
        }
    }
    Ok(columns)
}

fn names(schema: SchemaRef) -> Vec<String> {
    schema.fields().iter().map(|field| field.name().clone()).collect()
}

/// For each row, a hash of its values in the named columns.
fn hashes(batch: &RecordBatch, names: &[String]) -> Result<Vec<u64>> {
    let column = |name: &String| {
        batch
            .column_by_name(name)
            .cloned()
            .ok_or_else(|| Error::WrongResult(format!("it has no column {name}")))
    };
    let columns = names.iter().map(column).collect::<Result<Vec<_>>>()?;
    let converter = RowConverter::new(
        columns.iter().map(|column| SortField::new(column.data_type().clone())).collect(),
    )?;
    Ok(converter.convert_columns(&columns)?.iter().map(|row| xxh3_64(row.data())).collect())
}
