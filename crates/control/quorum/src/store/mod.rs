//! The log and the state machine, behind openraft's storage traits.
//!
//! Both are served from memory, and written through to one redb file, which is read only when a new
//! node starts. Votes are never written, because a node id does not outlive its process.

mod disk;
mod format_3;
mod log;
mod migration;
mod state;
#[cfg(test)]
mod tests;
mod writer;

use std::io;

pub(crate) use disk::{Disk, Stored};
pub(crate) use log::Log;
pub use migration::Migration;
pub(crate) use state::{AppliedState, replay};
pub(crate) use writer::{Writer, WriterThread};

use crate::raft::Entry;

/// Roughly what an entry costs to keep and to replay, so that many small ones add up too.
fn weight_bytes(entry: &Entry) -> usize {
    const OVERHEAD_BYTES: usize = 1024;
    match &entry.payload {
        openraft::EntryPayload::Normal(proposal) => OVERHEAD_BYTES + proposal.command.len(),
        _ => OVERHEAD_BYTES,
    }
}

/// Runs blocking work on a thread that is not one of the async runtime's.
pub(crate) async fn off_runtime<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

/// For messages, and for the records around the state and the commands, whose shapes a test pins.
pub(crate) fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the type serialises to postcard")
}

/// The bytes have passed a checksum or come over TLS, so if they do not decode, another release
/// must have written them.
pub(crate) fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|error| io::Error::other(format!("written by an incompatible release: {error}")))
}
