//! Packs the entries of a long list, and reads the entries of any row. `schema::leaf` describes an
//! entry.
//!
//! An entry takes two or three bytes even for a boolean or a single byte, so a long list would be
//! many times as large here as its owner knows it to be. So after a row's first entry, each stretch
//! of 1,024 is replaced by a *pack*, if that is smaller. No entry begins with a zero.
//!
//! ```text
//! pack    0, levels, values
//! levels  0, frame(levels); or, if most entries just add a value to their list, one more than the
//!         number of the others (varint), frame(their positions), frame(their levels)
//! values  frame(values) for integers and booleans; otherwise each as it is in an entry
//! frame   the least number (zigzag varint), a width (1 byte), each number less the least, bit-packed
//! ```
//!
//! The bytes depend on nothing but the entries, since row checksums are taken over them.

use super::{Leaf, Physical};
use crate::bits::{Cursor, pack, put_varint, unpack, unzigzag, width, zigzag};
use crate::column::{Kind, Values};

const PACK: u8 = 0;
const PACK_ENTRIES: usize = 1024;
/// Longer values are not worth copying for the sake of their levels.
const PACKED_ENTRY_BYTES_MAX: usize = 256;

/// What it takes to tell one entry of a leaf from the next.
#[derive(Clone, Copy, Debug)]
pub struct EntryFormat {
    physical: Physical,
    /// The levels from which on an entry has a value.
    defined: u64,
    /// The levels of an entry that adds a value to the innermost list.
    usual: u64,
}

impl EntryFormat {
    pub fn of(leaf: &Leaf) -> EntryFormat {
        let definition = u64::from(leaf.definition_max() + leaf.definition_shift());
        let defined = definition * (u64::from(leaf.repetition_max()) + 1);
        let usual = defined + u64::from(leaf.repetition_max());
        EntryFormat { physical: leaf.physical, defined, usual }
    }

    /// Starts a row that is written to the end of a buffer.
    pub fn packer(self) -> Packer {
        Packer { format: self, entries: 0, stretch_start: 0 }
    }

    pub fn read(self, row: &[u8]) -> Entries<'_> {
        let (levels, integers) = Default::default();
        Entries { format: self, rest: Cursor(row), levels, integers }
    }

    fn has_integers(self) -> bool {
        self.physical.kind() == Kind::Integer
    }

    fn pack(self, stretch: &[u8]) -> Option<Vec<u8>> {
        let (mut rest, mut values) = (Cursor(stretch), Values::new(self.physical.kind()));
        let (mut levels, mut out) = (Vec::with_capacity(PACK_ENTRIES), vec![PACK]);
        while !rest.0.is_empty() {
            let found = rest.varint()?;
            levels.push(found);
            if found >= self.defined {
                self.physical.take(&mut rest, &mut values)?;
            }
        }
        out.extend(self.write_levels(&levels));
        match self.has_integers() {
            true => write_frame(&values.words, &mut out),
            false => values.words.iter().for_each(|&it| self.physical.put(&values, it, &mut out)),
        }
        (out.len() < stretch.len()).then_some(out)
    }

    /// A few nulls or inner lists would otherwise cost every entry some bits.
    fn write_levels(self, levels: &[u64]) -> Vec<u8> {
        let others = (0..).zip(levels.iter().copied()).filter(|&(_, it)| it != self.usual);
        let (positions, others): (Vec<u64>, Vec<u64>) = others.unzip();
        let (mut all, mut few) = (vec![0], Vec::new());
        write_frame(levels, &mut all);
        put_varint(others.len() as u64 + 1, &mut few);
        write_frame(&positions, &mut few);
        write_frame(&others, &mut few);
        if few.len() < all.len() { few } else { all }
    }

    fn read_levels(self, input: &mut Cursor<'_>) -> Option<Vec<u64>> {
        let Some(count) = input.count(PACK_ENTRIES + 1)?.checked_sub(1) else {
            return read_frame(input, PACK_ENTRIES);
        };
        let mut levels = vec![self.usual; PACK_ENTRIES];
        for (at, other) in read_frame(input, count)?.into_iter().zip(read_frame(input, count)?) {
            *levels.get_mut(at as usize)? = other;
        }
        Some(levels)
    }
}

pub struct Packer {
    format: EntryFormat,
    entries: usize,
    stretch_start: usize,
}

impl Packer {
    /// Call this after each entry that has been appended to `data`.
    #[inline]
    pub fn note_entry(&mut self, data: &mut Vec<u8>) {
        self.entries += 1;
        if self.entries % PACK_ENTRIES != 1 {
            return;
        }
        if self.entries > 1
            && data.len() - self.stretch_start <= PACKED_ENTRY_BYTES_MAX * PACK_ENTRIES
            && let Some(pack) = self.format.pack(&data[self.stretch_start..])
        {
            data.truncate(self.stretch_start);
            data.extend(pack);
        }
        self.stretch_start = data.len();
    }
}

