//! SQL's order and equality for stored values. As in DuckDB, the two zeros are equal, and all NaNs
//! are equal and above every number.

use std::cmp::Ordering;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::view::{HasValues, Value, View};
use crate::bits::load;
use crate::column::hash::mix;
use crate::column::{Kind, Values, length_of, short};
use crate::input::int96_nanos;
use crate::schema::{EntryFormat, Field, Leaf, Number, Physical};
use crate::simd::vectorized;

/// How the values of one leaf compare.
#[derive(Clone, Copy, Debug)]
pub enum Collation {
    Signed,
    Bytes,
    Ranked(Ranked),
    /// Two's complement of any length, which may repeat its sign.
    Decimal,
    /// The entries of a nested leaf of floats. This order is not SQL's, but the equality is.
    Floats(EntryFormat, Kind),
}

/// Values that compare as some integer does.
#[derive(Clone, Copy, Debug)]
pub enum Ranked {
    Unsigned,
    Half,
    Float,
    Double,
    Int96,
    Interval,
}

impl Collation {
    /// For each leaf of the field.
    pub fn of(field: &Field) -> Vec<Collation> {
        let is_half = *field.value_type() == arrow_schema::DataType::Float16;
        let of_leaf = |leaf: &Leaf| match (leaf.physical, leaf.number) {
            (Physical::Float | Physical::Double, _) if leaf.is_nested() => {
                Collation::Floats(EntryFormat::of(leaf), leaf.physical.kind())
            }
            _ if leaf.is_nested() => Collation::Bytes,
            _ if leaf.is_interval => Collation::Ranked(Ranked::Interval),
            (Physical::Fixed(2), _) if is_half => Collation::Ranked(Ranked::Half),
            (Physical::Float, _) => Collation::Ranked(Ranked::Float),
            (Physical::Double, _) => Collation::Ranked(Ranked::Double),
            (_, Some(Number::Unsigned32 | Number::Unsigned64)) => {
                Collation::Ranked(Ranked::Unsigned)
            }
            (_, Some(Number::Int96)) => Collation::Ranked(Ranked::Int96),
            (_, Some(Number::BigEndian(_))) => Collation::Decimal,
            (Physical::Bytes | Physical::Fixed(_), _) => Collation::Bytes,
            (Physical::Boolean | Physical::Int32 | Physical::Int64, _) => Collation::Signed,
        };
        field.leaves().iter().map(of_leaf).collect()
    }

    /// Returns `None` for a field whose order is not known.
    pub fn ordering(field: &Field) -> Option<Collation> {
        let is_flat = matches!(&field.leaves()[..], [leaf] if !leaf.is_nested());
        (is_flat && !field.has_int128()).then(|| Collation::of(field)[0])
    }

    /// Neither value may be null.
    #[inline(always)]
    pub fn compare(self, ours: Value<'_>, theirs: Value<'_>) -> Ordering {
        match self {
            Collation::Signed => (ours.word as i64).cmp(&(theirs.word as i64)),
            _ => self.compare_any(ours, theirs),
        }
    }

    /// A null equals a null.
    #[inline(always)]
    pub fn equal(self, ours: Value<'_>, theirs: Value<'_>) -> bool {
        ours.is_null == theirs.is_null
            && match self {
                Collation::Signed => ours.word == theirs.word,
                // A column of nulls has no buffer, and `memcmp` is very slow on an address that is not mapped.
                Collation::Bytes if length_of(ours.word) == 0 => length_of(theirs.word) == 0,
                Collation::Bytes => short::equal(ours.data, ours.word, theirs.data, theirs.word),
                _ => ours.is_null || self.compare_any(ours, theirs).is_eq(),
            }
    }

    /// Of each pair of rows whose values differ, adds the second to `out`.
    pub fn note_unequal(
        self,
        (ours, theirs): (&View<'_>, &View<'_>),
        pairs: &[(u32, u32)],
        out: &mut Vec<usize>,
    ) {
        let pairs = pairs.iter().map(|&(ours, theirs)| (ours as usize, theirs as usize));
        let (words, nulls) = ([&*ours.words, &*theirs.words], [&*ours.nulls, &*theirs.nulls]);
        let differs =
            |(a, b): (usize, usize)| (words[0][a] != words[1][b]) | (nulls[0][a] != nulls[1][b]);
        if !matches!(self, Collation::Signed) || pairs.clone().any(differs) {
            out.extend(
                pairs.filter(|it| !self.equal(ours.value(it.0), theirs.value(it.1))).map(|it| it.1),
            );
        }
    }

