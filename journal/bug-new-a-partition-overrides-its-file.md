# New: an Iceberg partition's value replaced the values in its files

## How it showed

An independent review compared random histories of Iceberg tables with pyiceberg 0.12, and then tried related cases by hand. In each of these the join exited with 0, and pyiceberg read the true values:

- A table was partitioned by a double, and pyiceberg deleted a row. lazyjoin then read 0.1 as 0.10000000149011612.
- `add_files` imported a file whose partition column had one value and some nulls. lazyjoin gave every row that value.
- It imported a file with no statistics. lazyjoin gave every row a null.

## The cause

The column of an identity partition was taken from the manifest, as Spark takes it, and never from the file. Iceberg's specification asks for that only if the file lacks the column.
pyiceberg reads a manifest's doubles as floats, and writes them back so. Its `add_files` takes a partition from the footer's minimum and maximum, which leave out nulls and NaN.

## The fix

The manifest's value is used only if the file has no size or count for the column, or its null count agrees with that value and it is not a float (`storage/iceberg/input.rs`).
Pruning allows for the rounding of a double, and `--replace-partitions` finds a rounded partition by its file's bounds, so that the old rows do not stay beside the new ones.

A filter missed the same rows: `depot IS NULL` left out a file that `add_files` had put in the partition `OSL`, as it does in pyiceberg. So a partition no longer proves that a stored column has no null or NaN,
and the null partition proves nothing of it (`storage/iceberg/ranges.rs`). The file's own statistics decide. A bucket is still trusted, since `add_files` refuses to find one from statistics.
It gives a file that has none the null bucket, so a filter on that column leaves the file out. That is a known issue, and `a_filter_finds_the_rows_of_a_file_that_was_imported_into_the_wrong_bucket` is expected to fail.
The entry looks like that of a true null bucket in a table that keeps no metrics. A first fix distrusted both, and so opened files that the Iceberg trial demands to be pruned.
`--replace-partitions` still replaces such a file whole, with the partition that it is listed in.

## The test

`a_double_that_a_manifest_has_rounded_is_read_filtered_and_replaced_by_its_true_value` and `an_imported_file_keeps_the_values_that_its_partition_leaves_out`, which fail without the fix.

## What it cost

The statistics of identity columns are decoded from each manifest, and such a column is read from the file in the cases above. There only comparisons prune files by it, and not any expression.
A filter for nulls opens every manifest, and any filter opens those that have a null partition of its column. None of this was measured.
On such a table the command now differs from Spark. The Spark plugin's lists of files are unchanged. No format or message changed.

## The attempt to break it

Not yet made.
