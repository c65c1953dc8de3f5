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

## Inside a struct or a list

Such a key kept all its digits at first, since no expression can rebuild a nested value. To refuse it would have refused `SELECT DISTINCT *` of any such table from Hive or Impala, whatever its values.

A projection now copies the value leaf by leaf, and cuts each INT96 in its entries (`schema/recoding.rs`), by the same means as [B175](bug-b175-a-full-join-using-a-struct.md). Nested values have no least, so a group yields the cut one, as DuckDB does.
The planner goes by types here too, and all lists have one type to it. So if one list has such an INT96, every list that is a key is copied. That costs a stage for each side of a join.

## The tests

`an_int96_is_compared_in_microseconds_as_a_key_and_as_a_group` fails on 18353fb6, and `an_int96_is_compared_in_microseconds_inside_a_struct_or_a_list` without the second fix.
