//! Carries clients' requests to the leader, or tells them where else to ask.

use std::time::Duration;

use lazyjoin_model::{Address, Failure};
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
            request if role == Role::Reader && !request.is_for_readers() => Err(Refusal::Forbidden),
            request if role != Role::Node && request.is_for_operators() => Err(Refusal::Forbidden),
            Request::Init => init(node).await,
            Request::ReplaceCoordinator { old, new } => replace(node, &old, &new).await,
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
        Err(error) => Err(Failure::CannotInit(error.to_string()).into()),
    }
}

pub(crate) async fn ask_leader(node: &Node, request: Request) -> Reply {
    let mut reply = call_leader(node, |reply| Call::Request(request.into(), reply)).await;
    // The leader knows nothing of the quorum's members.
    if let Ok(Response::Status(status)) = &mut reply {
        let (seating, voters) = (node.quorum.seating(), node.quorum.voters());
        status.coordinators =
            seating.addresses().map(|it| (it.clone(), voters.contains(it))).collect();
    }
    reply
}

/// Each step is worked out afresh from the seating, so any leader can take the next.
async fn replace(node: &Node, old: &Address, new: &Address) -> Reply {
    let reseat = |seating| call_leader(node, |reply| Call::Reseat(seating, reply));
    let seating = node.quorum.seating();
    // This logs nothing, but is answered only once the seating is witnessed and a majority has it.
    let coordinators = reseat(seating.clone()).await?;
    match node.quorum.next_seating(&seating, old, new).await {
        Ok(None) => return Ok(coordinators),
        Ok(Some(_)) if *old == node.address => node.quorum.step_down().await,
        Ok(Some(next)) => drop(reseat(next).await?),
        Err(error) if error.is_transient() => return Err(Refusal::NotReady(error.to_string())),
        Err(error) => return Err(Failure::CannotReplace(error.to_string()).into()),
    }
    Err(Refusal::NotReady("the replacement is under way".into()))
}

async fn call_leader(node: &Node, call: impl FnOnce(oneshot::Sender<Reply>) -> Call) -> Reply {
    let term = node.term.borrow().clone();
    let (sender, reply) = oneshot::channel();
    match term {
        Some(term) if term.calls.send(call(sender)).await.is_ok() => {
            reply.await.unwrap_or(Err(Refusal::Interrupted))
        }
        _ if node.standing() == Standing::Unformed => Err(Refusal::Unformed),
        _ => Err(Refusal::Elsewhere { leader: node.leader_hint() }),
    }
}
