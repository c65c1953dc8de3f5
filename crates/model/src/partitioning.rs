//! Which partition a key belongs to.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Span;

/// Fixes each row's partition for the whole life of a job.
///
/// The last partitions may be *home* partitions, which have the popular keys and no others. They
/// are joined where the big table's rows lie, so only the small table's rows travel.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Partitioning {
    /// Drawn for each job, so that nobody can prepare keys that collide.
    pub seed: u64,
    pub partitions: u32,
    /// If all partitions are home partitions, every key counts as popular.
    pub home_partitions: u32,
    pub popular: Arc<[Fingerprint]>,
}

/// Part of a key's hash. A key that shares one with a popular key is merely placed less well.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint(pub [u8; 4]);

/// What the keys of some rows of the big table were like.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySample {
    pub rows: u64,
    pub null_rows: u64,
    /// The keys that came more than once, and how often.
    pub repeated: Vec<(Fingerprint, u32)>,
}

impl Partitioning {
    /// With no home partitions.
    pub fn plain(seed: u64, partitions: u32) -> Partitioning {
        Partitioning { seed, partitions, home_partitions: 0, popular: Arc::default() }
    }

    pub fn shuffled(&self) -> Span {
        Span::new(0, self.partitions - self.home_partitions)
    }

    pub fn home(&self) -> Span {
        Span::new(self.shuffled().end, self.partitions)
    }
}

impl Fingerprint {
    /// The low bits, since the high ones choose the partition.
    pub fn of(key_hash: u64) -> Fingerprint {
        Fingerprint((key_hash as u32).to_le_bytes())
    }
}
