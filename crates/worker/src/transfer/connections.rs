//! Connections to other workers' data ports, kept between requests and between jobs.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use futures::FutureExt;
use lazyjoin_model::{Address, WorkerId};
use lazyjoin_protocol::data::{DataRequest, Grant, Piece};
use lazyjoin_protocol::session::Flow;
use lazyjoin_wire::{Cap, Connection, Meter, Purpose, Security, WireError};
use tokio::time::timeout;

use super::Setback;
use super::gauges::Gauges;
use crate::pool::lock;

pub const IDLE_MAX: Duration = Duration::from_secs(300);
/// One for each worker of the largest cluster, where a handshake costs as much as a pull.
const IDLE_CONNECTIONS_MAX: usize = 1100;
/// Silence is counted in these steps and not by the clock, so a paused worker blames nobody.
const SILENCE_STEP: Duration = Duration::from_millis(500);

pub struct Connections {
    security: Security,
    cap: Option<Cap>,
    /// The most recently used is last.
    idle: Mutex<VecDeque<Idle>>,
    gauges: Mutex<Gauges>,
}

struct Idle {
    peer: WorkerId,
    connection: Box<Connection>,
    since: Instant,
}

#[derive(Clone, Debug)]
pub struct Peer {
    pub id: WorkerId,
    /// Absent if the roster does not have the peer yet.
    pub address: Option<Address>,
    /// How many transfers from it have failed in a row.
    pub strikes: u32,
    /// How many workers may be asking it too.
    pub rivals: usize,
    /// The part of the wait for this transfer that is reported. That for a tiny one is mostly a
    /// round trip, and would make a fast link look slow.
    pub weight: f32,
}

/// One request, and the pieces of its answer.
pub struct Exchange<'a> {
    watch: Watch<'a>,
    /// Goes back to the pool with the answer's end.
    connection: Option<Box<Connection>>,
    first: Option<Piece>,
    has_granted: bool,
}

struct Watch<'a> {
    connections: &'a Connections,
    peer: &'a Peer,
    meter: Meter,
    transfer: u64,
    waiting: bool,
    ended_well: bool,
}

impl Connections {
    pub fn new(security: Security, cap: Option<Cap>) -> Connections {
        Connections { security, cap, idle: Mutex::default(), gauges: Mutex::default() }
    }

    /// Sends `request`, and returns once the answer has begun. `meter` counts what arrives.
    pub async fn ask<'a>(
        &'a self,
        peer: &'a Peer,
        meter: Meter,
        request: &DataRequest,
    ) -> Result<Exchange<'a>, Setback> {
        let unknown = || Setback::Broken(format!("{} is not in the roster", peer.id));
        let address = peer.address.as_ref().ok_or_else(unknown)?;
        let transfer = lock(&self.gauges).begin(peer.id, meter.clone());
        let begin = async |mut connection: Box<Connection>| {
            connection.attach_meter(meter.clone());
            self.cap(&connection);
            connection.send(request).await?;
            Ok((connection.recv().await?, connection))
        };
        let asking = async {
            // A connection may have died while it was idle, which says nothing of the peer now.
            if let Some(connection) = self.take_idle(peer.id) {
                match begin(connection).await {
                    Ok(begun) => return Ok(begun),
                    Err(_) => self.close_idle(|idle| idle.peer == peer.id),
                }
            }
            begin(Box::new(self.security.connect(address, Purpose::Data).await?)).await
        };
        let meter = meter.clone();
        let mut watch =
            Watch { connections: self, peer, meter, transfer, waiting: false, ended_well: false };
        let (first, connection) = watch.wait(asking).await?;
        Ok(Exchange { watch, connection: Some(connection), first: Some(first), has_granted: false })
    }

    /// Every data connection passes here, whichever end dialled. Sessions do not, so never wait.
    pub fn cap(&self, connection: &Connection) {
        self.cap.iter().for_each(|cap| connection.attach_cap(cap));
    }

    /// Traffic with S3 counts against the same cap.
    pub async fn pay(&self, inbound_bytes: usize, outbound_bytes: usize) {
        if let Some(cap) = &self.cap {
            cap.pay(inbound_bytes, outbound_bytes).await;
        }
    }

    pub fn take_flows(&self, now: Instant) -> Vec<Flow> {
        lock(&self.gauges).take_flows(now)
    }

    pub fn close_old(&self, now: Instant) {
        let mut idle = lock(&self.idle);
        while idle.pop_front_if(|oldest| now - oldest.since > IDLE_MAX).is_some() {}
    }

    /// The id has gone to another worker.
    pub fn forget(&self, peer: WorkerId) {
        self.close_idle(|idle| idle.peer == peer);
    }

    fn close_idle(&self, doomed: impl Fn(&Idle) -> bool) {
        lock(&self.idle).retain(|idle| !doomed(idle));
    }

    fn take_idle(&self, peer: WorkerId) -> Option<Box<Connection>> {
        let mut idle = lock(&self.idle);
        let newest = idle.iter().rposition(|idle| idle.peer == peer)?;
        idle.remove(newest).map(|idle| idle.connection)
    }

    fn keep_idle(&self, peer: WorkerId, mut connection: Box<Connection>) {
        // TLS gives up its read buffer only when a read finds nothing. Anything else ends the connection.
        if connection.recv_bytes().now_or_never().is_some() {
            return;
        }
        let mut idle = lock(&self.idle);
        if idle.len() == IDLE_CONNECTIONS_MAX {
            idle.pop_front();
        }
        idle.push_back(Idle { peer, connection, since: Instant::now() });
    }
}

