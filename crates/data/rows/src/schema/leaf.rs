//! The *leaves* of a column: its primitive fields, each of which Parquet stores as a column chunk.
//!
//! A top-level leaf is shipped as its values. A leaf inside a list, map or struct is shipped as one
//! byte string for each row, so that the shuffle and the join need know nothing of nesting. The
//! string is a sequence of *entries*, one for each pair of Parquet's repetition and definition
//! levels:
//!
//! ```text
//! entry   varint(definition level x (maximum repetition level + 1) + repetition level)
//!         the value, if the definition level is the maximum
//!
//! value   integer or boolean: zigzag varint     float or fixed length: its bytes
//!         string: varint length, bytes
//! ```
//!
//! Definition levels in entries count the top-level column as optional, so that they stay valid
//! when an outer join makes it nullable. A row that is null at the top level is simply a null.
//! The entries of a long list are packed more tightly, as `schema::entries` describes.

use parquet::basic::{LogicalType, Repetition, TimeUnit, Type as Storage};
use parquet::schema::types::Type;

use super::{DAY_NANOS, node};
use crate::bits::{Cursor, load, put_varint, unzigzag, zigzag};
use crate::column::{Kind, Values};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Leaf {
    pub physical: Physical,
    /// How to read the value as an integer (for a decimal, the unscaled one), if it is one.
    pub number: Option<Number>,
    /// The unit of a date or a timestamp, if Spark's legacy calendar can apply to its type.
    pub epoch_unit_nanos: Option<i64>,
    pub is_interval: bool,
    /// The length of a `CHAR`, to which its values are padded with spaces as they are read.
    pub char_length: Option<usize>,
    /// The repetition of each node from the top-level column down to the leaf itself.
    pub path: Vec<Repetition>,
}

/// Parquet's physical types. INT96 counts as `Fixed(12)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Physical {
    Boolean,
    Int32,
    Int64,
    Float,
    Double,
    Bytes,
    Fixed(usize),
}

/// The ways in which Parquet stores an integer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Number {
    Signed32,
    Signed64,
    Unsigned32,
    Unsigned64,
    /// A decimal's bytes in two's complement, with their length if that is fixed.
    BigEndian(Option<usize>),
    /// A timestamp, as nanoseconds within a day and a Julian day.
    Int96,
}

impl Leaf {
    /// For a primitive node. Its path is left empty.
    pub fn of(node: &Type) -> Leaf {
        let (storage, length) = node::storage(node).expect("a leaf is primitive");
        let (logical, is_interval) = (node::logical_type(node), node::is_interval(node));
        let epoch_unit_nanos = match &logical {
            Some(LogicalType::Date) => Some(DAY_NANOS),
            Some(LogicalType::Timestamp(it)) if it.is_adjusted_to_u_t_c => match it.unit {
                TimeUnit::MILLIS => Some(1_000_000),
                TimeUnit::MICROS => Some(1_000),
                TimeUnit::NANOS => None,
            },
            _ => (storage == Storage::INT96).then_some(1),
        };
        let unsigned = matches!(&logical, Some(LogicalType::Integer(int)) if !int.is_signed);
        let decimal = matches!(logical, Some(LogicalType::Decimal(_)));
        let (physical, number) = match storage {
            Storage::BOOLEAN => (Physical::Boolean, None),
            Storage::INT32 if unsigned => (Physical::Int32, Some(Number::Unsigned32)),
            Storage::INT32 => (Physical::Int32, Some(Number::Signed32)),
            Storage::INT64 if unsigned => (Physical::Int64, Some(Number::Unsigned64)),
            Storage::INT64 => (Physical::Int64, Some(Number::Signed64)),
            Storage::INT96 => (Physical::Fixed(12), Some(Number::Int96)),
            Storage::FLOAT => (Physical::Float, None),
            Storage::DOUBLE => (Physical::Double, None),
            Storage::BYTE_ARRAY => (Physical::Bytes, decimal.then_some(Number::BigEndian(None))),
            Storage::FIXED_LEN_BYTE_ARRAY => {
                let length = length as usize;
                (Physical::Fixed(length), decimal.then_some(Number::BigEndian(Some(length))))
            }
        };
        Leaf {
            physical,
            number,
            epoch_unit_nanos,
            is_interval,
            char_length: None,
            path: Vec::new(),
        }
    }

    pub fn is_nested(&self) -> bool {
        self.path.len() > 1
    }

    /// The kind of the in-memory column that holds this leaf.
    pub fn kind(&self) -> Kind {
        if self.is_nested() { Kind::Bytes } else { self.physical.kind() }
    }

    /// Whether equal values of both have equal bytes in memory. Every field counts, but not whether the
    /// top-level column is required, which entries do not show.
    pub fn is_encoded_like(&self, other: &Leaf) -> bool {
        let below_top = |it: &Leaf| Leaf { path: it.path.iter().skip(1).copied().collect(), ..*it };
        below_top(self) == below_top(other)
    }

