//! What the tasks of the stages that join nothing write.
//!
//! Each takes only the rows of the sides that it owns, and exactly one task owns any row. So all but lists are
//! right under any cut. A tally that is cut along its splits only finds more classes dirty.

use std::borrow::Cow;
use std::io::Write;

use lazyjoin_model::{FileStats, RowChecksum, Side, Sides, StageKind, VECTORS_HEADER};

use super::comparison;
use super::lists::ListWriter;
use super::maps::push_row;
use crate::column::hash::{mix, reduce};
use crate::column::{Batch, Kind};
use crate::join::Blocks;
use crate::output::SegmentWriter;
use crate::{Checksummer, ChunkSums, JoinError};

const WRITTEN_ROWS: usize = 4096;

/// Writes each class whose sum is not zero, and adds it to `written`. A map has a sum for each file too.
/// In a comparison, a class counts there with as many rows as it has in the result.
pub(crate) fn write_tally(
    kind: StageKind,
    blocks: &mut Blocks<'_>,
    owns: Sides<bool>,
    memory_bytes: usize,
    mut writer: SegmentWriter<'_>,
    written: &mut RowChecksum,
) -> Result<(FileStats, ChunkSums), JoinError> {
    if let StageKind::Map(_) = kind {
        let key = |batch: &Batch, row| (word(batch, 0, row), word(batch, 2, row));
        sum_by(blocks, owns, memory_bytes, key, second, |entries| {
            append(entries, |&((class, number), [rows])| [class, rows, number], &mut writer)
        })?;
    } else if kind == StageKind::Compare {
        let key = |batch: &Batch, row| word(batch, 0, row);
        let terms =
            |side, it: &Batch, row| comparison::terms(side, word(it, 1, row), word(it, 2, row));
        sum_by(blocks, owns, memory_bytes, key, terms, |entries| {
            let differing = Vec::from_iter(entries.iter().filter(|(_, sums)| sums[..2] != [0, 0]));
            let counted =
                |&&(hash_sum, [.., rows]): &&(u64, [u64; 3])| RowChecksum { rows, hash_sum };
            *written += differing.iter().map(counted).sum();
            append(&differing, |&&(class, [low, high, _])| [class, low, high], &mut writer)
        })?;
    } else {
        let subtracted = (kind == StageKind::Tally).then_some(Side::Right);
        let key = |batch: &Batch, row| word(batch, 0, row);
        let signed = |side, batch: &Batch, row| match subtracted == Some(side) {
            true => [word(batch, 1, row).wrapping_neg()],
            false => [word(batch, 1, row)],
        };
        sum_by(blocks, owns, memory_bytes, key, signed, |entries| {
            let mut entries = Cow::from(entries);
            if kind == StageKind::Repeated {
                entries.to_mut().retain(|&(_, [rows])| rows > 1);
            }
            *written += entries.iter().map(|it| RowChecksum { rows: 1, hash_sum: it.0 }).sum();
            append(&entries, |&(class, [sum])| [class, subtracted.map_or(1, |_| sum)], &mut writer)
        })?;
    }
    writer.finish_file().map(|(file, _)| (file.stats, file.sums))
}

/// Writes the list of each number. The task must have all entries of its numbers.
pub(crate) fn write_lists(
    blocks: &mut Blocks<'_>,
    owns: Sides<bool>,
    memory_bytes: usize,
    out: &mut dyn Write,
) -> Result<(FileStats, ChunkSums), JoinError> {
    let stage = blocks.resolved.stage().expect("it makes lists");
    let classes_max = stage.listing.piece_classes_max.clamp(1, u32::MAX.into()) as usize;
    let mut writer = ListWriter::new(out);
    let key = |batch: &Batch, row| (word(batch, 2, row), word(batch, 0, row));
    sum_by(blocks, owns, memory_bytes, key, second, |entries| {
        let lists = entries.chunk_by(|one, next| one.0.0 == next.0.0);
        lists.flat_map(|list| list.chunks(classes_max)).try_for_each(|piece| {
            writer.add(piece[0].0.0 as u32, piece.iter().map(|&((_, class), [rows])| (class, rows)))
        })
    })?;
    writer.finish()
}

#[inline]
fn word(batch: &Batch, column: usize, row: usize) -> u64 {
    batch.columns[column].values.words[row]
}

#[inline]
fn second(_: Side, batch: &Batch, row: usize) -> [u64; 1] {
    [word(batch, 1, row)]
}

