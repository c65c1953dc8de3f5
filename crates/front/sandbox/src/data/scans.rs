//! The big table: one row each time a depot scans a parcel, in rough order of time.

use std::ops::Range;
use std::sync::Arc;

use arrow_array::builder::{BinaryBuilder, StringBuilder};
use arrow_array::{
    ArrayRef, Decimal128Array, Float64Array, Int32Array, Int64Array, TimestampMicrosecondArray,
};

use super::keys::KeySpace;
use super::nightly::{Columns, DAY_MICROS, KEY, MIDNIGHT_MICROS};
use super::random::Random;

const DEPOTS: u64 = 600;
const SCANNERS_PER_DEPOT: u64 = 150;
const STATUSES: [&str; 10] = [
    "IN_TRANSIT",
    "ARRIVED_AT_DEPOT",
    "DEPARTED_DEPOT",
    "SORTED",
    "OUT_FOR_DELIVERY",
    "DELIVERED",
    "PICKED_UP",
    "HELD_AT_CUSTOMS",
    "DELIVERY_FAILED",
    "RETURNED",
];
const REMARKS: [&str; 6] = [
    "label damaged, keyed in by",
    "left with neighbour",
    "signed for by",
    "box crushed, repacked by",
    "address corrected by",
    "no access to building, called",
];

pub struct Scans {
    random: Random,
    depots: Vec<Depot>,
}

struct Depot {
    code: String,
    latitude: f64,
    longitude: f64,
}

impl Scans {
    pub fn new(mut random: Random) -> Self {
        let depots = (0..DEPOTS)
            .map(|number| {
                let code = format!("{:.3}-{number:03}", random.name().to_uppercase());
                Depot {
                    code,
                    latitude: 36.0 + 22.0 * random.fraction(),
                    longitude: 35.0 * random.fraction() - 9.0,
                }
            })
            .collect();
        Self { random, depots }
    }

    /// Generates these rows of the nightly table, which holds one day.
    pub fn columns(&self, space: &KeySpace, rows: Range<u64>, with_blobs: bool) -> Columns {
        self.columns_with(space, rows, with_blobs, |row, random| {
            let time_of_day = (row as f64 / space.scans as f64 * DAY_MICROS as f64) as i64;
            (space.of_scan(row, random), MIDNIGHT_MICROS + time_of_day)
        })
    }

    pub fn depot_codes(&self) -> impl Iterator<Item = &str> {
        self.depots.iter().map(|depot| depot.code.as_str())
    }

    /// The generator that [`Scans::columns_with`] hands to `parcel_and_time` for this row.
    pub fn random_of(&self, row: u64) -> Random {
        self.random.fork(row)
    }

    /// `parcel_and_time` gives the number of a row's parcel, and when the row was uploaded.
    pub fn columns_with(
        &self,
        space: &KeySpace,
        rows: impl Iterator<Item = u64>,
        with_blobs: bool,
        parcel_and_time: impl Fn(u64, &mut Random) -> (Option<u64>, i64),
    ) -> Columns {
        let [mut keys, mut depots, mut statuses, mut notes] =
            [(); 4].map(|()| StringBuilder::new());
        let (mut times, mut scanners, mut weights) = (Vec::new(), Vec::new(), Vec::new());
        let (mut ids, mut latitudes, mut longitudes) = (Vec::new(), Vec::new(), Vec::new());
        let mut photos = BinaryBuilder::new();
        let mut text = Vec::new();
        for row in rows {
            let mut random = self.random_of(row);
            let (key, uploaded_micros) = parcel_and_time(row, &mut random);
            keys.append_option(key.map(|number| space.format_key(number, &mut text)));
            let upload_delay_micros = random.below(600_000_000) as i64;
            times.push(uploaded_micros - upload_delay_micros);
            let depot_number = random.skewed_below(DEPOTS);
            let depot = &self.depots[depot_number as usize];
            depots.append_value(&depot.code);
            ids.push(random.below(1 << 52) as i64);
            statuses.append_value(random.pick(&STATUSES));
            scanners.push((depot_number * 1000 + random.below(SCANNERS_PER_DEPOT)) as i32);
            latitudes.push(near(depot.latitude, &mut random));
            longitudes.push(near(depot.longitude, &mut random));
            weights.push(i128::from(20 + random.skewed_below(30_000)));
            notes.append_option(
                random.chance(0.03).then(|| format!("{} {}", random.pick(&REMARKS), random.name())),
            );
            if with_blobs {
                photos.append_option(space.blob(row, key, &mut random));
            }
        }
        let weights = Decimal128Array::from(weights)
            .with_precision_and_scale(9, 3)
            .expect("a valid decimal type");
        let mut columns: Columns = vec![
            (KEY, Arc::new(keys.finish()) as ArrayRef),
            ("scanned_at", Arc::new(TimestampMicrosecondArray::from(times))),
            ("depot", Arc::new(depots.finish())),
            ("scan_id", Arc::new(Int64Array::from(ids))),
            ("status", Arc::new(statuses.finish())),
            ("scanner", Arc::new(Int32Array::from(scanners))),
            ("latitude", Arc::new(Float64Array::from(latitudes))),
            ("longitude", Arc::new(Float64Array::from(longitudes))),
            ("measured_kg", Arc::new(weights)),
            ("note", Arc::new(notes.finish())),
        ];
        if with_blobs {
            columns.push(("photo", Arc::new(photos.finish())));
        }
        columns
    }
}

/// A GPS coordinate with six decimal places, within 0.2 degrees of `degrees`.
fn near(degrees: f64, random: &mut Random) -> f64 {
    ((degrees + 0.4 * (random.fraction() - 0.5)) * 1e6).round() / 1e6
}
