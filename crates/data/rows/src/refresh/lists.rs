//! The file in which a task puts the lists of some files, so that a scan can fetch its own alone.
//!
//! ```text
//! pieces      for each, the gaps between its ascending classes, as varints
//! directory   for each piece, the five words of a `ListPiece`; then the xxh3 of all those
//! ```
//!
//! The file's "rows" are its pieces, so a reader knows where the directory begins. The pieces of one list
//! have no class in common.

use std::io::Write;
use std::ops::Range;

use lazyjoin_model::FileStats;
use xxhash_rust::xxh3::xxh3_64;

use super::maps::mark;
use crate::bits::{Cursor, put_varint};
use crate::{Checksummer, ChunkSums, JoinError};

const ENTRY_BYTES: usize = 5 * size_of::<u64>();

/// Some of the classes in one file's list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListPiece {
    pub number: u32,
    pub classes: u32,
    start: u64,
    end: u64,
    checksum: u64,
    /// Its part of [`StageTotals::listed_sum`](lazyjoin_model::StageTotals::listed_sum).
    pub(super) sum: u64,
}

impl ListPiece {
    /// Where a file of lists has its directory.
    pub fn directory_in(stats: FileStats) -> Range<u64> {
        let bytes = stats.rows.saturating_mul(ENTRY_BYTES as u64).saturating_add(8);
        stats.bytes.saturating_sub(bytes)..stats.bytes
    }

    /// In the order of their numbers, unless the directory is damaged.
    pub fn all_in(directory: &[u8]) -> Option<Vec<ListPiece>> {
        let (entries, checksum) = directory.split_last_chunk()?;
        let piece = |entry: &[u8; ENTRY_BYTES]| {
            let [both, start, end, checksum, sum] =
                std::array::from_fn(|at| crate::bits::load(entry, 8 * at));
            ListPiece {
                number: (both >> 32) as u32,
                classes: both as u32,
                start,
                end,
                checksum,
                sum,
            }
        };
        let is_sound = xxh3_64(entries) == u64::from_le_bytes(*checksum);
        is_sound.then(|| entries.as_chunks().0.iter().map(piece).collect())
    }

    pub fn range(&self) -> Range<u64> {
        self.start..self.end
    }

    pub fn is_in(&self, bytes: &[u8]) -> bool {
        xxh3_64(bytes) == self.checksum
    }

    /// Its classes in ascending order, unless `bytes` are not its own.
    pub fn decode(&self, bytes: &[u8]) -> Option<Vec<u64>> {
        let (mut gaps, mut class) = (Cursor(Some(bytes).filter(|it| self.is_in(it))?), 0u64);
        let mut classes = Vec::with_capacity(bytes.len().min(self.classes as usize));
        for _ in 0..self.classes {
            class = class.checked_add(gaps.varint()?)?;
            classes.push(class);
        }
        Some(classes)
    }
}

pub(super) struct ListWriter<'a> {
    out: &'a mut dyn Write,
    checksummer: Checksummer,
    pieces: Vec<ListPiece>,
    bytes: u64,
}

impl<'a> ListWriter<'a> {
    pub fn new(out: &'a mut dyn Write) -> ListWriter<'a> {
        ListWriter { out, checksummer: Checksummer::new(), pieces: Vec::new(), bytes: 0 }
    }

    /// Writes one piece of ascending classes, each with its rows.
    pub fn add(
        &mut self,
        number: u32,
        entries: impl ExactSizeIterator<Item = (u64, u64)>,
    ) -> Result<(), JoinError> {
        let (classes, mut gaps, mut last, mut sum) = (entries.len() as u32, Vec::new(), 0, 0u64);
        for (class, rows) in entries {
            put_varint(class - std::mem::replace(&mut last, class), &mut gaps);
            sum = sum.wrapping_add(rows.wrapping_mul(mark(class, number)));
        }
        let (start, checksum) = (self.bytes, xxh3_64(&gaps));
        self.write(&gaps)?;
        self.pieces.push(ListPiece { number, classes, start, end: self.bytes, checksum, sum });
        Ok(())
    }

    pub fn finish(mut self) -> Result<(FileStats, ChunkSums), JoinError> {
        self.pieces.sort_by_key(|piece| piece.number);
        let words = self.pieces.iter().flat_map(|it| {
            let both = u64::from(it.number) << 32 | u64::from(it.classes);
            [both, it.start, it.end, it.checksum, it.sum]
        });
        let mut directory = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        directory.extend(xxh3_64(&directory).to_le_bytes());
        self.write(&directory)?;
        let sums = self.checksummer.finish();
        Ok((sums.file_stats(self.pieces.len() as u64, sums.bytes(), 1), sums))
    }

    fn write(&mut self, bytes: &[u8]) -> Result<(), JoinError> {
        self.checksummer.update(bytes);
        self.bytes += bytes.len() as u64;
        self.out.write_all(bytes).map_err(JoinError::Write)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_piece_is_read_alone_and_any_flipped_bit_is_refused() {
        let lists = [(9, vec![0, 5, u64::MAX]), (2, vec![77]), (9, vec![3, 1 << 40])];
        let mut file = Vec::new();
        let mut writer = ListWriter::new(&mut file);
        for (number, classes) in &lists {
            writer.add(*number, classes.iter().map(|&class| (class, 1))).unwrap();
        }
        let (stats, _) = writer.finish().unwrap();
        let read = |file: &[u8]| {
            let part = |range: Range<u64>| &file[range.start as usize..range.end as usize];
            let pieces = ListPiece::all_in(part(ListPiece::directory_in(stats)))?;
            let piece = |it: &ListPiece| Some((it.number, it.decode(part(it.range()))?));
            pieces.iter().map(piece).collect::<Option<Vec<_>>>()
        };
        assert_eq!(read(&file), Some([1, 0, 2].map(|at| lists[at].clone()).to_vec()));
        for bit in 0..8 * file.len() {
            let mut damaged = file.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(read(&damaged), None, "bit {bit}");
        }
    }
}
