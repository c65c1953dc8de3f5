//! `format-2.json` stands for the manifests on users' disks. It must never be changed to suit the
//! code.

use lazyjoin_manifest::{Manifest, ManifestError};
use lazyjoin_model::*;

const FORMAT_2: &str = include_str!("format-2.json");

fn decode(bytes: &[u8]) -> Result<Manifest, ManifestError> {
    Manifest::decode(bytes, Timestamp::default())
}

fn sample() -> Manifest {
    let job = JobId(0xfedc_ba98_7654_3210);
    let object = Object { url: Url::parse("s3://lake/a.parquet").unwrap(), etag: "\"e\"".into() };
    let locations = [
        Location::Input("day=1/a.parquet".into()),
        Location::Store(SegmentId { job, serial: u64::MAX }),
        Location::Object(object.into()),
    ];
    let checksum = Checksum(u64::MAX - 1);
    let file = |location: Location| TableFile {
        partition_values: PartitionValues::of_path(&location.to_string()),
        deletes: Vec::new(),
        location,
        stats: FileStats { bytes: 9, rows: 8, decoded_bytes: 7, parts_max: 6, checksum },
        holders: vec![WorkerId(1)],
    };
    let site = Site { machine: "m".into(), rack: Some("r".into()) };
    Manifest {
        name: Some("scans".into()),
        cluster: None,
        order: CommitOrder { epoch: 5, sequence: 4 },
        table: Table::new(job, Schema(vec![0, 80, 255]), locations.map(file).into()),
        workers: vec![None, Some((Address("w:1".into()), site))],
        redundancy: Some(Redundancy::TwoMachines),
        request: None,
        input_digests: None,
    }
}

/// The file's request has a form that no release knows, and must be read as absent.
#[test]
fn format_2_is_read_as_it_was_written() {
    assert_eq!(decode(FORMAT_2.as_bytes()).unwrap(), sample());
    assert_eq!(decode(sample().encode().as_bytes()).unwrap(), sample());
}

#[test]
fn no_flipped_bit_gives_another_manifest() {
    let text = sample().encode();
    for bit in 0..text.len() * 8 {
        let mut bytes = text.clone().into_bytes();
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert!(decode(&bytes).is_err(), "{}", String::from_utf8_lossy(&bytes));
    }
}

#[test]
fn a_later_format_is_refused_by_its_number() {
    let later = FORMAT_2.replace(r#""format":2"#, r#""format":3"#);
    assert!(matches!(decode(later.as_bytes()), Err(ManifestError::Format(3))));
}

#[test]
fn deleted_rows_stay_deleted_in_a_recovered_table() {
    let mut manifest = sample();
    let file = manifest.table.files[2].location.clone();
    manifest.table.files[0].deletes = vec![
        Deletes::Bitmap { rows: 1, bytes: vec![0, 255] },
        Deletes::Vector(DeletionVector { rows: 2, file, file_bytes: 30, offset: 4, bytes: 5 }),
    ];
    assert_eq!(decode(manifest.encode().as_bytes()).unwrap(), manifest);
}
