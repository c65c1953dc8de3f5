//! Replacing a coordinator by one at another address.
//!
//! A seat is emptied by one entry of the log, and filled by another. A coordinator adopts a seating
//! once it has applied it or heard of it, syncs it first, and from then on answers nobody who has
//! an older one. The seat is filled only after a majority has answered under the seating in which
//! it is empty. So the old coordinator, whenever it wakes, is in no majority.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use lazyjoin_model::{Address, Seating};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::member::Member;
use crate::node::{Node, TICK};
use crate::peer::{CallError, Peer};
use crate::rules::majority;
use crate::seats::Seats;
use crate::store::{decode, encode, off_runtime};
use crate::{Machine, ReplaceError};

const FILE_NAME: &str = "seating";
const DRAFT_NAME: &str = "seating.draft";
const WRITE_RETRY_PAUSE: Duration = Duration::from_secs(1);

impl<M: Machine> Node<M> {
    /// Does nothing unless the seating is newer. It must have been committed.
    pub(crate) async fn adopt(&self, seating: Seating) {
        let alone = Arc::new(self.adopting.clone().lock_owned().await);
        let present = self.seats();
        if seating.version <= present.seating.version || seating.seats.len() != present.count() {
            return;
        }
        let seats = Seats::new(seating.clone(), &self.address, &self.security);
        if seats.own.is_some() {
            // The write runs on if this future is dropped, so it holds the lock too.
            let (folder, alone) = (self.folder.clone(), alone.clone());
            let writing = off_runtime(move || write(&folder, &seating).map(|()| drop(alone)));
            if let Err(error) = writing.await {
                tracing::error!(%error, "cannot keep the new list of coordinators");
                return sleep(WRITE_RETRY_PAUSE).await;
            }
        } else if present.own.is_some() {
            tracing::warn!(
                "this coordinator has no seat: it has been replaced and can be switched off, or it \
                 awaits `lazyjoin replace-coordinator`"
            );
        }
        let Seating { version, seats: holders } = &seats.seating;
        let addresses = holders.iter().map(|it| it.as_ref().map_or("empty", |it| it.0.as_str()));
        let addresses = Vec::from_iter(addresses).join(",");
        tracing::info!(version, addresses, "the coordinators have changed");
        self.seats.send_replace(Arc::new(seats));
    }

    /// The seating to log after `seating`, or nothing once `new` votes in place of `old`.
    pub(crate) async fn next_seating(
        &self,
        seating: &Seating,
        old: &Address,
        new: &Address,
    ) -> Result<Option<Seating>, ReplaceError> {
        let voters = self.voters();
        match (seating.seat_of(old), seating.seat_of(new), seating.empty_seat()) {
            _ if seating.seats.len() == 1 => Err(ReplaceError::Alone),
            (None, Some(_), _) if voters.contains(new) => Ok(None),
            (None, Some(_), _) => Err(ReplaceError::NotVoting(new.clone())),
            (None, None, None) => Err(ReplaceError::NotSeated(old.clone())),
            (Some(_), Some(_), _) => Err(ReplaceError::Seated(new.clone())),
            (Some(_), None, Some(_)) => Err(ReplaceError::Unfinished),
            (None, None, Some(seat)) => {
                self.interview(new, seating).await?;
                Ok(Some(seating.with(seat, Some(new.clone()))))
            }
            (Some(seat), None, None) => {
                self.interview(new, seating).await?;
                if voters.iter().filter(|&voter| voter != old).count()
                    < majority(seating.seats.len())
                {
                    return Err(ReplaceError::TooFewOthers);
                }
                Ok(Some(seating.with(seat, None)))
            }
        }
    }

    async fn interview(&self, new: &Address, seating: &Seating) -> Result<(), ReplaceError> {
        let suits = |theirs: &Seating| {
            theirs.seats.len() == seating.seats.len()
                && (theirs.version > 0 || theirs.seat_of(new).is_some())
        };
        match Peer::new(new.clone(), self.security.clone()).ask_status(seating).await {
            Ok(_) | Err(CallError::Absent) => Ok(()),
            Err(CallError::OtherSeats(theirs)) if suits(&theirs) => Ok(()),
            Err(error) if error.is_misconfiguration() => {
                Err(ReplaceError::Unsuited { new: new.clone(), reason: error.to_string() })
            }
            Err(_) => Err(ReplaceError::Down(new.clone())),
        }
    }
}

impl<M: Machine> Member<M> {
    /// A founder's first state may hold entries that are never committed, until it has caught up.
    pub(crate) async fn follow_seating(&self, node: &Node<M>) -> Infallible {
        loop {
            if self.has_caught_up()
                && let Some(seating) = self.state.seating()
            {
                node.adopt(seating).await;
            }
            sleep(TICK).await;
        }
    }
}

/// A damaged file counts as none, just as a wiped one does.
pub(crate) fn read(folder: &Path) -> Option<Seating> {
    let bytes = fs::read(folder.join(FILE_NAME)).ok()?;
    let (checksum, bytes) = bytes.split_first_chunk()?;
    (*checksum == xxh3_64(bytes).to_le_bytes()).then(|| decode(bytes).ok())?
}

fn write(folder: &Path, seating: &Seating) -> io::Result<()> {
    let (bytes, draft) = (encode(seating), folder.join(DRAFT_NAME));
    let mut file = File::create(&draft)?;
    file.write_all(&[&xxh3_64(&bytes).to_le_bytes(), &bytes[..]].concat())?;
    file.sync_all()?;
    fs::rename(draft, folder.join(FILE_NAME))?;
    File::open(folder)?.sync_all()
}
