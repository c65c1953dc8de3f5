//! Decodes a message from a peer that is not trusted, in bounded memory.
//!
//! An empty string is one byte in a frame and 24 in memory, so a limit on frames is a poor limit on
//! memory. [`Charged`] stands between postcard and every type that it decodes, and charges each list,
//! string and box before it is allocated. No message needs to know of it.

use std::cell::Cell;
use std::fmt;

use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

use crate::WireError;

/// The message in a frame, unless it would take more than about `memory_bytes_max` on the heap.
pub fn decode_within<T: DeserializeOwned>(
    frame: &[u8],
    memory_bytes_max: usize,
) -> Result<T, WireError> {
    let left = Cell::new(Some(memory_bytes_max));
    let mut decoder = postcard::Deserializer::from_bytes(frame);
    let message =
        T::deserialize(Allowance { left: &left, slot_bytes: size_of::<T>() }.for_(&mut decoder));
    match (message, decoder.finalize()?) {
        _ if left.get().is_none() => Err(WireError::MessageTooLarge { memory_bytes_max }),
        (Ok(_), [_, ..]) => Err(postcard::Error::DeserializeBadEncoding.into()),
        (message, _) => Ok(message?),
    }
}

#[derive(Clone, Copy)]
struct Allowance<'a> {
    /// The bytes that may still be allocated, or `None` once they were too few.
    left: &'a Cell<Option<usize>>,
    /// The size of the place that the next value goes to. A value that is larger must be in a box.
    slot_bytes: usize,
}

impl<'a> Allowance<'a> {
    fn for_<T>(self, inner: T) -> Charged<'a, T> {
        Charged { inner, allowance: self, items: Items::Inline }
    }

    fn for_seed<'de, S: DeserializeSeed<'de>>(self, seed: S) -> Charged<'a, S> {
        Allowance { slot_bytes: size_of::<S::Value>(), ..self }.for_(seed)
    }

    fn for_visitor<'de, V: Visitor<'de>, E: Error>(self, visitor: V) -> Result<Charged<'a, V>, E> {
        let slot_bytes = size_of::<V::Value>();
        self.allocate(if slot_bytes > self.slot_bytes { slot_bytes } else { 0 })?;
        Ok(Allowance { slot_bytes, ..self }.for_(visitor))
    }

    /// Charges what the system's allocator takes for so many bytes.
    fn allocate<E: Error>(self, bytes: usize) -> Result<(), E> {
        let taken = if bytes == 0 { 0 } else { bytes.saturating_add(16).max(32) };
        self.left.update(|left| left?.checked_sub(taken));
        self.left.get().map(drop).ok_or_else(|| E::custom("it is too large"))
    }
}

/// Any of serde's parts, which passes the [`Allowance`] on to the parts that it makes.
struct Charged<'a, T> {
    inner: T,
    allowance: Allowance<'a>,
    items: Items,
}

#[derive(Clone, Copy, PartialEq)]
enum Items {
    /// The fields of a struct or a tuple, or a list that has been paid for.
    Inline,
    /// A list, which is paid for whole at its first item.
    Unpaid,
}

