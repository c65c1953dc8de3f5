//! The leaves of a column: what Parquet actually stores.
//!
//! A top-level leaf travels as its values. A leaf inside a list, map or struct travels as one byte
//! string for each row, made of *entries*: the entry's levels as a varint, and then its value if it
//! has one. Definition levels in entries count the top-level column as optional, so that they hold
//! whether or not the join makes it so.

use parquet::basic::{LogicalType, Repetition, Type as Storage};
use parquet::schema::types::Type;

use super::node;
use crate::bits::{Cursor, put_varint, unzigzag, zigzag};
use crate::column::{Kind, Values};

#[derive(Clone, Debug)]
pub struct Leaf {
    pub physical: Physical,
    /// How to read the value as a whole number, if it can be one.
    pub number: Option<Number>,
    /// From the top-level column down to the leaf itself.
    pub path: Vec<Repetition>,
}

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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Number {
    Signed32,
    Signed64,
    Unsigned32,
    Unsigned64,
    /// Two's complement, of this length if it is fixed.
    BigEndian(Option<usize>),
    /// Nanoseconds within a day, and a Julian day.
    Int96,
}

impl Leaf {
    /// For a primitive node. Its path is left empty.
    pub fn of(node: &Type) -> Leaf {
        let (storage, length) = node::storage(node).expect("a leaf is primitive");
        let logical = node::meaning(node).0;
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
        Leaf { physical, number, path: Vec::new() }
    }

    pub fn is_nested(&self) -> bool {
        self.path.len() > 1
    }

    /// The kind of the column in which the leaf travels.
    pub fn kind(&self) -> Kind {
        if self.is_nested() { Kind::Bytes } else { self.physical.kind() }
    }

    pub fn repetition_max(&self) -> u8 {
        self.path.iter().filter(|&&step| step == Repetition::REPEATED).count() as u8
    }

    pub fn definition_max(&self) -> u8 {
        self.path.iter().filter(|&&step| step != Repetition::REQUIRED).count() as u8
    }

    /// How far the definition levels of entries lie above those in a file.
    pub fn definition_shift(&self) -> u8 {
        u8::from(self.path[0] == Repetition::REQUIRED)
    }

    /// For each of this leaf's definition levels, the level in an entry of `wider`, which may be
    /// optional where this is required.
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

    /// Appends the value of an entry.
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

    /// Moves the value of an entry to `out`.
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
