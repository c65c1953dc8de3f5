//! The hash table of `GROUP BY`.

use super::Order;
use super::view::{HasValues, View};
use crate::column::distinct::Numbering;
use crate::column::{Batch, Kind};

/// Numbers groups from zero, in order of first appearance.
pub struct GroupTable {
    /// Over all columns of `keys`.
    pub within: Order,
    numbering: Numbering,
    /// One row for each group.
    pub keys: Batch,
}

impl GroupTable {
    pub fn new(within: Order, kinds: &[Kind]) -> GroupTable {
        GroupTable { within, numbering: Numbering::with_capacity(0), keys: Batch::new(kinds) }
    }

    pub fn len(&self) -> usize {
        self.numbering.len()
    }

    /// The group of each row. New ones are added.
    pub fn number_all(&mut self, keys: &[View<'_>], rows: usize) -> Vec<usize> {
        let hashes = self.within.hashes(keys, rows).into_iter().enumerate();
        hashes.map(|(row, hash)| self.number(keys, row, hash)).collect()
    }

    #[inline(always)]
    pub fn number(&mut self, keys: &[View<'_>], row: usize, hash: u64) -> usize {
        let ours = &mut self.keys.columns;
        let equal = |group| self.within.equal((ours, group), (keys, row));
        let (group, is_new) = self.numbering.number(hash, equal);
        if is_new {
            keys.iter().zip(ours).for_each(|(key, ours)| key.value(row).push_to(ours));
        }
        group as usize
    }

    #[inline(always)]
    pub fn find(&self, keys: &[View<'_>], row: usize, hash: u64) -> Option<usize> {
        let equal = |group| self.within.equal((&self.keys.columns, group), (keys, row));
        self.numbering.find(hash, equal).map(|group| group as usize)
    }

    pub fn memory_bytes(&self) -> usize {
        self.keys.memory_bytes() + self.numbering.memory_bytes()
    }
}
