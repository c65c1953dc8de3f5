# B155: `max` of a column of untyped nulls was refused

A model that tried to break [the fix for such columns](leads-in-sql.md) found it. No release had it.

Such a column is stored as integers. The check that a stage makes the planned types applied that rule only to the planned side, and so saw a change from Int32 to Null. It now applies it to both, which costs nothing.
`a_column_of_untyped_nulls_meets_any_type` had selected only `max(x) IS NULL`, and now selects the aggregates themselves.

`sum`, `avg`, `stddev`, `bool_or` and `bit_or` of such a column were still refused, and so was a sum of its `max`. The planner took the column for integers, and the stage for one that allows only `IS NULL`.
An aggregate that computes now gets a null that is cast to `BIGINT` or `BOOLEAN`. One that picks has no type itself, so the same rule holds for whatever reads it.
The first try cast every argument to `INTEGER`. DuckDB disagreed twice: its `max` stays untyped, and its `bit_or` is a `BIGINT`.

`a_column_of_untyped_nulls_has_a_sum` fails without the fix, which costs nothing.
