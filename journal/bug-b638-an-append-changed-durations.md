# B638: an append kept the number of a duration, and changed its unit

**Who found it.** An independent review by a model, on the binary of 8c22211a.

**How it showed.** One hour in microseconds read as 3.6 s in a table of nanoseconds, and the other way round as 41 days. Lists of durations did the same.

**Cause.** Only a column's Arrow hint has the unit, and the conversion went by Parquet's types. The check that was meant to refuse durations asked a question that was true of them.

**Fix.** The mapping of a result to a table scales durations at any depth, and fails on a value that would lose digits.

A plain integer still goes into a duration as it is, as in DuckDB, which sees both as `BIGINT`. Computed durations were [B851](bug-b851-a-computed-duration-keeps-its-number.md).

**Test.** The trials `columns-edits`, `columns-computed` and `columns-refused`.
