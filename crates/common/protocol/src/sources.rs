//! Which workers serve which splits.
//!
//! Every worker is told of every split, which in a large job is some hundred million entries
//! through the leader's one link. So a list is encoded once for all of its recipients, in columns,
//! which zstd compresses to little more than the workers' ids.

use bytes::Bytes;
use lazyjoin_model::{RackId, Racks, Side, SplitId, WorkerId};
use serde::{Deserialize, Serialize};

use crate::packed::{compress, decompress};
use crate::session::Task;

/// A size is rounded to one of so many steps for each doubling, so that it fits a byte.
const SIZE_STEPS: f64 = 8.0;
const ZSTD_BYTES_MIN: usize = 256;
const UNPACKED_BYTES_MAX: u64 = 256 << 20;

/// The workers that can serve a split's blocks, the best first. A receiver uses a later one only
/// while it cannot reach those before. When the first changes, the receiver abandons any pull of
/// the split from a worker that is no longer listed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sources {
    pub split: SplitId,
    pub workers: Vec<WorkerId>,
    /// The split's Parquet size in KiB, from which a receiver estimates the size of a pull.
    /// Encoding rounds it by up to 5%.
    pub kib: u32,
}

/// How a task chooses among the sources of a split when rack uplinks are scarce.
///
/// It takes one in its own rack if it can. Twin tasks otherwise take different sources, because a
/// sender reads ahead on the assumption that each of its rows is pulled once.
#[derive(Clone, Copy, Debug)]
pub struct RackPreference {
    own_rack: RackId,
    twin_rack: Option<RackId>,
    /// Of two twins, the later one takes the list of sources from its end.
    is_reversed: bool,
}

impl RackPreference {
    /// The preference of a task that `receiver` has, or `None` if it takes sources in their order.
    pub fn of(task: &Task, receiver: WorkerId, racks: &Racks) -> Option<RackPreference> {
        Some(RackPreference {
            own_rack: racks.of(receiver).filter(|_| task.prefers_own_rack)?,
            twin_rack: task.twin.and_then(|twin| racks.of(twin.worker)),
            is_reversed: task.twin.is_some_and(|twin| twin.id < task.id),
        })
    }

    /// Ranks the source that is in `rack` and at `position` in the list. Lower is better.
    pub fn rank(self, rack: Option<RackId>, position: usize) -> impl Ord + use<> {
        let is_for_twin = rack.is_some() && rack == self.twin_rack;
        let position = if self.is_reversed { !position } else { position };
        (rack != Some(self.own_rack), is_for_twin, position)
    }
}

/// Some [`Sources`], in the order in which they were collected. Clones share their bytes.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceList {
    is_compressed: bool,
    columns: Bytes,
}

#[derive(Default, Serialize, Deserialize)]
struct Columns {
    /// The difference between each split's number and the one before. The right side's numbers
    /// begin at 2^32.
    deltas: Vec<i64>,
    sizes: Vec<u8>,
    worker_counts: Vec<u32>,
    workers: Vec<WorkerId>,
}

impl FromIterator<Sources> for SourceList {
    fn from_iter<T: IntoIterator<Item = Sources>>(list: T) -> SourceList {
        let (mut columns, mut last) = (Columns::default(), 0);
        for Sources { split, workers, kib } in list {
            let number = i64::from(split.side == Side::Right) << 32 | i64::from(split.index);
            columns.deltas.push(number - std::mem::replace(&mut last, number));
            columns.sizes.push((f64::from(kib).log2() * SIZE_STEPS).round() as u8);
            columns.worker_counts.push(workers.len() as u32);
            columns.workers.extend(workers);
        }
        let plain = postcard::to_stdvec(&columns).expect("numbers can be encoded");
        let is_compressed = plain.len() >= ZSTD_BYTES_MIN;
        let columns = if is_compressed { compress(&plain) } else { plain.into() };
        SourceList { is_compressed, columns }
    }
}

impl SourceList {
    /// A malformed list ends early. That can delay a task, but cannot make its result wrong.
    pub fn iter(&self) -> impl Iterator<Item = Sources> + use<> {
        let Columns { deltas, sizes, worker_counts, workers } = self.unpack().unwrap_or_default();
        let (mut workers, mut number) = (workers.into_iter(), 0_i64);
        deltas.into_iter().zip(sizes).zip(worker_counts).map(move |((delta, size), count)| {
            number = number.wrapping_add(delta);
            let side = if number >> 32 == 0 { Side::Left } else { Side::Right };
            Sources {
                split: SplitId { side, index: number as u32 },
                workers: workers.by_ref().take(count as usize).collect(),
                kib: (f64::from(size) / SIZE_STEPS).exp2().round() as u32,
            }
        })
    }

    fn unpack(&self) -> Option<Columns> {
        if !self.is_compressed {
            return postcard::from_bytes(&self.columns).ok();
        }
        postcard::from_bytes(&decompress(&self.columns, UNPACKED_BYTES_MAX)?).ok()
    }
}

impl std::fmt::Debug for SourceList {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn sources() -> impl Strategy<Value = Sources> {
        let workers = vec(any::<u32>().prop_map(WorkerId), 0..3);
        let side = prop_oneof![Just(Side::Left), Just(Side::Right)];
        let kib = prop_oneof![100..1_000_000_u32, 100..u32::MAX / 2];
        (side, any::<u32>(), workers, kib).prop_map(|(side, index, workers, kib)| Sources {
            split: SplitId { side, index },
            workers,
            kib,
        })
    }

    proptest! {
        #[test]
        fn packing_changes_only_the_sizes_and_those_by_under_5_percent(sent in vec(sources(), 0..60)) {
            let received = Vec::from_iter(SourceList::from_iter(sent.clone()).iter());
            prop_assert_eq!(received.len(), sent.len());
            for (received, sent) in received.into_iter().zip(sent) {
                prop_assert!((f64::from(received.kib) / f64::from(sent.kib) - 1.0).abs() < 0.05);
                prop_assert_eq!(Sources { kib: sent.kib, ..received }, sent);
            }
        }

        #[test]
        fn no_damage_makes_a_list_panic(
            sent in vec(sources(), 0..60),
            (at, byte) in any::<(prop::sample::Index, u8)>(),
        ) {
            let list = SourceList::from_iter(sent);
            let mut columns = list.columns.to_vec();
            *at.get_mut(&mut columns) = byte;
            SourceList { columns: columns.into(), ..list }.iter().for_each(drop);
        }
    }
}
