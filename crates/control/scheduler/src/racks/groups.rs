//! Which racks hold which splits.
//!
//! A *group* is a range of the big table's splits whose files are held in the same racks. The plan
//! numbers the splits so that groups are long: those of a local hot set by the rack of their other
//! holder, and if there are no such sets, all splits by their pair of racks.
//!
//! A task over one group reads the big table without crossing an uplink, in either of those racks.
//! But each group needs the small table's rows again, and repeats them in its result. So this pays
//! for local hot sets, whose small side is tiny, and for a whole join only if there are few racks.

use lazyjoin_model::{Cover, Plan, RackId, Racks, Side, Span, WorkerId};

use crate::costs::{FewRacks, is_worth_cutting, racks_holding, split_bytes};
use crate::forecast::Forecast;
use crate::interface::View;
use crate::sizes::Sizes;
use crate::tasks::Tasks;

#[derive(Clone, Debug)]
pub(crate) struct Groups {
    racks: Racks,
    big_side: Side,
    /// In the order of their splits. The last one also has the unmatched slot.
    groups: Vec<Group>,
    /// For each rack, the part of the input that some worker in it holds.
    held_parts: Vec<f64>,
}

#[derive(Clone, Debug)]
struct Group {
    splits: Span,
    racks: FewRacks,
}

impl Groups {
    pub fn new(plan: &Plan, view: View) -> Groups {
        let (racks, big_side) = (view.roster.racks(), plan.estimates.big_side());
        let (mut groups, mut held_bytes, mut total_bytes) = (Vec::<Group>::new(), Vec::new(), 0.0);
        for side in Side::BOTH {
            for (index, &split) in (0..).zip(&plan.splits[side]) {
                let holding = racks_holding(&racks, view.tables[side], split);
                let bytes = split_bytes(view.tables[side], split) as f64;
                total_bytes += bytes;
                for &RackId(rack) in &holding {
                    held_bytes.resize(held_bytes.len().max(rack as usize + 1), 0.0);
                    held_bytes[rack as usize] += bytes;
                }
                match groups.last_mut() {
                    _ if side != big_side => {}
                    Some(last) if last.racks == holding => last.splits.end += 1,
                    _ => groups.push(Group { splits: Span::single(index), racks: holding }),
                }
            }
        }
        groups.last_mut().into_iter().for_each(|last| last.splits.end += 1);
        let held_parts = held_bytes.into_iter().map(|bytes| bytes / total_bytes).collect();
        Groups { racks, big_side, groups, held_parts }
    }

    /// The cells of `cover` in one group that the worker's rack holds, if it is worth cutting so.
    /// It takes the group that is furthest behind, since senders read ahead in partition order.
    pub fn narrow(
        &self,
        worker: WorkerId,
        cover: Cover,
        sizes: &Sizes,
        tasks: &Tasks,
        forecast: &Forecast,
    ) -> Option<Cover> {
        let (groups, rack) = (self.overlapping(cover), self.racks.of(worker)?);
        let small_bytes = sizes.side_bytes(cover, self.big_side.other());
        let big_bytes = sizes.side_bytes(cover, self.big_side);
        if !is_worth_cutting(groups.len(), small_bytes + forecast.overhead_bytes, big_bytes) {
            return None;
        }
        let held = groups.iter().filter(|group| group.racks.contains(&rack)).filter_map(|group| {
            let mut piece = cover;
            piece.splits[self.big_side] = cover.splits[self.big_side].intersect(group.splits);
            Some((tasks.unassigned().within(piece).next()?.partitions.start, piece))
        });
        held.min().map(|(_, piece)| piece)
    }

    /// For each worker, the part of a task over `cover` that it would pull across uplinks if every
    /// holder had scanned its files.
    pub fn crossing_part(
        &self,
        cover: Cover,
        sizes: &Sizes,
        scans_everywhere: bool,
    ) -> impl Fn(WorkerId) -> f64 {
        let small_part =
            sizes.side_bytes(cover, self.big_side.other()) / sizes.bytes(cover).max(1.0);
        let groups = self.overlapping(cover);
        move |worker| {
            let Some(rack) = self.racks.of(worker).filter(|_| scans_everywhere) else { return 1.0 };
            let far = 1.0 - self.held_parts.get(rack.0 as usize).unwrap_or(&0.0);
            match groups {
                [only] if only.racks.contains(&rack) => small_part * far,
                [_] => small_part * far + (1.0 - small_part),
                _ => far,
            }
        }
    }

    /// Whether the worker's rack holds all that `cover` has of the big table.
    pub fn is_held_near(&self, cover: Cover, worker: WorkerId) -> bool {
        let holds =
            |group: &Group| self.racks.of(worker).is_some_and(|it| group.racks.contains(&it));
        self.overlapping(cover).iter().all(holds)
    }

    fn overlapping(&self, cover: Cover) -> &[Group] {
        let splits = cover.splits[self.big_side];
        let first = self.groups.partition_point(|group| group.splits.end <= splits.start);
        let end = self.groups.partition_point(|group| group.splits.start < splits.end);
        &self.groups[first..end.max(first)]
    }
}
