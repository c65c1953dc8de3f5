//! One modelled worker: its orders, its processors, its store, and what it reports.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lazyjoin_budget::Budget;
use lazyjoin_model::{
    FileStats, JobId, LARGE_CLUSTER_WORKERS_MIN, SegmentId, Side, Sides, Span, SplitId,
    SplitTotals, Traffic,
};
use lazyjoin_protocol::Fault;
use lazyjoin_protocol::session::{
    Answer, Computation, Described, Event, Heartbeat, HeartbeatTimes, JobEvent, JobOrder, Order,
    Question, RetainedJob, RetainedWork, Scan, Scanned, StoredCopy, Task, Usage, Written,
};

use super::fetching::{Fetching, Portion};
use super::resources::{Demand, Resource, Resources, Speeds};
use super::setting::{
    BIG, BLOCK_RATIO, Input, JOIN_PART, MERGE_PART, ROW_BYTES, RUN_RATIO, SCAN_PART, Setting,
};
use super::sources::Job;
use super::threads::{self, Cost, Threads, Work};
use super::transfers::{Transfers, Weather};
use crate::data;

/// As in a real worker.
const UNJOINED_TASKS_PER_JOIN: usize = 8;
const UPLOADS_IN_FLIGHT: usize = 6;
/// What transfers must leave to scans and joins. Those run at a lower priority than the merges that
/// serve pulls, but the disk takes all requests in turn.
const COMPUTING_SHARE: Cost = Cost { processors: 0.1, disk: 0.5 };
/// What they must leave of the rest to the reading back of copies, which also takes whatever is not used.
const READING_SHARE: f64 = 0.5;

pub struct StandIn {
    setting: Setting,
    budget: Budget,
    input: Input,
    pub transfers: Transfers,
    pub events: Vec<Event>,
    pub used: Used,
    pace: Duration,
    beat_at: Duration,
    job: Option<JobId>,
    /// The partitions that its scans keep, once it has been told.
    pass: Option<Span>,
    /// The part of each table that is in those, and the runs that it has of them.
    kept_parts: Sides<f64>,
    run_bytes: f64,
    may_say_hungry: bool,
    threads: Threads,
    /// What [`StandIn::demand`] has kept back from the transfers of this step.
    reserved: Cost,
    /// The questions that wait for copies to be read, each with the seconds that a healthy disk still needs.
    readings: VecDeque<(u64, Question, f64)>,
    reserved_for_reading: f64,
    /// Each segment on its way to S3, with the bytes that are left.
    uploads: Vec<(SegmentId, Written, f64)>,
    /// The usage since the last heartbeat, and when the leader's last heartbeat was sent and came.
    unreported: Heartbeat,
    leader_heartbeat: Option<(Duration, Duration)>,
    now: Duration,
    scanned: BTreeMap<SplitId, Scanned>,
    tasks: BTreeMap<SegmentId, (Task, Option<Written>)>,
    store: BTreeMap<SegmentId, FileStats>,
    traffic: Traffic,
}

/// What a worker has needed so far, supposing that every run is spilled, and that there is no page cache.
#[derive(Clone, Copy, Debug, Default)]
pub struct Used {
    pub cpu_seconds: f64,
    pub read_bytes: f64,
    pub read_back_bytes: f64,
    pub written_bytes: f64,
    pub run_bytes: f64,
    pub block_bytes_max: f64,
    pub stored_bytes: f64,
    /// Received from workers in other racks.
    pub crossed_bytes: f64,
    pub open_tasks_max: usize,
}

impl StandIn {
    pub fn new(setting: Setting, input: Input, transfers: Transfers) -> StandIn {
        let cpu_seconds = setting.cpu_seconds * transfers.machine.slowness;
        StandIn {
            setting: Setting { cpu_seconds, ..setting },
            budget: setting.budget(),
            input,
            transfers,
            events: Vec::new(),
            used: Used::default(),
            pace: Duration::from_millis(500),
            beat_at: Duration::ZERO,
            job: None,
            pass: None,
            kept_parts: Sides::from_fn(|_| 1.0),
            run_bytes: 0.0,
            may_say_hungry: true,
            threads: Threads::new(setting.budget().workspaces),
            reserved: Cost::default(),
            readings: VecDeque::new(),
            reserved_for_reading: 0.0,
            uploads: Vec::new(),
            unreported: Heartbeat::default(),
            leader_heartbeat: None,
            now: Duration::ZERO,
            scanned: BTreeMap::new(),
            tasks: BTreeMap::new(),
            store: BTreeMap::new(),
            traffic: Traffic::default(),
        }
    }

