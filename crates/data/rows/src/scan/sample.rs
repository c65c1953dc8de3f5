//! Reads the beginning of a split before a join is planned, to estimate how much of it will be
//! shipped and to find its most frequent keys.

use std::cmp::Reverse;

use lazyjoin_model::{Estimate, Fingerprint, KeySample};

use super::split_reader::SplitReader;
use crate::column::distinct::Distinct;
use crate::column::hash::key_hashes;
use crate::column::{Kind, Values, total_length};
use crate::input::{FileError, Input, StoredBytes};
use crate::oversized::{OversizedScope, SCANS_AND_JOINS};
use crate::{ExecContext, ResolvedJoin, Split};

/// A row is work even if it ships nothing, as when it is only counted.
const ROW_BYTES_MIN: f64 = 1.0;
/// For a computed value, if no row of the sample has passed.
const VALUE_BYTES_GUESS: usize = 8;

/// Estimates the rows and bytes that a split will ship. The footer has the size of the stored columns. The predicate
/// and all other columns are evaluated on about the first `rows_max` rows of the row groups that statistics do not
/// rule out.
pub fn size_estimate(
    resolved: &ResolvedJoin,
    split: Split<'_>,
    rows_max: usize,
    context: ExecContext<'_>,
) -> Result<Estimate, FileError> {
    let _oversized = OversizedScope::open(&SCANS_AND_JOINS, context.memory_bytes);
    let input = Input::open(split.origin)?;
    let (stored, made): (Vec<_>, Vec<_>) =
        resolved.shipped(split.id.side).iter().cloned().partition(|column| {
            column.computed.is_none()
                && column.source.partition_value(split.partition_values).is_none()
                && input.has(&column.source)
        });
    let StoredBytes { all: stored_bytes, selected } =
        input.stored_bytes(&input.rows_of(split.part), &stored)?;
    drop(input);

    let (page_bytes, batch_bytes) = (context.memory_bytes / 3, context.memory_bytes / 24);
    let mut reader = SplitReader::open(
        resolved.condition(split.id.side),
        split,
        &made,
        page_bytes,
        batch_bytes,
        context.cancelled,
    )?;
    let mut made_bytes = made.len() * VALUE_BYTES_GUESS;
    while reader.count.read < rows_max as u64
        && !context.is_cancelled()
        && let Some((batch, rows)) = reader.next()?
    {
        made_bytes += batch.columns.iter().map(|it| packed_bytes(&it.values, rows)).sum::<usize>();
    }
    let count = reader.count;
    let passing_part = (count.passed + 1) as f64 / (count.read + 1) as f64;
    let rows = count.passed + ((count.candidates - count.read) as f64 * passing_part) as u64;
    let made_bytes = made_bytes as f64 / (count.passed + 1) as f64 * count.stored as f64;
    let column_bytes = (selected as f64 + made_bytes).max(ROW_BYTES_MIN * count.stored as f64);
    Ok(Estimate {
        stored_rows: count.stored,
        stored_bytes,
        rows,
        column_bytes: column_bytes as u64,
    })
}

/// About the size of the first `rows` values in a dictionary or, if that is less, in as many bits as their range needs.
fn packed_bytes(values: &Values, rows: usize) -> usize {
    let (words, mut distinct) = (&values.words[..rows], Distinct::new(values.kind, rows));
    distinct.number_all(values, words);
    let bits = |greatest: u64| (u64::BITS - greatest.leading_zeros()) as usize;
    let code_bits = rows * bits(distinct.len().saturating_sub(1) as u64);
    if values.kind == Kind::Bytes {
        return total_length(&distinct.values.words) + code_bits / 8;
    }
    let numbers = || words.iter().map(|&it| it as i64);
    let width = numbers().max().zip(numbers().min()).map_or(0, |(a, b)| bits(a.abs_diff(b)));
    (rows * width).min(distinct.len() * width + code_bits) / 8
}

/// Samples the keys of about the first `rows_max` rows, leaving out rows that fail the predicate,
/// and returns the `keys_max` most frequent ones, or else all whose hash is at most `narrow_max`.
pub fn sample(
    resolved: &ResolvedJoin,
    seed: u64,
    split: Split<'_>,
    (rows_max, keys_max): (usize, usize),
    narrow_max: Option<u32>,
    context: ExecContext<'_>,
) -> Result<KeySample, FileError> {
    let memory_bytes = context.memory_bytes;
    let _oversized = OversizedScope::open(&SCANS_AND_JOINS, memory_bytes);
    let rows_max = rows_max.min(memory_bytes / 32);
    let mut reader = SplitReader::of_keys(resolved, split, context)?;

    let (mut sample, mut keys) = (KeySample::default(), Vec::new());
    while reader.count.read < rows_max as u64
        && !context.is_cancelled()
        && let Some((batch, rows)) = reader.next()?
    {
        let strict_keys = resolved.strict_keys(batch);
        let is_null = |row: usize| strict_keys.iter().any(|column| column.nulls[row]);
        let hashes = key_hashes(&batch.columns, 0..rows, seed).into_iter().enumerate();
        keys.extend(hashes.filter(|&(row, _)| !is_null(row)).map(|(_, hash)| hash as u32));
        sample.rows += rows as u64;
    }
    sample.null_rows = sample.rows - keys.len() as u64;

    if narrow_max.is_some() {
        keys.retain(|&hash| Some(hash) <= narrow_max);
        return Ok(KeySample { narrow: keys, ..sample });
    }
    keys.sort_unstable();
    let repeated = keys.chunk_by(PartialEq::eq).filter(|equal| equal.len() > 1);
    sample.repeated =
        repeated.map(|equal| (Fingerprint::of(equal[0].into()), equal.len() as u32)).collect();
    sample.repeated.sort_by_key(|&(_, count)| Reverse(count));
    sample.repeated.truncate(keys_max);
    Ok(sample)
}
