//! The places in a quorum, and the passing identities that fill them.

use std::fmt;

use lazyjoin_model::{Address, Seating};
use lazyjoin_wire::Security;
use serde::{Deserialize, Serialize};

use crate::StartError;
use crate::message::Status;
use crate::peer::{CallError, Peer};

/// An index into a [`Seating`].
pub type Seat = usize;

/// The quorum under one seating. Coordinators answer only those who have the same one, so whatever
/// is counted through one `Seats` was said under that seating.
pub(crate) struct Seats {
    pub seating: Seating,
    /// Absent if this coordinator has been replaced, or has yet to replace another.
    pub own: Option<Seat>,
    peers: Vec<Option<Peer>>,
}

/// The seating that every coordinator derives from the same `--peers`.
pub(crate) fn first_seating(own: &Address, mut seats: Vec<Address>) -> Result<Seating, StartError> {
    seats.push(own.clone());
    seats.sort();
    seats.dedup();
    if ![1, 3, 5].contains(&seats.len()) {
        return Err(StartError::Size { seats });
    }
    Ok(Seating { version: 0, seats: seats.into_iter().map(Some).collect() })
}

impl Seats {
    pub fn new(seating: Seating, own: &Address, security: &Security) -> Self {
        let others = seating.seats.iter().map(|seat| seat.clone().filter(|address| address != own));
        let peers = others.map(|address| Some(Peer::new(address?, security.clone()))).collect();
        Self { own: seating.seat_of(own), seating, peers }
    }

    pub fn count(&self) -> usize {
        self.peers.len()
    }

    /// Nobody, for this coordinator's own seat and for an empty one.
    pub fn peer(&self, seat: Seat) -> Option<&Peer> {
        self.peers.get(seat)?.as_ref()
    }

    pub fn peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().flatten()
    }

    pub async fn ask_status(&self, seat: Seat) -> Result<Status, CallError> {
        self.peer(seat).ok_or(CallError::Absent)?.ask_status(&self.seating).await
    }
}

/// A Raft node. It lives in one process's memory and enters at most one era, so it cannot forget.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Identity(u64);

impl Identity {
    const SEAT_BITS: u32 = 3;

    pub fn draw(seat: Seat) -> Self {
        Self(rand::random_range(1..u64::MAX >> Self::SEAT_BITS) << Self::SEAT_BITS | seat as u64)
    }

    /// Nobody: it keeps an absent coordinator's seat, so that a majority stays a majority of all.
    pub fn vacant(seat: Seat) -> Self {
        Self(seat as u64)
    }

    pub fn seat(self) -> Seat {
        (self.0 % (1 << Self::SEAT_BITS)) as Seat
    }
}

#[cfg(test)]
impl From<u64> for Identity {
    fn from(number: u64) -> Self {
        Self(number)
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{:x}", self.seat(), self.0 >> Self::SEAT_BITS)
    }
}
