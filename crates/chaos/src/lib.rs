//! The chaos run: concurrent clients and seeded faults on real clusters, and a checker of what the clients saw.
//!
//! [`run`] only acts and writes a [`history`]. [`check`] only reads one. Both know the engine by its documents and
//! its binary alone. `docs/audit.md` numbers the promises. [`delta`] is a series of its own, for results in S3.

pub mod check;
pub mod delta;
pub mod history;
mod rig;
pub mod run;
