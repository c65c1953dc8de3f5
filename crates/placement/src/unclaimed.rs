//! The cells that no claim has, kept apart for the shuffle and for each home.
//!
//! Every home is claimed at its own pace. In one region, each home's edges would cut up all the
//! others, and finding a home's next cells would mean passing over those of a thousand workers.

use lazyjoin_model::{Cover, Plan, Region, Side, Span};

use crate::homes::covers_of_homes;

#[derive(Clone, Debug)]
pub(crate) struct Unclaimed {
    /// Together they tile the join: the shuffle, and then the homes in the order of their splits.
    lots: Vec<Lot>,
    home_side: Side,
}

#[derive(Clone, Debug)]
struct Lot {
    bounds: Cover,
    free: Region,
}

impl Unclaimed {
    pub fn new(plan: &Plan, uncovered: &Region) -> Unclaimed {
        let shuffled = Cover { partitions: plan.partitioning.shuffled(), ..plan.extent().whole() };
        let bounds = [shuffled].into_iter().chain(covers_of_homes(plan).map(|(_, cover)| cover));
        let mut unclaimed = Unclaimed {
            lots: bounds.map(|bounds| Lot { bounds, free: Region::default() }).collect(),
            home_side: plan.homes.as_ref().map_or(Side::Left, |homes| homes.side),
        };
        uncovered.covers().for_each(|cover| unclaimed.insert(cover));
        unclaimed
    }

    /// Disjoint covers that make up the free cells of `cover`. Those of the shuffle, and those of
    /// any one home, come in the order of their partitions.
    pub fn within(&self, cover: Cover) -> impl Iterator<Item = Cover> {
        (self.lots_near(cover))
            .flat_map(move |at| self.lots[at].free.covers_in(cover.partitions))
            .map(move |free| free.intersect(cover))
            .filter(|free| !free.is_empty())
    }

    /// The free cells of the first partition that has any, across the edges of homes.
    pub fn first(&self) -> Option<Cover> {
        let firsts = self.lots.iter().filter_map(|lot| lot.free.covers().next());
        let start = firsts.map(|free| free.partitions.start).min()?;
        let mut joined = Region::default();
        for lot in &self.lots {
            lot.free.covers_in(Span::single(start)).for_each(|free| joined.insert(free));
        }
        joined.covers().next()
    }

    pub fn is_empty(&self) -> bool {
        self.lots.iter().all(|lot| lot.free.is_empty())
    }

    pub fn encloses(&self, cover: Cover) -> bool {
        self.within(cover).map(Cover::cells).sum::<u128>() == cover.cells()
    }

    pub fn insert(&mut self, cover: Cover) {
        self.edit(cover, Region::insert);
    }

    pub fn remove(&mut self, cover: Cover) {
        self.edit(cover, Region::remove);
    }

    fn edit(&mut self, cover: Cover, change: fn(&mut Region, Cover)) {
        for at in self.lots_near(cover) {
            let lot = &mut self.lots[at];
            change(&mut lot.free, cover.intersect(lot.bounds));
        }
    }

    /// The positions of the lots that may share cells with `cover`.
    fn lots_near(&self, cover: Cover) -> impl Iterator<Item = usize> + use<> {
        let (homes, splits) = (&self.lots[1..], |it: Cover| it.splits[self.home_side]);
        let near = match homes.first() {
            Some(home) if home.bounds.partitions.overlaps(cover.partitions) => {
                homes.partition_point(|home| splits(home.bounds).end <= splits(cover).start)
                    ..homes.partition_point(|home| splits(home.bounds).start < splits(cover).end)
            }
            _ => 0..0,
        };
        [0].into_iter().chain(near.map(|at| at + 1))
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::*;

    use super::*;

    /// Two shuffled partitions, and two in each of three homes.
    fn plan() -> Plan {
        let split = Split { file: 0, part: Part { index: 0, count: 1 } };
        let owners = [(0, 1), (1, 3), (3, 4)].map(|(at, end)| (WorkerId(at), Span::new(at, end)));
        Plan {
            inputs: Sides::from_fn(|_| JobId(1)),
            result: Schema::default(),
            partitioning: Partitioning { home_partitions: 2, ..Partitioning::plain(0, 4) },
            splits: Sides { left: vec![split], right: vec![split; 4] },
            estimates: Sides::from_fn(|_| Estimate::whole(&[])),
            homes: Some(Homes { side: Side::Right, owners: owners.into() }),
        }
    }

    #[test]
    fn agrees_with_one_region_across_the_edges_of_homes() {
        let spans =
            |end: u32| (0..end).flat_map(move |a| (a + 1..=end).map(move |b| Span::new(a, b)));
        let cover = |partitions, right| Cover {
            partitions,
            splits: Sides { left: Span::new(0, 2), right },
        };
        let covers =
            Vec::from_iter(spans(4).flat_map(|it| spans(5).map(move |right| cover(it, right))));
        for &taken in &covers {
            let mut region = Region::of(plan().extent().whole());
            let mut unclaimed = Unclaimed::new(&plan(), &region);
            region.remove(taken);
            unclaimed.remove(taken);
            assert_eq!(unclaimed.is_empty(), region.is_empty());
            for &asked in &covers {
                let expected: u128 = region.covers().map(|it| it.intersect(asked).cells()).sum();
                assert_eq!(unclaimed.within(asked).map(Cover::cells).sum::<u128>(), expected);
            }
            let first = region.covers().next();
            let narrowed =
                first.map(|it| Cover { partitions: Span::single(it.partitions.start), ..it });
            assert_eq!(unclaimed.first(), narrowed);
        }
    }

    #[test]
    fn a_claim_on_one_home_leaves_the_others_whole() {
        let homes = Vec::from_iter(covers_of_homes(&plan()).map(|(_, cover)| cover));
        let mut unclaimed = Unclaimed::new(&plan(), &Region::of(plan().extent().whole()));
        unclaimed.remove(Cover { partitions: Span::single(2), ..homes[0] });
        assert_eq!(Vec::from_iter(unclaimed.within(homes[1])), [homes[1]]);
    }
}
