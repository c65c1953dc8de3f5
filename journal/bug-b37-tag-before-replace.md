# An Iceberg tag from before `CREATE OR REPLACE` was called malformed

**Found by** a model that tested table formats. Spark replaced a table, so that its partition column went from `bigint` to `int`, or from `timestamp` to `date`. A join of an older tag exited with 2.

**Cause.** Manifests were decoded by each field's newest type, in the belief that a type only widens. Spark's replacement keeps a field's id by its name, and gives it any type.

**Fix.** A scan now decodes manifests by the schema by which it reads the rows, which for a tag or a snapshot is that of its time. That covers the bounds by which files are skipped as well as the partition values.
Merely accepting the larger number would have left those bounds read in the wrong type. It costs no request.

**Test.** `an_iceberg_tag_is_read_by_the_types_from_before_the_table_was_replaced` in `cli/tests/binary/writing.rs`.
