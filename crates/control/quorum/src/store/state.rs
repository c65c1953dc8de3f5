//! The caller's state machine, how far the log has been applied to it, and its snapshots.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use lazyjoin_model::Membership;
use openraft::storage::{EntryResponder, IOFlushed, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use parking_lot::{Mutex, RwLock};

use super::disk::Change;
use super::{Stored, Writer, encode, off_runtime, weight_bytes};
use crate::StateMachine;
use crate::raft::{Entry, LogId, RaftMembership, Snapshot, SnapshotMeta, Types};

/// Log entries are synced in between, so a large snapshot does not hold up commits.
const CHUNKS_PER_SYNC: usize = 8;
/// The log may grow to this, or to the size of the snapshot if that is more, so that snapshots at
/// most double what is written.
const LOG_BYTES_MIN: usize = 8 << 20;

#[derive(Clone)]
pub(crate) struct AppliedState<M>(Arc<Shared<M>>);

struct Shared<M> {
    /// Whoever changes `applied` holds this for writing.
    machine: RwLock<M>,
    applied: Mutex<Applied>,
    snapshot: Mutex<Option<Snapshot>>,
    /// Held while a snapshot is saved, because the disk has only one spare slot.
    saving: tokio::sync::Mutex<Writer>,
}

#[derive(Default)]
struct Applied {
    meta: SnapshotMeta,
    bytes_since_snapshot: usize,
    membership: Option<Membership>,
}

impl<M: StateMachine> AppliedState<M> {
    pub async fn new(writer: Writer, snapshot: Option<Snapshot>) -> io::Result<Self> {
        let state = Self(Arc::new(Shared {
            machine: RwLock::default(),
            applied: Mutex::default(),
            snapshot: Mutex::new(snapshot.clone()),
            saving: writer.into(),
        }));
        if let Some(snapshot) = snapshot {
            state.restore(snapshot).await?;
        }
        Ok(state)
    }

    pub fn read<R>(&self, look: impl FnOnce(&M) -> R) -> R {
        look(&self.0.machine.read_recursive())
    }

    pub fn applied(&self) -> SnapshotMeta {
        self.0.applied.lock().meta.clone()
    }

    /// Unlike [`AppliedState::read`], this never waits for a command to be applied.
    pub fn membership(&self) -> Option<Membership> {
        self.0.applied.lock().membership.clone()
    }

    pub fn wants_snapshot(&self) -> bool {
        let snapshot_bytes = self.0.snapshot.lock().as_ref().map_or(0, |last| last.snapshot.len());
        self.0.applied.lock().bytes_since_snapshot > snapshot_bytes.max(LOG_BYTES_MIN)
    }

    async fn restore(&self, Snapshot { meta, snapshot }: Snapshot) -> io::Result<()> {
        let shared = self.0.clone();
        off_runtime(move || {
            let restored = lazyjoin_stored::decode(&snapshot)?;
            let mut machine = shared.machine.write();
            *machine = restored;
            *shared.applied.lock() =
                Applied { meta, bytes_since_snapshot: 0, membership: machine.membership() };
            Ok(())
        })
        .await
    }

    async fn save(&self, snapshot: &Snapshot) -> io::Result<()> {
        let writer = self.0.saving.lock().await;
        let is_newer = |saved: &Snapshot| saved.meta.last_log_id > snapshot.meta.last_log_id;
        if self.0.snapshot.lock().as_ref().is_some_and(is_newer) {
            return Ok(());
        }
        let changes = Change::to_store(snapshot);
        for (still_to_come, change) in (0..changes.len()).rev().zip(changes) {
            if still_to_come.is_multiple_of(CHUNKS_PER_SYNC) {
                writer.sync(change).await?;
            } else {
                writer.queue(change, IOFlushed::noop())?;
            }
        }
        *self.0.snapshot.lock() = Some(snapshot.clone());
        Ok(())
    }
}

impl<M: StateMachine> Shared<M> {
    fn apply(&self, entry: Entry) -> io::Result<Option<Bytes>> {
        let command = command_in::<M>(&entry)?;
        let mut machine = self.machine.write();
        let outcome = command.map(|command| encode(&machine.apply(command)).into());
        let mut applied = self.applied.lock();
        applied.bytes_since_snapshot += weight_bytes(&entry);
        applied.membership = machine.membership();
        applied.meta.last_log_id = Some(entry.log_id);
        if let EntryPayload::Membership(membership) = entry.payload {
            applied.meta.last_membership = RaftMembership::new(Some(entry.log_id), membership);
        }
        Ok(outcome)
    }
}

/// The machine as it would be if all of the stored log were committed.
pub(crate) fn replay<M: StateMachine>(stored: &Stored) -> io::Result<M> {
    let mut machine: M = lazyjoin_stored::decode(&stored.snapshot.snapshot)?;
    for entry in &stored.entries {
        if let Some(command) = command_in::<M>(entry)? {
            machine.apply(command);
        }
    }
    Ok(machine)
}

fn command_in<M: StateMachine>(entry: &Entry) -> io::Result<Option<M::Command>> {
    Ok(proposed_in(entry).map(lazyjoin_stored::decode).transpose()?)
}

/// A proposal that was logged in another term than it was made for is skipped, on every replica.
pub(super) fn proposed_in(entry: &Entry) -> Option<&[u8]> {
    match &entry.payload {
        EntryPayload::Normal(proposal) if proposal.term == entry.log_id.leader_id.term => {
            Some(&proposal.command)
        }
        _ => None,
    }
}

impl<M: StateMachine> RaftStateMachine<Types> for AppliedState<M> {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, RaftMembership)> {
        let meta = self.applied();
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let shared = self.0.clone();
            let outcome = off_runtime(move || shared.apply(entry)).await?;
            if let Some(responder) = responder {
                responder.send(outcome);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: Bytes) -> io::Result<()> {
        let snapshot = Snapshot { meta: meta.clone(), snapshot };
        self.save(&snapshot).await?;
        self.restore(snapshot).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.0.snapshot.lock().clone())
    }
}

impl<M: StateMachine> RaftSnapshotBuilder<Types> for AppliedState<M> {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let shared = self.0.clone();
        let snapshot = off_runtime(move || {
            let (copy, meta) = {
                let machine = shared.machine.read();
                let copy = machine.clone();
                let mut applied = shared.applied.lock();
                applied.bytes_since_snapshot = 0;
                (copy, applied.meta.clone())
            };
            Ok(Snapshot { meta, snapshot: lazyjoin_stored::encode(&copy).into() })
        })
        .await?;
        self.save(&snapshot).await?;
        Ok(snapshot)
    }
}
