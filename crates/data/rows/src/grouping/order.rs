//! Compares rows by several of their columns.

use std::cmp::Ordering;
use std::hash::{BuildHasher, RandomState};

use super::Collation;
use super::view::{HasValues, Value, View};

/// One column of an order.
#[derive(Clone, Copy, Debug)]
pub struct Term {
    pub leaf: usize,
    pub collation: Collation,
    pub is_descending: bool,
    pub nulls_first: bool,
}

#[derive(Clone, Debug)]
pub struct Order {
    pub terms: Vec<Term>,
    /// It is random, so that no input can make hashes collide on purpose.
    seed: u64,
}

impl Term {
    pub fn ascending(leaf: usize, collation: Collation) -> Term {
        Term { leaf, collation, is_descending: false, nulls_first: false }
    }

    #[inline(always)]
    pub fn compare(&self, ours: Value<'_>, theirs: Value<'_>) -> Ordering {
        let (order, is_reversed) = match ours.is_null | theirs.is_null {
            true => (ours.is_null.cmp(&theirs.is_null), self.nulls_first),
            false => (self.collation.compare(ours, theirs), self.is_descending),
        };
        if is_reversed { order.reverse() } else { order }
    }
}

impl FromIterator<Term> for Order {
    fn from_iter<I: IntoIterator<Item = Term>>(terms: I) -> Order {
        Order { terms: terms.into_iter().collect(), seed: RandomState::new().hash_one(()) }
    }
}

impl Order {
    /// Each row is given by its columns and its number in them.
    #[inline(always)]
    pub fn compare(
        &self,
        (ours, our_row): (&[impl HasValues], usize),
        (theirs, their_row): (&[impl HasValues], usize),
    ) -> Ordering {
        for term in &self.terms {
            match term.compare(ours[term.leaf].value(our_row), theirs[term.leaf].value(their_row)) {
                Ordering::Equal => {}
                order => return order,
            }
        }
        Ordering::Equal
    }

    #[inline(always)]
    pub fn equal(
        &self,
        (ours, our_row): (&[impl HasValues], usize),
        (theirs, their_row): (&[impl HasValues], usize),
    ) -> bool {
        for &Term { leaf, collation, .. } in &self.terms {
            if !collation.equal(ours[leaf].value(our_row), theirs[leaf].value(their_row)) {
                return false;
            }
        }
        true
    }

    /// Equal rows have equal hashes.
    pub fn hashes(&self, columns: &[View<'_>], rows: usize) -> Vec<u64> {
        let mut hashes = vec![self.seed; rows];
        self.terms.iter().for_each(|it| it.collation.hash_into(&columns[it.leaf], &mut hashes));
        hashes
    }

    pub fn has(&self, leaf: usize) -> bool {
        self.terms.iter().any(|term| term.leaf == leaf)
    }

    /// With the same seed, every worker computes the same hashes.
    pub fn seeded(self, seed: u64) -> Order {
        Order { seed, ..self }
    }

    /// The same order, for rows that have only its columns.
    pub fn packed(&self) -> Order {
        self.terms.iter().enumerate().map(|(leaf, &term)| Term { leaf, ..term }).collect()
    }
}
