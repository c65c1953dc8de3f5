# B1005: under grouping sets, a group within `NOT IN` is not seen

A model that tested the fix of [B648](bug-b648-a-group-known-by-its-spelling.md) found it. With `ROLLUP (lane IN (1, 2), lane)`, `lane NOT IN (1, 2)` is null in a subtotal, where DuckDB has the group's opposite.
So it goes with `NOT BETWEEN`, and with `CASE lane WHEN 1` beside the group `lane = 1`. 8c22211a differs too, for the `NOT IN` and the `CASE`.

**Cause.** DuckDB's parser expands these operators, and then finds the group in their parts. `resolve/spelling.rs` doubts only the parts that are written.

It is open. It needs the column to be a group too. Write `NOT (lane IN (1, 2))`.

**Test.** `a_not_in_is_computed_from_the_group_that_it_negates`, which is expected to fail.
