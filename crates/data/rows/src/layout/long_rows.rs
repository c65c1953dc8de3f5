//! Spills a row that is larger than the buffer of its writer. Its values go to scratch as they are,
//! since making a block of them would hold the row three more times.
//!
//! ```text
//! row   ( is null: 1 byte   word: 8 bytes ) for each column   strings   checksum: 8 bytes
//! ```

use std::ops::Range;

use xxhash_rust::xxh3::Xxh3;

use super::pieces::{Scratch, damaged};
use crate::JoinError;
use crate::bits::load;
use crate::column::{Batch, Kind, SLOT_BYTES, length_of, place};

const CHECKSUM_BYTES: u64 = 8;

/// One value of a row: whether it is null, its word, and its bytes if it is a string.
pub(super) type Value<'a> = (bool, u64, &'a [u8]);

/// Returns how many bytes it has written.
pub(super) fn write(row: &[Value], spill: &mut dyn Scratch) -> Result<u64, JoinError> {
    let mut slots = Vec::new();
    for &(is_null, word, _) in row {
        slots.push(u8::from(is_null));
        slots.extend(word.to_le_bytes());
    }
    let (mut hasher, mut bytes) = (Xxh3::new(), CHECKSUM_BYTES);
    for part in [&slots[..]].into_iter().chain(row.iter().map(|it| it.2)) {
        hasher.update(part);
        bytes += part.len() as u64;
        spill.write_all(part).map_err(JoinError::Write)?;
    }
    let ended = spill.write_all(&hasher.digest().to_le_bytes()).and_then(|()| spill.flush());
    ended.map(|()| bytes).map_err(JoinError::Write)
}

pub(super) fn read(
    kinds: &[Kind],
    mut unread: Range<u64>,
    spill: &dyn Scratch,
) -> Result<Batch, JoinError> {
    let mut take = |bytes: usize| {
        let range = unread.start..unread.start + bytes as u64;
        unread.start = Some(range.end).filter(|&end| end <= unread.end).ok_or_else(damaged)?;
        spill.read_range(range).map_err(JoinError::Read)
    };
    let (slots, mut batch) = (take(SLOT_BYTES * kinds.len())?, Batch::new(kinds));
    let mut hasher = Xxh3::new();
    hasher.update(&slots);
    for (column, slot) in batch.columns.iter_mut().zip(slots.chunks(SLOT_BYTES)) {
        let mut word = load(slot, 1);
        if column.values.kind == Kind::Bytes {
            column.values.data = take(length_of(word))?;
            hasher.update(&column.values.data);
            word = place(0, length_of(word));
        }
        column.values.words.push(word);
        column.nulls.push(slot[0] != 0);
    }
    let is_intact = take(CHECKSUM_BYTES as usize)? == hasher.digest().to_le_bytes();
    is_intact.then_some(batch).ok_or_else(damaged)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_comes_back_as_it_was_or_not_at_all() {
        let kinds = [Kind::Integer, Kind::Bytes, Kind::Bytes, Kind::Double];
        let row: [Value; 4] =
            [(false, 7, b""), (true, 0, b""), (false, place(40, 3), b"abc"), (true, 0, b"")];
        let mut spill = vec![0; 5];
        let range = 5..5 + write(&row, &mut spill).unwrap();
        let batch = read(&kinds, range.clone(), &spill).unwrap();
        let found = batch.columns.iter().map(|it| (it.nulls[0], it.values.words[0]));
        assert!(found.eq([(false, 7), (true, 0), (false, place(0, 3)), (true, 0)]));
        assert_eq!(batch.columns[2].values.data, b"abc");
        for at in 5..spill.len() {
            spill[at] ^= 1;
            assert!(read(&kinds, range.clone(), &spill).is_err());
            spill[at] ^= 1;
        }
    }
}
