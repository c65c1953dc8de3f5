//! Keeps the catalog's list of keys, revokes them, and warns of those that are about to expire.
//!
//! Workers are told of a revocation at once and at the start of every session. Coordinators read it
//! from their own copies of the catalog.

use std::time::Duration;

use lazyjoin_catalog::KeyCommand;
use lazyjoin_model::{Failure, KeyId, KeyInfo};
use lazyjoin_protocol::client::{Refusal, Reply, Request, Response};

use crate::cluster::announcements::revocations;
use crate::cluster::views::{Decider, Observer, Proposer};

const LOG_INTERVAL: Duration = Duration::from_secs(3600);
/// How many expiring keys are named in a job's progress and summary. `lazyjoin status` lists them
/// all.
const JOB_WARNINGS_MAX: usize = 3;

#[derive(Default)]
pub(crate) struct Keys {
    /// When the keys that are about to expire were last named in a warning.
    warned_at: Option<Duration>,
}

impl Keys {
    /// Adds a key to the catalog unless it is there. Keys are issued offline, so the cluster may
    /// first learn of one when it is used.
    pub fn register(&mut self, key: &KeyInfo, cluster: &mut Proposer) {
        if cluster.catalog().keys().get(key.id).is_none() {
            let now = cluster.timestamp();
            cluster.log.must_apply(KeyCommand::RegisterKey { key: key.clone(), now });
            self.warned_at = None;
        }
    }

    /// Refuses a request whose key is revoked, or which would revoke its own key. The leader takes
    /// requests one at a time, so even two administrators who revoke each other leave one valid
    /// node key.
    pub fn check_caller(
        &mut self,
        caller: &KeyInfo,
        request: &Request,
        cluster: &mut Proposer,
    ) -> Result<(), Refusal> {
        self.register(caller, cluster);
        if cluster.catalog().keys().get(caller.id).is_some_and(|record| record.is_revoked) {
            return Err(Refusal::KeyRevoked);
        }
        if *request == Request::RevokeKey(caller.id) {
            let reason =
                "this command is using it; issue another node key, and pass that as --keys";
            return Err(Failure::CannotRevoke(reason.into()).into());
        }
        Ok(())
    }

    /// Lists all keys, after registering those that the client has issued.
    pub fn list(&mut self, news: &[KeyInfo], cluster: &mut Proposer) -> Reply {
        news.iter().for_each(|key| self.register(key, cluster));
        Ok(Response::Keys(cluster.catalog().keys().all().cloned().collect()))
    }

    pub fn revoke(&mut self, id: KeyId, cluster: &mut Decider) -> Reply {
        self.register(&KeyInfo::unseen(id), &mut cluster.proposer());
        let record = cluster.catalog().keys().get(id);
        let record = record.ok_or_else(|| Failure::NoSuchKey(id.to_string()))?;
        if !record.is_revoked {
            tracing::warn!("revoking {}", record.key);
            cluster.log.must_apply(KeyCommand::RevokeKey(id));
            cluster.outbox.broadcast(revocations(cluster.log.catalog()));
        }
        self.list(&[], &mut cluster.proposer())
    }

    pub fn warn_of_expiry(&mut self, cluster: Observer) {
        let now = cluster.fleet.now();
        if self.warned_at.is_none_or(|at| now >= at + LOG_INTERVAL) {
            self.warned_at = Some(now);
            for key in expiring_keys(cluster) {
                tracing::warn!("{}", key.expiry_warning(cluster.timestamp()));
            }
        }
    }
}

pub fn expiring_keys(cluster: Observer) -> Vec<KeyInfo> {
    let (now, records) = (cluster.timestamp(), cluster.catalog().keys().all());
    let expiring = records.filter(|it| !it.is_revoked && it.key.is_expiring(now));
    let mut keys = Vec::from_iter(expiring.map(|record| record.key.clone()));
    keys.sort_by_key(|key| key.expires_at);
    keys
}

pub fn key_warnings(cluster: Observer) -> impl Iterator<Item = String> {
    let keys = expiring_keys(cluster).into_iter().take(JOB_WARNINGS_MAX);
    keys.map(move |key| key.expiry_warning(cluster.timestamp()))
}
