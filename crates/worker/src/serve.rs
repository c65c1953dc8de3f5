//! The data port. Each connection is served by a task of its own that holds at most two batches,
//! and no thread while it waits for its receiver. Small answers take turns at the [`crate::outflow`].

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lazyjoin_model::{FileFacts, Location, SegmentId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::{DataRequest, Grant, PIECE_BYTES_MAX, Piece, Pull};
use lazyjoin_rows::{CHUNK_BYTES, Checksummer, Content, StoredBlock};
use lazyjoin_wire::{Connection, Listener, Meter, Purpose, Role, WireError};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::node::{Node, Notice};
use crate::pool::Lane;
use crate::reading::{READ_BYTES, Reading};
use crate::runs::Encoder;
use crate::transfer::{Arrival, IDLE_MAX};

/// Several for each worker of the largest cluster.
const CONNECTIONS_MAX: usize = 6144;
/// Clients cannot take these, so readers cannot starve a join.
const KEPT_FOR_NODES: usize = 2048;
/// A peer that moves no byte for so long in the middle of a request is hung up on.
const SILENCE_MAX: Duration = Duration::from_secs(60);
const READS_PER_SIGN_OF_LIFE: usize = 16;

/// Serves until it is dropped.
pub async fn serve(node: &Arc<Node>, listener: &mut Listener) -> ! {
    let mut conversations = JoinSet::new();
    loop {
        tokio::select! {
            connection = listener.accept() => {
                let kept = if connection.role() == Role::Node { 0 } else { KEPT_FOR_NODES };
                let limit = CONNECTIONS_MAX - kept;
                if conversations.len() >= limit {
                    tracing::warn!(role = %connection.role(), limit, "too many data connections");
                } else if connection.purpose() == Purpose::Data {
                    let meter = Meter::default();
                    connection.attach_meter(meter.clone());
                    node.connections.cap(&connection);
                    conversations.spawn(Conversation { node: node.clone(), connection, meter }.run());
                }
            }
            Some(ended) = conversations.join_next() => {
                if let Err(error) = ended.expect("a conversation panicked") {
                    tracing::trace!(%error, "a data connection ended");
                }
            }
        }
    }
}

struct Conversation {
    node: Arc<Node>,
    connection: Connection,
    meter: Meter,
}

/// Why a request was not served to its end.
#[derive(Debug, thiserror::Error)]
enum Stop {
    /// This is the answer.
    #[error(transparent)]
    Fault(#[from] Fault),
    /// This ends the connection.
    #[error(transparent)]
    Wire(#[from] WireError),
}

type Served = Result<(), Stop>;

impl Conversation {
    async fn run(mut self) -> Result<(), WireError> {
        // The dialer gives up an idle connection first, so it seldom finds one closed.
        while let Ok(request) = timeout(2 * IDLE_MAX, self.connection.recv()).await {
            // Boxed, so that an idle connection does not carry a request's state.
            Box::pin(self.answer(request?)).await?;
        }
        Ok(())
    }

    async fn answer(&mut self, request: DataRequest) -> Result<(), WireError> {
        let served = match request {
            DataRequest::Pull(pull) if self.connection.role() == Role::Node => {
                self.pull(pull).await
            }
            DataRequest::Pull(_) => Err(Fault::Forbidden.into()),
            DataRequest::Excerpt { location, facts, start, bytes } => {
                self.excerpt(location, facts, start, bytes).await
            }
            DataRequest::Read { location, facts, credit_bytes } => {
                self.read(location, facts, credit_bytes).await
            }
            DataRequest::Sums { location, facts } => self.sums(location, facts).await,
            DataRequest::Chunk { location, facts, index } => {
                self.chunk(location, facts, index).await
            }
            DataRequest::Write { segment, facts } => return self.write(segment, facts).await,
        };
        match served {
            Ok(()) => self.end(Ok(())).await,
            Err(Stop::Fault(fault)) => self.end(Err(fault)).await,
            Err(Stop::Wire(error)) => Err(error),
        }
    }

    async fn pull(&mut self, pull: Pull) -> Served {
        let mut next = Some(Encoder::new(self.node.clone(), &pull)?.encode());
        let (mut is_first, mut key_rows_sent) = (true, 0);
        while let Some(encoding) = next {
            let mut batch = encoding.await?;
            if std::mem::take(&mut is_first) && batch.rest.is_none() {
                self.await_outflow().await?;
            }
            // Buffers are short when many receivers are slow, and working ahead would not help them.
            next = batch.rest.take_if(|_| !batch.is_lean).map(Encoder::encode);
            key_rows_sent += StoredBlock::key_rows(&batch.blocks);
            for StoredBlock { side, content, partition, rows, handle } in batch.blocks.drain(..) {
                let (keys_only, bytes) = (content == Content::Keys, handle.bytes());
                self.connection.queue(&Piece::Block { side, keys_only, partition, rows, bytes })?;
                let mut parts = handle.parts(&self.node);
                while let Some(part) = parts.next().await? {
                    self.queue_bytes(part).await?;
                }
            }
            if batch.dropped.rows > 0 {
                self.connection.queue(&Piece::Dropped(batch.dropped))?;
            }
            if next.is_some() || batch.rest.is_some() {
                self.flush().await?;
            }
            next = next.or_else(|| batch.rest.map(Encoder::encode));
        }
        if pull.wants_keys() {
            self.connection.queue(&Piece::KeyRows(key_rows_sent))?;
        }
        Ok(())
    }

    /// A receiver says nothing more until it has its answer, unless it hangs up.
    async fn await_outflow(&mut self) -> Result<(), WireError> {
        tokio::select! {
            biased;
            () = self.node.outflow.admit(self.connection.unacknowledged()) => Ok(()),
            heard = self.connection.recv_bytes() => heard.and(Err(broken(std::io::ErrorKind::InvalidData))),
        }
    }

    async fn read(
        &mut self,
        location: Location,
        facts: FileFacts,
        mut credit_bytes: u64,
    ) -> Served {
        let node = self.node.clone();
        let step = |reading: Option<Reading>| {
            let (shared, location) = (node.clone(), location.clone());
            node.disk.streams.run_in(Lane::Steady, move |cancelled| {
                let room = shared.buffers.buffer(READ_BYTES as u64 / 2);
                let mut reading =
                    reading.map_or_else(|| Reading::open(shared, location, facts), Ok)?;
                let bytes = reading.read(room.bytes())?;
                if reading.is_at_end() {
                    reading.verify(cancelled)?;
                }
                Ok::<_, Fault>((bytes, room, Some(reading).filter(|reading| !reading.is_at_end())))
            })
        };
        let mut next = Some(step(None));
        while let Some(reading) = next {
            let (bytes, _room, rest) = reading.await?;
            next = rest.map(|reading| step(Some(reading)));
            let mut bytes = Bytes::from(bytes);
            while !bytes.is_empty() {
                if credit_bytes == 0 {
                    self.flush().await?;
                    Grant(credit_bytes) = patiently(&self.meter, self.connection.recv()).await?;
                }
                let allowed = bytes.split_to(credit_bytes.min(bytes.len() as u64) as usize);
                credit_bytes -= allowed.len() as u64;
                self.queue_bytes(allowed).await?;
            }
        }
        Ok(())
    }

    async fn excerpt(
        &mut self,
        location: Location,
        facts: FileFacts,
        start: u64,
        bytes: u32,
    ) -> Served {
        let end = start.saturating_add(bytes.into());
        if end > facts.bytes || bytes as usize > PIECE_BYTES_MAX {
            return Err(Fault::Forbidden.into());
        }
        let node = self.node.clone();
        let read = move || Reading::open(node, location, facts)?.read_at(start..end);
        let bytes = self.node.disk.streams.run(read).await?;
        self.await_outflow().await?;
        Ok(self.queue_bytes(bytes.into()).await?)
    }

    /// Hashes a piece at a time, so that a large file holds no thread for long.
    async fn sums(&mut self, location: Location, facts: FileFacts) -> Served {
        let mut known = self.node.sums.get(facts.checksum);
        let mut reading = None;
        let sums = loop {
            if let Some(sums) = known {
                break sums;
            }
            let (node, location) = (self.node.clone(), location.clone());
            let step = self.node.disk.streams.run_in(Lane::Steady, move |cancelled| {
                let open = || Reading::open(node.clone(), location, facts);
                let mut reading = reading.map_or_else(open, Ok)?;
                for _ in 0..READS_PER_SIGN_OF_LIFE {
                    reading.read(READ_BYTES)?;
                }
                let sums = reading.is_at_end().then(|| reading.verify(cancelled)).transpose()?;
                Ok::<_, Fault>((sums.map(|sums| node.sums.insert(sums)), Some(reading)))
            });
            (known, reading) = step.await?;
            self.connection.queue(&Piece::Bytes(Bytes::new()))?;
            self.flush().await?;
        };
        Ok(self.queue_bytes(sums.encode().into()).await?)
    }

    /// The reader checks the chunk. It is checked here too, so that a damaged copy is made again.
    async fn chunk(&mut self, location: Location, facts: FileFacts, index: u64) -> Served {
        let mut start = index.saturating_mul(CHUNK_BYTES).min(facts.bytes);
        let end = start.saturating_add(CHUNK_BYTES).min(facts.bytes);
        let mut checksummer = Checksummer::new();
        while start < end {
            let (node, location) = (self.node.clone(), location.clone());
            let step = self.node.disk.streams.run(move || {
                let room = node.buffers.buffer(READ_BYTES as u64);
                let reading = Reading::open(node.clone(), location, facts)?;
                let bytes = reading.read_at(start..end.min(start + room.bytes() as u64))?;
                checksummer.update(&bytes);
                start += bytes.len() as u64;
                if let Some(sums) = node.sums.get(facts.checksum).filter(|_| start == end)
                    && checksummer.clone().finish().hash(0) != sums.hash(index)
                {
                    return Err(reading.condemn(Fault::Changed));
                }
                Ok((bytes, room, start, checksummer))
            });
            let (bytes, _room);
            (bytes, _room, start, checksummer) = step.await?;
            self.queue_bytes(bytes.into()).await?;
        }
        Ok(())
    }

    /// A refusal is sent at once, but the upload is read to its end, since closing on unread bytes
    /// could destroy the refusal before the client sees it.
    async fn write(&mut self, segment: SegmentId, facts: FileFacts) -> Result<(), WireError> {
        let mut arrival = Some(Arrival::new(self.node.clone(), segment, facts));
        if !matches!(self.connection.role(), Role::Node | Role::Client) {
            arrival = None;
            self.end(Err(Fault::Forbidden)).await?;
        }
        loop {
            match (patiently(&self.meter, self.connection.recv()).await?, arrival.take()) {
                (Piece::Bytes(bytes), Some(mut file)) => match file.append(&bytes).await {
                    Ok(()) => arrival = Some(file),
                    Err(fault) => self.end(Err(fault)).await?,
                },
                (Piece::Bytes(_), None) => {}
                (Piece::End(Ok(())), Some(file)) => {
                    let committed = file.commit().await;
                    // Even on failure: the file may be there, and only its sync have failed.
                    self.node.notices.send(Notice::Uploaded(segment.job)).ok();
                    return self.end(committed).await;
                }
                (Piece::End(Err(fault)), Some(_)) => return self.end(Err(fault)).await,
                (Piece::End(_), None) => return Ok(()),
                (Piece::Block { .. } | Piece::Dropped(_) | Piece::KeyRows(_), _) => {
                    return Err(broken(std::io::ErrorKind::InvalidData));
                }
            }
        }
    }

    async fn queue_bytes(&mut self, mut bytes: Bytes) -> Result<(), WireError> {
        while !bytes.is_empty() {
            let piece = bytes.split_to(bytes.len().min(PIECE_BYTES_MAX));
            self.connection.queue(&Piece::Bytes(piece))?;
            if self.connection.queued_bytes() >= PIECE_BYTES_MAX / 2 {
                self.flush().await?;
            }
        }
        Ok(())
    }

    async fn end(&mut self, outcome: Result<(), Fault>) -> Result<(), WireError> {
        self.connection.queue(&Piece::End(outcome))?;
        self.flush().await
    }

    async fn flush(&mut self) -> Result<(), WireError> {
        patiently(&self.meter, self.connection.flush()).await
    }
}

/// Waits for as long as bytes keep moving.
async fn patiently<T>(
    meter: &Meter,
    operation: impl Future<Output = Result<T, WireError>>,
) -> Result<T, WireError> {
    let moved = || meter.bytes_read() + meter.bytes_written();
    let mut operation = std::pin::pin!(operation);
    loop {
        let before = moved();
        match timeout(SILENCE_MAX, &mut operation).await {
            Ok(outcome) => return outcome,
            Err(_) if moved() == before => return Err(broken(std::io::ErrorKind::TimedOut)),
            Err(_) => {}
        }
    }
}

fn broken(kind: std::io::ErrorKind) -> WireError {
    WireError::Io(kind.into())
}
