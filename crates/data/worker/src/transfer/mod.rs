//! The client of other workers' data ports. It fetches the blocks of this worker's tasks, second
//! copies of segments, and temporary replicas of input files.
//!
//! Each transfer is one future, which the dispatcher starts and may drop at any moment. None is
//! retried here. `connections` keeps the sockets and the timeouts, and `stats` measures the links.

mod connections;
mod copy;
mod credit;
mod packing;
mod peers;
mod pull;
mod replicate;
mod stats;
mod trains;

use lazyjoin_protocol::Fault;

pub use connections::{Connections, IDLE_MAX, Peer};
pub use copy::{IncomingFile, check_spare_room, copy};
pub use packing::{Packables, Packer};
pub use peers::Peers;
pub use pull::{Delivery, pull};
pub use replicate::{read_range, replicate};
pub use trains::TRAIN_BYTES_MIN;

/// Why a transfer failed, by who is to blame.
#[derive(Debug)]
pub enum TransferError {
    /// The peer could not be reached, fell silent, or sent nonsense.
    Broken(String),
    /// The peer answered that it cannot serve the request.
    Refused(Fault),
    /// This worker could not keep what arrived.
    Local(Fault),
}

impl TransferError {
    pub fn into_reason(self) -> String {
        match self {
            TransferError::Broken(reason) => reason,
            TransferError::Refused(fault) | TransferError::Local(fault) => fault.to_string(),
        }
    }

    fn of_incoming_file(fault: Fault) -> TransferError {
        match fault {
            Fault::Transfer(reason) => TransferError::Broken(reason),
            fault => TransferError::Local(fault),
        }
    }
}
