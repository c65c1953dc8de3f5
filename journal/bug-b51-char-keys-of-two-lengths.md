# B51: in `sql`, `CHAR` keys of different lengths matched nothing

A model that reviewed the release from its manual found it, and so did one that tested queries. A `CHAR(5)` key matched no `CHAR(3)` key, though it did in `join` and in a filter. It exited with 0.

Keys of two types are wrapped in `coalesce`, so that they meet as in `=`. The value of that is plain text, whose spaces count.

Two `CHAR`s are now trimmed instead. Leaving them bare would also pad them, but a column that is a key twice is wrapped again later. Lookups, `ASOF` and subqueries get their keys from the same place.
That includes `IN (subquery)`, for which the tester saw Spark not pad. It follows `=` here, as the manual says.

A `UNION` of two lengths is plain text, so `code = 'BG'` above it finds no padded row, where the tester got one from Spark. That is unchanged, since no expression yields a `CHAR`.
By reading, no filter is carried from a `CHAR` key to a string key: that is done only between equal types.

`char_keys_of_two_lengths_are_compared_at_the_greater` in `cli/tests/binary/query_types.rs` fails on 48ea14f5.
