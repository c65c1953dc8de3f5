//! Stands in for the leader: it holds the fleet and the ledger, and does what a schedule asks.

use std::collections::VecDeque;
use std::time::Duration;

use lazyjoin_ledger::Ledger;
use lazyjoin_model::*;
use lazyjoin_placement::{Fleet, Schedule, Step, View};
use lazyjoin_protocol::session::{
    Capacity, Claim, Flow, Heartbeat, JobEvent, JobOrder, Order, Scanned, Written,
};

pub const JOB: JobId = JobId(2);
pub const WORKERS: [WorkerId; 2] = [WorkerId(0), WorkerId(1)];
const TICKS_MAX: u32 = 100_000;

/// One inner join whose segments are accepted as soon as they are written.
pub struct Script {
    schedule: Schedule,
    fleet: Fleet,
    roster: Roster,
    tables: Sides<Table>,
    pub ledger: Ledger,
    pub window: Span,
    /// What has been ordered, and has yet to be taken up by the script.
    pub scans: VecDeque<(WorkerId, SplitId)>,
    pub claims: Vec<(WorkerId, Claim)>,
    pub struck: Vec<WorkerId>,
    /// The worker that waits for the other, and gets no byte.
    pub starved: Option<WorkerId>,
}

impl Script {
    /// Both workers hold all 21 files, of 1 MiB each. If there are homes, each owns ten.
    pub fn new(partitioning: Partitioning) -> Script {
        let tables = Sides { left: table(20), right: table(1) };
        let split = |file| Split { file, part: Part { index: 0, count: 1 } };
        let owners = vec![(WORKERS[0], Span::new(0, 10)), (WORKERS[1], Span::new(10, 20))];
        let plan = Plan {
            inputs: tables.map(|table| table.job),
            result: Schema::default(),
            homes: (partitioning.home_partitions > 0).then_some(Homes { side: Side::Left, owners }),
            partitioning,
            splits: tables.map(|table| (0..table.files.len() as u32).map(split).collect()),
            estimates: tables.map(|table| Estimate::whole(&table.files)),
        };
        let (mut fleet, mut roster) = (Fleet::default(), Roster::default());
        let capacity =
            Capacity { join_memory_bytes: GIB, run_bytes_max: GIB, block_bytes_max: GIB, scans: 4 };
        for worker in WORKERS {
            let site = Site { machine: worker.to_string(), rack: None };
            let address = Address(worker.to_string());
            roster.enrol(Member { address, site, incarnation: Incarnation(0) });
            fleet.connect(worker, capacity);
        }
        let ledger = Ledger::new(plan.extent(), Redundancy::OneCopy);
        let view =
            View { fleet: &fleet, roster: &roster, ledger: &ledger, tables: tables.map(|it| it) };
        let schedule = Schedule::new(JOB, &plan, How::Inner, Policy::Lazy, 100, view);
        let window = plan.extent().whole().partitions;
        let (scans, claims, struck, starved) = Default::default();
        Script { schedule, fleet, roster, tables, ledger, window, scans, claims, struck, starved }
    }

    /// As in the leader, no step is done before the call has returned.
    pub fn drive(&mut self, call: impl FnOnce(&mut Schedule, View, &mut Vec<Step>)) {
        let view = View {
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
                Step::Order(worker, Order::Job(_, JobOrder::Claim(claim))) => {
                    self.claims.push((worker, claim));
                }
                Step::Broadcast(Order::Job(_, JobOrder::Window(window))) => {
                    self.window = window;
                    self.scans.clear();
                }
                Step::Enter(entry) => self.ledger.enter(entry, &self.roster).unwrap(),
                Step::Strike(worker, fault) => {
                    self.fleet.strike(worker, fault);
                    self.struck.push(worker);
                }
                Step::Fail(failure) => panic!("{failure}"),
                Step::Order(..) | Step::Broadcast(_) => {}
            }
        }
    }

    pub fn tell(&mut self, worker: WorkerId, event: JobEvent) {
        self.drive(|schedule, view, out| schedule.handle(worker, event, view, out));
    }

    pub fn tick(&mut self) {
        let interval = Duration::from_millis(100);
        self.fleet.set_now(self.fleet.now() + interval);
        for (worker, from) in WORKERS.into_iter().zip(WORKERS.into_iter().rev()) {
            let flows = vec![Flow { from, bytes: 0, waited_micros: interval.as_micros() as u32 }];
            let heartbeat = match self.starved == Some(worker) {
                true => Heartbeat { interval, flows, ..Heartbeat::default() },
                false => Heartbeat::default(),
            };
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
        while let Some((worker, split)) = self.scans.pop_front() {
            let scanned = Scanned {
                split,
                window: self.window,
                keys_only: false,
                totals: SplitTotals {
                    shipped: Tally { rows: 1000, hash_sum: 0 },
                    ..Default::default()
                },
                run_bytes: MIB,
                home_run_bytes: KIB,
                heavy: Vec::new(),
            };
            self.tell(worker, JobEvent::Scanned(scanned));
        }
        self.tick();
    }

    pub fn take_claim(&mut self, worker: WorkerId) -> Option<Claim> {
        let at = self.claims.iter().position(|it| it.0 == worker)?;
        Some(self.claims.remove(at).1)
    }

    /// Has a hungry worker fetch one more claim.
    pub fn fetch(&mut self, worker: WorkerId) -> Claim {
        self.tell(worker, JobEvent::Hungry);
        self.tick_until(|script| script.claims.iter().any(|it| it.0 == worker));
        let claim = self.take_claim(worker).expect("it was given one");
        self.tell(worker, JobEvent::Fetched(claim.id));
        claim
    }

    pub fn write(&mut self, worker: WorkerId, claim: Claim) {
        self.tell(worker, JobEvent::Written(claim.id, written()));
    }
}

pub fn written() -> Written {
    Written { facts: FileFacts { bytes: KIB, ..FileFacts::default() }, intake: Sides::default() }
}

fn table(files: u32) -> Table {
    let file = |number| TableFile {
        location: Location::Input(format!("{number}")),
        facts: FileFacts { bytes: MIB, rows: 1000, ..FileFacts::default() },
        labels: Labels::default(),
        holders: WORKERS.into(),
    };
    Table { job: JobId(1), schema: Schema::default(), files: (0..files).map(file).collect() }
}