    pub fn repetition_max(&self) -> u8 {
        self.path.iter().filter(|&&step| step == Repetition::REPEATED).count() as u8
    }

    pub fn definition_max(&self) -> u8 {
        self.path.iter().filter(|&&step| step != Repetition::REQUIRED).count() as u8
    }

    /// The group at the given depth of its path, as if that were a leaf.
    pub fn ancestor(&self, depth: usize) -> Leaf {
        Leaf { path: self.path[..depth].to_vec(), ..self.clone() }
    }

    /// How much higher the definition levels in entries are than those in a file: one if the
    /// top-level column is required, and otherwise zero.
    pub fn definition_shift(&self) -> u8 {
        u8::from(self.path[0] == Repetition::REQUIRED)
    }

    /// Maps each of this leaf's definition levels to the level in an entry of `wider`. That is the
    /// same leaf in the table's schema, where a node may be optional that is required in this file.
    pub fn definitions_in(&self, wider: &Leaf) -> Vec<u8> {
        let mut levels = Vec::new();
        let mut level = 0;
        for (depth, (&ours, &theirs)) in self.path.iter().zip(&wider.path).enumerate() {
            if ours != Repetition::REQUIRED {
                levels.push(level);
            }
            level += u8::from(depth == 0 || theirs != Repetition::REQUIRED);
        }
        levels.push(level);
        levels
    }
}

impl Physical {
    /// What a value takes in the plain encoding, if that is a constant number of bytes.
    pub fn plain_bytes(self) -> Option<usize> {
        match self {
            Physical::Int32 | Physical::Float => Some(4),
            Physical::Int64 | Physical::Double => Some(8),
            Physical::Fixed(length) => Some(length),
            Physical::Boolean | Physical::Bytes => None,
        }
    }

    pub fn kind(self) -> Kind {
        match self {
            Physical::Boolean | Physical::Int32 | Physical::Int64 => Kind::Integer,
            Physical::Float => Kind::Float,
            Physical::Double => Kind::Double,
            Physical::Bytes | Physical::Fixed(_) => Kind::Bytes,
        }
    }

    /// Decodes one value from the plain encoding, in which statistics and defaults are stated.
    pub fn value(self, plain: &[u8]) -> Values {
        let (mut values, word) = (Values::new(self.kind()), load(plain, 0));
        match self {
            Physical::Bytes | Physical::Fixed(_) => values.push_bytes(plain),
            Physical::Int32 | Physical::Float => values.words.push(word as i32 as u64),
            Physical::Boolean | Physical::Int64 | Physical::Double => values.words.push(word),
        }
        values
    }

    /// Appends the value `word` to an entry.
    pub fn put(self, values: &Values, word: u64, out: &mut Vec<u8>) {
        match self {
            Physical::Boolean | Physical::Int32 | Physical::Int64 => put_varint(zigzag(word), out),
            Physical::Float => out.extend_from_slice(&(word as u32).to_le_bytes()),
            Physical::Double => out.extend_from_slice(&word.to_le_bytes()),
            Physical::Fixed(_) => out.extend_from_slice(values.bytes(word)),
            Physical::Bytes => {
                put_varint(values.bytes(word).len() as u64, out);
                out.extend_from_slice(values.bytes(word));
            }
        }
    }

    /// Reads the value of an entry, and appends it to `out`.
    pub fn take(self, entry: &mut Cursor<'_>, out: &mut Values) -> Option<()> {
        match self {
            Physical::Boolean | Physical::Int32 | Physical::Int64 => {
                out.words.push(unzigzag(entry.varint()?));
            }
            Physical::Float => {
                out.words.push(i32::from_le_bytes(entry.take(4)?.try_into().ok()?) as u64);
            }
            Physical::Double => out.words.push(u64::from_le_bytes(entry.take(8)?.try_into().ok()?)),
            Physical::Fixed(length) => out.push_bytes(entry.take(length)?),
            Physical::Bytes => {
                let length = entry.count(usize::MAX)?;
                out.push_bytes(entry.take(length)?);
            }
        }
        Some(())
    }
}

/// The leaves under `node`, in the order of their column chunks.
pub fn leaves(node: &Type) -> Vec<Leaf> {
    let mut leaves = match node {
        Type::PrimitiveType { .. } => vec![Leaf::of(node)],
        Type::GroupType { fields, .. } => fields.iter().flat_map(|child| leaves(child)).collect(),
    };
    leaves.iter_mut().for_each(|leaf| leaf.path.insert(0, node::repetition(node)));
    leaves
}

pub fn is_int96(node: &Type) -> bool {
    node.is_primitive() && node.get_physical_type() == Storage::INT96
}
