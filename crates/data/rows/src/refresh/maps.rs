//! Makes the entries of a map from a file's keys, and finds those of dirty classes in a map.
//!
//! Both ship (class, rows, number). Every step sums [`mark`] over the rows that it stands for, so the leader
//! can hold maps and lists against the keys that files really have.

use std::sync::Arc;

use lazyjoin_model::{HashRange, Listing, Side, StageTotals};

use super::classes::classes_of;
use super::lists::ListPiece;
use crate::column::Batch;
use crate::column::hash::mix;
use crate::input::FileError;
use crate::resolved::ResolvedStage;

/// An input has the rows of a key far apart, so this is more than a tally needs.
const SLOTS: usize = 1 << 15;

/// What a scan gets from its worker, if its stage makes or follows maps and lists.
#[derive(Clone, Copy)]
pub enum Guide<'a> {
    /// The file is to be mapped, or compared, under this number.
    Map(u32),
    /// The file is part of a map. This loads the file at a position among the stage's dirty files and
    /// then its wanted ones.
    Ranges(&'a dyn Fn(usize) -> Result<SortedClasses, FileError>),
    /// Only the rows of the file's list count. `load` gives the classes of the piece at a position.
    List {
        number: u32,
        pieces: &'a [ListPiece],
        load: &'a dyn Fn(usize) -> Result<Vec<u64>, FileError>,
    },
}

/// In ascending order.
pub type SortedClasses = Arc<dyn AsRef<[u64]> + Send + Sync>;

/// What one row of this class in this file adds to a sum. It is never zero for all rows of a file.
#[inline]
pub(super) fn mark(class: u64, number: u32) -> u64 {
    mix(class ^ Listing::hash_of(number) ^ 0xa409_3822_299f_31d0)
}

/// Counts the rows of each class. As in a tally, what it ships depends only on the order of the rows.
pub struct Mapper<'a> {
    stage: &'a ResolvedStage,
    is_result: bool,
    number: u32,
    /// A class and its rows so far, which are none in an empty slot.
    recent: Vec<(u64, u64)>,
    pub totals: StageTotals,
}

impl<'a> Mapper<'a> {
    pub const MEMORY_BYTES: usize = SLOTS * size_of::<(u64, u64)>();

    pub fn new(stage: &'a ResolvedStage, side: Side, number: u32) -> Mapper<'a> {
        let (is_result, totals) = (side == Side::Right, StageTotals::default());
        Mapper { stage, is_result, number, recent: vec![(0, 0); SLOTS], totals }
    }

    pub fn add(&mut self, batch: &Batch, rows: usize, out: &mut Batch) {
        let classes = match self.is_result {
            true => self.stage.classes_in_result(batch, rows),
            false => classes_of(&batch.columns, rows, self.stage.classes),
        };
        let sum = &mut self.totals.digest_sum;
        for class in classes {
            *sum = sum.wrapping_add(mark(class, self.number));
            let slot = &mut self.recent[class as usize % SLOTS];
            if slot.0 == class {
                slot.1 += 1;
            } else {
                ship(std::mem::replace(slot, (class, 1)), self.number, out);
            }
        }
    }

    pub fn finish(&mut self, out: &mut Batch) {
        self.recent.drain(..).for_each(|entry| ship(entry, self.number, out));
    }
}

/// Passes on the entries that belong in a list. It holds one file of a set at a time.
pub struct Lister<'a> {
    stage: &'a ResolvedStage,
    /// Those of the files whose classes get into a list, as `load` counts them.
    ranges: Vec<HashRange>,
    load: &'a dyn Fn(usize) -> Result<SortedClasses, FileError>,
    /// The small table's map is made for one night, so all of its files get a list.
    lists_all: bool,
    pub totals: StageTotals,
}

impl<'a> Lister<'a> {
    pub fn new(
        stage: &'a ResolvedStage,
        side: Side,
        load: &'a dyn Fn(usize) -> Result<SortedClasses, FileError>,
    ) -> Lister<'a> {
        let (Listing { dirty, wanted, .. }, lists_all) = (&stage.listing, side == Side::Right);
        let ranges = dirty.iter().chain(wanted.iter().filter(|_| lists_all)).copied().collect();
        Lister { stage, ranges, load, lists_all, totals: StageTotals::default() }
    }

    pub fn add(&mut self, batch: &Batch, rows: usize, out: &mut Batch) -> Result<(), FileError> {
        let [classes, counts, numbers] =
            [0, 1, 2].map(|at| &batch.columns[at].values.words[..rows]);
        let hash = |class: Option<&u64>| class.map_or(0, |&it| self.stage.classes.hash_of(it));
        let (first, last) = (hash(classes.iter().min()), hash(classes.iter().max()));
        let mut are_hits = vec![false; rows];
        for (file, _) in self.ranges.iter().enumerate().filter(|(_, it)| it.meets(first, last)) {
            flag_members((*(self.load)(file)?).as_ref(), classes, &mut are_hits);
        }
        let StageTotals { digest_sum, listed_sum, .. } = &mut self.totals;
        for (row, is_hit) in are_hits.into_iter().enumerate() {
            let number = numbers[row] as u32;
            let counted = counts[row] * u64::from(self.lists_all || self.stage.gets_list(number));
            let sum = counted.wrapping_mul(mark(classes[row], number));
            *digest_sum = digest_sum.wrapping_add(sum);
            if is_hit && counted > 0 {
                *listed_sum = listed_sum.wrapping_add(sum);
                ship((classes[row], counted), number, out);
            }
        }
        Ok(())
    }
}

/// Flags those of `classes` that `set` has. It is quickest if they ascend, as those of a map nearly always do.
fn flag_members(set: &[u64], classes: &[u64], flags: &mut [bool]) {
    let mut at = 0;
    for (&class, flag) in classes.iter().zip(flags) {
        let is_beyond = set.get(at).is_some_and(|&it| it < class);
        if is_beyond && set.get(at + 1).is_none_or(|&it| it >= class) {
            at += 1;
        } else if is_beyond || (at > 0 && set[at - 1] >= class) {
            at = set.partition_point(|&it| it < class);
        }
        *flag |= set.get(at) == Some(&class);
    }
}

#[inline]
fn ship((class, rows): (u64, u64), number: u32, out: &mut Batch) {
    if rows != 0 {
        push_row([class, rows, number.into()], out);
    }
}

#[inline]
pub(super) fn push_row<const WIDTH: usize>(words: [u64; WIDTH], out: &mut Batch) {
    for (column, word) in out.columns.iter_mut().zip(words) {
        column.values.words.push(word);
        column.nulls.push(false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_are_found_in_any_order() {
        for seed in 0..2000 {
            let draw =
                |salt: u64, count: u64| (0..count).map(move |it| mix(mix(seed + salt) ^ it) % 40);
            let mut set = Vec::from_iter(draw(1 << 20, seed % 30));
            let mut classes = Vec::from_iter(draw(2 << 20, 50));
            set.sort_unstable();
            classes[..seed as usize % 51].sort_unstable();
            let mut flags = vec![false; classes.len()];
            flag_members(&set, &classes, &mut flags);
            assert!(flags.into_iter().eq(classes.iter().map(|it| set.contains(it))), "seed {seed}");
        }
    }
}
