//! Writes the entries of a nested leaf anew, with the levels of another or with fewer digits.

use super::{EntryFormat, Leaf, Number, Physical};
use crate::bits::{load, put_varint};
use crate::column::Values;

const MICROSECOND_NANOS: i64 = 1000;

#[derive(Debug)]
pub struct Recoding {
    from: EntryFormat,
    to: EntryFormat,
    physical: Physical,
    /// The new definition level for each old one.
    definitions: Vec<u8>,
    repetitions: u64,
    cuts_int96: bool,
}

impl Recoding {
    /// `to` is the same leaf, but may be optional where `from` is required. If it `is_cut`, an INT96 loses its
    /// digits below a microsecond. Returns `None` if nothing would change.
    pub fn of(from: &Leaf, to: &Leaf, is_cut: bool) -> Option<Recoding> {
        let cuts_int96 = is_cut && from.number == Some(Number::Int96);
        (from.is_nested() && (cuts_int96 || !from.is_encoded_like(to))).then(|| Recoding {
            from: EntryFormat::of(from),
            to: EntryFormat::of(to),
            physical: to.physical,
            definitions: [vec![0; from.definition_shift().into()], from.definitions_in(to)]
                .concat(),
            repetitions: u64::from(from.repetition_max()) + 1,
            cuts_int96,
        })
    }

    /// Takes and returns the entries of one row.
    pub fn apply(&self, row: &[u8]) -> Vec<u8> {
        let (mut entries, mut packer) = (self.from.read(row), self.to.packer());
        let (mut value, mut out) = (Values::new(self.physical.kind()), Vec::new());
        while let Some(levels) = entries.next(&mut value) {
            let definition = u64::from(self.definitions[(levels / self.repetitions) as usize]);
            put_varint(definition * self.repetitions + levels % self.repetitions, &mut out);
            if let Some(&word) = value.words.first() {
                let start = out.len();
                self.physical.put(&value, word, &mut out);
                if self.cuts_int96 {
                    // It begins with the nanoseconds within its day.
                    let nanos = load(&out, start) as i64;
                    let cut = nanos.saturating_sub(nanos.rem_euclid(MICROSECOND_NANOS));
                    out[start..][..size_of::<i64>()].copy_from_slice(&cut.to_le_bytes());
                }
                value.clear(usize::MAX);
            }
            packer.note_entry(&mut out);
        }
        out
    }
}
