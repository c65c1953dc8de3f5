//! A cluster of real processes on one machine, with shaped links and generated tables. [`demo()`] runs its
//! joins on one, and the testbed is built on it.
//!
//! This crate knows nothing of the engine's internals. It runs the `lazyjoin` binary as an operator would.
//! It needs no root, and leaves no process, namespace or file behind, however its own process ends.

mod cluster;
pub mod data;
mod demo;
pub mod error;
mod naive;
pub mod network;
mod peak_memory;
pub mod process;
pub mod workdir;

pub use cluster::{Client, Cluster, ClusterSpec, Node, Outcome, Relay, ReplacedCoordinator};
pub use demo::demo;
pub use error::{Error, Result};
pub use naive::NaiveJoin;
pub use process::{Process, RoleUsage, Usage};
pub use workdir::Workdir;
