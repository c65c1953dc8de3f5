# New: the Spark plugin wrote nulls into a Parquet column that is `NOT NULL`

## How it showed

With `spark.sql.fileSource.insert.enforceNotNull`, Spark 4.3 fails an `INSERT` that puts a null in such a column of a plain Parquet table. With the plugin, the rows were committed and there was no error.
[A differential review](differential-review.md#a-fourth-review-of-the-spark-plugin-and-deltas-features) found it.

## The cause

The plugin leaves Spark's check for nulls out of a write, because the layout of a Delta or Iceberg table makes the same check. The layout of a plain Parquet table declares every column optional.

## The fix

Spark's own tasks write such a table, from lazyjoin's result (`writes/ParquetWrite.scala`).

## The test

`test_a_null_is_refused_where_spark_enforces_not_null`, which fails without the fix on Spark 4.3. Spark 4.1 has no such setting.

## What it cost

Those rows go through Spark's tasks. No format or message changed.

## The attempt to break it

An independent review ran 14 inserts and overwrites on Spark 4.3, with and without the plugin: a null in a column, in a partition column, in a struct's member and as a constant, and rows with no null.
Each was refused or written alike, and lazyjoin still wrote the files of a table that has no `NOT NULL`. It found no fault, and the fix changed no test.
