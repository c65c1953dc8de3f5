# B741: the Spark plugin commits false bounds to Iceberg

It was found by a model that tested the release binary.

**How it showed.** The workers wrote a join of 300,000 rows to an Iceberg table for Spark. A double column had one NaN, and 40 values of 1e6
in the same row group. The manifest's upper bound was 99. `WHERE kg = 1e6` found no row, and Spark's `DELETE WHERE kg < 1000` dropped the
file, with the 41 rows that did not match. With no NaN, or with the plugin off, both were right.

**The cause.** `IcebergWrite.describe` has Iceberg make a file's metrics from its footer. lazyjoin leaves out the bounds of a row group with a
NaN, but states its nulls. Iceberg takes such a group for one of only nulls, and makes the file's bounds from the other groups. It also gets no
count of NaNs that way. lazyjoin's own commits to Iceberg and Delta leave such a file's bounds out, and are right.

**The fix.** `IcebergMetrics` still has Iceberg read the footer, so that the table's metrics modes and truncation hold. A column then keeps its
bounds only if the job's file list shows bounds for all of its values, and no NaN. That list also gives the counts of NaNs. The rules are those of
[lazyjoin's own commits](bug-k17-readers-that-lose-rows.md). To keep the bounds of the other values, as Spark's writer does, was rejected: Iceberg then
skips a NaN for `kg > 1e7`.

**The same mistake elsewhere**, tried with the plugin before the fix, on Spark 4.1.4 and Iceberg 1.12:

| Where | Outcome |
|---|---|
| A float in a struct | Wrong too, and fixed. |
| Text or bytes whose upper bound cannot be cut | Right. Such a row group has no statistics at all, and Iceberg then gives up on the column. The new rule covers it anyway. |
| The plugin's Delta writes | Right. They take the statistics from the file list. |
| The plugin's Parquet writes | Right. Nothing is committed but the files. |
| Iceberg's `add_files` of such Parquet files | Wrong, but also for files that Spark alone wrote. The fault is Iceberg's. |

**Mending a table.** A suspect file has `readable_metrics.COLUMN.upper_bound` and no `nan_value_count` in the table's `data_files`.
`rewrite_data_files` with `rewrite-all` mends it, and `rollback_to_snapshot` first brings back what a `DELETE` took. We ran both on a damaged
table, which then had its 300,000 rows and found the 40.

**The cost.** A file with a NaN is not skipped by that column. The driver holds two more numbers for each column of each file until the commit.

**The tests** are `test_the_bounds_of_a_file_hold_for_row_groups_that_have_none` and `test_a_file_has_no_more_statistics_than_its_table_asks_for`.
