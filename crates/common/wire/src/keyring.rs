//! The credentials that a process uses now, and the open connections that were accepted under them.
//!
//! TLS checks a certificate only in the handshake. So every connection is recorded here under its
//! peer's certificate, and is closed once that would no longer pass: because it was revoked, has
//! expired, or was signed by an authority that has been removed from `ca.crt`. A change of this
//! process's own key closes no connection.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use lazyjoin_model::{KeyId, KeyInfo, Role};
use rustls::CertificateError;
use rustls::pki_types::CertificateDer;

use crate::keys::{Credentials, describe};
use crate::socket::Socket;
use crate::tls::{Revoked, Tls};
use crate::{KeysError, Token};

/// The folder is polled, since notifications miss a swapped symbolic link and network file systems.
const REREAD_INTERVAL: Duration = Duration::from_secs(1);
const EXPIRY_WARNING_INTERVAL: Duration = Duration::from_secs(3600);

pub(crate) struct Keyring {
    revoked: Revoked,
    state: Mutex<State>,
}

struct State {
    tls: Arc<Tls>,
    token: Option<Arc<Token>>,
    peers: HashMap<CertificateDer<'static>, Peer>,
}

/// Everyone who has connected with one certificate.
struct Peer {
    key: KeyInfo,
    sockets: Vec<Weak<Socket>>,
}

impl Keyring {
    pub fn new(tls: Tls, revoked: Revoked, token: Option<Token>) -> Keyring {
        let state = State { tls: tls.into(), token: token.map(Arc::new), peers: HashMap::new() };
        Keyring { revoked, state: Mutex::new(state) }
    }

    pub fn tls(&self) -> Arc<Tls> {
        self.state().tls.clone()
    }

    pub fn token(&self) -> Option<Arc<Token>> {
        self.state().token.clone()
    }

    /// Records a connection whose handshake has just finished under the configuration `used`. Its
    /// certificate is verified again if the configuration has changed meanwhile, or if its key is
    /// revoked, which a dialer's handshake does not check.
    pub fn admit(
        &self,
        used: &Arc<Tls>,
        chain: Option<&[CertificateDer<'static>]>,
        socket: &Arc<Socket>,
    ) -> Result<KeyInfo, rustls::Error> {
        let certificate =
            chain.and_then(<[_]>::first).ok_or(rustls::Error::NoCertificatesPresented)?;
        let key = describe(certificate).ok_or(CertificateError::InvalidPurpose)?;
        let mut state = self.state();
        let is_revoked = self.revoked.read().expect("not poisoned").contains(&key.id);
        if is_revoked || !Arc::ptr_eq(used, &state.tls) {
            state.tls.verify(certificate)?;
        }
        let peer = Peer { key: key.clone(), sockets: Vec::new() };
        let sockets = &mut state.peers.entry(certificate.clone()).or_insert(peer).sockets;
        if sockets.len() == sockets.capacity() {
            sockets.retain(|socket| socket.strong_count() > 0);
        }
        sockets.push(Arc::downgrade(socket));
        Ok(key)
    }

    pub fn revoke(&self, keys: HashSet<KeyId>) {
        if !self.revoked.read().expect("not poisoned").is_superset(&keys) {
            self.revoked.write().expect("not poisoned").extend(keys);
            self.recheck_peers(|_| true);
        }
    }

    pub fn revoked(&self) -> HashSet<KeyId> {
        self.revoked.read().expect("not poisoned").clone()
    }

    /// Verifies the certificates of some peers again, closes the connections of those that fail,
    /// and forgets the peers that have no connection left.
    fn recheck_peers(&self, needs_check: impl Fn(&KeyInfo) -> bool) {
        let State { tls, peers, .. } = &mut *self.state();
        peers.retain(|certificate, Peer { key, sockets }| {
            sockets.retain(|socket| socket.strong_count() > 0);
            if !sockets.is_empty()
                && needs_check(key)
                && let Err(reason) = tls.verify(certificate)
            {
                tracing::warn!(connections = sockets.len(), %reason, "hanging up on {key}");
                sockets.drain(..).filter_map(|it| it.upgrade()).for_each(|socket| socket.hang_up());
            }
            !sockets.is_empty()
        });
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("not poisoned")
    }
}

/// Keeps a [`Keyring`] up to date with its folder.
pub(crate) struct Watcher {
    folder: PathBuf,
    role: Role,
    /// What the folder held at the last poll. A change counts only once two polls agree, since the
    /// files may be half written.
    last_read: Result<Credentials, String>,
    /// The latest contents that were either adopted or refused.
    last_handled: Result<Credentials, String>,
    /// When the log last warned of this process's own key, and whether that had expired by then.
    warned_at: Option<(Instant, bool)>,
}

impl Watcher {
    pub fn new(folder: PathBuf, role: Role, loaded: Credentials) -> Watcher {
        Watcher {
            folder,
            role,
            last_read: Ok(loaded.clone()),
            last_handled: Ok(loaded),
            warned_at: None,
        }
    }

    /// Blocks until the keyring is dropped.
    pub fn run(mut self, keyring: Weak<Keyring>) {
        loop {
            sleep(REREAD_INTERVAL);
            let Some(keyring) = keyring.upgrade() else { return };
            self.reread(&keyring);
            self.check_expiry(&keyring);
        }
    }

    fn reread(&mut self, keyring: &Keyring) {
        match Token::load(&self.folder) {
            Ok(token) => keyring.state().token = Some(token.into()),
            // An error such as a lack of file descriptors says nothing about the token, so keep it.
            Err(KeysError::Read { cause, .. }) if cause.kind() != std::io::ErrorKind::NotFound => {}
            Err(_) => keyring.state().token = None,
        }

        let read = Credentials::read(&self.folder, self.role).map_err(|error| error.to_string());
        if std::mem::replace(&mut self.last_read, read.clone()) != read || read == self.last_handled
        {
            return;
        }
        self.last_handled = read.clone();
        let tls = read.and_then(|credentials| {
            let tls = Tls::new(&credentials, self.role, keyring.revoked.clone());
            tls.map_err(|unusable| unusable.of(&self.folder, self.role).to_string())
        });
        match tls {
            Ok(tls) => {
                let (key, authorities) = (tls.key.clone(), tls.authority_tags.len());
                keyring.state().tls = tls.into();
                keyring.recheck_peers(|_| true);
                tracing::info!(authorities, "the key folder has changed; now using {key}");
                self.warned_at = None;
            }
            Err(error) => tracing::warn!(%error, "keeping the keys that were read earlier"),
        }
    }

    fn check_expiry(&mut self, keyring: &Keyring) {
        let (now, tls) = (SystemTime::now().into(), keyring.tls());
        keyring.recheck_peers(|key| key.has_expired(now));
        let has_expired = tls.key.has_expired(now);
        let is_due = self.warned_at.is_none_or(|(at, had_expired)| {
            had_expired != has_expired || at.elapsed() > EXPIRY_WARNING_INTERVAL
        });
        if is_due && (has_expired || tls.key.is_expiring(now)) {
            tracing::warn!("this node's own key needs replacing: {}", tls.key.expiry_warning(now));
            self.warned_at = Some((Instant::now(), has_expired));
        }
    }
}
