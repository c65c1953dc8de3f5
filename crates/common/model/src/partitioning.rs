//! Which partition a key belongs to.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Side, Span};

/// Fixes each row's partition for the whole life of a job.
///
/// The last partitions may be *local hot partitions*, which have the popular keys and no others.
/// They are joined where the big table's rows already are, as in a broadcast join, so only the
/// small table's rows travel.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Partitioning {
    /// Drawn for each job, so that nobody can prepare keys that collide.
    pub seed: u64,
    pub partitions: u32,
    /// If all partitions are local hot partitions, every key counts as popular.
    pub local_hot_partitions: u32,
    pub popular: Arc<[Fingerprint]>,
    #[serde(default)]
    pub spread: Option<SpreadKeys>,
}

/// The hot keys of a query whose steps group by more than the key. It has no local hot partitions.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SpreadKeys {
    /// Its rows of a key are divided by their groups. The other side ships its own to every part.
    pub side: Side,
    /// Each key, and the number of partitions that it is divided among.
    pub ways: Arc<[(Fingerprint, u32)]>,
}

/// Part of a key's hash. A key that collides with a popular key is treated as popular too, which
/// costs a little traffic and is still correct.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint(pub [u8; 4]);

/// The key frequencies in a sample of the big table's rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySample {
    pub rows: u64,
    pub null_rows: u64,
    /// The keys that came more than once, and how often.
    pub repeated: Vec<(Fingerprint, u32)>,
    /// If a narrow range of the hash was asked for, the hash of each key in it.
    pub narrow: Vec<u32>,
}

impl Partitioning {
    /// With no local hot partitions.
    pub fn plain(seed: u64, partitions: u32) -> Partitioning {
        Partitioning {
            seed,
            partitions,
            local_hot_partitions: 0,
            popular: Arc::default(),
            spread: None,
        }
    }

    pub fn shuffled(&self) -> Span {
        Span::new(0, self.partitions - self.local_hot_partitions)
    }

    pub fn local_hot(&self) -> Span {
        Span::new(self.shuffled().end, self.partitions)
    }
}

impl Fingerprint {
    /// The low bits, since the high ones choose the partition.
    pub fn of(key_hash: u64) -> Fingerprint {
        Fingerprint((key_hash as u32).to_le_bytes())
    }
}
