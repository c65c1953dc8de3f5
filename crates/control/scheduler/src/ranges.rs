//! The ranges of partitions of a join that is cut by groups, and which worker keeps the slice of which.
//! [`crate::offers`] chooses tasks by them.

use lazyjoin_model::{Cover, Span, WorkerId};
use lazyjoin_protocol::session::{Slice, Task};

use crate::by_worker::ByWorker;

/// A task that has yet to be given out.
pub(crate) type Offer = (Cover, Option<Slice>);

/// It is empty if the join is not cut.
#[derive(Clone, Debug, Default)]
pub(crate) struct Ranges {
    /// They tile the pass. The local hot partitions are one, for the groups that have no local hot sets.
    pub ranges: Vec<Range>,
    /// The partitions of the slice that each worker was last told to keep for the shuffle.
    pub kept: ByWorker<Option<Span>>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Range {
    pub partitions: Span,
    /// Without the tiny groups and the lone rows.
    pub unassigned_bytes: f64,
}

impl Ranges {
    /// Notes a task of the shuffle that has been given out or adopted. A worker keeps the slice of the
    /// `hot` partitions beside its own.
    pub fn note_opened(&mut self, worker: WorkerId, task: &Task, cost: f64, hot: Span) {
        self.add(task.cover.partitions, -cost);
        if let Some(slice) = task.slice.filter(|it| !it.is_sifted && !hot.overlaps(it.partitions)) {
            self.kept[worker] = Some(slice.partitions);
        }
    }

    pub fn add(&mut self, partitions: Span, bytes: f64) {
        let first = self.ranges.partition_point(|range| range.partitions.end <= partitions.start);
        for range in
            self.ranges[first..].iter_mut().take_while(|it| it.partitions.overlaps(partitions))
        {
            let part = f64::from(range.partitions.intersect(partitions).len())
                / f64::from(partitions.len());
            let floor = range.unassigned_bytes.min(f64::MIN_POSITIVE);
            range.unassigned_bytes = (range.unassigned_bytes + bytes * part).max(floor);
        }
    }
}
