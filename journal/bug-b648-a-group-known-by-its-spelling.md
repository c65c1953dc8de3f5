# B648: under grouping sets, an expression was taken for a group by its spelling

An independent review by a model found it. With `ROLLUP (seen::DATE, seen)`, `date(seen)` was null in each day's subtotal, where DuckDB has the day.

**Cause.** An expression is a group if both have the same templates, and otherwise is computed from the other groups. Under a plain `GROUP BY` both ways give one value. DuckDB decides after its parser has given several spellings one form.

**Fix.** Under grouping sets the resolver gives them that form too (`resolve/spelling.rs`). A `HAVING` stays whole if it could be a group, and the bounds of a `RANGE` have templates that no user can write.
Two rare forms are refused: a grouped expression within a subquery, and one value under two names.
Comparing the evaluator's own trees was the wrong rule. It takes `day(t)` for `date_part('day', t)`, and DuckDB does not.
My guesses at its parser were wrong in three places, which the test showed: `extract` has its part in capitals, `NOT (a < b)` is not `a >= b`, and macros such as `if` are expanded only outside `GROUP BY`.

**Test.** `under_grouping_sets_an_expression_is_a_group_exactly_if_it_is_in_duckdb`. Other statements' plans are unchanged.

**Left.** The list rests on a comparison of 55 pairs of spellings with DuckDB, in both orders. The second half of those added seven forms, so there may be more.
