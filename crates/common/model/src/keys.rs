//! The TLS keys of nodes and users, as the cluster records them. Nothing here is secret.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Timestamp;

const DAY: Duration = Duration::from_secs(24 * 3600);
/// Warnings about a key begin this long before it expires, and end this long afterwards.
const EXPIRY_NOTICE: Duration = DAY.saturating_mul(30);

/// What the holder of some credentials may do. A greater role may do all that a lesser one may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    /// Looks at jobs and reads tables.
    Reader,
    /// Also submits jobs and changes tables.
    Client,
    /// A coordinator or a worker, or an administrator who manages nodes and keys.
    Node,
}

impl Role {
    pub const ALL: [Role; 3] = [Role::Node, Role::Client, Role::Reader];

    pub fn name(self) -> &'static str {
        match self {
            Role::Reader => "reader",
            Role::Client => "client",
            Role::Node => "node",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

/// The first eight bytes of the SHA-256 of a public key. Unlike a serial number, it is unique
/// across certificate authorities.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyId(pub u64);

impl KeyId {
    pub fn parse(text: &str) -> Option<KeyId> {
        let id = KeyId(u64::from_str_radix(text, 16).ok()?);
        id.to_string().eq_ignore_ascii_case(text).then_some(id)
    }
}

impl fmt::Display for KeyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// What a certificate says of its key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyInfo {
    pub id: KeyId,
    pub role: Role,
    /// A label for people. Several keys may have the same name.
    pub name: String,
    pub expires_at: Timestamp,
}

impl KeyInfo {
    /// Stands for a key of which only the id is known. It may have any role, and expires at the end of the year 9999.
    pub fn unseen(id: KeyId) -> KeyInfo {
        let expires_at = Timestamp(253_402_300_799_000);
        KeyInfo { id, role: Role::Node, name: "unknown".into(), expires_at }
    }

    pub fn is_unseen(&self) -> bool {
        *self == KeyInfo::unseen(self.id)
    }

    /// A certificate is valid to the end of the second that it names, and this must agree with TLS.
    pub fn has_expired(&self, now: Timestamp) -> bool {
        now.since(self.expires_at) >= Duration::from_secs(1)
    }

    /// Whether it expires soon, or has lately expired.
    pub fn is_expiring(&self, now: Timestamp) -> bool {
        self.expires_at.since(now).max(now.since(self.expires_at)) < EXPIRY_NOTICE
    }

    pub fn expiry_warning(&self, now: Timestamp) -> String {
        let when = match self.expires_at.since(now).as_secs() / DAY.as_secs() {
            _ if self.has_expired(now) => "has expired".into(),
            0 => "expires within a day".into(),
            days => format!("expires within {} days", days + 1),
        };
        format!("{self} {when}; replace it with `lazyjoin keys issue`, and then revoke it")
    }
}

impl fmt::Display for KeyInfo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.is_unseen() {
            true => write!(f, "the key {}", self.id),
            false => write!(f, "the {} key `{}` ({})", self.role, self.name, self.id),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyRecord {
    pub key: KeyInfo,
    pub is_revoked: bool,
}