    pub fn begin_session(&mut self, job: Option<&Job>) -> RetainedWork {
        self.threads.retain(|work| matches!(work, Work::Join(..)));
        self.readings.clear();
        self.leader_heartbeat = None;
        self.may_say_hungry = true;
        let joining = self.joining().map(|id| Event::Job(id.job, JobEvent::Fetched(id)));
        self.events = joining.collect();
        let holdings = |job: &Job| RetainedJob {
            job: job.descriptor.job,
            pass: self.pass(job),
            scanned: self.scanned.values().cloned().collect(),
            tasks: self.tasks.values().copied().collect(),
        };
        let job = job.filter(|job| self.job == Some(job.descriptor.job));
        RetainedWork { jobs: Vec::from_iter(job.map(holdings)) }
    }

    pub fn obey(&mut self, order: Order, job: Option<&Job>) {
        match order {
            Order::LeaderHeartbeat { every, sent_at, .. } => {
                (self.pace, self.leader_heartbeat) = (every, Some((sent_at, self.now)));
            }
            Order::Open(descriptor) => {
                (self.job, self.may_say_hungry) = (Some(descriptor.job), true)
            }
            Order::Job(id, order) if self.job == Some(id) => {
                self.obey_for_job(order, job.expect("the job is open"));
            }
            Order::Close(id) if self.job == Some(id) => {
                self.release(|_| true);
                self.transfers.abandon_copies(|segment| segment.job == id);
                self.threads.retain(|_| false);
                (self.job, self.pass, self.scanned, self.traffic) = Default::default();
            }
            Order::Copy { segment, .. } if self.store.contains_key(&segment) => {
                self.events.push(Event::Copied(segment, Ok(())));
            }
            Order::Copy { segment, stats, .. } if self.has_identical_twin(segment, stats) => {
                self.store.insert(segment, stats);
                self.traffic.recomputed_bytes += stats.bytes;
                self.events.push(Event::Copied(segment, Ok(())));
            }
            Order::Replicate { copy, stats, replica_sources, .. } => {
                self.transfers.copy(copy, stats, replica_sources[0].0 as usize)
            }
            Order::Copy { segment, stats, from, .. } => {
                self.transfers.copy(segment, stats, from.0 as usize);
            }
            Order::AbandonCopy(segment) => self.transfers.abandon_copies(|id| id == segment),
            Order::DeleteJob(job) => self.store.retain(|segment, _| segment.job != job),
            Order::DeleteSegments(ids) => self.store.retain(|segment, _| !ids.contains(segment)),
            Order::Trim(segment, _) => self.store.retain(|&id, _| id != segment),
            Order::RollCall(number) => self.events.push(Event::Present(number)),
            Order::Ask(number, Question::Verify(copies)) => {
                let bytes = copies.iter().map(|(_, stats)| stats.bytes as f64).sum();
                self.used.read_bytes += bytes;
                self.used.read_back_bytes += bytes;
                let seconds = self.setting.disk_seconds_for(bytes);
                self.readings.push_back((number, Question::Verify(copies), seconds));
            }
            Order::CancelQuestion(number) => self.readings.retain(|it| it.0 != number),
            Order::Ask(number, question) => {
                self.events.push(Event::Answer(number, self.answer(question)));
            }
            _ => {}
        }
    }

    fn has_identical_twin(&self, segment: SegmentId, stats: FileStats) -> bool {
        self.tasks.values().any(|(task, written)| {
            task.twin.is_some_and(|twin| twin.id == segment)
                && written.is_some_and(|written| written.stats == stats)
        })
    }

