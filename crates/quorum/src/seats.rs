//! The fixed places in a quorum, and the passing identities that fill them.

use std::fmt;

use lazyjoin_model::Address;
use serde::{Deserialize, Serialize};

use crate::StartError;

/// An index into the coordinators' addresses, sorted.
pub type Seat = usize;

pub(crate) struct Seats {
    pub addresses: Vec<Address>,
    pub own: Seat,
}

impl Seats {
    pub fn new(address: &Address, mut addresses: Vec<Address>) -> Result<Self, StartError> {
        addresses.push(address.clone());
        addresses.sort();
        addresses.dedup();
        if ![1, 3, 5].contains(&addresses.len()) {
            return Err(StartError::Size { seats: addresses });
        }
        Ok(Self { own: addresses.partition_point(|other| other < address), addresses })
    }

    pub fn count(&self) -> usize {
        self.addresses.len()
    }

    pub fn others(&self) -> impl Iterator<Item = Seat> {
        (0..self.count()).filter(|&seat| seat != self.own)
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
