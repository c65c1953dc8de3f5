//! The list of coordinators, and how one of them is replaced by a coordinator at another address.
//!
//! This list is separate from Raft's own configuration, which names [node
//! ids](crate::members::NodeId) and changes at every restart. A replacement takes two log entries:
//! the first vacates the old coordinator's index, and the second gives that index to the new
//! address.
//!
//! A coordinator adopts a membership once it has applied the entry or heard of it from a peer. It
//! syncs the membership to disk first, and from then on answers nobody who has an older one. The
//! vacancy is filled only after a majority has answered under the membership that has the vacancy,
//! so the old coordinator can never again be part of a majority, however late it wakes.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use lazyjoin_model::{Address, ClusterId, Membership};
use lazyjoin_wire::Security;
use serde::de::DeserializeOwned;
use tokio::sync::{Mutex, watch};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::ReplaceError;
use crate::members::PeerSet;
use crate::message::{Reply, Request};
use crate::peer::{CallError, Peer};
use crate::rules::majority;
use crate::store::{decode, encode, off_runtime};

const FILE_NAME: &str = "membership";
const DRAFT_NAME: &str = "membership.draft";
const WRITE_RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The newest membership that this coordinator has adopted, with its connections to the others.
pub(crate) struct LocalMembership {
    address: Address,
    security: Security,
    folder: PathBuf,
    current: watch::Sender<Arc<PeerSet>>,
    /// Held while a membership is synced, so that an older one never overwrites a newer one.
    adopting: Arc<Mutex<()>>,
    /// The one with which this process started.
    pub given: Membership,
}

impl LocalMembership {
    pub fn new(first: Membership, address: Address, security: Security, folder: PathBuf) -> Self {
        let current = watch::Sender::new(PeerSet::new(first.clone(), &address, &security).into());
        Self { address, security, folder, current, adopting: Arc::default(), given: first }
    }

    pub fn address(&self) -> &Address {
        &self.address
    }

    pub fn current(&self) -> Arc<PeerSet> {
        self.current.borrow().clone()
    }

