//! Nights with more changed keys than a worker can hold. Each stage is given the sums that it should find.

use std::collections::BTreeMap;

use lazyjoin_ledger::{Entry, Ledger, Segment};
use lazyjoin_model::{
    Checksum, FileStats, Groups, JobId, JoinSpec, JoinType, Location, Part, Partitioning, Plan,
    Reason, Record, Redundancy, Roster, RowChecksum, Schema, SegmentId, Side, Sides, Split,
    SplitId, SplitTotals, StageKind, StageTotals, Table, TableFile,
};
use lazyjoin_refresh::{
    Base, Course, Finished, Inputs, Next, Purpose, Stage, StageInput, Stages, next,
};

const SET_MAX: u64 = 100;
const LIST_MAX: u64 = 500;
const SMALL_FILES: u32 = 2;

type Tamper = fn(Purpose, Side, &mut StageTotals);

/// The big table has one file for each day, and each night's join writes one file into the first group.
struct Nights {
    days: Vec<u64>,
    day_rows: u64,
    /// How many entries each map's file gives to the lists.
    entries: u64,
    record: Option<Record>,
    files: BTreeMap<Location, TableFile>,
    lost: Vec<Location>,
    jobs: u64,
    /// How many files of the big table and of the result the last night has mapped.
    mapped: Sides<usize>,
    small_numbers: Vec<u32>,
}

struct Ran(Purpose, Plan, Ledger, Table, [SegmentId; 1]);

fn file(job: u64, rows: u64) -> TableFile {
    let stats = FileStats { bytes: rows, rows, checksum: Checksum(job), ..FileStats::default() };
    TableFile::at(Location::Store(SegmentId { job: JobId(job), serial: 0 }), stats)
}

fn table(files: impl Iterator<Item = TableFile>) -> Table {
    Table::new(JobId(0), Schema::default(), files.collect())
}

fn sum_of_keys(number: u32) -> u64 {
    1000 + u64::from(number)
}

fn sum_of_list(number: u32) -> u64 {
    10 + u64::from(number)
}

impl Nights {
    fn start() -> Nights {
        Nights::with_days_of(100_000)
    }

    fn with_days_of(day_rows: u64) -> Nights {
        let (record, files, lost, mapped, small_numbers) = Default::default();
        let mut nights = Nights {
            days: (1..=4).collect(),
            day_rows,
            entries: 0,
            record,
            files,
            lost,
            jobs: 100,
            mapped,
            small_numbers,
        };
        nights.night(0).unwrap();
        nights
    }

    fn night(&mut self, dirty: u64) -> Result<&Record, Reason> {
        self.tampered_night(dirty, |_, _, _| {})
    }

    fn tampered_night(&mut self, dirty: u64, tamper: Tamper) -> Result<&Record, Reason> {
        let spec = JoinSpec::new(vec![Sides::from_fn(|_| "key".into())], JoinType::Inner);
        let big = table(self.days.iter().map(|&day| file(day, self.day_rows)));
        let small = table((0..SMALL_FILES).map(|at| file(self.jobs << 8 | u64::from(at), 5000)));
        let tables = Sides { left: &big, right: &small };
        let files = tables.map(|table| (0..table.files.len() as u32).collect());
        let (seed, lookups, is_refreshable_in_part) = (0, Vec::new(), true);
        let inputs = Inputs {
            spec: &spec,
            tables,
            files,
            seed,
            lookups,
            lookup_users: Sides::default(),
            is_refreshable_in_part,
        };

        let (record, lost) = (self.record.clone(), self.lost.clone());
        let of_record =
            |it| Table::of_record(JobId(0), Schema::default(), it, |at| self.files.get(at));
        let result = record.as_ref().map(|it| of_record(it).unwrap());
        let is_reachable = &|file: &TableFile| !lost.contains(&file.location);
        let base = record.as_ref().zip(result.as_ref()).map(|(record, table)| Base {
            record,
            table,
            is_current: true,
            is_reachable,
            set_max: SET_MAX,
            list_max: LIST_MAX,
            gives_back_columns: &|| false,
        });
        let (base, mut course, mut ran) =
            (base.ok_or(Reason::NoTable), None::<Box<Course>>, Vec::new());
        self.mapped = Sides::default();
        loop {
            let finished = ran.iter().map(|Ran(purpose, plan, ledger, table, segments)| Finished {
                purpose: *purpose,
                plan,
                ledger,
                table,
                segments,
            });
            match next(&base, &inputs, course.as_deref(), &Stages(finished.collect())) {
                Next::Follow(new) => {
                    new.full.filter(|_| base.is_ok()).map_or(Ok(()), Err)?;
                    course = Some(new);
                }
                Next::Run(stages) => {
                    ran.extend(stages.iter().map(|it| self.run(it, dirty, tamper)))
                }
                Next::Commit(change) => return Ok(self.record.insert(change.record)),
                other => panic!("{other:?}"),
            }
        }
    }

