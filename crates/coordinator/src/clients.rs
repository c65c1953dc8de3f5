//! Carries clients' requests to the leader, or tells them where else to ask.

use std::time::Duration;

use lazyjoin_protocol::client::{Refusal, Reply, Request, Response};
use lazyjoin_quorum::Standing;
use lazyjoin_wire::{Connection, Role, WireError};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::term::Call;
use crate::{FRAME_BYTES_MAX, Node};

const IDLE_MAX: Duration = Duration::from_secs(120);

pub(crate) async fn serve(node: &Node, mut connection: Connection) -> Result<(), WireError> {
    let role = connection.role();
    if role != Role::Reader {
        // What a client sends may have to fit, with its plan, in one entry of the log.
        connection.set_frame_limit(FRAME_BYTES_MAX / 4);
    }
    while let Ok(request) = timeout(IDLE_MAX, connection.recv::<Request>()).await {
        let reply = match request? {
            request if role == Role::Reader && !request.is_read_only() => Err(Refusal::Forbidden),
            Request::Init => init(node).await,
            request => ask_leader(node, request).await,
        };
        let Ok(sent) = timeout(IDLE_MAX, connection.send(&reply)).await else { break };
        sent?;
    }
    Ok(())
}

async fn init(node: &Node) -> Reply {
    match node.quorum.init().await {
        Ok(cluster) => Ok(Response::Formed(cluster)),
        Err(error) if error.is_transient() => Err(Refusal::NotReady(error.to_string())),
        Err(error) => Err(lazyjoin_model::Failure::CannotInit(error.to_string()).into()),
    }
}

pub(crate) async fn ask_leader(node: &Node, request: Request) -> Reply {
    let term = node.term.borrow().clone();
    let (sender, reply) = oneshot::channel();
    match term {
        Some(term) if term.calls.send(Call::Request(request.into(), sender)).await.is_ok() => {
            reply.await.unwrap_or(Err(Refusal::Interrupted))
        }
        _ if node.standing() == Standing::Unformed => Err(Refusal::Unformed),
        _ => Err(Refusal::Elsewhere { leader: node.leader_hint() }),
    }
}
