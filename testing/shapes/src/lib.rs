//! Finds every field and variant of a type by deserializing it from a source that makes values up, so
//! that no test has a list of them to keep complete.
//!
//! [`digest`] pins a type whose encoding has no names, and [`check_golden`] one that may grow.
//! `serde-reflection` does much the same, but cannot tell two uses of one generic type apart.

mod golden;
mod source;

use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

pub use golden::check_golden;
use source::{Search, Source, UNINHABITED};

pub struct Sample<T> {
    pub value: T,
    /// The fields and variants that it has, in order, and what each holds: `Span.start:u32`.
    pub members: Vec<String>,
}

/// Small values that between them have every variant, and every option and collection both empty and
/// not. An enum that can contain itself must begin with a variant that does not.
pub fn samples<T: DeserializeOwned>() -> Vec<Sample<T>> {
    let (mut samples, mut search) = (Vec::new(), Search::default());
    search.untried.push_back(Vec::new());
    while let Some(route) = search.untried.pop_front() {
        let mut source = Source::new(&mut search, &route);
        match (T::deserialize(&mut source), source.members, source.last_choice) {
            (Ok(value), members, _) => samples.push(Sample { value, members }),
            (Err(error), ..) if error.to_string() == UNINHABITED => {}
            (Err(error), _, choice) => {
                assert!(search.second_first.insert(choice), "no value can be made up: {error}");
                search.untried.push_front(route);
            }
        }
    }
    samples
}

/// Changes with the name, the order or the type of any field or variant, however deep it lies.
pub fn digest<T: DeserializeOwned>() -> u32 {
    let members = Vec::from_iter(samples::<T>().into_iter().flat_map(|it| it.members));
    xxh3_64(members.join(" ").as_bytes()) as u32
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// The digest of a message that holds the given type deep inside it.
    macro_rules! digest_with {
        ($inner:item) => {{
            #[derive(serde::Deserialize)]
            #[allow(dead_code)]
            $inner
            #[derive(serde::Deserialize)]
            #[allow(dead_code)]
            enum Message {
                First,
                Again(Box<Message>, Vec<Message>),
                Last { inner: Option<Vec<(u8, Result<u8, Inner>)>> },
            }
            digest::<Message>()
        }};
    }

    #[test]
    #[rustfmt::skip]
    fn every_change_of_shape_changes_the_digest() {
        let digests = [
            digest_with!(enum Inner { A, B, C { x: u32, y: u32 } }),
            digest_with!(enum Inner { B, A, C { x: u32, y: u32 } }),
            digest_with!(enum Inner { A, B, C { y: u32, x: u32 } }),
            digest_with!(enum Inner { A, B, C { x: u32, y: i32 } }),
            digest_with!(enum Inner { A, B, C { x: u32, y: Option<u32> } }),
            digest_with!(enum Inner { A, B, C { x: u32, y: Vec<u32> } }),
            digest_with!(enum Inner { A, B, C { x: u32, y: [u32; 2] } }),
            digest_with!(enum Inner { A, B, C { x: u32 } }),
            digest_with!(enum Inner { A, B, C { x: u32, y: u32 }, D }),
        ];
        assert_eq!(BTreeSet::from(digests).len(), digests.len());
        assert_eq!(digest_with!(enum Inner { A, B, C { x: u32, y: u32 } }), digests[0]);
    }
}
