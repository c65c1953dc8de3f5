//! A pool of connections to other workers' data ports, which are kept between requests and between
//! jobs. It also times out a request whose peer falls silent.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use futures::FutureExt;
use lazyjoin_model::{Address, WorkerId};
use lazyjoin_protocol::data::{CreditGrant, DataRequest, Piece};
use lazyjoin_protocol::session::Flow;
use lazyjoin_wire::{Cap, Connection, Meter, Purpose, Security, WireError};
use tokio::time::timeout;

use super::TransferError;
use super::stats::TransferStats;
use super::trains::{Train, Trains};
use crate::pool::lock;

pub const IDLE_MAX: Duration = Duration::from_secs(300);
/// One for each of a thousand workers, where a handshake costs as much as a pull.
const IDLE_CONNECTIONS_MAX: usize = 1100;
/// Silence is counted in these steps and not by the clock, so a worker that was itself
/// paused does not blame its peers.
const SILENCE_STEP: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Connections {
    security: Security,
    /// The limit on this worker's bandwidth, if the operator has set one.
    cap: Option<Cap>,
    /// The most recently used is last.
    idle: Mutex<VecDeque<Idle>>,
    stats: Mutex<TransferStats>,
    trains: Mutex<Trains>,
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
    pub failures: u32,
    /// The size of the cluster, all of which may be asking the peer too.
    pub cluster_workers: usize,
    /// The fraction of the time spent waiting for this transfer that is reported to the leader. A tiny
    /// transfer mostly waits for a round trip, which would make a fast link look slow.
    pub weight: f32,
}

/// One request, and the pieces of its answer.
pub struct Exchange<'a> {
    monitor: Monitor<'a>,
    /// Goes back to the pool when the answer ends.
    connection: Option<Box<Connection>>,
    /// The first piece, which has been received but not yet given out.
    first: Option<Piece>,
    has_granted: bool,
    /// When the request was sent.
    asked: Instant,
    /// The train that is arriving, which ends as it begins for now, and the bytes that it still lacks.
    train: Option<(Train, u64)>,
}

/// Keeps [`TransferStats`] informed of one transfer, and fails the transfer if it stalls.
struct Monitor<'a> {
    connections: &'a Connections,
    peer: &'a Peer,
    meter: Meter,
    transfer: u64,
    waiting: bool,
    ended_well: bool,
}

impl Connections {
    pub fn new(security: Security, cap: Option<Cap>, threads: usize) -> Connections {
        let trains = Mutex::new(Trains::new(threads));
        Connections { security, cap, idle: Mutex::default(), stats: Mutex::default(), trains }
    }

    /// Sends `request`, and returns once the answer has begun. `meter` counts what arrives.
    pub async fn ask<'a>(
        &'a self,
        peer: &'a Peer,
        meter: Meter,
        request: &DataRequest,
    ) -> Result<Exchange<'a>, TransferError> {
        let unknown = || TransferError::Broken(format!("{} is not in the roster", peer.id));
        let address = peer.address.as_ref().ok_or_else(unknown)?;
        let transfer = lock(&self.stats).begin(peer.id, meter.clone());
        let begin = async |mut connection: Box<Connection>| {
            connection.attach_meter(meter.clone());
            self.cap(&connection);
            let asked = Instant::now();
            connection.send(request).await?;
            Ok((asked, connection.recv().await?, connection))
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
        let mut monitor =
            Monitor { connections: self, peer, meter, transfer, waiting: false, ended_well: false };
        let (asked, first, connection) = monitor.wait(asking).await?;
        // A copy takes its share of the link from the pulls, so it must count too.
        let train = match request {
            DataRequest::Read { stats, .. } | DataRequest::ReadPacked { stats, .. } => {
                arriving(stats.bytes, asked)
            }
            _ => None,
        };
        Ok(Exchange {
            monitor,
            connection: Some(connection),
            first: Some(first),
            has_granted: false,
            asked,
            train,
        })
    }

    /// For a request whose whole answer is a few bytes.
    pub async fn bytes(
        &self,
        peer: &Peer,
        request: &DataRequest,
    ) -> Result<bytes::Bytes, TransferError> {
        let (mut exchange, mut all) =
            (self.ask(peer, Meter::default(), request).await?, Vec::new());
        while let Some(piece) = exchange.next().await? {
            let Piece::Bytes(bytes) = piece else {
                return Err(TransferError::Broken("a block came in place of bytes".into()));
            };
            all.extend_from_slice(&bytes);
        }
        Ok(all.into())
    }

    /// Whether a new connection can be made to this data port.
    pub async fn reaches(&self, address: &Address) -> bool {
        self.security.connect_within(address, Purpose::Data, PROBE_TIMEOUT).await.is_ok()
    }

    /// Applies the bandwidth cap. Every data connection gets it, whichever end dialled. The session
    /// with the leader does not, so heartbeats never wait for it.
    pub fn cap(&self, connection: &Connection) {
        self.cap.iter().for_each(|cap| connection.attach_cap(cap));
    }

    /// Waits until the bandwidth cap allows so many bytes of traffic with object storage.
    pub async fn pay(&self, inbound_bytes: usize, outbound_bytes: usize) {
        if let Some(cap) = &self.cap {
            cap.pay(inbound_bytes, outbound_bytes).await;
        }
    }

    /// Whether the way from this peer is so fast that the processors are better saved than bytes.
    pub fn is_fast_from(&self, peer: WorkerId) -> bool {
        lock(&self.trains).is_fast_from(peer)
    }

    /// The same for this worker's own link.
    pub fn is_link_fast(&self) -> bool {
        lock(&self.trains).is_link_fast()
    }

    pub fn is_short_of_processors(&self) -> bool {
        lock(&self.trains).is_short_of_processors()
    }

    /// See [`Trains::note_processors`].
    pub fn note_processors(&self, busy: Option<Duration>, now: Instant) {
        lock(&self.trains).note_processors(busy, now);
    }

    pub fn take_flows(&self, now: Instant) -> Vec<Flow> {
        lock(&self.stats).take_flows(now)
    }

    pub fn close_old(&self, now: Instant) {
        let mut idle = lock(&self.idle);
        while idle.pop_front_if(|oldest| now - oldest.since > IDLE_MAX).is_some() {}
    }

    /// To be called when the peer's address changes.
    pub fn forget(&self, peer: WorkerId) {
        self.close_idle(|idle| idle.peer == peer);
    }

    fn close_idle(&self, is_unwanted: impl Fn(&Idle) -> bool) {
        lock(&self.idle).retain(|idle| !is_unwanted(idle));
    }

    fn take_idle(&self, peer: WorkerId) -> Option<Box<Connection>> {
        let mut idle = lock(&self.idle);
        let newest = idle.iter().rposition(|idle| idle.peer == peer)?;
        idle.remove(newest).map(|idle| idle.connection)
    }

    fn keep_idle(&self, peer: WorkerId, mut connection: Box<Connection>) {
        // This read frees TLS's read buffer, which happens only when a read finds nothing. If it does
        // find something, the peer has broken the protocol or hung up.
        if connection.recv_bytes().now_or_never().is_some() {
            return;
        }
        let mut idle = lock(&self.idle);
        // Pulls go round all senders in turn, so the oldest connection is the next to be needed.
        if idle.len() == IDLE_CONNECTIONS_MAX {
            idle.pop_back();
        }
        idle.push_back(Idle { peer, connection, since: Instant::now() });
    }
}

