# W6: equal INT96 keys did not match, and some lost precision

## How it showed

Two files each had the key 1965-03-04 05:06:07 as INT96. DuckDB joined them, and lazyjoin gave no row. And after a full join of an INT96 key
in milliseconds to one in microseconds, Polars read 08:00:00.000500 as 08:00:00. A full join to an ordinary timestamp in nanoseconds lost digits too.

## The cause

An INT96 is a day and a number of nanoseconds. For a time before 1970, some writers store the next day and negative nanoseconds. Keys that
were stored alike on both sides were shipped and compared as their twelve bytes.

pyarrow notes a unit beside an INT96 column, and readers cut each value to it. The result's key took that note from one side, though it had the values of both.

## The fix

Every INT96 key is converted as it is read, to its day and the nanoseconds since that day's midnight (`rows/input/convert.rs`). An INT96 key of a
full join is marked with the finer unit of its two sides (`rows/schema/key.rs`). If a reader could not hold some value in that unit, as with the
year 9999 in nanoseconds, the join fails with exit code 2.

To look for siblings, columns of integers, decimals, text, bytes, dates, times and timestamps from pyarrow, pandas, Polars and DuckDB were
joined in pairs, and read back with the first three. That found only what [W8](bug-w8-column-metadata.md) describes.

## The tests

`both_forms_of_an_int96_before_1970_are_one_key` and `an_int96_key_of_a_full_join_has_the_finer_unit_of_its_sides`.

## What it cost

Each INT96 key takes one more conversion, which was not measured. Such a key is written in the usual form, whichever form its input had. The full join
that is now refused used to give wrong values. No format or message changed.

## The attempt to break it

An independent review ran 692 inner and outer joins between keys of pyarrow, fastparquet, Polars and DuckDB, with INT96 in four units and with none, and read each
result with pyarrow and Polars. No match was lost and no key was changed. On a cluster that lost a worker, an INT96 key with times before 1970 also gave DuckDB's rows.

It found one sibling: [an INT96 lost its nanoseconds on its way into a Delta or Iceberg table](bug-new-int96-loses-nanoseconds.md). The fix changed no existing test.

A second review joined over 10,000 random pairs of tables, with keys of every type from five writers, and compared each result with a model of the join. It found [one lost match](bug-new-a-widened-key-matches-nothing.md), which had another cause.
The key of a full join between an INT96 and nanoseconds is an INT96, which DuckDB reads only to the microsecond. The file has every digit, as pyarrow and Polars show, and no other type also holds the year 9999, so that was left.
