//! The types for rebuilding a catalog that the coordinators have lost.

use serde::{Deserialize, Serialize};

use crate::{JobId, KeyId, Role, Timestamp, WitnessedPosition};

/// What the workers that witness a decision keep a record of, so that no recovery undoes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Fact {
    /// This version was dropped or replaced.
    Dropped(JobId),
    /// The job of this name made such a version, so no manifest will tell that it has run.
    Spent(NameHash),
    Revoked {
        id: KeyId,
        role: Role,
        expires_at: Timestamp,
    },
    /// As [`Fact::Spent`], for a generated name. These are many, and must not push out the others.
    SpentGenerated(NameHash),
    /// As [`Fact::Dropped`], but an earlier release wrote the record, which it may have done for an entry
    /// that the log then lost. No leader sends this.
    MaybeDropped(JobId),
    /// This version has lost its name, and is kept under its [`fallback_name`]. A recovery has decided so, or files
    /// have left its table.
    Renamed(JobId),
    /// A recovery has kept this version in spite of a [`Fact::MaybeDropped`].
    Kept(JobId),
    /// The job of this name has failed, so the name must not run again. Any sign of its commit overrules this.
    Failed {
        name: NameHash,
        /// Generated names are many, and must not push out the others.
        is_generated: bool,
        /// A result in object storage can have a commit that no worker knows of.
        is_for_store: bool,
    },
    Ended(Ending),
    Gap(Gap),
    /// A worker has witnessed a position in the [`Gap`] before this epoch, so the catalog was a backup's.
    Disproved(u64),
    /// This version, which an earlier release has made, was still a table at the upgrade. So if it has been dropped,
    /// that has left an [`Ending`].
    Inherited(JobId),
}

/// An epoch of the quorum began from a log for which too few workers could vouch. All that its catalog has
/// shown since, even in later epochs, holds only as long as no worker has witnessed a position in between.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Gap {
    pub epoch: u64,
    /// The term and the index at which that log ended.
    pub after: (u64, u64),
}

impl Gap {
    pub fn spans(self, position: WitnessedPosition) -> bool {
        self.after < (position.term, position.index) && position.epoch() < self.epoch
    }

    /// Those among the facts that none of them has disproved.
    pub fn open_among(facts: impl Iterator<Item = Fact> + Clone) -> impl Iterator<Item = Gap> {
        let gaps =
            facts.clone().filter_map(|it| if let Fact::Gap(it) = it { Some(it) } else { None });
        gaps.filter(move |gap| facts.clone().all(|it| it != Fact::Disproved(gap.epoch)))
    }
}

/// A table was dropped, and with it every earlier version of its name. Each replacement uses up a
/// [`Fact::Dropped`], so those are soon forgotten, but there is only one of these for a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ending {
    /// The [hash](Ending::hash_of) of the name.
    pub table: [u8; 16],
    /// The [`CommitOrder::epoch`] of the version that was dropped. One of an earlier epoch may be a table
    /// that a recovery had missed, and that the user has never meant to drop.
    pub since_epoch: u64,
    /// The quorum's epoch and the catalog's sequence at the drop.
    pub at: (u64, u64),
}

impl Ending {
    pub fn hash_of(table: &str) -> [u8; 16] {
        xxhash_rust::xxh3::xxh3_128(table.as_bytes()).to_le_bytes()
    }

    /// Of the endings that agree in this, the latest says all that the others do.
    pub fn subject(&self) -> ([u8; 16], u64) {
        (self.table, self.since_epoch)
    }
}

/// The hash of a task's name, and the number of the try. That is 0 if the job's name has none.
pub type NameHash = ([u8; 16], u32);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecoveryState {
    #[default]
    NotNeeded,
    /// The catalog lacks something that was confirmed. The cluster serves and deletes nothing until
    /// `lazyjoin recover` has run to its end.
    Required,
    /// The cluster works, but the last recovery could not look at every worker.
    Partial,
}

/// Orders the commits of a cluster, even across recoveries.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct CommitOrder {
    /// The quorum's epoch at the last recovery before the commit, or 0 if there was none.
    pub epoch: u64,
    /// The catalog's sequence number, which may be lower again after a recovery.
    pub sequence: u64,
}

/// The name under which a version is recovered if it does not get its own.
pub fn fallback_name(name: &str, version: JobId) -> String {
    format!("{name}.{version}")
}

pub fn is_fallback_name(name: &str, version: JobId) -> bool {
    name.ends_with(&fallback_name("", version))
}
