//! Makes a [`Sieve`] from the keys of each split of the small side.
//!
//! ```text
//! keys of a split   [ranges: varint] [least, greatest: 16 bytes each]...  [gap: varint]...  [checksum]
//! ```
//!
//! The ranges enclose the [`ranks`] of its first key column. The gaps are between its sorted classes.

use std::sync::Arc;

use arrow_array::ArrayRef;
use arrow_array::cast::AsArray;
use arrow_array::types::{Decimal128Type, Int64Type};
use arrow_schema::DataType;
use lazyjoin_model::{Classes, Sieve};
use lazyjoin_predicate::Bounds;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::bits::{Cursor, put_varint};
use crate::column::{Batch, reserve};
use crate::oversized::{OversizedScope, SCANS_AND_JOINS};
use crate::refresh::classes_of;
use crate::scan::SplitReader;
use crate::{ClassSet, ExecContext, FileError, KeyTest, ResolvedJoin, Split};

/// For all the splits together, apart from the one that each may have.
const RANGES_MAX: u64 = 1024;
/// With more keys, a split has only one range.
const RANKED_KEYS_MAX: u64 = 1 << 16;

type Range = [i128; 2];

/// Reads the keys of a split of the small side.
pub fn sieve_keys(
    resolved: &ResolvedJoin,
    sieve: Sieve,
    split: Split<'_>,
    context: ExecContext<'_>,
) -> Result<Vec<u8>, FileError> {
    let _oversized = OversizedScope::open(&SCANS_AND_JOINS, context.memory_bytes);
    let mut reader = SplitReader::of_keys(resolved, split, context)?;
    let (operand, mut classes, mut ranges) =
        (resolved.ranked_key(split.id.side), Vec::new(), Vec::new());
    while let Some((batch, rows)) = reader.next()? {
        if context.is_cancelled() {
            return Err(FileError::Cancelled);
        }
        reserve(&mut classes, rows);
        classes.extend(matchable_classes(resolved, batch, rows, sieve.classes()));
        match operand.as_ref().and_then(|it| ranks(&it.array(&batch.columns[0], rows)?)) {
            None => ranges = vec![[i128::MIN, i128::MAX]],
            Some(ranks) if sieve.keys.max(ranges.len() as u64) <= RANKED_KEYS_MAX => {
                ranges.extend(ranks.into_iter().map(|rank| [rank; 2]))
            }
            Some(ranks) => ranges.extend(enclosing(ranks.into_iter().map(|rank| [rank; 2]))),
        }
    }
    drop(reader);
    ranges.sort_unstable();
    let count = (RANGES_MAX * classes.len() as u64 / sieve.keys.max(1)).clamp(1, RANGES_MAX);
    let ranges = ranges.chunks(ranges.len().div_ceil(count as usize).max(1));
    let mut bytes = Vec::new();
    put_varint(ranges.len() as u64, &mut bytes);
    bytes.extend(
        ranges.flat_map(|it| enclosing(it.iter().copied())).flatten().flat_map(i128::to_le_bytes),
    );
    classes.sort_unstable();
    classes.into_iter().fold(0, |previous, class| {
        put_varint(class - previous, &mut bytes);
        class
    });
    bytes.extend(checksum(sieve, split.id.index, &bytes));
    bytes.shrink_to_fit();
    Ok(bytes)
}

/// Call [`SieveBuilder::add`] once for each split, in any order.
pub struct SieveBuilder {
    sieve: Sieve,
    set: ClassSet,
    keys: SieveKeys,
}

/// What a sieve knows of its keys, besides their classes.
#[derive(Default)]
pub struct SieveKeys {
    pub(crate) class_sum: u64,
    /// Once it is built, they are sorted and do not overlap.
    ranges: Vec<Range>,
}

impl SieveBuilder {
    pub fn new(sieve: Sieve) -> SieveBuilder {
        SieveBuilder {
            sieve,
            set: ClassSet::of_bytes(sieve.bytes(), sieve.classes()),
            keys: SieveKeys::default(),
        }
    }

