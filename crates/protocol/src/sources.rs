//! Who serves which splits.
//!
//! Every worker is told of every split, which at full size is some hundred million entries through
//! the leader's one link. So a list is packed once for all of its recipients, in columns, of which
//! little is left after zstd but the workers' numbers.

use bytes::Bytes;
use lazyjoin_model::{Side, SplitId, WorkerId};
use serde::{Deserialize, Serialize};

/// A size is rounded to one of so many steps for each doubling, so that it fits a byte.
const SIZE_STEPS: f64 = 8.0;
const ZSTD_BYTES_MIN: usize = 256;
const UNPACKED_BYTES_MAX: u64 = 256 << 20;

/// The workers that can serve a split's blocks, the best first. A receiver uses a later one only
/// while it cannot reach those before. When the first changes, it gives up any pull of the split
/// that is under way from a worker who is no longer listed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sources {
    pub split: SplitId,
    pub workers: Vec<WorkerId>,
    /// The split's Parquet bytes in KiB, from which a receiver judges the size of a pull. It
    /// arrives within 5% of that.
    pub kib: u32,
}

/// Some [`Sources`], in the order in which they were collected. Clones share their bytes.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceList {
    is_compressed: bool,
    columns: Bytes,
}

#[derive(Default, Serialize, Deserialize)]
struct Columns {
    /// From each split's number to the next. The right side's numbers begin at 2^32.
    steps: Vec<i64>,
    sizes: Vec<u8>,
    worker_counts: Vec<u32>,
    workers: Vec<WorkerId>,
}

impl FromIterator<Sources> for SourceList {
    fn from_iter<T: IntoIterator<Item = Sources>>(list: T) -> SourceList {
        let (mut columns, mut last) = (Columns::default(), 0);
        for Sources { split, workers, kib } in list {
            let number = i64::from(split.side == Side::Right) << 32 | i64::from(split.index);
            columns.steps.push(number - std::mem::replace(&mut last, number));
            columns.sizes.push((f64::from(kib).log2() * SIZE_STEPS).round() as u8);
            columns.worker_counts.push(workers.len() as u32);
            columns.workers.extend(workers);
        }
        let plain = postcard::to_stdvec(&columns).expect("numbers can be encoded");
        let is_compressed = plain.len() >= ZSTD_BYTES_MIN;
        let compress = || zstd::bulk::compress(&plain, 1).expect("any bytes can be compressed");
        let columns = if is_compressed { compress() } else { plain };
        SourceList { is_compressed, columns: columns.into() }
    }
}

impl SourceList {
    /// A list that is not well formed ends early. That can hold up a claim, but not falsify it.
    pub fn iter(&self) -> impl Iterator<Item = Sources> + use<> {
        let Columns { steps, sizes, worker_counts, workers } = self.unpack().unwrap_or_default();
        let (mut workers, mut number) = (workers.into_iter(), 0_i64);
        steps.into_iter().zip(sizes).zip(worker_counts).map(move |((step, size), count)| {
            number = number.wrapping_add(step);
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
        let bytes = zstd::zstd_safe::get_frame_content_size(&self.columns).ok()??;
        let plain = zstd::bulk::decompress(&self.columns, bytes.min(UNPACKED_BYTES_MAX) as usize);
        postcard::from_bytes(&plain.ok()?).ok()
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
        fn only_sizes_change_on_the_way(sent in vec(sources(), 0..60)) {
            let came = Vec::from_iter(SourceList::from_iter(sent.clone()).iter());
            prop_assert_eq!(came.len(), sent.len());
            for (came, sent) in came.into_iter().zip(sent) {
                prop_assert!((f64::from(came.kib) / f64::from(sent.kib) - 1.0).abs() < 0.05);
                prop_assert_eq!(Sources { kib: sent.kib, ..came }, sent);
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
