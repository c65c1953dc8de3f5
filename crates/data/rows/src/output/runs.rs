//! Finds how the selected rows repeat. The rows of one key come together, so each row of the small
//! side is selected several times in a row, and its values need be looked at only once.

use std::ops::Range;

use crate::column::changes;
use crate::simd::vectorized;

/// Shorter runs, on average, cost more to keep track of than they save.
const MEAN_LENGTH_MIN: usize = 2;
/// Rows recur if more than one in so many was selected before.
const RECURRING_DIVISOR: usize = 32;

/// Row numbers, as runs of equal ones. All columns of one side share them.
pub struct Runs<'a> {
    /// The row that each row of the result comes from.
    pub all_rows: &'a [u32],
    /// The row of each run, and where each run ends in `all_rows`. Both are empty if runs are short.
    rows: Vec<u32>,
    ends: Vec<u32>,
    /// How many runs have a row that came before.
    pub repeats: usize,
    /// Whether rows come again later, as in a product. Only zstd's search finds such repeats.
    pub recur: bool,
}

impl<'a> Runs<'a> {
    /// Each of `all_rows` is less than `limit`.
    pub fn of(all_rows: &'a [u32], limit: usize) -> Runs<'a> {
        let (mut rows, mut ends, count) = (Vec::new(), Vec::new(), changes(all_rows) + 1);
        if count * MEAN_LENGTH_MIN <= all_rows.len() {
            ends = vec![0; count];
            let (mut run, mut previous) = (0, all_rows[0]);
            for (end, &row) in (1..).zip(all_rows) {
                run += usize::from(std::mem::replace(&mut previous, row) != row);
                ends[run] = end;
            }
            rows = ends.iter().map(|&end| all_rows[end as usize - 1]).collect();
        }
        let items = if ends.is_empty() { all_rows } else { &rows };
        let repeats = repeats(items, limit);
        let recur = repeats * RECURRING_DIVISOR > items.len();
        Runs { all_rows, rows, ends, repeats, recur }
    }

    /// Whether a `part` has so many of a column's `rows` that one pass over all of them costs little.
    pub fn covers_much_of(&self, part: Range<usize>, rows: usize) -> bool {
        let runs = if self.ends.is_empty() { self.all_rows.len() } else { self.ends.len() };
        4 * part.len() * runs >= rows * self.all_rows.len()
    }

    /// The rows in a part of `all_rows`, which is not empty. If there are runs, they are the row of
    /// each, and come with its length.
    pub fn within(&self, part: Range<usize>) -> (&[u32], Option<Vec<u32>>) {
        if self.ends.is_empty() {
            return (&self.all_rows[part], None);
        }
        let (mut start, runs) = (part.start as u32, self.runs_of(&part));
        let ends = self.ends[runs.clone()].iter().map(|&end| end.min(part.end as u32));
        (&self.rows[runs], Some(ends.map(|end| end - std::mem::replace(&mut start, end)).collect()))
    }

    /// How many rows [`Runs::within`] gives.
    pub fn count_within(&self, part: Range<usize>) -> usize {
        if self.ends.is_empty() { part.len() } else { self.runs_of(&part).len() }
    }

    fn runs_of(&self, part: &Range<usize>) -> Range<usize> {
        let run_at = |at: usize| self.ends.partition_point(|&end| end as usize <= at);
        run_at(part.start)..run_at(part.end - 1) + 1
    }
}

/// How many of `rows` equal an earlier one.
fn repeats(rows: &[u32], limit: usize) -> usize {
    if rows.len() < 2 {
        return 0;
    }
    let mut seen = vec![0u64; limit.div_ceil(64)];
    vectorized(
        #[inline(always)]
        || {
            for &row in rows {
                seen[row as usize / 64] |= 1 << (row % 64);
            }
            rows.len() - seen.iter().map(|word| word.count_ones() as usize).sum::<usize>()
        },
    )
}

/// Each of `items`, as often as its length says.
pub fn expand<T: Copy + Default>(items: &[T], lengths: &[u32]) -> Vec<T> {
    // Most runs fit one stride, so that their length causes no branch.
    const STRIDE: usize = 16;
    let total = lengths.iter().sum::<u32>() as usize;
    let (mut all, mut start) = (vec![T::default(); total + STRIDE], 0);
    vectorized(
        #[inline(always)]
        || {
            for (&item, &length) in items.iter().zip(lengths) {
                all[start..start + STRIDE].fill(item);
                if length as usize > STRIDE {
                    all[start..start + length as usize].fill(item);
                }
                start += length as usize;
            }
        },
    );
    all.truncate(total);
    all
}
