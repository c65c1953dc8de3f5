//! Serves the requests of clients that start no job, and checks the size of every request.

pub mod dropping;
pub mod keys;
pub mod limits;
pub mod overview;
pub mod polls;
pub mod status;
mod times;
