//! Chooses the parts of a result to join again only because struck rows and small files have made them
//! larger than they need be, or have given them too many files.

use lazyjoin_model::Files;

use crate::Base;

/// How much larger than a fresh one the result with its index may be expected to end. The aim is 0.25,
/// and the rest allows for changed keys that have more rows than most.
const WASTE_MAX: f64 = 0.21;
/// An index that is larger than this, beside the result, is no reason to compact the result.
const INDEX_COUNTED_MAX: f64 = 0.1;
/// How many files the nights may have added to those of a fresh result. Each night adds one for every group and worker,
/// and each commit names them all. With this many, a result of 64 TB fits one command and can still be edited. A lower
/// limit makes nights much longer, as `journal/ninety-nights.md` shows.
const SURPLUS_FILES_MAX: usize = 800_000;
/// One refresh joins no more of the big table for this reason.
const COST_MAX: f64 = 0.35;

/// A group, or the lone rows.
pub(crate) struct Candidate<'a> {
    pub files: &'a Files,
    /// What joining it again costs, as a share of a full join.
    pub cost: f64,
}

/// For each candidate, oldest first, whether to join it again. The refresh is about to strike and write
/// anew the share `struck` of their rows, and they hold the share `kept` of the big table.
pub(crate) fn choose(candidates: &[Candidate], struck: f64, kept: f64, base: &Base) -> Vec<bool> {
    let sizes = Vec::from_iter(candidates.iter().map(|it| Size::of(it.files, struck, base)));
    let needed = sizes.iter().map(|it| it.needed).sum::<f64>() / kept;
    let hidden = base.table.hidden.iter().map(|file| file.stats.bytes as f64).sum::<f64>();
    let costs = Vec::from_iter(candidates.iter().map(|it| it.cost));
    choose_among(&sizes, &costs, WASTE_MAX * needed - hidden.min(INDEX_COUNTED_MAX * needed))
}

fn choose_among(sizes: &[Size], costs: &[f64], wasted_max: f64) -> Vec<bool> {
    // The oldest groups are the likeliest to expire before their compaction has paid.
    let youth = |at: usize| (at + 1 + sizes.len() / 4) as f64;
    let (mut chosen, mut cost) = (vec![false; sizes.len()], 0.0);
    let mut reduce = |waste: fn(&Size) -> f64, waste_max: f64| {
        let mut order =
            Vec::from_iter((0..sizes.len()).filter(|&at| !chosen[at] && waste(&sizes[at]) > 0.0));
        let mut excess = order.iter().map(|&at| waste(&sizes[at])).sum::<f64>() - waste_max;
        let gain = |at: usize| waste(&sizes[at]) / costs[at] * youth(at);
        order.sort_by(|&a, &b| gain(b).total_cmp(&gain(a)));
        for at in order {
            if excess > 0.0 && cost < COST_MAX {
                chosen[at] = true;
                excess -= waste(&sizes[at]);
                cost += costs[at];
            }
        }
    };
    // Too many files fail a commit, and too many bytes only take room.
    reduce(|it| it.surplus_files as f64, SURPLUS_FILES_MAX as f64);
    reduce(|it| it.wasted, wasted_max);
    chosen
}

struct Size {
    /// In bytes, as is `wasted`.
    needed: f64,
    wasted: f64,
    surplus_files: usize,
}

impl Size {
    fn of(files: &Files, struck: f64, base: &Base) -> Size {
        let (rows, bytes) = files.largest_batch;
        let needed = files.live.rows as f64 * bytes as f64 / rows.max(1) as f64;
        let stored = files.files.iter().filter_map(|it| base.file(&it.file));
        let lengths = Vec::from_iter(stored.map(|file| file.stats.bytes));
        let wasted = (lengths.iter().sum::<u64>() as f64 - needed).max(0.0) + struck * needed;
        Size { needed, wasted, surplus_files: surplus_files(lengths, bytes) }
    }
}

/// How many files there are beside the longest ones, which stand for the largest batch.
fn surplus_files(mut lengths: Vec<u64>, batch_bytes: u64) -> usize {
    lengths.sort_unstable();
    let mut taken = 0;
    while taken < batch_bytes
        && let Some(length) = lengths.pop()
    {
        taken += length;
    }
    lengths.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fresh_part_has_no_surplus_however_uneven_its_files_are() {
        assert_eq!(surplus_files(vec![900, 1, 99], 1_000), 0);
        assert_eq!(surplus_files(vec![400, 3, 600, 2, 1], 1_000), 3);
    }

    /// No byte is wasted.
    #[test]
    fn the_files_of_a_result_stay_bounded_however_many_nights_add_to_it() {
        for (workers, days) in [(400, 365), (2_000, 60)] {
            let mut surplus = vec![0; days];
            for _ in 0..365 {
                surplus.remove(0);
                let size = |&surplus_files| Size { needed: 1.0, wasted: 0.0, surplus_files };
                let sizes = Vec::from_iter(surplus.iter().map(size));
                let chosen = choose_among(&sizes, &vec![1.0 / days as f64; days - 1], 1.0);
                for (files, is_chosen) in surplus.iter_mut().zip(chosen) {
                    *files = if is_chosen { 0 } else { *files + workers };
                }
                surplus.push(0);
                assert!(surplus.iter().sum::<usize>() <= SURPLUS_FILES_MAX + days * workers);
            }
        }
    }
}
