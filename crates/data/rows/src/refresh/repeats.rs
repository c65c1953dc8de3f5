//! Drops most repeats of the big table's keys, where a stage asks only whether a key occurs.
//!
//! Popular keys have new rows every night, and hold half of a table. Without this, all those rows would
//! be shuffled to decide a few lone rows.

use xxhash_rust::xxh3::xxh3_64;

use crate::column::{Batch, Column, Kind};

const SLOTS: usize = 1 << 14;

/// Each part of a key, after a byte that is never zero. A longer key is never dropped.
type Packed = [u8; 48];

/// What it drops depends on the order of the rows, and not on their batches.
pub struct Repeats {
    recent: Vec<Packed>,
}

impl Repeats {
    pub const MEMORY_BYTES: usize = SLOTS * size_of::<Packed>();

    pub fn new() -> Repeats {
        Repeats { recent: vec![[0; _]; SLOTS] }
    }

    pub fn add(&mut self, batch: &Batch, rows: usize, out: &mut Batch) {
        let is_new = |&row: &usize| {
            let Some(key) = pack(&batch.columns, row) else { return true };
            std::mem::replace(&mut self.recent[xxh3_64(&key) as usize % SLOTS], key) != key
        };
        let new = Vec::from_iter((0..rows).filter(is_new));
        for (column, kept) in batch.columns.iter().zip(&mut out.columns) {
            new.iter().for_each(|&row| kept.push_from(column, row));
        }
    }
}

fn pack(columns: &[Column], row: usize) -> Option<Packed> {
    const NULL: u8 = u8::MAX;
    let mut packed = [0; _];
    let mut rest = &mut packed[..];
    for Column { values, nulls } in columns {
        let word = values.words[row].to_le_bytes();
        let bytes = match values.kind {
            _ if nulls[row] => &[],
            Kind::Bytes => values.bytes(values.words[row]),
            _ => &word[..],
        };
        let (first, others) = rest.split_off_mut(..=bytes.len())?.split_first_mut()?;
        *first = if nulls[row] { NULL } else { bytes.len() as u8 + 1 };
        others.copy_from_slice(bytes);
    }
    Some(packed)
}
