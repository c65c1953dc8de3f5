//! Finds the classes in which some files of the big table differ from the rows that a result has of them.
//!
//! Both sides ship (class, low, high). `low` sums 64 bits of the rows' hashes. `high` sums 32 more in its
//! upper half, and counts the rows in its lower half. Each hash is first multiplied by an odd hash of its
//! group, so rows that have moved between groups do not cancel.

use lazyjoin_model::{RowChecksum, Side};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::classes::classes_of;
use super::maps::push_row;
use super::prints::Printer;
use crate::column::Batch;
use crate::resolved::ResolvedStage;

const SLOTS: usize = 1 << 14;

/// As in a tally, what it ships depends only on the order of the rows.
pub struct Comparison<'a> {
    stage: &'a ResolvedStage,
    factor: u128,
    pub printer: Printer,
    /// An empty slot has no rows.
    recent: Vec<[u64; 3]>,
    /// The rows that have been compared, and the sum of their classes.
    pub compared: RowChecksum,
}

impl<'a> Comparison<'a> {
    pub const MEMORY_BYTES: usize = SLOTS * size_of::<[u64; 3]>() + Printer::MEMORY_BYTES;

    pub fn new(stage: &'a ResolvedStage, group: u32) -> Comparison<'a> {
        let factor = xxh3_128_with_seed(&group.to_le_bytes(), stage.classes.seed) | 1;
        let printer = Printer::new(stage.classes.seed);
        let (recent, compared) = (vec![[0; 3]; SLOTS], RowChecksum::default());
        Comparison { stage, factor, printer, recent, compared }
    }

    pub fn add(&mut self, batch: &Batch, rows: usize, out: &mut Batch) {
        let ResolvedStage { classes, null_safe, keeps_big_null_keys, .. } = self.stage;
        let classes = classes_of(&batch.columns[..null_safe.len()], rows, *classes);
        let strict = batch.columns.iter().zip(null_safe).filter(|it| !it.1 && !keeps_big_null_keys);
        let strict = Vec::from_iter(strict.map(|(key, _)| &key.nulls));
        self.printer.add(batch, rows, |row, hash| {
            if strict.iter().any(|nulls| nulls[row]) {
                return;
            }
            let (class, hash) = (classes[row], hash.wrapping_mul(self.factor));
            let (low, high) = (hash as u64, ((hash >> 64) as u64) << 32 | 1);
            self.compared += RowChecksum { rows: 1, hash_sum: class };
            let slot = &mut self.recent[class as usize % SLOTS];
            if slot[0] == class && (slot[2] as u32) < u32::MAX {
                *slot = [class, slot[1].wrapping_add(low), slot[2].wrapping_add(high)];
            } else {
                ship(std::mem::replace(slot, [class, low, high]), out);
            }
        });
    }

    pub fn finish(&mut self, out: &mut Batch) {
        self.recent.drain(..).for_each(|entry| ship(entry, out));
    }
}

/// What a shipped entry adds to its class: the two differences, and the result's rows.
#[inline]
pub(super) fn terms(side: Side, low: u64, high: u64) -> [u64; 3] {
    match side {
        Side::Left => [low, high, 0],
        Side::Right => [low.wrapping_neg(), high.wrapping_neg(), u64::from(high as u32)],
    }
}

#[inline]
fn ship(entry: [u64; 3], out: &mut Batch) {
    if entry[2] as u32 != 0 {
        push_row(entry, out);
    }
}
