//! Which files each night has, and the rows of each.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use arrow_array::{ArrayRef, RecordBatch, StringArray};
use rayon::prelude::*;

use super::history::{History, Untidy};
use super::lives::{Change, Day, Lives};
use super::scan_files::{Delivery, ScanDay, ScanFile};
use super::{Month, ParcelFiles};
use crate::Result;
use crate::data::files::{ROW_GROUP_ROWS, ZSTD_LEVEL, encode};
use crate::data::nightly::{Columns, DAY_MICROS, MIDNIGHT_MICROS, batch_of, uneven_ranges};
use crate::data::parcels::Parcels;
use crate::data::random::Random;
use crate::data::scans::Scans;

const REGIONS: usize = 12;
/// A scan's number has its place in its delivery below this bit, and a parcel's row has its number there.
const ROW_BITS: u32 = 40;
const BACKFILL_BIT: u32 = 62;

pub struct Rows {
    recipe: Month,
    history: History,
    random: Random,
    lives: Lives,
    scans: Scans,
    parcels: Parcels,
}

pub enum Content {
    Scans(ScanFile),
    /// Each is a parcel's number, with the night of its last update above it.
    Parcels(Vec<u64>),
    /// The region of each depot.
    Depots(Vec<usize>),
}

/// One table's files, by name.
pub type Files = BTreeMap<String, Content>;

impl Rows {
    pub fn new(recipe: Month, history: &History, [scans, parcels]: [u64; 2]) -> Self {
        let random = Random::new(recipe.seed);
        Self {
            recipe,
            history: history.clone(),
            random: random.fork(4),
            lives: Lives::new(random.fork(3), scans, parcels.max(2), history),
            scans: Scans::new(random.fork(1)),
            parcels: Parcels::new(random.fork(2)),
        }
    }

    /// Those of the scans, and of the parcels.
    pub fn files(&self, night: Day) -> [Files; 2] {
        let days = self.history.days;
        let of_day = |day| {
            let scans = self.lives.space.scans as f64 / days as f64;
            let (files, random) =
                ((self.recipe.files / days as usize).max(1), self.random.fork(day as u64));
            ScanDay { day, scans, files, random }.files(&self.history, night)
        };
        let scans = self.lives.scan_days(night).flat_map(of_day);
        [scans.map(|(name, file)| (name, Content::Scans(file))).collect(), self.parcel_files(night)]
    }

    pub fn depot_files(&self, night: Day) -> Files {
        let depots = self.scans.depot_codes().count();
        let (mut regions, mut changed) = (Vec::from_iter((0..depots).map(|it| it % REGIONS)), 0);
        for night in self.history.nights_with(Untidy::Depot, night) {
            let depot =
                self.random.fork(2 << ROW_BITS | night as u64).below(depots as u64) as usize;
            (regions[depot], changed) = ((regions[depot] + 1) % REGIONS, night);
        }
        [(format!("night-{changed:02}.parquet"), Content::Depots(regions))].into()
    }

    /// How many parcels this night creates, changes, deletes or expires.
    pub fn changed_parcels(&self, night: Day) -> usize {
        let [before, after] = [night - 1, night].map(|night| {
            let files = self.parcel_files(night);
            HashSet::<u64>::from_iter(files.values().flat_map(|content| self.numbers(content)))
        });
        let changed = before.symmetric_difference(&after).map(|&row| place(row));
        HashSet::<u64>::from_iter(changed).len()
    }

    fn parcel_files(&self, night: Day) -> Files {
        let by_day = self.lives.creation_days(night).map(|day| self.lives.created_on(day));
        let groups = Vec::from_iter(by_day.chain([self.lives.popular()]));
        let groups = groups.into_par_iter().map(|parcels| {
            let (mut rows, mut changed) = (Vec::new(), 0);
            for parcel in parcels.clone() {
                let change = self.lives.last_change(parcel, night);
                changed = changed.max(change.night());
                if let Change::Updated(night) = change {
                    rows.push(parcel | (night as u64) << ROW_BITS);
                }
            }
            (format!("from-{:010}-night-{changed:02}.parquet", parcels.start), rows)
        });
        if self.recipe.parcel_files == ParcelFiles::Rewritten {
            return groups.map(|(name, rows)| (name, Content::Parcels(rows))).collect();
        }
        let mut rows: Vec<u64> = groups.flat_map(|(_, rows)| rows).collect();
        let order = self.random.fork(1 << ROW_BITS | night as u64);
        rows.par_sort_by_cached_key(|&row| order.fork(row).bits());
        let ranges = uneven_ranges(rows.len() as u64, (self.recipe.files / 8).max(1), order);
        let file = |(index, range): (usize, Range<u64>)| {
            let rows = rows[range.start as usize..range.end as usize].to_vec();
            (format!("night-{night:02}-{index:05}.parquet"), Content::Parcels(rows))
        };
        ranges.into_iter().enumerate().map(file).collect()
    }

