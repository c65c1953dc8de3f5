//! Which workers keep the second copies of each other's files: the copysets of the cluster.
//!
//! If copies may go anywhere, a large table soon has a file on almost every pair of workers, and
//! almost any two that are lost together break it. So each worker has a few partners, and only the
//! loss of two partners can.
//!
//! Every pair of workers that the rule allows has a rank, which is a hash of their two addresses.
//! Each worker picks its best few pairs, and two workers are partners if either picks the other.
//! So:
//!
//! - the relation is symmetric, and the leader and its clients each work it out for themselves;
//! - a worker that comes or goes changes only about twice as many pairs as it has partners;
//! - the workers of a small rack get as many partners as the larger racks need.
//!
//! This is only a preference. A worker whose partners cannot take a copy turns to its next best
//! pairs, and [`Redundancy`] alone says what is allowed.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use xxhash_rust::xxh3::xxh3_64;

use crate::{Address, Redundancy, Site, WorkerId};

/// Each worker picks half of the cluster, but within these bounds. With fewer partners, fewer pairs
/// of workers lose data by failing together, but a lost worker's files are copied again over fewer
/// links. The upper bound is about the most that keeps under 5% of pairs as partners among 400
/// workers; see `journal/copysets.md`.
const PICKS_MIN: usize = 8;
const PICKS_MAX: usize = 16;
/// With fewer partners than this able to take a copy, other workers make up the number.
const CHOICES_MIN: usize = 4;

#[derive(Clone, Debug)]
pub struct Partners {
    redundancy: Redundancy,
    workers: BTreeMap<WorkerId, Worker>,
}

#[derive(Clone, Debug)]
struct Worker {
    address_hash: u64,
    rack_hash: Option<u64>,
    site: Site,
    partners: BTreeSet<WorkerId>,
}

impl Partners {
    /// `workers` should be all that stay in the cluster, up or not, so that an outage changes
    /// nothing. This takes time in the square of their number.
    pub fn new<'a>(
        redundancy: Redundancy,
        workers: impl IntoIterator<Item = (WorkerId, &'a Address, &'a Site)>,
    ) -> Partners {
        let worker = |(id, address, site): (_, _, &Site)| {
            let rack_hash = site.rack.as_ref().map(|rack| xxh3_64(rack.as_bytes()));
            (
                id,
                Worker {
                    address_hash: hash(address),
                    rack_hash,
                    site: site.clone(),
                    partners: [].into(),
                },
            )
        };
        let mut workers =
            BTreeMap::from_iter(workers.into_iter().filter(|it| it.2.keeps_tables()).map(worker));
        let (picks, mut pairs) = ((workers.len() / 2).clamp(PICKS_MIN, PICKS_MAX), Vec::new());
        let listed = Vec::from_iter(&workers);
        for &(&id, one) in &listed {
            let mut picked = BinaryHeap::new();
            for &(&other_id, other) in &listed {
                let pick = (rank(one, other), other_id);
                let is_better = picked.len() < picks || Some(&pick) < picked.peek();
                if is_better && other_id != id && redundancy.are_apart(&one.site, &other.site) {
                    if picked.len() == picks {
                        picked.pop();
                    }
                    picked.push(pick);
                }
            }
            pairs.extend(picked.into_iter().map(|(_, other)| (id, other)));
        }
        for (one, other) in pairs.into_iter().flat_map(|(a, b)| [(a, b), (b, a)]) {
            workers.get_mut(&one).expect("it was ranked").partners.insert(other);
        }
        Partners { redundancy, workers }
    }

    /// Works the partners out again, unless these are the workers that they were worked out for.
    pub fn update<'a>(
        &mut self,
        workers: impl IntoIterator<Item = (WorkerId, &'a Address, &'a Site)>,
    ) {
        let workers = Vec::from_iter(workers.into_iter().filter(|it| it.2.keeps_tables()));
        let is_known = |&(id, address, site): &(WorkerId, &Address, &Site)| {
            let known = self.workers.get(&id);
            known.is_some_and(|it| it.address_hash == hash(address) && it.site == *site)
        };
        if workers.len() != self.workers.len() || !workers.iter().all(is_known) {
            *self = Partners::new(self.redundancy, workers);
        }
    }

    pub fn of(&self, worker: WorkerId) -> impl Iterator<Item = WorkerId> {
        self.workers.get(&worker).into_iter().flat_map(|it| it.partners.iter().copied())
    }

    /// What [`Partners::narrow`] would choose, if enough partners of the `holders` are able. It
    /// spares a look at every worker.
    pub fn enough_of(
        &self,
        holders: &[WorkerId],
        is_able: impl Fn(&WorkerId) -> bool,
    ) -> Option<Vec<WorkerId>> {
        let able = BTreeSet::from_iter(holders.iter().flat_map(|&it| self.of(it)).filter(is_able));
        (able.len() >= CHOICES_MIN).then(|| Vec::from_iter(able))
    }

    /// Chooses among the workers that are `able` to take another copy of a file that is on
    /// `holders`. Partners are preferred. The answer is empty only if `able` is.
    pub fn narrow(&self, holders: &[WorkerId], able: Vec<WorkerId>) -> Vec<WorkerId> {
        let holders = Vec::from_iter(holders.iter().filter_map(|it| self.workers.get(it)));
        if holders.is_empty() {
            return able;
        }
        let (mut chosen, others): (Vec<_>, Vec<_>) =
            able.into_iter().partition(|it| holders.iter().any(|of| of.partners.contains(it)));
        let lacking = CHOICES_MIN.saturating_sub(chosen.len());
        if lacking > 0 {
            let best_rank = |id: &WorkerId| {
                let other = self.workers.get(id)?;
                holders.iter().map(|holder| rank(holder, other)).min()
            };
            let ranked = others.into_iter().map(|id| (best_rank(&id).unwrap_or(u64::MAX), id));
            chosen.extend(best(ranked.collect(), lacking));
        }
        chosen
    }
}

