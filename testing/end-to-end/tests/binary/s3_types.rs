//! Column metadata in S3. The trial `read_back` has the files of real writers, on local disks.

use std::sync::Arc;

use arrow_array::types::Int8Type;
use arrow_array::{DictionaryArray, RecordBatch};
use arrow_schema::{DataType, Field, Schema};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;

use crate::s3::Lake;
use crate::samples::{self, numbers};

const SPARK_SCHEMA: &str = r#"{"type":"struct","fields":[{"name":"wait","type":"interval day"}]}"#;

#[test]
fn categories_are_read_from_s3_and_an_interval_is_not_written_to_delta_as_a_number() {
    let Lake { shell, s3 } = &Lake::alone();
    let put = |file: &str, levels: [&str; 2]| {
        let levels = DictionaryArray::<Int8Type>::from_iter(levels.repeat(50_000));
        let fields = vec![
            Field::new("id", DataType::Int64, true),
            Field::new_dictionary("level", DataType::Int8, DataType::Utf8, true)
                .with_dict_is_ordered(true),
            Field::new("wait", DataType::Int64, true),
        ];
        let columns = vec![numbers(0..100_000), Arc::new(levels), numbers(0..100_000)];
        let batch = RecordBatch::try_new(Arc::new(Schema::new(fields)), columns).unwrap();
        let key = "org.apache.spark.sql.parquet.row.metadata";
        let pairs = vec![KeyValue::new(key.to_owned(), SPARK_SCHEMA.to_owned())];
        let properties = WriterProperties::builder().set_key_value_metadata(Some(pairs));
        samples::write_batch(&shell.path(file), &batch, properties.build());
        s3.put(&shell.path("levels"), "levels").unwrap();
    };
    let join = "join s3://lake/levels/ s3://lake/parcels/ --on id --how semi --into s3://lake/out/";

    put("levels/0.parquet", ["low", "high"]);
    shell.fails(join, 2, &["`wait`", "interval day"]);
    shell.ok(&format!("{join} --select id,level"));
    put("levels/1.parquet", ["high", "low"]);
    shell.fails(&format!("{join} --select id,level --replace"), 2, &["ordered categorical"]);
}
