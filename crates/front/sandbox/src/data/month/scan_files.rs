//! Which files hold the scans of one day after each night, and which scans each of them has.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow_array::temporal_conversions::timestamp_us_to_datetime;

use super::history::{History, Untidy};
use super::lives::Day;
use crate::data::files::ZSTD_LEVEL;
use crate::data::nightly::{DAY_MICROS, MIDNIGHT_MICROS, uneven_ranges};
use crate::data::random::Random;

const LATE_SHARE: f64 = 0.05;
/// A late scan belongs to one of this many days before its night, and mostly to a recent one.
const LATE_DAYS: Day = 14;
/// A compaction takes one day in this many.
const COMPACTION_PERIOD: Day = 5;
/// The ages of the days that a backfill delivers again, and the share of their scans that it adds.
const BACKFILL_AGES: Range<Day> = 8..15;
const BACKFILL_SHARE: f64 = 0.02;

pub struct ScanFile {
    pub day: Day,
    pub deliveries: Vec<Delivery>,
    /// The last night on which it was written again, or 0.
    pub rewritten_on: Day,
    /// The last night on which its rows were put in another order, or 0.
    pub reordered_on: Day,
    pub zstd_level: i32,
}

/// A range of the `of` scans of one day that arrived together on `night`.
pub struct Delivery {
    pub night: Day,
    pub is_backfill: bool,
    pub rows: Range<u64>,
    pub of: u64,
}

/// The scans of one day.
pub struct ScanDay {
    pub day: Day,
    pub scans: f64,
    /// How many files the scans that are on time come in, and what draws their sizes.
    pub files: usize,
    pub random: Random,
}

impl ScanDay {
    /// The scans that came before the month lie in the day's own files. Each later night adds one file of late ones.
    pub fn files(&self, history: &History, tonight: Day) -> Vec<(String, ScanFile)> {
        let (day, first_night) = (self.day, self.day.max(0));
        let of = self.arrived_by(first_night);
        let on_time = uneven_ranges(of, self.files, self.random).into_iter().enumerate();
        let mut files = BTreeMap::from_iter(on_time.map(|(index, rows)| {
            let delivery = Delivery { night: first_night, is_backfill: false, rows, of };
            (format!("part-{index:05}"), self.file(vec![delivery]))
        }));
        for night in first_night + 1..=tonight {
            self.rewrite(&mut files, history, night);
            if night <= day + LATE_DAYS {
                let of = self.arrived_by(night) - self.arrived_by(night - 1);
                let delivery = Delivery { night, is_backfill: false, rows: 0..of, of };
                files.insert(format!("late-{night:02}"), self.file(vec![delivery]));
            }
        }

        let midnight = timestamp_us_to_datetime(MIDNIGHT_MICROS + day * DAY_MICROS);
        let folder = format!("day={}", midnight.expect("a time in this era").date());
        let named = |(stem, file): (String, ScanFile)| match file.rewritten_on {
            0 => (format!("{folder}/{stem}.parquet"), file),
            night => (format!("{folder}/{stem}-rewritten-{night:02}.parquet"), file),
        };
        files.into_iter().map(named).collect()
    }

    /// Does to the day's files whatever happened to them before this night's scans arrived.
    fn rewrite(&self, files: &mut BTreeMap<String, ScanFile>, history: &History, night: Day) {
        let age = night - self.day;
        let (is_reordered, zstd_level) = match history.untidy_on(night) {
            Some(Untidy::Compaction) if age % COMPACTION_PERIOD == 0 => {
                let all = std::mem::take(files).into_values().flat_map(|file| file.deliveries);
                files.insert("compacted".into(), self.file(all.collect()));
                (true, ZSTD_LEVEL)
            }
            Some(Untidy::Backfill) if BACKFILL_AGES.contains(&age) => {
                let of = (self.scans * BACKFILL_SHARE) as u64;
                let last = files.values_mut().next_back().expect("a day has a file");
                last.deliveries.push(Delivery { night, is_backfill: true, rows: 0..of, of });
                (true, ZSTD_LEVEL)
            }
            Some(Untidy::Erasure) => (false, ZSTD_LEVEL),
            Some(Untidy::Recompression) => {
                // Two levels take turns, so that no file is written again with the same bytes.
                let turn = history.nights_with(Untidy::Recompression, night).count() % 2;
                (false, ZSTD_LEVEL + 2 + turn as i32)
            }
            _ => return,
        };
        for file in files.values_mut() {
            (file.rewritten_on, file.zstd_level) = (night, zstd_level);
            file.reordered_on = if is_reordered { night } else { file.reordered_on };
        }
    }

    fn arrived_by(&self, night: Day) -> u64 {
        let late = ((night - self.day).min(LATE_DAYS) as f64 / LATE_DAYS as f64).sqrt();
        (self.scans * (1.0 - LATE_SHARE + LATE_SHARE * late)) as u64
    }

    fn file(&self, deliveries: Vec<Delivery>) -> ScanFile {
        ScanFile {
            day: self.day,
            deliveries,
            rewritten_on: 0,
            reordered_on: 0,
            zstd_level: ZSTD_LEVEL,
        }
    }
}
