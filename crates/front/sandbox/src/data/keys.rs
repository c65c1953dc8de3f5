//! Chooses the parcel that each row refers to, and formats a parcel's number as a tracking string, which is the join key.
//!
//! Parcels are numbered from zero. A scan whose number is beyond the last parcel matches nothing.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::random::Random;

/// How the join keys are distributed. Unless a distribution says otherwise, 1% of scans have a null key and 2% have no parcel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Keys {
    /// Zipf with exponent 0.9, which is what the real nightly job has.
    Zipf,
    /// Every parcel is equally likely.
    Uniform,
    /// One parcel has 40% of the scans.
    Hot,
    /// One parcel has 80% of the last third of the scans, and none before.
    HotLate,
    /// One key has 40% of the parcels, and two scans.
    HotSmall,
    /// One key has 1% of the scans and 500 parcels, so the result is six times the scans.
    HotBoth,
    /// Every key has 16 parcels and some hundreds of scans, so the result is 16 times the scans.
    ManyToMany,
    /// A third of the scans have a null key.
    Nulls,
    /// Both tables are in key order, and every scan has a parcel.
    Sorted,
    /// All keys are equal under Java's string hash, and agree in the top and bottom bits of unseeded xxh3.
    Colliding,
    /// Only 2% of the scans have a parcel.
    FewMatches,
    /// Uniform keys, and rare rows with a blob of 2 to 4 MiB that make up most of the bytes.
    Blobs,
    /// One key has 24 rows of 1 MiB on each side, on top of the bytes asked for.
    WideHot,
}

const ZIPF_EXPONENT: f64 = 0.9;
const HOT_BOTH_PARCELS: u64 = 500;
const MANY_PARCELS: u64 = 16;
const WIDE_HOT_ROWS: u64 = 24;
const WIDE_HOT_BYTES: u64 = 1 << 20;
const BLOB_PERIOD_ROWS: u64 = 30_000;
const BLOB_MEAN_BYTES: u64 = 3 << 20;
/// The number of the hot parcel, in the distributions that have one.
const HOT: u64 = 0;

/// The keys of one data set.
pub struct KeySpace {
    keys: Keys,
    random: Random,
    pub scans: u64,
    pub parcels: u64,
    /// The integral of Zipf's density at the first rank and at the last. A rank is drawn by picking a point between them.
    zipf_low: f64,
    zipf_high: f64,
}

impl Keys {
    pub(super) fn has_blobs(self) -> bool {
        matches!(self, Self::Blobs | Self::WideHot)
    }

    pub(super) fn blob_bytes_per_row(self) -> f64 {
        if self == Self::Blobs { BLOB_MEAN_BYTES as f64 / BLOB_PERIOD_ROWS as f64 } else { 0.0 }
    }
}

impl KeySpace {
    pub fn new(keys: Keys, random: Random, scans: u64, parcels: u64) -> Self {
        let integral = |rank: f64| rank.powf(1.0 - ZIPF_EXPONENT);
        Self {
            keys,
            random,
            scans,
            parcels,
            zipf_low: integral(0.5),
            zipf_high: integral(parcels as f64 + 0.5),
        }
    }

    /// The number of the parcel that a scan refers to, or `None` for a null key.
    pub fn of_scan(&self, row: u64, random: &mut Random) -> Option<u64> {
        match self.keys {
            Keys::Sorted => {
                return Some(
                    (u128::from(row) * u128::from(self.parcels) / u128::from(self.scans)) as u64,
                );
            }
            Keys::HotSmall if is_among(2, row, self.scans) => return Some(HOT),
            Keys::WideHot if is_among(WIDE_HOT_ROWS, row, self.scans) => return Some(HOT),
            _ => {}
        }
        let null = if self.keys == Keys::Nulls { 1.0 / 3.0 } else { 0.01 };
        let unknown = if self.keys == Keys::FewMatches { 0.97 } else { 0.02 };
        let hot = match self.keys {
            Keys::Hot => 0.4,
            Keys::HotLate if row >= self.scans / 3 * 2 => 0.8,
            Keys::HotBoth => 0.01,
            _ => 0.0,
        };
        match random.fraction() {
            draw if draw < null => None,
            draw if draw < null + unknown => Some(self.parcels + random.below(self.parcels)),
            draw if draw < null + unknown + hot => Some(HOT),
            _ if self.keys == Keys::Zipf => Some(self.zipf(random)),
            _ if self.keys == Keys::ManyToMany => Some(random.below(self.many_keys())),
            _ => Some(1 + random.below(self.parcels - 1)),
        }
    }

