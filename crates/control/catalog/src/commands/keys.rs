//! The list of keys.

use lazyjoin_model::{KeyId, KeyInfo, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Subject, Witnessing};
use crate::Catalog;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum KeyCommand {
    /// Adds a key to the list, unless it is there.
    RegisterKey {
        key: KeyInfo,
        now: Timestamp,
    },
    RevokeKey(KeyId),
}

impl Subject for KeyCommand {
    fn witnessing(&self) -> Witnessing {
        match self {
            Self::RevokeKey(_) => Witnessing::Commit,
            Self::RegisterKey { .. } => Witnessing::NotNeeded,
        }
    }
}

impl Catalog {
    pub(crate) fn apply_to_keys(&mut self, command: KeyCommand) {
        use KeyCommand::*;
        match command {
            RegisterKey { key, now } => self.keys.register(key, now),
            RevokeKey(key) => {
                self.keys.revoke(key);
                self.recovery.note_revocation(self.sequence);
            }
        }
    }
}
