# B155: `max` of a column of untyped nulls was refused

A model that tried to break [the fix for such columns](leads-in-sql.md) found it. No release had it.

Such a column is stored as integers. The check that a stage makes the planned types applied that rule only to the planned side, and so saw a change from Int32 to Null. It now applies it to both, which costs nothing.
`a_column_of_untyped_nulls_meets_any_type` had selected only `max(x) IS NULL`, and now selects the aggregates themselves.

`sum`, `avg`, `stddev`, `bool_or` and `bit_or` of such a column are still refused with exit code 2, as they were before. `a_column_of_untyped_nulls_has_a_sum` is expected to fail.
