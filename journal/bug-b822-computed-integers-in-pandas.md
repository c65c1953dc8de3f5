# B822: pandas rounds a statement's integers if one is null

It was found by a model that tested the release binary.

**How it showed.** `to_pandas()` of `SELECT nullif(v, 3) FROM t`, or of `SELECT v FROM t UNION ALL SELECT NULL`, gave 9007199254740992.0 for 9007199254740993.

**The cause.** A computed column has no entry in the `pandas` document, and the union keeps its first branch's `int64`. pyarrow then reads nulls as floats.

**The fix.** `query`, `to_arrow` and `to_pandas` hold all rows, so they declare `Int64` for just those columns that have a null and a value beyond 2^53. To declare it for every computed
integer would have changed the dtype of each `count(*)` in users' programs. It costs one pass over each such column that has a null.

pandas still rounds such a column if it reads an export or Ray's batches by itself, as it does with DuckDB's files. `dtype_backend="numpy_nullable"` prevents that.

**The test** is `test_pandas_does_not_round_computed_integers_beside_a_null`.
