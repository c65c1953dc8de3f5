# New: a folder with an offset did not equal its own text, and an escaped name stayed escaped

## How it showed

fastparquet writes folders such as `at=2027-01-02T04:00:00+01:00`. A comparison with DuckDB showed that lazyjoin read that as a plain 03:00. Since [W9](bug-w9-filters-differ-from-duckdb.md), a filter ignores the offset
of text that is compared with a plain timestamp, so `at = '2027-01-02T04:00:00+01:00'` meant 04:00 and could keep no row. That last step was read, and not run.

And pyarrow and DuckDB write a column `seen at` as `seen%20at=…`, which became the column's name.

## The cause

The folder's time was converted to UTC, but its type did not say so. Only a folder's value was decoded, and not its name.

## The fix

A column in which some time has an offset other than zero is a `TIMESTAMPTZ`. DuckDB drops the offsets instead, which makes different instants equal.
Names are decoded, as in pyarrow (`rows/partition_values.rs`).

## The tests

`a_folder_with_an_offset_equals_its_own_text_and_an_escaped_name_is_decoded`.

## What it cost

Such a column has another type or name than before, in tables that are attached from now on. No format or message changed.

## The attempt to break it

An independent review loaded a folder that mixes offsets, plain times, and escaped and plain names. Its filter kept the right row, but the fix had made `cat` fail on such a table, because the
value and the column spelled UTC differently. A partition value is now cast to its column's type, and `a_folder_whose_name_has_a_time_with_an_offset_is_streamed` shows it.

`export` writes `seen%20at=x` as `seen at=x`, which reads back the same. DuckDB does not decode names, so only that spelling gives it the table's column, and `an_escaped_name_of_a_partition_column_is_exported_as_the_same_column` shows it for DuckDB and lazyjoin.

A second review compared about 110 folders with DuckDB's reading of them, and found three siblings. A time with an offset and no seconds was converted to UTC, but kept the plain type. Times
that differ in their nanoseconds, or by a leap second, became one value, and are now text. And `day=1/day=2` gave 2 where DuckDB gives 1, and is now refused. The tests are
`folders_with_different_times_never_give_one_value` and `a_path_that_gives_a_column_two_values_is_refused`. Tables that are already attached keep their types.
