//! What every part of the leader works on: the catalog, the workers' health, and the way to reach
//! them. A part changes the catalog through the `log`, and reaches workers through the `outbox`.

pub mod announcements;
pub mod arrivals;
mod early_drops;
mod first_manifests;
pub mod lingering;
pub mod log;
pub mod manifests;
pub mod outbox;
mod outcomes;
pub mod read_back;
mod round;
pub mod views;
mod witness_changes;
mod witnesses;
