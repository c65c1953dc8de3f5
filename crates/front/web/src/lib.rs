//! What a node serves on its `--http` port: health checks, Prometheus metrics and, on a
//! coordinator, the web page that shows running and past joins.
//!
//! A [`Server`] accepts connections and hands each request to a [`Site`], which is a
//! [`CoordinatorSite`] or a [`WorkerSite`]. Nothing here changes the cluster. The server runs on
//! the node's own runtime, and uses a bounded share of it however many requests arrive.

mod cache;
mod cluster_metrics;
mod coordinator;
mod demand;
mod metrics;
mod page;
mod server;
mod worker;

pub use coordinator::CoordinatorSite;
pub use page::report;
pub use server::{BindError, Server, Site};
pub use worker::WorkerSite;
