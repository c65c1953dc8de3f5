//! The small table: one row for each parcel.

use std::ops::Range;
use std::sync::Arc;

use arrow_array::builder::{BinaryBuilder, StringBuilder};
use arrow_array::{ArrayRef, Decimal128Array, Int64Array, TimestampMicrosecondArray};

use super::keys::KeySpace;
use super::nightly::{Columns, KEY, MIDNIGHT_MICROS};
use super::random::Random;

const SERVICES: [&str; 5] = ["GROUND", "EXPRESS", "ECONOMY", "OVERNIGHT", "FREIGHT"];
const STREET_KINDS: [&str; 6] = ["Street", "Road", "Avenue", "Lane", "Close", "Boulevard"];
const INSTRUCTIONS: [&str; 4] =
    ["leave at the door, code", "ring twice, flat", "deliver to locker", "call extension"];

pub struct Parcels {
    random: Random,
    /// The pool from which the names of people, streets and cities are picked.
    names: Vec<String>,
}

impl Parcels {
    pub fn new(mut random: Random) -> Self {
        let names = (0..8000).map(|_| random.name()).collect();
        Self { random, names }
    }

    /// Generates these rows of the nightly table.
    pub fn columns(&self, space: &KeySpace, rows: Range<u64>, with_blobs: bool) -> Columns {
        self.columns_with(space, rows, with_blobs, |row, random| {
            let key = space.of_parcel(row, random);
            (key, MIDNIGHT_MICROS - 1000 * random.skewed_below(14 * 86_400_000) as i64)
        })
    }

    /// `parcel_and_time` gives the number of a row's parcel, and when the parcel was created.
    pub fn columns_with(
        &self,
        space: &KeySpace,
        rows: impl Iterator<Item = u64>,
        with_blobs: bool,
        parcel_and_time: impl Fn(u64, &mut Random) -> (u64, i64),
    ) -> Columns {
        let [
            mut keys,
            mut recipients,
            mut addresses,
            mut cities,
            mut postcodes,
            mut services,
            mut instructions,
        ] = [(); 7].map(|()| StringBuilder::new());
        let (mut times, mut senders, mut values) = (Vec::new(), Vec::new(), Vec::new());
        let mut labels = BinaryBuilder::new();
        let mut text = Vec::new();
        for row in rows {
            let mut random = self.random.fork(row);
            let (key, created_micros) = parcel_and_time(row, &mut random);
            keys.append_value(space.format_key(key, &mut text));
            times.push(created_micros);
            senders.push(10_000_000 + random.skewed_below(2_000_000) as i64);
            recipients.append_value(format!(
                "{} {}",
                random.pick(&self.names[..900]),
                random.pick(&self.names)
            ));
            let house = 1 + random.skewed_below(400);
            addresses.append_value(format!(
                "{house} {} {}",
                random.pick(&self.names),
                random.pick(&STREET_KINDS)
            ));
            let city = random.skewed_below(2500);
            cities.append_value(&self.names[city as usize]);
            postcodes.append_value(format!("{:05}", city * 40 + random.below(40)));
            services.append_value(random.pick(&SERVICES));
            values.push(i128::from(199 + random.skewed_below(80_000)));
            let instruction = random
                .chance(0.08)
                .then(|| format!("{} {}", random.pick(&INSTRUCTIONS), random.below(9999)));
            instructions.append_option(instruction);
            if with_blobs {
                labels.append_option(space.blob(row, Some(key), &mut random));
            }
        }
        let values = Decimal128Array::from(values)
            .with_precision_and_scale(12, 2)
            .expect("a valid decimal type");
        let mut columns: Columns = vec![
            (KEY, Arc::new(keys.finish()) as ArrayRef),
            ("created_at", Arc::new(TimestampMicrosecondArray::from(times))),
            ("sender", Arc::new(Int64Array::from(senders))),
            ("recipient", Arc::new(recipients.finish())),
            ("address", Arc::new(addresses.finish())),
            ("city", Arc::new(cities.finish())),
            ("postcode", Arc::new(postcodes.finish())),
            ("service", Arc::new(services.finish())),
            ("declared_value", Arc::new(values)),
            ("instructions", Arc::new(instructions.finish())),
        ];
        if with_blobs {
            columns.push(("label", Arc::new(labels.finish())));
        }
        columns
    }
}
