//! Asks a lazyjoin cluster for joins, and moves tables in and out of it.
//!
//! A [`Client`] finds the leader by itself and rides out a change of leader. No call waits for
//! ever, and an [`Error`] says whether the request can still take effect. Every future may be
//! dropped: a job carries on without its client, and an export leaves nothing behind.

mod catalog;
mod error;
mod export;
mod jobs;
mod leader;
mod load;
mod membership;
mod objects;
mod read;
mod scatter;
mod staging;
mod transfer;
mod upload;

pub use error::Error;
pub use export::Exported;
pub use leader::Client;
pub use load::Files;
pub use read::{Excerpt, TableReader};
pub use staging::Staging;
