//! Says how far `--accept-deletions` reaches. It is the user's word about the disk that a named worker sees.
//!
//! | That word covers | If |
//! |---|---|
//! | an owner's loss of a file | the owner is named, or has shared a named worker's disk and still does |
//! | other bytes at a file's path | a named worker lists those bytes |
//! | the erasure of a file | it covers every owner, and the other bytes if there are any |

use std::collections::{BTreeMap, BTreeSet};

use lazyjoin_catalog::Replicas;
use lazyjoin_model::{TableFile, WorkerId};
use lazyjoin_protocol::session::Sighting;

pub(super) struct Acceptance<'a> {
    pub named: BTreeSet<WorkerId>,
    /// Of the workers that could look.
    pub sightings: &'a BTreeMap<WorkerId, Sighting>,
}

impl Acceptance<'_> {
    /// `file` and `replicas` are of the version that is being replaced.
    pub fn covers_owner(&self, owner: WorkerId, file: &TableFile, replicas: &Replicas) -> bool {
        let disk_now = |worker| {
            let (landmarks, path) =
                (&self.sightings.get(&worker)?.landmarks, file.location.to_string());
            let covering = landmarks.iter().filter(|it| it.covers(&path));
            Some(BTreeSet::from_iter(covering.map(|it| (&it.path, it.file))))
        };
        let shares_disk = |&named: &WorkerId| {
            replicas.saw_one_disk(file, [owner, named])
                && disk_now(owner).is_some_and(|own| Some(own) == disk_now(named))
        };
        self.named.contains(&owner) || self.named.iter().any(shares_disk)
    }

    /// The holders of `listed` are all the workers that have listed it.
    pub fn covers_bytes(&self, listed: &TableFile) -> bool {
        listed.holders.iter().any(|it| self.named.contains(it))
    }

    /// `now` is what the workers list at the path of `file`.
    pub fn erases(&self, file: &TableFile, replicas: &Replicas, now: Option<&TableFile>) -> bool {
        let owners = &replicas.of(file).owners;
        now.map_or(!owners.is_empty(), |it| self.covers_bytes(it))
            && owners.iter().all(|&it| self.covers_owner(it, file, replicas))
    }
}
