//! The Bloom filter of one task, by which senders leave out the big side's rows that match nothing.
//!
//! It can be built only once the task has every row and key of the small side. Until then, the task's
//! pulls of the big side are held back. [`crate::filtering`] decides whether that is worth it. A sifted
//! slice has a filter too, with the sides exchanged.
//!
//! ```text
//!   Unwanted <--> AwaitingKeys --> Building --> Ready
//!                      +--------------+-------> Skipped
//! ```

use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use lazyjoin_model::{SegmentId, TINY_PULL_BYTES};
use lazyjoin_protocol::session::{SIFTED_KEYS_MAX, Task};
use lazyjoin_rows::{KeyFilter, ResolvedJoin, StoredBlock};

use super::context::Context;
use super::job::JobInfo;
use super::spawner::{Done, JobDone, Spawned};
use crate::bugs::contained;
use crate::filtering::FilterStats;
use crate::quota::Reservation;
use crate::spool::Handle;

pub enum Filter {
    Unwanted,
    AwaitingKeys,
    Building {
        _spawned: Spawned,
    },
    Ready {
        bytes: Bytes,
        memory: Reservation,
    },
    /// It would have been too large, or a block was unreadable, which the join will report.
    Skipped,
}

impl Filter {
    pub fn bytes(&self) -> Option<Bytes> {
        if let Filter::Ready { bytes, .. } = self { Some(bytes.clone()) } else { None }
    }

    /// Holds the big side back, if this task can gain from a filter. Returns whether it did.
    pub fn request(&mut self, task: &Task, info: &JobInfo, context: &mut Context) -> bool {
        // A filter doubles the number of pulls, and that number is most of what tiny pulls cost.
        let is_large_enough = task.bytes >= TINY_PULL_BYTES * context.cluster_workers() as u64;
        let is_shuffled = !info.descriptor.partitioning.local_hot().overlaps(task.cover.partitions);
        // Twins must join the very same rows, and each filter lets other strays through.
        let is_requested = matches!(self, Filter::Unwanted)
            && task.twin.is_none()
            && task.slice.is_none()
            && is_large_enough
            && is_shuffled
            && context.pulling.hold_back(task.id, info.descriptor.big_side);
        if is_requested {
            *self = Filter::AwaitingKeys;
        }
        is_requested
    }

    /// Lets the big side be pulled without a filter, unless one is already being built.
    pub fn withdraw(&mut self, task: &Task, context: &mut Context) {
        if matches!(self, Filter::AwaitingKeys) {
            *self = Filter::Unwanted;
            context.pulling.stop_holding_back(task.id);
        }
    }

    /// `blocks` are all that the task has received.
    pub fn build_if_due(
        &mut self,
        task: &Task,
        blocks: &[StoredBlock<Handle>],
        stats: &mut FilterStats,
        info: &JobInfo,
        context: &mut Context,
    ) {
        let (id, small_side) = (task.id, info.descriptor.big_side.other());
        let (Filter::AwaitingKeys, Ok(resolved)) = (&*self, &info.resolved) else { return };
        if !context.pulling.has_all_of(id, small_side) {
            return;
        }
        let small: Vec<_> = blocks.iter().filter(|it| it.side == small_side).cloned().collect();
        let bytes = KeyFilter::bytes_for(small.iter().map(|it| u64::from(it.rows)).sum());
        stats.note_filter(bytes, task.bytes);
        if bytes > context.node.budget.merge_target_bytes {
            *self = Filter::Skipped;
            return context.pulling.stop_holding_back(id);
        }
        let (resolved, seed) = (resolved.clone(), RandomState::new().hash_one(()));
        let build = move || Some(KeyFilter::of(&resolved, &small, seed).ok()?.to_bytes());
        *self = Filter::building(id, build, context);
    }

    /// The filter of a slice, which admits the keys in `blocks`.
    pub fn sifting(
        slice: SegmentId,
        blocks: Vec<StoredBlock<Handle>>,
        resolved: &ResolvedJoin,
        context: &mut Context,
    ) -> Filter {
        let (resolved, seed) = (resolved.clone(), RandomState::new().hash_one(()));
        let build = move || {
            Some(KeyFilter::of_distinct(&resolved, &blocks, seed, SIFTED_KEYS_MAX)?.to_bytes())
        };
        Filter::building(slice, build, context)
    }

    fn building(
        id: SegmentId,
        build: impl FnOnce() -> Option<Bytes> + Send + 'static,
        context: &mut Context,
    ) -> Filter {
        let label = move |bytes| Done::Job(id.job, JobDone::Filter(id, bytes));
        let build = || contained(|| Ok(build())).ok().flatten();
        Filter::Building { _spawned: context.spawner.spawn(context.node.merges.run(build), label) }
    }

    pub fn finish(&mut self, task: SegmentId, bytes: Option<Bytes>, context: &mut Context) {
        if matches!(self, Filter::Building { .. }) {
            let memory = &context.node.spools.memory;
            let ready =
                |bytes: Bytes| Filter::Ready { memory: memory.charge(bytes.len() as u64), bytes };
            *self = bytes.map_or(Filter::Skipped, ready);
            context.pulling.stop_holding_back(task);
        }
    }
}
