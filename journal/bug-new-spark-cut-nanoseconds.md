# New: nanoseconds were cut from a declared timestamp, where Spark refuses the file

## How it showed

A Parquet file had timestamps in nanoseconds, and the user's schema declared a `TIMESTAMP`. Spark fails on that file. The plugin cut the values to microseconds, so keys that differ matched, and there was no error.
The command did the same with such a file in a Delta table. [A differential review](differential-review.md#a-fourth-review-of-the-spark-plugin-and-deltas-features) had noted it.

## The cause

Any declared schema was taken to say that further digits do not count. Spark drops them only from an INT96.

## The fix

They are dropped only from an INT96, and from a column that is found by its field id, as Iceberg's are (`rows/schema/mapping.rs`). Any other value that has them fails the join with exit code 2, and the plugin gives the join back to Spark.
A file whose nanoseconds are all whole microseconds is still read.

## The tests

`test_nanoseconds_are_not_cut_to_fit_a_declared_timestamp`, which fails without the fix, and `a_data_file_is_not_read_without_its_nanoseconds`.

## What it cost

A join that used to cut such values now fails. No format or message changed.

## The attempt to break it

Not yet made.
