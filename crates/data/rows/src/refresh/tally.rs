//! Turns a split's rows into classes and sums of digests.

use super::KeyTest;
use super::classes::{classes_of, digests_of};
use super::maps::push_row;
use crate::column::{Batch, Column};
use crate::resolved::{Digests, ResolvedStage};

const SLOTS: usize = 1 << 11;

/// Adds up the rows of classes that come often, so that none of them makes a partition hot. What it
/// ships depends on the order of the rows, and not on their batches.
pub struct Tally<'a> {
    stage: &'a ResolvedStage,
    digests: Digests,
    /// A class and its sum so far. A sum of zero is never shipped, and so marks an empty slot.
    recent: Vec<(u64, u64)>,
    pub digest_sum: u64,
}

impl<'a> Tally<'a> {
    pub const MEMORY_BYTES: usize = SLOTS * size_of::<(u64, u64)>();

    pub fn new(stage: &'a ResolvedStage, digests: Digests) -> Tally<'a> {
        Tally { stage, digests, recent: vec![(0, 0); SLOTS], digest_sum: 0 }
    }

    /// With a `test`, only the rows that use its keys of a lookup count.
    pub fn add(&mut self, batch: &Batch, rows: usize, test: Option<&KeyTest>, out: &mut Batch) {
        let ResolvedStage { classes, null_safe, .. } = self.stage;
        let of_keys = || classes_of(&batch.columns[..null_safe.len()], rows, *classes);
        let stored = |column: usize| batch.columns[column].values.words[..rows].to_vec();
        let (of_rows, mut digests) = match self.digests {
            Digests::OfRows { .. } => {
                (of_keys(), digests_of(&batch.columns, 0..rows, !classes.seed))
            }
            Digests::Stored => (stored(0), stored(1)),
            Digests::OfKeys => {
                let mut counts = vec![u64::from(test.is_none()); rows];
                let users = test.map(|it| it.with_users(Vec::new(), self.stage, (batch, rows)));
                users.into_iter().flatten().for_each(|row| counts[row] = 1);
                (of_keys(), counts)
            }
            Digests::OfResult => (self.stage.classes_in_result(batch, rows), vec![1; rows]),
        };
        if matches!(self.digests, Digests::OfKeys | Digests::OfRows { keeps_null_keys: false }) {
            for (Column { nulls, .. }, _) in batch.columns.iter().zip(null_safe).filter(|it| !it.1)
            {
                digests.iter_mut().zip(nulls).for_each(|(it, &null)| *it *= u64::from(!null));
            }
        }
        for (class, digest) in of_rows.into_iter().zip(digests) {
            self.digest_sum = self.digest_sum.wrapping_add(digest);
            let slot = &mut self.recent[class as usize % SLOTS];
            if slot.0 == class {
                slot.1 = slot.1.wrapping_add(digest);
            } else {
                ship(std::mem::replace(slot, (class, digest)), out);
            }
        }
    }

    pub fn finish(&mut self, out: &mut Batch) {
        self.recent.drain(..).for_each(|entry| ship(entry, out));
    }
}

#[inline]
fn ship((class, sum): (u64, u64), out: &mut Batch) {
    if sum != 0 {
        push_row([class, sum], out);
    }
}
