# B644: the total of a `ROLLUP` lost its partner

An independent review by a model found it. With a `WITH` that had `WHERE depot > 0 GROUP BY ROLLUP (depot)` and was read twice, a null-safe join dropped the total, and `EXCEPT` reported a row that both sides had.

**Cause.** The rule that carries a filter across a join took `depot > 0` to be true of the groups, though the total has a null. A fence hides grouping sets from it, but each shared plan got its fence only in its own turn, after its readers had looked into it.

**Fix.** All plans are fenced before any rule runs.

**Test.** `a_total_keeps_its_partner_though_a_filter_bounds_its_groups`, and `random_shared`. It costs nothing.