    fn obey_for_job(&mut self, order: JobOrder, job: &Job) {
        match order {
            JobOrder::Pass(pass) if pass != self.pass(job) => {
                self.threads.retain(|work| matches!(work, Work::Join(..)));
                (self.pass, self.scanned, self.run_bytes) = (Some(pass), BTreeMap::new(), 0.0);
            }
            JobOrder::Scan(scan) => self.scan(&scan, job),
            JobOrder::Task(task) if !self.tasks.contains_key(&task.id) => {
                self.tasks.insert(task.id, (task, None));
                self.transfers.tasks.push(Fetching::new(
                    task,
                    job,
                    self.transfers.me,
                    self.setting.workers,
                ));
                self.may_say_hungry = true;
            }
            JobOrder::Release(task) => self.release(|id| id == task),
            _ => {}
        }
    }

    fn pass(&self, job: &Job) -> Span {
        self.pass.unwrap_or(job.descriptor.extent.whole().partitions)
    }

    fn release(&mut self, doomed: impl Fn(SegmentId) -> bool) {
        self.tasks.retain(|&id, _| !doomed(id));
        self.threads.retain(|work| !matches!(*work, Work::Join(id, _) if doomed(id)));
        self.uploads.retain(|&(id, ..)| !doomed(id));
        self.transfers.release(doomed);
    }

    /// The tasks that are fetched and not yet written.
    fn joining(&self) -> impl Iterator<Item = SegmentId> {
        self.threads.joins().chain(self.uploads.iter().map(|&(id, ..)| id))
    }

    fn answer(&self, question: Question) -> Answer {
        match question {
            Question::Describe { folder, .. } => {
                let files = self.input.iter().filter(|it| it.path.starts_with(&folder));
                let (schemas, files) = (vec![data::schema()], files.cloned().collect());
                Answer::Described(Described { schemas, files, ..Described::default() })
            }
            Question::Inventory(job) => {
                let stored = self.store.iter().filter(|(id, _)| job.is_none_or(|it| id.job == it));
                Answer::Inventory(stored.map(|(&id, it)| StoredCopy::new(id, it)).collect())
            }
            Question::Confirm(copies) | Question::Verify(copies) => {
                let ids = copies.into_iter().map(|(id, _)| id);
                Answer::MissingCopies(ids.filter(|id| !self.store.contains_key(id)).collect())
            }
            Question::Manifests => Answer::Manifests(Vec::new(), Vec::new(), Vec::new()),
            _ => Answer::Synced,
        }
    }

    fn scan(&mut self, scan: &Scan, job: &Job) {
        let (split, pass) = (scan.split, self.pass(job));
        let bytes = scan.stats.bytes as f64 / f64::from(scan.part.count);
        let run_bytes = |part: f64| (bytes * RUN_RATIO * part) as u64;
        let heavy = job.weights.heavy(bytes / ROW_BYTES[BIG]).filter(|_| split.side == BIG);
        let shipped = job.row_checksum(job.descriptor.extent.whole().partitions, 1);
        let scanned = Scanned {
            split,
            pass,
            keys_only: false,
            totals: SplitTotals {
                shipped,
                dropped_rows: shipped.rows / 100,
                dropped_null_keys: 0,
                stage: None,
                sieve: None,
            },
            run_bytes: run_bytes(1.0),
            local_hot_run_bytes: run_bytes(
                job.weights.part(split.side, job.descriptor.partitioning.local_hot()),
            ),
            heavy: heavy.map(|(partition, part)| (partition, run_bytes(part))).collect(),
        };
        let bytes = if self.scanned.contains_key(&split) { 0.0 } else { bytes };
        self.kept_parts[split.side] = self.pass.map_or(1.0, |it| job.weights.part(split.side, it));
        let kept_ratio = RUN_RATIO * self.kept_parts[split.side];
        // An object is downloaded to scratch, and read from there.
        let download_bytes = if self.setting.s3 { bytes } else { 0.0 };
        let cost = Cost {
            processors: self.setting.cpu_seconds_for(bytes, SCAN_PART),
            disk: self.setting.disk_seconds_for(download_bytes + bytes * (1.0 + kept_ratio)),
        };
        self.threads.push(threads::Computation { work: Work::Scan(scanned), download_bytes, cost });
    }

