# B1006: the `first` of a total differs from DuckDB's, whose optimizer changes it

The model that fixed [B652](bug-b652-an-order-through-a-join.md) found it, and one that tested the fix repeated it. Over an ordered subquery, `first` in the total of a `ROLLUP` is that of all rows, and DuckDB 2.0.1 gives that of one group. `list` and `string_agg` differ likewise.

**Cause.** DuckDB gives our `first` after `PRAGMA disable_optimizer`, and also if the statement has a `count(DISTINCT …)` besides. So its optimizer seems to make the total from the groups, in no order.

**Verdict.** Ours is what the manual promises, and stays.

**Test.** `the_first_of_a_total_is_that_of_all_rows`.
