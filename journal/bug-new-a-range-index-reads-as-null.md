# New: an index of pandas was null in some files of a folder

## How it showed

Two frames were written with `set_index("id").to_parquet(…)` into one folder, with the ids 1, 2, 3 and 4, 5, 9. A join on `id` matched only the last three rows. It warned that the files differ, and exited with 0.

## The cause

pandas 3 turns evenly spaced integers into a `RangeIndex`, which it stores only as a start and a step in the footer. So the first file had no column `id`, and a column that a file lacks is null.

## The fix

A table's schema notes the names of such indexes, and files are not made one table if another of them stores a column of that name (`rows/schema/evolution.rs`). The error says to write them with `index=True`.
An index with no name, one that the file also stores as a column, and a file with no rows are not noted. If no file stores the index, the table has no such column, as before and as in DuckDB.

## The test

`an_index_that_some_files_have_only_as_a_range_is_not_read_as_nulls`, through `attach` on a disk and in S3, `load` and a local join. It fails without the fix.

## What it cost

Such a folder is refused even if the join would not have read that column. A schema with such an index has one more key in its JSON, and earlier schemas are read as they were. A table that was attached or loaded earlier keeps its nulls.

## The attempt to break it

An independent review joined 18 folders of pandas, fastparquet and Polars with 0e7bf43 and with the fix. They had indexes with and without names, with `index=True` and `index=False`, also as a column or a folder, with Dask's name for one, with empty files and with `partition_cols`.
Sixteen gave the same rows and metadata. The two that are now refused are those that had false nulls. Dask and Spark themselves were not run. Spark writes no document of pandas.
0e7bf43 also attached and loaded all 18. On the same disks, the new build joined and streamed those 36 tables with the same rows.
