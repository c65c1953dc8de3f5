//! Pulls of blocks and copies of segments between simulated workers, from the request to the last
//! byte.
//!
//! The receiver owns each transfer. [`super::traffic`] advances them all in every step. One
//! whose peer stays silent fails after a timeout.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use lazyjoin_budget::pulling::{Action, Limits, Outcome, PullId, Pulling};
use lazyjoin_model::{Cover, FileStats, Incarnation, JobId, Location, SegmentId, Sides, WorkerId};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::Pull;
use lazyjoin_protocol::session::{Arrival, Flow};

use super::job::Job;
use crate::data::{Content, FilePart};
use crate::env::{Environment, STEP};
use crate::host::{Hardware, Host};

/// How many copies a worker fetches at once. A real worker fetches 16, but these small jobs would
/// never fill such a queue.
pub const COPIES_IN_FLIGHT: usize = 6;
/// A transfer fails after this much silence, plus as much again for each of the peer's recent
/// failures.
const STALL_TIMEOUT_MIN: Duration = Duration::from_secs(4);
const STALL_TIMEOUT_MAX: Duration = Duration::from_secs(20);

/// How often [`Pulling`] is polled when nothing has happened, so that it can act on timeouts.
const POLL_GAP_MILLIS: u128 = 100;

/// All that one worker is receiving. Its pulls are chosen by the real worker's [`Pulling`].
pub struct Transfers {
    pub pulling: Pulling,
    /// Whether `pulling` has been told something since it was last polled.
    pub needs_poll: bool,
    pub open: Vec<Transfer>,
    /// What has been received from each peer since the last heartbeat.
    flows: BTreeMap<WorkerId, Flow>,
    /// The last step in which each peer was waited for.
    waited_at: BTreeMap<WorkerId, Duration>,
}

/// What a worker must act on after a poll.
pub enum Notice {
    Fetched(SegmentId),
    ReadyForTask(JobId),
    DropSlice(SegmentId),
}

pub struct Transfer {
    /// The task that a pull feeds, or the segment that is being copied.
    pub segment: SegmentId,
    pub peer: WorkerId,
    pub request: Request,
    /// Whether it is a copy for a retirement. Those have turns of their own.
    pub is_urgent: bool,
    /// Present once the sender has taken the request.
    pub payload: Option<Payload>,
    pub received_bytes: f64,
    silence: Duration,
    pub end: Option<Result<(), TransferError>>,
}

pub enum Request {
    Pull(PullId, Pull, Cover),
    /// The file is there at the sender.
    Copy(Location, FileStats),
}

/// What the sender has agreed to send.
pub struct Payload {
    pub sender: Incarnation,
    pub bytes: f64,
    pub file_parts: Sides<Vec<FilePart>>,
    pub file: Option<Rc<Content>>,
    /// Whether some of it has never been sent before.
    pub is_new: bool,
}

pub enum TransferError {
    Refused(Fault),
    Broken,
}

impl Transfers {
    pub fn new(hardware: &Hardware) -> Transfers {
        let capacity = hardware.spec.capacity;
        let pulling = Pulling::new(Limits {
            early_task_bytes_max: u64::MAX,
            block_bytes_max: capacity.block_bytes_max,
            block_memory_bytes: u64::MAX,
            wanted_splits_max: u64::MAX,
            local_pulls: 2,
            joins: capacity.scans as usize,
        });
        let (needs_poll, open, flows, waited_at) = Default::default();
        Transfers { pulling, needs_poll, open, flows, waited_at }
    }

    pub fn is_poll_due(&self, now: Duration) -> bool {
        self.needs_poll
            || (now.as_millis().is_multiple_of(POLL_GAP_MILLIS) && self.pulling.is_busy())
    }

    /// Starts and abandons the pulls that [`Pulling`] wants to. The worker is `me`, if it has a session.
    pub fn poll(
        &mut self,
        me: Option<WorkerId>,
        jobs: &BTreeMap<JobId, Job>,
        env: &Environment,
    ) -> Vec<Notice> {
        self.needs_poll = false;
        for transfer in self.open.iter().filter(|transfer| Some(transfer.peer) != me) {
            if let Request::Pull(id, ..) = transfer.request {
                self.pulling.observe(id, transfer.received_bytes as u64, env.instant());
            }
        }
        let mut notices = Vec::new();
        while let Some(action) = self.pulling.poll(env.instant()) {
            match action {
                Action::Start { id, task, from, pull, .. } => {
                    let asker = self.pulling.members_of(task).next().unwrap_or(task);
                    let cover = jobs[&task.job].tasks[&asker].task.cover;
                    let cover = Cover { partitions: pull.partitions, ..cover };
                    self.open.push(Transfer::new(task, from, Request::Pull(id, pull, cover)));
                }
                Action::Abandon(id) => {
                    self.open.retain(|it| !matches!(it.request, Request::Pull(of, ..) if of == id));
                }
                Action::Fetched(id) => notices.push(Notice::Fetched(id)),
                // There are no keys to sift by, so the slice comes whole.
                Action::Sift(slice) => self.pulling.stop_holding_back(slice),
                Action::DropSlice(slice) => notices.push(Notice::DropSlice(slice)),
                Action::ReadyForTask(job) => notices.push(Notice::ReadyForTask(job)),
            }
        }
        notices
    }

