//! A deserializer that makes up one value, and notes the other values that it could have made.

use std::any::type_name;
use std::collections::{BTreeSet, VecDeque};
use std::mem::replace;

use serde::Deserializer;
use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeSeed, EnumAccess, Error as _, MapAccess, SeqAccess, VariantAccess, Visitor,
};

/// The error for a route that ends in an enum with no variants.
pub const UNINHABITED: &str = "no such value exists";

/// The choices that lead into a part of a value, outermost first: where each is made, and which way.
/// Every other choice takes the first way, which is the first variant, or nothing.
pub type Route = Vec<(String, usize)>;

/// What one source passes on to the next.
#[derive(Default)]
pub struct Search {
    pub untried: VecDeque<Route>,
    known: BTreeSet<String>,
    /// The choices that go the second way unless a route says otherwise, because the type has refused
    /// a value that went the first.
    pub second_first: BTreeSet<String>,
}

pub struct Source<'a> {
    search: &'a mut Search,
    wanted: &'a Route,
    /// The choices around the part that is being made.
    taken: Route,
    /// The field or variant that is being made.
    member: String,
    pub members: Vec<String>,
    pub last_choice: String,
}

impl<'a> Source<'a> {
    pub fn new(search: &'a mut Search, wanted: &'a Route) -> Self {
        let (taken, member, members, last_choice) = Default::default();
        Source { search, wanted, taken, member, members, last_choice }
    }

    fn note(&mut self, holds: &str) {
        self.members.push(format!("{}:{holds}", self.member));
    }

    /// Goes one of so many `ways` at the choice that is named `at`.
    fn choose<R>(&mut self, at: String, ways: usize, go: impl FnOnce(&mut Self, usize) -> R) -> R {
        if self.search.known.insert(at.clone()) {
            let route = |way| [&self.taken[..], &[(at.clone(), way)]].concat();
            self.search.untried.extend((1..ways).map(route));
        }
        let next = self.wanted.strip_prefix(&self.taken[..]).and_then(<[_]>::first);
        let usual = usize::from(self.search.second_first.contains(&at));
        let way = next.filter(|it| it.0 == at).map_or(usual, |it| it.1);
        self.last_choice = at.clone();
        self.taken.push((at, way));
        let made = go(self, way);
        self.taken.pop();
        made
    }

    /// Makes an option or a collection of type `T`, with no item or with one.
    fn collection<T, R>(&mut self, kind: &str, go: impl FnOnce(&mut Self, usize) -> R) -> R {
        self.choose(format!("{} {}", self.member, type_name::<T>()), 2, |source, count| {
            source.note(&format!("{kind}{count}"));
            go(source, count)
        })
    }

    fn within<R>(&mut self, member: String, go: impl FnOnce(&mut Self) -> R) -> R {
        let outer = replace(&mut self.member, member);
        let made = go(self);
        self.member = outer;
        made
    }

    /// So many items of the current member.
    fn items(&mut self, count: usize) -> Items<'_, 'a> {
        Items { members: vec![self.member.clone(); count].into(), source: self }
    }

    fn fields(&mut self, of: &str, names: &[&str]) -> Items<'_, 'a> {
        Items { members: names.iter().map(|name| format!("{of}.{name}")).collect(), source: self }
    }
}

/// No number fits a narrower type, so a stored sample notices if its type becomes one.
macro_rules! leaves {
    ($($method:ident $kind:literal $visit:ident($($value:expr)?);)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.note($kind);
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Source<'_> {
    type Error = Error;

    leaves! {
        deserialize_bool "bool" visit_bool(true);
        deserialize_u8 "u8" visit_u8(200);
        deserialize_u16 "u16" visit_u16(1 << 15);
        deserialize_u32 "u32" visit_u32(1 << 29);
        deserialize_u64 "u64" visit_u64(1 << 63);
        deserialize_u128 "u128" visit_u128(1 << 127);
        deserialize_i8 "i8" visit_i8(i8::MIN);
        deserialize_i16 "i16" visit_i16(i16::MIN);
        deserialize_i32 "i32" visit_i32(i32::MIN);
        deserialize_i64 "i64" visit_i64(i64::MIN);
        deserialize_i128 "i128" visit_i128(i128::MIN);
        deserialize_f32 "f32" visit_f32(0.5);
        deserialize_f64 "f64" visit_f64(0.1);
        deserialize_char "char" visit_char('c');
        deserialize_str "text" visit_str("text");
        deserialize_string "text" visit_str("text");
        deserialize_bytes "bytes" visit_bytes(&[200]);
        deserialize_byte_buf "bytes" visit_bytes(&[200]);
        deserialize_unit "unit" visit_unit();
    }

    serde::forward_to_deserialize_any!(identifier ignored_any unit_struct);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom(format!("{} does not say what it holds", self.member)))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.collection::<V::Value, _>("option", |source, count| match count {
            0 => visitor.visit_none(),
            _ => visitor.visit_some(source),
        })
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.collection::<V::Value, _>("list", |it, count| visitor.visit_seq(it.items(count)))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.collection::<V::Value, _>("map", |it, count| visitor.visit_map(it.items(count)))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.note(&format!("tuple{count}"));
        visitor.visit_seq(self.items(count))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.note(name);
        visitor.visit_seq(self.fields(name, fields))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.note(name);
        self.choose(type_name::<V::Value>().into(), variants.len(), |source, way| {
            let variant = variants.get(way).ok_or_else(|| Error::custom(UNINHABITED))?;
            source.within(format!("{name}::{variant}"), |it| visitor.visit_enum(Variant(it, way)))
        })
    }
}

struct Items<'s, 'a> {
    source: &'s mut Source<'a>,
    members: VecDeque<String>,
}

impl<'de> SeqAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        let Some(member) = self.members.pop_front() else { return Ok(None) };
        self.source.within(member, |source| seed.deserialize(source)).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(&mut *self.source)
    }
}

/// The variant with this number.
struct Variant<'s, 'a>(&'s mut Source<'a>, usize);

impl<'de> EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.1 as u32))?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.0.note("unit");
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.0.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let variant = self.0.member.clone();
        visitor.visit_seq(self.0.fields(&variant, fields))
    }
}
