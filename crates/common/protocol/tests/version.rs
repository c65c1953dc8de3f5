//! Catches a message whose shape changes while the protocol version stays the same. Peers would
//! misread it, with no error that names a version.
//!
//! How far a decoder reads into each of many fixed inputs depends on the shape of its message, and
//! on none of its names. So adding or removing a variant or a field changes the digest. Swapping
//! two fields of the same type does not.

use lazyjoin_catalog::{Batch, Catalog, Command};
use lazyjoin_protocol::client::{Refusal, Request, Response};
use lazyjoin_protocol::data::{DataRequest, Piece};
use lazyjoin_protocol::objects::{CompactionTask, StorageRequest, StorageResponse, TableWrite};
use lazyjoin_protocol::session::{Answer, Event, Hello, HelloReply, Order, Question, RetainedWork};
use lazyjoin_wire::PROTOCOL_VERSION;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

const INPUTS: u64 = 20_000;
const INPUT_BYTES: u64 = 256;

/// A tag, and then mostly the small numbers that lengths and inner tags are.
fn input(number: u64) -> Vec<u8> {
    let byte = |place: u64| {
        let [kind, value, ..] =
            xxh3_64(&(number * INPUT_BYTES + place).to_le_bytes()).to_le_bytes();
        match (place, kind % 16) {
            (0, _) | (_, 0) => value % 32,
            (_, 1..=5) => value % 4,
            _ => 0,
        }
    };
    (0..INPUT_BYTES).map(byte).collect()
}

fn unread<T: DeserializeOwned>(input: &[u8]) -> Option<usize> {
    postcard::take_from_bytes::<T>(input).ok().map(|(_, rest)| rest.len())
}

#[test]
fn messages_change_only_with_the_protocol_version() {
    let decoders = [
        unread::<Request>,
        unread::<Response>,
        unread::<Hello>,
        unread::<HelloReply>,
        unread::<RetainedWork>,
        unread::<Order>,
        unread::<Event>,
        unread::<DataRequest>,
        unread::<Piece>,
        unread::<Batch>,
        unread::<Catalog>,
        // Few inputs reach the end of a type that lies deep in a message, so these start there.
        unread::<Refusal>,
        unread::<Question>,
        unread::<Answer>,
        unread::<StorageRequest>,
        unread::<StorageResponse>,
        unread::<TableWrite>,
        unread::<CompactionTask>,
        unread::<Command>,
    ];
    let mut shapes = Xxh3::new();
    for input in (0..INPUTS).map(input) {
        for unread in decoders {
            shapes.update(&unread(&input).map_or(u64::MAX, |bytes| bytes as u64).to_le_bytes());
        }
    }
    assert_eq!(
        (PROTOCOL_VERSION, shapes.digest()),
        (14, 9_787_017_227_990_737_262),
        "raise the version if a message has changed, and then pin both here"
    );
}
