//! Carries a worker's session between its socket and the leader.

use std::time::{Duration, Instant};

use lazyjoin_model::WitnessedPosition;
use lazyjoin_protocol::session::{Event, Heartbeat, Hello, HelloReply, Order};
use lazyjoin_protocol::sizes::frames;
use lazyjoin_quorum::rules::WorkerReport;
use lazyjoin_wire::{Connection, Receiver, Sender, WireError};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;

use crate::term::{Call, Enrolment, Session, SessionId, Term};
use crate::{FRAME_BYTES_MAX, Node};

/// How long a connection may be silent before its hello, or before its first report.
const SILENCE_MAX: Duration = Duration::from_secs(60);
const ORDERS_PER_FRAME_MAX: usize = 1024;

pub(crate) async fn serve(node: &Node, mut connection: Connection) -> Result<(), WireError> {
    connection.set_frame_limit(FRAME_BYTES_MAX);
    let mut first_heard = None;
    // A worker may ask again on the same connection, until there is a leader.
    while let Ok(hello) = timeout(SILENCE_MAX, connection.recv::<Hello>()).await {
        let hello = hello?;
        let (address, place) = (hello.address.clone(), hello.incarnation.place());
        let is_stable = !hello.site.is_ephemeral();
        node.note_caller(&hello);
        let outcome = admit(node, hello, &mut first_heard).await;
        if let Outcome::Refused(HelloReply::Retired) = outcome {
            node.forget_caller(&address);
        }
        match outcome {
            Outcome::Session(term, session) => {
                let overhear = |event: &Event| match event {
                    Event::Heartbeat(Heartbeat { times: Some(times), .. }) => {
                        let age = term.started_at.elapsed().saturating_sub(times.leader_sent_at);
                        node.quorum.note_follower(&address, place, age)
                    }
                    Event::Present(number) => node.quorum.note_present(&address, *number),
                    _ => {}
                };
                let roll_calls = is_stable.then(|| node.quorum.roll_calls());
                return carry(connection, &term, session, roll_calls, overhear).await;
            }
            Outcome::Refused(reply) => connection.send(&reply).await?,
            Outcome::Deposed => break,
        }
    }
    Ok(())
}

enum Outcome {
    Session(Term, Session),
    Refused(HelloReply),
    Deposed,
}

/// Passes a hello to the leader, unless the log position that the worker has witnessed shows that
/// this is the wrong cluster or an old leader. `first_heard` is when this connection first showed a later term.
async fn admit(
    node: &Node,
    hello: Hello,
    first_heard: &mut Option<(WitnessedPosition, Instant)>,
) -> Outcome {
    // When a host replaces a coordinator, it begins a new cluster at the same address. The old
    // cluster's workers must not stop that one from forming, and return to it with empty disks.
    let position = hello.witnessed_position.filter(|_| !node.is_hosted);
    // This coordinator's disk may be old or empty. Another cluster's revocations do not count here.
    if position.is_some_and(|it| node.quorum.cluster().is_none_or(|own| own == it.cluster)) {
        node.security.revoke(hello.revoked.iter().copied());
    }
    let (place, promise) = (hello.incarnation.place(), hello.promise);
    let report = WorkerReport { position, is_from_memory: hello.has_witnessed, place, promise };
    match hello.site.is_ephemeral() {
        true => node.quorum.hear_ephemeral(hello.address.clone(), report),
        false => node.quorum.witness(hello.address.clone(), report),
    }
    position.inspect(|&it| node.quorum.hear_of_coordinators(it, &hello.coordinators));
    let term = node.term.borrow().clone();
    // The lead is confirmed after the hello has arrived, so that a worker never joins a leader that
    // was deposed before the worker read its witnessed position.
    let confirmed = match term {
        Some(term) => node.confirm(term.number).await.map(|current| (term, current)),
        None => None,
    };
    let Some((term, current)) = confirmed else {
        return Outcome::Refused(match node.quorum.wanted_promise() {
            Some(promise) => HelloReply::PromiseWanted(promise),
            None => HelloReply::NotLeader { leader: node.leader_hint() },
        });
    };
    let witnessed = hello.witnessed_position;
    if witnessed.is_some_and(|position| position.cluster != term.cluster) {
        if let Some(position) = position.filter(|_| !hello.site.is_ephemeral()) {
            let _closed_if_deposed = term.calls.send(Call::Stray(hello.address, position)).await;
        }
        return Outcome::Refused(match node.is_hosted {
            true => HelloReply::Retired,
            false => HelloReply::WrongCluster { cluster: term.cluster },
        });
    }
    // A welcome overwrites the position, so the worker keeps it until what it proves has been logged.
    if let Some(epoch) = witnessed.and_then(|position| gap_disproved_by(position, node)) {
        let _closed_if_deposed = term.calls.send(Call::StaleFounding { epoch }).await;
        return Outcome::Refused(HelloReply::NotLeader { leader: None });
    }
    // This coordinator led after the worker had read its position. So a later term there is of an
    // epoch that has ended, and that was numbered by a clock which has since jumped back. A quorum
    // that an operator's recovery has left behind looks the same from here, but it has lost its
    // witnesses to the new one.
    if let Some(stale) = witnessed.filter(|position| position.term > term.number) {
        first_heard.take_if(|(position, _)| *position != stale);
        let age = first_heard.get_or_insert((stale, Instant::now())).1.elapsed();
        return Outcome::Refused(match node.quorum.is_followed_within(age) {
            true => HelloReply::Superseded { stale, current },
            false => HelloReply::NotLeader { leader: None },
        });
    }
    let (sender, session) = oneshot::channel();
    let call = Call::Hello { hello, may_have_rival: node.quorum.may_have_rival(), session: sender };
    let _closed_if_deposed = term.calls.send(call).await;
    match session.await {
        Ok(Ok(session)) => Outcome::Session(term, session),
        Ok(Err(reply)) => Outcome::Refused(reply),
        Err(_) => Outcome::Deposed,
    }
}

