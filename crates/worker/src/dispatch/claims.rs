//! The life of a claim: fetched, joined, written.

use std::time::Instant;

use lazyjoin_model::{CROWD_WORKERS_MIN, SegmentId, Sides, Tally, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::Pull;
use lazyjoin_protocol::session::{Claim, Event, JobEvent, Written};
use lazyjoin_rows::{Content, Intake, StoredBlock};
use lazyjoin_wire::Meter;
use tokio::task::Id;

use super::Dispatcher;
use super::filters::Filter;
use super::tasks::{Done, Task};
use crate::compute::{JoinWork, Steps};
use crate::pulling::{Action, Outcome, PullId};
use crate::spool::Handle;
use crate::traffic::Receipt;
use crate::transfer::{self, Delivery, Peer, Setback};

pub struct OpenClaim {
    pub claim: Claim,
    serial: u64,
    pub stage: Stage,
    pub filter: Filter,
    /// The big side's rows that senders ruled out by the filter.
    dropped: Tally,
}

pub enum Stage {
    Fetching(Vec<StoredBlock<Handle>>, Receipt),
    Joining(Task, Receipt, Steps),
    Written(Written),
}

pub struct PullTask {
    pub claim: SegmentId,
    from: WorkerId,
    meter: Meter,
    _task: Task,
}

impl OpenClaim {
    pub fn written(&self) -> Option<Written> {
        if let Stage::Written(written) = self.stage { Some(written) } else { None }
    }
}

impl Dispatcher {
    pub(super) fn claim(&mut self, claim: Claim) {
        let id = claim.id;
        let Some(job) = self.jobs.get_mut(&id.job) else { return };
        if let Some(open) = job.claims.get(&id) {
            if let Some(written) = open.written() {
                self.emit(Event::Job(id.job, JobEvent::Written(id, written)));
            }
            return;
        }
        self.serial += 1;
        let stage = Stage::Fetching(Vec::new(), Receipt::new(job.counters.clone()));
        let (filter, dropped) = Default::default();
        job.claims.insert(id, OpenClaim { claim, serial: self.serial, stage, filter, dropped });
        self.pulling.claim(claim);
        self.review_filters(id.job);
    }

    pub(super) fn release(&mut self, id: SegmentId) {
        self.take_claim(id);
        self.pulling.release(id);
        self.pulls.retain(|_, pull| pull.claim != id);
    }

    /// A lost segment must not be offered to the next leader.
    pub(super) fn forget_written(&mut self, id: SegmentId) {
        if self.open_claim(id).is_some_and(|open| open.written().is_some()) {
            self.take_claim(id);
        }
    }

    pub(super) fn observe_pulls(&mut self) {
        let now = Instant::now();
        for (&id, pull) in self.pulls.iter().filter(|(_, pull)| Some(pull.from) != self.me) {
            self.pulling.observe(id, pull.meter.bytes_read(), now);
        }
    }

    pub(super) fn drive_pulls(&mut self) {
        let now = Instant::now();
        while let Some(action) = self.pulling.poll(now) {
            match action {
                Action::Start { id, claim, from, pull, weight } => {
                    self.start_pull(id, claim, from, pull, weight)
                }
                Action::Abandon(id) => drop(self.pulls.remove(&id)),
                Action::Fetched(claim) => self.start_join(claim),
                Action::Hungry(job) => self.emit(Event::Job(job, JobEvent::Hungry)),
            }
        }
    }

    fn start_pull(
        &mut self,
        id: PullId,
        claim: SegmentId,
        from: WorkerId,
        mut pull: Pull,
        weight: f32,
    ) {
        let job = &self.jobs[&claim.job];
        if let Filter::Ready { bytes, .. } = &job.claims[&claim].filter
            && !pull.rows[job.brief.big_side].is_empty()
        {
            pull.filter = Some((job.brief.big_side, bytes.clone()));
        }
        // Pulls of the small side alone say little, except in a crowd, where enough can swamp a sender.
        let is_telling =
            !pull.rows[job.brief.big_side].is_empty() || self.roster.len() >= CROWD_WORKERS_MIN;
        let weight = if is_telling { weight } else { 0.0 };
        let peer = (Some(from) != self.me).then(|| Peer { weight, ..self.peer(from) });
        let (meter, counters) = (Meter::default(), job.counters.clone());
        let work = transfer::pull(self.node.clone(), peer, pull, meter.clone(), counters);
        let _task = self.tasks.spawn(work, move |outcome| Done::Pull(id, outcome));
        self.pulls.insert(id, PullTask { claim, from, meter, _task });
    }

    pub(super) fn finish_pull(&mut self, id: PullId, outcome: Result<Delivery, Setback>) {
        let Some(PullTask { claim, from, .. }) = self.pulls.remove(&id) else { return };
        if let Err(setback) = &outcome {
            tracing::debug!(%claim, %from, ?setback, "a pull failed");
        }
        let outcome = match outcome {
            Ok(delivery) => {
                let job = self.jobs.get_mut(&claim.job).expect("a pull's job is open");
                let Some(OpenClaim { stage: Stage::Fetching(blocks, receipt), dropped, .. }) =
                    job.claims.get_mut(&claim)
                else {
                    unreachable!("a pull ended for {claim}, which is not being fetched");
                };
                if let Some(more) = delivery.dropped {
                    let kept = delivery.blocks.iter().filter(|it| it.content == Content::Rows);
                    job.filtering.note_pull(more.rows, kept.map(|it| u64::from(it.rows)).sum());
                    *dropped += more;
                }
                blocks.extend(delivery.blocks);
                receipt.absorb(delivery.receipt);
                Outcome::Whole { bytes: delivery.bytes }
            }
            Err(Setback::Broken(_)) => Outcome::Broken,
            Err(Setback::Refused(_)) => Outcome::Refused,
            Err(Setback::Local(fault)) => return self.fail(claim, fault),
        };
        self.pulling.finish(id, outcome, Instant::now());
        self.review_filters(claim.job);
    }

    fn start_join(&mut self, id: SegmentId) {
        let Some(OpenClaim {
            claim, serial, stage: Stage::Fetching(blocks, receipt), dropped, ..
        }) = self.take_claim(id)
        else {
            unreachable!("{id} was fetched twice");
        };
        let job = self.jobs.get_mut(&id.job).expect("a claim's job is open");
        let shape = match &job.shape {
            Ok(shape) => shape.clone(),
            Err(fault) => {
                let fault = fault.clone();
                return self.fail(id, fault);
            }
        };
        let owns = Sides::from_fn(|side| job.brief.extent.owns(claim.cover, side));
        let intake = Intake { blocks, owns, result_rows_max: claim.result_rows_max };
        let mut ruled_out = Sides::<Tally>::default();
        ruled_out[job.brief.big_side] = dropped;
        let steps = Steps::default();
        let work = JoinWork {
            segment: id,
            serial,
            shape,
            intake,
            ruled_out,
            steps: steps.clone(),
            destination: job.brief.destination.clone(),
        };
        let work = work.run(self.node.clone());
        let task = self.tasks.spawn(work, move |outcome| Done::Join(id, outcome));
        let (stage, filter) = (Stage::Joining(task, receipt, steps), Filter::Unwanted);
        job.claims.insert(id, OpenClaim { claim, serial, stage, filter, dropped });
        self.emit(Event::Job(id.job, JobEvent::Fetched(id)));
    }

    pub(super) fn finish_join(&mut self, task: Id, id: SegmentId, outcome: Result<Written, Fault>) {
        let is_awaited = |open: &&mut OpenClaim| matches!(&open.stage, Stage::Joining(joining, ..) if joining.id() == task);
        let Some(open) = self.open_claim(id).filter(is_awaited) else { return };
        let written = match outcome {
            Ok(written) => written,
            Err(fault) => return self.fail(id, fault),
        };
        if let Stage::Joining(_, receipt, _) =
            std::mem::replace(&mut open.stage, Stage::Written(written))
        {
            receipt.settle();
        }
        self.pulling.release(id);
        self.emit(Event::Job(id.job, JobEvent::Written(id, written)));
    }

    fn fail(&mut self, id: SegmentId, fault: Fault) {
        tracing::debug!(claim = %id, %fault, "a claim failed");
        self.release(id);
        self.emit(Event::Job(id.job, JobEvent::ClaimFailed(id, fault)));
    }

    pub(super) fn open_claim(&mut self, id: SegmentId) -> Option<&mut OpenClaim> {
        self.jobs.get_mut(&id.job)?.claims.get_mut(&id)
    }

    fn take_claim(&mut self, id: SegmentId) -> Option<OpenClaim> {
        self.jobs.get_mut(&id.job)?.claims.remove(&id)
    }
}
