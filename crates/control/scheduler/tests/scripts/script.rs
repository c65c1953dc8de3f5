//! Stands in for the leader: it holds the fleet and the ledger, and does what a schedule asks.

use std::collections::VecDeque;
use std::time::Duration;

use lazyjoin_ledger::Ledger;
use lazyjoin_model::*;
use lazyjoin_protocol::session::{
    Capacity, Computation, Flow, Heartbeat, JobEvent, JobOrder, Order, Scanned, Task, Usage,
    Written,
};
use lazyjoin_scheduler::{Fleet, Schedule, Step, View};

pub const JOB: JobId = JobId(2);
pub const WORKERS: [WorkerId; 2] = [WorkerId(0), WorkerId(1)];
const TICKS_MAX: u32 = 100_000;

/// One inner join whose segments are accepted as soon as they are written.
pub struct Script {
    schedule: Schedule,
    pub fleet: Fleet,
    roster: Roster,
    pub tables: Sides<Table>,
    pub ledger: Ledger,
    pub plan: Plan,
    pub pass: Span,
    /// What has been ordered, and has yet to be taken up by the script.
    pub scans: VecDeque<(WorkerId, SplitId)>,
    pub tasks: Vec<(WorkerId, Task)>,
    pub backed_off: Vec<WorkerId>,
    /// The worker that waits for the other, and gets no byte.
    pub starved: Option<WorkerId>,
    /// The worker whose input answers none of its `scans`.
    pub hung: Option<WorkerId>,
    /// Both disks are busy all the time, and this one gets next to nothing done.
    pub slow_disk: Option<WorkerId>,
    /// The worker that drains, and its notice.
    pub leaving: Option<(WorkerId, Duration)>,
}

impl Script {
    /// Both workers hold all 21 files, of 1 MiB each. If there are local hot partitions, each owns ten.
    pub fn new(partitioning: Partitioning) -> Script {
        Script::with_sieve(partitioning, None)
    }

    pub fn with_sieve(partitioning: Partitioning, sieve: Option<Sieve>) -> Script {
        Script::of(
            Sides { left: table(20), right: table(1) },
            partitioning,
            sieve,
            Redundancy::OneCopy,
        )
    }

    /// The files have 16 MiB each, and they and the result are in object storage.
    pub fn in_store(partitioning: Partitioning) -> Script {
        let mut tables = Sides { left: table(20), right: table(1) };
        for file in tables.left.files.iter_mut().chain(&mut tables.right.files) {
            let url = Url::parse(&format!("s3://lake/{}", file.location)).unwrap();
            *file = TableFile::immutable(url, FileStats { bytes: 16 * MIB, ..file.stats });
        }
        Script::of(tables, partitioning, None, Redundancy::ObjectStore)
    }

    fn of(
        tables: Sides<Table>,
        partitioning: Partitioning,
        sieve: Option<Sieve>,
        redundancy: Redundancy,
    ) -> Script {
        let split = |file| Split {
            file,
            part: Part { index: 0, count: 1 },
            only_dirty: false,
            number: None,
            is_result: false,
        };
        let owners = vec![(WORKERS[0], Span::new(0, 10)), (WORKERS[1], Span::new(10, 20))];
        let plan = Plan {
            inputs: tables.map(|table| table.job),
            result: Schema::default(),
            earlier_cuts: Default::default(),
            lookups: Vec::new(),
            uncut: Default::default(),
            groups: None,
            local_hot_sets: (partitioning.local_hot_partitions > 0)
                .then_some(LocalHotPartitions { side: Side::Left, owners }),
            partitioning,
            splits: tables.map(|table| (0..table.files.len() as u32).map(split).collect()),
            estimates: tables.map(|table| Estimate::whole(&table.files)),
            stage: None,
            sieve,
        };
        let (mut fleet, mut roster) = (Fleet::default(), Roster::default());
        let capacity = Capacity {
            join_memory_bytes: GIB,
            run_bytes_max: GIB,
            block_bytes_max: GIB,
            task_bytes_max: GIB,
            scans: 4,
        };
        for worker in WORKERS {
            let site = Site { machine: worker.to_string(), rack: None, ..Site::default() };
            let address = Address(worker.to_string());
            roster.enrol(WorkerRecord { address, site, incarnation: Incarnation(0) });
            fleet.connect(worker, capacity, None);
        }
        let ledger = Ledger::new(plan.extent(), redundancy);
        let view = View {
            fleet: &fleet,
            roster: &roster,
            ledger: &ledger,
            tables: tables.map(|it| it),
            wait_max: Duration::MAX,
        };
        let schedule = Schedule::new(JOB, &plan, JoinType::Inner, Policy::Lazy, 100, view);
        let pass = plan.extent().whole().partitions;
        let (scans, tasks, backed_off, starved, hung, slow_disk) = Default::default();
        Script {
            schedule,
            fleet,
            roster,
            tables,
            ledger,
            plan,
            pass,
            scans,
            tasks,
            backed_off,
            starved,
            hung,
            slow_disk,
            leaving: None,
        }
    }

