//! Follows each worker from its first hello to its retirement, whatever jobs are running.

mod addresses;
pub mod departures;
pub mod draining;
pub mod ephemeral;
pub mod heartbeats;
mod records;
mod remaining_copies;
pub mod sessions;
pub mod suspects;
