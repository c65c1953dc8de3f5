# B118: INT96 keys have nanoseconds, and expressions do not

A model that tested queries noted it. In `sql`, two INT96 values within one microsecond are equal in an expression, as in DuckDB, but not as keys or groups. Keys and groups compare stored values, and an expression cuts them, since 64 bits of nanoseconds end in 2262. Spark writes no such digits.

## The fix

| Option | Verdict |
|---|---|
| Cut only the keys | That doubles rows, since a subquery is grouped by the keys on which it is then joined. |
| Cut the column as it is scanned | `SELECT *` would lose digits and the zone, which it keeps today. |
| **Compare the cut value, and yield a stored one** | Chosen. |

Keys, groups, `count(DISTINCT)`, and the partitions and orders of `row_number()` take the column through an expression (`Planner::sql_value`). A group yields the least of its stored values.
The planner does not trace which columns come from an INT96. If any table of the statement has one that is not known to be in microseconds, as Spark's are, it treats every plain `TIMESTAMP` so.
Such a statement may take one more stage. `join` compares all digits, as before and as its manual says.

An INT96 inside a struct or list that is itself the key still has all its digits. No expression can rebuild a nested value, and the scan's conversions apply to the keys of a join but not to groups, which is the first option above.

## The test

`an_int96_is_compared_in_microseconds_as_a_key_and_as_a_group` fails on 18353fb6. Its nested case is expected to fail.
