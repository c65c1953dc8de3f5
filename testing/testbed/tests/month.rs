//! Checks that a generated month changes from night to night as the benchmarks assume.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};

use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use bytesize::ByteSize;
use lazyjoin_testbed::data::{Dataset, History, Month, ParcelFiles, Table, TableFile, Untidy};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use tempfile::TempDir;

fn month(parcel_files: ParcelFiles) -> Month {
    Month { bytes: ByteSize::mb(40), files: 60, parcel_files, seed: 1 }
}

fn texts(table: &Table, file: &TableFile, column: &str) -> Vec<Option<String>> {
    let file = File::open(table.dir.join(&file.name)).unwrap();
    let mut values = Vec::new();
    for batch in ParquetRecordBatchReaderBuilder::try_new(file).unwrap().build().unwrap() {
        let batch = batch.unwrap();
        values.extend(batch[column].as_string::<i32>().iter().map(|it| it.map(String::from)));
    }
    values
}

fn column(table: &Table, name: &str) -> Vec<Option<String>> {
    table.files.iter().flat_map(|file| texts(table, file, name)).collect()
}

/// Each parcel's address, which every update changes.
fn addresses(data: &Dataset) -> HashMap<String, String> {
    let [keys, addresses] = ["parcel_id", "address"].map(|name| column(&data.right, name));
    let addresses =
        HashMap::from_iter(keys.into_iter().flatten().zip(addresses.into_iter().flatten()));
    assert_eq!(addresses.len() as u64, data.right.rows(), "keys are unique");
    addresses
}

fn names(table: &Table) -> BTreeSet<String> {
    table.files.iter().map(|file| file.name.clone()).collect()
}

fn assert_near(found: f64, wanted: f64, tolerance: f64) {
    assert!((found / wanted - 1.0).abs() < tolerance, "{found}, and not {wanted}");
}

#[test]
fn a_night_adds_a_day_with_late_scans_expires_one_and_changes_a_hundredth_of_the_parcels() {
    let dir = tempfile::tempdir().unwrap();
    let mut folder =
        month(ParcelFiles::Rewritten).in_folder(dir.path(), &History::default()).unwrap();
    let before = folder.go_to(0).unwrap();
    let old = addresses(&before);
    let after = folder.go_to(1).unwrap();
    let new = addresses(&after);
    assert_near(before.bytes() as f64, 40e6, 0.05);
    assert_near(before.left.bytes() as f64 / before.right.bytes() as f64, 15.0, 0.1);

    let gone = Vec::from_iter(names(&before.left).difference(&names(&after.left)).cloned());
    assert_eq!(gone, ["day=2026-01-01/part-00000.parquet"]);
    assert!(!after.left.dir.join("day=2026-01-01").exists());
    let had = names(&before.left);
    let added = after.left.files.iter().filter(|file| !had.contains(&file.name));
    let (today, late): (Vec<_>, _) = added.partition(|it| it.name.starts_with("day=2026-03-02/"));
    let [today, late] =
        [today, late].map(|files| files.iter().map(|it| it.rows).sum::<u64>() as f64);
    assert_near(today + late, before.left.rows() as f64 / 60.0, 0.01);
    assert_near(late / (today + late), 0.05, 0.01);

    let share = |count: usize| count as f64 / old.len() as f64;
    let created = new.keys().filter(|key| !old.contains_key(*key)).count();
    let differ = old.iter().filter(|(key, address)| new.get(*key) != Some(address)).count();
    assert_near(share(created), 1.0 / 64.0, 0.05);
    assert_near(share(differ - created), 0.01, 0.2);
}

