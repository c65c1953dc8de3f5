# B650: `date_diff` rounded nanoseconds into the next year

An independent review by a model found it. From the first to the last nanosecond of 2027, in a column with a zone, it gave 1 year and 365 days.

**Cause.** The operands were cast to microseconds, and a cast rounds.

**The same mistake.** About 60 expressions were compared with DuckDB, on times within half a microsecond of a boundary, with and without a zone, and before 1970. `epoch`, `epoch_us` and the cast to `TIME_NS` rounded too, where DuckDB does not.

**Fix.** Those cut the nanoseconds off, or keep them. `date_diff` with no zone still rounds, as DuckDB's does. Where DuckDB rounds and we give the true day, as in `date_trunc` and `::DATE` with no zone, nothing has changed.

**Test.** `nanoseconds_are_rounded_only_where_duckdb_rounds_them`. It costs nothing.
