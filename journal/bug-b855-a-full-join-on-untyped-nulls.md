# B855: a full join on a column of untyped nulls was refused

An existing test showed it. `a FULL JOIN b USING (x)` exited with 2, "an integer cannot meet text", if `a.x` had no type and `b.x` was text. It was a regression of [The table owns its columns](the-table-owns-its-columns.md), and was never released.

**Cause.** The planner made a column of each operand of every choice, and a computed `NULL` is stored as an integer.

**Fix.** Only a choice that assigns needs whole columns, and its nulls are no operands.

**Test.** `a_column_of_untyped_nulls_meets_any_type`.
