//! `format-2.json` stands for the manifests on users' disks. It must never be changed to suit the
//! code.

use lazyjoin_manifest::{Manifest, ManifestError};
use lazyjoin_model::*;
use lazyjoin_shapes::check_golden;
use serde_json::Value;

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
    let site = Site { machine: "m".into(), rack: Some("r".into()), ..Site::default() };
    Manifest {
        name: Some("scans".into()),
        cluster: None,
        order: CommitOrder { epoch: 5, sequence: 4 },
        table: Table::new(job, Schema(vec![0, 80, 255]), locations.map(file).into()),
        workers: vec![None, Some((Address("w:1".into()), site))],
        redundancy: Some(Redundancy::TwoMachines),
        request: None,
        input_digests: None,
        record: None,
        replicated_folder: None,
        landmarks: Default::default(),
        write_marks: Vec::new(),
        kept_until: None,
        revision: 0,
        lineage: None,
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
    let later = FORMAT_2.replace(r#""format":2"#, r#""format":4"#);
    assert!(matches!(decode(later.as_bytes()), Err(ManifestError::Format(4))));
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

/// A manifest whose contents have been changed, with the right checksum.
fn resealed(manifest: &Manifest, from: &str, to: &str) -> Vec<u8> {
    let text = manifest.encode();
    let contents = text.split_once(r#""manifest":"#).unwrap().1.strip_suffix('}').unwrap();
    assert!(contents.contains(from));
    sealed(&contents.replacen(from, to, 1))
}

fn sealed(contents: &str) -> Vec<u8> {
    let xxh3 = xxhash_rust::xxh3::xxh3_64(contents.as_bytes());
    format!(r#"{{"format":2,"xxh3":"{xxh3:016x}","manifest":{contents}}}"#).into()
}

#[test]
fn what_a_later_release_has_added_is_refused_and_is_no_damage() {
    for (from, to, name) in [
        (r#""rows":8"#, r#""rows":8,"bucket":3"#, "bucket"),
        (r#"{"input":"#, r#"{"inherited":"#, "inherited"),
        (r#""machines""#, r#""zones""#, "zones"),
    ] {
        let later = resealed(&sample(), from, to);
        assert!(Manifest::is_intact(&later));
        let error = decode(&later).unwrap_err();
        assert!(matches!(error, ManifestError::Later(_)) && error.to_string().contains(name));
    }
}

#[test]
fn a_request_of_a_later_release_is_left_out_rather_than_half_read() {
    let request = JobRequest::new("j".into(), "t".into(), Default::default(), Work::attach("f"));
    let manifest = Manifest { request: Some(request), ..sample() };
    let later = resealed(&manifest, r#""folder":"f""#, r#""folder":"f","from_the_future":true"#);
    assert_eq!(decode(&later).unwrap(), sample());
}

/// Reads a manifest, and fails unless writing it again keeps every value that it had.
fn read_whole(bytes: &[u8]) -> Result<(), String> {
    let again = decode(bytes).map_err(|it| it.to_string())?.encode();
    let contents = |it| serde_json::from_slice::<Value>(it).unwrap()["manifest"].take();
    let [before, after] = [bytes, again.as_bytes()].map(contents);
    is_kept(&before, &after).then_some(()).ok_or(format!("{before} became {after}"))
}

/// An object may have gained fields.
fn is_kept(before: &Value, after: &Value) -> bool {
    match (before, after) {
        (Value::Object(before), Value::Object(after)) => {
            before.iter().all(|(name, old)| after.get(name).is_some_and(|new| is_kept(old, new)))
        }
        (Value::Array(before), Value::Array(after)) => {
            before.len() == after.len() && before.iter().zip(after).all(|it| is_kept(it.0, it.1))
        }
        _ => before == after,
    }
}

#[test]
fn every_field_and_variant_of_a_request_has_golden_bytes() {
    let small = Manifest { table: Table::new(JobId(1), Schema::default(), Vec::new()), ..sample() };
    let encode = |request: &JobRequest| {
        Manifest { request: Some(request.clone()), ..small.clone() }.encode().into()
    };
    check_golden("tests/golden/requests.txt", encode, read_whole);
}

#[test]
fn every_field_and_variant_of_a_table_has_golden_bytes() {
    let encode = |table: &Table| {
        let mut table = table.clone();
        // Only a scan is given delete files of its own.
        for file in &mut table.files {
            file.deletes.retain(|it| !matches!(it, Deletes::Files(_)));
        }
        // The samples' text is neither a URL nor a `name=value` folder.
        let table = serde_json::to_string(&table).unwrap();
        let table = table.replace(r#""url":"text""#, r#""url":"s3://lake/a""#);
        let table = table.replace(r#""partition_values":"text""#, r#""partition_values":"a=1/""#);
        let table = serde_json::from_str(&table).unwrap();
        let (cluster, input_digests) = (Some(ClusterId(7)), Some(Sides::from_fn(|_| Checksum(9))));
        let manifest = Manifest { table, cluster, input_digests, ..sample() };
        let bytes = manifest.encode().into_bytes();
        assert_eq!(decode(&bytes).unwrap(), manifest);
        bytes
    };
    check_golden("tests/golden/tables.txt", encode, read_whole);
}

#[test]
fn a_replicated_table_keeps_its_folder() {
    let manifest = Manifest { replicated_folder: Some("scans".into()), ..sample() };
    let text = manifest.encode();
    assert!(text.contains(r#""replicated_folder":"scans""#), "{text}");
    assert_eq!(decode(text.as_bytes()).unwrap(), manifest);
}

#[test]
fn every_field_of_a_landmark_has_golden_bytes() {
    let encode = |landmark: &lazyjoin_model::Landmark| {
        let landmarks = [(WorkerId(1), vec![landmark.clone()])].into();
        let manifest = Manifest { landmarks, ..sample() };
        let bytes = manifest.encode().into_bytes();
        assert_eq!(decode(&bytes).unwrap(), manifest);
        bytes
    };
    check_golden("tests/golden/landmarks.txt", encode, read_whole);
}

#[test]
fn the_marks_the_revision_and_the_time_of_a_replicated_table_have_golden_bytes() {
    let encode = |&(mark, until, revision): &(WriteMark, Timestamp, u32)| {
        let (write_marks, kept_until) = (vec![(0, WorkerId(1), mark)], Some(until));
        let manifest = Manifest { write_marks, kept_until, revision, ..sample() };
        let bytes = manifest.encode().into_bytes();
        assert_eq!(decode(&bytes).unwrap(), manifest);
        bytes
    };
    check_golden("tests/golden/left_files.txt", encode, read_whole);
}

#[test]
fn every_rule_for_copies_has_golden_bytes() {
    let encode =
        |&rule: &Redundancy| Manifest { redundancy: Some(rule), ..sample() }.encode().into();
    check_golden("tests/golden/redundancy.txt", encode, read_whole);
}

#[test]
fn an_origin_is_read_whole_with_or_without_its_files_and_name() {
    let bare = Origin::bare(TableIdentity(u64::MAX), 3);
    for origin in [
        bare,
        Origin { files: Some(Checksum(0)), name: Some(Checksum(u64::MAX)), ..bare },
        Origin { uuid: Some(Checksum(1)), ..bare },
    ] {
        let mut manifest = sample();
        manifest.table.origin = Some(origin);
        let text = manifest.encode();
        assert_eq!(text.contains("origin_"), !origin.is_bare());
        assert_eq!(decode(text.as_bytes()).unwrap(), manifest);
    }
}

#[test]
fn every_field_of_a_lineage_has_golden_bytes() {
    let encode = |lineage: &Lineage| {
        let manifest = Manifest { lineage: Some(lineage.clone().into()), ..sample() };
        let bytes = manifest.encode().into_bytes();
        assert_eq!(decode(&bytes).unwrap(), manifest);
        bytes
    };
    check_golden("tests/golden/lineages.txt", encode, read_whole);
}