#[test]
fn the_popular_parcel_is_scanned_every_day_and_changes_on_one_night_only() {
    let dir = tempfile::tempdir().unwrap();
    let mut folder =
        month(ParcelFiles::Rewritten).in_folder(dir.path(), &History::default()).unwrap();
    let first = folder.go_to(0).unwrap();
    let mut days_by_key = HashMap::<String, Vec<usize>>::new();
    for (day, file) in first.left.files.iter().enumerate() {
        for key in texts(&first.left, file, "parcel_id").into_iter().flatten() {
            days_by_key.entry(key).or_default().push(day);
        }
    }
    let parcels = addresses(&first);
    days_by_key.retain(|key, _| parcels.contains_key(key));
    let matched: usize = days_by_key.values().map(Vec::len).sum();
    assert_near(matched as f64 / first.left.rows() as f64, 0.965, 0.01);
    let is_brief = |days: &&Vec<usize>| days[days.len() / 2] < days[0] + 5;
    assert!(days_by_key.values().filter(is_brief).count() * 100 > days_by_key.len() * 95);

    let (popular, days) = days_by_key.iter().max_by_key(|(_, days)| days.len()).unwrap();
    assert_eq!(BTreeSet::from_iter(days).len(), 60);
    let mut address_after = |night| addresses(&folder.go_to(night).unwrap())[popular].clone();
    assert_eq!(address_after(Month::HOT_NIGHT - 1), parcels[popular]);
    assert_ne!(address_after(Month::HOT_NIGHT), parcels[popular]);
}

#[test]
fn a_dump_has_the_same_parcels_in_new_files_however_its_night_is_reached() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let recipe = Month { bytes: ByteSize::mb(4), ..month(ParcelFiles::Dumped) };
    let mut stepped = recipe.in_folder(dirs[0].path(), &History::default()).unwrap();
    let [_, before, after] = [0, 1, 2].map(|night| stepped.go_to(night).unwrap());
    assert!(names(&before.right).is_disjoint(&names(&after.right)));

    let rewritten = Month { parcel_files: ParcelFiles::Rewritten, ..recipe };
    let direct =
        rewritten.in_folder(dirs[1].path(), &History::default()).unwrap().go_to(2).unwrap();
    assert!(addresses(&direct) == addresses(&after));
    assert!(column(&direct.left, "parcel_id") == column(&after.left, "parcel_id"));
}

/// The tables after night 2 of a month that is untidy in one way, and of the ordinary month.
fn second_nights(untidy: Untidy, dirs: &[TempDir; 2]) -> [Dataset; 2] {
    let histories = [History { untidy: vec![untidy], ..History::default() }, History::default()];
    std::array::from_fn(|at| {
        let recipe = Month { bytes: ByteSize::mb(16), ..month(ParcelFiles::Rewritten) };
        let mut folder = recipe.in_folder(dirs[at].path(), &histories[at]).unwrap();
        [1, 2].map(|night| folder.go_to(night).unwrap())[1].clone()
    })
}

/// Each scan's parcel, by the scan's id.
fn parcels_of_scans(scans: &Table) -> HashMap<i64, Option<String>> {
    let mut ids = Vec::new();
    for file in &scans.files {
        let file = File::open(scans.dir.join(&file.name)).unwrap();
        for batch in ParquetRecordBatchReaderBuilder::try_new(file).unwrap().build().unwrap() {
            ids.extend(batch.unwrap()["scan_id"].as_primitive::<Int64Type>().values());
        }
    }
    let parcels = HashMap::from_iter(ids.into_iter().zip(column(scans, "parcel_id")));
    assert_eq!(parcels.len() as u64, scans.rows(), "ids are unique");
    parcels
}

/// The share of the rows that are in files whose bytes the ordinary month does not have.
fn rewritten_share(untidy: &Table, ordinary: &Table) -> f64 {
    let bytes = |table: &Table, file: &TableFile| fs::read(table.dir.join(&file.name)).unwrap();
    let known = BTreeSet::from_iter(ordinary.files.iter().map(|file| bytes(ordinary, file)));
    let new = untidy.files.iter().filter(|file| !known.contains(&bytes(untidy, file)));
    new.map(|file| file.rows).sum::<u64>() as f64 / untidy.rows() as f64
}

