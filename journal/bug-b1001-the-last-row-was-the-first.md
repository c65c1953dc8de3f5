# B1001: among ties, `last` was the same row as `first`

A model that tested the fix of [B652](bug-b652-an-order-through-a-join.md) found it. In `SELECT first(id), last(id) FROM (FROM scans ORDER BY day) GROUP BY day`, both had one value, which no order of the rows gives. Before that fix it was refused.

**Cause.** `last` was the first row of the opposite order, and both sorts broke ties alike.

**Fix.** It is the last row of the same sort (`Sorted::Last`).

**Test.** `the_last_of_rows_that_tie_in_a_subquery_is_not_their_first`.

**Cost.** None. Beside a `first` it saves a sort.
