//! A library for testing lazyjoin from outside, with real processes, limited links and an independent checker.
//!
//! A typical test generates tables with [`data::Nightly`], starts a [`Cluster`], and runs a join while it kills nodes or
//! slows links through [`network::Network`]. Then it has the [`Checker`] compare the result with DuckDB's.
//!
//! This crate knows nothing of the engine's internals. It runs the `lazyjoin` binary as an operator would.
//! It needs no root, and leaves no process, namespace or file behind, however its own process ends.

mod checker;
mod cluster;
mod cpu_limit;
pub mod data;
mod demo;
mod error;
pub mod forge;
mod known_issue;
mod naive;
pub mod network;
mod peak_memory;
mod process;
mod python;
pub mod s3;
mod seaweedfs;
pub mod shim;
mod spark;
pub mod store_proxy;
mod trials;
mod wait;
mod workdir;

pub use checker::{Checker, Expected, Query, Reference};
pub use cluster::{Client, Cluster, ClusterSpec, Node, Outcome, Relay, ReplacedCoordinator};
pub use cpu_limit::CpuLimit;
pub use demo::demo;
pub use error::{Error, Result};
pub use known_issue::known_issue;
pub use naive::NaiveJoin;
pub use process::{Process, RoleUsage, Usage};
pub use seaweedfs::SeaweedFs;
pub use spark::{Spark, SparkSettings, SparkSpec};
pub use trials::{install_shared_packages, install_spark, run_trial};
pub use wait::{HANG_TIME, wait_until};
pub use workdir::Workdir;
