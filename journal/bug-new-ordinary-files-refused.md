# New: ordinary files were refused, though they can be joined rightly

## How it showed

Each of these failed with exit code 2.

- A folder in which one file had only nulls in a column, or only empty lists. pyarrow, pandas and Polars then write no type for it.
- A key of that kind, against any other key.
- A folder whose timestamps differed in unit, or were INT96 in some files and microseconds in others.
- An Iceberg table to which pyiceberg had appended `uint32` or `uint64`, and Iceberg or Delta tables made from files with unsigned integers, JSON or fixed-size binary. These were called corrupt.

## The cause

No rule said how those types become the table's.

## The fix

Nulls of no type are read like a column or member that the file lacks. Timestamps take the finest unit. Unsigned integers are read as the table's signed type (`rows/schema/`).
Each conversion is exact, and a value that does not fit fails the join.

A later review found more of these, which are now joined too. pyarrow stores seconds as milliseconds, and `date64` as days, and names the former in its Arrow schema, as it does
the unit from before `coerce_timestamps`. That name no longer keeps a file from being widened. Times of day and durations take the finest unit, signed and unsigned integers a signed type,
and integers beside doubles a double, as pandas writes them when one is missing. A value that such a type cannot hold exactly fails a join, `cat` and `export`.
`cat` and `head` also refused an INT96 from fastparquet, which ends each page with eight zeros. Those are now cut off before Arrow's reader sees them (`client/read/batches.rs`).

Still refused are files of one folder that disagree on what a column is: a decimal and another kind of number, an integer and a 32-bit float, which DuckDB would round to that float, a duration and an integer, or an INT96 and a timestamp with no zone.
So is a Delta table that declares a `byte` or `short` over unsigned integers of that width.

## The tests

`nulls_of_no_type_take_the_type_of_the_other_files_or_of_the_other_key`, `timestamps_in_different_units_take_the_finest_or_fail_if_it_cannot_hold_them`,
`files_that_differ_only_in_a_unit_or_a_sign_are_one_table`, `signed_and_unsigned_integers_take_a_type_that_holds_both`,
`integers_beside_doubles_and_durations_in_two_units_keep_their_values_or_fail`, `an_int96_that_fastparquet_wrote_is_streamed`, `an_int96_beside_microseconds_keeps_its_value_or_fails` and `unsigned_integers_in_the_files_of_signed_columns_keep_their_values_or_fail`.

## What it cost

No format or message changed.

## The attempt to break it

An independent review made over 600 folders whose files differ in a timestamp's unit, zone or storage, or in having nulls of no type, flat and nested, as values and as keys of a full join.
About 300 were joined, with pyarrow's values. The others were refused with exit code 2, mostly for mixing zoned with plain times, seconds or pyarrow's INT96. `cat` refuses a time that the finest unit cannot hold, and a list whose
element has no type in some file. The conversion of unsigned integers was only read.

A second review found that this fix had brought [a lost match](bug-new-a-widened-key-matches-nothing.md).

## A third review

It compared `cat`, `head`, Python's `read`, `export` and filtered joins with an exact model, on folders that mix units, signs, and integers with doubles. They were loaded or attached, some through links, on four workers.
It found no wrong value, but [a load could commit a table that could not be read](bug-new-a-load-that-cannot-be-read.md).

One check was changed by the widening, since it had demanded the refusal of integers beside doubles. Two other refusals took its place.

It ended with a pass on fresh seeds, after its own fixes, with no cluster and on four workers of 16 MiB:

| What was compared, with DuckDB, pyarrow, Polars or an exact model | Count |
|---|--:|
| Joins of tables of many or mixed types | 2,441 |
| Those of them that were large and mixed, and took several passes | 63 |
| Filters and expressions | 1,823 |
| Folders with globs and partition values, each read in several ways | 81 |
| `cat`, `export`, Python's `read` and `head` | 2,048, 1,099, 291 and 192 |

None of lazyjoin's values was wrong. Five comparisons differed, all with DuckDB. Two are [listed differences](../docs/reference/joins.md) of filters: the month of a time in nanoseconds, and `coalesce` of decimals beyond 38 digits.
In three, DuckDB read a result's key less exactly than pyarrow did: one [INT96 with nanoseconds](bug-w6-int96-keys.md), and two decimal keys joined to one of 50 digits, which it reads as doubles.
