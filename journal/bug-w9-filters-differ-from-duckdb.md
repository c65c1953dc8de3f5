# W9: more filters differed from DuckDB

## How it showed

In 0.1, `'1530'` was read as a time of day, `trim` left some of Unicode's spaces, and `INTERVAL 1.5 HOUR` and several casts of text had other
values than in DuckDB. Those had since been fixed or refused, but others remained, and the documents listed some of them as known differences:

- An offset in text counted when that was cast to a plain `TIMESTAMP`, or compared with one. DuckDB ignores it there.
- `infinity` was an ordinary number in casts and arithmetic, and the parts of distant years were null.
- Each bound of `BETWEEN` was compared in its own type, and not in the type of all three operands.
- `floor` of an integer was an integer and not a double, a UUID was compared as text, and malformed numbers and times were read differently.

Of 615 random expressions, 16 had a wrong value on some row.

## The cause

Arrow's kernels and a few simplifications stood in for DuckDB's rules. In particular, timestamps with and without a zone had one type.

## The fix

Filters now have DuckDB's types `TIMESTAMPTZ` and `UUID`. Casts, parts and arithmetic of times are in `predicate/time.rs`, which knows the infinities. `BETWEEN` finds one type
for its operands. What would still differ is refused with exit code 2. [expressions.md](../docs/reference/expressions.md) lists that, and the few cases in which DuckDB's own answer is wrong.
One of these is that DuckDB rounds nanoseconds before it takes a year, and so puts the last instant of 1969 in 1970.

Three fresh runs of the same generator then tried 5,364 expressions that DuckDB can evaluate, each on 120 rows of awkward values. 593 were refused, and the rest all agreed.

## The tests

`infinities_zones_bounds_and_uuids_mean_what_they_do_in_duckdb`, `what_would_differ_from_duckdb_is_refused` and `every_cast_and_function_gives_the_value_that_duckdb_gives`.

## What it cost

**A filter that compares an INT96 or other zoneless column with text that has an offset keeps other rows than before.** It must say `TIMESTAMPTZ '…'` for the offset to count.
Some filters that used to run are refused, such as `LIKE` on a UUID without a cast, and `a = b IN (c)` without brackets. The speed of the new date arithmetic was not measured. No format or message changed.

## The attempt to break it

An independent review compared 1,276 random filters and 574 joins on computed keys with DuckDB. They cast and compared 15 types, in row groups and files of two rows, so that statistics
decided much, in plain Parquet, Delta and Iceberg. None differed. Another 143 were refused, nearly all for a cast between a boolean and a float or decimal, or of a float to text.

The fix had brought one wrong answer: [a folder with an offset no longer equalled its own text](bug-new-folder-with-an-offset.md).

Two existing tests had changed. One was split into a helper, with the same checks. The other puts brackets round `id > 1`, so that it still reaches the limit that it is about. Neither is weaker.

A second review compared the values of over 10,000 random expressions with DuckDB's, and 219 that were written to try the grammar. The random ones differed only in listed cases. The others showed two wrong answers,
which are now refused. DuckDB casts a column of JSON by what it stands for, so that `"5"` gives 5. And it heeds the offset of text that is compared with a time of day which is adjusted to UTC.

That review also took two entries off the list of differences, since DuckDB was not shown to be wrong in them. Letters now have the cases of Unicode 15, and text in a list with both a `TIMESTAMP_NS`
and a `TIMESTAMPTZ` is refused. In the four entries that are left, DuckDB gives a value that is not the true one. The tests are `every_letter_has_the_cases_that_it_has_in_duckdb` and four more cases of
`what_would_differ_from_duckdb_is_refused`. The cost is that such filters, and any comparison of a time of day with text that has an offset, must be written with a cast.
