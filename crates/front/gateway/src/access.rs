//! Decides who is served. `s3s` checks each request's signature against the secret that this gives it.

use std::sync::{Arc, Mutex, Weak};
use std::time::SystemTime;

use lazyjoin_model::{KeyId, KeyInfo};
use lazyjoin_wire::{Security, Shares};
use lazyjoin_worker::Guest;
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{S3Auth, SecretKey};
use s3s::{S3Result, s3_error};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::authority::{Secret, key_of};
use crate::names::BUCKET;
use crate::refusal::Refusal;
use crate::staleness::check_age;

pub(crate) struct Access {
    pub secret: Secret,
    pub security: Security,
    pub worker: Guest,
    /// The connections on which a signed request has come, the least recently used first.
    pub peers: Mutex<Vec<(Weak<Peer>, KeyId)>>,
    pub peers_max: usize,
}

/// The state of one connection, which each of its requests carries.
#[derive(Default)]
pub(crate) struct Peer {
    /// Each [`Reader`] has a clone.
    requests: Arc<()>,
    /// Cancelled when the connection is to make way for another.
    pub evicted: CancellationToken,
    /// Notified when a signed request is admitted, and whenever the reader has taken more of an answer.
    pub progress: Notify,
}

/// Whose request it is, once it has been admitted.
#[derive(Clone)]
pub(crate) struct Reader {
    pub key: KeyInfo,
    pub peer: Arc<Peer>,
    _request: Arc<()>,
}

impl Access {
    /// Readers keep many more connections than they use, so an idle one makes way for a new one.
    fn admit(&self, key: KeyInfo, peer: Arc<Peer>) -> Result<Reader, Refusal> {
        let (mut peers, own) = (self.peers.lock().expect("not poisoned"), Arc::downgrade(&peer));
        peers.retain(|(it, _)| it.strong_count() > 0 && !it.ptr_eq(&own));
        let has_its_part =
            peers.iter().filter(|it| it.1 == key.id).count() >= Shares::part_of(self.peers_max);
        if has_its_part || peers.len() == self.peers_max {
            let makes_way = |(it, id): &(Weak<Peer>, KeyId)| {
                (!has_its_part || *id == key.id)
                    && it.upgrade().is_none_or(|it| Arc::strong_count(&it.requests) == 1)
            };
            let idle = peers.iter().position(makes_way).ok_or(Refusal::Busy("connections"))?;
            peers.remove(idle).0.upgrade().inspect(|it| it.evicted.cancel());
        }
        peers.push((own, key.id));
        peer.progress.notify_one();
        Ok(Reader { key, _request: peer.requests.clone(), peer })
    }

    /// It is asked again for each piece of an answer.
    pub async fn check_key(&self, key: &KeyInfo) -> Result<(), Refusal> {
        self.worker.await_leader().await.map_err(|it| Refusal::Unavailable(it.to_string()))?;
        if self.security.revoked().contains(&key.id) {
            return Err(Refusal::Denied("this key has been revoked"));
        }
        match key.has_expired(SystemTime::now().into()) {
            true => Err(Refusal::Denied("this key has expired")),
            false => Ok(()),
        }
    }
}

#[async_trait::async_trait]
impl S3Auth for &'static Access {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        key_of(access_key).ok_or_else(|| s3_error!(InvalidAccessKeyId))?;
        Ok(self.secret.of(access_key).into())
    }
}

#[async_trait::async_trait]
impl S3Access for &'static Access {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        let key = request.credentials().and_then(|it| key_of(&it.access_key));
        let key =
            key.ok_or(Refusal::Denied("sign requests with credentials from `lazyjoin keys s3`"))?;
        check_age(request.uri(), request.headers(), SystemTime::now())?;
        self.check_key(&key).await?;
        if request.s3_path().get_bucket_name().is_some_and(|it| it != BUCKET) {
            return Err(s3_error!(NoSuchBucket, "the only bucket is `{BUCKET}`"));
        }
        let peer = request.extensions_mut().remove::<Arc<Peer>>().expect("the server has added it");
        request.extensions_mut().insert(self.admit(key, peer)?);
        Ok(())
    }
}
