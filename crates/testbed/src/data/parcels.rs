//! The small table: one row for each parcel.

use std::ops::Range;
use std::sync::Arc;

use arrow_array::builder::{BinaryBuilder, StringBuilder};
use arrow_array::{ArrayRef, Decimal128Array, Int64Array, TimestampMicrosecondArray};

use super::dice::Dice;
use super::keys::KeySpace;
use super::nightly::{Columns, KEY, MIDNIGHT_MICROS};

const SERVICES: [&str; 5] = ["GROUND", "EXPRESS", "ECONOMY", "OVERNIGHT", "FREIGHT"];
const STREET_KINDS: [&str; 6] = ["Street", "Road", "Avenue", "Lane", "Close", "Boulevard"];
const INSTRUCTIONS: [&str; 4] =
    ["leave at the door, code", "ring twice, flat", "deliver to locker", "call extension"];

pub struct Parcels {
    dice: Dice,
    names: Vec<String>,
}

impl Parcels {
    pub fn new(mut dice: Dice) -> Self {
        let names = (0..8000).map(|_| dice.name()).collect();
        Self { dice, names }
    }

    pub fn columns(&self, space: &KeySpace, rows: Range<u64>, with_blobs: bool) -> Columns {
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
            let mut dice = self.dice.fork(row);
            let key = space.of_parcel(row, &mut dice);
            keys.append_value(space.spell(key, &mut text));
            times.push(MIDNIGHT_MICROS - 1000 * dice.skewed_below(14 * 86_400_000) as i64);
            senders.push(10_000_000 + dice.skewed_below(2_000_000) as i64);
            recipients.append_value(format!(
                "{} {}",
                dice.pick(&self.names[..900]),
                dice.pick(&self.names)
            ));
            let house = 1 + dice.skewed_below(400);
            addresses.append_value(format!(
                "{house} {} {}",
                dice.pick(&self.names),
                dice.pick(&STREET_KINDS)
            ));
            let city = dice.skewed_below(2500);
            cities.append_value(&self.names[city as usize]);
            postcodes.append_value(format!("{:05}", city * 40 + dice.below(40)));
            services.append_value(dice.pick(&SERVICES));
            values.push(i128::from(199 + dice.skewed_below(80_000)));
            let instruction = dice
                .chance(0.08)
                .then(|| format!("{} {}", dice.pick(&INSTRUCTIONS), dice.below(9999)));
            instructions.append_option(instruction);
            if with_blobs {
                labels.append_option(space.blob(row, Some(key), &mut dice));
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
