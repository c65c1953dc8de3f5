# New: a filter skipped rows by the statistics of fastparquet

## How it showed

fastparquet wrote a categorical of the numbers 3, 1 and 2 with `stats=True`. `--left-where "v = 1"` found no row, and the join exited with 0. DuckDB found the row.

## The cause

fastparquet states a categorical's first and last category as its minimum and maximum, and the row group was skipped by those. With `has_nulls=False`, it can also count nulls that it has not stored.

## The fix

No statistics are used in a file whose footer names fastparquet as its writer (`rows/input/statistics.rs`). The statistics of pyarrow, Polars, DuckDB and `deltalake` were compared with the values of random columns too, and were true.

## The test

`the_bounds_that_fastparquet_states_for_a_categorical_skip_no_row`, on a file that fastparquet wrote. It fails without the fix.

## What it cost

A filter reads every row group of such a file. That was not measured. No format or message changed.

## The attempt to break it

An independent review read the fix, and ran its test. Such a file is treated as one whose statistics cannot be decoded, so it can only be read more fully, and is never refused. It found no fault.
