//! Estimates how often a table's keys repeat, from the first rows of a few of its splits.
//!
//! Such rows are no random sample: a table is often written key by key, so that neighbours are equal far more
//! often than any two rows are. Pairs within a *stretch* of neighbours therefore count only for that stretch.
//! The pairs between stretches stand for the rest of the table.

use lazyjoin_model::{Estimate, KeyCounts, KeySample};

pub const COUNTED_SPLITS_MAX: usize = 8;
/// Over all those splits. Their two billion pairs are about as many as hashes of 32 bits can tell apart.
pub const COUNTED_ROWS: u32 = 1 << 16;
/// So many times the pairs whose hashes should be equal by chance are not counted.
const CHANCE_MARGIN: f64 = 4.0;

/// Each sample has the hashes of its keys in the order of its rows. Without any, the keys are taken to be unique.
pub fn of(samples: &[KeySample], table: Estimate) -> KeyCounts {
    let (mut all, mut near_pairs, mut rows, mut near_chances) = (Vec::new(), 0.0, 0.0, 0.0);
    for sample in samples {
        let hashes = &sample.narrow[..sample.narrow.len().min(COUNTED_ROWS as usize)];
        let own_rows =
            sample.rows as f64 * (hashes.len() + 1) as f64 / (sample.narrow.len() + 1) as f64;
        // A lone sample has two stretches too.
        let (first, second) = hashes.split_at(hashes.len() / 2);
        near_pairs += equal_pairs(first.to_vec()) + equal_pairs(second.to_vec());
        near_chances += own_rows * own_rows / 2.0;
        rows += own_rows;
        all.extend(hashes);
    }
    let (keys, table_rows) = (all.len() as f64, (table.stored_rows as f64).max(rows).max(1.0));
    let mut partners = 1.0;
    if rows > 0.0 {
        let far_chances = rows * rows - near_chances;
        let by_chance = (CHANCE_MARGIN * far_chances / f64::from(u32::MAX)).floor();
        let far_pairs = (equal_pairs(all) - near_pairs - by_chance).max(0.0);
        let far_rows = table_rows - near_chances / rows;
        partners = (keys + near_pairs) / rows + far_pairs / far_chances * far_rows;
    }
    KeyCounts { rows: table.rows, equal_chance: partners / table_rows }
}

/// Counts `(a, b)` and `(b, a)`, but not `(a, a)`.
fn equal_pairs(mut hashes: Vec<u32>) -> f64 {
    hashes.sort_unstable();
    hashes.chunk_by(PartialEq::eq).map(|it| it.len() as f64 * (it.len() - 1) as f64).sum()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// Of a table whose row `i` has `key(i)`.
    fn rows_per_key(table_rows: u64, splits: u64, key: impl Fn(u64) -> Option<u64>) -> f64 {
        let hash = |key| StdRng::seed_from_u64(key).random::<u32>();
        let rows = u64::from(COUNTED_ROWS).min(table_rows) / splits;
        let samples = Vec::from_iter((0..splits).map(|at| {
            let start = at * table_rows / splits;
            let narrow = (start..start + rows).filter_map(&key).map(hash).collect();
            KeySample { rows, narrow, ..KeySample::default() }
        }));
        let table = Estimate { stored_rows: table_rows, rows: table_rows, ..Estimate::default() };
        of(&samples, table).rows_per_key()
    }

    #[test]
    fn scattered_and_clustered_keys_are_both_counted_right() {
        let scattered =
            |row: u64, keys: u64| Some(StdRng::seed_from_u64(!row).random_range(0..keys));
        for (table_rows, splits) in [(4000, 1), (1_000_000, 1), (100_000_000, 8)] {
            let check = |truth: u64, key: &dyn Fn(u64) -> Option<u64>| {
                let ratio = rows_per_key(table_rows, splits, key) / truth as f64;
                assert!((0.8..1.25).contains(&ratio), "{table_rows} rows, {truth} a key: {ratio}");
            };
            check(1, &Some);
            check(4, &|row| Some(row / 4));
            check(100, &|row| scattered(row, table_rows / 100));
            check(table_rows / 20, &|row| scattered(row, 20));
            // Half of the rows have no key, and so no partner.
            check(table_rows / 80, &|row| scattered(row, 40).filter(|&key| key < 20));
        }
    }

    #[test]
    fn a_table_with_no_samples_or_no_rows_has_unique_keys() {
        let table = Estimate { stored_rows: 50, rows: 50, ..Estimate::default() };
        assert_eq!(of(&[], table).rows_per_key(), 1.0);
        assert_eq!(of(&[KeySample::default()], Estimate::default()).rows_per_key(), 0.0);
    }
}
