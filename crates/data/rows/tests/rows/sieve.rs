//! Joins through a sieve, compared with the same joins without one.

use std::sync::Arc;

use arrow_array::types::Int64Type;
use arrow_array::{ArrayRef, Int64Array, ListArray, StringArray};
use arrow_schema::{DataType, TimeUnit};
use bytes::Bytes;
use lazyjoin_model::{
    Deletes, JoinSpec, JoinType, Part, Side, Sides, Sieve, SieveTotals, Span, SplitId,
};
use lazyjoin_rows::*;
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::file::properties::WriterProperties;
use roaring::RoaringTreemap;

use crate::pipeline::*;

const SIEVE: Sieve = Sieve { side: Side::Left, keys: 8, seed: 3 };

/// In row groups of 100.
fn table(keys: impl IntoIterator<Item = Option<i64>>, key_type: &DataType) -> Vec<u8> {
    let numbers: ArrayRef = Arc::new(Int64Array::from_iter(keys));
    let rows = batch([("key", arrow_cast::cast(&numbers, key_type).unwrap())]);
    parquet_with(&rows, WriterProperties::builder().set_max_row_group_row_count(Some(100)).build())
}

fn job(big: Vec<u8>, small: Vec<u8>, key: &str, sieve: Option<Sieve>) -> Job {
    let spec = JoinSpec::new(vec![Sides::from_fn(|_| key.into())], JoinType::Semi);
    let resolve = |schemas: &_| Ok(ResolvedJoin::new(schemas, &spec)?.with_sieve(sieve));
    let mut job = Job::resolved_by(&[big], &[small], resolve).unwrap();
    job.tests.left = sieve.map(|sieve| {
        let keys =
            sieve_keys(&job.resolved, sieve, job.split(Side::Right, 0), context(job.memory_bytes))
                .unwrap();
        assert!(SieveBuilder::new(sieve).add(1, &keys).is_none());
        assert!(SieveBuilder::new(sieve).add(0, &keys[1..]).is_none());
        SieveBuilder::new(sieve).add(0, &keys).unwrap().finish()
    });
    job
}

#[test]
fn a_sieve_keeps_every_match_whatever_the_types_of_the_keys() {
    use DataType::*;
    let time = |unit| Timestamp(unit, None);
    let alike = [Int64, UInt64, Utf8, Date32, Decimal128(30, 2), time(TimeUnit::Millisecond)];
    let unlike = [
        (Int32, Int64),
        (UInt32, Int16),
        (Decimal128(9, 2), Int32),
        (Decimal128(12, 1), Decimal128(12, 3)),
        (time(TimeUnit::Microsecond), time(TimeUnit::Millisecond)),
    ];
    for (big_type, small_type) in alike.map(|it| (it.clone(), it)).into_iter().chain(unlike) {
        let big = table((-500..2500).map(Some).chain([None; 200]), &big_type);
        let keys = [-500, -1, 0, 2, 99, 1100, 2499].map(Some);
        let small = table(keys.into_iter().chain([None]), &small_type);
        for key in ["key", "key<=>key", "COALESCE(key, key)"] {
            let [plain, sieved] =
                [None, Some(SIEVE)].map(|it| job(big.clone(), small.clone(), key, it));
            let [expected, found] = [&plain, &sieved].map(|it| lines(&read(it.segment().unwrap())));
            assert!(
                expected.len() > 1 && found == expected,
                "{big_type} {small_type} {key}: {found:?}"
            );
            assert_eq!(sieved.shipped().unwrap().left.rows, found.len() as u64);
            let totals =
                Side::BOTH.map(|it| sieved.scan(it, 0, Span::new(0, 0)).unwrap().0.totals.sieve);
            let Some(SieveTotals::Gave(sum)) = totals[1] else { panic!("{totals:?}") };
            assert_eq!(totals[0], Some(SieveTotals::Used { sum, has_predicate: false }));
        }
    }
}