    /// Mixes each value into the hash of its row. Equal values do so alike.
    pub fn hash_into(self, view: &View<'_>, hashes: &mut [u64]) {
        // A null has the word of a zero, and many columns of those would make many groups collide.
        const NULL: u64 = 0x1319_8a2e_0370_7344;
        hashes
            .iter_mut()
            .zip(&*view.nulls)
            .for_each(|(hash, &null)| *hash ^= if null { NULL } else { 0 });
        let rows = hashes.iter_mut().zip(&*view.words);
        match self {
            Collation::Signed => vectorized(
                #[inline(always)]
                || rows.for_each(|(hash, &word)| *hash = mix(word ^ *hash)),
            ),
            Collation::Bytes => {
                rows.for_each(|(hash, &word)| *hash = short::hash_with_seed(view.data, word, *hash))
            }
            _ => {
                for (row, hash) in hashes.iter_mut().enumerate() {
                    *hash = if view.nulls[row] {
                        mix(*hash)
                    } else {
                        self.hash_any(view.value(row), *hash)
                    };
                }
            }
        }
    }

    fn compare_any(self, ours: Value<'_>, theirs: Value<'_>) -> Ordering {
        match self {
            Collation::Signed => self.compare(ours, theirs),
            Collation::Bytes => ours.bytes().cmp(theirs.bytes()),
            Collation::Ranked(ranked) => ranked.rank(ours).cmp(&ranked.rank(theirs)),
            Collation::Decimal => digits(ours.bytes()).cmp(&digits(theirs.bytes())),
            Collation::Floats(format, kind) => {
                floats(format, kind, ours).cmp(floats(format, kind, theirs))
            }
        }
    }

    fn hash_any(self, value: Value<'_>, seed: u64) -> u64 {
        let of_rank = |seed, rank: i128| mix(mix(seed ^ rank as u64) ^ (rank >> 64) as u64);
        match self {
            Collation::Ranked(ranked) => of_rank(seed, ranked.rank(value)),
            Collation::Floats(format, kind) => floats(format, kind, value)
                .fold(seed, |hash, (levels, rank)| of_rank(mix(hash ^ levels), rank)),
            _ => xxh3_64_with_seed(digits(value.bytes()).1, seed),
        }
    }
}

impl Ranked {
    #[inline]
    fn rank(self, value: Value<'_>) -> i128 {
        match self {
            Ranked::Unsigned => value.word.into(),
            Ranked::Half => float_rank(load(value.bytes(), 0) << 48, 5),
            Ranked::Float => float_rank(value.word << 32, 8),
            Ranked::Double => float_rank(value.word, 11),
            Ranked::Int96 => int96_nanos(value.bytes()),
            Ranked::Interval => {
                let part = |at| i128::from(load(value.bytes(), at) as u32);
                (part(0) * 30 + part(4)) * 86_400_000 + part(8)
            }
        }
    }
}

/// `bits` has a float of any width in its upper bits.
fn float_rank(bits: u64, exponent_bits: u32) -> i128 {
    let (magnitude, infinity) = (bits << 1, u64::MAX << (64 - exponent_bits));
    match (magnitude > infinity, bits >> 63) {
        (true, _) => i128::MAX,
        (_, 0) => magnitude.into(),
        _ => -i128::from(magnitude),
    }
}

/// The bytes that do more than repeat the sign, after a count of them that orders as the number does.
fn digits(bytes: &[u8]) -> (isize, &[u8]) {
    let sign = bytes.first().map_or(0, |&first| first as i8 >> 7);
    let digits = &bytes[bytes.iter().take_while(|&&byte| byte == sign as u8).count()..];
    (digits.len() as isize ^ isize::from(sign), digits)
}

/// The levels of each entry, and the rank of its value.
fn floats(format: EntryFormat, kind: Kind, row: Value<'_>) -> impl Iterator<Item = (u64, i128)> {
    let ranked = if kind == Kind::Float { Ranked::Float } else { Ranked::Double };
    let (mut entries, mut values) = (format.read(row.bytes()), Values::new(kind));
    std::iter::from_fn(move || {
        let levels = entries.next(&mut values)?;
        Some((levels, values.words.pop().map_or(0, |word| ranked.rank(Value { word, ..row }))))
    })
}
