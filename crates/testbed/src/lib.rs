//! The world that lazyjoin is tested in: generated data, shaped links and real processes.
//!
//! This crate knows nothing of the engine's internals. It runs the `lazyjoin` binary as an operator would.

pub mod data;
mod error;

pub use error::{Error, Result};