#[test]
fn a_row_group_between_the_keys_is_not_read() {
    for key_type in [DataType::Int32, DataType::Utf8] {
        let mut big = table((1000..2000).map(Some), &key_type);
        let small = table([Some(1099), Some(1950)], &key_type);
        let mut jobs = [None, Some(SIEVE)].map(|it| job(big.clone(), small.clone(), "key", it));
        let footer =
            ParquetMetaDataReader::new().parse_and_finish(&Bytes::from(big.clone())).unwrap();
        let (start, length) = footer.row_group(4).column(0).byte_range();
        big[start as usize..][..length as usize].fill(0xff);
        jobs.iter_mut().for_each(|job| replace_big_file(job, &big));
        assert!(jobs[0].segment().is_err());
        assert_eq!(lines(&read(jobs[1].segment().unwrap())), ["1099", "1950"]);
    }
}

/// No checksum of Parquet's covers a page's header, and a wrong count shifts every later value.
#[test]
fn a_page_that_misstates_its_length_is_noticed_though_the_last_hit_is_early() {
    let numbers: ArrayRef = Arc::new(Int64Array::from_iter_values(0..500));
    let lists =
        ListArray::from_iter_primitive::<Int64Type, _, _>((0..500).map(|it| Some([Some(it)])));
    for payload in [numbers.clone(), Arc::new(lists)] {
        let pages = WriterProperties::builder().set_dictionary_enabled(false);
        let pages = pages.set_write_batch_size(50).set_data_page_row_count_limit(50);
        let rows = batch([("key", numbers.clone()), ("payload", payload)]);
        let mut big = parquet_with(&rows, pages.build());
        let mut job = job(big.clone(), table([Some(120)], &DataType::Int64), "key", Some(SIEVE));
        let footer =
            ParquetMetaDataReader::new().parse_and_finish(&Bytes::from(big.clone())).unwrap();
        let header = &mut big[footer.row_group(0).column(1).byte_range().0 as usize..];
        // The first field of the data page's own header, which is 50 in zigzag form.
        let at = header.windows(3).position(|it| it == [0x2c, 0x15, 100]).unwrap();
        header[at + 2] = 96;
        replace_big_file(&mut job, &big);
        assert!(job.segment().is_err());
    }
}

#[test]
fn parts_of_row_groups_have_every_row_once_with_deletes_and_with_a_sieve() {
    let key = |row: i64| Some(row % 700).filter(|_| row % 11 != 0);
    let text = |row: i64| Some(format!("row {row}")).filter(|_| row % 5 != 0);
    let rows = batch([
        ("key", Arc::new(Int64Array::from_iter((0..2000).map(key))) as ArrayRef),
        ("text", Arc::new(StringArray::from_iter((0..2000).map(text)))),
    ]);
    let pages = WriterProperties::builder().set_max_row_group_row_count(Some(1300));
    let big = parquet_with(
        &rows,
        pages.set_write_batch_size(50).set_data_page_row_count_limit(100).build(),
    );
    let small = table((0..700).step_by(3).map(Some), &DataType::Int64);
    let (dead, mut bytes) =
        (RoaringTreemap::from_iter((0..2000).step_by(7).chain(480..790)), Vec::new());
    dead.serialize_into(&mut bytes).unwrap();
    let joined = |count, sieve| {
        let mut job = job(big.clone(), small.clone(), "key", sieve);
        let (path, sums, _) = job.splits.left[0].clone();
        let part = |index| (path.clone(), sums.clone(), Part { index, count });
        job.splits.left = (0..count).map(part).collect();
        job.splits.right.truncate(1);
        for index in 0..count {
            let deletes = Deletes::Bitmap { rows: dead.len(), bytes: bytes.clone() };
            job.deletes.insert(SplitId { side: Side::Left, index }, deletes);
        }
        let scanned = |index| job.scan(Side::Left, index, Span::new(0, 0)).unwrap().0.totals;
        assert!((0..count).all(|index| scanned(index).shipped.rows <= 2000 / u64::from(count) + 1));
        lines(&read(job.segment().unwrap()))
    };
    let expected = joined(1, None);
    assert!(expected.len() > 200);
    for count in [3, 4, 16] {
        assert!(
            joined(count, None) == expected && joined(count, Some(SIEVE)) == expected,
            "{count}"
        );
    }
}

fn replace_big_file(job: &mut Job, bytes: &[u8]) {
    let mut checksummer = Checksummer::new();
    checksummer.update(bytes);
    for (path, sums, _) in &mut job.splits.left {
        std::fs::write(path, bytes).unwrap();
        *sums = checksummer.clone().finish();
    }
}
