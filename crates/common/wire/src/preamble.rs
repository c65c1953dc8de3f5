//! The first bytes of a connection. They are sent in the clear, so that two ends that cannot talk
//! can still say why.
//!
//! ```text
//! dialer:   "LZYJ" version:u16 purpose:u8 tls:u8 authority_tag:[u8; 8]   then TLS, without waiting
//! listener: "LZYJ" version:u16 reply:u8                                  then TLS
//! ```
//!
//! Nothing here grants access. TLS repeats the version and purpose in its ALPN, and proves the
//! role.

use lazyjoin_model::Address;

use crate::{Role, WireError};

/// Raised whenever a message changes in a way that an older program would misread, and whenever a
/// job could get other rows.
pub const PROTOCOL_VERSION: u16 = 20;

const MAGIC: [u8; 4] = *b"LZYJ";

/// What a connection is for. Each has its own connections, so control never queues behind data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, strum::Display)]
#[strum(serialize_all = "lowercase")]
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

/// A digest of the certificate of the dialer's certificate authority. A handshake never reveals
/// that certificate, so a host outside the cluster does not know the tag, and is refused before it
/// costs a handshake's memory and processor time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct AuthorityTag(pub [u8; 8]);

pub(crate) struct Preamble(pub [u8; Preamble::BYTES]);

impl Preamble {
    pub const BYTES: usize = 16;

    pub fn new(purpose: Purpose, tag: Option<AuthorityTag>) -> Self {
        let mut bytes = [0; Self::BYTES];
        bytes[..4].copy_from_slice(&MAGIC);
        bytes[4..6].copy_from_slice(&PROTOCOL_VERSION.to_be_bytes());
        bytes[6] = purpose as u8;
        if let Some(tag) = tag {
            bytes[7] = 1;
            bytes[8..].copy_from_slice(&tag.0);
        }
        Self(bytes)
    }

    pub fn is_lazyjoin(&self) -> bool {
        self.0.starts_with(&MAGIC)
    }

    /// Returns the purpose asked for, if a listener with these tags can serve the dialer. `ours` is
    /// `None` for a listener without TLS.
    pub fn check(&self, ours: Option<&[AuthorityTag]>) -> Result<Purpose, PreambleReply> {
        let [_, _, _, _, high, low, purpose, tls, tag @ ..] = self.0;
        if u16::from_be_bytes([high, low]) != PROTOCOL_VERSION {
            return Err(PreambleReply::OtherVersion);
        }
        match (ours, tls != 0) {
            (Some(_), false) => Err(PreambleReply::RequiresTls),
            (None, true) => Err(PreambleReply::Insecure),
            (Some(ours), true) if !ours.contains(&AuthorityTag(tag)) => {
                Err(PreambleReply::WrongKeys)
            }
            _ => Purpose::ALL.get(usize::from(purpose)).copied().ok_or(PreambleReply::OtherVersion),
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum PreambleReply {
    Accepted,
    OtherVersion,
    RequiresTls,
    Insecure,
    WrongKeys,
}

impl PreambleReply {
    pub const BYTES: usize = 7;
    const ALL: [PreambleReply; 5] =
        [Self::Accepted, Self::OtherVersion, Self::RequiresTls, Self::Insecure, Self::WrongKeys];

    pub fn encode(self) -> [u8; Self::BYTES] {
        let ([a, b, c, d], [high, low]) = (MAGIC, PROTOCOL_VERSION.to_be_bytes());
        [a, b, c, d, high, low, self as u8]
    }

    /// Turns the listener's reply into the dialer's error, if it is a refusal.
    pub fn decode(reply: [u8; Self::BYTES], address: &Address) -> Result<(), WireError> {
        let [magic @ .., high, low, code] = reply;
        let (address, theirs) = (address.clone(), u16::from_be_bytes([high, low]));
        let known = Self::ALL.get(usize::from(code)).filter(|_| theirs == PROTOCOL_VERSION);
        Err(match known {
            _ if magic != MAGIC => WireError::NotLazyjoin { address },
            Some(Self::Accepted) => return Ok(()),
            Some(Self::RequiresTls) => WireError::PeerRequiresTls { address },
            Some(Self::Insecure) => WireError::PeerIsInsecure { address },
            Some(Self::WrongKeys) => WireError::WrongKeys { address },
            Some(Self::OtherVersion) | None => {
                WireError::Version { address, ours: PROTOCOL_VERSION, theirs }
            }
        })
    }
}
