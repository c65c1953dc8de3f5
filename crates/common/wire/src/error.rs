//! What can go wrong with a connection, or with a key folder.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use lazyjoin_model::{Address, KeyInfo};
use rustls::AlertDescription;
use rustls::Error::AlertReceived;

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
    #[error(
        "this key has been revoked; ask an administrator for a new one (`lazyjoin keys issue`)"
    )]
    KeyRevoked,
    #[error("this key has expired; ask an administrator for a new one (`lazyjoin keys issue`)")]
    KeyExpired,
    #[error("the key of {address} has been revoked; put a new one in that node's key folder")]
    PeerKeyRevoked { address: Address },
    #[error(
        "the key of {address} has expired; put a new one in that node's key folder, or check this \
         machine's clock"
    )]
    PeerKeyExpired { address: Address },
    #[error("the peer closed the connection")]
    Closed,
    #[error("the connection ended in the middle of a frame")]
    Truncated,
    #[error("a frame of {bytes} bytes is over the limit of {bytes_max}")]
    FrameTooLarge { bytes: usize, bytes_max: usize },
    #[error("a message would take over {memory_bytes_max} bytes of memory once it is decoded")]
    MessageTooLarge { memory_bytes_max: usize },
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("the connection broke: {0}")]
    Io(#[source] io::Error),
}

/// In TLS 1.3 a dialer hears that its certificate was refused only when it first reads.
impl From<io::Error> for WireError {
    fn from(error: io::Error) -> Self {
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(AlertReceived(AlertDescription::CertificateRevoked)) => Self::KeyRevoked,
            Some(AlertReceived(AlertDescription::CertificateExpired)) => Self::KeyExpired,
            _ => Self::Io(error),
        }
    }
}

impl WireError {
    /// Whether the two ends cannot talk until an operator changes a key, an address or a release.
    pub fn is_misconfiguration(&self) -> bool {
        matches!(
            self,
            Self::NotLazyjoin { .. }
                | Self::Version { .. }
                | Self::WrongKeys { .. }
                | Self::PeerRequiresTls { .. }
                | Self::PeerIsInsecure { .. }
                | Self::Forbidden { .. }
                | Self::KeyRevoked
                | Self::KeyExpired
                | Self::PeerKeyRevoked { .. }
                | Self::PeerKeyExpired { .. }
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
    #[error(
        "{key} in {} has expired; ask an administrator for a new one (`lazyjoin keys issue`)",
        folder.display()
    )]
    Expired { folder: PathBuf, key: KeyInfo },
    #[error(
        "cannot use {} to sign a key ({reason}); point --keys at the folder that `lazyjoin keygen` \
         made. Release 0.1 kept no ca.key, so replace its authority as docs/operations/security.md describes",
        path.display()
    )]
    NoAuthority { path: PathBuf, reason: String },
    #[error("a key's name has 1 to {chars_max} letters, digits, and any of `-_.@`")]
    BadName { chars_max: usize },
    #[error("each line of {} must hold at least {chars_min} letters and digits, and nothing else", path.display())]
    WeakToken { path: PathBuf, chars_min: usize },
    #[error("the cluster's secret must be one line of at least {chars_min} random characters")]
    WeakSecret { chars_min: usize },
}