impl Exchange<'_> {
    /// The next piece, or nothing once the answer has ended well.
    pub async fn next(&mut self) -> Result<Option<Piece>, Setback> {
        let connection = self.connection.as_mut().expect("nothing follows the end");
        let piece = match self.first.take() {
            Some(first) => first,
            None => self.watch.wait(connection.recv()).await?,
        };
        let Piece::End(outcome) = piece else { return Ok(Some(piece)) };
        self.watch.ended_well = true;
        // A grant may have crossed a fault on the way.
        if let Some(connection) =
            self.connection.take().filter(|_| outcome.is_ok() || !self.has_granted)
        {
            self.watch.connections.keep_idle(self.watch.peer.id, connection);
        }
        outcome.map(|()| None).map_err(Setback::Refused)
    }

    pub async fn grant(&mut self, bytes: u64) -> Result<(), Setback> {
        let connection = self.connection.as_mut().expect("nothing follows the end");
        self.has_granted = true;
        self.watch.wait(connection.send(&Grant(bytes))).await
    }
}

impl Watch<'_> {
    /// Only time spent in here counts as waiting for the peer, so a slow disk here blames nobody.
    async fn wait<T>(
        &mut self,
        operation: impl Future<Output = Result<T, WireError>>,
    ) -> Result<T, Setback> {
        let mut operation = std::pin::pin!(operation);
        let mut silence = Duration::ZERO;
        self.set_waiting(true);
        let outcome = loop {
            let before = self.meter.bytes_read();
            if let Ok(outcome) = timeout(SILENCE_STEP, &mut operation).await {
                break outcome.map_err(|error| error.to_string());
            }
            let heard = self.meter.bytes_read() > before;
            silence = if heard { Duration::ZERO } else { silence + SILENCE_STEP };
            if lock(&self.connections.gauges).is_stalled(
                self.transfer,
                silence,
                self.peer.strikes,
                self.peer.rivals,
            ) {
                break Err(format!("no bytes for {silence:?}"));
            }
        };
        self.set_waiting(false);
        outcome.map_err(|reason| {
            self.connections.close_idle(|idle| idle.peer == self.peer.id);
            Setback::Broken(reason)
        })
    }

    fn set_waiting(&mut self, waiting: bool) {
        let (mut gauges, Peer { id, weight, .. }) = (lock(&self.connections.gauges), self.peer);
        let waiting = waiting && *weight > 0.0;
        match (std::mem::replace(&mut self.waiting, waiting), waiting) {
            (false, true) => gauges.start_waiting(*id, *weight, Instant::now()),
            (true, false) => gauges.stop_waiting(*id, *weight, Instant::now()),
            _ => {}
        }
    }
}

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        self.set_waiting(false);
        lock(&self.connections.gauges).end(self.transfer, self.ended_well);
    }
}
