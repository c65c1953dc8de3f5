//! What happened during a join, in bounded space, and when the join is expected to end.
//!
//! The leader's [`Chronicler`] takes a [`Look`] at the cluster now and then, and keeps a
//! [`Chronicle`]. The quorum keeps compact copies in its [`Annals`]. All of it is for people to
//! read: no decision rests on it. Nothing here reads a clock.

mod annals;
mod chronicle;
mod chronicler;
mod incident;
mod latch;
mod look;
mod pace;

pub use annals::Annals;
pub use chronicle::{Cell, Chronicle, Column, Condition, Link, Worker};
pub use chronicler::Chronicler;
pub use incident::{Incident, Incidents, Kind};
pub use look::{Gauge, Look, Sighting};
