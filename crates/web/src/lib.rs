//! What a node serves on its `--http` port: health, metrics and, from a coordinator, the page.
//!
//! It only reads, runs on the node's own threads, and takes a bounded part of them whatever
//! arrives at the port.

mod coordinator;
mod figures;
mod metrics;
mod page;
mod recent;
mod server;
mod worker;

pub use coordinator::{Access, CoordinatorSite};
pub use page::report;
pub use server::{BindError, Server, Site};
pub use worker::WorkerSite;