/// Adds up the `terms` of each `key`, and passes on each partition's sums that are not all zero, in the
/// order of their keys.
///
/// A partition that exceeds `memory_bytes` is read several times, each time for a part of its classes.
fn sum_by<K: Copy + Ord, const SUMS: usize>(
    blocks: &mut Blocks<'_>,
    owns: Sides<bool>,
    memory_bytes: usize,
    key: impl Fn(&Batch, usize) -> K,
    terms: impl Fn(Side, &Batch, usize) -> [u64; SUMS],
    mut sink: impl FnMut(&[(K, [u64; SUMS])]) -> Result<(), JoinError>,
) -> Result<(), JoinError> {
    let entries_max = (memory_bytes / size_of::<(K, [u64; SUMS])>()).max(WRITTEN_ROWS);
    let mut start = 0;
    while let Some(partition) = blocks.partition_at(start) {
        let owned = Side::BOTH.into_iter().filter(|&side| owns[side]);
        let rows: u64 = owned.clone().map(|side| blocks.rows(partition.rows[side].clone())).sum();
        let rounds = rows.div_ceil(entries_max as u64 / 8 * 7) as u32;
        for round in 0..rounds {
            let mut entries = Vec::with_capacity(entries_max.min(rows as usize));
            for side in owned.clone() {
                for block in partition.rows[side].clone() {
                    let batch = blocks.decode(block)?;
                    if entries.len() + batch.rows() > entries_max {
                        add_up(&mut entries);
                    }
                    let is_due = |&row: &usize| reduce(mix(word(&batch, 0, row)), rounds) == round;
                    let entry = |row| (key(&batch, row), terms(side, &batch, row));
                    entries.extend((0..batch.rows()).filter(is_due).map(entry));
                }
            }
            add_up(&mut entries);
            sink(&entries)?;
        }
        blocks.checksum_unread(start..partition.keys.right.end)?;
        start = partition.keys.right.end;
    }
    Ok(())
}

/// Leaves one entry for each key whose sums are not all zero, in the order of the keys.
fn add_up<K: Copy + Ord, const SUMS: usize>(entries: &mut Vec<(K, [u64; SUMS])>) {
    entries.sort_unstable_by_key(|&(key, _)| key);
    entries.dedup_by(|later, kept| {
        for (sum, term) in kept.1.iter_mut().zip(later.1) {
            *sum = sum.wrapping_add(if later.0 == kept.0 { term } else { 0 });
        }
        later.0 == kept.0
    });
    entries.retain(|&(_, sums)| sums != [0; SUMS]);
}

fn append<T, const WIDTH: usize>(
    entries: &[T],
    row: impl Fn(&T) -> [u64; WIDTH],
    writer: &mut SegmentWriter<'_>,
) -> Result<(), JoinError> {
    entries.chunks(WRITTEN_ROWS).try_for_each(|entries| {
        let mut batch = Batch::new(&[Kind::Integer; WIDTH]);
        entries.iter().for_each(|entry| push_row(row(entry), &mut batch));
        writer.append_rows(&batch, &Vec::from_iter(0..entries.len() as u32))
    })
}

/// Writes the vectors in the order by which the ledger finds them.
pub(crate) fn write_vectors(
    blocks: &mut Blocks<'_>,
    owns: Sides<bool>,
    out: &mut dyn Write,
) -> Result<(FileStats, ChunkSums), JoinError> {
    let (mut checksummer, mut start, mut count) = (Checksummer::new(), 0, 0);
    let mut write = |bytes: &[u8]| {
        checksummer.update(bytes);
        out.write_all(bytes).map_err(JoinError::Write)
    };
    write(&VECTORS_HEADER)?;
    while let Some(partition) = blocks.partition_at(start) {
        let mut places = Vec::new();
        for block in partition.rows.left.filter(|_| owns.left) {
            let splits = blocks.decode(block)?.columns.swap_remove(0).values.words;
            places.extend(splits.into_iter().enumerate().map(|(row, split)| (split, block, row)));
        }
        places.sort_unstable();
        // Only one block is in memory at a time, so each may be decoded several times.
        for together in places.chunk_by(|one, next| one.1 == next.1) {
            let vectors = blocks.decode(together[0].1)?.columns.swap_remove(1).values;
            together.iter().try_for_each(|&(.., row)| write(vectors.bytes(vectors.words[row])))?;
        }
        count += places.len() as u64;
        blocks.checksum_unread(start..partition.keys.right.end)?;
        start = partition.keys.right.end;
    }
    let sums = checksummer.finish();
    Ok((sums.file_stats(count, sums.bytes(), 1), sums))
}
