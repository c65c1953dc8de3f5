# B853: a boolean among grouping sets kept `HAVING` whole

A model that tested the binary found it. With `ROLLUP (k, is_late)`, `HAVING count(*) > 1 AND k IN (…)` was refused if the subquery was correlated by an inequality. Nor did `AND` guard a subquery's key. It was a regression of [B648](bug-b648-a-group-known-by-its-spelling.md), and was never released.

**Cause.** The whole of a `HAVING` may be a group, so it was not cut at its `AND`s if any group was a boolean. Its subqueries then counted as values.

**Fix.** It stays whole only if a boolean group has an `AND` itself. Beside such a group, those subqueries are still refused.

**Test.** `under_grouping_sets_no_value_depends_on_a_spelling`.
