# B118: INT96 keys have nanoseconds, and expressions do not

A model that tested queries noted it. In `sql`, two INT96 values within one microsecond are equal in an expression, as in DuckDB, but not as keys or groups. Keys and groups compare stored values, and an expression cuts them, since 64 bits of nanoseconds end in 2262. Spark writes no such digits.

It is open, and no fix was built. Cutting only the keys would double rows, since a subquery is grouped by the keys on which it is then joined. Cutting the groups too would change how their columns are stored.
A fix could group by the cut value, and yield the first stored one.

`an_int96_is_compared_in_microseconds_as_a_key_and_as_a_group` is expected to fail.
