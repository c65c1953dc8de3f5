//! What a node serves on its `--http` port: health, metrics and, from a coordinator, the page.
//!
//! It only reads, runs on the node's own threads, and takes a bounded part of them whatever
//! arrives at the port.

mod coordinator;
mod metrics;
mod server;
mod worker;

pub use coordinator::CoordinatorSite;
pub use server::{BindError, Server, Site};
pub use worker::WorkerSite;
