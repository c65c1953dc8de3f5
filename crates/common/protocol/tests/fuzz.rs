//! No bytes make the decoder of a message panic or hoard memory.
//!
//! Random bytes seldom get past the first field. So they are drawn mostly from the small numbers
//! that tags and lengths are, and whatever decodes is encoded, damaged and decoded again.

use lazyjoin_model::Table;
use lazyjoin_protocol::client::{Request, Response};
use lazyjoin_protocol::data::{DataRequest, Piece};
use lazyjoin_protocol::session::{Event, Hello, HelloReply, Order, RetainedWork};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::{Config, TestRunner};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A length that no allocation could meet, so that trusting it aborts the test.
const HUGE_LENGTH: [u8; 7] = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f];

fn fuzz<T: Serialize + DeserializeOwned>() {
    let byte = prop_oneof![12 => 0..2u8, 4 => 0..16u8, 1 => any::<u8>()];
    // Some messages have so many fields that only a sparse input gets through all of them.
    let sparse = prop_oneof![20 => Just(0), 1 => byte.clone()];
    let bytes = prop_oneof![3 => vec(byte, 0..300), 1 => vec(sparse, 0..300)];
    let inputs = (0..24u8, bytes, vec((any::<Index>(), any::<Option<u8>>()), 16));
    let decoded = std::cell::Cell::new(0);
    let recode = |bytes: &[u8]| {
        let (message, _) = postcard::take_from_bytes::<T>(bytes).ok()?;
        decoded.set(decoded.get() + 1);
        Some(postcard::to_stdvec(&message).unwrap())
    };
    let config = Config { failure_persistence: None, ..Config::default() };
    // The sparse quarter comes on top of the usual number of cases.
    let mut runner = TestRunner::new(Config { cases: config.cases.div_ceil(3) * 4, ..config });
    let outcome = runner.run(&inputs, |(tag, rest, edits)| {
        let tagged = [&[tag], &rest[..]].concat();
        let Some(valid) = recode(&tagged).or_else(|| recode(&rest)) else { return Ok(()) };
        prop_assert_eq!(recode(&valid), Some(valid.clone()));
        for (place, byte) in edits {
            let (mut damaged, at) = (valid.clone(), place.index(valid.len()));
            damaged.splice(at..=at, byte.map_or(HUGE_LENGTH.to_vec(), |byte| vec![byte]));
            recode(&damaged);
        }
        Ok(())
    });
    outcome.unwrap();
    assert!(decoded.get() > 0, "no input was a {}", std::any::type_name::<T>());
}

#[test]
fn fuzz_messages_of_clients() {
    fuzz::<Request>();
    fuzz::<Response>();
}

#[test]
fn fuzz_messages_of_sessions() {
    fuzz::<Hello>();
    fuzz::<HelloReply>();
    fuzz::<RetainedWork>();
    fuzz::<Order>();
    fuzz::<Event>();
}

#[test]
fn fuzz_messages_of_transfers() {
    fuzz::<DataRequest>();
    fuzz::<Piece>();
}

#[test]
fn fuzz_tables() {
    fuzz::<Table>();
}
