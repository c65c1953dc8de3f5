//! One modelled worker that has several stages open at once.
//!
//! Its threads, the files that it reads back and its copies share its disk. Its pulls and copies share its
//! inbound link. Senders are taken to share the pulls evenly, and so never to be the limit.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::time::Duration;

use lazyjoin_budget::pulling::OPEN_TASKS;
use lazyjoin_model::{
    Checksum, FileStats, JobId, SegmentId, Sides, Span, SplitId, Traffic, WorkerId,
};
use lazyjoin_protocol::session::{
    Answer, Arrival, Computation, Described, Event, Flow, Heartbeat, JobEvent, JobOrder, Order,
    Question, Scan, Scanned, StoredCopy, Task, Usage, Written,
};

use super::stage::{Intake, Ranges, Stage};
use crate::data;
use crate::scale::setting::{Input, Setting};
use crate::scale::threads::Cost;

/// To read a file and take its checksum.
const CHECKSUM_CPU_SECONDS_PER_BYTE: f64 = 0.3e-9;
/// A heartbeat spreads what has arrived over so many senders.
const FLOWS: usize = 8;
/// As in a real worker.
const UNJOINED_TASKS_PER_JOIN: usize = 8;

/// What all workers share.
pub struct Common {
    pub setting: Setting,
    pub stages: BTreeMap<JobId, Stage>,
    pub ranges: Ranges,
}

#[derive(Default)]
pub struct Worker {
    pub me: usize,
    pub input: Input,
    pub events: Vec<Event>,
    pub used: Used,
    /// The input files that an attach has read.
    described: HashSet<Checksum>,
    store: BTreeMap<SegmentId, FileStats>,
    jobs: BTreeMap<JobId, Open>,
    /// In the order in which they get a thread.
    queue: VecDeque<(Work, Cost)>,
    /// Each with the bytes that are left.
    readings: VecDeque<(u64, Question, f64)>,
    pulls: Vec<Pull>,
    copies: Vec<(SegmentId, FileStats, f64)>,
    pace: Duration,
    beat_at: Duration,
    beats: usize,
    unreported: Heartbeat,
    unreported_link: Usage,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Used {
    pub cpu_seconds: f64,
    pub disk_seconds: f64,
    pub received_bytes: f64,
    /// The part of those that are copies of files which the night has not written.
    pub recopied_bytes: f64,
}

#[derive(Default)]
struct Open {
    has_asked_for_task: bool,
    scanned: BTreeMap<SplitId, Scanned>,
    kept_slices: Vec<Span>,
    traffic: Traffic,
}

enum Work {
    Join(SegmentId, Written),
    Scan(JobId, Scanned),
}

struct Pull {
    task: Task,
    /// Known once all its splits are listed, with the bytes that must arrive.
    intakes: Option<(Sides<Intake>, f64)>,
    had_bytes: f64,
}

impl Worker {
    pub fn new(me: usize) -> Worker {
        Worker { me, pace: Duration::from_millis(500), ..Worker::default() }
    }

