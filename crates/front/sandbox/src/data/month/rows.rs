//! Which files each night has, and the rows of each.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow_array::RecordBatch;
use arrow_array::temporal_conversions::timestamp_us_to_datetime;
use rayon::prelude::*;

use super::lives::{Change, DAYS, Day, Lives};
use super::{Month, ParcelFiles};
use crate::Result;
use crate::data::files::{ROW_GROUP_ROWS, encode};
use crate::data::nightly::{DAY_MICROS, MIDNIGHT_MICROS, batch_of, uneven_ranges};
use crate::data::parcels::Parcels;
use crate::data::random::Random;
use crate::data::scans::Scans;

const LATE_SHARE: f64 = 0.05;
/// A late scan belongs to one of this many days before its night, and mostly to a recent one.
const LATE_DAYS: Day = 14;
/// A scan's number has its place in its file below this bit, and a parcel's row has its number there.
const ROW_BITS: u32 = 40;

pub struct Rows {
    recipe: Month,
    random: Random,
    lives: Lives,
    scans: Scans,
    parcels: Parcels,
}

pub enum Content {
    /// A range of the `of` scans of `day` that arrived on `night`.
    Scans { day: Day, night: Day, rows: Range<u64>, of: u64 },
    /// Each is a parcel's number, with the night of its last update above it.
    Parcels(Vec<u64>),
}

/// One table's files, by name.
pub type Files = BTreeMap<String, Content>;

impl Rows {
    pub fn new(recipe: Month, [scans, parcels]: [u64; 2]) -> Self {
        let random = Random::new(recipe.seed);
        Self {
            recipe,
            random: random.fork(4),
            lives: Lives::new(random.fork(3), scans, parcels.max(2)),
            scans: Scans::new(random.fork(1)),
            parcels: Parcels::new(random.fork(2)),
        }
    }

    pub fn files(&self, night: Day) -> [Files; 2] {
        let scans = Lives::scan_days(night).flat_map(|day| self.scan_files(day, night));
        [scans.collect(), self.parcel_files(night)]
    }

    /// The scans that came before the month lie in the day's own files. Each later night adds one file of late ones.
    fn scan_files(&self, day: Day, tonight: Day) -> Files {
        let daily = self.lives.space.scans as f64 / DAYS as f64;
        let arrived_within = |nights: Day| {
            let late = (nights.min(LATE_DAYS) as f64 / LATE_DAYS as f64).sqrt();
            (daily * (1.0 - LATE_SHARE + LATE_SHARE * late)) as u64
        };
        let midnight = timestamp_us_to_datetime(MIDNIGHT_MICROS + day * DAY_MICROS);
        let folder = format!("day={}", midnight.expect("a time in this century").date());

        let first_night = day.max(0);
        let of = arrived_within(first_night - day);
        let count = (self.recipe.files / DAYS as usize).max(1);
        let ranges = uneven_ranges(of, count, self.random.fork(day as u64)).into_iter().enumerate();
        let on_time = ranges.map(|(index, rows)| {
            let content = Content::Scans { day, night: first_night, rows, of };
            (format!("{folder}/part-{index:05}.parquet"), content)
        });
        let late = (first_night + 1..=tonight.min(day + LATE_DAYS)).map(|night| {
            let of = arrived_within(night - day) - arrived_within(night - day - 1);
            let content = Content::Scans { day, night, rows: 0..of, of };
            (format!("{folder}/late-{night:02}.parquet"), content)
        });
        on_time.chain(late).collect()
    }

    fn parcel_files(&self, night: Day) -> Files {
        let by_day = Lives::creation_days(night).map(|day| self.lives.created_on(day));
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
        let Range { start, end } = match content {
            Content::Scans { rows, .. } => rows.clone(),
            Content::Parcels(rows) => 0..rows.len() as u64,
        };
        let starts = (start..end.max(start + 1)).step_by(ROW_GROUP_ROWS);
        starts.map(move |first| self.batch(content, first..end.min(first + ROW_GROUP_ROWS as u64)))
    }

    fn batch(&self, content: &Content, rows: Range<u64>) -> RecordBatch {
        let (lives, low_bits) = (&self.lives, (1 << ROW_BITS) - 1);
        let time = |day: Day, fraction: f64| {
            MIDNIGHT_MICROS + day * DAY_MICROS + (fraction * DAY_MICROS as f64) as i64
        };
        batch_of(match *content {
            Content::Scans { day, night, of, .. } => {
                let arrival = ((night * DAYS + night - day) as u64) << ROW_BITS;
                let rows = arrival + rows.start..arrival + rows.end;
                self.scans.columns_with(&lives.space, rows, false, |row, random| {
                    // A scan is up to ten minutes older than its upload, and must stay within its day.
                    let fraction = 0.007 + 0.993 * (row & low_bits) as f64 / of as f64;
                    (lives.scanned_on(day, random), time(day, fraction))
                })
            }
            Content::Parcels(ref all) => {
                let rows = all[rows.start as usize..rows.end as usize].iter().copied();
                self.parcels.columns_with(&lives.space, rows, false, |row, _| {
                    let parcel = row & low_bits;
                    let fraction = self.random.fork(parcel).fraction();
                    (parcel, time(lives.creation_day(parcel), fraction) / 1000 * 1000)
                })
            }
        })
    }

    /// Encodes the first row group of each of a few files.
    pub fn bytes_per_row(&self, files: &Files) -> Result<f64> {
        let (mut bytes, mut rows) = (0, 0);
        for content in files.values().rev().take(3) {
            let mut file = Vec::new();
            rows += encode(&mut file, self.batches(content).take(1))?;
            bytes += file.len();
        }
        Ok(bytes as f64 / rows.max(1) as f64)
    }
}
