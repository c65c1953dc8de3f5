//! Reads a store of coordinator format 3, which release 0.1 wrote.
//!
//! Its log is folded into its snapshot, as if every entry were committed. That changes nothing: no node
//! of this release can enter the log's epoch, and a new epoch begins from all entries of one log.

use std::path::Path;
use std::{fs, io};

use lazyjoin_model::Membership;
use lazyjoin_stored::migration;
use openraft::EntryPayload;
use serde::Deserialize;

use super::disk::Head;
use super::state::proposed_in;
use super::{Disk, Stored, decode};
use crate::members::NodeId;
use crate::membership;
use crate::raft::{EpochInfo, RaftMembership, Snapshot, SnapshotMeta};
use crate::rules::{Epoch, LogHistory};

pub const FORMAT: u8 = 3;
/// It exists once a coordinator has been replaced.
const MEMBERSHIP_FILE: &str = "seating";

#[derive(Deserialize)]
struct OldHead {
    epoch: Epoch,
    bootstrapper: NodeId,
    base: LogHistory,
    meta: SnapshotMeta,
    slot: bool,
    chunks: u64,
}

/// 0.1 did not record the `first` coordinators, so they come from the command line.
pub fn open(folder: &Path, first: Membership) -> io::Result<(Disk, Option<Stored>)> {
    let later = membership::read_file(&folder.join(MEMBERSHIP_FILE))?;
    let membership =
        later.map_or(first, |(version, members)| Membership { version, cluster: None, members });
    Disk::open_with(folder, |bytes| head(bytes, &membership))
}

/// Nothing reads the file after the migration, so it does no harm if it stays.
pub fn remove_membership(folder: &Path) {
    fs::remove_file(folder.join(MEMBERSHIP_FILE)).ok();
}

/// It also reads the head that an interrupted migration has written. Where the old head has its
/// snapshot's log id, that one has `is_unverified`, whose `false` reads as no id at all.
fn head(bytes: &[u8], membership: &Membership) -> io::Result<Head> {
    match postcard::take_from_bytes(bytes) {
        Ok((OldHead { epoch, bootstrapper, base, meta, slot, chunks }, []))
            if meta.last_log_id.is_some() =>
        {
            let cluster = (membership.version > 0).then_some(base.cluster);
            let membership = Membership { cluster, ..membership.clone() };
            let epoch_info =
                EpochInfo { epoch, bootstrapper, base, is_unverified: false, membership };
            Ok(Head { epoch_info, meta, slot, chunks })
        }
        _ => decode(bytes),
    }
}

pub fn fold(stored: &mut Stored) -> io::Result<()> {
    // The migration would record wrong `--peers` for good, and one node could then take over alone.
    let (given, voters) = (stored.epoch_info.membership.members.len(), stored.voters());
    if let Some(size) = voters.map(|it| it.len()).filter(|&size| size != given) {
        return Err(io::Error::other(format!(
            "it belongs to a quorum of {size} coordinators, and --peers names {given}"
        )));
    }
    let (batches, cluster) =
        (stored.entries.iter().filter_map(proposed_in), stored.epoch_info.base.cluster);
    let state = migration::log_of_format_3(&stored.snapshot.snapshot, batches, cluster.0)?;
    let mut meta = SnapshotMeta { last_log_id: stored.last(), ..stored.snapshot.meta.clone() };
    for entry in stored.entries.drain(..) {
        if let EntryPayload::Membership(voters) = entry.payload {
            meta.last_membership = RaftMembership::new(Some(entry.log_id), voters);
        }
    }
    stored.snapshot = Snapshot { meta, snapshot: state.into() };
    Ok(())
}
