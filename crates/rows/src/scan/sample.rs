//! Looks at some of a split before a join is planned: how much of it takes part, and which keys
//! are popular.

use std::cmp::Reverse;

use lazyjoin_model::{Estimate, Fingerprint, KeySample};

use super::pick::Picker;
use crate::column::hash::key_hashes;
use crate::input::{FileError, Input};
use crate::{Allowance, Shape, Split};

/// Reads the footer, and tries the predicate on the first `rows_max` rows that it does not rule out.
pub fn survey(
    shape: &Shape,
    split: Split<'_>,
    rows_max: usize,
    allowance: Allowance<'_>,
) -> Result<Estimate, FileError> {
    let mut columns = shape.shipped(split.id.side).to_vec();
    columns.retain(|column| split.labels.get(column.source.name()).is_none());
    let input = Input::open(split.origin)?;
    let (stored_bytes, column_bytes) = input.stored_bytes(&input.groups(split.part), &columns)?;
    drop(input);

    let memory_bytes = allowance.memory_bytes;
    let mut picker = Picker::open(shape, split, &[], memory_bytes / 3, memory_bytes / 24)?;
    while picker.count.read < rows_max as u64
        && !allowance.is_cancelled()
        && picker.next()?.is_some()
    {}
    let count = picker.count;
    let passing_part = (count.passed + 1) as f64 / (count.read + 1) as f64;
    let rows = count.passed + ((count.candidates - count.read) as f64 * passing_part) as u64;
    Ok(Estimate { stored_rows: count.stored, stored_bytes, rows, column_bytes })
}

/// Of the split's first `rows_max` rows, takes the keys of those that pass the predicate, and keeps
/// the `keys_max` most repeated.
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
    let mut picker = Picker::open(shape, split, columns, memory_bytes / 3, memory_bytes / 24)?;

    let (mut sample, mut keys) = (KeySample::default(), Vec::new());
    while picker.count.read < rows_max as u64
        && !allowance.is_cancelled()
        && let Some((batch, rows)) = picker.next()?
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
