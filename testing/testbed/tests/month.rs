//! Checks that a generated month changes from night to night as the benchmarks assume.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;

use arrow_array::cast::AsArray;
use bytesize::ByteSize;
use lazyjoin_testbed::data::{Dataset, Month, ParcelFiles, Table, TableFile};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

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
    let mut folder = month(ParcelFiles::Rewritten).in_folder(dir.path()).unwrap();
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
    let mut folder = month(ParcelFiles::Rewritten).in_folder(dir.path()).unwrap();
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
    let mut stepped = recipe.in_folder(dirs[0].path()).unwrap();
    let [_, before, after] = [0, 1, 2].map(|night| stepped.go_to(night).unwrap());
    assert!(names(&before.right).is_disjoint(&names(&after.right)));

    let rewritten = Month { parcel_files: ParcelFiles::Rewritten, ..recipe };
    let direct = rewritten.in_folder(dirs[1].path()).unwrap().go_to(2).unwrap();
    assert!(addresses(&direct) == addresses(&after));
    assert!(column(&direct.left, "parcel_id") == column(&after.left, "parcel_id"));
}
