//! Carries a worker's session between its socket and the leader.

use std::time::Duration;

use lazyjoin_protocol::session::{Greeting, Hello, Order};
use lazyjoin_wire::{Connection, Receiver, Sender, WireError};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::term::{Call, Session, SessionId, Term};
use crate::{FRAME_BYTES_MAX, Node};

/// A worker that has nothing to report still sends heartbeats, so this much silence is the end.
const SILENCE_MAX: Duration = Duration::from_secs(60);
const ORDERS_PER_FRAME_MAX: usize = 1024;

pub(crate) async fn serve(node: &Node, mut connection: Connection) -> Result<(), WireError> {
    connection.set_frame_limit(FRAME_BYTES_MAX);
    // A worker may ask again on the same connection, until there is a leader.
    while let Ok(hello) = timeout(SILENCE_MAX, connection.recv::<Hello>()).await {
        match admit(node, hello?).await {
            Admission::Session(term, session) => return carry(connection, &term, session).await,
            Admission::Refused(greeting) => connection.send(&greeting).await?,
            Admission::Deposed => break,
        }
    }
    Ok(())
}

enum Admission {
    Session(Term, Session),
    Refused(Greeting),
    Deposed,
}

async fn admit(node: &Node, hello: Hello) -> Admission {
    node.quorum.witness(hello.address.clone(), hello.mark);
    let term = node.term.borrow().clone();
    // A worker must not take up with a leader that was deposed before the worker read its mark.
    let term = match term {
        Some(term) if node.still_leads(term.number).await => term,
        _ => return Admission::Refused(Greeting::Elsewhere { leader: node.leader_hint() }),
    };
    if hello.mark.is_some_and(|mark| mark.cluster != term.cluster) {
        return Admission::Refused(Greeting::Stranger { cluster: term.cluster });
    }
    // This leader has been deposed, and does not know it yet.
    if hello.mark.is_some_and(|mark| mark.term > term.number) {
        return Admission::Refused(Greeting::Elsewhere { leader: None });
    }
    let (sender, session) = oneshot::channel();
    let _closed_if_deposed = term.calls.send(Call::Hello(hello, sender)).await;
    match session.await {
        Ok(Some(session)) => Admission::Session(term, session),
        Ok(None) => Admission::Refused(Greeting::Retired),
        Err(_) => Admission::Deposed,
    }
}

async fn carry(connection: Connection, term: &Term, session: Session) -> Result<(), WireError> {
    let Session { id, orders, ended } = session;
    let welcome = Greeting::Welcome { worker: id.worker, cluster: term.cluster, term: term.number };
    let (sender, receiver) = connection.split();
    let outcome = tokio::select! {
        () = ended.cancelled() => Ok(()),
        outcome = send_orders(sender, welcome, orders) => outcome,
        outcome = receive_events(receiver, id, &term.calls) => outcome,
    };
    let _closed_if_deposed = term.calls.send(Call::Goodbye(id)).await;
    outcome
}

async fn send_orders(
    mut sender: Sender,
    welcome: Greeting,
    mut orders: mpsc::Receiver<Order>,
) -> Result<(), WireError> {
    sender.send(&welcome).await?;
    let mut frame = Vec::new();
    while orders.recv_many(&mut frame, ORDERS_PER_FRAME_MAX).await > 0 {
        sender.send(&frame).await?;
        frame.clear();
    }
    Ok(())
}

async fn receive_events(
    mut receiver: Receiver,
    id: SessionId,
    calls: &mpsc::Sender<Call>,
) -> Result<(), WireError> {
    let Ok(holdings) = timeout(SILENCE_MAX, receiver.recv()).await else { return Ok(()) };
    let mut call = Call::Holdings(id, holdings?);
    while calls.send(call).await.is_ok() {
        call = Call::Events(id, receiver.recv().await?);
    }
    Ok(())
}
