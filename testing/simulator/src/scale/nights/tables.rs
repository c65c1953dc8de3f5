//! The input files of each night, shaped as those of `testbed month`.

use lazyjoin_model::{FileStats, Side};
use lazyjoin_protocol::session::DescribedFile;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::data;
use crate::scale::setting::{BIG, Input, ROW_BYTES, Setting, TABLES};

const DAYS: i64 = 60;
/// This share of a day's scans comes late, in equal parts on so many nights.
const LATE_SHARE: f64 = 0.05;
const LATE_NIGHTS: i64 = 14;
const ROW_GROUP_ROWS: u64 = 122_880;

/// Each worker's files. Every night brings a day of scans, expires another, and rewrites all parcels.
pub fn inputs(setting: &Setting, night: i64) -> Vec<Input> {
    let mut inputs = vec![Input::new(); setting.workers];
    let mut add = |side, folder: String, bytes| deliver(setting, side, &folder, bytes, &mut inputs);
    let bytes = setting.table_bytes();
    let day_bytes = bytes[BIG] / DAYS as f64;
    for day in night - DAYS + 1..=night {
        let folder = format!("day={}", day + DAYS);
        let late_nights = day.max(0) + 1..=day + LATE_NIGHTS;
        let late_bytes = day_bytes * LATE_SHARE / LATE_NIGHTS as f64;
        let on_time_bytes = day_bytes - late_bytes * late_nights.clone().count() as f64;
        add(BIG, format!("{folder}/part"), on_time_bytes);
        for arrival in late_nights.take_while(|&it| it <= night) {
            add(BIG, format!("{folder}/late-{arrival}"), late_bytes);
        }
    }
    add(BIG.other(), format!("night-{night}"), bytes[BIG.other()]);
    inputs
}

/// A file's name decides its size and its holders, which are a worker and one in another rack.
fn deliver(setting: &Setting, side: Side, name: &str, bytes: f64, inputs: &mut [Input]) {
    let seed = xxhash_rust::xxh3::xxh3_64_with_seed(name.as_bytes(), setting.seed);
    let random = &mut StdRng::seed_from_u64(seed);
    let count = (bytes / 1e6 / setting.file_megabytes).ceil() as usize;
    let weights = Vec::from_iter((0..count).map(|_| 8_f64.powf(random.random())));
    let bytes_per_weight = bytes / weights.iter().sum::<f64>();
    let (workers, rack) = (setting.workers, setting.workers_per_rack().unwrap_or(1));
    let start = random.random_range(0..workers);
    for (number, weight) in weights.into_iter().enumerate() {
        let bytes = weight * bytes_per_weight;
        let rows = (bytes / ROW_BYTES[side]) as u64;
        let parts_max = rows.div_ceil(ROW_GROUP_ROWS).max(1) as u32;
        let stats = FileStats { rows, parts_max, ..data::stats(bytes as u64, random.random()) };
        let path = format!("{}/{name}-{number:06}.parquet", TABLES[side]);
        let first = (start + number) % workers;
        let second = ((first / rack + 1) * rack + random.random_range(0..workers - rack)) % workers;
        for holder in [first, second] {
            inputs[holder].push(DescribedFile {
                path: path.clone(),
                stats,
                schema_index: 0,
                state: None,
            });
        }
    }
}
