//! Work that takes a worker's processors or its disk: scans, joins, syncs and answers.

use std::rc::Rc;
use std::time::Duration;

use lazyjoin_model::{FileFacts, JobId, Location, SegmentId, Side, Sides, Span, SplitId, Tally};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{
    Brief, Computation, Event, JobEvent, Question, Scan, Scanned, Written,
};
use rand::Rng;

use super::{Process, Runs};
use crate::data::{self, BYTES_PER_ROW, Content, Origin, Piece, Skew};
use crate::disk::File;
use crate::host::Gear;
use crate::oracle::Effort;
use crate::stage::{STEP, Stage, note, variant};

const RESULT_BYTES_PER_BYTE: f64 = 0.9;
/// A hot key takes about a byte in a run.
const HOT_ROWS_OVER_KEYS: u64 = 32;
/// The rows of a hot key repeat, and so compress well.
const BYTES_PER_HOT_ROW: u64 = 2;

pub struct Chore {
    pub task: Task,
    left: Duration,
    steps: u64,
}

pub enum Task {
    Scan(JobId, Scan),
    Join(SegmentId),
    SyncWritten(SegmentId, Written),
    SyncCopy(SegmentId),
    Answer(u64, Question),
}

impl Chore {
    pub fn computing(task: Task, bytes: u64, gear: &Gear) -> Chore {
        let seconds = bytes as f64 / gear.spec.compute_bytes_per_second;
        Chore { task, left: Duration::from_secs_f64(seconds), steps: 0 }
    }

    pub fn on_disk(task: Task, stage: &mut Stage) -> Chore {
        Chore { task, left: stage.lag(), steps: 0 }
    }

    pub fn scans(&self, job: JobId) -> Option<SplitId> {
        match &self.task {
            Task::Scan(of, scan) if *of == job => Some(scan.split),
            _ => None,
        }
    }

    pub fn computation(&self) -> Option<(Computation, u64)> {
        match &self.task {
            Task::Scan(job, scan) => Some((Computation::Scan(*job, scan.split), self.steps)),
            Task::Join(id) => Some((Computation::Join(*id), self.steps)),
            _ => None,
        }
    }

    pub fn job(&self) -> Option<JobId> {
        match self.task {
            Task::Scan(job, _) => Some(job),
            Task::Join(id) | Task::SyncWritten(id, _) | Task::SyncCopy(id) => Some(id.job),
            Task::Answer(..) => None,
        }
    }
}

impl Gear {
    pub fn try_read(&self, stage: &mut Stage) -> Result<(), Fault> {
        match self.ailments.is_disk_erring && stage.random.random() {
            true => Err(Fault::Disk("input/output error".into())),
            false => Ok(()),
        }
    }

    pub fn try_write(&self, stage: &mut Stage) -> Result<(), Fault> {
        if self.ailments.is_disk_full { Err(Fault::DiskFull) } else { self.try_read(stage) }
    }
}

impl Process {
    pub(super) fn do_chores(&mut self, gear: &mut Gear, stage: &mut Stage) {
        if gear.ailments.is_disk_hung {
            let is_waiting = !self.chores.is_empty();
            self.disk_stuck_since = self.disk_stuck_since.or(is_waiting.then_some(stage.now));
            return;
        }
        self.disk_stuck_since = None;
        let mut threads = 0..gear.spec.capacity.scans;
        for chore in &mut self.chores {
            let work = match &chore.task {
                Task::Scan(job, scan) => {
                    Some((*job, Effort::Scan(scan.split, self.jobs[job].window, gear.spec.number)))
                }
                Task::Join(id) => {
                    Some((id.job, Effort::Join(self.jobs[&id.job].claims[id].claim.cover)))
                }
                _ => None,
            };
            if let Some((job, effort)) = work {
                if threads.next().is_none() || (gear.ailments.are_threads_hung && chore.steps > 0) {
                    continue;
                }
                chore.steps += 1;
                stage.facts.note_computed(job, effort, chore.steps, stage.now);
            }
            chore.left = chore.left.saturating_sub(STEP);
        }
        while let Some(at) = self.chores.iter().position(|chore| chore.left.is_zero()) {
            let task = self.chores.remove(at).task;
            self.finish(task, gear, stage);
        }
    }

    fn finish(&mut self, task: Task, gear: &mut Gear, stage: &mut Stage) {
        let event = match task {
            Task::Scan(job, scan) => match self.scan(job, &scan, gear, stage) {
                Ok(scanned) => Event::Job(job, JobEvent::Scanned(scanned)),
                Err(fault) => {
                    stage.count(format!("path: a scan failed: {}", variant(&fault)));
                    let (split, window) = (scan.split, self.jobs[&job].window);
                    Event::Job(job, JobEvent::ScanFailed { split, window, fault })
                }
            },
            Task::Join(id) => {
                return match self.join(id, gear, stage) {
                    Ok(it) => self.chores.push(Chore::on_disk(Task::SyncWritten(id, it), stage)),
                    Err(fault) => self.fail_claim(id, fault, stage),
                };
            }
            Task::SyncWritten(id, written) => {
                if let Err(fault) = self.sync(id, gear, stage) {
                    return self.fail_claim(id, fault, stage);
                }
                stage.facts.note_joined(&gear.disk.store[&id].content, stage.now);
                let open = self.open_claim(id).expect("a claim outlives its chores");
                (open.written, open.block_bytes) = (Some(written), 0);
                self.pulling.release(id);
                self.has_news = true;
                Event::Job(id.job, JobEvent::Written(id, written))
            }
            Task::SyncCopy(id) => Event::Copied(id, self.sync(id, gear, stage)),
            Task::Answer(number, question) => {
                Event::Answer(number, self.answer(question, gear, stage))
            }
        };
        self.emit(event, stage);
    }

