//! A night on which one key has changed, with stages whose sums are right or wrong.

use lazyjoin_ledger::{Entry, Ledger, Segment};
use lazyjoin_model::{
    FileStats, Groups, JobId, JoinSpec, JoinType, Location, Part, Partitioning, Plan, Reason,
    Redundancy, ResultFile, Roster, RowChecksum, Schema, SegmentId, Side, Sides, Split, SplitId,
    SplitTotals, StageTotals, Table, TableFile,
};
use lazyjoin_refresh::{Base, Course, Finished, Inputs, Next, Purpose, Stages, next};

const INDEX_SUM: u64 = 50;
const SET: u64 = 7;
const JOIN: u64 = 8;

/// What the one split of each side has found, in the tally, the strike and the join.
type Found = [Sides<StageTotals>; 3];

fn rows(rows: u64, hash_sum: u64) -> RowChecksum {
    RowChecksum { rows, hash_sum }
}

fn file(job: u64, rows: u64) -> TableFile {
    TableFile {
        location: Location::Store(SegmentId { job: JobId(job), serial: 0 }),
        stats: FileStats { bytes: rows, rows, ..FileStats::default() },
        partition_values: Default::default(),
        deletes: Vec::new(),
        holders: Vec::new(),
    }
}

fn table(job: u64, rows: u64) -> Table {
    Table::new(JobId(job), Schema::default(), vec![file(job, rows)])
}

/// A stage whose one segment has one row.
fn stage(job: u64, found: Sides<StageTotals>) -> (Plan, Ledger, Table, [SegmentId; 1]) {
    let (part, popular) = (Part { index: 0, count: 1 }, Default::default());
    let plan = Plan {
        earlier_cuts: Default::default(),
        lookups: Vec::new(),
        uncut: Default::default(),
        inputs: Sides::from_fn(|_| JobId(0)),
        result: Schema::default(),
        partitioning: Partitioning { popular, ..Partitioning::plain(0, 1) },
        splits: found.map(|it| {
            vec![Split {
                file: 0,
                part,
                only_dirty: it.set != 0,
                number: None,
                is_result: job == JOIN && it.struck.rows > 0,
            }]
        }),
        estimates: Sides::default(),
        local_hot_sets: None,
        stage: None,
        groups: Some(Groups::new(Side::Left, JoinType::Inner, &[0])),
        sieve: None,
    };
    let mut ledger =
        Ledger::new(plan.extent(), Redundancy::ObjectStore).cut_by(plan.groups.clone());
    let mut enter = |entry| ledger.enter(entry, &Roster::default()).unwrap();
    for side in Side::BOTH {
        let totals = SplitTotals { stage: Some(found[side]), ..SplitTotals::default() };
        enter(Entry::Totals(SplitId { side, index: 0 }, totals));
    }
    let (id, table) = (SegmentId { job: JobId(job), serial: 0 }, table(job, 1));
    let (cover, stats, classes) = (plan.extent().whole(), table.files[0].stats, rows(1, 3));
    let (input_checksums, matched_rows) = Default::default();
    enter(Entry::Accept(
        Segment { id, cover, stats, input_checksums, matched_rows, classes },
        Vec::new(),
    ));
    (plan, ledger, table, [id])
}

/// The live rows that the refresh commits, or why it starts over.
fn night(tamper: impl FnOnce(&mut Found)) -> Result<RowChecksum, Reason> {
    night_of(false, tamper)
}

fn night_of(gives_back: bool, tamper: impl FnOnce(&mut Found)) -> Result<RowChecksum, Reason> {
    let mut found = Found::default();
    found[0].right.digest_sum = INDEX_SUM;
    let (kept, struck) = (rows(9999, 100), rows(1, 3));
    found[1].left = StageTotals { set: SET, kept, struck, dead_rows: 1, ..StageTotals::default() };
    (found[1].right.set, found[2].left.set) = (SET, SET);
    tamper(&mut found);

    let (spec, big) =
        (JoinSpec::new(vec![Sides::from_fn(|_| "key".into())], JoinType::Inner), table(1, 10_000));
    let inputs = |right| {
        let (tables, files) = (Sides { left: &big, right }, Sides::from_fn(|_| vec![0]));
        Inputs {
            spec: &spec,
            tables,
            files,
            seed: 0,
            lookups: Vec::new(),
            lookup_users: Sides::default(),
            is_refreshable_in_part: true,
        }
    };
    let (small_before, small_now) = (table(2, 100), table(3, 101));
    let result = Table { hidden: vec![file(5, 100)], ..table(4, 10_000) };
    let mut record = Course::new(&Err(Reason::NoTable), &inputs(&small_before)).record;
    (record.index, record.index_sum) = (vec![result.hidden[0].location.clone()], INDEX_SUM);
    let group = &mut record.groups[0].files;
    group.files.push(ResultFile { file: result.files[0].location.clone(), vector: None });
    (group.live, group.largest_batch) = (kept + struck, (10_000, 10_000));
    group.joined_rows = 10_000;

    let (record, table, is_reachable) = (&record, &result, &|_: &_| true);
    let gives_back_columns = &|| gives_back;
    let base = Ok(Base {
        record,
        table,
        is_current: true,
        is_reachable,
        set_max: u64::MAX,
        list_max: u64::MAX,
        gives_back_columns,
    });
    let stages = Vec::from_iter((6..).zip(found).map(|(job, found)| stage(job, found)));
    let purposes = [Purpose::Tally, Purpose::Strike, Purpose::Join];
    let finished = stages.iter().zip(purposes).map(|((plan, ledger, table, segments), purpose)| {
        Finished { purpose, plan, ledger, table, segments }
    });
    let (finished, mut course) = (Stages(finished.collect()), None);
    loop {
        match next(&base, &inputs(&small_now), course.as_deref(), &finished) {
            Next::Follow(new) => course = Some(new.full.map_or(Ok(new), Err)?),
            Next::Commit(change) => return Ok(change.record.groups[0].files.live),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn stages_that_add_up_are_committed() {
    assert_eq!(night(|_| {}), Ok(rows(10_000, 103)));
}

#[test]
fn any_wrong_sum_starts_a_full_join() {
    type Fault = fn(&mut Found);
    let faults: [(&str, Fault); 6] = [
        ("the index has lost a row", |it| it[0].right.digest_sum += 1),
        ("a key was stored as another", |it| it[1].left.kept.hash_sum += 1),
        ("a file has lost a row", |it| it[1].left.kept.rows -= 1),
        ("a vector has a row too many", |it| it[1].left.dead_rows += 1),
        ("the join had another set", |it| it[2].left.set += 1),
        ("no scan had a set", |it| [it[1].left.set, it[1].right.set, it[2].left.set] = [0; 3]),
    ];
    for (fault, tamper) in faults {
        assert_eq!(night(tamper), Err(Reason::Mismatch), "{fault}");
    }
}

#[test]
fn a_result_must_give_back_exactly_the_rows_that_are_struck() {
    let giving = |given| night_of(true, |it| it[2].left.struck = given);
    assert_eq!(giving(rows(1, 3)), Ok(rows(10_000, 103)));
    for given in [rows(0, 0), rows(1, 4), rows(2, 3)] {
        assert_eq!(giving(given), Err(Reason::Mismatch), "{given:?}");
    }
}
