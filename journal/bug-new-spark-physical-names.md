# New: the Spark plugin wrote a column that read back as nulls

## How it showed

A column had `delta.columnMapping.physicalName` in its metadata, as those have that are read straight from the Parquet files of a Delta table with column mapping. A join wrote it to a plain Parquet table.
Without the plugin the table had its values. With the plugin it had only nulls, and there was no error.

In the same review, an `INSERT` put a null struct into a Delta table in which a member of that struct is `NOT NULL`. Spark refuses that row, and the plugin committed it.

## The cause

The plugin states how files are to be written with Delta's keys, and passed on each column's own metadata with them. So the files had the column under the foreign name.
The layout checks a required member only where its struct is present, and Delta's writer checks it in every row.

## The fix

A write to Parquet takes only the field id from the metadata of a column or a member (`writes/ParquetWriteExec.scala`). Spark's own tasks write a Delta table that has a `NOT NULL` member,
or that has physical names and no column mapping (`writes/DeltaWrite.scala`). The last was only read, and not run.

## The tests

`test_a_column_with_the_physical_name_of_another_table_is_stored_under_its_own` and `test_spark_writes_a_table_with_a_member_that_is_not_null`.

## What it cost

Those Delta tables get their rows through Spark's tasks. No format or message changed.

## The attempt to break it

An independent review wrote a column with a foreign physical name, with that of another column, and with a field id, to Parquet, Delta and Iceberg, and joined each table again. It did the same with a member of a struct in an array, in Parquet and Delta.
All 11 cases had the same rows with the plugin as without it, and so had 150 random queries on new seeds, in which lazyjoin completed 116 joins. Each new test passed four times on a loaded machine. No existing check was changed.
