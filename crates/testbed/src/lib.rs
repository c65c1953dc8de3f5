//! The world that lazyjoin is tested in: generated data, shaped links, real processes and an independent checker.
//!
//! This crate knows nothing of the engine's internals. It runs the `lazyjoin` binary as an operator would.
//! It needs no root, and leaves no process, namespace or file behind, however its own process ends.

mod checker;
mod cluster;
pub mod data;
mod demo;
mod error;
mod naive;
pub mod network;
mod process;
mod python;
pub mod s3;
mod spark;
mod trials;
mod workdir;

pub use checker::{Checker, Expected, Query, Reference};
pub use cluster::{Client, Cluster, ClusterSpec, Node, Outcome, Predecessor, Relay};
pub use demo::demo;
pub use error::{Error, Result};
pub use naive::NaiveJoin;
pub use process::{Process, Usage};
pub use spark::{Spark, SparkSettings, SparkSpec};
pub use trials::run_trial;
pub use workdir::Workdir;
