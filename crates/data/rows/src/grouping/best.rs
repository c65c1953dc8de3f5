//! Holds the first row of each group in some order, as `min`, `arg_max` and `any_value` must.

use super::Order;
use super::view::{HasValues, View};
use crate::column::{Batch, Column, Kind, length_of, short};

/// In [`Best::places`], a group that has been offered no row, and one whose row is in the batch.
const EMPTY: u32 = u32::MAX;
const HELD: u32 = u32::MAX - 1;

pub struct Best<'a> {
    order: &'a Order,
    /// One row for each group. It is null until one has been offered.
    pub batch: Batch,
    /// Where each group's row is. During an offer, that may be among the rows offered.
    places: Vec<u32>,
    /// For each column, the bytes of strings that have been replaced.
    dead_bytes: Vec<usize>,
}

impl<'a> Best<'a> {
    pub fn new(order: &'a Order, kinds: &[Kind]) -> Best<'a> {
        let (batch, dead_bytes) = (Batch::new(kinds), vec![0; kinds.len()]);
        Best { order, batch, places: Vec::new(), dead_bytes }
    }

    /// `offers` pairs rows of `columns` with groups, of which there are now `groups`. Of equal rows,
    /// the earliest stays.
    pub fn offer(
        &mut self,
        columns: &[View<'_>],
        offers: impl Iterator<Item = (usize, usize)>,
        groups: usize,
    ) {
        self.places.resize(groups, EMPTY);
        for column in &mut self.batch.columns {
            column.values.words.resize(groups, 0);
            column.nulls.resize(groups, true);
        }
        // Rows often come in the worst order, so none is copied before its rivals have been seen.
        let mut changed = Vec::new();
        for (row, group) in offers {
            let (place, offered) = (&mut self.places[group], (columns, row));
            let wins = match *place {
                EMPTY => true,
                HELD => self.order.compare(offered, (&self.batch.columns, group)).is_lt(),
                rival => self.order.compare(offered, (columns, rival as usize)).is_lt(),
            };
            if wins && std::mem::replace(place, row as u32) >= HELD {
                changed.push(group);
            }
        }
        let ours = self.batch.columns.iter_mut().zip(&mut self.dead_bytes);
        for ((ours, dead_bytes), theirs) in ours.zip(columns) {
            for &group in &changed {
                let value = theirs.value(self.places[group] as usize);
                if ours.values.kind == Kind::Bytes {
                    *dead_bytes += length_of(ours.values.words[group]);
                }
                ours.values.words[group] = value.store_in(ours);
                ours.nulls[group] = value.is_null;
            }
            if *dead_bytes > ours.values.data.len() / 3 + groups {
                drop_dead_strings(ours);
                *dead_bytes = 0;
            }
        }
        changed.into_iter().for_each(|group| self.places[group] = HELD);
    }

    /// Whether each group has been offered a row.
    pub fn has_rows(&self) -> impl Iterator<Item = bool> {
        self.places.iter().map(|&place| place != EMPTY)
    }

    pub fn memory_bytes(&self) -> usize {
        self.batch.memory_bytes() + size_of::<u32>() * self.places.capacity()
    }
}

/// Frees the bytes to which no row refers any longer.
pub fn drop_dead_strings(Column { values, .. }: &mut Column) {
    // Rows may share their bytes, and a copy for each could take more.
    if values.string_bytes() < values.data.len() {
        values.forget_dictionary();
        short::append_all(&std::mem::take(&mut values.data), &mut values.words, &mut values.data);
    }
}
