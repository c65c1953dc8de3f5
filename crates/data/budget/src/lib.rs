//! How a worker spends its memory, its scratch and its link. Nothing here does I/O, so the simulator's
//! workers decide these things with the same code as real ones.

mod budget;
pub mod pulling;
pub mod turns;

pub use budget::{Budget, MEMORY_BYTES_MIN, Space};