/// A cursor over the entries of one row. Its calls return `None` for bad bytes.
pub struct Entries<'a> {
    format: EntryFormat,
    rest: Cursor<'a>,
    /// What is left of the current pack.
    levels: std::vec::IntoIter<u64>,
    integers: std::vec::IntoIter<u64>,
}

impl Entries<'_> {
    #[inline]
    pub fn is_done(&self) -> bool {
        self.rest.0.is_empty() && self.levels.len() == 0
    }

    /// Returns the levels of the next entry, and appends its value to `out` if it has one.
    #[inline]
    pub fn next(&mut self, out: &mut Values) -> Option<u64> {
        if self.levels.len() == 0 && self.rest.0.first() == Some(&PACK) {
            self.open_pack()?;
        }
        let levels = self.levels.next().or_else(|| self.rest.varint())?;
        if levels >= self.format.defined {
            match self.integers.next() {
                Some(integer) => out.words.push(integer),
                None => self.format.physical.take(&mut self.rest, out)?,
            }
        }
        Some(levels)
    }

    fn open_pack(&mut self) -> Option<()> {
        self.rest.byte()?;
        let levels = self.format.read_levels(&mut self.rest)?;
        if self.format.has_integers() {
            let count = levels.iter().filter(|&&it| it >= self.format.defined).count();
            self.integers = read_frame(&mut self.rest, count)?.into_iter();
        }
        self.levels = levels.into_iter();
        Some(())
    }
}

fn write_frame(numbers: &[u64], out: &mut Vec<u8>) {
    let least = numbers.iter().map(|&it| it as i64).min().unwrap_or(0) as u64;
    let offsets = numbers.iter().map(|it| it.wrapping_sub(least));
    let bits = width(offsets.clone().max().unwrap_or(0));
    put_varint(zigzag(least), out);
    out.push(bits as u8);
    pack(offsets, bits, numbers.len(), out);
}

fn read_frame(input: &mut Cursor<'_>, count: usize) -> Option<Vec<u64>> {
    let (least, bits) = (unzigzag(input.varint()?), input.byte().filter(|&it| it <= 64)?);
    let packed = input.take((count * usize::from(bits)).div_ceil(8))?;
    Some(unpack(packed, bits.into(), count).map(|it| it.wrapping_add(least)).collect())
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// Writes so many entries, of which one in `null_gap` is null, and returns the row's size once
    /// they have read back.
    fn row_bytes(physical: Physical, count: usize, null_gap: usize, mask: u64) -> usize {
        let (format, mut rng) =
            (EntryFormat { physical, defined: 6, usual: 7 }, StdRng::seed_from_u64(1));
        let (mut values, mut row, mut packer) =
            (Values::new(physical.kind()), Vec::new(), format.packer());
        let levels = Vec::from_iter((1..=count).map(|at| if at % null_gap == 0 { 5 } else { 7 }));
        for &levels in &levels {
            put_varint(levels, &mut row);
            if levels == 7 {
                let word = rng.random::<u64>() & mask;
                match physical {
                    Physical::Bytes => values.push_bytes(&b"abcd"[..word as usize]),
                    _ => values.words.push(word),
                }
                physical.put(&values, values.words[values.len() - 1], &mut row);
            }
            packer.note_entry(&mut row);
        }
        let (mut entries, mut read) = (format.read(&row), Values::new(physical.kind()));
        assert!(levels.iter().all(|&levels| entries.next(&mut read) == Some(levels)));
        assert!(entries.is_done() && read.words == values.words && read.data == values.data);
        row.len()
    }

    #[test]
    fn every_row_reads_back() {
        use Physical::*;
        for (physical, mask) in [(Int64, 0), (Int64, 9), (Int64, !0), (Double, !0), (Bytes, 3)] {
            for count in [1, 1024, 1025, 1026, 2049, 5000] {
                for null_gap in [1, 3, 50, usize::MAX] {
                    row_bytes(physical, count, null_gap, mask);
                }
            }
        }
    }

    #[test]
    fn a_long_list_takes_about_what_its_values_do() {
        for (physical, mask, bits) in
            [(Physical::Boolean, 1, 1), (Physical::Int32, 255, 8), (Physical::Double, !0, 64)]
        {
            let bytes = row_bytes(physical, (8 << 20) / bits + 1, usize::MAX, mask);
            assert!(bytes <= (1 << 20) + (1 << 16), "{physical:?} takes {bytes} bytes");
        }
    }

    #[test]
    fn nulls_add_little_to_a_long_list() {
        for null_gap in [2, 3, 4, 5, 6, 8, 16, 100, 1000] {
            let bytes = row_bytes(Physical::Int32, 1 << 18, null_gap, 255);
            assert!(bytes <= (1 << 18) + (1 << 14), "one in {null_gap} takes {bytes} bytes");
        }
    }
}
