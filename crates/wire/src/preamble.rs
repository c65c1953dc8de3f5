//! The first bytes of a connection, in the clear, so that ends that cannot talk can say why.
//!
//! ```text
//! dialer:   "LZYJ" version:u16 purpose:u8 tls:u8 knock:[u8; 8]   then TLS, without waiting
//! listener: "LZYJ" version:u16 verdict:u8                        then TLS
//! ```
//!
//! Nothing here grants access. TLS repeats the version and purpose, and proves the role.

use std::fmt;

use lazyjoin_model::Address;

use crate::{Role, WireError};

/// Raised whenever a message changes in a way that an older program would misread.
pub const PROTOCOL_VERSION: u16 = 8;

const MAGIC: [u8; 4] = *b"LZYJ";

/// What a connection is for. Each has its own connections, so control never queues behind data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Purpose {
    /// Between coordinators.
    Quorum,
    /// From a worker to the leader.
    Session,
    /// From a client to a coordinator.
    Client,
    /// To a worker, for blocks and files.
    Data,
}

impl Purpose {
    pub(crate) const ALL: [Purpose; 4] = [Self::Quorum, Self::Session, Self::Client, Self::Data];

    pub(crate) fn admits(self, role: Role) -> bool {
        role == Role::Node || matches!(self, Self::Client | Self::Data)
    }

    pub(crate) fn alpn(self) -> Vec<u8> {
        format!("lazyjoin/{PROTOCOL_VERSION}/{self}").into_bytes()
    }
}

impl fmt::Display for Purpose {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Quorum => "quorum",
            Self::Session => "session",
            Self::Client => "client",
            Self::Data => "data",
        })
    }
}

/// A digest of the authority's certificate, which a handshake never reveals. A stranger does not
/// know it, and so is turned away before costing a handshake's memory or arithmetic.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Knock(pub [u8; 8]);

pub(crate) struct Preamble(pub [u8; Preamble::BYTES]);

impl Preamble {
    pub const BYTES: usize = 16;

    pub fn new(purpose: Purpose, knock: Option<Knock>) -> Self {
        let mut bytes = [0; Self::BYTES];
        bytes[..4].copy_from_slice(&MAGIC);
        bytes[4..6].copy_from_slice(&PROTOCOL_VERSION.to_be_bytes());
        bytes[6] = purpose as u8;
        if let Some(knock) = knock {
            bytes[7] = 1;
            bytes[8..].copy_from_slice(&knock.0);
        }
        Self(bytes)
    }

    pub fn is_lazyjoin(&self) -> bool {
        self.0.starts_with(&MAGIC)
    }

    /// The purpose asked for, if a listener with this knock can serve the dialer.
    pub fn judge(&self, ours: Option<Knock>) -> Result<Purpose, Verdict> {
        let [_, _, _, _, high, low, purpose, tls, knock @ ..] = self.0;
        if u16::from_be_bytes([high, low]) != PROTOCOL_VERSION {
            return Err(Verdict::OtherVersion);
        }
        match (ours, tls != 0) {
            (Some(_), false) => Err(Verdict::RequiresTls),
            (None, true) => Err(Verdict::Insecure),
            (Some(ours), true) if ours != Knock(knock) => Err(Verdict::WrongKeys),
            _ => Purpose::ALL.get(usize::from(purpose)).copied().ok_or(Verdict::OtherVersion),
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Verdict {
    Welcome,
    OtherVersion,
    RequiresTls,
    Insecure,
    WrongKeys,
}

impl Verdict {
    pub const BYTES: usize = 7;
    const ALL: [Verdict; 5] =
        [Self::Welcome, Self::OtherVersion, Self::RequiresTls, Self::Insecure, Self::WrongKeys];

    pub fn encode(self) -> [u8; Self::BYTES] {
        let ([a, b, c, d], [high, low]) = (MAGIC, PROTOCOL_VERSION.to_be_bytes());
        [a, b, c, d, high, low, self as u8]
    }

    /// What the listener's reply means to the dialer.
    pub fn heed(reply: [u8; Self::BYTES], address: &Address) -> Result<(), WireError> {
        let [magic @ .., high, low, code] = reply;
        let (address, theirs) = (address.clone(), u16::from_be_bytes([high, low]));
        let verdict = Self::ALL.get(usize::from(code)).filter(|_| theirs == PROTOCOL_VERSION);
        Err(match verdict {
            _ if magic != MAGIC => WireError::NotLazyjoin { address },
            Some(Self::Welcome) => return Ok(()),
            Some(Self::RequiresTls) => WireError::PeerRequiresTls { address },
            Some(Self::Insecure) => WireError::PeerIsInsecure { address },
            Some(Self::WrongKeys) => WireError::WrongKeys { address },
            Some(Self::OtherVersion) | None => {
                WireError::Version { address, ours: PROTOCOL_VERSION, theirs }
            }
        })
    }
}
