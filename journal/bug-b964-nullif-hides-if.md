# B964: a `nullif` among the groups kept an `if` from its group

**Found by** a model that tested the release binary.

**How it showed.** `SELECT if(p, g, h) … GROUP BY ROLLUP (CASE WHEN p THEN g ELSE h END, nullif(h, 0), p, g, h)` had nulls in three subtotals where DuckDB has the value. So it was for a `nullif` beside another one.

**Cause.** Since the fix of B852, a macro was not expanded if the text of `GROUP BY` had its name and a bracket anywhere. `nullif(` has `if(`.

**Fix.** The list of spellings is gone. By the rule of [B648](bug-b648-a-group-known-by-its-spelling.md), that statement is refused until both places spell the expression alike.

**Test.** `under_grouping_sets_no_value_depends_on_a_spelling`.