/// The epoch of the oldest open gap in which this position lies. After a jump of the clocks, only the history of the
/// present epoch can tell that.
fn gap_disproved_by(position: WitnessedPosition, node: &Node) -> Option<u64> {
    let present = node.quorum.bootstrap_disproved_by(position);
    node.quorum.read(|replica| {
        let mut gaps = replica.0.recovery().open_gaps();
        gaps.find(|gap| gap.spans(position) || Some(gap.epoch) == present).map(|gap| gap.epoch)
    })
}

/// Runs a session until either side ends it. `overhear` sees each event before the leader does.
async fn carry(
    connection: Connection,
    term: &Term,
    session: Session,
    roll_calls: Option<watch::Receiver<u64>>,
    overhear: impl Fn(&Event),
) -> Result<(), WireError> {
    let Session { id, orders, ended, enrolment } = session;
    let welcome =
        HelloReply::Welcome { worker: id.worker, cluster: term.cluster, term: term.number };
    if let Some(key) = connection.key() {
        let _closed_if_deposed = term.calls.send(Call::KeyInUse(key.clone())).await;
    }
    let (sender, receiver) = connection.split();
    let outcome = tokio::select! {
        () = ended.cancelled() => Ok(()),
        outcome = send_orders(sender, welcome, orders, roll_calls, enrolment) => outcome,
        outcome = receive_events(receiver, id, &term.calls, overhear) => outcome,
    };
    let _closed_if_deposed = term.calls.send(Call::SessionEnded(id)).await;
    outcome
}

async fn send_orders(
    mut sender: Sender,
    welcome: HelloReply,
    mut orders: mpsc::Receiver<Order>,
    mut roll_calls: Option<watch::Receiver<u64>>,
    mut enrolment: Enrolment,
) -> Result<(), WireError> {
    sender.send(&welcome).await?;
    let mut batch = Vec::new();
    // A worker takes its first frame for the leader's greeting, so the latest roll call comes after that.
    orders.recv_many(&mut batch, ORDERS_PER_FRAME_MAX).await;
    roll_calls.iter_mut().for_each(watch::Receiver::mark_changed);
    while !batch.is_empty() {
        for frame in frames(&batch) {
            sender.send(frame).await?;
        }
        batch.clear();
        let roll_call = async {
            let roll_calls = roll_calls.as_mut()?;
            // The quorum weighs an answer by its own state, which must first show if this worker is in doubt.
            enrolment.logged().await?;
            roll_calls.changed().await.ok().map(|()| *roll_calls.borrow_and_update())
        };
        tokio::select! {
            _ = orders.recv_many(&mut batch, ORDERS_PER_FRAME_MAX) => {}
            Some(number) = roll_call => batch.push(Order::RollCall(number)),
        }
    }
    Ok(())
}

async fn receive_events(
    mut receiver: Receiver,
    id: SessionId,
    calls: &mpsc::Sender<Call>,
    overhear: impl Fn(&Event),
) -> Result<(), WireError> {
    let Ok(retained) = timeout(SILENCE_MAX, receiver.recv()).await else { return Ok(()) };
    let mut call = Call::RetainedWork(id, retained?);
    while calls.send(call).await.is_ok() {
        let events: Vec<Event> = receiver.recv().await?;
        events.iter().for_each(&overhear);
        call = Call::Events(id, events);
    }
    Ok(())
}
