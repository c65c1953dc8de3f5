//! Whatever a release has stored is read whole by this one. `docs/development/formats.md` says what to do when one
//! of these fails.

use lazyjoin_catalog::{Batch, Catalog};
use lazyjoin_shapes::{check_golden, samples};
use lazyjoin_stored::{StoredError, decode, encode, format_4, migration};
use rmpv::Value;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Reads the bytes as a `T`, and fails unless writing it again keeps every value that they had.
fn read_whole<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<(), String> {
    let read: T = decode(bytes).map_err(|it| it.to_string())?;
    let [before, after] = [bytes, &encode(&read)].map(|it| decode::<Value>(it).unwrap());
    is_kept(&before, &after).then_some(()).ok_or(format!("{before} became {after}"))
}

/// A struct may have gained fields.
fn is_kept(before: &Value, after: &Value) -> bool {
    match (before, after) {
        (Value::Map(before), Value::Map(after)) => before
            .iter()
            .all(|old| after.iter().any(|new| is_kept(&old.0, &new.0) && is_kept(&old.1, &new.1))),
        (Value::Array(before), Value::Array(after)) => {
            before.len() == after.len() && before.iter().zip(after).all(|it| is_kept(it.0, it.1))
        }
        _ => before == after,
    }
}

#[test]
fn every_field_and_variant_of_a_command_has_golden_bytes() {
    check_golden::<Batch>("tests/golden/batches.txt", encode, read_whole::<Batch>);
}

#[test]
fn every_field_and_variant_of_a_snapshot_has_golden_bytes() {
    check_golden::<Catalog>("tests/golden/snapshots.txt", encode, read_whole::<Catalog>);
}

#[test]
fn every_field_and_variant_of_format_4_is_migrated() {
    fn check<Old: Serialize + DeserializeOwned, New: Serialize + DeserializeOwned>(
        migrate: fn(u8, &[u8]) -> Result<Vec<u8>, StoredError>,
        as_written: fn(&Old) -> Vec<u8>,
    ) {
        for sample in samples::<Old>() {
            let old = as_written(&sample.value);
            assert!(migration::is_needed(&old));
            let new = migrate(4, &old).unwrap();
            assert!(!migration::is_needed(&new));
            read_whole::<New>(&new).unwrap();
            assert!(migrate(4, &old[..old.len() - 1]).is_err());
            assert!(migrate(4, &[&old[..], &[0]].concat()).is_err());
        }
    }
    check::<format_4::Catalog, Catalog>(migration::snapshot, |it| postcard::to_stdvec(it).unwrap());
    check::<format_4::Batch, Batch>(migration::batch, |it| {
        postcard::to_stdvec(&(it.start, &it.commands)).unwrap()
    });
}

#[test]
fn the_types_of_format_4_are_frozen() {
    use lazyjoin_shapes::digest;
    assert_eq!(
        [digest::<format_4::Batch>(), digest::<format_4::Catalog>()],
        [582905005, 3626283967]
    );
}

#[test]
fn no_bytes_make_the_decoder_panic_or_hoard_memory() {
    fn damage<T: Serialize + DeserializeOwned>() {
        // MessagePack's longest list, map, text and bytes, and a marker that means nothing.
        let markers = [0xdd, 0xdf, 0xdb, 0xc6, 0xc1].into_iter().cycle();
        for (number, sample) in samples::<T>().iter().enumerate() {
            let sound = encode(&sample.value);
            let (header, plain) = (&sound[..3], zstd::decode_all(&sound[3..]).unwrap());
            for (at, marker) in (number % 31..plain.len()).step_by(31).zip(markers.clone()) {
                let read = |plain: &[u8]| {
                    decode::<T>(&[header, &zstd::bulk::compress(plain, 1).unwrap()].concat())
                };
                assert!(read(&plain[..at]).is_err());
                read(&[&plain[..at], &[marker, 0xff, 0xff, 0xff, 0xff], &plain[at + 1..]].concat())
                    .ok();
            }
        }
    }
    damage::<Batch>();
    damage::<Catalog>();
}