    /// A way to call a coordinator that has no seat.
    pub fn stranger(&self, address: &Address) -> Peer {
        Peer::new(address.clone(), self.security.clone())
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<PeerSet>> {
        self.current.subscribe()
    }

    /// Runs `work` until it completes under one membership, restarting it at every change.
    pub async fn restart_on_change<F: Future>(&self, work: impl Fn(Arc<PeerSet>) -> F) {
        let mut changes = self.subscribe();
        loop {
            let members = changes.borrow_and_update().clone();
            tokio::select! {
                biased;
                _ = changes.changed() => {}
                _ = work(members) => return,
            }
        }
    }

    /// Switches to a committed membership, unless it is no newer than the current one.
    pub async fn adopt(&self, membership: Membership) {
        let lock = Arc::new(self.adopting.clone().lock_owned().await);
        let present = self.current();
        if membership.version <= present.membership.version
            || membership.members.len() != present.count()
        {
            return;
        }
        let members = self.peers_in(membership.clone());
        if members.own.is_some() {
            // The write continues even if this future is dropped, so it holds the lock too.
            let (folder, lock) = (self.folder.clone(), lock.clone());
            let writing = off_runtime(move || write(&folder, &membership).map(|()| drop(lock)));
            if let Err(error) = writing.await {
                tracing::error!(%error, "cannot keep the new list of coordinators");
                return sleep(WRITE_RETRY_PAUSE).await;
            }
        } else if present.own.is_some() {
            tracing::warn!(
                "this coordinator is not a member of the quorum: it has been replaced and can be \
                 switched off, or it awaits `lazyjoin replace-coordinator`"
            );
        }
        let Membership { version, members: holders, .. } = &members.membership;
        let addresses = holders.iter().map(|it| it.as_ref().map_or("empty", |it| it.0.as_str()));
        let addresses = Vec::from_iter(addresses).join(",");
        tracing::info!(version, addresses, "the coordinators have changed");
        self.current.send_replace(Arc::new(members));
    }

    /// Switches to another list of version 0, unless a logged one has been adopted. It is not stored.
    pub async fn assume(&self, membership: Membership) {
        let _adopting = self.adopting.lock().await;
        let present = self.current();
        if present.membership.version == 0 && present.membership != membership {
            if membership != self.given {
                tracing::warn!(
                    "the workers know of a replacement, so their list overrides --peers"
                );
            }
            self.current.send_replace(Arc::new(self.peers_in(membership)));
        }
    }

    pub fn peers_in(&self, membership: Membership) -> PeerSet {
        PeerSet::new(membership, &self.address, &self.security)
    }

    /// The membership to log after `membership`, or `None` once `new` votes in place of `old`.
    pub async fn next(
        &self,
        cluster: ClusterId,
        membership: &Membership,
        voters: &[Address],
        old: &Address,
        new: &Address,
    ) -> Result<Option<Membership>, ReplaceError> {
        let size = membership.members.len();
        match (membership.index_of(old), membership.index_of(new), membership.vacancy()) {
            _ if size == 1 => Err(ReplaceError::Alone),
            (None, Some(_), _) if voters.contains(new) => Ok(None),
            (None, Some(_), _) => Err(ReplaceError::NotVoting(new.clone())),
            (None, None, None) => Err(ReplaceError::NotInMembership(old.clone())),
            (Some(_), Some(_), _) => Err(ReplaceError::InMembership(new.clone())),
            (Some(_), None, Some(_)) => Err(ReplaceError::Unfinished),
            (None, None, Some(vacancy)) => {
                self.check_newcomer(new, cluster, membership).await?;
                Ok(Some(membership.with(cluster, vacancy, Some(new.clone()))))
            }
            (Some(index), None, None) => {
                self.check_newcomer(new, cluster, membership).await?;
                if voters.iter().filter(|&voter| voter != old).count() < majority(size) {
                    return Err(ReplaceError::TooFewOthers);
                }
                Ok(Some(membership.with(cluster, index, None)))
            }
        }
    }

    /// Checks that a coordinator answers at `new`, goes by that address, belongs to no other cluster,
    /// and was started for a quorum of this size.
    async fn check_newcomer(
        &self,
        new: &Address,
        cluster: ClusterId,
        ours: &Membership,
    ) -> Result<(), ReplaceError> {
        let is_compatible = |theirs: &Membership| {
            theirs.members.len() == ours.members.len()
                && (theirs.version > 0 || theirs.index_of(new).is_some())
        };
        let peer = self.stranger(new);
        let answer = match peer.call(&Request::Identity, &[]).await {
            Ok(Reply::Identity(_, Some(theirs))) if theirs != cluster => {
                let reason = format!(
                    "it belongs to another cluster, {theirs}; check the address, or start it with \
                     an empty --data"
                );
                return Err(ReplaceError::Misconfigured { new: new.clone(), reason });
            }
            Ok(Reply::Identity(theirs, _)) if theirs != *new => {
                Err(CallError::OtherAddress(theirs))
            }
            Ok(_) => peer.ask_status(ours).await,
            Err(error) => Err(error.into()),
        };
        match answer {
            Ok(_) | Err(CallError::Absent) => Ok(()),
            Err(CallError::OtherMembership(theirs)) if is_compatible(&theirs) => Ok(()),
            Err(error) if error.is_misconfiguration() => {
                Err(ReplaceError::Misconfigured { new: new.clone(), reason: error.to_string() })
            }
            Err(_) => Err(ReplaceError::Down(new.clone())),
        }
    }
}

/// A damaged file counts as none, just as a wiped one does. One that cannot be read is an error,
/// because the membership on the command line may name coordinators that have been replaced.
pub(crate) fn read(folder: &Path) -> io::Result<Option<Membership>> {
    read_file(&folder.join(FILE_NAME))
}

pub(crate) fn read_file<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let Some((checksum, bytes)) = bytes.split_first_chunk() else { return Ok(None) };
    Ok(decode(bytes).ok().filter(|_| *checksum == xxh3_64(bytes).to_le_bytes()))
}

pub(crate) fn write(folder: &Path, membership: &Membership) -> io::Result<()> {
    let (bytes, draft) = (encode(membership), folder.join(DRAFT_NAME));
    let mut file = File::create(&draft)?;
    file.write_all(&[&xxh3_64(&bytes).to_le_bytes(), &bytes[..]].concat())?;
    file.sync_all()?;
    fs::rename(draft, folder.join(FILE_NAME))?;
    File::open(folder)?.sync_all()
}
