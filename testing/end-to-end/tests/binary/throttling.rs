//! Joins into a store that throttles, hangs and fails, as the testbed's proxy makes it.

use std::fs;
use std::sync::Arc;

use arrow_array::BinaryArray;
use lazyjoin_testbed::store_proxy::{Kind, StoreCounts, StoreLimits, Tally};
use xxhash_rust::xxh3::xxh3_128;

use crate::s3::Lake;
use crate::samples::{self, numbers};

const UPLOADS: [Kind; 4] = [Kind::Put, Kind::Begin, Kind::Part, Kind::Complete];

/// Joins so many MiB that cannot be compressed, and checks the result. Returns its bytes, and the proxy's counts.
fn join(mebibytes: i64, limits: StoreLimits, flags: &str) -> (u64, StoreCounts) {
    let mut lake = Lake::alone();
    fs::remove_dir_all(lake.shell.path("scans")).unwrap();
    let noise = |row: i64| -> Vec<u8> {
        let words = (row << 8..(row + 1) << 8).map(|it| xxh3_128(&it.to_le_bytes()));
        words.flat_map(u128::to_le_bytes).collect()
    };
    for file in 0..mebibytes / 4 {
        let rows = file << 10..(file + 1) << 10;
        let noise = Arc::new(BinaryArray::from_iter_values(rows.clone().map(noise)));
        let path = lake.shell.path(&format!("scans/{file}.parquet"));
        samples::write(&path, [("id", numbers(rows)), ("noise", noise)]);
    }
    let proxy = lake.s3.proxy(limits).unwrap();
    // This is the default for Amazon's own endpoints.
    lake.shell.env.extend([proxy.env(), ("AWS_CHECKSUM_ALGORITHM".into(), "sha256".into())]);
    let line = format!("join scans parcels --on id --how left --into s3://lake/out {flags}");
    let bytes = lake.shell.json(&line)["bytes"].as_u64().unwrap();
    lake.check_delta("out", 0, "left");
    let sum = |figure: fn(&Tally) -> u64| proxy.counts().sum(&UPLOADS, figure);
    let (sent, requests) = (sum(|it| it.bytes_in), sum(|it| it.requests));
    println!(
        "sent {sent} for {bytes} in {requests} requests, {} throttled",
        sum(|it| it.throttled)
    );
    (bytes, proxy.counts())
}

#[test]
fn a_throttled_join_sends_little_more_than_its_result() {
    let limits = StoreLimits { writes_per_second: 3.0, ..StoreLimits::NONE };
    let limits = StoreLimits { latency_seconds: [0.2, 0.3], ..limits };
    // Merging would upload the result a second time.
    let (bytes, counts) = join(400, limits, "--memory 256MiB --threads 2 --target-file-size 1MiB");
    assert!(counts.sum(&UPLOADS, |it| it.bytes_in) <= bytes + bytes / 10);
    assert_eq!(counts.sum(&[Kind::Begin], |it| it.requests - it.throttled), completed(&counts));
}

#[test]
fn parts_grow_with_memory() {
    let (bytes, counts) =
        join(160, StoreLimits::NONE, "--memory 8GiB --threads 1 --target-file-size 1GiB");
    let [parts, sent] = [|it: &Tally| it.requests, |it: &Tally| it.bytes_in]
        .map(|figure| counts.sum(&[Kind::Part], figure));
    assert!(sent >= bytes / 2 && parts <= 2 * completed(&counts) + sent / (32 << 20));
}

#[test]
fn a_join_is_right_though_many_requests_fail() {
    let (_, counts) =
        join(64, StoreLimits { failed_share: 0.2, ..StoreLimits::NONE }, "--memory 256MiB");
    assert!(counts.sum(&UPLOADS, |it| it.failed) > 0);
}

#[test]
fn an_append_opens_its_table_while_other_reads_use_up_the_rate() {
    let mut lake = Lake::alone();
    let line = format!("{} --append", crate::s3::JOIN);
    let rows = lake.shell.json(crate::s3::JOIN)["rows"].take();
    let proxy = lake.s3.proxy(StoreLimits { reads_per_second: 4.0, ..StoreLimits::NONE }).unwrap();
    lake.shell.env.push(proxy.env());
    let rival = lake.shell.spawn(&crate::s3::JOIN.replace("lake/out", "lake/rival"));
    assert_eq!(lake.shell.json(&line)["rows"], rows);
    rival.exits(0);
    lake.check_delta("rival", 0, "inner");
    println!("{} throttled", proxy.counts().sum(&[Kind::Get, Kind::List], |it| it.throttled));
}

fn completed(counts: &StoreCounts) -> u64 {
    counts.sum(&[Kind::Complete], |it| it.requests - it.throttled)
}
