//! A process's own credentials, and which peers it trusts.

use std::collections::BTreeSet;
use std::fmt;
use std::path::Path;
use std::sync::Arc;

use lazyjoin_model::{KeyId, KeyInfo};

use crate::keyring::{Keyring, Watcher};
use crate::keys::{Authority, Credentials, KEYGEN_LIFETIME, key_file};
use crate::tls::{Revoked, Tls};
use crate::{KeysError, Role, Token, revocations};

/// A process's credentials, or the explicit lack of them. Clones share any change to them.
#[derive(Clone)]
pub struct Security {
    pub(crate) keyring: Option<Arc<Keyring>>,
    /// The folder in which a client keeps the revocations that it hears of.
    memory: Option<Arc<Path>>,
}

impl Security {
    /// Reads the credentials of `role` from a folder made by [`keygen`](crate::keygen) or
    /// [`issue_key`](crate::issue_key), and follows changes to the folder from then on. A client
    /// that was given only a reader's or a node's credentials uses those.
    pub fn load(folder: impl AsRef<Path>, role: Role) -> Result<Self, KeysError> {
        let folder = folder.as_ref();
        let serves = |held: &Role| role == Role::Client && key_file(folder, *held).exists();
        let role =
            [Role::Client, Role::Reader, Role::Node].into_iter().find(serves).unwrap_or(role);
        let (credentials, revoked) = (Credentials::read_settled(folder, role)?, Revoked::default());
        let tls =
            Tls::new(&credentials, role, revoked.clone()).map_err(|it| it.of(folder, role))?;
        let keyring = Arc::new(Keyring::new(tls, revoked, Token::load(folder).ok()));

        let (watcher, watched) =
            (Watcher::new(folder.into(), role, credentials), Arc::downgrade(&keyring));
        let watching =
            std::thread::Builder::new().name("keys".into()).spawn(|| watcher.run(watched));
        watching.map_err(|cause| KeysError::Read { path: folder.into(), cause })?;
        Ok(Self { keyring: Some(keyring), memory: None })
    }

    /// As [`Security::load`], for a command that is no node. It refuses the keys that the folder lists as revoked.
    pub fn load_for_client(folder: &Path, role: Role) -> Result<Self, KeysError> {
        let security = Self { memory: Some(folder.into()), ..Self::load(folder, role)? };
        security.revoke(revocations::read(folder)?);
        Ok(security)
    }

    /// As [`Security::revoke`], and has later commands with this key folder refuse them too. Blocks.
    pub fn remember_revoked(&self, keys: BTreeSet<KeyId>) -> Result<(), KeysError> {
        self.revoke(keys.iter().copied());
        self.memory.iter().try_for_each(|folder| revocations::add(folder, &keys))
    }

    /// No encryption and no authentication: every peer counts as a [`Role::Node`].
    pub fn insecure() -> Self {
        Self { keyring: None, memory: None }
    }

    /// Node credentials that exist only in memory, for a cluster inside one process.
    pub fn ephemeral() -> Self {
        let (role, revoked) = (Role::Node, Revoked::default());
        let credentials = Authority::generate().issue(role, role.name(), KEYGEN_LIFETIME);
        let tls = Tls::new(&credentials, role, revoked.clone()).expect("fresh keys are usable");
        Self::of(Keyring::new(tls, revoked, None))
    }

    /// The key that new connections use. There is none without TLS.
    pub fn key(&self) -> Option<KeyInfo> {
        Some(self.tls()?.key.clone())
    }

    pub fn role(&self) -> Role {
        self.tls().map_or(Role::Node, |tls| tls.key.role)
    }

    /// What the key folder's `page.token` holds now.
    pub fn page_token(&self) -> Option<Arc<Token>> {
        self.keyring.as_ref()?.token()
    }

    /// Refuses these keys for good, and ends their open connections. No later list takes that back,
    /// since it may come from a catalog that is old or empty.
    pub fn revoke(&self, keys: impl IntoIterator<Item = KeyId>) {
        if let Some(keyring) = &self.keyring {
            keyring.revoke(keys.into_iter().collect());
        }
    }

    pub fn revoked(&self) -> Vec<KeyId> {
        self.keyring.iter().flat_map(|keyring| keyring.revoked()).collect()
    }

    pub(crate) fn of(keyring: Keyring) -> Self {
        Self { keyring: Some(keyring.into()), memory: None }
    }

    pub(crate) fn tls(&self) -> Option<Arc<Tls>> {
        Some(self.keyring.as_ref()?.tls())
    }
}

impl fmt::Debug for Security {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.key() {
            Some(key) => write!(f, "Security({})", key.role),
            None => f.write_str("Security(insecure)"),
        }
    }
}
