# B780: a `TIMETZ` loses its `+00` as text (open)

An independent review by a model found it. A Parquet time that is adjusted to UTC gives `10:00:00` as text, and `10:00:00+00` in DuckDB.

**Cause.** The evaluator has one type for both kinds of time.

**Not fixed.** It needs a declared type of its own, as [a geometry](bug-b651-an-endless-series-and-a-geometry-as-text.md) has, with rules for unions, keys and assignments. Some writers mark every time as adjusted, so refusing the cast would break ordinary statements. No code was tried.

**Test.** `a_time_with_a_zone_keeps_its_offset_as_text` is expected to fail.
