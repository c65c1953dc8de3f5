# What statistics prove

## The problem

Two filters lost rows with exit code 0. One file had a `uint64` minimum above its maximum, as older Polars wrote them. One Iceberg manifest had a maximum cut to milliseconds, as UniForm copies it from Delta.
Delta's reader already allowed for the second, and Iceberg's did not. There were three readers of statistics, each with its own list of suspicions, although converters copy statistics from one format to another.

Statistics are used in six places: Parquet row groups, Delta's `add` actions, Iceberg's entries, its manifest summaries, the bounds of its delete files, and the conflict checks of its writes.
The page index is not read. File lists have no statistics but a count of rows.

## The choice

| Option | Verdict |
|---|---|
| Add the two missing checks where they showed | It leaves three lists that drift apart. Trying each reader's cases on the others found more wrong answers, which are in the table below. |
| Trust only footers, and open every file | Footers can be wrong too, and a large table's planning depends on not opening them. |
| One function from stated statistics to proven bounds | Chosen: `Statistics::bounds` in `predicate/src/statistics.rs`. A reader decodes, and drops only what its own format shows to be false. |

Iceberg compares its own literals, since one data file may be held against 20,000 delete files. So its bounds go to Arrow arrays and back once for each entry, and not for each comparison.

## The rules

| Stated | Proves | Because |
|---|---|---|
| A minimum above the maximum | nothing | A signed order on unsigned numbers always shows like this when it matters. |
| One end alone | nothing | The check above needs both. This loses the pruning by a minimum whose maximum a writer left out. |
| NaN at either end | nothing | A comparison with NaN spoils the other end too. Before, only the NaN was dropped. |
| A float's maximum | nothing without a count of zero NaNs | NaN is the greatest float in SQL. The two zeros compare equal, so they need no rule. |
| A text that is not flagged as exact | its part before U+007F or any character from U+E000 on, as a prefix | It covers a cut with or without U+007F or U+FFFD appended, a cut inside a character, and Java's order. |
| A time in a table's metadata | itself, give or take the largest of a second, millisecond or microsecond that divides it | Writers cut, and not always downwards. Delta's reader had allowed 61 s for every time. That now holds only before 1973, when offsets had seconds. |
| A date or time before 1901, there | only that it is before 1901 | An import may have copied it from a footer in Spark's legacy calendar. This was reasoned, and not seen. |
| As many nulls as rows, beside a bound | nothing | They contradict each other. |
| Statistics that contradict the file's partition | nothing, by either | An entry of a Hive file counted a column that the file lacks as all null. |
| Equal bounds on a position delete's paths | one data file, only if they end in `.parquet` | Cut to a prefix, they named no file, and the deleted rows came back. |
| No rows | nothing | Such a file was never scanned. Its footer is now read. |

`tightBounds` needs no rule: deleted rows only widen bounds, and a count of nulls is used only at zero and at all rows, as the protocol says.
Widened types need none either. Iceberg's crate decodes four bytes as the narrower type, and a date under a timestamp fails to decode, which gives no bound.
Manifest summaries of UUIDs had been used by the conflict check, although Java orders them as signed. They now give no bounds.

## Writers that no rule can catch

Some statistics are false and consistent, so only the footer's writer tells. pyarrow 10.0.1 gave a dictionary column of `b, c, z, a` in two chunks the bounds `b` and `c`, and `s = 'z'` lost its row.
That file is in the tests. Arrow's own reports say that releases before 6 counted no nulls in such a column. So the statistics of byte columns from Arrow before 11 are dropped, as all of fastparquet's are.
A footer with no column orders gives bounds only for signed types, as the format says.

The same false bounds, once an import has copied them into a manifest, are believed. Nothing there names the writer.

## The tests

`cli/tests/binary/statistics.rs` has 17 inputs. Apart from Arrow's file, their writers are imitated by editing what pyarrow, pyiceberg and `deltalake` wrote. The cost in pruning was not measured.

## The writers that are believed

As of release 0.2.

a plain or cast column, under any `AND`, `OR` and `NOT`; not for `LIKE`, for struct fields or inside functions. Statistics that contradict themselves are ignored, and so are
those that fastparquet wrote, or that Arrow before release 11 wrote for strings and decimals.
A count of no nulls is believed only in a footer of parquet-mr from 1.10, Arrow from 6, parquet-rs, DuckDB, Polars or lazyjoin, or in the manifests of an Iceberg table that has imported no files. A join never
opens a file whose hive-style folders rule the predicate out, whatever the expression. The leader
spends at most 200,000 operations on that for each side, and any further folders are checked by the scans.