    fn run(&mut self, stage: &Stage, dirty: u64, tamper: Tamper) -> Ran {
        let splits = Sides::from_fn(|side| {
            let files = match &stage.sources[side] {
                StageInput::Input(_, files) => files.clone(),
                StageInput::Lookup(_) => unreachable!("the join has none"),
                StageInput::Base(files) => (0..files.len() as u32).map(|it| (it, false)).collect(),
            };
            let part = Part { index: 0, count: 1 };
            Vec::from_iter(files.into_iter().map(|(file, only_dirty)| Split {
                file,
                part,
                only_dirty,
                number: stage.numbers[side].get(&file).copied(),
                is_result: false,
            }))
        });
        if stage.purpose == Purpose::Map {
            self.mapped = splits.map(Vec::len);
        } else if stage.purpose == Purpose::MapSmall {
            self.small_numbers = stage.numbers.left.values().copied().collect();
        }
        let groups = Groups::new(Side::Left, JoinType::Inner, &vec![0; splits.left.len()]);
        let (earlier_cuts, lookups, uncut, result, estimates, local_hot_sets) = Default::default();
        let plan = Plan {
            inputs: Sides::from_fn(|_| JobId(0)),
            partitioning: Partitioning::plain(0, 1),
            splits,
            groups: (stage.purpose == Purpose::Join).then_some(groups),
            stage: None,
            sieve: None,
            earlier_cuts,
            lookups,
            uncut,
            result,
            estimates,
            local_hot_sets,
        };
        let mut ledger =
            Ledger::new(plan.extent(), Redundancy::ObjectStore).cut_by(plan.groups.clone());
        let mut enter = |entry| ledger.enter(entry, &Roster::default()).unwrap();
        for side in Side::BOTH {
            for (&split, index) in plan.splits[side].iter().zip(0..) {
                let mut found = self.found(stage, side, split);
                tamper(stage.purpose, side, &mut found);
                let shipped = rows(self.entries * u64::from(stage.purpose == Purpose::Lists));
                let totals = SplitTotals { shipped, stage: Some(found), ..SplitTotals::default() };
                enter(Entry::Totals(SplitId { side, index }, totals));
            }
        }
        self.jobs += 1;
        let made = file(self.jobs, if stage.purpose == Purpose::Tally { dirty } else { 10_000 });
        let (id, cover, stats) =
            (made.location.segment().unwrap(), plan.extent().whole(), made.stats);
        let (classes, (input_checksums, matched_rows)) = (rows(stats.rows), Default::default());
        enter(Entry::Accept(
            Segment { id, cover, stats, input_checksums, matched_rows, classes },
            Vec::new(),
        ));
        self.files.insert(made.location.clone(), made.clone());
        Ran(stage.purpose, plan, ledger, table([made].into_iter()), [id])
    }

    fn found(&self, stage: &Stage, side: Side, split: Split) -> StageTotals {
        let mut found = StageTotals::default();
        match (stage.kind, split.number) {
            (StageKind::Map(_), Some(number)) => found.digest_sum = sum_of_keys(number),
            (StageKind::Lists, _) if split.file == 0 => {
                let listing = stage.listing.as_ref().unwrap();
                let numbers = match side {
                    Side::Left => Vec::from_iter(listing.numbers.iter().flat_map(|it| it.iter())),
                    Side::Right => self.small_numbers.clone(),
                };
                found.digest_sum = numbers.iter().copied().map(sum_of_keys).sum();
                found.listed_sum = numbers.into_iter().map(sum_of_list).sum();
            }
            (_, Some(number)) => {
                (found.set, found.listed_sum) = (StageTotals::LISTED, sum_of_list(number))
            }
            _ => {}
        }
        if stage.kind == StageKind::Strike {
            found.kept = rows(10_000);
        }
        found
    }
}

fn rows(rows: u64) -> RowChecksum {
    RowChecksum { rows, hash_sum: 0 }
}