    pub fn obey(&mut self, order: Order, common: &mut Common) {
        match order {
            Order::LeaderHeartbeat { every, .. } => self.pace = every,
            Order::Open(descriptor) => {
                self.jobs.entry(descriptor.job).or_default();
                common.stages.entry(descriptor.job).or_insert_with(|| Stage::new(descriptor));
            }
            Order::Job(job, order) if self.jobs.contains_key(&job) => match order {
                JobOrder::Scan(scan) => self.scan(job, &scan, common),
                JobOrder::Forget(split) => self.queue.retain(
                    |(it, _)| !matches!(it, Work::Scan(of, it) if (*of, it.split) == (job, split)),
                ),
                JobOrder::Sources(list) => common.stage(job).set_sources(&list),
                JobOrder::Task(task) => {
                    self.pulls.push(Pull { task, intakes: None, had_bytes: 0.0 });
                    self.open(job).has_asked_for_task = false;
                }
                JobOrder::Release(task) => self.release(|it| it == task),
                JobOrder::Pass(_) | JobOrder::Popular(_) => {}
            },
            Order::Close(job) => {
                self.jobs.remove(&job);
                self.release(|it| it.job == job);
                self.queue.retain(|(it, _)| it.computation().job() != job);
            }
            Order::Copy { segment, stats, .. } | Order::Replicate { copy: segment, stats, .. } => {
                let bytes = if self.store.contains_key(&segment) { 0 } else { stats.bytes };
                self.copies.push((segment, stats, bytes as f64));
            }
            Order::AbandonCopy(segment) => self.copies.retain(|it| it.0 != segment),
            Order::DeleteJob(job) => self.store.retain(|segment, _| segment.job != job),
            Order::DeleteSegments(ids) => ids.iter().for_each(|id| _ = self.store.remove(id)),
            Order::Trim(segment, _) => _ = self.store.remove(&segment),
            Order::RollCall(number) => self.events.push(Event::Present(number)),
            Order::CancelQuestion(number) => self.readings.retain(|it| it.0 != number),
            Order::Ask(number, question) => match self.bytes_to_read(&question) {
                0 => self.answer(number, question),
                bytes => self.readings.push_back((number, question, bytes as f64)),
            },
            _ => {}
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.copies.is_empty() || !self.readings.is_empty()
    }

    fn open(&mut self, job: JobId) -> &mut Open {
        self.jobs.get_mut(&job).expect("the job is open")
    }

    fn scan(&mut self, job: JobId, scan: &Scan, common: &mut Common) {
        if let Some(scanned) = self.open(job).scanned.get(&scan.split).cloned() {
            return self.events.push(Event::Job(job, JobEvent::Scanned(scanned)));
        }
        let Common { setting, stages, ranges } = common;
        let stage = stages.get_mut(&job).expect("the job is open");
        let (scanned, cost) = stage.scan(scan, self.me, ranges, setting);
        // Strikes give way to the scans of other stages.
        let is_strike = |job| stages[&job].is_strike();
        let goes_first = |(it, _): &(Work, _)| {
            is_strike(job) || !matches!(it, Work::Scan(of, _) if is_strike(*of))
        };
        let running = setting.budget().workspaces.min(self.queue.len());
        let ahead = self.queue.iter().skip(running).take_while(|it| goes_first(it)).count();
        self.queue.insert(running + ahead, (Work::Scan(job, scanned), cost));
    }

    fn release(&mut self, doomed: impl Fn(SegmentId) -> bool) {
        self.pulls.retain(|it| !doomed(it.task.id));
        self.queue.retain(|(it, _)| !matches!(*it, Work::Join(id, _) if doomed(id)));
    }

    fn bytes_to_read(&mut self, question: &Question) -> u64 {
        match question {
            Question::Verify(copies) => copies.iter().map(|(_, stats)| stats.bytes).sum(),
            Question::Describe { folder, .. } => {
                let files = self.input.iter().filter(|it| it.path.starts_with(folder));
                let new = files.filter(|it| self.described.insert(it.stats.checksum));
                new.map(|it| it.stats.bytes).sum()
            }
            _ => 0,
        }
    }

    fn answer(&mut self, number: u64, question: Question) {
        let answer = match question {
            Question::Describe { folder, .. } => {
                let files = self.input.iter().filter(|it| it.path.starts_with(&folder));
                let (schemas, files) = (vec![data::schema()], files.cloned().collect());
                Answer::Described(Described { schemas, files, ..Described::default() })
            }
            // No key is popular, which matters only to the first night.
            Question::Sample(_) => Answer::Sampled(Default::default()),
            Question::SizeEstimate(_) => Answer::SizeEstimated(Default::default()),
            Question::Inventory(job) => {
                let stored = self.store.iter().filter(|(id, _)| job.is_none_or(|it| id.job == it));
                Answer::Inventory(stored.map(|(&id, it)| StoredCopy::new(id, it)).collect())
            }
            // The scrub has read all files within the day.
            Question::Confirm(copies)
            | Question::Verify(copies)
            | Question::VerifyOlder(copies, _) => {
                let ids = copies.into_iter().map(|(id, _)| id);
                Answer::MissingCopies(ids.filter(|id| !self.store.contains_key(id)).collect())
            }
            Question::Adopt(links) => {
                let (made, missing): (Vec<_>, Vec<_>) =
                    links.into_iter().partition(|it| self.store.contains_key(&it.from));
                self.store.extend(made.iter().map(|it| (it.to, it.stats)));
                Answer::MissingCopies(missing.iter().map(|it| it.to).collect())
            }
            Question::StoreManifest { piece, .. } if !piece.is_last => Answer::Appended,
            Question::Manifests => Answer::Manifests(Vec::new(), Vec::new(), Vec::new()),
            Question::Ping => Answer::Pong,
            _ => Answer::Synced,
        };
        self.events.push(Event::Answer(number, answer));
    }

    /// Lets `step` pass, which ends at `now`.
    pub fn advance(&mut self, step: Duration, now: Duration, common: &mut Common) {
        let seconds = step.as_secs_f64();
        let copied_bytes = self.receive(seconds, common);
        self.ask_for_tasks(seconds, common);
        // A copy is read by its sender, and every worker sends about as much as it gets.
        self.compute(seconds, common.setting.disk_seconds_for(2.0 * copied_bytes), &common.setting);
        if now >= self.beat_at + self.pace {
            self.beat(now, &common.setting);
        }
    }

    /// Copies and pulls each get half of the link, and what the others leave. Returns the bytes of copies.
    fn receive(&mut self, seconds: f64, common: &mut Common) -> f64 {
        let room = common.setting.link_bytes_per_second() * seconds;
        let copy_bytes: f64 = self.copies.iter().map(|it| it.2).sum();
        let mut left = room - copy_bytes.min(room / 2.0);
        let pulls_room = left;
        for Pull { task, intakes, had_bytes } in &mut self.pulls {
            let (stage, open) = (common.stage(task.id.job), self.jobs.get_mut(&task.id.job));
            let (open, listed_part) = (open.expect("the job is open"), stage.listed_part(task));
            if intakes.is_none() && listed_part == 1.0 {
                *intakes = Some(open.intakes(task, stage, self.me));
            }
            let due_bytes = intakes.map_or(task.bytes as f64 * listed_part, |it| it.1);
            let bytes = (due_bytes - *had_bytes).clamp(0.0, left);
            (*had_bytes, left) = (*had_bytes + bytes, left - bytes);
            open.traffic.shuffled_bytes += bytes as u64;
        }
        let (pulled, copies_room) = (pulls_room - left, room - pulls_room + left);
        left = copies_room;
        for (segment, _, bytes_left) in &mut self.copies {
            let bytes = bytes_left.min(left);
            (*bytes_left, left) = (*bytes_left - bytes, left - bytes);
            match self.jobs.get_mut(&segment.job) {
                Some(open) => open.traffic.copied_bytes += bytes as u64,
                None => self.used.recopied_bytes += bytes,
            }
        }
        let received = pulled + copies_room - left;
        self.used.received_bytes += received;
        self.unreported_link.work += received as u64;
        self.unreported_link.busy += Duration::from_secs_f64(seconds * received / room);

        for (segment, stats, _) in self.copies.extract_if(.., |it| it.2 <= 0.0) {
            self.store.insert(segment, stats);
            self.events.push(Event::Copied(segment, Ok(())));
        }
        let is_fetched =
            |it: &mut Pull| it.intakes.is_some_and(|(_, all)| it.had_bytes + 1.0 > all);
        for Pull { task, intakes, .. } in self.pulls.extract_if(.., is_fetched) {
            let Common { setting, stages, ranges } = &mut *common;
            let intakes = intakes.expect("it is fetched").0;
            let (written, cost) = stages[&task.id.job].join(&task, intakes, ranges, setting);
            let running = setting.budget().workspaces.min(self.queue.len());
            let waiting = self.queue.iter().skip(running);
            let ahead = waiting.take_while(|it| matches!(it.0, Work::Join(..))).count();
            self.queue.insert(running + ahead, (Work::Join(task.id, written), cost));
            self.events.push(Event::Job(task.id.job, JobEvent::Fetched(task.id)));
        }
        copies_room - left
    }

    /// It asks once what it can pull would not fill its link until a task has come.
    fn ask_for_tasks(&mut self, seconds: f64, common: &Common) {
        let (budget, mut due_bytes, mut early_bytes) = (common.setting.budget(), 0.0, 0);
        for Pull { task, intakes, had_bytes } in &self.pulls {
            let listed_part = common.stages[&task.id.job].listed_part(task);
            due_bytes += intakes.map_or(task.bytes as f64 * listed_part, |it| it.1) - had_bytes;
            early_bytes += (task.bytes as f64 * (1.0 - listed_part)) as u64;
        }
        let joining = self.queue.iter().filter(|it| matches!(it.0, Work::Join(..))).count();
        if due_bytes > 2.0 * seconds * common.setting.link_bytes_per_second()
            || joining >= UNJOINED_TASKS_PER_JOIN * budget.workspaces
            || early_bytes >= budget.early_task_bytes_max()
        {
            return;
        }
        for (&job, open) in &mut self.jobs {
            let tasks = self.pulls.iter().filter(|it| it.task.id.job == job).count();
            if tasks < OPEN_TASKS.end && !std::mem::replace(&mut open.has_asked_for_task, true) {
                self.events.push(Event::Job(job, JobEvent::ReadyForTask));
            }
        }
    }

    /// The disk takes the requests of all threads, and of the reader of copies, in turn. A thread reads ahead,
    /// so it waits only for the scarcer of its processor and its share of the disk.
    fn compute(&mut self, seconds: f64, spent_disk: f64, setting: &Setting) {
        let threads = setting.budget().workspaces;
        let (mut left, spent_disk) = (seconds, spent_disk.min(seconds / 2.0));
        let (disk_room, mut used) = (1.0 - spent_disk / seconds, Cost::default());
        while left > 1e-9 && !(self.queue.is_empty() && self.readings.is_empty()) {
            let reading = self.readings.front().map(|&(_, _, bytes)| Cost {
                processors: bytes * CHECKSUM_CPU_SECONDS_PER_BYTE,
                disk: setting.disk_seconds_for(bytes),
            });
            let running = self.queue.iter().take(threads).map(|it| it.1);
            let costs = Vec::from_iter(running.chain(reading));
            let paces = paces(&costs, setting.cores, disk_room);
            let spell = paces.iter().map(|pace| 1.0 / pace).fold(left, f64::min);
            left -= spell;
            let parts = paces.iter().map(|pace| (pace * spell).min(1.0));
            for ((_, cost), part) in self.queue.iter_mut().take(threads).zip(parts.clone()) {
                used.processors += cost.processors * part;
                used.disk += cost.disk * part;
                (cost.processors, cost.disk) =
                    (cost.processors * (1.0 - part), cost.disk * (1.0 - part));
            }
            // As in a real worker, reading back is no part of the usage.
            if let Some(((number, _, bytes), (cost, part))) =
                self.readings.front_mut().zip(reading.zip(parts.clone().next_back()))
            {
                *bytes *= 1.0 - part;
                self.used.cpu_seconds += cost.processors * part;
                self.used.disk_seconds += cost.disk * part;
                self.unreported.advancing_questions = [*number].into();
            }
            if let Some((number, question, _)) = self.readings.pop_front_if(|it| it.2 < 1.0) {
                self.answer(number, question);
            }
            for at in (0..threads.min(self.queue.len())).rev() {
                if self.queue[at].1.processors + self.queue[at].1.disk < 1e-7 {
                    let (work, _) = self.queue.remove(at).expect("it is running");
                    self.finish(work);
                }
            }
        }
        self.used.cpu_seconds += used.processors;
        self.used.disk_seconds += used.disk + spent_disk;
        let Heartbeat { processors, disk, disk_bytes, .. } = &mut self.unreported;
        *disk_bytes += ((used.disk + spent_disk) / setting.disk_seconds_for(1.0)) as u64;
        for (usage, work, capacity) in
            [(processors, used.processors, setting.cores), (disk, used.disk + spent_disk, 1.0)]
        {
            usage.work += (work * 1e6) as u64;
            usage.busy += Duration::from_secs_f64(work / capacity);
        }
    }

    fn finish(&mut self, work: Work) {
        match work {
            Work::Join(id, written) => {
                self.store.insert(id, written.stats);
                self.events.push(Event::Job(id.job, JobEvent::Written(id, written)));
            }
            Work::Scan(job, scanned) => {
                self.open(job).scanned.insert(scanned.split, scanned.clone());
                self.events.push(Event::Job(job, JobEvent::Scanned(scanned)));
            }
        }
    }

    fn beat(&mut self, now: Duration, setting: &Setting) {
        let (link, others) = (std::mem::take(&mut self.unreported_link), setting.workers - 1);
        let (count, first) = (FLOWS.min(others), self.beats * FLOWS);
        let flow = |at: usize| Flow {
            from: WorkerId(((self.me + 1 + (first + at) % others) % setting.workers) as u32),
            bytes: link.work / count as u64,
            waited_micros: link.busy.as_micros() as u32,
        };
        let flows = (0..count).filter(|_| link.work > 0).map(flow).collect();
        let pulls = self.pulls.iter().map(|it| {
            (it.task.id, it.had_bytes, it.intakes.map_or(it.task.bytes as f64, |it| it.1))
        });
        let copies = (self.copies.iter())
            .map(|&(id, stats, left)| (id, stats.bytes as f64 - left, stats.bytes as f64));
        let arrival = |(id, had, all): (_, f64, f64)| Arrival {
            id,
            fraction: (had / all.max(1.0)).min(1.0) as f32,
            bytes: had as u64,
        };
        let running = self.queue.iter().take(setting.budget().workspaces);
        self.beats += 1;
        self.events.push(Event::Heartbeat(Heartbeat {
            interval: now - std::mem::replace(&mut self.beat_at, now),
            flows,
            progress: pulls.chain(copies).map(arrival).collect(),
            computing: running.map(|(it, _)| (it.computation(), now.as_millis() as u64)).collect(),
            answering: self.readings.iter().map(|it| (it.0, now.as_millis() as u64)).collect(),
            traffic: self.jobs.iter().map(|(&job, open)| (job, open.traffic)).collect(),
            ..std::mem::take(&mut self.unreported)
        }));
    }
}

/// The part of each cost that is paid in a second, if all that want more of the disk get equal shares.
fn paces(costs: &[Cost], cores: f64, disk: f64) -> Vec<f64> {
    let core = (cores / costs.len() as f64).min(1.0);
    let unhindered = |cost: &Cost| core / cost.processors.max(1e-9);
    let mut wants = Vec::from_iter(costs.iter().map(|it| it.disk * unhindered(it)));
    wants.sort_by(f64::total_cmp);
    let (mut left, mut share) = (disk, f64::INFINITY);
    for (at, want) in wants.iter().enumerate() {
        let fair = left / (wants.len() - at) as f64;
        if *want > fair {
            share = fair;
            break;
        }
        left -= want;
    }
    costs.iter().map(|it| unhindered(it).min(share / it.disk.max(1e-9))).collect()
}

impl Common {
    fn stage(&mut self, job: JobId) -> &mut Stage {
        self.stages.get_mut(&job).expect("the job is open")
    }
}

impl Open {
    /// Also returns the bytes that must cross the link. A slice that is kept comes only once, and one that
    /// is sifted is as large as the leader expects.
    fn intakes(&mut self, task: &Task, stage: &mut Stage, me: usize) -> (Sides<Intake>, f64) {
        let intakes = Sides::from_fn(|side| stage.intake(task, side, task.cover.partitions, me));
        let mut bytes = intakes.map(|it| it.remote_bytes);
        if let Some(slice) = task.slice {
            let whole_bytes = stage.intake(task, slice.side, slice.partitions, me).remote_bytes;
            bytes[slice.side] = match slice.is_sifted {
                true => slice.bytes as f64,
                false if self.kept_slices.contains(&slice.partitions) => 0.0,
                false => whole_bytes,
            };
            self.kept_slices.extend((!slice.is_sifted).then_some(slice.partitions));
        }
        (intakes, bytes.left + bytes.right)
    }
}

impl Work {
    fn computation(&self) -> Computation {
        match self {
            Work::Join(id, _) => Computation::Join(*id),
            Work::Scan(job, scanned) => Computation::Scan(*job, scanned.split),
        }
    }
}
