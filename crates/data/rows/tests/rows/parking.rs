//! Pages that a scan has no memory for wait on scratch, and nothing depends on their being there.

use std::rc::Rc;
use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use lazyjoin_model::{JoinType, Side};
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::WriterProperties;

use crate::pipeline::{Job, Parking, parquet_with};

#[test]
fn a_scan_finds_the_same_rows_whether_its_pages_are_parked_or_damaged_there_or_decompressed_again()
{
    let numbers = |factor: i64| (0..150_000).map(move |it: i64| it.wrapping_mul(factor));
    let texts = numbers(7919).map(|it| (it % 5 > 0).then(|| format!("{it:x}")));
    let columns: [(_, ArrayRef); 4] = [
        ("key", Arc::new(Int64Array::from_iter_values(numbers(31)))),
        ("split", Arc::new(Int64Array::from_iter_values(numbers(1 << 40 | 3)))),
        (
            "sparse",
            Arc::new(Int64Array::from_iter(numbers(3).map(|it| (it % 7 > 0).then_some(it)))),
        ),
        ("text", Arc::new(StringArray::from_iter(texts))),
    ];
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_dictionary_enabled(false)
        .set_column_encoding("split".into(), Encoding::BYTE_STREAM_SPLIT)
        .set_data_page_size_limit(usize::MAX)
        .set_data_page_row_count_limit(usize::MAX);
    let file = [parquet_with(&RecordBatch::try_from_iter(columns).unwrap(), properties.build())];
    let mut job = Job::new(&file, &file, &["key"], JoinType::Semi).unwrap();
    let totals =
        |job: &Job| job.scan(Side::Left, 0, job.extent().whole().partitions).unwrap().0.totals;
    let decompressed_again = totals(&job);
    assert_eq!(decompressed_again.shipped.rows, 150_000);
    for damage in [0, 1] {
        let parking = Rc::new(Parking { damage, ..Parking::default() });
        job.page_spiller = parking.clone();
        assert_eq!((totals(&job), parking.pages.get()), (decompressed_again, 4));
    }
}
