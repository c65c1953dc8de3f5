//! What the tasks of a tally and of a strike write.
//!
//! Each takes only the rows of the sides that it owns, and exactly one task owns any row. So both are
//! right under any cut. A tally that is cut along its splits only finds more classes dirty.

use std::io::Write;

use lazyjoin_model::{FileStats, RowChecksum, Side, Sides, StageKind, VECTORS_HEADER};

use super::tally::push_entry;
use crate::column::hash::{mix, reduce};
use crate::column::{Batch, Kind};
use crate::join::Blocks;
use crate::output::SegmentWriter;
use crate::{Checksummer, ChunkSums, JoinError};

const WRITTEN_ROWS: usize = 4096;

/// Writes each class whose sum is not zero, and adds it to `written`.
///
/// A partition that exceeds `memory_bytes` is read several
/// times, each time for a part of its classes.
pub(crate) fn write_tally(
    kind: StageKind,
    blocks: &mut Blocks<'_>,
    owns: Sides<bool>,
    memory_bytes: usize,
    mut writer: SegmentWriter<'_>,
    written: &mut RowChecksum,
) -> Result<(FileStats, ChunkSums), JoinError> {
    let entries_max = (memory_bytes / size_of::<(u64, u64)>()).max(WRITTEN_ROWS);
    let mut start = 0;
    while let Some(partition) = blocks.partition_at(start) {
        let owned = Side::BOTH.into_iter().filter(|&side| owns[side]);
        let rows: u64 = owned.clone().map(|side| blocks.rows(partition.rows[side].clone())).sum();
        let rounds = rows.div_ceil(entries_max as u64 / 8 * 7) as u32;
        for round in 0..rounds {
            let mut entries = Vec::with_capacity(entries_max.min(rows as usize));
            for side in owned.clone() {
                let is_negative = kind == StageKind::Tally && side == Side::Right;
                for block in partition.rows[side].clone() {
                    let batch = blocks.decode(block)?;
                    let [classes, sums] = [0, 1].map(|at| &batch.columns[at].values.words);
                    if entries.len() + classes.len() > entries_max {
                        add_up(&mut entries);
                    }
                    let signed = |sum: u64| if is_negative { sum.wrapping_neg() } else { sum };
                    let all = classes.iter().zip(sums).map(|(&class, &sum)| (class, signed(sum)));
                    entries.extend(all.filter(|entry| reduce(mix(entry.0), rounds) == round));
                }
            }
            add_up(&mut entries);
            for entries in entries.chunks(WRITTEN_ROWS) {
                let mut batch = Batch::new(&[Kind::Integer; 2]);
                for &(class, sum) in entries {
                    *written += RowChecksum { rows: 1, hash_sum: class };
                    push_entry((class, if kind == StageKind::Tally { sum } else { 1 }), &mut batch);
                }
                writer.append_rows(&batch, &Vec::from_iter(0..entries.len() as u32))?;
            }
        }
        blocks.checksum_unread(start..partition.keys.right.end)?;
        start = partition.keys.right.end;
    }
    writer.finish_file().map(|(file, _)| (file.stats, file.sums))
}

/// Leaves one entry for each class whose sum is not zero, in the order of the classes.
fn add_up(entries: &mut Vec<(u64, u64)>) {
    entries.sort_unstable_by_key(|&(class, _)| class);
    entries.dedup_by(|later, kept| {
        kept.1 = kept.1.wrapping_add(if later.0 == kept.0 { later.1 } else { 0 });
        later.0 == kept.0
    });
    entries.retain(|&(_, sum)| sum != 0);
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
