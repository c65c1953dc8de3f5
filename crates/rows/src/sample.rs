//! Looks at some of a split's keys, to find the popular ones before a join is planned.

use std::cmp::Reverse;

use lazyjoin_model::{Fingerprint, KeySample};

use crate::hash::key_hashes;
use crate::input::{FileError, Input};
use crate::{Allowance, Shape, Split};

/// Reads only the key columns of the split's first `rows_max` rows, and keeps the `keys_max` most
/// repeated keys.
pub fn sample(
    shape: &Shape,
    seed: u64,
    split: Split<'_>,
    (rows_max, keys_max): (usize, usize),
    allowance: Allowance<'_>,
) -> Result<KeySample, FileError> {
    let memory_bytes = allowance.memory_bytes;
    let rows_max = rows_max.min(memory_bytes / 32);
    let columns = &shape.shipped(split.id.side)[..shape.keys()];
    let input = Input::open(split.path, split.sums)?;
    let mut reader =
        input.read(columns, split.part, split.stow, memory_bytes / 3, memory_bytes / 24)?;

    let (mut sample, mut keys) = (KeySample::default(), Vec::new());
    while (sample.rows as usize) < rows_max
        && !allowance.is_cancelled()
        && let Some((batch, rows)) = reader.next()?
    {
        let is_null = |row: usize| batch.columns.iter().any(|column| column.nulls[row]);
        let hashes = key_hashes(&batch.columns, 0..rows, seed).into_iter().enumerate();
        keys.extend(hashes.filter(|&(row, _)| !is_null(row)).map(|(_, hash)| hash as u32));
        sample.rows += rows as u64;
    }
    sample.null_rows = sample.rows - keys.len() as u64;

    keys.sort_unstable();
    let repeated = keys.chunk_by(PartialEq::eq).filter(|equal| equal.len() > 1);
    sample.repeated =
        repeated.map(|equal| (Fingerprint::of(equal[0].into()), equal.len() as u32)).collect();
    sample.repeated.sort_by_key(|&(_, count)| Reverse(count));
    sample.repeated.truncate(keys_max);
    Ok(sample)
}
