//! The cells that no task has, kept apart for the shuffle of each group and for each local hot set.
//!
//! Each of those is assigned at its own pace. In a single region, the edges of each would cut up
//! all the others, and finding one's next cells would mean passing over those of a thousand workers.

use lazyjoin_model::{Cover, Plan, Region, Side, Span};

use crate::cells::{cut_side, local_hot_covers};

#[derive(Clone, Debug)]
pub(crate) struct Unassigned {
    /// Together they tile the join: those of the shuffle, and then the local hot sets. Each kind is
    /// in the order of its splits of `side`.
    areas: Vec<Area>,
    shuffled_count: usize,
    side: Side,
}

#[derive(Clone, Debug)]
struct Area {
    bounds: Cover,
    free: Region,
}

impl Unassigned {
    pub fn new(plan: &Plan, uncovered: &Region) -> Unassigned {
        let (whole, side) = (plan.extent().whole(), cut_side(plan));
        let sets = Vec::from_iter(local_hot_covers(plan).map(|(_, cover)| cover));
        let mut shuffled = plan.groups.as_ref().map_or(vec![whole], |it| it.cut(whole).collect());
        for bounds in &mut shuffled {
            // In a group that has no local hot sets, all partitions are shuffled.
            let start = |cover: &Cover| cover.splits[side].start;
            if sets.binary_search_by_key(&start(bounds), start).is_ok() {
                bounds.partitions = plan.partitioning.shuffled();
            }
        }
        let area = |bounds| Area { bounds, free: Region::default() };
        let mut unassigned = Unassigned {
            shuffled_count: shuffled.len(),
            areas: shuffled.into_iter().chain(sets).map(area).collect(),
            side,
        };
        uncovered.covers().for_each(|cover| unassigned.insert(cover));
        unassigned
    }

    /// Disjoint covers that make up the free cells of `cover`. None crosses the edge of a group.
    /// Those of one group's shuffle, or of one local hot set, come in the order of their partitions.
    pub fn within(&self, cover: Cover) -> impl Iterator<Item = Cover> {
        self.free_among(self.areas_near(cover), cover)
    }

    /// The same, without the cells of local hot sets.
    pub fn shuffled_within(&self, cover: Cover) -> impl Iterator<Item = Cover> {
        self.free_among(self.areas_near(cover).take_while(|&at| at < self.shuffled_count), cover)
    }

    fn free_among(
        &self,
        areas: impl Iterator<Item = usize>,
        cover: Cover,
    ) -> impl Iterator<Item = Cover> {
        (areas.flat_map(move |at| self.areas[at].free.covers_in(cover.partitions)))
            .map(move |free| free.intersect(cover))
            .filter(|free| !free.is_empty())
    }

    /// The free cells of the first partition that has any, across the edges of local hot sets.
    pub fn first(&self) -> Option<Cover> {
        let firsts = self.areas.iter().filter_map(|area| area.free.covers().next());
        let start = firsts.map(|free| free.partitions.start).min()?;
        let mut joined = Region::default();
        for area in &self.areas {
            area.free.covers_in(Span::single(start)).for_each(|free| joined.insert(free));
        }
        joined.covers().next()
    }

    pub fn is_empty(&self) -> bool {
        self.areas.iter().all(|area| area.free.is_empty())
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
        for at in self.areas_near(cover) {
            let area = &mut self.areas[at];
            change(&mut area.free, cover.intersect(area.bounds));
        }
    }

    /// The positions of the areas that may share cells with `cover`.
    fn areas_near(&self, cover: Cover) -> impl Iterator<Item = usize> + use<> {
        let (shuffled, sets) = self.areas.split_at(self.shuffled_count);
        let near = |areas: &[Area], first: usize| {
            let (wanted, own) = (cover.splits[self.side], |it: &Area| it.bounds.splits[self.side]);
            first + areas.partition_point(|it| own(it).end <= wanted.start)
                ..first + areas.partition_point(|it| own(it).start < wanted.end)
        };
        let has_hot =
            sets.first().is_some_and(|it| it.bounds.partitions.overlaps(cover.partitions));
        near(shuffled, 0).chain(if has_hot { near(sets, shuffled.len()) } else { 0..0 })
    }
}

#[cfg(test)]
mod tests {
    use lazyjoin_model::*;

    use super::*;

    /// Two shuffled partitions, and two in each of three local hot sets.
    fn plan() -> Plan {
        let split = Split {
            file: 0,
            part: Part { index: 0, count: 1 },
            only_dirty: false,
            number: None,
            is_result: false,
        };
        let owners = [(0, 1), (1, 3), (3, 4)].map(|(at, end)| (WorkerId(at), Span::new(at, end)));
        Plan {
            inputs: Sides::from_fn(|_| JobId(1)),
            result: Schema::default(),
            partitioning: Partitioning { local_hot_partitions: 2, ..Partitioning::plain(0, 4) },
            splits: Sides { left: vec![split], right: vec![split; 4] },
            estimates: Sides::from_fn(|_| Estimate::whole(&[])),
            earlier_cuts: Default::default(),
            lookups: Vec::new(),
            uncut: Default::default(),
            groups: None,
            local_hot_sets: Some(LocalHotPartitions { side: Side::Right, owners: owners.into() }),
            stage: None,
            sieve: None,
        }
    }

    #[test]
    fn agrees_with_one_region_across_the_edges_of_local_hot_sets() {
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
            let mut unassigned = Unassigned::new(&plan(), &region);
            region.remove(taken);
            unassigned.remove(taken);
            assert_eq!(unassigned.is_empty(), region.is_empty());
            for &asked in &covers {
                let expected: u128 = region.covers().map(|it| it.intersect(asked).cells()).sum();
                assert_eq!(unassigned.within(asked).map(Cover::cells).sum::<u128>(), expected);
            }
            let first = region.covers().next();
            let narrowed =
                first.map(|it| Cover { partitions: Span::single(it.partitions.start), ..it });
            assert_eq!(unassigned.first(), narrowed);
        }
    }

    #[test]
    fn a_task_on_one_local_hot_set_leaves_the_others_whole() {
        let local_hot_sets = Vec::from_iter(local_hot_covers(&plan()).map(|(_, cover)| cover));
        let mut unassigned = Unassigned::new(&plan(), &Region::of(plan().extent().whole()));
        unassigned.remove(Cover { partitions: Span::single(2), ..local_hot_sets[0] });
        assert_eq!(Vec::from_iter(unassigned.within(local_hot_sets[1])), [local_hot_sets[1]]);
    }
}
