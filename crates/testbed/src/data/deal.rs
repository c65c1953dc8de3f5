//! Which workers hold which input files.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

/// Deals files like cards, reseating the workers for each round, so that all hold as many and no two hold the same set.
pub fn deal(files: usize, workers: usize, copies: usize, seed: u64) -> Vec<Vec<usize>> {
    assert!((1..=workers).contains(&copies), "cannot put {copies} copies on {workers} workers");
    let mut random = StdRng::seed_from_u64(seed);
    let mut seats: Vec<usize> = (0..workers).collect();
    let holders = |file: usize| {
        if file.is_multiple_of(workers) {
            seats.shuffle(&mut random);
        }
        (0..copies).map(|copy| seats[(file + copy) % workers]).collect()
    };
    (0..files).map(holders).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    #[test]
    fn copies_are_apart_balanced_and_scattered() {
        let holders = super::deal(320, 20, 2, 1);
        assert!(holders.iter().all(|pair| pair[0] != pair[1]));
        for worker in 0..20 {
            let shared: Vec<_> = holders.iter().filter(|pair| pair.contains(&worker)).collect();
            let partners: BTreeSet<_> = shared.iter().copied().flatten().collect();
            assert_eq!(shared.len(), 32);
            assert!(partners.len() > 10);
        }
    }
}
