# B852: `nullif(t.k, 1)` was not the group `nullif(k, 1)`

A model that tested the binary found it. With `ROLLUP (nullif(k, 1), k)`, `nullif(t.k, 1)` was null in each subtotal. Without `k` among the groups, the statement was refused. `if` and `date_add` did the same. It was a regression of [B648](bug-b648-a-group-known-by-its-spelling.md), and was never released.

**Cause.** DuckDB expands a macro only if it is no group. The resolver decided that by looking for the call's text in that of `GROUP BY`, so a table's name, quotes or brackets made it miss.

**Fix.** At first a macro stayed whole if the text of `GROUP BY` had its name, which caused B964. No text is searched any more: see [B648](bug-b648-a-group-known-by-its-spelling.md).

**Test.** `under_grouping_sets_no_value_depends_on_a_spelling`.
