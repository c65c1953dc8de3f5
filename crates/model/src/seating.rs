//! Which coordinator has each of the quorum's seats.

use serde::{Deserialize, Serialize};

use crate::Address;

/// The first version is the coordinators' `--peers`. Each later one is logged, and either empties a
/// seat or fills the empty one, so any majorities of two successive versions share a coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seating {
    pub version: u64,
    pub seats: Vec<Option<Address>>,
}

impl Seating {
    pub fn seat_of(&self, address: &Address) -> Option<usize> {
        self.seats.iter().position(|seat| seat.as_ref() == Some(address))
    }

    pub fn empty_seat(&self) -> Option<usize> {
        self.seats.iter().position(Option::is_none)
    }

    pub fn addresses(&self) -> impl Iterator<Item = &Address> {
        self.seats.iter().flatten()
    }

    /// The next version.
    pub fn with(&self, seat: usize, address: Option<Address>) -> Seating {
        let mut seats = self.seats.clone();
        seats[seat] = address;
        Seating { version: self.version + 1, seats }
    }
}
