# B183: `max` of untyped nulls was refused inside an expression

A model that tested the clients found it, in `coalesce(max(x), 0)` and `HAVING max(x) > 1`. The aggregate was planned as an integer, and made with no type.

The second fix of [B155](bug-b155-the-greatest-of-untyped-nulls.md) plans it with no type too, which costs nothing. `a_column_of_untyped_nulls_has_a_sum` has the cases.
