# B651: a series up to `infinity` was empty, and a geometry as text gave its bytes

An independent review by a model found it. **The series** counted its rows by `epoch_us`, which is null for an infinity. It now fails, as in DuckDB.

**The geometry** was a `BLOB` to the evaluator, so a cast, `||` and `string_agg` gave `\x01\x01…` for `POINT (10 59)`, and a comparison with such text was false.
It now has a declared type, which cannot become or meet text. Writing that text would be a new feature. `g::BLOB` gives the bytes, and joins and groups are as they were.

**Beside them,** `round(x, -20)` of the greatest double gave 0, and now leaves it as it is.

**Tests.** The last three of `query_values`. They cost nothing.