    /// The number in a parcel's key, which is the row's own number unless the distribution has duplicates.
    pub fn of_parcel(&self, row: u64, random: &mut Random) -> u64 {
        let hot = match self.keys {
            Keys::ManyToMany => return row % self.many_keys(),
            Keys::HotSmall => random.chance(0.4),
            Keys::HotBoth => is_among(HOT_BOTH_PARCELS, row, self.parcels),
            Keys::WideHot => is_among(WIDE_HOT_ROWS, row, self.parcels),
            _ => false,
        };
        if hot { HOT } else { row }
    }

    /// The blob of a row in either table, if it has one.
    pub fn blob(&self, row: u64, key: Option<u64>, random: &mut Random) -> Option<Vec<u8>> {
        let bytes = match self.keys {
            Keys::Blobs if row % BLOB_PERIOD_ROWS == 1 => {
                BLOB_MEAN_BYTES * (1000 + random.below(1000)) / 1500
            }
            Keys::WideHot if key == Some(HOT) => WIDE_HOT_BYTES,
            _ => return None,
        };
        Some(random.noise(bytes))
    }

    /// Formats `number` as a tracking string, using `text` as the buffer. Different numbers give different strings.
    pub fn format_key<'a>(&self, number: u64, text: &'a mut Vec<u8>) -> &'a str {
        const SHIPPERS: u64 = 60_000;
        const SERIALS: u64 = 10_000_000_000;
        const SERIAL_STRIDE: u128 = 6_180_339_887;
        text.clear();
        match self.keys {
            Keys::Colliding => format_colliding(number, text),
            Keys::Sorted => format_tracking(self.random.fork(0).bits(), number, text),
            _ => {
                let shipper =
                    self.random.fork(self.random.fork(number).skewed_below(SHIPPERS)).bits();
                let serial = (u128::from(number) * SERIAL_STRIDE % u128::from(SERIALS)) as u64;
                format_tracking(shipper, serial, text);
            }
        }
        str::from_utf8(text).expect("tracking strings are ASCII")
    }

    /// The number of distinct keys in the many-to-many distribution.
    fn many_keys(&self) -> u64 {
        self.parcels.div_ceil(MANY_PARCELS)
    }

    /// Draws a rank, and scatters the ranks over the parcels' files.
    fn zipf(&self, random: &mut Random) -> u64 {
        const PRIME: u128 = 2_305_843_009_213_693_951;
        (u128::from(self.zipf_rank(random)) * PRIME % u128::from(self.parcels)) as u64
    }

    /// A rank from 1 to the number of parcels, by inverting the continuous form of the distribution.
    pub fn zipf_rank(&self, random: &mut Random) -> u64 {
        let point = self.zipf_low + random.fraction() * (self.zipf_high - self.zipf_low);
        (point.powf(1.0 / (1.0 - ZIPF_EXPONENT)) + 0.5) as u64
    }
}

/// Whether `row` is one of about `count` rows spread evenly over a table.
fn is_among(count: u64, row: u64, rows: u64) -> bool {
    row.is_multiple_of(rows.div_ceil(count))
}

fn format_tracking(shipper: u64, serial: u64, text: &mut Vec<u8>) {
    const ALPHABET: &[u8; 32] = b"0123456789ABCDEFGHJKMNPRSTVWXYZQ";
    text.extend(b"1Z");
    text.extend((0..6).map(|place| ALPHABET[(shipper >> (5 * place)) as usize % 32]));
    text.extend((0..10).rev().map(|place| b'0' + (serial / 10u64.pow(place) % 10) as u8));
}

/// Builds a key from three pairs of characters that have the same Java hash (`31 * h + c`), so all such keys of one length collide.
/// The first pairs encode the number. The last ones are searched until the key's xxh3 also starts and ends with three zero bits.
fn format_colliding(number: u64, text: &mut Vec<u8>) {
    const PAIRS: [&[u8; 2]; 3] = [b"Aa", b"BB", b"C#"];
    const NUMBER_PAIRS: u32 = 18;
    const SEARCHED_PAIRS: u32 = 6;
    let pairs = |value: u64, count: u32| {
        (0..count).flat_map(move |place| PAIRS[(value / 3u64.pow(place) % 3) as usize])
    };
    assert!(number < 3u64.pow(NUMBER_PAIRS), "too many parcels for colliding keys");
    text.extend(pairs(number, NUMBER_PAIRS));
    for attempt in 0..3u64.pow(SEARCHED_PAIRS) {
        text.truncate(2 * NUMBER_PAIRS as usize);
        text.extend(pairs(attempt, SEARCHED_PAIRS));
        if xxh3_64(text).rotate_left(3).trailing_zeros() >= 6 {
            break;
        }
    }
}