    pub fn pull(&mut self, job: &Job, weather: Weather) {
        let is_short = self.transfers.start_pulls(job, weather);
        let joining = self.joining().count();
        let open = self.transfers.tasks.len() + joining;
        self.used.open_tasks_max = self.used.open_tasks_max.max(open);
        let mut early_bytes = 0;
        for early in self.transfers.tasks.iter_mut().filter(|it| !it.is_listed(job)) {
            let is_large = self.setting.workers > LARGE_CLUSTER_WORKERS_MIN;
            let part = if is_large { 1.0 - early.listed_part(job) } else { 1.0 };
            (early.is_early, early_bytes) =
                (true, early_bytes + (early.task.bytes as f64 * part) as u64);
        }
        let has_room = joining < UNJOINED_TASKS_PER_JOIN * self.budget.workspaces
            && open < job.open_tasks_max
            && early_bytes < self.budget.early_task_bytes_max();
        if is_short && has_room && self.job.is_some() && std::mem::take(&mut self.may_say_hungry) {
            self.events.push(Event::Job(job.descriptor.job, JobEvent::ReadyForTask));
        }
    }

    /// Adds its transfers to `demands`, and keeps back what its scans and joins are due.
    pub fn demand(&mut self, resources: &mut Resources, seconds: f64, demands: &mut Vec<Demand>) {
        let (me, wanted) = (self.transfers.me, self.threads.wanted(seconds));
        let mut reserve = |resource, wanted: f64, share: f64| {
            let amount = wanted.min(share * resources.capacity(me, resource));
            resources.take(me, resource, amount);
            amount
        };
        self.reserved = Cost {
            processors: reserve(
                Resource::Processors,
                wanted.processors,
                COMPUTING_SHARE.processors,
            ),
            disk: reserve(Resource::Disk, wanted.disk, COMPUTING_SHARE.disk),
        };
        let unread = self.readings.iter().map(|it| it.2).sum();
        self.reserved_for_reading =
            (READING_SHARE * resources.left(me, Resource::Disk)).min(unread);
        resources.take(me, Resource::Disk, self.reserved_for_reading);
        self.transfers.demand(&self.setting, resources, demands);
        demands
            .extend(self.threads.downloading().map(|it| resources.transfer(None, Some(me), *it)));
        let uploads = self.uploads.iter().take(UPLOADS_IN_FLIGHT);
        demands.extend(uploads.map(|&(.., bytes)| resources.transfer(Some(me), None, bytes)));
    }

    /// Takes the bytes granted to each of its demands. Returns the segments that have reached S3.
    pub fn receive(
        &mut self,
        granted: &mut impl Iterator<Item = f64>,
        seconds: f64,
    ) -> Vec<(SegmentId, FileStats)> {
        self.transfers.receive(granted, seconds);
        let mut advance = |transfers: &mut dyn Iterator<Item = &mut f64>, usage: &mut Usage| {
            let mut is_waiting = false;
            for (bytes_left, bytes) in transfers.zip(&mut *granted) {
                (*bytes_left, is_waiting) = (*bytes_left - bytes, true);
                usage.work += bytes as u64;
            }
            usage.busy += Duration::from_secs_f64(seconds * f64::from(is_waiting));
        };
        advance(&mut self.threads.downloading(), &mut self.unreported.downloads);
        let mut uploads = self.uploads.iter_mut().take(UPLOADS_IN_FLIGHT).map(|(.., bytes)| bytes);
        advance(&mut uploads, &mut self.unreported.uploads);
        let uploaded = Vec::from_iter(self.uploads.extract_if(.., |(.., bytes)| *bytes <= 0.0));
        uploaded.iter().for_each(|&(id, written, _)| self.report_written(id, written));
        uploaded.into_iter().map(|(id, written, _)| (id, written.stats)).collect()
    }

    fn report_written(&mut self, id: SegmentId, written: Written) {
        self.tasks.get_mut(&id).expect("a join has its task").1 = Some(written);
        self.events.push(Event::Job(id.job, JobEvent::Written(id, written)));
    }