    /// Stops the pulls of a task.
    pub fn release(&mut self, task: SegmentId) {
        self.pulling.release(task);
        self.needs_poll = true;
        self.open.retain(|transfer| transfer.segment != task || transfer.is_copy());
    }

    pub fn close(&mut self, job: JobId) {
        self.pulling.close(job);
        self.open.retain(|transfer| transfer.segment.job != job);
    }

    pub fn is_copying(&self, segment: SegmentId, from: WorkerId) -> bool {
        self.open.iter().any(|it| it.is_copy() && (it.segment, it.peer) == (segment, from))
    }

    pub fn start_copy(
        &mut self,
        segment: SegmentId,
        request: Request,
        from: WorkerId,
        is_urgent: bool,
    ) {
        self.open.push(Transfer { is_urgent, ..Transfer::new(segment, from, request) });
    }

    pub fn abandon_copies(&mut self, is_abandoned: impl Fn(SegmentId) -> bool) {
        self.open.retain(|transfer| !(transfer.is_copy() && is_abandoned(transfer.segment)));
    }

    /// The job of each copy, and whether its turn has come.
    pub fn copy_turns(&self) -> impl Iterator<Item = (JobId, bool)> {
        let copies = self.open.iter().filter(|it| it.is_copy() && !it.is_urgent).enumerate();
        copies.map(|(place, transfer)| (transfer.segment.job, place < COPIES_IN_FLIGHT))
    }

    pub fn take_ended(&mut self) -> Option<Transfer> {
        let at = self.open.iter().position(|transfer| transfer.end.is_some())?;
        self.needs_poll = true;
        Some(self.open.remove(at))
    }

    /// Counts this step as waited for `peer`, once however many transfers wait for it.
    pub fn note_waiting(&mut self, peer: WorkerId, last_heartbeat_at: Duration, now: Duration) {
        let flow =
            self.flows.entry(peer).or_insert(Flow { from: peer, bytes: 0, waited_micros: 0 });
        let waited_max = (now + STEP - last_heartbeat_at).as_micros() as u32;
        if self.waited_at.insert(peer, now) != Some(now) {
            flow.waited_micros = (flow.waited_micros + STEP.as_micros() as u32).min(waited_max);
        }
    }

    /// The transfer at this position has got so many more bytes, which may be its last.
    pub fn receive(&mut self, at: usize, bytes: f64, is_whole: bool) {
        let transfer = &mut self.open[at];
        transfer.received_bytes += bytes;
        transfer.silence = Duration::ZERO;
        transfer.end = is_whole.then_some(Ok(()));
        self.flows.get_mut(&transfer.peer).expect("it has waited").bytes += bytes as u64;
    }

    pub fn take_flows(&mut self) -> Vec<Flow> {
        std::mem::take(&mut self.flows).into_values().collect()
    }

    /// The part of each task and each copy that has arrived.
    pub fn progress(&self) -> Vec<Arrival> {
        self.pulling
            .progress()
            .chain(self.open.iter().filter_map(Transfer::copy_progress))
            .collect()
    }
}

impl Transfer {
    fn new(segment: SegmentId, peer: WorkerId, request: Request) -> Transfer {
        let (is_urgent, payload, received_bytes, silence, end) = Default::default();
        Transfer { segment, peer, request, is_urgent, payload, received_bytes, silence, end }
    }

    pub fn is_copy(&self) -> bool {
        matches!(self.request, Request::Copy(..))
    }

    /// How an ended transfer went, as [`Pulling`] is told of it.
    pub fn outcome(&self) -> Outcome {
        match self.end.as_ref().expect("it has ended") {
            Ok(()) => {
                Outcome::Whole { bytes: self.payload.as_ref().expect("it was served").bytes as u64 }
            }
            Err(TransferError::Refused(_)) => Outcome::Refused,
            Err(TransferError::Broken) => Outcome::Broken,
        }
    }

    /// Nothing has come in this step, from a peer that has had so many recent failures.
    pub fn note_silence(&mut self, failures: u32) {
        match self.silence < (STALL_TIMEOUT_MIN * (1 + failures)).min(STALL_TIMEOUT_MAX) {
            true => self.silence += STEP,
            false => self.end = Some(Err(TransferError::Broken)),
        }
    }

    fn copy_progress(&self) -> Option<Arrival> {
        let payload =
            self.payload.as_ref().filter(|_| self.is_copy() && self.received_bytes > 0.0)?;
        let fraction = (self.received_bytes / payload.bytes) as f32;
        Some(Arrival { id: self.segment, fraction, bytes: self.received_bytes as u64 })
    }

    /// Has the sender take the request, if it has not yet. Returns the bytes that it still has to
    /// send, or `None` while its disk hangs.
    pub fn ask(
        &mut self,
        sender: &mut Host,
        env: &mut Environment,
    ) -> Result<Option<f64>, TransferError> {
        let process = sender.process.as_mut().ok_or(TransferError::Broken)?;
        if sender.hardware.condition.is_disk_hung {
            return Ok(None);
        }
        let payload = match &self.payload {
            Some(payload) if payload.sender != process.incarnation => {
                return Err(TransferError::Broken);
            }
            Some(payload) => payload,
            None => {
                let served = process.serve(self.segment, &self.request, &mut sender.hardware, env);
                self.payload.insert(served.map_err(TransferError::Refused)?)
            }
        };
        if payload.is_new {
            env.history.record_progress(self.segment.job, env.now);
        }
        Ok(Some(payload.bytes - self.received_bytes))
    }
}
