//! Copies of segments. One that fails is not tried again here: the leader may know a better source.

use std::time::Instant;

use futures::FutureExt;
use lazyjoin_model::{FileFacts, JobId, Location, SegmentId, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::Event;
use lazyjoin_wire::Meter;
use tokio::task::Id;

use super::Dispatcher;
use super::tasks::{Done, Task};
use crate::pulling::Outcome;
use crate::traffic::Receipt;
use crate::transfer::{self, Peer, Setback};

/// The rest wait their turns in order.
pub const COPIES_IN_FLIGHT: usize = 16;

/// A lender is known to crawl, so it is heard out for as long as a peer that has failed this often.
const LENDER_STRIKES: u32 = 4;

pub struct CopyTask {
    /// A loan has several sources.
    from: Option<WorkerId>,
    bytes: u64,
    meter: Meter,
    task: Task,
}

impl Dispatcher {
    /// An order for a copy that is under way changes nothing, unless it names another source.
    pub(super) fn copy(&mut self, segment: SegmentId, facts: FileFacts, from: WorkerId) {
        if self.copies.get(&segment).is_some_and(|copy| copy.from == Some(from)) {
            return;
        }
        let counters = self.jobs.get(&segment.job).map(|job| job.counters.clone());
        let (meter, receipt) = (Meter::default(), Receipt::new(counters.unwrap_or_default()));
        let turn = self.copy_turns.clone().acquire_owned();
        let turn = turn.map(|turn| turn.expect("the semaphore is never closed"));
        let (node, peer) = (self.node.clone(), self.peer(from));
        let work = transfer::copy(node, peer, (segment, facts), turn, meter.clone(), receipt);
        let task = self.tasks.spawn(work, move |outcome| Done::Copy(segment, outcome));
        self.copies.insert(segment, CopyTask { from: Some(from), bytes: facts.bytes, meter, task });
    }

    pub(super) fn borrow(
        &mut self,
        copy: SegmentId,
        facts: FileFacts,
        lenders: &[WorkerId],
        source: Location,
    ) {
        let (lenders, meter) = (
            lenders.iter().map(|&it| Peer { strikes: LENDER_STRIKES, ..self.peer(it) }).collect(),
            Meter::default(),
        );
        let work =
            transfer::borrow(self.node.clone(), lenders, (copy, facts, source), meter.clone());
        let task = self.tasks.spawn(work, move |outcome| Done::Copy(copy, outcome));
        self.copies.insert(copy, CopyTask { from: None, bytes: facts.bytes, meter, task });
    }

    pub(super) fn finish_copy(
        &mut self,
        task: Id,
        segment: SegmentId,
        outcome: Result<(), Setback>,
    ) {
        let Some(copy) = self.copies.get(&segment).filter(|copy| copy.task.id() == task) else {
            return;
        };
        let (from, bytes, now) = (copy.from, copy.meter.bytes_read(), Instant::now());
        self.copies.remove(&segment);
        match (from, &outcome) {
            (Some(from), Err(Setback::Broken(_))) => {
                self.pulling.note_copy(from, Outcome::Broken, now)
            }
            (Some(from), Ok(())) if bytes > 0 => {
                self.pulling.note_copy(from, Outcome::Whole { bytes }, now)
            }
            _ => {}
        }
        let outcome = outcome.map_err(|setback| {
            tracing::debug!(%segment, ?from, ?setback, "a copy failed");
            match setback {
                Setback::Local(fault) => fault,
                Setback::Refused(fault @ (Fault::Missing | Fault::Changed)) => fault,
                // The leader would take any other fault to be about this worker's disk.
                Setback::Refused(fault) => Fault::Transfer(fault.to_string()),
                Setback::Broken(reason) => Fault::Transfer(reason),
            }
        });
        self.emit(Event::Copied(segment, outcome));
    }

    /// For [`crate::turns::queued`].
    pub(super) fn copy_turns(&self) -> impl Iterator<Item = (JobId, bool)> {
        let is_full = self.copy_turns.available_permits() == 0;
        let copies = self.copies.iter().filter(move |_| is_full);
        copies.map(|(segment, copy)| (segment.job, copy.meter.bytes_read() > 0))
    }

    /// A copy that has had no bytes yet is left out, so a long queue costs a heartbeat nothing.
    pub(super) fn copy_progress(&self) -> impl Iterator<Item = (SegmentId, f32)> {
        self.copies.iter().filter_map(|(&segment, copy)| {
            let bytes = copy.meter.bytes_read();
            (bytes > 0).then(|| (segment, (bytes as f32 / copy.bytes as f32).min(1.0)))
        })
    }
}
