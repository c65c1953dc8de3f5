//! A long list of popular keys, which would take too long to send from the leader to every worker.
//!
//! The leader gives each part to one worker, and the others fetch it from there. They ask the leader
//! for any part that does not come.

use bytes::Bytes;
use lazyjoin_model::{Fingerprint, Span, WorkerId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The leader sends the whole list to every worker if all that takes no more than this.
const DIRECT_BYTES_MAX: usize = 1 << 20;
const PARTS_MAX: usize = 128;
const PART_KEYS_MIN: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PopularPart {
    /// Positions in the plan's list.
    pub keys: Span,
    pub digest: u64,
    pub holder: WorkerId,
}

impl PopularPart {
    /// Returns none if the leader should send the list itself. The cuts depend only on the list, so a new
    /// leader names the parts that workers have already.
    pub fn cut(list: &[Fingerprint], workers: &[WorkerId]) -> Vec<PopularPart> {
        if size_of_val(list) * workers.len() <= DIRECT_BYTES_MAX {
            return Vec::new();
        }
        let count = (list.len() / PART_KEYS_MIN).clamp(1, PARTS_MAX);
        let part = |at: usize| {
            let [start, end] = [at, at + 1].map(|it| it * list.len() / count);
            PopularPart {
                keys: Span::new(start as u32, end as u32),
                digest: PopularPart::digest_of(&pack(&list[start..end])),
                holder: workers[at * workers.len() / count],
            }
        };
        (0..count).map(part).collect()
    }

    pub fn digest_of(bytes: &[u8]) -> u64 {
        xxh3_64(bytes)
    }

    /// Whether these are its keys.
    pub fn is(&self, bytes: &[u8]) -> bool {
        PopularPart::digest_of(bytes) == self.digest
    }

    /// Its keys as they travel, unless it is of another list.
    pub fn bytes(&self, list: &[Fingerprint]) -> Option<Bytes> {
        let keys = list.get(self.keys.start as usize..self.keys.end as usize)?;
        Some(pack(keys)).filter(|bytes| self.is(bytes))
    }

    pub fn unpack(bytes: &[u8]) -> impl Iterator<Item = Fingerprint> {
        bytes.as_chunks().0.iter().copied().map(Fingerprint)
    }
}

fn pack(keys: &[Fingerprint]) -> Bytes {
    Vec::from_iter(keys.iter().flat_map(|key| key.0)).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_make_up_the_list_whatever_the_workers() {
        let list = Vec::from_iter((0..300_001).map(Fingerprint::of));
        let cut = |keys, workers| {
            PopularPart::cut(&list[..keys], &Vec::from_iter((0..workers).map(WorkerId)))
        };
        assert_eq!((cut(13_000, 20).len(), cut(700, 400).len()), (0, 1));
        let (few, many) = (cut(list.len(), 3), cut(list.len(), 2000));
        assert!(few.iter().map(|it| it.digest).eq(many.iter().map(|it| it.digest)));
        assert!(many.windows(2).all(|pair| pair[0].holder < pair[1].holder));
        let bytes = Vec::from_iter(many.iter().flat_map(|part| part.bytes(&list).unwrap()));
        assert!(PopularPart::unpack(&bytes).eq(list.iter().copied()));
        assert_eq!((many[0].bytes(&list[1..]), many[127].bytes(&list[1..])), (None, None));
    }
}
