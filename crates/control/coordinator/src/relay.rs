//! Passes frames between the leader and a client that cannot reach it.
//!
//! Each such client gets a connection of its own to the leader, which is told the client's key first. The
//! leader then applies that key's rights and limits. Nothing is decoded or sent twice here, and when either
//! connection ends, so does the other. So a lost answer leaves the client in the same doubt as without a relay.

use std::time::Duration;

use lazyjoin_model::KeyInfo;
use lazyjoin_protocol::client::{Refusal, Reply, Request, Response};
use lazyjoin_wire::{Connection, Purpose, WireError};
use tokio::time::timeout;

use crate::clients::IDLE_MAX;
use crate::{FRAME_BYTES_MAX, Node};

const CONNECT_TIME: Duration = Duration::from_secs(5);

/// Opens a connection to the leader on behalf of `client`.
pub(crate) async fn connect(node: &Node, client: Option<KeyInfo>) -> Result<Connection, Refusal> {
    let leader = node.leader_hint().ok_or(Refusal::NotLeader { leader: None })?;
    let opening = async {
        let mut connection = node.security.connect(&leader, Purpose::Client).await?;
        connection.set_frame_limit(FRAME_BYTES_MAX);
        connection.queue(&Request::RelayedFrom(client))?;
        // The answer shows that the leader has admitted the client, before any request can be in doubt.
        connection.send(&Request::RevokedKeys).await?;
        connection.recv::<Reply>().await.map(|_| connection)
    };
    match timeout(CONNECT_TIME, opening).await {
        Ok(Ok(connection)) => Ok(connection),
        _ => Err(Refusal::NotReady(format!("it cannot reach the leader {leader} either"))),
    }
}

/// Runs until either end hangs up, or a frame has taken too long to come and to be passed on.
pub(crate) async fn run(
    node: &Node,
    key: Option<&KeyInfo>,
    client: &mut Connection,
    mut leader: Connection,
) -> Result<(), WireError> {
    client.send(&Reply::Ok(Response::Relaying)).await?;
    while let Ok(passed) = timeout(IDLE_MAX, pass_frame(node, key, client, &mut leader)).await {
        passed?;
    }
    Ok(())
}

async fn pass_frame(
    node: &Node,
    key: Option<&KeyInfo>,
    client: &mut Connection,
    leader: &mut Connection,
) -> Result<(), WireError> {
    let (_memory, from, to) = tokio::select! {
        bytes = client.next_frame_bytes() => {
            (node.admission.request_memory(key, bytes?).await, client, leader)
        }
        bytes = leader.next_frame_bytes() => {
            (node.admission.reply_memory(key, bytes?).await, leader, client)
        }
    };
    to.send_bytes(&from.recv_bytes().await?).await
}