macro_rules! charge_visitors {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* visitor: V) -> Result<V::Value, Self::Error> {
            self.inner.$method($($name,)* self.allowance.for_visitor(visitor)?)
        }
    )*};
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Charged<'_, D> {
    type Error = D::Error;

    charge_visitors! {
        deserialize_any() deserialize_ignored_any() deserialize_identifier() deserialize_bool()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_f32() deserialize_f64() deserialize_char() deserialize_unit()
        deserialize_str() deserialize_string() deserialize_bytes() deserialize_byte_buf()
        deserialize_option() deserialize_map() deserialize_tuple(len: usize)
        deserialize_unit_struct(name: &'static str) deserialize_newtype_struct(name: &'static str)
        deserialize_tuple_struct(name: &'static str, len: usize)
        deserialize_struct(name: &'static str, fields: &'static [&'static str])
        deserialize_enum(name: &'static str, variants: &'static [&'static str])
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        let visitor = self.allowance.for_visitor(visitor)?;
        self.inner.deserialize_seq(Charged { items: Items::Unpaid, ..visitor })
    }

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

macro_rules! pass_on {
    ($($method:ident($($value:ident: $type:ty)?) $(allocating $bytes:expr)?;)*) => {$(
        fn $method<E: Error>(self $(, $value: $type)?) -> Result<V::Value, E> {
            $(self.allowance.allocate($bytes)?;)?
            self.inner.$method($($value)?)
        }
    )*};
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Charged<'_, V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.inner.expecting(formatter)
    }

    pass_on! {
        visit_bool(it: bool); visit_char(it: char); visit_f32(it: f32); visit_f64(it: f64);
        visit_i8(it: i8); visit_i16(it: i16); visit_i32(it: i32); visit_i64(it: i64);
        visit_u8(it: u8); visit_u16(it: u16); visit_u32(it: u32); visit_u64(it: u64);
        visit_i128(it: i128); visit_u128(it: u128); visit_none(); visit_unit();
        visit_str(it: &str) allocating it.len();
        visit_bytes(it: &[u8]) allocating it.len();
    }

    fn visit_some<D: Deserializer<'de>>(self, decoder: D) -> Result<V::Value, D::Error> {
        self.inner.visit_some(self.allowance.for_(decoder))
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, decoder: D) -> Result<V::Value, D::Error> {
        self.inner.visit_newtype_struct(self.allowance.for_(decoder))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, items: A) -> Result<V::Value, A::Error> {
        self.inner.visit_seq(Charged { items: self.items, ..self.allowance.for_(items) })
    }

    fn visit_map<A: MapAccess<'de>>(self, entries: A) -> Result<V::Value, A::Error> {
        self.inner.visit_map(self.allowance.for_(entries))
    }

    fn visit_enum<A: EnumAccess<'de>>(self, variant: A) -> Result<V::Value, A::Error> {
        self.inner.visit_enum(self.allowance.for_(variant))
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Charged<'_, S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, decoder: D) -> Result<S::Value, D::Error> {
        self.inner.deserialize(self.allowance.for_(decoder))
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Charged<'_, A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        if std::mem::replace(&mut self.items, Items::Inline) == Items::Unpaid {
            // Postcard gives no length if the frame is too short for it.
            let count = self.inner.size_hint().ok_or_else(|| Error::custom("it is cut short"))?;
            self.allowance.allocate(count.saturating_mul(size_of::<S::Value>()))?;
        }
        self.inner.next_element_seed(self.allowance.for_seed(seed))
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

/// It gives no hint of its size, so that a map allocates nothing ahead of its entries.
impl<'de, A: MapAccess<'de>> MapAccess<'de> for Charged<'_, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.allowance.allocate(size_of::<S::Value>())?;
        self.inner.next_key_seed(self.allowance.for_seed(seed))
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.allowance.allocate(size_of::<S::Value>())?;
        self.inner.next_value_seed(self.allowance.for_seed(seed))
    }
}

impl<'a, 'de, A: EnumAccess<'de>> EnumAccess<'de> for Charged<'a, A> {
    type Error = A::Error;
    type Variant = Charged<'a, A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), A::Error> {
        self.inner.variant_seed(seed).map(|(tag, variant)| (tag, self.allowance.for_(variant)))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Charged<'_, A> {
    type Error = A::Error;

    charge_visitors! { tuple_variant(len: usize) struct_variant(fields: &'static [&'static str]) }

    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.newtype_variant_seed(self.allowance.for_seed(seed))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::{Deserialize, Serialize};

    use super::*;

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    enum Shape {
        Texts(Vec<String>),
        Lists { lists: Vec<Vec<u64>> },
        Boxes(Vec<Option<Box<[u64; 32]>>>, bool),
        Map(BTreeMap<u16, [u64; 8]>),
        Bytes(bytes::Bytes),
    }

    #[test]
    fn every_kind_of_allocation_is_charged_about_its_size() {
        for (shape, bytes) in [
            (Shape::Texts(vec![String::new(); 1000]), 24_000),
            (Shape::Texts(vec!["a".into(); 1000]), 56_000),
            (Shape::Lists { lists: vec![vec![0; 10]; 1000] }, 120_000),
            (Shape::Boxes(vec![Some([0; 32].into()); 1000], true), 280_000),
            (Shape::Map((0..1000).map(|key| (key, [0; 8])).collect()), 112_000),
            (Shape::Bytes(vec![0; 1000].into()), 1000),
        ] {
            let frame = postcard::to_stdvec(&shape).unwrap();
            assert_eq!(decode_within::<Shape>(&frame, bytes + 100).unwrap(), shape);
            let refused = decode_within::<Shape>(&frame, bytes - 100);
            assert!(matches!(refused, Err(WireError::MessageTooLarge { .. })), "{bytes}");
            for frame in [&frame[..frame.len() / 2], &[&frame[..], &[0]].concat()] {
                let malformed = decode_within::<Shape>(frame, usize::MAX);
                assert!(matches!(malformed, Err(WireError::Malformed(_))), "{bytes}");
            }
        }
    }
}
