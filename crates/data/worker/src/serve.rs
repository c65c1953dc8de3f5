//! The server on the data port, from which other workers pull blocks and anyone fetches or uploads files.
//!
//! Each connection has an async task of its own and carries one request at a time. While it waits for
//! its receiver, it holds at most two batches of data and no thread, so a slow receiver cannot stall
//! the others. Small answers wait for their turn at the [`crate::outflow`].
//!
//! Nodes may ask for anything. Every request of a reader or a client passes
//! [`DataConnection::authorize`] before any file is looked at.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use lazyjoin_model::{FileStats, Location};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::{
    CHUNK_RANGES_MAX, CreditGrant, DataRequest, PIECE_BYTES_MAX, Piece, Pull,
};
use lazyjoin_protocol::session::Access;
use lazyjoin_rows::{CHUNK_BYTES, Checksummer, ChunkSums, Content, StoredBlock};
use lazyjoin_wire::{
    Connection, Listener, Meter, Purpose, Role, Shares, WireError, decode_within, descriptor_limit,
};
use serde::de::DeserializeOwned;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::folder_pool::Threads;
use crate::inspection::inspect;
use crate::node::{Node, Notice};
use crate::read_steps::ReadSteps;
use crate::reader::{CheckedReader, READ_BYTES};
use crate::runs::Encoder;
use crate::sieve;
use crate::transfer::{IDLE_MAX, IncomingFile, Packer, TRAIN_BYTES_MIN};

/// Several for each worker of the largest cluster.
const CONNECTIONS_MAX: usize = 6144;
/// Clients and readers cannot take these connections, so they cannot starve a join.
const KEPT_FOR_NODES: usize = 2048;
/// Readers get one connection for so many of the process's descriptors, and so do clients. Each
/// connection can hold a file open as well, and connections that are still in their handshake can take half, so a quarter
/// of the descriptors is always left for joins and the store.
const DESCRIPTORS_PER_OUTSIDER: u64 = 16;
/// The largest message of a client is a piece of an upload. A reader's upload is read too, so that
/// it hears why that is refused.
const OUTSIDER_FRAME_BYTES_MAX: usize = PIECE_BYTES_MAX + (1 << 10);
/// A decoded request is held until it is answered. It needs room for a path and the ranges of a chunk.
const OUTSIDER_REQUEST_BYTES_MAX: usize = 24 << 10;
/// A peer that moves no byte for so long in the middle of a request is hung up on.
const SILENCE_MAX: Duration = Duration::from_secs(60);
const KEEPALIVE_GAP: Duration = Duration::from_millis(500);

/// Serves until it is dropped.
pub async fn serve(node: &Arc<Node>, listener: &mut Listener) -> ! {
    let mut connections = JoinSet::new();
    let outsiders_max = (descriptor_limit() / DESCRIPTORS_PER_OUTSIDER).max(1);
    let outsiders_max = outsiders_max.min(node.budget.outsiders_max);
    let slots = |count: u64| Shares::with_reserve(count.min(CONNECTIONS_MAX as u64) as usize);
    let [nodes, clients, readers] = [u64::MAX, outsiders_max, outsiders_max].map(slots);
    loop {
        tokio::select! {
            mut connection = listener.accept() => {
                if connection.role() != Role::Node {
                    connection.set_frame_limit(OUTSIDER_FRAME_BYTES_MAX);
                }
                let (slots, kept) = match connection.role() {
                    Role::Node => (&nodes, 0),
                    Role::Client => (&clients, KEPT_FOR_NODES),
                    Role::Reader => (&readers, KEPT_FOR_NODES),
                };
                let slot = slots.try_take(connection.key(), 1);
                if slot.is_none() || connections.len() >= CONNECTIONS_MAX - kept {
                    tracing::warn!(role = %connection.role(), "too many data connections");
                } else if connection.purpose() == Purpose::Data {
                    let meter = Meter::default();
                    connection.attach_meter(meter.clone());
                    node.connections.cap(&connection);
                    let served = DataConnection { node: node.clone(), connection, meter };
                    connections.spawn(served.run().inspect(|_| drop(slot)));
                }
            }
            Some(ended) = connections.join_next() => {
                if let Err(error) = ended.expect("a data connection panicked") {
                    tracing::trace!(%error, "a data connection ended");
                }
            }
        }
    }
}