#[test]
fn compaction_recompression_and_backfill_rewrite_their_files_and_keep_every_scan() {
    for (kind, share, added) in [
        (Untidy::Compaction, 11.0 / 60.0, 0.0),
        (Untidy::Recompression, 59.0 / 60.0, 0.0),
        (Untidy::Backfill, 7.0 / 60.0, 0.02 * 7.0 / 60.0),
    ] {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [untidy, ordinary] = second_nights(kind, &dirs).map(|data| data.left);
        assert_near(rewritten_share(&untidy, &ordinary), share, 0.03);
        let [found, usual] = [&untidy, &ordinary].map(parcels_of_scans);
        assert!(usual.iter().all(|(id, parcel)| found.get(id) == Some(parcel)), "{kind:?}");
        assert_near(found.len() as f64, usual.len() as f64 * (1.0 + added), 1e-4);
    }
}

#[test]
fn an_erasure_takes_a_few_parcels_with_all_of_their_old_scans_and_renames_every_old_file() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [untidy, ordinary] = second_nights(Untidy::Erasure, &dirs);
    let (left, usual_parcels) = (addresses(&untidy), addresses(&ordinary));
    let erased = BTreeSet::from_iter(usual_parcels.keys().filter(|it| !left.contains_key(*it)));
    assert!((1..usual_parcels.len() / 500).contains(&erased.len()), "{erased:?}");

    let usual_names = names(&ordinary.left);
    let (tonight, old): (Vec<_>, _) =
        untidy.left.files.iter().cloned().partition(|file| usual_names.contains(&file.name));
    let is_tonights = |name: &str| name.contains("late-02") || name.starts_with("day=2026-03-03/");
    assert!(tonight.iter().all(|file| is_tonights(&file.name)));
    let old = column(&Table { files: old, ..untidy.left.clone() }, "parcel_id");
    assert!(old.iter().flatten().all(|parcel| !erased.contains(parcel)));

    let [found, mut lost] = [&untidy.left, &ordinary.left].map(parcels_of_scans);
    lost.retain(|id, _| !found.contains_key(id));
    assert!(!lost.is_empty() && lost.values().flatten().all(|parcel| !left.contains_key(parcel)));
}

#[test]
fn one_depot_changes_on_its_night_and_every_scan_has_a_depot() {
    let dir = tempfile::tempdir().unwrap();
    let history = History { untidy: vec![Untidy::Depot], ..History::default() };
    let recipe = Month { bytes: ByteSize::mb(2), ..month(ParcelFiles::Rewritten) };
    let mut folder = recipe.in_folder(dir.path(), &history).unwrap();
    let regions = [0, 1, 2, 3].map(|night| column(&folder.depots(night).unwrap(), "region"));
    let changed =
        |at: usize| regions[at - 1].iter().zip(&regions[at]).filter(|(a, b)| a != b).count();
    assert_eq!([1, 2, 3].map(changed), [0, 1, 0]);
    let depots = BTreeSet::from_iter(column(&folder.depots(3).unwrap(), "depot"));
    assert_eq!(depots.len(), 600);
    assert!(column(&folder.go_to(3).unwrap().left, "depot").iter().all(|it| depots.contains(it)));
}

#[test]
fn with_years_of_history_a_thousandth_of_the_scans_is_new() {
    let dir = tempfile::tempdir().unwrap();
    let history = History { days: 1000, ..History::default() };
    let mut folder = month(ParcelFiles::Rewritten).in_folder(dir.path(), &history).unwrap();
    let before = folder.go_to(0).unwrap();
    let (had, old) = (names(&before.left), addresses(&before));
    let after = folder.go_to(1).unwrap();
    let added = after.left.files.iter().filter(|file| !had.contains(&file.name));
    assert_near(
        added.map(|it| it.rows).sum::<u64>() as f64 / before.left.rows() as f64,
        0.001,
        0.02,
    );

    let new = addresses(&after);
    let keys = BTreeSet::from_iter(old.keys().chain(new.keys()));
    let changed = keys.into_iter().filter(|&key| old.get(key) != new.get(key)).count();
    assert_eq!(folder.changed_parcels(), changed);
    assert_near(changed as f64 / old.len() as f64, 0.0026, 0.2);
}
