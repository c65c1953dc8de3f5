//! Carries clients' requests to the leader, or tells them where else to ask.

use std::time::Duration;

use lazyjoin_model::{Address, Failure, KeyInfo, RecoveryState};
use lazyjoin_protocol::client::{CoordinatorStatus, Refusal, Reply, Request, Response, Retirement};
use lazyjoin_protocol::recovery::{RecoveryStatus, RecoveryStep};
use lazyjoin_quorum::{MemberState, RollCallError};
use lazyjoin_wire::{Connection, Role, Share, WireError};
use rand::seq::IteratorRandom;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::term::Call;
use crate::{FRAME_BYTES_MAX, Node, admission, relay};

pub(crate) const IDLE_MAX: Duration = Duration::from_secs(120);
/// A little more than the largest dry run that the leader accepts.
const READER_BYTES_MAX: usize = 5 << 18;

/// Whom the requests on a connection are from, if not from its peer.
struct Relayed(Option<KeyInfo>);

pub(crate) async fn serve(node: &Node, mut connection: Connection) -> Result<(), WireError> {
    let mut caller = connection.key().cloned();
    while let Some(Relayed(client)) = serve_caller(node, &mut connection, caller).await? {
        caller = client;
    }
    Ok(())
}

/// Returns early if the peer is a follower, and names the client for which it relays.
async fn serve_caller(
    node: &Node,
    connection: &mut Connection,
    caller: Option<KeyInfo>,
) -> Result<Option<Relayed>, WireError> {
    let role = caller.as_ref().map_or(Role::Node, |key| key.role);
    let Some(_admitted) = node.admission.connection(caller.as_ref()) else { return Ok(None) };
    connection.set_frame_limit(match role {
        Role::Reader => READER_BYTES_MAX,
        // What a client sends may have to fit, with its plan, in one entry of the log.
        Role::Client => FRAME_BYTES_MAX / 4,
        // A recovery brings back whatever such an entry has held.
        Role::Node => FRAME_BYTES_MAX,
    });
    while let Ok(received) = timeout(IDLE_MAX, receive(node, connection, caller.as_ref())).await {
        let (frame, request_memory) = received?;
        let request = admission::decode(frame).await;
        let (is_read_only, mut turn) = (request.as_ref().is_ok_and(Request::is_read_only), None);
        let reply = match request {
            Err(error @ WireError::MessageTooLarge { .. }) => {
                Err(Failure::BadRequest(error.to_string()).into())
            }
            Err(error) => return Err(error),
            Ok(it) if role == Role::Reader && !it.is_for_readers() => Err(Refusal::Forbidden),
            Ok(it) if role != Role::Node && it.is_for_operators() => Err(Refusal::Forbidden),
            Ok(Request::RevokedKeys) => Ok(Response::RevokedKeys(node.security.revoked())),
            Ok(Request::RelayedFrom(client)) => return Ok(Some(Relayed(client))),
            Ok(Request::Relay) => match relay::connect(node, caller.clone()).await {
                Ok(leader) => {
                    drop(request_memory);
                    return relay::run(node, caller.as_ref(), connection, leader)
                        .await
                        .map(|()| None);
                }
                Err(refusal) => Err(refusal),
            },
            Ok(Request::Init) => init(node).await,
            Ok(Request::ReplaceCoordinator { old, new }) => replace(node, &old, &new).await,
            Ok(Request::Recover(step)) => recover(node, step, caller.clone()).await,
            Ok(request) => {
                // A client sends nothing while it waits, so whatever comes means that it has gone.
                turn = tokio::select! {
                    biased;
                    turn = node.admission.turn(caller.as_ref(), &request) => turn,
                    _ = connection.next_frame_bytes() => break,
                };
                // The leader gives up only a dry run. Any other request keeps its connection and its
                // turn until it is answered, or hanging up would be a way around every limit.
                let is_dry_run = request.dry_run().is_some();
                let reply = async {
                    let request = node.admission.check_schemas(request).await?;
                    ask_as_latest(node, request, caller.clone()).await
                };
                tokio::select! {
                    reply = reply => reply,
                    _ = connection.next_frame_bytes(), if is_dry_run => break,
                }
            }
        };
        drop(request_memory);
        let encoded = node.admission.encode(caller.as_ref(), reply).await;
        drop(turn);
        let sending = async {
            let Some((frame, _memory)) = encoded else {
                let busy = if is_read_only { Refusal::NotReady } else { Refusal::Unconfirmed };
                let busy = busy("it is busy with large replies to others".into());
                return connection.send(&Reply::Err(busy)).await;
            };
            connection.send_bytes(&frame).await
        };
        let Ok(sent) = timeout(IDLE_MAX, sending).await else { break };
        sent?;
    }
    Ok(None)
}

