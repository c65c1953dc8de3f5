use std::time::Duration;

use lazyjoin_ledger::Ledger;
use lazyjoin_model::*;
use lazyjoin_protocol::session::{Capacity, Heartbeat, JobEvent, JobOrder, Order, Scanned};

use crate::{Fleet, Schedule, Step, View};

const WORKERS: [WorkerId; 2] = [WorkerId(0), WorkerId(1)];

/// Both workers have this many files of 1 MiB.
fn table(files: u32) -> Table {
    let file = |number| TableFile {
        location: Location::Input(format!("{number}")),
        stats: FileStats { bytes: MIB, rows: 1000, ..FileStats::default() },
        partition_values: PartitionValues::default(),
        deletes: Vec::new(),
        holders: WORKERS.into(),
    };
    Table::new(JobId(1), Schema::default(), (0..files).map(file).collect())
}

pub fn planned(owners: &[(WorkerId, Span)]) -> (Plan, Sides<Table>) {
    let tables = Sides { left: table(owners[owners.len() - 1].1.end), right: table(1) };
    let split = |file| Split {
        file,
        part: Part { index: 0, count: 1 },
        only_dirty: false,
        number: None,
        is_result: false,
    };
    let plan = Plan {
        inputs: Sides::from_fn(|_| JobId(1)),
        result: Schema::default(),
        partitioning: Partitioning { local_hot_partitions: 1, ..Partitioning::plain(0, 2) },
        splits: tables.map(|table| (0..table.files.len() as u32).map(split).collect()),
        estimates: tables.map(|table| Estimate::whole(&table.files)),
        earlier_cuts: Default::default(),
        lookups: Vec::new(),
        uncut: Default::default(),
        groups: None,
        local_hot_sets: Some(LocalHotPartitions { side: Side::Left, owners: owners.into() }),
        stage: None,
        sieve: None,
    };
    (plan, tables)
}

/// Scans for a minute, and says whether each cell of the local hot partitions has then been assigned.
fn assigns_every_local_hot_set(
    owners: &[(WorkerId, Span)],
    hangs: impl Fn(WorkerId, SplitId) -> bool,
) -> bool {
    let (plan, tables) = planned(owners);
    let (mut fleet, mut roster) = (Fleet::default(), Roster::default());
    for worker in WORKERS {
        let site = Site { machine: worker.to_string(), rack: None, ..Site::default() };
        roster.enrol(WorkerRecord {
            address: Address(worker.to_string()),
            site,
            incarnation: Incarnation(0),
        });
        let capacity = Capacity {
            join_memory_bytes: GIB,
            run_bytes_max: GIB,
            block_bytes_max: GIB,
            task_bytes_max: GIB,
            scans: 64,
        };
        fleet.connect(worker, capacity, None);
    }
    let ledger = Ledger::new(plan.extent(), Redundancy::TwoMachines);
    let mut schedule = None;
    for tick in 1..600 {
        fleet.set_now(Duration::from_millis(100 * tick));
        WORKERS.into_iter().for_each(|worker| fleet.hear(worker, &Heartbeat::default()));
        fleet.tick();
        let view = View {
            fleet: &fleet,
            roster: &roster,
            ledger: &ledger,
            tables: tables.map(|it| it),
            wait_max: std::time::Duration::MAX,
        };
        let new = || Schedule::new(JobId(2), &plan, JoinType::Inner, Policy::Lazy, 0, view);
        let (schedule, mut steps) = (schedule.get_or_insert_with(new), Vec::new());
        schedule.review(view, &mut steps);
        while let Some(step) = steps.pop() {
            if let Step::Order(worker, Order::Job(_, JobOrder::Scan(scan))) = step
                && !hangs(worker, scan.split)
            {
                let scanned = Scanned {
                    split: scan.split,
                    pass: Span::new(0, 2),
                    keys_only: false,
                    totals: SplitTotals::default(),
                    run_bytes: MIB,
                    local_hot_run_bytes: KIB,
                    heavy: Vec::new(),
                };
                schedule.handle(worker, JobEvent::Scanned(scanned), view, &mut steps);
            }
        }
        // The second worker is always ready for a task, and takes whatever is open to it.
        schedule.handle(WORKERS[1], JobEvent::ReadyForTask, view, &mut steps);
    }
    let schedule = schedule.expect("it has run");
    let local_hot_sets =
        Cover { partitions: plan.partitioning.local_hot(), ..plan.extent().whole() };
    schedule.join.tasks.unassigned().within(local_hot_sets).next().is_none()
}

#[test]
fn a_local_hot_set_is_assigned_although_a_scan_of_its_owner_never_ends() {
    let owners = [(WORKERS[0], Span::new(0, 10)), (WORKERS[1], Span::new(10, 20))];
    let first = SplitId { side: Side::Left, index: 0 };
    assert!(assigns_every_local_hot_set(&owners, |worker, split| (worker, split)
        == (WORKERS[0], first)));
}

/// The plan puts splits that no live worker held under the first worker, beside its true local hot set.
#[test]
fn a_local_hot_set_without_an_owner_is_assigned() {
    let owners = [(0, 0..1), (0, 1..10), (1, 10..20)];
    let owners =
        owners.map(|(owner, splits)| (WorkerId(owner), Span::new(splits.start, splits.end)));
    assert!(assigns_every_local_hot_set(&owners, |_, _| false));
}
