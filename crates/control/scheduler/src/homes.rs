//! Gives each worker the same range of a tally's classes every night.
//!
//! The worker that added up a range holds that part of the index. If it scans that part and adds up the
//! range again, the index crosses no link. Its maps lie there too, so it needs only that range's dirty classes. This is only a preference: others take over from a worker that
//! is lost, slow, or among the last.

use lazyjoin_model::{Plan, Roster, Span, WorkerId};

#[derive(Clone, Debug)]
pub(crate) struct Homes {
    /// In ascending order, which is that of their ranges.
    workers: Vec<WorkerId>,
    partitions: u32,
}

impl Homes {
    /// `None` unless the plan is of such a stage.
    pub fn of(plan: &Plan, roster: &Roster) -> Option<Homes> {
        plan.stage.as_ref().filter(|stage| stage.kind.has_homes())?;
        let workers = Vec::from_iter(roster.staying().map(|(worker, _)| worker));
        let partitions = plan.partitioning.partitions;
        (!workers.is_empty()).then_some(Homes { workers, partitions })
    }

    pub fn workers(&self) -> impl Iterator<Item = WorkerId> {
        self.workers.iter().copied()
    }

    /// The worker whose range has this [middle](Span::middle).
    pub fn at(&self, middle: u32) -> WorkerId {
        self.workers[((u64::from(middle) * self.workers.len() as u64) >> 32) as usize]
    }

    /// The partitions whose middles are in the worker's range.
    pub fn partitions_of(&self, worker: WorkerId) -> Span {
        let is_before = |at, worker| self.at(Span::single(at).middle(self.partitions)) < worker;
        let start_of = |position: usize| {
            let Some(&worker) = self.workers.get(position) else { return self.partitions };
            let near = position as u64 * u64::from(self.partitions) / self.workers.len() as u64;
            near as u32 + u32::from(is_before(near as u32, worker))
        };
        let position = self.workers.binary_search(&worker);
        position.map_or(Span::new(0, 0), |at| Span::new(start_of(at), start_of(at + 1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_is_added_up_by_the_worker_that_scans_its_file_later() {
        for (workers, partitions) in (1..12).flat_map(|it| (1..40).map(move |more| (it, more))) {
            let workers = Vec::from_iter((0..workers).map(|at| WorkerId(3 * at)));
            let homes = Homes { workers: workers.clone(), partitions };
            let given = workers
                .iter()
                .flat_map(|&it| homes.partitions_of(it).iter().map(move |at| (at, it)));
            let scanning = |at| (at, homes.at(Span::single(at).middle(partitions)));
            assert!(given.eq((0..partitions).map(scanning)), "{homes:?}");
        }
    }
}