/// An address outlasts a worker's id, which goes to a newcomer once the worker has retired.
fn hash(address: &Address) -> u64 {
    xxh3_64(address.0.as_bytes())
}

/// Lower is better. Where the rule allows a pair inside a rack, such pairs come first, since copies
/// between them cross no uplink.
fn rank(one: &Worker, other: &Worker) -> u64 {
    let hash = xxh3_64(&one.address_hash.wrapping_add(other.address_hash).to_le_bytes());
    u64::from(one.rack_hash != other.rack_hash) << 63 | hash >> 1
}

fn best(mut ranked: Vec<(u64, WorkerId)>, count: usize) -> impl Iterator<Item = WorkerId> {
    if count < ranked.len() {
        ranked.select_nth_unstable(count);
    }
    ranked.into_iter().take(count).map(|(_, worker)| worker)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Workers `0..count`, each on a machine of its own.
    fn partners(count: u32, rack_of: impl Fn(u32) -> Option<u32>) -> Partners {
        let worker = |id: u32| {
            let rack = rack_of(id).map(|rack| rack.to_string());
            (
                WorkerId(id),
                Address(format!("w{id}:7401")),
                Site { machine: id.to_string(), rack, ..Site::default() },
            )
        };
        let workers = Vec::from_iter((0..count).map(worker));
        let rule = Redundancy::choose(None, &Vec::from_iter(workers.iter().map(|it| &it.2)));
        Partners::new(rule.unwrap(), workers.iter().map(|(id, address, site)| (*id, address, site)))
    }

    /// Each pair both ways round.
    fn pairs(partners: &Partners) -> BTreeSet<(u32, u32)> {
        let of = |&one: &WorkerId| partners.of(one).map(move |other| (one.0, other.0));
        partners.workers.keys().flat_map(of).collect()
    }

    #[test]
    fn at_full_size_under_a_twentieth_of_all_pairs_are_partners() {
        let racked = partners(400, |id| Some(id / 40));
        assert!(pairs(&racked).iter().all(|(one, other)| one / 40 != other / 40));
        for partners in [racked, partners(400, |_| None)] {
            let pairs = pairs(&partners);
            assert!(pairs.len() * 20 < 400 * 399, "{} pairs", pairs.len() / 2);
            assert!(pairs.iter().all(|&(one, other)| pairs.contains(&(other, one))));
            assert!((0..400).all(|id| partners.of(WorkerId(id)).count() >= PICKS_MAX));
        }
    }

    #[test]
    fn partners_are_in_the_same_rack_where_the_rule_allows_it() {
        let racked = partners(400, |id| Some(id / 40));
        let addresses = Vec::from_iter((0..400).map(|id| Address(format!("w{id}:7401"))));
        let workers = racked
            .workers
            .iter()
            .zip(&addresses)
            .map(|((&id, it), address)| (id, address, &it.site));
        let pairs = pairs(&Partners::new(Redundancy::TwoMachines, workers));
        assert!(pairs.iter().all(|(one, other)| one / 40 == other / 40));
        assert!(pairs.len() * 20 < 400 * 399, "{} pairs", pairs.len() / 2);
    }

    #[test]
    fn a_newcomer_changes_few_pairs() {
        let [before, after] = [400, 401].map(|count| pairs(&partners(count, |id| Some(id % 10))));
        assert!(before.symmetric_difference(&after).count() / 2 <= 3 * PICKS_MAX);
    }

    #[test]
    fn a_small_rack_is_shared_by_all_of_a_large_one() {
        let partners = partners(100, |id| Some(u32::from(id < 4)));
        assert!((0..4).all(|id| partners.of(WorkerId(id)).count() == 96));
    }

    #[test]
    fn the_same_substitutes_are_always_chosen_for_partners_that_are_gone() {
        let (partners, holder) = (partners(400, |_| None), WorkerId(0));
        let own = Vec::from_iter(partners.of(holder));
        let all = Vec::from_iter((1..400).map(WorkerId));
        assert_eq!(partners.narrow(&[holder], all.clone()), own);
        assert_eq!(partners.enough_of(&[holder], |_| true), Some(own.clone()));
        assert_eq!(partners.enough_of(&[holder], |it| *it < own[CHOICES_MIN - 1]), None);

        let left = Vec::from_iter(all.into_iter().filter(|it| !own.contains(it)));
        let chosen = BTreeSet::from_iter(partners.narrow(&[holder], left.clone()));
        assert_eq!(chosen.len(), CHOICES_MIN);
        let reversed = left.into_iter().rev().collect();
        assert_eq!(BTreeSet::from_iter(partners.narrow(&[holder], reversed)), chosen);
    }
}
