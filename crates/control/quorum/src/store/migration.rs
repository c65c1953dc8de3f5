//! Rewrites a store of an earlier format, before any node is started on it.
//!
//! The snapshot and every entry keep their places in the log, and only their bytes change, all in one
//! transaction. Coordinators need not migrate alike: an epoch ends with the processes that ran it, and
//! the next begins from the state of one of them.

use std::io;
use std::path::Path;

use lazyjoin_stored::migration;
use openraft::EntryPayload;

use super::disk::Change;
use super::{Disk, Stored, replay};
use crate::StateMachine;

/// A store that has been read and translated, and is locked until it is written.
pub struct Migration {
    disk: Disk,
    /// `None` if the store is empty, or has been migrated before.
    translated: Option<Stored>,
}

impl Migration {
    /// Fails unless `M` can replay all that the store holds. The release that wrote the store can
    /// still open it afterwards.
    pub fn prepare<M: StateMachine>(folder: &Path, format: u8) -> io::Result<Migration> {
        let (disk, stored) = Disk::open(folder)?;
        let mut translated = stored.filter(|it| migration::is_needed(&it.snapshot.snapshot));
        if let Some(stored) = &mut translated {
            stored.snapshot.snapshot =
                migration::snapshot(format, &stored.snapshot.snapshot)?.into();
            for entry in &mut stored.entries {
                if let EntryPayload::Normal(proposal) = &mut entry.payload {
                    proposal.command = migration::batch(format, &proposal.command)?.into();
                }
            }
            replay::<M>(stored)?;
        }
        Ok(Migration { disk, translated })
    }

    /// Syncs all of it or nothing.
    pub fn write(mut self) -> io::Result<()> {
        let Some(stored) = self.translated else { return Ok(()) };
        let mut changes = Change::to_store(&stored.snapshot);
        changes.extend([Change::TruncateAfter(stored.last()), Change::Append(stored.entries)]);
        self.disk.write(&stored.epoch_info, &changes)
    }
}
