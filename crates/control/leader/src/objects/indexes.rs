//! The indexes of a join's segments, as far as workers have reported them to this leader.
//!
//! This is only a cache. Reading thousands of indexes from the store takes seconds at its request rate, after
//! the last task, while the whole cluster waits.

use std::collections::BTreeMap;

/// A join with more takes so long that the reads do not matter.
const BYTES_MAX: usize = 8 << 20;
const BYTES_PER_QUESTION_MAX: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Indexes {
    by_serial: BTreeMap<u64, Vec<u8>>,
    bytes: usize,
}

impl Indexes {
    pub fn add(&mut self, serial: u64, index: Vec<u8>) {
        self.bytes = self.bytes.saturating_add(size_of::<(u64, Vec<u8>)>() + index.len());
        if self.bytes <= BYTES_MAX {
            self.by_serial.insert(serial, index);
        }
    }

    pub(super) fn of(&self, serials: &[u64]) -> BTreeMap<u64, Vec<u8>> {
        let known = serials.iter().filter_map(|serial| self.by_serial.get_key_value(serial));
        let fitting = known.scan(BYTES_PER_QUESTION_MAX, |room, (&serial, index)| {
            *room = room.checked_sub(index.len())?;
            Some((serial, index.clone()))
        });
        fitting.collect()
    }
}
