//! The messages between clients, coordinators and workers. `lazyjoin-wire` carries them.
//!
//! Each conversation has a connection of its own, so control never queues behind data.

pub mod client;
pub mod data;
mod fault;
pub mod forecast;
pub mod objects;
pub mod overview;
pub mod session;
mod sources;

pub use fault::Fault;
