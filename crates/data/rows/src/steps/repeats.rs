//! Finds the rows on which an expression must give the same value, so that it is computed once for each
//! row of the small side, or for each entry of a dictionary. Only rows of the result are looked at, so
//! no other row can make the expression fail.

use super::Rows;
use crate::column::Kind;
use crate::output::Selection;

/// A direct-mapped cache of this size remembers the rows that have been seen.
const SLOTS_MAX: usize = 4096;
/// If this many leading rows hardly repeat, the rest are not looked at.
const TRIAL_ROWS: usize = 2048;

pub struct Repeats {
    /// The positions of the rows to evaluate.
    pub firsts: Vec<u32>,
    /// For each row, which of those it equals.
    pub numbers: Vec<u32>,
}

impl Repeats {
    /// Returns `None` if too few rows repeat.
    pub fn find(operands: &Rows<'_>) -> Option<Repeats> {
        match Vec::from_iter(operands.leaves.iter().flatten().copied())[..] {
            [] => Some(Repeats { firsts: vec![0], numbers: vec![0; operands.count] }),
            // Equal places are equal strings. No place has all the bits of its length set.
            [Selection { column, rows, .. }] if column.values.kind == Kind::Bytes => {
                let (words, nulls) = (&column.values.words, &column.nulls);
                Repeats::by(rows, |row| if nulls[row] { u32::MAX.into() } else { words[row] })
            }
            [first, ref rest @ ..] if rest.iter().all(|it| std::ptr::eq(it.rows, first.rows)) => {
                Repeats::by(first.rows, |row| row as u64)
            }
            _ => None,
        }
    }

    fn by(rows: &[u32], key_of: impl Fn(usize) -> u64) -> Option<Repeats> {
        let slots = rows.len().next_power_of_two().min(SLOTS_MAX);
        let mut recent = vec![(u64::MAX, 0); slots];
        let (mut firsts, mut numbers, mut found) = (Vec::new(), Vec::new(), 0);
        for end in [TRIAL_ROWS.min(rows.len()), rows.len()] {
            firsts.resize(end, 0);
            let rest = rows[..end].iter().enumerate().skip(numbers.len());
            // Whether a row is new cannot be predicted, so nothing here branches on it.
            numbers.extend(rest.map(|(position, &row)| {
                let key = key_of(row as usize);
                let hash = key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 52;
                let slot = &mut recent[hash as usize & (slots - 1)];
                let is_new = slot.0 != key;
                *slot = (key, std::hint::select_unpredictable(is_new, found as u32, slot.1));
                firsts[found] = position as u32;
                found += usize::from(is_new);
                slot.1
            }));
            if found > end - end / 8 {
                return None;
            }
        }
        firsts.truncate(found);
        Some(Repeats { firsts, numbers })
    }
}
