//! Lists the columns that a scan decodes, so that a leaf with several uses is decoded once.

use std::collections::HashMap;
use std::ops::Range;

use crate::resolved::Shipped;

#[derive(Default)]
pub(super) struct Decoded {
    pub columns: Vec<Shipped>,
    leaves: usize,
    /// By a column's name and each of its leaves: which of `columns` have it, and where those begin in a batch.
    holders: HashMap<(String, usize), Vec<(usize, usize)>>,
}

impl Decoded {
    /// Adds the column unless another has its leaves. Returns their places in a batch.
    pub fn add(&mut self, column: &Shipped) -> Range<usize> {
        let key = |leaf: usize| (column.source.name().to_owned(), column.first_leaf + leaf);
        let mut holders = self.holders.get(&key(0)).into_iter().flatten();
        let known =
            holders.find_map(|&(at, first)| Some(first + self.columns[at].position_of(column)?));
        let first = known.unwrap_or(self.leaves);
        if known.is_none() {
            for leaf in 0..column.leaves.len() {
                self.holders.entry(key(leaf)).or_default().push((self.columns.len(), first));
            }
            self.leaves += column.leaves.len();
            self.columns.push(column.clone());
        }
        first..first + column.leaves.len()
    }
}