    /// One batch for each row group, and an empty one for a file with no rows.
    pub fn batches(&self, content: &Content) -> impl Iterator<Item = RecordBatch> {
        let numbers = self.numbers(content);
        (0..numbers.len().max(1)).step_by(ROW_GROUP_ROWS).map(move |first| {
            let group = numbers[first..].iter().take(ROW_GROUP_ROWS).copied();
            batch_of(self.columns(content, group))
        })
    }

    /// The numbers of a file's rows, in their order. Each determines its row's values.
    fn numbers(&self, content: &Content) -> Vec<u64> {
        let file = match content {
            Content::Scans(file) => file,
            Content::Parcels(rows) => return rows.clone(),
            Content::Depots(regions) => return (0..regions.len() as u64).collect(),
        };
        let mut numbers = Vec::new();
        for delivery in &file.deliveries {
            let since = delivery.night + 1..=file.rewritten_on;
            let is_kept = |&row: &u64| {
                let parcel = || self.lives.scanned_on(file.day, &mut self.scans.random_of(row));
                since.is_empty()
                    || parcel().is_none_or(|it| !self.lives.is_erased(it, since.clone()))
            };
            let first = self.first_number(file.day, delivery);
            numbers
                .extend((first + delivery.rows.start..first + delivery.rows.end).filter(is_kept));
        }
        if file.reordered_on > 0 {
            let mut random = self.random.fork(file.day as u64).fork(file.reordered_on as u64);
            let start = random.below(numbers.len() as u64);
            numbers.rotate_left(start as usize);
        }
        numbers
    }

    fn first_number(&self, day: Day, &Delivery { night, is_backfill, .. }: &Delivery) -> u64 {
        let arrival = (night * self.history.days + night - day) as u64;
        u64::from(is_backfill) << BACKFILL_BIT | arrival << ROW_BITS
    }

    fn columns(&self, content: &Content, rows: impl Iterator<Item = u64> + Clone) -> Columns {
        let lives = &self.lives;
        let time = |day: Day, fraction: f64| {
            MIDNIGHT_MICROS + day * DAY_MICROS + (fraction * DAY_MICROS as f64) as i64
        };
        match content {
            Content::Scans(ScanFile { day, deliveries, .. }) => {
                self.scans.columns_with(&lives.space, rows, false, |row, random| {
                    let has_row = |it: &&Delivery| self.first_number(*day, it) == row - place(row);
                    let delivery = deliveries.iter().find(has_row).expect("the file has the row");
                    // A scan is up to ten minutes older than its upload, and must stay within its day.
                    let fraction = 0.007 + 0.993 * place(row) as f64 / delivery.of as f64;
                    (lives.scanned_on(*day, random), time(*day, fraction))
                })
            }
            Content::Parcels(_) => {
                self.parcels.columns_with(&lives.space, rows, false, |row, _| {
                    let parcel = place(row);
                    let fraction = self.random.fork(parcel).fraction();
                    (parcel, time(lives.creation_day(parcel), fraction) / 1000 * 1000)
                })
            }
            Content::Depots(regions) => {
                let codes = Vec::from_iter(self.scans.depot_codes());
                let text = |of: &dyn Fn(usize) -> String| -> ArrayRef {
                    Arc::new(StringArray::from_iter_values(rows.clone().map(|it| of(it as usize))))
                };
                vec![
                    ("depot", text(&|depot| codes[depot].into())),
                    ("depot_name", text(&|depot| format!("Depot {depot}"))),
                    ("region", text(&|depot| format!("Region {}", regions[depot]))),
                ]
            }
        }
    }

    /// Encodes the first row group of each of a few files.
    pub fn bytes_per_row(&self, files: &Files) -> Result<f64> {
        let (mut bytes, mut rows) = (0, 0);
        for content in files.values().rev().take(3) {
            let mut file = Vec::new();
            rows += encode(&mut file, ZSTD_LEVEL, self.batches(content).take(1))?;
            bytes += file.len();
        }
        Ok(bytes as f64 / rows.max(1) as f64)
    }
}

impl Content {
    pub fn zstd_level(&self) -> i32 {
        if let Content::Scans(file) = self { file.zstd_level } else { ZSTD_LEVEL }
    }
}

/// The part of a row's number that lies below [`ROW_BITS`].
fn place(row: u64) -> u64 {
    row & ((1 << ROW_BITS) - 1)
}