    /// As in the leader, no step is done before the call has returned.
    pub fn drive(&mut self, call: impl FnOnce(&mut Schedule, View, &mut Vec<Step>)) {
        let view = View {
            wait_max: Duration::MAX,
            fleet: &self.fleet,
            roster: &self.roster,
            ledger: &self.ledger,
            tables: self.tables.map(|it| it),
        };
        let mut steps = Vec::new();
        call(&mut self.schedule, view, &mut steps);
        for step in steps {
            match step {
                Step::Order(worker, Order::Job(_, JobOrder::Scan(scan))) => {
                    self.scans.push_back((worker, scan.split));
                }
                Step::Order(worker, Order::Job(_, JobOrder::Task(task))) => {
                    self.tasks.push((worker, task));
                }
                Step::Broadcast(Order::Job(_, JobOrder::Pass(pass))) => {
                    self.pass = pass;
                    self.scans.clear();
                }
                Step::Enter(entry) => self.ledger.enter(entry, &self.roster).unwrap(),
                Step::BackOff(worker, fault) => {
                    self.fleet.back_off(worker, fault);
                    self.backed_off.push(worker);
                }
                Step::Raced(worker) => {
                    self.fleet.back_off(worker, String::new());
                    self.backed_off.push(worker);
                }
                Step::Fail(failure) => panic!("{failure}"),
                Step::Order(..) | Step::Broadcast(_) => {}
            }
        }
    }

    /// The worker restarts on the machine of `host`, with the disk that it had.
    pub fn move_worker(&mut self, worker: WorkerId, host: WorkerId) {
        let (site, address) = (self.roster[host].site.clone(), self.roster[worker].address.clone());
        self.roster.enrol(WorkerRecord { address, site, incarnation: Incarnation(1) });
        self.drive(|schedule, view, out| schedule.adopt(worker, None, view, out));
    }

    pub fn is_copying(&self) -> bool {
        self.schedule.is_copying()
    }

    pub fn tell(&mut self, worker: WorkerId, event: JobEvent) {
        self.drive(|schedule, view, out| schedule.handle(worker, event, view, out));
    }

    pub fn tick(&mut self) {
        let interval = Duration::from_millis(100);
        self.fleet.set_now(self.fleet.now() + interval);
        for (worker, from) in WORKERS.into_iter().zip(WORKERS.into_iter().rev()) {
            let flows = vec![Flow { from, bytes: 0, waited_micros: interval.as_micros() as u32 }];
            let mut heartbeat = match self.starved == Some(worker) {
                true => Heartbeat { interval, flows, ..Heartbeat::default() },
                false => Heartbeat::default(),
            };
            if self.hung == Some(worker) {
                let scans = self.scans.iter().filter(|it| it.0 == worker);
                heartbeat.silent_scans = scans.map(|it| Computation::Scan(JOB, it.1)).collect();
                heartbeat.computing = heartbeat.silent_scans.iter().map(|&it| (it, 1)).collect();
                heartbeat.interval = interval;
            }
            if let Some(slow) = self.slow_disk {
                let work = if slow == worker { 1 } else { 1000 };
                (heartbeat.interval, heartbeat.disk) = (interval, Usage { work, busy: interval });
            }
            if let Some((_, notice)) = self.leaving.filter(|it| it.0 == worker) {
                (heartbeat.draining, heartbeat.notice) = (true, notice);
            }
            self.fleet.hear(worker, &heartbeat);
        }
        self.fleet.tick();
        self.drive(Schedule::review);
    }

    /// Returns how many ticks it took.
    pub fn tick_until(&mut self, is_done: impl Fn(&Script) -> bool) -> u32 {
        for ticks in 0..TICKS_MAX {
            if is_done(self) {
                return ticks;
            }
            self.tick();
        }
        panic!("it never happens")
    }

    /// In the order given, so that both workers come to serve about as much.
    pub fn scan_all(&mut self) {
        self.tick();
        while let Some(at) = self.scans.iter().position(|it| Some(it.0) != self.hung) {
            let (worker, split) = self.scans.remove(at).expect("it was just found");
            let scanned = Scanned {
                split,
                pass: self.pass,
                keys_only: false,
                totals: SplitTotals {
                    shipped: RowChecksum { rows: 1000, hash_sum: 0 },
                    ..Default::default()
                },
                run_bytes: MIB,
                local_hot_run_bytes: KIB,
                heavy: Vec::new(),
            };
            self.tell(worker, JobEvent::Scanned(scanned));
        }
        self.tick();
    }

    pub fn take_task(&mut self, worker: WorkerId) -> Option<Task> {
        let at = self.tasks.iter().position(|it| it.0 == worker)?;
        Some(self.tasks.remove(at).1)
    }

    /// Has a hungry worker fetch one more task.
    pub fn fetch(&mut self, worker: WorkerId) -> Task {
        self.tell(worker, JobEvent::ReadyForTask);
        self.tick_until(|script| script.tasks.iter().any(|it| it.0 == worker));
        let task = self.take_task(worker).expect("it was given one");
        self.tell(worker, JobEvent::Fetched(task.id));
        task
    }

    pub fn write(&mut self, worker: WorkerId, task: Task) {
        self.tell(worker, JobEvent::Written(task.id, written()));
    }
}

pub fn written() -> Written {
    Written {
        stats: FileStats { bytes: KIB, ..FileStats::default() },
        input_checksums: Sides::default(),
        matched_rows: Sides::default(),
        block_bytes: MIB,
        classes: Default::default(),
    }
}

pub fn table(files: u32) -> Table {
    let file = |number| TableFile {
        location: Location::Input(format!("{number}")),
        stats: FileStats { bytes: MIB, rows: 1000, ..FileStats::default() },
        partition_values: PartitionValues::default(),
        deletes: Vec::new(),
        holders: WORKERS.into(),
    };
    Table::new(JobId(1), Schema::default(), (0..files).map(file).collect())
}
