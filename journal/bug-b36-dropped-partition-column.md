# An Iceberg table of version 1 was unreadable once a former partition column was dropped

**Found by** a model that tested table formats. After Spark's `DROP PARTITION FIELD p` and `DROP COLUMN p`, reads and writes exited with 2: "No column with source column id 2".

**Cause.** Version 1 keeps a dropped field in the default spec, with the transform `void`. The `iceberg` crate binds that spec to the current schema while it parses the metadata.

**Fix.** Our first fix gave a scan an empty default spec, since a scan never uses the default. That left writes refused, because their manifests need the field.
Now such a field is given another column as its source while the table is in memory (`iceberg/void_fields.rs`). Its value is null either way. A commit to a folder writes the specs back as they were stated,
and a commit to a catalog does not send them.

**Cost.** A table with a `void` field has its schemas parsed once more.

**Test.** `an_iceberg_table_is_read_and_written_after_a_former_partition_column_is_dropped` in `cli/tests/binary/writing.rs`.
Spark 4.1.4 also read two such tables of its own after a join's append and replacement, and then appended to them.
