//! The hash table of `GROUP BY`.
//!
//! Rows are first looked up by their hashes alone, and then compared with their groups a column at a
//! time. Each loop is so short that the processor waits for the memory of many rows at once.

use super::Order;
use super::view::{HasValues, View};
use crate::column::distinct::Numbering;
use crate::column::{Batch, Kind};

/// Numbers groups from zero.
pub struct GroupTable {
    /// Over all columns of `keys`.
    pub within: Order,
    numbering: Numbering,
    /// One row for each group.
    pub keys: Batch,
}

impl GroupTable {
    /// The group of a row that has none yet.
    pub const ABSENT: usize = usize::MAX;

    /// The hash table first grows when it has more than `capacity` groups.
    pub fn new(within: Order, kinds: &[Kind], capacity: usize) -> GroupTable {
        GroupTable {
            within,
            numbering: Numbering::with_capacity(capacity),
            keys: Batch::new(kinds),
        }
    }

    pub fn len(&self) -> usize {
        self.numbering.len()
    }

    /// The group of each row. New ones are added.
    pub fn number_all(&mut self, keys: &[View<'_>], rows: usize) -> Vec<usize> {
        let (hashes, mut new_rows, known) =
            (self.within.hashes(keys, rows), vec![0; rows], self.len());
        let mut groups = Vec::from_iter(hashes.iter().enumerate().map(|(row, &hash)| {
            self.numbering.prefetch(&hashes, row);
            new_rows[self.len() - known] = row;
            self.numbering.number(hash, |_| true).0 as usize
        }));
        new_rows.truncate(self.len() - known);
        for (key, ours) in keys.iter().zip(&mut self.keys.columns) {
            key.take(&new_rows).append_to(ours);
        }
        for row in self.mistaken(keys, &groups) {
            groups[row] = self.number(keys, row, hashes[row]);
        }
        groups
    }

    /// The group of each row, or [`GroupTable::ABSENT`].
    pub fn find_all(&self, keys: &[View<'_>], hashes: &[u64]) -> Vec<usize> {
        let group = |number: Option<u32>| number.map_or(Self::ABSENT, |it| it as usize);
        let mut groups = Vec::from_iter(hashes.iter().enumerate().map(|(row, &hash)| {
            self.numbering.prefetch(hashes, row);
            group(self.numbering.find(hash, |_| true))
        }));
        for row in self.mistaken(keys, &groups) {
            let equal = |group| self.within.equal((&self.keys.columns, group), (keys, row));
            groups[row] = group(self.numbering.find(hashes[row], equal));
        }
        groups
    }

    /// As [`GroupTable::number_all`], for one row.
    pub fn number(&mut self, keys: &[View<'_>], row: usize, hash: u64) -> usize {
        let ours = &mut self.keys.columns;
        let equal = |group| self.within.equal((ours, group), (keys, row));
        let (group, is_new) = self.numbering.number(hash, equal);
        if is_new {
            keys.iter().zip(ours).for_each(|(key, ours)| key.value(row).push_to(ours));
        }
        group as usize
    }

    pub fn memory_bytes(&self) -> usize {
        self.keys.memory_bytes() + self.numbering.memory_bytes()
    }

    /// The rows that have only a hash in common with their entry of `groups`.
    fn mistaken(&self, keys: &[View<'_>], groups: &[usize]) -> Vec<usize> {
        let (mut found, mut count) = (vec![(0, 0); groups.len()], 0);
        for (row, &group) in groups.iter().enumerate() {
            found[count] = (group as u32, row as u32);
            count += usize::from(group != Self::ABSENT);
        }
        let mut mistaken = Vec::new();
        for ((term, ours), theirs) in self.within.terms.iter().zip(&self.keys.columns).zip(keys) {
            let ours = View::of(ours, 0..ours.len());
            term.collation.note_unequal((&ours, theirs), &found[..count], &mut mistaken);
        }
        mistaken
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::grouping::{Collation, Term};

    /// The table keeps 32 bits of a hash, so about a hundred pairs of these keys collide.
    #[test]
    fn keys_with_the_same_hash_get_groups_of_their_own() {
        const ROWS: usize = 1 << 20;
        let within = Order::from_iter([Term::ascending(0, Collation::Signed)]).seeded(1);
        let mut table = GroupTable::new(within, &[Kind::Integer], 0);
        let view = |start| {
            [View {
                words: (start..).take(ROWS).collect(),
                nulls: vec![false; ROWS].into(),
                data: &[],
            }]
        };
        let (known, others) = (view(0), view(ROWS as u64));
        let groups = table.number_all(&known, ROWS);
        let find = |keys: &[View<'_>]| table.find_all(keys, &table.within.hashes(keys, ROWS));
        assert_eq!(table.len(), ROWS);
        assert!(find(&known) == groups && find(&others) == vec![GroupTable::ABSENT; ROWS]);
    }
}
