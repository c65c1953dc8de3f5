//! A range of an object, in a scratch file of its own. All calls block.
//!
//! The range is cut at every multiple of [`PIECE_BYTES`] in the object, and a checksum follows each piece.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use lazyjoin_model::{KIB, KeptKey};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::disk::Disk;

const PIECE_BYTES: u64 = 8 * KIB;
const SUM_BYTES: usize = 8;
const WRITE_BYTES: usize = 128 << 10;

/// Dropping it deletes the file, and does not block.
pub struct Stretch {
    key: KeptKey,
    range: Range<u64>,
    path: PathBuf,
    disk: Arc<Disk>,
}

pub struct StretchWriter {
    out: BufWriter<File>,
    /// The piece that is being filled, and its position in the object.
    piece: Vec<u8>,
    position: u64,
    stretch: Stretch,
}

impl Stretch {
    pub fn open(&self) -> io::Result<File> {
        self.disk.watch(|| File::open(&self.path))
    }

    /// Puts these bytes of the object at the start of `buffer`, and returns them if they are sound.
    pub fn read<'a>(
        &self,
        file: &File,
        range: Range<u64>,
        buffer: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        let mut position = self.piece_at(range.start).start;
        let last = self.piece_at(range.end - 1);
        let start = self.offset_of(position);
        let length =
            (self.offset_of(last.start) + last.end - last.start - start) as usize + SUM_BYTES;
        buffer.resize(length.max(buffer.len()), 0);
        self.disk.watch(|| file.read_exact_at(&mut buffer[..length], start)).ok()?;
        let (mut at, mut filled) = (0, 0);
        while position < range.end {
            let end = self.piece_at(position).end;
            let (piece, rest) = buffer[at..].split_at((end - position) as usize);
            if rest[..SUM_BYTES] != self.sum(position, piece) {
                return None;
            }
            let within = |it: u64| at + (it.clamp(position, end) - position) as usize;
            let wanted = within(range.start)..within(range.end);
            (at, position) = (within(end) + SUM_BYTES, end);
            buffer.copy_within(wanted.clone(), filled);
            filled += wanted.len();
        }
        Some(&buffer[..filled])
    }

    fn piece_at(&self, position: u64) -> Range<u64> {
        let start = position - position % PIECE_BYTES;
        start.max(self.range.start)..self.range.end.min(start + PIECE_BYTES)
    }

    /// Where the file has this byte of the object.
    fn offset_of(&self, position: u64) -> u64 {
        let pieces_before = position / PIECE_BYTES - self.range.start / PIECE_BYTES;
        position - self.range.start + pieces_before * SUM_BYTES as u64
    }

    fn sum(&self, position: u64, piece: &[u8]) -> [u8; SUM_BYTES] {
        xxh3_64_with_seed(piece, self.key.0 ^ position).to_le_bytes()
    }
}

impl Drop for Stretch {
    fn drop(&mut self) {
        let (deleter, path) = (self.disk.deleter.clone(), std::mem::take(&mut self.path));
        self.disk.file_ops.detach(move || deleter.remove(path));
    }
}

impl StretchWriter {
    pub fn create(disk: &Arc<Disk>, key: KeptKey, range: Range<u64>) -> io::Result<StretchWriter> {
        let ((file, path), position) = (disk.create("kept")?, range.start);
        let stretch = Stretch { key, range, path, disk: disk.clone() };
        let out = BufWriter::with_capacity(WRITE_BYTES, file);
        Ok(StretchWriter { out, piece: Vec::new(), position, stretch })
    }

    pub fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        let StretchWriter { out, piece, position, stretch } = self;
        stretch.disk.watch(|| {
            while !bytes.is_empty() {
                let length = (stretch.piece_at(*position).end - *position) as usize;
                assert!(length > 0, "a download has only the bytes that were asked for");
                let (now, later) = bytes.split_at(bytes.len().min(length - piece.len()));
                piece.extend_from_slice(now);
                bytes = later;
                if piece.len() == length {
                    out.write_all(piece)?;
                    out.write_all(&stretch.sum(*position, piece))?;
                    *position += length as u64;
                    piece.clear();
                }
            }
            Ok(())
        })
    }

    pub fn finish(mut self) -> io::Result<Stretch> {
        self.stretch.disk.watch(|| self.out.flush())?;
        Ok(self.stretch)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_part_reads_back_unless_it_is_damaged(
            mut cuts in prop::array::uniform5((0..6u64, 0..3u64).prop_map(|(a, b)| a * 8191 + b)),
            step in 1..20_000usize,
        ) {
            cuts.sort_unstable();
            let [start, first, damaged, last, end] = cuts;
            let (folder, buffer) = (tempfile::tempdir().unwrap(), &mut Vec::new());
            let disk = Arc::new(Disk::new(folder.path().into()));
            let bytes = |first, last| Vec::from_iter((first..=last).map(|at| (at % 251) as u8));
            let mut writer = StretchWriter::create(&disk, KeptKey(7), start..end + 1).unwrap();
            bytes(start, end).chunks(step).for_each(|it| writer.append(it).unwrap());
            let stretch = writer.finish().unwrap();
            let file = File::options().read(true).write(true).open(&stretch.path).unwrap();
            prop_assert!(stretch.read(&file, first..last + 1, buffer) == Some(&bytes(first, last)));
            file.write_all_at(&[255], stretch.offset_of(damaged)).unwrap();
            prop_assert!(stretch.read(&file, first..last + 1, buffer).is_none());
        }
    }
}