impl Exchange<'_> {
    /// The next piece, or nothing once the answer has ended well.
    pub async fn next(&mut self) -> Result<Option<Piece>, TransferError> {
        let connection = self.connection.as_mut().expect("nothing follows the end");
        let piece = loop {
            let piece = match self.first.take() {
                Some(first) => first,
                None => {
                    let piece = async { Ok(Piece::decode(&connection.recv_bytes().await?)?) };
                    self.monitor.wait(piece).await?
                }
            };
            let Piece::Train { bytes, ready_after_micros } = piece else { break piece };
            self.train =
                arriving(bytes, self.asked + Duration::from_micros(ready_after_micros.into()));
        };
        match (&piece, &mut self.train) {
            (Piece::Bytes(bytes), Some((_, lacking_bytes))) => {
                *lacking_bytes = lacking_bytes.saturating_sub(bytes.len() as u64)
            }
            (&Piece::Packed { saved_bytes, .. }, Some((train, lacking_bytes))) => {
                for bytes in [&mut train.bytes, lacking_bytes] {
                    *bytes = bytes.saturating_sub(saved_bytes.into());
                }
            }
            _ => {}
        }
        if let Some((mut train, _)) = self.train.take_if(|(_, lacking_bytes)| *lacking_bytes == 0) {
            train.time.end = train.time.end.max(Instant::now());
            lock(&self.monitor.connections.trains).note(self.monitor.peer.id, train);
        }
        let Piece::End(outcome) = piece else { return Ok(Some(piece)) };
        self.monitor.ended_well = true;
        // After a fault, the peer may not have read our last grant, and would take it for a request.
        if let Some(connection) =
            self.connection.take().filter(|_| outcome.is_ok() || !self.has_granted)
        {
            self.monitor.connections.keep_idle(self.monitor.peer.id, connection);
        }
        outcome.map(|()| None).map_err(TransferError::Refused)
    }

    /// Lets the peer send so many more bytes of a file.
    pub async fn grant(&mut self, bytes: u64) -> Result<(), TransferError> {
        let connection = self.connection.as_mut().expect("nothing follows the end");
        self.has_granted = true;
        self.monitor.wait(connection.send(&CreditGrant(bytes))).await
    }
}

fn arriving(bytes: u64, since: Instant) -> Option<(Train, u64)> {
    Some((Train { bytes, time: since..since }, bytes))
}

impl Monitor<'_> {
    /// Only time spent in here counts as waiting for the peer, so this worker's own slow disk is not
    /// mistaken for a slow link.
    async fn wait<T>(
        &mut self,
        operation: impl Future<Output = Result<T, WireError>>,
    ) -> Result<T, TransferError> {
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
            if lock(&self.connections.stats).is_stalled(
                self.transfer,
                silence,
                self.peer.failures,
                self.peer.cluster_workers,
            ) {
                break Err(format!("no bytes for {silence:?}"));
            }
        };
        self.set_waiting(false);
        outcome.map_err(|reason| {
            self.connections.close_idle(|idle| idle.peer == self.peer.id);
            TransferError::Broken(reason)
        })
    }

    fn set_waiting(&mut self, waiting: bool) {
        let (mut stats, Peer { id, weight, .. }) = (lock(&self.connections.stats), self.peer);
        let waiting = waiting && *weight > 0.0;
        match (std::mem::replace(&mut self.waiting, waiting), waiting) {
            (false, true) => stats.start_waiting(*id, *weight, Instant::now()),
            (true, false) => stats.stop_waiting(*id, *weight, Instant::now()),
            _ => {}
        }
    }
}

impl Drop for Monitor<'_> {
    fn drop(&mut self) {
        self.set_waiting(false);
        lock(&self.connections.stats).end(self.transfer, self.ended_well);
    }
}
