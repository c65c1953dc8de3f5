# B852: `nullif(t.k, 1)` was not the group `nullif(k, 1)`

A model that tested the binary found it. With `ROLLUP (nullif(k, 1), k)`, `nullif(t.k, 1)` was null in each subtotal. Without `k` among the groups, the statement was refused. `if` and `date_add` did the same. It was a regression of [B648](bug-b648-a-group-known-by-its-spelling.md), and was never released.

**Cause.** DuckDB expands a macro only if it is no group. The resolver decided that by looking for the call's text in that of `GROUP BY`, so a table's name, quotes or brackets made it miss.

**Fix.** A macro stays whole if `GROUP BY` calls it at all. Whether it is a group then goes by its resolved columns.

**Left.** If `GROUP BY` has both a `nullif` and the `CASE` that another `nullif` expands to, that other one is not taken for the `CASE`. The groups are resolved after the items, which they may name, so the exact test is not at hand.

**Test.** `under_grouping_sets_an_expression_is_a_group_exactly_if_it_is_in_duckdb`.
