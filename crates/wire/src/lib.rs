//! Connections between nodes: mutual TLS 1.3, carrying postcard messages in length-prefixed frames.
//!
//! This crate knows nothing of what the messages say. A dialer calls [`Security::connect`], a node
//! calls [`Listener::accept`], and each gets a [`Connection`] whose peer has proved its [`Role`].

mod cap;
mod connection;
mod dial;
mod error;
mod keys;
mod listener;
mod lobby;
mod meter;
mod options;
mod preamble;
mod receiver;
mod security;
mod sender;
mod socket;
mod token;

pub use cap::Cap;
pub use connection::Connection;
pub use dial::CONNECT_TIMEOUT;
pub use error::{KeysError, WireError};
pub use keys::{Role, keygen};
pub use listener::Listener;
pub use lobby::{Lobby, Seat};
pub use meter::Meter;
pub use options::raise_descriptor_limit;
pub use preamble::{PROTOCOL_VERSION, Purpose};
pub use receiver::Receiver;
pub use security::Security;
pub use sender::Sender;
pub use socket::Unacknowledged;
pub use token::Token;
