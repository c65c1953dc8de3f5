//! Chooses which workers hold the copies of each input file.

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

/// Returns the holders of each file. Files are dealt like cards, and the workers are shuffled before each round, so that
/// all hold about as many files and no two hold the same set.
///
/// `domains` gives each worker's failure domain, such as its rack. No two copies of a file share one.
pub fn scatter(files: usize, domains: &[usize], copies: usize, seed: u64) -> Vec<Vec<usize>> {
    let (workers, mut random) = (domains.len(), StdRng::seed_from_u64(seed));
    let mut order: Vec<usize> = (0..workers).collect();
    let holders = |file: usize| {
        if file.is_multiple_of(workers) {
            order.shuffle(&mut random);
        }
        let (next, mut used) =
            ((0..workers).map(|step| order[(file + step) % workers]), BTreeSet::new());
        let holders =
            Vec::from_iter(next.filter(|&worker| used.insert(domains[worker])).take(copies));
        assert_eq!(holders.len(), copies, "there are too few failure domains for the copies");
        holders
    };
    (0..files).map(holders).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_never_share_a_rack() {
        let racks = Vec::from_iter((0..20).map(|worker| worker / 5));
        assert!(scatter(320, &racks, 2, 1).iter().all(|pair| racks[pair[0]] != racks[pair[1]]));
    }

    #[test]
    fn copies_are_apart_balanced_and_scattered() {
        let holders = scatter(320, &Vec::from_iter(0..20), 2, 1);
        assert!(holders.iter().all(|pair| pair[0] != pair[1]));
        for worker in 0..20 {
            let shared: Vec<_> = holders.iter().filter(|pair| pair.contains(&worker)).collect();
            let partners: BTreeSet<_> = shared.iter().copied().flatten().collect();
            assert_eq!(shared.len(), 32);
            assert!(partners.len() > 10);
        }
    }
}
