//! Finds lost and gained files that have the same rows, by their sums of hashes.
//!
//! On the night of a compaction other files expire and arrive, so this is a search for two subsets with one
//! sum. Whatever it finds is proved, and what it misses is only joined again.

use std::collections::BTreeMap;

/// All subsets of so many files are tried.
const SUBSETS_FILES_MAX: usize = 10;
/// Of more, only runs of neighbours are, and what they leave. Of more than this, only runs of one file or
/// from the first.
const RUNS_FILES_MAX: usize = 128;

/// Positions among the lost files, and among the gained ones.
pub(crate) type Match = (Vec<usize>, Vec<usize>);

#[derive(Clone, Copy)]
enum Subset {
    Bits(usize),
    Run { start: usize, end: usize, is_left_out: bool },
}

/// No file is in two matches. Files that are equal one by one are matched so.
pub(crate) fn find(lost: &[u128], gained: &[u128]) -> Vec<Match> {
    let mut unmatched = BTreeMap::<u128, Vec<usize>>::new();
    gained.iter().enumerate().for_each(|(at, &sum)| unmatched.entry(sum).or_default().push(at));
    let (mut matches, mut other_lost) = (Vec::new(), Vec::new());
    for (at, sum) in lost.iter().enumerate() {
        match unmatched.get_mut(sum).and_then(Vec::pop) {
            Some(equal) => matches.push((vec![at], vec![equal])),
            None => other_lost.push(at),
        }
    }
    let mut other_gained = Vec::from_iter(unmatched.into_values().flatten());
    other_gained.sort_unstable();
    if other_lost.is_empty() || other_gained.is_empty() {
        return matches;
    }

    let of_gained = BTreeMap::from_iter(subsets(other_gained.iter().map(|&at| gained[at])));
    let found = subsets(other_lost.iter().map(|&at| lost[at])).into_iter().filter(|it| it.0 != 0);
    let found = found.filter_map(|(sum, subset)| Some((subset, *of_gained.get(&sum)?)));
    let largest = found.max_by_key(|(subset, _)| subset.among(&other_lost).len());
    matches.extend(largest.map(|it| (it.0.among(&other_lost), it.1.among(&other_gained))));
    matches
}

fn subsets(sums: impl ExactSizeIterator<Item = u128>) -> Vec<(u128, Subset)> {
    let count = sums.len();
    if count <= SUBSETS_FILES_MAX {
        let mut totals = vec![0u128];
        for sum in sums {
            totals.extend(totals.clone().into_iter().map(|it| it.wrapping_add(sum)));
        }
        return totals.into_iter().zip((0..).map(Subset::Bits)).collect();
    }
    let mut before = vec![0u128];
    sums.for_each(|sum| before.push(before[before.len() - 1].wrapping_add(sum)));
    let ends =
        |start| start + 1..=if start == 0 || count <= RUNS_FILES_MAX { count } else { start + 1 };
    let runs = (0..count).flat_map(|start| ends(start).map(move |end| (start, end)));
    let both_ways = |(start, end): (usize, usize)| {
        let sum = before[end].wrapping_sub(before[start]);
        [(sum, false), (before[count].wrapping_sub(sum), true)]
            .map(|(sum, is_left_out)| (sum, Subset::Run { start, end, is_left_out }))
    };
    runs.flat_map(both_ways).collect()
}

impl Subset {
    fn among(self, positions: &[usize]) -> Vec<usize> {
        let has = |at: usize| match self {
            Subset::Bits(bits) => bits >> at & 1 == 1,
            Subset::Run { start, end, is_left_out } => (start..end).contains(&at) != is_left_out,
        };
        positions.iter().enumerate().filter(|it| has(it.0)).map(|it| *it.1).collect()
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;

    fn sum(rows: std::ops::Range<u64>) -> u128 {
        rows.map(|it| xxh3_128(&it.to_le_bytes())).fold(0, u128::wrapping_add)
    }

    #[test]
    fn a_compaction_is_found_between_an_expiry_and_an_arrival() {
        for count in [4, 40, 400] {
            let lost = Vec::from_iter((0..count).map(|it| sum(it..it + 1)));
            let gained = [sum(900..910), sum(2..count), sum(1..2)];
            let compacted = Vec::from_iter(2..count as usize);
            assert_eq!(find(&lost, &gained), [(vec![1], vec![2]), (compacted, vec![1])]);
        }
    }

    #[test]
    fn equal_files_count_as_often_as_they_occur() {
        let one = sum(0..3);
        assert_eq!(find(&[one, one], &[one]), [(vec![0], vec![0])]);
        assert_eq!(find(&[one], &[one.wrapping_mul(2)]), []);
        assert_eq!(find(&[one, one], &[one.wrapping_mul(2)]), [(vec![0, 1], vec![0])]);
    }
}
