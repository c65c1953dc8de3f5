# New: nanoseconds were cut from a declared timestamp, where Spark refuses the file

## How it showed

A Parquet file had timestamps in nanoseconds, and the user's schema declared a `TIMESTAMP`. Spark fails on that file. The plugin cut the values to microseconds, so keys that differ matched, and there was no error.
The command did the same with such a file in a Delta table. [A differential review](differential-review.md#a-fourth-review-of-the-spark-plugin-and-deltas-features) had noted it.

## The cause

Any declared schema was taken to say that further digits do not count. Spark drops them only from an INT96.

## The fix

They are dropped only from an INT96 (`rows/schema/mapping.rs`). Any other value that has them fails the join with exit code 2, and the plugin gives the join back to Spark.
A file whose nanoseconds are all whole microseconds is still read.

## The tests

`test_nanoseconds_are_not_cut_to_fit_a_declared_timestamp`, which fails without the fix, and `a_data_file_is_not_read_without_its_nanoseconds`.

## What it cost

A join that used to cut such values now fails, also on an Iceberg table or a Delta table that `deltalake` converted from such files. No format or message changed.

## The attempt to break it

An independent review compared the command with Spark 4.1 on 59 Delta and Iceberg tables. Their files came from Spark, `deltalake`, pandas, Polars, pyarrow and fastparquet, with INT96, milliseconds, microseconds and nanoseconds.
Every table that Spark, `deltalake` or Polars wrote itself was still read, with Spark's values. It did not run the plugin. It mended two faults:

- **A column that is found by its field id was still cut.** Spark refuses such a Delta file, so that exception is gone.
- **An INT96 with a negative time of day was a microsecond earlier than in Spark,** if it had nanoseconds. Spark cuts that time towards zero, and now lazyjoin does too (`rows/input/convert.rs`).

Both are in `only_an_int96_is_cut_in_a_table_with_field_ids_and_it_is_cut_as_in_spark`. After that, 43 tables gave Spark's values, both refused six, and lazyjoin read six with whole microseconds that Spark refuses, and kept their values.
The other four are Iceberg tables whose files have milliseconds or nanoseconds. Spark takes those numbers for microseconds, which is wrong by a factor of 1,000. lazyjoin gives the time that the file has, or refuses to cut it. The fix changed no existing test.

A second independent review read those two changes, and joined four Delta tables of 500 INT96 values each, with times of day of both signs, on days on both sides of 1970. They were plain or in a dictionary, and a column or a struct's member.
All ten joins, with such values as keys and under a filter too, agreed with a model that cuts the time of day towards zero. It did not run Spark on them, and found no fault.