    /// Returns the pulls that have ended.
    pub fn finish_pulls(&mut self, job: &Job, is_gone: &[bool]) -> Vec<Portion> {
        let portions = self.transfers.finish_pulls(job, is_gone);
        let remote = portions.iter().filter(|portion| portion.from != self.transfers.me);
        self.traffic.shuffled_bytes += remote.map(|portion| portion.wire_bytes).sum::<f64>() as u64;
        let held = self.transfers.tasks.iter().map(Fetching::had_bytes).sum::<f64>() * BLOCK_RATIO;
        let joining: u64 = self.threads.joins().map(|id| self.tasks[&id].0.bytes).sum();
        let held = held + joining as f64 * BLOCK_RATIO;
        self.used.block_bytes_max = self.used.block_bytes_max.max(held);
        let excess_part = (1.0 - self.budget.blocks.memory_bytes as f64 / held).max(0.0);
        for open in self.transfers.tasks.extract_if(.., |open| open.is_fetched(job)) {
            let Task { id, cover, twin, .. } = open.task;
            // Twins must agree exactly, and what a task has had is subject to rounding.
            let splits = |side| job.descriptor.extent.splits_read(cover, side);
            let exact = Side::BOTH.map(|side| job.bytes(side, splits(side), cover.partitions));
            let bytes = if twin.is_some() { exact.iter().sum() } else { open.had_bytes() };
            let input_checksums =
                Sides::from_fn(|side| job.row_checksum(cover.partitions, splits(side).len()));
            let result_bytes = (bytes * self.setting.result_ratio) as u64;
            let checksum =
                input_checksums.left.hash_sum ^ twin.map_or(id, |it| it.id.min(id)).serial;
            let written = Written {
                stats: data::stats(result_bytes, checksum),
                input_checksums,
                matched_rows: Default::default(),
                block_bytes: (bytes * BLOCK_RATIO) as u64,
                classes: Default::default(),
            };
            // A pull from its own runs crosses no link, so its costs are paid with the join's.
            let (setting, local_bytes) = (&self.setting, open.local_bytes);
            // Spilled blocks are written and read once, and both are paid here too.
            let spilled_bytes = bytes * BLOCK_RATIO * if open.is_early { 1.0 } else { excess_part };
            let large_bytes = 2.0 * spilled_bytes + result_bytes as f64;
            let cost = Cost {
                processors: setting.cpu_seconds_for(bytes, JOIN_PART)
                    + setting.cpu_seconds_for(local_bytes, MERGE_PART),
                disk: setting.disk_seconds_for(large_bytes)
                    + setting.disk_seconds_for_runs(local_bytes),
            };
            let work = Work::Join(id, written);
            self.threads.push(threads::Computation { work, download_bytes: 0.0, cost });
            self.used.read_bytes += spilled_bytes;
            self.used.written_bytes += spilled_bytes;
            self.events.push(Event::Job(id.job, JobEvent::Fetched(id)));
        }
        portions
    }

    /// Returns the sender and the bytes of each copy that has arrived.
    pub fn finish_copies(&mut self, is_gone: &[bool]) -> Vec<(usize, u64)> {
        let mut arrived = Vec::new();
        for (segment, stats, from) in self.transfers.finish_copies(is_gone) {
            if let Some(from) = from {
                self.keep(segment, stats);
                self.traffic.copied_bytes += stats.bytes;
                arrived.push((from, stats.bytes));
            }
            let outcome = from.map(drop).ok_or_else(|| Fault::Transfer("refused".into()));
            self.events.push(Event::Copied(segment, outcome));
        }
        arrived
    }

    fn keep(&mut self, segment: SegmentId, stats: FileStats) {
        self.store.insert(segment, stats);
        self.used.written_bytes += stats.bytes as f64;
        self.used.stored_bytes += stats.bytes as f64;
    }

