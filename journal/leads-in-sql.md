# The testers' leads in SQL

Models that tested SQL listed these without following them up.

| Lead | Outcome |
|---|---|
| `CHAR` through a union, and in inferred filters | Both lost rows: [B117](bug-b117-chars-of-two-lengths.md). |
| INT96 keys | [B118](bug-b118-int96-keys.md) |
| `var_pop` of one NaN, `reverse`, `\pL` | [K16](bug-k16-expressions-that-differ.md) |
| A filter on a member of a struct key, with no panic | [B50](bug-b50-a-struct-key-read-with-other-levels.md) |
| A union of untyped nulls with text was refused | Fixed, and so are joins and `coalesce`. pandas writes such a column when it has seen no value. The planner now gives it the type of a bare `NULL`. `a_column_of_untyped_nulls_meets_any_type` fails on 18353fb6. |
| A scalar subquery of a struct was refused with the planner's own expression | It is refused by name, with the form that works. |
| An `ASOF` join with a further condition was refused with no reason | The error and the manual state the rule. |
| A folder `month=09` is refused beside an integer | No bug. It is text, and SQL here casts no column of text unasked. The error says so. The manual's sentence was about `--on`, and now names that. |
| `avg` of a timestamp, and a union of structs with another order of fields | Both are refused by name. They would be new SQL. |
| Three large statements took a minute | Not followed up, since the statements were not named. |
| fastparquet reads its categoricals back as plain values, and failed on three files | Not run. pyarrow read the same from the input and the result. |
