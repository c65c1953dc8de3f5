//! Serves the requests of clients that start no job.

pub mod dropping;
pub mod keys;
pub mod overview;
pub mod polls;
pub mod status;
mod times;