    /// Runs its scans and joins on what the transfers have left.
    pub fn compute(&mut self, resources: &mut Resources, seconds: f64) {
        let me = self.transfers.me;
        let room = Cost {
            processors: resources.left(me, Resource::Processors) + self.reserved.processors,
            disk: resources.left(me, Resource::Disk) + self.reserved.disk,
        };
        let (computed, done) = self.threads.run(seconds, room);
        // As in a real worker, reading back is no part of the usage.
        let disk_left = room.disk - computed.disk + self.reserved_for_reading;
        self.read_back(disk_left);
        let note = |usage: &mut Usage, resource, left: f64| {
            let capacity = resources.capacity(me, resource);
            let used = (capacity - left).max(0.0);
            usage.work += (used * 1e6) as u64;
            usage.busy += Duration::from_secs_f64(seconds * used / capacity);
            used
        };
        let Heartbeat { processors, disk, .. } = &mut self.unreported;
        self.used.cpu_seconds +=
            note(processors, Resource::Processors, room.processors - computed.processors);
        note(disk, Resource::Disk, disk_left);
        for work in done {
            match work {
                Work::Join(id, written) if self.setting.s3 => {
                    self.uploads.push((id, written, written.stats.bytes as f64));
                }
                Work::Join(id, written) => {
                    self.keep(id, written.stats);
                    self.report_written(id, written);
                }
                Work::Scan(scanned) => self.finish_scan(scanned),
            }
        }
    }

    /// Reads copies for up to so many seconds of a healthy disk.
    fn read_back(&mut self, mut room: f64) {
        while let Some((number, _, seconds)) = self.readings.front_mut().filter(|_| room > 0.0) {
            let spent = seconds.min(room);
            (*seconds, room) = (*seconds - spent, room - spent);
            self.unreported.advancing_questions = [*number].into();
            if let Some((number, question, _)) = self.readings.pop_front_if(|it| it.2 <= 0.0) {
                self.events.push(Event::Answer(number, self.answer(question)));
            }
        }
    }

    fn finish_scan(&mut self, scanned: Scanned) {
        if self.scanned.insert(scanned.split, scanned.clone()).is_none() {
            let bytes = scanned.run_bytes as f64 * self.kept_parts[scanned.split.side];
            self.used.read_bytes += scanned.run_bytes as f64 / RUN_RATIO;
            self.used.written_bytes += bytes;
            self.run_bytes += bytes;
            self.used.run_bytes = self.used.run_bytes.max(self.run_bytes);
            let is_full = self.run_bytes > self.budget.runs.memory_bytes as f64;
            self.traffic.spilled_bytes += if is_full { bytes as u64 } else { 0 };
        }
        self.events.extend(self.job.map(|job| Event::Job(job, JobEvent::Scanned(scanned))));
    }

    /// Sends a heartbeat if one is due. Its times show the queues of this step.
    pub fn beat(&mut self, resources: &Resources, speeds: Speeds, now: Duration) {
        self.now = now;
        if now < self.beat_at + self.pace {
            return;
        }
        let Transfers { me, machine, .. } = &mut self.transfers;
        let is_busy = resources.is_full(*me, Resource::Processors);
        let mut queue = |link, uplink, speed| {
            resources.queue_time(*me, link, uplink, speed)
                + machine.wait_for_processor() * u32::from(is_busy)
        };
        // The worker's clock is set ahead, so that no time on it is negative.
        let (outbound, ahead) = (
            queue(Resource::Outbound, Resource::UplinkOut, speeds.outbound),
            Duration::from_secs(60),
        );
        let times = self.leader_heartbeat.map(|(leader_sent_at, received_at)| HeartbeatTimes {
            leader_sent_at,
            received_at: ahead
                + received_at
                + queue(Resource::Inbound, Resource::UplinkIn, speeds.inbound),
            sent_at: ahead + now - outbound,
        });
        let running = self.threads.running().filter_map(|it| match &it.work {
            Work::Join(id, _) => Some(Computation::Join(*id)),
            Work::Scan(scanned) => Some(Computation::Scan(self.job?, scanned.split)),
        });
        self.events.push(Event::Heartbeat(Heartbeat {
            computing: running.map(|work| (work, now.as_millis() as u64)).collect(),
            interval: now - std::mem::replace(&mut self.beat_at, now),
            times,
            flows: self.transfers.take_flows(),
            progress: self.transfers.progress(),
            traffic: Vec::from_iter(self.job.map(|job| (job, self.traffic))),
            ..std::mem::take(&mut self.unreported)
        }));
    }
}
