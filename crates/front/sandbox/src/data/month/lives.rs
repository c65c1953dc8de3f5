//! When parcels are created, scanned, changed and deleted. It knows nothing of files.
//!
//! Days are numbered so that night `n` brings the scans of day `n`, and tables of 60 days then hold the days `n - 59` to `n`.
//! The popular parcels have the lowest numbers, in order of popularity. The others follow, in order of the day of their creation.

use std::ops::{Range, RangeInclusive};

use super::history::{History, Untidy};
use crate::data::keys::{KeySpace, Keys};
use crate::data::random::Random;

pub type Day = i64;

/// The days that the tables of an ordinary month hold.
pub const DAYS: i64 = 60;
/// A parcel has most of its scans, and most of its changes, in this many days.
const ACTIVE_DAYS: i64 = 5;
/// The share of an ordinary parcel's scans that come after those days.
const STRAGGLERS: f64 = 0.05;
const POPULAR_SHARE: f64 = 0.01;
/// The shares of all parcels that change in a night, among the active ones and among all, in tables of [`DAYS`].
/// Longer tables have as many changes for each new parcel.
const RECENT_CHANGES: f64 = 0.009;
const SCATTERED_CHANGES: f64 = 0.001;
/// The share of the changes that delete their parcel.
const DELETIONS: f64 = 0.2;
/// The share of the parcels that an erasure takes. It spares the most popular, which have much of the scans.
const ERASED_SHARE: f64 = 0.0005;
const NEVER_ERASED: u64 = 100;
/// The most popular parcel changes on this night, and on no other.
pub const HOT_NIGHT: Day = 31;
/// Above the number of every parcel, and below the serials at which tracking strings repeat.
const FIRST_UNKNOWN: u64 = 9_000_000_000;

pub struct Lives {
    pub space: KeySpace,
    random: Random,
    popular: u64,
    created_daily: u64,
    days: Day,
    erasures: Vec<Day>,
}

impl Lives {
    /// `scans` and `parcels` are the rows of the tables on any night.
    pub fn new(random: Random, scans: u64, parcels: u64, history: &History) -> Self {
        let (days, erasures) =
            (history.days, history.nights_with(Untidy::Erasure, HOT_NIGHT).collect());
        let popular = (parcels as f64 * POPULAR_SHARE).ceil() as u64;
        let created_daily = (parcels - popular).div_ceil((days + ACTIVE_DAYS - 1) as u64);
        let space = KeySpace::new(Keys::Zipf, random.fork(1), scans, parcels);
        Self { space, random: random.fork(2), popular, created_daily, days, erasures }
    }

    /// The days whose scans the table holds after this night.
    pub fn scan_days(&self, night: Day) -> RangeInclusive<Day> {
        night - self.days + 1..=night
    }

    /// The days whose parcels the table holds after this night. A parcel expires with the last of its active days.
    pub fn creation_days(&self, night: Day) -> RangeInclusive<Day> {
        night - self.days + 1 - (ACTIVE_DAYS - 1)..=night
    }

    /// The parcels that are scanned every day. They never expire.
    pub fn popular(&self) -> Range<u64> {
        0..self.popular
    }

    pub fn created_on(&self, day: Day) -> Range<u64> {
        let first = self.popular + (day - self.first_day()) as u64 * self.created_daily;
        first..first + self.created_daily
    }

    pub fn creation_day(&self, parcel: u64) -> Day {
        self.first_day() + (parcel.saturating_sub(self.popular) / self.created_daily) as Day
    }

    /// The first day on which a parcel can have been created, if a scan in the tables refers to it.
    fn first_day(&self) -> Day {
        -2 * self.days
    }

    /// Whether an erasure on one of these nights took the parcel.
    pub fn is_erased(&self, parcel: u64, nights: RangeInclusive<Day>) -> bool {
        let takes = |&night: &Day| {
            nights.contains(&night)
                && self.creation_day(parcel) < night
                && self.random.fork(parcel).fork(!night as u64).chance(ERASED_SHARE)
        };
        parcel >= NEVER_ERASED && self.erasures.iter().any(takes)
    }

    /// Draws the parcel of one scan of this day: 1% have none, and 2% one that the table never had.
    pub fn scanned_on(&self, day: Day, random: &mut Random) -> Option<u64> {
        match random.fraction() {
            ..0.01 => return None,
            ..0.03 => return Some(FIRST_UNKNOWN + random.below(self.space.parcels)),
            _ => {}
        }
        let rank = self.space.zipf_rank(random).saturating_sub(1);
        let Some(tail_rank) = rank.checked_sub(self.popular) else { return Some(rank) };
        // Each day's parcels share the tail of the distribution, so a parcel's scans add up to those of one rank.
        let ranks_each = self.creation_days(0).count() as u64;
        let place = (tail_rank / ranks_each).min(self.created_daily - 1);
        let age = match random.chance(STRAGGLERS) {
            true => ACTIVE_DAYS as u64 + random.skewed_below((DAYS - ACTIVE_DAYS) as u64),
            false => random.skewed_below(ACTIVE_DAYS as u64),
        };
        Some(self.created_on(day - age as Day).start + place)
    }

    /// What had last happened to a parcel by the end of this night.
    pub fn last_change(&self, parcel: u64, night: Day) -> Change {
        if parcel == 0 {
            return Change::Updated(if night >= HOT_NIGHT { HOT_NIGHT } else { 0 });
        }
        let (created, of_parcel) = (self.creation_day(parcel), self.random.fork(parcel));
        let active = ACTIVE_DAYS as u64 * self.created_daily;
        let recent = RECENT_CHANGES * self.space.parcels as f64 / active as f64;
        let mut updated = 0;
        for then in created.max(0) + 1..=night {
            let chance =
                SCATTERED_CHANGES + if then - created <= ACTIVE_DAYS { recent } else { 0.0 };
            let chance = chance * (DAYS as f64 / self.days as f64);
            match of_parcel.fork(then as u64).fraction() / chance {
                _ if self.is_erased(parcel, then..=then) => return Change::Deleted(then),
                ..DELETIONS => return Change::Deleted(then),
                ..1.0 => updated = then,
                _ => {}
            }
        }
        Change::Updated(updated)
    }
}

/// Each has its night. A parcel that has not changed in the month counts as updated on night 0.
#[derive(Clone, Copy)]
pub enum Change {
    Updated(Day),
    Deleted(Day),
}

impl Change {
    pub fn night(self) -> Day {
        let (Self::Updated(night) | Self::Deleted(night)) = self;
        night
    }
}
