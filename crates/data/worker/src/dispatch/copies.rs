//! The files that this worker is fetching for its store: second copies of segments, and temporary
//! replicas of input files. One that fails is not tried again here, since the leader may know a
//! better source.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use futures::FutureExt;
use lazyjoin_budget::pulling::Outcome;
use lazyjoin_model::{FileStats, JobId, Location, SegmentId, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{Arrival, Event, Need, StoredCopy};
use lazyjoin_wire::Meter;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::Id;

use super::context::Context;
use super::spawner::{Done, Spawned};
use crate::compute::Steps;
use crate::traffic::{Counters, ReceivedBytes};
use crate::transfer::{self, IncomingFile, Peer, TransferError};

/// Further copies wait their turns in order. Those of retirements have as many turns of their own.
const COPIES_IN_FLIGHT: usize = 16;

/// The holders of a file that needs a temporary replica may be very slow. So each gets the
/// longer timeout of a peer that has already failed this often.
const REPLICA_SOURCE_FAILURES: u32 = 4;

pub struct Copies {
    running: BTreeMap<SegmentId, RunningCopy>,
    /// Each temporary replica that is stored or on its way, until its job is closed.
    replicas: BTreeMap<SegmentId, FileStats>,
    turns: Arc<Semaphore>,
    retirement_turns: Arc<Semaphore>,
}

/// Where a copy comes from, and what it is for.
pub struct Source {
    pub from: WorkerId,
    pub location: Location,
    /// A segment in this worker's store that has the same stats.
    pub twin: Option<SegmentId>,
    pub need: Need,
}

struct RunningCopy {
    /// Absent for a temporary replica, which has several sources.
    from: Option<WorkerId>,
    stats: FileStats,
    meter: Meter,
    disk_steps: Steps,
    saved_bytes: Arc<AtomicU64>,
    spawned: Spawned,
}

impl Default for Copies {
    fn default() -> Copies {
        let [turns, retirement_turns] =
            [(); 2].map(|()| Arc::new(Semaphore::new(COPIES_IN_FLIGHT)));
        Copies { running: BTreeMap::new(), replicas: BTreeMap::new(), turns, retirement_turns }
    }
}

impl Copies {
    /// An order for a copy that is under way changes nothing, unless it names another source.
    pub fn start(
        &mut self,
        segment: SegmentId,
        stats: FileStats,
        Source { from, location, twin, need }: Source,
        counters: Counters,
        context: &mut Context,
    ) {
        if self.running.get(&segment).is_some_and(|copy| copy.from == Some(from)) {
            return;
        }
        let (meter, received) = (Meter::default(), ReceivedBytes::new(counters));
        let turn = self.turn(need);
        let file = IncomingFile::new(context.node.clone(), segment, stats);
        let (disk_steps, saved_bytes) = (file.watch.steps().clone(), file.saved_bytes.clone());
        let (node, source) = (context.node.clone(), (context.peer(from), location));
        let copy = transfer::copy(file, source, twin, turn, meter.clone(), received);
        let work = async move {
            if need == Need::Balance {
                transfer::check_spare_room(&node, stats.bytes).await?;
            }
            copy.await
        };
        let spawned = context.spawner.spawn(work, move |outcome| Done::Copy(segment, outcome));
        let copy = RunningCopy { from: Some(from), stats, meter, disk_steps, saved_bytes, spawned };
        self.running.insert(segment, copy);
    }

    /// Fetches the input file at `location` from all of its `holders`, and stores it as `segment`.
    pub fn start_replica(
        &mut self,
        segment: SegmentId,
        stats: FileStats,
        location: Location,
        holders: &[WorkerId],
        context: &mut Context,
    ) {
        let peer = |&holder| Peer { failures: REPLICA_SOURCE_FAILURES, ..context.peer(holder) };
        let (holders, meter) = (holders.iter().map(peer).collect(), Meter::default());
        let file = IncomingFile::new(context.node.clone(), segment, stats);
        let (disk_steps, saved_bytes) = (file.watch.steps().clone(), file.saved_bytes.clone());
        self.replicas.insert(segment, stats);
        let all_bytes = self.replicas.values().map(|it| it.bytes).sum();
        let turn = self.turn(Need::Ordinary);
        let work = transfer::replicate(file, location, holders, all_bytes, turn, meter.clone());
        let spawned = context.spawner.spawn(work, move |outcome| Done::Copy(segment, outcome));
        let copy = RunningCopy { from: None, stats, meter, disk_steps, saved_bytes, spawned };
        self.running.insert(segment, copy);
    }

    fn turn(&self, need: Need) -> impl Future<Output = OwnedSemaphorePermit> + use<> {
        let turns = if need == Need::Retirement { &self.retirement_turns } else { &self.turns };
        turns.clone().acquire_owned().map(|turn| turn.expect("the semaphore is never closed"))
    }

    /// A temporary replica goes even if it has arrived. Nothing counts on it as a copy.
    pub fn abandon(&mut self, segment: SegmentId, context: &Context) {
        let replica = self.replicas.remove(&segment);
        self.cancel(segment);
        replica.inspect(|stats| context.node.store.trim(segment, stats));
    }

    pub fn cancel(&mut self, segment: SegmentId) {
        self.replicas.remove(&segment);
        self.running.remove(&segment);
    }

    pub fn cancel_job(&mut self, job: JobId) {
        self.running.retain(|segment, _| segment.job != job);
        self.replicas.retain(|segment, _| segment.job != job);
    }

    pub fn finish(
        &mut self,
        spawned: Id,
        segment: SegmentId,
        outcome: Result<(), TransferError>,
        context: &mut Context,
    ) {
        let Some(copy) = self.running.get(&segment).filter(|it| it.spawned.id() == spawned) else {
            return;
        };
        let (from, bytes, now) = (copy.from, copy.meter.bytes_read(), Instant::now());
        let is_held = context.node.store.inventory.holds(StoredCopy::new(segment, &copy.stats));
        self.running.remove(&segment);
        match (from, &outcome) {
            (Some(from), Err(TransferError::Broken(_))) => {
                context.pulling.note_copy(from, Outcome::Broken, now)
            }
            // With no bytes, the segment was here already and the peer was never asked.
            (Some(from), Ok(())) if bytes > 0 => {
                context.pulling.note_copy(from, Outcome::Whole { bytes }, now)
            }
            _ => {}
        }
        // The file is watched from when it has its name. A loss since then may have been reported
        // already, even to an earlier leader, and would never be reported again.
        let lost = || Fault::Transfer("the copy was lost as soon as it was stored".into());
        let outcome = outcome
            .and_then(|()| is_held.then_some(()).ok_or_else(|| TransferError::Local(lost())));
        let outcome = outcome.map_err(|error| {
            tracing::debug!(%segment, ?from, ?error, "a copy failed");
            self.replicas.remove(&segment);
            match error {
                TransferError::Local(fault) => fault,
                TransferError::Refused(fault @ (Fault::Missing | Fault::Changed)) => fault,
                // The leader would take any other fault to be about this worker's disk.
                TransferError::Refused(fault) => Fault::Transfer(fault.to_string()),
                TransferError::Broken(reason) => Fault::Transfer(reason),
            }
        });
        context.outbox.send(Event::Copied(segment, outcome));
    }

    /// For [`lazyjoin_budget::turns::queued`]. Copies wait for each other only while all turns are taken.
    pub fn turns(&self) -> impl Iterator<Item = (JobId, bool)> {
        let is_full = self.turns.available_permits() == 0;
        let copies = self.running.iter().filter(move |_| is_full);
        copies.map(|(segment, copy)| (segment.job, copy.meter.bytes_read() > 0))
    }

    /// The fraction that has arrived of each copy. One that has not advanced yet is left out, so that
    /// a long queue does not make heartbeats large.
    pub fn progress(&self) -> impl Iterator<Item = Arrival> {
        self.running.iter().filter_map(|(&segment, copy)| {
            let bytes = copy.meter.bytes_read() + copy.saved_bytes.load(Ordering::Relaxed);
            let fraction = (bytes as f32 / copy.stats.bytes as f32).min(1.0);
            let bytes = bytes + copy.disk_steps.load(Ordering::Relaxed);
            (bytes > 0).then_some(Arrival { id: segment, fraction, bytes })
        })
    }
}