    /// Returns `None` unless `bytes` are what [`sieve_keys`] made of that split.
    pub fn add(mut self, split: u32, bytes: &[u8]) -> Option<SieveBuilder> {
        let (body, _) = bytes
            .split_last_chunk()
            .filter(|(body, it)| **it == checksum(self.sieve, split, body))?;
        let (mut rest, mut class) = (Cursor(body), 0u64);
        for _ in 0..rest.varint()? {
            let mut rank = || Some(i128::from_le_bytes(rest.take(16)?.try_into().ok()?));
            self.keys.ranges.push([rank()?, rank()?]);
        }
        let mut classes = Vec::new();
        while !rest.0.is_empty() {
            class = class.checked_add(rest.varint()?)?;
            self.keys.class_sum = self.keys.class_sum.wrapping_add(class);
            classes.push(class);
            // A loop that only inserts has many cache misses under way at once.
            if classes.len() == 1024 || rest.0.is_empty() {
                classes.drain(..).for_each(|class| self.set.insert(class));
            }
        }
        Some(self)
    }

    pub fn finish(mut self) -> KeyTest {
        self.keys.ranges.sort_unstable();
        self.keys.ranges.dedup_by(|later, kept| {
            let overlaps = later[0] <= kept[1];
            kept[1] = if overlaps { kept[1].max(later[1]) } else { kept[1] };
            overlaps
        });
        let (set, sieve) = (Arc::new(self.set), Some(Arc::new(self.keys)));
        KeyTest { classes: self.sieve.classes(), set, other_set: None, sieve }
    }
}

impl SieveKeys {
    /// Whether some key may have its first column within these bounds.
    pub(crate) fn may_be_within(&self, bounds: &Bounds) -> bool {
        let rank = |end: &Option<ArrayRef>| ranks(end.as_ref()?)?.pop();
        let least = rank(&bounds.least).unwrap_or(i128::MIN);
        let first = self.ranges.get(self.ranges.partition_point(|range| range[1] < least));
        first.is_some_and(|range| range[0] <= rank(&bounds.greatest).unwrap_or(i128::MAX))
    }
}

/// The classes of those of the first `rows` keys that no null keeps from matching.
pub(crate) fn matchable_classes(
    resolved: &ResolvedJoin,
    batch: &Batch,
    rows: usize,
    classes: Classes,
) -> Vec<u64> {
    let (strict_keys, mut row) = (resolved.strict_keys(batch), 0..);
    let mut classes = classes_of(&batch.columns[..resolved.keys()], rows, classes);
    classes.retain(|_| row.next().is_some_and(|row| !strict_keys.iter().any(|key| key.nulls[row])));
    classes
}

/// A number for each value that is not null, which is never less for a greater value.
fn ranks(values: &ArrayRef) -> Option<Vec<i128>> {
    fn of_bytes(bytes: &[u8]) -> i128 {
        let (mut prefix, length) = ([0; 16], bytes.len().min(16));
        prefix[..length].copy_from_slice(&bytes[..length]);
        i128::from_be_bytes(prefix) ^ i128::MIN
    }
    Some(match values.data_type() {
        DataType::Utf8 => {
            values.as_string::<i32>().iter().flatten().map(|it| of_bytes(it.as_bytes())).collect()
        }
        DataType::Binary => values.as_binary::<i32>().iter().flatten().map(of_bytes).collect(),
        DataType::Decimal128(..) => {
            values.as_primitive::<Decimal128Type>().iter().flatten().collect()
        }
        DataType::Int64 | DataType::Date32 | DataType::Timestamp(..) => {
            let numbers = arrow_cast::cast(values, &DataType::Int64).ok()?;
            numbers.as_primitive::<Int64Type>().iter().flatten().map(i128::from).collect()
        }
        _ => return None,
    })
}

fn enclosing(ranges: impl Iterator<Item = Range>) -> Option<Range> {
    ranges.reduce(|all, one| [all[0].min(one[0]), all[1].max(one[1])])
}

fn checksum(sieve: Sieve, split: u32, bytes: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(bytes, sieve.seed ^ u64::from(split)).to_le_bytes()
}
