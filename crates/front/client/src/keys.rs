//! Lists and revokes keys, and finds out which key each node uses. These calls need a node's key.

use futures::{StreamExt, stream};
use lazyjoin_model::{Address, KeyId, KeyInfo, KeyRecord};
use lazyjoin_protocol::client::{Request, Response, WorkerStatus};
use lazyjoin_protocol::data::{DataRequest, S3Endpoint};
use lazyjoin_wire::{KeysError, Purpose, WireError};
use tokio::time::timeout;

use crate::leader::{Timeouts, expect_response};
use crate::transfer::stall_time;
use crate::{Client, Error};

const HANDSHAKES_AT_ONCE: usize = 64;

impl Client {
    /// Registers `issued` with the cluster, and returns all the keys that it knows.
    pub async fn keys(&self, issued: Vec<KeyInfo>) -> Result<Vec<KeyRecord>, Error> {
        self.ask_for_keys(Request::Keys(issued)).await
    }

    pub async fn revoke_key(&self, key: KeyId) -> Result<(), Error> {
        self.ask_for_keys(Request::RevokeKey(key)).await.map(drop)
    }

    /// Lists a revoked key in this client's key folder.
    pub fn remember_revoked(&self, key: KeyId) -> Result<(), KeysError> {
        self.security.remember_revoked([key].into())
    }

    /// Connects to every coordinator and worker, and returns the key that each presents. A node
    /// that does not trust the authority of this client's key gives [`WireError::WrongKeys`].
    pub async fn keys_of_nodes(&self) -> Result<Vec<(Address, Result<KeyInfo, WireError>)>, Error> {
        let status = self.status().await?;
        let coordinators = status.coordinators.into_iter().map(|it| (it.address, Purpose::Client));
        let workers = status.workers.into_iter().map(|it| (it.address, Purpose::Data));
        let ask = async |(address, purpose)| {
            let connection = self.security.connect_within(&address, purpose, stall_time(0)).await;
            let is_insecure = || WireError::PeerIsInsecure { address: address.clone() };
            let key = connection.and_then(|it| it.key().cloned().ok_or_else(is_insecure));
            (address, key)
        };
        Ok(stream::iter(coordinators.chain(workers))
            .map(ask)
            .buffered(HANDSHAKES_AT_ONCE)
            .collect()
            .await)
    }

    /// Asks every worker where it serves S3. One that does not answer is left out.
    pub async fn s3_endpoints(&self) -> Result<Vec<S3Endpoint>, Error> {
        let ask = async |worker: WorkerStatus| {
            let mut connection =
                self.security.connect(&worker.address, Purpose::Data).await.ok()?;
            connection.send(&DataRequest::S3Endpoint).await.ok()?;
            connection.recv::<Option<S3Endpoint>>().await.ok()?
        };
        let workers = stream::iter(self.status().await?.workers);
        let answers =
            workers.map(|it| timeout(stall_time(0), ask(it))).buffered(HANDSHAKES_AT_ONCE);
        Ok(answers.filter_map(async |answer| answer.ok()?).collect().await)
    }

    async fn ask_for_keys(&self, request: Request) -> Result<Vec<KeyRecord>, Error> {
        let response = self.ask(request, Timeouts::DEFAULT).await?;
        expect_response!(response, Response::Keys(keys) => keys)
    }
}
