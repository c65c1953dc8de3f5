//! One open join on a simulated worker: the runs that its scans have made, and its tasks.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::rc::Rc;
use std::sync::Arc;

use lazyjoin_budget::pulling::Pulling;
use lazyjoin_model::{
    Cover, FileStats, JobId, RowChecksum, SegmentId, Side, Sides, Span, SplitId, Traffic,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::data::Pull;
use lazyjoin_protocol::session::{JobDescriptor, JobEvent, JobOrder, Scan, Scanned, Task, Written};
use rand::Rng;

use super::activities::{Activity, ActivityKind};
use super::stages;
use super::transfers::Payload;
use crate::data::{self, BYTES_PER_ROW, Content, FilePart, Origin, Skew};
use crate::disk::File;
use crate::env::{Environment, trace};
use crate::host::Hardware;

const RESULT_BYTES_PER_BYTE: f64 = 0.9;
/// How many times smaller a run is when it has only keys. A hot key takes about a byte a row.
const HOT_ROWS_OVER_KEYS: u64 = 32;
/// The rows of a hot key repeat, and so compress well.
const BYTES_PER_HOT_ROW: u64 = 2;
/// A real twin rarely differs, but the seeds should meet that often.
const TWINS_PER_MISMATCH: u32 = 16;
const KEY_BYTES_PER_BYTE: f64 = 0.25;

pub struct Job {
    pub descriptor: Arc<JobDescriptor>,
    pub pass: Span,
    pub runs: BTreeMap<SplitId, Runs>,
    pub tasks: BTreeMap<SegmentId, OpenTask>,
    pub slices: BTreeMap<SegmentId, Pulled>,
    pub traffic: Traffic,
    pub lacks_scratch: bool,
}

/// The output of one split's scan.
pub struct Runs {
    pub file_part: FilePart,
    pub scanned: Scanned,
    pub bytes: u64,
    pub is_damaged: bool,
}

pub struct OpenTask {
    pub task: Task,
    pub pulled: Pulled,
    pub is_fetched: bool,
    pub written: Option<Written>,
}

/// The input that has been pulled so far, for a task or a slice.
#[derive(Default)]
pub struct Pulled {
    pub read: Sides<Vec<FilePart>>,
    pub block_bytes: u64,
}

pub enum PullError {
    Missing,
    Damaged(SplitId),
}

impl Job {
    /// Returns the event with which to answer at once, if there is one.
    pub fn handle_order(
        &mut self,
        order: JobOrder,
        activities: &mut Vec<Activity>,
        pulling: &mut Pulling,
        hardware: &Hardware,
        env: &mut Environment,
    ) -> Option<JobEvent> {
        let id = self.descriptor.job;
        match order {
            JobOrder::Pass(pass) => {
                if std::mem::replace(&mut self.pass, pass) != pass {
                    env.count("path: a pass slid".into());
                    self.runs.clear();
                    activities.retain(|activity| activity.scans(id).is_none());
                    pulling.forget_sources(id);
                }
            }
            JobOrder::Scan(scan) => {
                if let Some(runs) = self.runs.get(&scan.split) {
                    return Some(JobEvent::Scanned(runs.scanned.clone()));
                } else if activities.iter().all(|activity| activity.scans(id) != Some(scan.split)) {
                    let bytes = scan.stats.bytes / u64::from(scan.part.count);
                    activities.push(Activity::computing(
                        ActivityKind::Scan(id, scan),
                        bytes,
                        hardware,
                    ));
                }
            }
            JobOrder::Forget(split) => {
                self.runs.remove(&split);
                activities.retain(|activity| activity.scans(id) != Some(split));
            }
            JobOrder::Sources(sources) => pulling.set_sources(id, sources.iter()),
            JobOrder::Task(task) => {
                if self.tasks.values().any(|open| open.task.cover.overlaps(task.cover)) {
                    env.count("path: a worker was given cells that it already had".into());
                }
                if let Some(slice) = task.slice {
                    env.count(format!("path: a slice was sifted: {}", slice.is_sifted));
                }
                let extent = self.descriptor.extent;
                if extent.splits.left > 0 && extent.splits_read(task.cover, Side::Left).is_empty() {
                    env.count("path: a task had only lone rows".into());
                }
                let (pulled, is_fetched, written) = Default::default();
                let open = OpenTask { task, pulled, is_fetched, written };
                assert!(self.tasks.insert(task.id, open).is_none(), "a task was given twice");
                pulling.task(task);
            }
            JobOrder::Popular(_) => unreachable!("no sample here has enough keys"),
            JobOrder::Release(_) => {
                unreachable!("the process releases tasks, since they have transfers")
            }
        }
        None
    }

    /// Makes the runs of a split. `held_bytes` is the size of all the runs on this worker.
    pub fn scan(
        &mut self,
        scan: &Scan,
        file: Rc<Content>,
        held_bytes: u64,
        corrupts_next: &mut bool,
        hardware: &Hardware,
        env: &mut Environment,
    ) -> Result<Scanned, Fault> {
        let kept = self.descriptor.stage.as_ref().and_then(|it| stages::kept_share(it, scan));
        let file_part = FilePart { file, part: scan.part, kept };
        let shrinkage = if scan.keys_only { HOT_ROWS_OVER_KEYS } else { 1 };
        let bytes = file_part.run_bytes_in(self.pass, &self.descriptor) / shrinkage;
        if held_bytes + bytes > hardware.spec.capacity.run_bytes_max {
            return Err(Fault::ScratchFull);
        } else if held_bytes + bytes > hardware.spec.run_memory_bytes {
            hardware.try_write(env)?;
            self.traffic.spilled_bytes += bytes;
        }
        let mut scanned = file_part.scanned(scan.split, self.pass, &self.descriptor);
        scanned.keys_only = scan.keys_only;
        scanned.totals.stage =
            self.descriptor.stage.as_ref().map(|it| stages::totals(it, scan, &file_part.file));
        if std::mem::take(corrupts_next) {
            scanned.totals.shipped += corrupt_checksum(self.descriptor.job, env);
        }
        self.runs.insert(
            scan.split,
            Runs { file_part, scanned: scanned.clone(), bytes, is_damaged: false },
        );
        Ok(scanned)
    }

    /// Adds the blocks that a pull asks for to `payload`. Damaged runs are forgotten when found.
    pub fn serve(
        &mut self,
        pull: &Pull,
        cover: Cover,
        payload: &mut Payload,
        env: &mut Environment,
    ) -> Result<(), PullError> {
        for side in Side::BOTH {
            let rows = pull.rows[side].iter().map(|&index| (index, true));
            for (index, is_whole) in rows.chain(pull.keys[side].iter().map(|&index| (index, false)))
            {
                let split = SplitId { side, index };
                let runs = self.runs.get(&split).filter(|it| !is_whole || !it.scanned.keys_only);
                let runs = runs.ok_or(PullError::Missing)?;
                if runs.is_damaged {
                    self.runs.remove(&split);
                    return Err(PullError::Damaged(split));
                }
                let bytes = runs.file_part.bytes_in(pull.partitions, &self.descriptor);
                payload.bytes += if is_whole { bytes } else { bytes * KEY_BYTES_PER_BYTE };
                payload.is_new |= env.history.record_sent(pull.job, split, cover);
                payload.file_parts[side].extend(is_whole.then(|| runs.file_part.clone()));
            }
        }
        Ok(())
    }

    /// In a stage of a refresh, the task's sifted slice takes the room that the leader expected. There are no keys to sift by.
    pub fn sifted_bytes(&self, task: SegmentId) -> Option<u64> {
        let slice = self.tasks.get(&task)?.task.slice?;
        (slice.is_sifted && self.descriptor.stage.is_some()).then_some(slice.bytes)
    }

    /// The twin of `segment`, if this worker has written that and it came out the same.
    pub fn identical_twin(&self, segment: SegmentId, stats: FileStats) -> Option<SegmentId> {
        let is_identical = |open: &&OpenTask| {
            open.task.twin.is_some_and(|twin| twin.id == segment)
                && open.written.is_some_and(|written| written.stats == stats)
        };
        self.tasks.values().find(is_identical).map(|open| open.task.id)
    }

    /// Joins the input of a task, and writes its segment without syncing it.
    pub fn join(
        &mut self,
        id: SegmentId,
        corrupts_next: &mut bool,
        hardware: &mut Hardware,
        env: &mut Environment,
    ) -> Result<Written, Fault> {
        let (descriptor, open) =
            (&self.descriptor, self.tasks.get_mut(&id).expect("a task outlives its local work"));
        let block_bytes = open.pulled.block_bytes;
        let (cover, read) = (open.task.cover, std::mem::take(&mut open.pulled.read));
        let sum = |side: Side, of: fn(&FilePart, Span, &JobDescriptor) -> f64| -> f64 {
            read[side].iter().map(|file_part| of(file_part, cover.partitions, descriptor)).sum()
        };
        let bytes = sum(Side::Left, FilePart::bytes_in) + sum(Side::Right, FilePart::bytes_in);
        let bytes = bytes * stages::result_share(descriptor);
        let hot_rows =
            sum(Side::Left, FilePart::hot_weight_in) * sum(Side::Right, FilePart::hot_weight_in);
        let hot_rows = if stages::emits_pairs(descriptor) { hot_rows as u64 } else { 0 };
        let rows = result_bytes(bytes, 0) / BYTES_PER_ROW + hot_rows;
        if rows > open.task.result_rows_max {
            return Err(Fault::TooLarge { rows });
        }
        hardware.try_write(env)?;

        let row_checksum =
            |file_part: &FilePart| file_part.row_checksum_in(cover.partitions, descriptor);
        let mut input_checksums: Sides<RowChecksum> =
            read.map(|file_parts| file_parts.iter().map(row_checksum).sum());
        let is_corrupt = std::mem::take(corrupts_next);
        if is_corrupt {
            input_checksums[Side::BOTH[env.random.random_range(0..2)]] +=
                corrupt_checksum(id.job, env);
        }
        let origin = Origin {
            job: id.job,
            partitions: cover.partitions,
            partitions_total: descriptor.extent.partitions,
            read,
            owns: Sides::from_fn(|side| descriptor.extent.owns(cover, side)),
            is_corrupt,
        };
        let checksum = match open.task.twin {
            Some(twin) if !env.random.random_ratio(1, TWINS_PER_MISMATCH) => {
                let named = (origin.row_set_id(), is_corrupt, twin.id.min(id));
                BuildHasherDefault::<DefaultHasher>::default().hash_one(named)
            }
            Some(_) => {
                env.count("path: a twin came out in other bytes".into());
                env.random.random()
            }
            None => env.random.random(),
        };
        let stats = data::stats(result_bytes(bytes, hot_rows), checksum);
        let content = Rc::new(Content { stats, skew: Skew::default(), origin: Some(origin) });
        env.history.record_written(id, content.clone(), env.now);
        hardware.disk.store.insert(id, File::unsynced(content));
        Ok(Written {
            stats,
            input_checksums,
            matched_rows: Sides::default(),
            block_bytes,
            classes: stages::classes(descriptor.stage.as_ref().map_or(0, |_| stats.rows)),
        })
    }
}

pub fn result_bytes(input_bytes: f64, hot_rows: u64) -> u64 {
    (input_bytes * RESULT_BYTES_PER_BYTE) as u64 + hot_rows * BYTES_PER_HOT_ROW
}

/// Returns a random error to add to a row checksum, and records that for the oracle.
fn corrupt_checksum(job: JobId, env: &mut Environment) -> RowChecksum {
    trace!(env, "FAULT a sum of job {job} comes out wrong");
    *env.history.corruptions.entry(job).or_default() += 1;
    RowChecksum { rows: env.random.random_range(0..2), hash_sum: env.random.random() }
}