#[test]
fn each_file_is_mapped_once() {
    let mut nights = Nights::start();
    assert_eq!(nights.night(SET_MAX + 1).unwrap().maps.len(), 1);
    assert_eq!(nights.mapped, Sides { left: 4, right: 1 });
    nights.days.push(5);
    nights.night(SET_MAX + 1).unwrap();
    assert_eq!(nights.mapped, Sides { left: 0, right: 1 });
    // A copy of a file needs a map of its own, or their rows would not add up.
    nights.days.push(5);
    nights.night(SET_MAX + 1).unwrap();
    assert_eq!(nights.mapped, Sides { left: 1, right: 1 });
    nights.night(SET_MAX + 1).unwrap();
    assert_eq!(nights.mapped, Sides { left: 1, right: 1 });
}

#[test]
fn a_map_that_is_lost_or_mostly_dead_is_made_again_and_costs_no_full_join() {
    let mut nights = Nights::start();
    nights.lost = vec![nights.night(SET_MAX + 1).unwrap().maps[0].files[0].0.clone()];
    assert_eq!(nights.night(SET_MAX + 1).unwrap().maps.len(), 1);
    assert_eq!(nights.mapped, Sides { left: 4, right: 2 });

    for (days, mapped) in [([1, 2, 3, 5], 0), ([1, 2, 5, 6], 1), ([1, 5, 6, 7], 2)] {
        nights.days = days.into();
        nights.night(SET_MAX + 1).unwrap();
        assert_eq!(nights.mapped.left, mapped, "{days:?}");
    }
}

#[test]
fn maps_stay_few_and_go_once_a_worker_has_ample_room() {
    let mut nights = Nights::start();
    for _ in 0..100 {
        let maps = &nights.night(SET_MAX + 1).unwrap().maps;
        let mut numbers = Vec::from_iter(maps.iter().flat_map(|it| &it.mapped).map(|it| it.number));
        numbers.sort_unstable();
        assert!(maps.len() <= 65 && numbers.is_sorted_by(|one, next| one < next));
    }
    assert!(!nights.night(SET_MAX / 2).unwrap().maps.is_empty());
    assert!(nights.night(SET_MAX / 4).unwrap().maps.is_empty());
}

#[test]
fn a_full_night_blames_whichever_table_has_more_rows_joined_again() {
    let mut nights = Nights::start();
    assert_eq!(nights.night(9000).err(), Some(Reason::MostKeys));
    nights.days.extend(5..=50);
    assert_eq!(nights.night(3000).err(), Some(Reason::MostFiles));
}

#[test]
fn a_night_is_full_for_long_lists_only_if_old_files_really_have_that_many_changed_keys() {
    let mut nights = Nights::with_days_of(1 << 30);
    nights.entries = 11 * LIST_MAX;
    assert!(nights.night(5 * LIST_MAX).is_ok());
    nights.entries = 13 * LIST_MAX;
    assert_eq!(nights.night(5 * LIST_MAX).err(), Some(Reason::LongLists));
}

#[test]
fn any_wrong_sum_of_a_map_or_a_list_starts_a_full_join() {
    use Purpose::{Join, Lists, Map, MapSmall, Strike};
    macro_rules! wrong {
        ($purpose:pat, $side:ident, $field:ident) => {
            |purpose, side, it| {
                it.$field += u64::from(matches!((purpose, side), ($purpose, Side::$side)))
            }
        };
    }
    let faults: [(&str, Tamper); 10] = [
        ("a map lacks a key of the big table", wrong!(Map, Left, digest_sum)),
        ("a map lacks a key of the result", wrong!(Map, Right, digest_sum)),
        ("the small table's map lacks a key", wrong!(MapSmall, Left, digest_sum)),
        ("an old map has lost an entry", wrong!(Lists, Left, digest_sum)),
        ("a list has lost a class", wrong!(Lists, Left, listed_sum)),
        ("a strike has missed a row", wrong!(Strike, Left, listed_sum)),
        ("the join has missed a dirty row", wrong!(Join, Left, listed_sum)),
        ("the join has missed a partner", wrong!(Join, Right, listed_sum)),
        ("a scan has followed no list", wrong!(Join, Left, set)),
        ("no scan has followed one", |_, _, it| it.set *= 2),
    ];
    for (fault, tamper) in faults {
        let mut nights = Nights::start();
        assert_eq!(
            nights.tampered_night(SET_MAX + 1, tamper).err(),
            Some(Reason::Mismatch),
            "{fault}"
        );
    }
}