/// Reads a request's frame once the budget of its sender's role has room for it, and then waits for
/// the room to decode it.
async fn receive(
    node: &Node,
    connection: &mut Connection,
    key: Option<&KeyInfo>,
) -> Result<(impl AsRef<[u8]> + Send + use<>, [Option<Share>; 2]), WireError> {
    let bytes = connection.next_frame_bytes().await?;
    let memory = node.admission.request_memory(key, bytes).await;
    let frame = connection.recv_bytes().await?;
    let decoded_memory = node.admission.decoded_memory(key, bytes).await;
    Ok((frame, [memory, decoded_memory]))
}

async fn init(node: &Node) -> Reply {
    // The workers of an earlier hosted cluster have no say, and a single process has none.
    match node.quorum.init(!node.is_hosted && !node.one_copy).await {
        Ok(cluster) => Ok(Response::Formed(cluster)),
        Err(error) if error.is_transient() => Err(Refusal::NotReady(error.to_string())),
        Err(error) => Err(Failure::CannotInit(error.to_string()).into()),
    }
}

/// Takes a step of `lazyjoin recover`. Coordinators that have lost their state have no leader, so
/// each answers for itself until the quorum is formed again.
async fn recover(node: &Node, step: RecoveryStep, caller: Option<KeyInfo>) -> Reply {
    let quorum = node.quorum.clone();
    node.quorum_runtime.run(async move { quorum.recall_members().await }).await;
    match (node.quorum.loss(), step) {
        (Some(loss), RecoveryStep::Status) => Ok(Response::RecoveryStatus(RecoveryStatus {
            cluster: loss.history.cluster,
            has_leader: false,
            state: RecoveryState::Required,
            disproved: Vec::new(),
            workers: loss.workers.into_iter().map(|worker| (worker, false)).collect(),
            tables: Vec::new(),
            settled: Vec::new(),
            standing: Vec::new(),
            renamed: Default::default(),
            unknown_tables: 0,
            may_mend: false,
        })),
        (Some(_), RecoveryStep::FormQuorum) => {
            node.quorum.recover();
            Err(Refusal::NotReady("the quorum is being formed".into()))
        }
        (_, step) => match ask_leader(node, Request::Recover(step), caller).await {
            Err(Refusal::NotInitialized | Refusal::NotLeader { leader: None }) => {
                Err(Refusal::NotReady(
                    "it has no leader, and a recovery needs every coordinator to be up, and a worker \
                     that has been in the cluster".into()
                ))
            }
            Err(Refusal::NotReady(reason)) if node.quorum.obstacle().is_some() => {
                Err(Refusal::NotReady(format!(
                    "{reason}. A recovery needs every coordinator to be up, if need be with an \
                     empty --data"
                )))
            }
            reply => reply,
        },
    }
}

pub(crate) async fn ask_leader(node: &Node, request: Request, caller: Option<KeyInfo>) -> Reply {
    if let Some(refusal) = node.refusal_for_newcomers(&request) {
        return Err(refusal);
    }
    // A cluster without workers that sits in another's seat was formed by mistake. Its empty catalog
    // must not reach the other's clients, who take the first answer that they get.
    if let Some(claim) = node.quorum.claim()
        && node.quorum.read(|replica| replica.0.roster().iter().len() == 0)
    {
        return Err(Refusal::NotReady(claim));
    }
    let mut reply = call_leader(node, |reply| Call::Request(request.into(), caller, reply)).await;
    // The leader knows nothing of the quorum's members.
    if let Ok(Response::Status(status)) = &mut reply {
        let (membership, voters) = (node.quorum.membership(), node.quorum.voters());
        let mut builds = node.quorum.builds();
        status.coordinators = membership
            .addresses()
            .map(|it| CoordinatorStatus {
                address: it.clone(),
                is_voting: voters.contains(it),
                build: builds.remove(it),
            })
            .collect();
        status.strays = node.strays();
        status.foreign_stores = node.quorum.foreign_stores();
    } else if let Ok(Response::Job(job)) = &mut reply {
        job.coordinators = node.quorum.membership().addresses().cloned().collect();
    }
    reply
}

