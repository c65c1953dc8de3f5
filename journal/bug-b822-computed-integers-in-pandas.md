# B822: pandas rounds a statement's integers if one is null

It was found by a model that tested the release binary. It is open.

**How it showed.** `to_pandas()` of `SELECT nullif(v, 3) FROM t`, or of `SELECT v FROM t UNION ALL SELECT NULL`, gave 9007199254740992.0 for 9007199254740993.

**The cause.** A computed column has no entry in the `pandas` document, and the union keeps its first branch's `int64`. pyarrow then reads nulls as floats.

**What would fix it.** A statement should declare its nullable integers `Int64`, as an outer join does. A change to `to_pandas` alone would leave exports and Ray as they are.

**The test**, which is expected to fail, is `test_pandas_does_not_round_computed_integers_beside_a_null`.
