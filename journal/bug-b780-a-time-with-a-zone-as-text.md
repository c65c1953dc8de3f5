# B780: a `TIMETZ` lost its `+00` as text

An independent review by a model found it. A Parquet time that is adjusted to UTC gave `10:00:00` as text, and `10:00:00+00` in DuckDB. Adding it to a date gave a timestamp with no zone, and a result lost the mark.

**Cause.** Schemas dropped the mark, so that the files of writers who disagree on it could be one table.

**Fix.** A node keeps the mark, and only the comparison of two files ignores it. The evaluator has a declared type for such a time, as it has for JSON. Where it meets a plain time, which DuckDB refuses, the result is plain, as it was.

**Test.** `a_time_with_a_zone_keeps_its_offset_as_text`.

**Cost.** Some old writers mark every time, which now has `+00` as text, as in DuckDB. A table that an earlier release attached stays plain until it is attached again.