/// Keeps a leader that a standby may have replaced from acting on its old state, or answering from it.
async fn ask_as_latest(node: &Node, request: Request, caller: Option<KeyInfo>) -> Reply {
    // With this an operator goes on without the workers that do not answer.
    let is_way_out = matches!(request, Request::Retire(..));
    let is_read_only = request.is_read_only();
    if !(is_read_only || is_way_out)
        && let Err(error @ RollCallError::Unanswered { .. }) = node.quorum.call_roll().await
    {
        return Err(Refusal::NotReady(error.to_string()));
    }
    let reply = ask_leader(node, request, caller).await;
    let is_an_answer = match &reply {
        Ok(Response::Retirement(Retirement::UnderWay { .. })) => false,
        Ok(_) | Err(Refusal::Failed(_)) => true,
        Err(_) => false,
    };
    if !is_an_answer {
        return reply;
    }
    match (node.quorum.call_roll().await, reply) {
        (Ok(()), reply) => reply,
        (Err(RollCallError::NotLeading), _) => Err(Refusal::Interrupted),
        (Err(error), Ok(Response::Status(mut status))) => {
            let reasons = status.unconfirmed.into_iter().chain([error.to_string()]);
            status.unconfirmed = Some(Vec::from_iter(reasons).join("; also, "));
            Ok(Response::Status(status))
        }
        // The operator must learn what blocks the way out. Such a refusal changes nothing.
        (Err(_), Err(Refusal::Failed(mut failure))) if is_way_out => {
            if let Failure::CannotRetire { reason, .. } = &mut failure {
                reason.push_str(" (as far as this coordinator knows without its workers)");
            }
            Err(failure.into())
        }
        (Err(error), _) if is_read_only => Err(Refusal::NotReady(error.to_string())),
        (Err(error), _) => Err(Refusal::Unconfirmed(error.to_string())),
    }
}

/// Takes one step in replacing a coordinator, and has the client ask again until it is done. Each
/// step is worked out afresh from the membership, so any leader can take the next.
async fn replace(node: &Node, old: &Address, new: &Address) -> Reply {
    let change_membership =
        |membership| call_leader(node, |reply| Call::ChangeMembership(membership, reply));
    let membership = node.quorum.membership();
    // This logs nothing, but is answered only once the membership is witnessed and a majority has
    // it.
    let coordinators = change_membership(membership.clone()).await?;
    match node.quorum.next_membership(&membership, old, new).await {
        Ok(None) => return Ok(coordinators),
        Ok(Some(_)) if *old == node.address => node.quorum.step_down().await,
        Ok(Some(next)) => drop(change_membership(next).await?),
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
        _ => Err(match node.quorum.disk_error() {
            Some(error) => Refusal::NotReady(format!("this coordinator {error}")),
            None if node.quorum.loss().is_some_and(|it| it.is_certain) => Refusal::CatalogLost,
            None if node.member_state() == MemberState::Uninitialized => Refusal::NotInitialized,
            None => match node.quorum.obstacle() {
                Some(obstacle) => Refusal::NotReady(obstacle),
                None => {
                    Refusal::NotLeader { leader: node.leader_hint().or_else(|| successor(node)) }
                }
            },
        }),
    }
}

/// Picks a present coordinator at random if this one has been replaced. It follows no leader then,
/// but may be the only one that a client knows. The choice is random because some may be down.
fn successor(node: &Node) -> Option<Address> {
    let membership = node.quorum.membership();
    let in_membership =
        membership.addresses().filter(|_| membership.index_of(&node.address).is_none());
    in_membership.choose(&mut rand::rng()).cloned()
}