    fn sync(&mut self, id: SegmentId, gear: &mut Gear, stage: &mut Stage) -> Result<(), Fault> {
        gear.try_read(stage)?;
        let file = gear.disk.store.get_mut(&id);
        file.ok_or_else(|| Fault::Disk("the file is gone".into()))?.is_synced = true;
        self.proven.insert(id);
        Ok(())
    }

    /// Reads a whole file against its checksum. A stored one that fails is reported as lost.
    pub(super) fn read(
        &mut self,
        location: &Location,
        facts: FileFacts,
        gear: &mut Gear,
        stage: &mut Stage,
    ) -> Result<Rc<Content>, Fault> {
        let fault = match gear.disk.file(location) {
            Some(file) if gear.disk.has_sound(location, facts) => return Ok(file.content.clone()),
            Some(_) => Fault::Changed,
            None => Fault::Missing,
        };
        if let Some(id) = location.segment().filter(|id| !self.deleted_jobs.contains(&id.job)) {
            gear.disk.destroy(id, stage.now);
            self.proven.remove(&id);
            if self.open_claim(id).is_some_and(|open| open.written.is_some()) {
                self.release(id);
            }
            self.emit(Event::Lost(id), stage);
        }
        Err(fault)
    }

    fn scan(
        &mut self,
        id: JobId,
        scan: &Scan,
        gear: &mut Gear,
        stage: &mut Stage,
    ) -> Result<Scanned, Fault> {
        gear.try_read(stage)?;
        let file = self.read(&scan.location, scan.facts, gear, stage)?;
        let piece = Piece { file, part: scan.part };
        let held = self.jobs.values().flat_map(|job| job.runs.values());
        let held_bytes: u64 = held.map(|runs| runs.bytes).sum();
        let job = self.jobs.get_mut(&id).expect("a job outlives its chores");
        let shrinkage = if scan.keys_only { HOT_ROWS_OVER_KEYS } else { 1 };
        let bytes = piece.run_bytes_in(job.window, &job.brief) / shrinkage;
        if held_bytes + bytes > gear.spec.capacity.run_bytes_max {
            return Err(Fault::ScratchFull);
        } else if held_bytes + bytes > gear.spec.run_memory_bytes {
            gear.try_write(stage)?;
            job.traffic.spilled_bytes += bytes;
        }
        let mut scanned = piece.scanned(scan.split, job.window, &job.brief);
        scanned.keys_only = scan.keys_only;
        if std::mem::take(&mut self.spoils_scan) {
            scanned.totals.shipped += spoil(id, stage);
        }
        job.runs
            .insert(scan.split, Runs { piece, scanned: scanned.clone(), bytes, is_damaged: false });
        Ok(scanned)
    }

    fn join(
        &mut self,
        id: SegmentId,
        gear: &mut Gear,
        stage: &mut Stage,
    ) -> Result<Written, Fault> {
        let job = self.jobs.get_mut(&id.job).expect("a job outlives its chores");
        let (brief, open) = (&job.brief, job.claims.get_mut(&id).expect("so does a claim"));
        let (cover, read) = (open.claim.cover, std::mem::take(&mut open.read));
        let sum = |side: Side, of: fn(&Piece, Span, &Brief) -> f64| -> f64 {
            read[side].iter().map(|piece| of(piece, cover.partitions, brief)).sum()
        };
        let bytes = sum(Side::Left, Piece::bytes_in) + sum(Side::Right, Piece::bytes_in);
        let hot_rows =
            sum(Side::Left, Piece::hot_weight_in) * sum(Side::Right, Piece::hot_weight_in);
        let hot_rows = if brief.spec.how.emits_pairs() { hot_rows as u64 } else { 0 };
        let rows = result_bytes(bytes, 0) / BYTES_PER_ROW + hot_rows;
        if rows > open.claim.result_rows_max {
            return Err(Fault::TooLarge { rows });
        }
        gear.try_write(stage)?;

        let tally = |piece: &Piece| piece.tally_in(cover.partitions, brief);
        let mut intake: Sides<Tally> = read.map(|pieces| pieces.iter().map(tally).sum());
        let is_corrupt = std::mem::take(&mut self.spoils_intake);
        if is_corrupt {
            intake[Side::BOTH[stage.random.random_range(0..2)]] += spoil(id.job, stage);
        }
        let origin = Origin {
            job: id.job,
            partitions: cover.partitions,
            partitions_total: brief.extent.partitions,
            read,
            owns: Sides::from_fn(|side| brief.extent.owns(cover, side)),
            is_corrupt,
        };
        let facts = data::facts(result_bytes(bytes, hot_rows), stage.random.random());
        let content = Rc::new(Content { facts, skew: Skew::default(), origin: Some(origin) });
        stage.facts.note_written(id, content.clone(), stage.now);
        gear.disk.store.insert(id, File { content, is_synced: false, is_damaged: false });
        Ok(Written { facts, intake })
    }
}

pub fn result_bytes(input_bytes: f64, hot_rows: u64) -> u64 {
    (input_bytes * RESULT_BYTES_PER_BYTE) as u64 + hot_rows * BYTES_PER_HOT_ROW
}

fn spoil(job: JobId, stage: &mut Stage) -> Tally {
    note!(stage, "FAULT a sum of job {job} comes out wrong");
    *stage.facts.corruptions.entry(job).or_default() += 1;
    Tally { rows: stage.random.random_range(0..2), hash_sum: stage.random.random() }
}
