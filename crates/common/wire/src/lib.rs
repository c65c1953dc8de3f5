//! Connections between nodes and from clients: mutual TLS 1.3, carrying postcard messages in
//! length-prefixed frames. This crate knows nothing of what the messages say.
//!
//! A dialer calls [`Security::connect`], a node calls [`Listener::accept`], and each gets a
//! [`Connection`] whose peer has proved its [`Role`]. Frames arrive whole and in order, or the
//! connection fails. A connection is closed as soon as its peer's key is revoked or expires.
//!
//! ```text
//! Connection     messages, in frames      `sender`, `receiver`
//! rustls         unless --insecure        `tls`, with keys from `keys` and `keyring`
//! preamble       once, in the clear       `preamble`
//! Socket         TCP, metered and capped  `socket`, `meter`, `cap`
//! ```

mod cap;
mod connection;
mod decoding;
mod dial;
mod error;
mod keyring;
mod keys;
mod listener;
mod meter;
mod options;
mod pool;
mod preamble;
mod receiver;
mod revocations;
mod security;
mod sender;
mod shares;
mod socket;
mod tls;
mod token;

pub use cap::Cap;
pub use connection::Connection;
pub use decoding::decode_within;
pub use dial::CONNECT_TIMEOUT;
pub use error::{KeysError, WireError};
pub use keys::{
    check_key_name, derive_keys, issue_key, issues_keys, keygen, keys_in, record_issued,
};
pub use lazyjoin_model::Role;
pub use listener::Listener;
pub use meter::Meter;
pub use options::{descriptor_limit, keep_a_blocking_thread, raise_descriptor_limit};
pub use pool::{Slot, SlotPool};
pub use preamble::{PROTOCOL_VERSION, Purpose};
pub use receiver::Receiver;
pub use security::Security;
pub use sender::Sender;
pub use shares::{Share, Shares};
pub use socket::Unacknowledged;
pub use token::Token;
