//! A library for testing lazyjoin from outside, with real processes, limited links and an independent checker.
//!
//! A typical test generates tables with [`data::Nightly`], starts a [`Cluster`], and runs a join while it kills nodes or
//! slows links through [`network::Network`]. Then it has the [`Checker`] compare the result with DuckDB's.
//!
//! The cluster, its links and the tables come from `lazyjoin-sandbox`, which the binary's demo uses too. This crate
//! adds what only tests need. Like that one, it knows nothing of the engine's internals.

mod checker;
mod cpu_limit;
pub mod forge;
mod python;
mod remote;
pub mod s3;
mod seaweedfs;
pub mod shim;
mod spark;
pub mod store_proxy;
mod trials;
mod wait;

pub use checker::{Checker, Expected, Query, Reference};
pub use cpu_limit::CpuLimit;
pub use lazyjoin_asserts::known_issue;
pub use lazyjoin_sandbox::*;
pub use seaweedfs::SeaweedFs;
pub use spark::{Spark, SparkSettings, SparkSpec};
pub use trials::{install_readers, install_shared_packages, install_spark, run_trial};
pub use wait::{HANG_TIME, wait_until};
