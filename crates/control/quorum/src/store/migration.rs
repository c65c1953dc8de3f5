//! Rewrites a store of an earlier format, before any node is started on it.
//!
//! The log keeps its last position, and is written in one transaction. Coordinators need not migrate
//! alike: an epoch ends with the processes that ran it, and the next begins from the state of one of them.

use std::io;
use std::path::{Path, PathBuf};

use lazyjoin_model::Address;
use lazyjoin_stored::migration;
use openraft::EntryPayload;

use super::disk::Change;
use super::{Disk, Stored, format_3, replay};
use crate::members::first_membership;
use crate::{StateMachine, membership};

/// A store that has been read and translated, and is locked until it is written.
pub struct Migration {
    disk: Disk,
    folder: PathBuf,
    format: u8,
    /// `None` if the store is empty, or has been migrated before.
    translated: Option<Stored>,
}

impl Migration {
    /// Fails unless `M` can replay all that the store holds. The release that wrote the store can
    /// still open it afterwards. `address` and `peers` are those of the [`Config`](crate::Config).
    pub fn prepare<M: StateMachine>(
        folder: &Path,
        format: u8,
        address: &Address,
        peers: &[Address],
    ) -> io::Result<Migration> {
        let (disk, stored) = match format {
            format_3::FORMAT => {
                let first = first_membership(address, peers.into()).map_err(io::Error::other)?;
                format_3::open(folder, first)?
            }
            _ => Disk::open(folder)?,
        };
        let mut translated = stored.filter(|it| migration::is_needed(&it.snapshot.snapshot));
        if let Some(stored) = &mut translated {
            match format {
                format_3::FORMAT => format_3::fold(stored)?,
                _ => translate(stored, format)?,
            }
            replay::<M>(stored)?;
        }
        Ok(Migration { disk, folder: folder.into(), format, translated })
    }

    /// Syncs all of the store or nothing.
    pub fn write(mut self) -> io::Result<()> {
        let is_from_3 = self.format == format_3::FORMAT;
        if let Some(stored) = self.translated {
            if is_from_3 && stored.epoch_info.membership.version > 0 {
                membership::write(&self.folder, &stored.epoch_info.membership)?;
            }
            let mut changes = Change::to_store(&stored.snapshot);
            changes.extend([Change::TruncateAfter(stored.last()), Change::Append(stored.entries)]);
            self.disk.write(&stored.epoch_info, &changes)?;
        }
        if is_from_3 {
            format_3::remove_membership(&self.folder);
        }
        Ok(())
    }
}

/// The snapshot and every entry keep their places, and only their bytes change.
fn translate(stored: &mut Stored, format: u8) -> io::Result<()> {
    stored.snapshot.snapshot = migration::snapshot(format, &stored.snapshot.snapshot)?.into();
    for entry in &mut stored.entries {
        if let EntryPayload::Normal(proposal) = &mut entry.payload {
            proposal.command = migration::batch(format, &proposal.command)?.into();
        }
    }
    Ok(())
}
