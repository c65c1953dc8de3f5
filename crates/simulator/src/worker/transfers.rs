//! Pulls and copies, from the request to the last byte.

use std::rc::Rc;
use std::time::Duration;

use lazyjoin_model::{
    Cover, FileFacts, Incarnation, JobId, Location, SegmentId, Side, Sides, SplitId, WorkerId,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::Pull;
use lazyjoin_protocol::session::{Event, Flow, JobEvent};
use lazyjoin_worker::pulling::{Action, Outcome, PullId};

use super::Process;
use super::chores::{Chore, Task};
use crate::data::{Content, Piece};
use crate::disk::File;
use crate::host::{Gear, Host};
use crate::network::{Demand, share};
use crate::stage::{STEP, Stage};
use crate::world::World;

/// A real worker has 16.
pub const COPIES_IN_FLIGHT: usize = 6;
/// A silent peer is given up on after this, once more for each failure in a row.
const PATIENCE_MIN: Duration = Duration::from_secs(4);
const PATIENCE_MAX: Duration = Duration::from_secs(20);
const KEY_BYTES_PER_BYTE: f64 = 0.25;
/// Steps between looks at pulls that have merely grown older.
const POLL_GAP_MILLIS: u128 = 100;

pub struct Transfer {
    /// The claim or the copy that it is for.
    pub segment: SegmentId,
    peer: WorkerId,
    request: Request,
    /// Present once the sender has taken the request.
    cargo: Option<Cargo>,
    received_bytes: f64,
    silence: Duration,
    end: Option<Result<(), Setback>>,
}

enum Request {
    Pull(PullId, Pull, Cover),
    Copy(FileFacts),
}

struct Cargo {
    sender: Incarnation,
    bytes: f64,
    pieces: Sides<Vec<Piece>>,
    file: Option<Rc<Content>>,
    /// Whether some of it has never been sent before.
    is_new: bool,
}

enum Setback {
    Refused(Fault),
    Broken,
}

impl Transfer {
    fn new(segment: SegmentId, peer: WorkerId, request: Request) -> Transfer {
        let (cargo, received_bytes, silence, end) = Default::default();
        Transfer { segment, peer, request, cargo, received_bytes, silence, end }
    }

    pub fn is_copy(&self) -> bool {
        matches!(self.request, Request::Copy(_))
    }

    pub fn copy_progress(&self) -> Option<(SegmentId, f32)> {
        let cargo = self.cargo.as_ref().filter(|_| self.is_copy() && self.received_bytes > 0.0)?;
        Some((self.segment, (self.received_bytes / cargo.bytes) as f32))
    }

    /// The bytes that the sender has yet to send, or none while it is silent.
    fn ask(&mut self, sender: &mut Host, stage: &mut Stage) -> Result<Option<f64>, Setback> {
        let process = sender.process.as_mut().ok_or(Setback::Broken)?;
        if sender.gear.ailments.is_disk_hung {
            return Ok(None);
        }
        let cargo = match &self.cargo {
            Some(cargo) if cargo.sender != process.incarnation => return Err(Setback::Broken),
            Some(cargo) => cargo,
            None => {
                let served = process.serve(self.segment, &self.request, &mut sender.gear, stage);
                self.cargo.insert(served.map_err(Setback::Refused)?)
            }
        };
        if cargo.is_new {
            stage.facts.note_progress(self.segment.job, stage.now);
        }
        Ok(Some(cargo.bytes - self.received_bytes))
    }
}

impl World {
    pub fn step_transfers(&mut self) {
        let (mut demands, mut owners) = (Vec::new(), Vec::new());
        for to in 0..self.hosts.len() {
            let Host { gear, process: Some(process) } = &mut self.hosts[to] else { continue };
            if gear.ailments.is_paused {
                continue;
            }
            let (mut transfers, mut turns) =
                (std::mem::take(&mut process.transfers), 0..COPIES_IN_FLIGHT);
            for (at, transfer) in transfers.iter_mut().enumerate() {
                if !transfer.is_copy() || turns.next().is_some() {
                    demands.extend(self.demand(to, transfer).inspect(|_| owners.push((to, at))));
                }
            }
            self.process(to).transfers = transfers;
        }
        if demands.is_empty() {
            return;
        }
        let room = self.hosts.iter().flat_map(|Host { gear, .. }| {
            let bytes = gear.spec.link_bytes_per_second * STEP.as_secs_f64();
            [gear.ailments.inbound_loss, gear.ailments.outbound_loss].map(|it| bytes * (1.0 - it))
        });
        let granted = share(&demands, room.collect());
        for (((to, at), demand), bytes) in owners.into_iter().zip(demands).zip(granted) {
            let process = self.process(to);
            let transfer = &mut process.transfers[at];
            transfer.received_bytes += bytes;
            transfer.silence = Duration::ZERO;
            transfer.end = (bytes == demand.wanted_bytes).then_some(Ok(()));
            process.flows.get_mut(&transfer.peer).expect("it has waited").bytes += bytes as u64;
        }
    }

    fn demand(&mut self, to: usize, transfer: &mut Transfer) -> Option<Demand> {
        let now = self.stage.now;
        let receiver = self.process(to);
        let Some(&from) = receiver.roster.get(&transfer.peer) else {
            transfer.end = Some(Err(Setback::Broken));
            return None;
        };
        if from != to {
            let empty = Flow { from: transfer.peer, bytes: 0, waited_micros: 0 };
            let flow = receiver.flows.entry(transfer.peer).or_insert(empty);
            // Transfers from one peer wait together.
            let waited_max = (now + STEP - receiver.beat_at).as_micros() as u32;
            if receiver.waited_at.insert(transfer.peer, now) != Some(now) {
                flow.waited_micros = (flow.waited_micros + STEP.as_micros() as u32).min(waited_max);
            }
        }
        let patience = PATIENCE_MIN * (1 + receiver.pulling.strikes(transfer.peer));
        let (ours, theirs) = (&self.hosts[to].gear.ailments, &self.hosts[from].gear.ailments);
        let is_cut = ours.is_off_the_air()
            || theirs.is_off_the_air()
            || theirs.is_port_cut
            || theirs.cut_from.contains(&to);
        let wanted = match is_cut && from != to {
            true => Ok(None),
            false => transfer.ask(&mut self.hosts[from], &mut self.stage),
        };
        match wanted {
            Ok(Some(_)) if from == to => transfer.end = Some(Ok(())),
            Ok(Some(wanted_bytes)) => {
                return Some(Demand { links: [2 * to, 2 * from + 1], wanted_bytes });
            }
            Ok(None) if transfer.silence < patience.min(PATIENCE_MAX) => transfer.silence += STEP,
            Ok(None) => transfer.end = Some(Err(Setback::Broken)),
            Err(setback) => transfer.end = Some(Err(setback)),
        }
        None
    }

    fn process(&mut self, host: usize) -> &mut Process {
        self.hosts[host].process.as_mut().expect("only a process has transfers")
    }
}

impl Process {
    pub(super) fn copy(&mut self, segment: SegmentId, facts: FileFacts, from: WorkerId) {
        let is_same = |it: &Transfer| it.is_copy() && (it.segment, it.peer) == (segment, from);
        if !self.transfers.iter().any(is_same) {
            self.abandon_copies(|id| id == segment);
            self.transfers.push(Transfer::new(segment, from, Request::Copy(facts)));
        }
    }

    pub(super) fn copy_turns(&self) -> impl Iterator<Item = (JobId, bool)> {
        let copies = self.transfers.iter().filter(|transfer| transfer.is_copy()).enumerate();
        copies.map(|(place, transfer)| (transfer.segment.job, place < COPIES_IN_FLIGHT))
    }

    pub(super) fn drive_pulls(&mut self, gear: &mut Gear, stage: &mut Stage) {
        self.skip_needless_copies(gear, stage);
        // First, since orders may have abandoned a pull that has just ended.
        if self.has_news {
            self.poll_pulls(gear, stage);
        }
        while let Some(at) = self.transfers.iter().position(|transfer| transfer.end.is_some()) {
            let transfer = self.transfers.remove(at);
            self.end_transfer(transfer, gear, stage);
            self.has_news = true;
        }
        let is_due =
            stage.now.as_millis().is_multiple_of(POLL_GAP_MILLIS) && self.pulling.is_busy();
        if self.has_news || is_due {
            self.poll_pulls(gear, stage);
        }
    }

    fn poll_pulls(&mut self, gear: &Gear, stage: &mut Stage) {
        self.has_news = false;
        let me = self.session.as_ref().map(|session| session.worker);
        for transfer in self.transfers.iter().filter(|transfer| Some(transfer.peer) != me) {
            if let Request::Pull(id, ..) = transfer.request {
                self.pulling.observe(id, transfer.received_bytes as u64, stage.instant());
            }
        }
        while let Some(action) = self.pulling.poll(stage.instant()) {
            match action {
                Action::Start { id, claim, from, pull, .. } => {
                    let cover = self.open_claim(claim).expect("a pull is for a claim").claim.cover;
                    self.transfers.push(Transfer::new(claim, from, Request::Pull(id, pull, cover)));
                }
                Action::Abandon(id) => {
                    self.transfers
                        .retain(|it| !matches!(it.request, Request::Pull(of, ..) if of == id));
                }
                Action::Fetched(id) => {
                    let open = self.open_claim(id).expect("a fetched claim is open");
                    open.is_fetched = true;
                    let chore = Chore::computing(Task::Join(id), open.block_bytes, gear);
                    self.chores.push(chore);
                    self.emit(Event::Job(id.job, JobEvent::Fetched(id)), stage);
                }
                Action::Hungry(job) => self.emit(Event::Job(job, JobEvent::Hungry), stage),
            }
        }
    }

    fn skip_needless_copies(&mut self, gear: &mut Gear, stage: &mut Stage) {
        let is_here = |it: &mut Transfer| {
            it.is_copy() && it.cargo.is_none() && gear.disk.store.contains_key(&it.segment)
        };
        for transfer in Vec::from_iter(self.transfers.extract_if(.., is_here)) {
            let (id, Request::Copy(facts)) = (transfer.segment, &transfer.request) else {
                continue;
            };
            if gear.ailments.is_disk_hung || self.prove(id, *facts, gear, stage) {
                self.chores.push(Chore::on_disk(Task::SyncCopy(id), stage));
            } else {
                self.transfers.push(transfer);
            }
        }
    }

    fn serve(
        &mut self,
        segment: SegmentId,
        request: &Request,
        gear: &mut Gear,
        stage: &mut Stage,
    ) -> Result<Cargo, Fault> {
        gear.try_read(stage)?;
        let mut cargo = Cargo {
            sender: self.incarnation,
            bytes: 1.0,
            pieces: Sides::default(),
            file: None,
            is_new: false,
        };
        let (pull, &cover) = match request {
            Request::Pull(_, pull, cover) => (pull, cover),
            Request::Copy(facts) => {
                let file = self.read(&Location::Store(segment), *facts, gear, stage)?;
                let is_new = stage.facts.note_copying(&file);
                return Ok(Cargo { bytes: facts.bytes as f64, file: Some(file), is_new, ..cargo });
            }
        };
        let job = self.jobs.get_mut(&pull.job).filter(|job| job.window.encloses(pull.partitions));
        let job = job.ok_or(Fault::Missing)?;
        for side in Side::BOTH {
            let rows = pull.rows[side].iter().map(|&index| (index, true));
            for (index, is_whole) in rows.chain(pull.keys[side].iter().map(|&index| (index, false)))
            {
                let split = SplitId { side, index };
                let runs = job.runs.get(&split).filter(|it| !is_whole || !it.scanned.keys_only);
                let runs = runs.ok_or(Fault::Missing)?;
                if runs.is_damaged {
                    job.runs.remove(&split);
                    let fault = Fault::Disk("scratch fails its checksum".into());
                    let event =
                        JobEvent::ScanFailed { split, window: job.window, fault: fault.clone() };
                    self.emit(Event::Job(pull.job, event), stage);
                    return Err(fault);
                }
                let bytes = runs.piece.bytes_in(pull.partitions, &job.brief);
                cargo.bytes += if is_whole { bytes } else { bytes * KEY_BYTES_PER_BYTE };
                cargo.is_new |= stage.facts.note_sent(pull.job, split, cover);
                cargo.pieces[side].extend(is_whole.then(|| runs.piece.clone()));
            }
        }
        Ok(cargo)
    }

    fn end_transfer(&mut self, transfer: Transfer, gear: &mut Gear, stage: &mut Stage) {
        let Transfer { segment, peer, request, cargo, end, .. } = transfer;
        let cargo = end.expect("it has ended").map(|()| cargo.expect("it was served"));
        let outcome = match &cargo {
            Ok(cargo) => Outcome::Whole { bytes: cargo.bytes as u64 },
            Err(Setback::Refused(_)) => Outcome::Refused,
            Err(Setback::Broken) => Outcome::Broken,
        };
        if let Request::Pull(id, ..) = request {
            return match cargo.map_or(Ok(()), |cargo| self.keep_blocks(segment, cargo, gear)) {
                Ok(()) => self.pulling.finish(id, outcome, stage.instant()),
                Err(fault) => self.fail_claim(segment, fault, stage),
            };
        }
        if outcome != Outcome::Refused {
            self.pulling.note_copy(peer, outcome, stage.instant());
        }
        let file = match cargo {
            Ok(_) if self.deleted_jobs.contains(&segment.job) => Err(Fault::Missing),
            Ok(cargo) => gear.try_write(stage).map(|()| cargo.file.expect("a copy carries a file")),
            Err(Setback::Refused(fault @ (Fault::Missing | Fault::Changed))) => Err(fault),
            Err(_) => Err(Fault::Transfer("the peer failed".into())),
        };
        match file {
            Ok(content) => {
                gear.disk
                    .store
                    .insert(segment, File { content, is_synced: false, is_damaged: false });
                self.chores.push(Chore::on_disk(Task::SyncCopy(segment), stage));
            }
            Err(fault) => self.emit(Event::Copied(segment, Err(fault)), stage),
        }
    }

    fn keep_blocks(&mut self, id: SegmentId, mut cargo: Cargo, gear: &Gear) -> Result<(), Fault> {
        let open = self.open_claim(id).expect("a claim outlives its pulls");
        open.block_bytes += cargo.bytes as u64;
        for side in Side::BOTH {
            open.read[side].append(&mut cargo.pieces[side]);
        }
        let claims = self.jobs.values().flat_map(|job| job.claims.values());
        match claims.map(|open| open.block_bytes).sum::<u64>() > gear.spec.capacity.block_bytes_max
        {
            true => Err(Fault::ScratchFull),
            false => Ok(()),
        }
    }
}