struct DataConnection {
    node: Arc<Node>,
    connection: Connection,
    meter: Meter,
}

/// Why a request was not served to its end.
#[derive(Debug, thiserror::Error)]
enum Stop {
    /// The fault is sent as the answer, and the connection can be used again.
    #[error(transparent)]
    Fault(#[from] Fault),
    /// The connection is closed.
    #[error(transparent)]
    Wire(#[from] WireError),
}

type Served = Result<(), Stop>;

impl DataConnection {
    async fn run(mut self) -> Result<(), WireError> {
        // The peer closes an idle connection sooner than this, so it seldom finds one closed.
        while let Ok(request) =
            timeout(2 * IDLE_MAX, next(&mut self.connection, OUTSIDER_REQUEST_BYTES_MAX)).await
        {
            // Boxed, so that an idle connection does not carry a request's state.
            Box::pin(self.answer(request?)).await?;
        }
        Ok(())
    }

    async fn answer(&mut self, request: DataRequest) -> Result<(), WireError> {
        if let Err(fault) = self.authorize(&request).await {
            self.end(Err(fault)).await?;
            return match request {
                DataRequest::Write { .. } => self.receive(None).await,
                _ => Ok(()),
            };
        }
        let served = match request {
            DataRequest::Pull(pull) => self.pull(pull).await,
            DataRequest::ReadRange { location, stats, start, bytes } => {
                self.read_range(location, stats, start, bytes).await
            }
            DataRequest::Read { location, stats, credit_bytes } => {
                self.read(location, stats, credit_bytes, false).await
            }
            DataRequest::ReadPacked { segment, stats, credit_bytes } => {
                self.read(Location::Store(segment), stats, credit_bytes, true).await
            }
            DataRequest::ChunkChecksums { location, stats } => {
                self.chunk_checksums(location, stats).await
            }
            DataRequest::Chunk { location, stats, index, ranges } => {
                self.chunk(location, stats, index, &ranges).await
            }
            DataRequest::SieveKeys { job, split, is_holder } => {
                self.send_when_ready(sieve::serve(self.node.clone(), job, split, is_holder)).await
            }
            DataRequest::Posted(number) => {
                self.send_when_ready(std::future::ready(Ok(self.node.postings.get(number)))).await
            }
            DataRequest::Write { segment, stats } => {
                let file = IncomingFile::new(self.node.clone(), segment, stats);
                return self.receive(Some(file)).await;
            }
            DataRequest::Inspect(inspection) => {
                let inspected = inspect(&self.node, inspection).await;
                self.connection.queue(&inspected)?;
                return self.flush().await;
            }
            DataRequest::S3Endpoint => {
                self.connection.queue(&self.node.s3_endpoint.get())?;
                return self.flush().await;
            }
        };
        match served {
            Ok(()) => self.end(Ok(())).await,
            Err(Stop::Fault(fault)) => self.end(Err(fault)).await,
            Err(Stop::Wire(error)) => Err(error),
        }
    }

    async fn authorize(&mut self, request: &DataRequest) -> Result<(), Fault> {
        let access = match (self.connection.role(), request) {
            // A recovery looks at the workers while there is no leader.
            (Role::Node, DataRequest::Inspect(_) | DataRequest::S3Endpoint) => return Ok(()),
            (Role::Node, _) => return self.node.authorizer.await_lease().await,
            (_, DataRequest::Pull(_) | DataRequest::ReadRange { .. } | DataRequest::Inspect(_))
            | (
                _,
                DataRequest::SieveKeys { .. }
                | DataRequest::S3Endpoint
                | DataRequest::Posted(_)
                | DataRequest::ReadPacked { .. },
            )
            | (Role::Reader, DataRequest::Write { .. }) => return Err(Fault::Forbidden),
            (Role::Client, DataRequest::Write { segment, .. }) => Access::Upload(segment.job),
            (
                _,
                DataRequest::Read { location, stats, .. }
                | DataRequest::ChunkChecksums { location, stats }
                | DataRequest::Chunk { location, stats, .. },
            ) => Access::Read(location.clone(), *stats),
        };
        self.node.authorizer.authorize(access).await
    }

    /// Sends one batch of blocks while the next is encoded.
    async fn pull(&mut self, pull: Pull) -> Served {
        let asked = Instant::now();
        let mut next = Some(Encoder::new(self.node.clone(), &pull)?.encode());
        let (mut is_first, mut key_rows_sent, mut sent_at) = (true, 0, asked);
        while let Some(encoding) = next {
            let mut batch = encoding.await?;
            self.node.authorizer.await_lease().await?;
            // While rows are being divided, empty pieces tell the receiver that this sender is alive.
            if batch.blocks.is_empty()
                && batch.dropped.is_none()
                && let Some(rest) = batch.rest.take()
            {
                next = Some(rest.encode());
                if sent_at.elapsed() >= KEEPALIVE_GAP {
                    self.connection.queue(&Piece::Bytes(Bytes::new()))?;
                    self.flush().await?;
                    sent_at = Instant::now();
                }
                continue;
            }
            // An answer of several batches is long enough for TCP to pace it.
            if std::mem::take(&mut is_first) && batch.rest.is_none() {
                self.await_outflow().await?;
            }
            // Buffers are short when many receivers are slow, and working ahead would not help them.
            next = batch.rest.take_if(|_| !batch.is_short_of_memory).map(Encoder::encode);
            key_rows_sent += StoredBlock::key_rows(&batch.blocks);
            let bytes = batch.blocks.iter().map(|block| u64::from(block.handle.bytes())).sum();
            if bytes >= TRAIN_BYTES_MIN {
                let ready_after_micros = asked.elapsed().as_micros().try_into().unwrap_or(u32::MAX);
                self.connection.queue(&Piece::Train { bytes, ready_after_micros })?;
            }
            for StoredBlock { side, content, partition, rows, handle } in batch.blocks.drain(..) {
                let (keys_only, bytes) = (content == Content::Keys, handle.bytes());
                self.connection.queue(&Piece::Block { side, keys_only, partition, rows, bytes })?;
                let mut parts = handle.parts(&self.node);
                while let Some(part) = parts.next().await? {
                    self.queue_bytes(part).await?;
                }
            }
            if let Some((rows, filter_digest)) = batch.dropped {
                self.connection.queue(&Piece::Dropped { rows, filter_digest })?;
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

    /// Also watches the connection, so that a receiver that hangs up gives up its slot in the queue.
    /// A receiver sends nothing until it has its answer, so any byte from it is an error.
    async fn await_outflow(&mut self) -> Result<(), WireError> {
        tokio::select! {
            biased;
            () = self.node.outflow.admit(self.connection.unacknowledged()) => Ok(()),
            heard = self.connection.recv_bytes() => heard.and(Err(broken(std::io::ErrorKind::InvalidData))),
        }
    }

    /// Waits for a read for as long as the receiver does. Otherwise a disk that hangs would come to
    /// hold all the connections that this worker allows.
    async fn await_disk<T>(&mut self, read: impl Future<Output = T>) -> Result<T, WireError> {
        let departure = async {
            self.connection.next_frame_bytes().await?;
            // A grant of credit is waiting, and hides whether the receiver has hung up since.
            sleep(SILENCE_MAX).await;
            Err(broken(std::io::ErrorKind::TimedOut))
        };
        tokio::select! {
            biased;
            outcome = read => Ok(outcome),
            error = departure => error,
        }
    }

    /// Sends a whole file, as fast as the receiver grants credit, and reads one piece ahead. The last
    /// piece is sent only if the file has its checksum, unless the file is so new that it is still in memory.
    async fn read(
        &mut self,
        location: Location,
        stats: FileStats,
        mut credit_bytes: u64,
        is_packed: bool,
    ) -> Served {
        let node = self.node.clone();
        let packer = &mut Packer::new(node.clone(), stats, is_packed);
        let mut sent_bytes = 0;
        while let (Role::Node, &Location::Store(segment)) = (self.connection.role(), &location)
            && let Some((bytes, _memory)) = node.spools.uncopied.take(segment, stats, sent_bytes)
        {
            sent_bytes += bytes.len() as u64;
            self.queue_file(bytes, packer, &mut credit_bytes).await?;
            if sent_bytes == stats.bytes {
                return Ok(());
            }
        }
        let proof = self.proof(&location, stats).await?;
        let mut steps = match proof {
            Some(_) => ReadSteps::of(CHUNK_BYTES),
            None => ReadSteps::up_to(node.budget.copy_step_bytes()),
        };
        let step = |reader: Option<CheckedReader>, step_bytes| {
            let (shared, location, proof) = (node.clone(), location.clone(), proof.clone());
            streams(&node, &location).run(move |cancelled| {
                let (memory, began_at) = (shared.buffers.buffer(step_bytes), Instant::now());
                let open = || {
                    CheckedReader::open(shared, location, stats)
                        .map(|it| it.after(sent_bytes).proven_by(proof))
                };
                let mut reader = reader.map_or_else(open, Ok)?;
                let bytes = reader.read(memory.bytes())?;
                // If the end of a new file is damaged, the receiver notices, and the next copy reads it all.
                if reader.is_at_end() && sent_bytes == 0 {
                    reader.verify(cancelled)?;
                }
                let rest = Some(reader).filter(|reader| !reader.is_at_end());
                Ok::<_, Fault>((bytes, memory, rest, began_at.elapsed()))
            })
        };
        let mut next = Some(step(None, steps.bytes));
        while let Some(reader) = next {
            let (bytes, _memory, rest, took) = self.await_disk(reader).await??;
            steps.note(took);
            next = rest.map(|reader| step(Some(reader), steps.bytes));
            self.queue_file(bytes.into(), packer, &mut credit_bytes).await?;
        }
        Ok(())
    }

    async fn queue_file(
        &mut self,
        mut bytes: Bytes,
        packer: &mut Packer,
        credit_bytes: &mut u64,
    ) -> Served {
        while !bytes.is_empty() {
            let mut part = packer.next(&mut bytes).await;
            let mut saved_bytes = part.saved_bytes;
            if saved_bytes > 0 {
                self.connection
                    .queue(&Piece::Packed { bytes: part.bytes.len() as u32, saved_bytes })?;
            }
            while !part.bytes.is_empty() {
                let allowed = self.spend(part.bytes.len(), credit_bytes).await?;
                self.queue_bytes(part.bytes.split_to(allowed)).await?;
            }
            while saved_bytes > 0 {
                saved_bytes -= self.spend(saved_bytes as usize, credit_bytes).await? as u32;
            }
        }
        Ok(())
    }

    /// Uses up credit for as many of `bytes` as it can. If there is none, it first waits for a grant.
    async fn spend(&mut self, bytes: usize, credit_bytes: &mut u64) -> Result<usize, Stop> {
        if *credit_bytes == 0 {
            self.flush().await?;
            CreditGrant(*credit_bytes) =
                while_bytes_move(&self.meter, self.connection.recv()).await?;
        }
        // The receiver decides how long a file takes.
        self.node.authorizer.await_lease().await?;
        let spent = (*credit_bytes).min(bytes as u64);
        *credit_bytes -= spent;
        Ok(spent as usize)
    }

    /// Sends empty pieces until then, by which it also finds that the receiver has hung up.
    async fn send_when_ready(
        &mut self,
        bytes: impl Future<Output = Result<Bytes, Fault>>,
    ) -> Served {
        let mut bytes = std::pin::pin!(bytes);
        loop {
            if let Ok(bytes) = timeout(KEEPALIVE_GAP, &mut bytes).await {
                return Ok(self.queue_bytes(bytes?).await?);
            }
            self.connection.queue(&Piece::Bytes(Bytes::new()))?;
            self.flush().await?;
        }
    }

    /// Sends one piece of a file, which only the receiver can check once it has them all.
    async fn read_range(
        &mut self,
        location: Location,
        stats: FileStats,
        start: u64,
        bytes: u32,
    ) -> Served {
        let end = start.saturating_add(bytes.into());
        if end > stats.bytes || bytes as usize > PIECE_BYTES_MAX {
            return Err(Fault::Forbidden.into());
        }
        let (node, threads) = (self.node.clone(), streams(&self.node, &location));
        let read = move |_: &_| CheckedReader::open(node, location, stats)?.read_at(start..end);
        let bytes = self.await_disk(threads.run(read)).await??;
        self.await_outflow().await?;
        Ok(self.queue_bytes(bytes.into()).await?)
    }

    async fn chunk_checksums(&mut self, location: Location, stats: FileStats) -> Served {
        let sums = self.sums(&location, stats).await?;
        Ok(self.queue_bytes(sums.encode().into()).await?)
    }

    /// The checksums that each byte must pass before it is sent, if any. An attached file may have been
    /// overwritten with rows that no table has, which only a node may see.
    async fn proof(
        &mut self,
        location: &Location,
        stats: FileStats,
    ) -> Result<Option<Arc<ChunkSums>>, Stop> {
        match (self.connection.role(), location) {
            (Role::Reader | Role::Client, Location::Input(_)) => {
                self.sums(location, stats).await.map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Checksums that are not cached are computed one read at a time, so that a large file holds no thread for long.
    /// An empty piece tells the receiver of each read.
    async fn sums(
        &mut self,
        location: &Location,
        stats: FileStats,
    ) -> Result<Arc<ChunkSums>, Stop> {
        let (mut known, mut reader) = (None, None);
        loop {
            if let Some(sums) = known.or_else(|| self.node.sums.get(stats.checksum)) {
                return Ok(sums);
            }
            let (node, location) = (self.node.clone(), location.clone());
            let step = streams(&self.node, &location).run(move |cancelled| {
                let open = || CheckedReader::open(node.clone(), location, stats);
                let mut reader = reader.map_or_else(open, Ok)?;
                reader.hash_on()?;
                let sums = reader.is_at_end().then(|| reader.verify(cancelled)).transpose()?;
                Ok::<_, Fault>((sums.map(|sums| node.sums.insert(sums)), Some(reader)))
            });
            (known, reader) = self.await_disk(step).await??;
            self.connection.queue(&Piece::Bytes(Bytes::new()))?;
            self.flush().await?;
        }
    }

    /// The client checks the chunk. It is checked here too, so that a damaged copy gets repaired. All of it
    /// is read and hashed even if only some `ranges` are sent.
    async fn chunk(
        &mut self,
        location: Location,
        stats: FileStats,
        index: u64,
        ranges: &[Range<u64>],
    ) -> Served {
        let mut start = index.saturating_mul(CHUNK_BYTES).min(stats.bytes);
        let end = start.saturating_add(CHUNK_BYTES).min(stats.bytes);
        let limits = ranges.iter().flat_map(|range| [range.start, range.end]);
        if ranges.len() > CHUNK_RANGES_MAX
            || ![start].into_iter().chain(limits).chain([end]).is_sorted()
        {
            return Err(Fault::Forbidden.into());
        }
        let (mut checksummer, mut sent) = (Checksummer::new(), Checksummer::new());
        let proof = self.proof(&location, stats).await?;
        let step_bytes = if proof.is_some() { CHUNK_BYTES } else { READ_BYTES as u64 };
        while start < end {
            let (node, location, proof) = (self.node.clone(), location.clone(), proof.clone());
            let step = streams(&self.node, &location).run(move |_| {
                let memory = node.buffers.buffer(step_bytes);
                let reader = CheckedReader::open(node.clone(), location, stats)?.proven_by(proof);
                let bytes = reader.read_at(start..end.min(start + memory.bytes() as u64))?;
                checksummer.update(&bytes);
                start += bytes.len() as u64;
                if let Some(sums) = node.sums.get(stats.checksum).filter(|_| start == end)
                    && checksummer.clone().finish().hash(0) != sums.hash(index)
                {
                    return Err(reader.report_damaged(Fault::Changed));
                }
                Ok((bytes, memory, start, checksummer))
            });
            let (bytes, _memory);
            let offset = start;
            (bytes, _memory, start, checksummer) = self.await_disk(step).await??;
            let bytes = Bytes::from(bytes);
            if ranges.is_empty() {
                self.queue_bytes(bytes).await?;
                continue;
            }
            let within = |position: u64| (position.clamp(offset, start) - offset) as usize;
            for range in ranges {
                let part = bytes.slice(within(range.start)..within(range.end));
                if !part.is_empty() {
                    sent.update(&part);
                    self.queue_bytes(part).await?;
                }
            }
        }
        if !ranges.is_empty() {
            let hashes =
                [checksummer, sent].map(|it| it.finish().hash(0).unwrap_or(0).to_le_bytes());
            self.queue_bytes(hashes.concat().into()).await?;
        }
        Ok(())
    }

    /// Stores an upload, or discards it if there is no `upload` to store it in.
    ///
    /// A refusal is sent at once, but the upload is read to its end, since closing on unread bytes
    /// could destroy the refusal before the client sees it.
    async fn receive(&mut self, mut upload: Option<IncomingFile>) -> Result<(), WireError> {
        loop {
            let piece = next(&mut self.connection, OUTSIDER_FRAME_BYTES_MAX);
            match (while_bytes_move(&self.meter, piece).await?, upload.take()) {
                (Piece::Bytes(bytes), Some(mut file)) => match file.append(&bytes).await {
                    Ok(()) => upload = Some(file),
                    Err(fault) => self.end(Err(fault)).await?,
                },
                (Piece::Bytes(_), None) => {}
                (Piece::End(Ok(())), Some(file)) => {
                    let (job, committed) = (file.segment.job, file.commit().await);
                    // Even on failure: the file may be there, and only its sync have failed.
                    self.node.notices.send(Notice::Uploaded(job)).ok();
                    return self.end(committed).await;
                }
                (Piece::End(Err(fault)), Some(_)) => return self.end(Err(fault)).await,
                (Piece::End(_), None) => return Ok(()),
                (
                    Piece::Block { .. }
                    | Piece::Dropped { .. }
                    | Piece::KeyRows(_)
                    | Piece::Train { .. }
                    | Piece::Packed { .. },
                    _,
                ) => {
                    return Err(broken(std::io::ErrorKind::InvalidData));
                }
            }
        }
    }

    async fn queue_bytes(&mut self, mut bytes: Bytes) -> Result<(), WireError> {
        while !bytes.is_empty() {
            let piece = bytes.split_to(bytes.len().min(PIECE_BYTES_MAX));
            if self.connection.queued_bytes() + piece.len() < PIECE_BYTES_MAX / 2 {
                self.connection.queue(&Piece::Bytes(piece))?;
            } else {
                let header = Piece::bytes_header(piece.len());
                while_bytes_move(&self.meter, self.connection.send_parts(&header, &piece)).await?;
            }
        }
        Ok(())
    }

    async fn end(&mut self, outcome: Result<(), Fault>) -> Result<(), WireError> {
        self.connection.queue(&Piece::End(outcome))?;
        self.flush().await
    }

    async fn flush(&mut self) -> Result<(), WireError> {
        while_bytes_move(&self.meter, self.connection.flush()).await
    }
}

/// The next message. It may take only so much memory, unless it is from a node.
async fn next<T: DeserializeOwned>(
    from: &mut Connection,
    bytes_max: usize,
) -> Result<T, WireError> {
    match from.role() {
        Role::Node => from.recv().await,
        _ => decode_within(&from.recv_bytes().await?, bytes_max),
    }
}

/// The threads that read the file at `location`.
fn streams(node: &Node, location: &Location) -> Threads {
    match location {
        Location::Input(path) => node.input_threads.streams.at(path),
        _ => node.disk.streams.clone().into(),
    }
}

/// Waits for `operation`, and fails only after a whole [`SILENCE_MAX`] in which no byte moved.
async fn while_bytes_move<T>(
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
