//! What can go wrong with a connection, or with a key folder.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use lazyjoin_model::Address;

use crate::{Purpose, Role};

#[derive(Debug, thiserror::Error)]
pub enum WireError {
    #[error("cannot listen on {address}: {cause}")]
    Bind { address: Address, cause: io::Error },
    #[error("cannot reach {address}: {cause}")]
    Unreachable { address: Address, cause: io::Error },
    #[error("{address} did not answer within {limit:?}")]
    TimedOut { address: Address, limit: Duration },
    #[error("what listens on {address} is not lazyjoin; check the address")]
    NotLazyjoin { address: Address },
    #[error(
        "{address} speaks protocol version {theirs} and this program speaks {ours}; \
         run the same release on both"
    )]
    Version { address: Address, ours: u16, theirs: u16 },
    #[error("{address} uses other keys; give --keys the folder that its cluster was started with")]
    WrongKeys { address: Address },
    #[error("{address} requires TLS; pass --keys instead of --insecure")]
    PeerRequiresTls { address: Address },
    #[error("{address} runs without TLS; pass --insecure, or restart it with --keys")]
    PeerIsInsecure { address: Address },
    #[error("{role} keys may not open a {purpose} connection; that takes the node keys")]
    Forbidden { role: Role, purpose: Purpose },
    #[error("the peer closed the connection")]
    Closed,
    #[error("the connection ended in the middle of a frame")]
    Truncated,
    #[error("a frame of {bytes} bytes is over the limit of {bytes_max}")]
    FrameTooLarge { bytes: usize, bytes_max: usize },
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("the connection broke: {0}")]
    Io(#[from] io::Error),
}

impl WireError {
    /// Whether the two ends are set up so that they can never talk, which no retry will mend.
    pub fn is_misconfiguration(&self) -> bool {
        matches!(
            self,
            Self::NotLazyjoin { .. }
                | Self::Version { .. }
                | Self::WrongKeys { .. }
                | Self::PeerRequiresTls { .. }
                | Self::PeerIsInsecure { .. }
                | Self::Forbidden { .. }
        )
    }
}

#[derive(Debug, thiserror::Error)]
pub enum KeysError {
    #[error("{} already exists; keys are never overwritten, so choose a new folder", path.display())]
    Exists { path: PathBuf },
    #[error("cannot write {}: {cause}", path.display())]
    Write { path: PathBuf, cause: io::Error },
    #[error("cannot read {}: {cause}; `lazyjoin keygen` makes a key folder, with files for each role", path.display())]
    Read { path: PathBuf, cause: io::Error },
    #[error(
        "the {role} keys in {} are unusable ({reason}); copy all files from one `lazyjoin keygen`",
        folder.display()
    )]
    Unusable { folder: PathBuf, role: Role, reason: String },
    #[error("{} must hold at least {chars_min} letters and digits, and nothing else", path.display())]
    WeakToken { path: PathBuf, chars_min: usize },
}
