# A review of a result's indexes

A wrong bound, page location or Bloom filter makes a reader lose rows without an error. So a model that had not written
[the indexes](result-indexes.md) read them, and compared filtered reads with the same filter applied after a whole read.

## What was compared

The 51 results came from all six kinds of join, with no cluster and on one with 16 MiB for each worker, as folders, partitioned, and in Delta and Iceberg.
Their columns were of over 40 kinds, with NaNs, both zeros, pages of nulls, long strings, nested values, rows of 5 MB, a key of 500,000 rows and 800 columns.
The filters were `=`, `<`, `>`, `IN`, `IS NULL` and `IS NOT NULL`.

| Reader | Before the fixes below | After them |
|---|--:|--:|
| DuckDB 2.0 | 10,764 | 5,186 |
| Polars 2.2 | 10,761 | 5,184 |
| pyarrow 27 | 10,689 | 5,140 |
| Spark 4.1, on the files | 903 | 328 |
| Spark 4.1, through Iceberg | 103 | |
| deltalake | 175 | |
| lazyjoin, with `--left-where` | 117 | 117 |

None showed a wrong bound, location or filter. Both faults appeared only with older readers, which the tests do not pin: DuckDB from 1.2 and Polars from 1.31.
A file that follows the specification is not enough, so a change to the footer should be tried on those too.

## What was fixed

**DuckDB 1.5 found no row for a binary key.** It looks up a blob's escaped text in the Bloom filter. Each of 1.5.0, 1.5.1, 1.5.2 and 1.5.5 missed
36 of 36 keys, and misses them in its own files too. 1.4 and 2.0 do not. Binary keys now get no filter. That includes UUIDs, which it read rightly, because they have no class of their own.

**Polars 1.31, 1.35 and 1.38 could not open a result that had a float column**, in release 0.1 too. The `parquet` crate states the newer orders
`IEEE_754_TOTAL_ORDER` and `INT96_TIMESTAMP_ORDER`, and has no option for it. Every column now states `TYPE_ORDER`, whose rules for zeros and NaNs the bounds already followed.

## What was left

| Reader | What happens | Why it stays |
|---|---|---|
| DuckDB 1.4.0 | It lost non-ASCII strings of a chunk that had a count of nulls and no bounds. | 1.3.2 and 1.4.1 do not. The chunk had a maximum that cannot be raised. |
| Polars 1.31 to 1.38 | A filtered read can panic on a `DELTA_BINARY_PACKED` column with nulls. | It does on pyarrow's files without statistics, and on those of release 0.1. 2.2 does not. |
| Polars 1.31 to 1.38, pyarrow 27 | A filter on fixed-length binary, or in pyarrow on a UUID, raises an error. | It does on pyarrow's own files. |
| Spark through Iceberg | `x > 3` skips a file whose only greater values are NaNs. | It does in a table that Spark wrote. |
